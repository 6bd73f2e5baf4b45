//! The node's accounts: which drives it has, what its shards need, and who may have what.
//!
//! ```text
//!  0 ─────────────── data ─────────────── Low ── Scarce ── Exhausted ── capacity
//!                                         92%     94%          └ the logs' floors ┘
//! ```
//!
//! Data counts a whole unit for each block that is still in a log and has no home yet, so that
//! write-back never meets a full drive. The logs share whatever the data leaves.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::Time;
use baton_proto::peer::Space;

use super::allocator::{Allocator, Half};
use super::label::{Format, Label};
use crate::DriveCounts;
use crate::bits::Bits;
use crate::drive::{Device, Operation};
use crate::layout::{DriveNumber, Geometry, Slab, Unit};

/// The slabs that are kept for any shard's log, however full the node.
pub const LOG_FLOOR_SLABS: u64 = 8;
/// Space is `Scarce` and `Low` with this share of the capacity left, or this many slabs more than
/// the logs' floors. What lies beyond `Scarce` is for writes that a majority can't do without.
const SCARCE: (u64, u64) = (6, 12);
const LOW: (u64, u64) = (8, 16);
/// Free slabs kept for homes on thin devices. A stock runs a few over, and a node that has nothing
/// else left must still be `Scarce`.
const STOCK_SLABS: u64 = 8;
/// A shard's data stays on its log's drive until that is this much fuller than another. A lost
/// drive then touches few shards.
const AFFINITY: f64 = 0.1;
const MEASURE_INTERVAL: Duration = Duration::from_millis(20);
/// A thin device gets back the stock that has not been needed for this long.
const DISCARD_AFTER: Duration = Duration::from_secs(5);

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
    pub device: D,
    pub label: Label,
    pub has_failed: bool,
    /// It has failed operations, and made nothing durable since, so new data goes elsewhere.
    pub is_suspect: bool,
    /// It has been suspect for so long that the node would rather do without it.
    is_lapsed: bool,
    pub counts: DriveCounts,
    pub allocator: Allocator,
    /// The ledger's revision when it joined.
    joined: u64,
    stock: [Stock; 2],
    is_paused: bool,
}

/// One half's free slabs beyond those wanted: the fewest in this period, and in the last.
#[derive(Clone, Copy, Default)]
struct Stock {
    least_surplus: u64,
    to_discard: u64,
}

/// What a shard needs beyond what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Demand {
    /// Homes for the blocks in its log that have none.
    pub owed_units: u64,
    pub log_floor_slabs: u64,
    /// Those of its slabs that are the cold log's. They count as free space, but it takes commits to
    /// empty them. So up to a floor's worth of slabs that are truly free is kept for those.
    pub cold_slabs: u64,
    /// Some drive lacks its latest root, so it may need the copy on a drive that is otherwise empty.
    pub is_root_stale: bool,
    /// The drives that it can't use, whatever they do for other shards, by their numbers.
    pub hung_drives: Bits,
}

struct Account {
    demand: Demand,
    log_slabs: BTreeMap<DriveNumber, u64>,
    /// The latest revision whose drives its index knows of.
    revision: u64,
}

/// What a shard is told in return.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook {
    /// Rises whenever the set of drives, or the state of one, changes.
    pub revision: u64,
    pub space: Space,
    pub shards: u64,
    pub capacity_units: u64,
    pub data_units: u64,
    /// The shard's equal part of the spare space.
    pub log_share_slabs: u64,
    /// How many more slabs it could take for its log.
    pub available_slabs: u64,
}

/// An operation that keeps a thin device's stock.
#[derive(Clone, Copy, Debug)]
pub struct Provision {
    pub slab: Slab,
    is_discard: bool,
}

impl Provision {
    pub fn is_discard(self) -> bool {
        self.is_discard
    }

    pub fn operation(self, geometry: Geometry) -> Operation {
        let bytes = geometry.slab_bytes();
        let offset = u64::from(self.slab.number) * bytes;
        if self.is_discard {
            Operation::Discard { offset, bytes }
        } else {
            Operation::Allocate { offset, bytes }
        }
    }
}

pub struct Ledger<D> {
    geometry: Geometry,
    drives: BTreeMap<DriveNumber, Drive<D>>,
    accounts: Vec<Account>,
    revision: u64,
    /// The numbers of removed drives, with the revision at which each went.
    vacated: BTreeMap<DriveNumber, u64>,
    /// Counts the drives that have lapsed, or have recovered from that.
    lapses: u64,
    /// The revision of the latest write-off.
    written_off: u64,
    measured_at: Time,
    period_began: Time,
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

    fn slab(&self, number: u32) -> Slab {
        Slab { drive: self.label.number, drive_id: self.label.id, number }
    }
}

impl<D: Device> Ledger<D> {
    pub fn new(geometry: Geometry, shards: u16) -> Self {
        let demand = Demand {
            cold_slabs: 0,
            owed_units: 0,
            log_floor_slabs: LOG_FLOOR_SLABS,
            is_root_stale: false,
            hung_drives: Bits::NONE,
        };
        let accounts = (0..shards)
            .map(|_| Account { demand, log_slabs: BTreeMap::new(), revision: 0 })
            .collect();
        let (drives, revision, vacated, lapses, written_off, measured_at, period_began) =
            Default::default();
        Self {
            geometry,
            drives,
            accounts,
            revision,
            vacated,
            lapses,
            written_off,
            measured_at,
            period_began,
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
        match drive.state() {
            DriveState::Drained if is_needed => DriveState::Draining,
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

    pub fn add(&mut self, name: String, device: D, label: Label, allocator: Allocator) {
        self.revision += 1;
        let (has_failed, is_suspect, is_lapsed, counts, stock, is_paused) = Default::default();
        let joined = self.revision;
        let drive = Drive {
            name,
            device,
            label,
            has_failed,
            is_suspect,
            is_lapsed,
            counts,
            allocator,
            joined,
            stock,
            is_paused,
        };
        assert!(self.drives.insert(label.number, drive).is_none(), "two drives have one number");
    }

    pub fn set_format(&mut self, number: DriveNumber, format: Format) {
        self.drives.entry(number).and_modify(|drive| drive.label.format = format);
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
            drive.is_lapsed = true;
            self.lapses += 1;
        }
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
            drive.has_failed = true;
            self.accounts.iter_mut().for_each(|account| _ = account.log_slabs.remove(number));
        }
        self.revision += 1;
        self.written_off = self.revision;
    }

    pub fn remove(&mut self, number: DriveNumber) {
        self.revision += 1;
        self.drives.remove(&number);
        self.vacated.insert(number, self.revision);
    }

    pub fn count(&mut self, number: DriveNumber, counts: DriveCounts) {
        let is_hung = self.accounts.iter().any(|it| it.demand.hung_drives.contains(number.get()));
        if let Some(drive) = self.drives.get_mut(&number).filter(|drive| !drive.has_failed) {
            drive.counts += counts;
            // Reads don't clear a drive: a worn-out one still serves them.
            drive.is_suspect = match counts.flushes {
                0 => drive.is_suspect || counts.errors == counts.operations,
                flushes => counts.errors >= flushes,
            } || is_hung;
            if drive.is_lapsed && !drive.is_suspect {
                drive.is_lapsed = false;
                self.lapses += 1;
            }
        }
    }

    // The shards' accounts.

    pub fn shards(&self) -> u16 {
        self.accounts.len() as u16
    }

    pub fn set_demand(&mut self, shard: u16, demand: Demand) {
        self.accounts[usize::from(shard)].demand = demand;
    }

    /// The shard's index knows of the drives as they are now. Returns that revision.
    pub fn acknowledge(&mut self, shard: u16) -> u64 {
        self.accounts[usize::from(shard)].revision = self.revision;
        self.revision
    }

    pub fn outlook(&self, shard: u16) -> Outlook {
        let (capacity_units, data_units) = (self.capacity_units(), self.data_units());
        let units = self.geometry.slab_units();
        let spare_slabs = capacity_units.saturating_sub(data_units) / units;
        let shards = self.accounts.len() as u64;
        let unclaimed =
            |drive: &Drive<D>| drive.allocator.free_slabs() + drive.allocator.obtainable_slabs();
        let others_need = self.log_deficit() - self.accounts[usize::from(shard)].deficit();
        Outlook {
            revision: self.revision,
            space: self.space(capacity_units),
            shards,
            capacity_units,
            data_units,
            log_share_slabs: spare_slabs.saturating_sub(STOCK_SLABS) / shards,
            available_slabs: self.active().map(unclaimed).sum::<u64>().saturating_sub(others_need),
        }
    }

    pub fn capacity_units(&self) -> u64 {
        self.active().map(|drive| drive.allocator.capacity_slabs()).sum::<u64>()
            * self.geometry.slab_units()
    }

    pub fn data_units(&self) -> u64 {
        let held =
            self.drives().filter(|drive| !drive.has_failed).map(|it| it.allocator.used_units());
        held.sum::<u64>() + self.owed_units()
    }

    /// How full the node would be with this capacity.
    pub fn space(&self, capacity_units: u64) -> Space {
        let floors: u64 = self.accounts.iter().map(|account| account.demand.log_floor_slabs).sum();
        let left = capacity_units.saturating_sub(self.data_units());
        let is_within = |(percent, slabs): (u64, u64)| {
            left <= (capacity_units * percent / 100)
                .max((floors + slabs) * self.geometry.slab_units())
        };
        let levels = [((0, 0), Space::Exhausted), (SCARCE, Space::Scarce), (LOW, Space::Low)];
        levels
            .into_iter()
            .find(|(margin, _)| is_within(*margin))
            .map_or(Space::Ample, |(_, space)| space)
    }

    // Handing out and taking back.

    pub fn take_slab(&mut self, shard: u16, half: Half) -> Option<Slab> {
        // The cold log leaves the log its floor.
        let kept = match half {
            Half::Logs => 0,
            Half::Homes => self.accounts[usize::from(shard)].deficit(),
        };
        if self.outlook(shard).available_slabs <= kept {
            return None;
        }
        // It waits for its own drive's stock, since a log on two drives is lost with either.
        let can_give = |it: &Allocator| it.free_slabs() + it.obtainable_slabs() > 0;
        let drive = self.choose(shard, None, f64::INFINITY, can_give)?;
        let slab = drive.allocator.take_slab(half).map(|number| drive.slab(number))?;
        *self.accounts[usize::from(shard)].log_slabs.entry(slab.drive).or_default() += 1;
        Some(slab)
    }

    pub fn free_slab(&mut self, shard: u16, slab: Slab) {
        if let Some(allocator) = self.allocator_of(slab) {
            allocator.free_slab(slab.number);
            self.accounts[usize::from(shard)].remove_slab(slab.drive);
        }
    }

    /// The unit is on the drive `near`, or else on the shard's own, unless that is much fuller.
    pub fn take_unit(&mut self, shard: u16, near: Option<DriveNumber>) -> Option<Unit> {
        let free_slabs: u64 = self.active().map(|drive| drive.allocator.free_slabs()).sum();
        let may_open = free_slabs > self.log_deficit();
        let can_give = |it: &Allocator| {
            let stock = if it.obtainable_slabs() > 0 {
                it.free_slabs_in(Half::Homes)
            } else {
                it.free_slabs()
            };
            it.has_partial_slab() || (may_open && stock > 0)
        };
        let drive = self.choose(shard, near, AFFINITY, can_give)?;
        Some(Unit { drive: drive.label.number, number: drive.allocator.take_unit(may_open)? })
    }

    pub fn free_unit(&mut self, unit: Unit) {
        if let Some(drive) = self.drives.get_mut(&{ unit.drive }).filter(|drive| !drive.has_failed)
        {
            drive.allocator.free_unit(unit.number);
        }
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
            for drive in self.drives.values_mut().filter(|drive| !drive.has_failed) {
                drive.allocator.measure(drive.device.provisioning());
                drive.is_paused = false;
            }
        }
        if now - self.period_began >= DISCARD_AFTER {
            self.period_began = now;
            for stock in self.drives.values_mut().flat_map(|drive| &mut drive.stock) {
                stock.to_discard = std::mem::replace(&mut stock.least_surplus, u64::MAX);
            }
        }
    }

    /// The next operation that the stock needs. Its end must be reported.
    pub fn next_provision(&mut self, may_discard: bool) -> Option<Provision> {
        let drives = self.active().count().max(1) as u64;
        let owed_slabs = self.owed_units().div_ceil(self.geometry.slab_units());
        let homes = owed_slabs + if self.data_units() > 0 { STOCK_SLABS } else { 1 };
        let logs = self.log_deficit().max(self.accounts.len() as u64);
        let mut discardable = None;
        for drive in self
            .drives
            .values_mut()
            .filter(|it| !it.has_failed && !it.is_paused && it.allocator.is_thin())
        {
            for (half, wanted) in [(Half::Logs, logs), (Half::Homes, homes)] {
                let wanted = if drive.is_active() { wanted.div_ceil(drives) } else { 0 };
                let (free, stock) =
                    (drive.allocator.free_slabs_in(half), &mut drive.stock[half as usize]);
                stock.least_surplus = stock.least_surplus.min(free.saturating_sub(wanted));
                stock.to_discard = stock.to_discard.min(free.saturating_sub(wanted));
                if stock.to_discard > 0
                    && drive.allocator.free_slabs() > (logs + homes).div_ceil(drives)
                {
                    discardable = Some((drive.label.number, half));
                }
                if free < wanted
                    && let Some(number) = drive.allocator.begin_backing(half)
                {
                    return Some(Provision { slab: drive.slab(number), is_discard: false });
                }
            }
            if may_discard && let Some(number) = drive.allocator.begin_discard(None) {
                return Some(Provision { slab: drive.slab(number), is_discard: true });
            }
        }
        let (number, half) = discardable.filter(|_| may_discard)?;
        let drive = self.drives.get_mut(&number)?;
        drive.stock[half as usize].to_discard -= 1;
        let number = drive.allocator.begin_discard(Some(half))?;
        Some(Provision { slab: drive.slab(number), is_discard: true })
    }

    pub fn finish_provision(&mut self, Provision { slab, is_discard }: Provision, is_done: bool) {
        let Some(allocator) = self.allocator_of(slab) else { return };
        match is_discard {
            true => allocator.finish_discard(slab.number),
            false => allocator.finish_backing(slab.number, is_done),
        }
        self.drives.entry(slab.drive).and_modify(|drive| drive.is_paused |= !is_done);
    }

    /// The best of the drives that the shard knows of and that `can_give`: a sound one first, and
    /// then the emptiest, with the preferred one counted `affinity` emptier than it is.
    fn choose(
        &mut self,
        shard: u16,
        preferred: Option<DriveNumber>,
        affinity: f64,
        can_give: impl Fn(&Allocator) -> bool,
    ) -> Option<&mut Drive<D>> {
        let revision = self.accounts[usize::from(shard)].revision;
        let known = self.active().filter(|drive| drive.joined <= revision);
        let own = || known.clone().cycle().nth(shard.into()).map(|drive| drive.label.number);
        let preferred = preferred.or_else(own);
        let cost = |drive: &&Drive<D>| {
            let (allocator, units) = (&drive.allocator, self.geometry.slab_units());
            let fullness =
                allocator.used_units() as f64 / (allocator.capacity_slabs() * units).max(1) as f64;
            let bonus = if preferred == Some(drive.label.number) { affinity } else { 0.0 };
            (drive.is_suspect, ((fullness - bonus) * 1e6) as i64)
        };
        let number =
            known.filter(|drive| can_give(&drive.allocator)).min_by_key(cost)?.label.number;
        self.drives.get_mut(&number)
    }

    fn owed_units(&self) -> u64 {
        self.accounts.iter().map(|account| account.demand.owed_units).sum()
    }

    /// The whole slabs that are kept for logs that are below their floors.
    fn log_deficit(&self) -> u64 {
        self.accounts.iter().map(Account::deficit).sum()
    }
}

impl Account {
    fn deficit(&self) -> u64 {
        let Demand { log_floor_slabs: floor, cold_slabs: cold, .. } = self.demand;
        let held = self.log_slabs.values().sum::<u64>().saturating_sub(cold);
        floor.saturating_sub(held).max(cold.min(floor))
    }

    fn remove_slab(&mut self, drive: DriveNumber) {
        self.log_slabs.entry(drive).and_modify(|count| *count -= 1);
    }
}
