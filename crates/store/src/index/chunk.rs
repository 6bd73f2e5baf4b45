//! A *chunk*: the rows and deltas of sixteen neighbouring extents in one layer. Copies of a chunk share
//! both until one of them changes, and each apart from the other.

use std::ops::Range;
use std::sync::Arc;

use baton_proto::planted::Work;
use baton_proto::{Extent, Index, Since, Version, prefetch};
use serde::{Deserialize, Serialize};

use super::delta::{Delta, GUESS_ERROR, guess};
use super::extent::{ExtentMut, ExtentRef, highest, pageless_trims};
use super::loose::{Loose, SHORT_ENTRY_BYTES};
use super::packing::ones;
use super::page::PagePointer;
use super::row::Row;
use super::rows::{CHUNK_EXTENTS, PAGE_BYTES, Rows, is_sparse};
use super::runs::{self, Run};
use super::tally::Tally;
use super::{Garbage, Image};
use crate::bits::Bits;
use crate::layout::{Address, BOTTOM, Cell, RowId, Unit};

/// About what a row takes in a checkpoint, with its page and its part of its chunk's header.
const ROW_IMAGE_BYTES: u64 = 64;
/// One that has only loose blocks takes this much, beside those and its page.
const SPARSE_ROW_IMAGE_BYTES: u64 = 8;
/// One that has neither data nor a page takes only this much, if the extent before it has a row,
const BLANK_ROW_IMAGE_BYTES: u64 = 8;
/// and this much more unless the two hold the same blocks.
const HELD_IMAGE_BYTES: u64 = 32;

type Counts = [u16; CHUNK_EXTENTS as usize];

/// Beside its rows it has what a walk over a volume asks of them, so that such a walk need not look at those.
#[derive(Clone, Default)]
pub struct Chunk {
    rows: Rows,
    deltas: Option<Arc<Deltas>>,
    /// The highest version of any block.
    newest: Index,
    /// A bit for each extent that has a row, for each whose row has data, and for each whose row has a version.
    present: u16,
    with_data: u16,
    versioned: u16,
}

#[derive(Clone, Default)]
struct Deltas {
    /// In the order of their blocks.
    all: Vec<Delta>,
    /// How many of them each extent has.
    counts: Counts,
}

/// A [`Chunk`] in a checkpoint before version 21, and since then if only trims have made it. Those take least room so.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoredChunk {
    /// A bit for each extent that has a row.
    present: u16,
    #[serde(with = "runs")]
    rows: Vec<Row>,
    /// The blocks that each row holds, as data or as zeros. The bottom layer has no need of it.
    #[serde(with = "runs")]
    held: Vec<Bits>,
    /// One for each block.
    #[serde(with = "runs")]
    deltas: Vec<Delta>,
    counts: Counts,
    /// Each with its extent's place in the chunk and its number there, in order.
    loose: Since<21, Vec<(u8, u8, Option<Cell>)>>,
}

/// Any other. Its rows are as they are in memory.
#[derive(Debug, Serialize, Deserialize)]
pub struct PackedChunk {
    rows: Rows,
    deltas: Option<PackedDeltas>,
}

#[derive(Debug, Serialize, Deserialize)]
struct PackedDeltas {
    /// One for each block.
    #[serde(with = "runs")]
    all: Vec<Delta>,
    counts: Counts,
}

/// See [`Chunk::survey`].
pub enum InChunk {
    Home(Unit),
    /// With a bit for each.
    Cells(Unit, u16),
    Page(Cell),
    Logged(Address),
    /// The row has blocks to [promote](crate::promotion).
    Stranded,
}

impl Chunk {
    fn new(rows: Rows, deltas: Deltas) -> Self {
        let deltas = (!deltas.all.is_empty()).then(|| Arc::new(deltas));
        Self { present: rows.present(), rows, deltas, ..Self::default() }
    }

    /// Sums up one that has come from a checkpoint, and returns its tally.
    pub(super) fn sum_up(&mut self) -> Tally {
        let mut tally = Tally::default();
        let (mut newest, mut with_data, mut versioned) = (0, 0, 0);
        for (within, sparse) in self.rows.skim() {
            let (version, has_data) = if let Some((version, loose)) = sparse {
                let (row, deltas) =
                    (Tally::of_loose_row(loose.blocks(), loose), self.deltas_of(within));
                tally += Tally { image_bytes: sparse_image_bytes(row.loose_blocks), ..row };
                deltas.iter().for_each(|delta| tally += Tally::of_delta(delta));
                (highest(version, deltas), true)
            } else {
                let Some(extent) = self.extent(within) else { continue };
                tally += extent.tally();
                tally.image_bytes +=
                    self.image_bytes(within, &extent.row, &extent.held, extent.loose);
                (extent.version(), !extent.row.data.is_empty())
            };
            newest = newest.max(version);
            with_data |= u16::from(has_data) << within;
            versioned |= u16::from(version > 0) << within;
        }
        (self.newest, self.with_data, self.versioned) = (newest, with_data, versioned);
        tally.image_bytes += self.page_image_bytes();
        tally
    }

    pub fn newest(&self) -> Index {
        self.newest
    }

    pub fn present(&self) -> u16 {
        self.present
    }

    pub fn has_deltas(&self) -> bool {
        self.deltas.is_some()
    }

    pub fn with_data(&self) -> u16 {
        self.with_data
    }

    /// The extents that have a later version. `first` is the lowest that can be in its layer.
    pub fn written_since(&self, index: Index, first: Index) -> u16 {
        match () {
            () if self.newest <= index => 0,
            () if first > index => self.versioned,
            () => {
                Work::add(1);
                let is_later = |within: &usize| self.version(*within as Extent) > index;
                ones(self.present).filter(is_later).map(|within| 1 << within).sum()
            }
        }
    }

    pub fn extent(&self, within: Extent) -> Option<ExtentRef<'_>> {
        if self.present >> within & 1 == 0 {
            return None;
        }
        Work::add(1);
        let (row, held, loose) = self.rows.get(within)?;
        Some(ExtentRef { row, held, loose, deltas: self.deltas_of(within) })
    }

    pub fn extents(&self) -> impl Iterator<Item = (Extent, ExtentRef<'_>)> {
        ones(self.present).filter_map(|at| Some((at as Extent, self.extent(at as Extent)?)))
    }

    /// The blocks that the extent's row holds.
    pub fn held(&self, within: Extent) -> Option<Bits> {
        (self.present >> within & 1 == 1).then(|| self.rows.held(within))?
    }

    /// Each once.
    pub fn pages(&self) -> impl Iterator<Item = PagePointer> {
        self.rows.pages()
    }

    /// All that its rows point to.
    pub fn places(&self) -> impl Iterator<Item = Garbage> {
        let of_rows = self.extents().flat_map(|(_, ExtentRef { row, loose, .. })| {
            let homes = row.homes.into_iter().flatten().map(Garbage::Unit);
            homes.chain(loose.cells().map(Garbage::Cell))
        });
        of_rows.chain(self.pages().map(Garbage::Page))
    }

    /// Shows a restart all that its rows point to, and which of them need more work.
    pub fn survey(&self, mut take: impl FnMut(Extent, InChunk)) {
        self.pages().for_each(|page| take(0, InChunk::Page(page.cell())));
        for (within, sparse) in self.rows.skim() {
            let mut take_cells = |loose: Loose| {
                loose.for_each_unit(|unit, cells| take(within, InChunk::Cells(unit, cells)))
            };
            if let Some((_, loose)) = sparse {
                take_cells(loose);
            } else if let Some(extent) = self.extent(within) {
                take_cells(extent.loose);
                extent
                    .row
                    .homes
                    .iter()
                    .flatten()
                    .for_each(|unit| take(within, InChunk::Home(*unit)));
                if !extent.stranded().is_empty() {
                    take(within, InChunk::Stranded);
                }
            }
            let logged = self.deltas_of(within).iter().filter(|delta| delta.is_logged());
            logged.for_each(|delta| take(within, InChunk::Logged(delta.address())));
        }
    }

    /// Prefetches a row, and what says where its deltas are.
    pub fn prefetch(&self, within: Extent) {
        self.rows.prefetch(within);
        self.deltas.as_deref().into_iter().for_each(prefetch);
    }

    /// Prefetches the delta of a block, or with `None` all of the extent's.
    pub fn prefetch_deltas(&self, within: Extent, block: Option<u8>) {
        let deltas = self.deltas_of(within);
        let near = |at: usize| at.saturating_sub(GUESS_ERROR)..deltas.len().min(at + GUESS_ERROR);
        prefetch(&deltas[block.map_or(0..deltas.len(), |it| near(guess(deltas, it)))]);
    }

    /// It keeps up `tally`, which counts this chunk.
    pub fn edit<T>(
        &mut self,
        within: Extent,
        is_bottom: bool,
        tally: &mut Tally,
        change: impl FnOnce(&mut ExtentMut) -> T,
    ) -> T {
        Work::add(1);
        let (before, blank) =
            (self.rows.get(within), if is_bottom { Bits::ALL } else { Bits::NONE });
        let (row, held, loose) = &mut before.unwrap_or((Row::default(), blank, Loose::default()));
        let (loose, old_version) = (&mut loose.to_list(), row.version);
        let all = Arc::make_mut(self.deltas.get_or_insert_default());
        let start = all.span(within).start;
        let (deltas, count, newest) =
            (&mut all.all, &mut all.counts[within as usize], &mut self.newest);
        tally.pageless_trims -= pageless_trims(row, &deltas[start..][..usize::from(*count)]);
        let mut extent =
            ExtentMut { row, held, loose, deltas, start, count, tally, newest, has_dropped: false };
        let (result, has_dropped) = (change(&mut extent), extent.has_dropped);
        let own = &deltas[start..][..usize::from(*count)];
        tally.pageless_trims += pageless_trims(row, own);
        set_bit(
            &mut self.versioned,
            within,
            row.version > 0 || own.iter().any(|it| it.version() > 0),
        );
        self.deltas.take_if(|it| it.all.is_empty());
        if is_bottom {
            *held = Bits::ALL;
        }
        // An overwrite changes only deltas.
        if before.as_ref().is_none_or(|it| it.0 != *row || it.1 != *held || it.2 != loose.as_ref())
        {
            before.inspect(|(row, held, loose)| *tally -= self.tally_of(within, row, held, *loose));
            *tally += self.tally_of(within, row, held, loose.as_ref());
            self.change_row(within, tally, |rows| rows.set(within, row, held, loose.as_ref()));
            set_bit(&mut self.with_data, within, !row.data.is_empty());
        }
        self.newest = match has_dropped || row.version < old_version {
            true => self.find_newest(),
            false => self.newest.max(row.version),
        };
        result
    }

    /// Likewise.
    pub fn remove(&mut self, within: Extent, tally: &mut Tally) {
        let Some(extent) = self.extent(within) else { return };
        *tally -= extent.tally();
        tally.image_bytes -= self.image_bytes(within, &extent.row, &extent.held, extent.loose);
        if let Some(deltas) = self.deltas.as_mut().map(Arc::make_mut) {
            deltas.all.drain(deltas.span(within));
            deltas.counts[within as usize] = 0;
        }
        self.deltas.take_if(|it| it.all.is_empty());
        self.change_row(within, tally, |rows| rows.remove(within));
        [&mut self.with_data, &mut self.versioned]
            .into_iter()
            .for_each(|it| set_bit(it, within, false));
        self.newest = self.find_newest();
    }

    pub fn to_image(&self, volume: baton_proto::VolumeId, first: RowId, version: Version) -> Image {
        let each = |own: &[Delta], to: &mut Vec<Delta>| {
            to.extend(own.iter().flat_map(Delta::slots).map(|(block, it)| Delta::new(block, it)));
        };
        let deltas = self.deltas.as_ref().map(|it| Deltas::rewrite(&it.all, it.counts, each));
        if version >= Version::PACKED_ROWS && (self.with_data != 0 || self.rows.page_count() > 0) {
            Work::add(1);
            let deltas = deltas.map(|Deltas { all, counts }| PackedDeltas { all, counts });
            let rows = self.rows.clone();
            return Image::PackedChunk(volume, first, Box::new(PackedChunk { rows, deltas }));
        }
        let (mut rows, mut held, mut loose) = (Vec::new(), Vec::new(), Vec::new());
        for (within, extent) in self.extents() {
            rows.push(extent.row);
            loose.extend(extent.loose.iter().map(|(block, cell)| (within as u8, block, cell)));
            held.extend((first.layer() != BOTTOM).then_some(extent.held));
        }
        let (Deltas { all: deltas, counts }, present) = (deltas.unwrap_or_default(), self.present);
        let stored = StoredChunk { present, rows, held, deltas, counts, loose: Since(loose) };
        Image::Chunk(volume, first, Box::new(stored))
    }

    fn change_row(&mut self, within: Extent, tally: &mut Tally, change: impl FnOnce(&mut Rows)) {
        tally.image_bytes -= self.image_bytes_around(within);
        change(&mut self.rows);
        self.present = self.rows.present();
        tally.image_bytes += self.image_bytes_around(within);
    }

    /// Without its deltas.
    fn tally_of(&self, within: Extent, row: &Row, held: &Bits, loose: Loose) -> Tally {
        Tally {
            image_bytes: self.image_bytes(within, row, held, loose),
            ..Tally::of_row(row, loose)
        }
    }

    /// What such a row of this extent takes in a checkpoint, without its page.
    fn image_bytes(&self, within: Extent, row: &Row, held: &Bits, loose: Loose) -> u64 {
        let before = || self.rows.held(within.checked_sub(1)?);
        match row.is_blank().then(before).flatten() {
            Some(before) => BLANK_ROW_IMAGE_BYTES + u64::from(before != *held) * HELD_IMAGE_BYTES,
            None if is_sparse(row, held, loose) => sparse_image_bytes(held.len()),
            None => {
                let page = u64::from(row.page.is_some()) * PAGE_BYTES as u64;
                ROW_IMAGE_BYTES - page + SHORT_ENTRY_BYTES as u64 * loose.blocks().len()
            }
        }
    }

    /// The other parts of a checkpoint that depend on this extent's row: the pages, and the next row if that is blank.
    fn image_bytes_around(&self, within: Extent) -> u64 {
        let next =
            Some(within + 1).filter(|it| *it < CHUNK_EXTENTS && self.with_data >> it & 1 == 0);
        let bytes = |at| {
            self.rows.get(at).map(|(row, held, loose)| self.image_bytes(at, &row, &held, loose))
        };
        self.page_image_bytes() + next.and_then(bytes).unwrap_or(0)
    }

    fn page_image_bytes(&self) -> u64 {
        (self.rows.page_count() * PAGE_BYTES) as u64
    }

    fn deltas_of(&self, within: Extent) -> &[Delta] {
        self.deltas.as_ref().map_or(&[], |it| &it.all[it.span(within)])
    }

    /// The extent's [`ExtentRef::version`].
    fn version(&self, within: Extent) -> Index {
        highest(self.rows.version(within).unwrap_or(0), self.deltas_of(within))
    }

    fn find_newest(&self) -> Index {
        ones(self.present).map(|within| self.version(within as Extent)).max().unwrap_or(0)
    }
}

impl Deltas {
    /// Those that `change` makes of each extent's.
    fn rewrite(
        mut deltas: &[Delta],
        counts: Counts,
        change: impl Fn(&[Delta], &mut Vec<Delta>),
    ) -> Self {
        let mut all = Vec::with_capacity(deltas.len());
        let counts = counts.map(|count| {
            let before = all.len();
            change(deltas.split_off(..usize::from(count)).unwrap_or_default(), &mut all);
            (all.len() - before) as u16
        });
        all.shrink_to_fit();
        Self { all, counts }
    }

    fn joined(deltas: &[Delta], counts: Counts) -> Self {
        Self::rewrite(deltas, counts, |own, to| to.extend(Delta::joined(own)))
    }

    /// Which of them are this extent's.
    fn span(&self, within: Extent) -> Range<usize> {
        let start: usize =
            self.counts[..within as usize].iter().map(|count| usize::from(*count)).sum();
        start..start + usize::from(self.counts[within as usize])
    }
}

impl From<StoredChunk> for Chunk {
    fn from(StoredChunk { present, rows, held, deltas, counts, loose }: StoredChunk) -> Self {
        let mut rows = rows.into_iter().zip(held.into_iter().chain(std::iter::repeat(Bits::ALL)));
        let mut loose = loose.0.into_iter().peekable();
        let rows = Rows::from_fn(|within| {
            let (row, held) = (present >> within & 1 == 1).then(|| rows.next())??;
            let own = std::iter::from_fn(|| loose.next_if(|it| Extent::from(it.0) == within));
            Some((row, held, own.map(|(_, block, cell)| (block, cell)).collect()))
        });
        Self::new(rows, Deltas::joined(&deltas, counts))
    }
}

impl From<PackedChunk> for Chunk {
    fn from(PackedChunk { rows, deltas }: PackedChunk) -> Self {
        let deltas = deltas.map(|it| Deltas::joined(&it.all, it.counts));
        Self::new(rows, deltas.unwrap_or_default())
    }
}

impl Run for Bits {
    fn follows(&self, earlier: &Self) -> bool {
        self == earlier
    }
}

fn sparse_image_bytes(blocks: u64) -> u64 {
    SPARSE_ROW_IMAGE_BYTES + SHORT_ENTRY_BYTES as u64 * blocks
}

fn set_bit(bits: &mut u16, at: Extent, is_set: bool) {
    *bits = *bits & !(1 << at) | u16::from(is_set) << at;
}
