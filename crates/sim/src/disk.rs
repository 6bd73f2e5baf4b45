//! A simulated disk. It reorders, tears and loses whatever the store's traits allow it to, and on
//! request it also fails, fills up or flips bits.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use baton_proto::Time;
use baton_store::drive::{self, Completion, Operation, Provisioning, Queue, Tag};

use crate::dice::{Dice, us};

const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;
/// The labels and roots lie here. Even a full disk has room for them, or no node could start on it.
const HEADER_PAGES: u64 = 1024;
const RATION_PERIOD_US: u64 = 100_000;

/// `None` is a page of zeros.
type Page = Option<Rc<[u8]>>;

/// What a disk holds, by page number, less its pages of zeros. The judges copy a disk at each vote, so
/// copies share each group of pages until one writes to it.
#[derive(Clone, Default)]
struct Pages(BTreeMap<u64, Rc<Group>>);

type Group = BTreeMap<u64, Rc<[u8]>>;
const GROUP_PAGES: u64 = 64;

/// A copy of a disk, of which pages take up room on it, and of which have a flipped bit.
#[derive(Clone, Default)]
pub struct Image(Pages, Room, BTreeSet<u64>);

impl Image {
    /// The numbers of the pages that are not all zeros.
    pub fn written(&self) -> impl Iterator<Item = u64> {
        self.0.written()
    }
}

/// A bit for each page, in words.
#[derive(Clone, Default)]
struct Room {
    words: BTreeMap<u64, u128>,
    pages: u64,
}

impl Room {
    const WORD: u64 = u128::BITS as u64;

    fn masks(numbers: Range<u64>) -> impl Iterator<Item = (u64, u128)> {
        let (start, end) = (numbers.start.max(HEADER_PAGES), numbers.end);
        (start / Self::WORD..end.div_ceil(Self::WORD)).map(move |word| {
            let (first, last) = (word * Self::WORD, (word + 1) * Self::WORD);
            (
                word,
                (u128::MAX << start.saturating_sub(first))
                    & (u128::MAX >> last.saturating_sub(end)),
            )
        })
    }

    fn lacks(&self, numbers: Range<u64>) -> u64 {
        let lacking = |(word, mask): (u64, u128)| mask & !self.words.get(&word).unwrap_or(&0);
        Self::masks(numbers).map(|it| u64::from(lacking(it).count_ones())).sum()
    }

    fn take(&mut self, numbers: Range<u64>) {
        self.pages += self.lacks(numbers.clone());
        Self::masks(numbers).for_each(|(word, mask)| *self.words.entry(word).or_default() |= mask);
    }

    fn give_back(&mut self, numbers: Range<u64>) {
        for (word, mask) in Self::masks(numbers) {
            let bits = self.words.remove(&word).unwrap_or(0);
            self.pages -= u64::from((bits & mask).count_ones());
            self.words.extend(Some((word, bits & !mask)).filter(|(_, left)| *left != 0));
        }
    }
}

impl Pages {
    fn page(&self, number: u64) -> Page {
        self.0.get(&(number / GROUP_PAGES))?.get(&number).cloned()
    }

    fn range(&self, numbers: Range<u64>) -> impl Iterator<Item = (u64, &[u8])> {
        let groups = self.0.range(numbers.start / GROUP_PAGES..=numbers.end / GROUP_PAGES);
        let pages = groups.flat_map(move |(_, group)| group.range(numbers.clone()));
        pages.map(|(&number, page)| (number, &**page))
    }

    fn written(&self) -> impl Iterator<Item = u64> {
        self.range(0..u64::MAX).map(|(number, _)| number)
    }

    fn set(&mut self, number: u64, page: Page) {
        let group = Rc::make_mut(self.0.entry(number / GROUP_PAGES).or_default());
        match page {
            Some(page) => group.insert(number, page),
            None => group.remove(&number),
        };
    }

    fn extend(&mut self, pages: impl IntoIterator<Item = (u64, Page)>) {
        pages.into_iter().for_each(|(number, page)| self.set(number, page));
    }

    /// Takes each sector from `new` or leaves it, as the dice say.
    fn tear(&mut self, number: u64, new: &Page, dice: &mut Dice) {
        let mut bytes = contents(&self.page(number));
        for (sector, new) in bytes.chunks_mut(SECTOR_BYTES).zip(contents(new).chunks(SECTOR_BYTES))
        {
            if dice.percent(50) {
                sector.copy_from_slice(new);
            }
        }
        self.set(number, page(&bytes));
    }

    /// Keeps all of an interrupted write, none of it, or some pages and sectors.
    fn keep_part(&mut self, pages: &[(u64, Page)], dice: &mut Dice) {
        let kept_percent = dice.pick(&[0, 0, 50, 90, 100]);
        for (number, new) in pages {
            if dice.percent(kept_percent) {
                self.set(*number, new.clone());
            } else if kept_percent > 0 && dice.percent(50) {
                self.tear(*number, new, dice);
            }
        }
    }
}

fn page(bytes: &[u8]) -> Page {
    (bytes != [0; PAGE_BYTES]).then(|| bytes.into())
}

fn contents(page: &Page) -> Vec<u8> {
    page.as_deref().unwrap_or(&[0; PAGE_BYTES]).to_vec()
}

fn pages(offset: u64, bytes: &[u8]) -> Vec<(u64, Page)> {
    numbers(offset, bytes.len() as u64).zip(bytes.chunks(PAGE_BYTES).map(page)).collect()
}

fn numbers(offset: u64, bytes: u64) -> Range<u64> {
    assert!((offset | bytes).is_multiple_of(PAGE_BYTES as u64), "unaligned I/O");
    offset / PAGE_BYTES as u64..(offset + bytes) / PAGE_BYTES as u64
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    pub capacity_bytes: u64,
    /// It is a block device, which nothing else can fill, and not a folder.
    pub is_thick: bool,
}

impl Model {
    pub const FOLDER: Self = Self { capacity_bytes: 1 << 30, is_thick: false };
}

/// What is wrong with a disk for now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ailments {
    /// Added to each operation.
    pub delay: Duration,
    /// Added to each read.
    pub read_delay: Duration,
    /// The most that it writes. Writes then wait for each other.
    pub bytes_per_s: Option<u64>,
    /// A hypervisor's cap. This much is read or written at full speed in each tenth of a second,
    /// and the rest waits for a later one.
    pub ration_bytes: Option<u64>,
    /// The share of writes and flushes that fail.
    pub failing_percent: u64,
    pub failing_reads_percent: u64,
    /// The share of reads that seem to succeed, but have a bit wrong in every page.
    pub garbled_reads_percent: u64,
    /// Its label reads right all the same, so that those look like rot.
    pub spares_label: bool,
    /// A page that is about to be written takes no writes.
    pub has_dead_sector: bool,
    /// It fails every operation, and keeps all that it holds.
    pub is_unplugged: bool,
    /// It finishes no operation for now. When this ends it does them all, in any order.
    pub is_hung: bool,
    /// Something else has taken all the free space but this much.
    pub free_bytes: Option<u64>,
}

/// The pages of durable writes that began together, and when that was.
type Commit = (Time, Vec<Range<u64>>);

pub struct Device {
    model: Model,
    dice: Dice,
    now: Time,
    /// What a read sees, and what a power loss is sure to leave.
    visible: Pages,
    durable: Pages,
    room: Room,
    /// Finished writes that no flush has covered, with the time at which each finished.
    unflushed: Vec<(Time, Vec<(u64, Page)>)>,
    /// Keyed by each operation's queue, and when it will finish. The value has when it began.
    under_way: BTreeMap<(u16, Time, u64), (Time, Tag, Operation)>,
    operations: u64,
    /// When it will have written all that it has been given, if its pace is limited.
    free_at: Time,
    /// By queue.
    latest: BTreeMap<u16, [Commit; 3]>,
    ailments: Ailments,
    /// Pages that can't be read until they are written again.
    unreadable: BTreeSet<u64>,
    /// The pages with a bit that has flipped since they were written.
    flipped: BTreeSet<u64>,
    dead_sector: Option<u64>,
    /// Its latest write failed.
    has_failed: bool,
    /// It fails every operation, until it is replaced.
    is_dead: bool,
    failed_flushes: u64,
    page_limit: u64,
}

/// A handle on a [`Device`]. The pool holds some, and the world another.
#[derive(Clone)]
pub struct SimDisk(Rc<RefCell<Device>>);

/// One shard's way to its node's disks.
pub struct SimQueue {
    shard: u16,
    disks: Vec<SimDisk>,
    queued: Vec<(Tag, SimDisk, Operation)>,
}

impl SimDisk {
    pub fn new(dice: Dice, model: Model, Image(pages, room, flipped): Image) -> Self {
        Self(Rc::new(RefCell::new(Device {
            model,
            dice,
            now: Time(0),
            visible: pages.clone(),
            durable: pages,
            room,
            unflushed: Vec::new(),
            under_way: BTreeMap::new(),
            operations: 0,
            free_at: Time(0),
            latest: Default::default(),
            ailments: Ailments::default(),
            unreadable: BTreeSet::new(),
            flipped,
            dead_sector: None,
            has_failed: false,
            is_dead: false,
            failed_flushes: 0,
            page_limit: model.capacity_bytes / PAGE_BYTES as u64,
        })))
    }

    pub fn device(&self) -> RefMut<'_, Device> {
        self.0.borrow_mut()
    }
}

impl Device {
    pub fn advance(&mut self, now: Time) {
        self.now = now;
    }

    /// Whether nothing is under way, and the latest write succeeded.
    pub fn is_at_rest(&self) -> bool {
        self.under_way.is_empty() && !self.has_failed
    }

    /// Whether a write that only a flush will make durable is under way, or awaits that flush.
    pub fn is_writing_back(&self) -> bool {
        let is_plain = |it: &Operation| matches!(it, Operation::Write { durable: false, .. });
        let awaits = |it: &Operation| matches!(it, Operation::Flush) && !self.unflushed.is_empty();
        self.under_way.values().any(|(.., operation)| is_plain(operation) || awaits(operation))
    }

    pub fn afflict(&mut self, ailments: Ailments) {
        let used_bytes = self.room.pages * PAGE_BYTES as u64;
        let free_bytes = ailments.free_bytes.filter(|_| !self.model.is_thick);
        let capacity = free_bytes.map_or(self.model.capacity_bytes, |free| used_bytes + free);
        self.dead_sector = None;
        if self.ailments.is_hung && !ailments.is_hung {
            for ((queue, _, number), operation) in std::mem::take(&mut self.under_way) {
                let done = self.now + self.dice.span(us(80), us(8000));
                self.under_way.insert((queue, done, number), operation);
            }
        }
        (self.ailments, self.page_limit) = (ailments, capacity / PAGE_BYTES as u64);
    }

    pub fn die(&mut self) {
        self.is_dead = true;
    }

    pub fn is_unplugged(&self) -> bool {
        self.ailments.is_unplugged
    }

    pub fn is_dead(&self) -> bool {
        self.is_dead
    }

    /// The process is gone. What it had started may have been done, but nothing is flushed.
    pub fn abandon(&mut self) {
        for (_, (_, _, operation)) in std::mem::take(&mut self.under_way) {
            match operation {
                Operation::Write { offset, buffer, .. } => self.write_part(offset, &buffer),
                Operation::Discard { offset, bytes } if self.dice.percent(50) => {
                    self.discard(offset, bytes);
                }
                _ => {}
            }
        }
    }

    pub fn lose_power(&mut self) {
        self.abandon();
        self.lose_unflushed();
    }

    /// A copy, as a backup or a snapshot of the machine would take it.
    pub fn image(&self) -> Image {
        Image(self.durable.clone(), self.room.clone(), self.flipped.clone())
    }

    pub fn replace(&mut self, Image(pages, room, flipped): Image) {
        self.lose_power();
        (self.visible, self.durable, self.room) = (pages.clone(), pages, room);
        self.is_dead = false;
        self.unreadable.clear();
        self.flipped = flipped;
        self.afflict(self.ailments);
    }

    /// Flips one bit, in any page that isn't all zeros. It spares the latest writes: after a crash,
    /// damage there can't be told from a write that was torn, and never acknowledged.
    pub fn flip_bit(&mut self) {
        let latest = self.latest.values().flatten().flat_map(|(_, writes)| writes);
        let is_spared = |number: &u64| latest.clone().any(|write| write.contains(number));
        let written = self.durable.written().filter(|number| !is_spared(number));
        let Some(number) = self.dice.choose(written) else { return };
        // Headers are at the front of a page, and much of the rest may be padding.
        let reach = self.dice.pick(&[64, 512, PAGE_BYTES]);
        let (byte, bit) = (self.dice.index(reach), self.dice.below(8));
        self.flip(number, byte, bit);
    }

    pub fn make_a_page_unreadable(&mut self) {
        self.unreadable.extend(self.dice.choose(self.durable.written()));
    }

    pub fn are_both_labels_spoiled(&self) -> bool {
        let is_spoiled = |page| self.flipped.contains(page) || self.unreadable.contains(page);
        baton_store::LABEL_BLOCKS.iter().all(is_spoiled)
    }

    /// Flips a bit in each page that has these contents.
    pub fn spoil(&mut self, has: impl Fn(&[u8]) -> bool) {
        let found = self.durable.range(0..u64::MAX).filter(|(_, page)| has(page));
        let numbers: Vec<_> = found.map(|(number, _)| number).collect();
        numbers.into_iter().for_each(|number| self.flip(number, 0, 0));
    }

    fn flip(&mut self, number: u64, byte: usize, bit: u64) {
        self.flipped.insert(number);
        for image in [&mut self.visible, &mut self.durable] {
            let mut bytes = contents(&image.page(number));
            bytes[byte] ^= 1 << bit;
            image.set(number, page(&bytes));
        }
    }

    fn queue_up(&mut self, operation: &Operation) -> Time {
        let period_of = |time: Time| Time(time.0 - time.0 % RATION_PERIOD_US);
        match (operation, self.ailments.bytes_per_s, self.ailments.ration_bytes) {
            (Operation::Write { buffer, .. }, Some(pace), _) => {
                let takes = us(buffer.len() as u64 * 1_000_000 / pace);
                self.free_at = self.free_at.max(self.now) + takes;
                self.free_at
            }
            (Operation::Write { .. } | Operation::Read { .. }, _, Some(ration)) => {
                let range = operation.range();
                let takes = us((range.end - range.start) * RATION_PERIOD_US / ration);
                self.free_at = self.free_at.max(period_of(self.now)) + takes;
                period_of(self.free_at).max(self.now)
            }
            _ => self.now,
        }
    }

    fn lose_unflushed(&mut self) {
        for (_, pages) in std::mem::take(&mut self.unflushed) {
            self.durable.keep_part(&pages, &mut self.dice);
        }
        self.visible = self.durable.clone();
    }

    fn write(&mut self, pages: Vec<(u64, Page)>, durable: bool) {
        self.visible.extend(pages.iter().cloned());
        self.flipped.retain(|bad| pages.iter().all(|(number, _)| number != bad));
        self.unreadable.retain(|bad| pages.iter().all(|(number, _)| number != bad));
        if !durable {
            return self.unflushed.push((self.now, pages));
        }
        if let (Some(&(first, _)), Some(&(last, _))) = (pages.first(), pages.last()) {
            self.forget_unflushed(first..last + 1);
        }
        self.durable.extend(pages);
    }

    fn write_part(&mut self, offset: u64, bytes: &[u8]) {
        let mut pages = pages(offset, bytes);
        self.visible.keep_part(&pages, &mut self.dice);
        for (number, page) in &mut pages {
            *page = self.visible.page(*number);
        }
        self.unflushed.push((self.now, pages));
    }

    fn forget_unflushed(&mut self, numbers: Range<u64>) {
        for (_, pages) in &mut self.unflushed {
            pages.retain(|(number, _)| !numbers.contains(number));
        }
    }

    fn flush(&mut self, began: Time) {
        for (_, pages) in self.unflushed.extract_if(.., |(finished, _)| *finished <= began) {
            self.durable.extend(pages);
        }
    }

    /// Half the time the old contents stay, which is the harder case for recovery.
    fn discard(&mut self, offset: u64, bytes: u64) {
        let numbers = numbers(offset, bytes);
        self.room.give_back(numbers.clone());
        if self.dice.percent(50) {
            self.forget_unflushed(numbers.clone());
            for image in [&mut self.visible, &mut self.durable] {
                let zeros = Vec::from_iter(image.range(numbers.clone()).map(|(it, _)| (it, None)));
                image.extend(zeros);
            }
        }
    }

    /// The sector that dies is one of the first write that has several pages, so it is never in a
    /// label or a root.
    fn meets_dead_sector(&mut self, numbers: Range<u64>) -> bool {
        if self.ailments.has_dead_sector && numbers.end > numbers.start + 1 {
            self.dead_sector.get_or_insert(numbers.end - 1);
        }
        self.dead_sector.is_some_and(|dead| numbers.contains(&dead))
    }

    fn take_room(&mut self, numbers: Range<u64>) -> io::Result<()> {
        let size_pages = self.model.capacity_bytes / PAGE_BYTES as u64;
        assert!(!self.model.is_thick || numbers.end <= size_pages, "I/O beyond the disk's end");
        let needed = self.room.lacks(numbers.clone());
        if needed > 0 && self.room.pages + needed > self.page_limit {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.room.take(numbers);
        Ok(())
    }

    fn note_commit(&mut self, queue: u16, began: Time, numbers: Range<u64>) {
        let latest = self.latest.entry(queue).or_default();
        if latest[0].0 != began {
            latest.rotate_right(1);
            latest[0] = (began, Vec::new());
        }
        latest[0].1.push(numbers);
    }

    fn next_of(&self, queue: u16) -> Option<(u16, Time, u64)> {
        let next = self.under_way.range((queue, Time(0), 0)..).next();
        next.map(|(key, _)| *key).filter(|key| key.0 == queue && !self.ailments.is_hung)
    }

    fn start(&mut self, queue: u16, tag: Tag, operation: Operation) {
        let slowest = if self.dice.percent(2) { us(8000) } else { us(600) };
        let is_read = matches!(operation, Operation::Read { .. });
        let delay = self.ailments.delay + self.ailments.read_delay * is_read.into();
        let done = self.queue_up(&operation) + self.dice.span(us(80), slowest) + delay;
        self.operations += 1;
        self.under_way.insert((queue, done, self.operations), (self.now, tag, operation));
    }

    fn finish(&mut self, queue: u16) -> Option<Completion> {
        let due = self.next_of(queue).filter(|key| key.1 <= self.now)?;
        let (began, tag, mut operation) = self.under_way.remove(&due)?;
        let fails = self.dice.percent(match operation {
            Operation::Read { .. } => self.ailments.failing_reads_percent,
            _ => self.ailments.failing_percent,
        });
        let result = self.perform(began, &mut operation, fails);
        let garbled_percent = self.ailments.garbled_reads_percent;
        match &mut operation {
            Operation::Write { offset, buffer, durable } => {
                self.has_failed = result.is_err();
                let numbers = numbers(*offset, buffer.len() as u64);
                if *durable && result.is_ok() && numbers.start >= HEADER_PAGES {
                    self.note_commit(queue, began, numbers);
                }
            }
            Operation::Read { offset: 0, .. } if self.ailments.spares_label => {}
            Operation::Read { buffer, .. }
                if garbled_percent > 0 && self.dice.percent(garbled_percent) =>
            {
                buffer.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte ^= 1);
            }
            _ => {}
        }
        Some(Completion { tag, operation, result })
    }

    fn perform(&mut self, began: Time, operation: &mut Operation, fails: bool) -> io::Result<()> {
        let failure = || Err(io::Error::other("a simulated fault"));
        if self.ailments.is_unplugged {
            return failure();
        }
        let fails = fails || self.is_dead;
        match operation {
            Operation::Read { offset, buffer } => {
                let numbers = numbers(*offset, buffer.len() as u64);
                if fails || self.unreadable.range(numbers.clone()).next().is_some() {
                    return failure();
                }
                buffer.fill(0);
                for (number, page) in self.visible.range(numbers.clone()) {
                    let start = (number - numbers.start) as usize * PAGE_BYTES;
                    buffer[start..][..PAGE_BYTES].copy_from_slice(page);
                }
            }
            Operation::Write { offset, buffer, .. }
                if fails || self.meets_dead_sector(numbers(*offset, buffer.len() as u64)) =>
            {
                self.write_part(*offset, buffer);
                return failure();
            }
            Operation::Write { offset, buffer, durable } => {
                self.take_room(numbers(*offset, buffer.len() as u64))?;
                self.write(pages(*offset, buffer), *durable);
            }
            Operation::Allocate { .. } if fails => return failure(),
            Operation::Allocate { offset, bytes, .. } => {
                self.take_room(numbers(*offset, *bytes))?
            }
            // As on Linux, a later flush that succeeds says nothing of what this one dropped.
            Operation::Flush if fails => {
                self.failed_flushes += 1;
                self.lose_unflushed();
                return failure();
            }
            Operation::Flush => self.flush(began),
            Operation::Discard { offset, bytes } => self.discard(*offset, *bytes),
        }
        Ok(())
    }
}

impl drive::Device for SimDisk {
    fn run(&self, operation: &mut Operation) -> io::Result<()> {
        let mut device = self.device();
        let now = device.now;
        device.perform(now, operation, false)
    }

    fn provisioning(&self) -> Provisioning {
        let device = self.device();
        let free_bytes = device.page_limit.saturating_sub(device.room.pages) * PAGE_BYTES as u64;
        match device.model {
            Model { is_thick: true, capacity_bytes } => {
                Provisioning::Thick { size_bytes: capacity_bytes }
            }
            _ => Provisioning::Thin { free_bytes },
        }
    }

    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        let word_bytes = Room::WORD * PAGE_BYTES as u64;
        let range = |word: &u64| word * word_bytes..(word + 1) * word_bytes;
        Ok(self.device().room.words.keys().map(range).collect())
    }

    fn failed_flushes(&self) -> u64 {
        self.device().failed_flushes
    }
}

impl SimQueue {
    pub fn new(shard: u16) -> Self {
        Self { shard, disks: Vec::new(), queued: Vec::new() }
    }

    /// Sets the time on every disk that it has used.
    pub fn advance(&self, now: Time) {
        self.disks.iter().for_each(|disk| disk.device().advance(now));
    }

    pub fn next_completion(&self) -> Option<Time> {
        self.disks.iter().filter_map(|disk| Some(disk.device().next_of(self.shard)?.1)).min()
    }
}

impl Queue for SimQueue {
    type Device = SimDisk;

    fn push(&mut self, tag: Tag, disk: &SimDisk, operation: Operation) {
        if !self.disks.iter().any(|known| Rc::ptr_eq(&known.0, &disk.0)) {
            self.disks.push(disk.clone());
        }
        self.queued.push((tag, disk.clone(), operation));
    }

    fn submit(&mut self) {
        for (tag, disk, operation) in self.queued.drain(..) {
            disk.device().start(self.shard, tag, operation);
        }
    }

    fn poll(&mut self) -> Option<Completion> {
        self.disks.iter().find_map(|disk| disk.device().finish(self.shard))
    }
}
