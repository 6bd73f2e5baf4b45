//! A disk that finishes operations in any order, fails some, and tears writes at a power loss.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use baton_proto::limits::BLOCK_BYTES;
use baton_store::disk::{Completion, Disk, Operation, Tag};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

const SECTOR_BYTES: usize = 512;

type Block = Box<[u8; BLOCK_BYTES]>;

#[derive(Clone, Default)]
pub struct Platter {
    pub blocks: BTreeMap<u64, Block>,
    /// What blocks held before writes that are not yet durable.
    before: BTreeMap<u64, Block>,
    /// Blocks that take up space, and have yet to be written.
    blank: BTreeSet<u64>,
}

pub struct MemoryDisk {
    pub platter: Platter,
    pub size_bytes: u64,
    /// The chance that a poll finishes an operation.
    pub eagerness: f64,
    /// The chance that a write fails.
    pub failures: f64,
    /// Reads and writes that start at this block never happen.
    pub stuck_at: Option<u64>,
    /// Reads that cover this block fail.
    pub unreadable: Option<u64>,
    /// And writes that cover this one.
    pub unwritable: Option<u64>,
    /// The next read of this block has a bit wrong.
    pub misread: Option<u64>,
    /// Writes of nothing but zeros wait, for as long as this is set.
    pub holds_zeros: bool,
    /// If set, it gets each block that is written, with its number.
    pub history: Option<Vec<(u64, Block)>>,
    under_way: Vec<(Tag, Operation)>,
    random: Pcg64,
}

fn zeros() -> Block {
    Box::new([0; BLOCK_BYTES])
}

fn covered(operation: &Operation) -> Range<u64> {
    let (offset, bytes) = match operation {
        Operation::Read { offset, buffer } | Operation::Write { offset, buffer, .. } => {
            (*offset, buffer.len() as u64)
        }
        Operation::Allocate { offset, bytes } | Operation::Discard { offset, bytes } => {
            (*offset, *bytes)
        }
        Operation::Flush => (0, 0),
    };
    offset / BLOCK_BYTES as u64..(offset + bytes) / BLOCK_BYTES as u64
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self {
            platter: Platter::default(),
            size_bytes: 1 << 40,
            eagerness: 1.0,
            failures: 0.0,
            stuck_at: None,
            unreadable: None,
            unwritable: None,
            misread: None,
            holds_zeros: false,
            history: None,
            under_way: Vec::new(),
            random: Pcg64::seed_from_u64(seed),
        }
    }

    pub fn used_bytes(&self) -> u64 {
        ((self.platter.blocks.len() + self.platter.blank.len()) * BLOCK_BYTES) as u64
    }

    /// Writes under way may land, though not durably.
    pub fn kill_process(&mut self) {
        for (_, mut operation) in std::mem::take(&mut self.under_way) {
            if self.random.random_bool(0.7) && self.has_room_for(&operation) {
                self.perform(&mut operation, false);
            }
        }
    }

    pub fn lose_power(&mut self) {
        let loss = [0.0, 0.01, 0.1, 1.0][self.random.random_range(0..4)];
        for (number, before) in std::mem::take(&mut self.platter.before) {
            let block = self.platter.blocks.entry(number).or_insert_with(zeros);
            for (now, before) in block.chunks_mut(SECTOR_BYTES).zip(before.chunks(SECTOR_BYTES)) {
                if self.random.random_bool(loss) {
                    now.copy_from_slice(before);
                }
            }
        }
    }

    pub fn flip_bit(&mut self, block: u64) {
        let bit = self.random.random_range(0..8 * BLOCK_BYTES);
        self.platter.blocks.get_mut(&block).unwrap()[bit / 8] ^= 1 << (bit % 8);
    }

    /// The numbers of the blocks that hold exactly this.
    pub fn find(&self, contents: &[u8]) -> Vec<u64> {
        let found = self.platter.blocks.iter().filter(|(_, block)| block[..] == *contents);
        found.map(|(number, _)| *number).collect()
    }

    fn meets_bad_sector(&self, operation: &Operation) -> bool {
        let bad = match operation {
            Operation::Read { .. } => self.unreadable,
            Operation::Write { .. } => self.unwritable,
            _ => None,
        };
        bad.is_some_and(|block| covered(operation).contains(&block))
    }

    fn has_room_for(&self, operation: &Operation) -> bool {
        let Platter { blocks, blank, .. } = &self.platter;
        let new = covered(operation).filter(|n| !blocks.contains_key(n) && !blank.contains(n));
        matches!(operation, Operation::Read { .. } | Operation::Discard { .. })
            || (new.count() * BLOCK_BYTES) as u64 <= self.free_bytes()
    }

    fn perform(&mut self, operation: &mut Operation, may_be_durable: bool) {
        let (Platter { blocks, before, blank }, numbers) = (&mut self.platter, covered(operation));
        match operation {
            Operation::Read { buffer, .. } => {
                for (number, chunk) in numbers.zip(buffer.chunks_mut(BLOCK_BYTES)) {
                    chunk.copy_from_slice(blocks.get(&number).map_or(&[0; BLOCK_BYTES], |b| &**b));
                    chunk[0] ^= u8::from(self.misread.take_if(|bad| *bad == number).is_some());
                }
            }
            Operation::Write { buffer, durable, .. } => {
                assert!(buffer.as_ptr().addr().is_multiple_of(BLOCK_BYTES));
                for (number, chunk) in numbers.zip(buffer.chunks(BLOCK_BYTES)) {
                    blank.remove(&number);
                    let old = blocks.insert(number, Box::new(chunk.try_into().unwrap()));
                    if *durable && may_be_durable {
                        before.remove(&number);
                    } else {
                        before.entry(number).or_insert(old.unwrap_or_else(zeros));
                    }
                    if let Some(history) = &mut self.history {
                        history.push((number, blocks[&number].clone()));
                    }
                }
            }
            Operation::Flush => before.clear(),
            Operation::Allocate { .. } => blank.extend(numbers.filter(|n| !blocks.contains_key(n))),
            Operation::Discard { .. } => {
                for number in numbers {
                    blank.remove(&number);
                    blocks.remove(&number);
                }
            }
        }
    }
}

impl Disk for MemoryDisk {
    fn push(&mut self, tag: Tag, operation: Operation) {
        if let Operation::Read { offset, .. } | Operation::Write { offset, .. } = operation
            && self.stuck_at == Some(offset / BLOCK_BYTES as u64)
        {
            return;
        }
        self.under_way.push((tag, operation));
    }

    fn submit(&mut self) {}

    fn poll(&mut self) -> Option<Completion> {
        if self.under_way.is_empty() || !self.random.random_bool(self.eagerness) {
            return None;
        }
        let chosen = self.random.random_range(0..self.under_way.len());
        if self.holds_zeros
            && let Operation::Write { buffer, .. } = &self.under_way[chosen].1
            && buffer.iter().all(|byte| *byte == 0)
        {
            return None;
        }
        let (tag, mut operation) = self.under_way.swap_remove(chosen);
        if !self.has_room_for(&operation) {
            let result = Err(io::ErrorKind::StorageFull.into());
            return Some(Completion { tag, operation, result });
        }
        let is_write = matches!(operation, Operation::Write { .. });
        let fails =
            self.meets_bad_sector(&operation) || is_write && self.random.random_bool(self.failures);
        if !fails || self.random.random_bool(0.5) {
            self.perform(&mut operation, !fails);
        }
        let result = if fails { Err(io::Error::other("injected")) } else { Ok(()) };
        Some(Completion { tag, operation, result })
    }

    fn run(&mut self, operation: &mut Operation) -> io::Result<()> {
        if self.meets_bad_sector(operation) {
            return Err(io::Error::other("a bad sector"));
        }
        self.perform(operation, true);
        Ok(())
    }

    fn free_bytes(&self) -> u64 {
        self.size_bytes.saturating_sub(self.used_bytes())
    }
}
