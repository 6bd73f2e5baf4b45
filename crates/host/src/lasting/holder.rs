//! The holder: a small process that keeps connections and their records open while no agent runs.
//!
//! It never reads or writes a connection. It serves one agent after another, which may be of a later release, so
//! the packets here must never change.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{self, AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};

use super::record::Flags;
use crate::client::has_hung_up;
use crate::rights;
use crate::sockets::bind_for_packets;

/// `baton host` runs [`run_holder`] for this word.
pub const HOLDER_VERB: &str = "holder";
/// How long a guest's connection waits for an agent. QEMU can do little else while a request hangs, so it is then
/// better off with an error, which pauses its guest. A block device waits for ever.
const GUEST_WAIT_MAX: Duration = Duration::from_secs(15);
const REVIEW_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
/// After so many reviews in a row at which an agent has served without calling here, that one knows of no holder.
const STRANGER_REVIEWS_MAX: u32 = 4;
/// How long either end waits for the other to take or send a packet that is due.
const PACKET_WAIT_MAX: Duration = Duration::from_secs(5);

/// Each packet is one of these bytes, and a socket's inode number.
const KEEP: u8 = b'k';
const DROP: u8 = b'd';
/// It is answered with a `KEEP` for each connection, and then with itself.
const LIST: u8 = b'l';

pub struct Connection {
    pub socket: UnixStream,
    pub record: File,
}

/// Between an agent and its holder.
pub struct Line(OwnedFd);

impl Line {
    pub fn dial(path: &Path) -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
        net::connect(&socket, &SocketAddrUnix::new(path)?)?;
        Ok(Self(socket))
    }

    /// To a new holder, which takes any other's place. It may wait for a disk.
    pub fn start_holder(path: &Path) -> io::Result<Self> {
        fs::remove_file(path).ok();
        let listener = OwnedFd::from(bind_for_packets(path)?);
        let this = Self::dial(path)?;
        let mut command = command(path);
        let status =
            command.stdin(listener).stdout(Stdio::null()).stderr(Stdio::null()).status()?;
        status.success().then_some(this).ok_or_else(|| io::Error::other(status.to_string()))
    }

    pub fn keep(&self, id: u64, connection: &Connection) -> io::Result<()> {
        self.send(KEEP, id, &[connection.socket.as_fd(), connection.record.as_fd()])
    }

    pub fn release(&self, id: u64) -> io::Result<()> {
        self.send(DROP, id, &[])
    }

    /// Adds what the holder has. If it fails, that may be only some.
    pub fn list(&self, connections: &mut Vec<Connection>) -> io::Result<()> {
        self.send(LIST, 0, &[])?;
        loop {
            match self.receive(Some(PACKET_WAIT_MAX))? {
                (LIST, ..) => return Ok(()),
                (_, _, connection) => connections.extend(connection),
            }
        }
    }

    /// The result returns once the other end has closed, or this one has been dropped.
    pub fn watch(&self) -> io::Result<impl FnOnce() + use<>> {
        let socket = self.0.try_clone()?;
        Ok(move || _ = retry_on_intr(|| poll(&mut [PollFd::new(&socket, PollFlags::HUP)], None)))
    }

    pub fn is_lost(&self) -> bool {
        has_hung_up(&self.0)
    }

    fn send(&self, kind: u8, id: u64, descriptors: &[BorrowedFd]) -> io::Result<()> {
        self.wait(PollFlags::OUT, Some(PACKET_WAIT_MAX))?;
        rights::send(&self.0, &[&[kind][..], &id.to_le_bytes()].concat(), descriptors)
    }

    fn receive(&self, limit: Option<Duration>) -> io::Result<(u8, u64, Option<Connection>)> {
        self.wait(PollFlags::IN, limit)?;
        let mut bytes = [0; 9];
        let received = rights::receive(&self.0, &mut bytes, RecvFlags::DONTWAIT)?;
        if received.bytes == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let connection = <[OwnedFd; 2]>::try_from(received.descriptors).ok();
        let connection =
            connection.map(|[it, record]| Connection { socket: it.into(), record: record.into() });
        let [kind, id @ ..] = bytes;
        Ok((kind, u64::from_le_bytes(id), connection))
    }

    fn wait(&self, flags: PollFlags, limit: Option<Duration>) -> io::Result<()> {
        let limit = limit.map(|it| Timespec::try_from(it).expect("it is short"));
        match retry_on_intr(|| poll(&mut [PollFd::new(&self.0, flags)], limit.as_ref()))? {
            0 => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(()),
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        net::shutdown(&self.0, net::Shutdown::Both).ok();
    }
}

fn command(path: &Path) -> Command {
    // An upgrade may have replaced the file that this program was started from.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("baton").args(["host", HOLDER_VERB]).arg(path).process_group(0);
    command
}

/// The holder's process, whose standard input listens at `path`. It first leaves its agent's children, since a
/// successor by `exec` would not know to reap it. It ends once it has neither an agent nor a connection.
pub fn run_holder(path: &Path, is_detached: bool) -> io::Result<()> {
    if !is_detached {
        let flag = format!("--{}", crate::vhost_user::DETACHED_FLAG);
        return command(path).arg(flag).spawn().map(drop);
    }
    let file_at = || fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
    let (own_file, mut connections) = (file_at(), BTreeMap::new());
    let (mut alone_since, mut stranger_reviews) = (Instant::now(), 0);
    loop {
        if let Ok(socket) = net::accept_with(io::stdin(), SocketFlags::CLOEXEC) {
            // It ends only as the agent does.
            let mut has_served = false;
            serve(&Line(socket), &mut connections, &mut has_served).ok();
            stranger_reviews = 0;
            // One that has failed as it started has only asked for the list.
            if has_served {
                alone_since = Instant::now();
            }
        }
        connections.retain(|_, it: &mut Connection| {
            let Flags { is_whole, is_device } = Flags::of(&it.record);
            let may_wait = is_device || alone_since.elapsed() < GUEST_WAIT_MAX;
            is_whole && may_wait && !has_hung_up(&it.socket)
        });
        stranger_reviews =
            if connections.values().any(is_served) { stranger_reviews + 1 } else { 0 };
        // Whatever no agent will ask for must close, so that its client can connect anew.
        let is_in_reach = own_file.is_some() && file_at() == own_file;
        if connections.is_empty() || !is_in_reach || stranger_reviews >= STRANGER_REVIEWS_MAX {
            return Ok(());
        }
        let stdin = io::stdin();
        retry_on_intr(|| poll(&mut [PollFd::new(&stdin, PollFlags::IN)], Some(&REVIEW_INTERVAL)))?;
    }
}

fn serve(
    line: &Line,
    connections: &mut BTreeMap<u64, Connection>,
    has_served: &mut bool,
) -> io::Result<()> {
    loop {
        match line.receive(None)? {
            (KEEP, id, Some(connection)) => {
                connections.insert(id, connection);
                *has_served = true;
            }
            (LIST, ..) => {
                connections.iter().try_for_each(|(id, it)| line.keep(*id, it))?;
                line.send(LIST, 0, &[])?;
            }
            (_, id, _) => _ = connections.remove(&id),
        }
    }
}

/// Whether an agent listens at the socket that this connection came by.
fn is_served(connection: &Connection) -> bool {
    let address = connection.socket.local_addr().ok();
    let path = address.as_ref().and_then(|it| it.as_pathname());
    path.is_some_and(|it| mio::net::UnixStream::connect(it).is_ok())
}
