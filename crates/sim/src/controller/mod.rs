//! A stand-in for the controllers. It makes the same calls as they do, but it also dies at any step,
//! and repeats old calls long after their time. Where replicas and targets go, `baton-plan` decides,
//! unless a scenario or the swarm overrules it with any placement that is well formed.

mod calls;
mod catalog;
mod scripts;
mod upkeep;

use std::cell::{Ref, RefCell};
use std::collections::BTreeSet;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use baton_plan::salvage;
use baton_proto::admin::{AdminMessage, Command, Limits, Report};
use baton_proto::limits::REPLICAS;
use baton_proto::{
    ControlId, Generation, Grant, HostId, Link, Message, NodeId, Op, Party, Placement, ShardId,
    Time, VolumeId,
};

use self::calls::{Call, Calls, Response};
pub use self::catalog::{Catalog, Plan, Volume};
use self::catalog::{Move, Vm};
use self::scripts::Script;
use self::upkeep::Overview;
pub use self::upkeep::Upkeep;
use crate::check::Verdict;
use crate::dice::Dice;
use crate::layout::Layout;

pub const CONTROL: Party = Party::Control(ControlId(0));

/// What the scripts share.
pub struct Desk {
    now: Time,
    dice: Dice,
    layout: Layout,
    catalog: Catalog,
    calls: Calls,
    overview: Overview,
    alarms: BTreeSet<Time>,
    /// Moves that have been declared aborted since the last turn.
    aborted: Vec<Generation>,
}

impl Desk {
    fn placement(&self, version: u64, shards: [ShardId; REPLICAS]) -> Placement {
        Placement { version, shards, racks: shards.map(|shard| self.layout.rack_id(shard)) }
    }
}

pub struct Controller {
    desk: Rc<RefCell<Desk>>,
    scripts: Vec<Pin<Box<dyn Future<Output = Verdict>>>>,
    sent: Vec<(Party, Message)>,
}

impl Controller {
    pub fn new(dice: Dice, layout: Layout) -> Self {
        let shards = layout.shard_pids().map(|pid| layout.shard_of(pid)).collect();
        let desk = Desk {
            now: Time(0),
            dice,
            layout,
            catalog: Catalog::default(),
            calls: Calls::new(shards),
            overview: Overview::new(Time(0)),
            alarms: BTreeSet::new(),
            aborted: Vec::new(),
        };
        Self { desk: Rc::new(RefCell::new(desk)), scripts: Vec::new(), sent: Vec::new() }
    }

    pub fn catalog(&self) -> Ref<'_, Catalog> {
        Ref::map(self.desk.borrow(), |desk| &desk.catalog)
    }

    /// Adds a VM with a volume on each of these sets of shards.
    pub fn add_vm(&mut self, size_blocks: u64, placements: &[[ShardId; REPLICAS]]) {
        let mut volumes = Vec::new();
        for &shards in placements {
            let id = VolumeId(self.catalog().volumes.len() as u64 + 1);
            let placement = self.desk.borrow().placement(0, shards);
            let volume = Volume {
                size_blocks,
                wanted_blocks: size_blocks,
                limits: Limits::default(),
                placement,
                founding: None,
                is_created: false,
                moving: None,
                salvages: 0,
            };
            self.desk.borrow_mut().catalog.volumes.insert(id, volume);
            self.run(|script| script.create(id));
            volumes.push(id);
        }
        let vm = Vm { volumes, home: None, moving: None, grants: Vec::new(), is_doomed: false };
        self.desk.borrow_mut().catalog.vms.push(vm);
    }

    /// Begins a move, unless the VM has one under way.
    pub fn begin(&mut self, vm: usize, host: HostId, plan: Plan) {
        let mut desk = self.desk.borrow_mut();
        let catalog = &mut desk.catalog;
        if catalog.vms[vm].moving.is_none() && !catalog.vms[vm].is_doomed {
            catalog.last_generation.0 += 1;
            let to = Grant { generation: catalog.last_generation, host };
            catalog.vms[vm].moving = Some(Move { to, plan, is_exported: false, is_switched: None });
            catalog.vms[vm].grants.push(to);
            drop(desk);
            self.resume_move(vm);
        }
    }

    pub fn place(&mut self, id: VolumeId, shards: [ShardId; REPLICAS]) {
        let placement =
            self.desk.borrow().placement(self.catalog().volumes[&id].placement.version + 1, shards);
        self.desk.borrow_mut().catalog.volumes.entry(id).and_modify(|volume| {
            let (moving, left) = (volume.moving.get_or_insert_default(), volume.placement.shards);
            moving.from.extend(left);
            moving.from.retain(|shard| !shards.contains(shard));
            moving.to.retain(|shard| shards.contains(shard));
            moving.to.extend(shards.iter().filter(|shard| !left.contains(shard)));
            volume.placement = placement;
        });
        self.run(|script| script.place(id));
    }

    /// Sets the planner to work, or with `None` lets it only finish the moves under way.
    pub fn keep_up(&mut self, now: Time, upkeep: Option<Upkeep>) {
        self.desk.borrow_mut().catalog.upkeep = upkeep;
        self.desk.borrow_mut().overview = Overview::new(now);
        self.resume_upkeep();
        let moves: Vec<_> = self.catalog().moves().collect();
        moves.into_iter().for_each(|(id, _)| self.run(|script| script.place(id)));
    }

    pub fn set_removing(&mut self, node: Option<NodeId>) {
        self.desk.borrow_mut().catalog.removing = node;
    }

    pub fn remove_leftover(&mut self, id: VolumeId, shard: ShardId) {
        self.run(|script| script.remove_leftover(id, shard));
    }

    pub fn salvage(
        &mut self,
        id: VolumeId,
        plan: &salvage::Plan,
        accept_part_built: bool,
        report_sent: Time,
    ) -> Result<(), salvage::Refusal> {
        let mut desk = self.desk.borrow_mut();
        let volume = desk.catalog.volumes.get_mut(&id).expect("the volume exists");
        let salvage =
            plan.order(accept_part_built, volume.salvages, volume.size_blocks, &volume.placement)?;
        volume.salvages = salvage.count;
        drop(desk);
        self.tell(plan.from.0, Command::Salvage { volume: id, report_sent, salvage });
        Ok(())
    }

    pub fn discard_redundant(&mut self, id: VolumeId, copies: Vec<salvage::Found>) {
        self.run(|script| script.discard_redundant(id, copies));
    }

    pub fn change(&mut self, id: VolumeId, change: impl FnOnce(&mut Volume)) {
        self.desk.borrow_mut().catalog.volumes.entry(id).and_modify(change);
        self.run(|script| script.change(id));
    }

    pub fn delete(&mut self, vm: usize) {
        if self.catalog().vms[vm].moving.is_none() {
            self.desk.borrow_mut().catalog.vms[vm].is_doomed = true;
            self.run(|script| script.delete(vm));
        }
    }

    pub fn ask(&mut self, volume: VolumeId, op: Op) {
        self.run(|script| script.just(Call::Ask(volume, op)));
    }

    pub fn tell(&mut self, shard: ShardId, command: Command) {
        self.run(|script| script.just(Call::Tell(Party::Shard(shard), command)));
    }

    pub fn repeat_an_old_call(&mut self) {
        let Desk { calls, dice, .. } = &mut *self.desk.borrow_mut();
        calls.repeat_an_old_one(dice);
    }

    /// Forgets all but the catalog, and takes up from there whatever is half done.
    pub fn restart(&mut self, now: Time) {
        self.scripts.clear();
        self.desk.borrow_mut().overview = Overview::new(now);
        self.resume_upkeep();
        self.desk.borrow_mut().calls.drop_all();
        let volumes = self
            .catalog()
            .volumes
            .iter()
            .map(|(&id, v)| (id, v.is_created, v.moving.is_some(), v.size_blocks < v.wanted_blocks))
            .collect::<Vec<_>>();
        for (id, is_created, is_moving, is_growing) in volumes {
            if !is_created {
                self.run(|script| script.create(id));
            }
            if is_moving {
                self.run(|script| script.place(id));
            }
            if is_growing {
                self.run(|script| script.change(id));
            }
        }
        let vms = self.catalog().vms.len();
        (0..vms).for_each(|vm| self.resume_move(vm));
        self.run(Script::unexport_ended);
    }

    /// A host that has been away may have missed a volume's move, or may export what is over.
    pub fn handle_link(&mut self, party: Party, link: Link) {
        if let (Party::Shard(shard), Link::Down) = (party, link) {
            self.desk.borrow_mut().overview.lose(shard);
        }
        let (Party::Host(host), Link::Up) = (party, link) else { return };
        let vms = self.catalog().vms.len();
        for vm in 0..vms {
            self.run(|script| script.refresh(vm));
        }
        let mut desk = self.desk.borrow_mut();
        let over: Vec<_> = desk.catalog.closed.extract_if(.., |it| it.host == host).collect();
        desk.catalog.ended.extend(&over);
        drop(desk);
        if !over.is_empty() {
            self.run(Script::unexport_ended);
        }
    }

    pub fn handle_message(&mut self, now: Time, from: Party, message: Message) {
        match (from, message) {
            (Party::Shard(shard), Message::Reply(reply)) => {
                self.desk.borrow_mut().calls.handle_reply(now, shard, reply);
            }
            (Party::Shard(shard), Message::Admin(AdminMessage::Report(report))) => {
                self.take_report(shard, &report);
                self.desk.borrow_mut().overview.take_report(now, shard, *report);
            }
            (_, Message::Admin(AdminMessage::Done { tag, .. })) => {
                self.desk.borrow_mut().calls.finish(tag, Response::Done);
            }
            _ => {}
        }
    }

    /// Runs each script as far as it can go. Returns the moves that it has declared aborted.
    pub fn turn(&mut self, now: Time) -> Verdict<Vec<Generation>> {
        self.desk.borrow_mut().now = now;
        self.desk.borrow_mut().alarms.retain(|&alarm| alarm > now);
        let mut context = Context::from_waker(Waker::noop());
        for mut script in std::mem::take(&mut self.scripts) {
            match script.as_mut().poll(&mut context) {
                Poll::Ready(verdict) => verdict?,
                Poll::Pending => self.scripts.push(script),
            }
        }
        let Desk { calls, catalog, dice, aborted, .. } = &mut *self.desk.borrow_mut();
        calls.dispatch(now, catalog, dice, &mut self.sent);
        Ok(std::mem::take(aborted))
    }

    pub fn take_sent(&mut self) -> Vec<(Party, Message)> {
        std::mem::take(&mut self.sent)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let desk = self.desk.borrow();
        desk.calls.next_send().into_iter().chain(desk.alarms.first().copied()).min()
    }

    fn take_report(&mut self, shard: ShardId, report: &Report) {
        let catalog = &mut self.desk.borrow_mut().catalog;
        let Report { boot, disk, mark, .. } = *report;
        catalog.disks.insert(shard, disk);
        let known = catalog.marks.get(&disk).copied();
        match mark {
            None => {
                let witness = AdminMessage::Witness { boot, disk, mark: known };
                self.sent.push((Party::Shard(shard), Message::Admin(witness)));
            }
            Some(new) if known.is_none_or(|old| old.height() < new.height()) => {
                catalog.marks.insert(disk, new);
            }
            Some(_) => {}
        }
    }

    fn resume_upkeep(&mut self) {
        if self.catalog().upkeep.is_some() {
            self.run(Script::keep_up);
            let volumes: Vec<_> = self.catalog().volumes.keys().copied().collect();
            volumes.into_iter().for_each(|id| self.run(|script| script.look_when_due(id)));
        }
    }

    fn resume_move(&mut self, vm: usize) {
        if self.catalog().vms[vm].is_doomed {
            self.run(|script| script.delete(vm));
        }
        let Some(moving) = self.catalog().vms[vm].moving else { return };
        self.run(|script| script.begin(vm, moving));
        if let Plan::Migrate { abort_after: Some(after), .. } = moving.plan {
            self.run(|script| script.abort(vm, moving.to, after));
        }
    }

    fn run<F: Future<Output = Verdict> + 'static>(&mut self, script: impl FnOnce(Script) -> F) {
        self.scripts.push(Box::pin(script(Script(self.desk.clone()))));
        self.desk.borrow_mut().alarms.insert(Time(0));
    }
}
