//! A disk's session, which gives its writes their numbers.
//!
//! ```text
//!  Opening ──▶ Open ──▶ Draining ──▶ Reopening ──▶ Open        any of them ──▶ Fenced
//!                 a write      the writes before
//!                 is refused   it are answered
//! ```
//!
//! A copy of a refused write may still be on its way, and would land if room were found. Only a
//! new session rules that out, so the client hears of the failure once one is open.

use baton_proto::{Answer, Grant, Op, Outcome, Record, SessionId, Writer};
use rand::RngExt;

use super::writes::{Sent, Write};
use super::{Claim, Disk, Errand, took_effect};
use crate::agent::piece::{self, bytes_of, intersection};
use crate::agent::{Context, IoError, Standing};

pub struct Session {
    id: SessionId,
    phase: Phase,
}

enum Phase {
    Opening,
    Open { next_sequence: u64 },
    Draining(Abandoned),
    Reopening(Abandoned),
    Fenced,
}

/// A refused write, and those numbered after it.
struct Abandoned {
    writes: Vec<Sent>,
    error: IoError,
}

impl Session {
    pub fn new(cx: &mut Context) -> Self {
        Self { id: SessionId(cx.rng.random()), phase: Phase::Opening }
    }

    pub fn standing(&self) -> Standing {
        match self.phase {
            Phase::Opening => Standing::Opening,
            Phase::Open { .. } | Phase::Draining(_) | Phase::Reopening(_) => Standing::Open,
            Phase::Fenced => Standing::Fenced,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open { .. })
    }

    pub fn next_writer(&mut self, grant: Grant) -> Writer {
        let Phase::Open { next_sequence } = &mut self.phase else {
            unreachable!("writes are numbered only in an open session");
        };
        *next_sequence += 1;
        Writer { grant, session: self.id, sequence: *next_sequence - 1 }
    }

    /// Leaves it fenced, unless the caller gives it another phase.
    fn end_phase(&mut self) -> Phase {
        std::mem::replace(&mut self.phase, Phase::Fenced)
    }
}

impl Disk {
    pub(super) fn send_open(&mut self, previous: Option<SessionId>) {
        let record = Record::Open { grant: self.grant, previous, session: self.session.id };
        self.courier.post(Op::Commit(record), Errand::Open);
    }

    pub(super) fn opened(&mut self, cx: &mut Context, answer: &Answer) {
        match (&self.session.phase, answer) {
            (Phase::Opening | Phase::Reopening(_), _) if took_effect(answer) => {
                if let Phase::Reopening(abandoned) = self.session.end_phase() {
                    self.fail_or_retry(cx, abandoned);
                }
                self.session.phase = Phase::Open { next_sequence: 0 };
            }
            // That session is from an earlier run of this agent, so we replace it. If ours had been
            // open already, the other would be from a later run, and we would be the one fenced.
            (Phase::Opening, Answer::Committed { outcome: Outcome::SessionIs(current), .. }) => {
                self.send_open(*current);
            }
            _ => self.fence(cx),
        }
    }

    /// Why a write can't be given a number now, if it can't.
    pub(super) fn check_writable(&self) -> Result<(), IoError> {
        match &self.session.phase {
            Phase::Open { .. } if self.claim != Claim::Refused => Ok(()),
            Phase::Draining(abandoned) | Phase::Reopening(abandoned) => Err(abandoned.error),
            _ => Err(IoError::Fenced),
        }
    }

    pub(super) fn abandon_session(&mut self, cx: &mut Context, writes: Vec<Sent>, error: IoError) {
        let mut abandoned = Abandoned { writes, error };
        match self.session.end_phase() {
            Phase::Open { .. } => {}
            Phase::Draining(later) => abandoned.writes.extend(later.writes),
            // None of its writes can land any more.
            _ => return self.fail_or_retry(cx, abandoned),
        }
        self.session.phase = Phase::Draining(abandoned);
    }

    pub(super) fn advance_session(&mut self, cx: &mut Context) {
        if matches!(self.session.phase, Phase::Draining(_))
            && !self.courier.flights().any(|flight| flight.errand.is_write())
            && let Phase::Draining(abandoned) = self.session.end_phase()
        {
            let previous = self.session.id;
            self.session = Session { phase: Phase::Reopening(abandoned), ..Session::new(cx) };
            self.send_open(Some(previous));
        }
    }

    pub(super) fn fence(&mut self, cx: &mut Context) {
        if let Phase::Draining(abandoned) | Phase::Reopening(abandoned) = self.session.end_phase() {
            for write in abandoned.writes {
                let is_trim = self.jobs[write.job].is_trim();
                let error = if is_trim { IoError::Unconfirmed } else { abandoned.error };
                self.jobs.finish_piece(cx, write.job, Err(error));
            }
        }
    }

    /// A trim is tried again, since that is how room is freed. It may have landed once already, but
    /// no later write can have: those wait for the trims that they overlap.
    fn fail_or_retry(&mut self, cx: &mut Context, Abandoned { mut writes, error }: Abandoned) {
        while let Some(Sent { job, blocks }) = writes.pop() {
            // An edge that is itself refused gets one more try: it may have been widened from a
            // write that the target had yet to apply. So each is cut afresh.
            let is_hopeless =
                writes.is_empty() && (self.jobs[job].is_retried || error != IoError::NoSpace);
            if self.jobs[job].is_trim() && !is_hopeless {
                self.jobs[job].is_retried = true;
                let bytes = intersection(&self.jobs[job].bytes, &bytes_of(blocks));
                let retry = |blocks, change| self.writes.push_front(Write { job, blocks, change });
                piece::changes(&bytes, None, retry);
            } else {
                self.jobs.finish_piece(cx, job, Err(error));
            }
        }
    }
}
