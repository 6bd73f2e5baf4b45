//! Ending the block devices that an agent has forgotten, since their I/O would wait without end.

use std::collections::BTreeSet;

use baton_proto::admin::{Command, Done};
use baton_proto::{Generation, Grant, HostId, Party};
use futures_util::future::join_all;

use super::{Exports, UNEXPORTS_MAX};
use crate::catalog::rows::{Volume, VolumeName};
use crate::failure::{Failure, Result};

impl Exports {
    /// The `lost` generations are wanted, and the host may still lack their exports.
    pub(super) async fn end_stray_devices(
        &self,
        host: HostId,
        lost: &BTreeSet<Generation>,
    ) -> Result<()> {
        let end =
            |over| self.links.command_if_alive(Party::Host(host), Command::StrayDevices { over });
        let Some(Ok(Done::StrayDevices(mut strays))) = end(Vec::new()).await else { return Ok(()) };
        strays.retain(|(generation, _)| !lost.contains(generation));
        strays.truncate(UNEXPORTS_MAX);
        let judge = async |(generation, name): (Generation, String)| {
            let has_ended = self.has_ended(Grant { generation, host }, &name).await.ok()?;
            has_ended.then_some((generation, name))
        };
        let verdicts = join_all(strays.into_iter().map(judge).collect::<Vec<_>>()).await;
        let over = Vec::from_iter(verdicts.into_iter().flatten());
        if !over.is_empty() && end(over).await.is_none() {
            return Err(Failure::Silent(host.to_string()));
        }
        Ok(())
    }

    /// The catalog may be old, so the volume's log decides. A name that the catalog lacks has been
    /// deleted only if it knows the latest volume that the nodes do.
    async fn has_ended(&self, grant: Grant, name: &str) -> Result<bool> {
        let Some(volume) = self.catalog.get::<Volume>(name).await? else {
            let latest = self.fleet.last_volume().to_string();
            return Ok(self.catalog.get::<VolumeName>(&latest).await?.is_some());
        };
        Ok(!self.targets.describe(&volume).await?.description.state.ownership.may_read(grant))
    }
}
