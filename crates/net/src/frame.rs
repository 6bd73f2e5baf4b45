//! A frame is four bytes of length, little-endian, and then that many bytes. It holds a message,
//! after one byte that gives its version.
//!
//! A large payload's data, its *bulk*, travels ahead of its message in a frame of its own, whose
//! length has its top bit set. So the receiver gathers it in aligned memory, which the drive can
//! write from.

use std::collections::VecDeque;
use std::io::Write;
use std::mem;

use baton_proto::limits::{BULK_BYTES_MIN, FRAME_BYTES_MAX};
use baton_proto::{Buffer, Message, Version};
use bytes::{Buf, Bytes};

use crate::fault::Fault;
use crate::lanes::Lanes;

const HEADER_BYTES: usize = size_of::<u32>();
const IS_BULK: u32 = 1 << 31;
/// How long a queue an idle connection may keep room for.
const IDLE_QUEUE_MAX: usize = 64;
/// Until its greeting has been judged, the other end may be a member that is shut out. One that
/// is padded fills a jumbo frame.
pub(crate) const GREETING_BYTES_MAX: usize = 9216;

/// Appends a frame that holds whatever `encode` appends, and returns the length of that.
pub(crate) fn append(buffer: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) -> usize {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    encode(buffer);
    let length = buffer.len() - start - HEADER_BYTES;
    buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    length
}

/// A message whose frames are yet to be made.
pub(crate) struct Outgoing {
    version: Version,
    /// Of the message's own frame.
    length: u32,
    bulk: Vec<Bytes>,
    message: Message,
}

impl Outgoing {
    pub fn message(&self) -> &Message {
        &self.message
    }

    pub fn bytes(&self) -> usize {
        self.length as usize + self.bulk.iter().map(Bytes::len).sum::<usize>()
    }
}

/// The messages that wait to be sent. They are encoded only when taken, so that until then their
/// payloads stay shared.
#[derive(Default)]
pub(crate) struct Framer {
    /// The frames whose order is fixed.
    queue: VecDeque<Queued>,
    queued_bytes: usize,
    /// What comes after those. A link that keeps up has none.
    lanes: Option<Box<Lanes>>,
    /// How much may stand in the queue ahead of a message that could pass it. With `None`, none passes.
    pub round_bytes: Option<usize>,
}

enum Queued {
    /// With the length of its frame.
    Message(Version, u32, Message),
    Bulk(Bytes),
    /// Its frame's header has been taken already.
    RestOfBulk(Bytes),
}

impl Framer {
    pub fn push(&mut self, version: Version, mut message: Message) -> Result<(), Fault> {
        let bulk = message.detach_bulk();
        let length = size_of::<Version>() + version.coding(|| message.encoded_len());
        let total = length + bulk.iter().map(Bytes::len).sum::<usize>();
        if total > FRAME_BYTES_MAX {
            return Err(Fault::HugeFrame(total));
        }
        self.place(Outgoing { version, length: length as u32, bulk, message });
        Ok(())
    }

    #[inline(always)]
    fn place(&mut self, outgoing: Outgoing) {
        match self.lanes.is_none() && self.round_bytes.is_none_or(|it| self.queued_bytes < it) {
            true => self.fix(outgoing),
            false => self.put_in_lane(outgoing),
        }
    }

    #[cold]
    fn put_in_lane(&mut self, outgoing: Outgoing) {
        self.lanes.get_or_insert_default().push(outgoing);
    }

    #[inline(always)]
    fn fix(&mut self, outgoing: Outgoing) {
        self.queued_bytes += outgoing.bytes();
        let Outgoing { version, length, bulk, message } = outgoing;
        bulk.into_iter().for_each(|bulk| self.queue.push_back(Queued::Bulk(bulk)));
        self.queue.push_back(Queued::Message(version, length, message));
    }

    #[cold]
    fn begin_round(&mut self) {
        let mut lanes = self.lanes.take().expect("something waits");
        lanes.take_round(self.round_bytes.unwrap_or(usize::MAX), |outgoing| self.fix(outgoing));
        self.lanes = Some(lanes).filter(|it| !it.is_empty());
    }

    /// Drops the other messages, with their bulk. The first stays, since it may be partly sent.
    pub fn retain(&mut self, keep: impl Fn(&Message) -> bool) {
        let (mut kept, mut bulk_bytes) = (0, 0);
        for queued in mem::take(&mut self.queue) {
            match &queued {
                Queued::Message(_, length, message) if kept > 0 && !keep(message) => {
                    self.queued_bytes -= *length as usize + mem::take(&mut bulk_bytes);
                    self.queue.truncate(kept);
                    continue;
                }
                Queued::Message(..) => (kept, bulk_bytes) = (self.queue.len() + 1, 0),
                Queued::Bulk(bulk) | Queued::RestOfBulk(bulk) => bulk_bytes += bulk.len(),
            }
            self.queue.push_back(queued);
        }
        self.lanes.iter_mut().for_each(|lanes| lanes.retain(&keep));
        self.lanes.take_if(|lanes| lanes.is_empty());
    }

    /// Takes on the other's messages, as if they were pushed now. None may have been taken in part.
    pub fn append(&mut self, later: Self) {
        let mut bulk = Vec::new();
        for queued in later.queue {
            match queued {
                Queued::Message(version, length, message) => {
                    self.place(Outgoing { version, length, bulk: mem::take(&mut bulk), message });
                }
                Queued::Bulk(more) => bulk.push(more),
                Queued::RestOfBulk(_) => unreachable!("a message was taken in part"),
            }
        }
        if let Some(mut lanes) = later.lanes {
            lanes.take_round(usize::MAX, |outgoing| self.place(outgoing));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.lanes.is_none()
    }

    /// In memory, where a `Pong` takes over a hundred times what it does on the wire.
    pub fn backlog_bytes(&self) -> usize {
        let waiting = self.lanes.as_ref().map_or(0, |lanes| lanes.backlog_bytes());
        self.queued_bytes + self.queue.len() * size_of::<Queued>() + waiting
    }

    /// Writes about the stream's next `bytes_wanted`, to something that takes any amount.
    pub fn take(&mut self, bytes_wanted: usize, to: &mut impl Write) {
        fn put(to: &mut impl Write, bytes: &[u8]) {
            to.write_all(bytes).expect("it takes any amount");
        }
        if self.queue.is_empty() && self.lanes.is_some() {
            self.begin_round();
        }
        let (queued_before, mut is_after_bulk) = (self.queued_bytes, false);
        while let Some(next) = self.queue.front_mut() {
            // A message follows its bulk at once, since the bulk is of no use without it.
            let is_awaited = is_after_bulk && matches!(next, Queued::Message(..));
            if !is_awaited && queued_before - self.queued_bytes >= bytes_wanted {
                return;
            }
            is_after_bulk = !matches!(next, Queued::Message(..));
            match next {
                Queued::Message(version, length, message) => {
                    let [a, b, c, d] = length.to_le_bytes();
                    put(to, &[a, b, c, d, version.0]);
                    version.coding(|| message.encode(to));
                    self.queued_bytes -= *length as usize;
                }
                Queued::Bulk(bulk) => {
                    put(to, &(bulk.len() as u32 | IS_BULK).to_le_bytes());
                    *next = Queued::RestOfBulk(mem::take(bulk));
                    continue;
                }
                Queued::RestOfBulk(rest) => {
                    let length = rest.len().min(bytes_wanted);
                    put(to, &rest[..length]);
                    rest.advance(length);
                    self.queued_bytes -= length;
                    if !rest.is_empty() {
                        continue;
                    }
                }
            }
            self.queue.pop_front();
        }
        // This starts the ring from its first slot again, which is the likeliest to be cached.
        self.queue.clear();
        if self.queue.capacity() > IDLE_QUEUE_MAX {
            self.queue.shrink_to(IDLE_QUEUE_MAX);
        }
    }
}

/// Finds the frames in a stream. It holds memory only while a message has arrived in part.
#[derive(Default)]
pub(crate) struct Deframer {
    /// The start of a message's frame, or of any frame's header.
    partial: Vec<u8>,
    /// The next message's bulk, and how many bytes the last of it still lacks.
    bulk: Vec<Buffer>,
    bulk_missing: usize,
    awaits_greeting: bool,
    /// On a message's frame, if it is lower than the usual one.
    pub limit: Option<usize>,
}

impl Deframer {
    pub fn for_connection() -> Self {
        Self { awaits_greeting: true, ..Self::default() }
    }

    /// Whether the next message's bulk has begun to come.
    pub fn has_bulk(&self) -> bool {
        !self.bulk.is_empty()
    }

    /// Delivers each message's frame, with the bulk that came ahead of it.
    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        mut deliver: impl FnMut(&[u8], Vec<Buffer>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while !bytes.is_empty() {
            if let Some(bulk) = self.bulk.last_mut().filter(|_| self.bulk_missing > 0) {
                let more = take_up_to(&mut bytes, self.bulk_missing);
                bulk.extend(more);
                self.bulk_missing -= more.len();
            } else if self.partial.is_empty()
                && let Some(frame) = bytes.split_off(..self.needed(bytes)?)
            {
                self.finish(frame, &mut deliver)?;
            } else {
                let missing = self.needed(&self.partial)? - self.partial.len();
                self.partial.reserve_exact(missing);
                self.partial.extend_from_slice(take_up_to(&mut bytes, missing));
                if self.partial.len() == self.needed(&self.partial)? {
                    let frame = mem::take(&mut self.partial);
                    self.finish(&frame, &mut deliver)?;
                }
            }
        }
        Ok(())
    }

    /// How much [`Self::finish`] needs of the frame that starts with `bytes`, as far as they tell.
    fn needed(&self, bytes: &[u8]) -> Result<usize, Fault> {
        match header(bytes) {
            length if self.awaits_greeting && length as usize > GREETING_BYTES_MAX => {
                Err(Fault::BadGreeting)
            }
            IS_BULK.. => Ok(HEADER_BYTES),
            length if length as usize > self.limit.unwrap_or(FRAME_BYTES_MAX) => {
                Err(Fault::HugeFrame(length as usize))
            }
            length => Ok(HEADER_BYTES + length as usize),
        }
    }

    /// Takes a message's whole frame, or the header of a bulk frame.
    fn finish(
        &mut self,
        frame: &[u8],
        deliver: impl FnOnce(&[u8], Vec<Buffer>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let Some(length) = header(frame).checked_sub(IS_BULK).map(|length| length as usize) else {
            self.awaits_greeting = false;
            return deliver(&frame[HEADER_BYTES..], mem::take(&mut self.bulk));
        };
        let total = length + self.bulk.iter().map(|bulk| bulk.len()).sum::<usize>();
        if total > FRAME_BYTES_MAX {
            return Err(Fault::HugeFrame(total));
        } else if length < BULK_BYTES_MIN {
            return Err(Fault::SmallBulk(length));
        }
        self.bulk.push(Buffer::with_capacity(length));
        self.bulk_missing = length;
        Ok(())
    }
}

fn take_up_to<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    bytes.split_off(..count.min(bytes.len())).expect("it is no longer")
}

/// Zero until all of it has come.
fn header(bytes: &[u8]) -> u32 {
    bytes.first_chunk().map_or(0, |header| u32::from_le_bytes(*header))
}

#[cfg(test)]
mod tests {
    use baton_proto::limits::BLOCK_BYTES;
    use baton_proto::{Aligned, Answer, Epoch, Payload, Reply, VolumeId};

    use super::*;

    fn reply(bytes: usize) -> Message {
        let data: Vec<u8> = (0..bytes).map(|at| (at % 251) as u8).collect();
        let answer = Answer::Data(Payload::new(data.into()));
        Message::Reply(Reply {
            tag: 0,
            volume: VolumeId(1),
            epoch: Epoch(1),
            target: None,
            late_ms: 0,
            share: Default::default(),
            answer,
        })
    }

    fn bulk_frame(length: usize) -> Vec<u8> {
        [(length as u32 | IS_BULK).to_le_bytes().into(), vec![0; length]].concat()
    }

    #[test]
    fn frames_come_out_whole_however_the_stream_is_cut() {
        let frames: Vec<Vec<u8>> = [3, 0, 1, 40, 0].map(|length| (0..length).collect()).into();
        let mut stream = Vec::new();
        for frame in &frames {
            append(&mut stream, |buffer| buffer.extend(frame));
        }
        for size in 1..=stream.len() {
            let (mut deframer, mut found) = (Deframer::default(), Vec::new());
            for chunk in stream.chunks(size) {
                let deliver = |frame: &[u8], _| {
                    found.push(frame.to_vec());
                    Ok(())
                };
                deframer.feed(chunk, deliver).unwrap();
            }
            assert_eq!(found, frames, "in chunks of {size}");
            assert_eq!(deframer.partial.capacity(), 0);
        }
    }

    #[test]
    fn bulk_arrives_aligned_however_the_stream_is_cut() {
        let sent = [BULK_BYTES_MIN, BLOCK_BYTES, 3 * BULK_BYTES_MIN, BULK_BYTES_MIN].map(reply);
        for size in [1, 3, 5, 16 * 1024, BULK_BYTES_MIN + 5, FRAME_BYTES_MAX] {
            let (mut framer, mut stream) = (Framer::default(), Vec::new());
            sent.iter().for_each(|message| framer.push(Version::NEWEST, message.clone()).unwrap());
            while !framer.is_empty() {
                framer.take(size, &mut stream);
            }
            assert_eq!(framer.backlog_bytes(), 0);

            let (mut deframer, mut found) = (Deframer::default(), Vec::new());
            for chunk in stream.chunks(size) {
                let deliver = |frame: &[u8], bulk| {
                    found.push(Message::decode(&frame[1..])?.with_bulk(bulk)?);
                    Ok(())
                };
                deframer.feed(chunk, deliver).unwrap();
            }
            assert_eq!(found, sent, "in chunks of {size}");
            let bulk = found.iter_mut().flat_map(Message::detach_bulk);
            assert_eq!(bulk.filter_map(Aligned::new).count(), 3);
        }
    }

    #[test]
    fn a_huge_frame_is_refused_by_its_header() {
        let header = (FRAME_BYTES_MAX as u32 + 1).to_le_bytes();
        let result = Deframer::default().feed(&header, |_, _| Ok(()));
        assert!(matches!(result, Err(Fault::HugeFrame(_))));
    }

    #[test]
    fn bulk_cannot_pile_up_without_a_message() {
        let feed = |stream: Vec<u8>| Deframer::default().feed(&stream, |_, _| Ok(()));
        assert!(feed(bulk_frame(FRAME_BYTES_MAX / 2).repeat(2)).is_ok());
        assert!(matches!(
            feed(bulk_frame(FRAME_BYTES_MAX / 2).repeat(3)),
            Err(Fault::HugeFrame(_))
        ));
        assert!(matches!(feed(bulk_frame(0)), Err(Fault::SmallBulk(0))));
    }
}
