//! Rebuilding a catalog from what the nodes and hosts hold: whole, or not at all.
//!
//! ```text
//!  the roster's disks ──▶ Attendance ──┐              ┌──▶ Obstacle: nothing is written
//!  shards' logs and tombstones ────────┼──▶ Survey ───┤
//!  targets' descriptions ──────────────┤              └──▶ Contents ──▶ the catalog's rows
//!  hosts' exports ─────────────────────┘
//! ```
//!
//! The volumes' logs are the truth, and their labels give the names. Hosts add only the paths of their
//! sockets. A call that the loss cut short is recorded as begun, for the reconciler to finish.

mod attachments;
mod attendance;
pub mod continuity;
mod snapshots;
mod standing;
#[cfg(test)]
mod tests;
pub mod v18;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

pub use baton_proto::ERA_BUMP;
use baton_proto::admin::{Command, Deletion, Done, HeldExport};
use baton_proto::with_suffix;
use baton_proto::{DiskId, Generation, HostId, Mark, NodeId, ReplicaId, ShardId, State, VolumeId};

pub use self::attachments::{Attachment, Disk, Migration};
pub use self::attendance::{Attendance, Obstacle};
pub use self::snapshots::{Export, Snapshot, Snapshots};
use self::standing::Copies;
pub use self::standing::Standing;
use crate::salvage::Replaced;

/// All that has been gathered. Shards are heard first, then targets, and then erasures are traced.
pub struct Survey {
    attendance: Attendance,
    volumes: BTreeMap<VolumeId, Copies>,
    /// Each with the era of its deletion.
    tombstones: BTreeMap<VolumeId, u64>,
    /// The names of the volumes in what is left of the catalog.
    remembered: BTreeMap<VolumeId, String>,
    /// Of the hosts that have answered.
    exports: BTreeMap<HostId, Vec<HeldExport>>,
    marks: BTreeMap<DiskId, Mark>,
}

/// What the catalog is to hold.
pub struct Contents {
    /// Above every id and generation that was given out before.
    pub era: u64,
    pub volumes: Volumes,
    /// The volumes that have been erased, each with the era of that.
    pub deleted: BTreeMap<VolumeId, u64>,
    /// Version 18 has left a tombstone of something that is in use.
    pub has_stale_tombstones: bool,
    pub attachments: Vec<Attachment>,
    pub snapshots: Snapshots,
    pub marks: BTreeMap<NodeId, Vec<(DiskId, Mark)>>,
    /// What is not as it was.
    pub notes: Vec<String>,
}

pub type Volumes = BTreeMap<VolumeId, Volume>;

pub struct Volume {
    /// Its label's, unless a later volume has that.
    pub name: String,
    pub state: State,
    pub standing: Standing,
    /// A salvage has replaced it, and has since kept its remnant up to date with deletions.
    pub is_salvaged: bool,
    /// Shards outside its placement on which its target may be.
    pub leaving: BTreeSet<ShardId>,
    /// The nodes that have answered with a copy of any kind.
    pub holders: BTreeSet<NodeId>,
}

impl Survey {
    /// What each shard is asked first.
    pub const FIRST_QUESTION: Command = Command::Inventory { after: VolumeId(0) };

    pub fn new(attendance: Attendance) -> Self {
        let (volumes, tombstones, remembered, exports, marks) = Default::default();
        Self { attendance, volumes, tombstones, remembered, exports, marks }
    }

    pub fn attendance(&self) -> &Attendance {
        &self.attendance
    }

    /// By the node's own word. The roster has yet to hear of a shard that its latest start has dropped.
    pub fn add_shard_count(&mut self, node: NodeId, count: u16) {
        self.attendance.note_shard_count(node, count);
    }

    /// Takes in a shard's answer, and returns what to ask it next.
    pub fn hear(&mut self, shard: ShardId, answer: Done) -> Option<Command> {
        match answer {
            Done::Inventory { disk, copies } => {
                self.attendance.note_disk(shard, disk);
                let next = copies.last().map(|last| Command::Inventory { after: last.volume });
                for copy in copies {
                    self.volumes.entry(copy.volume).or_default().add(shard, copy);
                }
                next.or(Some(Command::Deleted { after: VolumeId(0) }))
            }
            Done::Tombstones(page) => {
                let next = page.last().map(|&(after, _)| Command::Deleted { after });
                page.into_iter().for_each(|(tombstone, era)| self.add_tombstone(tombstone, era));
                next.or(Some(Command::Marks))
            }
            Done::Marks(marks) => {
                for (disk, mark) in marks {
                    let highest = self.marks.entry(disk).or_insert(mark);
                    *highest = std::cmp::max_by_key(*highest, mark, Mark::height);
                }
                self.attendance.note_finished(shard);
                None
            }
            _ => None,
        }
    }

    /// A shard's, or the old catalog's row of an erased volume. It stands for the log that had the
    /// deletion, and has gone with it, so any one will do.
    pub fn add_tombstone(&mut self, tombstone: VolumeId, era: u64) {
        let latest = self.tombstones.entry(tombstone).or_default();
        *latest = era.max(*latest);
    }

    pub fn add_remembered(&mut self, volume: VolumeId, name: String) {
        self.remembered.insert(volume, name);
    }

    pub fn add_exports(&mut self, host: HostId, exports: Vec<HeldExport>) {
        self.exports.insert(host, exports);
    }

    /// The volumes whose targets are to be asked, with the shards to ask.
    pub fn to_describe(&self) -> Vec<(VolumeId, Vec<ShardId>)> {
        let live = self.volumes.iter().filter(|(id, _)| !self.counts(Deletion::Volume(**id)));
        let shards = live.map(|(&id, copies)| (id, Vec::from_iter(copies.running())));
        shards.filter(|(_, shards)| !shards.is_empty()).collect()
    }

    pub fn add_description(&mut self, volume: VolumeId, state: State) {
        self.volumes.entry(volume).and_modify(|copies| copies.add_description(state));
    }

    /// The shards that are to be asked for [`Command::LastErased`], for volumes that have no target.
    pub fn to_trace(&self) -> Vec<(VolumeId, ShardId)> {
        let missing = |(&id, it): (_, &Copies)| it.missing().into_iter().map(move |at| (id, at));
        let missing = self.volumes.iter().flat_map(missing);
        missing.filter(|&(_, shard)| self.attendance.disk(shard).is_some()).collect()
    }

    pub fn add_erased(&mut self, volume: VolumeId, shard: ShardId, up_to: ReplicaId) {
        self.volumes.entry(volume).and_modify(|copies| copies.add_erased(shard, up_to));
    }

    /// `era` is the latest that the catalog or any mark has.
    pub fn conclude(&self, era: u64) -> Contents {
        let (era, sockets) = (self.highest_number().max(era) + ERA_BUMP, Sockets(&self.exports));
        let (mut deleted, mut deleted_snapshots) = (BTreeMap::new(), BTreeSet::new());
        let (mut notes, mut has_stale_tombstones) = (Vec::new(), false);
        for (&tombstone, &era) in &self.tombstones {
            match Deletion::of(tombstone) {
                deletion if !self.counts(deletion) => has_stale_tombstones = true,
                Deletion::Volume(id) => _ = deleted.insert(id, era),
                Deletion::Snapshot(id) => _ = deleted_snapshots.insert(id),
                Deletion::Name(_) | Deletion::SuccessorOf(_) => {}
            }
        }
        let volumes = self.live_volumes(&mut notes);
        let is_lost = |id: &VolumeId| !volumes.contains_key(id) && !deleted.contains_key(id);
        for (id, name) in self.remembered.iter().filter(|(id, _)| is_lost(id)) {
            notes.push(format!("volume {name} ({id}) is left out, since no node has it"));
        }
        let attachments = attachments::gather(&volumes, sockets, &mut notes);
        let mut snapshots = snapshots::gather(&volumes, &deleted_snapshots, sockets, &mut notes);
        snapshots::pin_other_clones(&mut snapshots, &volumes, era);
        // A host has made up any other, and its deletion would bar the numbers below it.
        snapshots.untaken.retain(|id, _| id.0 <= era);
        let exports = self.exports.values().flatten().filter(|it| !it.is_of_snapshot());
        let exported = BTreeSet::from_iter(exports.flat_map(|export| &export.volumes));
        for id in exported.into_iter().filter(|id| is_lost(id)) {
            notes.push(format!("a host exports volume {id}, which no node has"));
        }
        let marks = self.marks_by_node();
        Contents {
            era,
            volumes,
            deleted,
            has_stale_tombstones,
            attachments,
            snapshots,
            marks,
            notes,
        }
    }

    fn live_volumes(&self, notes: &mut Vec<String>) -> Volumes {
        let mut replaced = Replaced::default();
        for (&id, copies) in &self.volumes {
            copies.states().for_each(|state| replaced.note(id, state));
        }
        let mut volumes = Volumes::new();
        for (&id, copies) in self.volumes.iter().filter(|it| !self.counts(Deletion::Volume(*it.0)))
        {
            let (mut state, standing) = (copies.state().clone(), copies.standing(&self.attendance));
            state.labels.is_deleted |= self.counts(Deletion::Name(id));
            let label = &mut state.labels.volume;
            if label.name.is_empty() {
                label.name = id.to_string();
            }
            replaced.relabel(id, label);
            if self.counts(Deletion::SuccessorOf(id)) {
                label.give_up_name(id);
            }
            let (old, is_salvaged) = (label.name.clone(), label.lineage.0.former_name.is_some());
            if standing == Standing::Ended {
                label.give_up_name(id);
            }
            let name = label.name.clone();
            notes.extend(match standing {
                _ if state.labels.is_deleted => None,
                Standing::Ended if name != old => Some(format!(
                    "volume {old} has ended, by its deletion or with its nodes, and its remnants are \
                     listed as {name}: `baton volume salvage {old}`, or delete {name}"
                )),
                Standing::Stranded if !is_salvaged => Some(format!(
                    "volume {name} has too few disks left for a majority, so it is as its best copy \
                     has it: bring those disks back, or salvage it"
                )),
                _ => None,
            });
            let shards = state.members.iter().map(|member| member.shard);
            let shards = shards.chain(copies.running().filter(|_| standing != Standing::Served));
            let leaving = shards.filter(|shard| !state.placement.shards.contains(shard)).collect();
            volumes.insert(
                id,
                Volume { name, state, standing, is_salvaged, leaving, holders: copies.holders() },
            );
        }
        let named = volumes.iter_mut().filter(|(_, it)| !it.state.labels.is_deleted);
        rename_duplicates("volume", named.map(|(&id, it)| (id, &mut it.name)), notes);
        volumes
    }

    /// Whether there is a tombstone for it.
    fn counts(&self, deletion: Deletion) -> bool {
        self.tombstones.get(&deletion.tombstone()).is_some_and(|&era| {
            let mut concerned = match deletion {
                Deletion::Volume(id) | Deletion::Name(id) => self.volumes.range(id..=id),
                Deletion::Snapshot(_) => self.volumes.range(..),
                Deletion::SuccessorOf(_) => return true,
            };
            !concerned.any(|(_, copies)| v18::is_used_since(copies.state(), deletion, era))
        })
    }

    fn highest_number(&self) -> u64 {
        let erased =
            self.tombstones.keys().filter(|it| Deletion::of(**it) == Deletion::Volume(**it));
        let ids = self.volumes.keys().chain(self.remembered.keys()).chain(erased);
        let numbers = self.volumes.values().flat_map(Copies::states).map(highest_given);
        ids.map(|id| id.0)
            .chain(numbers)
            .chain(self.tombstones.values().copied())
            .max()
            .unwrap_or(0)
    }

    /// A disk that no member is bound to has nothing to forget.
    fn marks_by_node(&self) -> BTreeMap<NodeId, Vec<(DiskId, Mark)>> {
        let members = self.volumes.values().flat_map(Copies::states).flat_map(|it| &it.members);
        let mut marks = BTreeMap::<_, Vec<_>>::new();
        for (disk, node) in BTreeMap::from_iter(members.map(|it| (it.disk, it.shard.node))) {
            marks.entry(node).or_default().extend(self.marks.get(&disk).map(|&mark| (disk, mark)));
        }
        marks
    }
}

impl Contents {
    /// The volumes of which the node may have a remnant, since another was made from one there. A log
    /// does not say whether that has been discarded since.
    pub fn sources_on(&self, node: NodeId) -> BTreeSet<VolumeId> {
        let sources = self.volumes.values().flat_map(|Volume { state, .. }| {
            let salvaged = state.labels.volume.lineage.0.source.map(|it| (it.volume, it.shard));
            let origin = state.snapshots.origin().and_then(|it| it.source.as_ref());
            salvaged.into_iter().chain(origin.and_then(|(id, on)| Some((*id, on.remnant()?))))
        });
        let kept = sources.filter(|(id, on)| on.node == node && !self.deleted.contains_key(id));
        kept.map(|(id, _)| id).collect()
    }

    /// Those that have, or are getting, an attachment or a snapshot's export.
    pub fn hosts(&self) -> BTreeSet<String> {
        let migrations = self.attachments.iter().filter_map(|it| it.migration.as_ref());
        let exports = self.snapshots.taken.iter().flat_map(|snapshot| &snapshot.exports);
        let hosts = self.attachments.iter().map(|it| &it.host).chain(migrations.map(|it| &it.to));
        hosts.chain(exports.map(|export| &export.host)).cloned().collect()
    }
}

impl Volume {
    /// The shards that its replicas are leaving and are coming to, if a move is under way.
    pub fn moving(&self) -> Option<crate::moves::Move> {
        let State { members, placement, .. } = &self.state;
        let mut from: Vec<_> = members.iter().map(|member| member.shard).collect();
        from.retain(|shard| !placement.shards.contains(shard));
        let mut to = placement.shards.to_vec();
        to.retain(|&shard| !members.iter().any(|it| it.shard == shard && it.is_old_voter()));
        (!from.is_empty()).then_some(crate::moves::Move { from, to })
    }
}

/// What the hosts have said of their exports.
#[derive(Clone, Copy)]
struct Sockets<'a>(&'a BTreeMap<HostId, Vec<HeldExport>>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Socket {
    At(String),
    NotExported,
    /// The host has not answered.
    Unknown,
}

impl Sockets<'_> {
    /// Whether the grant's host exports the volume under it. `None` if it has not answered.
    fn exports(self, grant: &baton_proto::GrantLabel, volume: VolumeId) -> Option<bool> {
        let mut exports = self.0.get(&grant.grant().host)?.iter();
        Some(exports.any(|it| it.generation == grant.generation && it.volumes.contains(&volume)))
    }

    fn holds_writes(self, grant: &baton_proto::GrantLabel) -> bool {
        let mut exports = self.0.get(&grant.grant().host).into_iter().flatten();
        exports.any(|it| it.generation == grant.generation && it.holds_writes.0)
    }

    fn of(self, host: &str, generation: Generation) -> Socket {
        let Some(exports) = self.0.get(&HostId::named(host)) else { return Socket::Unknown };
        let export = exports.iter().find(|export| export.generation == generation);
        export.map_or(Socket::NotExported, |export| Socket::At(export.socket.clone()))
    }
}

/// Only of the numbers that controllers have given out. A host can make up a snapshot's id.
fn highest_given(state: &State) -> u64 {
    let pins = state.snapshots.pins().iter().map(|pin| pin.generation.0);
    let labelled = state.snapshots.kept().iter().filter_map(|it| state.labels.snapshot(it.id));
    let numbers = pins.chain(labelled.map(|it| it.id.0)).chain([state.labels.used_in(None)]);
    numbers.fold(state.ownership.highest.0, Ord::max)
}

/// Leaves each name to the one with the highest id. Another had lost it in a deletion that was never
/// confirmed, and gets its id as a suffix.
fn rename_duplicates<'a, Id: Copy + Ord + std::fmt::Display>(
    kind: &str,
    named: impl Iterator<Item = (Id, &'a mut String)>,
    notes: &mut Vec<String>,
) {
    let mut named: Vec<_> = named.collect();
    named.sort_by_key(|(id, _)| Reverse(*id));
    let mut taken: BTreeSet<_> = named.iter().map(|(.., name)| name.to_string()).collect();
    let mut seen = BTreeSet::new();
    for (id, name) in named.into_iter().filter(|(.., name)| !seen.insert(name.to_string())) {
        let mut suffix = format!(".{id}");
        let new = loop {
            let new = with_suffix(name, &suffix);
            if taken.insert(new.clone()) {
                break new;
            }
            suffix.push('_');
        };
        notes.push(format!(
            "another {kind} named {name} is back as {new}. Look into it before you delete it"
        ));
        *name = new;
    }
}
