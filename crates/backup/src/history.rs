//! The order of a VM's backups, and which of them its name stands for.
//!
//! One backup is *proven* older than another in two ways, and neither needs a clock:
//!
//! - They share a volume, whose snapshots are numbered in order.
//! - The [descent](crate::descent) in a manifest says so.
//!
//! Dates order the rest of one cluster's backups, unless the date that would decide looks wrong.
//! They never decide between two clusters, whose VMs may only share a name. Nor do they decide between
//! backups that are not [known to be one cluster's](crate::makers).

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;

use crate::descent::Position;
use crate::makers::{Maker, Tie, makers};
use crate::manifest::Summary;
use crate::markers::{Markers, Place};
use crate::read::damage_apart;
use crate::{BackupId, Error, Manifest, Result, Vm};

const READS_AT_ONCE: usize = 16;
/// Clocks may differ by this much before a date counts as being in the future.
const SKEW_MS_MAX: i64 = 60_000;

/// What one VM's manifests said at one moment.
#[derive(Clone, Default)]
pub struct History {
    /// The oldest first. A backup's *rank* is its index here.
    pub(crate) nodes: Vec<Node>,
    markers: Markers,
    ties: Vec<Tie>,
}

#[derive(Clone)]
pub(crate) struct Node {
    pub backup: Summary,
    place: Place,
    /// The identities of its volumes. Release 0.2.0 recorded none, but later backups may tell them.
    pub volumes: Vec<String>,
    /// Its own word, or that of a later backup of one of its volumes.
    cluster: Option<String>,
    pub maker: Maker,
    /// The ranks of backups that are older. So are those that they have here. Of a nameless backup that is
    /// only a guess, which shows nothing about whose it is.
    pub older: Vec<usize>,
}

/// Why it takes a person to choose a backup.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Doubt {
    #[error(
        "two clusters may have backed up VMs of this name: nothing shows that backup {0} is of the same \
         VM as {1}"
    )]
    Namesakes(BackupId, BackupId),
    #[error(
        "only its date shows that backup {0} is newer than {1}, and a clock seems to have been wrong"
    )]
    Misdated(BackupId, BackupId),
}

impl Vm {
    /// It reads every manifest, and perhaps the maps of the backups of release 0.2.0.
    pub async fn history(&self) -> Result<History> {
        let (manifests, history) = self.read_manifests().await?;
        let ties = self.ties(&manifests).await?;
        Ok(History::new(history.backups().cloned(), history.markers.clone(), ties))
    }

    /// Those that can be read, by date, and a history that is good for its order alone.
    pub(crate) async fn read_manifests(&self) -> Result<(Vec<Manifest>, History)> {
        let roots = self.roots().await?;
        let read = async |id| match damage_apart(self.manifest(id).await) {
            Err(Error::NotFound(_)) => Ok(None),
            read => read.map(|it| Some((id, it.ok()))),
        };
        let reads = stream::iter(Vec::from_iter(roots.backups.into_iter().map(read)));
        let found: Vec<_> = reads.buffered(READS_AT_ONCE).try_collect().await?;
        let backups = found.iter().flatten();
        let backups =
            backups.map(|(id, it)| it.as_ref().map_or(Summary::bare(*id), Manifest::summary));
        let history = History::new(backups, roots.markers, Vec::new());
        Ok((found.into_iter().flatten().filter_map(|it| it.1).collect(), history))
    }
}

impl Node {
    /// Whether this proves that the other, which is among its `older`, is of the same VM.
    fn vouches_for(&self, older: &Self) -> bool {
        let mut followed = self.backup.descent.iter().flat_map(|it| &it.after);
        !older.backup.is_nameless() || followed.any(|it| it.backup == older.backup.id)
    }
}

impl History {
    fn new(backups: impl IntoIterator<Item = Summary>, markers: Markers, ties: Vec<Tie>) -> Self {
        let backups = Vec::from_iter(backups);
        let makers = makers(&backups, &ties);
        let node = |(backup, maker): (Summary, Maker)| Node {
            place: markers.place(backup.id),
            volumes: backup.identities().cloned().collect(),
            cluster: backup.cluster.clone(),
            maker,
            older: Vec::new(),
            backup,
        };
        let mut nodes = Vec::from_iter(backups.into_iter().zip(makers).map(node));
        nodes.sort_by_key(|it| it.place);
        attribute(&mut nodes);
        link(&mut nodes);
        Self { nodes: in_order(nodes), markers, ties }
    }

    /// With this one too, in place of any that has its id.
    #[must_use]
    pub fn with(&self, backup: Summary) -> Self {
        let others = self.backups().filter(|it| it.id != backup.id).cloned();
        Self::new(others.chain([backup.clone()]), self.markers.clone(), self.ties.clone())
    }

    /// The oldest first.
    pub fn backups(&self) -> impl DoubleEndedIterator<Item = &Summary> {
        self.nodes.iter().map(|it| &it.backup)
    }

    pub fn get(&self, id: BackupId) -> Option<&Summary> {
        Some(&self.nodes[self.rank(id)?].backup)
    }

    /// The cluster that a backup is known to be from.
    pub fn cluster_of(&self, id: BackupId) -> Option<&String> {
        self.nodes[self.rank(id)?].cluster.as_ref()
    }

    /// The readable backups that are not known to be this cluster's.
    pub fn not_made_by(&self, cluster: &str) -> BTreeSet<BackupId> {
        self.outside(&self.made_by(cluster)).map(|it| it.backup.id).collect()
    }

    /// Those of them that none of its backups follows either. They may be another VM's.
    pub fn not_followed_by(&self, cluster: &str) -> BTreeSet<BackupId> {
        let own = self.made_by(cluster).into_iter().enumerate().filter(|it| it.1).map(|it| it.0);
        self.outside(&self.leading_to(own)).map(|it| it.backup.id).collect()
    }

    /// For each rank.
    fn made_by(&self, cluster: &str) -> Vec<bool> {
        self.nodes
            .iter()
            .map(|it| matches!(&it.maker, Maker::Cluster(it) if it == cluster))
            .collect()
    }

    /// The backup that comes after all others. It may be one that can't be read.
    pub fn newest(&self, now: Timestamp) -> Result<Option<&Summary>, Doubt> {
        let Some(newest) = self.nodes.last() else { return Ok(None) };
        if newest.backup.is_readable() {
            let rank = self.nodes.len() - 1;
            if let Some(rival) = self.outside(&self.leading_to([rank])).next() {
                return Err(Doubt::Namesakes(newest.backup.id, rival.backup.id));
            }
            self.check_date(rank, now, |_| true)?;
        }
        Ok(Some(&newest.backup))
    }

    /// What the operator means by naming a backup that a new one replaces. With one whose cluster is
    /// unknown go all earlier such, or a VM would need an id for each full backup of release 0.2.0.
    pub fn superseded_with(&self, id: BackupId) -> impl Iterator<Item = Position> {
        let is_unknown = |it: &Node| matches!(it.maker, Maker::Of(_)) && it.backup.is_readable();
        let rank = self.rank(id).filter(|&it| is_unknown(&self.nodes[it]));
        let earlier = self.nodes[..rank.unwrap_or_default()].iter();
        earlier.filter(move |it| is_unknown(it)).map(|it| it.backup.position())
    }

    /// The newest of those that lead to this one, itself included, which [leaves out](Summary::left_out) no disk.
    pub fn last_of_all_disks(&self, id: BackupId) -> Option<&Summary> {
        let leading = self.leading_to(self.rank(id));
        let mut backups = self.backups().rev().zip(leading.into_iter().rev());
        backups.find(|(it, leads)| *leads && it.left_out.is_empty()).map(|it| it.0)
    }

    /// The newest backup that has one of this one's volumes. A restore of either is meant to replace both,
    /// but not another VM that has had the name since.
    pub fn end_of_line(&self, id: BackupId) -> Option<&Summary> {
        let own = &self.nodes[self.rank(id)?];
        let is_same = |it: &&Node| {
            it.maker == own.maker && it.volumes.iter().any(|it| own.volumes.contains(it))
        };
        Some(&self.nodes.iter().rfind(is_same).unwrap_or(own).backup)
    }

    /// Whether `later` is this backup, or comes after it.
    pub fn leads_to(&self, id: BackupId, later: BackupId) -> bool {
        self.rank(id).is_some_and(|rank| self.leading_to(self.rank(later))[rank])
    }

    /// What a standby that is as of `applied` should be as of: the newest that is known to be from the same
    /// cluster, and that leaves out no disk. It is in doubt if another cluster has made a later one.
    pub fn next_after(&self, applied: BackupId, now: Timestamp) -> Result<&Summary, Doubt> {
        let own = &self.nodes[self.rank(applied).expect("the caller has added it")];
        let is_own = |it: &Node| own.cluster.is_some() && it.cluster == own.cluster;
        let is_wanted = |it: &Node| is_own(it) && it.backup.left_out.is_empty();
        let stops =
            |it: &Node| it.backup.id == applied || is_wanted(it) || !it.backup.is_readable();
        let rank = self.nodes.iter().rposition(stops).expect("the applied one is among them");
        self.check_date(rank, now, is_wanted)?;
        let (next, proven) = (&self.nodes[rank], self.proven_before(rank));
        let is_idle = next.backup.id == applied;
        // A date in the future neither holds up an update, nor hides why there is none.
        let may_be_newer = |its_rank: usize, it: &Node| match its_rank > rank {
            true => is_idle || !is_future(it.place, now),
            false => is_idle && is_future(next.place, now) && !proven[its_rank],
        };
        let mut others = self.nodes.iter().enumerate().rev();
        match others.find(|(rank, it)| {
            may_be_newer(*rank, it) && !is_own(it) && it.backup.left_out.is_empty()
        }) {
            Some((_, other)) => Err(Doubt::Namesakes(other.backup.id, applied)),
            None => Ok(&next.backup),
        }
    }

    /// Refuses to let a date that looks wrong put that backup after any of these others.
    fn check_date(
        &self,
        rank: usize,
        now: Timestamp,
        counts: impl Fn(&Node) -> bool,
    ) -> Result<(), Doubt> {
        let own = &self.nodes[rank];
        // Numbers need not rise from one volume to another, but as a rule they do. Release 0.3.0 has
        // corrected the dates of its own backups.
        let is_contradicted = |other: &Node| {
            own.backup.is_readable()
                && other.maker == own.maker
                && other.backup.origin.id > own.backup.origin.id
                && (own.backup.descent.is_some() || other.backup.descent.is_some())
        };
        let others = self.nodes[..rank].iter().zip(self.proven_before(rank)).rev();
        let mut others = others.filter(|(it, is_older)| !is_older && counts(it)).map(|it| it.0);
        match others.find(|it| is_future(own.place, now) || is_contradicted(it)) {
            Some(other) => Err(Doubt::Misdated(own.backup.id, other.backup.id)),
            None => Ok(()),
        }
    }

    pub(crate) fn rank(&self, id: BackupId) -> Option<usize> {
        self.nodes.iter().rposition(|it| it.backup.id == id)
    }

    /// For each rank, whether it is this one or proven older.
    fn proven_before(&self, rank: usize) -> Vec<bool> {
        let mut found = vec![false; self.nodes.len()];
        found[rank] = true;
        for rank in (0..=rank).rev() {
            if found[rank] {
                self.nodes[rank].older.iter().for_each(|&it| found[it] = true);
            }
        }
        found
    }

    /// For each rank, whether it is one of these, or comes before one by proofs and by dates within a cluster.
    pub(crate) fn leading_to(&self, ranks: impl IntoIterator<Item = usize>) -> Vec<bool> {
        let (mut found, mut clusters) = (vec![false; self.nodes.len()], Vec::new());
        ranks.into_iter().for_each(|rank| found[rank] = true);
        for (rank, node) in self.nodes.iter().enumerate().rev() {
            let is_known = node.backup.is_readable() || node.cluster.is_some();
            let is_reached = is_known && clusters.contains(&&node.maker);
            found[rank] |= is_reached;
            if found[rank] {
                self.vouched_by(rank).for_each(|it| found[it] = true);
                clusters.extend(Some(&node.maker).filter(|_| is_known && !is_reached));
            }
        }
        found
    }

    /// The ranks of the older backups that this one proves to be of the same VM.
    pub(crate) fn vouched_by(&self, rank: usize) -> impl Iterator<Item = usize> {
        let node = &self.nodes[rank];
        node.older.iter().copied().filter(|&it| node.vouches_for(&self.nodes[it]))
    }

    /// The readable backups that are not among these, the newest first.
    pub(crate) fn outside(&self, these: &[bool]) -> impl Iterator<Item = &Node> {
        let others = self.nodes.iter().zip(these).rev().filter(|(_, is_in)| !**is_in);
        others.map(|it| it.0).filter(|it| it.backup.is_readable())
    }
}

fn is_future(place: Place, now: Timestamp) -> bool {
    place.time_ms() > now.as_millisecond() + SKEW_MS_MAX
}

/// Works out the volumes and clusters of the backups of release 0.2.0. `nodes` is in order of date.
fn attribute(nodes: &mut [Node]) {
    let mut told = HashMap::new();
    let nameless = Vec::from_iter((0..nodes.len()).filter(|&it| nodes[it].volumes.is_empty()));
    for Node { backup, .. } in &*nodes {
        for &old in &nameless {
            let is_twin = backup.origin == nodes[old].backup.origin;
            let same = backup
                .disks
                .iter()
                .filter(|it| is_twin || it.follows == Some(nodes[old].backup.id));
            let volumes = Vec::from_iter(same.filter_map(|it| it.identity.clone()));
            if !volumes.is_empty() {
                told.insert(old, (volumes, backup.cluster.clone()));
            }
        }
    }
    let mut later = None::<(Position, Vec<String>)>;
    for (index, node) in nodes.iter_mut().enumerate().rev() {
        if let Some((volumes, cluster)) = told.remove(&index) {
            later = Some((node.backup.position(), volumes));
            node.cluster = node.cluster.take().or(cluster);
        }
        if node.backup.is_readable()
            && let Some((_, volumes)) = later.as_ref().filter(|it| it.0.covers(&node.backup))
        {
            node.volumes.clone_from(volumes);
        }
    }
}

/// Finds the proofs. `nodes` is in order of date.
fn link(nodes: &mut [Node]) {
    let mut by_volume = HashMap::<&String, BTreeMap<(u64, BackupId), usize>>::new();
    for (index, Node { backup, volumes, .. }) in nodes.iter().enumerate() {
        for volume in volumes {
            by_volume.entry(volume).or_default().insert((backup.origin.id, backup.id), index);
        }
    }
    let mut pairs = Vec::new();
    for series in by_volume.values() {
        pairs.extend(series.values().copied().zip(series.values().copied().skip(1)));
    }
    let is_nameless = |index: &usize| nodes[*index].backup.identities().next().is_none();
    let nameless = Vec::from_iter((0..nodes.len()).filter(is_nameless));
    let old = Vec::from_iter(nameless.iter().copied().filter(|&it| nodes[it].backup.is_readable()));
    let is_rising = |(a, b): &(usize, usize)| nodes[*b].backup.position().covers(&nodes[*a].backup);
    pairs.extend(old.iter().copied().zip(old.iter().copied().skip(1)).filter(is_rising));
    for (index, node) in nodes.iter().enumerate() {
        let Some(descent) = &node.backup.descent else { continue };
        for position in &descent.after {
            let covered = |it: &usize| position.covers(&nodes[*it].backup);
            let series = position.volume.as_ref().and_then(|it| by_volume.get(it));
            let last =
                series.and_then(|it| it.range(..=(position.snapshot, BackupId::MAX)).next_back());
            let older = nameless.iter().copied().filter(covered).chain(last.map(|it| *it.1));
            pairs.extend(older.map(|older| (older, index)));
        }
        let firsts = descent.before.iter().filter_map(|it| by_volume.get(it)?.values().next());
        pairs.extend(firsts.map(|&newer| (index, newer)));
    }
    for (older, newer) in pairs.into_iter().filter(|(older, newer)| older != newer) {
        nodes[newer].older.push(older);
    }
}

/// From the newest down, each is the one with the latest date that no other which is left is proven to
/// follow. `nodes` is in order of date. Proofs that contradict each other give way to dates.
fn in_order(nodes: Vec<Node>) -> Vec<Node> {
    let mut newer = vec![0; nodes.len()];
    nodes.iter().flat_map(|it| &it.older).for_each(|&older| newer[older] += 1);
    let mut ready = BinaryHeap::from_iter((0..nodes.len()).filter(|&it| newer[it] == 0));
    let mut ranks = vec![None; nodes.len()];
    for rank in (0..nodes.len()).rev() {
        let index = ready.pop().or_else(|| ranks.iter().rposition(Option::is_none));
        let index = index.expect("one is left for each rank");
        ranks[index] = Some(rank);
        for &older in &nodes[index].older {
            newer[older] -= 1;
            ready.extend(Some(older).filter(|&it| newer[it] == 0 && ranks[it].is_none()));
        }
    }
    let ranks = Vec::from_iter(ranks.into_iter().flatten());
    let mut ranked = Vec::from_iter(ranks.iter().copied().zip(nodes));
    ranked.sort_by_key(|it| it.0);
    let renumber = |(rank, node): (usize, Node)| {
        let older = node.older.iter().map(|&it| ranks[it]).filter(|&it| it < rank).collect();
        Node { older, ..node }
    };
    ranked.into_iter().map(renumber).collect()
}
