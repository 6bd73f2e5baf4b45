//! A stand-in for the controllers. It makes the same calls as they do, but it also dies at any step,
//! and repeats old calls long after their time. Where replicas and targets go, `baton-plan` decides,
//! unless a scenario or the swarm overrules it with any placement that is well formed.

mod calls;
mod catalog;
mod salvage;
mod scripts;
mod snapshots;
mod testimony;
mod upkeep;

use std::cell::{Ref, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use baton_proto::admin::{AdminMessage, Command, Done, Limits, Report};
use baton_proto::limits::REPLICAS;
use baton_proto::{
    ControlId, Generation, Grant, HostId, Link, Message, NodeId, Op, Party, Pin, Placement,
    ShardId, Snapshot, SnapshotId, Time, VolumeId,
};
use futures_util::future::LocalBoxFuture;

use self::calls::{Call, Calls, Response};
pub use self::catalog::{Catalog, End, Plan, Volume};
use self::catalog::{Move, Vm};
use self::scripts::Script;
pub use self::snapshots::{Finding, pieces};
use self::snapshots::{Row, Source, reader};
use self::upkeep::Overview;
pub use self::upkeep::Upkeep;
use crate::check::Verdict;
use crate::dice::Dice;
use crate::layout::Layout;
use crate::window::Window;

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
    findings: Vec<Finding>,
    /// Messages that have no answer, since the last turn.
    told: Vec<(Party, Message)>,
}

impl Desk {
    fn first_placement(&self, shards: [ShardId; REPLICAS]) -> Placement {
        Placement::new(0, shards, shards.map(|shard| self.layout.rack_id(shard)))
    }
}

pub struct Controller {
    desk: Rc<RefCell<Desk>>,
    scripts: Vec<LocalBoxFuture<'static, Verdict>>,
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
            findings: Vec::new(),
            told: Vec::new(),
        };
        Self { desk: Rc::new(RefCell::new(desk)), scripts: Vec::new(), sent: Vec::new() }
    }

    pub fn catalog(&self) -> Ref<'_, Catalog> {
        Ref::map(self.desk.borrow(), |desk| &desk.catalog)
    }

    /// Before any volume is founded.
    pub fn set_overhang(&mut self, overhang: baton_proto::Overhang) {
        self.desk.borrow_mut().catalog.overhang = overhang;
    }

    /// Adds a VM with a volume on each of these sets of shards.
    pub fn add_vm(&mut self, size_blocks: u64, placements: &[[ShardId; REPLICAS]]) {
        self.desk.borrow_mut().catalog.window = Window::for_size(size_blocks);
        let mut volumes = Vec::new();
        for &shards in placements {
            let id = VolumeId(self.catalog().volumes.len() as u64 + 1);
            self.add_volume(id, size_blocks, shards, None);
            volumes.push(id);
        }
        self.desk.borrow_mut().catalog.vms.push(Vm::new(volumes));
    }

    fn add_volume(
        &mut self,
        id: VolumeId,
        size_blocks: u64,
        shards: [ShardId; REPLICAS],
        source: Option<Source>,
    ) {
        let placement = self.desk.borrow().first_placement(shards);
        let volume = Volume {
            size_blocks,
            wanted_blocks: size_blocks,
            limits: Limits::default(),
            placement,
            founding: None,
            is_created: false,
            moving: None,
            source,
        };
        self.desk.borrow_mut().catalog.volumes.insert(id, volume);
        self.run(|script| script.create(id));
    }

    /// Begins a move, unless the VM has one under way.
    pub fn begin(&mut self, vm: usize, host: HostId, plan: Plan) {
        let mut desk = self.desk.borrow_mut();
        let catalog = &mut desk.catalog;
        if catalog.vms[vm].moving.is_none() && !catalog.vms[vm].is_doomed {
            catalog.last_generation.0 += u64::from(matches!(plan, Plan::Revert { .. }));
            let to = Grant { generation: catalog.next_generation(), host };
            catalog.vms[vm].moving = Some(Move { to, plan, is_exported: false, is_switched: None });
            catalog.vms[vm].grants.push(to);
            drop(desk);
            self.resume_move(vm);
        }
    }

    pub fn end_held(&mut self, vm: usize, end: End) {
        let mut desk = self.desk.borrow_mut();
        desk.catalog.vms[vm].moving.as_mut().expect("it has had no end").plan =
            Plan::Held(Some(end));
        drop(desk);
        self.resume_move(vm);
    }

    pub fn place(&mut self, id: VolumeId, shards: [ShardId; REPLICAS]) {
        let domains = self.desk.borrow().layout.domains();
        self.desk.borrow_mut().catalog.volumes.entry(id).and_modify(|volume| {
            let (moving, left) = (volume.moving.get_or_insert_default(), volume.placement.shards);
            moving.from.extend(left);
            moving.from.retain(|shard| !shards.contains(shard));
            moving.to.retain(|shard| shards.contains(shard));
            moving.to.extend(shards.iter().filter(|shard| !left.contains(shard)));
            volume.placement =
                domains.placement(volume.placement.version + 1, shards, &moving.from);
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

    pub fn excuse_refusals(&mut self, span: std::ops::Range<Time>) {
        self.desk.borrow_mut().catalog.snapshots.unreadable.push(span);
    }

    pub fn change(&mut self, id: VolumeId, change: impl FnOnce(&mut Volume)) {
        self.desk.borrow_mut().catalog.volumes.entry(id).and_modify(change);
        self.run(|script| script.change(id));
    }

    pub fn delete(&mut self, vm: usize) {
        let Vm { volumes, moving, .. } = self.catalog().vms[vm].clone();
        if moving.is_none() && !volumes.iter().any(|it| self.catalog().snapshots.is_busy(*it)) {
            let is_its = |row: &Row| volumes.contains(&row.volumes[0]);
            self.desk.borrow_mut().catalog.snapshots.rows.retain(|_, row| !is_its(row));
            self.desk.borrow_mut().catalog.vms[vm].is_doomed = true;
            self.run(|script| script.delete(vm));
        }
    }

    pub fn abandon(&mut self, vm: usize) {
        let volumes = self.catalog().vms[vm].volumes.clone();
        let mut desk = self.desk.borrow_mut();
        desk.catalog.snapshots.rows.retain(|_, row| !volumes.contains(&row.volumes[0]));
        desk.catalog.snapshots.pins.retain(|_, volume| !volumes.contains(volume));
        desk.catalog.vms[vm].is_doomed = true;
        let pin = |id| Some(desk.catalog.volumes[id].source.as_ref()?.pin);
        let pins = Vec::from_iter(volumes.iter().filter_map(pin));
        drop(desk);
        pins.into_iter().for_each(|pin| self.run(|script| script.unpin(pin)));
        self.run(|script| script.erase(vm));
    }

    pub fn take_snapshot(&mut self, volume: VolumeId, is_whole_vm: bool) {
        let mut desk = self.desk.borrow_mut();
        let catalog = &mut desk.catalog;
        let vm = &catalog.vms[catalog.vm_of(volume)];
        if !vm.is_doomed {
            let volumes = if is_whole_vm { vm.volumes.clone() } else { vec![volume] };
            let id = SnapshotId(catalog.next_generation().0);
            catalog.snapshots.rows.insert(id, Row { volumes, taken: Vec::new() });
            drop(desk);
            self.run(|script| script.take_snapshot(id));
        }
    }

    pub fn delete_snapshot(&mut self, id: SnapshotId) {
        let mut desk = self.desk.borrow_mut();
        let taken =
            desk.catalog.snapshots.rows.get_mut(&id).map(|it| std::mem::take(&mut it.taken));
        drop(desk);
        if taken.is_some_and(|taken| !taken.is_empty()) {
            self.run(|script| script.delete_snapshot(id));
        }
    }

    pub fn read_snapshot(
        &mut self,
        volume: VolumeId,
        snapshot: Snapshot,
        since: Option<SnapshotId>,
    ) {
        let first_host = HostId(self.desk.borrow().layout.shard_pids().end as u64);
        let pin = Pin { since, ..self.new_pin(volume, snapshot.id, Some(first_host)) };
        self.run(|script| script.read_snapshot(volume, snapshot, pin));
    }

    pub fn copy_clones_in_full(&mut self, in_full: bool) {
        self.desk.borrow_mut().catalog.snapshots.copies_in_full = in_full;
    }

    pub fn pin_for_clone(&mut self, volume: VolumeId, snapshot: Snapshot) {
        let pin = self.new_pin(volume, snapshot.id, None);
        self.run(|script| script.pin_for_clone(volume, snapshot, pin));
    }

    /// Adds a VM for one of the clones that have their pins. It is as large as a volume can be.
    pub fn found_clone(&mut self, shards: [ShardId; REPLICAS]) -> Option<Source> {
        let source = self.desk.borrow_mut().catalog.snapshots.unfounded.pop()?;
        let size_blocks = self.catalog().window.end_block().max(source.size_blocks);
        self.add_volume(source.clone, size_blocks, shards, Some(source.clone()));
        self.desk.borrow_mut().catalog.vms.push(Vm::new(vec![source.clone]));
        self.run(|script| script.tend_clone(source.clone()));
        if self.catalog().upkeep.is_some() {
            self.run(|script| script.look_when_due(source.clone));
        }
        Some(source)
    }

    pub fn abandon_unfounded_clones(&mut self) {
        let last = self.catalog().last_generation;
        self.desk.borrow_mut().catalog.snapshots.abandoned = last;
        let unfounded = std::mem::take(&mut self.desk.borrow_mut().catalog.snapshots.unfounded);
        unfounded.into_iter().for_each(|source| self.run(|script| script.unpin(source.pin)));
    }

    pub fn take_findings(&mut self) -> Vec<Finding> {
        std::mem::take(&mut self.desk.borrow_mut().findings)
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

    pub fn adopt(&mut self, rebuilt: &baton_plan::rebuild::Contents) {
        self.desk.borrow_mut().catalog.adopt(rebuilt);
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
        self.resume_snapshots();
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
            (_, Message::Admin(AdminMessage::Done { tag, result })) => {
                let response = match result {
                    Ok(Done::Extents(it)) => Response::Answer(baton_proto::Answer::Extents(it)),
                    Ok(Done::Copies(it)) => Response::Copies(it),
                    _ => Response::Done,
                };
                self.desk.borrow_mut().calls.finish(tag, response);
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
        let Desk { calls, catalog, dice, aborted, told, .. } = &mut *self.desk.borrow_mut();
        self.sent.append(told);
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
        for &volume in &report.unwitnessed.first {
            self.run(|script| script.testify(shard, report.clone(), volume));
        }
        let catalog = &mut self.desk.borrow_mut().catalog;
        let Report { boot, disk, mark, .. } = *report;
        catalog.disks.insert(shard, disk);
        catalog.boots.insert(shard, boot);
        let known = catalog.marks.get(&disk).copied();
        if mark.is_none() {
            let witness = AdminMessage::witness(report, known, Vec::new());
            self.sent.push((Party::Shard(shard), Message::Admin(witness)));
        }
        if let Some(new) = mark.filter(|new| known.is_none_or(|old| old.height() < new.height())) {
            catalog.marks.insert(disk, new);
        }
    }

    fn new_pin(&mut self, volume: VolumeId, snapshot: SnapshotId, host: Option<HostId>) -> Pin {
        let catalog = &mut self.desk.borrow_mut().catalog;
        let generation = catalog.next_generation();
        catalog.snapshots.pins.insert(generation, volume);
        Pin { generation, snapshot, since: None, reader: reader(generation, host) }
    }

    /// A snapshot that is not known to be whole goes, and so does every pin but a clone's.
    fn resume_snapshots(&mut self) {
        self.desk.borrow_mut().catalog.snapshots.unfounded.clear();
        let catalog = self.catalog();
        let doomed = catalog.snapshots.rows.iter().filter(|(_, row)| row.taken.is_empty());
        let doomed: Vec<_> = doomed.map(|(id, _)| *id).collect();
        let source_of = |pin| {
            catalog.volumes.values().flat_map(|it| it.source.clone()).find(|it| it.pin == pin)
        };
        let pins: Vec<_> =
            catalog.snapshots.pins.keys().map(|&pin| (pin, source_of(pin))).collect();
        drop(catalog);
        doomed.into_iter().for_each(|id| self.run(|script| script.delete_snapshot(id)));
        for (pin, source) in pins {
            match source {
                Some(source) => self.run(|script| script.tend_clone(source)),
                None => self.run(|script| script.unpin(pin)),
            }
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
