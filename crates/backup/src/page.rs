//! The map of one GiB of a disk: which pack has each of its blocks.
//!
//! A pack is blocks of that GiB, one after the other, which one backup found changed. They need not
//! be neighbours, so a scattered write costs its own size.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::seal::Sum;

/// These two are part of the format.
pub const BLOCK_BYTES: usize = 4096;
pub const PAGE_BYTES: u64 = 1 << 30;
pub const PAGE_BLOCKS: usize = PAGE_BYTES as usize / BLOCK_BYTES;

/// Drawn by a backup, and kept by those that resume it. It begins the name of all that they store.
pub type RunId = [u8; 8];

/// The name of a page or a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectId(pub RunId, pub Sum);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pack {
    pub id: ObjectId,
    pub blocks: u32,
}

/// Stored by postcard.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub packs: Vec<Pack>,
    extents: Vec<Extent>,
}

/// Blocks that are neighbours both on the disk and in a pack.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Extent {
    /// The blocks of zeros between the extent before and this one.
    gap: u32,
    blocks: u32,
    first: Place,
}

/// Where one block is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// Among the page's packs.
    pub pack: u32,
    pub block: u32,
}

impl Page {
    /// From the place of each block. Packs that hold none of them are left out.
    pub fn new(packs: &[Pack], places: &[Option<Place>]) -> Self {
        let (mut page, mut numbers, mut gap) = (Self::default(), vec![None; packs.len()], 0);
        for place in places {
            let Some(Place { pack, block }) = *place else {
                gap += 1;
                continue;
            };
            let pack = *numbers[pack as usize].get_or_insert_with(|| {
                page.packs.push(packs[pack as usize]);
                page.packs.len() as u32 - 1
            });
            match page.extents.last_mut() {
                Some(Extent { blocks, first, .. })
                    if gap == 0 && (first.pack, first.block + *blocks) == (pack, block) =>
                {
                    *blocks += 1
                }
                _ => page.extents.push(Extent { gap, blocks: 1, first: Place { pack, block } }),
            }
            gap = 0;
        }
        page
    }

    /// `None` if it points outside itself or its packs.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let page: Self = postcard::from_bytes(bytes).ok()?;
        let mut end = 0;
        for Extent { gap, blocks, first } in &page.extents {
            end += *gap as usize + *blocks as usize;
            page.packs
                .get(first.pack as usize)?
                .blocks
                .checked_sub(first.block.checked_add(*blocks)?)?;
        }
        (end <= PAGE_BLOCKS).then_some(page)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it is plain data")
    }

    /// One for each block of the GiB. Zeros have none.
    pub fn places(&self) -> Vec<Option<Place>> {
        let mut places = Vec::with_capacity(PAGE_BLOCKS);
        for &Extent { gap, blocks, first } in &self.extents {
            places.resize(places.len() + gap as usize, None);
            places.extend((0..blocks).map(|it| Some(Place { block: first.block + it, ..first })));
        }
        places.resize(PAGE_BLOCKS, None);
        places
    }

    pub fn data_bytes(&self) -> u64 {
        self.extents.iter().map(|it| u64::from(it.blocks) * BLOCK_BYTES as u64).sum()
    }
}

impl Pack {
    pub fn bytes(&self) -> u64 {
        u64::from(self.blocks) * BLOCK_BYTES as u64
    }
}

impl ObjectId {
    pub fn parse(name: &str) -> Option<Self> {
        let (run, sum) = name.split_once('-')?;
        Some(Self(hex::decode(run).ok()?.try_into().ok()?, hex::decode(sum).ok()?.try_into().ok()?))
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", hex::encode(self.0), hex::encode(self.1))
    }
}

/// The number and the bytes of each page of a disk.
pub fn spans(size_bytes: u64) -> impl Iterator<Item = (u64, Range<u64>)> {
    let span = move |number| number * PAGE_BYTES..size_bytes.min((number + 1) * PAGE_BYTES);
    (0..size_bytes.div_ceil(PAGE_BYTES)).map(move |number| (number, span(number)))
}

/// The bytes of these blocks, which are in order, of the page that begins at `start`.
pub fn ranges(start: u64, blocks: impl IntoIterator<Item = usize>) -> Vec<Range<u64>> {
    let mut ranges = Vec::<Range<u64>>::new();
    for offset in blocks.into_iter().map(|block| start + (block * BLOCK_BYTES) as u64) {
        match ranges.last_mut() {
            Some(last) if last.end == offset => last.end += BLOCK_BYTES as u64,
            _ => ranges.push(offset..offset + BLOCK_BYTES as u64),
        }
    }
    ranges
}
