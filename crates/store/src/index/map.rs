//! One volume's map: where each block is, and which version it has.
//!
//! Memory holds a *row* for each extent that was ever written, with its units, its loose blocks and the
//! place of its page. A block that has changed since that page was written has a [delta](super::delta), which
//! overrides it. So no change ever needs a page to be read.
//!
//! Each of a volume's [layers](super::layers) has rows of its own, in [chunks](super::chunks). Only
//! [`Map::extents`] and [`Map::into_image`] go through every row, and whoever uses those takes a few at a time.

use std::ops::Range;
use std::sync::Arc;

use baton_proto::{Extent, Index, Version, VolumeId};
use roaring::{RoaringBitmap, RoaringTreemap};

use super::Image;
use super::chunk::Chunk;
use super::chunks::{Chunks, Group};
use super::extent::{ExtentMut, ExtentRef};
use super::loose::LooseList;
use super::packing::ones;
use super::page::PagePointer;
use super::row::Row;
use super::rows::CHUNK_EXTENTS;
use super::tally::Tally;
use crate::bits::Bits;
use crate::layout::{BOTTOM, Layer, RowId};

#[derive(Clone, Default)]
pub struct Map {
    /// Those that have rows, lowest first.
    levels: Vec<Level>,
    tally: Tally,
    /// The sums of the levels'.
    lowest: [u64; 2],
}

/// The rows of one layer.
#[derive(Clone)]
struct Level {
    layer: Layer,
    chunks: Chunks,
    tally: Tally,
    /// How many of its rows are their extents' lowest above the bottom layer, and how many the next lowest.
    lowest: [u64; 2],
}

impl Map {
    /// Without its buried rows.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Each extent may have two rows that don't count: one in the bottom layer, and one above. A clone
    /// that `shares_a_base` has none in the bottom layer, and so two above.
    pub fn buried_rows(&self, shares_a_base: bool) -> u64 {
        let bottom = self.level(BOTTOM).map_or(0, |it| it.tally.rows);
        self.tally.rows - bottom - self.lowest[0] - u64::from(shares_a_base) * self.lowest[1]
    }

    pub fn has_rows_in(&self, layer: Layer) -> bool {
        self.level(layer).is_some()
    }

    pub fn has(&self, row: RowId) -> bool {
        self.chunk(row).is_some_and(|it| it.present() >> within(row.extent()) & 1 == 1)
    }

    /// An extent that was never written has an empty row.
    pub fn extent(&self, row: RowId) -> ExtentRef<'_> {
        let held = if row.layer() == BOTTOM { Bits::ALL } else { Bits::NONE };
        let (blank, loose) = Default::default();
        self.get(row).unwrap_or(ExtentRef { row: blank, held, loose, deltas: &[] })
    }

    pub fn get(&self, row: RowId) -> Option<ExtentRef<'_>> {
        self.chunk(row)?.extent(within(row.extent()))
    }

    /// The rows that may share a page with this one, which is among them if it exists.
    pub fn neighbours(&self, row: RowId) -> impl Iterator<Item = (RowId, ExtentRef<'_>)> {
        let first = row.extent() - within(row.extent());
        let extents = self.chunk(row).into_iter().flat_map(Chunk::extents);
        extents.map(move |(within, it)| (RowId::new(row.layer(), first + within), it))
    }

    /// Whether any of those has this page.
    pub fn is_page_in_use(&self, near: RowId, page: PagePointer) -> bool {
        self.chunk(near).is_some_and(|chunk| chunk.pages().any(|it| it == page))
    }

    /// Prefetches the row and the delta of each of these blocks.
    pub fn prefetch(&self, blocks: [Option<(RowId, u8)>; 2]) {
        let chunks = blocks.map(|it| {
            let (row, block) = it?;
            Some((
                self.chunk(row).inspect(|it| baton_proto::prefetch(*it))?,
                within(row.extent()),
                block,
            ))
        });
        chunks.iter().flatten().for_each(|(chunk, within, _)| chunk.prefetch(*within));
        for (chunk, within, block) in chunks.into_iter().flatten() {
            chunk.prefetch_deltas(within, Some(block));
        }
    }

    /// Prefetches what says where the row is.
    pub fn prefetch_summary(&self, row: RowId) {
        self.chunk(row).into_iter().for_each(baton_proto::prefetch);
    }

    /// Prefetches the row, and what says where its deltas are.
    pub fn prefetch_chunk(&self, row: RowId) {
        self.chunk(row).inspect(|chunk| chunk.prefetch(within(row.extent())));
    }

    /// Prefetches all of its deltas.
    pub fn prefetch_extent(&self, row: RowId) {
        self.chunk(row).inspect(|chunk| chunk.prefetch_deltas(within(row.extent()), None));
    }

    /// Prefetches the extent's row in every layer, so that a read waits for them all at once.
    pub fn prefetch_stack(&self, extent: Extent) {
        if self.levels.len() > 1 {
            let chunks = || self.levels.iter().filter_map(|it| it.chunks.get(extent));
            chunks().for_each(baton_proto::prefetch);
            chunks().for_each(|chunk| chunk.prefetch(within(extent)));
        }
    }

    /// The extent's rows in these layers, highest first, each with the blocks that it holds. The
    /// bottom layer holds them all, with or without a row.
    pub fn stack(
        &self,
        extent: Extent,
        layers: Range<Layer>,
    ) -> impl Iterator<Item = (RowId, Bits)> {
        let uppers = self.levels_in(layers.start.max(BOTTOM + 1)..layers.end).iter().rev();
        let uppers = uppers
            .filter_map(move |it| Some((it.layer, it.chunks.get(extent)?.held(within(extent))?)));
        let bottom = layers.contains(&BOTTOM).then_some((BOTTOM, Bits::ALL));
        uppers.chain(bottom).map(move |(layer, held)| (RowId::new(layer, extent), held))
    }

    /// The blocks that are not zeros in the highest of those rows that holds them.
    pub fn data(&self, extent: Extent, layers: Range<Layer>) -> Bits {
        let (mut data, mut rest) = (Bits::NONE, Bits::ALL);
        for level in self.levels_in(layers).iter().rev() {
            let Some(it) = level.chunks.get(extent).and_then(|it| it.extent(within(extent))) else {
                continue;
            };
            (data, rest) = (data | (rest & it.held & it.row.data), rest & !it.held);
            if rest.is_empty() {
                break;
            }
        }
        data
    }

    /// Those of these extents that have a row in any of the layers.
    pub fn extents_among(&self, layers: Range<Layer>, range: Range<Extent>) -> RoaringBitmap {
        let mut masks = std::collections::BTreeMap::<_, u16>::new();
        for level in self.levels_in(layers) {
            let chunks = level.chunks.from(range.start).take_while(|it| it.0 < range.end);
            chunks.for_each(|(first, chunk)| *masks.entry(first).or_default() |= chunk.present());
        }
        let extents = masks
            .into_iter()
            .flat_map(|(first, mask)| ones(mask).map(move |at| first + at as Extent));
        extents.filter(|it| range.contains(it)).collect()
    }

    /// Those of these extents that have rows in one layer.
    pub fn extents_in(&self, layer: Layer, range: Range<Extent>) -> impl Iterator<Item = Extent> {
        self.level(layer).into_iter().flat_map(move |it| it.chunks.extents(range.clone()))
    }

    /// Those that have data in this layer or a lower one.
    pub fn extents_with_data(&self, top: Layer) -> RoaringBitmap {
        let levels = self.levels.iter().take_while(|it| it.layer <= top);
        levels.fold(RoaringBitmap::new(), |all, it| all | it.chunks.select(0, Chunk::with_data))
    }

    /// Those that have a later version. It looks into a chunk only if that has both earlier and later ones.
    pub fn written_since(
        &self,
        index: Index,
        first_version: impl Fn(Layer) -> Index,
    ) -> RoaringBitmap {
        self.levels.iter().fold(RoaringBitmap::new(), |all, level| {
            let first = first_version(level.layer).max(1);
            all | level.chunks.select(index.saturating_add(1), |it| it.written_since(index, first))
        })
    }

    /// The highest version of any block.
    pub fn newest(&self) -> Index {
        self.levels.iter().rev().fold(0, |newest, level| level.chunks.newest(newest))
    }

    /// The ids of all of its rows.
    pub fn rows(&self) -> RoaringTreemap {
        RoaringTreemap::from_bitmaps(
            self.levels.iter().map(|it| (it.layer, it.chunks.select(0, Chunk::present))),
        )
    }

    /// Those that have rows, from this one on.
    pub fn extents(&self, from: RowId) -> impl Iterator<Item = (RowId, ExtentRef<'_>)> {
        self.chunks(from).flat_map(move |(first, chunk)| {
            let rows = ones(chunk.present()).map(move |at| RowId(first.0 + at as u64));
            rows.filter(move |row| *row >= from)
                .filter_map(|row| Some((row, chunk.extent(within(row.extent()))?)))
        })
    }

    /// The one that has this row, and all later ones, each with the first row that it can have.
    pub fn chunks(&self, from: RowId) -> impl Iterator<Item = (RowId, &Chunk)> {
        let levels = &self.levels[self.levels.partition_point(|it| it.layer < from.layer())..];
        levels.iter().flat_map(move |level| {
            let chunks =
                level.chunks.from(if level.layer == from.layer() { from.extent() } else { 0 });
            chunks.map(|(first, chunk)| (RowId::new(level.layer, first), chunk))
        })
    }

    pub fn edit<T>(&mut self, row: RowId, change: impl FnOnce(&mut ExtentMut) -> T) -> T {
        let (within, is_bottom) = (within(row.extent()), row.layer() == BOTTOM);
        let new = if is_bottom || self.has(row) { 0 } else { 1 << within };
        self.edit_chunk(row, new, |chunk, tally| chunk.edit(within, is_bottom, tally, change))
    }

    /// Takes out a row that is above the bottom layer.
    pub fn remove(&mut self, row: RowId) -> Option<(Row, LooseList)> {
        let (removed, within) =
            (self.get(row).map(|it| (it.row, it.loose.to_list()))?, within(row.extent()));
        self.edit_chunk(row, 1 << within, |chunk, tally| chunk.remove(within, tally));
        Some(removed)
    }

    /// For one from a checkpoint, which has each once.
    pub fn add_chunk(&mut self, first: RowId, new: Chunk) {
        self.edit_chunk(first, new.present(), |chunk, tally| {
            if chunk.present() == 0 {
                *chunk = new;
                *tally += chunk.sum_up();
            }
        });
    }

    /// Takes out a layer and all higher ones.
    pub fn remove_layers_from(
        &mut self,
        lowest: Layer,
    ) -> impl Iterator<Item = Arc<Group>> + use<> {
        let removed = self.levels.split_off(self.levels.partition_point(|it| it.layer < lowest));
        for level in &removed {
            self.tally -= level.tally;
            self.lowest = [0, 1].map(|nth| self.lowest[nth] - level.lowest[nth]);
        }
        removed.into_iter().flat_map(|level| level.chunks.into_groups())
    }

    /// The tally as a restart would find it.
    pub fn recount(&self) -> Tally {
        let mut map = Self::default();
        self.chunks(RowId::default())
            .for_each(|(first, chunk)| map.add_chunk(first, chunk.clone()));
        assert_eq!((map.lowest, map.newest()), (self.lowest, self.newest()));
        map.tally
    }

    pub fn into_image(self, id: VolumeId, version: Version) -> impl Iterator<Item = Image> {
        self.levels.into_iter().flat_map(move |Level { layer, chunks, .. }| {
            chunks.map_into(move |first, it| it.to_image(id, RowId::new(layer, first), version))
        })
    }

    /// `extents` has a bit for each whose row comes or goes.
    fn edit_chunk<T>(
        &mut self,
        row: RowId,
        extents: u16,
        change: impl FnOnce(&mut Chunk, &mut Tally) -> T,
    ) -> T {
        let extents = if row.layer() == BOTTOM { 0 } else { extents };
        self.count_lowest(row.extent(), extents, |count, rows| *count -= rows);
        let at = self.search(row.layer()).unwrap_or_else(|at| {
            let (chunks, tally, lowest) = Default::default();
            self.levels.insert(at, Level { layer: row.layer(), chunks, tally, lowest });
            at
        });
        let Level { chunks, tally, .. } = &mut self.levels[at];
        self.tally -= *tally;
        let result = chunks.edit(row.extent(), |chunk| change(chunk, tally));
        self.tally += *tally;
        if chunks.is_empty() {
            self.levels.remove(at);
        }
        self.count_lowest(row.extent(), extents, |count, rows| *count += rows);
        result
    }

    /// Goes through the two lowest upper rows of some of a chunk's extents, with the counts that they are in.
    fn count_lowest(&mut self, extent: Extent, extents: u16, count: impl Fn(&mut u64, u64)) {
        let mut wanted = [extents, 0];
        for level in self.levels.iter_mut().filter(|it| it.layer != BOTTOM) {
            if wanted == [0; 2] {
                break;
            }
            let present = level.chunks.get(extent).map_or(0, Chunk::present);
            for (nth, wanted) in wanted.into_iter().enumerate() {
                count(&mut level.lowest[nth], (present & wanted).count_ones().into());
                count(&mut self.lowest[nth], (present & wanted).count_ones().into());
            }
            wanted = [wanted[0] & !present, (wanted[1] & !present) | (wanted[0] & present)];
        }
    }

    fn chunk(&self, row: RowId) -> Option<&Chunk> {
        self.level(row.layer())?.chunks.get(row.extent())
    }

    fn level(&self, layer: Layer) -> Option<&Level> {
        Some(&self.levels[self.search(layer).ok()?])
    }

    fn levels_in(&self, layers: Range<Layer>) -> &[Level] {
        let below = |layer| self.levels.partition_point(|it| it.layer < layer);
        self.levels.get(below(layers.start)..below(layers.end)).unwrap_or_default()
    }

    /// Most calls are for the top.
    fn search(&self, layer: Layer) -> Result<usize, usize> {
        match self.levels.last() {
            Some(top) if top.layer == layer => Ok(self.levels.len() - 1),
            _ => self.levels.binary_search_by_key(&layer, |it| it.layer),
        }
    }
}

pub fn is_same_chunk(a: RowId, b: RowId) -> bool {
    a.layer() == b.layer() && a.extent() / CHUNK_EXTENTS == b.extent() / CHUNK_EXTENTS
}

/// An extent's place in its chunk.
fn within(extent: Extent) -> Extent {
    extent % CHUNK_EXTENTS
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::index::{Place, Slot};

    fn reload(map: &Map, version: Version) -> Map {
        let mut loaded = Map::default();
        for piece in map.clone().into_image(VolumeId(1), version) {
            match piece {
                Image::Chunk(_, first, it) => loaded.add_chunk(first, (*it).into()),
                Image::PackedChunk(_, first, it) => loaded.add_chunk(first, (*it).into()),
                _ => unreachable!(),
            }
        }
        loaded
    }

    proptest! {
        /// Each step puts a slot in some blocks of an extent, or drops their deltas.
        #[test]
        fn runs_of_zeros_act_as_a_delta_for_each_block_and_survive_a_checkpoint(
            steps in prop::collection::vec((0..4u32, 0..256u64, 1..200u64, 1..4u64, 0..5), 0..40),
        ) {
            let (mut map, mut model) = (Map::default(), BTreeMap::<_, Slot>::new());
            for (extent, first, count, version, kind) in steps {
                let (row, blocks) = (RowId::new(1, extent), Bits::of_range(&(first..first + count), 0));
                if kind == 0 {
                    map.edit(row, |it| it.drop_deltas(blocks));
                    model.retain(|key: &(RowId, u8), _| key.0 != row || !blocks.contains(key.1));
                    continue;
                }
                let slot = Slot::zeros(version).at(if kind == 1 { Place::Home } else { Place::Zeros });
                for block in blocks.iter() {
                    let is_taken = model.get(&(row, block)).is_none_or(|it| it.version <= version);
                    prop_assert_eq!(map.edit(row, |it| it.put(block, slot)), is_taken);
                    model.extend(is_taken.then_some(((row, block), slot)));
                }
            }
            let tally = map.tally();
            for map in [reload(&map, Version(20)), reload(&map, Version::NEWEST), map] {
                prop_assert_eq!(map.tally(), tally);
                let slots = map.extents(RowId::default());
                let slots = slots.flat_map(|(row, it)| it.deltas().map(move |(at, it)| ((row, at), it)));
                prop_assert_eq!(Vec::from_iter(slots), Vec::from_iter(model.clone()));
                prop_assert!(model.iter().all(|(key, it)| map.extent(key.0).delta(key.1) == Some(*it)));
            }
        }

        /// Each step writes to a row, empties it, removes it, or drops its layer and those above.
        #[test]
        fn summaries_agree_with_the_rows_and_a_frozen_copy_stays_as_it_was(
            steps in prop::collection::vec((0..5u32, prop::sample::select(vec![0, 1, 15, 16, 1023, 1024, 70_000]), 0..10u64, 0..12), 0..60),
        ) {
            let (mut map, mut model, mut frozen) = (Map::default(), BTreeMap::new(), Vec::new());
            for (layer, extent, version, kind) in steps {
                let (row, version) = (RowId::new(layer, extent), 10 * u64::from(layer) + version);
                match kind {
                    0 if layer != BOTTOM => {
                        map.remove_layers_from(layer).for_each(drop);
                        model.retain(|row: &RowId, _| row.layer() < layer);
                    }
                    1 | 2 if layer != BOTTOM => _ = (map.remove(row), model.remove(&row)),
                    3 => {
                        map.edit(row, |it| (it.drop_deltas(Bits::ALL), it.row.data = Bits::NONE));
                        model.insert(row, (0, false));
                    }
                    4 => frozen.push((map.clone(), model.clone())),
                    _ => {
                        map.edit(row, |it| it.put(0, Slot::zeros(version).at(Place::Home)));
                        model.insert(row, (model.get(&row).map_or(0, |it| it.0).max(version), true));
                    }
                }
            }
            frozen.extend([(reload(&map, Version::NEWEST), model.clone()), (map, model)]);
            for (map, model) in frozen {
                let rows = |is_in: &dyn Fn(Layer, Index, bool) -> bool| {
                    let rows = model.iter().filter(|(row, it)| is_in(row.layer(), it.0, it.1));
                    RoaringBitmap::from_iter(rows.map(|(row, _)| row.extent()))
                };
                prop_assert!(map.extents(RowId::default()).map(|it| it.0).eq(model.keys().copied()));
                prop_assert!(map.rows().into_iter().eq(model.keys().map(|it| it.0)));
                prop_assert_eq!(map.newest(), model.values().map(|it| it.0).max().unwrap_or(0));
                prop_assert_eq!(map.extents_with_data(2), rows(&|layer, _, has| layer <= 2 && has));
                for index in 0..50 {
                    let found = map.written_since(index, |layer| 10 * u64::from(layer));
                    prop_assert_eq!(found, rows(&|_, version, _| version > index));
                }
                let uppers = |extent| model.keys().filter(|it| it.layer() != BOTTOM && it.extent() == extent).count();
                for free in [1, 2] {
                    let buried: usize = rows(&|_, _, _| true).iter().map(|it| uppers(it).saturating_sub(free)).sum();
                    prop_assert_eq!(map.buried_rows(free == 2), buried as u64);
                }
                prop_assert_eq!(map.tally(), map.recount());
            }
        }
    }

    #[test]
    fn the_tally_follows_deltas_that_are_added_replaced_refused_and_dropped() {
        let (mut map, row) = (Map::default(), RowId::new(BOTTOM, 3));
        let mut logged_after = |change: &dyn Fn(&mut ExtentMut)| {
            map.edit(row, |extent| change(extent));
            assert_eq!(map.tally(), map.recount());
            map.tally().logged
        };
        let slot = |version, place| Slot { version, place, sum: crate::sums::Sum::NONE };
        assert_eq!(logged_after(&|it| _ = it.put(0, slot(1, Place::Log(10)))), 1);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(2, Place::Log(11)))), 2);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(3, Place::Log(12)))), 2);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(3, Place::Home))), 1);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(2, Place::Log(11)))), 1);
        assert_eq!(logged_after(&|it| it.drop_deltas(Bits::ALL)), 0);
    }
}
