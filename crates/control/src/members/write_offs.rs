//! The write-offs that nodes are asking for.

use std::collections::BTreeMap;
use std::time::Instant;

use baton_proto::admin::WriteOff;
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{NodeId, ShardId};
use parking_lot::Mutex;

/// A node that has not repeated its request in this many reports no longer wants it.
const REPORTS_MISSED_MAX: u32 = 3;

#[derive(Default)]
pub struct WriteOffs(Mutex<BTreeMap<NodeId, Wanted>>);

#[derive(Clone)]
pub struct Wanted {
    /// Where the approval goes.
    pub from: ShardId,
    pub write_off: WriteOff,
    heard: Instant,
}

impl WriteOffs {
    pub fn note(&self, from: ShardId, write_off: WriteOff) {
        self.0.lock().insert(from.node, Wanted { from, write_off, heard: Instant::now() });
    }

    pub fn forget(&self, node: NodeId) {
        self.0.lock().remove(&node);
    }

    pub fn all(&self) -> Vec<Wanted> {
        let mut wanted = self.0.lock();
        wanted.retain(|_, it| it.heard.elapsed() <= REPORTS_MISSED_MAX * REPORT_INTERVAL);
        wanted.values().cloned().collect()
    }

    pub fn of(&self, node: NodeId) -> Option<Wanted> {
        self.all().into_iter().find(|wanted| wanted.from.node == node)
    }
}
