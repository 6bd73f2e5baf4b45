//! Where the exports' sockets are, and who may open them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use baton_proto::admin::Export;
use baton_proto::{Generation, vhost_user_socket};
use mio::net::{UnixListener, UnixStream};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::geteuid;

/// What `sockaddr_un` has room for, less the longest name that we give a socket.
const FOLDER_BYTES_MAX: usize = 107 - "/g18446744073709551615.01234567.sock".len();

/// In the sockets' folder.
pub const LINKS: &str = "devices";
pub const DEPARTURES: &str = "departures";

/// A file's device and inode.
pub type FileId = (u64, u64);

/// What a socket is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Nbd(Generation),
    /// With the disk's slot.
    VhostUser(Generation, u8),
    /// For vhost-user's relays, which are the agent's own user's.
    Relays,
}

impl From<Generation> for Purpose {
    fn from(generation: Generation) -> Self {
        Self::Nbd(generation)
    }
}

impl Purpose {
    /// The sockets that an export needs.
    pub fn all_of(export: &Export) -> Vec<Self> {
        let generation = export.grant.generation;
        let disks = export.volumes.iter().flat_map(|it| &it.vhost_user.0);
        let disks = disks.map(|it| Self::VhostUser(generation, it.slot));
        let relays = disks.clone().take(1).map(|_| Self::Relays);
        relays.chain(disks).chain([generation.into()]).collect()
    }

    pub fn generation(self) -> Option<Generation> {
        match self {
            Self::Nbd(generation) | Self::VhostUser(generation, _) => Some(generation),
            Self::Relays => None,
        }
    }
}

#[derive(Clone)]
pub struct Sockets {
    /// Where they really are.
    home: PathBuf,
    /// The same, or a link to it.
    folder: PathBuf,
    cluster: u32,
    group: Option<u32>,
    /// Shared by all clones.
    bound: Arc<Mutex<BTreeSet<Purpose>>>,
    /// Those that the agent's last process has handed over, until they are asked for.
    inherited: Arc<Mutex<BTreeMap<Purpose, UnixListener>>>,
}

impl Sockets {
    /// Readies the folder, and clears it of an earlier run's sockets. Others may share it.
    pub fn prepare(folder: &Path, cluster: &str, group: Option<u32>) -> io::Result<Self> {
        let short = make_folder(folder, group)?;
        let cluster = baton_proto::checksum(cluster.as_bytes());
        let this = Self {
            home: folder.canonicalize()?,
            folder: short,
            cluster,
            group,
            bound: Arc::default(),
            inherited: Arc::default(),
        };
        let is_refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if let Some(purpose) = this.purpose_at(&path)
                && UnixStream::connect(this.path(purpose)).is_err_and(is_refused)
            {
                this.unlink(purpose);
            }
        }
        Ok(this)
    }

    /// The same in every run, since a VM reconnects to it. Every cluster counts its generations from
    /// 1, so it has the cluster too: on another cluster's host it must lead to no disk.
    pub fn path(&self, purpose: impl Into<Purpose>) -> PathBuf {
        let name = |owner: &dyn Display| format!("{owner}.{}.sock", self.cluster_tag());
        self.folder.join(match purpose.into() {
            Purpose::Nbd(generation) => name(&generation),
            Purpose::VhostUser(generation, slot) => vhost_user_socket(&name(&generation), slot),
            Purpose::Relays => name(&"relays"),
        })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// What tells this agent's files from those of another cluster's, which may share the folder.
    pub fn cluster_tag(&self) -> String {
        format!("{:08x}", self.cluster)
    }

    /// The folder for the notes that libvirt's hook leaves.
    pub fn departures(&self) -> PathBuf {
        self.folder.join(DEPARTURES)
    }

    /// The folder for the links to the exports' block devices.
    pub fn links(&self) -> PathBuf {
        self.folder.join(LINKS)
    }

    /// The folder in which the CSI driver records which of KubeVirt's launchers has which generation.
    pub fn launchers(&self) -> PathBuf {
        self.folder.join("launchers")
    }

    /// The link to one volume's block device.
    pub fn link(&self, generation: Generation, volume: &str) -> PathBuf {
        self.links().join(format!("{generation}.{volume}"))
    }

    /// The generation whose socket or link this is, by whatever path its folder is reached.
    pub fn generation_at(&self, path: &Path) -> Option<Generation> {
        self.purpose_at(path)?.generation()
    }

    /// A link counts as its generation's NBD socket.
    fn purpose_at(&self, path: &Path) -> Option<Purpose> {
        let name = path.file_name()?.to_str()?;
        let (number, volume) = name.strip_prefix('g')?.split_once('.')?;
        let generation = Generation(number.parse().ok()?);
        let folder = |path: &Path| path.parent()?.canonicalize().ok();
        let theirs = folder(path);
        // The folder may have been removed, and not yet made again.
        let is_it = |ours: &PathBuf| {
            ours == path || ours.ends_with(name) && theirs.is_some() && folder(ours) == theirs
        };
        let slot = name.rsplit_once(".v").and_then(|it| it.1.parse().ok());
        let disk =
            slot.map(|it| Purpose::VhostUser(generation, it)).filter(|it| is_it(&self.path(*it)));
        let is_nbd = || [self.path(generation), self.link(generation, volume)].iter().any(is_it);
        disk.or_else(|| is_nbd().then_some(generation.into()))
    }

    /// Each is what the next [`bind`](Self::bind) of its generation returns, if its file is still there.
    pub fn inherit(&self, listeners: BTreeMap<Generation, UnixListener>) {
        let listeners = listeners.into_iter().map(|(its, listener)| (its.into(), listener));
        *self.inherited.lock().expect("no holder panics") = listeners.collect();
    }

    pub fn bind(&self, purpose: impl Into<Purpose>) -> io::Result<UnixListener> {
        if !self.folder.exists() {
            make_folder(&self.home, self.group)?;
        }
        let purpose = purpose.into();
        let (path, is_public) = (self.path(purpose), purpose != Purpose::Relays);
        let inherited = self.inherited.lock().expect("no holder panics").remove(&purpose);
        let listener = match inherited.filter(|_| self.file_at(purpose).is_some()) {
            Some(listener) => listener,
            None => {
                fs::remove_file(&path).ok();
                if is_public { UnixListener::bind(&path)? } else { bind_for_packets(&path)? }
            }
        };
        restrict(&path, self.group.filter(|_| is_public), 0o660)?;
        self.bound.lock().expect("no holder panics").insert(purpose);
        Ok(listener)
    }

    /// It stays so if another program removes its file.
    pub fn is_bound(&self, generation: Generation) -> bool {
        self.bound.lock().expect("no holder panics").contains(&generation.into())
    }

    /// What a client would find at that path.
    pub fn file_at(&self, purpose: impl Into<Purpose>) -> Option<FileId> {
        fs::metadata(self.path(purpose)).ok().map(|it| (it.dev(), it.ino()))
    }

    /// A socket that stays behind refuses connections, and goes at the next start.
    pub fn unlink(&self, purpose: Purpose) {
        self.bound.lock().expect("no holder panics").remove(&purpose);
        fs::remove_file(self.path(purpose)).ok();
    }
}

/// Only the agent's own user can ever have connected.
pub fn bind_for_packets(path: &Path) -> io::Result<UnixListener> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
    net::bind(&socket, &SocketAddrUnix::new(path)?)?;
    restrict(path, None, 0o600)?;
    net::listen(&socket, i32::MAX)?;
    Ok(socket.into())
}

/// Returns the path by which clients are to reach it.
fn make_folder(folder: &Path, group: Option<u32>) -> io::Result<PathBuf> {
    fs::create_dir_all(folder)?;
    restrict(folder, group, 0o750)?;
    let folder = folder.canonicalize()?;
    if suits_a_uri(&folder) { Ok(folder) } else { shortcut_to(&folder) }
}

/// With no group, the owner's part of `mode` alone.
fn restrict(path: &Path, group: Option<u32>, mode: u32) -> io::Result<()> {
    chown(path, None, group)?;
    let mode = if group.is_some() { mode } else { mode & 0o700 };
    fs::set_permissions(path, Permissions::from_mode(mode))
}

/// Short enough for a socket, and with nothing that a URI or QEMU's options would have to escape.
fn suits_a_uri(folder: &Path) -> bool {
    let bytes = folder.as_os_str().as_bytes();
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._-".contains(byte);
    bytes.len() <= FOLDER_BYTES_MAX && bytes.iter().all(is_plain)
}

/// A link to `folder` with a short name that depends on nothing else.
fn shortcut_to(folder: &Path) -> io::Result<PathBuf> {
    if has_private_tmp() {
        return Err(io::Error::other(format!(
            "it needs a link in /tmp, which the unit's `PrivateTmp` hides from hypervisors: set \
             `sockets` to a path of up to {FOLDER_BYTES_MAX} letters, digits and `/._-`, such as \
             /run/baton"
        )));
    }
    let user = geteuid().as_raw();
    let links = PathBuf::from(format!("/tmp/baton-sockets-{user}"));
    DirBuilder::new().recursive(true).mode(0o711).create(&links)?;
    // Anyone could have made it first, to lead our VMs to sockets of their own.
    let metadata = fs::symlink_metadata(&links)?;
    if !metadata.is_dir() || metadata.uid() != user || metadata.mode() & 0o022 != 0 {
        let advice = "is not ours alone: remove it, or set `sockets` to a short path";
        return Err(io::Error::other(format!("{} {advice}", links.display())));
    }
    let link = links.join(format!("{:016x}", crc_fast::crc64_nvme(folder.as_os_str().as_bytes())));
    if fs::read_link(&link).ok().as_deref() != Some(folder) {
        symlink(folder, &link)?;
    }
    Ok(link)
}

fn has_private_tmp() -> bool {
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    String::from_utf8_lossy(&mounts).lines().any(|mount| {
        let mut fields = mount.split(' ').skip(3);
        let (source, place) = (fields.next().unwrap_or_default(), fields.next());
        // Under another unit, such as a test runner's, the hypervisors may share that /tmp.
        place == Some("/tmp")
            && source.contains("/systemd-private-")
            && source.contains("-baton-host")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mode(path: &Path) -> u32 {
        fs::metadata(path).unwrap().mode() & 0o777
    }

    #[test]
    fn sockets_are_closed_to_other_users_unless_a_group_is_named() {
        let group = rustix::process::getegid().as_raw();
        for (group, modes) in [(None, (0o700, 0o600)), (Some(group), (0o750, 0o660))] {
            let dir = tempfile::tempdir().unwrap();
            let sockets = Sockets::prepare(dir.path(), "c", group).unwrap();
            sockets.bind(Generation(7)).unwrap();
            assert_eq!((mode(dir.path()), mode(&sockets.path(Generation(7)))), modes);
        }
    }

    #[test]
    fn a_deep_folder_gets_a_short_path_that_survives_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let deep = dir.path().join("a folder with a long name ".repeat(8));
        let generation = Generation(u64::MAX);
        let first = Sockets::prepare(&deep, "c", None).unwrap();
        drop(first.bind(generation).unwrap());

        let second = Sockets::prepare(&deep, "c", None).unwrap();
        let _listener = second.bind(generation).unwrap();
        UnixStream::connect(first.path(generation)).unwrap();
        fs::remove_file(second.folder).unwrap();
    }

    /// H155.
    #[test]
    fn a_start_clears_only_its_own_clusters_dead_sockets() {
        let dir = tempfile::tempdir().unwrap();
        let prepare = |cluster| Sockets::prepare(dir.path(), cluster, None).unwrap();
        let (ours, theirs, foreign) = (prepare("c"), prepare("d"), dir.path().join("qmp.sock"));
        let (live, dead) = (Generation(1), Generation(2));
        let _listeners = [ours.bind(live), theirs.bind(live), UnixListener::bind(&foreign)];
        drop([ours.bind(dead), theirs.bind(dead)]);
        prepare("c");
        for kept in [ours.path(live), theirs.path(live), theirs.path(dead), foreign] {
            assert!(kept.exists(), "{kept:?}");
        }
        assert!(!ours.path(dead).exists());
    }
}
