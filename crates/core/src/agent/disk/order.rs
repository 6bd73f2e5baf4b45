//! Which of a disk's waiting writes goes next.
//!
//! No write passes an earlier one that it overlaps. So one left by a client that has reconnected can't
//! land on top of that client's later writes. Other writes keep their order too, but pass the two
//! kinds that may wait for long: a zeroing, and a write to part of a block that is out of reach.

use baton_proto::{Blocks, Op, Time};
use rustc_hash::FxHashSet;

use super::writes::Write;
use super::zeroing::Length;
use super::{Claim, Disk, Errand};
use crate::agent::Context;
use crate::agent::job::{Effect, JobKey};
use crate::agent::limits::REQUEST_BYTES;
use crate::agent::piece::{Change, intersection};
use crate::agent::retransmit::Flight;
use crate::tuning::LASTING;

#[derive(Clone, Copy)]
enum Source {
    Queue,
    Zeroing(Length),
}

/// The sources of writes. The one that has waited longest for a turn is first.
pub struct Turns([Source; 3]);

impl Default for Turns {
    fn default() -> Self {
        Self([Source::Zeroing(Length::Short), Source::Zeroing(Length::Long), Source::Queue])
    }
}

/// What waits for blocks that are out of reach, and so must not use up the disk's credit.
#[derive(Clone, Copy, Default)]
pub struct Stalled {
    pub unsent: usize,
    pub window_bytes: u64,
}

#[derive(PartialEq)]
enum Verdict {
    Goes,
    /// So do all behind it.
    Waits,
    IsPassed,
}

impl Disk {
    /// Starts a write, if any may go.
    pub(super) fn start_write(&mut self, cx: &mut Context) -> bool {
        let may_write = !self.writes.is_empty()
            && matches!(self.claim, Claim::Sent | Claim::Committed)
            && !self.is_held
            && self.hold.paused_for().is_none()
            && self.session.is_open();
        if !may_write {
            return false;
        }
        let served = self.turns.0.into_iter().position(|source| match source {
            Source::Queue => self.start_queued(cx),
            Source::Zeroing(length) => self.continue_zeroing(cx, length),
        });
        served.inspect(|&turn| self.turns.0[turn..].rotate_left(1)).is_some()
    }

    /// `None` unless the read for some partial write has waited for long.
    pub(super) fn find_stalled(&self, now: Time) -> Option<Stalled> {
        self.blocks_being_read.first()?;
        let (_, oldest) = self.reads_for_writes().next()?;
        oldest.age_us(now).filter(|&us| u128::from(us) >= LASTING.as_micros())?;
        let waits = |it: &&Write| it.is_partial() && self.is_being_read(it.blocks);
        let unsent: Vec<_> = self.writes.iter().filter(waits).map(|it| it.job).collect();
        let reading = self.reads_for_writes().map(|(job, _)| job);
        let jobs: FxHashSet<_> = reading.chain(unsent.iter().copied()).collect();
        let window_bytes = jobs.iter().map(|&job| REQUEST_BYTES + self.jobs[job].data_bytes).sum();
        Some(Stalled { unsent: unsent.len(), window_bytes })
    }

    fn start_queued(&mut self, cx: &mut Context) -> bool {
        let verdicts = self.writes.iter().enumerate().map(|(place, write)| match write.change {
            Change::RestOfZeroing => Verdict::IsPassed,
            Change::ZeroInPlace if !self.may_begin_zeroing(write.job) => Verdict::IsPassed,
            _ => self.judge(place, write.blocks),
        });
        let first = verdicts.enumerate().find(|(_, verdict)| *verdict != Verdict::IsPassed);
        let Some((place, Verdict::Goes)) = first else { return false };
        self.jobs[self.writes[place].job].effect = Effect::Sent;
        if matches!(self.writes[place].change, Change::ZeroInPlace) {
            self.begin_zeroing(place);
        } else {
            let write = self.writes.remove(place).expect("it was just found");
            self.send_from(cx, place, write);
        }
        true
    }

    fn continue_zeroing(&mut self, cx: &mut Context, length: Length) -> bool {
        let Some((place, rank, blocks)) = self.next_zeros(cx.now, length) else { return false };
        let goes = self.judge(place, blocks) == Verdict::Goes;
        if goes {
            let write = self.take_zeros(cx.now, length, place, rank);
            self.send_from(cx, place, write);
        }
        goes
    }

    /// Whether the write at this place in the queue may change these blocks now.
    fn judge(&self, place: usize, blocks: Blocks) -> Verdict {
        let (write, is_stalled) = (&self.writes[place], self.stalled.is_some());
        // Until the claim is committed, the source may still change the rest of the block.
        let lacks_claim = write.is_partial() && self.claim != Claim::Committed;
        // On a full volume, a write that passed a trim's edge would get it refused every time.
        let passes_edge = self.lacks_room
            && !self.blocks_being_read.is_empty()
            && !self.jobs[write.job].is_trim();
        let is_being_read = self.is_being_read(blocks);
        if lacks_claim || (!is_stalled && (passes_edge || is_being_read)) {
            return Verdict::Waits;
        }
        let mut earlier = self
            .writes
            .range(..place)
            .filter(|it| overlap(it.blocks, blocks) && !self.has_zeroed(it, blocks));
        let goes = match is_stalled && !write.is_partial() {
            true => earlier.all(Write::is_partial),
            false => !is_being_read && earlier.next().is_none(),
        };
        if goes { Verdict::Goes } else { Verdict::IsPassed }
    }

    fn send_from(&mut self, cx: &mut Context, place: usize, write: Write) {
        if self.stalled.is_some() && !write.is_partial() {
            self.overwrite_partials(place, &write);
        }
        self.send_write(cx, write);
    }

    /// Nothing will be left of the partial writes that came before `whole` in its blocks, so they need
    /// neither their reads nor to be sent.
    #[cold]
    fn overwrite_partials(&mut self, place: usize, whole: &Write) {
        let is_covered =
            |op: &Op| matches!(op, Op::Read { blocks, .. } if overlap(*blocks, whole.blocks));
        let reads = self.reads_for_writes().filter(|(_, flight)| is_covered(&flight.op));
        let (mut jobs, numbers): (Vec<_>, Vec<_>) = reads.map(|(job, it)| (job, it.number)).unzip();
        for number in numbers {
            self.queue.recall(number..number + 1, |_| true);
        }
        self.blocks_being_read.retain(|&block| !whole.blocks.range().contains(&block.into()));
        for earlier in (0..place).rev() {
            if self.writes[earlier].is_partial()
                && overlap(self.writes[earlier].blocks, whole.blocks)
            {
                jobs.extend(self.writes.remove(earlier).map(|it| it.job));
            }
        }
        jobs.iter().for_each(|&job| self.jobs[job].effect = Effect::Sent);
        self.jobs[whole.job].overwrites.extend(jobs);
    }

    fn is_being_read(&self, blocks: Blocks) -> bool {
        self.blocks_being_read.iter().any(|&block| blocks.range().contains(&block.into()))
    }

    fn reads_for_writes(&self) -> impl Iterator<Item = (JobKey, &Flight<Errand>)> {
        self.queue.flights().filter_map(|flight| match &flight.errand {
            Errand::Read(job, purpose) if purpose.partial.is_some() => Some((*job, flight)),
            _ => None,
        })
    }
}

fn overlap(a: Blocks, b: Blocks) -> bool {
    !intersection(&a.range(), &b.range()).is_empty()
}
