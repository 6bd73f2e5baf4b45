//! What the catalog tells a replica that has rebooted, and finds another voter's disk replaced.
//!
//! The replica can't tell that from its own disk being so old that the volume has since moved to other
//! members. The catalog knows where the volume is, even after a rebuild. So it asks those shards how far
//! the volume has come, and the replica goes on only once a copy that it hears has come as far.

use baton_proto::{Index, ShardId, VolumeCopy};

/// The last entry that the volume's latest copy has applied, or `None` if `asker` must wait.
///
/// `answers` are of the shards that the volume is `placed` on or is leaving, less those of expelled
/// nodes. One that it is leaving may be silent, since a dead node is the usual reason for a move.
pub fn progress(
    asker: ShardId,
    placed: &[ShardId],
    answers: &[(ShardId, Option<Vec<VolumeCopy>>)],
) -> Option<Index> {
    let silent = Vec::from_iter(answers.iter().filter(|it| it.1.is_none()).map(|it| it.0));
    if silent.len() > 1 || silent.iter().any(|it| placed.contains(it)) {
        return None;
    }
    let own = answers.iter().find(|it| it.0 == asker)?.1.as_ref()?;
    // A node of release 0.1.0 asks for a lone voter, and would take the answer for a placement's version.
    own.iter().find(|it| it.is_member && it.voters != [it.id])?;
    let copies = answers.iter().flat_map(|it| it.1.iter().flatten());
    copies.max_by_key(|it| (it.id.salvages(), it.last, it.applied)).map(|it| it.applied)
}
