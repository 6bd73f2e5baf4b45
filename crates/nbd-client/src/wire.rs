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
const OPTION_DESCRIBE: u32 = 6;
const OPTION_GO: u32 = 7;
const OPTION_STRUCTURED_REPLY: u32 = 8;
const OPTION_SET_META_CONTEXT: u32 = 10;
const OPTION_ACK: u32 = 1;
const OPTION_INFO: u32 = 3;
const OPTION_META_CONTEXT: u32 = 4;
const INFO_EXPORT: u16 = 0;
const INFO_DESCRIPTION: u16 = 2;
const OPTION_REPLY_BYTES_MAX: usize = 64 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read = 0,
    Write = 1,
    Disconnect = 2,
    Flush = 3,
    Trim = 4,
    WriteZeroes = 6,
    BlockStatus = 7,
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
    greet(stream)?;
    go(stream, export)
}

/// The same for a connection that asks for block status. Returns the id of each of the contexts.
pub(crate) fn handshake_for_status(
    stream: &mut (impl Read + Write),
    export: &str,
    contexts: &[String],
) -> Result<Vec<u32>, Error> {
    greet(stream)?;
    send_option(stream, OPTION_STRUCTURED_REPLY, &[])?;
    if read_option_reply(stream, OPTION_STRUCTURED_REPLY)?.0 != OPTION_ACK {
        return Err(Error::Protocol("it has no structured replies"));
    }
    let mut query = counted(export);
    query.put_u32(contexts.len() as u32);
    query.extend(contexts.iter().flat_map(|it| counted(it)));
    send_option(stream, OPTION_SET_META_CONTEXT, &query)?;
    let mut offered = Vec::new();
    loop {
        match read_option_reply(stream, OPTION_SET_META_CONTEXT)? {
            (OPTION_ACK, _) => break,
            (OPTION_META_CONTEXT, body) => offered.push(body),
            (refusal, _) => return Err(Error::Export(refusal)),
        }
    }
    go(stream, export)?;
    let id = |context: &String| {
        let mut offered = offered.iter().filter_map(|it| it.split_first_chunk());
        offered.find(|(_, name)| *name == context.as_bytes()).map(|(id, _)| u32::from_be_bytes(*id))
    };
    contexts.iter().map(id).collect::<Option<_>>().ok_or(Error::Protocol("it lacks a context"))
}

/// Asks for the description of `export` on a fresh connection, and opens nothing.
pub(crate) fn describe(
    stream: &mut (impl Read + Write),
    export: &str,
) -> Result<Option<String>, Error> {
    greet(stream)?;
    let (mut query, mut description) = (counted(export), None);
    query.put_u16(1);
    query.put_u16(INFO_DESCRIPTION);
    send_option(stream, OPTION_DESCRIBE, &query)?;
    loop {
        match read_option_reply(stream, OPTION_DESCRIBE)? {
            (OPTION_ACK, _) => return Ok(description),
            (OPTION_INFO, body) => {
                let text = body.strip_prefix(&INFO_DESCRIPTION.to_be_bytes());
                description = text.map(|it| String::from_utf8_lossy(it).into()).or(description);
            }
            (refusal, _) => return Err(Error::Export(refusal)),
        }
    }
}

fn greet(stream: &mut (impl Read + Write)) -> Result<(), Error> {
    let mut greeting = [0; GREETING.len() + 2];
    stream.read_exact(&mut greeting)?;
    if !greeting.starts_with(GREETING) {
        return Err(Error::Protocol("the greeting is not NBD's"));
    }
    Ok(stream.write_all(&FIXED_NEWSTYLE.to_be_bytes())?)
}

fn counted(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

fn send_option(stream: &mut impl Write, option: u32, body: &[u8]) -> Result<(), Error> {
    let (option, length) = (option.to_be_bytes(), (body.len() as u32).to_be_bytes());
    Ok(stream.write_all(&[&OPTION_MAGIC[..], &option, &length, body].concat())?)
}

fn go(stream: &mut (impl Read + Write), export: &str) -> Result<u64, Error> {
    let mut go = counted(export);
    go.put_u16(0);
    send_option(stream, OPTION_GO, &go)?;

    let mut size = None;
    loop {
        let (kind, body) = read_option_reply(stream, OPTION_GO)?;
        let mut body = &body[..];
        match kind {
            OPTION_ACK => return size.ok_or(Error::Protocol("the export has no size")),
            OPTION_INFO if body.try_get_u16() == Ok(INFO_EXPORT) => size = body.try_get_u64().ok(),
            OPTION_INFO => {}
            refusal => return Err(Error::Export(refusal)),
        }
    }
}

fn read_option_reply(stream: &mut impl Read, asked: u32) -> Result<(u32, Vec<u8>), Error> {
    let mut header = [0; 20];
    stream.read_exact(&mut header)?;
    let mut rest = &header[..];
    let (magic, option, kind) = (rest.get_u64(), rest.get_u32(), rest.get_u32());
    let length = rest.get_u32() as usize;
    if magic != OPTION_REPLY_MAGIC || option != asked || length > OPTION_REPLY_BYTES_MAX {
        return Err(Error::Protocol("an option's reply is malformed"));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body)?;
    Ok((kind, body))
}
