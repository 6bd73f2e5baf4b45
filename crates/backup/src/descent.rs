//! What a new backup records of its place in the VM's [history](crate::history).
//!
//! It names the last backup of each other volume that it comes after, and each one of release 0.2.0.
//! So the proof outlasts the pruning of whichever backup has passed it on.

use std::collections::HashSet;

use baton_api::FollowedBackup;
use serde::{Deserialize, Serialize};

use crate::manifest::Summary;
use crate::{BackupId, History};

/// Stored in a manifest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Descent {
    pub after: Vec<Position>,
    /// The identities of volumes whose backups all come after it.
    pub before: Vec<String>,
    /// A backup that may be of another cluster's VM, since neither follows the other.
    pub rival: Option<BackupId>,
}

/// A backup, and with it the earlier ones of its first volume. It means the same once that is deleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub(crate) backup: BackupId,
    pub(crate) volume: Option<String>,
    pub(crate) snapshot: u64,
}

/// What the cluster can tell of a new backup's place.
#[derive(Default)]
pub struct Evidence {
    /// As it was before the snapshot was taken, if that was taken for this backup.
    pub history: History,
    /// A backup whose snapshot the cluster still has.
    pub base: Option<BackupId>,
    /// What its volumes were restored after, and what the operator says that it replaces.
    pub follows: Vec<Position>,
    /// `None` if the snapshot was taken for this backup.
    pub late: Option<Late>,
}

/// What has become of the volumes of a snapshot that was taken some time before its backup.
#[derive(Default)]
pub struct Late {
    /// The names that they still have. Any other volume of such a name had it earlier.
    pub kept_names: Vec<String>,
    /// The identities of the volumes that have taken their other names.
    pub successors: Vec<String>,
}

impl Position {
    /// `None` if the volume was restored from another VM's backup.
    pub fn of_volume(label: &FollowedBackup, vm: &str) -> Option<Self> {
        let backup = label.backup.parse().ok().filter(|_| label.vm == vm)?;
        Some(Self { backup, volume: label.volume.clone(), snapshot: label.snapshot })
    }

    /// For the label of a volume whose backups are to come after this one.
    pub fn label(self, vm: &str) -> FollowedBackup {
        let Self { backup, volume, snapshot } = self;
        FollowedBackup { vm: vm.into(), backup: backup.to_string(), volume, snapshot }
    }

    /// For a backup that names no volume, or can't be read. Its date and its number give only a guess.
    pub(crate) fn covers(&self, nameless: &Summary) -> bool {
        nameless.id == self.backup
            || self.volume.is_none()
                && nameless.identities().next().is_none()
                && nameless.id < self.backup
                && nameless.origin.id <= self.snapshot
    }
}

impl Evidence {
    /// Whether a volume has had backups of snapshots that it now knows nothing of, as when a whole
    /// cluster is put back. Its numbers then no longer order its backups.
    pub(crate) fn has_gone_back(&self, identity: &String, snapshot: u64) -> bool {
        let is_later =
            |it: &Summary| it.origin.id >= snapshot && it.identities().any(|it| it == identity);
        self.late.is_none() && self.history.backups().any(is_later)
    }

    pub(crate) fn descent(self, new: Summary) -> Descent {
        let Self { mut history, base, follows, late } = self;
        if let Some(base) = base.and_then(|id| history.get(id)).filter(|it| it.cluster.is_none()) {
            history = history.with(Summary { cluster: new.cluster.clone(), ..base.clone() });
        }
        let before = late.iter().flat_map(|it| it.successors.clone()).collect();
        let mut descent = Descent { after: follows, before, rival: None };
        let history = history.with(Summary { descent: Some(descent.clone()), ..new.clone() });
        let own_rank = history.rank(new.id).expect("it has been added");
        let own_volumes = HashSet::<&String>::from_iter(new.identities());
        let ranks = || history.nodes.iter().enumerate();
        let of_own_cluster = || ranks().filter(|(_, it)| it.maker == history.nodes[own_rank].maker);

        let is_earlier = |rank: usize| {
            let other = &history.nodes[rank];
            match &late {
                None => true,
                Some(_) if other.volumes.iter().any(|it| own_volumes.contains(it)) => {
                    rank < own_rank
                }
                // Unless it is of that very volume, which one that names none may be.
                Some(late) => {
                    other.backup.disks.iter().any(|it| late.kept_names.contains(&it.volume))
                        && (!other.volumes.is_empty() || other.backup.origin.id < new.origin.id)
                }
            }
        };
        let earlier =
            of_own_cluster().map(|it| it.0).filter(|&it| it != own_rank && is_earlier(it));
        // Its own date proves nothing, so the walk begins at what is proven older.
        let proven = history.vouched_by(own_rank);
        let leading = history.leading_to(earlier.chain(proven));
        let mut named = own_volumes.clone();
        for (rank, node) in ranks().rev().filter(|it| it.0 != own_rank) {
            // One that can't be read would otherwise outrank all later ones, if its date is ahead.
            let is_older = leading[rank] || late.is_none() && !node.backup.is_readable();
            let position = node.backup.position();
            let is_named = match &position.volume {
                Some(_) => node.volumes.iter().any(|it| named.contains(it)),
                None if node.backup.is_readable() => false,
                None => descent.after.iter().any(|it| it.covers(&node.backup)),
            };
            if is_older {
                named.extend(&node.volumes);
                descent
                    .after
                    .extend(Some(position).filter(|it| !is_named && !descent.after.contains(it)));
            }
        }
        let related = history.leading_to(of_own_cluster().map(|it| it.0));
        descent.rival = history.outside(&related).next().map(|it| it.backup.id);
        descent
    }
}
