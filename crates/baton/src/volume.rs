//! `baton volume`

use std::cmp::Reverse;

use baton_api::{Client, Copies, CopyFilter, Event, Limits, Replica, Salvage, Volume};
use baton_api::{Meant, Origin, VolumeChange, VolumeCopy};

use crate::error::Error;
use crate::output::{Output, Row, fields, or_dash, table};
use crate::remote::{Remote, if_found, unless_changed};
use crate::{guest, image, size};

const EXAMPLES: &str = "\
Examples:
  baton volume create db-data --size 500G
  baton volume create db-test --from monday/db-data
  baton volume move db-logs --beside db-data
  baton volume list db
  baton volume show db-data
  baton volume history db-data
  baton volume grow db-data --size 1T --domain db
  baton volume limit db-data --iops 5000 --bandwidth 200M
  baton volume revert db-data --to monday
  baton volume import web-root debian.qcow2 --host h1
  baton volume export web-root backup.qcow2 --host h1
  baton volume delete db-test

For repairs, which RECOVERY.md explains:
  baton volume copies db-data
  baton volume salvage db-data        # only says what would be lost
  baton volume write-off db-data      # only says what would be lost
  baton volume discard db-data
  baton volume finish web-root
  baton volume republish db-data --host h1 --epoch 1";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Volumes {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Create a thin volume, with three replicas in three racks or zones
    Create {
        name: String,
        /// A multiple of 512 bytes, such as 20G [default for a clone: its snapshot's]
        #[arg(long, value_parser = size::parse, required_unless_present = "from")]
        size: Option<u64>,
        /// Make it a clone, usable at once. Name the volume if the snapshot has several
        #[arg(long, value_name = "SNAPSHOT[/VOLUME]")]
        from: Option<String>,
        /// Put it on the nodes of this other disk of its VM, so that failures stop fewer VMs
        // Two nodes then stop 10 VMs of the target fleet, and not 27. It can't be the default, since the VM
        // is not known yet. Give it unless the VM needs more than a core's I/O (journal/blast-radius.md).
        #[arg(long, value_name = "VOLUME")]
        beside: Option<String>,
        /// This VM is to fill it by a mirror. Until `volume finish`, it is not snapshotted or backed up
        #[arg(long, value_name = "VM", conflicts_with = "from")]
        unfinished_for: Option<String>,
    },
    /// Move a volume that is still nearly empty to the nodes of another disk of its VM
    Move {
        name: String,
        /// That other disk
        #[arg(long, value_name = "VOLUME")]
        beside: String,
    },
    /// List every volume
    #[command(alias = "ls")]
    List {
        /// Only those with this in their own name or their VM's, or on this host
        matching: Option<String>,
        /// Put first those that occupy the most room
        #[arg(long)]
        by_space: bool,
    },
    /// Show a volume as its replicas describe it
    #[command(alias = "get")]
    Show { name: String },
    /// Delete a volume that is not attached, and all its data
    #[command(alias = "rm")]
    Delete { name: String },
    /// Put a volume that is not attached back as it was in one of its snapshots
    ///
    /// What was written since is lost, unless another snapshot has it. All snapshots stay.
    Revert {
        name: String,
        #[arg(long, alias = "snapshot", value_name = "SNAPSHOT")]
        to: String,
    },
    /// Make a volume larger, even while it is attached
    ///
    /// With --domain or --qmp, its running guest sees the new size. If QEMU does not reconnect by itself,
    /// as under libvirt before 9.2, the guest is paused for a moment.
    Grow {
        name: String,
        /// The new size, such as 40G. Leave it out if the volume has grown already
        #[arg(long, value_parser = size::parse, required_unless_present = "guest")]
        size: Option<u64>,
        #[command(flatten)]
        guest: guest::Options,
    },
    /// Limit a volume's requests and bandwidth; what is left out stays as it is
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    Limit {
        name: String,
        /// Requests a second, or 0 for no limit
        #[arg(long, value_name = "N", group = "limits")]
        iops: Option<u64>,
        /// Bytes a second, such as 200M, or 0 for no limit
        #[arg(long, value_name = "SIZE", value_parser = size::parse, group = "limits")]
        bandwidth: Option<u64>,
    },
    /// List a volume's changes of owner, target and placement, with the reason for each
    History { name: String },
    /// Create a volume from an image (raw, qcow2, vmdk, vhdx, vhd or vdi), or from a chain of backups
    Import(image::Import),
    /// Declare an unfinished volume whole, if its restore, import or mirror has said that it is
    Finish { name: String },
    /// Write a volume that is not attached to an image (raw, qcow2, vmdk, vhdx, vhd or vdi)
    ///
    /// With --node, --copy or --of it reads a remnant, which needs no other node. So it does for a salvaged
    /// volume that waits for a second node, and for the old volume while that has no majority.
    Export(image::Export),
    /// Report a failed path, as a host agent does, and learn the volume's target
    Republish {
        name: String,
        #[arg(long)]
        host: String,
        /// The epoch that the host saw
        #[arg(long)]
        epoch: u64,
    },
    /// Give a volume's name to a new one, made from its last replica or from a remnant
    ///
    /// It freezes the best copy as a remnant, and first says what that lacks. The new volume has no
    /// owner, and needs a second node before it takes writes. The old one is kept as NAME.vID, with its
    /// attachment and snapshots. If another replica can be brought back now, do that instead.
    Salvage {
        name: String,
        #[command(flatten)]
        which: Which,
        /// Confirm that acknowledged writes may be lost
        #[arg(long)]
        accept_data_loss: bool,
        /// Confirm as well that the copy may be part-built, so that some blocks can't be read
        #[arg(long)]
        accept_part_built: bool,
        /// Has no effect: nothing needs to be stopped
        #[arg(long, hide = true)]
        others_are_stopped: bool,
    },
    /// Give up the old replicas that a move has kept, since the new ones lack some blocks
    ///
    /// They may have the last copy of those blocks. It first says what would be lost. If their nodes
    /// or drives can be brought back, do that instead.
    WriteOff {
        name: String,
        /// Give up the rest of the snapshot that a stalled clone or revert fills from, instead
        #[arg(long)]
        fill: bool,
        /// Confirm that those blocks may be lost for good
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// List what the nodes hold of a volume: its replicas, and its remnants
    Copies { name: String },
    /// Erase the remnants that nothing needs, or the one that is named with --copy
    Discard {
        name: String,
        #[command(flatten)]
        which: Which,
    },
}

#[derive(clap::Args)]
pub struct Which {
    /// Only a copy on this node
    #[arg(long)]
    node: Option<String>,
    /// Only this copy, as `baton volume copies` numbers them
    #[arg(long, value_name = "ID")]
    copy: Option<u64>,
    /// Only a copy of this volume, which a salvage has replaced
    #[arg(long, value_name = "VOLUME")]
    of: Option<String>,
}

impl From<Which> for CopyFilter {
    fn from(Which { node, copy, of }: Which) -> Self {
        Self { node, copy, of }
    }
}

impl Volumes {
    pub fn run(self) -> Result<(), Error> {
        self.remote.call(async |api, out| self.verb.run(api, out).await)
    }
}

impl Verb {
    async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        match self {
            Self::Create { name, size: size_bytes, from, beside, unfinished_for } => {
                let from = match from {
                    Some(from) => Some(origin(api, &from).await?),
                    None => None,
                };
                let creator = match unfinished_for {
                    Some(vm) => Some(crate::filler::creator_for_vm(api, &vm).await?),
                    None => None,
                };
                let unfinished = creator.is_some();
                let new =
                    baton_api::NewVolume { name, size_bytes, from, beside, creator, unfinished };
                out.one(api.create(&new).await?)
            }
            Self::Finish { name } => {
                let change = baton_api::VolumeChange { finished: true, ..Default::default() };
                let api = api.meaning(api.volume(&name).await?.meant());
                out.one(api.change_volume(&name, &change).await?)
            }
            Self::Move { name, beside } => out.one(api.move_volume(&name, &beside).await?),
            Self::Revert { name, to } => {
                let volume = api.volume(&name).await?;
                let meant = Meant { snapshot: Some(api.snapshot(&to).await?.id), ..volume.meant() };
                out.one(api.meaning(meant).revert(&name, &to).await?)
            }
            Self::List { matching, by_space } => {
                let mut volumes = api.matching::<Volume>(matching).await?;
                if by_space {
                    volumes.sort_by_key(|it| Reverse(it.occupied_bytes));
                }
                out.list(volumes)
            }
            Self::Show { name } => out.show(&api.volume(&name).await?, describe),
            Self::Delete { name } => {
                match if_found(api.volume(&name).await)? {
                    Some(volume) => api.meaning(volume.meant()).delete_volume(&name).await?,
                    None => unless_changed(api.meaning(Meant::id(0)).delete_volume(&name).await)?,
                }
                out.done(format!("{name} is deleted"))
            }
            Self::Grow { name, size, guest } => {
                let volume = api.volume(&name).await?;
                let disk = guest.find(api, &volume).await?;
                let change = VolumeChange { size_bytes: size, ..Default::default() };
                let grown = api.meaning(Meant::id(volume.id)).change_volume(&name, &change).await?;
                if let Some(disk) = disk {
                    disk.show_size(&grown).await?;
                }
                out.one(grown)
            }
            Self::Limit { name, iops, bandwidth } => {
                let volume = api.volume(&name).await?;
                let (old, api) = (volume.limits, api.meaning(volume.meant()));
                let merge = |new: Option<u64>, old| new.or(old).filter(|&limit| limit > 0);
                let limits = Limits {
                    iops: merge(iops, old.iops),
                    bytes_per_s: merge(bandwidth, old.bytes_per_s),
                };
                let change = VolumeChange { limits: Some(limits), ..Default::default() };
                out.show(&api.change_volume(&name, &change).await?, describe)
            }
            Self::History { name } => out.show(&api.history(&name).await?, |it| table(&it.events)),
            Self::Import(import) => import.run(api, out).await,
            Self::Export(export) => export.run(api, out).await,
            Self::Republish { name, host, epoch } => {
                let route = api.republish(&name, &host, epoch).await?;
                out.show(&route, |it| format!("{} serves {name}, in epoch {}", it.target, it.epoch))
            }
            Self::Salvage { name, which, accept_data_loss, accept_part_built, .. } => {
                let filter = which.into();
                let plan = api.plan_salvage(&name, &filter).await?;
                let CopyFilter { mut node, mut copy, mut of } = filter;
                plan.losses.iter().for_each(|loss| eprintln!("{loss}."));
                match plan.from {
                    // It must be the very copy that was described.
                    Some(from) => {
                        (node, copy, of) = (Some(from.node), Some(from.id), Some(from.volume))
                    }
                    None => eprintln!("{name} has been salvaged from there already."),
                }
                if !accept_data_loss {
                    return Err(Error::Usage(format!(
                        "salvaging {name} loses any acknowledged write that the copy lacks. To go \
                         ahead, repeat this with --accept-data-loss"
                    )));
                }
                let salvage = Salvage { node, copy, of, accept_data_loss, accept_part_built };
                let api = api.meaning(Meant::revision(plan.revision));
                out.show(&api.salvage(&name, &salvage).await?, describe)
            }
            Self::WriteOff { name, fill, accept_data_loss } => {
                let plan = api.plan_volume_write_off(&name, fill).await?;
                eprintln!("{}.", plan.loss);
                if !accept_data_loss {
                    return Err(Error::Usage(
                        "to go ahead, repeat this with --accept-data-loss".into(),
                    ));
                }
                let call =
                    baton_api::VolumeWriteOff { fill, stake: Some(plan.stake), accept_data_loss };
                out.show(&api.write_off_volume(&name, &call).await?, describe)
            }
            Self::Copies { name } => out.show(&api.copies(&name).await?, list_copies),
            Self::Discard { name, which } => {
                let api = api.meaning(Meant::revision(api.copies(&name).await?.revision));
                out.show(&api.discard(&name, &which.into()).await?, list_copies)
            }
        }
    }
}

async fn origin(api: &Client, from: &str) -> Result<Origin, Error> {
    if let Some((snapshot, volume)) = from.split_once('/') {
        return Ok(Origin { snapshot: snapshot.into(), volume: volume.into() });
    }
    match &api.snapshot(from).await?.volumes[..] {
        [volume] => Ok(Origin { snapshot: from.into(), volume: volume.clone() }),
        all => Err(Error::Usage(format!("give {from}/VOLUME, with one of {}", all.join(", ")))),
    }
}

fn list_copies(Copies { copies, silent, .. }: &Copies) -> String {
    match &silent[..] {
        [] => table(copies),
        nodes => format!("{}\n\nNo answer from {}", table(copies), nodes.join(", ")),
    }
}

/// For what only a target knows.
fn if_known(volume: &Volume, fact: String) -> String {
    if volume.target.is_some() { fact } else { "unknown".into() }
}

fn describe(volume: &Volume) -> String {
    let Volume { health, generation, epoch, limits, .. } = volume;
    let reason = volume.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    let bandwidth = limits.bytes_per_s.map(|bytes| format!("{}/s", size::show(bytes)));
    let filling = if volume.filling { ", which it is still copying" } else { "" };
    let from = volume.from.as_ref().map(|it| format!("{}/{}{filling}", it.snapshot, it.volume));
    let owner = volume.owner.as_ref().map(|it| format!("{it}, generation {generation}"));
    let unfinished = if volume.unfinished { ", unfinished" } else { "" };
    let facts = fields([
        ("name", format!("{} (v{}){unfinished}", volume.name, volume.id)),
        ("size", size::show(volume.size_bytes)),
        ("used", if_known(volume, size::show(volume.used_bytes))),
        ("occupies", if_known(volume, size::show(volume.occupied_bytes))),
        ("health", format!("{health}{reason}")),
        ("cloned from", or_dash(from)),
        ("attachment", or_dash(volume.attachment.as_ref())),
        ("owner", if_known(volume, or_dash(owner))),
        ("target", or_dash(volume.target.as_ref().map(|it| format!("{it}, epoch {epoch}")))),
        ("iops limit", or_dash(limits.iops)),
        ("bandwidth limit", or_dash(bandwidth)),
    ]);
    format!("{facts}\n\n{}", table(&volume.replicas))
}

impl Row for Volume {
    const HEADER: &[&str] =
        &["NAME", "SIZE", "USED", "HEALTH", "ATTACHMENT", "OWNER", "TARGET", "OCCUPIES"];

    fn cells(&self) -> Vec<String> {
        vec![
            self.name.clone(),
            size::show(self.size_bytes),
            if_known(self, size::show(self.used_bytes)),
            self.health.to_string(),
            or_dash(self.attachment.as_ref()),
            if_known(self, or_dash(self.owner.as_ref())),
            or_dash(self.target.as_ref()),
            if_known(self, size::show(self.occupied_bytes)),
        ]
    }
}

impl Row for Replica {
    const HEADER: &[&str] = &["REPLICA", "SHARD", "STATE"];

    fn cells(&self) -> Vec<String> {
        vec![self.node.clone(), self.shard.to_string(), self.state.to_string()]
    }
}

impl Row for VolumeCopy {
    const HEADER: &[&str] = &[
        "VOLUME",
        "COPY",
        "NODE",
        "SHARD",
        "ROLE",
        "LAST ENTRY",
        "USED",
        "NEEDED BY",
        "CONDITION",
    ];

    fn cells(&self) -> Vec<String> {
        let unreadable = size::show(self.unbuilt_bytes());
        vec![
            self.volume.clone(),
            self.id.to_string(),
            self.node.clone(),
            self.shard.to_string(),
            if self.set_aside { "remnant" } else { "replica" }.into(),
            self.last_entry.to_string(),
            size::show(self.used_bytes),
            or_dash(self.needed_by.as_ref()),
            match self.unbuilt_bytes() {
                0 if self.quarantined => "from an old disk, may lack later writes".into(),
                0 if self.verifying => "being verified".into(),
                0 => "whole".into(),
                all if all == self.unfilled_bytes => format!("filling, lacks up to {unreadable}"),
                _ if self.part_built => format!("part-built, lacks up to {unreadable}"),
                _ => format!("damaged, lacks up to {unreadable}"),
            },
        ]
    }
}

impl Row for Event {
    const HEADER: &[&str] = &["TIME", "CHANGE", "TO", "NUMBER", "REASON"];

    fn cells(&self) -> Vec<String> {
        let time = jiff::Timestamp::from_millisecond(self.at_ms.cast_signed()).ok();
        vec![
            or_dash(time.map(|time| format!("{time:.3}"))),
            self.change.to_string(),
            or_dash(self.to.as_ref()),
            self.number.to_string(),
            self.reason.clone(),
        ]
    }
}
