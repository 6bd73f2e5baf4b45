//! The node's accounts: which drives it has, what its shards need, and who may have what.
//!
//! ```text
//!  0 ──────── data ──────── copies stop ── Low ── Scarce ── Exhausted ── capacity
//!                               88%        92%     94%          └ the logs' floors ┘
//! ```
//!
//! Data counts a whole unit for each block that is still in a log and has no home yet, or a cell if it is
//! loose, so that write-back never meets a full drive. The logs share whatever the data leaves.
//!
//! Only a commit frees space, and a commit needs a whole slab. So the last free slabs are rationed:
//!
//! | Who takes one | What it must leave free |
//! | --- | --- |
//! | A direct write, the cold log, a spare | All below, and what the logs lack of their floors |
//! | A write, as it is accepted | All below, and the homes that are owed |
//! | A home, or a page | Two emergency checkpoints for each shard |
//! | Records that have no data | One emergency checkpoint for each shard |
//! | An [emergency checkpoint](crate::checkpoint), or a write that has been accepted | Nothing |
//!
//! An emergency checkpoint frees every segment that holds no data, those of the last emergency
//! checkpoint among them. So the free slabs and such segments always come to two emergency checkpoints
//! for each shard, and each can make them for ever.
//!
//! Another program may take a thin device's room at any time, and no emergency checkpoint can skip
//! data. So a log takes data only against the *stock*: the slabs that have been backed already. Those
//! too must leave the emergency checkpoints theirs.
//!
//! A device may back slabs far more slowly than it takes writes. So whatever can be done without takes
//! only from a stock that is well filled, and a log whose stock runs low goes round the slabs that it has.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::Time;
use baton_proto::peer::Space;
use baton_proto::room::{HEADROOM_PERCENT, reservable};
use parking_lot::Mutex;

use super::allocator::{Allocator, Half};
use super::label::DriveLabel;
use super::round_robin::RoundRobin;
use crate::DriveCounts;
use crate::bits::Bits;
use crate::drive::{Device, Operation};
use crate::layout::{DriveId, DriveNumber, EXTENT_UNITS, Geometry, Slab, UNIT_BYTES, Unit};

/// The slabs that are kept for any shard's log, however full the node.
pub const LOG_FLOOR_SLABS: u64 = 8;
/// What the shortest emergency checkpoint takes: a slab for its checkpoint, and the next, which that
/// names.
pub const EMERGENCY_SLABS_MIN: u64 = 2;
/// What must be spare for a write or a patch to be accepted. The longest patch spans that many.
pub const ADMISSION_SLABS: u64 = 3;
/// Space is `Scarce` and `Low` with this share of the capacity left, or this many slabs more than
/// the logs' floors. What lies beyond `Scarce` is for writes that a majority can't do without.
const SCARCE: (u64, u64) = (6, 12);
const LOW: (u64, u64) = (8, 16);
/// What a full node lends to nobody, so that it goes on taking overwrites.
const UNLENT: (u64, u64) = (3, 4);
/// Free slabs kept for homes on thin devices. A stock runs a few over, and a node that has nothing
/// else left must still be `Scarce`.
const STOCK_SLABS: u64 = 8;
/// The least that is kept so for each log, beyond two emergency checkpoints and what it has been
/// promised.
const LOG_STOCK_SLABS: u64 = 2;
const MEASURE_INTERVAL: Duration = Duration::from_millis(20);
/// A thin device gets back the stock that has not been needed for this long.
const DISCARD_AFTER: Duration = Duration::from_secs(5);
/// Compaction gives up on slabs that no unit has left for this long. Even an idle shard looks sooner.
const COMPACTION_PERIOD: Duration = Duration::from_secs(2);
/// A thick device is sent a discard of at most this many bytes, this often.
const TRIM_PACE: (u64, Duration) = (64 << 20, Duration::from_millis(100));
/// A drive is failing once this many allocations in a row have, other than for want of room,
const FAILED_ALLOCATIONS: u32 = 10;
/// and until one succeeds, or none has been tried for this long.
const FAILED_ALLOCATION_MEMORY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DriveState {
    Active,
    /// Its contents are moving to the other drives.
    Draining,
    /// It holds nothing, and can be removed.
    Drained,
    /// It has been written off, or could not be opened.
    Failed,
}

pub struct Drive<D> {
    pub name: String,
    /// `None` once it has failed, so that it can be unmounted.
    pub device: Option<D>,
    pub label: DriveLabel,
    /// Held while the label is written.
    pub labelling: Arc<Mutex<()>>,
    pub has_failed: bool,
    /// It has failed operations, and made nothing durable since, so new data goes elsewhere.
    pub is_suspect: bool,
    /// It has lapsed, and has not worked again for long. It is used, but still reported as failing.
    pub is_on_probation: bool,
    /// It has been suspect for so long that the node would rather do without it.
    is_lapsed: bool,
    pub counts: DriveCounts,
    pub allocator: Allocator,
    /// The ledger's revision when it joined.
    joined: u64,
    stock: [Stock; 2],
    /// Which move of a log last took one off it, and how many slabs that log had gone through there.
    log_left: u64,
    log_stay_slabs: u64,
    trimmed_at: Time,
    is_paused: bool,
    /// How many in a row, and when the last was.
    failed_allocations: (u32, Time),
}

/// One half's free slabs beyond those wanted: the fewest in this period, and in the last.
#[derive(Clone, Copy, Default)]
struct Stock {
    least_surplus: u64,
    to_discard: u64,
}

/// What a shard needs beyond what it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demand {
    /// For the blocks in its log that have no homes or cells yet.
    pub owed_units: u64,
    /// What its copies have yet to take. Guests may still take it first.
    pub reserved_bytes: u64,
    /// What its index's rows [count as](super::RowPrice).
    pub row_units: u64,
    pub log_floor_slabs: u64,
    /// What an emergency checkpoint would take, at most.
    pub emergency_slabs: u64,
    /// What its log must yet take for the data that it has accepted.
    pub promised_slabs: u64,
    /// The stock that its log needs to go on with while write-back frees slabs for it.
    pub cushion_slabs: u64,
    /// Its segments that write-back has failed to empty.
    pub stuck_slabs: u64,
    /// Those of its slabs that are the cold log's. They count as free space, but it takes commits to
    /// empty them. So up to a floor's worth of slabs that are truly free is kept for those.
    pub cold_slabs: u64,
    /// Its log leaves its slabs to the cold log, and so goes on in fresh ones.
    pub is_adopting: bool,
    /// Some drive lacks its latest root, so it may need the copy on a drive that is otherwise empty.
    pub is_root_stale: bool,
    /// The drives that it can't use, whatever they do for other shards, by their numbers.
    pub unusable_drives: Bits,
}

struct Account {
    demand: Demand,
    log_slabs: BTreeMap<DriveNumber, u64>,
    /// Where its log is to go on. A new log begins on the drive whose place in the pool is the shard's.
    log_drive: Option<DriveId>,
    /// What it has yet to take for an emergency checkpoint that has been granted.
    granted_slabs: u64,
    /// The latest revision whose drives its index knows of.
    revision: u64,
}

/// What a slab is wanted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// Something that can be done without.
    Spare(Half),
    /// Frames that have no data, and that an emergency checkpoint could skip.
    Records,
    /// Frames up to the last that has data.
    Data,
    /// An emergency checkpoint that has been granted.
    Emergency,
    /// A frame that can't be written where it is.
    Detour,
}

/// What a shard is told in return.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook {
    /// Rises whenever the set of drives, or the state of one, changes.
    pub revision: u64,
    pub space: Space,
    pub shards: u64,
    pub capacity_units: u64,
    /// With the room that large indexes need for their checkpoints.
    pub charged_units: u64,
    pub headroom_units: u64,
    /// What may be taken for a while, without the node refusing any write that it takes now.
    pub lendable_units: u64,
    pub reserved_bytes: u64,
    /// The shard's equal part of the spare space.
    pub log_share_slabs: u64,
    /// The whole slabs that no log holds, or has been promised.
    pub free_slabs: u64,
    /// How many of them are kept for homes that are owed,
    pub owed_slabs: u64,
    /// and how many it takes for each shard to make one emergency checkpoint.
    pub emergency_slabs: u64,
    /// What the drives may take beyond their capacities, so that the node can commit.
    pub borrowed_slabs: u64,
    /// The logs' stock beyond what they have been promised, unless all that can be backed has been.
    pub stock_slabs: Option<u64>,
    /// The logs take from their stock faster than it is backed, and will soon have to hold writes back.
    pub is_stock_low: bool,
    /// Some units are to be [moved together](crate::compaction).
    pub is_compacting: bool,
}

/// An operation that keeps a thin device's stock, or tells a thick one what is free.
#[derive(Clone, Copy, Debug)]
pub struct Provision {
    pub slab: Slab,
    errand: Errand,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Errand {
    Back,
    /// The same, with zeros, so that no commit is the first write there.
    Zero,
    /// Backs a slab on a device that has refused room.
    Retry,
    Discard,
    /// Discards this many slabs of a thick device, which stay ours.
    Trim(u32),
}

impl Provision {
    pub fn is_discard(self) -> bool {
        matches!(self.errand, Errand::Discard | Errand::Trim(_))
    }

    pub fn operation(self, geometry: Geometry) -> Operation {
        let bytes = geometry.slab_bytes();
        let offset = u64::from(self.slab.number) * bytes;
        match self.errand {
            Errand::Back | Errand::Retry => Operation::Allocate { offset, bytes, zeros: false },
            Errand::Zero => Operation::Allocate { offset, bytes, zeros: true },
            Errand::Discard => Operation::Discard { offset, bytes },
            Errand::Trim(slabs) => Operation::Discard { offset, bytes: u64::from(slabs) * bytes },
        }
    }
}

pub struct Ledger<D> {
    geometry: Geometry,
    drives: BTreeMap<DriveNumber, Drive<D>>,
    accounts: Vec<Account>,
    turns: RoundRobin,
    revision: u64,
    /// The numbers of removed drives, with the revision at which each went.
    vacated: BTreeMap<DriveNumber, u64>,
    /// Counts the drives that have lapsed, or have recovered from that.
    lapses: u64,
    /// The revision of the latest write-off.
    written_off: u64,
    measured_at: Time,
    period_began: Time,
    compacted_at: Time,
}

impl<D> Drive<D> {
    pub fn state(&self) -> DriveState {
        match (self.has_failed, self.label.is_draining) {
            (true, _) => DriveState::Failed,
            (_, false) => DriveState::Active,
            _ if self.allocator.used_units() + self.allocator.log_slabs() > 0 => {
                DriveState::Draining
            }
            _ => DriveState::Drained,
        }
    }

    fn is_active(&self) -> bool {
        self.state() == DriveState::Active
    }

    fn fails_to_allocate(&self) -> bool {
        self.failed_allocations.0 >= FAILED_ALLOCATIONS
    }

    fn slab(&self, number: u32) -> Slab {
        Slab { drive: self.label.number, drive_id: self.label.id, number }
    }
}

impl<D: Device> Ledger<D> {
    pub fn new(geometry: Geometry, shards: u16) -> Self {
        let demand = Demand {
            log_floor_slabs: LOG_FLOOR_SLABS,
            emergency_slabs: EMERGENCY_SLABS_MIN,
            ..Demand::default()
        };
        let accounts = (0..shards)
            .map(|_| Account {
                demand,
                log_slabs: BTreeMap::new(),
                log_drive: None,
                granted_slabs: 0,
                revision: 0,
            })
            .collect();
        let (drives, revision, vacated, lapses, written_off, measured_at, period_began) =
            Default::default();
        Self {
            geometry,
            drives,
            accounts,
            turns: RoundRobin::default(),
            revision,
            vacated,
            lapses,
            written_off,
            measured_at,
            period_began,
            compacted_at: Time(0),
        }
    }

    // The drives.

    pub fn drives(&self) -> impl Iterator<Item = &Drive<D>> {
        self.drives.values()
    }

    pub fn active(&self) -> impl Iterator<Item = &Drive<D>> + Clone {
        self.drives.values().filter(|drive| drive.is_active())
    }

    /// A drive is not drained while it may have the only copy of a shard's latest root. It has not
    /// failed until every shard knows what it has lost, or this node would pass for a whole one.
    pub fn state_of(&self, drive: &Drive<D>) -> DriveState {
        let is_needed = self.accounts.iter().any(|account| account.demand.is_root_stale);
        let is_news = self.accounts.iter().any(|account| account.revision < self.written_off);
        let is_unheard = self.accounts.iter().any(|account| account.revision < self.revision);
        match drive.state() {
            DriveState::Drained if is_needed || is_unheard => DriveState::Draining,
            DriveState::Failed if is_news => DriveState::Active,
            state => state,
        }
    }

    /// A number that no drive has, and that no running shard takes for another drive's. Numbers go
    /// round with the count of `joins`, so that a new drive does not take that of an absent one.
    pub fn unused_number(&self, joins: u64) -> Option<DriveNumber> {
        let is_forgotten = |gone: &u64| self.accounts.iter().all(|it| it.revision >= *gone);
        let is_unused = |number: &DriveNumber| {
            !self.drives.contains_key(number) && self.vacated.get(number).is_none_or(is_forgotten)
        };
        let numbers = (joins..).take(u8::MAX.into()).map(|it| (it % u64::from(u8::MAX)) as u8 + 1);
        numbers.filter_map(DriveNumber::new).find(is_unused)
    }

    pub fn add(&mut self, name: String, device: D, label: DriveLabel, allocator: Allocator) {
        self.revision += 1;
        let (has_failed, is_suspect, is_lapsed, counts, stock, is_paused) = Default::default();
        let joined = self.revision;
        let drive = Drive {
            name,
            device: Some(device),
            label,
            labelling: Arc::default(),
            has_failed,
            is_suspect,
            is_on_probation: false,
            is_lapsed,
            counts,
            allocator,
            joined,
            stock,
            log_left: 0,
            log_stay_slabs: 0,
            trimmed_at: Time(0),
            is_paused,
            failed_allocations: Default::default(),
        };
        assert!(self.drives.insert(label.number, drive).is_none(), "two drives have one number");
        self.weigh_drives();
    }

    pub fn change_label(&mut self, id: DriveId, change: impl Fn(&mut DriveLabel)) {
        self.drives
            .values_mut()
            .filter(|it| it.label.id == id)
            .for_each(|it| change(&mut it.label));
    }

    pub fn set_joins(&mut self, joins: u64) {
        self.drives.values_mut().for_each(|drive| drive.label.joins = joins);
    }

    pub fn set_draining(&mut self, number: DriveNumber, is_draining: bool) {
        self.revision += 1;
        self.drives.entry(number).and_modify(|drive| drive.label.is_draining = is_draining);
    }

    pub fn lapse(&mut self, number: DriveNumber) {
        if let Some(drive) =
            self.drives.get_mut(&number).filter(|it| it.is_suspect && !it.is_lapsed)
        {
            tracing::error!(drive = drive.name, "the drive keeps failing");
            (drive.is_lapsed, drive.is_on_probation) = (true, true);
            self.lapses += 1;
        }
    }

    pub fn end_probation(&mut self, number: DriveNumber) {
        self.drives.entry(number).and_modify(|drive| drive.is_on_probation = drive.is_lapsed);
    }

    /// The drives that the node wants to write off, with a number that changes whenever they do.
    /// It wants nothing unless another drive works, since it has nowhere else to go.
    pub fn lapsed(&self) -> Option<(u64, Vec<&Drive<D>>)> {
        let lapsed: Vec<_> = self.drives().filter(|it| it.is_lapsed && !it.has_failed).collect();
        let has_another = self.active().any(|drive| !drive.is_suspect);
        (has_another && !lapsed.is_empty()).then_some((self.lapses, lapsed))
    }

    pub fn write_off_lapsed(&mut self) {
        for (number, drive) in
            self.drives.iter_mut().filter(|(_, it)| it.is_lapsed && !it.has_failed)
        {
            tracing::error!(drive = drive.name, "written off; its contents will be rebuilt");
            (drive.has_failed, drive.device) = (true, None);
            self.accounts.iter_mut().for_each(|account| _ = account.log_slabs.remove(number));
        }
        self.revision += 1;
        self.written_off = self.revision;
        self.stretch(self.kept_slabs());
    }

    pub fn remove(&mut self, number: DriveNumber) {
        self.revision += 1;
        self.drives.remove(&number);
        self.vacated.insert(number, self.revision);
    }

    pub fn count(&mut self, number: DriveNumber, counts: DriveCounts) {
        let is_unusable =
            self.accounts.iter().any(|it| it.demand.unusable_drives.contains(number.get()));
        if let Some(drive) = self.drives.get_mut(&number).filter(|drive| !drive.has_failed) {
            drive.counts += counts;
            // Reads don't clear a drive: a worn-out one still serves them.
            drive.is_suspect = match counts.flushes {
                0 => drive.is_suspect || counts.errors == counts.operations,
                flushes => counts.errors >= flushes,
            } || is_unusable;
            if drive.is_lapsed && !drive.is_suspect {
                drive.is_lapsed = false;
                self.lapses += 1;
            }
            // That is no reason to give up what it holds.
            drive.is_suspect |= drive.fails_to_allocate();
        }
    }

    // The shards' accounts.

    pub fn shards(&self) -> u16 {
        self.accounts.len() as u16
    }

    pub fn set_demand(&mut self, shard: u16, demand: Demand) {
        self.accounts[usize::from(shard)].demand = demand;
    }

    /// The same, unless the node then lacks room for all that is reserved. Returns how many bytes it does.
    pub fn try_to_set_demand(&mut self, shard: u16, demand: Demand) -> u64 {
        let before = std::mem::replace(&mut self.accounts[usize::from(shard)].demand, demand);
        let outlook = self.outlook();
        let [capacity, headroom, used] =
            [outlook.capacity_units, outlook.headroom_units, outlook.charged_units]
                .map(|units| units * UNIT_BYTES as u64);
        let lacked = (used + outlook.reserved_bytes).saturating_sub(reservable(capacity, headroom));
        if lacked > 0 {
            self.set_demand(shard, before);
        }
        lacked
    }

    /// The shard's index knows of the drives as they are now. Returns that revision. Its root may have
    /// to change with them, until it says otherwise.
    pub fn acknowledge(&mut self, shard: u16) -> u64 {
        self.accounts[usize::from(shard)].demand.is_root_stale = true;
        self.accounts[usize::from(shard)].revision = self.revision;
        self.revision
    }

    /// At start-up. Does without the last shards, as far as `least`, if their logs could not be had.
    pub fn fit_shards(&mut self, least: u16) {
        // Trims may have grown an index, and its log's floor, since the node filled. It has done without
        // that room so far, by emergency checkpoints.
        let least_slabs = LOG_FLOOR_SLABS * u64::from(self.shards()) + ADMISSION_SLABS;
        self.stretch(self.kept_slabs().min(if self.can_go_on() { least_slabs } else { u64::MAX }));
        while self.shards() > least && self.whole_slabs(None) < self.working_slabs() {
            self.accounts.pop();
        }
    }

    pub fn outlook(&self) -> Outlook {
        let (capacity_units, data_units) = (self.capacity_units(), self.data_units());
        let spare_slabs = capacity_units.saturating_sub(data_units) / self.geometry.slab_units();
        let spare_slabs = spare_slabs.min(self.whole_slabs(None));
        let (shards, stock_slabs) = (self.accounts.len() as u64, self.stock_slabs());
        let space = self.space(None);
        let kept = if space == Space::Ample { LOW } else { UNLENT };
        let unlent_units = self.charged_units() + self.margin_units(None, self.floor_slabs(), kept);
        Outlook {
            revision: self.revision,
            space,
            shards,
            capacity_units,
            charged_units: self.charged_units() + self.checkpoint_units(),
            headroom_units: self.headroom_units(),
            lendable_units: capacity_units.saturating_sub(unlent_units),
            reserved_bytes: self.sum(|it| it.demand.reserved_bytes),
            log_share_slabs: spare_slabs.saturating_sub(STOCK_SLABS) / shards,
            free_slabs: self.free_slabs(),
            owed_slabs: self.owed_slabs(None),
            emergency_slabs: self.emergency_slabs(),
            borrowed_slabs: self.allocators(None).map(Allocator::borrowed_slabs).sum(),
            stock_slabs,
            is_stock_low: stock_slabs.is_some_and(|it| it < self.low_stock_slabs()),
            is_compacting: self.allocators(None).any(Allocator::is_compacting),
        }
    }

    pub fn capacity_units(&self) -> u64 {
        self.capacity_without(None)
    }

    /// What counts towards fullness. A row takes memory even if it has one loose block, or if its data has
    /// been trimmed. So the rows count instead of the data, if their price is higher.
    pub fn charged_units(&self) -> u64 {
        self.data_units().max(self.sum(|it| it.demand.row_units))
    }

    /// How much sooner the node is full because its indexes have raised its logs' floors.
    fn checkpoint_units(&self) -> u64 {
        let excess = self.margin_units(None, self.floor_slabs(), LOW) - self.least_margin_units();
        excess.min(self.capacity_units().saturating_sub(self.charged_units()))
    }

    fn data_units(&self) -> u64 {
        let held =
            self.drives().filter(|drive| !drive.has_failed).map(|it| it.allocator.used_units());
        held.sum::<u64>() + self.owed_units()
    }

    /// How full the node is, or would be `without` a drive.
    pub fn space(&self, without: Option<DriveNumber>) -> Space {
        // Free units that lie among used ones are of no use to a log.
        if self.whole_slabs(without) < self.working_slabs() {
            return Space::Exhausted;
        }
        let left = self.capacity_without(without).saturating_sub(self.charged_units());
        let levels = [(LOW, Space::Low), (SCARCE, Space::Scarce), ((0, 0), Space::Exhausted)];
        let floors = self.floor_slabs();
        let reached =
            levels.into_iter().take_while(|it| left <= self.margin_units(without, floors, it.0));
        reached.last().map_or(Space::Ample, |(_, space)| space)
    }

    /// What [copies](baton_proto::room) leave. Each shard's last extent may go beyond that, and must
    /// not fill even the smallest node.
    fn headroom_units(&self) -> u64 {
        let least =
            self.least_margin_units() + (self.accounts.len() as u64 + 1) * EXTENT_UNITS as u64;
        least.max(self.capacity_units() * HEADROOM_PERCENT / 100)
    }

    fn capacity_without(&self, drive: Option<DriveNumber>) -> u64 {
        self.allocators(drive).map(Allocator::capacity_slabs).sum::<u64>()
            * self.geometry.slab_units()
    }

    fn floor_slabs(&self) -> u64 {
        self.sum(|account| account.demand.log_floor_slabs)
    }

    /// What is left of a full node whose indexes are small.
    fn least_margin_units(&self) -> u64 {
        self.margin_units(None, LOG_FLOOR_SLABS * u64::from(self.shards()), LOW)
    }

    /// A share of the capacity, or some slabs more than the logs' `floors` if that is more.
    fn margin_units(
        &self,
        without: Option<DriveNumber>,
        floors: u64,
        (percent, slabs): (u64, u64),
    ) -> u64 {
        // The logs' stock must not pass for room on a file system that has nothing else left.
        let is_shared =
            slabs > 0 && self.allocators(without).any(Allocator::is_bound_by_free_space);
        let stock = u64::from(is_shared) * LOG_STOCK_SLABS * u64::from(self.shards());
        (self.capacity_without(without) * percent / 100)
            .max((floors + slabs + stock) * self.geometry.slab_units())
    }

    // Handing out and taking back.

    pub fn set_log_drive(&mut self, shard: u16, id: DriveId) {
        self.accounts[usize::from(shard)].log_drive = Some(id);
    }

    /// Sends a log on, after about this many slabs on one drive. Of the drives that have the fewest other
    /// logs, it goes to the one that has had none for longest.
    pub fn move_log(&mut self, shard: u16, slabs: u64) -> Option<DriveNumber> {
        let (from, moves) = (self.log_drive(shard)?, self.drives().map(|it| it.log_left).max()?);
        self.drives.get_mut(&from)?.log_left = moves + 1;
        let others = (0..self.shards()).filter(|it| *it != shard);
        let others = Vec::from_iter(others.filter_map(|it| self.log_drive(it)));
        let cost = |drive: &&Drive<D>| {
            let is_short = drive.allocator.unclaimed_slabs() < slabs + self.kept_slabs();
            let is_unfit = drive.is_suspect || drive.is_on_probation || is_short;
            let logs = others.iter().filter(|it| **it == drive.label.number).count();
            (is_unfit && drive.label.number != from, logs, drive.log_left)
        };
        let DriveLabel { id, number, .. } = self.known_to(shard).min_by_key(cost)?.label;
        if number != from {
            self.drives.get_mut(&from)?.log_stay_slabs = slabs;
        }
        self.set_log_drive(shard, id);
        Some(number)
    }

    /// It lies on one of the `shunned` drives only if no other will do.
    pub fn take_slab(&mut self, shard: u16, claim: Claim, shunned: Bits) -> Option<Slab> {
        let account = &self.accounts[usize::from(shard)];
        let (unclaimed, granted) = (self.unclaimed_slabs(), self.sum(|it| it.granted_slabs));
        let may_take = match claim {
            Claim::Spare(Half::Logs) if self.is_stock_within(self.low_stock_slabs()) => false,
            Claim::Spare(Half::Homes) if self.is_homes_stock_low() => false,
            Claim::Records if self.is_stock_within(self.emergency_slabs()) => false,
            Claim::Spare(_) => self.free_slabs() > self.kept_slabs(),
            Claim::Records => self.free_slabs() > self.emergency_slabs(),
            // A device may shrink under what was promised. If that can't all be had, an emergency
            // checkpoint still can.
            Claim::Data => {
                unclaimed
                    >= granted + account.demand.promised_slabs.clamp(1, 1 + EMERGENCY_SLABS_MIN)
            }
            Claim::Detour => unclaimed > granted - account.granted_slabs,
            Claim::Emergency => true,
        };
        if !may_take {
            return None;
        }
        // It waits for its own drive's stock, since a log on two drives is lost with either.
        let can_give = |it: &Allocator| it.unclaimed_slabs() > 0;
        let half = if let Claim::Spare(half) = claim { half } else { Half::Logs };
        let own = self.log_drive(shard).filter(|_| half == Half::Logs);
        let drive = self.choose(shard, own, false, shunned, can_give)?;
        let slab = drive.allocator.take_slab(half).map(|number| drive.slab(number))?;
        if half == Half::Homes {
            self.turns.charge(slab.drive, self.geometry.slab_units());
        }
        let account = &mut self.accounts[usize::from(shard)];
        *account.log_slabs.entry(slab.drive).or_default() += 1;
        let Account { granted_slabs, demand: Demand { promised_slabs, .. }, .. } = account;
        *granted_slabs = granted_slabs.saturating_sub((claim == Claim::Emergency).into());
        *promised_slabs = promised_slabs.saturating_sub((claim == Claim::Data).into());
        Some(slab)
    }

    /// A slab to try a failing drive with, unless an emergency checkpoint might need it.
    pub fn take_trial_slab(&mut self, shard: u16, number: DriveNumber) -> Option<Slab> {
        let can_spare =
            self.unclaimed_slabs() > self.sum(Account::promised_slabs) + self.emergency_slabs();
        let drive = self.drives.get_mut(&number).filter(|it| it.is_active() && can_spare)?;
        let slab =
            [Half::Homes, Half::Logs].into_iter().find_map(|it| drive.allocator.take_slab(it));
        let slab = drive.slab(slab?);
        *self.accounts[usize::from(shard)].log_slabs.entry(number).or_default() += 1;
        Some(slab)
    }

    /// Whether the shard may have `slabs` for an emergency checkpoint, at whose end it will give back
    /// `returned`. One whose index has outgrown the pool must not keep what the smaller ones need, nor
    /// a new one what the others need to shorten their logs.
    pub fn allows_emergency(&self, shard: u16, slabs: u64, returned: u64) -> bool {
        let free = self.unclaimed_slabs().saturating_sub(self.sum(|it| it.granted_slabs));
        let has_log = |account: &Account| account.log_slabs.values().any(|count| *count > 0);
        let is_new = !has_log(&self.accounts[usize::from(shard)]);
        let goes_first =
            |it: &&Account| it.demand.emergency_slabs < slabs || (is_new && has_log(it));
        let kept = self.accounts.iter().filter(goes_first).map(|it| it.demand.emergency_slabs);
        slabs <= free && (slabs <= returned || free - slabs + returned >= kept.sum())
    }

    pub fn set_granted(&mut self, shard: u16, slabs: u64) {
        self.accounts[usize::from(shard)].granted_slabs = slabs;
    }

    pub fn free_slab(&mut self, shard: u16, slab: Slab) {
        if let Some(allocator) = self.allocator_of(slab) {
            allocator.free_slab(slab.number);
            self.accounts[usize::from(shard)].remove_slab(slab.drive);
        }
    }

    /// The unit is on the drive `near`, or else on the one whose turn it is, unless that is short of room.
    /// One that `is_needed` is for what has been accepted already.
    pub fn take_unit(
        &mut self,
        shard: u16,
        near: Option<DriveNumber>,
        is_needed: bool,
    ) -> Option<Unit> {
        let backed: u64 = self.allocators(None).map(Allocator::free_slabs).sum();
        let may_open = match is_needed {
            true => {
                backed > self.emergency_slabs() && self.free_slabs() > 2 * self.emergency_slabs()
            }
            false => backed > self.log_deficit() && self.free_slabs() > self.kept_slabs(),
        };
        let is_promised = self.is_stock_within(2 * self.emergency_slabs());
        let can_give = |it: &Allocator| {
            let stock = if it.obtainable_slabs() > 0 || is_promised {
                it.free_slabs_in(Half::Homes)
            } else {
                it.free_slabs()
            };
            it.has_partial_slab() || (may_open && stock > 0)
        };
        let drive = self.choose(shard, near, true, Bits::NONE, can_give)?;
        let unit = Unit { drive: drive.label.number, number: drive.allocator.take_unit(may_open)? };
        self.turns.charge(unit.drive, 1);
        Some(unit)
    }

    pub fn free_unit(&mut self, unit: Unit) {
        if let Some(drive) = self.drives.get_mut(&{ unit.drive }).filter(|drive| !drive.has_failed)
        {
            drive.allocator.free_unit(unit.number);
        }
    }

    pub fn should_move(&self, unit: Unit) -> bool {
        let drive = self.drives.get(&{ unit.drive }).filter(|drive| drive.is_active());
        drive.is_some_and(|drive| drive.allocator.should_move(unit.number))
    }

    /// A place on the same drive for a unit that [should move](Self::should_move).
    pub fn take_unit_for(&mut self, unit: Unit) -> Option<Unit> {
        let drive = self.should_move(unit).then(|| self.drives.get_mut(&{ unit.drive }))??;
        Some(Unit { number: drive.allocator.take_staying_unit()?, ..unit })
    }

    pub fn claim_slab(&mut self, shard: u16, slab: Slab) -> bool {
        let is_claimed = self.allocator_of(slab).is_some_and(|it| it.claim_slab(slab.number));
        *self.accounts[usize::from(shard)].log_slabs.entry(slab.drive).or_default() +=
            u64::from(is_claimed);
        is_claimed
    }

    pub fn allocator_of(&mut self, slab: Slab) -> Option<&mut Allocator> {
        let drive = self.drives.get_mut(&slab.drive)?;
        (drive.label.id == slab.drive_id && !drive.has_failed).then_some(&mut drive.allocator)
    }

    // Thin devices' stock.

    /// Others may be filling the same file systems.
    pub fn measure(&mut self, now: Time) {
        if now - self.measured_at >= MEASURE_INTERVAL {
            self.measured_at = now;
            for drive in self.drives.values_mut() {
                let Some(device) = &drive.device else { continue };
                drive.allocator.measure(device.provisioning());
                drive.is_paused = false;
                if now - drive.failed_allocations.1 >= FAILED_ALLOCATION_MEMORY {
                    drive.failed_allocations.0 = 0;
                }
            }
            self.weigh_drives();
            self.stand_in();
            self.shrink();
        }
        if now - self.compacted_at >= COMPACTION_PERIOD {
            self.compacted_at = now;
            self.compact();
        }
        if now - self.period_began >= DISCARD_AFTER {
            self.period_began = now;
            self.drives.values_mut().for_each(|drive| drive.allocator.end_period());
            for stock in self.drives.values_mut().flat_map(|drive| &mut drive.stock) {
                stock.to_discard = std::mem::replace(&mut stock.least_surplus, u64::MAX);
            }
        }
    }

    /// Whether the homes that one extent is owed may have yet to be backed.
    pub fn lacks_stock(&self) -> bool {
        let extent_slabs = (EXTENT_UNITS as u64).div_ceil(self.geometry.slab_units());
        self.homes_stock_slabs() < self.owed_slabs(None).min(extent_slabs)
    }

    fn homes_stock_slabs(&self) -> u64 {
        self.allocators(None).map(|it| it.free_slabs_in(Half::Homes)).sum()
    }

    fn is_homes_stock_low(&self) -> bool {
        self.allocators(None).any(|it| it.obtainable_slabs() > 0)
            && self.homes_stock_slabs() <= self.owed_slabs(None) + STOCK_SLABS / 2
    }

    fn cushion_slabs(&self) -> u64 {
        self.sum(|it| it.demand.cushion_slabs)
    }

    fn low_stock_slabs(&self) -> u64 {
        2 * self.emergency_slabs() + u64::from(self.shards()) + self.cushion_slabs().div_ceil(2)
    }

    /// The next operation that the stock needs. Its end must be reported. What can wait is left out unless
    /// it `is_running`.
    pub fn next_provision(&mut self, is_running: bool) -> Option<Provision> {
        let drives = self.active().count().max(1) as u64;
        let owed_slabs = self.owed_units().div_ceil(self.geometry.slab_units());
        let homes = owed_slabs + if self.data_units() > 0 { STOCK_SLABS } else { 1 };
        let least = 2 * self.emergency_slabs() + LOG_STOCK_SLABS * u64::from(self.shards());
        let logs = self.log_deficit().max(least + self.cushion_slabs());
        let mut halves =
            [(Half::Logs, logs + self.sum(Account::promised_slabs)), (Half::Homes, homes)];
        // Homes let write-back free the log's own slabs. More slabs for the log only add to its debt.
        if self.lacks_stock() {
            halves.reverse();
        }
        let [is_short, has_just_enough] = [least - 1, least].map(|it| self.is_stock_within(it));
        let (mut needy, mut discardable) = (Vec::new(), None);
        for drive in self
            .drives
            .values_mut()
            .filter(|it| !it.has_failed && !it.is_paused && it.allocator.is_thin())
        {
            let may_shrink = drive.allocator.may_discard() || !drive.is_active();
            for (half, wanted) in halves {
                let wanted = if drive.is_active() { wanted.div_ceil(drives) } else { 0 };
                let (free, stock) =
                    (drive.allocator.free_slabs_in(half), &mut drive.stock[half as usize]);
                // Commits to fresh slabs are slow, so a drive with much data keeps some for the next log.
                let data_slabs = drive.allocator.used_units() / self.geometry.slab_units();
                let kept =
                    if half == Half::Logs { drive.log_stay_slabs.min(data_slabs) } else { 0 };
                stock.least_surplus = stock.least_surplus.min(free.saturating_sub(wanted + kept));
                stock.to_discard = stock.to_discard.min(free.saturating_sub(wanted + kept));
                if stock.to_discard > 0
                    && may_shrink
                    && !(has_just_enough && half == Half::Logs)
                    && drive.allocator.free_slabs() > (logs + homes).div_ceil(drives)
                {
                    discardable = Some((drive.label.number, half));
                }
                needy.extend((free < wanted).then_some((half, free, drive.label.number)));
            }
        }
        needy.sort_by_key(|&(half, free, it)| (half != halves[0].0, free, self.turns.place(it)));
        let is_adopting = is_running && self.sum(|it| it.demand.is_adopting.into()) > 0;
        for (half, _, number) in needy {
            let drive = self.drives.get_mut(&number)?;
            if let Some(number) = drive.allocator.begin_backing(half) {
                let errand =
                    if is_adopting && half == Half::Logs { Errand::Zero } else { Errand::Back };
                return Some(Provision { slab: drive.slab(number), errand });
            }
        }
        // One drive may be unable to back its part.
        let is_usable = |it: &&mut Drive<D>| !it.has_failed && !it.is_paused;
        for drive in self.drives.values_mut().filter(is_usable) {
            if is_short
                && drive.is_active()
                && !drive.is_suspect
                && let Some(number) = drive.allocator.begin_backing(Half::Logs)
            {
                return Some(Provision { slab: drive.slab(number), errand: Errand::Back });
            }
        }
        for drive in self.drives.values_mut().filter(is_usable).filter(|_| is_running) {
            if drive.is_active()
                && let Some(number) = drive.allocator.begin_preallocation()
            {
                return Some(Provision { slab: drive.slab(number), errand: Errand::Back });
            }
            if drive.allocator.is_thin()
                && let Some(number) = drive.allocator.begin_discard(None)
            {
                return Some(Provision { slab: drive.slab(number), errand: Errand::Discard });
            }
        }
        let Some((number, half)) = discardable.filter(|_| is_running) else {
            return self.drives.values_mut().filter(is_usable).find_map(|drive| {
                let number = drive.allocator.begin_retry()?;
                Some(Provision { slab: drive.slab(number), errand: Errand::Retry })
            });
        };
        let drive = self.drives.get_mut(&number)?;
        drive.stock[half as usize].to_discard -= 1;
        let number = drive.allocator.begin_discard(Some(half))?;
        Some(Provision { slab: drive.slab(number), errand: Errand::Discard })
    }

    /// The next discard that a thick device is due. It leaves enough slabs that nothing waits for it.
    pub fn next_trim(&mut self, now: Time) -> Option<Provision> {
        let (bytes_max, interval) = TRIM_PACE;
        let sound = self.active().filter(|it| !it.allocator.is_thin() && !it.is_suspect);
        let next =
            sound.min_by_key(|it| it.trimmed_at).filter(|it| now - it.trimmed_at >= interval);
        let (number, kept) =
            (next?.label.number, self.kept_slabs() + self.sum(Account::promised_slabs));
        let drive = self.drives.get_mut(&number)?;
        drive.trimmed_at = now;
        let spare = drive.allocator.free_slabs().saturating_sub(kept) / 2;
        let slabs =
            drive.allocator.begin_trim(spare.min(bytes_max / self.geometry.slab_bytes()))?;
        Some(Provision { slab: drive.slab(slabs.start), errand: Errand::Trim(slabs.len() as u32) })
    }

    /// [`ErrorKind::TimedOut`] means that it may yet happen.
    pub fn finish_provision(&mut self, provision: Provision, result: Result<(), ErrorKind>) {
        let Provision { slab, errand } = provision;
        let is_its = |it: &&mut Drive<D>| it.label.id == slab.drive_id && !it.has_failed;
        let Some(drive) = self.drives.get_mut(&slab.drive).filter(is_its) else { return };
        drive.is_paused |= result.is_err();
        match errand {
            Errand::Trim(count) => {
                return drive.allocator.finish_trim(slab.number..slab.number + count, result);
            }
            // It must not meet new data, so its slab stays out of use.
            Errand::Discard if result == Err(ErrorKind::TimedOut) => return,
            Errand::Discard => return drive.allocator.finish_discard(slab.number),
            _ if result == Err(ErrorKind::TimedOut)
                && (errand == Errand::Zero || drive.allocator.is_preallocated()) =>
            {
                return drive.allocator.abandon_backing(slab.number);
            }
            Errand::Back | Errand::Zero | Errand::Retry => {}
        }
        drive.allocator.finish_backing(slab.number, result.is_ok());
        let (failures, _) = std::mem::take(&mut drive.failed_allocations);
        match result {
            // Any other may have had its room already.
            Ok(()) if errand == Errand::Retry => drive.allocator.set_refused(false),
            // A drive that hangs is failing only until it answers.
            Ok(()) | Err(ErrorKind::TimedOut | ErrorKind::NotFound) => {}
            Err(error) if crate::io::is_lack_of_room(error) => {
                drive.counts.no_space += 1;
                drive.allocator.set_refused(true)
            }
            Err(_) => {
                drive.failed_allocations = (failures.saturating_add(1), self.measured_at);
                drive.is_suspect |= drive.fails_to_allocate();
            }
        }
    }

    /// The best of the drives that the shard knows of and that `can_give`: a sound one first, then one
    /// that keeps its part of the emergency checkpoints' slabs, so that those outlast another drive,
    /// and then the preferred one or the next in turn.
    fn choose(
        &mut self,
        shard: u16,
        preferred: Option<DriveNumber>,
        is_for_unit: bool,
        shunned: Bits,
        can_give: impl Fn(&Allocator) -> bool,
    ) -> Option<&mut Drive<D>> {
        let part = (2 * self.emergency_slabs()).div_ceil(self.active().count().max(1) as u64);
        // While it can, it keeps them all, and some for the detours by which another's failure shows.
        let all = 2 * self.emergency_slabs() + 2 * ADMISSION_SLABS;
        let cost = |drive: &&Drive<D>| {
            let allocator = &drive.allocator;
            let is_other = preferred != Some(drive.label.number);
            let opens_slab = !(is_for_unit && allocator.has_partial_slab());
            let is_short = [part, all].map(|it| opens_slab && allocator.unclaimed_slabs() <= it);
            let is_shunned = shunned.contains(drive.label.number.get());
            (drive.is_suspect, is_shunned, is_short, is_other, self.turns.place(drive.label.number))
        };
        let number = self
            .known_to(shard)
            .filter(|drive| can_give(&drive.allocator))
            .min_by_key(cost)?
            .label
            .number;
        self.drives.get_mut(&number)
    }

    /// Has slabs emptied while the logs lack whole ones for their floors, and free units lie unneeded among
    /// used ones. It asks for twice as many, since some can't be emptied.
    fn compact(&mut self) {
        let lacked = (self.floor_slabs() + ADMISSION_SLABS).saturating_sub(self.whole_slabs(None));
        let scattered: u64 = self.allocators(None).map(Allocator::scattered_units).sum();
        let spare = scattered.saturating_sub(self.owed_units()) / self.geometry.slab_units();
        for drive in self.drives.values_mut().filter(|drive| drive.is_active()) {
            drive.allocator.compact(if drive.is_suspect { 0 } else { spare.min(2 * lacked) });
        }
    }

    fn weigh_drives(&mut self) {
        let free_units = |Drive { label, allocator, .. }: &Drive<D>| {
            let capacity = allocator.capacity_slabs() * self.geometry.slab_units();
            (label.number, capacity.saturating_sub(allocator.used_units()))
        };
        self.turns.weigh(&Vec::from_iter(self.active().map(free_units)));
    }

    fn known_to(&self, shard: u16) -> impl Iterator<Item = &Drive<D>> + Clone {
        let revision = self.accounts[usize::from(shard)].revision;
        self.active().filter(move |drive| drive.joined <= revision)
    }

    fn log_drive(&self, shard: u16) -> Option<DriveNumber> {
        let (known, chosen) = (self.known_to(shard), self.accounts[usize::from(shard)].log_drive);
        let found = known.clone().find(|drive| Some(drive.label.id) == chosen);
        found.or_else(|| known.cycle().nth(shard.into())).map(|drive| drive.label.number)
    }

    fn owed_units(&self) -> u64 {
        self.accounts.iter().map(|account| account.demand.owed_units).sum()
    }

    fn sum(&self, of: impl Fn(&Account) -> u64) -> u64 {
        self.accounts.iter().map(of).sum()
    }

    fn allocators(&self, without: Option<DriveNumber>) -> impl Iterator<Item = &Allocator> {
        self.active().filter(move |it| Some(it.label.number) != without).map(|it| &it.allocator)
    }

    fn unclaimed_slabs(&self) -> u64 {
        self.allocators(None).map(Allocator::unclaimed_slabs).sum()
    }

    /// Those of a failing drive don't count beside a sound one, which must keep what the emergency
    /// checkpoints need.
    fn free_slabs(&self) -> u64 {
        let has_sound = self.active().any(|drive| !drive.is_suspect);
        let counted = self.active().filter(|drive| !(has_sound && drive.is_suspect));
        let unclaimed: u64 = counted.map(|drive| drive.allocator.unclaimed_slabs()).sum();
        unclaimed.saturating_sub(self.sum(Account::promised_slabs))
    }

    /// See [`Outlook::stock_slabs`]. Until a device is full, homes may take all of their own half.
    fn stock_slabs(&self) -> Option<u64> {
        let stock = self.allocators(None).map(|it| match it.obtainable_slabs() {
            0 => it.unclaimed_slabs(),
            _ => it.free_slabs_in(Half::Logs),
        });
        let may_grow = self.allocators(None).any(|it| it.obtainable_slabs() > 0);
        may_grow.then(|| stock.sum::<u64>().saturating_sub(self.sum(Account::promised_slabs)))
    }

    fn is_stock_within(&self, slabs: u64) -> bool {
        self.stock_slabs().is_some_and(|stock| stock <= slabs)
    }

    /// The slabs that must be opened for the homes that are owed, and for what is on that drive.
    fn owed_slabs(&self, without: Option<DriveNumber>) -> u64 {
        let leaving = without.and_then(|number| self.drives.get(&number));
        let units = self.owed_units() + leaving.map_or(0, |it| it.allocator.used_units());
        let scattered = self.allocators(without).map(Allocator::scattered_units).sum();
        units.saturating_sub(scattered).div_ceil(self.geometry.slab_units())
    }

    fn emergency_slabs(&self) -> u64 {
        self.sum(|account| account.demand.emergency_slabs)
    }

    /// The slabs that the logs would have to share, once write-back had done all that it can.
    fn whole_slabs(&self, without: Option<DriveNumber>) -> u64 {
        let slabs = self.allocators(without).map(|it| it.unclaimed_slabs() + it.log_slabs());
        let owed = self.owed_slabs(without);
        let lacks_homes = self.unclaimed_slabs() < owed + 2 * self.emergency_slabs();
        // Segments whose homes a failing drive refuses are emptied as those homes move.
        let may_pass = owed == 0 && self.active().any(|drive| drive.is_suspect);
        let stuck = if lacks_homes && !may_pass { self.sum(|it| it.demand.stuck_slabs) } else { 0 };
        slabs.sum::<u64>().saturating_sub(owed + stuck)
    }

    /// The fewest with which writes can be accepted. An empty log is no longer than an emergency
    /// checkpoint.
    fn working_slabs(&self) -> u64 {
        3 * self.emergency_slabs() + ADMISSION_SLABS
    }

    /// The free slabs that are kept for the logs: what they lack of their floors, and two emergency
    /// checkpoints each.
    fn log_deficit(&self) -> u64 {
        self.sum(|account| account.deficit().max(2 * account.demand.emergency_slabs))
    }

    /// The free slabs that are kept from whatever can do without.
    fn kept_slabs(&self) -> u64 {
        self.log_deficit() + self.owed_slabs(None) + ADMISSION_SLABS
    }

    /// Whether the free slabs will do for the homes that are owed, and for any one shard's emergency
    /// checkpoint. That takes about half of what is kept for it.
    fn can_go_on(&self) -> bool {
        let owed = self.owed_slabs(None);
        (owed == 0 || self.free_slabs() >= owed + 2 * self.emergency_slabs())
            && self.accounts.iter().zip(0..).all(|(account, shard)| {
                let slabs = account.demand.emergency_slabs / 2 + EMERGENCY_SLABS_MIN;
                self.allows_emergency(shard, slabs, 0)
            })
    }

    /// A node may hold more than its `capacity`, once that is lowered or a drive is lost. It then takes
    /// what it needs to commit and to write back, as far as its devices have that.
    fn stretch(&mut self, kept_slabs: u64) {
        let slabs = kept_slabs + self.sum(Account::promised_slabs);
        self.drives.values_mut().for_each(|drive| drive.allocator.stretch(slabs));
        self.shrink();
    }

    /// Likewise the sound drives take more than their parts of it, for the writes that a failing one
    /// refuses. None takes more than the whole.
    fn stand_in(&mut self) {
        if self.active().any(|drive| drive.is_suspect) {
            let slabs = self.kept_slabs() + self.sum(Account::promised_slabs);
            let whole = self.capacity_units() / self.geometry.slab_units();
            for drive in self.drives.values_mut().filter(|it| it.is_active() && !it.is_suspect) {
                let allocator = &mut drive.allocator;
                allocator.stretch(slabs.min(whole.saturating_sub(allocator.used_slabs())));
            }
        }
    }

    /// Takes that back, as the need passes.
    fn shrink(&mut self) {
        let kept = self.kept_slabs();
        for number in self.active().map(|drive| drive.label.number).collect::<Vec<_>>() {
            let surplus = self.free_slabs().saturating_sub(kept);
            if surplus > 0 {
                self.drives.entry(number).and_modify(|drive| drive.allocator.shrink(surplus));
            }
        }
    }
}

impl Account {
    fn promised_slabs(&self) -> u64 {
        self.demand.promised_slabs + self.granted_slabs
    }

    fn deficit(&self) -> u64 {
        let Demand { log_floor_slabs: floor, cold_slabs: cold, .. } = self.demand;
        let held = self.log_slabs.values().sum::<u64>().saturating_sub(cold);
        floor.saturating_sub(held).max(cold.min(floor))
    }

    fn remove_slab(&mut self, drive: DriveNumber) {
        self.log_slabs.entry(drive).and_modify(|count| *count -= 1);
    }
}
