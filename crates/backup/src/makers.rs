//! Which backups one cluster has made. Release 0.2.0 named no cluster, but its backups often show it.
//!
//! A backup builds only on one whose snapshot its own cluster still has. So two are *tied* to one cluster
//! if one names the other as its base, if they are of one snapshot, or if they share stored data.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::page::{ObjectId, RunId};
use crate::{BackupId, Manifest, Result, Summary, Vm};

/// The cluster that has made a backup.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Maker {
    Cluster(String),
    /// All that is known is that it has made this backup too.
    Of(BackupId),
}

/// Two backups that one cluster has made.
pub(crate) type Tie = (BackupId, BackupId);

/// The packs that one backup consists of.
struct Contents {
    id: BackupId,
    by_run: HashMap<RunId, HashSet<ObjectId>>,
    /// Whether its objects are of several runs, so that it has taken some from an earlier backup.
    is_mixed: bool,
    /// Whether it has read less than its data, which shows the same.
    is_incremental: bool,
}

impl Contents {
    /// Whether it can have got its packs of this run from the other, and have stored none itself.
    fn can_descend_from(&self, other: &Self, run: &RunId) -> bool {
        let (own, others) = (&self.by_run[run], &other.by_run[run]);
        if self.is_mixed { own.is_subset(others) } else { self.is_incremental && own == others }
    }
}

impl Vm {
    /// The ties that shared data shows. `manifests` is in order of date.
    ///
    /// It reads the maps of the backups that name no cluster, until a later backup has recorded that it
    /// follows them. They are compared with each other, and with each known cluster's first backup.
    pub(crate) async fn ties(&self, manifests: &[Manifest]) -> Result<Vec<Tie>> {
        let followed = manifests.iter().flat_map(|it| &it.descent).flat_map(|it| &it.after);
        let followed = HashSet::<_>::from_iter(followed.map(|it| it.backup));
        let is_open = |it: &Manifest| it.cluster.is_none() && !followed.contains(&it.id);
        if !manifests.iter().any(is_open) {
            return Ok(Vec::new());
        }
        let mut clusters = HashSet::new();
        let is_wanted =
            |it: &&Manifest| it.cluster.is_none() || clusters.insert(it.cluster.clone());
        let wanted = Vec::from_iter(manifests.iter().filter(is_wanted));
        let pages = Vec::from_iter(BTreeSet::from_iter(wanted.iter().flat_map(|it| it.pages())));
        let packs = HashMap::<_, _>::from_iter(pages.iter().zip(self.packs_of(&pages).await?));
        let contents = |manifest: &Manifest| {
            let mut by_run = HashMap::<_, HashSet<_>>::new();
            // A damaged page shows nothing.
            for pack in manifest.pages().flat_map(|page| packs[&page].iter().flatten()) {
                by_run.entry(pack.id.0).or_default().insert(pack.id);
            }
            let data_bytes = manifest.disks.iter().map(|it| it.data_bytes).sum();
            let runs = manifest.pages().map(|it| it.0).chain(by_run.keys().copied());
            let is_mixed = HashSet::<_>::from_iter(runs).len() > 1;
            let is_incremental = manifest.read_bytes < data_bytes;
            Contents { id: manifest.id, by_run, is_mixed, is_incremental }
        };
        Ok(ties_by_runs(&Vec::from_iter(wanted.into_iter().map(contents))))
    }
}

/// As a rule one backup has stored all packs of a run, and the others that have any descend from it.
///
/// But under keys that could not delete, release 0.2.0 gave one run to backup after backup, of any cluster.
/// Two VMs from one image then share packs. So a run counts only if it looks like one backup's work.
fn ties_by_runs(backups: &[Contents]) -> Vec<Tie> {
    let mut users = HashMap::<RunId, Vec<&Contents>>::new();
    for backup in backups {
        backup.by_run.keys().for_each(|run| users.entry(*run).or_default().push(backup));
    }
    let mut ties = Vec::new();
    for (run, users) in users {
        let most = |it: &&&Contents| (it.by_run[&run].len(), !it.is_mixed, !it.is_incremental);
        let first = users.iter().max_by_key(most).expect("a run is listed with its user");
        let mut others = users.iter().filter(|it| it.id != first.id);
        if others.all(|it| it.can_descend_from(first, &run)) {
            ties.extend(users.iter().map(|it| (it.id, first.id)));
        }
    }
    ties
}

/// The maker of each of these backups.
pub(crate) fn makers(backups: &[Summary], ties: &[Tie]) -> Vec<Maker> {
    let (mut groups, mut by_snapshot) = (Groups::default(), HashMap::new());
    ties.iter().for_each(|&(one, other)| groups.join(one, other));
    for backup in backups.iter().filter(|it| it.is_readable()) {
        let twin = *by_snapshot.entry(&backup.origin).or_insert(backup.id);
        let bases = backup.disks.iter().flat_map(|it| it.follows).chain(backup.parent);
        bases.chain([twin]).for_each(|other| groups.join(backup.id, other));
    }
    let mut named = BTreeMap::<_, BTreeSet<_>>::new();
    for backup in backups {
        named.entry(groups.first(backup.id)).or_default().extend(&backup.cluster);
    }
    let maker = |backup: &Summary| {
        let first = groups.first(backup.id);
        let only = named[&first].first().copied().filter(|_| named[&first].len() == 1);
        backup.cluster.as_ref().or(only).cloned().map_or(Maker::Of(first), Maker::Cluster)
    };
    backups.iter().map(maker).collect()
}

/// Disjoint sets of backups. Each but the first of a set points to an earlier one.
#[derive(Default)]
struct Groups(HashMap<BackupId, BackupId>);

impl Groups {
    fn first(&self, mut id: BackupId) -> BackupId {
        while let Some(&earlier) = self.0.get(&id) {
            id = earlier;
        }
        id
    }

    fn join(&mut self, one: BackupId, other: BackupId) {
        let (one, other) = (self.first(one), self.first(other));
        if one != other {
            self.0.insert(one.max(other), one.min(other));
        }
    }
}
