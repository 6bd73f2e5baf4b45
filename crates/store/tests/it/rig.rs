//! A store with a clock, and calls that wait for their events.

use std::time::{Duration, Instant};

use baton_core::store::{Flawed, Store, StoreEvent, Ticket, Vote};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::{Patch, Want};
use baton_proto::{Blocks, DiskId, Entry, Epoch, Generation, Grant, HostId, Index, NodeId, RackId};
use baton_proto::{Outcome, Payload, Record, SessionId, ShardId, Stamp, State, Time};
use baton_proto::{VolumeId, Writer};
use baton_store::drive::Queue;
use baton_store::{Config, DriveSpec, Pool, ShardStore};
use roaring::RoaringBitmap;

use crate::memory_disk::{Drive, MemoryDisk, MemoryQueue};

const GRANT: Grant = Grant { generation: Generation(1), host: HostId(1) };
const SESSION: SessionId = SessionId(1);
/// The entries that give a new volume its owner.
const PRELUDE: Index = 3;
const PATIENCE: Duration = Duration::from_secs(60);

pub type OpenError = Box<dyn std::error::Error>;

/// A node of one shard.
pub struct Rig<Q: Queue = MemoryQueue> {
    pub store: ShardStore<Q>,
    pub pool: Pool<Q::Device>,
    pub disks: Vec<Q::Device>,
    pub now: Time,
    pub events: Vec<StoreEvent>,
    config: Config,
    seed: u64,
    last_ticket: Ticket,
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
    let open = Record::Open { grant: GRANT, previous: None, session: SESSION };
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
        Self::open_with(disks, MemoryQueue::default(), config, 0x5eed)
    }

    /// Kills the process, does something to each drive, and opens the store again.
    pub fn restart(self, mut meanwhile: impl FnMut(&mut Drive)) -> Result<Self, OpenError> {
        drop(self.store);
        for disk in &self.disks {
            meanwhile(&mut disk.drive());
            // As opening a real drive does.
            disk.drive().flush();
        }
        Self::open_with(self.disks, MemoryQueue::default(), self.config, self.seed + 1)
    }

    pub fn lose_power(self) -> Self {
        self.restart(Drive::lose_power).unwrap()
    }
}

impl<Q: Queue> Rig<Q> {
    pub fn open_with(
        disks: Vec<Q::Device>,
        queue: Q,
        config: Config,
        seed: u64,
    ) -> Result<Self, OpenError> {
        let specs = disks.iter().cloned().enumerate().map(|(number, disk)| spec(number, disk));
        let pool = Pool::open(specs.collect(), 1, 1, config.clone(), seed)?;
        let store = ShardStore::open_all(&pool, [queue])?.remove(0);
        Ok(Self {
            store,
            pool,
            disks,
            now: Time(1),
            events: Vec::new(),
            config,
            seed,
            last_ticket: 0,
        })
    }

    pub fn turn(&mut self, elapsed: Duration) {
        self.now = self.now + elapsed;
        self.events.extend(std::iter::from_fn(|| self.store.poll_event(self.now)));
        self.store.submit(self.now);
    }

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

    pub fn read(&mut self, volume: VolumeId, blocks: Blocks) -> Result<Payload, Flawed> {
        let ticket = self.ticket();
        self.store.read(ticket, volume, blocks);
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
