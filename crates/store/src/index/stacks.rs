//! For each extent, the rows that it has above the bottom layer, and the blocks that each holds.
//!
//! The map has all this too, but its rows lie by layer. Here an extent's lie together, so that a
//! read under many snapshots finds its layer in one short scan. It is in no checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_proto::Extent;

use crate::bits::Bits;
use crate::layout::{Layer, RowId};

/// So many extents are shared together between copies of a map, as its chunks are.
const GROUP: usize = 16;

type Stack = Vec<(Layer, Bits)>;

#[derive(Clone, Default)]
pub struct Stacks(BTreeMap<usize, Arc<[Stack; GROUP]>>);

impl Stacks {
    /// Lowest first.
    pub fn of(&self, extent: Extent) -> &[(Layer, Bits)] {
        let extent = extent as usize;
        self.0.get(&(extent / GROUP)).map_or(&[], |group| &group[extent % GROUP])
    }

    pub fn set(&mut self, row: RowId, held: Bits) {
        let extent = row.extent() as usize;
        let stack = &mut Arc::make_mut(self.0.entry(extent / GROUP).or_default())[extent % GROUP];
        match stack.binary_search_by_key(&row.layer(), |(layer, _)| *layer) {
            Ok(at) => stack[at].1 = held,
            Err(at) => {
                stack.reserve_exact(1);
                stack.insert(at, (row.layer(), held));
            }
        }
    }

    pub fn remove(&mut self, row: RowId) {
        let extent = row.extent() as usize;
        let group = self.0.get_mut(&(extent / GROUP)).expect("the row is above the bottom");
        Arc::make_mut(group)[extent % GROUP].retain(|(layer, _)| *layer != row.layer());
        if group.iter().all(Vec::is_empty) {
            self.0.remove(&(extent / GROUP));
        }
    }
}
