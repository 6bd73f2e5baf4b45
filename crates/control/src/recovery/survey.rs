//! Asking every member what it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_api::{self as api, RebuildOutcome};
use baton_plan::rebuild::{Contents, Roster, Survey};
use baton_proto::admin::{Command, Deletion, Done, Recollection};
use baton_proto::{DiskId, HostId, Identity, NodeId, Party, RackId, ShardId, State, VolumeId};
use baton_proto::{Generation, Record, Salvaged};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::catalog::Catalog;
use crate::catalog::rows::{Era, Node, Volume, VolumeName, is_nameless, name_before_deletion};
use crate::catalog::rows::{Erased, Release};
use crate::failure::Result;
use crate::members::{Links, Targets};

const ASKED_AT_ONCE: usize = 256;
/// A shard answers once it has flushed, which a sick one may be slow to do.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Keeps the report well within what etcd takes as one row.
const LINES_MAX: usize = 256;

pub struct Surveyed {
    pub roster: Roster,
    pub contents: Contents,
    /// The nodes that were listed, and have not said even what they remember.
    pub unheard: BTreeSet<NodeId>,
    /// The eras in the old catalog's rows of the volumes that have names.
    pub reached: BTreeMap<VolumeId, u64>,
    /// The sizes that the old catalog's volumes were growing to.
    pub growing: BTreeMap<VolumeId, u64>,
    /// Some shard has a tombstone of a volume that is in use.
    pub has_stale_tombstones: bool,
    silent_hosts: BTreeSet<String>,
}

impl Surveyed {
    pub async fn gather(catalog: &Catalog, links: &Links, targets: &Targets) -> Result<Self> {
        let members = links.members();
        let mut roster = roster(catalog, links, &members).await?;
        let unheard = roster.absent().collect();
        let survey = Mutex::new(Survey::default());

        let shards = roster
            .present()
            .flat_map(|it| (0..it.site.shards).map(|index| ShardId { node: it.node, index }));
        // One whose `cores` was changed a moment ago may run others than it is listed with.
        let running = members.iter().filter_map(|member| match member {
            Party::Shard(shard) => Some(*shard).filter(|it| !roster.is_absent(it.node)),
            _ => None,
        });
        let shards: BTreeSet<_> = shards.chain(running).collect();
        let old_era = catalog.get::<Era>("").await?.unwrap_or_default().number;
        let asked = shards.iter().map(|&shard| ask_shard(links, shard, &survey));
        for (shard, answered) in shards.iter().zip(in_turn(asked.collect()).await) {
            if answered.is_none() {
                roster.note_silent(shard.node);
            }
        }

        let shut_out: BTreeSet<_> = roster.revoked.iter().map(|it| it.party(0)).collect();
        let hosts = members.iter().filter(|it| !shut_out.contains(it)).filter_map(|it| match it {
            Party::Host(host) => Some(ask_host(links, *host, &survey)),
            _ => None,
        });
        let heard: BTreeSet<_> = in_turn(hosts.collect()).await.into_iter().flatten().collect();

        let mut reached = BTreeMap::new();
        for VolumeName { id, name, deleted, era } in catalog.all("").await? {
            match (deleted, is_nameless(&name)) {
                (true, _) => survey.lock().add_recorded(Deletion::Volume(id), era),
                (false, true) => survey.lock().add_recorded(Deletion::Name(id), era),
                (false, false) => _ = reached.insert(id, era),
            }
        }
        let erased = catalog.all::<Erased>("").await?.into_iter();
        let mut erased: BTreeMap<_, _> = erased.map(|it| (it.snapshot, it.era)).collect();
        for release in catalog.all::<Release>("").await? {
            if let Record::DeleteSnapshot(id) = release.record {
                erased.entry(id).or_insert(old_era);
            }
        }
        for (id, era) in erased {
            survey.lock().add_recorded(Deletion::Snapshot(id), era);
        }
        let salvaged = catalog.all::<Salvaged>("").await?;
        survey.lock().add_salvaged(salvaged);
        let mut growing = BTreeMap::new();
        for volume in catalog.all::<Volume>("").await? {
            growing.extend(volume.growing_to.map(|blocks| (volume.id, blocks)));
            survey.lock().add_remembered(volume.id, remembered(&volume, old_era));
        }
        let has_stale_tombstones = survey.lock().weigh_tombstones();
        let volumes = survey.lock().to_confirm().into_iter();
        in_turn(volumes.map(|(id, shards)| ask_target(targets, id, shards, &survey)).collect())
            .await;

        let contents = survey.into_inner().conclude(&roster, old_era.max(roster.era()));
        let mut silent_hosts = contents.hosts();
        silent_hosts.retain(|name| !heard.contains(&HostId::named(name)));
        Ok(Self { roster, contents, unheard, reached, growing, has_stale_tombstones, silent_hosts })
    }

    pub fn report(&self) -> api::Rebuild {
        let Self { roster, contents, silent_hosts, .. } = self;
        let nodes = roster.absent().map(|node| format!("node {}", roster.nodes[&node].node_name));
        let hosts = silent_hosts.iter().map(|name| format!("host {name}"));
        let migrations = contents.attachments.iter().filter_map(|it| it.migration.as_ref());
        let snapshots = &contents.snapshots.taken;
        api::Rebuild {
            outcome: RebuildOutcome::DryRun,
            volumes: contents.volumes.values().filter(|it| !it.state.labels.is_deleted).count(),
            attachments: contents.attachments.len(),
            migrations: migrations.filter(|migration| !migration.is_finished).count(),
            snapshots: snapshots.len(),
            snapshot_exports: snapshots.iter().map(|snapshot| snapshot.exports.len()).sum(),
            nodes: roster.nodes.len(),
            revocations: roster.revoked.len(),
            ids_above: contents.era,
            absent: shorten(nodes.chain(hosts).collect()),
            missing: shorten(contents.missing.clone()),
            notes: shorten(contents.notes.clone()),
        }
    }
}

fn shorten(mut lines: Vec<String>) -> Vec<String> {
    let more = lines.len().saturating_sub(LINES_MAX);
    lines.truncate(LINES_MAX);
    lines.extend((more > 0).then(|| format!("and {more} more")));
    lines
}

async fn roster(catalog: &Catalog, links: &Links, members: &[Party]) -> Result<Roster> {
    let recollect =
        async |shard: ShardId| match ask(links, Party::Shard(shard), Command::Recollect).await? {
            Done::Recollection(recollection) => Some((shard.node, recollection)),
            _ => None,
        };
    let one_each: BTreeMap<_, _> = (members.iter())
        .filter_map(|member| match member {
            Party::Shard(shard) => Some((shard.node, *shard)),
            _ => None,
        })
        .collect();
    let said = in_turn(one_each.into_values().map(recollect).collect()).await;
    let nodes = catalog.all::<Node>("").await?.iter().map(Node::listing).collect();
    let revoked = catalog.all::<Identity>("").await?;
    let left = Recollection { nodes, revoked, ..Recollection::default() };
    Ok(Roster::new(said.into_iter().flatten().collect(), left))
}

async fn ask_shard(links: &Links, shard: ShardId, survey: &Mutex<Survey>) -> Option<()> {
    let (party, mut after) = (Party::Shard(shard), VolumeId::default());
    loop {
        let Done::HeldCopies(page) = ask(links, party, Command::HeldCopies { after }).await? else {
            return None;
        };
        let Some(last) = page.last().filter(|last| last.volume > after) else { break };
        after = last.volume;
        page.into_iter().for_each(|copy| survey.lock().add_copy(shard, copy));
    }
    let tombstones = tombstones(links, shard).await?;
    survey.lock().add_tombstones(tombstones);
    if shard.index == 0 {
        ask_salvages(links, party, survey).await?;
    }
    let Done::Marks(marks) = ask(links, party, Command::Marks).await? else { return None };
    survey.lock().add_marks(marks);
    Some(())
}

/// Each with the era of its deletion.
pub async fn tombstones(links: &Links, shard: ShardId) -> Option<Vec<(VolumeId, u64)>> {
    let mut all: Vec<(VolumeId, u64)> = Vec::new();
    loop {
        let after = all.last().map(|last| last.0).unwrap_or_default();
        match ask(links, Party::Shard(shard), Command::Deleted { after }).await? {
            Done::Tombstones(page) if page.last().is_some_and(|it| it.0 > after) => {
                all.extend(page)
            }
            Done::Tombstones(_) => return Some(all),
            _ => return None,
        }
    }
}

async fn ask_salvages(links: &Links, node: Party, survey: &Mutex<Survey>) -> Option<()> {
    let mut after = VolumeId::default();
    loop {
        let Done::Salvaged(page) = ask(links, node, Command::Salvaged { after }).await? else {
            return None;
        };
        let Some(last) = page.last().filter(|last| last.volume > after) else { return Some(()) };
        after = last.volume;
        survey.lock().add_salvaged(page);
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
        survey.lock().confirm(id, state);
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

/// What an old catalog's row says of a volume.
fn remembered(volume: &Volume, era: u64) -> State {
    let founders = volume.placement.shards.map(|it| (it, RackId::default(), DiskId::default()));
    let mut state = State::new(volume.size_blocks, founders);
    state.placement = volume.placement.clone();
    if volume.attachment.is_some() || volume.highest.0 > era {
        // It has been in use in that catalog's era.
        state.ownership.withdraw(Generation(era + 1));
    }
    state.labels.volume = volume.label(0);
    state.labels.volume.name = name_before_deletion(&volume.name).to_owned();
    state.labels.is_deleted = is_nameless(&volume.name);
    state
}
