//! All that a shard knows of its volumes. It is a function of the changes alone, and does no I/O,
//! so a live call and a replay go the same way: through [`Index::make`].

mod bases;
mod by_extent;
mod change;
mod chunk;
mod chunks;
mod delta;
mod extent;
mod layers;
mod loose;
mod map;
mod masks;
mod missing_blocks;
mod packing;
mod page;
mod row;
mod rows;
mod runs;
mod tally;
mod volume;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use bases::is_base;
use baton_core::store::DELETED_TOMBSTONE;
use baton_proto::planted::Bug;
use baton_proto::{Base, Outcome, ReplicaId, Version, VolumeId};
use bytes::Bytes;
pub use change::{Change, Image, KnownDrive, Mark, RowMerge};
pub use chunk::InChunk;
pub use delta::{Place, Slot};
pub use extent::{ExtentRef, TRIMS_PER_PAGE};
pub use map::is_same_chunk;
pub use missing_blocks::difference;
pub use page::{Page, PagePointer, SHARED_PAGE_SLOTS, StoredPage};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
pub use tally::Tally;
pub use volume::{
    ALL_VERSIONS, BASE_GAP, FOOTPRINT_BYTES_MAX, Garbage, Logged, Loss, View, Volume, unit_of,
    whole_units, within,
};

use self::bases::Bases;
use self::chunk::Chunk;
use self::map::Map;
use self::volume::Inheritance;
use crate::bits::Bits;
use crate::layout::{Address, COLD_START, DriveNumber, ExtentKey, RowId, blocks};

/// A clone shares its volumes until they change, so it costs little.
#[derive(Clone, Default)]
pub struct Index {
    notes: Vec<u8>,
    tombstones: BTreeMap<VolumeId, ReplicaId>,
    drives: BTreeMap<DriveNumber, KnownDrive>,
    scrub_place: ExtentKey,
    /// Each write looks its volume up several times, which must not take a walk down a tree.
    volumes: FxHashMap<VolumeId, Arc<Volume>>,
    /// Their ids, for the passes that go in order.
    ids: BTreeSet<VolumeId>,
    bases: Bases,
    /// Of all the maps. Its `owed_units` include those of unapplied entries.
    tally: Tally,
}

impl Index {
    pub fn notes(&self) -> &[u8] {
        &self.notes
    }

    pub fn tombstones(&self) -> &BTreeMap<VolumeId, ReplicaId> {
        &self.tombstones
    }

    pub fn tombstone(&self, volume: VolumeId) -> ReplicaId {
        self.tombstones.get(&volume).copied().unwrap_or_default()
    }

    pub fn deleted(&self, after: VolumeId) -> impl Iterator<Item = VolumeId> {
        let later = self.tombstones.range(after..).filter(move |(id, _)| **id > after);
        later.filter(|(_, up_to)| **up_to >= DELETED_TOMBSTONE).map(|(id, _)| *id)
    }

    pub fn drives(&self) -> &BTreeMap<DriveNumber, KnownDrive> {
        &self.drives
    }

    /// The row at which the scrub goes on after a restart.
    pub fn scrub_place(&self) -> ExtentKey {
        self.scrub_place
    }

    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Roughly what a checkpoint would take.
    pub fn image_blocks(&self) -> u64 {
        let (volumes, tombstones) = (self.volumes.len() as u64, self.tombstones.len() as u64);
        blocks(256 * volumes + 12 * tombstones + self.tally.image_bytes)
    }

    pub fn get(&self, volume: VolumeId) -> Option<&Volume> {
        self.volumes.get(&volume).map(Arc::as_ref)
    }

    pub fn volume(&self, volume: VolumeId) -> &Volume {
        self.get(volume).unwrap_or_else(|| panic!("the store has no {volume}"))
    }

    pub fn volumes(&self) -> impl ExactSizeIterator<Item = (VolumeId, &Volume)> {
        self.ids.iter().map(|&id| (id, self.volume(id)))
    }

    /// The replicas and remnants, which are all the volumes but the bases.
    pub fn copies(&self) -> impl Iterator<Item = (VolumeId, &Volume)> {
        self.volumes().filter(|(id, _)| !is_base(*id))
    }

    pub fn bases(&self) -> &Bases {
        &self.bases
    }

    /// For a base: the blocks of the extent that all of its heirs have replaced. No repair comes to those.
    pub fn needless(&self, (id, row): ExtentKey) -> Bits {
        let needs = self.bases.heirs(id).map(|heir| self.volume(heir).needed_of_base(row.extent()));
        !needs.reduce(|all, more| all | more).unwrap_or(Bits::ALL)
    }

    pub fn volumes_from(&self, first: VolumeId) -> impl Iterator<Item = (VolumeId, &Volume)> {
        self.ids.range(first..).map(|&id| (id, self.volume(id)))
    }

    pub fn extent(&self, (volume, extent): ExtentKey) -> Option<ExtentRef<'_>> {
        Some(self.get(volume)?.map().extent(extent))
    }

    /// For a pass over extents that looks at these next. Each call takes each a pointer further.
    pub fn prefetch(&self, next: impl Iterator<Item = ExtentKey>) {
        let steps = [Map::prefetch_extent, Map::prefetch_chunk, Map::prefetch_summary];
        for (step, (id, row)) in steps.into_iter().zip(next) {
            self.get(id).inspect(|volume| step(volume.map(), row));
        }
    }

    /// Every extent that has a row, from this one on.
    pub fn extents(&self, from: ExtentKey) -> impl Iterator<Item = (ExtentKey, ExtentRef<'_>)> {
        self.volumes_from(from.0).flat_map(move |(id, volume)| {
            let extents =
                volume.map().extents(if id == from.0 { from.1 } else { RowId::default() });
            extents.map(move |(extent, it)| ((id, extent), it))
        })
    }

    /// The chunk that has this row, and all later ones, each with the first row that it can have.
    pub fn chunks(&self, from: ExtentKey) -> impl Iterator<Item = (ExtentKey, &Chunk)> {
        self.volumes_from(from.0).flat_map(move |(id, volume)| {
            let chunks = volume.map().chunks(if id == from.0 { from.1 } else { RowId::default() });
            chunks.map(move |(first, it)| ((id, first), it))
        })
    }

    /// See [`Volume::note_swept`]. It is no change, since it only makes one quicker.
    pub fn note_swept(&mut self, volume: VolumeId, loss: &Arc<Loss>, next: RowId) {
        self.edit(volume, |it| it.note_swept(loss, next));
    }

    /// `format` is the version that the change is recorded in, and `address` that of its payload. Only
    /// applying an entry has an outcome.
    pub fn make(
        &mut self,
        change: Change,
        format: Version,
        address: Address,
        garbage: &mut Vec<Garbage>,
    ) -> Option<Outcome> {
        match change {
            Change::Apply { volume } => {
                return self.edit(volume, |it| it.apply(format, garbage))?;
            }
            Change::Notes(notes) => self.notes = notes,
            Change::Vote { volume, vote } => self.edit(volume, |it| it.set_vote(vote))?,
            Change::Install { volume, vote, state, changed } if self.get(volume).is_none() => {
                let inheritance = state.base().map(|base| self.inherit(base, &changed));
                self.insert(volume, Volume::new(vote, *state, changed, inheritance));
            }
            Change::Install { volume, vote, state, changed } => self.edit(volume, |it| {
                it.set_vote(vote);
                it.install(*state, changed, garbage);
            })?,
            Change::Remove { volume, .. } if is_base(volume) => {}
            Change::Remove { volume, up_to } => {
                let volume = self.remove(volume, up_to)?;
                volume.base().into_iter().for_each(|base| self.release(base, garbage));
                volume.into_garbage(garbage);
            }
            Change::Undelete { volume, up_to } => {
                *self.tombstones.get_mut(&volume).filter(|it| **it >= DELETED_TOMBSTONE)? = up_to;
            }
            Change::Rename { from, to } => {
                let volume = self.remove(from, self.get(from)?.replica().vote.me)?;
                self.insert(to, volume);
            }
            Change::Append { volume, entry, units, upper_sums, data } => {
                let (owed_units, noted_layer) = Default::default();
                let logged =
                    Logged { entry, units, address, owed_units, upper_sums, data, noted_layer };
                self.edit(volume, |it| it.append(logged, garbage))??;
            }
            Change::MoveEntry { volume, index } => {
                self.edit(volume, |it| it.move_entry(index, address, garbage))??
            }
            Change::Trim { volume, blocks, version } => {
                self.edit(volume, |it| it.zero(blocks, version, garbage))?
            }
            Change::Put { key: (volume, extent), homes, slots } => {
                let slots = slots.into_iter().map(|(block, slot)| match slot.place {
                    Place::Log(offset @ ..COLD_START) => {
                        (block, slot.at(Place::Log(address + offset)))
                    }
                    _ => (block, slot),
                });
                self.edit(volume, |it| it.put(extent, homes, slots, it.layout(format), garbage))?;
            }
            Change::Cells { key: (volume, row), cells } => {
                self.edit(volume, |it| it.set_cells(row, cells, garbage))?;
            }
            Change::Promoted { key: (volume, row), blocks } => {
                self.edit(volume, |it| it.promote(row, blocks, garbage))?;
            }
            Change::Scrubbed(key) => self.scrub_place = key,
            Change::DamagedInLog { key: (volume, row), blocks } => {
                self.edit(volume, |it| it.mark_damaged(row, blocks, garbage))?;
            }
            Change::Masks { volume, extent, masks } => {
                self.edit(volume, |it| it.add_masks(extent, &masks))?
            }
            Change::Gaps { volume, extent, gaps } => {
                self.edit(volume, |it| it.set_gaps(extent, gaps))?
            }
            Change::Page { key: (volume, extent), page, version, folded } => {
                self.edit(volume, |it| it.set_page(extent, page, version, folded, garbage))?;
            }
            Change::DropPage { key: (volume, extent), is_replaced } => {
                self.edit(volume, |it| it.drop_page(extent, is_replaced, garbage))?;
            }
            Change::Drive { number, known } => drop(self.drives.insert(number, known)),
            Change::Lost(loss) => {
                self.drives.retain(|number, _| !loss.drives.contains(number));
                self.edit_all(|it| it.lose(&loss, garbage));
            }
            Change::LostIn { volume, rows, loss } => {
                self.edit(volume, |it| it.lose_in(rows, &loss, garbage))?
            }
            Change::Expect { volume, bytes } => self.edit(volume, |it| it.expect_size(bytes))?,
            Change::DropFromBase { base, extent } => {
                self.edit(Some(base).filter(|it| is_base(*it))?, |it| it.unfill(extent, garbage))?
            }
            Change::Distrust => self.edit_all(Volume::distrust),
            Change::Verified((volume, extent)) => {
                self.edit(volume, |it| it.set_verified(extent))?
            }
            Change::Image(_) | Change::ColdSegment(..) => {}
            Change::MergeDown { key: (volume, row), how } => {
                self.edit(volume, |it| it.merge_down(row, how, garbage))??;
            }
        }
        None
    }

    /// Takes it apart, a piece at a time, so that what has been imaged is no longer shared.
    pub fn into_image(self, version: Version) -> impl Iterator<Item = Image> + Send {
        let Self { notes, tombstones, drives, scrub_place, mut volumes, ids, .. } = self;
        let (tombstones, drives) = (tombstones.into_iter().collect(), drives.into_iter().collect());
        let volumes = ids.into_iter().flat_map(move |id| {
            let volume = volumes.remove(&id).expect("each id has a volume");
            let (mut replica, map, masks) = Arc::unwrap_or_clone(volume).into_parts();
            let missing =
                (version >= Version::SLICED_WALKS).then(|| replica.missing_blocks.take_parts());
            let missing = missing.into_iter().flatten().map(move |part| Image::Missing(id, part));
            let chunks = map.into_image(id, version);
            let masks = masks.into_extents().map(move |(extent, it)| Image::Masks(id, extent, it));
            [Image::Volume(id, Box::new(replica))]
                .into_iter()
                .chain(missing)
                .chain(chunks)
                .chain(masks)
        });
        let place = (scrub_place != ExtentKey::default()).then_some(Image::ScrubPlace(scrub_place));
        [Image::Shard { notes, tombstones, drives }].into_iter().chain(place).chain(volumes)
    }

    pub fn load(&mut self, image: Image) {
        match image {
            Image::Shard { notes, tombstones, drives } => {
                self.notes = notes;
                (self.tombstones, self.drives) =
                    (tombstones.into_iter().collect(), drives.into_iter().collect());
            }
            Image::Volume(id, replica) => {
                self.insert(id, Volume::from_parts(*replica, Map::default()))
            }
            Image::Chunk(id, number, chunk) => {
                self.edit(id, |it| it.add_chunk(number, (*chunk).into()));
            }
            Image::PackedChunk(id, number, chunk) => {
                self.edit(id, |it| it.add_chunk(number, (*chunk).into()));
            }
            Image::Masks(id, extent, masks) => _ = self.edit(id, |it| it.load_masks(extent, masks)),
            Image::Missing(id, part) => _ = self.edit(id, |it| it.load_missing(part)),
            Image::ScrubPlace(key) => self.scrub_place = key,
            Image::End(_) => {}
        }
    }

    /// Gives the unapplied entries their data, after a restart.
    pub fn load_entries<E>(
        &mut self,
        mut load: impl FnMut(&Logged) -> Result<Bytes, E>,
    ) -> Result<(), E> {
        self.ids.iter().try_for_each(|id| {
            let volume = self.volumes.get_mut(id).expect("each id has a volume");
            Arc::make_mut(volume).load_entries(&mut load)
        })
    }

    /// For a new copy of a clone that has data in these extents. It adds the base if the store lacks that.
    fn inherit(&mut self, base: Base, extents: &RoaringBitmap) -> Inheritance {
        let mut found = self.bases.find(base.id);
        if Bug::BasesAreConfused.is_planted() {
            found = self.bases.all().find(|it| it.0.volume == base.id.volume).map(|it| it.1);
        }
        let id = found.unwrap_or_else(|| self.bases.unused_id());
        if found.is_none() {
            self.insert(id, Volume::new_base(extents.clone(), base.bytes));
        } else if self.volume(id).has_unreserved_gaps() {
            self.edit(id, |it| it.expect_size(base.bytes.min(FOOTPRINT_BYTES_MAX)));
        }
        self.volume(id).bequeath(id, extents)
    }

    /// One of the base's heirs has been removed. The base goes with the last.
    fn release(&mut self, base: VolumeId, garbage: &mut Vec<Garbage>) {
        if self.bases.heirs(base).next().is_none() {
            self.take(base).expect("it had an heir").into_garbage(garbage);
        } else if Bug::BaseGoesWithAnyHeir.is_planted() {
            self.take(base).expect("it has an heir").into_garbage(garbage);
            self.insert(base, Volume::new_base(RoaringBitmap::new(), 0));
        }
        self.unreserve(base);
    }

    fn insert(&mut self, id: VolumeId, volume: Volume) {
        self.bases.add(id, &volume);
        self.tally += volume.tally();
        self.ids.insert(id);
        self.volumes.insert(id, Arc::new(volume));
    }

    fn remove(&mut self, id: VolumeId, up_to: ReplicaId) -> Option<Volume> {
        let tombstone = self.tombstones.entry(id).or_default();
        *tombstone = up_to.max(*tombstone);
        self.take(id)
    }

    fn take(&mut self, id: VolumeId) -> Option<Volume> {
        let volume = self.volumes.remove(&id)?;
        self.bases.remove(id, &volume);
        self.ids.remove(&id);
        self.tally -= volume.tally();
        Some(Arc::unwrap_or_clone(volume))
    }

    fn edit<T>(&mut self, id: VolumeId, change: impl FnOnce(&mut Volume) -> T) -> Option<T> {
        let volume = Arc::make_mut(self.volumes.get_mut(&id)?);
        self.tally -= volume.tally();
        let needs = |it: &Volume| (it.is_filling_base(), it.replaced_extents().len());
        let before = volume.base().map(|base| (base, needs(volume)));
        let gaps = |it: &Volume| is_base(id).then(|| it.replica().missing_blocks.unfilled().len());
        let gaps_before = gaps(volume);
        let result = change(volume);
        self.tally += volume.tally();
        if let Some((base, _)) = before.filter(|it| it.1 != needs(volume)) {
            self.unreserve(base);
        } else if gaps(volume) < gaps_before {
            self.unreserve(id);
        }
        Some(result)
    }

    /// A base keeps no room once no heir needs any of its gaps.
    fn unreserve(&mut self, id: VolumeId) {
        let Some(base) = self.get(id).filter(|it| it.reserved_bytes() > 0) else { return };
        let gaps = base.replica().missing_blocks.unfilled();
        if self.bases.heirs(id).all(|heir| self.volume(heir).needed_extents().is_disjoint(gaps)) {
            self.edit(id, |it| it.expect_size(0));
        }
    }

    fn edit_all(&mut self, mut change: impl FnMut(&mut Volume)) {
        for id in self.ids.clone() {
            self.edit(id, &mut change);
        }
    }
}
