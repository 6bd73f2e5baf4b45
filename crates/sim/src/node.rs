//! A storage node: what `baton-node` does, less the sockets and threads.
//!
//! Only this module knows which store the shards have, and how their stores lie on its drives. For
//! now each shard has a drive to itself.

use std::cell::RefMut;
use std::collections::BTreeSet;

use baton_core::shard::{Memory, Shard};
use baton_core::store::{Flawed, Store, StoreEvent};
use baton_proto::{Blocks, NodeId, Output, Party, Payload, Record, ShardId, Time, VolumeId};
use baton_store::{Config, LogStore};

use crate::check::{Verdict, require};
use crate::clock::{Clock, NEVER};
use crate::dice::Dice;
use crate::disk::{Device, Image, SimDisk};
use crate::network::Input;
use crate::recorder::{Fact, Recorder};

/// No shard draws this ticket, so it ignores the answer.
const OUR_TICKET: u64 = u64::MAX;

pub type SimStore = Recorder<LogStore<SimDisk>>;

/// A copy of all of a node's drives.
#[derive(Clone)]
pub struct Images {
    drives: Vec<Image>,
    damaged: BTreeSet<u16>,
}

/// Its methods name a shard by its index.
pub struct Node {
    id: NodeId,
    memory: Memory,
    config: Config,
    drives: Vec<SimDisk>,
    /// Empty while the process is not running.
    shards: Vec<Shard<SimStore>>,
    /// The drives that may hold damage that nobody has found yet.
    damaged: BTreeSet<u16>,
    /// The volumes in which a store found damage while it was being examined.
    damage_unheard: Vec<(u16, VolumeId)>,
    /// A drive has lost writes at some time, so it is right if a shard says so.
    pub has_forgotten: bool,
    /// Some disk has gone back in time unnoticed, so it is right if a target here stops.
    pub may_halt: bool,
}

impl Node {
    pub fn new(id: NodeId, shards: usize, dice: &mut Dice, memory: Memory, config: Config) -> Self {
        Self {
            id,
            memory,
            config,
            drives: (0..shards).map(|_| SimDisk::new(dice.fork(), Image::default())).collect(),
            shards: Vec::new(),
            damaged: BTreeSet::new(),
            damage_unheard: Vec::new(),
            has_forgotten: false,
            may_halt: false,
        }
    }

    pub fn start(&mut self, now: Time, local: Time, dice: &mut Dice) -> Verdict {
        self.drives().for_each(|mut drive| drive.advance(now));
        for index in 0..self.drives.len() as u16 {
            let (id, store) = (self.shard_id(index), self.open(index, dice)?);
            // A replica that starts two changes behind counts a majority that need not meet the
            // true one.
            for volume in store.volumes() {
                let entries = store.unapplied(volume).into_iter();
                let changes = entries.filter(|it| matches!(it.record, Record::Members(_))).count();
                require!(OneTarget, changes < 2, "{id} is {changes} changes of members behind");
            }
            self.shards.push(Shard::with_memory(id, store, dice.entropy(), local, self.memory));
            self.check(index)?;
        }
        Ok(())
    }

    /// A drive that is too damaged to open is replaced with an empty one.
    fn open(&mut self, index: u16, dice: &mut Dice) -> Verdict<SimStore> {
        let drive = self.drives[usize::from(index)].clone();
        match LogStore::open(drive, self.config.clone(), dice.entropy()) {
            Ok(store) => Ok(Recorder::new(store)),
            Err(error) => {
                let id = self.shard_id(index);
                require!(FreshReads, self.damaged.remove(&index), "{id} can't open: {error}");
                self.drive(index).replace(Image::default());
                self.open(index, dice)
            }
        }
    }

    /// The process dies. Returns its shards, whose memory a caller may want to weigh.
    pub fn stop(&mut self, now: Time, loses_power: bool) -> Vec<Shard<SimStore>> {
        for mut drive in self.drives() {
            drive.advance(now);
            if loses_power { drive.lose_power() } else { drive.abandon() }
        }
        std::mem::take(&mut self.shards)
    }

    pub fn handle(&mut self, index: u16, local: Time, from: Party, input: Input) {
        match (self.shards.get_mut(usize::from(index)), input) {
            (Some(shard), Input::Message(message)) => shard.handle_message(local, from, message),
            (Some(shard), Input::Link(link)) => shard.handle_link(local, from, link),
            (None, _) => {}
        }
    }

    /// Returns what the shard asks of the network, and when it next needs a turn.
    pub fn turn(&mut self, index: u16, now: Time, clock: &Clock) -> Verdict<(Vec<Output>, Time)> {
        self.drive(index).advance(now);
        let Some(shard) = self.shards.get_mut(usize::from(index)) else {
            return Ok((Vec::new(), NEVER));
        };
        shard.turn(clock.read(now));
        let outputs = std::iter::from_fn(|| shard.poll_output()).collect();
        let timeout = clock.reaches(shard.poll_timeout());
        self.check(index)?;
        Ok((outputs, self.drive(index).next_completion().unwrap_or(NEVER).min(timeout)))
    }

    /// What the shard's store has flushed and applied since this was last asked.
    pub fn take_facts(&mut self, index: u16) -> Vec<Fact> {
        self.store_mut(index).map(Recorder::take_facts).unwrap_or_default()
    }

    /// The store that the shard would start with if power were lost now, unless a drive is damaged.
    pub fn after_power_loss(&self, index: u16) -> Option<impl Store + use<>> {
        (!self.is_damaged()).then(|| {
            let drive = SimDisk::new(Dice::new(0), self.drive(index).image());
            LogStore::open(drive, self.config.clone(), 0).expect("a sound drive opens")
        })
    }

    pub fn shard(&self, index: u16) -> Option<&Shard<SimStore>> {
        self.shards.get(usize::from(index))
    }

    fn store_mut(&mut self, index: u16) -> Option<&mut SimStore> {
        self.shards.get_mut(usize::from(index)).map(Shard::store_mut)
    }

    fn shard_id(&self, index: u16) -> ShardId {
        ShardId { node: self.id, index }
    }

    fn check(&self, index: u16) -> Verdict {
        let Some(shard) = self.shard(index) else { return Ok(()) };
        let (id, stats, store) = (self.shard_id(index), shard.stats(), shard.store().inner.stats());
        require!(NoPanic, stats.panics == 0, "the Raft library panicked on {id}");
        let is_fair = stats.halts == 0 || self.may_halt;
        require!(FreshReads, is_fair, "a target on {id} lacks an acknowledged entry");
        let is_fair = stats.quarantines == 0 || self.has_forgotten;
        require!(TrueRefusals, is_fair, "{id} has quarantined a sound disk");
        // Repair would hide a store that spoils its own data, until that was the last copy.
        let is_fair = store.damaged_blocks + store.damaged_pages == 0 || self.has_forgotten;
        require!(Agreement, is_fair, "{id} has found damage on a sound disk");
        Ok(())
    }

    // The drives.

    pub fn drives(&self) -> impl Iterator<Item = RefMut<'_, Device>> {
        self.drives.iter().map(SimDisk::device)
    }

    /// A drive that this shard uses.
    pub fn drive(&self, index: u16) -> RefMut<'_, Device> {
        self.drives[usize::from(index)].device()
    }

    /// The same drive, for a caller that is about to spoil some of it.
    pub fn damage(&mut self, index: u16) -> RefMut<'_, Device> {
        self.damaged.insert(index);
        self.has_forgotten = true;
        self.drive(index)
    }

    /// Whether a drive may hold damage that nobody has found yet.
    pub fn is_damaged(&self) -> bool {
        !self.damaged.is_empty()
    }

    pub fn images(&self) -> Images {
        let drives = self.drives().map(|drive| drive.image()).collect();
        Images { drives, damaged: self.damaged.clone() }
    }

    /// Gives a stopped node these contents for its drives, or else empty drives.
    pub fn replace_drives(&mut self, images: Option<&Images>) {
        for (index, mut drive) in self.drives().enumerate() {
            drive.replace(images.map(|it| it.drives[index].clone()).unwrap_or_default());
        }
        self.damaged = images.map(|it| it.damaged.clone()).unwrap_or_default();
        self.has_forgotten = true;
    }

    // Reading behind a shard's back.

    /// Whether these blocks' extent has a flaw, in a volume whose damage the shard was not told of.
    pub fn has_just_found_flaw(&self, index: u16, volume: VolumeId, blocks: Blocks) -> bool {
        let flaw = self.shard(index).and_then(|it| it.store().next_flaw(volume, blocks.extent()));
        self.damage_unheard.contains(&(index, volume))
            && flaw.is_some_and(|it| it.extent == blocks.extent())
    }

    /// Reads as the scrub would: the shard hears only of damage.
    pub fn scrub(&mut self, index: u16, volume: VolumeId, blocks: Blocks) {
        if let Some(store) = self.store_mut(index).filter(|store| store.state(volume).is_some()) {
            store.read(OUR_TICKET, volume, blocks);
        }
    }

    /// Reads the store, which leaves the shard unfit to go on.
    pub fn examine(
        &mut self,
        index: u16,
        (now, clock): (&mut Time, &Clock),
        volume: VolumeId,
        blocks: Blocks,
    ) -> Result<Payload, Flawed> {
        self.scrub(index, volume, blocks);
        let (store, drive) =
            (self.shards[usize::from(index)].store_mut(), &self.drives[usize::from(index)]);
        loop {
            let mut answer = None;
            while let Some(event) = store.poll_event(clock.read(*now)) {
                match event {
                    StoreEvent::Read { ticket: OUR_TICKET, result, .. } => answer = Some(result),
                    StoreEvent::Damaged { volume } => self.damage_unheard.push((index, volume)),
                    _ => {}
                }
            }
            if let Some(answer) = answer {
                return answer;
            }
            store.submit(clock.read(*now));
            let timeout = store.poll_timeout().map(|at| clock.reaches(at));
            let next = timeout.into_iter().chain(drive.device().next_completion()).min();
            *now = next.expect("a read ends").max(*now);
            drive.device().advance(*now);
        }
    }
}
