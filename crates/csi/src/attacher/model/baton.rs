//! Baton's connections, holds and fences, with each call as one step. It follows the table in
//! `control/attachments/connections.rs`, and shares that file's decisions through `baton_plan`.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use baton_plan::connections::{Side, wish_without};
use baton_plan::handoff::Wish;

use crate::attacher::facts::{Attachment, Connection, Migration};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Baton {
    attachments: BTreeMap<String, Vm>,
    /// How often each connection has been made, by its name and volume.
    made: BTreeMap<(String, String), u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Vm {
    host: String,
    /// The owner's generation of each volume.
    disks: BTreeMap<String, u64>,
    connections: Vec<Connection>,
    migration: Option<Move>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Move {
    to: String,
    generation: u64,
    is_switched: bool,
    is_written: bool,
    is_yielded: bool,
    may_have_moved: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Lands,
    Held,
    Fenced,
}

impl Baton {
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.attachments.keys()
    }

    pub fn connections(&self) -> impl Iterator<Item = &Connection> {
        self.attachments.values().flat_map(|it| &it.connections)
    }

    /// How often the same connection has been made, at most.
    pub fn repeats(&self) -> u8 {
        self.made.values().copied().max().unwrap_or(0)
    }

    pub fn show(&self, name: &str) -> Attachment {
        let Some(vm) = self.attachments.get(name) else { return Attachment::default() };
        let open = vm.migration.as_ref().filter(|it| !it.is_switched);
        let migration = open.map(|it| Migration {
            id: String::new(),
            generation: it.generation,
            to: it.to.clone(),
        });
        Attachment { host: vm.host.clone(), connections: vm.connections.clone(), migration }
    }

    /// Returns the generation of the connection's device, unless the call is refused.
    pub fn connect(&mut self, vm: &str, name: &str, volume: &str, host: &str) -> Option<u64> {
        if self.attachments.iter().any(|(other, it)| other != vm && it.disks.contains_key(volume)) {
            return None;
        }
        let new =
            || Vm { host: host.into(), disks: [].into(), connections: vec![], migration: None };
        let vm = self.attachments.entry(vm.into()).or_insert_with(new);
        let key = (name.to_owned(), volume.to_owned());
        let made = self.made.get(&key).copied().unwrap_or(0);
        // Numbers that don't depend on the order of calls make for far fewer states.
        let number = |kind: u8| {
            BuildHasherDefault::<DefaultHasher>::new().hash_one((name, volume, made, kind)) >> 48
        };
        while !vm.connections.iter().any(|it| it.volume == volume && it.name == name) {
            let is_disk = vm.connections.iter().any(|it| it.volume == volume);
            let is_in_use = vm.is_open_on(&vm.host, None);
            match vm.migration.clone() {
                Some(it) if it.is_switched || !is_in_use => {
                    vm.leave_source()?;
                    continue;
                }
                Some(it) if !is_disk || it.to != host => return None,
                Some(it) => {
                    let has_arrived = vm.is_open_on(host, Some(volume))
                        || vm.is_open_on(host, None) && it.may_have_moved;
                    if has_arrived && !it.is_yielded {
                        vm.end_migration();
                        continue;
                    }
                }
                None if vm.host != host && is_in_use && !is_disk => return None,
                None if vm.host != host => {
                    let (to, generation) = (host.into(), number(is_in_use.into()));
                    vm.migration = Some(Move { to, generation, ..Move::default() });
                    if !is_in_use {
                        continue;
                    }
                }
                None if !is_disk => _ = vm.disks.insert(volume.into(), number(2)),
                None => {}
            }
            let (id, is_closed) = (number(3), false);
            let (name, volume, host) = (name.into(), volume.into(), host.into());
            vm.connections.push(Connection { name, id, volume, host, is_closed });
            vm.connections.sort_by(|a, b| a.name.cmp(&b.name));
            self.made.insert(key.clone(), made + 1);
        }
        let found = vm.connections.iter().find(|it| it.volume == volume && it.name == name)?;
        match &vm.migration {
            _ if found.is_closed => None,
            Some(it) if it.to == host => Some(it.generation),
            _ => (vm.host == host).then(|| vm.disks[volume]),
        }
    }

    /// The source counts as idle during the call, which leaves more migrations open.
    pub fn disconnect(&mut self, meant: &Connection) {
        let has_it = |vm: &&mut Vm| vm.connections.iter().any(|it| it.id == meant.id);
        let Some(vm) = self.attachments.values_mut().find(has_it) else { return };
        while let Some(mut migration) = vm.migration.clone() {
            let side = |it: &Connection| match it.host == migration.to {
                _ if it.is_closed => Side::Neither,
                true => Side::Destination,
                false => Side::Source,
            };
            let sides = vm.connections.iter().map(|it| (it.id, (it.volume.as_str(), side(it))));
            let (ended, rest): (Vec<_>, Vec<_>) = sides.partition(|it| it.0 == meant.id);
            let (ended, rest) = (ended[0].1, Vec::from_iter(rest.iter().map(|it| it.1)));
            let disks = Vec::from_iter(vm.disks.keys().map(String::as_str));
            let wish = |may_have_moved| wish_without(ended, &rest, &disks, may_have_moved);
            let mut may_have_moved = migration.may_have_moved;
            may_have_moved |= wish(may_have_moved) == Wish::Abort
                && rest.iter().any(|it| it.1 == Side::Destination);
            let was_last_here = ended.1 == Side::Destination && !rest.contains(&ended);
            match wish(may_have_moved) {
                _ if migration.is_switched => vm.end_migration(),
                Wish::Abort => vm.end_migration(),
                Wish::Finish if vm.leave_source().is_none() => return,
                Wish::Finish => {}
                _ => {
                    migration.may_have_moved = may_have_moved || was_last_here;
                    vm.migration = Some(migration);
                    return vm.connections.retain(|it| it.id != meant.id);
                }
            }
        }
        vm.connections.retain(|it| it.id != meant.id);
        vm.shed_disks();
        self.attachments.retain(|_, vm| !vm.disks.is_empty());
    }

    pub fn abort(&mut self, generation: u64) {
        let is_it = |it: &Move| it.generation == generation && !it.is_switched;
        let vms = self.attachments.values_mut();
        vms.filter(|vm| vm.migration.as_ref().is_some_and(is_it)).for_each(Vm::end_migration);
    }

    /// The source's agent has heard that the guest with this device has left.
    pub fn hear_departure(&mut self, volume: &str, generation: u64) {
        let vms =
            self.attachments.values_mut().filter(|it| it.disks.get(volume) == Some(&generation));
        let open = vms.filter_map(|it| it.migration.as_mut()).filter(|it| !it.is_switched);
        open.for_each(|it| it.is_yielded = true);
    }

    pub fn fate(&self, volume: &str, generation: u64) -> Fate {
        let vm = self.attachments.values().find(|it| it.disks.contains_key(volume));
        match vm.map(|vm| (vm.disks[volume], &vm.migration)) {
            Some((owner, _)) if owner == generation => Fate::Lands,
            Some((_, Some(it))) if it.generation == generation => match it.is_held() {
                true => Fate::Held,
                false => Fate::Lands,
            },
            _ => Fate::Fenced,
        }
    }

    pub fn write(&mut self, volume: &str, generation: u64) -> Fate {
        let fate = self.fate(volume, generation);
        let vm = self.attachments.values_mut().find(|it| it.disks.contains_key(volume));
        if let Some(vm) = vm.filter(|_| fate == Fate::Lands) {
            match &mut vm.migration {
                Some(it) if it.generation == generation => vm.switch(),
                Some(it) if it.is_yielded => vm.end_migration(),
                Some(it) => it.is_written = true,
                None => {}
            }
        }
        fate
    }
}

impl Move {
    fn is_held(&self) -> bool {
        self.is_written && !self.is_yielded && !self.is_switched
    }
}

impl Vm {
    fn is_open_on(&self, host: &str, volume: Option<&str>) -> bool {
        let mut open = self.connections.iter().filter(|it| it.host == host && !it.is_closed);
        open.any(|it| volume.is_none_or(|volume| volume == it.volume))
    }

    fn switch(&mut self) {
        let Some(Move { to, generation, .. }) = self.migration.take() else { return };
        self.disks.values_mut().for_each(|it| *it = generation);
        self.host = to.clone();
        self.migration = Some(Move { to, generation, is_switched: true, ..Move::default() });
    }

    /// It is refused while the destination may be stale.
    fn leave_source(&mut self) -> Option<()> {
        self.migration.as_ref().filter(|it| !it.is_held())?;
        self.switch();
        self.end_migration();
        Some(())
    }

    /// It finishes one that has switched, and aborts any other.
    fn end_migration(&mut self) {
        self.migration = None;
        self.connections.iter_mut().for_each(|it| it.is_closed |= it.host != self.host);
        self.shed_disks();
    }

    fn shed_disks(&mut self) {
        self.disks.retain(|volume, _| self.connections.iter().any(|it| it.volume == *volume));
    }
}
