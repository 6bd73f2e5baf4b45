//! A disk that finishes operations in any order, fails some, and tears writes at a power loss.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::rc::Rc;

use baton_proto::limits::BLOCK_BYTES;
use baton_store::drive::{
    Completion, DEVICE_BYTES_MAX, Device, Operation, Provisioning, Queue, Tag,
};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

const SECTOR_BYTES: usize = 512;
const HEADER_BYTES: u64 = 4 << 20;

/// On a thin drive, the logs lie from this block on.
pub const LOGS: u64 = DEVICE_BYTES_MAX / 2 / BLOCK_BYTES as u64;
/// And homes and pages in these.
pub const HOMES: Range<u64> = 1024..LOGS;

type Block = Box<[u8; BLOCK_BYTES]>;
type Garbler = dyn FnMut(Range<u64>, &mut [u8]);
type Filter = dyn Fn(&Operation) -> bool;

#[derive(Clone, Default)]
pub struct Platter {
    pub blocks: BTreeMap<u64, Block>,
    /// What blocks held before writes that are not yet durable.
    before: BTreeMap<u64, Block>,
    /// Blocks that take up space, and have yet to be written.
    blank: BTreeSet<u64>,
}

/// A handle on a [`Drive`]. The store holds some, and the test another.
#[derive(Clone)]
pub struct MemoryDisk(Rc<RefCell<Drive>>);

/// One shard's queue. Dropping it is the death of the process: writes under way may land, though
/// not durably.
#[derive(Default)]
pub struct MemoryQueue {
    under_way: Vec<(Tag, MemoryDisk, Operation)>,
}

pub struct Drive {
    pub platter: Platter,
    pub size_bytes: u64,
    /// So much of what it reports as free can't be had, as under a quota.
    pub withheld_bytes: u64,
    /// The chance that a poll finishes an operation.
    pub eagerness: f64,
    /// The chance that a write or a flush fails.
    pub failures: f64,
    /// Operations that it picks out wait, for as long as it is set.
    pub holds: Option<Box<Filter>>,
    /// Reads that cover this block fail.
    pub unreadable: Option<u64>,
    /// And writes that cover this one.
    pub unwritable: Option<u64>,
    /// And all writes from this one on.
    pub refuses_writes_from: Option<u64>,
    /// Operations that it picks out fail.
    pub refuses: Option<Box<Filter>>,
    /// Otherwise a write that fails may land all the same.
    pub loses_failed_writes: bool,
    /// The next read of this block has a bit wrong.
    pub misread: Option<u64>,
    /// So many reads of it come first.
    pub reads_before_misread: u32,
    /// That read fails instead, if it is outside a queue.
    pub fails_misread: bool,
    /// It may change what a read of these blocks gives. What is stored stays right.
    pub garbles: Option<Box<Garbler>>,
    /// Every flush fails, also outside a queue.
    pub fails_flushes: bool,
    /// It is a block device of its size, and not a file system.
    pub is_thick: bool,
    pub is_preallocated: bool,
    /// Writes of the label, the roots and the marks fail.
    pub has_bad_header: bool,
    /// Every write gets ENOSPC, even one to room that it has.
    pub is_out_of_room: bool,
    /// Every operation fails.
    pub is_dead: bool,
    /// If set, it gets each block that is written, with its number.
    pub history: Option<Vec<(u64, Block)>>,
    /// The blocks of each discard so far.
    pub discards: Vec<Range<u64>>,
    failed_flushes: u64,
    random: Pcg64,
}

fn zeros() -> Block {
    Box::new([0; BLOCK_BYTES])
}

fn covered(operation: &Operation) -> Range<u64> {
    let Range { start, end } = operation.range();
    start / BLOCK_BYTES as u64..end / BLOCK_BYTES as u64
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self(Rc::new(RefCell::new(Drive::new(seed))))
    }

    pub fn drive(&self) -> RefMut<'_, Drive> {
        self.0.borrow_mut()
    }
}

impl Drive {
    fn new(seed: u64) -> Self {
        Self {
            platter: Platter::default(),
            size_bytes: 1 << 40,
            withheld_bytes: 0,
            eagerness: 1.0,
            failures: 0.0,
            holds: None,
            unreadable: None,
            unwritable: None,
            refuses_writes_from: None,
            refuses: None,
            loses_failed_writes: false,
            misread: None,
            reads_before_misread: 0,
            fails_misread: false,
            garbles: None,
            fails_flushes: false,
            is_thick: false,
            is_preallocated: false,
            has_bad_header: false,
            is_out_of_room: false,
            is_dead: false,
            history: None,
            discards: Vec::new(),
            failed_flushes: 0,
            random: Pcg64::seed_from_u64(seed),
        }
    }

    pub fn used_bytes(&self) -> u64 {
        ((self.platter.blocks.len() + self.platter.blank.len()) * BLOCK_BYTES) as u64
    }

    pub fn free_bytes(&self) -> u64 {
        self.size_bytes.saturating_sub(self.used_bytes())
    }

    pub fn flush(&mut self) {
        self.platter.before.clear();
    }

    pub fn lose_power(&mut self) {
        let loss = [0.0, 0.01, 0.1, 1.0][self.random.random_range(0..4)];
        self.tear(loss);
    }

    /// As when another shard's flush fails.
    pub fn fail_flush(&mut self) {
        self.failed_flushes += 1;
        self.tear(1.0);
    }

    pub fn hold_writes(&mut self, blocks: Range<u64>) {
        self.holds = Some(Box::new(move |it| {
            matches!(it, Operation::Write { .. }) && blocks.contains(&covered(it).start)
        }));
    }

    pub fn hold_reads(&mut self, block: u64) {
        self.holds = Some(Box::new(move |it| {
            matches!(it, Operation::Read { .. }) && covered(it).contains(&block)
        }));
    }

    /// Reads that cover one of the first blocks fail, and writes that cover one of the others.
    pub fn spoil(&mut self, unreadable: &[u64], unwritable: &[u64]) {
        let (unreadable, unwritable) = (unreadable.to_vec(), unwritable.to_vec());
        self.loses_failed_writes = true;
        self.refuses = Some(Box::new(move |it| {
            let bad = if let Operation::Read { .. } = it { &unreadable } else { &unwritable };
            bad.iter().any(|block| covered(it).contains(block))
        }));
    }

    fn is_held(&self, operation: &Operation) -> bool {
        self.holds.as_ref().is_some_and(|holds| holds(operation))
    }

    /// Each sector that is not yet durable is lost with this chance.
    pub fn tear(&mut self, loss: f64) {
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
        if let Operation::Write { offset: ..HEADER_BYTES, .. } = operation
            && self.has_bad_header
        {
            return true;
        }
        let bad = match operation {
            Operation::Flush if self.fails_flushes => return true,
            Operation::Read { .. } => self.unreadable,
            Operation::Write { .. } => self.unwritable,
            _ => None,
        };
        let is_refused = matches!(operation, Operation::Write { .. })
            && self.refuses_writes_from.is_some_and(|first| covered(operation).end > first);
        let is_refused = is_refused || self.refuses.as_ref().is_some_and(|it| it(operation));
        self.is_dead || is_refused || bad.is_some_and(|block| covered(operation).contains(&block))
    }

    fn has_room_for(&self, operation: &Operation) -> bool {
        let Platter { blocks, blank, .. } = &self.platter;
        let new = covered(operation).filter(|n| !blocks.contains_key(n) && !blank.contains(n));
        matches!(operation, Operation::Read { .. } | Operation::Discard { .. })
            || (new.count() * BLOCK_BYTES) as u64
                <= self.free_bytes().saturating_sub(self.withheld_bytes)
    }

    fn perform(&mut self, operation: &mut Operation, may_be_durable: bool) {
        let (Platter { blocks, before, blank }, numbers) = (&mut self.platter, covered(operation));
        match operation {
            Operation::Read { buffer, .. } => {
                for (number, chunk) in numbers.clone().zip(buffer.chunks_mut(BLOCK_BYTES)) {
                    chunk.copy_from_slice(blocks.get(&number).map_or(&[0; BLOCK_BYTES], |b| &**b));
                    if self.misread == Some(number) && self.reads_before_misread > 0 {
                        self.reads_before_misread -= 1;
                        continue;
                    }
                    chunk[0] ^= u8::from(self.misread.take_if(|bad| *bad == number).is_some());
                }
                if let Some(garble) = &mut self.garbles {
                    garble(numbers, buffer);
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
                blank.extract_if(numbers.clone(), |_| true).for_each(drop);
                blocks.extract_if(numbers.clone(), |_, _| true).for_each(drop);
                self.discards.push(numbers);
            }
        }
    }
}

impl Drive {
    fn finish(&mut self, operation: &mut Operation) -> io::Result<()> {
        let is_refused = self.is_out_of_room && matches!(operation, Operation::Write { .. });
        if is_refused || !self.has_room_for(operation) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let may_fail = matches!(operation, Operation::Write { .. } | Operation::Flush);
        let fails =
            self.meets_bad_sector(operation) || may_fail && self.random.random_bool(self.failures);
        if !fails {
            self.perform(operation, true);
            return Ok(());
        }
        if let Operation::Flush = operation {
            self.failed_flushes += 1;
            self.lose_power();
        } else if !self.is_dead && !self.loses_failed_writes && self.random.random_bool(0.5) {
            self.perform(operation, false);
        }
        Err(io::Error::other("injected"))
    }
}

impl Device for MemoryDisk {
    fn run(&self, operation: &mut Operation) -> io::Result<()> {
        let mut drive = self.drive();
        let failures = std::mem::take(&mut drive.failures);
        let (was_due, result) = (drive.misread.is_some(), drive.finish(operation));
        drive.failures = failures;
        if drive.fails_misread && was_due && drive.misread.is_none() {
            return Err(io::Error::other("injected"));
        }
        result
    }

    fn provisioning(&self) -> Provisioning {
        let drive = self.drive();
        match drive.is_thick {
            true => Provisioning::Thick { size_bytes: drive.size_bytes },
            false => Provisioning::Thin { free_bytes: drive.free_bytes() },
        }
    }

    fn is_preallocated(&self) -> bool {
        self.drive().is_preallocated
    }

    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        let Platter { blocks, blank, .. } = &self.drive().platter;
        let bytes = |block: &u64| block * BLOCK_BYTES as u64..(block + 1) * BLOCK_BYTES as u64;
        Ok(blocks.keys().chain(blank).map(bytes).collect())
    }

    fn failed_flushes(&self) -> u64 {
        self.drive().failed_flushes
    }
}

impl Queue for MemoryQueue {
    type Device = MemoryDisk;

    fn push(&mut self, tag: Tag, disk: &MemoryDisk, operation: Operation) {
        self.under_way.push((tag, disk.clone(), operation));
    }

    fn submit(&mut self) {}

    fn poll(&mut self) -> Option<Completion> {
        let is_free = |at: &usize| !self.under_way[*at].1.drive().is_held(&self.under_way[*at].2);
        let free: Vec<_> = (0..self.under_way.len()).filter(is_free).collect();
        let chosen = {
            let Drive { random, eagerness, .. } = &mut *self.under_way[*free.first()?].1.drive();
            random.random_bool(*eagerness).then(|| free[random.random_range(0..free.len())])?
        };
        let (tag, disk, mut operation) = self.under_way.swap_remove(chosen);
        let result = disk.drive().finish(&mut operation);
        Some(Completion { tag, operation, result })
    }
}

impl Drop for MemoryQueue {
    fn drop(&mut self) {
        for (_, disk, operation) in &mut self.under_way {
            let drive = &mut *disk.drive();
            let may_land = !drive.is_dead && !drive.is_held(operation);
            if drive.random.random_bool(0.7) && drive.has_room_for(operation) && may_land {
                drive.perform(operation, false);
            }
        }
    }
}
