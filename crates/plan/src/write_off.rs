//! Whether a node may write off data that it can't read.
//!
//! It may, if each of its volumes has a whole copy on another node whose drives all work. That node
//! is asked after the request was made. So of nodes that want write-offs at once, none can pass for
//! another's whole copy, and the last one with the data keeps it.

use baton_proto::{Stamp, State, VolumeCopy};

/// How far another copy must have come to hold all that the node's may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bar {
    salvages: u16,
    entry: Stamp,
}

impl Bar {
    /// From the node's own copy, if it runs and can say.
    pub fn of_copy(copy: &VolumeCopy) -> Self {
        Self { salvages: copy.id.salvages(), entry: copy.last }
    }

    /// Otherwise from the volume's target, which has every acknowledged write.
    pub fn of_served(state: &State) -> Self {
        Self { salvages: state.salvages(), entry: state.applied }
    }

    pub fn is_met_by(self, copy: &VolumeCopy) -> bool {
        !copy.is_set_aside && copy.flawed_extents == 0 && Self::of_copy(copy) >= self
    }
}
