//! Cuts a client's byte ranges into what nodes take: whole blocks, not too many at once.

use std::ops::Range;

use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, IO_BLOCKS_MAX, RANGE_BLOCKS_MAX};
use baton_proto::{Blocks, Payload};
use bytes::{Bytes, BytesMut};

const BLOCK: u64 = BLOCK_BYTES as u64;
static ZEROS: [u8; IO_BLOCKS_MAX as usize * BLOCK_BYTES] = [0; _];

/// What a range of bytes is to hold.
#[derive(Clone, Copy)]
pub enum Contents<'a> {
    /// With the offset of its first byte.
    Data(u64, &'a Bytes),
    /// Zeros that take space.
    Zeros,
    Hole,
}

/// What a write or a zeroing does to some blocks.
pub enum Change {
    Write(Payload),
    /// A write whose payload is made only when it is sent.
    WriteZeros,
    Zero,
    /// Becomes `WriteZeros` where the blocks are allocated, and `Zero` elsewhere.
    ZeroInPlace,
    /// Keeps the place in the queue of a `ZeroInPlace` that has begun.
    RestOfZeroing,
    Partial(Partial),
}

/// New contents for part of one block.
pub struct Partial {
    at: usize,
    data: Bytes,
    may_leave_hole: bool,
}

impl Partial {
    /// Whether it has all that a volume of this size has of the block, which is then the last.
    pub fn replaces(&self, block: u32, size_bytes: u64) -> bool {
        self.at == 0 && u64::from(block) * BLOCK + self.data.len() as u64 == size_bytes
    }

    /// The whole block, given what it holds now. In both, `None` is a hole.
    pub fn whole_block(&self, base: Option<&[u8]>) -> Option<Payload> {
        let mut block = BytesMut::from(base.unwrap_or(&ZEROS[..BLOCK_BYTES]));
        block[self.at..][..self.data.len()].copy_from_slice(&self.data);
        let is_hole = self.may_leave_hole && block == ZEROS[..BLOCK_BYTES];
        (!is_hole).then(|| Payload::new(block.freeze()))
    }
}

/// For one piece at most.
pub fn zeros(bytes: usize) -> Bytes {
    Bytes::from_static(&ZEROS[..bytes])
}

/// The blocks to read for these bytes.
pub fn reads(bytes: &Range<u64>) -> impl Iterator<Item = Blocks> + use<> {
    cut(covering(bytes), io_end)
}

/// The blocks to ask the allocation of.
pub fn ranges(bytes: &Range<u64>) -> impl Iterator<Item = Blocks> + use<> {
    cut(covering(bytes), range_end)
}

/// The changes that put `contents` in these bytes.
pub fn changes(bytes: &Range<u64>, contents: Contents, mut emit: impl FnMut(Blocks, Change)) {
    let slice = |offset: u64, data: &Bytes, part: Range<u64>| {
        data.slice((part.start - offset) as usize..(part.end - offset) as usize)
    };
    let whole_start = bytes.start.next_multiple_of(BLOCK).min(bytes.end);
    let whole_end = (bytes.end / BLOCK * BLOCK).max(whole_start);

    let whole = whole_start / BLOCK..whole_end / BLOCK;
    match contents {
        Contents::Data(offset, data) => cut(whole, io_end).for_each(|blocks| {
            emit(blocks, Change::Write(Payload::new(slice(offset, data, bytes_of(blocks)))));
        }),
        Contents::Zeros => cut(whole, io_end).for_each(|blocks| emit(blocks, Change::WriteZeros)),
        Contents::Hole => cut(whole, range_end).for_each(|blocks| emit(blocks, Change::Zero)),
    }
    for part in [bytes.start..whole_start, whole_end..bytes.end] {
        if !part.is_empty() {
            let blocks = Blocks { first: (part.start / BLOCK) as u32, count: 1 };
            let at = (part.start % BLOCK) as usize;
            let data = match contents {
                Contents::Data(offset, data) => slice(offset, data, part),
                Contents::Zeros | Contents::Hole => zeros((part.end - part.start) as usize),
            };
            let may_leave_hole = matches!(contents, Contents::Hole);
            emit(blocks, Change::Partial(Partial { at, data, may_leave_hole }));
        }
    }
}

/// The most that a list of the runs within so many bytes can take: one for every other block.
pub fn runs_bytes_max(length: u64) -> u64 {
    length.div_ceil(2 * BLOCK) * size_of::<Range<u64>>() as u64
}

pub fn bytes_of(blocks: Blocks) -> Range<u64> {
    blocks.range().start * BLOCK..blocks.range().end * BLOCK
}

/// Empty if they have nothing in common.
pub fn intersection(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

pub fn covering(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)
}

fn io_end(first: u64) -> u64 {
    (first + IO_BLOCKS_MAX).min((first + 1).next_multiple_of(EXTENT_BLOCKS))
}

fn range_end(first: u64) -> u64 {
    first + RANGE_BLOCKS_MAX
}

/// Runs that make up `blocks`, none going past the `end` for its first block.
fn cut(mut blocks: Range<u64>, end: fn(u64) -> u64) -> impl Iterator<Item = Blocks> {
    std::iter::from_fn(move || {
        let first = blocks.next()?;
        blocks.start = end(first).min(blocks.end);
        Some(Blocks { first: first as u32, count: (blocks.start - first) as u32 })
    })
}
