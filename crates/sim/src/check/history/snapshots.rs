//! P8. A snapshot is judged as one read of all of its volumes, which lasts from the call to its
//! answer. On top of that, one instant must account for every sector, and no later read may differ.

use std::collections::BTreeMap;
use std::rc::Rc;

use baton_proto::{Blocks, SnapshotId, VolumeId};
use bytes::Bytes;

use super::{Change, Fate, History, NEVER, Operation, Run, SECTOR_BYTES, Verdict, require};
use crate::check::{Promise, Violation};
use crate::guest::BLOCK_SECTORS;

/// How many sectors are judged together. Few changes overlap so short a run.
const PIECE_SECTORS: usize = 64;
/// Stands for the span in which a salvaged copy was last up to date.
const SALVAGE: SnapshotId = SnapshotId(0);

pub(super) struct Frozen {
    call: Run,
    /// Its instant is after every write that it has was issued, and before every write that it
    /// lacks was acknowledged.
    instant: Run,
    /// The write that each sector has, once the volume has been read.
    contents: BTreeMap<VolumeId, Rc<[u64]>>,
}

/// One volume of a snapshot, as someone has read it. All else is zeros.
#[derive(Clone, Debug)]
pub struct Reading {
    pub snapshot: SnapshotId,
    pub volume: VolumeId,
    pub size_blocks: u64,
    pub data: Vec<(Blocks, Bytes)>,
}

impl History {
    pub fn begin_snapshot(&mut self, id: SnapshotId) {
        let call = Run { begun: self.tick(), ended: NEVER };
        self.snapshots.insert(id, Frozen { call, instant: call, contents: BTreeMap::new() });
    }

    pub fn end_snapshot(&mut self, id: SnapshotId) {
        let (tick, frozen) = (self.tick(), self.snapshots.get_mut(&id).expect("it was begun"));
        (frozen.call.ended, frozen.instant.ended) = (tick, tick);
    }

    pub fn has_read(&self, id: SnapshotId, volume: VolumeId) -> bool {
        self.snapshots.get(&id).is_some_and(|frozen| frozen.contents.contains_key(&volume))
    }

    pub fn read_snapshot(&mut self, reading: &Reading) -> Verdict {
        let &Reading { snapshot: id, volume, .. } = reading;
        let found = self.writes_in(reading)?;
        if let Some(first) = self.snapshots[&id].contents.get(&volume) {
            let differs = (0..found.len()).find(|at| first.get(*at) != Some(&found[*at]));
            let what = differs.map(|at| (at, first.get(at), found[at]));
            require!(TrueSnapshots, what.is_none(), "{id} of {volume} has changed: {what:?}");
            return Ok(());
        }
        let sectors: Vec<_> = (0..).zip(found.iter().copied().map(Some)).collect();
        for piece in sectors.chunks(PIECE_SECTORS) {
            self.judge_piece(id, volume, piece)?;
        }
        self.snapshots.get_mut(&id).expect("it was begun").contents.insert(volume, found.into());
        Ok(())
    }

    pub fn begin_salvage(&mut self) {
        self.begin_snapshot(SALVAGE);
    }

    /// No read of a clone may ever get the `lost` blocks.
    pub fn read_remnant(&mut self, reading: &Reading, lost: &[Blocks]) -> Verdict {
        let mut found = self.writes_in(reading)?;
        for block in lost.iter().flat_map(|it| it.range()) {
            found[self.sector_of(block) as usize..][..BLOCK_SECTORS as usize].fill(u64::MAX);
        }
        self.begin_snapshot(reading.snapshot);
        let frozen = self.snapshots.get_mut(&reading.snapshot).expect("it was just begun");
        frozen.contents.insert(reading.volume, found.into());
        Ok(())
    }

    /// A remnant may have writes that its volume has yet to commit, so it is no evidence about that.
    pub fn judge_whole_remnant(&mut self, head: SnapshotId, volume: VolumeId) -> Verdict {
        if !self.snapshots.contains_key(&SALVAGE) {
            return Ok(());
        }
        let found = self.snapshots[&head].contents[&volume].clone();
        let (changes, sectors) =
            (self.changes[&volume].clone(), (0..).zip(found.iter().copied().map(Some)));
        self.end_snapshot(SALVAGE);
        for piece in Vec::from_iter(sectors).chunks(PIECE_SECTORS) {
            let verdict = self.judge_piece(SALVAGE, volume, piece);
            verdict
                .map_err(|violation| Violation { promise: Promise::SafeSalvage, ..violation })?;
        }
        self.changes.insert(volume, changes);
        Ok(())
    }

    fn sector_of(&self, block: u64) -> u64 {
        (block - self.window.first_block) * BLOCK_SECTORS
    }

    /// The write that each sector has, or 0.
    fn writes_in(&self, reading: &Reading) -> Verdict<Vec<u64>> {
        let &Reading { snapshot: id, volume, size_blocks, .. } = reading;
        let mut found = vec![0; self.sector_of(size_blocks) as usize];
        for (blocks, data) in &reading.data {
            let sectors = self.sector_of(blocks.range().start)..;
            for (sector, bytes) in sectors.zip(data.chunks(SECTOR_BYTES as usize)) {
                let write = self.origin(bytes, volume, sector);
                require!(
                    TrueSnapshots,
                    write.is_some(),
                    "{id} of {volume} has garbage at {sector}"
                );
                found[sector as usize] = write.expect("just required");
            }
        }
        Ok(found)
    }

    /// Every block that differs between two snapshots must be among those said to have changed.
    pub fn read_changes(&self, two: [SnapshotId; 2], volume: VolumeId, runs: &[Blocks]) -> Verdict {
        let [Some(before), Some(after)] = two.map(|id| self.snapshots[&id].contents.get(&volume))
        else {
            return Ok(());
        };
        let block = |sector| self.window.first_block + sector / BLOCK_SECTORS;
        let is_told = |sector| runs.iter().any(|it| it.range().contains(&block(sector)));
        let differs = |sector: &u64| {
            before.get(*sector as usize).copied().unwrap_or(0) != after[*sector as usize]
        };
        let untold = (0..after.len() as u64).filter(differs).find(|sector| !is_told(*sector));
        require!(TrueSnapshots, untold.is_none(), "{two:?} of {volume} differ at {untold:?} too");
        Ok(())
    }

    /// The snapshot must have been read.
    pub fn add_clone(&mut self, clone: VolumeId, sectors: u64, id: SnapshotId, source: VolumeId) {
        self.add_volume(clone, sectors);
        self.restore_last(clone, id, source);
        self.sources.insert(clone, source);
    }

    /// It ends as a write does. The snapshot must have been read.
    pub fn begin_revert(&mut self, change: u64, operation: Operation, id: SnapshotId) {
        let volume = operation.volume;
        self.begin_change(change, operation, true);
        self.restore_last(volume, id, volume);
    }

    fn restore_last(&mut self, volume: VolumeId, id: SnapshotId, source: VolumeId) {
        let change = self.changes.get_mut(&volume).and_then(|changes| changes.last_mut());
        change.expect("it was just begun").restores =
            Some(self.snapshots[&id].contents[&source].clone());
    }

    fn judge_piece(
        &mut self,
        id: SnapshotId,
        volume: VolumeId,
        piece: &[(u64, Option<u64>)],
    ) -> Verdict {
        let Frozen { call, mut instant, .. } = self.snapshots[&id];
        let sightings = self.judge(0, volume, call, piece).map_err(|violation| Violation {
            promise: Promise::TrueSnapshots,
            detail: format!("in {id}, {}", violation.detail),
        })?;
        let changes = &self.changes[&volume];
        for (change, sector) in sightings {
            let at = changes.binary_search_by_key(&change, |it| it.id).expect("it was seen");
            let is_missing = |later: &&Change| {
                later.fate == Fate::Acknowledged
                    && later.issued > changes[at].deadline
                    && later.operation.sectors.contains(&sector)
            };
            let missing = changes[at..].iter().filter(is_missing).map(|later| later.deadline).min();
            instant =
                instant.with(Run { begun: changes[at].issued, ended: missing.unwrap_or(NEVER) });
            require!(
                TrueSnapshots,
                instant.begun < instant.ended,
                "{id} is of no one instant, given {} in sector {sector} of {volume}",
                changes[at].describe()
            );
        }
        self.snapshots.get_mut(&id).expect("it was begun").instant = instant;
        Ok(())
    }
}
