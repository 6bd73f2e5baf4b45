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
//! first. Shards show whoever connects the roster's shut-outs, as a controller has signed
//! them. So one honest peer is enough, and no number of revoked nodes can accuse it. What a peer has
//! shown is not saved, and ends with the authority that vouched for it, whose key may have leaked.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use baton_proto::admin::AdminMessage;
use baton_proto::limits::GATEWAY_SILENCE;
use baton_proto::roster::{Entry, MemberState, Roster, SignedRoster};
use baton_proto::{Message, Op, Party, Record, Request, ShardId, Time};
use mio::Token;
use rustc_hash::FxHashMap;

use super::{Endpoint, Line};
use crate::fault::Fault;
use crate::greeting::Refusal;
use crate::{Directory, NEVER};

/// The wait is counted in steps, so that a stall of our own does not use it up.
const STEP: Duration = Duration::from_millis(100);
const WAITING_STEPS: u32 = 5;
/// Longer than the waiting, for the sake of peers that have started a moment later.
const ASKING_STEPS: u32 = 15;

#[derive(Default)]
pub(super) struct Revocations {
    /// On a controller, its catalog's shut-outs.
    own: Roster,
    /// On a shard, those that it shows to others.
    shown: Option<SignedRoster>,
    /// All that are in force. A node stands here as its first shard.
    shut_out: FxHashMap<Party, Entry>,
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
        let member = match party {
            Party::Shard(shard) => Party::Shard(ShardId { index: 0, ..shard }),
            party => party,
        };
        self.shut_out.get(&member).is_some_and(|entry| entry.state == MemberState::Revoked)
    }

    fn bar(&self, me: Party, line: &Line) -> Option<Refusal> {
        let Entry { state, enrolment, .. } = self.shut_out.get(&line.identity()?.party(0))?;
        let certified = line.certified?;
        // An expelled node that has joined again must first show a controller that it is empty.
        let is_later = certified.serial > enrolment.serial || enrolment.next == Some(certified);
        let is_applying = is_later && matches!(me, Party::Control(_));
        match state {
            MemberState::Revoked => Some(Refusal::Revoked),
            MemberState::Expelled if !is_applying => Some(Refusal::Expelled),
            _ => enrolment.refuses(certified).then_some(Refusal::ReplacedKey),
        }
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

    /// Whom it shuts out, in order. `None` while it [waits](Self::await_revocations) to find that out.
    pub fn shut_outs(&self) -> Option<Vec<(Party, &Entry)>> {
        let mut all: Vec<_> =
            self.revocations.shut_out.iter().map(|(who, it)| (*who, it)).collect();
        all.sort_unstable_by_key(|(party, _)| *party);
        self.revocations.is_open().then_some(all)
    }

    /// Whether a fit controller is keeping this endpoint up to date.
    pub fn is_informed(&self) -> bool {
        self.revocations.informed_until.is_some()
    }

    /// On a controller: closes the connections that these shut out, and refuses them from now on.
    /// Unless the `members` are those of a catalog that `is_current`, nodes may show it others.
    pub fn enforce(&mut self, shut_outs: Roster, members: Roster, is_current: bool) {
        self.revocations.own = shut_outs;
        self.allowlist.set_own(members, is_current);
        self.review_shut_out();
    }

    /// Why the other end of this line is shut out, if it is.
    pub(super) fn bar(&self, line: &Line) -> Option<Refusal> {
        let is_unlisted = || self.allowlist.refuses(line).then_some(Refusal::Unlisted);
        self.revocations.bar(self.me, line).or_else(is_unlisted)
    }

    /// Puts the serial of a host's certificate in its `Open`, for the volume's log to check.
    pub(super) fn add_serial(&self, host: Party, message: &mut Message) {
        if let Message::Request(Request { op: Op::Commit(Record::Open { serial, .. }), .. }) =
            message
        {
            let certified = self.lines[&self.parties[&host]].certified;
            serial.0 = certified.map(|it| it.serial).unwrap_or_default();
        }
    }

    /// Goes first on each of a shard's lines.
    pub(super) fn show_shut_outs(&mut self, to: Party) {
        if let (Party::Shard(_) | Party::Host(_), Some(shown)) = (to, &self.revocations.shown) {
            self.send(to, Message::Admin(AdminMessage::ShutOuts(shown.clone().into())));
        }
    }

    pub(super) fn hear_shut_outs(&mut self, from: Party, signed: SignedRoster) {
        let Some(directory) = &self.directory else { return };
        let is_genuine = || self.is_signed_soundly(&signed, !self.is_informed());
        if self.is_gateway(from) {
            directory.keep_shut_outs(signed);
            directory.note_briefed_as(self.credentials.certificate().certified());
            self.review_shut_out();
        } else if let Party::Shard(_) = from {
            if directory.note_shown(&signed.roster, is_genuine) {
                self.review_shut_out();
            }
            self.follow_shut_outs(from, &signed.roster);
        }
    }

    /// An authority has been retired, on the word of a controller that also tells of all revocations.
    pub(super) fn forget_proofs(&mut self) {
        self.directory.iter().for_each(Directory::forget_proven);
        self.allowlist.forget_hearsay();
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

    pub(super) fn review_shut_out(&mut self) {
        self.gateways
            .set_suspicious(self.directory.as_ref().is_some_and(Directory::is_news_withheld));
        let own = || self.revocations.own.clone();
        let mut roster = self.directory.as_ref().map_or_else(own, Directory::enforced);
        self.add_revocations(&mut roster);
        let shut_out = roster.members.into_iter().map(|(it, entry)| (it.party(0), entry)).collect();
        if self.review_allowlist() | (shut_out != self.revocations.shut_out) {
            self.revocations.shut_out = shut_out;
            let lines = self.lines.iter();
            let refused = lines.filter_map(|(&token, line)| Some((token, self.bar(line)?)));
            for (token, refusal) in refused.collect::<Vec<_>>() {
                self.close(token, Fault::Refusing(refusal));
            }
        }
        let directory = self.directory.as_ref().filter(|_| matches!(self.me, Party::Shard(_)));
        let shown = directory.and_then(Directory::shut_outs);
        let shown = shown.filter(|it| !it.roster.members.is_empty());
        let before = mem::replace(&mut self.revocations.shown, shown).map(|it| it.roster);
        if self.revocations.shown.as_ref().map(|it| &it.roster) != before.as_ref() {
            self.parties().collect::<Vec<_>>().into_iter().for_each(|it| self.show_shut_outs(it));
        }
    }

    fn close_each(&mut self, pick: impl Fn(&Line) -> bool, fault: impl Fn() -> Fault) {
        let picked = self.lines.iter().filter(|(_, line)| pick(line)).map(|(token, _)| *token);
        picked.collect::<Vec<_>>().into_iter().for_each(|token| self.close(token, fault()));
    }
}
