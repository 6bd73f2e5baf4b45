//! The relay: a small process that keeps QEMU's connections open while agents come and go.
//!
//! ```text
//!  QEMU ──vhost-user──▶ relay ──a message──▶ agent
//!       ◀───a reply────       ◀──the reply, and the connection's whole state──
//! ```
//!
//! QEMU forgets which pages a back end has written when their connection closes, so a migration that
//! is under way would lose them. The relay understands no message. It keeps the state from the agent's
//! last answer, gives that to the next agent, and repeats the message that was not answered.
//! No request passes through it: those go by the rings.
//!
//! Each agent's process starts one when it first needs it, which ends with its last connection.
//! So it can be of any earlier release, and the packets here must never change.

use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{self, AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};
use tracing::warn;
use vhost::vhost_user::message::{MAX_ATTACHED_FD_ENTRIES, MAX_MSG_SIZE};

use super::protocol::{HEADER_BYTES, Header};
use crate::client::has_hung_up;
use crate::rights;

/// `baton host` runs [`run`] for this word.
pub const RELAY_VERB: &str = "relay";
pub const DETACHED_FLAG: &str = "detached";

const PACKET_BYTES_MAX: usize = 64 * 1024;
const REDIAL_PAUSE: Duration = Duration::from_millis(20);
/// A message that so many agents in a row have been sent, and none has answered, may be what ends them.
const SENDS_MAX: u32 = 8;

/// Bytes, and the descriptors that go with them.
#[derive(Default)]
pub struct Packet {
    pub bytes: Vec<u8>,
    pub descriptors: Vec<OwnedFd>,
}

/// From an agent to its own relay, with QEMU's socket.
#[derive(Serialize, Deserialize)]
struct Adoption {
    /// Where this agent and its successors listen.
    agent: PathBuf,
    state: Vec<u8>,
}

/// An agent's answer to each message. The reply's descriptors come before those of the state.
#[derive(Serialize, Deserialize)]
struct Answer {
    /// Empty if QEMU expects none.
    reply: Vec<u8>,
    reply_descriptors: usize,
    state: Vec<u8>,
}

impl Packet {
    /// It is an error if the other end has closed.
    pub fn receive(socket: impl AsFd) -> io::Result<Self> {
        let mut bytes = vec![0; PACKET_BYTES_MAX];
        let received = rights::receive(socket, &mut bytes, RecvFlags::empty())?;
        if received.bytes == 0 || received.is_cut_short {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        bytes.truncate(received.bytes);
        Ok(Self { bytes, descriptors: received.descriptors })
    }

    /// A relay's first packet to an agent is the state, with QEMU's socket as its last descriptor.
    pub fn into_greeting(mut self) -> io::Result<(UnixStream, Self)> {
        let qemu = self.descriptors.pop().ok_or(io::ErrorKind::InvalidData)?;
        Ok((qemu.into(), self))
    }

    fn send(&self, socket: impl AsFd, last: Option<BorrowedFd>) -> io::Result<()> {
        let descriptors = self.descriptors.iter().map(AsFd::as_fd).chain(last);
        rights::send(socket, &self.bytes, &Vec::from_iter(descriptors))
    }
}

/// The agent's answer to a message.
pub fn answer(
    relay: impl AsFd,
    reply: &Packet,
    (state, descriptors): (Vec<u8>, Vec<BorrowedFd>),
) -> io::Result<()> {
    let reply_descriptors = reply.descriptors.len();
    let answer = Answer { reply: reply.bytes.clone(), reply_descriptors, state };
    let descriptors = reply.descriptors.iter().map(AsFd::as_fd).chain(descriptors);
    rights::send(relay, &encode(&answer), &Vec::from_iter(descriptors))
}

/// An agent's line to the relay that it has started.
#[derive(Default)]
pub struct Relay(Option<OwnedFd>);

impl Relay {
    /// Hands it a connection that QEMU has just made. It then dials `agent`.
    pub fn adopt(&mut self, qemu: impl AsFd, agent: &Path, state: Vec<u8>) -> io::Result<()> {
        let line = match self.0.take().filter(|it| !has_hung_up(it)) {
            Some(line) => line,
            None => Self::start()?,
        };
        let adoption = encode(&Adoption { agent: agent.into(), state });
        rights::send(self.0.insert(line), &adoption, &[qemu.as_fd()])
    }

    fn start() -> io::Result<OwnedFd> {
        let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
        let (ours, theirs) = net::socketpair(family, kind, SocketFlags::CLOEXEC, None)?;
        // That may wait for a disk. Meanwhile the line queues what it is sent.
        thread::Builder::new().name("relay".into()).spawn(move || {
            match command().stdin(theirs).stdout(Stdio::null()).stderr(Stdio::null()).status() {
                Ok(status) if status.success() => {}
                ended => warn!(?ended, "can't start the relay, which vhost-user disks need"),
            }
        })?;
        Ok(ours)
    }
}

fn command() -> Command {
    // An upgrade may have replaced the file that this program was started from.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("baton").args(["host", RELAY_VERB]).process_group(0);
    command
}

/// The relay's process, whose standard input is the line from its agent. It first leaves that agent's
/// children, since a successor by `exec` would not know to reap it.
pub fn run(is_detached: bool) -> io::Result<()> {
    if !is_detached {
        return command().arg(format!("--{DETACHED_FLAG}")).spawn().map(drop);
    }
    thread::scope(|scope| {
        while let Ok(packet) = Packet::receive(io::stdin()) {
            let Ok((qemu, Packet { bytes, .. })) = packet.into_greeting() else { continue };
            let Ok(Adoption { agent, state }) = postcard::from_bytes(&bytes) else { continue };
            let state = Packet { bytes: state, descriptors: Vec::new() };
            let connection = Connection { qemu, agent, state, unanswered: None, sends: 0 };
            // Without a thread the connection closes, and QEMU makes another.
            drop(thread::Builder::new().spawn_scoped(scope, || connection.keep()));
        }
    });
    Ok(())
}

struct Connection {
    qemu: UnixStream,
    agent: PathBuf,
    state: Packet,
    unanswered: Option<Packet>,
    /// How often that has been sent.
    sends: u32,
}

impl Connection {
    /// Until QEMU leaves, or an agent shuts its socket.
    fn keep(mut self) {
        while !has_hung_up(&self.qemu) {
            match self.dial().and_then(|agent| self.serve(&agent)) {
                Ok(()) => drop(self.qemu.shutdown(std::net::Shutdown::Both)),
                Err(_) => thread::sleep(REDIAL_PAUSE),
            }
        }
    }

    fn dial(&self) -> io::Result<OwnedFd> {
        let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
        let agent = net::socket_with(family, kind, SocketFlags::CLOEXEC, None)?;
        net::connect(&agent, &SocketAddrUnix::new(&self.agent)?)?;
        self.state.send(&agent, Some(self.qemu.as_fd()))?;
        Ok(agent)
    }

    /// It fails if the agent has gone. It ends well if QEMU has, or has sent what no agent can take.
    fn serve(&mut self, agent: &OwnedFd) -> io::Result<()> {
        loop {
            if self.unanswered.is_none() {
                let mut both = [self.qemu.as_fd(), agent.as_fd()]
                    .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
                rustix::io::retry_on_intr(|| poll(&mut both, None))?;
                if !both[1].revents().is_empty() {
                    return Err(io::ErrorKind::ConnectionReset.into());
                }
                self.unanswered = self.read_message().ok();
            }
            let Some(message) = self.unanswered.as_ref().filter(|_| self.sends < SENDS_MAX) else {
                return Ok(());
            };
            message.send(agent, None)?;
            let answer = Packet::receive(agent);
            // An agent that ends with a packet unread resets the connection.
            let is_unread =
                matches!(&answer, Err(it) if it.kind() == io::ErrorKind::ConnectionReset);
            self.sends += u32::from(!is_unread);
            let Packet { bytes, mut descriptors } = answer?;
            let Answer { reply, reply_descriptors, state } =
                postcard::from_bytes(&bytes).map_err(io::Error::other)?;
            self.sends = 0;
            let kept = descriptors.split_off(reply_descriptors);
            (self.state, self.unanswered) = (Packet { bytes: state, descriptors: kept }, None);
            let reply = Packet { bytes: reply, descriptors };
            if !reply.bytes.is_empty() && reply.send(&self.qemu, None).is_err() {
                return Ok(());
            }
        }
    }

    fn read_message(&mut self) -> io::Result<Packet> {
        let mut header = [0; HEADER_BYTES];
        let first = rights::receive(&self.qemu, &mut header, RecvFlags::empty())?;
        self.qemu.read_exact(&mut header[first.bytes..])?;
        let size = Header::decode(&header).size as usize;
        if size > MAX_MSG_SIZE || first.descriptors.len() > MAX_ATTACHED_FD_ENTRIES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut bytes = [&header[..], &vec![0; size]].concat();
        self.qemu.read_exact(&mut bytes[HEADER_BYTES..])?;
        Ok(Packet { bytes, descriptors: first.descriptors })
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("bytes and a path can be encoded")
}

#[cfg(test)]
mod tests {
    use baton_samples::{Postcard, sheet};

    use super::*;
    use crate::vhost_user::protocol::{Role, Settings};

    /// H976.
    #[test]
    fn a_message_that_ends_each_agent_costs_only_its_own_connection() {
        let dir = tempfile::tempdir().unwrap();
        let (agent, (qemu, theirs)) = (dir.path().join("s"), UnixStream::pair().unwrap());
        let listener = crate::sockets::bind_for_packets(&agent).unwrap();
        rights::send(&theirs, &[0; HEADER_BYTES], &[]).unwrap();
        let state = Packet { bytes: vec![0], descriptors: Vec::new() };
        let connection = Connection { qemu, agent, state, unanswered: None, sends: 0 };
        let (relay, mut ends) = (thread::spawn(|| connection.keep()), 0);
        while !relay.is_finished() {
            let Ok(line) = net::accept(&listener) else { continue };
            ends += u32::from((0..2).all(|_| Packet::receive(&line).is_ok()));
            assert!(ends <= SENDS_MAX, "it is repeated for ever");
        }
        assert!(ends == SENDS_MAX && has_hung_up(&theirs));
    }

    /// A relay lives as long as its guest, and so meets the agents of later releases.
    #[test]
    fn its_packets_match_the_samples() {
        sheet("relay", |sheet| {
            sheet.add_fixed::<Adoption>("adoption", Postcard);
            sheet.add_fixed::<Answer>("answer", Postcard);
            sheet.add_fixed::<(Settings, Vec<Role>)>("settings", crate::as_json());
        });
    }
}
