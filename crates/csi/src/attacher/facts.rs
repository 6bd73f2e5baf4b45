//! All that the attacher decides by, with nothing of how Kubernetes or Baton spells it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_proto::{VolumeId, is_renaming};

use crate::grant::Grants;

/// What Kubernetes says of some of its nodes.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    pub pods: Vec<Arc<Pod>>,
    pub requests: Vec<Arc<Request>>,
    /// By name.
    pub disks: BTreeMap<String, Arc<Disk>>,
    /// By UID.
    pub vms: BTreeMap<String, Arc<Vm>>,
    /// In seconds since 1970.
    pub now: i64,
    /// They were read from the API server after the [`Attachment`] was read from Baton. A cache may lack
    /// a pod that has a connection, and may show one that has ended.
    pub are_confirmed: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Pod {
    pub uid: String,
    pub namespace: String,
    pub name: String,
    pub node: String,
    pub role: Role,
    /// The names of its claims.
    pub claims: Vec<String>,
    /// Its phase is `Succeeded` or `Failed`.
    pub has_ended: bool,
    /// Its `deletionTimestamp`, which is the end of its grace period.
    pub killed_at: Option<i64>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Role {
    Ordinary,
    /// It runs the guest of the VirtualMachineInstance with this UID and name.
    Launcher {
        vm: String,
        vm_name: String,
    },
    /// It holds the claims that have been plugged into the launcher with this UID.
    HotPlug {
        launcher: String,
    },
}

/// A PersistentVolume of this driver's.
#[derive(Clone, Debug, PartialEq)]
pub struct Disk {
    pub uid: String,
    pub name: String,
    /// Its name in Baton.
    pub volume: String,
    /// Of the claim that it is bound to.
    pub namespace: String,
    pub claim: String,
    pub mode: Mode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mode {
    FileSystem,
    Block,
    /// A block device that is ReadWriteMany, with which a VM can migrate.
    SharedBlock,
}

/// A VolumeAttachment: Kubernetes's request for a disk on a node.
#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub uid: String,
    pub name: String,
    /// Its `resourceVersion`.
    pub version: String,
    pub node: String,
    pub disk: String,
    /// It has a `deletionTimestamp`.
    pub is_going: bool,
    pub grants: Grants,
}

/// A VirtualMachineInstance.
#[derive(Clone, Debug, PartialEq)]
pub struct Vm {
    pub uid: String,
    /// Where KubeVirt holds its guest to be.
    pub node: Option<String>,
    /// All that its spec or its status names.
    pub claims: BTreeSet<String>,
    /// The name of the launcher to which its last migration has failed.
    pub failed_target: Option<String>,
}

/// What Baton says of an attachment. One that does not exist has no connections.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Attachment {
    /// The one that owns its volumes.
    pub host: String,
    pub connections: Vec<Connection>,
    /// Unless it has switched.
    pub migration: Option<Migration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Connection {
    pub name: String,
    pub id: u64,
    pub volume: String,
    pub host: String,
    pub is_closed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Migration {
    pub id: String,
    pub generation: u64,
    pub to: String,
}

impl Facts {
    /// Those that may still run.
    pub fn live_pods(&self) -> impl Iterator<Item = &Pod> {
        self.pods.iter().map(Arc::as_ref).filter(|pod| !pod.has_ended)
    }

    pub fn live_pod(&self, uid: &str) -> Option<&Pod> {
        self.live_pods().find(|pod| pod.uid == uid)
    }

    /// The live launcher that the pod is, or stands for.
    pub fn launcher_of<'a>(&'a self, pod: &'a Pod) -> Option<&'a Pod> {
        match &pod.role {
            Role::Ordinary => None,
            Role::Launcher { .. } => Some(pod),
            // Anyone may write an owner's UID into a pod, but only its namespace's own can count.
            Role::HotPlug { launcher } => self.live_pod(launcher).filter(|it| {
                it.vm().is_some() && (&it.namespace, &it.node) == (&pod.namespace, &pod.node)
            }),
        }
    }

    pub fn vm_of(&self, launcher: &Pod) -> Option<&Vm> {
        self.vms.get(launcher.vm()?).map(Arc::as_ref)
    }

    /// Those that are not going.
    pub fn standing_requests(&self) -> impl Iterator<Item = (&Request, &Disk)> {
        let requests = self.requests.iter().map(Arc::as_ref).filter(|it| !it.is_going);
        requests.filter_map(|it| Some((it, self.disks.get(&it.disk)?.as_ref())))
    }

    /// The volume's PersistentVolumes. There is one, unless an administrator has made more.
    pub fn disks_of(&self, volume: &str) -> impl Iterator<Item = &Disk> {
        self.disks.values().map(Arc::as_ref).filter(move |it| it.volume == volume)
    }
}

impl Pod {
    /// The UID of a launcher's VM.
    pub fn vm(&self) -> Option<&str> {
        match &self.role {
            Role::Launcher { vm, .. } => Some(vm),
            _ => None,
        }
    }

    pub fn has(&self, disk: &Disk) -> bool {
        self.namespace == disk.namespace && self.claims.contains(&disk.claim)
    }
}

impl Connection {
    /// A launcher's connections are named `LAUNCHER.REQUEST`, by their UIDs, and all others `REQUEST`.
    pub fn name_for(launcher: Option<&Pod>, request: &Request) -> String {
        launcher.map_or(request.uid.clone(), |it| format!("{}.{}", it.uid, request.uid))
    }

    /// Whether its volume has lost this name to a salvage.
    pub fn has_given_up(&self, name: &str) -> bool {
        let id =
            self.volume.trim_end_matches('_').rsplit_once(".v").and_then(|it| it.1.parse().ok());
        self.volume.len() >= name.len()
            && self.volume != name
            && id.is_some_and(|id| is_renaming(VolumeId(id), [name, &self.volume]))
    }

    /// The UID of the launcher that it was made for.
    pub fn launcher(&self) -> Option<&str> {
        self.name.split_once('.').map(|(launcher, _)| launcher)
    }
}
