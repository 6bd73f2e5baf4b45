//! Which disks have switched to their volumes, and a definition whose next boot finds them there.
//!
//! libvirt forgets a disk's old source at the switch, and can miss the switch if it crashes. So each move
//! is noted in the running domain's metadata first, and only QEMU is believed about what it has open.

use std::time::Duration;

use baton_api::{Attachment, socket_of};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::definition::{Definition, Disk, Export, Source, private_file};
use super::guard;
use crate::error::Error;
use crate::hypervisor::in_xml;
use crate::libvirt::Domain;
use crate::qemu::items;
use crate::resumption::names_disk_of;
use crate::tool::VIRSH;

const NAMESPACE: &str = "urn:baton:move-in";
/// How often, and at what interval, libvirt is asked whether it has followed a switch of QEMU's.
const LOOKS_MAX: u32 = 8;
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub struct Move {
    /// In the running domain. The definition may give the disk another.
    pub target: String,
    pub from: Source,
    pub to: Export,
    /// The [index](Disk::copy_index) of its copy, once that has begun.
    #[serde(default)]
    pub copy_index: Option<u32>,
}

impl PartialEq for Move {
    fn eq(&self, other: &Self) -> bool {
        (&self.target, &self.from, &self.to) == (&other.target, &other.from, &other.to)
    }
}

/// A running domain's disks, as libvirt shows them and as QEMU has them.
pub struct Running {
    pub definition: Definition,
    /// Each with QEMU's name for what it has open.
    disks: Vec<(Disk, String)>,
}

impl Running {
    /// `None` if the domain has stopped.
    pub async fn look(domain: &Domain) -> Result<Option<Self>, Error> {
        for look in 1.. {
            if !domain.is_active().await? {
                break;
            }
            let devices = domain.monitor().ask("query-block", json!({})).await?;
            let definition = Definition::current(domain).await?;
            let with_file = |disk: Disk| {
                let is_it =
                    |path: &str| path.split('/').any(|id| disk.alias.as_deref() == Some(id));
                let device = items(&devices).find(|it| it["qdev"].as_str().is_some_and(is_it));
                let file = device.and_then(|it| it["inserted"]["file"].as_str());
                (disk, file.unwrap_or_default().to_owned())
            };
            let disks = definition.disks().into_iter().map(with_file).collect();
            let running = Self { definition, disks };
            let moves = running.noted();
            let is_behind = |it: &Move| running.switched(it).is_some_and(|it| it.is_mirrored);
            if look == LOOKS_MAX || !moves.iter().any(is_behind) {
                return Ok(Some(running));
            }
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
        Ok(None)
    }

    pub fn disks(&self) -> impl Iterator<Item = &Disk> {
        self.disks.iter().map(|it| &it.0)
    }

    /// The disks that QEMU has on that export, whatever libvirt shows.
    fn disks_on(&self, export: &Export) -> impl Iterator<Item = &Disk> {
        self.disks.iter().filter(|it| export.is_named_by(&it.1)).map(|it| &it.0)
    }

    /// The move's own disk, if it has switched. Somebody may have plugged its volume in instead, even in that one's place.
    pub fn switched(&self, it: &Move) -> Option<&Disk> {
        let is_own = |disk: &&Disk| {
            disk.source == it.from || disk.index.is_some() && disk.index == it.copy_index
        };
        self.in_place_of(it).filter(is_own)
    }

    /// The disk that QEMU has on the move's volume, under the move's target.
    pub fn in_place_of(&self, Move { target, to, .. }: &Move) -> Option<&Disk> {
        self.disks_on(to).find(|it| it.target == *target)
    }

    /// Whether a copy is under way that could still switch.
    pub fn is_copying(&self, it: &Move) -> bool {
        self.disks().any(|disk| disk.source == it.from && disk.is_mirrored)
    }

    /// Whether QEMU says what that disk has open, so that its switch can be seen.
    pub fn shows(&self, target: &str) -> bool {
        self.disks.iter().any(|(disk, file)| disk.target == target && !file.is_empty())
    }

    pub fn noted(&self) -> Vec<Move> {
        let text = self.definition.metadata(NAMESPACE).unwrap_or_default();
        serde_json::from_str(&text).unwrap_or_default()
    }

    /// Switches to the attachment's volumes that libvirt has missed, whoever has ordered them.
    pub fn missed(&self, attachment: &Attachment) -> Vec<Move> {
        let missed = |(volume, uri): (&String, &String)| {
            let to = Export { volume: volume.clone(), socket: socket_of(uri)?.into() };
            let disk = self.disks_on(&to).find(|it| !is_on(it, attachment))?;
            Some(Move {
                target: disk.target.clone(),
                from: disk.source.clone(),
                to,
                copy_index: None,
            })
        };
        attachment.exports.iter().filter_map(missed).collect()
    }
}

/// Whether the disk is one of the attachment's volumes, through a socket or a block device.
pub fn is_on(disk: &Disk, attachment: &Attachment) -> bool {
    names_disk_of(attachment, &disk.source_xml)
}

/// Replaces the notes. They last as long as the guest runs.
pub async fn note(domain: &Domain, moves: &[Move]) -> Result<(), Error> {
    let xml = format!("<moves>{}</moves>", in_xml(&json!(moves).to_string()));
    let change: &[&str] = match moves {
        [] => &["--remove"],
        _ => &["--key", "baton", "--set", &xml],
    };
    domain.virsh("metadata", &[&["--live", "--uri", NAMESPACE], change].concat()).await.map(drop)
}

/// Puts these disks on their volumes in the definition, and changes nothing else but its [guard](guard). It then
/// reads that back. `guarded` makes the new guard from the old one, unless that one's disk is among these.
pub async fn redefine(
    domain: &Domain,
    switched: &[Move],
    guarded: impl FnOnce(Option<Move>) -> Option<Move>,
) -> Result<(), Error> {
    let Some(mut next) = Definition::next(domain).await? else { return Ok(()) };
    let old = guard::of(&next);
    let new = guarded(old.clone().filter(|it| !switched.contains(it)));
    if switched.is_empty() && new == old {
        return Ok(());
    }
    guard::set(&mut next, new.as_ref());
    for disk in next.disks() {
        // libvirt may have replaced the source itself, but not the driver's settings.
        let is_bare = disk.format == "raw" && !disk.is_encrypted;
        let is_it =
            |it: &&Move| disk.source == it.from || is_bare && disk.export.as_ref() == Some(&it.to);
        if let Some(Move { to, .. }) = switched.iter().find(is_it) {
            next.put_on(&disk.target, to);
        }
    }
    let file = private_file(next.as_str())?;
    domain.ask_libvirt(&["define", "--file", &file.path().to_string_lossy()]).await?;
    let next = Definition::next(domain).await?;
    match switched.iter().find(|it| next.iter().any(|next| next.uses_of(&it.from) > 0)) {
        Some(Move { from, to, .. }) => Err(VIRSH.failed(format!(
            "the definition still has {from}, which is stale: put {} in its place with `virsh edit`",
            to.volume
        ))),
        None => Ok(()),
    }
}

/// Refuses a definition in which a disk that is `moving` could not be replaced, or in which that or a
/// volume may be under another name.
pub fn check_next_boot(
    current: &Definition,
    next: &Definition,
    attachment: Option<&Attachment>,
    is_moving: impl Fn(&Disk) -> bool,
) -> Result<(), Error> {
    let (now, then) = (current.disks(), next.disks());
    let is_volume = |disk: &Disk| attachment.is_some_and(|it| is_on(disk, it));
    let is_same = |one: &Disk, other: &Disk| {
        let volumes = one.export.as_ref().zip(other.export.as_ref());
        one.source == other.source
            || is_volume(one) && volumes.is_some_and(|(one, other)| one.volume == other.volume)
    };
    let stranger =
        then.iter().find(|it| !is_volume(it) && !now.iter().any(|disk| is_same(disk, it)));
    for disk in now.iter().filter(|it| is_moving(it) || is_volume(it)) {
        let Disk { target, source, .. } = disk;
        let twin = then.iter().find(|it| is_same(disk, it));
        let is_alike = |it: &Disk| it.format == disk.format && !it.is_shared && !it.is_encrypted;
        let why = match (twin, stranger) {
            (None, Some(other)) => format!(
                "lacks the running guest's {target} ({source}), and has {}, which may be an older copy of it",
                other.source
            ),
            _ if !is_moving(disk) => continue,
            _ if next.uses_of(source) > usize::from(twin.is_some()) => {
                format!("also has {source} as another disk, a CD or a backing file")
            }
            (Some(twin), _) if !is_alike(twin) => {
                format!("has {source} in another format, encrypted, read-only or shared")
            }
            _ => continue,
        };
        return Err(Error::Conflict(format!(
            "the domain's definition {why}. Make it agree with the running guest by `virsh edit`, and run \
             this again"
        )));
    }
    Ok(())
}
