//! Version 19's clones share bases, but its reports don't say so. The shards are asked, once that matters.

use std::collections::HashMap;
use std::time::Duration;

use baton_proto::admin::{Command, Done};
use baton_proto::{Base, Party, ShardId, Version, VolumeId};
use futures_util::future::join_all;
use tokio::time::sleep;

use super::Room;
use super::waits::GAUGE_INTERVAL;

/// The answers have every replica's whole state, so they are used for this long.
const LIFE: Duration = Duration::from_secs(60);
const ASKED_AT_ONCE: usize = 32;

impl Room {
    /// Returns once the cluster is past version 19.
    pub(super) async fn survey_bases(&self) {
        while self.versions.in_force() < Version::REPORTED_BASES {
            sleep(GAUGE_INTERVAL).await;
            if self.versions.in_force() < Version::SHARED_BASES
                || self.waits().await.volumes.count == 0
            {
                continue;
            }
            self.fleet.note_clones(self.clones().await);
            let _forget = scopeguard::guard((), |()| self.fleet.note_clones(HashMap::new()));
            sleep(LIFE).await;
        }
    }

    pub(super) async fn clones(&self) -> HashMap<ShardId, HashMap<VolumeId, Base>> {
        let (shards, mut all) = (self.fleet.sightings(), HashMap::new());
        for some in shards.chunks(ASKED_AT_ONCE) {
            let asked = Vec::from_iter(some.iter().map(|it| self.clones_on(it.0)));
            let answers = join_all(asked).await;
            all.extend(some.iter().map(|it| it.0).zip(answers));
        }
        all
    }

    async fn clones_on(&self, shard: ShardId) -> HashMap<VolumeId, Base> {
        let (mut clones, mut after) = (HashMap::new(), VolumeId(0));
        let page =
            |after| self.links.command_if_alive(Party::Shard(shard), Command::HeldCopies { after });
        while let Some(Ok(Done::HeldCopies(copies))) = page(after).await
            && let Some(last) = copies.last().filter(|it| it.volume > after)
        {
            after = last.volume;
            clones.extend(copies.iter().filter_map(|it| Some((it.volume, it.state.base()?))));
        }
        clones
    }
}
