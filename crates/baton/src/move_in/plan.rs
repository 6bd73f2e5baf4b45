//! Which disks are to move. All that can be foreseen is refused here, before anything is changed.

use baton_api::{Attachment, FrontEnd};

use super::definition::{Definition, Disk, Source};
use super::switches::{Running, check_next_boot, is_on};
use super::{MAY_BE_NEWER, Run, has_volume, restart};
use crate::error::Error;
use crate::remote::if_found;
use crate::tool::VIRSH;

/// A disk that is to move.
pub struct Copy {
    pub target: String,
    pub source: Source,
    pub volume: String,
    pub size_bytes: u64,
    pub stops_on_error: bool,
}

impl Run<'_> {
    pub async fn plan(&self) -> Result<Vec<Copy>, Error> {
        let (name, attached) = (self.name(), self.attachment().await?);
        let disks = Definition::current(&self.domain).await?.disks();
        if !self.domain.is_active().await? {
            for volume in attached.iter().flat_map(|it| &it.volumes) {
                if !has_volume(&disks, volume) && !self.api.volume(volume).await?.unfinished {
                    let state = format!("{name} is not running, and would start without {volume}");
                    return Err(Error::Conflict(format!("{state}. {MAY_BE_NEWER}")));
                }
            }
            let advice = "Start it, or copy its disks with `baton volume import`";
            return Err(Error::Conflict(format!("{name} is not running. {advice}")));
        }
        if let Some(other) = attached.as_ref().filter(|it| it.host != self.options.host) {
            return Err(Error::Conflict(format!("{name} is attached to {}", other.host)));
        }
        let mut wanted = Vec::from_iter(self.options.disks.iter().map(|it| {
            it.split_once('=').map_or((&**it, None), |(target, volume)| (target, Some(volume)))
        }));
        if wanted.is_empty() {
            wanted.extend(disks.iter().filter(|it| !it.is_shared).map(|it| (&*it.target, None)));
        }
        let mut copies = Vec::<Copy>::new();
        for (target, volume) in wanted {
            let Some(disk) = disks.iter().find(|it| it.target == target) else {
                return Err(Error::Usage(format!("{name} has no disk {target}")));
            };
            let volume = volume.map_or_else(|| format!("{name}-{target}"), Into::into);
            if attached.as_ref().is_some_and(|it| is_on(disk, it)) {
                continue;
            } else if copies.iter().any(|it| it.target == target || it.volume == volume) {
                return Err(Error::Usage(format!("--disks names {target} or {volume} twice")));
            }
            copies.push(self.plan_copy(disk, volume).await?);
        }
        match attached {
            None if copies.is_empty() => {
                Err(Error::Conflict(format!("{name} has no disk to move")))
            }
            Some(Attachment { front_end: FrontEnd::VhostUserBlk, .. }) if !copies.is_empty() => {
                Err(Error::Conflict(format!("{name} has vhost-user disks, and a copy needs NBD")))
            }
            _ => Ok(copies),
        }
    }

    async fn plan_copy(&self, disk: &Disk, volume: String) -> Result<Copy, Error> {
        let Disk { target, source, stops_on_error, .. } = disk;
        let refuse = |why: &str| Err(Error::Conflict(format!("{target} {why}")));
        if disk.is_shared {
            return refuse("is read-only, transient or shared, and a volume has one guest");
        } else if disk.is_encrypted {
            return refuse(
                "is encrypted by QEMU, and its copy would not be. Leave it out with --disks",
            );
        } else if disk.is_vhost_user {
            return refuse(
                "is a vhost-user disk, which QEMU can't copy. Leave it out with --disks",
            );
        } else if disk.is_mirrored {
            return refuse(
                "is being copied already. End that with `virsh blockjob --abort`, and run this again",
            );
        } else if let Some(old) = if_found(self.api.volume(&volume).await)? {
            let advice = match old.unfinished {
                true => "If an earlier run has left it,".into(),
                false => format!("{MAY_BE_NEWER}. If it has nothing that you need,"),
            };
            return refuse(&format!(
                "would go to {volume}, which exists. Name another with --disks. {advice} detach and \
                 delete it"
            ));
        } else if !stops_on_error && !self.options.allow_pause {
            return refuse(
                "lacks error_policy='stop', so an agent's crash or a full node would give the guest I/O \
                 errors. A running QEMU can't change that. Add --allow-pause to have the guest saved and \
                 restored, or first set it by `virsh migrate --xml` or at the guest's next start",
            );
        }
        let said = self.domain.virsh("domblkinfo", &["--device", target]).await?;
        let capacity =
            said.lines().find_map(|it| it.strip_prefix("Capacity:")?.trim().parse().ok());
        let size_bytes = capacity.ok_or_else(|| VIRSH.failed(format!("{target} has no size")))?;
        let (target, source) = (target.clone(), source.clone());
        Ok(Copy { target, source, volume, size_bytes, stops_on_error: *stops_on_error })
    }

    /// What must hold from the plan until the switch. Others may act meanwhile, so each step checks it again.
    pub async fn check_guest(&self, copies: &[Copy]) -> Result<(), Error> {
        let (name, attachment) = (self.name(), self.attachment().await?);
        if let Some(id) = attachment.as_ref().and_then(|it| it.migration.as_ref()) {
            return Err(Error::Conflict(format!("repeat this once migration {id} has ended")));
        }
        self.domain.monitor().check_settled().await?;

        // A revert would boot on the old disks, and a checkpoint's bitmap can't go to a volume.
        for kind in ["snapshot", "checkpoint"] {
            let list = self.domain.virsh(&format!("{kind}-list"), &["--name"]).await?;
            if let Some(first) = list.lines().find(|it| !it.is_empty()) {
                return Err(Error::Conflict(format!(
                    "{name} has the libvirt {kind} {first}, which would go on naming its old disks. \
                     First remove each with `virsh {kind}-delete`. With --metadata, its data stays"
                )));
            }
        }
        let stopped = || Error::Conflict(format!("{name} has stopped"));
        let running = Running::look(&self.domain).await?.ok_or_else(stopped)?;
        let current = &running.definition;
        for Copy { target, source, .. } in copies {
            if !running.disks().any(|it| it.target == *target && it.source == *source) {
                return Err(Error::Conflict(format!("{target} has changed meanwhile")));
            } else if !running.shows(target) {
                return Err(Error::Conflict(format!("QEMU shows no device for {target}")));
            } else if current.uses_of(source) > 1 {
                return Err(Error::Conflict(format!("{name} has {source} twice")));
            }
        }
        let is_moving = |disk: &Disk| copies.iter().any(|it| it.target == disk.target);
        match Definition::next(&self.domain).await? {
            Some(next) => check_next_boot(current, &next, attachment.as_ref(), is_moving),
            None => Ok(()),
        }
    }

    /// The same, and what a save needs, if there is to be one.
    pub async fn check_start(&self, copies: &[Copy]) -> Result<(), Error> {
        self.check_guest(copies).await?;
        match copies.iter().all(|it| it.stops_on_error) {
            true => Ok(()),
            false => restart::check_restorable(&self.domain).await,
        }
    }
}
