//! The rows that may have blocks to [promote](crate::promotion).

use std::collections::BTreeSet;

use baton_proto::VolumeId;

use crate::layout::{ExtentKey, RowId};

#[derive(Default)]
pub struct Promotions {
    due: BTreeSet<ExtentKey>,
    /// Those whose blocks are on their way, or have failed to move.
    begun: BTreeSet<ExtentKey>,
}

impl Promotions {
    pub fn add(&mut self, key: ExtentKey) {
        self.due.insert(key);
    }

    /// How many have yet to be begun.
    pub fn backlog(&self) -> usize {
        self.due.len()
    }

    pub fn has_begun_any(&self) -> bool {
        !self.begun.is_empty()
    }

    pub fn begin_next(&mut self) -> Option<ExtentKey> {
        self.due.pop_first().inspect(|key| _ = self.begun.insert(*key))
    }

    pub fn end(&mut self, key: ExtentKey) {
        self.begun.remove(&key);
    }

    /// All that have not ended are due again.
    pub fn begin_again(&mut self) {
        self.due.append(&mut self.begun);
    }

    pub(super) fn rename(&mut self, from: VolumeId, to: VolumeId) {
        let rows = (from, RowId::default())..=(from, RowId(u64::MAX));
        let keys = self.due.range(rows.clone()).chain(self.begun.range(rows));
        self.due.extend(Vec::from_iter(keys.map(|key| (to, key.1))));
    }
}
