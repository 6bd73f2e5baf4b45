//! Approving the write-offs that lose nothing, by the word of the [judge](crate::nodes::judge).

use std::sync::Arc;
use std::time::Duration;

use baton_plan::release::Evidence;
use baton_proto::NodeId;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::{Node, Rebuilt};
use crate::failure::Result;
use crate::members::{Wanted, WriteOffs};
use crate::nodes::drives::Drives;
use crate::nodes::judge::Loss;
use crate::nodes::losses::Losses;
use crate::nodes::stakes::Stakes;
use crate::part::part;

const INTERVAL: Duration = Duration::from_millis(250);
/// A volume that has a target answers well within this.
const TARGET_TIME: Duration = Duration::from_secs(5);

part! {
    pub struct Approvals {
        catalog: Catalog,
        write_offs: Arc<WriteOffs>,
        stakes: Arc<Stakes>,
        drives: Arc<Drives>,
        losses: Arc<Losses>,
    }
}

impl Approvals {
    pub async fn run(&self) {
        loop {
            sleep(INTERVAL).await;
            // What fails is looked at afresh in the next round.
            join_all(self.write_offs.all().into_iter().map(|it| self.consider(it))).await;
        }
    }

    async fn consider(&self, wanted: Wanted) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let roster = self.stakes.begin_giving_up(&mut transaction).await?;
        let Some(node) = roster.nodes.get(&wanted.from.node) else {
            // A node with a past that the catalog has lost has volumes that it has lost too.
            if wanted.write_off.may_be_new.0 {
                self.drives.approve(&roster.node_name(wanted.from), &wanted).await?;
            }
            return Ok(());
        };
        // A drive that fails, or is away, may yet have the last good copy of a block that has rotted elsewhere.
        let evidence = self.losses.evidence_for(wanted.write_off.id);
        let judge = self.losses.judge(node.id(), Loss::Drives(&wanted.write_off));
        if self.needs_operator(node.id()).await?
            || self.must_wait_for_upgrade(node).await?
            || !judge.with_patience(TARGET_TIME).surely(evidence, Duration::ZERO).await?.is_empty()
        {
            return Ok(());
        }
        self.stakes.give_up(transaction).await?;
        tracing::warn!(node = node.name, what = wanted.write_off.what, "it is all whole elsewhere");
        self.drives.approve(&node.name, &wanted).await.map(drop)
    }

    /// Whether the node has volumes, and their other copies can't be read at the cluster's version.
    pub async fn must_wait_for_upgrade(&self, node: &Node) -> Result<bool> {
        Ok(self.losses.evidence_for(0) == Evidence::Known
            && !self.stakes.of(node).await?.is_empty())
    }

    /// Whether the judge can't know of all that the node has. A rebuild of version 18 that went without
    /// the node may lack a volume that only it has.
    pub async fn needs_operator(&self, node: NodeId) -> Result<bool> {
        let rebuilt = self.catalog.get::<Rebuilt>("").await?;
        Ok(rebuilt.is_some_and(|rebuilt| rebuilt.unlisted.contains(&node)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use baton_net::{Authority, Credentials};
    use baton_proto::admin::{AdminMessage, Command, Done, DriveCommand, WriteOff};
    use baton_proto::gateway::ControlMessage;
    use baton_proto::{Identity, Party, Role, ShardId, Version};

    use super::*;
    use crate::catalog::rows::RosterVersion;
    use crate::failure::CONTENDED;
    use crate::members::{Fleet, Links, Registrar, Targets, Versions};

    /// L180.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_revocation_that_was_checked_before_a_write_off_was_approved_is_checked_again() {
        let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
        authority.issue(&Identity::new(Role::Control, "c1"), &folder).unwrap();
        let catalog = Catalog::embedded(&folder.path().join("catalog")).unwrap();
        let shard = ShardId { node: NodeId::named("n1"), index: 0 };
        let is_approved = Arc::new(AtomicBool::new(false));
        let node = vec![(Party::Shard(shard), Identity::new(Role::Node, "n1"))];
        let links = Links::played(&Credentials::load(&folder).unwrap(), node, {
            let is_approved = is_approved.clone();
            move |_, message| match message {
                ControlMessage::Admin(AdminMessage::Command { tag, command }) => {
                    let is_approval = command == Command::Drive(DriveCommand::WriteOff(1));
                    is_approved.fetch_or(is_approval, Ordering::SeqCst);
                    let result = Ok(Done::Drives(Vec::new()));
                    Some(ControlMessage::Admin(AdminMessage::Done { tag, result }))
                }
                _ => Some(ControlMessage::Pong),
            }
        });
        let (fleet, write_offs) = (Arc::new(Fleet::new()), Arc::<WriteOffs>::default());
        let registrar = Arc::new(Registrar::new(catalog.clone(), links.clone(), fleet.clone()));
        let (targets, stakes) =
            (Arc::new(Targets::new(links.clone())), Stakes::new(&catalog, &fleet, &registrar));
        let drives = Drives::new(&catalog, &links, &fleet, &write_offs);
        let version = baton_daemon::ClusterVersion::new(Version::NEWEST, Vec::new());
        let versions = Versions::new("c1", version, catalog.clone(), links.clone(), fleet.clone());
        let losses = Losses::new(&catalog, &links, &targets, &fleet, &versions.into(), &stakes);
        let approvals = Approvals::new(&catalog, &write_offs, &stakes, &drives, &losses);
        let mut join = catalog.transaction();
        let row = serde_json::json!({
            "name": "n1", "rack": "r1", "address": "127.0.0.1:1", "mode": "active",
            "shard_count": 1, "retiring": 0, "shards": {}, "joined_ms": 0,
        });
        join.put(&serde_json::from_value::<Node>(row).unwrap());
        registrar.commit(join).await.unwrap();

        let mut revocation = catalog.transaction();
        revocation.get::<RosterVersion>("").await.unwrap();
        revocation.put(&Identity::new(Role::Node, "n2"));
        let what = "a drive".into();
        write_offs.note(shard, WriteOff { id: 1, what, ..WriteOff::default() });
        let wanted = write_offs.of(shard.node).unwrap();
        // On a busy machine the node may pass for silent.
        while let Err(failure) = approvals.consider(wanted.clone()).await {
            assert!(matches!(failure, crate::failure::Failure::Silent(_)), "{failure}");
        }
        assert!(is_approved.load(Ordering::SeqCst));
        assert_eq!(registrar.commit(revocation).await.err(), Some(CONTENDED));
    }
}
