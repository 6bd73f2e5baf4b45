//! For each extent, the rows that it has above the bottom layer, and what each holds.
//!
//! The map has all this too, but its rows lie by layer. Here an extent's lie together, so that a
//! read under many snapshots finds its layer in one short scan. It is in no checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use baton_proto::Extent;

use crate::bits::Bits;
use crate::layout::{Layer, RowId};

/// So many extents are shared together between copies of a map, as its chunks are.
const GROUP: usize = 16;

type Stack = Vec<Level>;

#[derive(Clone, Copy)]
pub struct Level {
    pub layer: Layer,
    pub held: Bits,
    /// Those of them that are not zeros.
    pub data: Bits,
}

#[derive(Clone, Default)]
pub struct Stacks {
    groups: BTreeMap<usize, Arc<[Stack; GROUP]>>,
    buried: u64,
}

impl Stacks {
    /// How many of its rows lie under another.
    pub fn buried(&self) -> u64 {
        self.buried
    }

    /// Lowest first.
    pub fn of(&self, extent: Extent, layers: &Range<Layer>) -> &[Level] {
        let extent = extent as usize;
        self.groups.get(&(extent / GROUP)).map_or(&[], |group| part(&group[extent % GROUP], layers))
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
            .filter(move |(it, stack)| range.contains(it) && !part(stack, &layers).is_empty())
            .map(|(extent, _)| extent)
    }

    pub fn set(&mut self, row: RowId, held: Bits, data: Bits) {
        let level = Level { layer: row.layer(), held, data };
        let extent = row.extent() as usize;
        let stack =
            &mut Arc::make_mut(self.groups.entry(extent / GROUP).or_default())[extent % GROUP];
        match stack.binary_search_by_key(&row.layer(), |it| it.layer) {
            Ok(at) => stack[at] = level,
            Err(at) => {
                self.buried += u64::from(!stack.is_empty());
                stack.reserve_exact(1);
                stack.insert(at, level);
            }
        }
    }

    pub fn remove(&mut self, row: RowId) {
        let extent = row.extent() as usize;
        let group = self.groups.get_mut(&(extent / GROUP)).expect("the row is above the bottom");
        let stack = &mut Arc::make_mut(group)[extent % GROUP];
        stack.retain(|it| it.layer != row.layer());
        self.buried -= u64::from(!stack.is_empty());
        if group.iter().all(Vec::is_empty) {
            self.groups.remove(&(extent / GROUP));
        }
    }
}

fn part<'a>(stack: &'a [Level], layers: &Range<Layer>) -> &'a [Level] {
    let count_below = |end| stack.partition_point(|it| it.layer < end);
    &stack[count_below(layers.start)..count_below(layers.end)]
}
