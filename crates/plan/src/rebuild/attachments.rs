//! Attachments and migrations, from the labels of the grants that volumes' logs hold.

use std::collections::BTreeMap;

use baton_proto::{
    Connection, EndedMigration, FrontEnd, Generation, GrantLabel, MigrationLabel, State, VolumeId,
};

use super::{Socket, Sockets, Standing, Volume, Volumes, rename_duplicates};
use crate::aside;

#[derive(Debug, PartialEq)]
pub struct Attachment {
    pub name: String,
    /// During a migration, its source. The lead volume is then asked whether it has switched.
    pub host: String,
    /// The first is the lead volume.
    pub disks: Vec<Disk>,
    /// The one that is under way, or else the one that brought it here.
    pub migration: Option<Migration>,
}

#[derive(Debug, PartialEq)]
pub struct Disk {
    pub volume: VolumeId,
    pub slot: u8,
    pub serial: Option<String>,
    pub discard_granularity: Option<u32>,
    pub front_end: FrontEnd,
    pub generation: Generation,
    pub socket: Socket,
    /// If not, it must leave: its attaching was cut short before any VM could have it, or it was set aside.
    pub is_claimed: bool,
    pub connections: Vec<Connection>,
}

#[derive(Debug, PartialEq)]
pub struct Migration {
    pub id: String,
    pub from: String,
    pub to: String,
    pub generation: Generation,
    /// The destination's.
    pub socket: Socket,
    pub is_finished: bool,
    pub is_held: bool,
    /// As in version 18, which logged no hold.
    pub is_held_by_export: bool,
}

impl Attachment {
    /// The migrations before its latest. One enters a log's list of those that have ended only with
    /// the release of its grant, so the one that brought it to its host is not there yet.
    pub fn earlier_migrations(&self, volumes: &Volumes) -> Vec<EndedMigration> {
        let mut earlier = BTreeMap::new();
        for it in self.disks.iter().flat_map(|disk| disk.past(volumes)) {
            earlier.entry(it.grant.generation).or_insert(it);
        }
        if let Some(latest) = &self.migration {
            earlier.remove(&latest.generation);
        }
        earlier.into_values().collect()
    }

    /// Whether it has the volume under that generation, or had before one of its migrations.
    pub fn has_had(&self, volumes: &Volumes, volume: VolumeId, generation: Generation) -> bool {
        self.disks.iter().filter(|disk| disk.volume == volume).any(|disk| {
            let mut past = disk.past(volumes).filter_map(|it| it.grant.migration);
            disk.generation == generation || past.any(|it| it.source == generation)
        })
    }
}

impl Disk {
    fn past(&self, volumes: &Volumes) -> impl Iterator<Item = EndedMigration> {
        let labels = &volumes[&self.volume].state.labels;
        let arrival = labels.grant(self.generation).filter(|it| it.migration.is_some());
        let arrival = arrival.map(|it| EndedMigration { grant: it.clone(), has_switched: true });
        labels.ended_migrations().iter().cloned().chain(arrival)
    }
}

/// What one volume's log says of its attachment.
struct Part<'a> {
    id: VolumeId,
    connections: &'a [Connection],
    /// Of its owner, or else of the grant that it is offered to.
    holder: &'a GrantLabel,
    is_claimed: bool,
    /// The source of its held migration has been released, ahead of the switch.
    is_fenced: bool,
    /// Of a migration that has been offered, or has switched and whose source can still read.
    under_way: Option<&'a GrantLabel>,
}

impl<'a> Part<'a> {
    fn of(id: VolumeId, volumes: &'a Volumes) -> Option<Self> {
        let State { ownership, labels, .. } = &volumes[&id].state;
        let [owner, offered] = [&ownership.owner, &ownership.offered]
            .map(|holder| labels.grant(holder.as_ref()?.grant.generation));
        let is_unfinished = |label: &&GrantLabel| {
            label.migration.as_ref().is_some_and(|it| labels.grant(it.source).is_some())
        };
        let is_aborted = |label: &GrantLabel| {
            let lead = ownership.hold().and_then(|hold| volumes.get(&hold.disks.first()?.0));
            lead.is_some_and(|Volume { state, .. }| {
                state.ownership.highest >= label.generation
                    && state.labels.grant(label.generation).is_none()
            })
        };
        let fenced =
            offered.filter(|it| owner.is_none() && ownership.hold().is_some() && !is_aborted(it));
        let under_way = fenced.or(offered.filter(is_unfinished)).or(owner.filter(is_unfinished));
        // A later attachment's offer has yet to displace an owner that is over.
        let attaching = offered.filter(|label| label.migration.is_none());
        let holder = attaching.or(owner).or(fenced)?;
        let connections = &labels.connections.connections;
        let (is_claimed, is_fenced) = (attaching.is_none(), fenced.is_some());
        Some(Self { id, connections, holder, is_claimed, is_fenced, under_way })
    }

    /// The label of this migration, if the volume has been offered to it.
    fn label_for(&self, generation: Generation) -> Option<&'a GrantLabel> {
        self.under_way.into_iter().chain([self.holder]).find(|it| it.generation == generation)
    }
}

pub(super) fn gather(
    volumes: &Volumes,
    sockets: Sockets,
    notes: &mut Vec<String>,
) -> Vec<Attachment> {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for (&id, volume) in volumes {
        let is_deleted = volume.state.labels.is_deleted;
        let Some(part) = Part::of(id, volumes).filter(|_| !is_deleted) else { continue };
        // A copy that is behind may name an owner of long ago. So may the log of a volume that a salvage
        // has replaced, which is detached without it.
        let is_attached = match sockets.exports(part.holder, id) {
            _ if volume.standing.is_sure() && !volume.is_salvaged => true,
            Some(is_exported) => is_exported,
            None if volume.is_salvaged => volume.standing == Standing::Served,
            None => volume.standing != Standing::Ended,
        };
        if is_attached {
            by_name.entry(&part.holder.attachment).or_default().push(part);
        }
    }
    let mut attachments = Vec::new();
    for (name, mut parts) in by_name {
        let replaces =
            |part: &Part| volumes[&part.id].state.labels.volume.lineage.0.replaces.clone();
        let replaced = Vec::from_iter(parts.iter().flat_map(replaces));
        parts.retain(|part| {
            !replaced.contains(&part.id) || sockets.exports(part.holder, part.id) == Some(true)
        });
        let under_way = parts.iter().filter_map(|it| it.under_way).max_by_key(|it| it.generation);
        // Every disk is offered before the destination gets its export, so any other had been set aside.
        let arrivals = parts.iter().map(|it| it.holder).filter(|it| it.migration.is_some());
        if let Some(offer) = arrivals.chain(under_way).max_by_key(|it| it.generation)
            && (matches!(sockets.of(&offer.host, offer.generation), Socket::At(_))
                || parts.iter().any(|it| it.holder.generation == offer.generation))
        {
            let has_left = |part: &mut Part| {
                let volume = &volumes[&part.id];
                volume.standing.is_sure()
                    && !volume.is_salvaged
                    && volume.state.ownership.highest < offer.generation
            };
            for part in parts.extract_if(.., has_left) {
                let (name, host) = (aside::name(name, part.id), &part.holder.host);
                let mut left = assemble(&name, host, vec![part], None, sockets, notes);
                left.disks[0].is_claimed = false;
                left.disks[0].connections.clear();
                // Before its VM, which so gets the row of an export that they share.
                attachments.push(Attachment { migration: None, ..left });
            }
        }
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for part in parts {
            let (host, _) = source_of(&part, under_way);
            by_host.entry(host).or_default().push(part);
        }
        for (host, parts) in by_host {
            let under_way = under_way.filter(|it| migration_of(it).from == *host);
            attachments.push(assemble(name, host, parts, under_way, sockets, notes));
        }
    }
    let named = attachments.iter_mut().map(|it| {
        let latest = it.disks.iter().map(|disk| disk.generation).max().unwrap_or_default();
        (latest, &mut it.name)
    });
    rename_duplicates("attachment", named, notes);
    attachments
}

/// The host and the generation that had the volume before the migration that is under way.
fn source_of<'a>(part: &Part<'a>, under_way: Option<&GrantLabel>) -> (&'a String, Generation) {
    match under_way.and_then(|it| part.label_for(it.generation)).map(migration_of) {
        Some(migration) => (&migration.from, migration.source),
        None => (&part.holder.host, part.holder.generation),
    }
}

fn migration_of(label: &GrantLabel) -> &MigrationLabel {
    label.migration.as_ref().expect("only a migration's label is under way")
}

fn assemble(
    name: &str,
    host: &str,
    mut parts: Vec<Part>,
    under_way: Option<&GrantLabel>,
    sockets: Sockets,
    notes: &mut Vec<String>,
) -> Attachment {
    let offer = |part: &Part| Some(part.label_for(under_way?.generation)?.position);
    let is_offered_whole = parts.iter().all(|part| offer(part).is_some());
    // Disks that joined later have higher generations, until a migration numbers them all afresh.
    let place = |part: &Part| match offer(part).filter(|_| is_offered_whole) {
        Some(position) => (Generation::default(), position),
        None => (part.holder.generation, part.holder.position),
    };
    // A lead that is missing has been salvaged, deleted or lost, and the next disk then decides.
    parts.sort_by_key(place);
    let is_unclaimed = |generation| {
        parts.iter().any(|part| part.holder.generation == generation && !part.is_claimed)
    };
    let is_fenced = parts.iter().any(|part| part.is_fenced);
    let disk = |part: &Part| {
        let (_, generation) = source_of(part, under_way);
        let (socket, is_claimed) = (sockets.of(host, generation), !is_unclaimed(generation));
        let mut connections = if is_claimed { part.connections.to_vec() } else { Vec::new() };
        for connection in &mut connections {
            // A migration's end or its source's fence closes them, with no word to the volumes.
            let is_destination = under_way.is_some_and(|it| it.host == connection.host);
            connection.is_closed |= (is_fenced || connection.host != host) && !is_destination;
        }
        Disk {
            volume: part.id,
            slot: part.holder.slot,
            serial: part.holder.serial.0.clone(),
            discard_granularity: part.holder.discard_granularity.0,
            front_end: part.holder.front_end.0,
            generation,
            socket,
            is_claimed,
            connections,
        }
    };
    let disks: Vec<_> = parts.iter().map(disk).collect();
    if disks.iter().any(|disk| !disk.is_claimed) {
        notes.push(format!("a call that added disks to attachment {name} is undone: repeat it"));
    }
    let label = under_way.unwrap_or(parts[0].holder);
    let migration = label.migration.clone().map(|MigrationLabel { id, from, is_held, .. }| {
        let socket = match sockets.of(&label.host, label.generation) {
            // No export comes before all of its offers.
            Socket::Unknown if under_way.is_some() && !is_offered_whole => Socket::NotExported,
            socket => socket,
        };
        let (to, generation) = (label.host.clone(), label.generation);
        Migration {
            id,
            from,
            to,
            generation,
            socket,
            is_finished: under_way.is_none(),
            is_held: is_held.0,
            is_held_by_export: sockets.holds_writes(label),
        }
    });
    Attachment { name: name.to_owned(), host: host.to_owned(), disks, migration }
}
