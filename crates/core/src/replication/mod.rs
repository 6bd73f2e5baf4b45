//! One volume on one shard.
//!
//! Every event ends in [`Replica::settle`], the one place where a replica changes role, applies
//! what is committed, and sends what Raft has queued.
//!
//! ```text
//!  inactive ───▶ follower ◀──────▶ candidate ──▶ target ──▶ halted
//!  (doubt)          ▲    (election)                │    (an owner has seen more than it has)
//!                   └──────── a later epoch ───────┘
//! ```

mod catch_up;
mod chooser;
mod demotion;
mod doubt;
mod election;
mod group;
mod inbox;
mod intake;
mod reconfiguration;
mod renewal;
mod repair;
mod target;
mod vacancy;

use std::time::Duration;

use baton_proto::activity::Busy;
use baton_proto::admin::{Progress, Report, Served, Takeover};
use baton_proto::peer::{Appended, Body, Patch, PeerMessage, Recall, Remembered};
use baton_proto::relay::{Answer, Question};
use baton_proto::{DiskId, Index, Position, ReplicaId, Request, ShardId, Stamp, Time, VolumeId};

pub use self::catch_up::{join, would_join_diverged};
use self::chooser::{Reason, Tenures};
use self::demotion::Reinstatement;
use self::doubt::Doubt;
pub use self::doubt::{answer_without_replica, remembered};
use self::election::Election;
use self::group::Group;
use self::intake::Intake;
use self::repair::Repair;
use self::target::Target;
pub use self::target::check;
use self::vacancy::Vacancy;
use crate::blocks::{Outcome, Role};
use crate::context::{Caller, Context};
use crate::flow::{Call, PathId};
use crate::need::{Cause, Need};
use crate::store::StoreEvent;

/// What the shard must do with a replica after an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Lives,
    /// Start it again from the store.
    Reload,
    /// It is no longer a member.
    Dismissed,
    /// It has applied entries that the volume has gone on without. Freeze it.
    Diverged,
}

pub struct Replica {
    group: Group,
    election: Election,
    intake: Intake,
    reinstatement: Reinstatement,
    repair: Repair,
    vacancy: Vacancy,
    target: Option<Box<Target>>,
    /// It has heard enough of the others since the start. Until then it neither votes nor answers.
    vouched_for: bool,
    /// It may have forgotten something in a reboot, and has yet to make that good.
    doubt: Option<Box<Doubt>>,
    halted: bool,
    /// It knew of no target at the last report.
    was_leaderless: bool,
    waited_in_doubt: bool,
    /// The entry that it had applied at the last report.
    reported: Index,
    /// All was well and idle at the last report, and nothing has happened since.
    pub is_at_rest: bool,
}

/// What a replica has heard since the start, which it keeps when it is loaded again.
pub struct Heard {
    id: ReplicaId,
    vouched_for: bool,
    doubt: Option<Box<Doubt>>,
    tenures: Tenures,
}

impl Replica {
    /// `before` is the replica that this one takes the place of, if any.
    pub fn load(cx: &mut Context, volume: VolumeId, before: Option<Heard>) -> Option<Self> {
        let mut group = Group::load(cx, volume)?;
        group.need_peers(cx);
        group.tenures = before.as_ref().map_or(group.tenures, |it| it.tenures);
        let before = before.filter(|it| it.id == group.me);
        let vouched_for = before.as_ref().is_some_and(|it| it.vouched_for);
        let mut doubt = before.and_then(|it| it.doubt);
        if cx.identity.doubts(volume) {
            let doubt = doubt.get_or_insert_default();
            group.recovery_point = doubt.recovery_point().unwrap_or_default();
            doubt.hurry(cx, &mut group);
        }
        let mut replica = Self {
            election: Election::new(cx, &group),
            reported: group.applied,
            group,
            intake: Intake::default(),
            reinstatement: Reinstatement::default(),
            repair: Repair::default(),
            vacancy: Vacancy::default(),
            target: None,
            vouched_for: false,
            doubt,
            halted: false,
            was_leaderless: false,
            waited_in_doubt: false,
            is_at_rest: false,
        };
        match vouched_for {
            true => replica.activate(cx),
            false => replica.handle_voucher(cx),
        }
        Some(replica)
    }

    pub fn take_heard(&mut self) -> Heard {
        let (doubt, tenures) = (self.doubt.take(), self.group.tenures);
        Heard { id: self.id(), vouched_for: self.vouched_for, doubt, tenures }
    }

    pub fn retire(mut self, cx: &mut Context) {
        // Our shard lives on, so nothing else would tell the others that their target is gone.
        if self.group.fate == Fate::Dismissed && self.group.leads() {
            for member in &self.group.members {
                cx.send_farewell(member.shard, self.group.envelope(member.id, Body::Gone));
            }
        }
        self.repair.retire(cx);
        self.intake.abandon(cx);
        self.step_down(cx);
    }

    pub fn id(&self) -> ReplicaId {
        self.group.me
    }

    /// Prefetches what it points to.
    pub fn prefetch(&self) {
        self.target.as_deref().into_iter().for_each(baton_proto::prefetch);
        self.group.prefetch();
        self.target.as_deref().into_iter().for_each(Target::prefetch);
    }

    pub fn fate(&self) -> Fate {
        self.group.fate
    }

    pub fn log_bytes(&self) -> usize {
        self.group.log().weight()
    }

    pub fn handle_request(&mut self, cx: &mut Context, caller: Caller, request: Request) {
        if let Some(target) = &mut self.target {
            if target.lacks(cx, &self.group, caller, &request) {
                return self.halt(cx, caller, request.seen);
            }
            target.handle_request(cx, &mut self.group, caller, request);
            return self.settle(cx);
        }
        self.election.note_request(cx.now);
        match self.election.target(cx, &self.group) {
            Some(target) if may_relay(caller, &request) => {
                cx.stats.relayed += 1;
                if cx.peers.note_relay(cx.now, target.shard) {
                    cx.agenda.stir();
                }
                cx.send_peer(target.shard, PeerMessage::Relay { origin: caller.party, request });
            }
            _ if matches!(request.op, baton_proto::Op::Prove(_)) => {}
            target => {
                self.group.route(cx, caller, target.map(|target| target.shard));
                self.settle(cx);
            }
        }
    }

    /// The caller's request has been dropped.
    pub fn ask_for_resend(&mut self, cx: &mut Context, caller: Caller) {
        match self.target {
            Some(_) => self.group.route_here(cx, caller),
            None => self.group.route(cx, caller, None),
        }
    }

    /// An answer waits for its flush, and that may have ended only with the loss of a drive.
    /// What has been repaired since is in a later flush, for which a later answer waits.
    pub fn retract(&self, appended: &mut Appended, flushed: Position) {
        appended.repaired &= self.group.repaired && self.group.repaired_at <= flushed;
        appended.is_whole &= self.group.is_whole && self.group.whole_at <= flushed;
    }

    pub fn handle_logged(&mut self, cx: &mut Context, stamp: Stamp) {
        self.group.handle_logged(stamp);
        self.settle(cx);
    }

    pub fn handle_store_event(&mut self, cx: &mut Context, event: StoreEvent) {
        let is_active = self.is_active();
        let Self { group, target, .. } = self;
        match event {
            StoreEvent::Read { ticket, result, .. } => {
                if let Some(target) = target {
                    target.handle_read(cx, group, ticket, result);
                }
            }
            StoreEvent::Gathered { .. } | StoreEvent::Merged { .. } => {
                unreachable!("those are the fetcher's")
            }
            StoreEvent::Damaged { .. } if is_active => self.repairing(cx, Repair::handle_damage),
            // Repair begins once the disk is vouched for.
            StoreEvent::Damaged { .. } => (group.repaired, group.is_whole) = (false, false),
        }
        self.settle(cx);
    }

    pub fn handle_alarm(&mut self, cx: &mut Context, time: Time) {
        if !self.group.take_alarm(time) {
            return;
        }
        if let Some(doubt) = &mut self.doubt {
            doubt.handle_alarm(cx, &mut self.group);
        }
        if self.is_active() {
            if self.reinstatement.handle_alarm(cx, &mut self.group) {
                return self.settle(cx);
            }
            match &mut self.target {
                Some(target) => target.handle_alarm(cx, &mut self.group),
                None => self.election.handle_alarm(cx, &mut self.group),
            }
            self.repairing(cx, Repair::handle_alarm);
            self.settle(cx);
        }
    }

    /// These shards have been lost, found or restarted. It only sets alarms, since the shard calls
    /// it for thousands of replicas at once.
    pub fn handle_peers_changed(&mut self, cx: &mut Context, changed: &[ShardId]) {
        self.is_at_rest = false;
        if let Some(doubt) = &mut self.doubt
            && self.group.involved().any(|shard| changed.contains(&shard))
        {
            doubt.hurry(cx, &mut self.group);
        }
        if !self.is_active() {
            return;
        }
        let Self { group, election, repair, target, .. } = self;
        if let Some(target) = target {
            target.handle_peers_changed(cx, group, changed);
        } else if group.members.iter().any(|member| changed.contains(&member.shard)) {
            election.reset_backoff();
            election.plan(cx, group);
        } else if election.target(cx, group).is_none() {
            election.plan(cx, group);
        }
        repair.handle_peers_changed(cx, group, changed);
    }

    /// Some peer is now steadily in touch, which may make a majority.
    pub fn reconsider(&mut self, cx: &mut Context) {
        if self.is_active() && self.target.is_none() {
            self.election.reset_backoff();
            self.election.plan(cx, &mut self.group);
        }
    }

    /// Another witness has vouched for the disk.
    pub fn handle_voucher(&mut self, cx: &mut Context) {
        if let Some(doubt) = &mut self.doubt {
            doubt.handle_voucher(cx, &mut self.group);
        }
        if !self.vouched_for {
            self.check_vouchers(cx, None);
        }
    }

    /// A controller has found that the volume has applied this entry.
    pub fn handle_progress(&mut self, cx: &mut Context, progress: Progress) {
        if let Some(doubt) = &mut self.doubt {
            doubt.handle_progress(cx, &mut self.group, progress);
        }
    }

    pub fn open_questions(&self, cx: &Context) -> Vec<Question> {
        self.doubt.iter().flat_map(|doubt| doubt.open_questions(cx, &self.group)).collect()
    }

    /// It may have been long on its way, so it counts only if its question is still open.
    pub fn handle_relayed_answer(&mut self, cx: &mut Context, answer: Answer) {
        let Answer { question, recalled, entries, .. } = answer;
        // What the other answers have applied may have changed, and is of no concern to this one.
        let is_open = |it: &Question| {
            Question { recall: Recall { applied: question.recall.applied, ..it.recall }, ..*it }
                == question
        };
        if !self.open_questions(cx).iter().any(is_open) {
            return;
        }
        if question.wants_entries {
            doubt::take_entries(cx, &mut self.group, entries);
        } else if let Some(doubt) = &mut self.doubt {
            doubt.handle_answer(cx, &mut self.group, question.to, recalled);
            self.review_doubt(cx, Doubt::weigh);
        }
    }

    /// Whether its volume waits for a member that is away, only because this disk may be old.
    pub fn waits_in_doubt(&self, cx: &Context) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.holds_up_volume(cx, &self.group))
    }

    /// What it would tell a replica in doubt from now on, if it never took another step. A target
    /// leaves out what it has logged and not committed, since it never will acknowledge that.
    pub fn final_answer(&self, cx: &Context) -> Option<Remembered> {
        let (group, mut answer) = (&self.group, self.group.remembered(cx));
        while answer.leads
            && answer.last.epoch == answer.epoch
            && answer.last.index > group.committed()
        {
            answer.last = group.log().stamp(answer.last.index - 1)?;
        }
        (!self.halted).then_some(Remembered { leads: false, ..answer })
    }

    /// On an operator's word, it goes on without the members that are away.
    pub fn waive_doubt(&mut self, cx: &mut Context) {
        tracing::warn!(volume = %self.group.volume, "going on without the members that are away");
        self.review_doubt(cx, Doubt::waive);
    }

    pub fn role(&self) -> Role {
        let group = &self.group;
        Role {
            id: group.me,
            is_active: self.is_active(),
            target: group.members.iter().map(|it| it.id).find(|&id| group.is_led_by(id)),
            holds_up_volume: group.leads() && !group.repaired,
        }
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, outcome: Outcome) {
        if let Outcome::Extent(fetched) = outcome {
            if !self.is_active() {
                // A fill may bring damage, which a pass must see once this replica takes part.
                self.group.repaired &=
                    cx.store.missing_block(self.group.volume, fetched.extent).is_none();
                return;
            }
            self.repairing(cx, |repair, cx, group| repair.handle_fetched(cx, group, fetched));
        }
        if let Self { group, target: Some(target), .. } = self {
            match outcome {
                Outcome::Extent(it) => target.handle_repaired(cx, group, it.extent, it.verdict),
                Outcome::Origin(blocks, Some(data)) => {
                    target.handle_origin(cx, group, blocks, &data)
                }
                // A fill has the other members to turn to.
                Outcome::Origin(blocks, None) => {
                    cx.need(group.volume, Need::Extent(blocks.extent(), Cause::Read))
                }
                Outcome::Current { reading, blocks, have_all_tried } => {
                    target.handle_current(cx, group, reading, blocks, have_all_tried)
                }
            }
        }
        self.settle(cx);
    }

    /// A member has answered a fetch of single blocks.
    pub fn handle_patch(&mut self, cx: &mut Context, from: ReplicaId, patch: &Patch) {
        if let Some(target) = &mut self.target {
            target.handle_patch(cx, &self.group, from, patch);
            self.settle(cx);
        }
    }

    pub fn is_fill_stalled(&self, cx: &Context) -> bool {
        self.group.is_fill_stalled(cx)
    }

    pub fn lack_room_to_fill(&mut self, cx: &mut Context) {
        self.group.note_fill_in_vain(cx);
        let is_revert =
            self.group.state(cx).snapshots.origin().is_some_and(|it| it.source.is_none());
        let is_voter = self.group.member(self.group.me).is_some_and(|it| it.is_voter());
        if is_revert && self.is_active() {
            self.repairing(cx, |_, _, group| group.revert_lacks_room = is_voter);
        }
    }

    /// A copy can become whole by no fetch of its own, once other clones have filled its base.
    pub fn review_copy(&mut self, cx: &mut Context) {
        if self.is_active() {
            self.repairing(cx, |_, _, group| group.revert_lacks_room = false);
            self.settle(cx);
        }
    }

    /// Tells the target that the origin has nothing more that this copy could use.
    pub fn report_filled(&mut self, cx: &mut Context, version: Index) {
        let is_active = self.is_active();
        let Self { group, election, target, .. } = self;
        if let Some(target) = target {
            target.handle_filled(cx, group, group.me, version);
        } else if let Some(target) = election.target(cx, group).filter(|_| is_active) {
            group.logged_at = cx.store.sync();
            group.tell(cx, target.id, Body::Filled { version });
        }
        self.settle(cx);
    }

    /// If this replica is the target, it tries once to pass that role to any other that is current.
    pub fn transfer_target(&mut self, cx: &mut Context) {
        if let Some(target) = &mut self.target {
            target.begin_transfer(
                cx,
                &mut self.group,
                None,
                Reason::Exit { waited: Duration::MAX },
            );
            self.settle(cx);
        }
    }

    pub fn is_transferring(&self) -> bool {
        self.target.as_ref().is_some_and(|target| target.is_transferring())
    }

    pub fn repair_next(&mut self, cx: &mut Context) {
        self.repairing(cx, Repair::next);
        self.settle(cx);
    }

    /// It is this volume's turn on one of the shard's paths.
    pub fn handle_call(&mut self, cx: &mut Context, call: Call) {
        if let Some(target) = &mut self.target {
            target.handle_call(cx, &mut self.group, call);
            self.settle(cx);
        }
    }

    /// Sends all of this turn's new entries and confirmations together.
    pub fn end_turn(&mut self, cx: &mut Context) {
        if let Some(target) = &mut self.target {
            target.end_turn(cx, &mut self.group);
        }
    }

    pub fn send_deferred_copies(&mut self, cx: &mut Context, path: PathId) {
        if let Some(target) = &mut self.target {
            target.send_deferred_copies(cx, &mut self.group, path);
        }
    }

    pub fn add_to_report(&mut self, cx: &mut Context, report: &mut Report) {
        let group = &mut self.group;
        group.need_peers(cx);
        report.replicas += 1;
        let base = group.state(cx).base();
        report.room.0.get_or_insert_default().bases.0.extend(base.map(|it| it.id));
        if self.target.as_ref().is_some_and(|target| target.is_working()) {
            let snapshots = &group.state(cx).snapshots;
            let replaced = cx.store.base_share(group.volume).replaced_bytes;
            report.add_served(Served {
                volume: group.volume,
                snapshots: snapshots.live().count() as u32,
                is_filling: snapshots.origin().is_some(),
                footprint_bytes: cx.store.footprint_bytes(group.volume) - replaced,
                base: baton_proto::Since(base.map(|it| it.less(replaced))),
            });
        }
        if self.is_at_rest {
            return;
        }
        if !group.repaired {
            report.incomplete_extents += cx.store.incomplete_extents(group.volume);
        }
        let unfilled = cx.store.next_unfilled(group.volume, 0);
        if group.waits_for_room
            || unfilled.is_some_and(|extent| !cx.store.has_room_to_fetch(group.volume, extent))
        {
            report.room.0.get_or_insert_default().waiting.add(group.volume);
        } else if group.is_fill_stalled(cx) {
            report.stalled_fills.add(group.volume);
        }
        let applied =
            group.applied.saturating_sub(std::mem::replace(&mut self.reported, group.applied));
        let busy = Busy {
            volume: group.volume,
            // One that is catching up has skipped most of them.
            writes: if group.repaired { applied.try_into().unwrap_or(u32::MAX) } else { 0 },
            logged_bytes: baton_proto::Since(std::mem::take(&mut group.logged_bytes)),
            ..self.target.as_ref().map(|target| target.served()).unwrap_or_default()
        };
        report.activity.add(busy);
        let members = self.doubt.as_ref().map(|doubt| doubt.latest_members(cx, group));
        self.reinstatement.watch(cx, group, members.as_deref(), report);
        // Every creation and target transfer leaves a moment with no target, which is no cause for alarm.
        let is_leaderless = self.target.is_none() && self.election.target(cx, group).is_none();
        let was_leaderless = std::mem::replace(&mut self.was_leaderless, is_leaderless);
        let is_calm = match &mut self.target {
            Some(target) => {
                target.watch_progress(cx, group);
                target.add_to_report(cx, group, report)
            }
            None => self.election.target(cx, group).is_some_and(|target| {
                !self.vacancy.watch(cx, group, target.id) && group.log().weight() == 0
            }),
        };
        if self.doubt.as_ref().is_some_and(|doubt| doubt.needs_witness(cx, &self.group)) {
            report.unwitnessed.add(self.group.volume);
        }
        // Members that return together are not heard at the same instant.
        let waits = self.waits_in_doubt(cx);
        if std::mem::replace(&mut self.waited_in_doubt, waits) && waits {
            report.in_doubt.add(self.group.volume);
            let stuck = self.group.other_voters().filter(|it| doubt::is_stuck(cx, it));
            report.stuck_peers.0.extend(stuck.map(|it| it.shard));
            if self.doubt.as_ref().is_some_and(|it| it.waits_for_good(cx, &self.group)) {
                report.in_doubt_for_good.0.add(self.group.volume);
            }
        }
        let group = &mut self.group;
        if is_leaderless && was_leaderless {
            report.leaderless.add(group.volume);
        }
        if is_calm && self.target.is_none() {
            group.free_buffers();
        }
        self.is_at_rest = is_calm && group.is_whole && self.doubt.is_none();
    }

    /// An inactive replica ignores messages and alarms. So it must run no repair, which would never
    /// end, and would keep its share of the shard's few fetches.
    pub fn is_active(&self) -> bool {
        self.vouched_for && !self.halted
    }

    fn check_vouchers(&mut self, cx: &mut Context, caller: Option<DiskId>) {
        let peers = self.group.other_voters().map(|peer| peer.disk);
        if self.doubt.is_none() && cx.identity.is_vouched_for(peers, caller) {
            self.activate(cx);
        }
    }

    fn activate(&mut self, cx: &mut Context) {
        self.vouched_for = true;
        self.election.plan(cx, &mut self.group);
        if !self.group.is_whole {
            self.group.review_copy(cx);
        }
        if !self.group.repaired {
            self.repair.look_for_missing_blocks(cx, &mut self.group);
        }
    }

    fn review_doubt(&mut self, cx: &mut Context, step: fn(&mut Doubt, &mut Context, &mut Group)) {
        let Self { doubt: Some(doubt), group, .. } = self else { return };
        step(doubt, cx, group);
        if doubt.is_informed() && !self.vouched_for {
            if let Some(target) = doubt.target(cx, group) {
                // It has had no answer so far, and may be slow to ask again.
                group.tell(cx, target, group.appended(group.committed(), None));
                group.tell(cx, target, Body::Resend);
            }
            self.activate(cx);
        }
        self.settle(cx);
    }

    /// Takes a step of repair, and tells the target if that has changed our condition.
    fn repairing(
        &mut self,
        cx: &mut Context,
        step: impl FnOnce(&mut Repair, &mut Context, &mut Group),
    ) {
        let Self { group, repair, election, target, .. } = self;
        let before = (group.repaired, group.is_whole, group.lacks_room());
        step(repair, cx, group);
        if !(group.repaired && group.is_whole) {
            group.review_copy(cx);
        }
        if (group.repaired, group.is_whole, group.lacks_room()) == before {
            return;
        }
        if let Some(target) = target {
            target.handle_own_condition();
        } else if let Some(target) = election.target(cx, group) {
            group.tell(cx, target.id, group.appended(group.committed(), None));
        }
    }

    pub fn settle(&mut self, cx: &mut Context) {
        if self.group.fate != Fate::Lives || !self.is_active() {
            return;
        }
        if self.doubt.is_some() && self.group.log().last() >= self.group.recovery_point {
            // The notes that say so reach the disk no sooner than the entries.
            (self.doubt, self.group.recovery_point) = (None, Stamp::default());
            cx.identity.end_doubt(self.group.volume);
        }
        if self.target.as_ref().is_some_and(|target| !target.still_leads(&self.group)) {
            self.step_down(cx);
            self.election.be_patient(cx, &self.group);
        }
        if self.target.is_none() && self.group.leads() {
            self.step_up(cx);
        }
        let Self { group, election, target, .. } = self;
        if let Some(target) = target {
            target.settle(cx, group);
        } else {
            group.apply_up_to(cx, Index::MAX);
            group.send_messages(cx);
            group.trim_log();
            election.plan(cx, group);
        }
    }

    fn step_up(&mut self, cx: &mut Context) {
        let (volume, epoch) = (self.group.volume, self.group.epoch());
        let cause = self.election.win(cx, &mut self.group);
        cx.note_takeover(Takeover { volume, epoch, cause });
        self.target = Some(Box::new(Target::new(cx, &mut self.group)));
    }

    fn step_down(&mut self, cx: &mut Context) {
        if let Some(target) = self.target.take() {
            let successor = self.election.target(cx, &self.group).map(|target| target.shard);
            target.resign(cx, &self.group, successor);
            self.election.note_activity(cx.now);
        }
    }

    /// The owner has been acknowledged a write that this target lacks, so some disk has gone back
    /// in time unnoticed by its witnesses. To serve on would be to serve stale data.
    fn halt(&mut self, cx: &mut Context, caller: Caller, seen: Stamp) {
        tracing::error!(
            volume = %self.group.volume, ?seen,
            "the owner has seen an entry that this target lacks; stopping",
        );
        cx.stats.halts += 1;
        self.halted = true;
        // The volume can't go on without those writes after all, so whoever has them may say so.
        cx.identity.set_trusted(false);
        std::mem::take(&mut self.repair).retire(cx);
        self.step_down(cx);
        self.group.route(cx, caller, None);
    }
}

/// A request that the target would refuse at sight may be too long for a frame once it is wrapped,
/// and would then cost two shards their connection.
fn may_relay(caller: Caller, request: &Request) -> bool {
    request.relay && caller.via.is_none() && check(caller.party, &request.op).is_ok()
}
