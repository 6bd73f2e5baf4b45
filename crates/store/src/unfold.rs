//! Frees the pages that hold only a few trims, by turning those back into deltas.
//!
//! Such a page is left when an extent's data is trimmed in pieces. Release 0.2.0 also wrote one for
//! each extent that a clone had trimmed. A shard looks for them each time that its node becomes full.

use baton_proto::peer::Space;

use crate::drive::Queue;
use crate::engine::{EXTENT_COST, Engine};
use crate::index::{Change, Page, PagePointer, TRIMS_PER_PAGE};
use crate::layout::{BOTTOM, ExtentKey};

#[derive(Default)]
pub struct Search {
    /// `None` between two rounds.
    cursor: Option<ExtentKey>,
    was_due: bool,
}

impl Search {
    /// Up to `count` more extents that have a page and no data, unless no round is under way.
    pub fn next<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        count: usize,
    ) -> Option<Vec<ExtentKey>> {
        let is_due = engine.space() != Space::Ample && engine.index().tally().blank_pages > 0;
        if !std::mem::replace(&mut self.was_due, is_due) && is_due {
            self.cursor.get_or_insert_default();
        }
        let (mut from, mut found) = (self.cursor.take()?, Vec::new());
        while found.len() < count {
            let Some((key, extent)) = engine.index().extents(from).next() else {
                return Some(found);
            };
            found.extend(extent.row.has_blank_page().then_some(key));
            from = (key.0, key.1.next());
            if !engine.spend(EXTENT_COST) {
                break;
            }
        }
        self.cursor = Some(from);
        Some(found)
    }
}

/// Drops the page that was read from `pointer`, if deltas would take far less room.
pub fn unfold<Q: Queue>(engine: &mut Engine<Q>, key: ExtentKey, pointer: PagePointer, page: &Page) {
    let Some(volume) = engine.index().get(key.0) else { return };
    let view = volume.view(key.1, Some(page));
    if view.extent.row.page != Some(pointer) || !view.extent.row.data.is_empty() {
        return;
    }
    // The bottom layer also holds the blocks that were never written.
    let slots = Vec::from_iter(view.slots().filter(|(block, slot)| {
        view.extent.held.contains(*block) && (slot.version > 0 || key.1.layer() != BOTTOM)
    }));
    if slots.chunk_by(|a, b| (a.0 + 1, a.1) == *b).count() < TRIMS_PER_PAGE / 2 {
        engine.record(Change::Put { key, homes: Vec::new(), slots });
        engine.record(Change::DropPage { key, is_replaced: true });
    }
}
