//! The pool as one shard sees it.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use baton_proto::{Time, Version};
use parking_lot::Mutex;

use super::allocator::Half;
use super::footprint::Footprint;
use super::ledger::{Claim, Demand, DriveState, Ledger, Outlook, Provision};
use crate::bits::Bits;
use crate::drive::{Device, Provisioning, Queue};
use crate::io::{Finished, Io, Purpose};
use crate::layout::{DriveId, DriveNumber, Geometry, Slab, Unit};

/// How stale a shard's outlook may be, unless it has taken or returned space since.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(5);

/// A drive that has not failed.
#[derive(Clone)]
pub struct DriveView<D> {
    pub number: DriveNumber,
    pub id: DriveId,
    pub device: D,
    pub is_draining: bool,
}

pub struct Lease<D> {
    ledger: Arc<Mutex<Ledger<D>>>,
    version: Arc<AtomicU8>,
    geometry: Geometry,
    shard: u16,
    outlook: Outlook,
    /// The drives as of this revision of the ledger.
    drives: (u64, Vec<DriveView<D>>),
    suspects: Vec<DriveNumber>,
    told: Option<(Demand, Time)>,
    provision: Option<Provision>,
    /// It is backing one slab after another.
    is_stocking: bool,
    /// Slabs that have been written to, and that the log takes before any other.
    spares: Vec<Slab>,
    /// What the other shards had read and written at the last exchange.
    others_bytes: u64,
}

impl<D: Device> Lease<D> {
    pub fn new(
        ledger: Arc<Mutex<Ledger<D>>>,
        version: Arc<AtomicU8>,
        geometry: Geometry,
        shard: u16,
    ) -> Self {
        let (outlook, drives, suspects, told, provision, spares) = Default::default();
        let mut lease = Self {
            ledger,
            version,
            geometry,
            shard,
            outlook,
            drives,
            suspects,
            told,
            provision,
            is_stocking: false,
            spares,
            others_bytes: 0,
        };
        lease.refresh_drives();
        lease
    }

    /// The one to write in.
    pub fn version(&self) -> Version {
        Version(self.version.load(Ordering::Acquire))
    }

    pub fn geometry(&self) -> Geometry {
        self.geometry
    }

    pub fn shard(&self) -> u16 {
        self.shard
    }

    pub fn outlook(&self) -> &Outlook {
        &self.outlook
    }

    pub fn drives(&self) -> &[DriveView<D>] {
        &self.drives.1
    }

    pub fn drive(&self, number: DriveNumber) -> Option<&DriveView<D>> {
        self.drives().iter().find(|drive| drive.number == number)
    }

    /// The device that holds this slab, unless it has left the pool.
    pub fn device_of(&self, slab: Slab) -> Option<&D> {
        self.drive(slab.drive).filter(|drive| drive.id == slab.drive_id).map(|drive| &drive.device)
    }

    /// Whether new data may go to this drive.
    pub fn is_active(&self, number: DriveNumber) -> bool {
        self.drive(number).is_some_and(|drive| !drive.is_draining)
    }

    pub fn is_active_slab(&self, slab: Slab) -> bool {
        self.device_of(slab).is_some() && self.is_active(slab.drive)
    }

    pub fn is_suspect(&self, number: DriveNumber) -> bool {
        self.suspects.contains(&number)
    }

    /// Whether new data should go to this drive.
    pub fn is_usable(&self, number: DriveNumber) -> bool {
        self.is_active(number) && !self.is_suspect(number)
    }

    /// Whether a draining drive still holds anything, of any shard.
    pub fn is_drain_unfinished(&self) -> bool {
        self.drives().iter().any(|drive| drive.is_draining)
            && self.ledger.lock().drives().any(|drive| drive.state() == DriveState::Draining)
    }

    /// Those of its drives that have left since it last [refreshed](Self::refresh_drives) them, each with whether
    /// it has been written off. Any other was drained first.
    pub fn departed(&self) -> Vec<(DriveNumber, bool)> {
        let ledger = self.ledger.lock();
        let has_failed = |id| ledger.drives().find(|it| it.label.id == id).map(|it| it.has_failed);
        let all = self.drives().iter().map(|it| (it.number, has_failed(it.id)));
        all.filter(|it| it.1 != Some(false)).map(|(number, it)| (number, it.is_some())).collect()
    }

    pub fn have_drives_changed(&self) -> bool {
        self.outlook.revision != self.drives.0
    }

    /// From now on the shard may be given space on any of [`drives`](Self::drives). It must forget
    /// the others before it next takes or returns any.
    pub fn refresh_drives(&mut self) {
        let ledger = &mut *self.ledger.lock();
        let views = ledger.drives().filter(|drive| !drive.has_failed).map(|drive| DriveView {
            number: drive.label.number,
            id: drive.label.id,
            device: drive.device.clone().expect("it has not failed"),
            is_draining: drive.label.is_draining,
        });
        self.drives.1 = views.collect();
        (self.drives.0, self.told) = (ledger.acknowledge(self.shard), None);
        self.outlook = ledger.outlook();
    }

    /// Tells the pool what the shard needs and what its drives have done, and takes the next step
    /// in keeping the stock.
    pub fn exchange<Q: Queue<Device = D>>(&mut self, now: Time, demand: Demand, io: &mut Io<Q>) {
        if self.told.is_some_and(|(told, at)| told == demand && now - at < EXCHANGE_INTERVAL) {
            return;
        }
        self.told = Some((demand, now));
        let ledger = &mut *self.ledger.lock();
        ledger.set_demand(self.shard, demand);
        io.take_counts().into_iter().for_each(|(drive, counts)| ledger.count(drive, counts));
        ledger.measure(now);
        let node_bytes: u64 = ledger.drives().map(|it| it.counts.moved_bytes()).sum();
        self.others_bytes = node_bytes.wrapping_sub(io.totals().moved_bytes());
        if self.provision.is_none()
            && let Some(provision) = ledger.next_provision(true).or_else(|| ledger.next_trim(now))
        {
            self.provision = Some(provision);
            io.start(Purpose::Provision, provision.slab.drive, provision.operation(self.geometry));
        }
        self.is_stocking = self.provision.is_some_and(|it| !it.is_discard());
        self.outlook = ledger.outlook();
        self.suspects.clear();
        self.suspects.extend(ledger.drives().filter(|it| it.is_suspect).map(|it| it.label.number));
    }

    /// A running count of what all shards have read and written. It falls when a drive is removed.
    pub fn node_bytes<Q: Queue>(&self, io: &Io<Q>) -> u64 {
        self.others_bytes.wrapping_add(io.totals().moved_bytes())
    }

    pub fn finish_provision(&mut self, done: &Finished) {
        let provision = self.provision.take().expect("one was started");
        self.is_stocking &= done.result.is_ok();
        assert!(!done.is_abandoned() || done.result == Err(ErrorKind::TimedOut));
        self.change(|ledger, _| ledger.finish_provision(provision, done.result));
    }

    /// Whether homes may be lacking only until the stock has caught up.
    pub fn awaits_stock(&self) -> bool {
        self.is_stocking && self.ledger.lock().lacks_stock()
    }

    /// If so, its end brings another turn.
    pub fn is_provisioning(&self) -> bool {
        self.provision.is_some()
    }

    /// Fills the stock, and waits for that. It is for start-up, when no shard runs yet.
    pub fn provision_now(&mut self, demand: Demand) {
        let ledger = &mut *self.ledger.lock();
        ledger.set_demand(self.shard, demand);
        while let Some(provision) = ledger.next_provision(false) {
            let mut operation = provision.operation(self.geometry);
            let device = self.device_of(provision.slab).ok_or(ErrorKind::NotFound);
            let result = device.and_then(|it| it.run(&mut operation).map_err(|it| it.kind()));
            ledger.finish_provision(provision, result);
        }
        self.outlook = ledger.outlook();
    }

    /// The drive has long failed every write.
    pub fn report_lapsed(&mut self, drive: DriveNumber) {
        self.change(|ledger, _| ledger.lapse(drive));
    }

    pub fn end_probation(&mut self, drive: DriveNumber) {
        self.change(|ledger, _| ledger.end_probation(drive));
    }

    /// Tells the pool at once, so that no other shard counts on the same slabs.
    pub fn tell(&mut self, demand: Demand) {
        self.change(|ledger, shard| ledger.set_demand(shard, demand));
    }

    /// The same, unless the node then lacks room for all that is reserved. Returns how many bytes it does.
    pub fn try_to_tell(&mut self, demand: Demand) -> u64 {
        self.change(|ledger, shard| ledger.try_to_set_demand(shard, demand))
    }

    /// It lies on one of the `shunned` drives only if no other will do.
    pub fn take_slab(&mut self, claim: Claim, shunned: Bits) -> Option<Slab> {
        self.trim_spares(if shunned.is_empty() && claim != Claim::Emergency {
            u64::MAX
        } else {
            0
        });
        self.spares.pop().or_else(|| self.change(|it, shard| it.take_slab(shard, claim, shunned)))
    }

    pub fn set_log_drive(&mut self, id: DriveId) {
        self.change(|ledger, shard| ledger.set_log_drive(shard, id));
    }

    /// Returns the drive that the log's slabs come from next, for about this many.
    pub fn move_log(&mut self, slabs: u64) -> Option<DriveNumber> {
        let to = self.change(|ledger, shard| ledger.move_log(shard, slabs));
        if self.spares.iter().any(|slab| Some(slab.drive) != to) {
            self.trim_spares(0);
        }
        to
    }

    pub fn take_trial_slab(&mut self, drive: DriveNumber) -> Option<Slab> {
        self.change(|ledger, shard| ledger.take_trial_slab(shard, drive))
    }

    /// Whether an emergency checkpoint could have `slabs`, if it gives back `returned` at its end.
    pub fn allows_emergency(&self, slabs: u64, returned: u64) -> bool {
        self.ledger.lock().allows_emergency(self.shard, slabs, returned)
    }

    /// The same, and if so they are kept for it.
    pub fn ask_for_emergency(&mut self, slabs: u64, returned: u64) -> bool {
        self.change(|ledger, shard| {
            ledger
                .allows_emergency(shard, slabs, returned)
                .then(|| ledger.set_granted(shard, slabs))
                .is_some()
        })
    }

    /// Gives up what the emergency checkpoint has not taken.
    pub fn end_emergency(&mut self) {
        self.change(|ledger, shard| ledger.set_granted(shard, 0));
    }

    /// A fresh slab for the log, if that would lie in room that has never been written.
    pub fn take_thin_slab(&mut self) -> Option<Slab> {
        let is_thin = |it: &DriveView<D>| {
            matches!(it.device.provisioning(), Provisioning::Thin { .. })
                && !it.device.is_preallocated()
        };
        let take =
            |it: &mut Ledger<D>, shard| it.take_slab(shard, Claim::Spare(Half::Logs), Bits::NONE);
        self.drives().iter().all(is_thin).then(|| self.change(take))?
    }

    pub fn keep_spare(&mut self, slab: Slab) {
        self.spares.push(slab);
    }

    /// Gives back the spares beyond this count, or on a drive that is leaving or failing. Returns
    /// how many are left.
    pub fn trim_spares(&mut self, count: u64) -> u64 {
        for at in (0..self.spares.len()).rev() {
            let slab = self.spares[at];
            if at as u64 >= count || !self.is_active_slab(slab) || self.is_suspect(slab.drive) {
                self.spares.remove(at);
                self.free_slab(slab);
            }
        }
        self.spares.len() as u64
    }

    /// The free slabs beyond the homes that are owed and two emergency checkpoints for each shard, if
    /// it has those.
    pub fn spare_slabs(&self) -> Option<u64> {
        let Outlook { free_slabs, owed_slabs, emergency_slabs, .. } = self.outlook;
        free_slabs.checked_sub(owed_slabs + 2 * emergency_slabs)
    }

    /// Whether the node could open another slab for units only by going beyond its capacity.
    pub fn is_at_capacity(&self) -> bool {
        let Outlook { free_slabs, borrowed_slabs, emergency_slabs, .. } = self.outlook;
        borrowed_slabs > 0 && free_slabs <= borrowed_slabs + 2 * emergency_slabs
    }

    /// At start-up, once every shard has claimed its space and told what it needs. Returns how many
    /// shards the pool has room for, which is at least `least`.
    pub fn fit_shards(&mut self, least: u16) -> u16 {
        self.change(|ledger, _| {
            ledger.fit_shards(least);
            ledger.shards()
        })
    }

    /// It lies among the homes, so that commits keep the slabs that have been written before.
    pub fn take_cold_slab(&mut self) -> Option<Slab> {
        self.change(|ledger, shard| ledger.take_slab(shard, Claim::Spare(Half::Homes), Bits::NONE))
    }

    pub fn free_slab(&mut self, slab: Slab) {
        self.change(|ledger, shard| ledger.free_slab(shard, slab));
    }

    /// All of them, or none, and on one drive if that has room. Those that `are_needed` are for what has been accepted already.
    pub fn take_units(
        &mut self,
        count: usize,
        mut near: Option<DriveNumber>,
        are_needed: bool,
    ) -> Vec<Unit> {
        self.change(|ledger, shard| {
            let take =
                |_| ledger.take_unit(shard, near, are_needed).inspect(|it| near = Some(it.drive));
            let mut units: Vec<_> = (0..count).map_while(take).collect();
            if units.len() < count {
                units.drain(..).for_each(|unit| ledger.free_unit(unit));
            }
            units
        })
    }

    /// How many units the pool has handed out on this drive, unless that has left it.
    pub fn used_units(&self, id: DriveId) -> Option<u64> {
        let ledger = self.ledger.lock();
        let drive = ledger.drives().find(|it| it.label.id == id && !it.has_failed)?;
        Some(drive.allocator.used_units())
    }

    /// Those of them whose slabs are being emptied.
    pub fn units_to_move(&self, units: impl Iterator<Item = Unit>) -> Vec<Unit> {
        let ledger = self.ledger.lock();
        units.filter(|unit| ledger.should_move(*unit)).collect()
    }

    /// A new place for one of those.
    pub fn take_unit_for(&mut self, unit: Unit) -> Option<Unit> {
        self.change(|ledger, _| ledger.take_unit_for(unit))
    }

    pub fn free_units(&mut self, units: impl IntoIterator<Item = Unit>) {
        self.change(|ledger, _| units.into_iter().for_each(|unit| ledger.free_unit(unit)));
    }

    /// At start-up. Fails if its drive is gone, or if another shard has claimed it.
    pub fn claim_slab(&mut self, slab: Slab) -> bool {
        self.change(|ledger, shard| ledger.claim_slab(shard, slab))
    }

    /// At start-up. Returns those that another shard has claimed. That happens only if
    /// one of the two logs has gone back in time.
    pub fn claim_units(&mut self, footprint: &Footprint) -> Vec<Unit> {
        let (ledger, mut contested) = (&mut *self.ledger.lock(), Vec::new());
        for (drive, number, units) in footprint.slabs(self.geometry) {
            let slab = self.drive(drive).map(|view| Slab { drive, drive_id: view.id, number });
            let Some(allocator) = slab.and_then(|slab| ledger.allocator_of(slab)) else { continue };
            let first = number * self.geometry.slab_units() as u32;
            let unit = |within| Unit { drive, number: first + u32::from(within) };
            contested.extend(allocator.claim_units(number, units).iter().map(unit));
        }
        contested
    }

    fn change<T>(&mut self, change: impl FnOnce(&mut Ledger<D>, u16) -> T) -> T {
        self.told = None;
        let ledger = &mut *self.ledger.lock();
        let result = change(ledger, self.shard);
        self.outlook = Outlook { revision: self.outlook.revision, ..ledger.outlook() };
        result
    }
}
