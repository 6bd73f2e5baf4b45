//! The handshake, in which a client picks a disk and agrees on terms.

use baton_core::agent::{IO_BYTES_MAX, SECTOR_BYTES};
use baton_proto::VolumeId;
use baton_proto::admin::ExportedSnapshot;
use baton_proto::limits::BLOCK_BYTES;
use bytes::{Buf, BufMut, BytesMut};
use serde::{Deserialize, Serialize};

use super::ProtocolError;
use super::transmission::{Context, Terms};

const GREETING_MAGIC: &[u8] = b"NBDMAGIC";
const OPTION_MAGIC: &[u8] = b"IHAVEOPT";
const REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const OPTION_HEADER_BYTES: usize = 16;
/// Room for a few strings of the protocol's greatest length, which is 4,096.
const OPTION_BYTES_MAX: u32 = 16 * 1024;

const FLAG_FIXED_NEWSTYLE: u32 = 1 << 0;
const FLAG_NO_ZEROES: u32 = 1 << 1;

const OPT_EXPORT_NAME: u32 = 1;
const OPT_ABORT: u32 = 2;
const OPT_LIST: u32 = 3;
const OPT_INFO: u32 = 6;
const OPT_GO: u32 = 7;
const OPT_STRUCTURED_REPLY: u32 = 8;
const OPT_LIST_META_CONTEXT: u32 = 9;
const OPT_SET_META_CONTEXT: u32 = 10;

const REP_ACK: u32 = 1;
const REP_SERVER: u32 = 2;
const REP_INFO: u32 = 3;
const REP_META_CONTEXT: u32 = 4;
const REP_ERR_UNSUP: u32 = 1 << 31 | 1;
const REP_ERR_INVALID: u32 = 1 << 31 | 3;
const REP_ERR_UNKNOWN: u32 = 1 << 31 | 6;

const INFO_EXPORT: u16 = 0;
const INFO_DESCRIPTION: u16 = 2;
const INFO_BLOCK_SIZE: u16 = 3;

/// A disk that a client may pick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offered {
    pub name: String,
    /// The name of its attachment or snapshot.
    pub description: String,
    pub volume: VolumeId,
    pub size_bytes: u64,
    pub snapshot: Option<ExportedSnapshot>,
}

impl Offered {
    /// What block status can tell of it, by the names that QEMU's own server uses.
    fn contexts(&self) -> impl Iterator<Item = (Context, String)> {
        let since = self.snapshot.as_ref().and_then(|snapshot| snapshot.since.as_ref());
        let changes = since.map(|since| (Context::Changes, format!("qemu:dirty-bitmap:{since}")));
        [(Context::Allocation, "base:allocation".to_owned())].into_iter().chain(changes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientOption<'a> {
    code: u32,
    wish: Wish<'a>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Wish<'a> {
    ExportName(&'a [u8]),
    Abort,
    List,
    /// `INFO`, and `GO`, which then ends the handshake.
    Describe {
        name: &'a [u8],
        wants_description: bool,
    },
    StructuredReplies,
    /// Lists the metadata contexts that match, or selects them.
    Contexts {
        name: &'a [u8],
        queries: Vec<&'a [u8]>,
    },
    Unsupported,
    Malformed,
}

/// The option that `input` starts with and its length, once all of it is there.
pub fn decode_option(input: &[u8]) -> Result<Option<(ClientOption<'_>, usize)>, ProtocolError> {
    let Some((header, rest)) = input.split_at_checked(OPTION_HEADER_BYTES) else { return Ok(None) };
    let mut header = header.strip_prefix(OPTION_MAGIC).ok_or(ProtocolError::Magic)?;
    let (code, length) = (header.get_u32(), header.get_u32());
    if length > OPTION_BYTES_MAX {
        return Err(ProtocolError::TooLong(length));
    }
    let Some(data) = rest.get(..length as usize) else { return Ok(None) };
    let wish = decode_wish(code, data).unwrap_or(Wish::Malformed);
    Ok(Some((ClientOption { code, wish }, OPTION_HEADER_BYTES + data.len())))
}

fn decode_wish(code: u32, mut data: &[u8]) -> Option<Wish<'_>> {
    let wish = match code {
        OPT_EXPORT_NAME => return Some(Wish::ExportName(data)),
        OPT_ABORT => return Some(Wish::Abort),
        OPT_LIST => Wish::List,
        OPT_STRUCTURED_REPLY => Wish::StructuredReplies,
        OPT_INFO | OPT_GO => {
            let name = take_string(&mut data)?;
            // It lists what it would like to know, but is told its size and block sizes in any case.
            let count = data.try_get_u16().ok()?;
            let wanted = data.split_off(..2 * usize::from(count))?;
            let wants_description = wanted.chunks(2).any(|it| it == INFO_DESCRIPTION.to_be_bytes());
            Wish::Describe { name, wants_description }
        }
        OPT_LIST_META_CONTEXT | OPT_SET_META_CONTEXT => {
            let name = take_string(&mut data)?;
            let count = data.try_get_u32().ok()?;
            let queries = (0..count).map(|_| take_string(&mut data)).collect::<Option<_>>()?;
            Wish::Contexts { name, queries }
        }
        _ => return Some(Wish::Unsupported),
    };
    data.is_empty().then_some(wish)
}

fn take_string<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = data.try_get_u32().ok()?;
    data.split_off(..length as usize)
}

/// Where the handshake stands after one of the client's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Continue,
    Transmit(Terms),
    Close,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Handshake {
    /// `None` until they arrive.
    client_flags: Option<u32>,
    structured: bool,
    /// The contexts of block status that have been agreed, and for which disk.
    contexts: Vec<(VolumeId, Context)>,
}

impl Handshake {
    pub fn greet(out: &mut BytesMut) -> Self {
        out.put_slice(GREETING_MAGIC);
        out.put_slice(OPTION_MAGIC);
        out.put_u16((FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES) as u16);
        Self { client_flags: None, structured: false, contexts: Vec::new() }
    }

    /// Takes the first message off `input` and answers it, once all of it is there.
    pub fn step(
        &mut self,
        input: &mut &[u8],
        disks: &[Offered],
        out: &mut BytesMut,
    ) -> Result<Option<Step>, ProtocolError> {
        if self.client_flags.is_none() {
            let Ok(flags) = input.try_get_u32() else { return Ok(None) };
            if flags & !FLAG_NO_ZEROES != FLAG_FIXED_NEWSTYLE {
                return Err(ProtocolError::ClientFlags(flags));
            }
            self.client_flags = Some(flags);
            return Ok(Some(Step::Continue));
        }
        let Some((option, length)) = decode_option(input)? else { return Ok(None) };
        input.advance(length);
        Ok(Some(self.answer(option, disks, out)))
    }

    fn answer(&mut self, option: ClientOption, disks: &[Offered], out: &mut BytesMut) -> Step {
        let find = |name: &[u8]| {
            let name = str::from_utf8(name).ok()?;
            // A salvage renames a volume, and its VM goes on using the URI that it has.
            let was_named =
                |disk: &&Offered| baton_proto::is_renaming(disk.volume, [name, &disk.name]);
            disks.iter().find(|disk| disk.name == name).or_else(|| disks.iter().find(was_named))
        };
        let mut replies = Replies { code: option.code, out };
        match option.wish {
            Wish::ExportName(name) => {
                // This old way to pick a disk has no reply for a name that is unknown.
                return find(name).map_or(Step::Close, |disk| self.pick_by_name(disk, replies.out));
            }
            Wish::Abort => {
                replies.send(REP_ACK, &[]);
                return Step::Close;
            }
            Wish::List => {
                for name in disks.iter().map(|disk| disk.name.as_bytes()) {
                    replies.send(REP_SERVER, &[&(name.len() as u32).to_be_bytes(), name]);
                }
                replies.send(REP_ACK, &[]);
            }
            Wish::Describe { name, wants_description } => match find(name) {
                Some(disk) => {
                    if wants_description {
                        let kind = INFO_DESCRIPTION.to_be_bytes();
                        replies.send(REP_INFO, &[&kind, disk.description.as_bytes()]);
                    }
                    let terms = self.terms(disk);
                    replies.describe(terms);
                    if option.code == OPT_GO {
                        return Step::Transmit(terms);
                    }
                }
                None => replies.refuse_name(),
            },
            Wish::StructuredReplies => {
                self.structured = true;
                replies.send(REP_ACK, &[]);
            }
            Wish::Contexts { name, queries } => self.match_contexts(find(name), &queries, replies),
            Wish::Unsupported => replies.send(REP_ERR_UNSUP, &[]),
            Wish::Malformed => replies.send(REP_ERR_INVALID, &[b"the option is malformed"]),
        }
        Step::Continue
    }

    fn pick_by_name(&self, disk: &Offered, out: &mut BytesMut) -> Step {
        let terms = self.terms(disk);
        out.put_u64(terms.size_bytes);
        out.put_u16(terms.flags());
        if self.client_flags == Some(FLAG_FIXED_NEWSTYLE) {
            out.put_bytes(0, 124);
        }
        Step::Transmit(terms)
    }

    fn match_contexts(&mut self, disk: Option<&Offered>, queries: &[&[u8]], mut replies: Replies) {
        let selects = replies.code == OPT_SET_META_CONTEXT;
        if selects {
            self.contexts.clear();
            if !self.structured {
                return replies.send(REP_ERR_INVALID, &[b"block status needs structured replies"]);
            }
        }
        let Some(disk) = disk else { return replies.refuse_name() };
        for (context, name) in disk.contexts() {
            let name = name.as_bytes();
            // A list may also be of all contexts, or of all in a namespace.
            let is_within = |query: &&[u8]| query.ends_with(b":") && name.starts_with(query);
            let is_listed = !selects && (queries.is_empty() || queries.iter().any(is_within));
            if is_listed || queries.contains(&name) {
                let id = if selects { context as u32 } else { 0 };
                replies.send(REP_META_CONTEXT, &[&id.to_be_bytes(), name]);
                self.contexts.extend(selects.then_some((disk.volume, context)));
            }
        }
        replies.send(REP_ACK, &[]);
    }

    fn terms(&self, disk: &Offered) -> Terms {
        Terms {
            told_bytes: disk.size_bytes,
            volume: disk.volume,
            size_bytes: disk.size_bytes,
            structured: self.structured,
            is_read_only: disk.snapshot.is_some(),
            allocation: self.contexts.contains(&(disk.volume, Context::Allocation)),
            changes: self.contexts.contains(&(disk.volume, Context::Changes)),
        }
    }
}

/// The replies to one option.
struct Replies<'a> {
    code: u32,
    out: &'a mut BytesMut,
}

impl Replies<'_> {
    fn send(&mut self, kind: u32, parts: &[&[u8]]) {
        self.out.put_u64(REPLY_MAGIC);
        self.out.put_u32(self.code);
        self.out.put_u32(kind);
        self.out.put_u32(parts.iter().map(|part| part.len() as u32).sum());
        parts.iter().for_each(|part| self.out.put_slice(part));
    }

    fn describe(&mut self, terms: Terms) {
        let (size, flags) = (terms.size_bytes.to_be_bytes(), terms.flags().to_be_bytes());
        self.send(REP_INFO, &[&INFO_EXPORT.to_be_bytes(), &size, &flags]);
        let least_best_most = [SECTOR_BYTES as u32, BLOCK_BYTES as u32, IO_BYTES_MAX as u32];
        let sizes = least_best_most.map(u32::to_be_bytes);
        self.send(REP_INFO, &[&INFO_BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()]);
        self.send(REP_ACK, &[]);
    }

    fn refuse_name(&mut self) {
        self.send(REP_ERR_UNKNOWN, &[b"this attachment has no volume of that name"]);
    }
}
