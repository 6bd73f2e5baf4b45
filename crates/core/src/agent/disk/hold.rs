//! What one disk asks and tells its log about a held migration, at either end of it.

use baton_proto::{Answer, Generation, Grant, HoldReport, Op, Time};

use super::{Errand, Queue};
use crate::agent::Context;
use crate::tuning::{ANSWER_TIME, LASTING, STUCK_AFTER};

#[derive(Default)]
pub struct HoldView {
    /// No write is sent until something more is known of this offer.
    paused_for: Option<Generation>,
    /// The latest offer whose destination is known to have had a write waiting.
    awaited: Generation,
    /// The log's latest answer, and the question that it is an answer to.
    report: Option<(u64, HoldReport)>,
    is_due: bool,
    /// The latest question about this disk, and the agent's latest when the disk was last sent a write.
    question: u64,
    written_after: u64,
    /// At a destination: the source has written since this question was asked.
    stale_before: Option<u64>,
    /// Since when the log has been asked at intervals, and when it is next.
    polling: Option<(Time, Time)>,
}

impl HoldView {
    pub fn new(cx: &Context) -> Self {
        Self { written_after: cx.last_question, ..Self::default() }
    }

    pub fn paused_for(&self) -> Option<Generation> {
        self.paused_for
    }

    pub fn pause(&mut self, offer: Generation) {
        self.paused_for = Some(offer);
    }

    /// Says whether it was paused for this offer.
    pub fn resume(&mut self, offer: Generation) -> bool {
        self.paused_for.take_if(|it| *it == offer).is_some()
    }

    pub fn is_awaited(&self, offer: Generation) -> bool {
        self.awaited == offer
    }

    pub fn note_awaited(&mut self, offer: Generation) {
        self.awaited = self.awaited.max(offer);
    }

    pub fn report(&self) -> Option<&HoldReport> {
        self.report.as_ref().map(|(_, report)| report)
    }

    /// The question that the report answers.
    pub fn answered(&self) -> u64 {
        self.report.as_ref().map_or(0, |(question, _)| *question)
    }

    /// Answers to the questions up to this one are void.
    pub fn written_after(&self) -> u64 {
        self.written_after
    }

    pub fn note_write(&mut self, cx: &Context) {
        self.written_after = cx.last_question;
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    pub fn ask(&mut self) {
        self.is_due = true;
    }

    /// For a caller that asks the log in another way.
    pub fn take_due(&mut self) -> bool {
        std::mem::take(&mut self.is_due)
    }

    pub fn ask_as(&mut self, question: u64) {
        (self.question, self.is_due) = (question, true);
    }

    /// Asks at once and then at intervals, for as long as `is_wanted`. Says when it will next.
    pub fn poll(&mut self, now: Time, is_wanted: bool) -> Option<Time> {
        self.polling = is_wanted.then(|| self.polling.unwrap_or((now, now)));
        let (since, next) = self.polling.as_mut()?;
        if *next <= now {
            self.is_due = true;
            *next = now + if now - *since < STUCK_AFTER { ANSWER_TIME } else { LASTING };
        }
        Some(*next)
    }

    pub fn take_stale_before(&mut self) -> Option<u64> {
        self.stale_before.take()
    }

    /// One question is on its way at a time, so no report is older than the one that it replaces.
    pub(super) fn send_question(&mut self, grant: Grant, queue: &mut Queue) {
        if self.is_due && !queue.flights().any(|it| matches!(it.errand, Errand::AskHold(_))) {
            self.is_due = false;
            queue.post(Op::Hold(grant), Errand::AskHold(self.question));
        }
    }

    /// Says whether the offer for which the disk is paused has taken the volume from it.
    pub(super) fn take_report(
        &mut self,
        cx: &mut Context,
        generation: Generation,
        question: u64,
        answer: Answer,
    ) -> bool {
        let report = match answer {
            Answer::Hold(report) => report,
            _ => HoldReport::Over { successor: None },
        };
        cx.offers.extend(report.hold().filter(|it| it.offer != generation).cloned());
        let is_lost = matches!(report, HoldReport::Over { .. }) && self.paused_for.is_some();
        self.paused_for.take_if(|offer| report.has_withdrawn(*offer));
        let writes = report.writes_since(generation);
        if let Some((asked, before)) = self.report.replace((question, report))
            && before.writes_since(generation).is_some_and(|it| Some(it) < writes)
        {
            self.stale_before = Some(asked);
        }
        is_lost
    }
}
