//! Restoring and verifying backups.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use crate::disk::WholeBlocks;
use crate::page::{self, BLOCK_BYTES, ObjectId, Pack, Page, Place};
use crate::tasks::{PACKS_AT_ONCE, PAGES_AT_ONCE, blocking, each};
use crate::{BackupId, Disk, Error, Progress, Result, Sink, Vm};

/// What a disk, or a page of it, holds before it is restored to.
#[derive(Clone, Copy, PartialEq)]
pub enum Before<T> {
    Zeros,
    /// Another backup, so only the differences are fetched and written.
    Backup(T),
    Unknown,
}

/// Part of a disk that a damaged object held.
#[derive(Debug)]
pub struct Lost {
    pub damage: String,
    /// In order. For a page, all that it could have held.
    pub ranges: Vec<Range<u64>>,
}

#[derive(Clone, Copy)]
enum OnDamage {
    Fail,
    GoOn,
}

impl OnDamage {
    fn sort<T>(self, read: Result<T>) -> Result<Result<T, String>> {
        match self {
            Self::Fail => read.map(Ok),
            Self::GoOn => damage_apart(read),
        }
    }
}

/// What verifying has found of one backup.
#[derive(Debug)]
pub struct Verdict {
    pub id: BackupId,
    /// One line for each object that it needs, and that is missing or changed.
    pub damage: BTreeSet<String>,
}

impl Vm {
    /// Makes the sink hold this disk. Returns how much data it has written.
    pub async fn restore(
        &self,
        disk: &Disk,
        before: Before<&Disk>,
        sink: Arc<dyn Sink>,
        progress: Arc<dyn Progress>,
    ) -> Result<u64> {
        Ok(self.restore_disk(disk, before, sink, progress, OnDamage::Fail).await?.0)
    }

    /// Gives a sink that holds zeros all of this disk that can be read. Returns what is left as zeros.
    pub async fn restore_readable(
        &self,
        disk: &Disk,
        sink: Arc<dyn Sink>,
        progress: Arc<dyn Progress>,
    ) -> Result<Vec<Lost>> {
        Ok(self.restore_disk(disk, Before::Zeros, sink, progress, OnDamage::GoOn).await?.1)
    }

    async fn restore_disk(
        &self,
        disk: &Disk,
        before: Before<&Disk>,
        sink: Arc<dyn Sink>,
        progress: Arc<dyn Progress>,
        on_damage: OnDamage,
    ) -> Result<(u64, Vec<Lost>)> {
        let sink: Arc<dyn Sink> = Arc::new(WholeBlocks::new(sink, disk.size_bytes));
        let page_of = |disk: &Disk, number| {
            disk.pages.get(&number).copied().map_or(Before::Zeros, Before::Backup)
        };
        let job = |(number, span)| {
            let before = match before {
                Before::Backup(disk) => page_of(disk, number),
                Before::Zeros => Before::Zeros,
                Before::Unknown => Before::Unknown,
            };
            let (new, sink, progress) =
                (disk.pages.get(&number).copied(), sink.clone(), progress.clone());
            (before != page_of(disk, number))
                .then(|| self.clone().restore_page(span, new, before, sink, progress, on_damage))
        };
        let jobs = page::spans(disk.size_bytes).filter_map(job).collect();
        let (bytes, lost): (Vec<u64>, Vec<_>) =
            each(PAGES_AT_ONCE, jobs).await?.into_iter().unzip();
        Ok((bytes.into_iter().sum(), lost.into_iter().flatten().collect()))
    }

    async fn restore_page(
        self,
        span: Range<u64>,
        new: Option<ObjectId>,
        before: Before<ObjectId>,
        sink: Arc<dyn Sink>,
        progress: Arc<dyn Progress>,
        on_damage: OnDamage,
    ) -> Result<(u64, Vec<Lost>)> {
        let new = match new {
            Some(id) => match on_damage.sort(self.get_page(id).await)? {
                Ok(page) => page,
                Err(damage) => return Ok((0, vec![Lost { damage, ranges: vec![span] }])),
            },
            None => Page::default(),
        };
        let old = match before {
            Before::Zeros => Some(Page::default()),
            Before::Backup(id) => damage_apart(self.get_page(id).await)?.ok(),
            Before::Unknown => None,
        };
        let (zeros, writes) = differences(span, old.as_ref(), &new);
        let bytes_of = |parts: &Parts| parts.iter().map(|(_, it)| it.len() as u64).sum::<u64>();
        let bytes = writes.iter().map(bytes_of).sum();
        progress.found(bytes);

        let job = |(pack, parts): (Pack, Parts)| {
            let (vm, sink, progress) = (self.clone(), sink.clone(), progress.clone());
            async move {
                let _room = vm.room_for_pack().await;
                let data = match on_damage.sort(vm.get_pack(pack).await)? {
                    Ok(data) => data,
                    Err(damage) => {
                        progress.done(bytes_of(&parts));
                        let ranges = parts.iter().map(|(at, part)| *at..at + part.len() as u64);
                        return Ok(Some(Lost { damage, ranges: ranges.collect() }));
                    }
                };
                blocking(move || {
                    sink.write(&data, &parts)?;
                    progress.done(bytes_of(&parts));
                    Ok(None)
                })
                .await
            }
        };
        let needed = new.packs.into_iter().zip(writes).filter(|(_, parts)| !parts.is_empty());
        let jobs = needed.map(job).collect();
        let lost = each(PACKS_AT_ONCE, jobs).await?.into_iter().flatten().collect();
        if !zeros.is_empty() {
            blocking(move || sink.zero(&zeros)).await?;
        }
        Ok((bytes, lost))
    }

    /// Reads all that a restore of each backup would, but what they share only once. It changes
    /// nothing but what it mends or gives parity. A backup that is deleted meanwhile gets no verdict.
    pub async fn verify(
        &self,
        ids: &[BackupId],
        progress: Arc<dyn Progress>,
    ) -> Result<Vec<Verdict>> {
        let (mut verdicts, mut of_pages) = (Vec::new(), BTreeMap::<ObjectId, Vec<String>>::new());
        let mut of_packs = BTreeMap::<Pack, Option<String>>::new();
        self.protect_label().await;
        for &id in ids {
            let pages = match damage_apart(self.check_manifest(id).await) {
                Ok(Ok(manifest)) => Vec::from_iter(manifest.pages()),
                Ok(Err(damage)) => {
                    verdicts.push(Verdict { id, damage: [damage].into() });
                    continue;
                }
                Err(Error::NotFound(_)) => continue,
                Err(error) => return Err(error),
            };
            let unseen =
                Vec::from_iter(pages.iter().copied().filter(|it| !of_pages.contains_key(it)));
            let check = |&id: &ObjectId| {
                let vm = self.clone();
                async move { damage_apart(vm.check_page(id).await.map(|page| page.packs)) }
            };
            let listed = each(PAGES_AT_ONCE, unseen.iter().map(check).collect()).await?;
            let packs = listed.iter().flatten().flatten().copied();
            let packs = BTreeSet::from_iter(packs.filter(|it| !of_packs.contains_key(it)));
            of_packs.extend(self.check_packs(Vec::from_iter(packs), progress.clone()).await?);
            for (page, packs) in unseen.into_iter().zip(listed) {
                let of =
                    |packs: Vec<Pack>| packs.iter().filter_map(|it| of_packs[it].clone()).collect();
                of_pages.insert(page, packs.map_or_else(|damage| vec![damage], of));
            }
            let damage = BTreeSet::from_iter(pages.iter().flat_map(|it| of_pages[it].clone()));
            if damage.is_empty() || self.has_root(&id.to_string()).await? {
                verdicts.push(Verdict { id, damage });
            }
        }
        Ok(verdicts)
    }

    /// Reads each, and returns it with its damage.
    pub(crate) async fn check_packs(
        &self,
        packs: Vec<Pack>,
        progress: Arc<dyn Progress>,
    ) -> Result<Vec<(Pack, Option<String>)>> {
        progress.found(packs.iter().map(Pack::bytes).sum());
        let job = |pack: Pack| {
            let (vm, progress) = (self.clone(), progress.clone());
            async move {
                let _room = vm.room_for_pack().await;
                let damage = damage_apart(vm.check_pack(pack).await)?.err();
                progress.done(pack.bytes());
                Ok((pack, damage))
            }
        };
        each(PACKS_AT_ONCE, packs.into_iter().map(job).collect()).await
    }

    /// Each page's packs, or its damage.
    pub(crate) async fn packs_of(
        &self,
        pages: &[ObjectId],
    ) -> Result<Vec<Result<Vec<Pack>, String>>> {
        let job = |&id: &ObjectId| {
            let vm = self.clone();
            async move { damage_apart(vm.get_page(id).await.map(|page| page.packs)) }
        };
        each(PACKS_AT_ONCE, pages.iter().map(job).collect()).await
    }
}

/// Sets damage, which is a finding, apart from a failure of the whole storage.
pub(crate) fn damage_apart<T>(read: Result<T>) -> Result<Result<T, String>> {
    match read {
        Err(Error::Damaged { object, sign }) => Ok(Err(format!("{object} {sign}"))),
        Err(Error::Unreadable { object, cause }) => {
            Ok(Err(format!("{object} can't be read: {cause}")))
        }
        read => read.map(Ok),
    }
}

/// Bytes of a pack, each with their offset on the disk.
type Parts = Vec<(u64, Range<usize>)>;

/// What to zero, and what to write from each of the new page's packs.
fn differences(span: Range<u64>, old: Option<&Page>, new: &Page) -> (Vec<Range<u64>>, Vec<Parts>) {
    if new.packs.is_empty() {
        return (vec![span], Vec::new());
    }
    let named =
        |page: &Page, it: Option<Place>| it.map(|it| (page.packs[it.pack as usize].id, it.block));
    let old = old.map(|page| (page, page.places()));
    let (mut zeros, mut writes) = (Vec::new(), vec![Parts::new(); new.packs.len()]);
    for (block, (offset, place)) in span.clone().step_by(BLOCK_BYTES).zip(new.places()).enumerate()
    {
        if old.as_ref().is_some_and(|(old, places)| named(old, places[block]) == named(new, place))
        {
            continue;
        }
        let Some(place) = place else {
            zeros.push(block);
            continue;
        };
        let (parts, at) = (&mut writes[place.pack as usize], place.block as usize * BLOCK_BYTES);
        match parts.last_mut() {
            Some((start, last)) if last.end == at && *start + last.len() as u64 == offset => {
                last.end += BLOCK_BYTES
            }
            _ => parts.push((offset, at..at + BLOCK_BYTES)),
        }
    }
    (page::ranges(span.start, zeros), writes)
}
