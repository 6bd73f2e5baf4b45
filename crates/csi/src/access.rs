//! Which of CSI's ways to use a volume the driver offers.

use tonic::Status;

use crate::messages::{VolumeCapability, access};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Access<'a> {
    Block { is_shared: bool },
    Mount { file_system: FileSystem, flags: &'a [String] },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileSystem {
    Ext4,
    Xfs,
}

/// Whether it is ReadWriteOncePod.
pub fn is_for_one_pod(capability: Option<&VolumeCapability>) -> bool {
    let mode = capability.and_then(|it| it.access_mode.as_ref());
    mode.is_some_and(|it| it.value == access::SINGLE_NODE_SINGLE_WRITER)
}

impl FileSystem {
    pub fn named(name: &str) -> Result<Self, Status> {
        match name {
            "" | "ext4" => Ok(Self::Ext4),
            "xfs" => Ok(Self::Xfs),
            _ => Err(Status::invalid_argument(format!(
                "the file system must be ext4 or xfs, not {name:?}"
            ))),
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Ext4 => "ext4",
            Self::Xfs => "xfs",
        }
    }
}

impl<'a> Access<'a> {
    pub fn of(capability: Option<&'a VolumeCapability>) -> Result<Self, Status> {
        let refuse = |why| Err(Status::invalid_argument(why));
        let Some(capability) = capability else { return refuse("a volume capability is required") };
        let is_shared = match capability.access_mode.as_ref().map(|it| it.value) {
            Some(access::MULTI_NODE_MULTI_WRITER) => true,
            Some(
                access::SINGLE_NODE_WRITER
                | access::SINGLE_NODE_SINGLE_WRITER
                | access::SINGLE_NODE_MULTI_WRITER,
            ) => false,
            _ => {
                return refuse(
                    "the access mode must be ReadWriteOnce or ReadWriteOncePod, or ReadWriteMany for a \
                     VM's block device",
                );
            }
        };
        match (&capability.block, &capability.mount) {
            (Some(_), None) => Ok(Self::Block { is_shared }),
            (None, Some(_)) if is_shared => refuse(
                "ReadWriteMany is only for a VM that migrates, and needs volumeMode: Block. One node at a \
                 time can mount a file system: use ReadWriteOnce",
            ),
            (None, Some(mount)) => Ok(Self::Mount {
                file_system: FileSystem::named(&mount.fs_type)?,
                flags: &mount.mount_flags,
            }),
            _ => refuse("a volume capability must be either block or mount"),
        }
    }

    pub fn check_all(capabilities: &[VolumeCapability]) -> Result<(), Status> {
        Access::of(capabilities.first())?;
        capabilities.iter().try_for_each(|it| Access::of(Some(it)).map(drop))
    }
}
