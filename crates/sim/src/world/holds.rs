//! The steps of a held migration, as its orchestrator and the two hypervisors take them.

use baton_proto::{Grant, HostId, VolumeId};

use super::World;
use crate::controller::{End, Plan};
use crate::guest::{BLOCK_SECTORS, Verb};
use crate::host::Host;
use crate::hypervisor::{LiveMigration, Source};
use crate::network::Pid;

impl World {
    /// Says whether it has begun: the VM must be at home, and on another host.
    pub fn begin_held(&mut self, vm: usize, host: Pid) -> bool {
        if self.home(vm).is_none_or(|home| home == host) {
            return false;
        }
        self.begin(vm, host, Plan::Held(None));
        let row = self.controller.catalog().vms[vm].clone();
        let (from, to) = (row.home.expect("it is at home"), row.moving.expect("it has begun").to);
        self.logbook.migration = Some(LiveMigration::new(vm, from, to));
        true
    }

    pub fn held(&self) -> &LiveMigration {
        self.logbook.migration.as_ref().expect("a held migration is under way")
    }

    /// The offers are made, and the source is paused with no request unanswered.
    pub fn may_start_copy(&self) -> bool {
        let LiveMigration { vm, from, .. } = *self.held();
        let guests = self.hosts.iter().filter_map(|host| host.guests.get(&from.generation));
        self.controller.catalog().vms[vm].moving.is_some_and(|it| it.is_exported)
            && self.held().source() != Source::Runs
            && !self.held().has_copy()
            && guests.into_iter().all(|guest| guest.oldest_request().is_none())
    }

    pub fn set_source(&mut self, source: Source) {
        self.step(format_args!("the source: {source:?}")).set_source(source);
    }

    pub fn start_copy(&mut self) {
        assert!(self.may_start_copy());
        self.step(format_args!("the destination starts")).start_copy();
    }

    /// Unless `is_noticed`, its agent learns that the client has gone only when the hold is lifted.
    pub fn destroy_copy(&mut self, is_noticed: bool) {
        self.step(format_args!("the destination is destroyed")).destroy_copy();
        let to = self.held().to;
        self.host_mut(to.host).hang_up(to.generation, is_noticed);
    }

    /// An event of the source's hypervisor reaches its agent, whatever has happened since.
    pub fn prompt_source(&mut self) {
        let from = self.step(format_args!("an event reaches the source")).from;
        self.host_mut(from.host).prompt(from.generation);
    }

    /// Has the guest at one end write a block, as soon as it runs.
    pub fn write_at(&mut self, end: Grant, volume: VolumeId) {
        if let Some(guest) = self.host_mut(end.host).guests.get_mut(&end.generation) {
            guest.request(Verb::Write, volume, 0..BLOCK_SECTORS);
        }
        self.wake_all();
    }

    /// From here on both guests run until they are fenced, and a finish excuses a stale one.
    pub fn end_held(&mut self, end: End) {
        self.step(format_args!("{end:?}"));
        let migration = self.logbook.migration.take().expect("it is under way");
        let lead = self.controller.catalog().vms[migration.vm].volumes[0];
        let report = self.state(lead).map(|it| it.ownership.report_hold(migration.from));
        let is_withdrawn = report.is_some_and(|it| it.has_withdrawn(migration.to.generation));
        self.own_work.withdrawn_yields += u64::from(is_withdrawn);
        self.own_work.yielded_moves += u64::from(migration.has_switched());
        self.own_work.stale_guests += u64::from(migration.has_held_stale_writes());
        self.controller.end_held(migration.vm, end);
    }

    fn step(&mut self, what: std::fmt::Arguments) -> &mut LiveMigration {
        self.trace.note(self.now, format_args!("ACT held migration: {what}"));
        self.wake_all();
        self.logbook.migration.as_mut().expect("a held migration is under way")
    }

    fn host_mut(&mut self, id: HostId) -> &mut Host {
        self.hosts.iter_mut().find(|host| host.id == id).expect("it is one of the hosts")
    }
}
