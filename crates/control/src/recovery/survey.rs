//! Asking every member what it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_api::{self as api, RebuildOutcome};
use baton_daemon::ClusterVersion;
use baton_plan::rebuild::{Attendance, Contents, Obstacle, Standing, Survey};
use baton_plan::roster::Muster;
use baton_proto::admin::{Command, Done};
use baton_proto::roster::Roster;
use baton_proto::{HostId, NodeId, Party, ShardId, VolumeId};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::expulsion;
use crate::catalog::Catalog;
use crate::catalog::rows::{Era, RemnantOn, Volume, VolumeName, is_nameless};
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links, Machine, Mustered, Targets, WriteOffs, muster};

const ASKED_AT_ONCE: usize = 256;
/// A shard answers once it has flushed, which a sick one may be slow to do.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Keeps the report well within what etcd takes as one row.
const LINES_MAX: usize = 256;

pub struct Surveyed {
    pub mustered: Mustered,
    pub contents: Contents,
    /// The nodes that have not said what they hold. Without an obstacle, they wait for write-offs.
    pub silent: BTreeSet<NodeId>,
    /// The sizes that the old catalog's volumes were growing to, in bytes.
    pub growing: BTreeMap<VolumeId, u64>,
    /// As they were recorded. Some may have been discarded since.
    pub remnants: Vec<RemnantOn>,
    obstacle: Option<Obstacle>,
    silent_hosts: BTreeSet<String>,
}

impl Surveyed {
    /// Unless it is a dry run, this fails if the catalog could not be rebuilt whole.
    pub(super) async fn gather(
        catalog: &Catalog,
        links: &Links,
        targets: &Targets,
        fleet: &Fleet,
        write_offs: &WriteOffs,
        version: &ClusterVersion,
        options: &api::RebuildOptions,
    ) -> Result<Self> {
        let mustered = muster(catalog, links, &options.expel).await?;
        let Muster { roster, absent, .. } = &mustered.muster;
        let check = |obstacle: Option<Obstacle>| match obstacle {
            Some(obstacle) if !options.dry_run => Err(refusal(&obstacle, &mustered.muster)),
            obstacle => Ok(obstacle),
        };
        let absence = check((!absent.is_empty()).then_some(Obstacle::Absent(absent.clone())))?;

        let survey = Mutex::new(Survey::new(attendance(roster)));
        let mut shards = Vec::from_iter(survey.lock().attendance().shards());
        shards.retain(|shard| !absent.contains(&shard.node));
        in_turn(shards.into_iter().map(|shard| ask_shard(links, shard, &survey)).collect()).await;
        let waiting = write_offs.all().iter().map(|wanted| wanted.from.node).collect();
        let silent = &survey.lock().attendance().silent() - &waiting;
        let reached = links.nodes().into_iter().filter(|(node, _)| silent.contains(node));
        in_turn(reached.map(|(node, by)| ask_shard_count(links, node, by, &survey)).collect())
            .await;
        let mut obstacle = absence.or(survey.lock().attendance().obstacle(&waiting));
        if !options.expel.is_empty() && !options.accept_data_loss {
            obstacle = obstacle.or(survey.lock().attendance().obstacle_to_expelling());
        }
        let obstacle = check(obstacle)?;

        let shut_out: BTreeSet<_> = roster.revoked().map(|it| it.party(0)).collect();
        let hosts = links.members().into_iter().filter_map(|member| match member {
            Party::Host(host) if !shut_out.contains(&member) => {
                Some(ask_host(links, host, &survey))
            }
            _ => None,
        });
        let heard: BTreeSet<_> = in_turn(hosts.collect()).await.into_iter().flatten().collect();

        for VolumeName { id, name, deleted, era } in catalog.all("").await? {
            if deleted {
                survey.lock().add_tombstone(id, era);
            } else if !is_nameless(&name) {
                survey.lock().add_remembered(id, name);
            }
        }
        let volumes = catalog.all::<Volume>("").await?.into_iter();
        let growing =
            volumes.filter_map(|volume| Some((volume.id, volume.growing_to_bytes()?))).collect();

        let volumes = survey.lock().to_describe().into_iter();
        in_turn(volumes.map(|(id, at)| ask_target(targets, id, at, &survey)).collect()).await;
        let traces = survey.lock().to_trace().into_iter();
        let traces = in_turn(traces.map(|(id, at)| trace(links, id, at, &survey)).collect()).await;
        traces.into_iter().collect::<Option<()>>().ok_or(Failure::Rebuilding)?;

        let eras = in_turn(roster.nodes().into_iter().map(|it| ask_era(links, it)).collect()).await;
        let old_era = catalog.get::<Era>("").await?.unwrap_or_default().number;
        let survey = survey.into_inner();
        let contents = survey.conclude(eras.into_iter().fold(old_era, Ord::max));
        let expelled = BTreeSet::from_iter(options.expel.iter().map(|name| NodeId::named(name)));
        let remnants =
            crate::remnants::recorded(catalog, links, &(&roster.nodes() - absent)).await?;
        let attendance = survey.attendance();
        let found = expulsion::Survey { attendance, contents: &contents, remnants: &remnants };
        let obstacle = match obstacle.or_else(|| found.hidden_remnants()) {
            None if !options.accept_data_loss => {
                found.obstacle_to_expelling(links, fleet, &expelled, version.get()).await?
            }
            obstacle => obstacle,
        };
        let blind_spot = mustered
            .blind_spot
            .clone()
            .filter(|_| !expelled.is_empty() && !options.accept_data_loss);
        let obstacle = check(obstacle.or(blind_spot.map(Obstacle::LastRosters)))?;
        let (silent, mut silent_hosts) = (survey.attendance().silent(), contents.hosts());
        silent_hosts.retain(|name| !heard.contains(&HostId::named(name)));
        Ok(Self { mustered, contents, silent, growing, remnants, obstacle, silent_hosts })
    }

    pub fn report(&self, expel: &[String]) -> api::Rebuild {
        let (Muster { roster, is_new_incarnation, .. }, contents) =
            (&self.mustered.muster, &self.contents);
        let nodes = names(&self.silent, roster).into_iter().map(|name| format!("node {name}"));
        let hosts = self.silent_hosts.iter().map(|name| format!("host {name}"));
        let volumes = contents.volumes.values().filter(|it| !it.state.labels.is_deleted);
        let migrations = contents.attachments.iter().filter_map(|it| it.migration.as_ref());
        let snapshots = &contents.snapshots.taken;
        let expelled =
            |name| format!("node {name} is expelled, and can only join anew, with empty disks");
        let mut notes = Vec::from_iter(expel.iter().map(expelled));
        notes.extend(is_new_incarnation.then(|| {
            "most nodes are expelled, so the cluster starts a new list of members. If they still run, \
             stop them: they would go on as the old one"
                .to_owned()
        }));
        notes.extend(self.mustered.blind_spot.as_ref().map(|nodes| {
            format!(
                "a revocation, join, schedule or deletion that only {} had saved may be undone: check \
                 those, as with `baton cert revoked`, and repeat what is missing",
                names(nodes, roster).join(", ")
            )
        }));
        let refusal = self.obstacle.as_ref().map(|it| refusal(it, &self.mustered.muster));
        api::Rebuild {
            outcome: RebuildOutcome::DryRun,
            volumes: volumes.filter(|it| it.standing != Standing::Ended).count(),
            attachments: contents.attachments.len(),
            migrations: migrations.filter(|migration| !migration.is_finished).count(),
            snapshots: snapshots.len(),
            snapshot_exports: snapshots.iter().map(|snapshot| snapshot.exports.len()).sum(),
            nodes: roster.nodes().len(),
            revocations: roster.revoked().count(),
            ids_above: contents.era,
            absent: shorten(nodes.chain(hosts).collect()),
            missing: Vec::from_iter(refusal.map(|it| it.to_string())),
            notes: shorten([notes, contents.notes.clone()].concat()),
        }
    }
}

fn attendance(roster: &Roster) -> Attendance {
    let (mut expected, mut with_lost_disks) = (BTreeMap::new(), BTreeSet::new());
    for entry in roster.members.values() {
        let Some(it) = &entry.node else { continue };
        let node = it.listing.node;
        with_lost_disks.extend(it.has_lost_disk.then_some(node));
        for index in (0..it.listing.site.shards).filter(|_| entry.is_in()) {
            let disk = it.disks.get(&index).copied().unwrap_or_default();
            expected.insert(ShardId { node, index }, disk);
        }
    }
    Attendance::new(expected, with_lost_disks)
}

fn refusal(obstacle: &Obstacle, Muster { roster, absent, .. }: &Muster) -> Failure {
    match obstacle {
        // They have shown their rosters, which takes no flush.
        Obstacle::Absent(nodes) if nodes.is_disjoint(absent) => {
            Failure::StuckNodes(names(nodes, roster).join(","))
        }
        Obstacle::Absent(nodes) => Failure::AbsentNodes(names(nodes, roster).join(",")),
        Obstacle::Unreadable(nodes) => Failure::UnreadableNodes(names(nodes, roster).join(", ")),
        Obstacle::Unread(nodes, count) => {
            Failure::Rereading(names(nodes, roster).join(", "), *count)
        }
        Obstacle::LastRosters(nodes) => Failure::ExpelsLastRosters(names(nodes, roster).join(", ")),
        Obstacle::LastCopies(nodes) => Failure::ExpelsLastCopies(names(nodes, roster).join(", ")),
    }
}

fn names(nodes: &BTreeSet<NodeId>, roster: &Roster) -> Vec<String> {
    let listings = roster.listings().filter(|listing| nodes.contains(&listing.node));
    listings.map(|listing| listing.node_name.clone()).collect()
}

fn shorten(mut lines: Vec<String>) -> Vec<String> {
    let more = lines.len().saturating_sub(LINES_MAX);
    lines.truncate(LINES_MAX);
    lines.extend((more > 0).then(|| format!("and {more} more")));
    lines
}

async fn ask_shard(links: &Links, shard: ShardId, survey: &Mutex<Survey>) -> Option<()> {
    let mut question = Survey::FIRST_QUESTION;
    loop {
        let answer = ask(links, Party::Shard(shard), question).await?;
        question = survey.lock().hear(shard, answer)?;
    }
}

async fn ask_shard_count(links: &Links, node: NodeId, by: Party, survey: &Mutex<Survey>) {
    if let Some(Done::Recollection(it)) = ask(links, by, Command::Recollect).await
        && let Some(own) = it.nodes.iter().find(|it| it.node == node)
    {
        survey.lock().add_shard_count(node, own.site.shards);
    }
}

async fn trace(links: &Links, volume: VolumeId, at: ShardId, survey: &Mutex<Survey>) -> Option<()> {
    let Done::LastErased(up_to) =
        ask(links, Party::Shard(at), Command::LastErased { volume }).await?
    else {
        return None;
    };
    survey.lock().add_erased(volume, at, up_to);
    Some(())
}

/// That of the last catalog which the node has known.
async fn ask_era(links: &Links, node: NodeId) -> u64 {
    match links.command_if_alive(Machine::Node(node).party(), Command::CatalogMark).await {
        Some(Ok(Done::CatalogMark(Some(mark)))) => mark.era,
        _ => 0,
    }
}

async fn ask_host(links: &Links, host: HostId, survey: &Mutex<Survey>) -> Option<HostId> {
    let Done::HeldExports(exports) = ask(links, Party::Host(host), Command::HeldExports).await?
    else {
        return None;
    };
    survey.lock().add_exports(host, exports);
    Some(host)
}

async fn ask_target(targets: &Targets, id: VolumeId, shards: Vec<ShardId>, survey: &Mutex<Survey>) {
    if let Some(state) = targets.find(id, shards).await {
        survey.lock().add_description(id, state);
    }
}

async fn ask(links: &Links, member: Party, command: Command) -> Option<Done> {
    timeout(ANSWER_TIMEOUT, links.command(member, command)).await.ok()??.ok()
}

/// The results, in order.
async fn in_turn<F: Future>(questions: Vec<F>) -> Vec<F::Output> {
    let numbered: Vec<_> = questions.into_iter().enumerate().map(numbered).collect();
    let answers = stream::iter(numbered).buffer_unordered(ASKED_AT_ONCE);
    answers.collect::<BTreeMap<_, _>>().await.into_values().collect()
}

async fn numbered<F: Future>((number, question): (usize, F)) -> (usize, F::Output) {
    (number, question.await)
}
