//! What the controller does, step by step. It may die at any `await`, and each script is then run
//! again from its start.

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use baton_plan::handoff::{self, Handoff, Next};
use baton_plan::witness::spare_witnesses;
use baton_proto::admin::{Command, DELETED, Deletion};
use baton_proto::planted::Bug;
use baton_proto::{
    Answer, Generation, Grant, Op, Outcome, Party, Placement, Record, ShardId, State, VolumeId,
};
use futures_util::future::{Either, join_all, select};

use super::Desk;
use super::calls::{Call, Response};
use super::catalog::{Catalog, End, Move, Plan, Volume};
use super::snapshots::Source;
use crate::check::{Verdict, require};
use crate::dice::ms;

pub const POLL: Duration = ms(100);

#[derive(Clone)]
pub struct Script(pub Rc<RefCell<Desk>>);

impl Script {
    pub async fn create(self, id: VolumeId) -> Verdict {
        let state = loop {
            if let Some(state) = self.founding(id) {
                break state;
            }
            self.sleep(ms(5)).await;
        };
        let source = self.catalog().volumes[&id].source.clone();
        let unfilled = source.map(|source| source.unfilled).unwrap_or_default();
        let mut silent: Vec<_> = state.members.iter().rev().map(|member| member.shard).collect();
        while silent.len() > 1 {
            for shard in std::mem::take(&mut silent) {
                let create = Command::Create {
                    volume: id,
                    state: Box::new(state.clone()),
                    unfilled: unfilled.clone(),
                    footprint_bytes: Default::default(),
                };
                if !self.call_briefly(Call::Tell(Party::Shard(shard), create)).await {
                    silent.push(shard);
                }
            }
        }
        self.catalog().volumes.entry(id).and_modify(|volume| volume.is_created = true);
        Ok(())
    }

    pub async fn begin(self, vm: usize, Move { to, plan, .. }: Move) -> Verdict {
        let (volumes, home) = self.vm(vm);
        while !volumes.iter().all(|id| self.catalog().volumes[id].is_created) {
            self.sleep(ms(5)).await;
        }
        if let (Plan::Attach | Plan::Revert { .. }, Some(home)) = (plan, home) {
            self.commit(&volumes, Record::Withdraw(home.generation)).await;
            self.commit(&volumes, Record::Release(home.generation)).await;
        }
        if let Plan::Revert { volume, snapshot, may_rewind } = plan {
            self.revert(volume, snapshot, Generation(to.generation.0 - 1), may_rewind).await;
        }
        let handoff = Handoff { to, is_held: matches!((plan, home), (Plan::Held(_), Some(_))) };
        let disks = Vec::from_iter(volumes.iter().filter_map(|&it| Some((it, home?.generation))));
        if !disks.is_empty() && matches!(plan, Plan::Migrate { .. } | Plan::Held(_)) {
            let lock = handoff.lock_lead(baton_proto::ClaimKey(to.generation.0));
            if let Some(lock) = handoff.lock_others(self.commit(&volumes[..1], lock).await[0]) {
                self.commit(&volumes[1..], lock).await;
            }
        }
        let offer = |position| handoff.offer(&disks, position, None);
        let is_fenced = self.commit_each(&volumes, offer).await.contains(&Outcome::Fenced);
        if is_fenced && matches!(plan, Plan::Held(None)) {
            return Ok(());
        }
        if is_fenced || matches!(plan, Plan::Held(Some(End::Abort))) {
            return self.settle(vm, handoff, handoff.abort()).await;
        }
        if let Plan::Migrate { .. } | Plan::Held(None) = plan {
            if let Some(moving) = self.catalog().current(vm, to) {
                moving.is_exported = true;
            }
            self.export(vm, to, false).await;
        }
        match plan {
            Plan::Migrate { finish_after, .. } => self.sleep(finish_after).await,
            Plan::Held(None) => return Ok(()),
            _ => {}
        }
        self.settle(vm, handoff, handoff.switch()).await
    }

    pub async fn abort(self, vm: usize, to: Grant, after: Duration) -> Verdict {
        self.sleep(after).await;
        let handoff = Handoff { to, is_held: false };
        self.settle(vm, handoff, handoff.abort()).await
    }

    /// Tries to end the move by `record`. The lead volume picks the winner, and the rest follow.
    async fn settle(self, vm: usize, handoff: Handoff, mut record: Record) -> Verdict {
        let ((volumes, home), to) = (self.vm(vm), handoff.to);
        if volumes.is_empty() {
            return Ok(());
        }
        let verdict = loop {
            match handoff.after(&record, self.commit(&volumes[..1], record.clone()).await[0]) {
                Next::Decided(verdict) => break verdict,
                _ if !self.is_current(vm, to) => return Ok(()),
                Next::Commit(next) => record = next,
                Next::Retry => self.sleep(POLL).await,
            }
        };
        let is_switched = verdict == handoff::Verdict::Switched;
        let earlier = self.catalog().current(vm, to).map(|m| m.is_switched.replace(is_switched));
        let Some(earlier) = earlier else { return Ok(()) };
        require!(SafeAbort, earlier != Some(!is_switched), "{to:?} both switched and aborted");

        if is_switched {
            let mut claims = self.commit(&volumes[1..], handoff.follow(verdict)).await;
            if claims.contains(&Outcome::Locked) {
                claims = self.commit(&volumes[1..], Record::Switch(to)).await;
            }
            let is_torn = claims.contains(&Outcome::Fenced) && self.is_current(vm, to);
            require!(WholeVms, !is_torn, "{to:?} won the lead volume, and then got {claims:?}");
            if let Some(home) = home {
                self.commit(&volumes, Record::Release(home.generation)).await;
            }
        } else {
            self.0.borrow_mut().aborted.push(to.generation);
            if Bug::AbortSwitchesOneDisk.is_planted() && volumes.len() > 1 {
                self.commit(&volumes[1..2], Record::Switch(to)).await;
            }
            self.commit(&volumes[1..], handoff.follow(verdict)).await;
        }
        if !self.is_current(vm, to) {
            return Ok(());
        }
        let (stays, ends) = if is_switched { (Some(to), home) } else { (home, Some(to)) };
        (self.catalog().vms[vm].home, self.catalog().vms[vm].moving) = (stays, None);
        self.catalog().ended.extend(ends);
        self.clone().refresh(vm).await?;
        self.unexport_ended().await
    }

    /// Tells a VM's hosts where its volumes are now.
    pub async fn refresh(self, vm: usize) -> Verdict {
        if let (_, Some(home)) = self.vm(vm) {
            self.export(vm, home, true).await;
        }
        let moving = self.catalog().vms[vm].moving.filter(|moving| moving.is_exported);
        if let Some(Move { to, .. }) = moving {
            self.export(vm, to, false).await;
        }
        Ok(())
    }

    /// Tells the volume's target of its placement, and its hosts too, without waiting for those.
    pub async fn send_placement(&self, id: VolumeId, placement: Placement) {
        {
            let Desk { catalog, calls, .. } = &mut *self.0.borrow_mut();
            let vm = catalog.vm_of(id);
            let home = catalog.vms[vm].home.map(|home| (home, true));
            let moving = catalog.vms[vm].moving.filter(|moving| moving.is_exported);
            for (grant, claimed) in home.into_iter().chain(moving.map(|it| (it.to, false))) {
                let export = Box::new(catalog.export(vm, grant, claimed));
                calls.make(Call::Tell(Party::Host(grant.host), Command::Export(export)));
            }
        }
        self.commit(&[id], Record::Place(placement)).await;
    }

    pub async fn unexport_ended(self) -> Verdict {
        // Meanwhile, the guest there is a zombie.
        let delay = self.0.borrow_mut().dice.span(ms(1), ms(1000));
        self.sleep(delay).await;
        let ended = self.catalog().ended.clone();
        for Grant { generation, host } in ended {
            self.call(Call::Tell(Party::Host(host), Command::Unexport { generation })).await;
            let catalog = &mut *self.catalog();
            catalog.closed.extend(catalog.ended.extract_if(.., |it| it.generation == generation));
        }
        Ok(())
    }

    /// Erases the shard's replica as soon as the target's description allows.
    pub async fn remove_leftover(self, id: VolumeId, shard: ShardId) -> Verdict {
        let placement = self.catalog().volumes[&id].placement.clone();
        let salvages = loop {
            match self.call(Call::Ask(id, Op::Describe)).await {
                Response::Answer(Answer::Description(it)) if it.has_come_to(&placement) => {
                    break it.state.salvages();
                }
                _ => self.sleep(POLL).await,
            }
        };
        let remove = Command::Remove { volume: id, salvages, as_of: placement.version };
        self.just(Call::Tell(Party::Shard(shard), remove)).await
    }

    /// Tells the replicas of a new size, and then the hosts of that and of new limits.
    pub async fn change(self, id: VolumeId) -> Verdict {
        let sizes = self.catalog().volumes.get(&id).map(|v| (v.size_blocks, v.wanted_blocks));
        let Some((size_blocks, blocks)) = sizes else { return Ok(()) };
        let vm = self.catalog().vm_of(id);
        if size_blocks < blocks {
            let overhang = self.catalog().overhang;
            self.commit(&[id], Record::Grow { blocks, overhang }).await;
            let grow = |volume: &mut Volume| volume.size_blocks = volume.size_blocks.max(blocks);
            self.catalog().volumes.entry(id).and_modify(grow);
        }
        self.refresh(vm).await
    }

    /// The guest is still there when its volumes go, as that of a host that doesn't answer is.
    pub async fn delete(self, vm: usize) -> Verdict {
        let (volumes, Some(home)) = self.vm(vm) else { return Ok(()) };
        self.commit(&volumes, Record::Withdraw(home.generation)).await;
        self.commit(&volumes, Record::Release(home.generation)).await;
        if !Bug::DeletionNotLogged.is_planted() {
            self.commit(&volumes, Record::Label(baton_proto::Label::Deleted.into())).await;
            join_all(volumes.iter().map(|&id| self.note_elsewhere(id))).await;
        }
        let pin_of = |id| Some(self.catalog().volumes.get(id)?.source.as_ref()?.pin);
        let pins = Vec::from_iter(volumes.iter().filter_map(pin_of));
        self.clone().erase(vm).await?;
        for pin in pins {
            self.clone().unpin(pin).await?;
        }
        Ok(())
    }

    async fn note_elsewhere(&self, id: VolumeId) {
        let Some(placed) = self.catalog().volumes.get(&id).map(|it| it.placement.shards) else {
            return;
        };
        if Bug::DeletionNotWitnessed.is_planted() {
            return;
        }
        let shards =
            Vec::from_iter(self.catalog().disks.keys().copied().filter(|it| it.index == 0));
        let note =
            |it| self.call_briefly(Call::Tell(Party::Shard(it), Deletion::Name(id).command(0)));
        join_all(spare_witnesses(id, &placed, shards.into_iter()).map(note)).await;
    }

    pub async fn erase(self, vm: usize) -> Verdict {
        for id in self.vm(vm).0 {
            let Desk { catalog, calls, .. } = &mut *self.0.borrow_mut();
            let Some(volume) = catalog.volumes.remove(&id) else { continue };
            (catalog.vms[vm].volumes, catalog.vms[vm].home) = (Vec::new(), None);
            catalog.ended.append(&mut catalog.vms[vm].grants);
            catalog.deleted.push(id);
            calls.give_up_on(id);
            for shard in volume.placement.shards {
                calls.make(Call::Tell(
                    Party::Shard(shard),
                    Command::Remove { volume: id, salvages: 0, as_of: DELETED },
                ));
            }
        }
        self.unexport_ended().await
    }

    pub async fn just(self, call: Call) -> Verdict {
        self.call(call).await;
        Ok(())
    }

    fn founding(&self, id: VolumeId) -> Option<State> {
        let layout = self.0.borrow().layout;
        let Catalog { volumes, disks, boots, founded_in, overhang, .. } = &mut *self.catalog();
        let volume = volumes.get_mut(&id)?;
        let [a, b, c] = volume
            .placement
            .shards
            .map(|shard| Some((shard, layout.rack_id(shard), *disks.get(&shard)?)));
        let mut state = State::new(volume.size_blocks, [a?, b?, c?]);
        state.overhang = *overhang;
        let latest = volume.placement.shards.map(|shard| boots[&shard]);
        state.founded_in = *founded_in.entry(id).or_insert(latest);
        if let Some(Source { volume, snapshot, index, placement, base, .. }) = volume.source.clone()
        {
            state = state.cloned_from(volume, snapshot, index, placement).sharing(base);
        }
        Some(volume.founding.get_or_insert(state).clone())
    }

    async fn export(&self, vm: usize, grant: Grant, claimed: bool) {
        let export = Box::new(self.catalog().export(vm, grant, claimed));
        self.call(Call::Tell(Party::Host(grant.host), Command::Export(export))).await;
    }

    /// Commits the record on each of the volumes, all at once.
    pub async fn commit(&self, volumes: &[VolumeId], record: Record) -> Vec<Outcome> {
        self.commit_each(volumes, |_| record.clone()).await
    }

    async fn commit_each(
        &self,
        volumes: &[VolumeId],
        record: impl Fn(usize) -> Record,
    ) -> Vec<Outcome> {
        let ask = |(at, &id)| self.0.borrow_mut().calls.make(Call::Ask(id, Op::Commit(record(at))));
        let mut outcomes = Vec::new();
        for tag in volumes.iter().enumerate().map(ask).collect::<Vec<_>>() {
            match self.response(tag).await {
                Response::Answer(Answer::Committed { outcome, .. }) => outcomes.push(outcome),
                other => panic!("a record for {volumes:?} was answered with {other:?}"),
            }
        }
        outcomes
    }

    pub async fn call(&self, call: Call) -> Response {
        let tag = self.0.borrow_mut().calls.make(call);
        self.response(tag).await
    }

    /// Returns whether it was answered in time.
    async fn call_briefly(&self, call: Call) -> bool {
        self.call_within(call, POLL).await.is_some()
    }

    pub async fn call_within(&self, call: Call, limit: Duration) -> Option<Response> {
        let tag = self.0.borrow_mut().calls.make(call);
        let (answer, timeout) = (pin!(self.response(tag)), pin!(self.sleep(limit)));
        let first = select(answer, timeout).await;
        self.0.borrow_mut().calls.cancel(tag);
        if let Either::Left((response, _)) = first { Some(response) } else { None }
    }

    async fn response(&self, tag: u64) -> Response {
        poll_fn(|_| self.0.borrow_mut().calls.take_response(tag).map_or(Poll::Pending, Poll::Ready))
            .await
    }

    pub async fn sleep(&self, span: Duration) {
        let until = self.0.borrow().now + span;
        self.0.borrow_mut().alarms.insert(until);
        self.until(|| self.0.borrow().now >= until).await;
    }

    pub async fn until(&self, is_so: impl Fn() -> bool) {
        poll_fn(|_| if is_so() { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    fn is_current(&self, vm: usize, to: Grant) -> bool {
        self.catalog().current(vm, to).is_some()
    }

    fn vm(&self, vm: usize) -> (Vec<VolumeId>, Option<Grant>) {
        let vm = &self.catalog().vms[vm];
        (vm.volumes.clone(), vm.home)
    }

    pub fn catalog(&self) -> RefMut<'_, Catalog> {
        RefMut::map(self.0.borrow_mut(), |desk| &mut desk.catalog)
    }
}
