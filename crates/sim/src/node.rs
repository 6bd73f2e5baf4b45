//! A storage node of one shard: what `baton-node` does, less the sockets and threads.

use baton_core::shard::{Memory, Shard};
use baton_core::store::{Flawed, Store, StoreEvent};
use baton_proto::{Blocks, Output, Party, Payload, Record, ShardId, Time, VolumeId};
use baton_store::{Config, LogStore};

use crate::check::{Verdict, require};
use crate::clock::{Clock, NEVER};
use crate::dice::Dice;
use crate::disk::{Image, SimDisk};
use crate::network::Input;

/// No shard draws this ticket, so it ignores the answer.
const OUR_TICKET: u64 = u64::MAX;

pub struct Node {
    pub id: ShardId,
    pub disk: SimDisk,
    memory: Memory,
    config: Config,
    pub shard: Option<Shard<LogStore<SimDisk>>>,
    /// The disk may hold damage that nobody has found yet.
    pub is_damaged: bool,
    /// The volumes in which the store found damage while it was being examined.
    damage_unheard: Vec<VolumeId>,
    /// The disk has lost writes at some time, so it is right if the shard says so.
    pub has_forgotten: bool,
    /// Some disk has gone back in time unnoticed, so it is right if a target here stops.
    pub may_halt: bool,
}

impl Node {
    pub fn new(id: ShardId, dice: Dice, memory: Memory, config: Config) -> Self {
        let disk = SimDisk::new(dice, Image::default());
        Self {
            id,
            disk,
            memory,
            config,
            shard: None,
            is_damaged: false,
            damage_unheard: Vec::new(),
            has_forgotten: false,
            may_halt: false,
        }
    }

    pub fn start(&mut self, local: Time, dice: &mut Dice) -> Verdict {
        let store = match LogStore::open(self.disk.clone(), self.config.clone(), dice.entropy()) {
            Ok(store) => store,
            Err(error) => {
                require!(FreshReads, self.is_damaged, "{} can't open its store: {error}", self.id);
                self.disk.device().replace(Image::default());
                self.is_damaged = false;
                return self.start(local, dice);
            }
        };
        // A replica that starts two changes behind counts a majority that need not meet the true
        // one.
        for volume in store.volumes() {
            let entries = store.unapplied(volume).into_iter();
            let changes =
                entries.filter(|entry| matches!(entry.record, Record::Members(_))).count();
            require!(OneTarget, changes < 2, "{} is {changes} changes of members behind", self.id);
        }
        self.shard = Some(Shard::with_memory(self.id, store, dice.entropy(), local, self.memory));
        self.check()
    }

    pub fn handle(&mut self, local: Time, from: Party, input: Input) {
        match (&mut self.shard, input) {
            (Some(shard), Input::Message(message)) => shard.handle_message(local, from, message),
            (Some(shard), Input::Link(link)) => shard.handle_link(local, from, link),
            (None, _) => {}
        }
    }

    /// Returns what the shard asks of the network, and when it next needs a turn.
    pub fn turn(&mut self, now: Time, clock: &Clock) -> Verdict<(Vec<Output>, Time)> {
        let Some(shard) = &mut self.shard else { return Ok((Vec::new(), NEVER)) };
        self.disk.device().advance(now);
        shard.turn(clock.read(now));
        let outputs = std::iter::from_fn(|| shard.poll_output()).collect();
        let timeout = clock.reaches(shard.poll_timeout());
        self.check()?;
        Ok((outputs, self.disk.device().next_completion().unwrap_or(NEVER).min(timeout)))
    }

    pub fn running(&mut self) -> &mut Shard<LogStore<SimDisk>> {
        self.shard.as_mut().expect("the node is running")
    }

    fn check(&self) -> Verdict {
        let Some(stats) = self.shard.as_ref().map(Shard::stats) else { return Ok(()) };
        let id = self.id;
        require!(NoPanic, stats.panics == 0, "the Raft library panicked on {id}");
        let is_fair = stats.halts == 0 || self.may_halt;
        require!(FreshReads, is_fair, "a target on {id} lacks an acknowledged entry");
        let is_fair = stats.quarantines == 0 || self.has_forgotten;
        require!(TrueRefusals, is_fair, "{id} has quarantined a sound disk");
        // Repair would hide a store that spoils its own data, until that was the last copy.
        let is_fair = self.damage_found() == 0 || self.has_forgotten;
        require!(Agreement, is_fair, "{id} has found damage on a sound disk");
        Ok(())
    }

    pub fn store(&self) -> Option<&LogStore<SimDisk>> {
        self.shard.as_ref().map(Shard::store)
    }

    /// The store that it would start with if it lost power now, unless its disk is damaged.
    pub fn after_power_loss(&self) -> Option<impl Store + use<>> {
        (!self.is_damaged).then(|| {
            let disk = SimDisk::new(Dice::new(0), self.disk.device().image());
            LogStore::open(disk, self.config.clone(), 0).expect("a sound disk opens")
        })
    }

    /// How much damage the store has come upon in this run.
    fn damage_found(&self) -> u64 {
        self.store().map_or(0, |store| store.stats().damaged_blocks + store.stats().damaged_pages)
    }

    /// Whether these blocks' extent has a flaw, in a volume whose damage the shard was not told of.
    pub fn has_just_found_flaw(&self, volume: VolumeId, blocks: Blocks) -> bool {
        let flaw = self.store().and_then(|store| store.next_flaw(volume, blocks.extent()));
        self.damage_unheard.contains(&volume) && flaw.is_some_and(|it| it.extent == blocks.extent())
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
            let mut answer = None;
            while let Some(event) = store.poll_event(clock.read(*now)) {
                match event {
                    StoreEvent::Read { ticket: OUR_TICKET, result, .. } => answer = Some(result),
                    StoreEvent::Damaged { volume } => self.damage_unheard.push(volume),
                    _ => {}
                }
            }
            if let Some(answer) = answer {
                return answer;
            }
            store.submit(clock.read(*now));
            let timeout = store.poll_timeout().map(|at| clock.reaches(at));
            let next = timeout.into_iter().chain(self.disk.device().next_completion()).min();
            *now = next.expect("a read ends").max(*now);
            self.disk.device().advance(*now);
        }
    }
}
