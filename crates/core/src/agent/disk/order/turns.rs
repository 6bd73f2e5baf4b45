//! Which of a disk's waiting writes goes next.
//!
//! No write passes an earlier one that it overlaps. So one left by a client that has reconnected can't
//! land on top of that client's later writes. Other writes keep their order too, but pass the three
//! kinds that may wait for long: a zeroing, a write to part of a block that is out of reach, and a parked one.

use baton_proto::planted::Bug;
use baton_proto::{Blocks, Op, Time};
use rustc_hash::FxHashSet;

use super::reads::Purpose;
use super::writes::Write;
use super::zeroing::Length;
use super::{Order, Outlet};
use crate::agent::disk::{Claim, Errand, Queue};
use crate::agent::job::{Effect, JobKey, Jobs, Overwritten};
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

/// What waits for blocks or room that are out of reach, and so must not use up the disk's credit.
#[derive(Clone, Copy, Default)]
pub struct Stalled {
    pub unsent: usize,
    pub window_bytes: u64,
}

impl Stalled {
    /// Given the job of each piece that is unsent, and of each whose block is being read.
    pub(super) fn of(
        jobs: &Jobs,
        unsent: impl Iterator<Item = JobKey> + Clone,
        reading: impl IntoIterator<Item = JobKey>,
    ) -> Self {
        let keys: FxHashSet<_> = unsent.clone().chain(reading).collect();
        let window_bytes = keys.iter().map(|&job| REQUEST_BYTES + jobs[job].data_bytes).sum();
        Self { unsent: unsent.count(), window_bytes }
    }
}

#[derive(PartialEq)]
enum Verdict {
    Goes,
    /// So do all behind it.
    Waits,
    IsPassed,
}

impl Order {
    /// Starts a write, if any may go.
    pub(super) fn start_write(&mut self, to: &mut Outlet) -> bool {
        if self.writes.is_empty() {
            return false;
        }
        let served = self.turns.0.into_iter().position(|source| match source {
            Source::Queue => self.start_queued(to),
            Source::Zeroing(length) => self.continue_zeroing(to, length),
        });
        served.inspect(|&turn| self.turns.0[turn..].rotate_left(1)).is_some()
    }

    pub fn look_for_stalls(&mut self, now: Time, jobs: &mut Jobs, queue: &Queue) {
        self.review_parking(now, jobs);
        self.stalled = self.find_stalled(now, jobs, queue);
    }

    /// `None` unless the read for some partial write has waited for long.
    fn find_stalled(&self, now: Time, jobs: &Jobs, queue: &Queue) -> Option<Stalled> {
        self.blocks_being_read.first()?;
        let (_, oldest) = reads_for_writes(queue).next()?;
        oldest.age_us(now).filter(|&us| u128::from(us) >= LASTING.as_micros())?;
        let waits = |it: &&Write| it.is_partial() && self.is_being_read(it.blocks);
        let unsent = self.writes.iter().filter(waits).map(|it| it.job);
        Some(Stalled::of(jobs, unsent, reads_for_writes(queue).map(|(job, _)| job)))
    }

    fn start_queued(&mut self, to: &mut Outlet) -> bool {
        let verdicts = self.writes.iter().enumerate().map(|(place, write)| match write.change {
            Change::RestOfZeroing => Verdict::IsPassed,
            Change::ZeroInPlace if !self.may_begin_zeroing(to.jobs, write.job) => Verdict::IsPassed,
            _ => self.judge(to, place, write.blocks),
        });
        let first = verdicts.enumerate().find(|(_, verdict)| *verdict != Verdict::IsPassed);
        let Some((place, Verdict::Goes)) = first else { return false };
        to.jobs[self.writes[place].job].effect = Effect::Sent;
        if matches!(self.writes[place].change, Change::ZeroInPlace) {
            self.begin_zeroing(to, place);
        } else {
            let write = self.writes.remove(place).expect("it was just found");
            self.send_from(to, place, write);
        }
        true
    }

    fn continue_zeroing(&mut self, to: &mut Outlet, length: Length) -> bool {
        let Some((place, rank, blocks)) = self.next_zeros(to, length) else { return false };
        let goes = self.judge(to, place, blocks) == Verdict::Goes;
        if goes {
            let write = self.take_zeros(to, length, place, rank);
            self.send_from(to, place, write);
        }
        goes
    }

    /// Whether the write at this place in the queue may change these blocks now.
    fn judge(&self, to: &Outlet, place: usize, blocks: Blocks) -> Verdict {
        let (write, is_stalled) = (&self.writes[place], self.stalled.is_some());
        if to.jobs[write.job].is_parked {
            return Verdict::IsPassed;
        }
        // Until the claim is committed, the source may still change the rest of the block.
        let lacks_claim = write.is_partial() && to.claim != Claim::Committed;
        // On a full volume, a write that passed a trim's edge would get it refused every time.
        let passes_edge =
            self.lacks_room && !self.blocks_being_read.is_empty() && !to.jobs[write.job].is_trim();
        let is_being_read = self.is_being_read(blocks);
        if lacks_claim || (!is_stalled && (passes_edge || is_being_read)) {
            return Verdict::Waits;
        }
        let mut earlier = self
            .writes
            .range(..place)
            .filter(|it| overlap(it.blocks, blocks) && !self.has_zeroed(to.jobs, it, blocks))
            .filter(|it| !(Bug::ParkedWriteIsOvertaken.is_planted() && to.jobs[it.job].is_parked));
        let goes = match is_stalled && !write.is_partial() {
            true => earlier.all(Write::is_partial),
            false => !is_being_read && earlier.next().is_none(),
        };
        if goes { Verdict::Goes } else { Verdict::IsPassed }
    }

    fn send_from(&mut self, to: &mut Outlet, place: usize, write: Write) {
        if self.stalled.is_some() && !write.is_partial() {
            self.overwrite_partials(to, place, &write);
        }
        self.send_write(to, write);
    }

    /// Nothing will be left of the partial writes that came before `whole` in its blocks, so they need
    /// neither their reads nor to be sent.
    #[cold]
    fn overwrite_partials(&mut self, to: &mut Outlet, place: usize, whole: &Write) {
        let is_covered =
            |op: &Op| matches!(op, Op::Read { blocks, .. } if overlap(*blocks, whole.blocks));
        let reads = reads_for_writes(to.queue).filter(|(_, flight)| is_covered(&flight.op));
        for number in Vec::from_iter(reads.map(|(_, it)| it.number)) {
            let read =
                to.queue.recall(number..number + 1, |_| true).pop().expect("it is in flight");
            let (
                Errand::Read(job, Purpose { partial: Some(partial), .. }),
                Op::Read { blocks, .. },
            ) = (read.errand, read.op)
            else {
                unreachable!("it is the read for a partial write")
            };
            to.jobs.note_overwritten(whole.job, Overwritten { job, blocks, partial });
        }
        self.blocks_being_read.retain(|&block| !whole.blocks.range().contains(&block.into()));
        let later = self.writes.split_off(place);
        for write in std::mem::take(&mut self.writes) {
            match write {
                Write { job, blocks, change: Change::Partial(partial) }
                    if overlap(blocks, whole.blocks) =>
                {
                    to.jobs.note_overwritten(whole.job, Overwritten { job, blocks, partial })
                }
                other => self.writes.push_back(other),
            }
        }
        self.writes.extend(later);
    }

    /// For a write that is refused. The partial writes that it was to overwrite may need no room, so they are sent
    /// after all. They go before all that are waiting.
    pub fn retry_overwritten(&mut self, jobs: &mut Jobs, refused: &Write) {
        let earlier = jobs.take_overwritten(refused.job, refused.blocks);
        for Overwritten { job, blocks, partial } in earlier.into_iter().rev() {
            // The disk's parking may have ended since this piece left the queue.
            jobs[job].is_parked = false;
            self.retry(Write { job, blocks, change: Change::Partial(partial) });
        }
    }

    fn is_being_read(&self, blocks: Blocks) -> bool {
        self.blocks_being_read.iter().any(|&block| blocks.range().contains(&block.into()))
    }
}

fn reads_for_writes(queue: &Queue) -> impl Iterator<Item = (JobKey, &Flight<Errand>)> {
    queue.flights().filter_map(|flight| match &flight.errand {
        Errand::Read(job, purpose) if purpose.partial.is_some() => Some((*job, flight)),
        _ => None,
    })
}

fn overlap(a: Blocks, b: Blocks) -> bool {
    !intersection(&a.range(), &b.range()).is_empty()
}
