//! The helper: the one process of a host that has privileges. It never reads what a tenant sends.
//!
//! The agent parses guests' requests and launchers' replies, so it runs with no privileges. It asks the helper for
//! the few things that need some: to dial a launcher's libvirt, and to give commands to the kernel's nbd driver.
//!
//! Each call is a connection with one packet each way, in JSON, and at most one descriptor. A reloaded agent meets
//! the helper of an earlier release, so a call never changes. See journal/privileges.md.

mod pods;
mod server;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, io};

use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{self, AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::pods::{Pods, is_uid};
pub use self::server::run_helper;
use crate::devices::DeviceCommand;
use crate::rights;

/// It names the helper's socket. An agent without it makes the privileged calls itself.
pub const HELPER_VARIABLE: &str = "BATON_HELPER";

const PACKET_BYTES_MAX: usize = 64 * 1024;
/// For the calls about pods. A device's command may wait for that device's requests, however long those take.
const POD_CALL_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Call {
    /// It is answered with those of these UIDs whose pods are on this machine.
    FindPods(BTreeSet<String>),
    /// It is answered with a connection to the libvirt of the pod with this UID.
    Dial(String),
    /// A command that takes a connection comes with it.
    Device { backend: PathBuf, command: DeviceCommand },
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Done,
    Pods(BTreeSet<String>),
    Errno(i32),
    Failed(String),
}

/// The way to the helper.
#[derive(Clone)]
pub struct Helper(PathBuf);

impl Helper {
    pub fn of_this_process() -> Option<Self> {
        env::var_os(HELPER_VARIABLE).filter(|it| !it.is_empty()).map(|it| Self(it.into()))
    }

    pub fn command_device(
        &self,
        backend: &Path,
        command: DeviceCommand,
        socket: Option<&UnixStream>,
    ) -> io::Result<()> {
        let call = Call::Device { backend: backend.to_owned(), command };
        self.call(&call, socket.map(AsFd::as_fd), None).map(drop)
    }

    fn find_pods(&self, uids: BTreeSet<String>) -> io::Result<BTreeSet<String>> {
        match self.call(&Call::FindPods(uids), None, Some(POD_CALL_TIME_MAX))? {
            (Answer::Pods(uids), _) => Ok(uids),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    fn dial(&self, uid: &str) -> io::Result<UnixStream> {
        let (_, stream) = self.call(&Call::Dial(uid.to_owned()), None, Some(POD_CALL_TIME_MAX))?;
        Ok(stream.ok_or(io::ErrorKind::InvalidData)?.into())
    }

    fn call(
        &self,
        call: &Call,
        descriptor: Option<BorrowedFd>,
        limit: Option<Duration>,
    ) -> io::Result<(Answer, Option<OwnedFd>)> {
        let exchange = || {
            let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
            let line = net::socket_with(family, kind, SocketFlags::CLOEXEC, None)?;
            set_socket_timeout(&line, Timeout::Send, limit)?;
            set_socket_timeout(&line, Timeout::Recv, limit)?;
            net::connect(&line, &SocketAddrUnix::new(&self.0)?)?;
            send(&line, call, descriptor)?;
            receive(&line)
        };
        let path = self.0.display();
        match exchange() {
            Err(error) => Err(io::Error::other(format!(
                "the helper at {path} does not answer, so see `systemctl status baton-helper`: {error}"
            ))),
            Ok((Answer::Errno(number), _)) => Err(io::Error::from_raw_os_error(number)),
            Ok((Answer::Failed(reason), _)) => Err(io::Error::other(reason)),
            Ok(answer) => Ok(answer),
        }
    }
}

fn send(line: &OwnedFd, packet: &impl Serialize, descriptor: Option<BorrowedFd>) -> io::Result<()> {
    rights::send(line, &serde_json::to_vec(packet)?, descriptor.as_slice())
}

fn receive<T: DeserializeOwned>(line: &OwnedFd) -> io::Result<(T, Option<OwnedFd>)> {
    let mut bytes = vec![0; PACKET_BYTES_MAX];
    let mut received = rights::receive(line, &mut bytes, RecvFlags::empty())?;
    if received.bytes == 0 || received.is_cut_short {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok((serde_json::from_slice(&bytes[..received.bytes])?, received.descriptors.pop()))
}
