//! The stock programs that copy and unpack disks for us, and that talk to libvirt.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use baton_api::{Exports, socket_of};
use baton_backup::Bulk;
use futures_util::FutureExt;
use rustix::fs::{Access, AtFlags, CWD, accessat};
use tokio::process::{Child, Command};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::error::Error;

#[derive(Clone, Copy, Debug)]
pub struct Tool {
    pub name: &'static str,
    package: &'static str,
}

pub const QEMU_IMG: Tool = Tool { name: "qemu-img", package: "qemu-utils" };
pub const QEMU_IO: Tool = Tool { name: "qemu-io", package: "qemu-utils" };
pub const VIRSH: Tool = Tool { name: "virsh", package: "libvirt-clients" };
pub const VIRSH_MIGRATE: Tool = Tool { name: "baton-virsh-migrate", package: "baton" };
pub const GZIP: Tool = Tool { name: "gzip", package: "gzip" };
pub const XZ: Tool = Tool { name: "xz", package: "xz-utils" };

impl Tool {
    /// Runs it to its end, and returns what it printed.
    pub async fn run(
        self,
        arguments: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Vec<u8>, Error> {
        self.finish(self.spawn(arguments)?).await
    }

    /// It is killed if the child is dropped.
    pub fn spawn(
        self,
        arguments: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Child, Error> {
        let mut command = Command::new(self.name);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        arguments(command.kill_on_drop(true)).spawn().map_err(|error| match error.kind() {
            ErrorKind::NotFound => {
                self.failed(format!("it is not installed; Debian has it in {}", self.package))
            }
            _ => self.failed(error),
        })
    }

    pub async fn finish(self, child: Child) -> Result<Vec<u8>, Error> {
        let output = child.wait_with_output().await?;
        if !output.status.success() {
            let complaint = String::from_utf8_lossy(&output.stderr);
            let complaint = complaint.replace(&format!("{}: ", self.name), "");
            return Err(self.failed(format!("{} ({})", complaint.trim(), output.status)));
        }
        Ok(output.stdout)
    }

    pub fn failed(self, why: impl ToString) -> Error {
        Error::Program(self.name.into(), why.to_string())
    }
}

/// Catches SIGINT, SIGTERM and SIGHUP from now on, so that a command can undo what it has begun.
pub struct Interruptions {
    interrupt: Signal,
    terminate: Signal,
    hangup: Option<Signal>,
}

impl Interruptions {
    pub fn catch() -> Result<Self, Error> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            hangup: (!is_under_nohup()).then(|| signal(SignalKind::hangup())).transpose()?,
        })
    }

    pub async fn pause(&mut self, length: Duration) -> Result<(), Error> {
        self.cut_short(tokio::time::sleep(length).map(Ok)).await
    }

    pub async fn cut_short<T>(
        &mut self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let hangup = async { self.hangup.as_mut()?.recv().await };
        tokio::select! {
            done = work => done,
            _ = self.interrupt.recv() => Err(Error::Interrupted),
            _ = self.terminate.recv() => Err(Error::Interrupted),
            Some(()) = hangup => Err(Error::Interrupted),
        }
    }
}

fn is_under_nohup() -> bool {
    const SIGHUP: u64 = 1;
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    ignored.is_some_and(|it| u64::from_str_radix(it.trim(), 16).is_ok_and(|it| it & SIGHUP != 0))
}

/// A path by which a tool reaches this very file, whatever becomes of its name.
pub fn path_of(file: &File) -> io::Result<PathBuf> {
    Ok(fs::canonicalize("/proc/self/fd")?.join(file.as_raw_fd().to_string()))
}

/// An export is a socket on its host's own machine.
pub fn check_in_reach(uri: &str, host: &str) -> Result<(), Error> {
    let may_open = |socket| accessat(CWD, Path::new(socket), Access::WRITE_OK, AtFlags::EACCESS);
    match socket_of(uri).map(may_open) {
        Some(Ok(())) => Ok(()),
        _ => Err(Error::OutOfReach { uri: uri.into(), host: host.into() }),
    }
}

/// Sees that these exports lead to the attachment or snapshot of that name. A copy of a whole cluster has
/// the same paths for its sockets. Agents of release 0.3.0 don't say what they serve.
pub async fn check_serves(exports: &Exports, name: &str, host: &str) -> Result<(), Error> {
    let uri = exports.values().next().expect("an export has a disk");
    check_in_reach(uri, host)?;
    let parsed: baton_backup::Uri = uri.parse().map_err(baton_backup::Error::from)?;
    let said = tokio::task::spawn_blocking(move || parsed.description());
    match said.await.map_err(io::Error::other)?.map_err(baton_backup::Error::from)? {
        Some(other) if other != name => Err(Error::Usage(format!(
            "{uri} leads to {other} here, which must be on a copy of this cluster. Run this on the \
             cluster's own {host}"
        ))),
        _ => Ok(()),
    }
}

/// For copying without a tool. `since` is the earlier snapshot with which a snapshot was exported.
pub fn open_export(uri: &str, host: &str, since: Option<&str>) -> Result<Arc<Bulk>, Error> {
    check_in_reach(uri, host)?;
    Ok(Arc::new(Bulk::new(uri, since).map_err(baton_backup::Error::from)?))
}

/// A lock among this machine's backups of one subject. It is an abstract socket's name, which ends
/// with its process and needs no folder. `waiting` is called if another has it.
pub async fn take_turn(subject: impl Hash, waiting: impl FnOnce()) -> Result<UnixDatagram, Error> {
    const POLL: Duration = Duration::from_millis(100);
    let (mut hasher, mut waiting) = (DefaultHasher::new(), Some(waiting));
    subject.hash(&mut hasher);
    let name = SocketAddr::from_abstract_name(format!("baton-backup-{:x}", hasher.finish()))?;
    loop {
        match UnixDatagram::bind_addr(&name) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            turn => return Ok(turn?),
        }
        if let Some(tell) = waiting.take() {
            tell();
        }
        tokio::time::sleep(POLL).await;
    }
}
