//! Going back to the newest snapshot by dropping all that lies above it. See [`baton_proto::Undone`].

use std::borrow::Cow;

use baton_proto::Index;
use baton_proto::peer::Patch;
use baton_proto::planted::Bug;

use super::{Garbage, Volume};
use crate::layout::RowId;

impl Volume {
    /// The state has just gone on from this entry. Drops what its rewinds have undone since.
    ///
    /// A snapshot is kept until it is rewound to. So a replica that has any later version has a layer that
    /// begins at the snapshot, and has merged nothing across that.
    pub(super) fn undo_since(&mut self, applied: Index, garbage: &mut Vec<Garbage>) {
        let undone = self.replica.state.undone().missed_by(applied).to_vec();
        let Some(oldest) = undone.first() else { return };
        // What the base is needed for stays as it is, since the snapshot has needed all of that meanwhile.
        if let Some(lowest) = self.replica.layers.drop_from(oldest.start) {
            garbage.extend(self.map.remove_layers_from(lowest).map(Garbage::Group));
            self.replica.missing_blocks.forget_damage_from(lowest);
            self.replica.unverified.remove_range(RowId::new(lowest, 0).0..);
        }
        self.masks.remove_from(oldest.start);
        self.follow_snapshots();
        self.replica.missing_blocks.close_gaps(&undone);
        self.replica.expected_bytes.0.take_if(|_| !self.replica.missing_blocks.has_any_gap());
    }

    /// What still holds of a patch. Its source may not have applied the latest rewinds.
    pub fn without_undone<'a>(&self, patch: &'a Patch) -> Cow<'a, Patch> {
        let (undone, mut patch) = (self.replica.state.undone(), Cow::Borrowed(patch));
        if undone.has_outrun(patch.applied) {
            return Cow::Owned(Patch { want: patch.want.clone(), ..Patch::default() });
        }
        if patch.blocks.iter().any(|it| undone.contains(it.version))
            && !Bug::PatchBringsBackUndone.is_planted()
        {
            patch.to_mut().blocks.retain(|it| !undone.contains(it.version));
        }
        if patch.masks.0.iter().any(|it| undone.contains(it.version)) {
            patch.to_mut().masks.0.retain(|it| !undone.contains(it.version));
        }
        patch
    }
}
