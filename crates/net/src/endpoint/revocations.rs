//! Whom an endpoint shuts out, and how a member that has been away finds that out first.
//!
//! ```text
//!              no controller speaks              nor does one now
//!  waiting ─────────────────────────▶ asking ────────────────────────▶ open
//!     │     no line but to a gateway     │     only revocations pass     ▲
//!     └──────────────────────────────────┴───────────────────────────────┘
//!                  a fit controller has told it all of them
//! ```
//!
//! Nothing that a shard or a host says can open it sooner, so a revoked one gains nothing by being
//! first. Shards tell whoever connects of the revocations that they know. That is hearsay, since the
//! teller may be revoked itself: it is never saved or passed on, and counts only while no controller
//! is heard.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use baton_proto::admin::AdminMessage;
use baton_proto::limits::GATEWAY_SILENCE;
use baton_proto::{Identity, Message, Party, ShardId, Time};
use mio::Token;
use rustc_hash::FxHashSet;

use super::{Endpoint, Line};
use crate::fault::Fault;
use crate::greeting::Refusal;
use crate::{Directory, NEVER};

/// The wait is counted in steps, so that a stall of our own does not use it up.
const STEP: Duration = Duration::from_millis(100);
const WAITING_STEPS: u32 = 5;
/// Longer than the waiting, for the sake of peers that have started a moment later.
const ASKING_STEPS: u32 = 15;
/// Keeps a message well within a frame, whatever the names.
const TOLD_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(super) struct Revocations {
    /// On a controller's word.
    known: FxHashSet<Identity>,
    /// Those, and the ones that are shut out on hearsay. A node stands here as its first shard.
    shut_out: FxHashSet<Party>,
    takes_hearsay: bool,
    /// Zero once it is open.
    steps_left: u32,
    step_at: Time,
    /// The shards to dial once the waiting is over.
    postponed: BTreeSet<ShardId>,
    /// Set while a gateway keeps this endpoint up to date.
    informed_until: Option<Time>,
}

/// What a line to a gateway has brought.
#[derive(Default)]
pub(super) struct Briefing {
    is_whole: bool,
    fit_until: Time,
}

impl Revocations {
    pub fn is_open(&self) -> bool {
        self.steps_left == 0
    }

    pub fn is_waiting(&self) -> bool {
        self.steps_left > ASKING_STEPS
    }

    pub fn shuts_out(&self, party: Party) -> bool {
        self.shut_out.contains(&match party {
            Party::Shard(shard) => Party::Shard(ShardId { index: 0, ..shard }),
            party => party,
        })
    }

    /// Returns whether the dial must wait.
    pub fn postpone(&mut self, shard: ShardId) -> bool {
        self.postponed.extend(Some(shard).filter(|_| self.steps_left > ASKING_STEPS));
        self.is_waiting()
    }

    pub fn forget(&mut self, shard: ShardId) {
        self.postponed.remove(&shard);
    }

    pub fn poll_timeout(&self) -> Time {
        let step_at = if self.is_open() { NEVER } else { self.step_at };
        step_at.min(self.informed_until.unwrap_or(NEVER))
    }
}

impl Endpoint {
    /// Has a member that has just started deal with no shard or host until it knows whom to shut out.
    pub fn await_revocations(&mut self, now: Time) {
        let revocations = &mut self.revocations;
        revocations.takes_hearsay = true;
        (revocations.steps_left, revocations.step_at) = (WAITING_STEPS + ASKING_STEPS, now + STEP);
    }

    /// Closes a member's connections, and refuses it from now on.
    pub fn revoke(&mut self, member: Identity) {
        self.take_revocations(vec![member]);
    }

    pub(super) fn take_revocations(&mut self, mut members: Vec<Identity>) {
        members.retain(|member| self.revocations.known.insert(member.clone()));
        self.review_shut_out();
        if !members.is_empty() {
            self.parties().collect::<Vec<_>>().into_iter().for_each(|it| self.tell(it, &members));
        }
    }

    /// Goes first on each of a shard's lines.
    pub(super) fn show_revocations(&mut self, to: Party) {
        self.tell(to, &Vec::from_iter(self.revocations.known.iter().cloned()));
    }

    pub(super) fn hear_accusations(&mut self, by: ShardId, members: &[Identity]) {
        if let Some(directory) = self.directory.as_ref().filter(|_| self.revocations.takes_hearsay)
            && directory.note_hearsay(by.node, members)
        {
            self.review_shut_out();
        }
    }

    /// A gateway has sent a heartbeat, or else has said that it has told us all that it knows.
    pub(super) fn hear_gateway(&mut self, token: Token, is_heartbeat: bool) {
        let now = self.now;
        let briefing = &mut self.line(token).briefing;
        match is_heartbeat {
            true => briefing.fit_until = now + GATEWAY_SILENCE,
            false => briefing.is_whole = true,
        }
        let until = Some(briefing.fit_until).filter(|&until| briefing.is_whole && until > now);
        self.set_informed(until.max(self.revocations.informed_until));
    }

    /// A turn's worth of the wait.
    pub(super) fn follow_revocations(&mut self) {
        self.set_informed(self.revocations.informed_until.filter(|&until| until > self.now));
        let revocations = &mut self.revocations;
        if revocations.is_open() {
            return;
        } else if self.directory.as_ref().is_some_and(Directory::is_informed) {
            revocations.steps_left = 0;
        } else if self.now >= revocations.step_at {
            revocations.steps_left -= 1;
            revocations.step_at = self.now + STEP;
        }
        if self.revocations.is_open() {
            // Both ends have lost messages on these, and must know it.
            let is_mute =
                |line: &Line| matches!(line.party(), Some(Party::Shard(_) | Party::Host(_)));
            self.close_each(is_mute, || Fault::Unwanted);
            self.reread_directory();
        }
        if !self.revocations.is_waiting() {
            mem::take(&mut self.revocations.postponed).into_iter().for_each(|it| self.connect(it));
        }
    }

    fn set_informed(&mut self, until: Option<Time>) {
        let before = mem::replace(&mut self.revocations.informed_until, until);
        if let Some(directory) =
            self.directory.as_ref().filter(|_| before.is_some() != until.is_some())
        {
            directory.set_informed(until.is_some());
            self.review_shut_out();
        }
    }

    fn review_shut_out(&mut self) {
        let revocations = &mut self.revocations;
        // While it is asking, every node is heard out, whoever has accused it.
        let hearsay = self.directory.as_ref().filter(|_| revocations.is_open());
        let known = revocations.known.iter().map(|member| member.party(0));
        let shut_out: FxHashSet<_> =
            known.chain(hearsay.into_iter().flat_map(Directory::suspects)).collect();
        if shut_out != revocations.shut_out {
            revocations.shut_out.clone_from(&shut_out);
            let is_theirs =
                |line: &Line| line.identity().is_some_and(|it| shut_out.contains(&it.party(0)));
            self.close_each(is_theirs, || Fault::Refusing(Refusal::Revoked));
        }
    }

    fn close_each(&mut self, pick: impl Fn(&Line) -> bool, fault: impl Fn() -> Fault) {
        let picked = self.lines.iter().filter(|(_, line)| pick(line)).map(|(token, _)| *token);
        picked.collect::<Vec<_>>().into_iter().for_each(|token| self.close(token, fault()));
    }

    fn tell(&mut self, to: Party, members: &[Identity]) {
        if let (Party::Shard(_), Party::Shard(_) | Party::Host(_)) = (self.me, to) {
            for some in members.chunks(TOLD_AT_ONCE) {
                self.send(to, Message::Admin(AdminMessage::Revoked(some.into())));
            }
        }
    }
}
