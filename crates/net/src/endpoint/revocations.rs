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
//! first. Shards show whoever connects the revocations that they know, as a controller has signed
//! them. So one honest peer is enough, and no number of revoked nodes can accuse it. What a peer has
//! shown is not saved, and ends with the authority that vouched for it, whose key may have leaked.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use baton_proto::admin::{AdminMessage, Revocation, SignedRevocations};
use baton_proto::limits::GATEWAY_SILENCE;
use baton_proto::{Message, Party, ShardId, Time};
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
    known: FxHashSet<Revocation>,
    /// Those, and the ones of which a peer has shown proof. A node stands here as its first shard.
    shut_out: FxHashSet<(Party, Option<u128>)>,
    /// On a controller.
    announced: Announced,
    /// Zero once it is open.
    steps_left: u32,
    step_at: Time,
    /// The shards to dial once the waiting is over.
    postponed: BTreeSet<ShardId>,
    /// Set while a gateway keeps this endpoint up to date.
    informed_until: Option<Time>,
}

/// All that a controller has told any member of, signed anew only when those or its certificate change.
#[derive(Default)]
struct Announced {
    members: BTreeSet<Revocation>,
    renewals: u64,
    signed: Vec<SignedRevocations>,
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
        let member = match party {
            Party::Shard(shard) => Party::Shard(ShardId { index: 0, ..shard }),
            party => party,
        };
        self.shut_out.contains(&(member, None))
    }

    /// Why the other end of this line is shut out, if it is.
    pub fn bar(&self, line: &Line) -> Option<Refusal> {
        let (member, key) = (line.identity()?.party(0), line.key?);
        if self.shuts_out(member) {
            return Some(Refusal::Revoked);
        }
        self.shut_out.contains(&(member, Some(key.into()))).then_some(Refusal::ReplacedKey)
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
        (revocations.steps_left, revocations.step_at) = (WAITING_STEPS + ASKING_STEPS, now + STEP);
    }

    /// Whether a fit controller is keeping this endpoint up to date.
    pub fn is_informed(&self) -> bool {
        self.revocations.informed_until.is_some()
    }

    /// Closes the connections of a member or a key, and refuses it from now on.
    pub fn revoke(&mut self, revocation: impl Into<Revocation>) {
        self.take_revocations(vec![revocation.into()]);
    }

    pub(super) fn take_revocations(&mut self, mut members: Vec<Revocation>) {
        members.retain(|member| self.revocations.known.insert(member.clone()));
        self.review_shut_out();
        if !members.is_empty() {
            let members = FxHashSet::from_iter(members);
            let lists = self.signed_to_show(|member| members.contains(member));
            self.parties().collect::<Vec<_>>().into_iter().for_each(|it| self.tell(it, &lists));
        }
    }

    /// Goes first on each of a shard's lines.
    pub(super) fn show_revocations(&mut self, to: Party) {
        self.tell(to, &self.signed_to_show(|_| true));
    }

    /// On a controller: the proof of these revocations, and of all before them.
    pub(super) fn sign_revocations(&mut self, members: &[Revocation]) -> Vec<SignedRevocations> {
        let Announced { members: all, renewals, signed } = &mut self.revocations.announced;
        let (before, now) = ((all.len(), *renewals), self.credentials.renewals());
        all.extend(members.iter().cloned());
        if before != (all.len(), now) {
            let all = Vec::from_iter(all.iter().cloned());
            let sign = |some: &[Revocation]| self.credentials.sign_revocations(some.into());
            (*renewals, *signed) = (now, all.chunks(TOLD_AT_ONCE).map(sign).collect());
        }
        let members = FxHashSet::from_iter(members);
        let is_wanted =
            |list: &&SignedRevocations| list.members.iter().any(|it| members.contains(it));
        signed.iter().filter(is_wanted).cloned().collect()
    }

    pub(super) fn hear_proof(&mut self, list: &SignedRevocations) {
        let is_genuine = || self.credentials.trust().is_from_a_controller(list);
        if self.directory.as_ref().is_some_and(|it| it.note_proven(&list.members, is_genuine)) {
            self.review_shut_out();
        }
    }

    /// An authority has been retired, on the word of a controller that also tells of all revocations.
    pub(super) fn forget_proofs(&mut self) {
        self.directory.iter().for_each(Directory::forget_proven);
        self.review_shut_out();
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
        }
    }

    fn review_shut_out(&mut self) {
        let revocations = &mut self.revocations;
        let proven = self.directory.as_ref().map(Directory::proven).unwrap_or_default();
        let shut_out: FxHashSet<_> = revocations
            .known
            .iter()
            .chain(&proven)
            .map(|it| (it.member.party(0), it.key))
            .collect();
        if shut_out != revocations.shut_out {
            revocations.shut_out = shut_out;
            let lines = self.lines.iter();
            let refused = lines.filter_map(|(&token, line)| Some((token, revocations.bar(line)?)));
            for (token, refusal) in refused.collect::<Vec<_>>() {
                self.close(token, Fault::Refusing(refusal));
            }
        }
    }

    fn close_each(&mut self, pick: impl Fn(&Line) -> bool, fault: impl Fn() -> Fault) {
        let picked = self.lines.iter().filter(|(_, line)| pick(line)).map(|(token, _)| *token);
        picked.collect::<Vec<_>>().into_iter().for_each(|token| self.close(token, fault()));
    }

    fn signed_to_show(&self, pick: impl Fn(&Revocation) -> bool) -> Vec<SignedRevocations> {
        let directory = self.directory.as_ref().filter(|_| matches!(self.me, Party::Shard(_)));
        directory.map(|it| it.signed(pick)).unwrap_or_default()
    }

    fn tell(&mut self, to: Party, lists: &[SignedRevocations]) {
        if let Party::Shard(_) | Party::Host(_) = to {
            for list in lists {
                self.send(to, Message::Admin(AdminMessage::Revocations(list.clone().into())));
            }
        }
    }
}
