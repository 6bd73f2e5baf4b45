//! A storage node of one shard: what `baton-node` does, less the sockets and threads.

use baton_core::shard::{Memory, Shard};
use baton_core::store::{Flawed, Store, StoreEvent};
use baton_proto::{Blocks, Payload, ShardId, Time, VolumeId};
use baton_store::{Config, LogStore};

use crate::check::{Verdict, require};
use crate::clock::Clock;
use crate::dice::Dice;
use crate::disk::{Image, SimDisk};

/// No shard draws this ticket, so it ignores the answer.
const OUR_TICKET: u64 = u64::MAX;

pub struct Node {
    pub id: ShardId,
    pub disk: SimDisk,
    memory: Memory,
    pub shard: Option<Shard<LogStore<SimDisk>>>,
    /// The disk may hold damage that nobody has found yet.
    pub is_damaged: bool,
    /// The disk has lost writes at some time, so it is right if the shard says so.
    pub has_forgotten: bool,
}

impl Node {
    pub fn new(id: ShardId, dice: Dice, memory: Memory) -> Self {
        let disk = SimDisk::new(dice, Image::default());
        Self { id, disk, memory, shard: None, is_damaged: false, has_forgotten: false }
    }

    pub fn start(&mut self, local: Time, dice: &mut Dice) -> Verdict {
        let store = match LogStore::open(self.disk.clone(), Config::tiny(), dice.entropy()) {
            Ok(store) => store,
            Err(error) => {
                require!(FreshReads, self.is_damaged, "{} can't open its store: {error}", self.id);
                self.disk.device().replace(Image::default());
                self.is_damaged = false;
                return self.start(local, dice);
            }
        };
        let has_lost_writes = store.recovery().has_lost_writes();
        let shard = Shard::with_memory(self.id, store, dice.entropy(), local, self.memory);
        let shard = self.shard.insert(shard);
        if has_lost_writes {
            shard.quarantine();
        }
        self.check()
    }

    pub fn check(&self) -> Verdict {
        let Some(stats) = self.shard.as_ref().map(Shard::stats) else { return Ok(()) };
        let id = self.id;
        require!(NoPanic, stats.panics == 0, "the Raft library panicked on {id}");
        require!(FreshReads, stats.halts == 0, "a target on {id} lacks an acknowledged entry");
        let is_fair = stats.quarantines == 0 || self.has_forgotten;
        require!(TrueRefusals, is_fair, "{id} has quarantined a sound disk");
        Ok(())
    }

    pub fn store(&self) -> Option<&LogStore<SimDisk>> {
        self.shard.as_ref().map(Shard::store)
    }

    /// How much damage the store has come upon in this run.
    pub fn damage_found(&self) -> u64 {
        self.store().map_or(0, |store| store.stats().damaged_blocks + store.stats().damaged_pages)
    }

    /// Reads as the scrub would: the shard hears only of damage.
    pub fn scrub(&mut self, volume: VolumeId, blocks: Blocks) {
        if let Some(shard) = &mut self.shard {
            shard.store_mut().read(OUR_TICKET, volume, blocks);
        }
    }

    /// Reads the store behind the shard's back, which leaves the shard unfit to go on.
    pub fn examine(
        &mut self,
        now: &mut Time,
        clock: &Clock,
        volume: VolumeId,
        blocks: Blocks,
    ) -> Result<Payload, Flawed> {
        self.scrub(volume, blocks);
        let store = self.shard.as_mut().expect("a healed node runs").store_mut();
        loop {
            while let Some(event) = store.poll_event(clock.read(*now)) {
                if let StoreEvent::Read { ticket: OUR_TICKET, result, .. } = event {
                    return result;
                }
            }
            store.submit(clock.read(*now));
            let timeout = store.poll_timeout().map(|at| clock.reaches(at));
            let next = timeout.into_iter().chain(self.disk.device().next_completion()).min();
            *now = next.expect("a read ends").max(*now);
            self.disk.device().advance(*now);
        }
    }
}
