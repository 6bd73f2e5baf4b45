//! All that the store keeps in memory: a function of the changes so far.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use baton_proto::{Extent, Outcome, ReplicaId, VolumeId};
use rustc_hash::FxBuildHasher;

use crate::change::{Change, Image};
use crate::layout::{ExtentKey, Geometry, Location, Pointer};
use crate::map::{Base, Cache, Map, Page, Size, View};
use crate::segments::{Ledger, Segments, Status};
use crate::volume::{Logged, Volume};

pub struct Tables {
    pub notes: Vec<u8>,
    pub tombstones: BTreeMap<VolumeId, ReplicaId>,
    pub volumes: BTreeMap<VolumeId, Box<Volume>>,
    pub segments: Segments,
    pub cache: Cache,
    /// Of all the volumes.
    pub size: Size,
}

impl Tables {
    pub fn new(geometry: Geometry, cached_pages: usize) -> Self {
        let pages = NonZeroUsize::new(cached_pages).unwrap_or(NonZeroUsize::MIN);
        // Sized afterwards, so that an idle store does not pay for a full cache's table.
        let mut cache = Cache::unbounded_with_hasher(FxBuildHasher);
        cache.resize(pages);
        let (notes, tombstones, volumes) = Default::default();
        let segments = Segments::new(geometry);
        Self { notes, tombstones, volumes, segments, cache, size: Size::default() }
    }

    /// Makes a change whose payload starts at `payload`. Applying an entry has an outcome.
    ///
    /// A checkpoint is written piece by piece among other changes, so replay meets changes to
    /// things whose image is yet to come. It may skip those or get them wrong: the image will
    /// replace them. A replica's image comes before its map's, so what a change does to the
    /// replica must never depend on the map.
    pub fn make(&mut self, change: Change, payload: Location) -> Option<Outcome> {
        match change {
            Change::Notes(notes) => self.notes = notes,
            Change::Free(segment) => self.segments.set(segment, Status::Free { written: true }),
            Change::Discarded(segment) => {
                self.segments.set(segment, Status::Free { written: false });
            }
            Change::ColdWritten { end, position, keys } => {
                self.segments.extend_cold(end, position, keys);
            }
            Change::ColdClosed(summary) => self.segments.close_cold(summary),
            Change::Image(Image::Cold(head)) => self.segments.cold = head,
            Change::Rename { volume, from, to, up_to } => {
                self.raise_tombstone(from, up_to);
                self.volumes.get_mut(&volume)?.replica.name = to;
            }
            Change::Remove { volume, name, up_to } => {
                self.raise_tombstone(name, up_to);
                let size = self.volumes.remove(&volume)?.map.size();
                self.size -= size;
                self.segments.drift += size.total();
            }
            Change::Install { volume, name, vote, state, changed }
                if !self.volumes.contains_key(&volume) =>
            {
                self.volumes.insert(volume, Box::new(Volume::new(name, vote, *state, changed)));
            }
            Change::Image(Image::Replica(volume, replica))
                if !self.volumes.contains_key(&volume) =>
            {
                let (replica, map) = (*replica, Map::default());
                self.volumes.insert(volume, Box::new(Volume { replica, map }));
            }
            Change::Image(Image::Tombstones(tombstones)) => {
                tombstones.into_iter().for_each(|(id, up_to)| self.raise_tombstone(id, up_to));
            }
            Change::Image(Image::Segments { first, rows }) => self.segments.restore(first, rows),
            change => {
                return self.edit(change.volume()?, |volume, cache, ledger| {
                    change_volume(volume, change, payload, cache, ledger)
                })?;
            }
        }
        None
    }

    /// Takes in a page that was read for this extent.
    pub fn admit(&mut self, (volume, extent): ExtentKey, pointer: Pointer, page: Page) {
        self.edit(volume, |volume, _, ledger| {
            volume.map.settle(extent, &page, &mut ledger.account(extent));
        });
        self.cache.put(pointer, page);
    }

    pub fn volume(&self, id: VolumeId) -> &Volume {
        self.volumes.get(&id).unwrap_or_else(|| panic!("the store has no {id}"))
    }

    pub fn view(&self, (volume, extent): ExtentKey) -> Result<View<'_>, Pointer> {
        self.volume(volume).map.view(extent, &self.cache)
    }

    pub fn is_dirty(&self, (volume, extent): ExtentKey) -> bool {
        self.volume(volume).map.dirty(extent).next() == Some(extent)
    }

    pub fn page_of(&self, (volume, extent): ExtentKey) -> Option<Pointer> {
        match self.volumes.get(&volume)?.map.row(extent).base {
            Base::Page(pointer) => Some(pointer),
            Base::Blank(_) => None,
        }
    }

    /// The first extent at or after `from` that `first` finds in a map.
    pub fn next_extent(
        &self,
        from: ExtentKey,
        first: impl Fn(&Map, Extent) -> Option<Extent>,
    ) -> Option<ExtentKey> {
        self.volumes.range(from.0..).find_map(|(id, volume)| {
            Some((*id, first(&volume.map, if *id == from.0 { from.1 } else { 0 })?))
        })
    }

    fn edit<T>(
        &mut self,
        id: VolumeId,
        edit: impl FnOnce(&mut Volume, &Cache, &mut Ledger) -> T,
    ) -> Option<T> {
        let volume = self.volumes.get_mut(&id)?;
        self.size -= volume.map.size();
        let result = edit(volume, &self.cache, &mut self.segments.ledger(id));
        self.size += volume.map.size();
        Some(result)
    }

    fn raise_tombstone(&mut self, volume: VolumeId, up_to: ReplicaId) {
        if up_to > self.tombstones.get(&volume).copied().unwrap_or_default() {
            self.tombstones.insert(volume, up_to);
        }
    }
}

fn change_volume(
    volume: &mut Volume,
    change: Change,
    payload: Location,
    cache: &Cache,
    ledger: &mut Ledger,
) -> Option<Outcome> {
    let replica = &mut volume.replica;
    match change {
        Change::Apply { .. } => return volume.apply(cache, ledger),
        Change::Append { entry, data, .. } => {
            replica.unapplied.truncate(replica.offset(entry.stamp.index)?);
            replica.unapplied.push_back(Logged { entry, location: payload, data });
        }
        Change::MoveEntry { index, .. } => {
            let offset = replica.offset(index)?;
            replica.unapplied.get_mut(offset)?.location = payload;
        }
        Change::Trim { blocks, version, .. } => volume.zero(blocks, version, cache, ledger),
        Change::Vote { vote, .. } => replica.vote = vote,
        Change::Install { vote, state, changed, .. } => volume.install(vote, *state, changed),
        Change::Gaps { key: (_, extent), gaps } => replica.flaws.set_gaps(extent, gaps),
        Change::Swap { key: (_, extent), slots } => {
            volume.put(extent, slots.into_iter(), cache, ledger);
        }
        Change::Blocks { key: (_, extent), mut slots } => {
            for pointer in slots.iter_mut().filter_map(|(_, slot)| slot.pointer_mut()) {
                pointer.location += payload;
            }
            volume.put(extent, slots.into_iter(), cache, ledger);
        }
        Change::Page { key: (_, extent), sum, mapped } => {
            let base = Base::Page(Pointer { location: payload, sum });
            volume.rebase(extent, base, mapped, &mut ledger.account(extent));
        }
        Change::Blank { key: (_, extent), version } => {
            volume.rebase(extent, Base::Blank(version), 0, &mut ledger.account(extent));
        }
        Change::PageLost { key: (_, extent) } => volume.lose_page(extent, cache, ledger),
        Change::Image(Image::Replica(_, image)) => *replica = *image,
        Change::Image(Image::Map(_, image)) => volume.map.restore(image),
        _ => unreachable!("not a change within a volume"),
    }
    None
}
