//! Snapshots, clones and reverts: what an operator can do, and what is demanded of them in the end.

use baton_core::store::prelude::*;
use baton_proto::fetch::{Fetch, Step, View};
use baton_proto::limits::REPLICAS;
use baton_proto::peer::PeerMessage;
use baton_proto::{Message, Snapshot, SnapshotId, VolumeId};

use super::finish::REPAIR;
use super::{Fault, World};
use crate::check::{Author, Fate, Operation, Reading, Verdict, require};
use crate::controller::{Finding, Plan, pieces};
use crate::network::Pid;

impl World {
    /// Each volume of each whole snapshot, oldest first.
    pub fn snapshots(&self) -> Vec<(VolumeId, Snapshot)> {
        self.controller.catalog().snapshots.taken()
    }

    /// Those that are not being deleted.
    pub fn lasting_volumes(&self) -> Vec<VolumeId> {
        let vms = &self.controller.catalog().vms;
        vms.iter().filter(|vm| !vm.is_doomed).flat_map(|vm| vm.volumes.clone()).collect()
    }

    /// Whether the checks know what it holds, as they must for a clone or a revert.
    pub fn has_read(&self, volume: VolumeId, snapshot: SnapshotId) -> bool {
        self.logbook.history.has_read(snapshot, volume)
    }

    /// Whether every call about snapshots is over, and every clone is filled.
    pub fn are_snapshots_settled(&self) -> bool {
        self.volumes().into_iter().all(|it| !self.controller.catalog().snapshots.is_busy(it))
    }

    /// Of one volume, or of all that its VM has.
    pub fn take_snapshot(&mut self, volume: VolumeId, is_whole_vm: bool) {
        self.trace.note(self.now, format_args!("ACT snapshot {volume}, whole VM: {is_whole_vm}"));
        self.logbook.had_snapshots = true;
        self.controller.take_snapshot(volume, is_whole_vm);
        self.wake_all();
    }

    pub fn delete_snapshot(&mut self, id: SnapshotId) {
        self.trace.note(self.now, format_args!("ACT delete {id}"));
        self.controller.delete_snapshot(id);
        self.wake_all();
    }

    pub fn read_snapshot(
        &mut self,
        volume: VolumeId,
        snapshot: Snapshot,
        since: Option<SnapshotId>,
    ) {
        self.trace.note(self.now, format_args!("ACT read {volume} {snapshot:?} since {since:?}"));
        self.controller.read_snapshot(volume, snapshot, since);
        self.wake_all();
    }

    /// The first half of making a clone. [`found_clone`](Self::found_clone) is the second.
    pub fn pin_for_clone(&mut self, volume: VolumeId, snapshot: Snapshot) {
        assert!(self.has_read(volume, snapshot.id));
        self.trace.note(self.now, format_args!("ACT pin {volume} {snapshot:?} for a clone"));
        self.controller.pin_for_clone(volume, snapshot);
        self.wake_all();
    }

    /// Gives a clone that has its pin to a new VM, unless a founder's disk may not be the one that
    /// the catalog names. The real controller then starts again with others.
    pub fn found_clone(&mut self, shards: [Pid; REPLICAS], host: Pid) -> Option<VolumeId> {
        let catalog = self.controller.catalog();
        let is_known = |pid| {
            let disk = catalog.disks.get(&self.layout.shard_of(pid)).copied();
            disk.is_some() && disk == self.shard(pid).map(|shard| shard.report().disk)
        };
        let may_found = shards.into_iter().all(is_known) && self.has_recovered();
        drop(catalog);
        may_found.then(|| self.found_on(shards, host))?
    }

    /// The same, whatever state the cluster is in.
    pub fn found_on(&mut self, shards: [Pid; REPLICAS], host: Pid) -> Option<VolumeId> {
        let shards = shards.map(|pid| self.layout.shard_of(pid));
        let source = self.controller.found_clone(shards)?;
        let (clone, id) = (source.clone, source.snapshot);
        self.trace.note(self.now, format_args!("ACT found {clone} on {shards:?}, from {id}"));
        let sectors = self.sectors_to_judge(source.size_blocks);
        self.logbook.history.add_clone(clone, sectors, id, source.volume);
        self.own_work.clones += 1;
        self.begin(self.vm_of(clone), host, Plan::Attach);
        Some(clone)
    }

    /// By copying, as to any snapshot but the newest. Detaches the volume's VM for it, and attaches it again.
    pub fn revert(&mut self, volume: VolumeId, snapshot: SnapshotId, host: Pid) {
        self.begin_revert(volume, snapshot, host, false);
    }

    /// The same, but by a rewind if that is possible, as a controller does from version 21.
    pub fn rewind(&mut self, volume: VolumeId, snapshot: SnapshotId, host: Pid) {
        self.begin_revert(volume, snapshot, host, true);
    }

    fn begin_revert(
        &mut self,
        volume: VolumeId,
        snapshot: SnapshotId,
        host: Pid,
        may_rewind: bool,
    ) {
        assert!(self.has_read(volume, snapshot));
        self.begin(self.vm_of(volume), host, Plan::Revert { volume, snapshot, may_rewind });
    }

    pub(super) fn is_withheld(&self, from: Pid, message: &Message) -> bool {
        let Message::Peer(PeerMessage::Fetch(fetch)) = message else { return false };
        let Fetch { volume, view: View::Origin(..), step: Step::Get { .. } } = **fetch else {
            return false;
        };
        self.faults.iter().any(|(_, it)| match *it {
            Fault::Withhold(of) => of == volume,
            Fault::WithholdFrom(of, shard) => (of, shard) == (volume, from),
            _ => false,
        })
    }

    pub(super) fn judge(&mut self, finding: Finding) -> Verdict {
        let history = &mut self.logbook.history;
        match finding {
            Finding::Called(id) => history.begin_snapshot(id),
            Finding::Taken(id) => {
                self.own_work.snapshots += 1;
                history.end_snapshot(id);
            }
            Finding::Read(reading) => history.read_snapshot(&reading)?,
            Finding::Frozen(reading, lost) => {
                history.read_remnant(&reading, &lost)?;
                self.logbook.data_was_lost |= !lost.is_empty();
            }
            Finding::Changed(two, volume, runs) => history.read_changes(two, volume, &runs)?,
            // A controller that has restarted says these again.
            Finding::Reverting(generation, ..) if self.reverts.contains_key(&generation) => {}
            Finding::Reverting(generation, volume, snapshot) => {
                self.logbook.last_id += 1;
                let (vm, author) =
                    (self.controller.catalog().vm_of(volume), Author { generation, run: 0 });
                let sectors = history.sectors(volume);
                let operation = Operation { vm, volume, sectors, author };
                history.begin_revert(self.logbook.last_id, operation, snapshot);
                self.reverts.insert(generation, Some(self.logbook.last_id));
            }
            Finding::Reverted(generation, volume, is_done) => {
                if let Some(change) = self.reverts.insert(generation, None).flatten() {
                    self.own_work.reverts += u64::from(is_done);
                    let fate = if is_done { Fate::Acknowledged } else { Fate::Refused };
                    history.end_change(change, volume, fate)?;
                }
            }
        }
        Ok(())
    }

    /// Every snapshot reads as it should, before and after some others go and give up their space.
    pub(super) fn demand_snapshots(&mut self) -> Verdict {
        self.controller.abandon_unfounded_clones();
        self.read_all_snapshots()?;
        let all = self.snapshots();
        if all.is_empty() {
            return self.demand(REPAIR, "a snapshot's space is not freed", Self::has_freed_all);
        }
        let share = self.dice.pick(&[30, 60, 100]);
        for (_, snapshot) in all {
            if self.dice.percent(share) {
                self.delete_snapshot(snapshot.id);
            }
        }
        self.demand(REPAIR, "a snapshot's space is not freed", Self::has_freed_all)?;
        self.read_all_snapshots()
    }

    /// Each replica's own copy is judged as if it had been exported.
    pub(super) fn compare_snapshots(&mut self) -> Verdict {
        for (volume, Snapshot { id, size_blocks, .. }) in self.snapshots() {
            for pid in self.placement(volume) {
                let store = self.store(pid).expect("all are running");
                let snapshot = store.state(volume).and_then(|it| it.snapshots.get(id));
                require!(TrueSnapshots, snapshot.is_some(), "shard {pid} lacks {id} of {volume}");
                let all = self.window().blocks(size_blocks);
                let runs = store.allocated_in(volume, snapshot.expect("just required"), all);
                let (node, index) = (self.layout.machine_of(pid), self.layout.shard_of(pid).index);
                let (node, clock) = (&mut self.nodes[node], &self.processes[pid].clock);
                let read = |blocks| {
                    let found =
                        node.examine(index, (&mut self.now, clock), volume, Some(id), blocks);
                    found.ok().map(|payload| (blocks, payload.data))
                };
                let data = runs.into_iter().flat_map(pieces).map(read).collect::<Option<_>>();
                // Rot may have lain unread until now.
                let is_excused = data.is_some() || node.is_damaged();
                require!(TrueSnapshots, is_excused, "shard {pid} can't read {id} of {volume}");
                if let Some(data) = data {
                    let reading = Reading { snapshot: id, volume, size_blocks, data };
                    self.logbook.history.read_snapshot(&reading)?;
                }
            }
        }
        Ok(())
    }

    fn read_all_snapshots(&mut self) -> Verdict {
        self.demand(REPAIR, "a call about snapshots has not ended", Self::are_snapshots_settled)?;
        let all = self.snapshots();
        for &(volume, snapshot) in &all {
            let earlier = all.iter().filter(|it| it.0 == volume && it.1.index < snapshot.index);
            let since = self.dice.choose(earlier).map(|(_, since)| since.id);
            self.read_snapshot(volume, snapshot, since);
        }
        self.demand(REPAIR, "a snapshot was not read back", Self::are_snapshots_settled)
    }

    /// No replica keeps more than the catalog's snapshots need.
    fn has_freed_all(&self) -> bool {
        let all = self.snapshots();
        let is_tidy = |volume: VolumeId, pid: Pid| {
            let Some((store, state)) = self.store(pid).and_then(|it| Some((it, it.state(volume)?)))
            else {
                return false;
            };
            let wanted = all.iter().filter(|(of, _)| *of == volume).count();
            let runs = store.allocated(volume, self.window().blocks(state.size_blocks));
            let own_bytes = runs.iter().map(|run| run.bytes() as u64).sum::<u64>();
            state.snapshots.kept().len() == wanted
                && state.snapshots.pins().is_empty()
                && state.snapshots.origin().is_none()
                && (wanted > 0 || store.used_bytes(volume) == own_bytes)
        };
        let is_merged = |pid| self.store(pid).is_none_or(|it| it.inner.stats().merging_layers == 0);
        let are_tidy = |volume| {
            self.placement(volume).into_iter().all(|pid| is_tidy(volume, pid) && is_merged(pid))
        };
        self.are_snapshots_settled() && self.volumes().into_iter().all(are_tidy)
    }
}
