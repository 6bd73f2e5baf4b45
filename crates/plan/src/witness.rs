//! Witnesses beyond a volume's own members, for when those have lost their disks or gone back in time.

use baton_proto::admin::Progress;
use baton_proto::{ShardId, VolumeCopy, VolumeId};

/// What the catalog tells a replica that has rebooted, and finds another voter's disk replaced: the last
/// entry that the volume's latest copy has applied. With `None`, `asker` must wait.
///
/// The replica can't tell that from its own disk being so old that the volume has since moved to other
/// members. The catalog knows where the volume is, even after a rebuild. So it asks those shards, and
/// the replica goes on only once a copy that it hears has come as far.
///
/// `answers` are of the shards that the volume is `placed` on or is leaving, less those of expelled
/// nodes. One that it is leaving may be silent, since a dead node is the usual reason for a move. The
/// replica must hear any other silent one itself.
pub fn progress(
    asker: ShardId,
    placed: &[ShardId],
    answers: &[(ShardId, Option<Vec<VolumeCopy>>)],
) -> Option<Progress> {
    let mut unheard = Vec::from_iter(answers.iter().filter(|it| it.1.is_none()).map(|it| it.0));
    if unheard.iter().filter(|it| !placed.contains(it)).count() == 1 {
        unheard.retain(|it| placed.contains(it));
    }
    let own = answers.iter().find(|it| it.0 == asker)?.1.as_ref()?;
    // A node of release 0.1.0 asks for a lone voter, and would take the answer for a placement's version.
    own.iter().find(|it| it.is_member && it.voters != [it.id])?;
    let copies = answers.iter().flat_map(|it| it.1.iter().flatten());
    let latest = copies.max_by_key(|it| (it.id.salvages(), it.last, it.applied))?;
    Some(Progress { applied: latest.applied, unheard })
}

/// The shards that are told of a volume's deletion beside its log, out of one `running` on each node.
/// One is enough, and the second is there in case that is slow.
pub fn spare_witnesses<I: Iterator<Item = ShardId>>(
    volume: VolumeId,
    placed: &[ShardId],
    running: I,
) -> impl Iterator<Item = ShardId> + use<I> {
    let mut others =
        Vec::from_iter(running.filter(|it| placed.iter().all(|own| own.node != it.node)));
    let first = volume.0 as usize % others.len().max(1);
    others.rotate_left(first);
    others.into_iter().take(2)
}
