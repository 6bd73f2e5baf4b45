//! What is wrong with volumes, and how far their repair has come.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_api::{self as api, Problem, Severity};
use baton_plan::domains::Level;
use baton_proto::admin::Report;
use baton_proto::limits::{EXTENT_BYTES, REPLICAS};
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::{Move, Placed, Volume};
use crate::failure::Result;
use crate::members::{Fleet, Reports, Tally, Targets};
use crate::part::part;
use crate::problems::{LISTED_MAX, NAMED_MAX, critical, list, named, or_else, warning};
use crate::settings::SharedUpkeep;
use crate::volumes::views::VolumeViews;

part! {
    pub struct VolumeProblems {
        upkeep: SharedUpkeep,
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        volume_views: Arc<VolumeViews>,
    }
}

impl VolumeProblems {
    /// Each shard takes only a few moves at a time.
    pub async fn rebuilding(&self) -> Result<api::Sample> {
        let mut moves = self.catalog.all::<Move>("").await?;
        // One that has given way to guests is back on its lost node, and copies nothing.
        let cluster = self.fleet.recent_cluster(self.upkeep.policy());
        moves.retain(|it| it.to.is_empty() || !it.to.iter().all(|&to| cluster.is_leaving(to)));
        let count = moves.len() as u64;
        Ok(api::Sample {
            count,
            first: moves.into_iter().take(LISTED_MAX).map(|m| m.name).collect(),
        })
    }

    /// A replica whose move has yet to begin is taken to be of its shard's average size.
    pub async fn rebuild_left_s(&self) -> Result<Option<u64>> {
        let sightings = self.fleet.last_sightings();
        let live = || sightings.iter().filter(|(_, it)| it.up).map(|(_, it)| &it.report);
        let per_s: u64 = live().map(|report| u64::from(report.repairs_per_s)).sum();
        if per_s == 0 {
            return Ok(None);
        }
        let leaving: Vec<_> = {
            let cluster = self.fleet.recent_cluster(self.upkeep.policy());
            sightings.iter().filter(|(shard, _)| cluster.is_leaving(*shard)).collect()
        };
        let mut extents =
            live().map(|report| report.incomplete_extents).fold(0, u64::saturating_add);
        for (shard, sighting) in leaving {
            let Report { used_bytes, replicas, .. } = *sighting.report;
            let unmoved = self.catalog.count::<Placed>(&format!("{shard}/")).await?;
            let each = used_bytes.div_ceil(u64::from(replicas.max(1)) * EXTENT_BYTES as u64);
            extents = extents.saturating_add(unmoved * each);
        }
        Ok((extents > 0).then(|| extents.div_ceil(per_s)))
    }

    pub fn list(&self, status: &api::Status, reports: &Reports, unserved: &Tally) -> Vec<Problem> {
        let api::Status { unavailable, unreadable, set_aside, degraded, .. } = status;
        let mut problems = Vec::new();
        // Those that wait for a frozen replica have no node to bring back, and a problem of their own.
        if unavailable.count > reports.by_replicas(|report| &report.in_doubt_for_good.0).count() {
            let (count, names) = (unavailable.count, list(&unavailable.first));
            let remedy = "Bring their nodes back, with the disks that they had: a machine that was replaced can \
                 join again. If two or more of a volume's three disks are gone or written off, \
                 `baton volume salvage` makes a new one from the best copy that is left, which may lack acknowledged \
                 writes, and needs a second node in another rack or zone.";
            let advice = match self.count_held_up(reports) {
                0 => remedy.into(),
                held_up if held_up >= count => {
                    "Another problem here says what they wait for. Follow its advice: they need no salvage.".into()
                }
                held_up => format!(
                    "Another problem here says what {held_up} of them wait for, and those need no salvage. \
                     As for the rest: {remedy}"
                ),
            };
            problems.push(critical(
                format!("{count} volumes have no majority, and their I/O is held: {names}"),
                advice,
            ));
        }
        if unreadable.count > 0 {
            let (count, names) = (unreadable.count, list(&unreadable.first));
            problems.push(critical(
                format!("{count} volumes have unreadable blocks, with no good copy: {names}"),
                "If drives are failing, bring them back. If `baton volume copies` shows a whole \
                 remnant, salvage from that. Otherwise write or trim those blocks again, as \
                 by restoring a backup. Until then no old replica is erased, but by `baton volume write-off`.",
            ));
        }
        if set_aside.count > 0 {
            let (count, names) = (set_aside.count, list(&set_aside.first));
            problems.push(warning(
                format!("{count} volumes have a remnant, a copy that is set aside: {names}"),
                "It takes space, and may have writes that no volume has. `baton volume copies` \
                 lists them. Go back to one with `baton volume salvage`, or `baton volume discard` them.",
            ));
        }
        if degraded.count > status.stranded.count {
            let (count, names) = (degraded.count, list(&degraded.first));
            let roster = self.fleet.roster();
            let outlook = match roster.nodes_in_use().any(|node| roster.is_revoked(node)) {
                true => {
                    "A revoked node's are rebuilt as far as other nodes can take them, and any other \
                     catches up once its node is up."
                }
                false => "They catch up by themselves once their nodes are up.",
            };
            problems.push(warning(
                format!("{count} volumes have a replica that is not current: {names}"),
                format!("{outlook} Restart no other node until then."),
            ));
        }
        let quarantined = reports.by_replicas(|it| &it.quarantined).without(unserved).count();
        if quarantined > 0 {
            problems.push(warning(
                format!(
                    "{quarantined} volumes have data in quarantine, on a disk that came back old"
                ),
                "Nothing: it is brought up to date, or erased once its volume is whole elsewhere.",
            ));
        }
        problems
    }

    /// The volumes that have two replicas running, and wait after a reboot or for a vote.
    fn count_held_up(&self, reports: &Reports) -> u64 {
        let (in_doubt, sightings) = (reports.held_in_doubt(), self.fleet.sightings());
        let awaited = sightings.iter().flat_map(|(_, it)| &it.report.awaited_voters.0);
        let volumes = BTreeSet::from_iter(awaited.flat_map(|it| &it.members).map(|it| it.0));
        Tally::from(volumes).without(&in_doubt).count() + in_doubt.count()
    }

    /// Which of the `degraded` volumes are stranded. Only the listed ones are asked, so the count is
    /// an estimate if there are more. The others heal, and then these come to be listed.
    pub async fn stranded(&self, degraded: &api::Sample) -> (api::Sample, Vec<Problem>) {
        if degraded.first.is_empty()
            || !self.fleet.recent_cluster(self.upkeep.policy()).may_strand()
        {
            return Default::default();
        }
        let ask = async |name: &String| {
            let volume = self.catalog.get::<Volume>(name).await.ok()??;
            Some((
                self.volume_views
                    .remedy(&self.targets.describe(&volume).await.ok()?.description)?,
                volume.name,
            ))
        };
        let asked: Vec<_> = degraded.first.iter().map(|name| or_else(ask(name), || None)).collect();
        let mut by_remedy = BTreeMap::<_, Vec<_>>::new();
        for (remedy, name) in join_all(asked).await.into_iter().flatten() {
            by_remedy.entry(remedy).or_default().push(name);
        }
        let count =
            |names: &[String]| degraded.count * names.len() as u64 / degraded.first.len() as u64;
        let first: Vec<_> = by_remedy.values().flatten().cloned().collect();
        let about = if degraded.count > degraded.first.len() as u64 { "about " } else { "" };
        let problems = by_remedy.into_iter().take(NAMED_MAX).map(|(advice, names)| {
            let message = format!(
                "{about}{} volumes can't get a third copy: {}",
                count(&names),
                list(&names)
            );
            Problem { severity: Severity::Warning, message, advice }
        });
        (api::Sample { count: count(&first), first }, problems.collect())
    }

    /// Volumes that were placed in three racks, and are in fewer since a node has changed its rack.
    /// Only the first are looked at. With no third rack left, that is true of every older volume.
    pub async fn of_changed_racks(&self) -> Option<Problem> {
        let (roster, volumes) =
            (self.fleet.roster(), self.catalog.page::<Volume>("", None, LISTED_MAX).await.ok()?);
        if roster.domains.level() == Level::Zone {
            // They are among those that are not in three zones.
            return None;
        }
        let is_crowded = |volume: &Volume| {
            let (then, now) =
                (volume.placement.racks, volume.placement.shards.map(|it| roster.rack(it)));
            BTreeSet::from(then).len() == REPLICAS && BTreeSet::from(now).len() < REPLICAS
        };
        let placed = volumes.into_iter().filter(|it| !it.is_unplaced() && !it.is_replaced());
        let names = Vec::from_iter(placed.filter(is_crowded).map(|it| it.name));
        (!names.is_empty()).then(|| {
            warning(
                format!(
                    "a node has changed its rack, so the loss of one rack can stop volumes and lose \
                     acknowledged writes. They include {}",
                    list(&names)
                ),
                "Check each node's `rack`, and add a node if there is no third rack. The volumes \
                 then spread out by themselves.",
            )
        })
    }

    pub async fn of_last_copies(&self, reports: &Reports) -> Vec<Problem> {
        let stalled = reports.by_replicas(|report| &report.stalled_fills);
        let short = reports.by_targets(|report| &report.lacking).listed() | stalled.listed();
        let moves = match short.is_empty() {
            true => None,
            false => or_else(async { self.catalog.all::<Move>("").await.ok() }, || None).await,
        };
        let kept = moves.into_iter().flatten().filter(|it| short.contains(&it.id));
        let kept = Vec::from_iter(BTreeSet::from_iter(kept.map(|it| it.name)));
        let mut problems = Vec::new();
        if !kept.is_empty() {
            problems.push(warning(
                format!(
                    "{} volumes keep an old replica, which may have the last copy of some blocks, so \
                     their moves can't end: {}",
                    kept.len(),
                    list(&kept)
                ),
                "Bring back its node or its drives, and they go on by themselves. To go on without \
                 that data: `baton volume write-off NAME --accept-data-loss`.",
            ));
        }
        let api::Sample { count, first } = named(&self.catalog, &stalled).await;
        if count > 0 {
            problems.push(warning(
                format!("{count} volumes can't get the rest of the snapshot that they fill from: {}", list(&first)),
                "Bring back the nodes and drives of that snapshot's volume, or make room on their own. \
                 To go on without that data: `baton volume write-off NAME --fill --accept-data-loss`.",
            ));
        }
        problems
    }
}
