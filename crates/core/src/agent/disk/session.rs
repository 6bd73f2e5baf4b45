//! A disk's session, which gives its writes their numbers.
//!
//! ```text
//!  Opening ──▶ Open ──▶ Draining ──▶ Reopening ──▶ Open
//!                 a write      the writes before
//!                 is refused   it are answered
//! ```
//!
//! A copy of a refused write may still be on its way, and would land if room were found. So might
//! the writes behind it. Only a new session rules that out, and the answer to its `Open` says how
//! far the last one got, even if the volume has changed owner since. Their clients wait for that.
//! So do those of the writes that the agent's last process had in flight.

use std::collections::BTreeMap;

use baton_proto::planted::Bug;
use baton_proto::{
    Answer, Generation, Grant, Op, Outcome, ROUND_BITS, Record, Refusal, Reply, SessionId, Time,
    Writer,
};

use super::order::{Order, Sent, leaves_doubt, may_park};
use super::{Errand, Queue};
use crate::agent::job::{Jobs, Numbered};
use crate::agent::{Context, Event, IoError, Standing};
use crate::tuning::RECENT;

pub struct Session {
    grant: Grant,
    id: SessionId,
    phase: Phase,
    /// The earlier sessions that may still be current, for all that this agent knows. Its last process's count too.
    earlier: Vec<SessionId>,
    /// What that process had in flight, until the `Open` is answered.
    inherited: Option<Vec<Numbered>>,
    /// A refused write, and those numbered after it.
    abandoned: Vec<Sent>,
    /// The ids of the jobs of those, and of the ones before them, by the numbers of their flights.
    abandoned_jobs: BTreeMap<u64, u64>,
    /// The ids of those jobs for which the target has said that it has no room either, with its words.
    roomless: BTreeMap<u64, Refusal>,
    /// No write of this disk's will land again.
    is_fenced: bool,
}

#[derive(Clone, Copy)]
enum Phase {
    /// A snapshot's disk, which is only read, has no session.
    None,
    Opening,
    Open {
        next_sequence: u64,
    },
    Draining(Refusal),
    Reopening(Refusal),
}

impl Session {
    /// Sends its `Open`.
    pub fn open(id: SessionId, grant: Grant, queue: &mut Queue) -> Self {
        let session = Self { id, phase: Phase::Opening, ..Self::none(grant) };
        session.send_open(queue, None);
        session
    }

    pub fn none(grant: Grant) -> Self {
        Self {
            grant,
            id: SessionId::default(),
            phase: Phase::None,
            earlier: Vec::new(),
            inherited: None,
            abandoned: Vec::new(),
            abandoned_jobs: BTreeMap::new(),
            roomless: BTreeMap::new(),
            is_fenced: false,
        }
    }

    pub fn id(&self) -> SessionId {
        self.id
    }

    pub fn grant(&self) -> Grant {
        self.grant
    }

    pub fn fence(&mut self) {
        self.is_fenced = true;
    }

    pub fn is_none(&self) -> bool {
        matches!(self.phase, Phase::None)
    }

    pub fn standing(&self) -> Standing {
        match self.phase {
            _ if self.is_fenced => Standing::Fenced,
            Phase::Opening => Standing::Opening,
            _ => Standing::Open,
        }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.phase, Phase::Opening)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open { .. }) && !self.is_fenced
    }

    pub fn next_writer(&mut self) -> Writer {
        let Phase::Open { next_sequence } = &mut self.phase else {
            unreachable!("writes are numbered only in an open session");
        };
        *next_sequence += 1;
        Writer { grant: self.grant, session: self.id, sequence: *next_sequence - 1 }
    }

    /// These come before any that were abandoned earlier, since those were no longer in flight.
    pub fn abandon(&mut self, writes: impl Iterator<Item = Sent>, jobs: &Jobs, refusal: Refusal) {
        self.abandoned.splice(..0, writes);
        let ids = self.abandoned.iter().map(|it| (it.flight, jobs[it.write.job].id));
        self.abandoned_jobs.extend(ids);
        self.phase = Phase::Draining(refusal);
    }

    /// The pieces that are no longer in flight, and may have landed.
    pub fn unsettled(&self) -> impl Iterator<Item = Numbered> {
        let numbered = |it: &Sent| Numbered {
            job: it.write.job,
            blocks: it.write.blocks,
            sequence: it.sequence,
        };
        self.abandoned.iter().map(numbered).chain(self.inherited.iter().flatten().copied())
    }

    /// Those of which one is current, the latest last.
    pub fn ids(&self) -> Vec<SessionId> {
        self.earlier.iter().copied().chain([self.id]).collect()
    }

    /// Follows the sessions of the agent's last process. Its own `Open` must be unsent.
    pub fn inherit(&mut self, queue: &mut Queue, earlier: Vec<SessionId>, sent: Vec<Numbered>) {
        if self.is_opening() {
            queue.recall(0..u64::MAX, |it| matches!(it, Errand::Open));
            self.send_open(queue, earlier.last().copied());
            (self.earlier, self.inherited) = (earlier, Some(sent));
        }
    }

    /// Whether it has yet to learn what is left of the last process's requests.
    pub fn is_inheriting(&self) -> bool {
        self.inherited.is_some()
    }

    /// Takes a reply that ends no flight. The target judges each write's need of room, even behind a refused one.
    pub fn note_stray(&mut self, reply: &Reply) {
        if let Answer::Refused(refusal @ (Refusal::NoSpace | Refusal::NoSpaceYet)) = reply.answer
            && let Some(&id) = self.abandoned_jobs.get(&(reply.tag >> ROUND_BITS))
        {
            self.roomless.insert(id, refusal);
        }
    }

    fn send_open(&self, queue: &mut Queue, previous: Option<SessionId>) {
        let record = Record::Open {
            grant: self.grant,
            previous,
            session: self.id,
            serial: Default::default(),
        };
        queue.post(Op::Commit(record), Errand::Open);
    }

    /// Takes the answer to its `Open`. Returns the held offer that this has met, if any. The VM may have
    /// had requests waiting since `backlogged_since`.
    pub fn opened(
        &mut self,
        cx: &mut Context,
        (jobs, queue, order): (&mut Jobs, &mut Queue, &mut Order),
        answer: &Answer,
        backlogged_since: Time,
    ) -> Option<Generation> {
        if self.is_inheriting() {
            self.settle_inherited(jobs, answer);
        }
        match (self.phase, answer) {
            (_, &Answer::Committed { outcome: Outcome::Opened { next_sequence }, .. }) => {
                self.settle_abandoned(cx, jobs, order, next_sequence, backlogged_since);
                (self.phase, self.earlier) = (Phase::Open { next_sequence }, Vec::new());
            }
            (
                _,
                &Answer::Committed {
                    outcome: Outcome::OpenedInHandoff { next_sequence, offer },
                    ..
                },
            ) => {
                self.settle_abandoned(cx, jobs, order, next_sequence, backlogged_since);
                (self.phase, self.earlier) = (Phase::Open { next_sequence }, Vec::new());
                return Some(offer);
            }
            (_, &Answer::Committed { outcome: Outcome::Ended { next_sequence }, .. }) => {
                self.settle_abandoned(cx, jobs, order, next_sequence, backlogged_since);
                self.is_fenced = true;
            }
            (
                Phase::Opening,
                &Answer::Committed { outcome: Outcome::SessionIs(Some(current)), .. },
            ) if cx.machine.is_superseded(self.grant.generation, current) => {
                (self.is_fenced, self.inherited) = (true, None);
                cx.events.push_back(Event::Superseded(self.grant.generation));
            }
            // That session is from an earlier run of this agent, so we replace it. If ours had been
            // open already, the other would be from a later run, and we would be the one fenced.
            // Ours may have been current unknown to us, and a late `Open` may name it as the one to
            // replace. So no id is used twice.
            (Phase::Opening, Answer::Committed { outcome: Outcome::SessionIs(current), .. }) => {
                self.earlier.push(self.id);
                self.id.0 = self.id.0.wrapping_add(1);
                self.send_open(queue, *current);
            }
            _ => {
                let error =
                    if leaves_doubt(answer) { IoError::Unconfirmed } else { IoError::Fenced };
                for Sent { write, .. } in self.abandoned.drain(..) {
                    jobs.finish_piece(cx, write.job, Err(error));
                }
                self.is_fenced = true;
            }
        }
        None
    }

    /// Why a write can't be given a number now, if it can't.
    pub fn check_open(&self) -> Result<(), IoError> {
        match self.phase {
            _ if self.is_fenced => Err(IoError::Fenced),
            Phase::Open { .. } => Ok(()),
            Phase::Draining(refusal) | Phase::Reopening(refusal) => Err(refusal.into()),
            Phase::None | Phase::Opening => unreachable!("no write starts without a session"),
        }
    }

    pub fn advance(&mut self, cx: &mut Context, queue: &mut Queue) {
        if let Phase::Draining(refusal) = self.phase
            && !queue.flights().any(|flight| flight.errand.is_write())
        {
            let previous = std::mem::replace(&mut self.id, cx.draw_session());
            self.earlier.push(previous);
            self.phase = Phase::Reopening(refusal);
            self.send_open(queue, Some(previous));
        }
    }

    #[cold]
    fn settle_inherited(&mut self, jobs: &mut Jobs, answer: &Answer) {
        let landed_below = match *answer {
            Answer::Committed {
                outcome:
                    Outcome::Opened { next_sequence }
                    | Outcome::OpenedInHandoff { next_sequence, .. }
                    | Outcome::Ended { next_sequence },
                ..
            } => Some(next_sequence),
            Answer::Committed { outcome: Outcome::SessionIs(current), .. } => {
                // The count would have another agent's writes in it.
                if current.is_some_and(|it| !self.earlier.contains(&it)) {
                    let sent = self.inherited.iter_mut().flat_map(|it| it.drain(..));
                    sent.for_each(|piece| jobs.fail(piece.job, IoError::Unconfirmed));
                }
                return;
            }
            _ => (!leaves_doubt(answer)).then_some(0),
        };
        for Numbered { job, blocks, sequence } in self.inherited.take().into_iter().flatten() {
            match landed_below {
                _ if Bug::HandoverForgetsFlights.is_planted() => {}
                Some(end) if sequence < end => jobs[job].landed.insert(blocks),
                Some(_) => {}
                None => jobs.fail(job, IoError::Unconfirmed),
            }
        }
    }

    /// Those numbered below `next_sequence` have landed after all, and the others never will. Those
    /// that were only behind the refused one are tried again: a trim or an overwrite needs no room.
    fn settle_abandoned(
        &mut self,
        cx: &mut Context,
        jobs: &mut Jobs,
        order: &mut Order,
        next_sequence: u64,
        backlogged_since: Time,
    ) {
        let Phase::Reopening(refusal) = self.phase else { return };
        let error = IoError::from(refusal);
        let Some(first) = self.abandoned.first() else { return };
        // A refusal that the `Open` has overtaken counts the next time.
        self.abandoned_jobs.retain(|&flight, _| flight > first.flight);
        let (refused, roomless) = (first.write.job, std::mem::take(&mut self.roomless));
        let refused_issued_at = jobs[refused].issued_at;
        while let Some(Sent { write, sequence, .. }) = self.abandoned.pop() {
            let (was_refused, job) = (self.abandoned.is_empty(), &mut jobs[write.job]);
            let is_hopeless = match job.is_trim() {
                // An edge that is itself refused gets one more try: it may have been built on a
                // write that the target had yet to apply.
                true => was_refused && (job.is_retried || error != IoError::NoSpace),
                // Each refusal costs a new session, so a deep queue of them must not take its turns for ever.
                // A job that the refused one has passed is old for another reason, such as a slow zeroing.
                false => {
                    let is_old = cx.now - job.issued_at.min(backlogged_since) >= RECENT / 2;
                    let is_spent = is_old && job.issued_at >= refused_issued_at;
                    write.job == refused || (is_spent && roomless.contains_key(&job.id))
                }
            };
            let its_refusal =
                if write.job == refused { Some(refusal) } else { roomless.get(&job.id).copied() };
            let parks = its_refusal == Some(Refusal::NoSpaceYet)
                && (is_hopeless || !job.is_trim())
                && may_park(job, cx.now);
            if sequence < next_sequence {
                jobs.finish_landed(cx, write.job, write.blocks);
            } else if parks {
                order.park(cx, jobs, write);
            } else if is_hopeless {
                order.retry_overwritten(jobs, &write);
                jobs.finish_piece(cx, write.job, Err(error));
            } else {
                job.is_retried |= was_refused;
                order.retry(write);
            }
        }
    }
}
