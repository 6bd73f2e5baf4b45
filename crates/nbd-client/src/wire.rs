//! The fixed-newstyle handshake, and requests with simple replies.

use std::io::{Read, Write};

use bytes::{Buf, BufMut};

use crate::{Errno, Error};

pub const REQUEST_BYTES: usize = 28;
pub const REPLY_BYTES: usize = 16;

const GREETING: &[u8; 16] = b"NBDMAGICIHAVEOPT";
const OPTION_MAGIC: &[u8; 8] = b"IHAVEOPT";
const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;

const FIXED_NEWSTYLE: u32 = 1;
const OPTION_GO: u32 = 7;
const OPTION_ACK: u32 = 1;
const OPTION_INFO: u32 = 3;
const INFO_EXPORT: u16 = 0;
const OPTION_REPLY_BYTES_MAX: usize = 64 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read = 0,
    Write = 1,
    Disconnect = 2,
    Flush = 3,
    Trim = 4,
    WriteZeroes = 6,
}

/// A request's header. A write's data follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub command: Command,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    pub fn encode(self) -> [u8; REQUEST_BYTES] {
        let mut header = [0; REQUEST_BYTES];
        let mut rest = &mut header[..];
        rest.put_u32(REQUEST_MAGIC);
        rest.put_u16(0);
        rest.put_u16(self.command as u16);
        rest.put_u64(self.cookie);
        rest.put_u64(self.offset);
        rest.put_u32(self.length);
        header
    }
}

/// A reply's header. A successful read's data follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    pub cookie: u64,
    pub error: Option<Errno>,
}

impl Reply {
    pub fn decode(header: &[u8; REPLY_BYTES]) -> Result<Self, Error> {
        let mut rest = &header[..];
        if rest.get_u32() != REPLY_MAGIC {
            return Err(Error::Protocol("a reply has the wrong magic"));
        }
        let errno = rest.get_u32();
        Ok(Self { cookie: rest.get_u64(), error: (errno != 0).then_some(Errno(errno)) })
    }
}

/// Opens `export` on a fresh, blocking connection, and returns its size in bytes.
pub fn handshake(stream: &mut (impl Read + Write), export: &str) -> Result<u64, Error> {
    let mut greeting = [0; GREETING.len() + 2];
    stream.read_exact(&mut greeting)?;
    if !greeting.starts_with(GREETING) {
        return Err(Error::Protocol("the greeting is not NBD's"));
    }

    let mut go = Vec::new();
    go.put_u32(FIXED_NEWSTYLE);
    go.put_slice(OPTION_MAGIC);
    go.put_u32(OPTION_GO);
    go.put_u32(export.len() as u32 + 6);
    go.put_u32(export.len() as u32);
    go.put_slice(export.as_bytes());
    go.put_u16(0);
    stream.write_all(&go)?;

    let mut size = None;
    loop {
        let (kind, body) = read_option_reply(stream)?;
        let mut body = &body[..];
        match kind {
            OPTION_ACK => return size.ok_or(Error::Protocol("the export has no size")),
            OPTION_INFO if body.try_get_u16() == Ok(INFO_EXPORT) => size = body.try_get_u64().ok(),
            OPTION_INFO => {}
            refusal => return Err(Error::Export(refusal)),
        }
    }
}

fn read_option_reply(stream: &mut impl Read) -> Result<(u32, Vec<u8>), Error> {
    let mut header = [0; 20];
    stream.read_exact(&mut header)?;
    let mut rest = &header[..];
    let (magic, option, kind) = (rest.get_u64(), rest.get_u32(), rest.get_u32());
    let length = rest.get_u32() as usize;
    if magic != OPTION_REPLY_MAGIC || option != OPTION_GO || length > OPTION_REPLY_BYTES_MAX {
        return Err(Error::Protocol("an option's reply is malformed"));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body)?;
    Ok((kind, body))
}
