//! The store as a shard sees it.

use std::collections::VecDeque;

use baton_core::store::{Store, StoreEvent, Ticket, Usage, Vote};
use baton_proto::peer::{Health, Patch, Want};
use baton_proto::{Blocks, Entry, Extent, Index, Outcome, Position, Record};
use baton_proto::{ReplicaId, State, Time, VolumeId};
use bytes::Bytes;
use roaring::RoaringBitmap;

use crate::change::{Change, written};
use crate::disk::{Completion, Disk, Operation};
use crate::doubts::Doubts;
use crate::io::{Io, Purpose};
use crate::jobs::{Jobs, Task};
use crate::journal::{Committer, Journal};
use crate::layout::{ExtentKey, Superblock, blocks, bytes};
use crate::map::View;
use crate::names::Names;
use crate::recovery::{Recovered, recover};
use crate::stand_ins::StandIns;
use crate::tables::Tables;
use crate::upkeep::Upkeep;
use crate::volume::Logged;
use crate::{Config, OpenError, Recovery};

pub struct LogStore<D> {
    pub(crate) config: Config,
    pub(crate) io: Io<StandIns<D>>,
    pub(crate) superblock: Superblock,
    pub(crate) journal: Journal,
    pub(crate) committer: Committer,
    pub(crate) tables: Tables,
    pub(crate) jobs: Jobs,
    pub(crate) doubts: Doubts,
    pub(crate) upkeep: Upkeep,
    pub(crate) events: VecDeque<StoreEvent>,
    pub(crate) stats: Stats,
    names: Names,
    recovery: Recovery,
}

/// Counts since the store was opened. A block is 4 KiB.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub commits: u64,
    pub write_errors: u64,
    /// All that went into the journal, which includes the next three.
    pub journal_blocks: u64,
    pub appended_blocks: u64,
    pub repaired_blocks: u64,
    pub pages_written: u64,
    /// By the cleaner.
    pub moved_blocks: u64,
    /// Those of them that went back into the journal.
    pub relapped_blocks: u64,
    pub scrubbed_blocks: u64,
    pub damaged_blocks: u64,
    pub damaged_pages: u64,
    /// Map pages included.
    pub unreadable_blocks: u64,
    pub checkpoints: u64,
    pub cleaned_segments: u64,
    pub primed_segments: u64,
}

impl<D: Disk> LogStore<D> {
    /// Recovers the store on `disk`, or makes one if the disk is blank. This alone blocks. `seed`
    /// must be one that tenants cannot guess.
    pub fn open(disk: D, config: Config, seed: u64) -> Result<Self, OpenError> {
        let mut disk = StandIns::open(disk)?;
        let Recovered { superblock, mut tables, head, recovery } =
            recover(&mut disk, &config, seed)?;
        disk.set_geometry(superblock.geometry);
        Ok(Self {
            journal: Journal::new(head, superblock.inherited, &mut tables.segments),
            committer: Committer::new(&superblock, config.commit_bytes_max),
            upkeep: Upkeep::new(&tables.segments, disk.free_bytes(), &recovery),
            names: Names::of(&tables),
            io: Io::new(disk),
            jobs: Jobs::default(),
            doubts: Doubts::default(),
            events: VecDeque::new(),
            stats: Stats::default(),
            config,
            superblock,
            tables,
            recovery,
        })
    }

    pub fn recovery(&self) -> &Recovery {
        &self.recovery
    }

    pub fn stats(&self) -> &Stats {
        &self.stats
    }

    pub fn device_stats(&self) -> crate::DeviceStats {
        self.io.stats
    }

    /// The space that the store takes on the device, to the nearest segment above.
    pub fn allocated_bytes(&self) -> u64 {
        bytes(self.tables.segments.allocated() * self.superblock.geometry.segment_blocks)
    }

    pub fn disk(&self) -> &D {
        &self.io.disk.device
    }

    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.io.disk.device
    }

    /// Stops as a crash would: whatever is not flushed may be lost.
    pub fn into_disk(self) -> D {
        self.io.disk.device
    }

    /// The one way in which anything changes.
    pub(crate) fn record(
        &mut self,
        change: Change,
        payload: impl IntoIterator<Item = Bytes>,
    ) -> Option<Outcome> {
        let location = self.journal.push(&change, payload, &mut self.tables.segments);
        self.tables.make(change, location)
    }

    /// The map of an extent whose job is running.
    pub(crate) fn loaded(&self, key: ExtentKey) -> View<'_> {
        self.tables.view(key).expect("a job runs only once its page is loaded")
    }

    fn finish(&mut self, purpose: Purpose, done: Completion, now: Time) {
        let Completion { operation, result, .. } = done;
        if let Err(error) = &result {
            tracing::warn!(?purpose, %error, "a disk operation failed");
        }
        let ok = result.is_ok();
        let data = |read: Operation| read.into_buffer().filter(|_| ok).map(Bytes::from);
        match purpose {
            Purpose::Commit if ok => self.committer.finish(operation, &mut self.journal, now),
            Purpose::Commit => {
                self.stats.write_errors += 1;
                self.committer.retry(operation, now);
            }
            Purpose::Cold => self.finish_cold(ok, now),
            Purpose::Page(pointer) => self.take_page(pointer, data(operation)),
            Purpose::Blocks(id, first, end) => self.take_blocks(id, first..end, data(operation)),
            Purpose::Summary => self.take_summary(data(operation)),
            Purpose::Piece(number) => self.upkeep.cleaner.take_piece(number, data(operation)),
            Purpose::Superblock => self.finish_superblock(ok, now),
            Purpose::Tail => {}
            Purpose::Prime(segment) => self.finish_priming(segment, ok),
            Purpose::Discard(segment) => self.finish_discard(segment),
        }
    }
}

impl<D: Disk> Store for LogStore<D> {
    fn notes(&self) -> &[u8] {
        &self.tables.notes
    }

    fn save_notes(&mut self, notes: Vec<u8>) -> Position {
        self.record(Change::Notes(notes), None);
        self.sync()
    }

    fn flushed(&self) -> Position {
        self.committer.flushed()
    }

    /// A damaged entry counts: as a target its replica would pass the damage on, in place of a
    /// write that is then acknowledged.
    fn has_lost_writes(&self) -> bool {
        self.recovery.cut_short || self.recovery.damaged_entries > 0
    }

    fn sync(&mut self) -> Position {
        self.committer.hurry(self.journal.last());
        self.journal.last()
    }

    fn volumes(&self) -> Vec<VolumeId> {
        self.names.all()
    }

    fn state(&self, volume: VolumeId) -> Option<&State> {
        self.names.get(volume).map(|key| &self.tables.volume(key).replica.state)
    }

    fn vote(&self, volume: VolumeId) -> Vote {
        let volume = self.names.key(volume);
        self.tables.volume(volume).replica.vote
    }

    fn save_vote(&mut self, volume: VolumeId, vote: Vote) -> Position {
        let volume = self.names.key(volume);
        self.record(Change::Vote { volume, vote }, None);
        self.sync()
    }

    fn install(
        &mut self,
        volume: VolumeId,
        vote: Vote,
        state: State,
        changed: &RoaringBitmap,
    ) -> Position {
        let applied = self.state(volume).map_or(0, |state| state.applied.index);
        assert!(state.applied.index >= applied, "{volume} cannot go back");
        let (state, changed) = (Box::new(state), changed.clone());
        let (name, volume) = (volume, self.names.add(volume, &self.tables));
        self.record(Change::Install { volume, name, vote, state, changed }, None);
        self.sync()
    }

    fn remove(&mut self, volume: VolumeId, up_to: ReplicaId) -> Position {
        let (name, volume) = (volume, self.names.add(volume, &self.tables));
        self.names.remove(name);
        self.record(Change::Remove { volume, name, up_to }, None);
        self.doubts.forget(volume);
        self.jobs.forget(volume);
        self.sync()
    }

    fn rename(&mut self, from: VolumeId, to: VolumeId) -> Position {
        let (up_to, volume) = (self.vote(from).me, self.names.rename(from, to));
        self.record(Change::Rename { volume, from, to, up_to }, None);
        self.sync()
    }

    fn tombstone(&self, volume: VolumeId) -> ReplicaId {
        self.tables.tombstones.get(&volume).copied().unwrap_or_default()
    }

    fn unapplied(&self, volume: VolumeId) -> Vec<Entry> {
        let volume = self.names.key(volume);
        self.tables.volume(volume).replica.unapplied.iter().map(Logged::whole).collect()
    }

    fn append(&mut self, volume: VolumeId, mut entry: Entry) -> Position {
        let volume = self.names.key(volume);
        let offset = self.tables.volume(volume).replica.offset(entry.stamp.index);
        assert!(offset.is_some(), "{:?} does not follow the log of {volume}", entry.stamp);
        let payload = match &mut entry.record {
            Record::Write { payload, blocks, .. } => {
                self.upkeep.primer.note_write(blocks.count.into());
                Some(std::mem::take(&mut payload.data))
            }
            Record::Zero { blocks, .. } => {
                self.upkeep.note_zeroing(*blocks);
                None
            }
            _ => None,
        };
        let data = payload.clone().unwrap_or_default();
        self.stats.appended_blocks += blocks(data.len() as u64);
        self.record(Change::Append { volume, entry, data }, payload);
        self.sync()
    }

    fn apply(&mut self, volume: VolumeId) -> Outcome {
        let volume = self.names.key(volume);
        let next = self.tables.volume(volume).replica.unapplied.front();
        let Logged { entry, .. } = next.expect("there is an entry to apply");
        let (version, written, before) = (entry.stamp.index, written(entry), self.tables.size.data);
        let outcome = self.record(Change::Apply { volume }, None).expect("it has an outcome");
        if let (Outcome::Applied, Some((extent, blocks))) = (outcome, written) {
            let added = (self.tables.size.data - before) as u32;
            if added < blocks {
                self.upkeep.heats.note_overwrite((volume, extent), version, blocks - added);
            }
        }
        outcome
    }

    fn read(&mut self, ticket: Ticket, volume: VolumeId, blocks: Blocks) {
        let volume = self.names.key(volume);
        assert!(blocks.in_one_extent(), "a read lies within one extent");
        self.start((volume, blocks.extent()), Task::Read(ticket, blocks));
    }

    fn allocated(&self, volume: VolumeId, blocks: Blocks) -> Vec<Blocks> {
        let volume = self.names.key(volume);
        self.tables.volume(volume).allocated(blocks, &self.tables.cache)
    }

    fn used_bytes(&self, volume: VolumeId) -> u64 {
        let volume = self.names.key(volume);
        bytes(self.tables.volume(volume).map.size().data)
    }

    fn changed_since(&self, volume: VolumeId, index: Index) -> RoaringBitmap {
        let volume = self.names.key(volume);
        let volume = self.tables.volume(volume);
        RoaringBitmap::from_iter(volume.map.changed_since(index)) | volume.replica.flaws.extents()
    }

    fn flawed_extents(&self, volume: VolumeId) -> u64 {
        let volume = self.names.key(volume);
        let flawed = self.tables.volume(volume).replica.flaws.extents();
        let doubted = self.doubts.extents(volume, 0).filter(|extent| !flawed.contains(*extent));
        flawed.len() + doubted.count() as u64
    }

    fn next_flaw(&self, volume: VolumeId, from: Extent) -> Option<Want> {
        let volume = self.names.key(volume);
        let flawed = self.tables.volume(volume).replica.flaws.extents().range(from..).take(1);
        let extent = flawed.chain(self.doubts.extents(volume, from).take(1)).min()?;
        Some(self.want((volume, extent)))
    }

    fn may_yet_read(&self, volume: VolumeId, extent: Extent) -> bool {
        let volume = self.names.key(volume);
        self.is_freshly_doubted((volume, extent))
    }

    fn gather(&mut self, ticket: Ticket, volume: VolumeId, want: Want) {
        let volume = self.names.key(volume);
        self.start((volume, want.extent), Task::Gather(ticket, want));
    }

    fn merge(&mut self, ticket: Ticket, volume: VolumeId, patch: Patch) {
        let volume = self.names.key(volume);
        self.start((volume, patch.want.extent), Task::Merge(ticket, patch));
    }

    fn trim(&mut self, volume: VolumeId, blocks: Blocks, version: Index) {
        let volume = self.names.key(volume);
        self.upkeep.note_zeroing(blocks);
        self.record(Change::Trim { volume, blocks, version }, None);
    }

    fn poll_event(&mut self, now: Time) -> Option<StoreEvent> {
        while self.events.is_empty() {
            let (purpose, done) = self.io.poll()?;
            self.finish(purpose, done, now);
        }
        let mut event = self.events.pop_front()?;
        let (StoreEvent::Read { volume, .. }
        | StoreEvent::Gathered { volume, .. }
        | StoreEvent::Merged { volume, .. }
        | StoreEvent::Damaged { volume }) = &mut event;
        *volume = self.tables.volumes.get(volume).map_or(*volume, |it| it.replica.name);
        Some(event)
    }

    fn submit(&mut self, now: Time) {
        self.keep_up(now);
        let braking = self.is_pressed();
        for write in self.committer.writes(&mut self.journal, braking, now) {
            self.stats.commits += 1;
            self.io.start(Purpose::Commit, write);
        }
        self.stats.journal_blocks = self.journal.blocks();
        self.io.submit();
    }

    fn poll_timeout(&self) -> Option<Time> {
        let at_once = (!self.events.is_empty()).then_some(Time::default());
        [at_once, self.committer.timeout(), Some(self.upkeep.timeout())].into_iter().flatten().min()
    }

    fn health(&self, now: Time) -> Health {
        let flush_us = self.committer.flush_time(now).as_micros().try_into().unwrap_or(u32::MAX);
        Health { flush_us, space: self.space() }
    }

    fn usage(&self) -> Usage {
        Usage {
            used_bytes: bytes(self.tables.size.total()),
            capacity_bytes: bytes(self.usable_blocks()),
            backlog_bytes: bytes(self.journal.backlog_blocks()) as usize,
        }
    }
}
