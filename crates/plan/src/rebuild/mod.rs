//! Rebuilding a catalog from what the nodes and hosts hold.
//!
//! ```text
//!  nodes' recollections ──▶ Roster ──┐
//!  shards' copies and tombstones ────┤
//!  targets' descriptions ────────────┼──▶ Survey ──▶ Contents ──▶ the catalog's rows
//!  hosts' exports ───────────────────┤
//!  what is left of the catalog ──────┘
//! ```
//!
//! The volumes' logs are the truth, and their labels give the names. Absence proves nothing: a volume
//! counts as deleted only on a tombstone, and a snapshot or a pin is ended only on the word of its
//! volume's target. A call that the loss cut short is recorded as begun, for the reconciler to finish.

mod attachments;
pub mod continuity;
mod roster;
mod snapshots;
#[cfg(test)]
mod tests;
pub mod v18;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use baton_proto::admin::{Deletion, HeldCopy, HeldExport};
use baton_proto::{DiskId, Generation, HostId, Mark, NodeId, ShardId, SnapshotId, State, VolumeId};
use baton_proto::{Ownership, Salvaged, with_suffix};

pub use self::attachments::{Attachment, Disk, Migration};
pub use self::roster::Roster;
pub use self::snapshots::{Export, Snapshot, Snapshots};

/// How far a rebuild moves the counters on: more than absent members can have seen given out.
pub const ERA_LEAP: u64 = 1 << 32;
/// Likewise for the count of salvages, of a volume whose target can't be asked.
pub const SALVAGES_LEAP: u16 = 8;

/// All that has been gathered. It may be added to in any order, but for [`Survey::confirm`].
#[derive(Default)]
pub struct Survey {
    volumes: BTreeMap<VolumeId, Found>,
    /// As an old catalog has them.
    remembered: BTreeMap<VolumeId, State>,
    /// Each with its era. Once they have been weighed, only those that count.
    tombstones: BTreeMap<VolumeId, u64>,
    undone: BTreeSet<VolumeId>,
    /// The tombstones that the old catalog has.
    recorded: BTreeSet<VolumeId>,
    /// The [last use](last_use) in any copy, by the tombstone that it would outweigh.
    uses: BTreeMap<VolumeId, u64>,
    deleted: BTreeSet<VolumeId>,
    /// Those that are deleted but held, whatever their logs say.
    nameless: BTreeSet<VolumeId>,
    deleted_snapshots: BTreeSet<SnapshotId>,
    /// Each volume's latest history that anyone has heard of, whether or not a copy of it is found.
    histories: BTreeMap<VolumeId, u16>,
    /// Of the hosts that have answered.
    exports: BTreeMap<HostId, Vec<HeldExport>>,
    marks: BTreeMap<DiskId, Mark>,
    disks: BTreeMap<DiskId, NodeId>,
}

struct Found {
    /// The latest of any copy.
    state: State,
    is_remnant: bool,
    /// That state is from its target, so nothing that was acknowledged is missing from it.
    is_confirmed: bool,
    /// Each copy's shard, and the history that it belongs to.
    copies: BTreeSet<(ShardId, u16)>,
}

/// What the catalog is to hold.
pub struct Contents {
    /// Above every id and generation that was given out before.
    pub era: u64,
    pub volumes: Volumes,
    pub deleted: BTreeSet<VolumeId>,
    /// The era of each deletion that counts, by its tombstone. It is never raised, since absent
    /// nodes may know of a later use.
    pub deletions: BTreeMap<VolumeId, u64>,
    /// Also of volumes that are left out, since a replica from before the salvage may yet return.
    pub salvaged: Vec<Salvaged>,
    pub attachments: Vec<Attachment>,
    pub snapshots: Snapshots,
    pub marks: BTreeMap<NodeId, Vec<(DiskId, Mark)>>,
    /// What absent nodes may know, and nobody else does. The rebuild is complete if there is none.
    pub missing: Vec<String>,
    /// Only hosts say that anything is missing. They may lie, and there is no node to wait for.
    pub rests_on_hosts: bool,
    /// What else is not as it was.
    pub notes: Vec<String>,
}

pub type Volumes = BTreeMap<VolumeId, Volume>;

pub struct Volume {
    /// Its label's, unless another volume has a better claim to that.
    pub name: String,
    pub state: State,
    pub is_confirmed: bool,
    /// Its creation was cut short, and nothing has happened to it since.
    pub is_unfounded: bool,
    /// Shards outside its placement on which its target may be.
    pub leaving: BTreeSet<ShardId>,
    /// The nodes that have answered with a copy of any kind.
    pub holders: BTreeSet<NodeId>,
    /// The latest that is known to have begun. Its state may be of an earlier one.
    pub history: u16,
    /// No lower than the number that have been ordered.
    pub salvages: u16,
    /// The nodes that may hold a copy from before a salvage.
    pub superseded: BTreeSet<NodeId>,
}

impl Survey {
    pub fn add_copy(&mut self, shard: ShardId, HeldCopy { volume, is_remnant, state }: HeldCopy) {
        self.disks.extend(state.members.iter().map(|member| (member.disk, member.shard.node)));
        self.add_uses(volume, &state);
        let rank = |state: &State, is_remnant: bool| (state.salvages(), !is_remnant, state.applied);
        let mut new = Found { state, is_remnant, is_confirmed: false, copies: BTreeSet::new() };
        let copy = (shard, new.state.salvages());
        self.add_salvaged([Salvaged { volume, count: copy.1 }]);
        if let Some(old) = self.volumes.remove(&volume) {
            match rank(&old.state, old.is_remnant) >= rank(&new.state, is_remnant) {
                true => new = old,
                false => new.copies = old.copies,
            }
        }
        new.copies.insert(copy);
        self.volumes.insert(volume, new);
    }

    fn add_uses(&mut self, volume: VolumeId, state: &State) {
        let snapshots = state.snapshots.live().map(|it| Deletion::Snapshot(it.id));
        for deletion in snapshots.chain([Deletion::Volume(volume), Deletion::Name(volume)]) {
            let latest = self.uses.entry(deletion.tombstone()).or_default();
            *latest = last_use(state, deletion).max(*latest);
        }
    }

    /// A volume that the catalog still has, with its label, size and placement as a state.
    pub fn add_remembered(&mut self, volume: VolumeId, state: State) {
        self.add_uses(volume, &state);
        self.remembered.insert(volume, state);
    }

    /// One that the old catalog has, with the era in its row.
    pub fn add_recorded(&mut self, deletion: Deletion, era: u64) {
        self.recorded.insert(deletion.tombstone());
        self.add_tombstones(vec![(deletion.tombstone(), era)]);
    }

    /// A shard's, each with the era of the catalog that sent it.
    pub fn add_tombstones(&mut self, tombstones: Vec<(VolumeId, u64)>) {
        for (tombstone, era) in tombstones {
            let latest = self.tombstones.entry(tombstone).or_default();
            *latest = era.max(*latest);
        }
    }

    /// Takes in the tombstones, after all copies and the old catalog. Any one will do, unless
    /// a rebuild that missed it has brought it back, and it has been used since. Returns
    /// whether there is such a one.
    pub fn weigh_tombstones(&mut self) -> bool {
        let is_undone = |tombstone: &VolumeId, era: &mut u64| {
            self.uses.get(tombstone).is_some_and(|&last_use| outweighs(last_use, *era))
        };
        self.undone = self.tombstones.extract_if(.., is_undone).map(|(it, _)| it).collect();
        for (&id, state) in &mut self.remembered {
            state.labels.is_deleted &= !self.undone.contains(&Deletion::Name(id).tombstone());
        }
        self.add_deleted(Vec::from_iter(self.tombstones.keys().copied()));
        !self.undone.is_empty()
    }

    /// By tombstones that have been weighed.
    pub fn add_deleted(&mut self, tombstones: impl IntoIterator<Item = VolumeId>) {
        for tombstone in tombstones {
            match Deletion::of(tombstone) {
                Deletion::Volume(id) => self.deleted.insert(id),
                Deletion::Name(id) => self.nameless.insert(id),
                Deletion::Snapshot(id) => self.deleted_snapshots.insert(id),
            };
        }
    }

    /// By a node, or by an old catalog. No salvage is ever undone, so any one's word will do.
    pub fn add_salvaged(&mut self, news: impl IntoIterator<Item = Salvaged>) {
        for Salvaged { volume, count } in news.into_iter().filter(|it| it.count > 0) {
            self.histories.insert(volume, count.max(self.history(volume)));
        }
    }

    fn history(&self, volume: VolumeId) -> u16 {
        self.histories.get(&volume).copied().unwrap_or(0)
    }

    pub fn add_exports(&mut self, host: HostId, exports: Vec<HeldExport>) {
        self.exports.insert(host, exports);
    }

    pub fn add_marks(&mut self, marks: Vec<(DiskId, Mark)>) {
        for (disk, mark) in marks {
            let highest = self.marks.entry(disk).or_insert(mark);
            *highest = std::cmp::max_by_key(*highest, mark, Mark::height);
        }
    }

    /// The volumes whose targets are to be asked, with the shards to ask.
    pub fn to_confirm(&self) -> Vec<(VolumeId, Vec<ShardId>)> {
        let live = self.volumes.iter().filter(|(id, _)| !self.deleted.contains(id));
        let latest = |(&id, found): (&VolumeId, &Found)| {
            let latest = found.copies.iter().filter(|(_, it)| *it == self.history(id));
            let shards: Vec<_> = latest.map(|(shard, _)| *shard).collect();
            (!shards.is_empty()).then_some((id, shards))
        };
        live.filter_map(latest).collect()
    }

    /// Takes in a target's description, after all else. One of an earlier history is ignored.
    pub fn confirm(&mut self, volume: VolumeId, state: State) {
        self.add_salvaged([Salvaged { volume, count: state.salvages() }]);
        if state.salvages() == self.history(volume)
            && let Some(found) = self.volumes.get_mut(&volume)
        {
            (found.state, found.is_confirmed) = (state, true);
        }
    }

    /// `era` is the latest that the catalog or any mark has.
    pub fn conclude(mut self, roster: &Roster, era: u64) -> Contents {
        let (mut missing, mut notes) = (Vec::from_iter(roster.blind_spot()), Vec::new());
        let absent = roster.absent().count();
        if missing.is_empty() && absent >= baton_proto::limits::REPLICAS {
            notes.push(format!(
                "a volume that had yet to spread beyond the rack of the {absent} absent nodes would \
                 be missed: if they bring one back, the catalog must be rebuilt again"
            ));
        }
        let era = self.highest_number().max(era) + ERA_LEAP;
        self.take_in_remembered(roster, &mut notes);
        for (id, found) in &mut self.volumes {
            found.state.labels.is_deleted |= self.nameless.contains(id);
        }
        let seen = self.volumes.iter().filter(|(_, it)| !it.copies.is_empty());
        let seen: BTreeSet<_> = seen.map(|(&id, _)| id).collect();
        let found = std::mem::take(&mut self.volumes).into_iter();
        let live = found.filter(|(id, _)| !self.deleted.contains(id));
        let mut volumes: Volumes =
            live.map(|(id, it)| (id, it.into_volume(id, self.history(id), roster))).collect();
        let named = volumes.iter_mut().filter(|(_, it)| !it.state.labels.is_deleted);
        let sockets = Sockets(&self.exports);
        let named = named.map(|(&id, it)| (attachments::use_of(id, it, sockets), id, &mut it.name));
        rename_duplicates("volume", named, &mut notes);

        for volume in volumes.values().filter(|it| !it.is_confirmed && !it.is_unfounded) {
            missing.push(format!(
                "volume {} has no majority, so its latest attachment and snapshots may be unknown",
                volume.name
            ));
        }
        let rests_on_hosts = missing.is_empty() && roster.absent().next().is_none();
        missing.extend(self.unknown_exports(&volumes));
        // A removed node counts too, as it does when a host's exports are swept.
        if roster.unlisted().next().is_some() {
            missing.extend(self.later_exports(&volumes));
        }
        let mut attachments = attachments::gather(&volumes, sockets, &mut notes);
        let is_settled = |id: &VolumeId| {
            self.deleted.contains(id) || volumes.get(id).is_some_and(|volume| volume.is_confirmed)
        };
        for attachment in attachments.iter_mut().filter(|_| !missing.is_empty() && !rests_on_hosts)
        {
            attachment.is_partial = attachment.may_lack_disks(sockets, is_settled);
            notes.extend(attachment.is_partial.then(|| {
                format!("attachment {} may lack disks, and can only be detached", attachment.name)
            }));
        }
        let mut snapshots = snapshots::gather(
            &volumes,
            &self.deleted_snapshots,
            sockets,
            missing.is_empty(),
            &mut notes,
        );
        snapshots::pin_other_clones(&mut snapshots, &volumes, era);
        // A host has made up any other, and its deletion would bar the numbers below it.
        snapshots.untaken.retain(|id, _| id.0 <= era);
        let mut marks = BTreeMap::<_, Vec<_>>::new();
        for (disk, mark) in self.marks {
            // A disk that no member is bound to has nothing to forget.
            self.disks.get(&disk).into_iter().for_each(|&node| {
                marks.entry(node).or_default().push((disk, mark));
            });
        }
        let named = volumes.iter().filter(|(_, it)| !it.state.labels.is_deleted);
        let named = named.flat_map(|(&id, it)| {
            [Deletion::Volume(id), Deletion::Name(id)]
                .map(|deletion| (deletion, "volume", &it.name))
        });
        let taken =
            snapshots.taken.iter().map(|it| (Deletion::Snapshot(it.id), "snapshot", &it.name));
        for (_, kind, name) in
            named.chain(taken).filter(|it| self.undone.contains(&it.0.tombstone()))
        {
            notes.push(format!(
                "{kind} {name} was deleted, but is kept, since it may have been used later"
            ));
        }
        let mut deleted = self.deleted;
        if roster.blind_spot().is_some() {
            // A volume may have come back, and be in use on the absent nodes. With no row, whichever
            // brings it calls for a rebuild that can weigh its tombstone.
            let is_new = |id: &_| self.tombstones.contains_key(id) && !self.recorded.contains(id);
            deleted.retain(|id| seen.contains(id) || !is_new(id));
        }
        let salvaged = self.histories.into_iter().filter(|(id, _)| !deleted.contains(id));
        let salvaged = salvaged.map(|(volume, count)| Salvaged { volume, count }).collect();
        Contents {
            era,
            volumes,
            deleted,
            deletions: self.tombstones,
            salvaged,
            attachments,
            snapshots,
            marks,
            missing,
            rests_on_hosts,
            notes,
        }
    }

    /// A line for each host that exports volumes which no node has.
    fn unknown_exports(&self, volumes: &Volumes) -> impl Iterator<Item = String> {
        self.exports.iter().filter_map(move |(host, exports)| {
            let exported = exports.iter().flat_map(|export| &export.volumes);
            let unknown =
                exported.filter(|id| !volumes.contains_key(id) && !self.deleted.contains(id));
            let unknown = BTreeSet::from_iter(unknown);
            let (first, count) = (unknown.first()?, unknown.len());
            let owners = volumes.values().filter_map(|Volume { state, .. }| {
                state.labels.grant(state.ownership.owner.as_ref()?.grant.generation)
            });
            let name = owners.map(|it| it.host.clone()).find(|it| HostId::named(it) == *host);
            let name = name.unwrap_or_else(|| host.to_string());
            let more = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
            Some(format!(
                "host {name} exports volume {first}{more}, which no node that answers has"
            ))
        })
    }

    /// A line for each volume that a host exports under a generation which its log has never had.
    fn later_exports(&self, volumes: &Volumes) -> impl Iterator<Item = String> {
        // A snapshot's export leaves no trace in the log when it ends.
        let exports = self.exports.values().flatten().filter(|it| !it.is_of_snapshot());
        let disks = exports.flat_map(|it| it.volumes.iter().map(|id| (id, it.generation.0)));
        let later = disks.filter_map(|(id, generation)| {
            let volume = volumes.get(id).filter(|it| it.is_confirmed)?;
            (generation > volume.state.ownership.highest.0).then_some(&volume.name)
        });
        BTreeSet::from_iter(later).into_iter().map(|name| {
            format!(
                "a host has a later attachment of volume {name} than its replicas know of, so it \
                 may have been salvaged on an absent node"
            )
        })
    }

    fn highest_number(&self) -> u64 {
        let ids = self.volumes.keys().chain(self.remembered.keys()).chain(&self.deleted);
        let numbers = self.volumes.values().map(|found| highest_given(&found.state));
        let eras = self.tombstones.values().chain(self.uses.values()).copied();
        ids.map(|id| id.0).chain(numbers).chain(eras).max().unwrap_or(0)
    }

    /// An old catalog adds only what the logs can't know: a deletion that never reached one, and
    /// the name and placement of a volume whose nodes are away.
    fn take_in_remembered(&mut self, roster: &Roster, notes: &mut Vec<String>) {
        // Any volume may have moved there since the catalog was current.
        let has_blind_spot = roster.blind_spot().is_some();
        for (id, state) in std::mem::take(&mut self.remembered) {
            let is_placed = |node| state.placement.shards.iter().any(|shard| shard.node == node);
            let is_away = match state.labels.is_deleted {
                // Nobody would delete it again, so it waits only for nodes that may return.
                true => roster.absent().any(is_placed),
                false => state.placement.shards.iter().any(|shard| roster.is_absent(shard.node)),
            };
            let history = self.history(id);
            if let Some(found) = self.volumes.get_mut(&id) {
                let is_deleted = found.state.labels.is_deleted || state.labels.is_deleted;
                if found.state.salvages() < history
                    && found.state.placement.version < state.placement.version
                {
                    found.state = state;
                }
                found.state.labels.is_deleted = is_deleted;
            } else if is_away || has_blind_spot {
                let copies = BTreeSet::new();
                let found = Found { state, is_remnant: false, is_confirmed: false, copies };
                self.volumes.insert(id, found);
            } else if !self.deleted.contains(&id) {
                let name = &state.labels.volume.name;
                notes.push(format!("volume {name} ({id}) is left out, since no node has it"));
            }
        }
    }
}

impl Contents {
    /// Those that have, or are getting, an attachment or a snapshot's export.
    pub fn hosts(&self) -> BTreeSet<String> {
        let migrations = self.attachments.iter().filter_map(|it| it.migration.as_ref());
        let exports = self.snapshots.taken.iter().flat_map(|snapshot| &snapshot.exports);
        let hosts = self.attachments.iter().map(|it| &it.host).chain(migrations.map(|it| &it.to));
        hosts.chain(exports.map(|export| &export.host)).cloned().collect()
    }
}

impl Found {
    fn into_volume(self, id: VolumeId, history: u16, roster: &Roster) -> Volume {
        let Self { mut state, is_confirmed, copies, .. } = self;
        let (placed, is_superseded) = (state.placement.shards, state.salvages() < history);
        if is_superseded {
            // The salvage has fenced its owner.
            state.ownership = Ownership::default();
        }
        // With any node away, a founder that has no log may just have missed everything.
        let is_unfounded = !is_confirmed
            && !is_superseded
            && state.applied.index == 0
            && !copies.is_empty()
            && roster.absent().next().is_none();
        let members = state.members.iter().map(|member| member.shard);
        let holders = copies.iter().map(|(shard, _)| *shard);
        let holders = holders.filter(|_| !is_confirmed && !is_superseded);
        let leap = if is_confirmed || is_unfounded { 0 } else { SALVAGES_LEAP };
        let earlier = copies.iter().filter(|(_, it)| *it < history).map(|(shard, _)| shard.node);
        let name = Some(state.labels.volume.name.clone()).filter(|name| !name.is_empty());
        Volume {
            name: name.unwrap_or_else(|| id.to_string()),
            is_confirmed,
            is_unfounded,
            leaving: members.chain(holders).filter(|shard| !placed.contains(shard)).collect(),
            holders: copies.iter().map(|(shard, _)| shard.node).collect(),
            history,
            salvages: history.saturating_add(leap),
            superseded: earlier.chain(roster.absent().filter(|_| history > 0)).collect(),
            state,
        }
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
    fn of(self, host: &str, generation: Generation) -> Socket {
        let Some(exports) = self.0.get(&HostId::named(host)) else { return Socket::Unknown };
        let export = exports.iter().find(|export| export.generation == generation);
        export.map_or(Socket::NotExported, |export| Socket::At(export.socket.clone()))
    }
}

/// A number of the latest era in which what this would delete is known to have been used.
pub fn last_use(state: &State, deletion: Deletion) -> u64 {
    match deletion {
        Deletion::Volume(_) | Deletion::Name(_) => highest_given(state),
        Deletion::Snapshot(id) => state.labels.used_in(Some(id)),
    }
}

/// Whether that use came after a rebuild which was later than a deletion of this era, and missed it.
pub fn outweighs(last_use: u64, era: u64) -> bool {
    last_use >= era.saturating_add(ERA_LEAP)
}

/// Only of the numbers that controllers have given out. A host can make up a snapshot's id.
fn highest_given(state: &State) -> u64 {
    let pins = state.snapshots.pins().iter().map(|pin| pin.generation.0);
    let labelled = state.snapshots.kept().iter().filter_map(|it| state.labels.snapshot(it.id));
    let numbers = pins.chain(labelled.map(|it| it.id.0)).chain([state.labels.used_in(None)]);
    numbers.fold(state.ownership.highest.0, Ord::max)
}

/// Leaves each name to the one of the highest rank, and then id. Another was deleted, but its nodes
/// never heard so, or else an incomplete catalog gave its name out again. It gets its id as a suffix.
fn rename_duplicates<'a, Id: Copy + Ord + std::fmt::Display>(
    kind: &str,
    named: impl Iterator<Item = (u64, Id, &'a mut String)>,
    notes: &mut Vec<String>,
) {
    let mut named: Vec<_> = named.collect();
    named.sort_by_key(|(age, id, _)| Reverse((*age, *id)));
    let mut taken: BTreeSet<_> = named.iter().map(|(.., name)| name.to_string()).collect();
    let mut seen = BTreeSet::new();
    for (_, id, name) in named.into_iter().filter(|(.., name)| !seen.insert(name.to_string())) {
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
