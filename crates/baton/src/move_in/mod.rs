//! `baton attachment move-in`: QEMU mirrors a running guest's disks into new volumes, and switches to them.
//!
//! ```text
//!  errors pause the guest ─▶ volumes, marked unfinished ─▶ mirrors in step ─▶ marks cleared ─▶ switch ─▶ definition
//! ```
//!
//! Only QEMU knows which disks have switched. So no volume is deleted once its switch has been ordered, and
//! a second run leaves alone what has switched.

mod definition;

use std::io::Write;
use std::time::Duration;

use baton_api::{Attachment, Client, Meant, NewVolume, Volume, VolumeChange, socket_of};
use baton_proto::is_valid_name;
use serde_json::json;
use tempfile::NamedTempFile;

use self::definition::{Definition, Disk, Export};
use crate::error::Error;
use crate::filler::has_marks;
use crate::hypervisor::libvirt_source;
use crate::output::{BYTES, Output};
use crate::qemu::{Monitor, items};
use crate::remote::if_found;
use crate::tool::{Interruptions, VIRSH, check_serves};

const POLL: Duration = Duration::from_millis(250);
const MAY_BE_NEWER: &str = "If an earlier run failed as it switched, and the guest has stopped since, \
                            that volume may have writes which the old disk lacks";

#[derive(clap::Args)]
pub struct MoveIn {
    /// The libvirt domain. The attachment gets the same name
    domain: String,
    /// The host agent that runs on this machine
    #[arg(long)]
    host: String,
    /// Such as vda,vdb=db-data. A volume is named DOMAIN-vda by default [default: all that only this guest writes]
    #[arg(long, value_name = "TARGET[=VOLUME]", value_delimiter = ',')]
    disks: Vec<String>,
    /// If a disk lacks error_policy='stop', save and restore the guest to set that. It is paused meanwhile
    #[arg(long)]
    allow_pause: bool,
    /// The most that each disk's copy takes in a second, such as 200M
    #[arg(long, value_name = "SIZE", value_parser = crate::size::parse)]
    bandwidth: Option<u64>,
    /// How virsh reaches this machine's libvirt [default: LIBVIRT_DEFAULT_URI]
    #[arg(long, value_name = "URI")]
    connect: Option<String>,
}

/// A disk that is to move.
struct Copy {
    target: String,
    volume: String,
    size_bytes: u64,
}

impl MoveIn {
    pub async fn run(self, api: &Client, out: Output) -> Result<Attachment, Error> {
        if !is_valid_name(&self.domain) {
            return Err(Error::Usage(format!(
                "an attachment's name must be {}",
                baton_proto::NAME_RULE
            )));
        }
        let mut interruptions = Interruptions::catch()?;
        let copies = self.plan(api).await?;
        let mut made = Vec::new();
        let moved = async {
            let attachment = self.attach(api, &copies, &mut made).await?;
            self.stop_on_errors(&copies, out).await?;
            for copy in &copies {
                self.mirror(copy, &attachment, &mut interruptions, out).await?;
            }
            for volume in made.iter().filter(|it| it.unfinished) {
                let change = VolumeChange { finished: true, ..VolumeChange::default() };
                api.meaning(Meant::id(volume.id)).change_volume(&volume.name, &change).await?;
            }
            for copy in &copies {
                made.retain(|it| it.name != copy.volume);
                self.virsh("blockjob", &["--path", &copy.target, "--pivot"]).await?;
            }
            Ok(())
        };
        let moved: Result<(), Error> = moved.await;
        if moved.is_err()
            && let Err(left) = self.undo(api, &copies, &made).await
        {
            eprintln!("Volumes may be left. Run this again before you delete any: {left}");
        }
        // Even after a failure, or the next boot could find a disk as it was before its switch.
        let attachment = if_found(api.attachment(&self.domain).await);
        if let Ok(Some(attachment)) = &attachment {
            let disks = self.redefine(attachment).await.map_err(|error| {
                Error::Unfinished(format!("{error}. Run this again before the guest next stops"))
            })?;
            if let Some(Disk { target, .. }) = disks.iter().find(|it| it.is_switch_missed) {
                return Err(Error::Unfinished(format!(
                    "{target} is on its volume, but libvirt has missed that switch. Don't save or migrate \
                     {}: it would go on with the stale disk. Shut it down, start it on the volume, and \
                     run this again",
                    self.domain
                )));
            }
        }
        moved?;
        attachment?.ok_or_else(|| Error::Conflict(format!("{} has been detached", self.domain)))
    }

    /// Refuses what it can before anything is changed.
    async fn plan(&self, api: &Client) -> Result<Vec<Copy>, Error> {
        let attached = if_found(api.attachment(&self.domain).await)?;
        let disks = self.disks(attached.as_ref()).await?;
        if !self.is_active().await? {
            for name in attached.iter().flat_map(|it| &it.volumes) {
                if !has_volume(&disks, name) && !api.volume(name).await?.unfinished {
                    let state =
                        format!("{} is not running, and would start without {name}", self.domain);
                    return Err(Error::Conflict(format!("{state}. {MAY_BE_NEWER}")));
                }
            }
            let advice = "Start it, or copy its disks with `baton volume import`";
            return Err(Error::Conflict(format!("{} is not running. {advice}", self.domain)));
        }
        if let Some(other) = attached.as_ref().filter(|it| it.host != self.host) {
            return Err(Error::Conflict(format!("{} is attached to {}", other.name, other.host)));
        }
        if disks.iter().any(|it| it.is_switch_missed) {
            return Ok(Vec::new());
        }
        let mut wanted = Vec::from_iter(self.disks.iter().map(|it| {
            it.split_once('=').map_or((&**it, None), |(target, volume)| (target, Some(volume)))
        }));
        if wanted.is_empty() {
            wanted.extend(disks.iter().filter(|it| !it.is_shared).map(|it| (&*it.target, None)));
        }
        let mut copies = Vec::<Copy>::new();
        for (target, volume) in wanted {
            let refuse = |why: &str| Err(Error::Conflict(format!("{target} {why}")));
            let Some(disk) = disks.iter().find(|it| it.target == target) else {
                return Err(Error::Usage(format!("{} has no disk {target}", self.domain)));
            };
            let volume = volume.map_or_else(|| format!("{}-{target}", self.domain), Into::into);
            if attached.as_ref().is_some_and(|it| is_on(disk, it)) {
                continue;
            } else if copies.iter().any(|it| it.target == target || it.volume == volume) {
                return Err(Error::Usage(format!("--disks names {target} or {volume} twice")));
            } else if disk.is_shared {
                return refuse("is read-only or shared, and a volume has one guest");
            } else if disk.is_encrypted {
                return refuse(
                    "is encrypted by QEMU, and its copy would not be. Leave it out with --disks",
                );
            } else if disk.is_mirrored {
                return refuse("is being copied already. End that with `virsh blockjob --abort`");
            } else if let Some(old) = if_found(api.volume(&volume).await)? {
                let advice = match old.unfinished {
                    true => "If an earlier run has left it,".into(),
                    false => format!("{MAY_BE_NEWER}. If it has nothing that you need,"),
                };
                return refuse(&format!(
                    "would go to {volume}, which exists. Name another with --disks. {advice} detach and \
                     delete it"
                ));
            } else if !disk.stops_on_error && !self.allow_pause {
                return refuse(
                    "lacks error_policy='stop', so an agent's crash or a full node would give the guest I/O \
                     errors. A running QEMU can't change that. Add --allow-pause to have the guest saved and \
                     restored, or first set it by `virsh migrate --xml` or at the guest's next start",
                );
            }
            let said = self.virsh("domblkinfo", &["--device", target]).await?;
            let capacity =
                said.lines().find_map(|it| it.strip_prefix("Capacity:")?.trim().parse().ok());
            let size_bytes =
                capacity.ok_or_else(|| VIRSH.failed(format!("{target} has no size")))?;
            copies.push(Copy { target: target.into(), volume, size_bytes });
        }
        match copies.is_empty() && attached.is_none() {
            true => Err(Error::Conflict(format!("{} has no disk to move", self.domain))),
            false => Ok(copies),
        }
    }

    /// Until its mark is cleared, no backup takes a volume for the guest's disk.
    async fn attach(
        &self,
        api: &Client,
        copies: &[Copy],
        made: &mut Vec<Volume>,
    ) -> Result<Attachment, Error> {
        let (unfinished, old) =
            (has_marks(api).await?, if_found(api.attachment(&self.domain).await)?);
        for copy in copies {
            let mut lead =
                old.iter().flat_map(|it| &it.volumes).chain(made.iter().map(|it| &it.name));
            let new = NewVolume {
                name: copy.volume.clone(),
                size_bytes: Some(copy.size_bytes),
                creator: Some(self.domain.clone()),
                unfinished,
                beside: lead.next().cloned(),
                from: None,
            };
            made.push(api.create(&new).await?);
        }
        let names = Vec::from_iter(copies.iter().map(|it| it.volume.as_str()));
        let attachment = match old {
            None => api.attach(&self.domain, &self.host, &names).await?,
            Some(mut attachment) => {
                for name in names {
                    attachment = api.add_disk(&self.domain, name).await?;
                }
                attachment
            }
        };
        check_serves(&attachment.exports, &self.domain, &self.host).await.map(|()| attachment)
    }

    /// libvirt keeps the saved guest, so any later `virsh start` resumes it.
    async fn stop_on_errors(&self, copies: &[Copy], out: Output) -> Result<(), Error> {
        let mut disks = self.definition(&[]).await?.disks();
        disks.retain(|disk| {
            !disk.stops_on_error && copies.iter().any(|it| it.target == disk.target)
        });
        if disks.is_empty() {
            return Ok(());
        } else if !out.json {
            eprintln!(
                "Saving and restoring {}. If this is cut short, run `virsh start`.",
                self.domain
            );
        }
        self.virsh("managedsave", &[]).await?;
        let edited = async {
            let saved = self.virsh("managedsave-dumpxml", &["--security-info"]).await?;
            let mut saved = Definition::parse(saved)?;
            disks.iter().for_each(|it| saved.stop_on_errors(&it.target));
            let file = private_file(saved.as_str())?;
            self.virsh("managedsave-define", &["--xml", &file.path().to_string_lossy()]).await
        };
        let edited = edited.await;
        self.virsh("start", &[]).await.map_err(|error| {
            Error::Unfinished(format!("{error}. The guest is saved, and `virsh start` resumes it"))
        })?;
        edited.map(drop)
    }

    /// Returns once the volume has all of the disk, and gets each new write too.
    async fn mirror(
        &self,
        Copy { target, volume, size_bytes }: &Copy,
        attachment: &Attachment,
        interruptions: &mut Interruptions,
        out: Output,
    ) -> Result<(), Error> {
        let socket = attachment.exports.get(volume).and_then(|it| socket_of(it));
        let socket =
            socket.ok_or_else(|| Error::Conflict(format!("{volume} has no NBD export")))?;
        // A copy onto itself could undo the guest's writes.
        if has_volume(&self.definition(&[]).await?.disks(), volume) {
            return Err(Error::Conflict(format!("another run has moved {target} meanwhile")));
        }
        let source = libvirt_source(volume, socket, "");
        let file =
            private_file(&format!("<disk type='network'><driver type='raw'/>{source}</disk>"))?;
        let (xml, bandwidth) =
            (file.path().to_string_lossy(), self.bandwidth.unwrap_or(0).to_string());
        let options = ["--reuse-external", "--transient-job", "--bytes", "--bandwidth", &bandwidth];
        self.virsh("blockcopy", &[&["--path", target, "--xml", &xml], &options[..]].concat())
            .await?;
        let bar = out.progress(format!("copying {target}"), *size_bytes, BYTES);
        loop {
            let disks = self.definition(&[]).await?.disks();
            match disks
                .iter()
                .find(|it| it.target == *target)
                .map(|it| (it.is_mirrored, it.is_in_step))
            {
                Some((_, true)) => break,
                Some((true, false)) => {}
                _ => {
                    return Err(VIRSH.failed(format!(
                        "the copy of {target} has failed: see `baton status`, and QEMU's log"
                    )));
                }
            }
            let job = self.virsh("blockjob", &["--path", target, "--info", "--raw"]).await?;
            let figure = |key| job.lines().find_map(|it| it.trim().strip_prefix(key)?.parse().ok());
            if let Some((done, all)) = figure("cur=").zip(figure("end=")) {
                bar.set_length(all);
                bar.set_position(done);
            }
            interruptions.pause(POLL).await?;
        }
        bar.finish();
        Ok(())
    }

    /// `made` are the new volumes whose switch has not been ordered.
    async fn undo(&self, api: &Client, copies: &[Copy], made: &[Volume]) -> Result<(), Error> {
        for disk in self.definition(&[]).await?.disks() {
            if disk.is_mirrored && copies.iter().any(|it| it.target == disk.target) {
                self.virsh("blockjob", &["--path", &disk.target, "--abort"]).await?;
            }
        }
        let disks = self.disks(if_found(api.attachment(&self.domain).await)?.as_ref()).await?;
        for Volume { name, id, .. } in made.iter().rev() {
            // Another run may have switched to it.
            if has_volume(&disks, name) {
                continue;
            }
            match if_found(api.attachment(&self.domain).await)? {
                Some(it) if it.volumes == [&**name] => {
                    api.meaning(it.meant()).detach(&it.name).await?
                }
                Some(it) if it.volumes.contains(name) => {
                    api.meaning(it.meant()).remove_disk(&it.name, name).await?;
                }
                _ => {}
            }
            api.meaning(Meant::id(*id)).delete_volume(name).await?;
        }
        Ok(())
    }

    /// Makes the next boot find each disk where the running guest has it, and returns those disks.
    async fn redefine(&self, attachment: &Attachment) -> Result<Vec<Disk>, Error> {
        let disks = self.disks(Some(attachment)).await?;
        let said = self.virsh("dominfo", &[]).await?;
        if !said.lines().any(|it| it.split_whitespace().eq(["Persistent:", "yes"])) {
            return Ok(disks);
        }
        let mut saved = self.definition(&["--inactive"]).await?;
        for disk in disks.iter().filter(|it| is_on(it, attachment)) {
            saved.put_on(&disk.target, disk.export.as_ref().expect("it is on a volume"));
        }
        let file = private_file(saved.as_str())?;
        self.run_virsh(&["define", "--file", &file.path().to_string_lossy()]).await.map(|_| disks)
    }

    /// Where the guest has its disks. A libvirt that dies just as it orders a switch later takes that copy
    /// for aborted. So QEMU is asked about each volume that libvirt does not show.
    async fn disks(&self, attachment: Option<&Attachment>) -> Result<Vec<Disk>, Error> {
        let mut disks = self.definition(&[]).await?.disks();
        let exports = attachment.iter().flat_map(|it| &it.exports).filter_map(|(volume, uri)| {
            Some(Export { volume: volume.clone(), socket: socket_of(uri)?.into() })
        });
        let is_shown = |export: &Export| disks.iter().any(|it| it.export.as_ref() == Some(export));
        let unshown = Vec::from_iter(exports.filter(|it| !is_shown(it)));
        if unshown.is_empty() || !self.is_active().await? {
            return Ok(disks);
        }
        let mut qemu = Monitor::Libvirt { domain: self.domain.clone(), uri: self.connect.clone() };
        for device in items(&qemu.ask("query-block", json!({})).await?) {
            let [path, file] = [&device["qdev"], &device["inserted"]["file"]]
                .map(|it| it.as_str().unwrap_or_default());
            let is_it =
                |disk: &&mut Disk| path.split('/').any(|id| disk.alias.as_deref() == Some(id));
            if let Some(export) = unshown.iter().find(|it| it.is_named_by(file))
                && let Some(disk) = disks.iter_mut().filter(|it| !it.is_mirrored).find(is_it)
            {
                (disk.export, disk.is_switch_missed) = (Some(export.clone()), true);
            }
        }
        Ok(disks)
    }

    async fn is_active(&self) -> Result<bool, Error> {
        Ok(self.virsh("domid", &[]).await?.trim() != "-")
    }

    async fn definition(&self, options: &[&str]) -> Result<Definition, Error> {
        Definition::parse(self.virsh("dumpxml", &[options, &["--security-info"]].concat()).await?)
    }

    async fn virsh(&self, verb: &str, options: &[&str]) -> Result<String, Error> {
        self.run_virsh(&[&[verb, "--domain", &self.domain], options].concat()).await
    }

    /// It has a process group of its own, so that Ctrl-C cuts no step in half.
    async fn run_virsh(&self, words: &[&str]) -> Result<String, Error> {
        let connect = self.connect.iter().flat_map(|uri| ["--connect", uri]);
        let said = VIRSH.run(|it| it.env("LC_ALL", "C").process_group(0).args(connect).args(words));
        Ok(String::from_utf8_lossy(&said.await?).into())
    }
}

fn has_volume(disks: &[Disk], name: &str) -> bool {
    disks.iter().any(|it| it.export.as_ref().is_some_and(|it| it.volume == name))
}

fn is_on(disk: &Disk, attachment: &Attachment) -> bool {
    disk.export.as_ref().is_some_and(|Export { volume, socket }| {
        attachment.exports.get(volume).and_then(|it| socket_of(it)) == Some(socket)
    })
}

/// A definition can hold passwords.
fn private_file(text: &str) -> Result<NamedTempFile, Error> {
    let mut file = NamedTempFile::new()?;
    file.write_all(text.as_bytes())?;
    Ok(file)
}
