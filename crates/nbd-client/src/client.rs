//! A blocking connection to one export.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use crate::wire::{self, Command, REPLY_BYTES, Reply, Request};
use crate::{Errno, Error};

/// Well past the longest stall that is promised, so that only a dropped request reaches it.
const PATIENCE: Duration = Duration::from_secs(60);

/// `nbd+unix:///EXPORT?socket=PATH`
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uri {
    pub export: String,
    pub socket: PathBuf,
}

impl FromStr for Uri {
    type Err = Error;

    fn from_str(uri: &str) -> Result<Self, Error> {
        let parts = uri.strip_prefix("nbd+unix:///").and_then(|rest| rest.split_once("?socket="));
        let (export, socket) = parts.ok_or_else(|| Error::Uri(uri.into()))?;
        Ok(Self { export: export.into(), socket: socket.into() })
    }
}

impl Uri {
    /// What the server says that the export is, if it says.
    pub fn description(&self) -> Result<Option<String>, Error> {
        wire::describe(&mut dial(&self.socket)?, &self.export)
    }
}

#[derive(Debug)]
pub struct Client {
    stream: UnixStream,
    size: u64,
    next_cookie: u64,
    in_flight: HashMap<u64, Request>,
}

impl Client {
    pub fn connect(uri: &str) -> Result<Self, Error> {
        let Uri { export, socket } = uri.parse()?;
        let mut stream = dial(&socket)?;
        let size = wire::handshake(&mut stream, &export)?;
        Ok(Self { stream, size, next_cookie: 0, in_flight: HashMap::new() })
    }

    /// The export's size in bytes.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The connection, past its handshake, for a caller with an event loop of its own.
    pub fn into_stream(self) -> UnixStream {
        self.stream
    }

    pub fn read(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, Error> {
        self.call(Command::Read, offset, length, &[])
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.call(Command::Write, offset, data.len() as u32, data).map(drop)
    }

    pub fn flush(&mut self) -> Result<(), Error> {
        self.call(Command::Flush, 0, 0, &[]).map(drop)
    }

    pub fn trim(&mut self, offset: u64, length: u32) -> Result<(), Error> {
        self.call(Command::Trim, offset, length, &[]).map(drop)
    }

    pub fn write_zeroes(&mut self, offset: u64, length: u32) -> Result<(), Error> {
        self.call(Command::WriteZeroes, offset, length, &[]).map(drop)
    }

    /// Sends a write, and leaves its answer to [`receive`](Self::receive).
    pub fn send_write(&mut self, offset: u64, data: &[u8]) -> Result<Request, Error> {
        self.send(Command::Write, offset, data.len() as u32, data)
    }

    pub fn send_trim(&mut self, offset: u64, length: u32) -> Result<Request, Error> {
        self.send(Command::Trim, offset, length, &[])
    }

    /// Says that no more requests will come. The server is to finish those that it has been sent.
    pub fn send_disconnect(&mut self) -> Result<(), Error> {
        self.send(Command::Disconnect, 0, 0, &[]).map(drop)
    }

    /// The next answer: its request, and a read's data or the error number.
    pub fn receive(&mut self) -> Result<(Request, Result<Vec<u8>, Errno>), Error> {
        let mut header = [0; REPLY_BYTES];
        // Once the connection is lost, no answer is to come.
        self.stream.read_exact(&mut header).inspect_err(|_| self.in_flight.clear())?;
        let Reply { cookie, error } = Reply::decode(&header)?;
        let request = self.in_flight.remove(&cookie);
        let request = request.ok_or(Error::Protocol("a reply answers no request"))?;
        if let Some(errno) = error {
            return Ok((request, Err(errno)));
        }
        let length = if request.command == Command::Read { request.length } else { 0 };
        let mut data = vec![0; length as usize];
        self.stream.read_exact(&mut data)?;
        Ok((request, Ok(data)))
    }

    fn send(
        &mut self,
        command: Command,
        offset: u64,
        length: u32,
        data: &[u8],
    ) -> Result<Request, Error> {
        let request = Request { command, cookie: self.next_cookie, offset, length };
        self.next_cookie += 1;
        self.stream.write_all(&[&request.encode(), data].concat())?;
        self.in_flight.insert(request.cookie, request);
        Ok(request)
    }

    fn call(
        &mut self,
        command: Command,
        offset: u64,
        length: u32,
        data: &[u8],
    ) -> Result<Vec<u8>, Error> {
        assert!(self.in_flight.is_empty(), "earlier requests are still unanswered");
        self.send(command, offset, length, data)?;
        self.receive()?.1.map_err(Error::Refused)
    }
}

pub(crate) fn dial(socket: &Path) -> Result<UnixStream, Error> {
    let stream = UnixStream::connect(socket)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    Ok(stream)
}
