//! The index, the log and the pool, joined. Every change goes through [`Engine::record`], and the
//! space that it leaves behind goes back to the pool from here.

mod budget;
mod limits;
mod pinned;
mod promotions;
mod reservations;
mod shared_units;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::Space;
use baton_proto::planted::Bug;
use baton_proto::{
    BaseId, Entry, Index as EntryIndex, Outcome, Position, Record, Since, Time, Version, VolumeId,
};
use bytes::Bytes;

use self::budget::Budget;
pub use self::budget::{BLOCK_COST, EXTENT_COST, METADATA_COST, Pressure, scan_cost};
use self::limits::emergency_slabs;
pub use self::limits::{ImageSize, LogLimits};
use self::pinned::Pinned;
use self::promotions::Promotions;
use self::reservations::Reservations;
use self::shared_units::FoundCells;
pub use self::shared_units::SharedUnits;
use crate::drive::{Device, Queue};
use crate::index::{ALL_VERSIONS, Logged, RowMerge, View, unit_of, whole_units, within};
use crate::index::{
    Change, Garbage, Image, Index, KnownDrive, Loss, Mark, PagePointer, Place, Slot,
};
use crate::io::{Finished, Io};
use crate::layout::{
    Address, DriveNumber, ExtentKey, Location, RowId, Slab, UNIT_BLOCKS, UNIT_BYTES, Unit,
};
use crate::layout::{COLD_START, Cell, EXTENT_UNITS, Geometry, blocks};
use crate::log::{ColdLog, Data, DirectWrite, Log, Segments, unit_sum};
use crate::space::{
    ADMISSION_SLABS, Demand, EMERGENCY_SLABS_MIN, LOG_FLOOR_SLABS, Lease, RowPrice,
};
use crate::sums::{Sum, SumKey};
use crate::{Config, Stats};

/// A checkpoint is due once the log since the last is this many times its size, at the latest.
pub const CHECKPOINT_SPACING: u64 = 4;
/// Garbage waits this long for a commit to settle it, before one is made for the purpose.
const GARBAGE_PATIENCE: Duration = Duration::from_secs(1);
/// How many units or cells are freed for what it costs to look through an extent.
const UNITS_PER_COST: usize = 8;

pub struct Engine<Q: Queue> {
    config: Config,
    index: Index,
    log: Log,
    cold: ColdLog,
    /// As of the end of the last turn.
    limits: LogLimits,
    budget: Budget,
    is_calm: bool,
    image_size: ImageSize,
    /// What the pool was last told: the slabs promised to the log, and the units owed.
    told: (u64, u64),
    io: Io<Q>,
    lease: Lease<Q::Device>,
    reservations: Reservations,
    pages: SharedUnits,
    /// Those of loose blocks.
    cells: SharedUnits,
    promotions: Promotions,
    /// Places that are not freed for now, even if the index lets them go.
    held: BTreeSet<Cell>,
    /// The extents that have had blocks in each segment. Write-back takes them from here.
    referrers: BTreeMap<u64, Vec<ExtentKey>>,
    /// Each with the position of the change that let it go.
    garbage: VecDeque<(Position, Freed)>,
    garbage_since: Option<Time>,
    /// The log's segments that are kept only for blocks that can't be read or moved.
    stuck_segments: u64,
    pinned: Pinned,
    /// No empty segment is left before this one, unless another has been emptied since.
    released_before: Option<u64>,
    /// The position of the latest change, other than to a drive's mark.
    changed: Position,
    changes: u64,
    stats: Stats,
    /// Kept for their memory.
    record: Vec<u8>,
    sums: Vec<Sum>,
}

enum Freed {
    Index(Garbage),
    Slab(Slab),
}

/// Where a block's data can be had.
#[derive(Clone, PartialEq)]
pub enum Source {
    Memory(Bytes),
    Drive(Location),
    /// It has no home, or none on any drive that is here.
    Nowhere,
}

/// What an index points to, outside its rows' homes. Recovery finds it by a pass over the index.
#[derive(Default)]
pub struct References {
    /// They become the next two once all are found.
    found: [FoundCells; 2],
    pages: SharedUnits,
    cells: SharedUnits,
    promotions: Promotions,
    referrers: BTreeMap<u64, Vec<ExtentKey>>,
    pub image_size: ImageSize,
    /// How many recovery has replayed.
    pub changes: u64,
}

impl References {
    pub fn add_page(&mut self, Cell { unit, within }: Cell) {
        self.found[0].add(unit, 1 << (within % UNIT_BLOCKS as u8));
    }

    /// `cells` has a bit for each.
    #[inline]
    pub fn add_cells(&mut self, unit: Unit, cells: u16) {
        self.found[1].add(unit, cells);
    }

    pub fn add_promotion(&mut self, key: ExtentKey) {
        self.promotions.add(key);
    }

    /// All pages and cells have been added. Returns the units that they are in.
    pub fn close(&mut self) -> impl Iterator<Item = Unit> {
        [self.pages, self.cells] = std::mem::take(&mut self.found).map(SharedUnits::from);
        self.pages.units().chain(self.cells.units())
    }

    pub fn add_referrer(&mut self, segment: u64, key: ExtentKey) {
        note_referrer(&mut self.referrers, segment, key);
    }

    pub fn segments(&self) -> impl Iterator<Item = u64> {
        self.referrers.keys().copied()
    }
}

impl<Q: Queue> Engine<Q> {
    pub fn new(
        config: Config,
        index: Index,
        log: Log,
        cold: ColdLog,
        queue: Q,
        lease: Lease<Q::Device>,
        references: References,
    ) -> Self {
        let References { pages, cells, promotions, referrers, image_size, changes, .. } =
            references;
        let (garbage, garbage_since, stuck_segments, changed, stats, record) = Default::default();
        let mut engine = Self {
            config,
            index,
            log,
            cold,
            limits: LogLimits::default(),
            budget: Budget::default(),
            is_calm: false,
            image_size,
            told: (0, 0),
            io: Io::new(queue),
            lease,
            reservations: Reservations::default(),
            pages,
            cells,
            promotions,
            held: BTreeSet::new(),
            referrers,
            garbage,
            garbage_since,
            stuck_segments,
            pinned: Pinned::default(),
            released_before: None,
            changed,
            changes,
            stats,
            record,
            sums: Vec::new(),
        };
        engine.pin_head();
        engine.lease.provision_now(engine.demand());
        engine.set_limits(engine.demand());
        while engine.cold.count() < engine.limits.cold_target && engine.adopt_segment() {}
        engine
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn sum_key(&self) -> SumKey {
        self.log.sum_key()
    }

    pub fn log_mut(&mut self) -> &mut Log {
        &mut self.log
    }

    pub fn io(&self) -> &Io<Q> {
        &self.io
    }

    pub fn io_mut(&mut self) -> &mut Io<Q> {
        &mut self.io
    }

    pub fn lease(&self) -> &Lease<Q::Device> {
        &self.lease
    }

    pub fn lease_mut(&mut self) -> &mut Lease<Q::Device> {
        &mut self.lease
    }

    pub fn stats(&self) -> Stats {
        let (commits, log_blocks) = (self.log.commits(), self.log.logged_blocks());
        Stats {
            device: self.io.totals(),
            commits,
            log_blocks,
            detours: self.log.detours(),
            merging_layers: self.index.tally().merging_layers,
            pending_blocks: self.index.tally().logged,
            loose_blocks: self.index.tally().loose_blocks,
            rows: self.index.tally().rows,
            cache_bytes: self.cache_bytes(),
            ..self.stats
        }
    }

    pub fn changed(&self) -> Position {
        self.changed
    }

    /// How many changes it has replayed or made. The pieces of checkpoints don't count.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn stats_mut(&mut self) -> &mut Stats {
        &mut self.stats
    }

    // Making changes.

    pub fn record(&mut self, change: Change) -> Option<Outcome> {
        self.record_with(change, None, Data::default())
    }

    /// Returns its bytes.
    pub fn record_image(&mut self, piece: Image) -> u64 {
        self.record(Change::Image(piece));
        self.record.len() as u64
    }

    /// The units that a write covers whole go straight to fresh homes, and the rest to the log.
    pub fn append(&mut self, volume: VolumeId, mut entry: Entry) {
        let Record::Write { blocks, payload, .. } = &mut entry.record else {
            let (units, upper_sums, data) = Default::default();
            self.record(Change::Append { volume, entry, units, upper_sums, data });
            return;
        };
        // This is the one time that a block is summed on its way to the drive.
        let (sum_key, mut sums) = (self.sum_key(), std::mem::take(&mut self.sums));
        sums.clear();
        sums.extend(sum_key.block_sums(&payload.data));
        payload.sums.iter_mut().zip(&sums).for_each(|(crc, sum)| *crc = sum.with_crc(*crc).lower());
        let upper_sums =
            Since(sums.iter().filter(|it| it.is_long()).map(|it| it.upper()).collect());
        let (blocks, data) = (*blocks, std::mem::take(&mut payload.data));
        self.stats.appended_blocks += u64::from(blocks.count);
        let key = (volume, self.index.volume(volume).row_for(blocks.extent(), EntryIndex::MAX));
        let units = self.take_direct_units(key, whole_units(blocks));
        let mut rest = data.clone();
        let head_blocks =
            if units.is_empty() { 0 } else { blocks.first.wrapping_neg() % UNIT_BLOCKS as u32 };
        let head = rest.split_to(head_blocks as usize * BLOCK_BYTES);
        let (head_sums, rest_sums) = sums.split_at(head_blocks as usize);
        let (direct_sums, rest_sums) = rest_sums.split_at(units.len() * UNIT_BLOCKS as usize);
        let firsts = (0..).map(|at| blocks.first + head_blocks + at * UNIT_BLOCKS as u32);
        let direct = units.iter().zip(firsts).zip(direct_sums.chunks(UNIT_BLOCKS as usize));
        let direct = direct.map(|((&unit, first_block), sums)| {
            let (sum, after) =
                (unit_sum(sum_key, &rest[..UNIT_BYTES], sums), rest.slice(UNIT_BYTES..));
            DirectWrite::new(unit, first_block, sum, std::mem::replace(&mut rest, after))
        });
        let direct = direct.collect();
        let payloads = [head, rest].into_iter().filter(|part| !part.is_empty()).collect();
        self.record_with(
            Change::Append { volume, entry, units, upper_sums, data },
            Some(key),
            Data { payloads, sums: [head_sums, rest_sums], direct },
        );
        self.sums = sums;
    }

    /// Applies the first unapplied entry.
    pub fn apply(&mut self, id: VolumeId) -> Outcome {
        let volume = self.index.volume(id);
        let logged = volume.replica().unapplied.front().expect("there is an entry to apply");
        let row = logged.blocks().map(|it| volume.row_for(it.extent(), logged.entry.stamp.index));
        // A snapshot or a merge may have come since it was logged.
        if let Some(row) = row.filter(|row| row.layer() != logged.noted_layer) {
            let places = logged.places().map(|(_, place)| place);
            note_places(&mut self.referrers, self.lease.geometry(), (id, row), places);
        }
        self.is_calm &= row.is_some();
        self.record(Change::Apply { volume: id }).expect("it has been applied")
    }

    pub fn merge_down(&mut self, key: ExtentKey, below: RowId, how: RowMerge) {
        let places = self.index.volume(key.0).map().extent(key.1).deltas().map(|(_, it)| it.place);
        note_places(&mut self.referrers, self.lease.geometry(), (key.0, below), places);
        self.record(Change::MergeDown { key, how });
        self.look_for_promotion((key.0, below));
    }

    /// Puts blocks that lie in one unit in the log, or in a fresh home if they fill it and `may_go_home`.
    /// To `vacate` is to let go of its old home, in which no block may be left.
    pub fn put_unit(
        &mut self,
        key: ExtentKey,
        blocks: Vec<(u8, Slot, Bytes)>,
        may_go_home: bool,
        vacate: Option<usize>,
    ) {
        let is_whole = may_go_home && blocks.len() == UNIT_BLOCKS as usize;
        let at = blocks.first().map_or(0, |(block, ..)| unit_of(*block));
        if let [unit] = self.take_direct_units(key, at..at + usize::from(is_whole))[..] {
            let first = blocks[0].0;
            let slots =
                blocks.iter().map(|(block, slot, _)| (*block, slot.at(Place::Home))).collect();
            let data: Bytes =
                blocks.iter().map(|(.., data)| &data[..]).collect::<Vec<_>>().concat().into();
            let first_block = key.1.extent() << u8::BITS | u32::from(first);
            let sum = unit_sum(self.sum_key(), &data, &[]);
            let direct = vec![DirectWrite::new(unit, first_block, sum, data)];
            let homes = vec![(unit_of(first), Some(unit))];
            self.record_with(
                Change::Put { key, homes, slots },
                None,
                Data { direct, ..Data::default() },
            );
        } else {
            let slots = blocks
                .iter()
                .zip(0..)
                .map(|((block, slot, _), at)| (*block, slot.at(Place::Log(at))))
                .collect();
            let change = Change::Put {
                key,
                homes: vacate.map(|at| (at, None)).into_iter().collect(),
                slots,
            };
            let payloads = blocks.into_iter().map(|(.., data)| data).collect();
            self.record_with(change, Some(key), Data { payloads, ..Data::default() });
        }
    }

    /// Logs an unapplied write's data again, so that it needs nothing that it had before.
    pub fn move_entry(&mut self, volume: VolumeId, index: EntryIndex) {
        let stored = self.index.volume(volume);
        let logged = &stored.replica().unapplied[stored.offset(index).expect("it is unapplied")];
        let (key, data) = (logged.noted_row().map(|row| (volume, row)), logged.data.clone());
        self.stats.relogged_blocks += blocks(data.len() as u64);
        let data = Data { payloads: [data].into_iter().collect(), ..Data::default() };
        self.record_with(Change::MoveEntry { volume, index }, key, data);
    }

    /// The same for every such write that passes a test.
    pub fn move_entries(&mut self, must_move: impl Fn(&Logged) -> bool) {
        let entries = self.index.volumes().flat_map(|(id, volume)| {
            let chosen = volume.replica().unapplied.iter().filter(|logged| must_move(logged));
            chosen.map(move |logged| (id, logged.entry.stamp.index))
        });
        entries
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|(volume, index)| self.move_entry(volume, index));
    }

    pub fn rename(&mut self, from: VolumeId, to: VolumeId) {
        self.record(Change::Rename { from, to });
        for (volume, _) in
            self.referrers.values_mut().flatten().filter(|(volume, _)| *volume == from)
        {
            *volume = to;
        }
        self.promotions.rename(from, to);
    }

    /// Brings the index in line with the pool's drives. `loss` has what else is known to be gone.
    /// Returns whether anything is.
    pub fn reconcile_drives(&mut self, mut loss: Loss) -> bool {
        self.io.set_devices(
            self.lease.drives().iter().map(|it| (it.number, it.id, it.device.clone())),
        );
        let is_gone = |(number, known): &(&DriveNumber, &KnownDrive)| {
            self.lease.drive(**number).is_none_or(|it| it.id != known.id)
        };
        loss.drives.extend(self.index.drives().iter().filter(is_gone).map(|(number, _)| number));
        self.add_lost_log(&mut loss, &[]);
        let is_loss = !loss.is_empty();
        if is_loss {
            self.lose(loss);
        }
        for (number, id) in
            self.lease.drives().iter().map(|it| (it.number, it.id)).collect::<Vec<_>>()
        {
            if !self.index.drives().contains_key(&number) {
                self.record(Change::Drive {
                    number,
                    known: KnownDrive { id, mark: Mark::default() },
                });
            }
        }
        is_loss
    }

    /// What it will have lost once it no longer has these drives.
    pub fn loss_without(&self, drives: &[DriveNumber]) -> Loss {
        let mut loss = Loss { drives: drives.to_vec(), ..Loss::default() };
        self.add_lost_log(&mut loss, drives);
        loss
    }

    /// Adds what both logs have written to drives that are gone, or to those that are `going`.
    fn add_lost_log(&self, loss: &mut Loss, going: &[DriveNumber]) {
        let is_gone = |(_, slab): &(_, Slab)| {
            self.lease.device_of(*slab).is_none() || going.contains(&slab.drive)
        };
        let (written, gone) = (self.log.written_end(), self.log.segments().iter().filter(is_gone));
        loss.log.extend(gone.map(|(range, _)| range.start..range.end.min(written)));
        loss.log.extend(self.cold.own_segments().iter().filter(is_gone).map(|(range, _)| range));
        loss.log = baton_proto::union(std::mem::take(&mut loss.log));
    }

    pub fn note_swept(&mut self, volume: VolumeId, loss: &Arc<Loss>, next: RowId) {
        self.index.note_swept(volume, loss, next);
    }

    // Finding data.

    pub fn source(&self, view: &View, block: u8, place: Place) -> Source {
        let found = match place {
            Place::Log(address) => (self.log.unwritten_block(address).map(Source::Memory))
                .or_else(|| self.locate(address).map(Source::Drive)),
            Place::Home => {
                view.extent.cell(block).map(|cell| match self.log.unwritten_unit(cell.unit) {
                    Some(data) => {
                        let start = usize::from(cell.within) * BLOCK_BYTES;
                        Source::Memory(data.slice(start..start + BLOCK_BYTES))
                    }
                    None => Source::Drive(cell.location()),
                })
            }
            Place::Zeros | Place::Damaged => None,
        };
        found.unwrap_or(Source::Nowhere)
    }

    pub fn locate(&self, address: Address) -> Option<Location> {
        let segments = self.segments_of(address);
        self.lease.device_of(segments.slab(address)?).and(segments.locate(address))
    }

    // Space.

    pub fn space(&self) -> Space {
        self.lease.outlook().space
    }

    pub fn expect_size(&mut self, volume: VolumeId, bytes: u64) {
        let has_gaps = self.index.volume(volume).replica().missing_blocks.has_any_gap();
        if has_gaps && self.lease.version() >= Version::RESERVED_ROOM {
            self.record(Change::Expect { volume, bytes });
            self.tell();
        }
    }

    /// Returns the bytes that the node lacks for it. See [`Room`](baton_core::store::Room).
    pub fn reserve(
        &mut self,
        volume: VolumeId,
        bytes: u64,
        base: Option<BaseId>,
        until: Time,
    ) -> u64 {
        self.reservations.remove(volume);
        self.tell();
        if bytes <= self.index.get(volume).map_or(0, |it| it.charged_bytes(self.row_price())) {
            return 0;
        }
        let is_shared = base.is_some_and(|it| self.reservations.has_room_for(it, &self.index));
        self.reservations.insert(volume, bytes, base, until);
        if is_shared {
            return 0;
        }
        let lacked = self.lease.try_to_tell(self.demand());
        if lacked > 0 {
            self.reservations.remove(volume);
        }
        lacked
    }

    /// Roughly what a checkpoint would take.
    pub fn image_blocks(&self) -> u64 {
        self.image_size.correct(self.index.image_blocks())
    }

    pub fn set_image_size(&mut self, size: ImageSize) {
        self.image_size = size;
    }

    /// The log's segments that hold blocks, or may.
    pub fn live_segments(&self) -> u64 {
        (self.referrers.len() as u64).saturating_sub(self.cold.count() + self.stuck_segments)
    }

    /// Those and its empty ones.
    pub fn log_length(&self) -> u64 {
        self.log.segments().count().saturating_sub(self.cold.adopted())
    }

    pub fn log_limits(&self) -> LogLimits {
        self.limits
    }

    /// Whether the log can take another write. If not, write-back and a checkpoint will make room.
    pub fn has_log_room(&self) -> bool {
        self.is_log_short() && self.has_spare_slabs(ADMISSION_SLABS)
    }

    /// Whether the log should free slabs for its own use, whatever its length.
    pub fn is_short_of_slabs(&self) -> bool {
        !self.has_log_room() || !self.has_stock(1, 2) || self.lease.outlook().is_stock_low
    }

    pub fn pressure(&self) -> Pressure {
        let LogLimits { target, slabs_max, .. } = self.limits;
        let debt = self.live_segments().saturating_sub(target + 1);
        match self.is_short_of_slabs() {
            true if self.takes_data() => 0.5,
            true => 1.0,
            false => (debt as f64 / slabs_max.saturating_sub(target).max(1) as f64).min(1.0),
        }
    }

    fn is_log_short(&self) -> bool {
        // Detours and frames in memory are no debt of write-back's. A target whose drive takes no
        // writes has both, and serves on from the other replicas.
        self.log_length() < self.limits.slabs_max + self.stuck_segments
    }

    /// Whether the pool has that many slabs for this log's data, beyond what its frames so far need.
    pub fn has_spare_slabs(&self, count: u64) -> bool {
        self.lease.spare_slabs().is_some_and(|spare| spare >= self.unpromised_slabs() + count)
    }

    /// Whether that many are backed too, and those of `emergencies` for each shard, so that no other
    /// program can take them. If not, they soon are.
    pub fn has_stock(&self, count: u64, emergencies: u64) -> bool {
        let outlook = self.lease.outlook();
        let needed = self.unpromised_slabs() + count + emergencies * outlook.emergency_slabs;
        outlook.stock_slabs.is_none_or(|it| it >= needed)
    }

    /// Whether the log can take a write, a patch or a unit's blocks right now.
    pub fn takes_data(&self) -> bool {
        self.has_log_room() && self.has_stock(1, 2) && self.has_placed_its_records()
    }

    /// Whether some data may move to the log's head, so that an older segment can go. That may take the
    /// slabs of the second emergency checkpoint, as far as this log has segments without data to stand
    /// for them.
    pub fn may_log_again(&self) -> bool {
        self.may_log_beyond_a_slab(0)
    }

    /// Whether a row's merging may log that many blocks. It ends by freeing their units, so on a full
    /// node it does not wait for the homes that are owed, which may never be had.
    pub fn takes_copies(&self, blocks: u64) -> bool {
        let slabs = (blocks + EXTENT_UNITS as u64) / self.lease.geometry().slab_blocks;
        self.takes_data()
            || (self.space() == Space::Exhausted
                && self.is_log_short()
                && self.may_log_beyond_a_slab(slabs))
    }

    fn may_log_beyond_a_slab(&self, slabs: u64) -> bool {
        let outlook = self.lease.outlook();
        let empty = self.segments_without_data().take(outlook.emergency_slabs as usize + 1).count();
        let empty = (empty as u64).saturating_sub(1);
        outlook.free_slabs + empty > slabs + self.unpromised_slabs() + 2 * outlook.emergency_slabs
            && self.has_stock(slabs + 1, 1)
            && self.has_placed_its_records()
    }

    /// No emergency checkpoint can skip the frames before one with data, so that commits the pool to
    /// them all. The outlook may be stale, and another shard be counting on the same slabs, so they
    /// must be few.
    pub fn has_placed_its_records(&self) -> bool {
        self.unpromised_slabs() <= EMERGENCY_SLABS_MIN
    }

    /// Whether a segment is waiting for write-back, which would make room.
    pub fn has_debt(&self) -> bool {
        let head = self.lease.geometry().segment(self.log.end());
        self.live_segments() > u64::from(self.is_referred_to(head))
    }

    /// Whether unapplied entries hold a full node's last slabs, which write-back can't free. To be committed
    /// they may need further writes, and so wait for ever.
    pub fn is_pinned_by_entries(&self) -> bool {
        let tally = self.index.tally();
        self.space() != Space::Ample
            && !self.has_spare_slabs(ADMISSION_SLABS)
            && (tally.logged == 0 && tally.unapplied > 0)
            && !self.io.is_any_late()
    }

    /// Homes for blocks in the log, beside the extent's others.
    pub fn take_units(&mut self, key: ExtentKey, count: usize) -> Vec<Unit> {
        self.lease.take_units(count, self.drive_of(key), true)
    }

    /// A place for a page, on the same drive as its extent's data if there is room there.
    pub fn take_page(&mut self, key: ExtentKey, sum: Sum) -> Option<PagePointer> {
        let near = self.drive_of(key);
        let Cell { unit, within } =
            take_free_cell(&mut self.pages, &self.lease, near).or_else(|| {
                // Room beyond the capacity is only borrowed, and an extent's first page would keep it.
                if self.lease.is_at_capacity() && self.index.extent(key)?.row.page.is_none() {
                    return None;
                }
                take_new_cell(&mut self.pages, &mut self.lease, near)
            })?;
        Some(PagePointer { unit, within, sum })
    }

    /// For a loose block in the log.
    pub fn take_cell(&mut self) -> Option<Cell> {
        take_free_cell(&mut self.cells, &self.lease, None)
            .or_else(|| take_new_cell(&mut self.cells, &mut self.lease, None))
    }

    /// For a loose block whose cell's unit is to be emptied. That takes a new unit only to free a slab.
    pub fn take_cell_for(&mut self, old: Cell) -> Option<Cell> {
        take_free_cell(&mut self.cells, &self.lease, None).or_else(|| {
            let unit = self.lease.take_unit_for(old.unit)?;
            Some(self.cells.claim(Cell { unit, within: 0 }))
        })
    }

    pub fn pages(&self) -> &SharedUnits {
        &self.pages
    }

    pub fn cells(&self) -> &SharedUnits {
        &self.cells
    }

    pub fn cells_mut(&mut self) -> &mut SharedUnits {
        &mut self.cells
    }

    /// For a unit, a page or a cell that was never recorded.
    pub fn free(&mut self, place: Garbage) {
        self.garbage.push_back((Position(0), Freed::Index(place)));
    }

    /// What has been let go, and has yet to be freed.
    pub fn garbage(&self) -> impl Iterator<Item = &Garbage> {
        self.garbage
            .iter()
            .filter_map(|(_, it)| if let Freed::Index(it) = it { Some(it) } else { None })
    }

    /// Whether it is taking apart the rows of a volume or a layer that has been dropped.
    pub fn is_freeing_rows(&self) -> bool {
        let mut settled = self.garbage.iter().take_while(|(at, _)| *at <= self.log.settled());
        settled.any(|(_, it)| matches!(it, Freed::Index(Garbage::Group(_))))
    }

    /// To be called once a row may have got a home beside loose blocks.
    pub fn look_for_promotion(&mut self, key: ExtentKey) {
        if self.index.extent(key).is_some_and(|it| !it.stranded().is_empty()) {
            self.promotions.add(key);
        }
    }

    pub fn promotions(&self) -> &Promotions {
        &self.promotions
    }

    pub fn promotions_mut(&mut self) -> &mut Promotions {
        &mut self.promotions
    }

    /// Keeps a cell, or a block of a home, from being used for anything else until it is released.
    pub fn hold(&mut self, cell: Cell) {
        assert!(self.held.insert(cell), "{cell:?} is held twice");
    }

    pub fn release(&mut self, cell: Cell) {
        self.held.remove(&cell);
    }

    pub fn is_held(&self, cell: Cell) -> bool {
        self.held.contains(&cell)
    }

    /// Whether [promotion](crate::promotion) has a write in flight to any of these blocks.
    pub fn is_promoting_to(&self, first: Location, blocks: u64) -> bool {
        !self.held.is_empty() && self.io.is_being_written(first, blocks)
    }

    /// For a slab that was never recorded.
    pub fn free_slab(&mut self, slab: Slab) {
        self.garbage.push_back((Position(0), Freed::Slab(slab)));
    }

    // Write-back's part in the life of a segment.

    /// Those of the log, oldest first.
    pub fn referred_segments(&self) -> impl Iterator<Item = u64> {
        self.referrers.range(self.cold.others()).map(|(it, _)| *it)
    }

    pub fn cold(&self) -> &ColdLog {
        &self.cold
    }

    /// Gives the log's oldest segment to the cold log as it is, and says so, if the log is over its target.
    pub fn adopt_segment(&mut self) -> bool {
        let is_due = self.live_segments() > self.limits.target
            && self.log.format() >= Version::ADOPTED_SEGMENTS;
        let written = self.lease.geometry().segment(self.log.written_end());
        let oldest = is_due.then(|| self.referred_segments().next()).flatten();
        let Some(oldest) = oldest.filter(|it| *it < written) else { return false };
        self.cold.adopt(oldest);
        self.stats.adopted_segments += 1;
        true
    }

    /// A fresh place in the cold log, for a block of this extent.
    pub fn take_cold_address(&mut self, key: ExtentKey) -> Option<Address> {
        if !self.cold.open_slab().is_some_and(|slab| self.lease.is_active_slab(slab)) {
            let slab = self.lease.take_cold_slab()?;
            let from = self.cold.open(slab);
            self.record(Change::ColdSegment(from, slab));
        }
        let address = self.cold.take_address();
        note_referrer(&mut self.referrers, self.lease.geometry().segment(address), key);
        Some(address)
    }

    /// Write-back is about to empty this segment, and must not put its blocks back there.
    pub fn close_cold_segment(&mut self, segment: u64) {
        self.cold.close(segment);
    }

    /// In order, each once.
    pub fn referrers(&self, segments: Range<u64>) -> Vec<ExtentKey> {
        let mut keys: Vec<_> =
            self.referrers.range(segments).flat_map(|(_, it)| it).copied().collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// The same for one segment, but in the order noted. Unless they are tidied, more only come at the end.
    pub fn referrer(&self, segment: u64, at: usize) -> Option<ExtentKey> {
        self.referrers.get(&segment)?.get(at).copied()
    }

    pub fn tidy_referrers(&mut self, segments: Range<u64>) {
        for (_, keys) in self.referrers.range_mut(segments) {
            keys.sort_unstable();
            keys.dedup();
        }
    }

    /// Whether any part of it is on a drive that is being drained, or has failed.
    pub fn is_leaving(&self, segment: u64) -> bool {
        let segments = self.segments_of(self.lease.geometry().addresses(segment).start);
        segments.slabs_of(segment).any(|slab| !self.lease.is_active_slab(slab))
    }

    /// Whether the first is, or a drain waits for one of the others, which go only after it.
    pub fn is_any_leaving(&self, mut segments: impl Iterator<Item = u64>) -> bool {
        let is_draining = self.lease.drives().iter().any(|drive| drive.is_draining);
        segments.next().is_some_and(|first| self.is_leaving(first))
            || (is_draining && segments.any(|it| self.is_leaving(it)))
    }

    pub fn is_referred_to(&self, segment: u64) -> bool {
        self.referrers.contains_key(&segment)
    }

    /// The addresses in a segment that the index points to, and whether each is marked as damaged.
    fn blocks_in(&self, segment: u64) -> Vec<(Address, bool)> {
        let (addresses, mut found) = (self.lease.geometry().addresses(segment), Vec::new());
        let here = |place| match place {
            Place::Log(address) if addresses.contains(&address) => Some(address),
            _ => None,
        };
        for keys in self.referrers(segment..segment + 1).chunk_by(|a, b| a.0 == b.0) {
            let Some(volume) = self.index.get(keys[0].0) else { continue };
            for &(_, row) in keys {
                found.extend(volume.map().extent(row).deltas().filter_map(|(block, slot)| {
                    Some((
                        here(slot.place)?,
                        volume.replica().missing_blocks.damaged(row).contains(block),
                    ))
                }));
            }
            let places = volume.replica().unapplied.iter().flat_map(Logged::places);
            found.extend(places.filter_map(|(_, place)| Some((here(place)?, false))));
        }
        found
    }

    /// Replay needs none of the cold log's own segments, so one of those is let go at once.
    pub fn note_segment_empty(&mut self, segment: u64) {
        let slabs = self.cold.remove(segment);
        self.let_go(slabs);
        self.referrers.remove(&segment);
        self.pinned.remove(segment);
        self.released_before = None;
    }

    /// Write-back has had to leave some blocks there.
    pub fn note_segment_stuck(&mut self, segment: u64) {
        let left = self.blocks_in(segment);
        if left.iter().all(|(_, is_damaged)| *is_damaged) {
            self.pinned.insert(segment, left.iter().map(|it| it.0).collect(), self.log.last());
        }
    }

    pub fn set_stuck_segments(&mut self, count: u64) {
        self.stuck_segments = count;
    }

    /// Lets go of the empty segments before this one, which replay no longer needs.
    pub fn release_segments(&mut self, before: u64) {
        if self.released_before.replace(before) == Some(before) {
            return;
        }
        let old = self.log.segments().numbers().take_while(|segment| *segment < before);
        for segment in old.filter(|it| !self.referrers.contains_key(it)).collect::<Vec<_>>() {
            let slabs = self.log.segments_mut().remove(segment);
            self.let_go(slabs);
        }
    }

    /// Frees the slabs of a segment that is gone, unless others [share](pinned) them.
    fn let_go(&mut self, slabs: impl Iterator<Item = Slab>) {
        for slab in slabs {
            let others = Vec::from_iter(self.segments_in(slab));
            others.iter().for_each(|other| self.pinned.postpone(*other, self.log.last()));
            match others.len() {
                0 => self.garbage.push_back((self.log.last(), Freed::Slab(slab))),
                1 => {}
                _ => continue,
            }
            self.log.unshare(slab);
        }
    }

    /// Those of both logs, each with its slabs.
    fn segments(&self) -> impl Iterator<Item = (u64, Slab)> {
        let all = self.log.segments().iter().chain(self.cold.own_segments().iter());
        all.map(|(range, slab)| (self.lease.geometry().segment(range.start), slab))
    }

    fn segments_in(&self, slab: Slab) -> impl Iterator<Item = u64> {
        self.log.segments().sharers(slab).chain(self.cold.own_segments().sharers(slab))
    }

    /// The log's segments whose slabs only replay needs.
    fn segments_without_data(&self) -> impl Iterator<Item = u64> {
        let segments = self.log.segments();
        let is_alone = |slab| self.segments_in(slab).count() == 1;
        let empty = segments.numbers().filter(|it| !self.is_referred_to(*it));
        empty.filter(move |it| segments.slabs_of(*it).all(is_alone))
    }

    /// The log takes a slab that damaged blocks keep before it takes a free one.
    fn reuse_pinned(&mut self) {
        let is_allowed = self.log.format() >= Version::SKIPPING_FRAMES;
        if self.pinned.is_empty() || !is_allowed || !self.log.may_reuse() {
            return;
        }
        let geometry = self.lease.geometry();
        let is_past = |segment, since| {
            (geometry.is_cold(segment) || self.released_before.is_some_and(|it| segment < it))
                && since <= self.log.settled()
        };
        let found = self.pinned.reusable(geometry, self.segments(), is_past).find(|&(slab, _)| {
            self.lease.is_active_slab(slab)
                && !self.lease.is_suspect(slab.drive)
                && !self.io.is_busy(geometry.start(slab), geometry.slab_blocks)
        });
        found.into_iter().for_each(|(slab, offsets)| self.log.reuse(slab, &offsets));
    }

    /// After a restart, the log may go on in a slab that it shares.
    fn pin_head(&mut self) {
        let (geometry, end) = (self.lease.geometry(), self.log.end());
        let Some(slab) = self.log.segments().slab(end) else { return };
        let others =
            Vec::from_iter(self.segments_in(slab).filter(|it| *it != geometry.segment(end)));
        for blocks in Vec::from_iter(others.into_iter().map(|it| self.blocks_in(it))) {
            let start = end - end % geometry.slab_blocks;
            self.log.pin(slab, blocks.into_iter().map(|it| start + it.0 % geometry.slab_blocks));
        }
    }

    /// The slabs that the pool would get back by an emergency checkpoint.
    pub fn freed_by_emergency(&self) -> u64 {
        let released = self.garbage.iter().filter_map(|(_, freed)| match freed {
            Freed::Slab(slab) => Some(*slab),
            Freed::Index(_) => None,
        });
        let empty = self.segments_without_data();
        let slabs = empty.flat_map(|it| self.log.segments().slabs_of(it)).chain(released);
        slabs.filter(|slab| self.lease.is_active_slab(*slab)).count() as u64
    }

    /// Returns the first and last frames of its checkpoint, or else the slabs that the pool refused.
    pub fn emergency(&mut self) -> Result<(Address, Position), u64> {
        let geometry = self.lease.geometry();
        let has_data = |from: Address| self.is_referred_to(geometry.segment(from));
        let slabs = self.log.segments().iter().filter(|(range, _)| has_data(range.start));
        let slabs = slabs.chain(self.cold.own_segments().iter());
        let end = Image::End(slabs.map(|(range, slab)| (range.start, slab)).collect());
        let encode = |piece| {
            let mut record = Vec::new();
            encode(&Change::Image(piece), self.lease.version(), &mut record);
            record
        };
        let records: Vec<_> =
            self.index.clone().into_image(self.lease.version()).chain([end]).map(encode).collect();
        let bytes = records.iter().map(|record| record.len() as u64).sum();
        self.image_size = ImageSize::new(self.index.image_blocks(), bytes);
        self.tell();
        let slabs = self.log.emergency_slabs(&records);
        if !self.lease.ask_for_emergency(slabs, self.freed_by_emergency()) {
            return Err(slabs);
        }
        let start = self.log.emergency(&records);
        self.stats.emergencies += 1;
        // They are freed once this is settled, which is when the log lands.
        self.release_segments(geometry.segment(start));
        Ok((start, self.log.last()))
    }

    /// A checkpoint's root is durable.
    pub fn land(&mut self) {
        self.log.land();
        self.lease.end_emergency();
    }

    // Driving it.

    pub fn finish_commit_write(&mut self, done: Finished, now: Time) {
        self.log.finish_write(done, now);
        self.end_commits(now);
    }

    fn end_commits(&mut self, now: Time) {
        // A rescue is data, so no emergency checkpoint could skip the records that have piled up before
        // it.
        let may_rescue = self.has_placed_its_records() || self.has_spare_slabs(ADMISSION_SLABS);
        let failed = self.log.end_commits(now, self.lease.node_bytes(&self.io), may_rescue);
        if !failed.is_empty() {
            self.stats.rescues += failed.len() as u64;
            failed.into_iter().for_each(|write| self.rescue(write));
            self.log.note_rescue();
        }
    }

    /// Gives the background its budget for this turn.
    pub fn begin_background(&mut self) {
        let Stats { appended_blocks, repaired_blocks, .. } = self.stats;
        self.budget.begin_turn(appended_blocks + repaired_blocks, self.pressure());
    }

    /// See [`Budget::spend`].
    pub fn spend(&mut self, cost: u64) -> bool {
        self.budget.spend(cost)
    }

    /// Begins a commit, if one is due.
    pub fn commit(&mut self, now: Time) {
        self.log.cache_mut().trim(0, self.config.cached_log_bytes);
        self.reuse_pinned();
        self.log.step(now, &mut self.io, &mut self.lease);
    }

    /// Whether nothing has happened since the last [upkeep](Self::keep_up) but overwrites, with room to spare.
    pub fn is_calm(&self) -> bool {
        self.is_calm && !self.log.awaits_root() && self.index.tally().units_to_take() <= self.told.1
    }

    /// Brings the pool, the root and the limits up to date. Returns when it wants to again.
    pub fn keep_up(&mut self, now: Time) -> Option<Time> {
        self.trim_cache();
        for (volume, bytes) in self.reservations.take_begun(now, &self.index) {
            self.expect_size(volume, bytes);
        }
        // One may have been waiting only to try a drive again that has since been lost.
        self.end_commits(now);
        self.commit(now);
        let root_at = self.log.keep_up(now, &mut self.io, &mut self.lease);
        let demand = self.demand();
        self.told = (demand.promised_slabs, demand.owed_units);
        self.lease.exchange(now, demand, &mut self.io);
        self.set_limits(demand);
        self.is_calm = self.space() == Space::Ample && !self.is_short_of_slabs();
        let watch_at = self.io.watch(self.config.operation_patience);
        let at_once = self.lease.have_drives_changed().then_some(now);
        [root_at, watch_at, at_once].into_iter().flatten().min()
    }

    /// Ends a turn. Returns when the log wants another.
    pub fn submit(&mut self, now: Time) -> Option<Time> {
        self.io.submit();
        self.io.has_refusals().then_some(now).or(self.log.timeout())
    }

    fn record_with(
        &mut self,
        change: Change,
        owner: Option<ExtentKey>,
        data: Data,
    ) -> Option<Outcome> {
        self.record.clear();
        let format = self.lease.version();
        encode(&change, format, &mut self.record);
        let payload_blocks = blocks(data.payloads.iter().map(|payload| payload.len() as u64).sum());
        self.stats.direct_blocks += data.direct.len() as u64 * UNIT_BLOCKS;
        let address = self.log.push(&self.record, data);
        if let Some(key) = owner.filter(|_| payload_blocks > 0) {
            for address in [address, address + payload_blocks - 1] {
                note_referrer(&mut self.referrers, self.lease.geometry().segment(address), key);
            }
        }
        self.is_calm &= matches!(change, Change::Append { .. } | Change::Apply { .. });
        self.changes += u64::from(!matches!(change, Change::Image(_)));
        if !matches!(change, Change::Drive { .. }) {
            self.changed = self.log.last();
        }
        let mut garbage = Vec::new();
        let outcome = self.index.make(change, format, address, &mut garbage);
        self.garbage.extend(garbage.into_iter().map(|it| (self.log.last(), Freed::Index(it))));
        let slab_units = self.lease.geometry().slab_units();
        if self.log.promised_slabs() > self.told.0
            || self.index.tally().units_to_take() >= self.told.1 + slab_units
        {
            self.tell();
        }
        outcome
    }

    fn tell(&mut self) {
        self.is_calm = false;
        let demand = self.demand();
        self.told = (demand.promised_slabs, demand.owed_units);
        self.lease.tell(demand);
    }

    /// What the log needs for its frames so far, beyond what the pool has counted.
    fn unpromised_slabs(&self) -> u64 {
        self.log.unplaced_segments().saturating_sub(self.told.0)
    }

    /// None while direct writes are failing, so that their rescue comes to an end. Nor for an overwrite
    /// on a full node, which has no room for a second home while the first is being freed.
    fn take_direct_units(&mut self, key: ExtentKey, units: Range<usize>) -> Vec<Unit> {
        let has_home = |at: usize| {
            self.index.extent(key).is_some_and(|extent| {
                extent.row.homes[at].is_some_and(|it| self.lease.is_usable(it.drive))
                    || extent.loose.blocks().group(at) == u16::MAX
            })
        };
        let stays_in_place =
            matches!(self.space(), Space::Low | Space::Scarce) && units.clone().any(has_home);
        match units.is_empty() || stays_in_place || self.log.is_rescuing() {
            true => Vec::new(),
            false => self.lease.take_units(units.len(), None, false),
        }
    }

    /// That of one of its homes. Not always the first, since a stream puts those on a few of the drives.
    fn drive_of(&self, key: ExtentKey) -> Option<DriveNumber> {
        let start = key.1.extent().wrapping_mul(0x9e37_79b9) >> (u32::BITS - EXTENT_UNITS.ilog2());
        let homes = self.index.extent(key)?.row.homes;
        let (before, rest) = homes.split_at(start as usize);
        let homes = rest.iter().chain(before).flatten();
        homes.map(|unit| unit.drive).find(|drive| self.lease.is_active(*drive))
    }

    fn segments_of(&self, address: Address) -> &Segments {
        if address < COLD_START { self.log.segments() } else { self.cold.own_segments() }
    }

    fn set_limits(&mut self, demand: Demand) {
        let (floor, share) = (demand.log_floor_slabs, self.lease.outlook().log_share_slabs);
        self.limits =
            LogLimits::new(&self.config, self.lease.geometry(), self.index.tally(), floor, share);
    }

    fn demand(&self) -> Demand {
        let price = self.row_price();
        Demand {
            promised_slabs: self.log.promised_slabs(),
            reserved_bytes: self.index.tally().reserved_bytes
                + self.reservations.bytes(&self.index, price),
            cushion_slabs: self.limits.cushion_slabs(self.log_length(), self.cold.adopted()),
            stuck_slabs: self.stuck_segments,
            cold_slabs: self.cold.count(),
            is_adopting: self.cold.adopted() > 0,
            is_root_stale: self.log.is_root_stale(&self.lease),
            unusable_drives: self.io.unusable_drives(),
            ..least_demand(&self.index, self.image_size, self.lease.geometry(), price)
        }
    }

    pub fn row_price(&self) -> RowPrice {
        RowPrice::new(&self.config, self.lease.outlook().capacity_units, self.lease.version())
    }

    /// Logs whatever the index still expects to find in a unit whose direct write has failed.
    fn rescue(&mut self, write: DirectWrite) {
        let (unit, first_block, data) = (write.unit, write.first_block, write.data());
        let whole = baton_proto::Blocks { first: first_block, count: UNIT_BLOCKS as u32 };
        let (extent, at) = (whole.extent(), unit_of(first_block as u8));
        self.move_entries(|logged| logged.units.contains(&unit));
        let owner = self.index.volumes().find_map(|(id, volume)| {
            let mut rows = volume.rows(extent, ALL_VERSIONS);
            rows.find(|(_, it)| it.row.homes[at] == Some(unit)).map(|(row, _)| (id, row))
        });
        let Some((id, row)) = owner else { return };
        let view = self.index.volume(id).view(row, None);
        let blocks = within(whole, extent).zip(data.chunks(BLOCK_BYTES));
        let blocks = blocks.map(|(block, bytes)| (block, view.slot(block), data.slice_ref(bytes)));
        let blocks = blocks.filter(|(block, ..)| view.extent.loose.get(*block).is_none());
        let blocks: Vec<_> = blocks.filter(|(_, slot, _)| slot.place == Place::Home).collect();
        self.stats.relogged_blocks += blocks.len() as u64;
        self.put_unit((id, row), blocks, false, Some(at));
    }

    fn lose(&mut self, loss: Loss) {
        self.move_entries(|logged| logged.is_hit_by(&loss));
        self.record(Change::Lost(loss.clone()));
        loss.drives.iter().for_each(|drive| self.log.drop_direct_writes(*drive));
        self.log.note_rescue();

        // What is lost is not ours to free: its number may be another drive's by now.
        self.pages.forget(&loss);
        self.cells.forget(&loss);
        for (position, freed) in std::mem::take(&mut self.garbage) {
            let Freed::Index(garbage) = freed else {
                self.garbage.push_back((position, freed));
                continue;
            };
            let kept = garbage.into_parts().filter(|part| !part.is_hit_by(&loss));
            self.garbage.extend(kept.map(|part| (position, Freed::Index(part))));
        }
    }

    /// Write-back takes the oldest blocks, so the newest part of a longer log would be of no use.
    fn cache_bytes(&self) -> u64 {
        let log_bytes = self.limits.target * self.lease.geometry().slab_bytes();
        if log_bytes <= self.config.cached_log_bytes { log_bytes } else { 0 }
    }

    fn trim_cache(&mut self) {
        let (geometry, bytes_max) = (self.lease.geometry(), self.config.cached_log_bytes);
        let oldest = self.referred_segments().next().filter(|_| self.cache_bytes() > 0);
        let needed = oldest.map_or(Address::MAX, |segment| geometry.addresses(segment).start);
        self.log.cache_mut().trim(needed, bytes_max);
    }

    /// Space is reused only once no restart could point to it, and nothing is reading or writing it.
    /// Returns when it wants another turn.
    pub fn collect_garbage(&mut self, now: Time) -> Option<Time> {
        let (mut units, slab_blocks) = (Vec::new(), self.lease.geometry().slab_blocks);
        let (mut wake_at, mut cells) = (Some(now), 0);
        for _ in 0..self.garbage.len() {
            let paid = (units.len() + cells) / UNITS_PER_COST;
            let Some((position, freed)) = self.garbage.pop_front_if(|(at, _)| {
                *at <= self.log.settled() || Bug::FreedBeforeSettled.is_planted()
            }) else {
                break;
            };
            self.garbage_since = None;
            let mut keep = |freed| {
                self.garbage.push_back((position, freed));
                // The end of the operation that it waits for brings the next turn.
                wake_at = None;
            };
            match freed {
                Freed::Slab(slab)
                    if self.io.is_busy(self.lease.geometry().start(slab), slab_blocks) =>
                {
                    keep(freed)
                }
                Freed::Slab(slab) => self.lease.free_slab(slab),
                Freed::Index(Garbage::Group(group)) => {
                    for chunk in group.chunks() {
                        self.garbage.push_front((
                            position,
                            Freed::Index(Garbage::Chunk(Box::new(chunk.clone()))),
                        ));
                    }
                    cells += group.chunks().len();
                }
                Freed::Index(garbage) => {
                    for part in garbage.into_parts() {
                        let is_held = |unit| {
                            let cells = Cell { unit, within: 0 }..=Cell { unit, within: u8::MAX };
                            self.held.range(cells).next().is_some()
                        };
                        match part {
                            Garbage::Unit(unit) if is_held(unit) => keep(Freed::Index(part)),
                            Garbage::Cell(cell) if self.held.contains(&cell) => {
                                keep(Freed::Index(part))
                            }
                            Garbage::Unit(unit) if !self.io.is_busy(unit.start(), UNIT_BLOCKS) => {
                                units.push(unit)
                            }
                            Garbage::Page(page) if !self.io.is_busy(page.location(), 1) => {
                                units.extend(self.pages.free(page.cell()))
                            }
                            Garbage::Cell(cell) if !self.io.is_busy(cell.location(), 1) => {
                                cells += 1;
                                units.extend(self.cells.free(cell))
                            }
                            part => keep(Freed::Index(part)),
                        }
                    }
                }
            }
            if !self
                .budget
                .spend(((units.len() + cells) / UNITS_PER_COST - paid) as u64 * EXTENT_COST)
            {
                break;
            }
        }
        if !units.is_empty() {
            self.lease.free_units(units);
        }
        wake_at.filter(|_| self.garbage.front().is_some_and(|it| it.0 <= self.log.settled()))
    }

    /// Sees that the garbage is settled in time. Returns when it wants another turn.
    pub fn await_garbage(&mut self, now: Time) -> Option<Time> {
        let &(position, _) = self.garbage.front()?;
        if position <= self.log.settled() {
            return None;
        }
        let overdue_at = *self.garbage_since.get_or_insert(now) + GARBAGE_PATIENCE;
        if now >= overdue_at || self.space() != Space::Ample || self.is_short_of_slabs() {
            self.log.settle(self.garbage.back().map_or(position, |(last, _)| position.max(*last)));
            return None;
        }
        Some(overdue_at)
    }
}

/// What a store needs for its index's sake.
pub fn least_demand(index: &Index, size: ImageSize, geometry: Geometry, price: RowPrice) -> Demand {
    let image_blocks = size.correct(index.image_blocks());
    // From the start of one checkpoint to the end of the next, with room for the estimate to be low.
    let replayed = (CHECKPOINT_SPACING + 4) * image_blocks / geometry.slab_blocks;
    Demand {
        owed_units: index.tally().units_to_take(),
        row_units: price.bytes(index.tally().data_rows, index.tally().buried_rows)
            / UNIT_BYTES as u64,
        log_floor_slabs: LOG_FLOOR_SLABS + replayed,
        emergency_slabs: emergency_slabs(image_blocks, geometry),
        ..Demand::default()
    }
}

/// A free cell in one of these units, on the drive `near` if that is given.
fn take_free_cell<D: Device>(
    shared: &mut SharedUnits,
    lease: &Lease<D>,
    near: Option<DriveNumber>,
) -> Option<Cell> {
    let drives = lease.drives().iter().map(|drive| drive.number);
    let mut drives = drives.filter(|it| lease.is_usable(*it) && near.is_none_or(|at| at == *it));
    drives.find_map(|drive| shared.take(drive))
}

/// A cell in a new unit. But the pool may choose another drive, where one of these has room already.
fn take_new_cell<D: Device>(
    shared: &mut SharedUnits,
    lease: &mut Lease<D>,
    near: Option<DriveNumber>,
) -> Option<Cell> {
    let unit = lease.take_units(1, near, true).pop()?;
    let found = shared.take(unit.drive).inspect(|_| lease.free_units([unit]));
    Some(found.unwrap_or_else(|| shared.claim(Cell { unit, within: 0 })))
}

fn encode(change: &Change, version: Version, record: &mut Vec<u8>) {
    version.stamp(record, |record| {
        postcard::serialize_with_flavor(change, Appending(record)).expect("a change is plain data");
    });
}

/// Most of a record is single bytes, which are far cheaper to push than to copy.
struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..16 => bytes.iter().for_each(|byte| self.0.push(*byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

fn note_places(
    referrers: &mut BTreeMap<u64, Vec<ExtentKey>>,
    geometry: Geometry,
    key: ExtentKey,
    places: impl Iterator<Item = Place>,
) {
    for place in places {
        if let Place::Log(address) = place {
            note_referrer(referrers, geometry.segment(address), key);
        }
    }
}

fn note_referrer(referrers: &mut BTreeMap<u64, Vec<ExtentKey>>, segment: u64, key: ExtentKey) {
    let keys = referrers.entry(segment).or_default();
    if keys.last() != Some(&key) {
        keys.push(key);
    }
}
