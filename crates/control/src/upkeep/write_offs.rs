//! Approving the write-offs that lose nothing. `baton_plan::release` says why that is so.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_plan::release::{AtStake, Evidence, Others, Wait, may_release};
use baton_proto::admin::HeldReplica;
use baton_proto::limits::SILENCE;
use baton_proto::{NodeId, VolumeId};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::catalog::Catalog;
use crate::catalog::rows::{Node, Rebuilt};
use crate::failure::{Result, known};
use crate::members::{Fleet, Links, Targets, Versions, Wanted, WriteOffs};
use crate::nodes::drives::Drives;
use crate::nodes::stakes::{ASKED_AT_ONCE, Stake, Stakes};
use crate::part::part;

const INTERVAL: Duration = Duration::from_millis(250);
/// A volume that has a target answers well within this.
const TARGET_TIME: Duration = Duration::from_secs(5);
const VOLUMES_AT_ONCE: usize = 32;

part! {
    pub struct Approvals {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        write_offs: Arc<WriteOffs>,
        stakes: Arc<Stakes>,
        drives: Arc<Drives>,
        versions: Arc<Versions>,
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
        if !self.obstacles(&wanted, TARGET_TIME).await?.is_empty() {
            return Ok(());
        }
        // A drive that fails, or is away, may yet have the last good copy of a block that has rotted elsewhere.
        let (evidence, none) = (self.evidence_for(wanted.write_off.id), BTreeSet::new());
        if !self.unread(node, evidence, &none).await?.is_empty()
            || !self.obstacles_beside(&wanted, &none, evidence, TARGET_TIME).await?.is_empty()
        {
            return Ok(());
        }
        // This comes last, since a salvage may just have frozen a copy.
        if self.needs_operator(node).await? {
            return Ok(());
        }
        self.stakes.give_up(transaction).await?;
        tracing::warn!(node = node.name, what = wanted.write_off.what, "it is all whole elsewhere");
        self.drives.approve(&node.name, &wanted).await.map(drop)
    }

    /// Whether the node may have a copy for which no other can stand in.
    pub async fn needs_operator(&self, node: &Node) -> Result<bool> {
        // A rebuild of version 18 that went without the node may lack a volume that only it has.
        let rebuilt = self.catalog.get::<Rebuilt>("").await?;
        Ok(rebuilt.is_some_and(|rebuilt| rebuilt.unlisted.contains(&node.id()))
            || !self.stakes.remnants_on(node).await?.is_empty())
    }

    pub fn evidence_for(&self, cause: u64) -> Evidence {
        Evidence::best(self.versions.in_force(), cause)
    }

    /// Has the other copies of the node's volumes read through. Returns the volumes for which the node
    /// may still have the last copy of a block that has rotted unnoticed.
    pub async fn unread(
        &self,
        node: &Node,
        evidence: Evidence,
        exempt: &BTreeSet<VolumeId>,
    ) -> Result<BTreeSet<VolumeId>> {
        let mut unread = BTreeSet::new();
        if evidence == Evidence::Known {
            return Ok(unread);
        }
        let (mut stakes, sound) = (self.stakes.of(node).await?, self.sound_beside(node).await);
        stakes.retain(|it| !exempt.contains(&it.id));
        let if_unread = async |stake: &Stake| {
            let (copy, others) =
                self.copies(stake, node.id(), None, &sound, evidence, SILENCE).await;
            (!others.are_read_enough(copy)).then_some(stake.id)
        };
        for some in stakes.chunks(ASKED_AT_ONCE) {
            let verdicts = join_all(Vec::from_iter(some.iter().map(if_unread))).await;
            unread.extend(verdicts.into_iter().flatten());
        }
        Ok(unread)
    }

    /// The other nodes that are members, and whose drives all work. A clone's origin may be on any.
    pub async fn sound_beside(&self, node: &Node) -> BTreeSet<NodeId> {
        let roster = self.fleet.roster();
        let others =
            roster.nodes_in_use().filter(|it| it.id() != node.id() && !roster.is_revoked(it));
        let if_sound =
            async |other: &Node| self.drives.do_all_work(other).await.then(|| other.id());
        join_all(others.map(if_sound).collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }

    /// The first few volumes that keep a node from its write-off, by name. Each has `patience` for
    /// its target to answer.
    pub async fn obstacles(
        &self,
        wanted: &Wanted,
        patience: Duration,
    ) -> Result<Vec<(Wait, String)>> {
        self.obstacles_beside(wanted, &BTreeSet::new(), Evidence::Known, patience).await
    }

    /// The same, given volumes whose only other voter is known to have all that was committed, and has
    /// read its copy by itself.
    pub async fn obstacles_beside(
        &self,
        wanted: &Wanted,
        vouched_for: &BTreeSet<VolumeId>,
        evidence: Evidence,
        patience: Duration,
    ) -> Result<Vec<(Wait, String)>> {
        let roster = self.fleet.roster();
        let node =
            known(roster.nodes.get(&wanted.from.node), "node", &roster.node_name(wanted.from))?;
        let (stakes, held) = (self.stakes.of(node).await?, wanted.write_off.held.as_deref());
        let sound = self.sound_beside(node).await;
        for some in stakes.chunks(VOLUMES_AT_ONCE) {
            let found = some.iter().map(|it| {
                let evidence =
                    if vouched_for.contains(&it.id) { Evidence::Known } else { evidence };
                self.copies(it, node.id(), held, &sound, evidence, patience)
            });
            let found = join_all(found.collect::<Vec<_>>()).await.into_iter().zip(some);
            let waits = Vec::from_iter(found.filter_map(|((copy, others), of)| {
                let wait = may_release(copy, &others).err()?;
                let risks_vote = wanted.write_off.may_cost_votes && !vouched_for.contains(&of.id);
                let is_excused = (wait == Wait::Vote && !risks_vote)
                    || is_vouched_for(wait, of, &others, node.id(), vouched_for, &sound);
                (!is_excused).then(|| (wait, of.name.clone()))
            }));
            if !waits.is_empty() {
                return Ok(waits);
            }
        }
        Ok(Vec::new())
    }

    /// The node's copy of a volume, and what the `sound` nodes have in its place.
    pub async fn copies(
        &self,
        stake: &Stake,
        node: NodeId,
        held: Option<&[HeldReplica]>,
        sound: &BTreeSet<NodeId>,
        evidence: Evidence,
        patience: Duration,
    ) -> (AtStake, Others) {
        let on_node = stake.shards.iter().filter(|shard| shard.node == node);
        let own: Vec<_> = on_node.map(|&shard| self.links.copies_on(shard, stake.id)).collect();
        let own: Option<Vec<_>> = join_all(own).await.into_iter().collect();
        let copy = AtStake::new(node, stake.id, own.map(|it| it.concat()).as_deref(), held);

        let (mut others, mut next) = (Others::default(), Some((stake.id, stake.shards.clone())));
        while let Some((volume, shards)) = next {
            let mut found = Vec::new();
            for shard in shards.into_iter().filter(|shard| sound.contains(&shard.node)) {
                let copies = self.links.copies_by(evidence, shard, volume).await;
                found.extend(copies.into_iter().flatten().map(|copy| (shard, copy)));
            }
            next = others.add(found);
            // A clone that has no target can't hear that its source has moved.
            if let Some((source, shards)) = &mut next
                && let Ok(Some(source)) = self.catalog.volume(*source).await
            {
                shards.extend(source.placement.shards.into_iter().chain(source.leaving));
            }
        }
        if may_release(copy, &others) == Err(Wait::Unknown)
            && let Ok(Some(volume)) = self.catalog.volume(stake.id).await
            && let Ok(Ok(described)) = timeout(patience, self.targets.describe(&volume)).await
        {
            others.add_served(&described.description.state);
        }
        (copy, others)
    }
}

/// Whether the wait is only for a target's word, which the volume's only other voter has given.
pub fn is_vouched_for(
    wait: Wait,
    stake: &Stake,
    others: &Others,
    node: NodeId,
    vouched_for: &BTreeSet<VolumeId>,
    sound: &BTreeSet<NodeId>,
) -> bool {
    // A survivor counts itself whole until a read has met its failing drive.
    wait == Wait::Unknown
        && vouched_for.contains(&stake.id)
        // It may have rebooted since that report.
        && others.has_sure_voter()
        && stake.shards.iter().all(|it| it.node == node || sound.contains(&it.node))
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
    use crate::members::Registrar;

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
        let approvals = Approvals::new(
            &catalog,
            &links,
            &targets,
            &fleet,
            &write_offs,
            &stakes,
            &drives,
            &versions.into(),
        );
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
