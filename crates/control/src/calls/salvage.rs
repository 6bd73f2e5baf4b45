//! Salvage, and the copies that it sets aside. `baton_plan::salvage` makes the decisions.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

use baton_api::{self as api, Change};
use baton_plan::salvage::{self, Filter, Found, Plan, Refusal};
use baton_proto::admin::{Command, Done};
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, REPLICAS};
use baton_proto::{HostId, Identity, Label, Record, Role};
use baton_proto::{NodeId, Party, ReplicaId, Salvaged, ShardId, VolumeCopy, VolumeId};
use futures_util::future::{join_all, try_join_all};

use super::known;
use crate::catalog::rows::{Attachment, Hold, Left, Migration, Node, Salvaging, Work, is_nameless};
use crate::catalog::rows::{Deed, Happening, Move, Rebuilt, Superseded, Volume, VolumeName, event};
use crate::catalog::{Row, Transaction};
use crate::controller::{Controller, repeat};
use crate::failure::{CONTENDED, Failure, Result, check_name};
use crate::intent::Intent;
use crate::members::Described;

const HISTORY_PAUSE: Duration = Duration::from_millis(20);
const HOST_PATIENCE: Duration = Duration::from_millis(500);

/// What the shards hold of a volume.
struct Survey {
    copies: Vec<Found>,
    /// The nodes that should hold a replica, and have not answered.
    silent: BTreeSet<String>,
    /// The shards that should hold one.
    expected: Vec<ShardId>,
}

enum Outlook {
    /// The salvage that is asked for has been carried out already.
    Done(Box<Described>),
    Ready(Box<Plan>, Risks),
}

/// As in [`api::SalvagePlan`].
#[derive(Default)]
struct Risks {
    losses: Vec<String>,
    may_run_on: Vec<String>,
}

pub fn extent_bytes(extents: u64) -> u64 {
    extents * EXTENT_BLOCKS * BLOCK_BYTES as u64
}

/// More salvages than a rebuild of version 18 can have missed.
const SALVAGES_LEAP: u16 = 8;

impl Controller {
    pub async fn copies(&self, name: &str) -> Result<api::Copies> {
        let volume: Volume = self.row("volume", name).await?;
        let Survey { copies, silent, .. } = self.survey(&volume).await?;
        let mut copies: Vec<_> = copies.iter().map(|found| self.show_copy(found)).collect();
        copies.sort_by_key(|copy| (copy.node.clone(), copy.shard, copy.id));
        Ok(api::Copies { copies, silent: silent.into_iter().collect(), revision: volume.revision })
    }

    pub async fn plan_salvage(&self, name: &str, of: &api::CopyFilter) -> Result<api::SalvagePlan> {
        let volume: Volume = self.row("volume", name).await?;
        let (from, Risks { losses, may_run_on }) = match self.outlook(&volume, of).await? {
            Outlook::Done(_) => (None, Risks::default()),
            Outlook::Ready(plan, risks) => (Some(self.show_copy(&plan.from)), risks),
        };
        Ok(api::SalvagePlan { from, losses, may_run_on, revision: volume.revision })
    }

    pub async fn salvage(
        &self,
        name: &str,
        call: &api::Salvage,
        intent: &Intent,
    ) -> Result<api::Volume> {
        let mut volume: Volume = self.row("volume", name).await?;
        intent.begin_on(&volume);
        // This comes before the survey, which therefore shows what any other order has done.
        let open = volume.salvaging.filter(|order| self.may_yet_be_obeyed(order));
        let filter = api::CopyFilter { node: call.node.clone(), copy: call.copy };
        let described = match (self.outlook(&volume, &filter).await, call.accept_data_loss) {
            (Ok(Outlook::Ready(_, risks)), false) => {
                return Err(Failure::LossNotAccepted(risks.losses.join(". ")));
            }
            (_, false) => {
                return Err(Failure::LossNotAccepted("It goes on from one copy alone".into()));
            }
            (Ok(Outlook::Ready(plan, _)), true) => {
                match open {
                    Some(open) if open.shard != plan.from.0 => {
                        return Err(Failure::OtherSalvage(volume.name));
                    }
                    // It has been carried out, and has no target yet.
                    Some(open) if open.copy != plan.from.1.id => return Err(CONTENDED),
                    _ => {}
                }
                volume = self.order_salvage(&volume, &plan, call.accept_part_built, intent).await?;
                self.describe_salvaged(&volume, plan.from.0).await?
            }
            (Ok(Outlook::Done(described)), true) => *described,
            (Err(failure), true) => return Err(failure),
        };
        self.complete_salvage(&volume, &described).await?;
        // The call has succeeded only if no later history has been ordered meanwhile.
        let count = described.description.state.salvages();
        loop {
            let mut transaction = self.catalog.transaction();
            let volume = transaction.get::<Volume>(name).await?.filter(|it| it.id == volume.id);
            let mut volume = known(volume, "volume", name)?;
            let recorded = transaction.get::<Salvaged>(&volume.id.to_string()).await?;
            let ordered = volume.salvaging.map(|_| volume.salvages);
            if ordered.max(recorded.map(|it| it.count)) > Some(count) {
                return Err(Failure::OtherSalvage(volume.name));
            }
            let ended = async {
                self.restore_changes(&volume).await?;
                end_salvaging(transaction, &mut volume).await
            };
            match ended.await {
                Err(CONTENDED) => {}
                ended => return ended.map(|()| self.volume_as_described(volume, &described)),
            }
        }
    }

    /// Completes a salvage whose call did not, or finds that it will never be carried out.
    pub async fn finish_salvage(&self, id: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let name = transaction.get::<VolumeName>(id).await?.filter(|row| !row.deleted);
        let Some(name) = name else { return Ok(()) };
        let mut volume: Volume = self.catalog.get(&name.name).await?.ok_or(CONTENDED)?;
        let (Some(order), count) = (volume.salvaging, volume.salvages) else { return Ok(()) };
        let is_open = self.may_yet_be_obeyed(&order);
        self.targets.note(volume.id, order.shard);
        let described = self.targets.describe(&volume).await.ok();
        let history = described.as_ref().map_or(0, |it| it.description.state.salvages());
        if history < count {
            if is_open {
                return Ok(());
            }
            let node = self.fleet.roster().node_name(order.shard);
            match self.copies_on(order.shard, volume.id).await {
                Some(copies) if copies.iter().any(|copy| copy.id.salvages() >= count) => {
                    return Err(Failure::NoTarget(volume.name));
                }
                None if self.may_return(&node) => {
                    return Err(Failure::Silent(format!("node {node}")));
                }
                _ => {}
            }
        }
        if let Some(described) = described.filter(|_| history > 0) {
            self.complete_salvage(&volume, &described).await?;
        }
        let is_same = |it: &Volume| (it.salvaging, it.salvages) == (Some(order), count);
        volume = transaction.get(&name.name).await?.filter(is_same).ok_or(CONTENDED)?;
        if history > 0 {
            self.restore_changes(&volume).await?;
        }
        end_salvaging(transaction, &mut volume).await
    }

    /// Commits the size, limits, name and deletion that a salvaged copy may have missed. The row must
    /// be of the transaction that ends the salvage, so that no change can pass unseen.
    async fn restore_changes(&self, volume: &Volume) -> Result<()> {
        if volume.salvaging.is_none() {
            return Ok(());
        }
        let state = self.targets.describe(volume).await?.description.state;
        if state.size_blocks < volume.size_blocks {
            self.targets.commit(volume, Record::Grow { blocks: volume.size_blocks }).await?;
        }
        let old = state.labels.volume;
        if is_nameless(&volume.name) {
            self.targets.label(volume, Label::Deleted).await?;
        } else if old != volume.label(old.version) {
            self.targets.relabel(volume, Label::Volume(volume.label(old.version + 1))).await?;
        }
        Ok(())
    }

    /// No node has a copy, and each that should have one has said so, or has been given up.
    pub(super) async fn is_lost_for_good(&self, volume: &Volume) -> Result<bool> {
        let Survey { copies, silent, .. } = self.survey(volume).await?;
        Ok(copies.is_empty() && !silent.iter().any(|node| self.may_return(node)))
    }

    fn may_return(&self, node: &str) -> bool {
        let roster = self.fleet.roster();
        roster.nodes.get(&NodeId::named(node)).is_some_and(Node::is_staying)
            && !roster.revoked.contains(&Identity::new(Role::Node, node))
    }

    /// A shard that is out of touch may obey too. But a salvage must be possible without it, and
    /// the later history then wins.
    fn may_yet_be_obeyed(&self, order: &Salvaging) -> bool {
        let sighting = self.fleet.sighting(order.shard);
        sighting.is_some_and(|it| it.up && !order.report.is_stale_at(it.report.moment()))
    }

    /// An earlier history may still have a target, until it hears of this one.
    async fn describe_salvaged(&self, volume: &Volume, shard: ShardId) -> Result<Described> {
        loop {
            self.targets.note(volume.id, shard);
            let described = self.targets.describe(volume).await?;
            match described.description.state.salvages().cmp(&volume.salvages) {
                Ordering::Less => tokio::time::sleep(HISTORY_PAUSE).await,
                Ordering::Equal => return Ok(described),
                Ordering::Greater => return Err(Failure::OtherSalvage(volume.name.clone())),
            }
        }
    }

    async fn complete_salvage(&self, volume: &Volume, described: &Described) -> Result<()> {
        let (snapshots, state) = (self.snapshots(), &described.description.state);
        repeat(|| self.record_salvage(volume, described)).await?;
        let news = Salvaged { volume: volume.id, count: state.salvages() };
        self.command_hosts(volume, Command::Shun(news)).await?;
        repeat(|| snapshots.follow_salvage(volume, state)).await
    }

    /// Erases copies that are set aside, and returns what is left.
    pub async fn discard(
        &self,
        name: &str,
        which: &api::CopyFilter,
        intent: &Intent,
    ) -> Result<api::Copies> {
        let mut transaction = self.catalog.transaction();
        let volume: Volume = known(transaction.get(name).await?, "volume", name)?;
        intent.check_volume(&volume, None)?;
        let filter = self.filter(which)?;
        // They may be all that is left of the volume.
        if filter.copy.is_none() && self.targets.describe(&volume).await.is_err() {
            return Err(Failure::LastCopies(volume.name));
        }
        let mut doomed = self.survey(&volume).await?.copies;
        doomed.retain(|(shard, copy)| copy.is_remnant && filter.admits(*shard, copy.id));
        // Or they may have been set aside by a salvage that came after the call.
        transaction.commit().await?;
        let discard = |(shard, copy): Found| {
            self.order(shard, Command::Discard { volume: volume.id, copy: copy.id })
        };
        try_join_all(doomed.into_iter().map(discard).collect::<Vec<_>>()).await?;
        self.copies(name).await
    }

    /// Erases those of a shard's copies that are set aside, and have nothing that the volume lacks.
    pub async fn discard_redundant(&self, volume: &Volume, shard: ShardId) -> Result<()> {
        let description = self.targets.describe(volume).await?.description;
        for copy in self.copies_on(shard, volume.id).await.unwrap_or_default() {
            if salvage::is_redundant(&copy, &description) {
                self.order(shard, Command::Discard { volume: volume.id, copy: copy.id }).await?;
            }
        }
        Ok(())
    }

    /// Strikes off the nodes that no longer hold anything from before a salvage.
    pub async fn forget_superseded(&self) -> Result<()> {
        for row in self.catalog.all::<Superseded>("").await? {
            if self.is_rid_of(&row).await? {
                let mut transaction = self.catalog.transaction();
                if transaction.get::<Superseded>(&row.key()).await?.as_ref() == Some(&row) {
                    transaction.delete(&row);
                    transaction.commit().await?;
                }
            }
        }
        Ok(())
    }

    /// Strikes off a copy that was left on a node, if that no longer holds it.
    pub async fn forget_left(&self, left: &Left) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        transaction.get::<Left>(&left.key()).await?;
        let roster = self.fleet.roster();
        let shards = roster.nodes.get(&left.node).into_iter().flat_map(Node::running_shards);
        let asked: Vec<_> = shards.map(|shard| self.copies_on(shard, left.id)).collect();
        if join_all(asked).await.iter().all(|copies| copies.as_ref().is_some_and(Vec::is_empty)) {
            transaction.delete(left);
            transaction.commit().await?;
        }
        Ok(())
    }

    async fn is_rid_of(&self, &Superseded { node, id, salvages }: &Superseded) -> Result<bool> {
        let roster = self.fleet.roster();
        let name = self.catalog.get::<VolumeName>(&id.to_string()).await?;
        let is_deleted = name.is_some_and(|name| name.deleted);
        let Some(node) = roster.nodes.get(&node).filter(|_| !is_deleted) else { return Ok(true) };
        let asked: Vec<_> = node.running_shards().map(|shard| self.copies_on(shard, id)).collect();
        let is_later = |copy: &VolumeCopy| !copy.is_remnant && copy.id.salvages() >= salvages;
        let answers = join_all(asked).await;
        Ok(answers.iter().all(|copies| copies.as_ref().is_some_and(|it| it.iter().all(is_later))))
    }

    /// The filter's node must be up, or its copies would be passed over in silence.
    fn filter(&self, api::CopyFilter { node, copy }: &api::CopyFilter) -> Result<Filter> {
        if let Some(name) = node {
            check_name(name)?;
            let roster = self.fleet.roster();
            let mut shards = roster
                .nodes
                .get(&NodeId::named(name))
                .into_iter()
                .flat_map(|it| it.running_shards());
            if !shards.all(|shard| self.links.is_responsive(Party::Shard(shard))) {
                return Err(Failure::Silent(format!("node {name}")));
            }
        }
        Ok(Filter { node: node.as_deref().map(NodeId::named), copy: copy.map(ReplicaId) })
    }

    async fn outlook(&self, volume: &Volume, of: &api::CopyFilter) -> Result<Outlook> {
        // An earlier try may have made a target of a copy that is not placed.
        let before = self.survey(volume).await?.copies.into_iter().filter(|it| !it.1.is_remnant);
        if let Some((shard, _)) = before.max_by_key(|(_, copy)| copy.last) {
            self.targets.note(volume.id, shard);
        }
        let served = self.targets.describe(volume).await.ok();
        let survey = self.survey(volume).await?;
        let state = served.as_ref().map(|served| &served.description.state);
        match salvage::choose(&survey.copies, self.filter(of)?, state) {
            Ok(Some(plan)) => {
                let mut losses = self.losses(&plan, &survey, served.is_some());
                let snapshots = "Any later snapshot is lost, with what its clones have yet to copy";
                losses.extend(volume.has_had_snapshots.then(|| snapshots.to_owned()));
                let may_run_on = self.may_run_on(volume, &survey).await?;
                if !may_run_on.is_empty() {
                    losses.push(format!(
                        "These may be cut off together, and still be running: {}. If so, the VM \
                         goes on there, beside any new owner, and all that it writes is lost",
                        may_run_on.join(", ")
                    ));
                }
                Ok(Outlook::Ready(Box::new(plan), Risks { losses, may_run_on }))
            }
            Ok(None) => Ok(Outlook::Done(Box::new(served.expect("only a target can say so")))),
            Err(Refusal::HasMajority) => Err(Failure::HasMajority(volume.name.clone())),
            Err(_) => Err(Failure::NoCopy(volume.name.clone())),
        }
    }

    /// A majority of the old members and their owner, if all are out of touch. Nothing can tell them of
    /// the salvage, and nor does it reach them that they have been removed or revoked.
    async fn may_run_on(&self, volume: &Volume, survey: &Survey) -> Result<Vec<String>> {
        // Whoever answers for a node and has no copy may be another machine, which has taken its name.
        let roster = self.fleet.roster();
        let has_copy = |shard: &ShardId| survey.copies.iter().any(|it| it.0.node == shard.node);
        let emptied = survey.expected.iter().filter(|shard| !has_copy(shard));
        let mut nodes = survey.silent.clone();
        nodes.extend(emptied.map(|&shard| roster.node_name(shard)));
        // A salvaged volume has one voter, until its others have been built.
        let has_healed = |(_, copy): &Found| {
            copy.id.salvages() >= volume.salvages && copy.voters.len() >= REPLICAS
        };
        let has_all_voters = volume.salvages == 0 || survey.copies.iter().any(has_healed);
        if nodes.len() <= if has_all_voters { REPLICAS / 2 } else { 0 } {
            return Ok(Vec::new());
        }
        // A connection outlasts its path by some seconds.
        let silent = self.command_hosts(volume, Command::Exports).await?;
        let has_had_another_machine = |host: &String| {
            let member = Identity::new(Role::Host, host);
            roster
                .enrolments
                .get(&member)
                .is_some_and(|it| it.next.is_some() || !it.replaced.is_empty())
        };
        let mut hosts = self.hosts_of(volume).await?;
        hosts.retain(|host| silent.contains(host) || has_had_another_machine(host));
        let mut hosts = Vec::from_iter(hosts.iter().map(|host| format!("host {host}")));
        // The catalog was rebuilt from a copy that may have missed an attachment.
        if self.catalog.get::<Hold>(&Hold::new(volume.id, Hold::UNKNOWN).key()).await?.is_some() {
            hosts.push("any host that the rebuilt catalog has missed".into());
        }
        let nodes = nodes.iter().map(|node| format!("node {node}"));
        Ok(if hosts.is_empty() { hosts } else { nodes.chain(hosts).collect() })
    }

    /// The volume's host, and any that it is moving to.
    async fn hosts_of(&self, volume: &Volume) -> Result<Vec<String>> {
        let Some(name) = &volume.attachment else { return Ok(Vec::new()) };
        let Some(attachment) = self.catalog.get::<Attachment>(name).await? else {
            return Ok(Vec::new());
        };
        let mut hosts = vec![attachment.host];
        if let Some(id) = &attachment.migration {
            hosts.extend(self.catalog.get::<Migration>(id).await?.map(|it| it.to));
        }
        Ok(hosts)
    }

    /// Returns those that don't answer.
    async fn command_hosts(&self, volume: &Volume, command: Command) -> Result<Vec<String>> {
        let hosts = self.hosts_of(volume).await?;
        let if_silent = async |host: &String| {
            let answer = self.links.command(Party::Host(HostId::named(host)), command.clone());
            let answer = tokio::time::timeout(HOST_PATIENCE, answer).await;
            (!matches!(answer, Ok(Some(_)))).then(|| host.clone())
        };
        let silent = join_all(hosts.iter().map(if_silent).collect::<Vec<_>>()).await;
        Ok(silent.into_iter().flatten().collect())
    }

    /// Asks every shard, since a leftover far from the placement may be the best copy there is.
    async fn survey(&self, volume: &Volume) -> Result<Survey> {
        let roster = self.fleet.roster();
        let leaving = self.catalog.get::<Move>(&volume.id.to_string()).await?.map(|it| it.from);
        let mut expected = [&volume.placement.shards[..], &leaving.unwrap_or_default()].concat();
        // It may have been salvaged from a leftover, and written to there.
        expected.extend(&volume.leaving);
        let shards: Vec<_> = roster.nodes.values().flat_map(|node| node.running_shards()).collect();
        let asked: Vec<_> = shards.iter().map(|&shard| self.copies_on(shard, volume.id)).collect();
        let mut survey = Survey { copies: Vec::new(), silent: BTreeSet::new(), expected };
        for (&shard, answer) in shards.iter().zip(join_all(asked).await) {
            if answer.is_none() && survey.expected.contains(&shard) {
                survey.silent.insert(roster.node_name(shard));
            }
            survey.copies.extend(answer.into_iter().flatten().map(|copy| (shard, copy)));
        }
        Ok(survey)
    }

    pub async fn copies_on(&self, shard: ShardId, volume: VolumeId) -> Option<Vec<VolumeCopy>> {
        match self.order(shard, Command::Copies { volume }).await {
            Ok(Done::Copies(copies)) => Some(copies),
            _ => None,
        }
    }

    fn losses(&self, plan: &Plan, survey: &Survey, is_served: bool) -> Vec<String> {
        let from = self.show_copy(&plan.from);
        let mut losses = vec![format!(
            "The volume goes on from copy {} on {}, and loses every write after its entry {}",
            from.id, from.node, from.last_entry
        )];
        if from.unreadable_bytes > 0 {
            let state = if from.part_built { "part-built" } else { "damaged" };
            let mib = from.unreadable_bytes >> 20;
            losses.push(format!("That copy is {state}: up to {mib} MiB can't be read"));
        }
        if from.unfilled_bytes > 0 {
            losses.push(format!(
                "That copy has yet to fill {} MiB from its snapshot, which are lost if that is gone",
                from.unfilled_bytes >> 20
            ));
        }
        if from.ahead_bytes > 0 {
            losses.push(format!(
                "In {} MiB that copy has some later trims or writes and lacks others, so it is not \
                 the disk as it ever was",
                from.ahead_bytes >> 20
            ));
        }
        if from.verifying {
            losses.push("That copy is still being verified, and may prove to be damaged".into());
        }
        if is_served {
            losses.push(
                "The present replicas are set aside, with all that was written to them".into(),
            );
        } else if let Some(ahead) = plan.ahead.first().map(|ahead| self.show_copy(ahead)) {
            let entries = match ahead.history == from.history {
                true => {
                    format!("{} later entries", ahead.last_entry.saturating_sub(from.last_entry))
                }
                false => "a later history".into(),
            };
            losses.push(format!(
                "Copy {} on {} has {entries}, and is set aside",
                ahead.id, ahead.node
            ));
        }
        if let Some(better) = plan.better.as_ref().map(|better| self.show_copy(better)) {
            losses.push(format!("Copy {} on {} is a better one", better.id, better.node));
        }
        if !survey.silent.is_empty() {
            let nodes = Vec::from_iter(survey.silent.iter().map(String::as_str)).join(", ");
            losses
                .push(format!("No answer from {nodes}, which may have later acknowledged writes"));
        }
        losses
    }

    /// It is recorded before it is ordered, since an order may be carried out unanswered.
    async fn order_salvage(
        &self,
        seen: &Volume,
        plan: &Plan,
        part_built: bool,
        intent: &Intent,
    ) -> Result<Volume> {
        let (shard, from) = (plan.from.0, self.show_copy(&plan.from));
        let mut transaction = self.catalog.transaction();
        let mut volume: Volume = known(transaction.get(&seen.name).await?, "volume", &seen.name)?;
        // It has changed since the plan was made, as by another salvage.
        if (volume.id, volume.salvages, volume.revision) != (seen.id, seen.salvages, seen.revision)
        {
            return Err(CONTENDED);
        }
        let deed = Some(Deed::Salvage(shard, plan.from.1.id));
        intent.check_volume(seen, deed).map_err(|failure| match (failure, seen.last_deed) {
            // A repeat would go back to the copy that the other has just set aside.
            (Failure::Overtaken(_, name), Some(Deed::Salvage(..))) => Failure::OtherSalvage(name),
            (failure, _) => failure,
        })?;
        // A repeat is the same salvage, and begins no further history.
        let copy = plan.from.1.id;
        let is_repeat = volume.salvaging.is_some_and(|it| (it.shard, it.copy) == (shard, copy));
        // A node that the last rebuild went without may have a history with the next number.
        let is_any_unheard =
            self.catalog.get::<Rebuilt>("").await?.is_some_and(|it| !it.unlisted.is_empty());
        let leap = if is_any_unheard && !is_repeat { SALVAGES_LEAP } else { 0 };
        let mut salvage = plan
            .order(
                part_built,
                (volume.salvages - u16::from(is_repeat)).saturating_add(leap),
                volume.size_blocks,
                &volume.placement,
            )
            .map_err(|_| Failure::PartBuilt(from.node.clone(), from.unbuilt_bytes() >> 20))?;
        salvage.pins = self.snapshots().pins_of_clones(volume.id).await?;
        salvage.snapshots = self.snapshots().committed(volume.id).await?;
        let sighting = self.fleet.sighting(shard).filter(|sighting| sighting.up);
        let report =
            sighting.ok_or(Failure::Silent(format!("node {}", from.node)))?.report.moment();
        volume.salvaging = Some(Salvaging { shard, copy, report });
        transaction.put(&Work::Salvage.on(&volume.id.to_string()));
        if !volume.placement.shards.contains(&shard) {
            transaction.put(&Left { node: shard.node, id: volume.id });
        }
        volume.salvages = salvage.count;
        volume.revise(deed);
        volume.leaving.extend(Some(shard).filter(|it| !volume.placement.shards.contains(it)));
        transaction.put(&volume);
        let found = plan.ahead.iter().chain(&plan.better).map(|(shard, _)| shard);
        for shard in volume.placement.shards.iter().chain(&volume.leaving).chain(found) {
            transaction.put(&Superseded {
                node: shard.node,
                id: volume.id,
                salvages: salvage.count,
            });
        }
        transaction.commit().await?;
        self.order(shard, Command::Salvage { volume: volume.id, report, salvage }).await?;
        Ok(volume)
    }

    /// Puts the salvage in the roster, so that a replica which returns hears of it as it joins.
    async fn record_salvage(&self, volume: &Volume, described: &Described) -> Result<()> {
        let state = &described.description.state;
        let news = Salvaged { volume: volume.id, count: state.salvages() };
        let mut transaction = self.catalog.transaction();
        let row = transaction.get::<Volume>(&volume.name).await?;
        known(row.filter(|row| row.id == volume.id), "volume", &volume.name)?;
        let recorded = transaction.get::<Salvaged>(&volume.id.to_string()).await?;
        if recorded.is_some_and(|recorded| recorded.count >= news.count) {
            return Ok(());
        }
        let node = state.salvaged_from.as_ref().map(|it| self.fleet.roster().node_name(it.shard));
        let reason = "salvaged by an operator: acknowledged writes may be lost";
        let salvaged = event(Change::Target, node.as_deref(), described.epoch.0, reason);
        transaction.put(&Happening::new(volume.id, described.epoch.0, salvaged));
        transaction.put(&news);
        self.registrar.commit(transaction).await.map(drop)
    }

    async fn order(&self, shard: ShardId, command: Command) -> Result<Done> {
        let node = || format!("node {}", self.fleet.roster().node_name(shard));
        let answer = self.links.command_if_alive(Party::Shard(shard), command).await;
        answer.ok_or_else(|| Failure::Silent(node()))?.map_err(|it| Failure::Command(node(), it))
    }

    fn show_copy(&self, (shard, copy): &Found) -> api::VolumeCopy {
        api::VolumeCopy {
            id: copy.id.0,
            node: self.fleet.roster().node_name(*shard),
            shard: shard.index,
            set_aside: copy.is_remnant,
            part_built: copy.is_part_built(),
            verifying: copy.is_verifying,
            history: copy.id.salvages(),
            last_entry: copy.last.index,
            used_bytes: copy.used_bytes,
            unreadable_bytes: extent_bytes(copy.flawed_extents),
            unfilled_bytes: extent_bytes(copy.unfilled_extents),
            ahead_bytes: extent_bytes(copy.ahead_extents),
        }
    }
}

async fn end_salvaging(mut transaction: Transaction, volume: &mut Volume) -> Result<()> {
    if volume.salvaging.take().is_some() {
        transaction.put(volume);
        transaction.delete(&Work::Salvage.on(&volume.id.to_string()));
        transaction.commit().await?;
    }
    Ok(())
}
