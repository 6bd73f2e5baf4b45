//! A simulated disk. It reorders, tears and loses whatever [`Disk`] allows it to, and on request it
//! also fails, fills up or flips bits.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use baton_proto::Time;
use baton_store::disk::{Completion, Disk, Operation, Tag};

use crate::dice::{Dice, us};

const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;
const CAPACITY_BYTES: u64 = 1 << 30;
const RATION_PERIOD_US: u64 = 100_000;

/// `None` is a page of zeros, which takes up space like any other.
type Page = Option<Rc<[u8]>>;

/// What a disk holds, by page number.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<u64, Page>);

impl Image {
    fn page(&self, number: u64) -> Page {
        self.0.get(&number).cloned().flatten()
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
        self.0.insert(number, page(&bytes));
    }

    /// Keeps all of an interrupted write, none of it, or some pages and sectors.
    fn keep_part(&mut self, pages: &[(u64, Page)], dice: &mut Dice) {
        let kept_percent = dice.pick(&[0, 0, 50, 90, 100]);
        for (number, new) in pages {
            if dice.percent(kept_percent) {
                self.0.insert(*number, new.clone());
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

/// What is wrong with a disk for now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ailments {
    /// Added to each operation.
    pub delay: Duration,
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
    /// A page that is about to be written takes no writes.
    pub has_dead_sector: bool,
    /// Something else has taken all the free space but this much.
    pub free_bytes: Option<u64>,
}

pub struct Device {
    dice: Dice,
    now: Time,
    /// What a read sees, and what a power loss is sure to leave.
    visible: Image,
    durable: Image,
    /// Finished writes that no flush has covered, with the time at which each finished.
    unflushed: Vec<(Time, Vec<(u64, Page)>)>,
    queued: Vec<(Tag, Operation)>,
    /// Keyed by when each operation will finish. The value has when it began.
    under_way: BTreeMap<(Time, u64), (Time, Tag, Operation)>,
    operations: u64,
    /// When it will have written all that it has been given, if its pace is limited.
    free_at: Time,
    /// The pages of the latest durable writes.
    latest: [Range<u64>; 4],
    ailments: Ailments,
    /// Pages that can't be read until they are written again.
    unreadable: BTreeSet<u64>,
    dead_sector: Option<u64>,
    /// Its latest write failed.
    has_failed: bool,
    page_limit: u64,
}

/// A handle on a [`Device`]. The store holds one, and the world another.
#[derive(Clone)]
pub struct SimDisk(Rc<RefCell<Device>>);

impl SimDisk {
    pub fn new(dice: Dice, image: Image) -> Self {
        Self(Rc::new(RefCell::new(Device {
            dice,
            now: Time(0),
            visible: image.clone(),
            durable: image,
            unflushed: Vec::new(),
            queued: Vec::new(),
            under_way: BTreeMap::new(),
            operations: 0,
            free_at: Time(0),
            latest: Default::default(),
            ailments: Ailments::default(),
            unreadable: BTreeSet::new(),
            dead_sector: None,
            has_failed: false,
            page_limit: CAPACITY_BYTES / PAGE_BYTES as u64,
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

    pub fn next_completion(&self) -> Option<Time> {
        self.under_way.keys().next().map(|&(time, _)| time)
    }

    /// Whether nothing is under way, and the latest write succeeded.
    pub fn is_at_rest(&self) -> bool {
        self.under_way.is_empty() && !self.has_failed
    }

    pub fn afflict(&mut self, ailments: Ailments) {
        // Even a full disk has room for the superblocks, or no node could start on a blank one.
        let used_bytes = (self.visible.0.len().max(2) * PAGE_BYTES) as u64;
        let capacity = ailments.free_bytes.map_or(CAPACITY_BYTES, |free| used_bytes + free);
        self.dead_sector = None;
        (self.ailments, self.page_limit) = (ailments, capacity / PAGE_BYTES as u64);
    }

    /// The process is gone. What it had started may have been done, but nothing is flushed.
    pub fn abandon(&mut self) {
        self.queued.clear();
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
        self.durable.clone()
    }

    pub fn replace(&mut self, image: Image) {
        self.lose_power();
        (self.visible, self.durable) = (image.clone(), image);
        self.unreadable.clear();
        self.afflict(self.ailments);
    }

    /// Flips one bit, in any page that isn't all zeros. It spares the latest writes: after a crash,
    /// damage there can't be told from a write that was torn, and never acknowledged.
    pub fn flip_bit(&mut self) {
        let written = self
            .durable
            .0
            .iter()
            .filter(|(n, page)| page.is_some() && !self.latest.iter().any(|l| l.contains(n)));
        let Some(number) = self.dice.choose(written.map(|(&number, _)| number)) else { return };
        // Headers are at the front of a page, and much of the rest may be padding.
        let reach = self.dice.pick(&[64, 512, PAGE_BYTES]);
        let (byte, bit) = (self.dice.index(reach), self.dice.below(8));
        self.flip(number, byte, bit);
    }

    pub fn make_a_page_unreadable(&mut self) {
        let written = self.durable.0.iter().filter(|(_, page)| page.is_some());
        self.unreadable.extend(self.dice.choose(written.map(|(&number, _)| number)));
    }

    /// Flips a bit in each page that has these contents.
    pub fn spoil(&mut self, has: impl Fn(&[u8]) -> bool) {
        let found = self.durable.0.iter().filter(|(_, page)| page.as_deref().is_some_and(&has));
        let numbers: Vec<_> = found.map(|(&number, _)| number).collect();
        numbers.into_iter().for_each(|number| self.flip(number, 0, 0));
    }

    fn flip(&mut self, number: u64, byte: usize, bit: u64) {
        for image in [&mut self.visible, &mut self.durable] {
            let mut bytes = contents(&image.page(number));
            bytes[byte] ^= 1 << bit;
            image.0.insert(number, page(&bytes));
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
            (Operation::Write { buffer, .. } | Operation::Read { buffer, .. }, _, Some(ration)) => {
                let takes = us(buffer.len() as u64 * RATION_PERIOD_US / ration);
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
        self.visible.0.extend(pages.iter().cloned());
        self.unreadable.retain(|bad| pages.iter().all(|(number, _)| number != bad));
        if !durable {
            return self.unflushed.push((self.now, pages));
        }
        if let (Some(&(first, _)), Some(&(last, _))) = (pages.first(), pages.last()) {
            self.latest.rotate_right(1);
            self.latest[0] = first..last + 1;
            self.forget_unflushed(first..last + 1);
        }
        self.durable.0.extend(pages);
    }

    fn write_part(&mut self, offset: u64, bytes: &[u8]) {
        let mut pages = pages(offset, bytes);
        self.visible.keep_part(&pages, &mut self.dice);
        pages.retain(|(number, _)| self.visible.0.contains_key(number));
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
            self.durable.0.extend(pages);
        }
    }

    /// Half the time the old contents stay, which is the harder case for recovery.
    fn discard(&mut self, offset: u64, bytes: u64) {
        let numbers = numbers(offset, bytes);
        if self.ailments.free_bytes.is_some() || self.dice.percent(50) {
            self.forget_unflushed(numbers.clone());
            for image in [&mut self.visible, &mut self.durable] {
                image.0.extract_if(numbers.clone(), |_, _| true).for_each(drop);
            }
        }
    }

    /// The sector that dies is one of the first write that has several pages, so it is never in a
    /// superblock.
    fn meets_dead_sector(&mut self, numbers: Range<u64>) -> bool {
        if self.ailments.has_dead_sector && numbers.end > numbers.start + 1 {
            self.dead_sector.get_or_insert(numbers.end - 1);
        }
        self.dead_sector.is_some_and(|dead| numbers.contains(&dead))
    }

    fn check_room(&self, numbers: Range<u64>) -> io::Result<()> {
        let needed = numbers.filter(|number| !self.visible.0.contains_key(number)).count() as u64;
        let fits = needed == 0 || self.visible.0.len() as u64 + needed <= self.page_limit;
        if fits { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn perform(&mut self, began: Time, operation: &mut Operation, fails: bool) -> io::Result<()> {
        let failure = || Err(io::Error::other("a simulated fault"));
        match operation {
            Operation::Read { offset, buffer } => {
                let numbers = numbers(*offset, buffer.len() as u64);
                if fails || self.unreadable.range(numbers.clone()).next().is_some() {
                    return failure();
                }
                for (number, bytes) in numbers.zip(buffer.chunks_mut(PAGE_BYTES)) {
                    match self.visible.0.get(&number) {
                        Some(Some(page)) => bytes.copy_from_slice(page),
                        _ => bytes.fill(0),
                    }
                }
            }
            Operation::Write { offset, buffer, .. }
                if fails || self.meets_dead_sector(numbers(*offset, buffer.len() as u64)) =>
            {
                self.write_part(*offset, buffer);
                return failure();
            }
            Operation::Write { offset, buffer, durable } => {
                self.check_room(numbers(*offset, buffer.len() as u64))?;
                self.write(pages(*offset, buffer), *durable);
            }
            Operation::Allocate { .. } if fails => return failure(),
            Operation::Allocate { offset, bytes } => {
                self.check_room(numbers(*offset, *bytes))?;
                for image in [&mut self.visible, &mut self.durable] {
                    numbers(*offset, *bytes)
                        .for_each(|number| _ = image.0.entry(number).or_default());
                }
            }
            // As on Linux, a later flush that succeeds says nothing of what this one dropped.
            Operation::Flush if fails => {
                self.lose_unflushed();
                return failure();
            }
            Operation::Flush => self.flush(began),
            Operation::Discard { offset, bytes } => self.discard(*offset, *bytes),
        }
        Ok(())
    }
}

impl Disk for SimDisk {
    fn push(&mut self, tag: Tag, operation: Operation) {
        self.device().queued.push((tag, operation));
    }

    fn submit(&mut self) {
        let device = &mut *self.device();
        for (tag, operation) in std::mem::take(&mut device.queued) {
            let slowest = if device.dice.percent(2) { us(8000) } else { us(600) };
            let start = device.queue_up(&operation);
            let done = start + device.dice.span(us(80), slowest) + device.ailments.delay;
            device.operations += 1;
            device.under_way.insert((done, device.operations), (device.now, tag, operation));
        }
    }

    fn poll(&mut self) -> Option<Completion> {
        let device = &mut *self.device();
        let due = device.under_way.first_entry().filter(|entry| entry.key().0 <= device.now)?;
        let (began, tag, mut operation) = due.remove();
        let fails = device.dice.percent(match operation {
            Operation::Read { .. } => device.ailments.failing_reads_percent,
            _ => device.ailments.failing_percent,
        });
        let result = device.perform(began, &mut operation, fails);
        let garbled_percent = device.ailments.garbled_reads_percent;
        match &mut operation {
            Operation::Write { .. } => device.has_failed = result.is_err(),
            Operation::Read { buffer, .. }
                if garbled_percent > 0 && device.dice.percent(garbled_percent) =>
            {
                buffer.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte ^= 1);
            }
            _ => {}
        }
        Some(Completion { tag, operation, result })
    }

    fn run(&mut self, operation: &mut Operation) -> io::Result<()> {
        let mut device = self.device();
        let now = device.now;
        device.perform(now, operation, false)
    }

    fn free_bytes(&self) -> u64 {
        let device = self.device();
        device.page_limit.saturating_sub(device.visible.0.len() as u64) * PAGE_BYTES as u64
    }
}
