//! A store with a clock, and calls that wait for their events.

use std::cell::RefMut;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_core::store::prelude::*;
use baton_core::store::{Incomplete, StoreEvent, Ticket, Vote};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::{Patch, Want};
use baton_proto::{Blocks, DiskId, Entry, Epoch, Generation, Grant, HostId, Index, NodeId, RackId};
use baton_proto::{Outcome, Payload, Record, SessionId, ShardId, Stamp, State, Time};
use baton_proto::{SnapshotId, VolumeId, Writer};
use baton_store::drive::Queue;
use baton_store::{Config, DriveSpec, Pool, Roster, ShardStore};
use roaring::RoaringBitmap;

use crate::memory_disk::{Drive, MemoryDisk, MemoryQueue};

const GRANT: Grant = Grant { generation: Generation(1), host: HostId(1) };
const SESSION: SessionId = SessionId(1);
/// The entries that give a new volume its owner.
const PRELUDE: Index = 3;
/// By the real clock, since some drives are real.
const PATIENCE: Duration = Duration::from_secs(20);

pub type OpenError = Box<dyn std::error::Error>;

/// A node. Calls go to the [selected](Self::select) shard, and all of them take turns.
pub struct Rig<Q: Queue = MemoryQueue> {
    pub store: ShardStore<Q>,
    pub pool: Pool<Q::Device>,
    pub disks: Vec<Q::Device>,
    pub now: Time,
    pub events: Vec<StoreEvent>,
    shard: usize,
    others: BTreeMap<usize, ShardStore<Q>>,
    setup: Setup,
    last_ticket: Ticket,
}

#[derive(Clone)]
pub struct Setup {
    pub config: Config,
    pub shards: u16,
    /// Of each drive.
    pub capacity_bytes: Option<u64>,
    pub seed: u64,
    /// Empty, as if it were lost, until a drive is [removed](Rig::remove_drive).
    pub roster: Roster,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            config: Config::tiny(),
            shards: 1,
            capacity_bytes: None,
            seed: 0x5eed,
            roster: Roster::default(),
        }
    }
}

/// A block that no other `fill` gives. 0 gives zeros.
pub fn block(fill: u64) -> Vec<u8> {
    fill.to_le_bytes().repeat(BLOCK_BYTES / 8)
}

pub fn payload(fill: u64, count: u32) -> Payload {
    Payload::new((fill..).take(count as usize).map(block).collect::<Vec<_>>().concat().into())
}

pub fn entry(index: Index, record: Record) -> Entry {
    Entry { stamp: Stamp { epoch: Epoch(1), index }, record }
}

/// The owner's writer for the entry at `index`, if all entries before it were its writes too.
pub fn writer(index: Index) -> Writer {
    Writer { grant: GRANT, session: SESSION, sequence: index - PRELUDE - 1 }
}

pub fn write_entry(index: Index, blocks: Blocks, fill: u64) -> Entry {
    let payload = payload(fill, blocks.count);
    entry(index, Record::Write { writer: writer(index), blocks, payload, is_edge: false })
}

pub fn zero_entry(index: Index, blocks: Blocks) -> Entry {
    entry(index, Record::Zero { writer: writer(index), blocks })
}

/// A volume with an owner, which has made `writes` writes.
pub fn owned_state(writes: u64) -> State {
    let founder = |node| (ShardId { node: NodeId(node), index: 0 }, RackId(node), DiskId(node));
    let mut state = State::new(1 << 32, [1, 2, 3].map(founder));
    let open =
        Record::Open { grant: GRANT, previous: None, session: SESSION, serial: Default::default() };
    for (index, record) in (1..).zip([Record::Offer(GRANT), Record::Claim(GRANT), open]) {
        state.apply(&entry(index, record));
    }
    skip_writes(&mut state, writes);
    state
}

pub fn skip_writes(state: &mut State, writes: u64) {
    for _ in 0..writes {
        state.apply(&zero_entry(state.applied.index + 1, Blocks { first: 0, count: 1 }));
    }
}

/// Drives are named by their places in the list.
pub fn spec<D>(number: usize, device: D) -> DriveSpec<D> {
    DriveSpec { name: number.to_string(), device, capacity_bytes: None }
}

impl Rig {
    pub fn tiny() -> Self {
        Self::open(vec![MemoryDisk::new(1)], Config::tiny()).unwrap()
    }

    pub fn open(disks: Vec<MemoryDisk>, config: Config) -> Result<Self, OpenError> {
        Self::open_with(disks, MemoryQueue::default, Setup { config, ..Setup::default() })
    }

    /// The first.
    pub fn drive(&self) -> RefMut<'_, Drive> {
        self.disks[0].drive()
    }

    /// Kills the process, does something to each drive, and opens the store again.
    pub fn restart(self, mut meanwhile: impl FnMut(&mut Drive)) -> Result<Self, OpenError> {
        self.recount();
        drop((self.store, self.others));
        for disk in &self.disks {
            meanwhile(&mut disk.drive());
            disk.drive().holds = None;
            // As opening a real drive does.
            disk.drive().flush();
        }
        let setup = Setup { seed: self.setup.seed + 1, ..self.setup };
        Self::open_with(self.disks, MemoryQueue::default, setup)
    }

    /// Returns whether the pool let it go.
    pub fn remove_drive(&mut self, number: usize) -> bool {
        self.setup.roster.expect(self.pool.drive_ids());
        let is_removed = self.pool.remove(&number.to_string()).is_ok();
        self.setup.roster.follow(self.pool.drive_ids());
        is_removed
    }

    pub fn lose_power(self) -> Self {
        self.restart(Drive::lose_power).unwrap()
    }
}

impl<Q: Queue> Rig<Q> {
    pub fn open_with(
        disks: Vec<Q::Device>,
        queue: impl FnMut() -> Q,
        setup: Setup,
    ) -> Result<Self, OpenError> {
        let Setup { config, shards, capacity_bytes, seed, roster } = setup.clone();
        let specs = disks
            .iter()
            .cloned()
            .enumerate()
            .map(|(number, disk)| DriveSpec { capacity_bytes, ..spec(number, disk) });
        let pool = Pool::open(specs.collect(), &roster, 1, shards, config, seed)?;
        let queues = std::iter::repeat_with(queue);
        let mut others: BTreeMap<_, _> = (0..).zip(ShardStore::open_all(&pool, queues)?).collect();
        let store = others.remove(&0).unwrap();
        Ok(Self {
            store,
            pool,
            disks,
            now: Time(1),
            events: Vec::new(),
            shard: 0,
            others,
            setup,
            last_ticket: 0,
        })
    }

    pub fn turn(&mut self, elapsed: Duration) {
        self.now = self.now + elapsed;
        self.events.extend(std::iter::from_fn(|| self.store.poll_event(self.now)));
        self.store.submit(self.now);
        for store in self.others.values_mut() {
            while store.poll_event(self.now).is_some() {}
            store.submit(self.now);
        }
    }

    #[track_caller]
    pub fn recount(&self) {
        ShardStore::recount(self.others.values().chain([&self.store])).unwrap();
    }

    pub fn select(&mut self, shard: usize) -> &mut Self {
        if let Some(store) = self.others.remove(&shard) {
            let before = std::mem::replace(&mut self.shard, shard);
            self.others.insert(before, std::mem::replace(&mut self.store, store));
        }
        self
    }

    /// After six seconds of this, all that can go home has.
    pub fn rest(&mut self, seconds: u64) {
        (0..200 * seconds).for_each(|_| self.turn(Duration::from_millis(5)));
    }

    /// Waits for room in the log, as a shard does, and then for the flush.
    pub fn commit(&mut self, volume: VolumeId, blocks: Blocks, fill: u64) {
        self.wait_until("room in the log", ShardStore::takes_writes);
        self.write(volume, blocks, fill);
        self.flush();
    }

    #[track_caller]
    pub fn wait_for<T>(&mut self, what: &str, mut found: impl FnMut(&mut Self) -> Option<T>) -> T {
        let started = Instant::now();
        while started.elapsed() < PATIENCE {
            if let Some(found) = found(self) {
                return found;
            }
            self.turn(Duration::from_micros(500));
        }
        panic!("gave up waiting for {what}");
    }

    #[track_caller]
    pub fn wait_until(&mut self, what: &str, holds: impl Fn(&ShardStore<Q>) -> bool) {
        self.wait_for(what, |rig| holds(&rig.store).then_some(()));
    }

    pub fn flush(&mut self) {
        let position = self.store.sync();
        self.wait_until("a flush", |store| store.flushed() >= position);
    }

    pub fn create(&mut self, volume: VolumeId) {
        self.store.install(volume, Vote::default(), owned_state(0), &RoaringBitmap::new());
    }

    pub fn next_index(&self, volume: VolumeId) -> Index {
        let applied = self.store.state(volume).unwrap().applied.index;
        applied + 1 + self.store.unapplied(volume).len() as u64
    }

    /// Appends and applies, without waiting for a flush.
    pub fn write(&mut self, volume: VolumeId, blocks: Blocks, fill: u64) {
        self.store.append(volume, write_entry(self.next_index(volume), blocks, fill));
        assert_eq!(self.store.apply(volume), Outcome::Applied);
    }

    pub fn zero(&mut self, volume: VolumeId, blocks: Blocks) {
        self.store.append(volume, zero_entry(self.next_index(volume), blocks));
        assert_eq!(self.store.apply(volume), Outcome::Applied);
    }

    pub fn ticket(&mut self) -> Ticket {
        self.last_ticket += 1;
        self.last_ticket
    }

    pub fn read(&mut self, volume: VolumeId, blocks: Blocks) -> Result<Payload, Incomplete> {
        let ticket = self.ticket();
        self.store.read(ticket, volume, blocks);
        let StoreEvent::Read { result, .. } = self.event(ticket) else { panic!("not a read") };
        result
    }

    pub fn read_snapshot(
        &mut self,
        volume: VolumeId,
        id: SnapshotId,
        blocks: Blocks,
    ) -> Result<Payload, Incomplete> {
        let ticket = self.ticket();
        self.store.read_snapshot(ticket, volume, id, blocks);
        let StoreEvent::Read { result, .. } = self.event(ticket) else { panic!("not a read") };
        result
    }

    pub fn gather(&mut self, volume: VolumeId, want: Want) -> Patch {
        let ticket = self.ticket();
        self.store.gather(ticket, volume, want);
        let StoreEvent::Gathered { patch, .. } = self.event(ticket) else { panic!("not a patch") };
        patch
    }

    pub fn merge(&mut self, volume: VolumeId, patch: Patch) {
        let ticket = self.ticket();
        self.store.merge(ticket, volume, patch);
        assert!(matches!(self.event(ticket), StoreEvent::Merged { .. }));
    }

    fn event(&mut self, wanted: Ticket) -> StoreEvent {
        self.wait_for("an event", |rig| {
            let at = rig.events.iter().position(|event| match event {
                StoreEvent::Read { ticket, .. }
                | StoreEvent::Gathered { ticket, .. }
                | StoreEvent::Merged { ticket, .. } => *ticket == wanted,
                StoreEvent::Damaged { .. } => false,
            });
            Some(rig.events.remove(at?))
        })
    }
}
