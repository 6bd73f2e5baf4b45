//! Marks, which show a drive that has gone back in time, and which probe one that is failing.
//!
//! Soon after a drive's data changes, the shard writes how far it has flushed to a block on that
//! drive. Once that is durable, the log records it. A drive that comes back with a lower mark counts
//! as empty. (Peers witness the log's own drive, so a node with one drive needs no marks.)
//!
//! A drive may take marks and refuse data. All other writes then keep off it, so it is also tried
//! with a block in a free slab. Otherwise it would pass for sound, and justify another's write-off.
//!
//! A drive may also take every write, and fail every read. Its [`labels`] show that.

mod labels;

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::{Position, Time};
use serde::{Deserialize, Serialize};

use self::labels::LabelProbes;
use crate::drive::{Buffer, Operation, Queue};
use crate::engine::Engine;
use crate::index::{Change, KnownDrive, Mark};
use crate::io::{Finished, Purpose};
use crate::layout::{DriveId, DriveNumber, Slab, bytes, header};

const INTERVAL: Duration = Duration::from_millis(100);
/// How long a lapsed drive is still reported as failing once it works. After an outage of many nodes'
/// drives, the first to recover must not justify the write-off of one that has yet to be probed.
const PROBATION: Duration = Duration::from_millis(500);
/// The blocks between one trial's place and the next.
const TRIAL_STRIDE: u64 = 67;

/// A mark as a drive has it.
#[derive(Serialize, Deserialize)]
pub struct StoredMark {
    /// Tells it from the marks of an earlier store of the same shard.
    pub salt: u64,
    pub mark: Mark,
}

pub struct Probes {
    drives: BTreeMap<DriveNumber, Probe>,
    /// The drives that it has reported as lapsed, each with the end of its probation if it works.
    lapsed: BTreeMap<DriveNumber, Option<Time>>,
    next_at: Time,
    /// What opening has made of the old marks is recorded by here. They are the evidence till then.
    opened: Position,
    /// How far the latest marks go. The commit that records them calls for no more.
    marked: Position,
    /// The slab that the log was last seen to go on in.
    next_slab: Option<Slab>,
    labels: LabelProbes,
}

#[derive(Default)]
struct Probe {
    is_due: bool,
    in_flight: Option<(DriveId, Mark)>,
    /// In a row, with no other write succeeding in between. Counting them needs no clock.
    failures: u32,
    is_on_trial: bool,
}

impl Probes {
    pub fn new(opened: Position) -> Self {
        Self {
            drives: BTreeMap::new(),
            lapsed: BTreeMap::new(),
            next_at: Time(0),
            opened,
            marked: Position(0),
            next_slab: None,
            labels: LabelProbes::default(),
        }
    }

    /// Whether a drive has long failed its writes, or fails every read.
    pub fn is_any_drive_out(&self) -> bool {
        !self.lapsed.is_empty() || self.labels.is_any_out()
    }

    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>) -> Option<Time> {
        self.lapsed.retain(|&number, ends_at| {
            let works = !engine.lease().is_suspect(number);
            *ends_at = works.then(|| ends_at.unwrap_or(now + PROBATION));
            let is_over = ends_at.is_some_and(|at| at <= now);
            if is_over {
                engine.lease_mut().end_probation(number);
            }
            !is_over
        });
        let probes_at = [self.probe(now, engine), self.labels.step(now, engine)];
        probes_at.iter().chain(self.lapsed.values()).flatten().copied().min()
    }

    fn probe<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>) -> Option<Time> {
        if engine.lease().drives().len() < 2 {
            return None;
        }
        if now < self.next_at {
            return Some(self.next_at);
        }
        if self.marked < engine.changed() {
            self.marked = engine.log().flushed();
            for drive in engine.io_mut().take_changed() {
                self.drives.entry(drive).or_default().is_due = true;
            }
        }
        // If the log ran on to a drive that had no new mark, an old copy would pass for its end.
        if let Some(slab) = engine.log().next_slab()
            && self.next_slab.replace(slab) != Some(slab)
        {
            self.drives.entry(slab.drive).or_default().is_due = true;
        }
        let (root, flushed) = (engine.log().root(), engine.log().flushed());
        let stored =
            StoredMark { salt: root.salt, mark: Mark { run: root.head.run, position: flushed } };
        for (number, id) in
            engine.lease().drives().iter().map(|it| (it.number, it.id)).collect::<Vec<_>>()
        {
            let (probe, is_suspect) =
                (self.drives.entry(number).or_default(), engine.lease().is_suspect(number));
            probe.failures *= u32::from(is_suspect);
            if (probe.is_due || is_suspect) && probe.in_flight.is_none() && flushed >= self.opened {
                (probe.is_due, probe.in_flight) = (false, Some((id, stored.mark)));
                let write = Operation::write_sector(header::mark(engine.lease().shard()), &stored);
                engine.io_mut().start(Purpose::Probe, number, write);
                self.next_at = now + INTERVAL;
            }
            if engine.io().refuses_data(id)
                && !probe.is_on_trial
                && let Some(slab) = engine.lease_mut().take_trial_slab(number)
            {
                // Each try is in another place, in case the last was a bad sector.
                let geometry = engine.lease().geometry();
                let block = TRIAL_STRIDE * u64::from(probe.failures) % geometry.slab_blocks;
                let (at, zeros) =
                    (geometry.start(slab).plus(block), Buffer::zeroed(bytes(1) as usize));
                engine.io_mut().write(Purpose::Trial(slab), at, zeros.into(), true);
                (probe.is_on_trial, self.next_at) = (true, now + INTERVAL);
            }
        }
        Some(self.next_at).filter(|at| *at > now)
    }

    pub fn finish_label<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>, done: Finished) {
        self.labels.finish(now, engine, done);
    }

    /// Its result has been counted, as that of any other write.
    pub fn finish_trial<Q: Queue>(&mut self, engine: &mut Engine<Q>, slab: Slab) {
        self.drives.entry(slab.drive).or_default().is_on_trial = false;
        engine.free_slab(slab);
    }

    pub fn finish<Q: Queue>(&mut self, engine: &mut Engine<Q>, done: &Finished) {
        let (number, probe) = (done.drive, self.drives.entry(done.drive).or_default());
        let (id, mark) = probe.in_flight.take().expect("it was started");
        // A drive may take marks and nothing else.
        if done.result.is_err() || engine.io().unusable_drives().contains(number.get()) {
            (probe.is_due, probe.failures) = (true, probe.failures + 1);
            if probe.failures * INTERVAL >= engine.config().drive_patience {
                engine.lease_mut().report_lapsed(number);
                self.lapsed.insert(number, None);
            }
        } else if engine.index().drives().get(&number).is_some_and(|known| known.id == id) {
            engine.record(Change::Drive { number, known: KnownDrive { id, mark } });
        }
    }
}
