//! A VM's I/O. A guest knows nothing of migrations: it goes on until it is fenced, and a little
//! beyond.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_core::agent::{Completion, DiskKey, Io, IoError};
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, IO_BLOCKS_MAX};
use baton_proto::{Time, VolumeId};

use crate::check::{Author, Fate, History, Operation, SECTOR_BYTES, Verdict, Wiretap};
use crate::check::{require, stamped};
use crate::dice::{Dice, ms, us};
use crate::hypervisor::LiveMigration;
use crate::trace::Trace;

/// The most that a volume grows to.
pub const VOLUME_BLOCKS: u64 = 3 * EXTENT_BLOCKS;
pub const BLOCK_SECTORS: u64 = BLOCK_BYTES as u64 / SECTOR_BYTES;
pub const VOLUME_SECTORS: u64 = VOLUME_BLOCKS * BLOCK_SECTORS;

/// Most I/O falls in these blocks, so that it collides: at both ends, and across two extents.
const HOT_BLOCKS: [Range<u64>; 3] =
    [0..6, EXTENT_BLOCKS - 4..EXTENT_BLOCKS + 4, VOLUME_BLOCKS - 4..VOLUME_BLOCKS];
/// How many refusals a zombie takes before it gives up.
const REFUSALS_MAX: u32 = 6;

/// How guests behave.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The longest pause between bursts. `None` leaves guests idle.
    pub pause: Option<Duration>,
    /// The most requests in a burst, and in flight.
    pub depth: u64,
    pub read_percent: u64,
    /// The share of writes that are trims.
    pub trim_percent: u64,
    /// Two shares of all requests: those that don't keep to whole blocks, and those that may be
    /// long and fall anywhere.
    pub partial_percent: u64,
    pub large_percent: u64,
    /// All other requests fall in the first block or two.
    pub is_narrow: bool,
}

impl Load {
    pub const STEADY: Self = Self {
        pause: Some(ms(40)),
        depth: 3,
        read_percent: 35,
        trim_percent: 5,
        partial_percent: 20,
        large_percent: 0,
        is_narrow: false,
    };
    pub const IDLE: Self = Self { pause: None, ..Self::STEADY };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Read,
    Status,
    Write,
    Trim,
}

/// What the guests share: the record of what they did, and how long they waited.
#[derive(Default)]
pub struct Logbook {
    pub history: History,
    pub trace: Trace,
    pub last_id: u64,
    pub answered: u64,
    pub longest_stall: Duration,
    /// What each request has taken, while someone wants to know.
    pub latencies: Option<Vec<(VolumeId, Duration)>>,
    /// Some disk has been short of room, so a write may be refused for that.
    pub space_was_short: bool,
    pub had_snapshots: bool,
    /// Without masks, a trim that ends within a block needs room too, if a snapshot keeps that block.
    pub has_masks: bool,
    pub refused_for_space: u64,
    /// Every copy of some block has been spoiled, so a request may be refused for that.
    pub data_was_lost: bool,
    /// These have lost nothing, whatever a salvaged volume lacks.
    pub intact: Vec<VolumeId>,
    /// In these spans, drives have failed to read every copy of some block for longer than any wait.
    pub unreadable: Vec<Range<Time>>,
    pub refused_for_damage: u64,
    pub migration: Option<LiveMigration>,
}

impl Logbook {
    /// Whether the guest's hypervisor lets it run.
    pub fn may_run(&self, guest: &Guest) -> bool {
        self.migration.as_ref().is_none_or(|it| !it.is_stopped(guest.author.generation))
    }
}

struct Pending {
    verb: Verb,
    operation: Operation,
    issued_at: Time,
    /// When the last earlier change that overlapped it was answered, or else when it was issued.
    unblocked_at: Time,
}

impl Pending {
    fn is_change_under(&self, other: &Operation) -> bool {
        let Operation { volume, sectors, .. } = &self.operation;
        matches!(self.verb, Verb::Write | Verb::Trim)
            && *volume == other.volume
            && sectors.start < other.sectors.end
            && other.sectors.start < sectors.end
    }
}

pub struct Guest {
    pub vm: usize,
    pub volumes: Vec<VolumeId>,
    /// In sectors from the window's start, as far as its host has been told.
    pub sizes: BTreeMap<VolumeId, u64>,
    pub author: Author,
    /// A migration's destination only reads until the VM resumes there.
    pub resumes_at: Time,
    burst_at: Time,
    pending: BTreeMap<u64, Pending>,
    refusals: u32,
    /// Requests that it has been told to make, ahead of its own.
    errands: Vec<(Verb, VolumeId, Range<u64>)>,
}

impl Guest {
    pub fn new(vm: usize, volumes: Vec<VolumeId>, author: Author, resumes_at: Time) -> Self {
        Self {
            vm,
            volumes,
            sizes: BTreeMap::new(),
            author,
            resumes_at,
            burst_at: Time(0),
            pending: BTreeMap::new(),
            refusals: 0,
            errands: Vec::new(),
        }
    }

    /// What would go past the end of the volume is moved back, to end there.
    pub fn request(&mut self, verb: Verb, volume: VolumeId, sectors: Range<u64>) {
        let excess = sectors.end.saturating_sub(self.sizes[&volume]);
        self.errands.push((
            verb,
            volume,
            sectors.start.saturating_sub(excess)..sectors.end - excess,
        ));
    }

    /// When the oldest of its unanswered requests was made.
    pub fn waiting_since(&self) -> Option<Time> {
        let asked = (!self.errands.is_empty()).then_some(Time(0));
        asked.or(self.oldest_request())
    }

    /// The same, of those that it has sent.
    pub fn oldest_request(&self) -> Option<Time> {
        self.pending.values().next().map(|pending| pending.issued_at)
    }

    /// The same, but for what may be parked in these volumes: writes, and trims with a partial block.
    /// Any other trim is excused only while an earlier change that overlaps it is unanswered.
    pub fn oldest_request_but_changes_of(&self, volumes: &[VolumeId]) -> Option<Time> {
        let unexcused_since = |(id, it): (&u64, &Pending)| match it.verb {
            _ if !volumes.contains(&it.operation.volume) => Some(it.issued_at),
            Verb::Read | Verb::Status => Some(it.issued_at),
            Verb::Write => None,
            Verb::Trim => {
                let mut earlier = self.pending.range(..id).map(|(_, earlier)| earlier);
                let is_blocked = earlier.any(|earlier| earlier.is_change_under(&it.operation));
                (is_whole_blocks(&it.operation.sectors) && !is_blocked).then_some(it.unblocked_at)
            }
        };
        self.pending.iter().filter_map(unexcused_since).min()
    }

    pub fn next_burst(&self, load: &Load) -> Option<Time> {
        let has_room = (self.pending.len() as u64) < load.depth && self.refusals < REFUSALS_MAX;
        let own = (has_room && load.pause.is_some()).then_some(self.burst_at);
        if self.errands.is_empty() { own } else { Some(Time(0)) }
    }

    pub fn burst(
        &mut self,
        now: Time,
        load: &Load,
        dice: &mut Dice,
        logbook: &mut Logbook,
    ) -> Vec<(u64, DiskKey, Io)> {
        if self.next_burst(load).is_none_or(|at| now < at) {
            return Vec::new();
        }
        if let (true, Some(pause)) = (self.errands.is_empty(), load.pause) {
            for _ in 0..dice.within(1..=load.depth - self.pending.len() as u64) {
                let verb = self.choose_verb(now, load, dice);
                self.request(verb, dice.pick(&self.volumes), choose_sectors(verb, load, dice));
            }
            self.resumes_at = self.resumes_at.min(now + 8 * pause);
            let is_hasty = dice.percent(25);
            self.burst_at = now + dice.span(if is_hasty { us(100) } else { pause / 4 }, pause);
            if now < self.resumes_at {
                self.burst_at = self.burst_at.min(self.resumes_at);
            }
        }
        let errands = std::mem::take(&mut self.errands).into_iter();
        errands
            .map(|(verb, volume, sectors)| self.issue(now, logbook, verb, volume, sectors))
            .collect()
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.pending.contains_key(&id)
    }

    /// Its unanswered requests.
    pub fn requests(&self) -> impl Iterator<Item = (DiskKey, u64)> {
        let generation = self.author.generation;
        let key = move |it: &Pending| DiskKey { volume: it.operation.volume, generation };
        self.pending.iter().map(move |(&id, pending)| (key(pending), id))
    }

    /// The agent has dropped this write, so no read may ever see it.
    pub fn note_cancelled(&mut self, id: u64, logbook: &mut Logbook) -> Verdict {
        let pending = self.pending.remove(&id).expect("it awaits it");
        logbook.history.end_change(id, pending.operation.volume, Fate::Refused)
    }

    pub fn complete(
        &mut self,
        now: Time,
        id: u64,
        result: Result<Completion, IoError>,
        logbook: &mut Logbook,
        wiretap: &mut Wiretap,
    ) -> Verdict {
        let answered = self.pending.remove(&id).expect("it awaits it");
        for (_, later) in self.pending.range_mut(id..) {
            if answered.is_change_under(&later.operation) {
                later.unblocked_at = now;
            }
        }
        let Pending { verb, operation, issued_at, .. } = answered;
        logbook.answered += 1;
        logbook.longest_stall = logbook.longest_stall.max(now - issued_at);
        if let Some(latencies) = &mut logbook.latencies {
            latencies.push((operation.volume, now - issued_at));
        }
        let is_change = matches!(verb, Verb::Write | Verb::Trim);
        let is_fenced = matches!(result, Err(IoError::Fenced | IoError::Unconfirmed));
        if is_fenced {
            wiretap.note_fenced(self.volumes[0], self.author.generation);
        }
        if result == Err(IoError::Unconfirmed) {
            wiretap.note_unconfirmed(self.volumes[0], self.author.generation);
        }
        let fate = match &result {
            Ok(_) => Fate::Acknowledged,
            Err(IoError::Fenced) if is_one_record(&operation.sectors) => Fate::Refused,
            Err(error) => {
                let has_edge = verb == Verb::Trim && !is_whole_blocks(&operation.sectors);
                let needs_room = verb == Verb::Write
                    || (has_edge && logbook.had_snapshots && !logbook.has_masks);
                let is_full = *error == IoError::NoSpace && needs_room && logbook.space_was_short;
                let was_unreadable = |span: &Range<Time>| span.start <= now && issued_at < span.end;
                let is_lost = *error == IoError::Damaged
                    && ((logbook.data_was_lost && !logbook.intact.contains(&operation.volume))
                        || logbook.unreadable.iter().any(was_unreadable));
                let is_true = is_fenced || is_full || is_lost;
                require!(TrueRefusals, is_true, "#{id}, {operation:?}: {error}");
                logbook.refused_for_damage += u64::from(is_lost);
                logbook.refused_for_space += u64::from(is_full);
                Fate::Failed
            }
        };
        if let Some(migration) = logbook.migration.as_mut().filter(|_| is_change && result.is_ok())
        {
            migration.note_acknowledged(self.author.generation, id)?;
        }
        match result {
            Ok(Completion::Data(data)) => logbook.history.end_read(id, &data.concat())?,
            Ok(Completion::Allocated(runs)) => logbook.history.end_status(id, &runs)?,
            _ if is_change => logbook.history.end_change(id, operation.volume, fate)?,
            _ => {}
        }
        self.refusals += u32::from(is_fenced);
        Ok(())
    }

    fn choose_verb(&self, now: Time, load: &Load, dice: &mut Dice) -> Verb {
        if now < self.resumes_at || dice.percent(load.read_percent) {
            if dice.percent(8) { Verb::Status } else { Verb::Read }
        } else if dice.percent(load.trim_percent) {
            Verb::Trim
        } else {
            Verb::Write
        }
    }

    fn issue(
        &mut self,
        now: Time,
        logbook: &mut Logbook,
        verb: Verb,
        volume: VolumeId,
        sectors: Range<u64>,
    ) -> (u64, DiskKey, Io) {
        logbook.last_id += 1;
        let (id, length) = (logbook.last_id, (sectors.end - sectors.start) * SECTOR_BYTES);
        let offset = logbook.history.window.first_byte() + sectors.start * SECTOR_BYTES;
        let io = match verb {
            Verb::Read => Io::Read { offset, length },
            Verb::Status => Io::Status { offset, length },
            Verb::Write => Io::Write { offset, data: stamped(id, volume, sectors.clone()) },
            Verb::Trim => Io::Zero { offset, length, keeps_space: false },
        };
        let operation = Operation { vm: self.vm, volume, sectors, author: self.author };
        logbook.trace.note(now, format_args!("guest #{id} {verb:?} {operation:?}"));
        match verb {
            Verb::Read | Verb::Status => logbook.history.begin_read(id, operation.clone()),
            _ => {
                logbook.history.begin_change(id, operation.clone(), verb == Verb::Trim);
                logbook
                    .migration
                    .iter_mut()
                    .for_each(|it| it.note_issued(self.author.generation, id));
            }
        }
        self.pending.insert(id, Pending { verb, operation, issued_at: now, unblocked_at: now });
        (id, DiskKey { volume, generation: self.author.generation }, io)
    }
}

fn choose_sectors(verb: Verb, load: &Load, dice: &mut Dice) -> Range<u64> {
    let (within, longest) = match verb {
        Verb::Trim if dice.percent(20) => (0..VOLUME_BLOCKS, VOLUME_BLOCKS),
        _ if dice.percent(load.large_percent) => (0..VOLUME_BLOCKS, IO_BLOCKS_MAX + 8),
        _ if load.is_narrow => (0..2, 1),
        Verb::Write => (dice.pick(&HOT_BLOCKS), 2),
        _ => (dice.pick(&HOT_BLOCKS), 6),
    };
    let first = dice.within(within.start..=within.end - 1);
    let end = (first + dice.within(1..=longest)).min(within.end);
    let (start, end) = (first * BLOCK_SECTORS, end * BLOCK_SECTORS);
    if !dice.percent(load.partial_percent) {
        return start..end;
    }
    let start = start + dice.below(BLOCK_SECTORS);
    start..(end - dice.below(BLOCK_SECTORS)).max(start + 1)
}

fn is_whole_blocks(sectors: &Range<u64>) -> bool {
    (sectors.start | sectors.end).is_multiple_of(BLOCK_SECTORS)
}

/// Whether a change travels as a single record. The fence may fall between the parts of any other.
fn is_one_record(sectors: &Range<u64>) -> bool {
    let (first, last) = (sectors.start / BLOCK_SECTORS, (sectors.end - 1) / BLOCK_SECTORS);
    let fits = last - first < IO_BLOCKS_MAX && first / EXTENT_BLOCKS == last / EXTENT_BLOCKS;
    first == last || (is_whole_blocks(sectors) && fits)
}
