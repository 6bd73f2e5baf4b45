//! Linux's nbd driver: commands by generic netlink (`linux/nbd-netlink.h`), and its state in sysfs.

use std::collections::BTreeMap;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{fs, io};

use neli::consts::nl::NlmF;
use neli::consts::socket::NlFamily;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, Nlattr, NlattrBuilder};
use neli::nl::NlPayload;
use neli::router::synchronous::NlRouter;
use neli::types::Buffer;
use neli::utils::Groups;
use serde::{Deserialize, Serialize};

use crate::helper::Helper;

const VERSION: u8 = 1;

const CMD_CONNECT: u8 = 1;
const CMD_DISCONNECT: u8 = 2;
const CMD_RECONFIGURE: u8 = 3;

const ATTR_INDEX: u16 = 1;
const ATTR_SIZE_BYTES: u16 = 2;
const ATTR_BLOCK_SIZE_BYTES: u16 = 3;
const ATTR_TIMEOUT: u16 = 4;
const ATTR_SERVER_FLAGS: u16 = 5;
const ATTR_CLIENT_FLAGS: u16 = 6;
const ATTR_SOCKETS: u16 = 7;
const ATTR_DEAD_CONN_TIMEOUT: u16 = 8;
const ATTR_BACKEND_IDENTIFIER: u16 = 10;
const SOCK_ITEM: u16 = 1;
const SOCK_FD: u16 = 1;

/// HAS_FLAGS, SEND_TRIM and SEND_WRITE_ZEROES. Every write is durable, so there is no cache to flush.
const SERVER_FLAGS: u64 = 1 << 0 | 1 << 5 | 1 << 6;
const DESTROY_ON_DISCONNECT: u64 = 1 << 0;
/// An index that seems unused may be a device's that the kernel is still removing, or another agent's by now.
const INDEXES_TRIED: usize = 4;
/// How long a device holds I/O while it has no connection. It stands for "for ever".
const DEAD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
/// How often the kernel looks whether a request's connection has been replaced, and resends it if
/// so. It bounds the stall after an agent's restart, which would otherwise be 30 s.
const RESEND_INTERVAL: Duration = Duration::from_secs(3);

const SYSFS_SECTOR_BYTES: u64 = 512;

type Attribute = Nlattr<u16, Buffer>;

/// The N of `/dev/nbdN`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Index(u32);

impl Index {
    pub fn path(self) -> PathBuf {
        format!("/dev/nbd{}", self.0).into()
    }

    /// `None` unless it is in use.
    fn backend(self) -> Option<PathBuf> {
        let text = fs::read_to_string(format!("/sys/block/nbd{}/backend", self.0)).ok()?;
        Some(text.trim_end().into())
    }

    pub fn size_bytes(self) -> io::Result<u64> {
        let sectors = fs::read_to_string(format!("/sys/block/nbd{}/size", self.0))?;
        Ok(sectors.trim_end().parse::<u64>().map_err(failure)? * SYSFS_SECTOR_BYTES)
    }

    /// How many reads and writes it has sent, or begun to, and has no answer to.
    pub fn in_flight(self) -> io::Result<[usize; 2]> {
        let text = fs::read_to_string(format!("/sys/block/nbd{}/inflight", self.0))?;
        let counts = Vec::from_iter(text.split_whitespace().filter_map(|it| it.parse().ok()));
        counts.try_into().map_err(|_| failure(text))
    }

    /// The names of the device mapper's devices on top of it. Any other holder's is empty.
    pub fn mappings(self) -> io::Result<Vec<String>> {
        let name = |holder: io::Result<fs::DirEntry>| {
            let name = fs::read_to_string(holder?.path().join("dm/name")).unwrap_or_default();
            Ok(name.trim_end().to_owned())
        };
        fs::read_dir(format!("/sys/block/nbd{}/holders", self.0))?.map(name).collect()
    }

    /// Another process does it, since a newer kernel first waits for the device's requests, and that can't be interrupted.
    fn resend_promptly(self) -> io::Result<()> {
        let setting = format!("/sys/block/nbd{}/queue/io_timeout", self.0);
        let value = RESEND_INTERVAL.as_millis().to_string();
        if fs::read_to_string(&setting)?.trim_end() == value {
            return Ok(());
        }
        run(Command::new("sh").args(["-c", &format!("echo {value} >{setting}")]))
    }
}

/// Whether it is the [path](Index::path) of some index.
pub fn is_device(path: &Path) -> bool {
    path.to_str().is_some_and(|it| it.starts_with("/dev/nbd"))
}

/// The devices that are in use, by the backend that each was connected with.
pub fn devices() -> io::Result<BTreeMap<PathBuf, Index>> {
    let device = |entry: fs::DirEntry| {
        let index = Index(entry.file_name().to_str()?.strip_prefix("nbd")?.parse().ok()?);
        Some((index.backend()?, index))
    };
    Ok(fs::read_dir("/sys/block")?.flatten().filter_map(device).collect())
}

/// The device with this backend, and how many requests it has in flight, if any of those is a write.
pub fn writes_in_flight(backend: &Path) -> Option<(Index, usize)> {
    let index = devices().ok()?.remove(backend)?;
    let [reads, writes] = index.in_flight().ok()?;
    (writes > 0).then_some((index, reads + writes))
}

/// It needs no [`Kernel`], which can't be opened while a device grows.
pub fn sync(helper: Option<Helper>, backend: &Path, index: Index) -> io::Result<()> {
    match helper {
        Some(helper) => helper.command_device(backend, DeviceCommand::Sync(index), None),
        None => super::syncing::sync_in_child(&index.path()),
    }
}

/// Runs a program to its end. What it has said is the error, if it fails.
pub fn run(command: &mut Command) -> io::Result<()> {
    let ran = command.output()?;
    let said = String::from_utf8_lossy(&ran.stderr);
    ran.status
        .success()
        .then_some(())
        .ok_or_else(|| failure(format!("{}: {}", ran.status, said.trim())))
}

/// All that takes privileges. Each is about the device with some backend.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum DeviceCommand {
    /// Makes it, with this size and a connection that is past its handshake.
    Connect(u64),
    /// The kernel takes the connection only if it has lost its own, and does not say whether it did.
    Reconnect(Index),
    /// A newer kernel first waits for all of the device's requests, and takes no other command meanwhile.
    /// So only the [resizer](super::resizer) gives it.
    Resize(Index, u64),
    /// All of the device's I/O fails from now on. Its index is not reused while anyone has it open.
    Disconnect(Index),
    ResendPromptly(Index),
    /// Has the kernel send what it has buffered.
    Sync(Index),
}

impl DeviceCommand {
    /// Whether it may wait for the device's requests.
    pub fn may_wait(self) -> bool {
        matches!(self, Self::Resize(..) | Self::ResendPromptly(_) | Self::Sync(_))
    }
}

pub struct Kernel {
    router: NlRouter,
    family: u16,
    helper: Option<Helper>,
}

impl Kernel {
    /// This needs no privileges. Nor do the commands, if there is a helper.
    pub fn open(helper: Option<Helper>) -> io::Result<Self> {
        let (router, _) =
            NlRouter::connect(NlFamily::Generic, None, Groups::empty()).map_err(failure)?;
        let family = router.resolve_genl_family("nbd").map_err(failure)?;
        Ok(Self { router, family, helper })
    }

    pub fn carry_out(
        &self,
        backend: &Path,
        command: DeviceCommand,
        socket: Option<&UnixStream>,
    ) -> io::Result<()> {
        use DeviceCommand::*;
        if let Some(helper) = &self.helper {
            return helper.command_device(backend, command, socket);
        }
        let socket = || socket.ok_or_else(|| failure("the command lacks its connection"));
        let is_ours = |index: Index| index.backend().as_deref() == Some(backend);
        match command {
            Connect(_) if devices()?.contains_key(backend) => Err(failure("it exists already")),
            Connect(size_bytes) => self.connect(backend, socket()?, size_bytes),
            Reconnect(index) => self.reconfigure(index, backend, sockets(socket()?)),
            Resize(index, size_bytes) => self.reconfigure(index, backend, size(size_bytes)),
            Disconnect(index) if is_ours(index) => self.disconnect(index),
            ResendPromptly(index) if is_ours(index) => index.resend_promptly(),
            Sync(index) if is_ours(index) => sync(None, backend, index),
            Disconnect(_) => Ok(()),
            ResendPromptly(_) | Sync(_) => Err(failure("the device has ended")),
        }
    }

    /// It is a new device, which the kernel removes after its end.
    /// A device that was used before would keep its owner, its read-only flag and its queue's settings.
    fn connect(&self, backend: &Path, socket: &UnixStream, size_bytes: u64) -> io::Result<()> {
        let settings = [
            identifier(backend),
            size(size_bytes),
            sockets(socket),
            attribute(ATTR_BLOCK_SIZE_BYTES, &baton_core::agent::SECTOR_BYTES.to_ne_bytes()),
            attribute(ATTR_SERVER_FLAGS, &SERVER_FLAGS.to_ne_bytes()),
            // With any other timeout, a request that the agent holds would cost the connection.
            attribute(ATTR_TIMEOUT, &0_u64.to_ne_bytes()),
            attribute(ATTR_DEAD_CONN_TIMEOUT, &DEAD_CONNECTION_TIMEOUT.as_secs().to_ne_bytes()),
            attribute(ATTR_CLIENT_FLAGS, &DESTROY_ON_DISCONNECT.to_ne_bytes()),
        ];
        let unused = (0_u32..).filter(|it| !Path::new(&format!("/sys/block/nbd{it}")).exists());
        let mut result = Ok(());
        for index in unused.take(INDEXES_TRIED) {
            let index = attribute(ATTR_INDEX, &index.to_ne_bytes());
            result = self.command(CMD_CONNECT, settings.iter().cloned().chain([index]));
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// The kernel refuses if the device has another backend by now.
    fn reconfigure(&self, index: Index, backend: &Path, change: Attribute) -> io::Result<()> {
        let index = attribute(ATTR_INDEX, &index.0.to_ne_bytes());
        self.command(CMD_RECONFIGURE, [index, identifier(backend), change].into_iter())
    }

    fn disconnect(&self, Index(index): Index) -> io::Result<()> {
        self.command(CMD_DISCONNECT, [attribute(ATTR_INDEX, &index.to_ne_bytes())].into_iter())
    }

    fn command(&self, command: u8, attributes: impl Iterator<Item = Attribute>) -> io::Result<()> {
        let message = GenlmsghdrBuilder::default().cmd(command).version(VERSION);
        let message = message.attrs(attributes.collect()).build().map_err(failure)?;
        let mut answers = self
            .router
            .send::<_, _, u16, Genlmsghdr<u8, u16>>(
                self.family,
                NlmF::ACK,
                NlPayload::Payload(message),
            )
            .map_err(failure)?;
        answers.try_for_each(|answer| answer.map(drop).map_err(failure))
    }
}

fn identifier(backend: &Path) -> Attribute {
    attribute(ATTR_BACKEND_IDENTIFIER, format!("{}\0", backend.display()).as_bytes())
}

fn size(bytes: u64) -> Attribute {
    attribute(ATTR_SIZE_BYTES, &bytes.to_ne_bytes())
}

fn sockets(socket: &UnixStream) -> Attribute {
    let descriptor = attribute(SOCK_FD, &socket.as_raw_fd().to_ne_bytes());
    nested(ATTR_SOCKETS, &nested(SOCK_ITEM, &descriptor))
}

fn attribute(kind: u16, value: &[u8]) -> Attribute {
    let kind = AttrTypeBuilder::default().nla_type(kind).build().expect("it has a type");
    let attribute = NlattrBuilder::default().nla_type(kind).nla_payload(Buffer::from(value));
    attribute.build().expect("it has a type and a value")
}

fn nested(kind: u16, inner: &Attribute) -> Attribute {
    attribute(kind, &[]).nest(inner).expect("it is written to memory")
}

fn failure(error: impl ToString) -> io::Error {
    io::Error::other(error.to_string())
}
