//! A read-only client for the few calls of libvirt's remote protocol that the agent needs.
//!
//! A packet is a header and a body in XDR. libvirt never changes a call once it is released, since
//! its own clients and daemons of any two versions must understand each other.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};

use super::address::Address;

const PROGRAM: u32 = 0x2000_8086;
const PACKET_BYTES_MAX: usize = 32 << 20;
/// A launcher is never asked for XML, and has one domain.
const TENANTS_PACKET_BYTES_MAX: usize = 16 << 10;
const TENANTS_PACKETS_PER_SECOND: u32 = 1000;
const TENANTS_EVENTS_MAX: usize = 1000;

const OPEN: u32 = 1;
const GET_XML: u32 = 14;
const AUTH_LIST: u32 = 66;
const AUTH_POLKIT: u32 = 70;
const GET_LIB_VERSION: u32 = 157;
const GET_STATE: u32 = 212;
const LIST_DOMAINS: u32 = 273;
const SUBSCRIBE: u32 = 316;
const LIFECYCLE_EVENT: u32 = 318;

pub type Uuid = u128;

/// What an event or an answer says of a domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It runs here, or may yet.
    Here,
    /// The same, but an I/O error has paused it.
    Failed,
    /// The same, but libvirt says that a user has paused it. It says so of any guest that has arrived paused.
    Paused,
    /// It is paused, and sends the rest of its memory to a destination that runs it.
    PostCopy,
    Migrated,
    /// In any other way.
    Stopped,
    /// libvirt doesn't know why, as after its restart.
    Inactive,
}

/// A change of a domain. It has no state if only a device has come or gone.
pub type Event = (Uuid, Option<State>);

/// An error that libvirt has answered with. The connection is as good as before.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("there is no such domain")]
    NoDomain,
    #[error("{0}")]
    Other(String),
}

/// Who runs the daemon.
pub enum Trust {
    Machines,
    /// Its packets are small and paced, and few of its events may wait. It has sent so many since then.
    Tenants {
        packets: u32,
        since: Instant,
    },
}

impl Trust {
    pub fn tenants() -> Self {
        Self::Tenants { packets: 0, since: Instant::now() }
    }

    /// Waits until the next packet may be read, and returns its greatest length.
    fn admit_packet(&mut self, events: usize) -> io::Result<usize> {
        let Self::Tenants { packets, since } = self else { return Ok(PACKET_BYTES_MAX) };
        if events >= TENANTS_EVENTS_MAX {
            return Err(io::Error::other("it sends events without end"));
        }
        *packets += 1;
        if *packets > TENANTS_PACKETS_PER_SECOND {
            thread::sleep(Duration::from_secs(1).saturating_sub(since.elapsed()));
            *self = Self::tenants();
        }
        Ok(TENANTS_PACKET_BYTES_MAX)
    }
}

pub struct Connection {
    stream: UnixStream,
    trust: Trust,
    events: VecDeque<Event>,
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Connection {
    pub fn open(address: &Address) -> io::Result<Self> {
        Self::over(UnixStream::connect(&address.socket)?, address.name, Trust::Machines)
    }

    /// It is subscribed to every domain's events. This, like any call, waits for as long as libvirt hangs.
    pub fn over(stream: UnixStream, name: &str, trust: Trust) -> io::Result<Self> {
        let (polkit, read_only) = (2, 1);
        let [lifecycle, device_removed, device_added] = [0, 15, 19];
        let mut this = Self { stream, trust, events: VecDeque::new() };
        // By default, polkit lets any user read.
        if this.call(AUTH_LIST, &[])? == words(&[1, polkit]) {
            this.call(AUTH_POLKIT, &[])?;
        }
        this.call(OPEN, &[words(&[1]), string(name), words(&[read_only])].concat())?;
        for kind in [lifecycle, device_removed, device_added] {
            this.call(SUBSCRIBE, &words(&[kind, 0]))?;
        }
        Ok(this)
    }

    /// One that [`open`](Self::open) has made, with no call under way and no packet read in part.
    pub fn inherit(stream: UnixStream) -> Self {
        Self { stream, trust: Trust::Machines, events: VecDeque::new() }
    }

    pub fn ping(&mut self) -> io::Result<()> {
        self.call(GET_LIB_VERSION, &[]).map(drop)
    }

    pub fn domains(&mut self) -> io::Result<Vec<Uuid>> {
        let mut answer = self.call(LIST_DOMAINS, &words(&[1, 0]))?;
        (0..answer.try_get_u32()?).map(|_| take_domain(&mut answer)).collect()
    }

    /// `None` if libvirt has no such domain.
    pub fn state(&mut self, domain: Uuid) -> io::Result<Option<State>> {
        let mut answer = match self.ask_about(domain, GET_STATE)? {
            Ok(answer) => answer,
            Err(Refusal::NoDomain) => return Ok(None),
            Err(Refusal::Other(_)) => return Ok(Some(State::Here)),
        };
        // `virDomainState`, and its reason.
        Ok(Some(match (answer.try_get_u32()?, answer.try_get_u32()?) {
            (3, 1) => State::Paused,
            (3, 5) => State::Failed,
            (3, 12 | 13) => State::PostCopy,
            (5, 0) => State::Inactive,
            (5, 4) => State::Migrated,
            (5, _) => State::Stopped,
            _ => State::Here,
        }))
    }

    pub fn xml(&mut self, domain: Uuid) -> io::Result<Result<String, Refusal>> {
        match self.ask_about(domain, GET_XML)? {
            Ok(mut answer) => take_string(&mut answer).map(Ok),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    /// Call when the socket is readable.
    pub fn receive_event(&mut self) -> io::Result<()> {
        self.receive().map(drop)
    }

    /// The next of those that have been received, which any call may add to.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn ask_about(&mut self, domain: Uuid, procedure: u32) -> io::Result<Result<Bytes, Refusal>> {
        // A domain's name and number, which libvirt ignores, go round its UUID. Then come the flags.
        let body = [string(""), domain.to_be_bytes().into(), words(&[0, 0])].concat();
        self.ask(procedure, &body)
    }

    fn call(&mut self, procedure: u32, body: &[u8]) -> io::Result<Bytes> {
        self.ask(procedure, body)?.map_err(io::Error::other)
    }

    fn ask(&mut self, procedure: u32, body: &[u8]) -> io::Result<Result<Bytes, Refusal>> {
        let header = words(&[PROGRAM, 1, procedure, 0, 0, 0]);
        let length = (4 + header.len() + body.len()) as u32;
        self.stream.write_all(&[&words(&[length]), &header, body].concat())?;
        loop {
            if let Some(answer) = self.receive()? {
                return Ok(answer);
            }
        }
    }

    /// Reads one packet, and returns it if it is an answer.
    fn receive(&mut self) -> io::Result<Option<Result<Bytes, Refusal>>> {
        let (reply, no_domain) = (1, 42);
        let bytes_max = self.trust.admit_packet(self.events.len())?;
        let mut length = [0; 4];
        self.stream.read_exact(&mut length)?;
        let length = (u32::from_be_bytes(length) as usize).checked_sub(length.len());
        let length = length.filter(|it| *it <= bytes_max);
        let mut packet = vec![0; length.ok_or(io::ErrorKind::InvalidData)?];
        self.stream.read_exact(&mut packet)?;
        let mut packet = Bytes::from(packet);
        let [_program, _version, procedure, kind, _serial, status] = take_words(&mut packet)?;
        if kind != reply {
            self.events.extend(decode_event(procedure, packet)?);
            return Ok(None);
        }
        if status == 0 {
            return Ok(Some(Ok(packet)));
        }
        Ok(Some(Err(match take_words::<3>(&mut packet)? {
            [code, ..] if code == no_domain => Refusal::NoDomain,
            [_code, _origin, 0] => Refusal::Other("libvirt gives no reason".into()),
            [_code, _origin, _has_message] => Refusal::Other(take_string(&mut packet)?),
        })))
    }
}

fn decode_event(procedure: u32, mut body: Bytes) -> io::Result<Option<Event>> {
    let (_subscription, domain) = (body.try_get_u32()?, take_domain(&mut body)?);
    if procedure != LIFECYCLE_EVENT {
        return Ok(Some((domain, None)));
    }
    // `virDomainEventType`, and its detail.
    let state = match take_words(&mut body)? {
        [3, 0] => State::Paused,
        [3, 2] => State::Failed,
        [3, 7 | 8] => State::PostCopy,
        [2..=4, _] => State::Here,
        [5, 3] => State::Migrated,
        [5, _] => State::Stopped,
        _ => return Ok(None),
    };
    Ok(Some((domain, Some(state))))
}

pub(super) fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

pub(super) fn string(text: &str) -> Vec<u8> {
    let mut bytes = words(&[text.len() as u32]);
    bytes.put_slice(text.as_bytes());
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

fn take_words<const N: usize>(input: &mut Bytes) -> io::Result<[u32; N]> {
    let mut words = [0; N];
    for word in &mut words {
        *word = input.try_get_u32()?;
    }
    Ok(words)
}

fn take_string(input: &mut Bytes) -> io::Result<String> {
    let length = input.try_get_u32()? as usize;
    let padded = input.get(..length.next_multiple_of(4)).ok_or(io::ErrorKind::InvalidData)?;
    let text = String::from_utf8_lossy(&padded[..length]).into_owned();
    input.advance(padded.len());
    Ok(text)
}

fn take_domain(input: &mut Bytes) -> io::Result<Uuid> {
    let (_name, uuid, _number) = (take_string(input)?, input.try_get_u128()?, input.try_get_u32()?);
    Ok(uuid)
}
