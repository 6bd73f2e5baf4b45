//! For each extent, the rows that it has above the bottom layer, and what each holds.
//!
//! The map has all this too, but its rows lie by layer. Here an extent's lie together, so that a
//! read under many snapshots finds its layer in one short scan. It is in no checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use baton_proto::Extent;

use super::packing::{Packer, Unpacker, splice};
use crate::bits::Bits;
use crate::layout::{Layer, RowId};

/// So many extents are shared together between copies of a map, as its chunks are.
const GROUP: usize = 16;

/// Levels, highest first. Each has its layer, the length of the rest, and its [packed](super::packing) blocks.
type Stack = Box<[u8]>;
const HEAD_BYTES: usize = size_of::<Layer>() + size_of::<u8>();

pub struct Level<'a> {
    pub layer: Layer,
    pub held: Bits,
    rest: &'a [u8],
}

impl Level<'_> {
    /// The blocks that are not zeros. They are packed as how they differ from those held.
    pub fn data(&self) -> Bits {
        self.held ^ Unpacker(self.rest).take_blocks()
    }
}

#[derive(Clone, Default)]
pub struct Stacks {
    groups: BTreeMap<usize, Arc<[Stack; GROUP]>>,
    buried: [u64; 2],
}

impl Stacks {
    /// How many of its rows lie under another, and how many under two others.
    pub fn buried(&self) -> [u64; 2] {
        self.buried
    }

    /// Highest first.
    pub fn of(&self, extent: Extent, layers: Range<Layer>) -> impl Iterator<Item = Level<'_>> {
        let group = self.groups.get(&(extent as usize / GROUP));
        part(group.map_or(&[], |group| &group[extent as usize % GROUP]), layers)
    }

    /// Those of these extents that have a row in any of the layers.
    pub fn extents(
        &self,
        range: Range<Extent>,
        layers: Range<Layer>,
    ) -> impl Iterator<Item = Extent> {
        let groups = self.groups.range(range.start as usize / GROUP..=range.end as usize / GROUP);
        let stacks = groups.flat_map(|(at, group)| ((at * GROUP) as Extent..).zip(group.iter()));
        stacks
            .filter(move |(it, stack)| {
                range.contains(it) && part(stack, layers.clone()).next().is_some()
            })
            .map(|(extent, _)| extent)
    }

    pub fn set(&mut self, row: RowId, held: Bits, data: Bits) {
        let (mut blocks, mut level) = (Packer::new(), Packer::new());
        blocks.put_blocks(&held);
        blocks.put_blocks(&(held ^ data));
        level.put(row.layer().to_ne_bytes());
        level.put([blocks.bytes().len() as u8]);
        level.put(blocks.bytes());
        let extent = row.extent() as usize;
        let stack =
            &mut Arc::make_mut(self.groups.entry(extent / GROUP).or_default())[extent % GROUP];
        let old = span(stack, row.layer());
        if old.is_empty() {
            self.buried.iter_mut().zip(levels(stack)).for_each(|(count, _)| *count += 1);
        }
        splice(stack, old, level.bytes());
    }

    pub fn remove(&mut self, row: RowId) {
        let extent = row.extent() as usize;
        let group = self.groups.get_mut(&(extent / GROUP)).expect("the row is above the bottom");
        let stack = &mut Arc::make_mut(group)[extent % GROUP];
        let old = span(stack, row.layer());
        splice(stack, old, &[]);
        self.buried.iter_mut().zip(levels(stack)).for_each(|(count, _)| *count -= 1);
        if group.iter().all(|stack| stack.is_empty()) {
            self.groups.remove(&(extent / GROUP));
        }
    }
}

/// Each level's layer, and the rest of it, which is unpacked only if it is wanted.
fn levels(stack: &[u8]) -> impl Iterator<Item = (Layer, Unpacker<'_>)> {
    let mut from = Unpacker(stack);
    std::iter::from_fn(move || {
        let layer = (!from.0.is_empty()).then(|| Layer::from_ne_bytes(from.take()))?;
        let length = u8::from_ne_bytes(from.take());
        Some((layer, Unpacker(from.0.split_off(..usize::from(length))?)))
    })
}

fn part(stack: &[u8], Range { start, end }: Range<Layer>) -> impl Iterator<Item = Level<'_>> {
    let levels =
        levels(stack).skip_while(move |it| it.0 >= end).take_while(move |it| it.0 >= start);
    levels.map(|(layer, mut from)| {
        let held = from.take_blocks();
        Level { layer, held, rest: from.0 }
    })
}

/// The bytes of that layer's level, or the place where it belongs.
fn span(stack: &[u8], layer: Layer) -> Range<usize> {
    let mut span = 0..0;
    for (other, rest) in levels(stack).take_while(|it| it.0 >= layer) {
        let end = span.end + HEAD_BYTES + rest.0.len();
        span = if other == layer { span.end..end } else { end..end };
    }
    span
}
