//! Tombstones that version 18 has left. It gave them to any nodes, and rebuilt from any others, so
//! what one would delete may have come back and be in use. No later tombstone can be outdated so.

use baton_proto::State;
use baton_proto::admin::Deletion;

use super::{ERA_BUMP, highest_given};

/// Whether the log shows a use under a catalog that was rebuilt after a deletion of this era.
pub fn is_used_since(state: &State, deletion: Deletion, era: u64) -> bool {
    let last_use = match deletion {
        Deletion::Snapshot(id) => state.labels.used_in(Some(id)),
        _ => highest_given(state),
    };
    last_use >= era.saturating_add(ERA_BUMP)
}
