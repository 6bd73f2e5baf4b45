//! The destination's side of a held migration: no claim or write leaves until the hold is lifted.
//!
//! ```text
//!            the lead's Open          its log, or a               the driver has dropped
//!  unknown ─── meets a hold ──▶ held ─ controller, says so ─▶ lifted ─ clients that have gone ─▶ free
//!     └─────── meets none ───────────────────────────────────────────────────────────────────────▶
//! ```
//!
//! The log would refuse an early claim. But a copy that was delayed could land once the hold is lifted,
//! and with it the write of a guest that has long been destroyed.
//!
//! A block device never hangs up. So a host that has them fails each held write after which the source has
//! written to any disk, which a source that has handed its guest over never does. Its driver drops those of
//! each guest that it sees end. One may have ended unseen, so a busy source's yield lifts the hold only if
//! the driver says that none has.
//!
//! A vhost-user source does write after its guest has left. So a ring's writes are [never failed](super::Agent::keep_held).

use baton_proto::{Generation, Hold, Time};

use super::disk::Disk;
use super::{Context, Event, Guests, Question, Standing};
use crate::tuning::STUCK_AFTER;

pub struct Arrival {
    generation: Generation,
    stage: Stage,
    /// The export says that it is held, as in version 18, and no log knows of that.
    is_held_by_export: bool,
    /// When a held write will have waited long, and whether the driver has been told.
    overdue_at: Option<Time>,
    has_warned: bool,
    has_sent_lift: bool,
    /// When every log is next asked for its count of the source's writes.
    asks_at: Option<Time>,
    /// What every log was asked once the hold was lifted.
    last_question: Option<u64>,
    /// What the logs were asked after the latest held write.
    asked_after_write: u64,
    inquiry: Option<Inquiry>,
}

/// How a hold has ended in the logs.
#[derive(Clone, Copy, PartialEq)]
enum Lift {
    /// By the yield of a source that has written. That speaks only for the guest that left it last.
    ForOneGuest,
    /// By a caller's word or an abort, or with no write of the source's that a guest could lack.
    Outright,
}

/// The driver's latest [`Event::AskAboutGuests`], which makes it catch up with the guests that have ended.
struct Inquiry {
    lift: Lift,
    question: u64,
    answer: Option<Guests>,
    /// When an outright lift waits no longer for the answer, and any other asks again.
    due_at: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unknown,
    Held,
    Lifted,
    Free,
}

impl Arrival {
    pub fn new(generation: Generation) -> Self {
        let stage = Stage::Unknown;
        Self {
            generation,
            stage,
            is_held_by_export: false,
            overdue_at: None,
            has_warned: false,
            has_sent_lift: false,
            asks_at: None,
            last_question: None,
            asked_after_write: 0,
            inquiry: None,
        }
    }

    pub fn is_held(&self) -> bool {
        self.stage != Stage::Free
    }

    pub fn is_held_by_export(&self) -> bool {
        self.is_held_by_export
    }

    pub fn hold_by_export(&mut self) {
        if !std::mem::replace(&mut self.is_held_by_export, true) {
            self.stage = Stage::Held;
        }
    }

    /// The agent's last process held a write. The hold may have ended since, but not that write's client.
    pub fn inherit_hold(&mut self) {
        if self.stage == Stage::Unknown {
            self.stage = Stage::Held;
        }
    }

    pub fn release(&mut self) {
        if self.stage == Stage::Lifted {
            self.stage = Stage::Free;
        }
    }

    pub fn note_guests(&mut self, question: Question, guests: Guests) {
        if let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.question == question.number) {
            inquiry.answer = Some(guests);
        }
    }

    /// Says when to call again. `is_claimed` is a controller's word, or that of the agent's last run.
    #[cold]
    pub fn advance(
        &mut self,
        cx: &mut Context,
        is_claimed: bool,
        disks: &mut [Disk],
    ) -> Option<Time> {
        if !self.is_held() {
            return None;
        }
        let stale_before = disks.iter_mut().filter_map(|it| it.hold.take_stale_before()).max();
        if let Some(question) = stale_before.filter(|_| cx.has_devices) {
            disks.iter_mut().for_each(|disk| disk.refuse_before(cx, question));
        }
        let is_over = is_claimed || disks.iter().any(|disk| disk.ownership.has_finished());
        let wants_to_write = disks.iter().any(Disk::wants_to_write);
        let lead = &mut disks[0];
        if self.stage == Stage::Unknown && (is_over || lead.standing() != Standing::Opening) {
            self.stage = if lead.ownership.was_offered_held() { Stage::Held } else { Stage::Free };
        }
        if self.stage == Stage::Held
            && let Some(lift) = self.lift(cx, is_over, disks)
            && (!cx.has_devices || self.may_devices_write(cx, lift))
        {
            self.stage = Stage::Lifted;
            cx.events.push_back(Event::HoldLifted(self.generation));
        }
        let waits = self.stage == Stage::Held && wants_to_write;
        self.overdue_at =
            (waits && !self.has_warned).then(|| self.overdue_at.unwrap_or(cx.now + STUCK_AFTER));
        if self.overdue_at.take_if(|at| *at <= cx.now).is_some() {
            self.has_warned = true;
            cx.events.push_back(Event::HeldLong(self.generation));
        }
        let lead = &mut disks[0];
        let asks_at = lead.hold.poll(cx.now, waits);
        if self.is_held_by_export {
            if lead.hold.take_due() {
                lead.ask_if_finished();
            }
        } else if cx.has_devices && asks_at.is_some() && asks_at != self.asks_at {
            // The lead's turn has come.
            self.asks_at = asks_at;
            ask_all(cx, disks);
        }
        if cx.has_devices && waits {
            self.ask_about_new_writes(cx, disks);
        }
        let inquiry = self.inquiry.as_ref().filter(|_| self.stage == Stage::Held);
        let due_at = inquiry.filter(|it| waits || it.lift == Lift::Outright).map(|it| it.due_at);
        let lifts_at = self.lift_if_abandoned(cx.now, waits, disks);
        [asks_at, self.overdue_at, due_at.filter(|at| *at > cx.now), lifts_at]
            .into_iter()
            .flatten()
            .min()
    }

    fn lift(&mut self, cx: &mut Context, is_over: bool, disks: &mut [Disk]) -> Option<Lift> {
        if !(is_over || self.has_lifted(&disks[0]) && self.has_last_counts(cx, disks)) {
            return None;
        }
        let offer = self.generation;
        let is_open =
            !is_over && disks[0].hold.report().is_some_and(|it| it.hold_on(offer).is_some());
        let is_idle =
            |disk: &Disk| disk.hold.report().and_then(|it| it.writes_since(offer)) == Some(0);
        Some(if is_open && !disks.iter().all(is_idle) { Lift::ForOneGuest } else { Lift::Outright })
    }

    fn may_devices_write(&mut self, cx: &mut Context, lift: Lift) -> bool {
        match self.inquiry.as_ref().filter(|it| it.lift == lift) {
            Some(Inquiry { answer: Some(Guests::One), .. }) => return true,
            Some(it) if lift == Lift::Outright => {
                return it.answer.is_some() || it.due_at <= cx.now;
            }
            Some(it) if cx.now < it.due_at => return false,
            _ => {}
        }
        cx.last_question += 1;
        let (generation, number) = (self.generation, cx.last_question);
        let question = Question { offer: generation, number };
        cx.events.push_back(Event::AskAboutGuests { generation, question });
        self.inquiry =
            Some(Inquiry { lift, question: number, answer: None, due_at: cx.now + STUCK_AFTER });
        false
    }

    /// Only the answer to a question that follows a write can show that it is stale.
    fn ask_about_new_writes(&mut self, cx: &mut Context, disks: &mut [Disk]) {
        if disks.iter().all(|disk| disk.hold.written_after() < self.asked_after_write) {
            return;
        }
        let logs = if self.is_held_by_export { &mut [] } else { disks };
        self.asked_after_write = ask_all(cx, logs);
    }

    /// The source may have written since the logs were last asked, so they are asked once more.
    fn has_last_counts(&mut self, cx: &mut Context, disks: &mut [Disk]) -> bool {
        let count = |disk: &Disk| disk.hold.report()?.writes_since(self.generation);
        if cx.has_devices
            && self.last_question.is_none()
            && disks.iter().any(|it| count(it).is_some())
        {
            self.last_question = Some(ask_all(cx, disks));
        }
        self.last_question.is_none_or(|last| disks.iter().all(|it| it.hold.answered() >= last))
    }

    /// A controller that has fenced the source may die before its switch. The logs can't change any more,
    /// so if none has a write since the offer, this guest is not stale. Says when to ask them again.
    fn lift_if_abandoned(&mut self, now: Time, waits: bool, disks: &mut [Disk]) -> Option<Time> {
        let offer = self.generation;
        let is_abandoned =
            |disk: &Disk| disk.hold.report().is_some_and(|it| it.is_abandoned(offer));
        let may_lift = waits && !self.has_sent_lift && is_abandoned(&disks[0]);
        let hold = disks[0].hold.report().and_then(|it| it.hold()).filter(|_| may_lift)?;
        let has_said_so = |volume| disks.iter().any(|it| it.volume() == volume && is_abandoned(it));
        if hold.disks.iter().all(|&(volume, _)| has_said_so(volume)) {
            self.has_sent_lift = true;
            disks[0].send_lift();
        }
        disks[1..].iter_mut().filter_map(|it| it.hold.poll(now, !self.has_sent_lift)).min()
    }

    /// Or has withdrawn the offer, and so will refuse the claim.
    fn has_lifted(&self, lead: &Disk) -> bool {
        let hold = lead.hold.report().map(|report| report.hold_on(self.generation));
        let is_yielded = |hold: &Hold| hold.is_yielded(lead.volume());
        lead.ownership.is_decided() || hold.is_some_and(|hold| hold.is_none_or(is_yielded))
    }
}

/// Returns the question's number.
fn ask_all(cx: &mut Context, disks: &mut [Disk]) -> u64 {
    cx.last_question += 1;
    disks.iter_mut().for_each(|disk| disk.hold.ask_as(cx.last_question));
    cx.last_question
}
