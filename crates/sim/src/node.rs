//! A storage node: what `baton-node` does, less the sockets and threads.
//!
//! Only this module knows which store the shards have, and how their stores lie on its drives.

use std::cell::RefMut;
use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::io;

use baton_core::shard::{Bookmark, Memory, Shard};
use baton_core::store::prelude::*;
use baton_core::store::{Incomplete, Store, StoreEvent};
use baton_core::transcript::Transcripts;
use baton_proto::admin::HeldReplica;
use baton_proto::health::TcpSample;
use baton_proto::planted::Tripwire;
use baton_proto::{
    Blocks, NodeId, Output, Party, Payload, Position, Record, ShardId, SnapshotId, Time, Version,
    VolumeId,
};
use baton_store::{
    Config, DriveSpec, DriveState, Pool, PoolError, PoolStatus, Replayed, Roster, ShardStore,
};

use crate::check::{Verdict, require};
use crate::clock::{Clock, NEVER};
use crate::dice::Dice;
use crate::disk::{Device, Image, Model, SimDisk, SimQueue};
use crate::network::Input;
use crate::recorder::{Fact, Recorder};
use crate::work::Work;

/// No shard draws this ticket, so it ignores the answer.
const OUR_TICKET: u64 = u64::MAX;

pub type SimStore = Recorder<ShardStore<SimQueue>>;

/// A drive's number in its node. A node's first drives count from 0.
pub type Bay = usize;

/// A copy of all of a node's drives.
#[derive(Clone)]
pub struct Images {
    drives: BTreeMap<Bay, Image>,
    roster: Roster,
    damaged: BTreeSet<Bay>,
}

impl Images {
    pub fn bays(&self) -> impl Iterator<Item = Bay> {
        self.drives.keys().copied()
    }
}

/// The answer to the request for a write-off that a start may make.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Approval {
    Refused,
    /// If it lists what it did at its last try.
    AsListed,
    Given,
}

/// A machine that has power and no drives: the bookmarks in its memory.
#[derive(Default)]
pub struct Machine(Vec<Option<Bookmark>>);

/// What each of a node's shards is told as it starts.
#[derive(Clone, Default)]
pub struct Settings {
    pub demote_after: Option<std::time::Duration>,
    pub trusts_flushes: bool,
    /// The node that the roster shuts out.
    pub expelled: Option<NodeId>,
    pub drained: Vec<NodeId>,
}

/// Its methods name a shard by its index.
pub struct Node {
    id: NodeId,
    memory: Memory,
    settings: Settings,
    config: Config,
    shard_count: u16,
    /// For new drives.
    dice: Dice,
    model: Model,
    drives: BTreeMap<Bay, SimDisk>,
    /// It is in the node's data folder, which goes with a change of all its drives.
    roster: Roster,
    /// The drives that have been written off, as the operator remembers them.
    written_off: BTreeSet<Bay>,
    /// The roster may not know of those. That ends at a start which finds none.
    has_lost_roster: bool,
    /// The roster and each shard's count of checkpoints, as this run's latest write-off found them.
    before_write_off: Option<(Roster, Vec<u64>)>,
    /// What it has listed in its request, while it stays down for a write-off.
    held: Option<Vec<HeldReplica>>,
    /// What it tells replicas in doubt meanwhile.
    transcripts: Transcripts,
    next_bay: Bay,
    /// How far each shard had flushed when the process last stopped, and what its runs have done.
    flushed: Vec<Position>,
    work: Work,
    /// Each shard's, for as long as the machine has power.
    bookmarks: Vec<Option<Bookmark>>,
    /// It has lost power since the cluster was last calm, so it is right if a replica here is in doubt.
    pub has_rebooted: bool,
    /// These two are empty while the process is not running.
    pool: Option<Pool<SimDisk>>,
    shards: Vec<Shard<SimStore>>,
    /// The drives that may hold damage that nobody has found yet.
    damaged: BTreeSet<Bay>,
    /// The volumes in which a store found damage while it was being examined.
    damage_unheard: Vec<(u16, VolumeId)>,
    /// A drive has lost writes at some time, so it is right if a shard says so.
    pub has_forgotten: bool,
    /// Some disk has gone back in time unnoticed, so it is right if a target here stops.
    pub may_halt: bool,
}

/// The drives that a node begins with.
#[derive(Clone, Copy, Debug)]
pub struct Drives {
    pub count: usize,
    pub are_thick: bool,
}

impl Drives {
    pub const ONE: Self = Self { count: 1, are_thick: false };
}

impl Node {
    pub fn new(
        id: NodeId,
        (shards, drives): (usize, Drives),
        dice: &mut Dice,
        memory: Memory,
        config: Config,
    ) -> Self {
        // A pool on less would take smaller slabs than it is configured to.
        let model = Model { capacity_bytes: 2048 * config.slab_bytes, is_thick: drives.are_thick };
        let mut dice = dice.fork();
        let blank = |bay| (bay, SimDisk::new(dice.fork(), model, Image::default()));
        Self {
            id,
            memory,
            // A start also asks whether the next shard's roots may be hidden.
            config: Config { shards_max: shards as u16 + 1, ..config },
            shard_count: shards as u16,
            drives: (0..drives.count).map(blank).collect(),
            dice,
            model,
            roster: Roster::default(),
            written_off: BTreeSet::new(),
            has_lost_roster: false,
            before_write_off: None,
            held: None,
            transcripts: Transcripts::default(),
            next_bay: drives.count,
            flushed: Vec::new(),
            work: Work::default(),
            bookmarks: vec![None; shards],
            has_rebooted: false,
            settings: Settings::default(),
            pool: None,
            shards: Vec::new(),
            damaged: BTreeSet::new(),
            damage_unheard: Vec::new(),
            has_forgotten: false,
            may_halt: false,
        }
    }

    /// Returns the shards that have lost some of what they had flushed, or `None` if the node stays
    /// down: its drives are unplugged, or it wants a write-off.
    pub fn start(
        &mut self,
        (now, local): (Time, Time),
        approval: Approval,
        dice: &mut Dice,
    ) -> Verdict<Option<Vec<u16>>> {
        let mut gone_back = Vec::new();
        self.drives().for_each(|mut drive| drive.advance(now));
        let Some(stores) = self.open(approval, dice)? else { return Ok(None) };
        for (store, index) in stores.into_iter().map(Recorder::new).zip(0..) {
            let id = self.shard_id(index);
            if self.flushed.get(usize::from(index)).is_some_and(|it| store.flushed() < *it) {
                require!(Durable, self.has_forgotten, "{id} has lost what it had flushed");
                gone_back.push(index);
            }
            self.work.lost_drives += store.inner.recovery().lost_drives;
            // A replica that starts two changes behind counts a majority that need not meet the
            // true one.
            for volume in store.volumes() {
                let entries = store.unapplied(volume).into_iter();
                let changes = entries.filter(|it| matches!(it.record, Record::Members(_))).count();
                require!(OneTarget, changes < 2, "{id} is {changes} changes of members behind");
            }
            let (bookmark, seed) = (self.bookmarks[usize::from(index)], dice.entropy());
            self.shards.push(Shard::resume(id, store, bookmark, seed, local, self.memory));
            self.check(index)?;
        }
        self.configure(|_| {});
        Ok(Some(gone_back))
    }

    pub fn configure(&mut self, change: impl FnOnce(&mut Settings)) {
        change(&mut self.settings);
        for shard in &mut self.shards {
            shard.set_demote_after(self.settings.demote_after);
            shard.set_trusts_flushes(self.settings.trusts_flushes);
            shard.set_expelled_nodes(self.settings.expelled.into_iter().collect());
            shard.set_drained_nodes(self.settings.drained.iter().copied().collect());
        }
    }

    fn open(
        &mut self,
        approval: Approval,
        dice: &mut Dice,
    ) -> Verdict<Option<Vec<ShardStore<SimQueue>>>> {
        let (listed, mut held, mut transcripts) = (self.held.take(), None, Transcripts::default());
        self.transcripts = Transcripts::default();
        let has_all_drives = self.roster != Roster::default()
            && self.drives().all(|it| !it.is_unplugged() && !it.is_dead());
        let mut open = || -> Result<_, Box<dyn Error>> {
            let pool = self.open_pool(&self.drives, dice.entropy())?;
            let replay = |index| Replayed::new(&pool, index);
            let shards: Vec<_> = (0..self.shard_count).map(replay).collect::<io::Result<_>>()?;
            let mut roster = self.roster.clone();
            roster.expect(shards.iter().flat_map(Replayed::known_drives));
            let writes_off = Replayed::is_any_drive_missed(&shards, &roster, &pool)
                || shards.iter().any(|shard| shard.lacks().is_some());
            if writes_off && approval != Approval::Given {
                held = Replayed::held(&shards, has_all_drives);
                if approval == Approval::Refused || held != listed {
                    transcripts = Replayed::transcripts(&shards, has_all_drives);
                    return Ok(None);
                }
            }
            if writes_off && self.roster == Roster::default() {
                roster.close();
            }
            let shards = shards.into_iter().zip((0..).map(SimQueue::new)).collect();
            Ok(Some((Replayed::open_all(shards)?, pool, roster, writes_off)))
        };
        match open() {
            Ok(Some((stores, pool, roster, writes_off))) => {
                (self.pool, self.roster) = (Some(pool), roster);
                self.save_roster();
                self.note_write_offs(writes_off.into());
                self.has_lost_roster &= !self.written_off.is_empty();
                Ok(Some(stores))
            }
            Ok(None) => {
                (self.held, self.transcripts) = (held, transcripts);
                Ok(None)
            }
            Err(_) if self.drives().any(|drive| drive.is_unplugged()) => Ok(None),
            // With no roster, only the operator can tell which of two pools is out of date.
            Err(error)
                if matches!(error.downcast_ref(), Some(PoolError::OtherPool(_)))
                    && (self.has_lost_roster || self.roster == Roster::default())
                    && let Some(bay) = self.written_off.pop_first() =>
            {
                self.replace_drive(bay, None);
                self.open(approval, dice)
            }
            // With both labels destroyed, only the operator can tell whose drive it is, as the error asks.
            Err(error)
                if let Some(PoolError::Foreign(name) | PoolError::MayHoldPool(name)) =
                    error.downcast_ref()
                    && let Some(bay) = name.parse().ok().filter(|bay| self.damaged.remove(bay)) =>
            {
                self.drive(bay).into_iter().for_each(|mut it| it.replace(Image::default()));
                self.open(approval, dice)
            }
            // The same, if a sector beside them can't be read, on each drive that has not died.
            Err(error)
                if matches!(error.downcast_ref(), Some(PoolError::NoDrive))
                    && self.drives().all(|it| it.is_dead() || it.are_both_labels_spoiled())
                    && self.drives.keys().all(|bay| self.damaged.contains(bay)) =>
            {
                self.damaged.clear();
                self.drives().for_each(|mut it| it.replace(Image::default()));
                self.open(approval, dice)
            }
            Err(error) => {
                require!(FreshReads, false, "{} can't open: {error}", self.id);
                Ok(None)
            }
        }
    }

    fn open_pool(
        &self,
        drives: &BTreeMap<Bay, SimDisk>,
        seed: u64,
    ) -> Result<Pool<SimDisk>, PoolError> {
        self.open_pool_with(&self.roster, drives, seed)
    }

    fn open_pool_with(
        &self,
        roster: &Roster,
        drives: &BTreeMap<Bay, SimDisk>,
        seed: u64,
    ) -> Result<Pool<SimDisk>, PoolError> {
        let mut drives = drives.clone();
        loop {
            let specs = drives.iter().map(|(bay, disk)| spec(*bay, disk)).collect();
            let config = self.config.clone();
            match Pool::open(specs, roster, self.id.0, self.shard_count, config, seed) {
                Err(PoolError::Former(name)) => drives.retain(|bay, _| bay.to_string() != name),
                opened => return opened,
            }
        }
    }

    /// The process dies. Returns its shards, whose memory a caller may want to weigh.
    pub fn stop(&mut self, now: Time, loses_power: bool) -> Vec<Shard<SimStore>> {
        if self.pool.is_some() {
            self.flushed = self.shards.iter().map(|shard| shard.store().flushed()).collect();
            self.work = self.work();
            self.work.torn_write_backs += u64::from(loses_power && self.is_writing_back());
        }
        for mut drive in self.drives() {
            drive.advance(now);
            if loses_power { drive.lose_power() } else { drive.abandon() }
        }
        (self.pool, self.before_write_off) = (None, None);
        if loses_power {
            self.transcripts = Transcripts::default();
            self.bookmarks.fill(None);
        }
        // A process that is killed at once leaves no bookmark either.
        self.has_rebooted |= self.bookmarks.contains(&None);
        std::mem::take(&mut self.shards)
    }

    pub fn handle(&mut self, index: u16, local: Time, from: Party, input: Input) {
        match (self.shards.get_mut(usize::from(index)), input) {
            (Some(shard), Input::Message(message)) => shard.handle_message(local, from, message),
            (Some(shard), Input::Link(link)) => shard.handle_link(local, from, link),
            (None, _) => {}
        }
    }

    pub fn note_turn(&mut self, index: u16, took: std::time::Duration, running: f32) {
        if let Some(shard) = self.shards.get_mut(usize::from(index)) {
            shard.note_turn(took, running);
        }
    }

    pub fn handle_tcp_sample(&mut self, index: u16, peer: ShardId, sample: TcpSample) {
        if let Some(shard) = self.shards.get_mut(usize::from(index)) {
            shard.handle_tcp_sample(peer, sample);
        }
    }

    /// Returns what the shard asks of the network, and when it next needs a turn.
    pub fn turn(&mut self, index: u16, now: Time, clock: &Clock) -> Verdict<(Vec<Output>, Time)> {
        self.drives().for_each(|mut drive| drive.advance(now));
        let Some(shard) = self.shards.get_mut(usize::from(index)) else {
            return Ok((Vec::new(), NEVER));
        };
        shard.store().inner.queue().advance(now);
        shard.turn(clock.read(now));
        let kept = &mut self.bookmarks[usize::from(index)];
        *kept = shard.bookmark().or(*kept);
        let outputs = std::iter::from_fn(|| shard.poll_output()).collect();
        let timeout = clock.reaches(shard.poll_timeout());
        let completion = shard.store().inner.queue().next_completion();
        self.check(index)?;
        Ok((outputs, completion.unwrap_or(NEVER).min(timeout)))
    }

    /// What the shard's store has flushed and applied since this was last asked.
    pub fn take_facts(&mut self, index: u16) -> Vec<Fact> {
        self.store_mut(index).map(Recorder::take_facts).unwrap_or_default()
    }

    /// The store that the shard would start with if power were lost now, unless a drive is damaged.
    pub fn after_power_loss(&self, index: u16) -> Option<impl Store + use<>> {
        (!self.is_damaged()).then(|| {
            let copy =
                |disk: &SimDisk| SimDisk::new(Dice::new(0), self.model, disk.device().image());
            let mut copies: BTreeMap<_, _> =
                self.drives.iter().map(|(bay, disk)| (*bay, copy(disk))).collect();
            // As at a start, the operator takes out what a lost roster knew to be out of date.
            if self.has_lost_roster
                && matches!(self.open_pool(&copies, 0), Err(PoolError::OtherPool(_)))
            {
                copies.retain(|bay, _| !self.written_off.contains(bay));
            }
            let replay = |pool: Pool<_>| Replayed::new(&pool, index).expect("a sound log replays");
            let mut replayed = replay(self.open_pool(&copies, 0).expect("sound drives open"));
            // A log rests on a drive that has just been written off until it has a checkpoint
            // elsewhere, and a start would ask before it gave that up. So that drive counts till then.
            if replayed.lacks().is_some()
                && let Some((roster, checkpoints)) = &self.before_write_off
                && let Some(shard) = self.shard(index)
                && shard.store().inner.stats().checkpoints < checkpoints[usize::from(index)] + 2
            {
                let kept = |(bay, disk): (&Bay, &SimDisk)| (*bay, copy(disk));
                let copies = self.drives.iter().map(kept).collect();
                replayed =
                    replay(self.open_pool_with(roster, &copies, 0).expect("sound drives open"));
            }
            Replayed::open_all(vec![(replayed, SimQueue::new(index))]).expect("it opens").remove(0)
        })
    }

    /// What its stores have done, in all their runs.
    pub fn work(&self) -> Work {
        self.shards.iter().fold(self.work, |sum, shard| {
            let baton_core::shard::Stats { demotions, reinstatements, .. } = *shard.stats();
            sum + Work { demotions, reinstatements, ..shard.store().inner.stats().into() }
        })
    }

    pub fn bookmark(&self, index: u16) -> Option<Bookmark> {
        self.bookmarks[usize::from(index)]
    }

    /// A stopped node's drives go to another machine, and `other` becomes the one that they leave.
    pub fn swap_machine(&mut self, other: &mut Machine) {
        other.0.resize(self.bookmarks.len(), None);
        std::mem::swap(&mut self.bookmarks, &mut other.0);
        self.has_rebooted = true;
    }

    pub fn shard(&self, index: u16) -> Option<&Shard<SimStore>> {
        self.shards.get(usize::from(index))
    }

    pub fn store_mut(&mut self, index: u16) -> Option<&mut SimStore> {
        self.shards.get_mut(usize::from(index)).map(Shard::store_mut)
    }

    fn shard_id(&self, index: u16) -> ShardId {
        ShardId { node: self.id, index }
    }

    fn check(&self, index: u16) -> Verdict {
        let Some(shard) = self.shard(index) else { return Ok(()) };
        let (id, stats, store) = (self.shard_id(index), shard.stats(), shard.store().inner.stats());
        require!(NoPanic, stats.panics <= Tripwire::trips(), "a replica panicked on {id}");
        let is_fair = stats.halts == 0 || self.may_halt;
        require!(FreshReads, is_fair, "a target on {id} lacks an acknowledged entry");
        let is_fair = stats.quarantines == 0 || self.has_forgotten;
        require!(TrueRefusals, is_fair, "{id} has quarantined a sound disk");
        // Repair would hide a store that spoils its own data, until that was the last copy.
        let is_fair = store.damaged_blocks + store.damaged_pages == 0 || self.has_forgotten;
        require!(Agreement, is_fair, "{id} has found damage on a sound disk");
        Ok(())
    }

    /// Checks its stores' account of room against a count from scratch.
    pub fn recount(&self) -> Verdict {
        let count = ShardStore::recount(self.shards.iter().map(|shard| &shard.store().inner));
        require!(GuestsRoom, count.is_ok(), "on {}: {count:?}", self.id);
        Ok(())
    }

    // The drives.

    pub fn drives(&self) -> impl Iterator<Item = RefMut<'_, Device>> {
        self.drives.values().map(SimDisk::device)
    }

    pub fn bays(&self) -> Vec<Bay> {
        self.drives.keys().copied().collect()
    }

    pub fn drive(&self, bay: Bay) -> Option<RefMut<'_, Device>> {
        self.drives.get(&bay).map(SimDisk::device)
    }

    /// The drive that this shard prefers.
    pub fn bay_of(&self, index: u16) -> Bay {
        self.bays()[usize::from(index) % self.drives.len()]
    }

    /// A drive, for a caller that is about to spoil some of it.
    pub fn damage(&mut self, bay: Bay) -> RefMut<'_, Device> {
        self.damaged.insert(bay);
        self.has_forgotten = true;
        self.drives[&bay].device()
    }

    /// Whether a drive may hold damage that nobody has found yet.
    pub fn is_damaged(&self) -> bool {
        !self.damaged.is_empty()
    }

    pub fn images(&self) -> Images {
        let drives = self.drives.iter().map(|(bay, disk)| (*bay, disk.device().image())).collect();
        Images { drives, roster: self.roster.clone(), damaged: self.damaged.clone() }
    }

    /// Gives a stopped node these contents for its drives, or else empty drives.
    pub fn replace_drives(&mut self, images: Option<&Images>) {
        if let Some(images) = images {
            self.drives.retain(|bay, _| images.drives.contains_key(bay));
            for &bay in images.drives.keys() {
                let blank = SimDisk::new(self.dice.fork(), self.model, Image::default());
                self.drives.entry(bay).or_insert(blank);
            }
        }
        for (bay, disk) in &self.drives {
            disk.device().replace(images.map(|it| it.drives[bay].clone()).unwrap_or_default());
        }
        self.roster = images.map(|it| it.roster.clone()).unwrap_or_default();
        self.written_off.clear();
        self.damaged = images.map(|it| it.damaged.clone()).unwrap_or_default();
        self.has_forgotten = true;
    }

    /// A stopped node loses its data folder, and none of its drives.
    pub fn lose_roster(&mut self) {
        self.has_lost_roster = true;
        self.roster = Roster::default();
    }

    /// Gives a stopped node these contents for one drive, or else an empty one.
    pub fn replace_drive(&mut self, bay: Bay, images: Option<&Images>) {
        self.drives[&bay]
            .device()
            .replace(images.map(|it| it.drives[&bay].clone()).unwrap_or_default());
        self.has_forgotten = true;
        // Its very latest writes have no mark yet, so only their checksums show that they are gone.
        match images {
            Some(_) => self.damaged.insert(bay),
            None => self.damaged.remove(&bay),
        };
    }

    pub fn is_writing_back(&self) -> bool {
        self.drives().any(|drive| drive.is_writing_back())
    }

    // What an operator does with the drives of a running node. The pool may refuse.

    pub fn finalise(&mut self) {
        let pool = self.pool.as_ref().expect("it runs");
        self.config.version_if_new = Version::NEWEST;
        pool.raise_version(Version::NEWEST);
        for id in pool.drive_ids() {
            pool.relabel(id, Version::NEWEST).expect("its drives work");
        }
    }

    pub fn status(&self) -> Option<PoolStatus> {
        self.pool.as_ref().map(Pool::status)
    }

    pub fn drive_status(&self, bay: Bay) -> Option<baton_store::DriveStatus> {
        self.status()?.drives.into_iter().find(|drive| drive.name == bay.to_string())
    }

    pub fn drive_state(&self, bay: Bay) -> Option<DriveState> {
        self.drive_status(bay).map(|drive| drive.state)
    }

    pub fn has_failing_drive(&self) -> bool {
        let drives = self.status().into_iter().flat_map(|status| status.drives);
        drives.filter(|drive| drive.state != DriveState::Failed).any(|drive| drive.is_suspect)
    }

    pub fn held(&self) -> Option<&[HeldReplica]> {
        self.held.as_deref()
    }

    pub fn transcripts(&self) -> &Transcripts {
        &self.transcripts
    }

    pub fn wants_write_off(&self) -> bool {
        self.pool.as_ref().is_some_and(|pool| pool.wanted_write_off().is_some())
    }

    pub fn write_off(&mut self) {
        let pool = self.pool.as_ref().expect("it runs");
        let checkpoints = self.shards.iter().map(|it| it.store().inner.stats().checkpoints);
        self.before_write_off = Some((self.roster.clone(), checkpoints.collect()));
        pool.write_off(pool.wanted_write_off().expect("it wants one").id);
        self.save_roster();
        self.note_write_offs(1);
    }

    fn save_roster(&mut self) {
        self.roster.follow(self.pool.as_ref().expect("it runs").drive_ids());
    }

    fn note_write_offs(&mut self, count: u64) {
        self.work.write_offs += count;
        self.has_forgotten |= count > 0;
        let is_out = |bay: &Bay| self.drive_state(*bay).is_none_or(|it| it == DriveState::Failed);
        let out = self.bays().into_iter().filter(is_out);
        self.written_off = out.filter(|bay| count > 0 || self.written_off.contains(bay)).collect();
    }

    pub fn add_drive(&mut self) -> Option<Bay> {
        let (bay, disk) =
            (self.next_bay, SimDisk::new(self.dice.fork(), self.model, Image::default()));
        self.pool.as_ref()?.add(spec(bay, &disk)).expect("a blank drive is welcome");
        self.drives.insert(bay, disk);
        self.next_bay += 1;
        self.save_roster();
        Some(bay)
    }

    pub fn set_draining(&mut self, bay: Bay, is_draining: bool) -> bool {
        self.pool
            .as_ref()
            .is_some_and(|pool| pool.set_draining(&bay.to_string(), is_draining).is_ok())
    }

    /// It is pulled out at once, so whatever still needs it fails.
    pub fn remove_drive(&mut self, bay: Bay) -> bool {
        let is_removed =
            self.pool.as_ref().is_some_and(|pool| pool.remove(&bay.to_string()).is_ok());
        if is_removed {
            self.drives.remove(&bay).into_iter().for_each(|disk| disk.device().die());
            self.work.removed_drives += 1;
            self.save_roster();
        }
        is_removed
    }

    // Reading behind a shard's back.

    /// Whether these blocks' extent has a missing block, in a volume whose damage the shard was not
    /// told of.
    pub fn has_just_found_missing_block(
        &self,
        index: u16,
        volume: VolumeId,
        blocks: Blocks,
    ) -> bool {
        let missing_block =
            self.shard(index).and_then(|it| it.store().next_missing_block(volume, blocks.extent()));
        self.damage_unheard.contains(&(index, volume))
            && missing_block.is_some_and(|it| it.extent == blocks.extent())
    }

    /// Whether [`examine`](Self::examine) has left a missing block that its shard was not told of.
    pub fn has_unheard_missing_block(&self) -> bool {
        self.damage_unheard.iter().any(|&(index, volume)| {
            let store = self.shard(index).map(|it| it.store());
            store.is_some_and(|it| it.state(volume).is_some() && it.incomplete_extents(volume) > 0)
        })
    }

    pub fn trim(&mut self, index: u16, volume: VolumeId, blocks: Blocks, version: u64) {
        self.store_mut(index).into_iter().for_each(|store| store.trim(volume, blocks, version));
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
        snapshot: Option<SnapshotId>,
        blocks: Blocks,
    ) -> Result<Payload, Incomplete> {
        let store = self.shards[usize::from(index)].store_mut();
        match snapshot {
            Some(snapshot) => store.read_snapshot(OUR_TICKET, volume, snapshot, blocks),
            None => store.read(OUR_TICKET, volume, blocks),
        }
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
            let next = timeout.into_iter().chain(store.inner.queue().next_completion()).min();
            *now = next.expect("a read ends").max(*now);
            self.drives.values().for_each(|disk| disk.device().advance(*now));
            store.inner.queue().advance(*now);
        }
    }
}

fn spec(bay: Bay, disk: &SimDisk) -> DriveSpec<SimDisk> {
    DriveSpec { name: bay.to_string(), device: disk.clone(), capacity_bytes: None }
}
