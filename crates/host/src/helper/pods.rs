//! Kubelet's folders for its pods, which only root may enter.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use rustix::fs::{Mode, OFlags, ResolveFlags, open, openat2};

use super::Helper;

const SOCKET: &str = "volumes/kubernetes.io~empty-dir/libvirt-runtime/virtqemud-sock";

#[derive(Clone)]
pub struct Pods {
    pub kubelet: PathBuf,
    /// Without one, this process must be root's.
    pub helper: Option<Helper>,
}

impl Pods {
    /// Those of these UIDs whose pods are on this machine.
    pub fn find(&self, uids: BTreeSet<String>) -> io::Result<BTreeSet<String>> {
        if let Some(helper) = self.helper.as_ref().filter(|_| !uids.is_empty()) {
            return helper.find_pods(uids);
        }
        let mut found = BTreeSet::new();
        for uid in uids {
            if self.kubelet.join(folder_of(&uid)?).try_exists()? {
                found.insert(uid);
            }
        }
        Ok(found)
    }

    /// Connects to a launcher's libvirt, which answers only users that its pod knows. A tenant may control that
    /// pod, so no link is followed on the way.
    pub fn dial(&self, uid: &str) -> io::Result<UnixStream> {
        if let Some(helper) = &self.helper {
            return helper.dial(uid);
        }
        let (flags, path) = (OFlags::PATH | OFlags::CLOEXEC, folder_of(uid)?.join(SOCKET));
        let kubelet = open(&self.kubelet, flags, Mode::empty())?;
        let rules = ResolveFlags::NO_SYMLINKS | ResolveFlags::BENEATH;
        let socket = openat2(kubelet, path, flags, Mode::empty(), rules)?;
        // The path is too long for a socket's address. This call fails where a blocking one would wait.
        let stream =
            mio::net::UnixStream::connect(format!("/proc/self/fd/{}", socket.as_raw_fd()))?;
        let stream = UnixStream::from(OwnedFd::from(stream));
        stream.set_nonblocking(false)?;
        Ok(stream)
    }
}

pub fn is_uid(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
}

fn folder_of(uid: &str) -> io::Result<PathBuf> {
    let folder = is_uid(uid).then(|| format!("pods/{uid}").into());
    folder.ok_or_else(|| io::Error::other("that is no pod's UID"))
}
