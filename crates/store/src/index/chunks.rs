//! The [chunks](super::chunk) of one layer, in *groups* of 64.
//!
//! Copies of a layer share each group until one of them changes it. So a frozen copy costs a pointer for each
//! GiB of the volume, and so does dropping a layer.

use std::ops::Range;
use std::sync::Arc;

use baton_proto::planted::Work;
use baton_proto::{Extent, Index};
use roaring::RoaringBitmap;

use super::chunk::Chunk;
use super::rows::CHUNK_EXTENTS;

const GROUP_CHUNKS: Extent = u64::BITS;
const GROUP_EXTENTS: Extent = GROUP_CHUNKS * CHUNK_EXTENTS;

#[derive(Default)]
pub struct Chunks {
    /// In order, each with its number. None is empty.
    groups: Vec<(Extent, Arc<Group>)>,
}

#[derive(Default)]
pub struct Group {
    /// A bit for each chunk that has a row.
    present: u64,
    chunks: Vec<Chunk>,
    /// No block has a higher version.
    newest: Index,
}

impl Chunks {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// The one that has this extent's row.
    pub fn get(&self, extent: Extent) -> Option<&Chunk> {
        let group = &self.groups[self.search(extent).ok()?].1;
        Some(&group.chunks[group.search(extent).ok()?])
    }

    /// That one and all later ones, each with its first extent.
    pub fn from(&self, extent: Extent) -> impl Iterator<Item = (Extent, &Chunk)> {
        let groups = &self.groups[self.search(extent).unwrap_or_else(|at| at)..];
        groups.iter().flat_map(move |(number, group)| {
            let first = number * GROUP_EXTENTS;
            let skipped = extent.saturating_sub(first) / CHUNK_EXTENTS;
            group.chunks_from(skipped).map(move |(at, chunk)| (first + at * CHUNK_EXTENTS, chunk))
        })
    }

    /// The chunk is made if there is none, and goes if it is left with no row.
    pub fn edit<T>(&mut self, extent: Extent, change: impl FnOnce(&mut Chunk) -> T) -> T {
        let at = self.search(extent).unwrap_or_else(|at| {
            self.groups.insert(at, (extent / GROUP_EXTENTS, Arc::default()));
            at
        });
        let (group, bit) = (Arc::make_mut(&mut self.groups[at].1), Group::bit(extent));
        let nth = group.search(extent).unwrap_or_else(|nth| {
            group.chunks.reserve_exact(
                usize::from(group.chunks.len() == group.chunks.capacity())
                    * group.chunks.len().clamp(1, 8),
            );
            group.chunks.insert(nth, Chunk::default());
            group.present |= bit;
            nth
        });
        let result = change(&mut group.chunks[nth]);
        group.newest = group.newest.max(group.chunks[nth].newest());
        if group.chunks[nth].present() == 0 {
            group.chunks.remove(nth);
            group.present &= !bit;
            if group.present == 0 {
                self.groups.remove(at);
            }
        }
        result
    }

    /// The extents that `choose` picks out of each chunk, by their bits. It passes over groups whose versions
    /// are all below `version`.
    pub fn select(&self, version: Index, choose: impl Fn(&Chunk) -> u16) -> RoaringBitmap {
        const BITMAP_EXTENTS: Extent = 1 << u16::BITS;
        let groups = Vec::from_iter(self.groups.iter().filter(|it| it.1.newest >= version));
        let start = |number: Extent| number * GROUP_EXTENTS / BITMAP_EXTENTS * BITMAP_EXTENTS;
        let mut all = RoaringBitmap::new();
        for groups in groups.chunk_by(|a, b| start(a.0) == start(b.0)) {
            Work::add(groups.len() as u64);
            let (start, last) = (start(groups[0].0), groups[groups.len() - 1].0);
            let mut bits = vec![
                [0; 2];
                (((last * GROUP_EXTENTS - start) / CHUNK_EXTENTS) + GROUP_CHUNKS)
                    as usize
            ];
            for (number, group) in groups {
                let first = (number * GROUP_EXTENTS - start) / CHUNK_EXTENTS;
                for (at, chunk) in group.chunks_from(0) {
                    bits[(first + at) as usize] = choose(chunk).to_le_bytes();
                }
            }
            all |= RoaringBitmap::from_lsb0_bytes(start, bits.as_flattened());
        }
        all
    }

    /// The highest version of any block, unless that is below `known`.
    pub fn newest(&self, known: Index) -> Index {
        self.groups.iter().fold(known, |newest, (_, group)| match group.newest > newest {
            true => group.chunks.iter().map(Chunk::newest).fold(newest, Index::max),
            false => newest,
        })
    }

    /// Those of these extents that have rows.
    pub fn extents(&self, range: Range<Extent>) -> impl Iterator<Item = Extent> {
        let all = self.from(range.start).flat_map(|(first, chunk)| {
            super::packing::ones(chunk.present()).map(move |within| first + within as Extent)
        });
        all.skip_while(move |it| *it < range.start).take_while(move |it| *it < range.end)
    }

    pub fn into_groups(self) -> impl Iterator<Item = Arc<Group>> {
        Work::add(self.groups.len() as u64);
        self.groups.into_iter().map(|(_, group)| group)
    }

    /// What `make` makes of each, given its first extent. It lets go of each group once it has been through it.
    pub fn map_into<T>(self, make: impl Fn(Extent, &Chunk) -> T + Copy) -> impl Iterator<Item = T> {
        self.groups.into_iter().flat_map(move |(number, group)| {
            let mut next = 0;
            std::iter::from_fn(move || {
                let (at, chunk) = group.chunks_from(next).next()?;
                next = at + 1;
                Some(make(number * GROUP_EXTENTS + at * CHUNK_EXTENTS, chunk))
            })
        })
    }

    /// Where the extent's group is, or belongs. In a volume that is written all over, that is its number.
    fn search(&self, extent: Extent) -> Result<usize, usize> {
        let number = extent / GROUP_EXTENTS;
        match self.groups.get(number as usize) {
            Some((there, _)) if *there == number => Ok(number as usize),
            _ => self.groups.binary_search_by_key(&number, |it| it.0),
        }
    }
}

impl Clone for Chunks {
    fn clone(&self) -> Self {
        Work::add(self.groups.len() as u64);
        Self { groups: self.groups.clone() }
    }
}

impl Group {
    pub fn chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    fn bit(extent: Extent) -> u64 {
        1 << (extent / CHUNK_EXTENTS % GROUP_CHUNKS)
    }

    fn search(&self, extent: Extent) -> Result<usize, usize> {
        let bit = Self::bit(extent);
        let nth = (self.present & (bit - 1)).count_ones() as usize;
        if self.present & bit != 0 { Ok(nth) } else { Err(nth) }
    }

    /// Each with its place in the group.
    fn chunks_from(&self, first: Extent) -> impl Iterator<Item = (Extent, &Chunk)> {
        let mut left = self.present & u64::MAX.unbounded_shl(first);
        self.chunks[self.chunks.len() - left.count_ones() as usize..].iter().map(move |chunk| {
            let at = left.trailing_zeros();
            left &= left - 1;
            (at, chunk)
        })
    }
}

impl Clone for Group {
    fn clone(&self) -> Self {
        Work::add(self.chunks.len() as u64 / 8);
        Self { chunks: self.chunks.clone(), ..*self }
    }
}
