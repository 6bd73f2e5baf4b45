//! The rows for what a survey has found.
//!
//! Whatever the logs can tell replaces what an old catalog has. What they can't is kept: history,
//! migrations that have ended, erased volumes, and marks.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use baton_api::{self as api, MigrationState, NodeMode};
use baton_plan::rebuild::{self as plan, Contents, Socket, Standing};
use baton_proto::Salvaged;
use baton_proto::limits::REPLICAS;
use baton_proto::{DiskId, EndedMigration, Generation, Grant, HostId, Label, Record, VolumeId};

use futures_util::future::try_join_all;

use super::survey::Surveyed;
use crate::backups::rebuilt;
use crate::catalog::Row;
use crate::catalog::rewrite::Rewrite;
use crate::catalog::rows::*;
use crate::failure::Result;
use crate::keys::holdings;
use crate::members::{Links, Targets};

/// The tables that are made afresh.
#[derive(Default)]
struct Tables {
    volumes: Vec<Volume>,
    moves: Vec<Move>,
    salvaged: Vec<Salvaged>,
    superseded: Vec<RemnantOn>,
    unconfirmed: Vec<Unconfirmed>,
    left: Vec<Left>,
    attachments: Vec<Attachment>,
    exported: Vec<Exported>,
    migrations: Vec<Migration>,
    snapshots: Vec<Snapshot>,
    pinned: Vec<Pinned>,
    holds: Vec<Hold>,
    releases: Vec<Release>,
    unfinished: Vec<Unfinished>,
}

pub(super) async fn write(
    rewrite: &mut Rewrite,
    links: &Links,
    targets: &Targets,
    surveyed: &Surveyed,
    mut creators: HashMap<VolumeId, String>,
    report: &api::Rebuild,
) -> Result<()> {
    let (contents, mut tables) = (&surveyed.contents, Tables::default());
    let old = rewrite.catalog().all::<Attachment>("").await?;
    let old: HashMap<_, _> = old.iter().map(|it| (&it.name, it)).collect();
    for found in &contents.attachments {
        let is_its = |disk: &Disk| found.has_had(&contents.volumes, disk.id, disk.generation);
        let old = old.get(&found.name).filter(|old| old.disks.iter().any(is_its));
        tables.add_attachment(found, old.map_or_else(unique_number, |it| it.id), contents);
    }
    tables.add_snapshots(contents);
    tables.add_volumes(surveyed);
    tables
        .volumes
        .iter_mut()
        .for_each(|it| it.creator = creators.remove(&it.id).or(it.creator.take()));

    rewrite.replace(&tables.salvaged).await?;
    write_members(rewrite, links, surveyed).await?;
    let (held, trust) = (rewrite.catalog().all("").await?, links.credentials().trust());
    rewrite.put(&holdings::presumed(&surveyed.mustered.muster.roster, &held, &trust)).await?;
    relabel(targets, &tables.volumes, contents).await?;
    write_names(rewrite, &tables.volumes, contents).await?;
    write_migrations(rewrite, tables.migrations, contents).await?;
    rewrite.replace(&Vec::from_iter(tables.volumes.iter().flat_map(Volume::placed))).await?;
    rewrite.replace(&tables.volumes).await?;
    rewrite.replace(&tables.moves).await?;
    rewrite.replace(&tables.unconfirmed).await?;
    rewrite.put(&tables.superseded).await?;
    rewrite.put(&tables.left).await?;
    rewrite.replace::<Erased>(&[]).await?;
    rewrite.replace(&tables.attachments).await?;
    rewrite.replace(&tables.exported).await?;
    rewrite.replace(&tables.snapshots).await?;
    rewrite.replace(&tables.pinned).await?;
    rewrite.replace(&tables.holds).await?;
    rewrite.replace(&tables.releases).await?;
    rewrite.replace(&tables.unfinished).await?;
    let behind = surveyed.mustered.muster.roster.nodes().into_iter();
    let behind = behind.filter(|_| contents.has_stale_tombstones).collect();
    rewrite.put(&[Rebuilt { report: report.clone(), behind, ..Rebuilt::default() }]).await
}

impl Tables {
    /// It comes last, since each row names its attachment.
    fn add_volumes(&mut self, Surveyed { contents, growing, silent, .. }: &Surveyed) {
        let disks =
            self.attachments.iter().flat_map(|it| it.disks.iter().map(|disk| (disk.id, &it.name)));
        let attached: HashMap<_, _> = disks.collect();
        for (&id, found) in &contents.volumes {
            let mut volume = volume(id, found, contents);
            volume.attachment = attached.get(&id).map(|name| (*name).clone());
            if found.state.labels.is_deleted {
                volume.name = nameless(&volume);
                self.unfinished.push(Work::Erasure.on(&volume.name));
            } else if let Some(&bytes) = growing.get(&id).filter(|it| **it > volume.size_bytes()) {
                volume.set_growing_to(Some(bytes));
                self.unfinished.push(Work::Growth.on(&volume.name));
            }
            self.unconfirmed.extend(match found.standing {
                Standing::Logged { unapplied_fact: up_to @ Some(_) } => {
                    Some(Unconfirmed { id, up_to })
                }
                standing if standing.is_sure() || found.is_salvaged => None,
                _ => Some(Unconfirmed { id, up_to: None }),
            });
            if found.is_salvaged {
                self.unfinished.push(Work::Salvage.on(&id.to_string()));
            }
            if volume.founders.is_some() {
                self.unfinished.push(Work::Creation.on(&volume.name));
            }
            if volume.source.is_some() {
                self.unfinished.push(Work::Fill.on(&id.0.to_string()));
            }
            let name = &volume.name;
            let moving = found.moving();
            self.moves.extend(moving.map(|it| Move {
                id,
                name: name.clone(),
                from: it.from,
                to: it.to,
            }));
            let salvages = found.state.salvages();
            self.salvaged
                .extend((salvages > 0).then_some(Salvaged { volume: id, count: salvages }));
            // A node that waits for a write-off may have a remnant of it.
            let keepers = silent.iter().filter(|_| found.is_salvaged || salvages > 0);
            self.superseded.extend(keepers.map(|&node| RemnantOn { node, id, salvages }));
            let is_placed = |node| volume.placement.shards.iter().any(|shard| shard.node == node);
            let left = found.holders.iter().filter(|&&node| !is_placed(node));
            self.left.extend(left.map(|&node| Left { node, id }));
            self.volumes.push(volume);
        }
    }

    fn add_attachment(&mut self, found: &plan::Attachment, id: u64, contents: &Contents) {
        let plan::Attachment { name, host, disks, migration } = found;
        let disk = |disk: &plan::Disk| Disk {
            name: contents.volumes[&disk.volume].name.clone(),
            id: disk.volume,
            slot: disk.slot,
            serial: baton_proto::Since(disk.serial.clone()),
            discard_granularity: baton_proto::Since(disk.discard_granularity),
            front_end: baton_proto::Since(disk.front_end),
            generation: disk.generation,
            stage: match disk.is_claimed {
                true => DiskStage::Exported { socket: path(&disk.socket).unwrap_or_default() },
                false => DiskStage::Leaving,
            },
            owner_changes: 0,
        };
        let connections = disks.iter().flat_map(|disk| {
            disk.connections.iter().map(|it| Connection {
                name: it.name.clone(),
                volume: contents.volumes[&disk.volume].name.clone(),
                host: it.host.clone(),
                is_closed: it.is_closed,
                id: it.id,
            })
        });
        let connections = connections.collect();
        let disks: Vec<_> = disks.iter().map(disk).collect();
        let mut grants: BTreeSet<_> = disks.iter().map(|disk| (host, disk.generation)).collect();
        let under_way = migration.as_ref().filter(|it| !it.is_finished);
        if let Some(migration) = under_way {
            grants.insert((&migration.to, migration.generation));
            self.unfinished.push(Work::Migration.on(&migration.id));
        }
        if disks.iter().any(|disk| disk.stage == DiskStage::Leaving) {
            self.unfinished.push(Work::Attachment.on(name));
        }
        self.unfinished.push(Work::Update.on(name));
        self.exported.extend(grants.into_iter().map(|(host, generation)| Exported {
            grant: Grant { generation, host: HostId::named(host) },
            attachment: name.clone(),
        }));
        self.migrations.extend(migration.iter().map(|it| Migration {
            id: it.id.clone(),
            attachment: name.clone(),
            attachment_id: id,
            from: it.from.clone(),
            to: it.to.clone(),
            generation: it.generation,
            socket: path(&it.socket),
            disks: disks.clone(),
            state: if it.is_finished { MigrationState::Finished } else { MigrationState::Open },
            begun_ms: now_ms(),
            may_have_moved: false,
            holds_writes: it.is_held_by_export,
            is_hold_logged: baton_proto::Since(it.is_held),
        }));
        let earlier = found.earlier_migrations(&contents.volumes);
        let last_aborted =
            earlier.iter().rfind(|it| !it.has_switched).map(|it| it.grant.generation);
        for EndedMigration { grant, has_switched } in earlier {
            let Some(label) = &grant.migration else { continue };
            self.migrations.push(Migration {
                id: label.id.clone(),
                attachment: name.clone(),
                attachment_id: id,
                from: label.from.clone(),
                to: grant.host.clone(),
                generation: grant.generation,
                socket: None,
                disks: disks.clone(),
                state: if has_switched {
                    MigrationState::Finished
                } else {
                    MigrationState::Aborted
                },
                begun_ms: now_ms(),
                may_have_moved: false,
                holds_writes: false,
                is_hold_logged: label.is_held,
            });
        }
        self.attachments.push(Attachment {
            name: name.clone(),
            id,
            host: host.clone(),
            disks,
            highest: Generation(contents.era),
            migration: under_way.map(|it| it.id.clone()),
            connections,
            is_partial: false,
            last_aborted: baton_proto::Since(last_aborted.unwrap_or_default()),
            used_slots: Default::default(),
        });
    }

    fn add_snapshots(&mut self, contents: &Contents) {
        let plan::Snapshots { taken, clones, untaken, unpinned } = &contents.snapshots;
        for plan::Snapshot { name, id, created_ms, disks, exports } in taken {
            let disk = |&(volume, size_blocks): &(VolumeId, u64)| {
                let state = &contents.volumes[&volume].state;
                let entry = state.snapshots.get(*id).map(|it| it.entry());
                let label = &state.labels.volume;
                let is_after = state.labels.snapshot(*id).is_some_and(|it| it.is_after_salvage.0);
                // Its own label may have yet to be committed.
                let is_successor = |(other, _): &(VolumeId, u64)| {
                    contents.volumes[other].state.labels.volume.lineage.0.replaces.contains(&volume)
                };
                let former = label.lineage.0.former_name.as_ref();
                let former = former.filter(|_| !is_after && !disks.iter().any(is_successor));
                SnapshotDisk {
                    volume: former.unwrap_or(&label.name).clone(),
                    id: volume,
                    size_blocks,
                    overhang: state.snapshots.get(*id).map(|it| it.overhang).unwrap_or_default(),
                    entry,
                }
            };
            let export = |it: &plan::Export| SnapshotExport {
                host: it.host.clone(),
                generation: it.generation,
                since: it.since.clone(),
                is_compared: it.is_compared.clone(),
                remnants: Default::default(),
                socket: path(&it.socket).filter(|path| !path.is_empty()),
            };
            let exports: Vec<_> = exports.iter().map(export).collect();
            if exports.iter().any(|export| export.socket.is_none()) {
                self.unfinished.push(Work::Snapshot.on(name));
            }
            self.pinned.extend(
                exports.iter().map(|it| Pinned { grant: it.grant(), snapshot: name.clone() }),
            );
            self.holds.extend(disks.iter().map(|&(volume, _)| Hold::new(volume, id.0)));
            self.snapshots.push(Snapshot {
                name: name.clone(),
                id: *id,
                disks: disks.iter().map(disk).collect(),
                is_taken: true,
                created_ms: *created_ms,
                exports,
            });
        }
        for (&clone, &(of, pin)) in clones {
            let source = contents.volumes.get(&clone).and_then(|it| source(clone, it, contents));
            self.holds.push(source.map_or(Hold::new(of, pin.0), |it| it.hold_for(clone)));
        }
        let untaken = untaken.iter().map(|(&id, it)| (id.0, Record::DeleteSnapshot(id), it));
        let unpinned = unpinned.iter().map(|(&pin, it)| (pin.0, Record::Unpin(pin), it));
        for (number, record, volumes) in untaken.chain(unpinned) {
            self.releases.push(Release { number, record, volumes: volumes.clone() });
            self.unfinished.push(Work::Release.on(&number.to_string()));
        }
    }
}

/// A host that has not answered is taken to have the export. Its path is learnt once it is back.
fn path(socket: &Socket) -> Option<String> {
    match socket {
        Socket::At(path) => Some(path.clone()),
        Socket::Unknown => Some(String::new()),
        Socket::NotExported => None,
    }
}

fn source(id: VolumeId, found: &plan::Volume, contents: &Contents) -> Option<Source> {
    let origin = found.state.snapshots.origin()?;
    let (volume, placement) = origin.source.clone()?;
    let &(_, pin) = contents.snapshots.clones.get(&id)?;
    let (snapshot, index) = (origin.snapshot, origin.index);
    let taken = contents.volumes.get(&volume).and_then(|it| it.state.snapshots.get_kept(snapshot));
    let epoch = taken.filter(|it| it.index == index).map(|it| it.epoch);
    let base = baton_proto::Since(found.state.base());
    Some(Source { volume, placement, snapshot, index, epoch, pin, base })
}

fn volume(id: VolumeId, found: &plan::Volume, contents: &Contents) -> Volume {
    let (state, label) = (&found.state, &found.state.labels.volume);
    let source = source(id, found, contents);
    let founders: Vec<_> = state.members.iter().map(|it| (it.shard, it.rack, it.disk)).collect();
    let founders =
        <[_; REPLICAS]>::try_from(founders).ok().filter(|_| found.standing == Standing::Unfounded);
    Volume {
        name: found.name.clone(),
        id,
        revision: unique_number(),
        last_deed: None,
        size_blocks: state.size_blocks,
        growing_to: None,
        overhang: state.overhang,
        growing_overhang: Default::default(),
        placement: state.placement.clone(),
        leaving: found.leaving.clone(),
        founders,
        limits: label.limits,
        limits_version: contents.era,
        attachment: None,
        highest: Generation(contents.era),
        owner_changes: 0,
        salvages: state.salvages(),
        salvaging: None,
        has_had_snapshots: !state.snapshots.kept().is_empty(),
        from: label.from.clone().map(|(snapshot, volume)| api::Origin { snapshot, volume }),
        from_id: label.from_id,
        lineage: label.lineage.clone(),
        source,
        creator: label.creator.0.clone(),
        last_vm: baton_proto::Since(rebuilt::last_vm(found, contents).map(|it| it.name)),
        is_unfinished: label.is_unfinished,
        follows: label.follows.clone(),
        created_ms: label.created_ms,
    }
}

/// Puts each new name in its volume's log, or the next rebuild might give the old one back.
async fn relabel(targets: &Targets, volumes: &[Volume], contents: &Contents) -> Result<()> {
    let mut relabels = Vec::new();
    for volume @ Volume { id, name, .. } in volumes {
        let found = &contents.volumes[id];
        let old = &found.state.labels.volume;
        if found.standing == Standing::Served && !is_nameless(name) && *name != old.name {
            relabels.push(targets.label(volume, Label::Volume(volume.label(old.version + 1))));
        }
    }
    try_join_all(relabels).await.map(drop)
}

async fn write_names(rewrite: &mut Rewrite, live: &[Volume], contents: &Contents) -> Result<()> {
    let era = contents.era;
    let live =
        live.iter().map(|it| VolumeName { id: it.id, name: it.name.clone(), deleted: false, era });
    let deleted = contents.deleted.iter();
    let deleted =
        deleted.map(|(&id, &era)| VolumeName { id, name: id.to_string(), deleted: true, era });
    rewrite.replace(&live.chain(deleted).collect::<Vec<_>>()).await
}

/// One that an old catalog has as under way, and that no longer is, has ended as its lead says.
async fn write_migrations(
    rewrite: &mut Rewrite,
    found: Vec<Migration>,
    contents: &Contents,
) -> Result<()> {
    let catalog = rewrite.catalog().clone();
    let (mut rows, mut forgotten) = (BTreeMap::new(), Vec::new());
    for work in catalog.all::<Unfinished>(&Work::Migration.on("").key()).await? {
        let Some(mut old) = catalog.get::<Migration>(&work.name).await? else { continue };
        let lead = contents.volumes.get(&old.disks[0].id).filter(|lead| lead.standing.is_sure());
        let grant = Grant { generation: old.generation, host: HostId::named(&old.to) };
        let has_had = |id, owner| {
            contents.volumes.get(id).is_some_and(|it| it.state.ownership.has_owned(owner))
        };
        let disks = || old.disks.iter();
        let is_salvaged = lead.is_some_and(|lead| lead.state.salvages() > 0)
            && !has_had(&old.disks[0].id, old.disks[0].generation);
        old.state = match lead.map(|lead| &lead.state.ownership) {
            _ if old.state == MigrationState::Switched => MigrationState::Finished,
            _ if old.state != MigrationState::Open => old.state,
            Some(lead) if lead.has_owned(old.generation) => MigrationState::Finished,
            // A salvage of version 18 forgot all owners, so only another disk can tell.
            _ if is_salvaged && disks().any(|it| has_had(&it.id, old.generation)) => {
                MigrationState::Finished
            }
            _ if is_salvaged && !disks().any(|it| has_had(&it.id, it.generation)) => {
                MigrationState::Unknown
            }
            Some(lead) if !lead.may_have_forgotten(grant) => MigrationState::Aborted,
            _ => {
                forgotten.push(old);
                continue;
            }
        };
        rows.insert(old.id.clone(), old);
    }
    rewrite.delete(&forgotten).await?;
    // An id can be used again once it is forgotten, and then the later migration has it.
    let mut found = found;
    found.sort_by_key(|it| (it.state == MigrationState::Open, it.generation));
    for mut migration in found {
        // The logs don't know the path that its calls were answered with.
        if migration.state != MigrationState::Open && migration.socket.is_none() {
            let old = catalog.get::<Migration>(&migration.id).await?;
            if let Some(old) = old.filter(|old| old.generation == migration.generation) {
                (migration.socket, migration.disks) = (old.socket, old.disks);
            }
        }
        rows.insert(migration.id.clone(), migration);
    }
    let rows: Vec<_> = rows.into_values().collect();
    let ended = rows.iter().filter(|it| it.state != MigrationState::Open);
    let ended = ended.map(|it| Ended { at_ms: now_ms(), migration: it.id.clone() });
    rewrite.put(&ended.collect::<Vec<_>>()).await?;
    rewrite.put(&rows).await
}

async fn write_members(
    rewrite: &mut Rewrite,
    links: &Links,
    Surveyed { mustered, contents, .. }: &Surveyed,
) -> Result<()> {
    let placed = contents.volumes.values().flat_map(|volume| volume.state.placement.shards);
    let placed: BTreeSet<_> = placed.collect();
    let complete = |node: &mut Node| {
        let id = node.id();
        if node.mode == NodeMode::Removing {
            // It counts as down until it is admitted, and its removal must not end meanwhile.
            let held = contents.volumes.values().filter(|it| it.holders.contains(&id));
            node.needed_by.extend(held.take(1).map(|volume| volume.name.clone()));
        }
        let ever = placed.iter().filter(|shard| shard.node == id).map(|shard| shard.index);
        for index in ever.chain(0..node.shard_count) {
            node.shards.entry(index).or_insert(Shard { disk: DiskId::default() });
        }
    };
    rewrite.put(&Vec::from_iter(contents.hosts().into_iter().map(Host::new))).await?;
    mustered.write(links, rewrite, complete).await?;
    let mut witnessed = Vec::new();
    for (&node, marks) in &contents.marks {
        let row = rewrite.catalog().get::<Witnessed>(&node.to_string()).await?;
        let mut row = row.unwrap_or_else(|| Witnessed::new(node));
        marks.iter().for_each(|&(disk, mark)| _ = row.raise(disk, mark));
        witnessed.push(row);
    }
    rewrite.put(&witnessed).await
}
