//! The catalog as a witness: how far each disk was once seen to have flushed.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{DiskId, Mark, NodeId};
use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::catalog::rows::Witnessed;
use crate::catalog::{Catalog, CatalogError};

/// A gateway saves its own nodes' marks. Another controller saves one only if no higher mark has
/// followed for this long, since the gateway may have died with it.
const SECOND_HAND_DELAY: Duration = REPORT_INTERVAL.saturating_mul(3);
/// Keeps a transaction within etcd's limit, even if every row is full.
const NODES_AT_ONCE: usize = 8;

pub struct Marks {
    catalog: Catalog,
    seen: Mutex<HashMap<NodeId, HashMap<DiskId, Seen>>>,
}

struct Seen {
    mark: Mark,
    /// `None` once it has been saved.
    save_at: Option<Instant>,
}

impl Marks {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, seen: Mutex::default() }
    }

    /// A mark from a node whose gateway this controller is.
    pub fn note(&self, node: NodeId, disk: DiskId, mark: Mark) {
        self.raise(node, disk, mark, Instant::now());
    }

    pub fn note_second_hand(&self, node: NodeId, disk: DiskId, mark: Mark) {
        self.raise(node, disk, mark, Instant::now() + SECOND_HAND_DELAY);
    }

    /// The answer must be no lower than any mark that any controller has saved. So without the
    /// catalog there is no answer.
    pub async fn highest(&self, node: NodeId, disk: DiskId) -> Result<Option<Mark>, CatalogError> {
        let row = self.catalog.get::<Witnessed>(&node.to_string()).await?;
        let saved = row.and_then(|row| row.mark(disk));
        let seen = self.seen.lock().get(&node).and_then(|disks| Some(disks.get(&disk)?.mark));
        Ok(seen.into_iter().chain(saved).max_by_key(Mark::height))
    }

    /// Saves the marks that are due. Those that it can't are left for the next time.
    pub async fn save(&self, now: Instant) {
        let due = |(&node, disks): (_, &HashMap<DiskId, Seen>)| {
            let due = disks.iter().filter(|(_, seen)| seen.save_at.is_some_and(|at| at <= now));
            let marks: Vec<_> = due.map(|(&disk, seen)| (disk, seen.mark)).collect();
            (!marks.is_empty()).then_some((node, marks))
        };
        let due: Vec<_> = self.seen.lock().iter().filter_map(due).collect();
        join_all(due.chunks(NODES_AT_ONCE).map(|nodes| self.save_together(nodes))).await;
    }

    fn raise(&self, node: NodeId, disk: DiskId, mark: Mark, save_at: Instant) {
        let mut seen = self.seen.lock();
        let new = || Seen { mark, save_at: Some(save_at) };
        let seen = seen.entry(node).or_default().entry(disk).or_insert_with(new);
        if seen.mark.height() < mark.height() {
            seen.mark = mark;
            // One that is overdue has a save failing, or a gateway that has stopped.
            let overdue = seen.save_at.filter(|&at| at <= Instant::now());
            seen.save_at = overdue.or(Some(save_at));
        } else {
            seen.save_at = seen.save_at.map(|at| at.min(save_at));
        }
    }

    async fn save_together(
        &self,
        nodes: &[(NodeId, Vec<(DiskId, Mark)>)],
    ) -> Result<(), CatalogError> {
        let mut transaction = self.catalog.transaction();
        let keys: Vec<_> = nodes.iter().map(|(node, _)| node.to_string()).collect();
        let rows = transaction.get_each::<Witnessed>(&keys).await?;
        for ((node, marks), row) in nodes.iter().zip(rows) {
            let mut row = row.unwrap_or_else(|| Witnessed::new(*node));
            if marks.iter().filter(|&&(disk, mark)| row.raise(disk, mark)).count() > 0 {
                transaction.put(&row);
            }
        }
        if transaction.has_writes() {
            transaction.commit().await?;
        }
        let mut seen = self.seen.lock();
        for (node, marks) in nodes {
            for (disk, mark) in marks {
                let seen = seen.get_mut(node).and_then(|disks| disks.get_mut(disk));
                seen.filter(|seen| seen.mark == *mark).map(|seen| seen.save_at.take());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{BootId, Position};

    use super::*;

    const NODE: NodeId = NodeId(1);

    fn at(position: u64) -> Mark {
        Mark { run: 1, boot: BootId(1), position: Position(position) }
    }

    #[tokio::test]
    async fn a_mark_outlives_a_gateway_that_dies_before_saving_it_and_never_falls() {
        let folder = tempfile::TempDir::new().unwrap();
        let catalog = Catalog::embedded(&folder.path().join("catalog")).unwrap();
        let [gateway, peer] = [(); 2].map(|()| Marks::new(catalog.clone()));
        let saved = async |disk| Marks::new(catalog.clone()).highest(NODE, DiskId(disk)).await;

        gateway.note(NODE, DiskId(1), at(10));
        gateway.note(NODE, DiskId(2), at(5));
        gateway.save(Instant::now()).await;
        peer.note_second_hand(NODE, DiskId(1), at(20));
        peer.save(Instant::now()).await;
        assert_eq!(saved(1).await, Ok(Some(at(10))));
        assert_eq!(peer.highest(NODE, DiskId(1)).await, Ok(Some(at(20))));

        peer.save(Instant::now() + SECOND_HAND_DELAY).await;
        gateway.note(NODE, DiskId(1), at(15));
        gateway.save(Instant::now()).await;
        assert_eq!((saved(1).await, saved(2).await), (Ok(Some(at(20))), Ok(Some(at(5)))));
    }
}
