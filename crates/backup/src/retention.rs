//! Which of a VM's backups have expired.
//!
//! A name may pass to another VM, and a VM may lose a disk. So the rules count each volume's backups
//! apart. One that no rule keeps expires only if a later one stays that has all of its volumes, and
//! restores whenever it does. To know that takes reading what the later one has and it lacks.
//! Only a scratch disk, which a VM that lives on replaces again and again, does not count.
//! Nothing expires for want of evidence: what a backup does not record counts as a reason to keep it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use baton_api::Retention;
use futures_util::TryFutureExt;
use jiff::civil::Date;
use jiff::tz::Offset;

use crate::error::MISSING;
use crate::hold::held_by_blank;
use crate::page::{ObjectId, Pack};
use crate::{BackupId, Disk, Error, Manifest, Result, Vm};

/// One volume's backups, by their rank among the VM's, with its place among the disks of each.
type Series = BTreeMap<usize, usize>;

#[derive(Debug, Default)]
pub struct Expiry {
    /// The oldest first.
    pub expired: Vec<BackupId>,
    /// No rule keeps these, but no later one that is whole has their volumes.
    pub spared: BTreeSet<BackupId>,
}

/// What shows whether a disk that has no identity is of the same volume as a later one of its name.
#[derive(PartialEq)]
enum Kinship {
    Same,
    /// They share stored data, but the later may only have resumed the other's run, with equal contents.
    Lookalike,
    Unrelated,
}

impl Vm {
    pub async fn expiry(&self, keep: Retention) -> Result<Expiry> {
        self.expiry_sparing(keep, &BTreeSet::new()).await
    }

    /// None of the `exempt` expires.
    pub async fn expiry_sparing(
        &self,
        keep: Retention,
        exempt: &BTreeSet<BackupId>,
    ) -> Result<Expiry> {
        let (history, mut manifests) = (self.read_manifests().await?.1, Vec::new());
        let mut ids = Vec::from_iter(history.backups().map(|it| it.id));
        let (mut kept, mut spared) = (kept_by_rules(&ids, keep), exempt.clone());
        if kept.len() == ids.len() {
            return Ok(Expiry::default());
        }
        for backup in history.backups() {
            let id = backup.id;
            match self.check_known(backup).and_then(|()| self.manifest(id)).await {
                // Either it has been deleted, or nothing tells what it holds.
                Err(Error::NotFound(_)) => drop(kept.insert(id)),
                // Only a listing that has its receipt alone shows that it is missing.
                Err(Error::Damaged { sign, .. }) if sign == MISSING => {
                    let roots = self.roots().await?;
                    if !roots.backups.contains(&id) || roots.manifests.contains(&id) {
                        spared.insert(id);
                    }
                }
                Err(Error::Damaged { .. }) => {}
                // It may yet be read, and be the last of a volume.
                Err(Error::Unreadable { .. }) => drop(spared.insert(id)),
                manifest => manifests.push(manifest?),
            }
        }
        let (all, lookalikes) = self.series(&manifests).await?;
        spared.extend(lookalikes);
        let all = without_scratch(all, &manifests);
        for series in &all {
            let into = if is_dropped(series, &all, &manifests) { &mut spared } else { &mut kept };
            let backups = || series.keys().map(|&rank| &manifests[rank]);
            // A VM is often stopped because it has gone wrong, so that backup pushes out no scheduled one.
            // A disk that is plugged in has no scheduled one until the next period, so its first stands in.
            let is_scheduled = |(at, it): &(usize, &Manifest)| *at == 0 || !it.is_after_stop;
            let scheduled = backups().enumerate().filter(is_scheduled).map(|(_, it)| it.id);
            for ids in [Vec::from_iter(backups().map(|it| it.id)), scheduled.collect()] {
                into.extend(kept_by_rules(&ids, keep));
            }
        }
        spared.retain(|id| !kept.contains(id));
        let mut is_whole = BTreeMap::new();
        'backups: for (rank, backup) in manifests.iter().enumerate().rev() {
            if kept.contains(&backup.id) || spared.contains(&backup.id) {
                continue;
            }
            let volumes = Vec::from_iter(all.iter().filter(|it| it.contains_key(&rank)));
            for (its_rank, later) in manifests.iter().enumerate().skip(rank + 1) {
                if (kept.contains(&later.id) || spared.contains(&later.id))
                    && volumes.iter().all(|it| it.contains_key(&its_rank))
                    && self.can_replace(later, backup, &mut is_whole).await?
                {
                    continue 'backups;
                }
            }
            spared.insert(backup.id);
        }
        kept.extend(self.roots().await?.holds.keys().filter_map(|it| held_by_blank(it)));
        let staying = self.with_links(&kept | &spared, &all, &manifests).await?;
        ids.retain(|id| !staying.contains(id));
        Ok(Expiry { expired: ids, spared })
    }

    /// It also returns the backups that are [lookalikes](Kinship::Lookalike). They stay, since those that
    /// build on one would seem to build on the backup that it looks like.
    async fn series(&self, manifests: &[Manifest]) -> Result<(Vec<Series>, Vec<BackupId>)> {
        let (mut all, mut by_identity) = (Vec::<Series>::new(), HashMap::new());
        let mut next_by_name = HashMap::<&str, (usize, &Manifest, usize)>::new();
        let mut lookalikes = Vec::new();
        for (rank, backup) in manifests.iter().enumerate().rev() {
            for (place, disk) in backup.disks.iter().enumerate() {
                let number = match (&disk.identity, next_by_name.get(&*disk.volume)) {
                    (Some(identity), _) => *by_identity.entry(identity).or_insert(all.len()),
                    (None, Some(&(number, next, at))) => {
                        let kinship = self.kinship(next, at, backup.id, disk).await?;
                        lookalikes.extend((kinship == Kinship::Lookalike).then_some(next.id));
                        if kinship == Kinship::Same { number } else { all.len() }
                    }
                    (None, None) => all.len(),
                };
                all.resize_with(all.len().max(number + 1), Series::new);
                all[number].insert(rank, place);
                next_by_name.insert(&disk.volume, (number, backup, place));
            }
        }
        Ok((all, lookalikes))
    }

    /// A disk that has no identity can expire only while some backup ties it to its volume's later ones.
    async fn with_links(
        &self,
        mut staying: BTreeSet<BackupId>,
        all: &[Series],
        manifests: &[Manifest],
    ) -> Result<BTreeSet<BackupId>> {
        for (rank, Manifest { id, disks, .. }) in manifests.iter().enumerate() {
            for series in all {
                let disk = series.get(&rank).map(|&place| &disks[place]);
                let Some(disk) = disk.filter(|it| it.identity.is_none() && staying.contains(id))
                else {
                    continue;
                };
                let later = series.range(rank + 1..).map(|(&rank, &at)| (&manifests[rank], at));
                let later = Vec::from_iter(later);
                let next = later.iter().position(|(it, _)| staying.contains(&it.id));
                for &(link, place) in later[..next.map_or(0, |it| it + 1)].iter().rev() {
                    if self.kinship(link, place, *id, disk).await? == Kinship::Same {
                        staying.insert(link.id);
                        break;
                    }
                }
            }
        }
        Ok(staying)
    }

    /// Of the disk at this `place` in a later backup, with one in the backup `id`.
    async fn kinship(
        &self,
        later: &Manifest,
        place: usize,
        id: BackupId,
        disk: &Disk,
    ) -> Result<Kinship> {
        let next = &later.disks[place];
        // Blank disks have no pack to share, and nothing to lose.
        let are_blank = next.identity.is_none()
            && (next.size_bytes, next.data_bytes, disk.data_bytes) == (disk.size_bytes, 0, 0);
        if are_blank || next.follows == Some(id) {
            return Ok(Kinship::Same);
        }
        let both = self.objects_of(next).await?.zip(self.objects_of(disk).await?);
        let Some((next, own)) = both.filter(|(next, own)| !next.is_disjoint(own)) else {
            return Ok(Kinship::Unrelated);
        };
        let [next_runs, own_runs] =
            [&next, &own].map(|it| HashSet::<_>::from_iter(it.iter().map(|it| it.0)));
        let has_parent = next_runs.len() > 1
            || later.read_bytes < later.disks.iter().map(|it| it.data_bytes).sum();
        let has_resumed = next.difference(&own).any(|it| own_runs.contains(&it.0));
        Ok(if has_parent && !has_resumed { Kinship::Same } else { Kinship::Lookalike })
    }

    /// Its pages and packs. `None` if a page is damaged.
    async fn objects_of(&self, disk: &Disk) -> Result<Option<HashSet<ObjectId>>> {
        let pages = Vec::from_iter(disk.pages.values().copied());
        let packs = self.all_packs(pages.clone()).await?;
        Ok(packs.map(|it| it.into_iter().map(|it| it.id).chain(pages).collect()))
    }

    async fn can_replace(
        &self,
        later: &Manifest,
        earlier: &Manifest,
        is_whole: &mut BTreeMap<Pack, bool>,
    ) -> Result<bool> {
        let Some(needed) = self.all_packs(later.pages().collect()).await? else { return Ok(false) };
        let own = &needed - &self.all_packs(earlier.pages().collect()).await?.unwrap_or_default();
        let unread = Vec::from_iter(own.iter().copied().filter(|it| !is_whole.contains_key(it)));
        let found = self.check_packs(unread, Arc::new(())).await?;
        is_whole.extend(found.into_iter().map(|(pack, damage)| (pack, damage.is_none())));
        Ok(own.iter().all(|pack| is_whole[pack]))
    }

    /// `None` if a page is damaged.
    async fn all_packs(&self, pages: Vec<ObjectId>) -> Result<Option<BTreeSet<Pack>>> {
        let listed = self.packs_of(&pages).await?;
        let listed: Result<Vec<_>, _> = listed.into_iter().collect();
        Ok(listed.ok().map(|it| it.into_iter().flatten().collect()))
    }
}

/// A scratch disk has been replaced, and so has its replacement, and all three began blank.
fn without_scratch(all: Vec<Series>, manifests: &[Manifest]) -> Vec<Series> {
    let began_blank =
        |it: &&Series| it.iter().any(|(&rank, &place)| manifests[rank].disks[place].began_blank);
    let next = |series| replacement(series, &all, manifests).filter(began_blank);
    let is_scratch = |it| Some(it).filter(began_blank).and_then(next).and_then(next).is_some();
    all.iter().filter(|it| !is_scratch(it)).cloned().collect()
}

/// The new volume that has this one's name in the next backup. It is the same VM only while it has
/// the same first disk.
fn replacement<'a>(
    series: &Series,
    all: &'a [Series],
    manifests: &[Manifest],
) -> Option<&'a Series> {
    let (&last, &place) = series.last_key_value()?;
    let old = &manifests[last].disks[place];
    // A stopped VM's last backup leaves out a scratch disk that is deleted at the stop.
    let next =
        (last + 1..manifests.len()).find(|&it| !manifests[it].left_out.contains(&old.volume))?;
    let at = |rank, place| all.iter().find(|it| it.get(&rank) == Some(&place));
    if series.values().any(|it| *it == 0) || !at(last, 0)?.contains_key(&next) {
        return None;
    }
    let place = manifests[next].disks.iter().position(|it| it.volume == old.volume)?;
    at(next, place).filter(|it| it.keys().next() == Some(&next))
}

/// Whether the VM lives on without this volume.
fn is_dropped(series: &Series, all: &[Series], manifests: &[Manifest]) -> bool {
    series.last_key_value().is_some_and(|(&last, &place)| {
        let newest = manifests.len() - 1;
        last != newest
            && !manifests[newest].left_out.contains(&manifests[last].disks[place].volume)
            && all.iter().any(|it| it.contains_key(&last) && it.contains_key(&newest))
    })
}

/// `backups` has the oldest first.
pub(crate) fn kept_by_rules(backups: &[BackupId], keep: Retention) -> BTreeSet<BackupId> {
    type Period = fn(Date) -> (i16, i16);
    let rules: [(u32, Period); 3] = [
        (keep.daily, |date| (date.year(), date.day_of_year())),
        (keep.weekly, |date| (date.iso_week_date().year(), date.iso_week_date().week().into())),
        (keep.monthly, |date| (date.year(), date.month().into())),
    ];
    let newest = backups.iter().copied().rev().take(keep.last.max(1) as usize);
    let mut kept = BTreeSet::from_iter(newest);
    for (count, period) in rules {
        let period = |id: &BackupId| period(Offset::UTC.to_datetime(id.instant()).date());
        let periods = backups.chunk_by(|a, b| period(a) == period(b));
        let mut lasts = periods.rev().filter_map(<[_]>::last).peekable();
        let (mut left, mut earliest) = (count, (i16::MAX, 0));
        while left > 0
            && let Some(id) = lasts.next()
        {
            kept.insert(*id);
            // Where dates are out of order, nothing tells which is wrong. Those are kept, but don't count.
            let own = period(id);
            left -= u32::from(own < earliest && lasts.peek().is_none_or(|it| period(it) < own));
            earliest = earliest.min(own);
        }
    }
    kept
}
