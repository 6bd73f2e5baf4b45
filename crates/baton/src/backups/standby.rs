//! `baton standby`: volumes that follow a VM's backups.
//!
//! Each update attaches the volumes under a name of its own, writes the differences, and takes a
//! snapshot of that name. They stay attached, so nothing else writes to them. Volumes under any other
//! attachment, or none, may be half written, and are first reverted to the last update's snapshot.
//! Those that a VM has had since are never reverted or deleted, whatever the record says.
//!
//! Whoever is to touch the volumes first stores a new revision of the standby's record. It then reads
//! a volume, sees that its revision is still the last, and acts only on the volume as it was read. So
//! a follower that has been overtaken, even one that wakes after a promotion, changes no data.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use baton_api::{
    Change, Client, Code, Origin, Standby, StandbySettings, StandbyState, StandbyUpdate, Volume,
    VolumeChange, backup_snapshots, is_scaffolding, is_standbys, last_writer,
};
use baton_backup::{BackupId, Before, Disk, Manifest, Repository, Sink, Vm, ZerosLast};
use baton_proto::{Since, Version, with_suffix};
use futures_util::future::try_join_all;
use jiff::{SignedDuration, Timestamp};
use serde::Serialize;

use super::choice::{Choice, choose};
use super::create::discard;
use super::leftovers::sweep;
use super::restore::settings;
use super::{Bar, Place, parse_time};
use crate::error::Error;
use crate::filler::has_marks;
use crate::image::unique;
use crate::output::{Output, Row, or_dash};
use crate::remote::{Remote, if_found};
use crate::size;
use crate::tool::{Interruptions, check_serves, open_export};

const EXAMPLES: &str = "\
Examples:
  baton standby follow db --host h1 --repository s3://backups/site-a
  baton standby list
  baton standby promote db
  baton attachment create db --host h1 db-root db-data
  baton standby delete db";

/// How often [`Turn::apply`] changes the record.
const SAVES_PER_UPDATE: usize = 3;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Standbys {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Keep volumes here up to date with VMs' backups, by writing only what has changed
    Follow(Follow),
    /// Show how far behind each standby is
    #[command(alias = "ls")]
    List,
    /// Make a standby's volumes usable, as of its last whole backup; this needs no repository
    Promote { vm: String },
    /// Forget a standby. Its volumes are deleted, unless it has been promoted or a VM has used them
    #[command(alias = "rm")]
    Delete { vm: String },
}

#[derive(clap::Args)]
struct Follow {
    #[arg(required_unless_present = "all")]
    vms: Vec<String>,
    /// Every VM that the repository has, now or later
    #[arg(long, conflicts_with = "vms")]
    all: bool,
    /// The host agent that runs on this machine
    #[arg(long, env = "BATON_HOST")]
    host: String,
    /// How often to look for new backups
    #[arg(long, value_name = "TIME", value_parser = parse_time, default_value = "1m")]
    every: Duration,
    /// Apply this backup, though nothing proves that it is the VM's next
    #[arg(long, value_name = "ID", conflicts_with = "all")]
    accept: Option<BackupId>,
    /// Catch up, and end
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    place: Place,
}

/// What a follower carries from one round to the next.
#[derive(Default)]
struct Memory {
    is_tidy: bool,
    has_caught_up: bool,
    /// For each VM that was up to date, its record and its backups then. While those are the same, no
    /// manifest is read.
    settled: HashMap<String, (Standby, Vec<BackupId>)>,
}

impl Standbys {
    pub fn run(self) -> Result<(), Error> {
        let remote = self.remote.on_many_threads();
        remote.call(async |api, out| match self.verb {
            Verb::Follow(it) => {
                let unopened = it.place.open(false, &remote).await?.afresh();
                it.run(api, &unopened, out).await
            }
            Verb::List => {
                out.list(api.all::<Standby>().await?.into_iter().map(Shown::from).collect())
            }
            Verb::Promote { vm } => {
                let promote = async || Turn::at(api, &vm).await?.promote().await;
                out.one(Shown::from(overtaking(promote).await?))
            }
            Verb::Delete { vm } => {
                let delete = async || match if_found(api.standby(&vm).await)? {
                    Some(record) => Turn { api, record }.delete().await,
                    None => Ok(()),
                };
                overtaking(delete).await?;
                out.done(format!("{vm} has no standby here"))
            }
        })
    }
}

impl Follow {
    async fn run(&self, api: &Client, repository: &Repository, out: Output) -> Result<(), Error> {
        if self.accept.is_some() && self.vms.len() > 1 {
            return Err(Error::Usage("--accept is for one VM".into()));
        }
        api.host(&self.host).await?;
        let mut memory = Memory::default();
        // A wrong name or a clash is told at once. Later failures are waited out.
        match self.round(api, repository, &mut memory, out).await {
            Err(error) if self.once || !(self.all || error.is_unanswered()) => return Err(error),
            Err(error) => eprintln!("warning: {error}"),
            Ok(any_follows) if self.once || !(self.all || any_follows) => return Ok(()),
            Ok(_) => {}
        }
        let follow = async {
            loop {
                tokio::time::sleep(self.every).await;
                match self.round(api, repository, &mut memory, out).await {
                    Ok(false) if !self.all => return Ok(()),
                    Ok(_) => {}
                    Err(error) => eprintln!("warning: {error}"),
                }
            }
        };
        match Interruptions::catch()?.cut_short(follow).await {
            Err(Error::Interrupted) => Ok(()),
            ended => ended,
        }
    }

    /// Returns whether any is yet to be promoted. One VM's failure holds up no other.
    async fn round(
        &self,
        api: &Client,
        repository: &Repository,
        memory: &mut Memory,
        out: Output,
    ) -> Result<bool, Error> {
        let repository = repository.afresh();
        repository.check(false).await?;
        let vms = match self.all {
            true => repository.vms().await?,
            false => self.vms.iter().map(|vm| repository.vm(vm)).collect::<Result<_, _>>()?,
        };
        let (mut any_follows, mut failure) = (false, None);
        for vm in &vms {
            match self.catch_up(api, vm, memory, out).await {
                Ok(follows) => any_follows |= follows,
                Err(error) if failure.is_none() => failure = Some(error),
                Err(error) => eprintln!("warning: {}: {error}", vm.name()),
            }
        }
        // An earlier follower, or a round that failed, may have left snapshots.
        let tidied = if memory.is_tidy { Ok(()) } else { self.tidy(api).await };
        memory.is_tidy =
            tidied.inspect_err(|it| eprintln!("warning: {it}")).is_ok() && failure.is_none();
        failure.map_or(Ok(any_follows), Err)
    }

    async fn tidy(&self, api: &Client) -> Result<(), Error> {
        let mut outcome = if self.all { sweep(api, None).await } else { Ok(()) };
        for vm in &self.vms {
            outcome = outcome.and(sweep(api, Some(vm)).await);
        }
        outcome
    }

    async fn catch_up(
        &self,
        api: &Client,
        vm: &Vm,
        memory: &mut Memory,
        out: Output,
    ) -> Result<bool, Error> {
        let repository = vm.location().to_string();
        let record = if_found(api.standby(vm.name()).await)?.unwrap_or_else(|| Standby {
            name: vm.name().into(),
            id: unique("standby"),
            revision: 0,
            repository: repository.clone(),
            state: StandbyState::Following,
            volumes: BTreeMap::new(),
            applied: None,
            applying: None,
            cluster: Since(None),
        });
        if record.state != StandbyState::Following {
            if !self.all {
                eprintln!("{} has been promoted, and follows no more", vm.name());
            }
            return Ok(false);
        }
        if record.repository != repository {
            return Err(Error::Conflict(format!(
                "standby {} follows {}",
                record.name, record.repository
            )));
        }
        let seen = (record.clone(), vm.listed().await?);
        if seen.1.is_empty() {
            return if self.all { Ok(true) } else { Err(vm.has_no_backup().into()) };
        }
        if memory.settled.get(vm.name()) == Some(&seen) {
            return Ok(true);
        }
        // The operator's word is for one update. That backup may be pruned later.
        let accepted = self.accept.filter(|_| !memory.has_caught_up);
        let Some(choice) = choose(api, vm, &record, accepted).await? else {
            memory.settled.insert(vm.name().into(), seen);
            memory.has_caught_up = true;
            return Ok(true);
        };

        // The hold stays, so that the next differences can be found even if this backup is pruned.
        let (holder, newest) = (record.id.clone(), choice.id);
        let (manifest, hold) = vm.hold(newest, &holder).await?;
        match (Turn { api, record }).apply(vm, &manifest, choice, &self.host, out).await {
            Ok(written_bytes) => {
                memory.has_caught_up = true;
                hold.keep_alone(&holder).await;
                let news = serde_json::json!({ "vm": vm.name(), "id": newest, "written_bytes": written_bytes });
                let written = size::show(written_bytes);
                out.show(&news, |_| format!("{} is as of {newest}; {written} written", vm.name()))?;
                Ok(true)
            }
            Err(error) => {
                hold.release().await;
                Err(error)
            }
        }
    }
}

/// One party's work on a standby, which goes on only while nobody else changes the record.
struct Turn<'a> {
    api: &'a Client,
    record: Standby,
}

impl<'a> Turn<'a> {
    async fn at(api: &'a Client, vm: &str) -> Result<Self, Error> {
        Ok(Self { api, record: api.standby(vm).await? })
    }

    /// Returns how much it has written.
    async fn apply(
        mut self,
        vm: &Vm,
        manifest: &Manifest,
        Choice { cluster, applied: before, .. }: Choice,
        host: &str,
        out: Output,
    ) -> Result<u64, Error> {
        let (api, name) = (self.api, unique("standby"));
        let volumes = Vec::from_iter(manifest.disks.iter().map(|disk| disk.volume.clone()));
        for volume in volumes.iter().filter(|_| self.record.revision == 0) {
            self.free_name(volume, (vm, manifest)).await?;
            if_found(api.volume(volume).await)?.map_or(Ok(()), |_| Err(not_ours(volume)))?;
        }
        let cluster = self.storable(cluster).await?;
        self.check_unused().await?;
        self.record_strays().await?;
        let update = StandbyUpdate {
            backup: manifest.id.to_string(),
            volumes: volumes.clone(),
            name: name.clone(),
            settings: Since(None),
        };
        self.note_settings().await?;
        let unfinished = self.record.applying.replace(update);
        let is_whole = is_whole_after(unfinished.as_ref());
        self.save().await?;
        self.discard(unfinished).await?;
        // A disk that its VM runs without stays for as long as it is that VM's.
        let is_unplugged =
            |it: &String| manifest.unplugged.contains_key(it) && !volumes.contains(it);
        self.settle(|it| is_unplugged(&it.name) && is_whole(it)).await?;

        let mut held = Vec::new();
        for disk in &manifest.disks {
            let first = Some(manifest.disks[0].volume.as_str()).filter(|it| *it != disk.volume);
            let is_new = self.prepare(disk, first, (vm, manifest)).await?;
            let old = before.as_ref().and_then(|it| it.disk(&disk.volume));
            let old = old.filter(|it| it.size_bytes <= disk.size_bytes);
            held.push(if is_new {
                Before::Zeros
            } else {
                old.map_or(Before::Unknown, Before::Backup)
            });
        }
        self.save().await?;
        let attached = api.attach(&name, host, &volumes).await?;
        let (meant, exports) = (attached.meant(), attached.exports);
        let mut sizes = HashMap::new();
        for volume in &volumes {
            match self.volume(volume).await.and_then(|it| it.ok_or_else(|| not_ours(volume))) {
                Ok(found) => drop(sizes.insert(volume, found.size_bytes)),
                Err(error) => {
                    api.meaning(meant).detach(&name).await?;
                    return Err(error);
                }
            }
        }
        check_serves(&exports, &name, host).await?;
        let bar = Bar::new(out, format!("updating {}", vm.name()));
        let copy = async |(disk, held): (&Disk, _)| {
            let sink = ZerosLast::new(open_export(&exports[&disk.volume], host, None)?);
            // A volume never shrinks, but its VM may be restored from before a growth.
            let excess = disk.size_bytes..sizes[&disk.volume];
            if !excess.is_empty() {
                sink.zero(&[excess])?;
            }
            Ok::<_, Error>((vm.restore(disk, held, sink.clone(), bar.clone()).await?, sink))
        };
        let written = try_join_all(manifest.disks.iter().zip(held).map(copy)).await?;
        try_join_all(written.iter().map(|(_, sink)| sink.finish())).await?;

        self.describe(manifest).await?;
        let snapshot = api.take_snapshot(&name, &volumes).await?;
        let earlier = std::mem::replace(&mut self.record.applied, self.record.applying.take());
        self.record.cluster = Since(cluster);
        let saved = self.save().await;
        if is_overtaken(&saved) {
            // A save whose answer was lost is refused too, if another has followed it.
            let applied = if_found(api.standby(vm.name()).await)?.and_then(|it| it.applied);
            discard(api, Some(snapshot).filter(|_| applied.is_none_or(|it| it.name != name)))
                .await?;
        }
        saved?;
        self.discard(earlier).await?;
        Ok(written.iter().map(|(bytes, _)| bytes).sum())
    }

    /// Version 19 has no field for the cluster that is followed.
    async fn storable(&self, cluster: Option<String>) -> Result<Option<String>, Error> {
        let has_field = self.api.versions().await?.cluster >= Version::FOLLOWED_CLUSTERS.0;
        Ok(cluster.filter(|_| has_field))
    }

    /// An update changes the volumes' settings before it is whole, so undoing it needs the earlier ones.
    async fn note_settings(&mut self) -> Result<(), Error> {
        let Some(applied) = self.record.applied.as_mut().filter(|it| it.settings.is_none()) else {
            return Ok(());
        };
        if self.api.versions().await?.cluster >= Version::STANDBY_SETTINGS.0 {
            let mut settings = BTreeMap::new();
            for name in &applied.volumes {
                if let Some(Volume { limits, follows, .. }) = if_found(self.api.volume(name).await)?
                {
                    settings.insert(name.clone(), StandbySettings { limits, follows });
                }
            }
            applied.settings = Since(Some(settings));
        }
        Ok(())
    }

    /// Gives the volumes the backup's settings, and its position, so that a promotion needs neither.
    async fn describe(&self, manifest: &Manifest) -> Result<(), Error> {
        let label = manifest.summary().position().label(&self.record.name);
        let follows = has_marks(self.api).await?.then_some(label);
        for disk in &manifest.disks {
            let volume = self.volume(&disk.volume).await?.ok_or_else(|| not_ours(&disk.volume))?;
            let change = settings(disk, &volume, follows.clone());
            if change != VolumeChange::default() {
                self.api.meaning(volume.meant()).change_volume(&volume.name, &change).await?;
            }
        }
        Ok(())
    }

    /// Sees that the disk has a volume of at least its size. Returns whether that is new.
    async fn prepare(
        &mut self,
        disk: &Disk,
        beside: Option<&str>,
        of: (&Vm, &Manifest),
    ) -> Result<bool, Error> {
        let Disk { volume: name, size_bytes, .. } = disk;
        match self.volume(name).await? {
            Some(volume) if volume.size_bytes >= *size_bytes => Ok(false),
            Some(volume) => {
                let change = VolumeChange { size_bytes: Some(*size_bytes), ..Default::default() };
                Ok(self
                    .api
                    .meaning(volume.meant())
                    .change_volume(name, &change)
                    .await
                    .map(|_| false)?)
            }
            None => {
                self.free_name(name, of).await?;
                match self.api.create_new_volume(name, *size_bytes, &self.record.id, beside).await {
                    Err(error) if error.code() == Some(Code::Exists) => Err(not_ours(name)),
                    volume => {
                        // An earlier follower may have made it, and never recorded it.
                        let volume = volume?;
                        if !is_untouched(self.api, &volume).await? {
                            return Err(not_ours(name));
                        }
                        self.record.volumes.insert(name.clone(), volume.id);
                        Ok(true)
                    }
                }
            }
        }
    }

    /// A disk may have moved to this VM from another, whose standby still has a volume of that name.
    async fn free_name(&self, name: &String, of: (&Vm, &Manifest)) -> Result<(), Error> {
        let api = self.api;
        let Some(Volume { id, .. }) = if_found(api.volume(name).await)? else { return Ok(()) };
        let has_it = |it: &Standby| {
            it.name != self.record.name
                && it.state == StandbyState::Following
                && it.volumes.get(name) == Some(&id)
        };
        let all = api.all::<Standby>().await?;
        let Some(record) = all.iter().find(|it| has_it(it)).cloned() else { return Ok(()) };
        let is_deadlocked = record.applying.as_ref().is_some_and(|it| !it.volumes.contains(name))
            && waits_for(&all, &record, &self.record.name);
        let (vm, mut other) = (record.name.clone(), Turn { api, record });
        if !other.is_former_disk(name)
            && !is_deadlocked
            && !has_taken_disk(of, &other.record).await?
        {
            return Err(Error::Conflict(format!(
                "standby {vm} has the volume {name}, so standby {} waits. Back {vm} up without it, \
                 or if that VM is gone, run `baton standby delete {vm}`",
                self.record.name
            )));
        }
        if !other.is_former_disk(name) {
            // The copy that is kept must be whole, since the other's next update may never come.
            other.check_unused().await?;
            other.save().await?;
            other.settle(is_whole_after(other.record.applying.as_ref())).await?;
        }
        let Some(volume) = other.volume(name).await? else { return Ok(()) };
        let is_used = other.may_be_used(&volume).await?;
        other.record.volumes.remove(name);
        other.save().await?;
        if !is_used {
            keep_former_disk(api, &vm, &volume).await;
        }
        Ok(())
    }

    async fn promote(&mut self) -> Result<Standby, Error> {
        if self.record.applied.is_none() {
            return Err(Error::Conflict(format!(
                "standby {} has no whole backup yet",
                self.record.name
            )));
        }
        if self.record.state != StandbyState::Promoted {
            self.check_unused().await?;
            self.record_strays().await?;
            let was_following = self.record.state == StandbyState::Following;
            self.record.state = StandbyState::Promoting;
            let unfinished = self.record.applying.take();
            let is_whole = is_whole_after(unfinished.as_ref());
            // An earlier try at this promotion may have dropped an unfinished update.
            let is_former_disk =
                |it: &Volume| is_whole(it) && (was_following || it.follows.is_some());
            self.save().await?;
            self.discard(unfinished).await?;
            let former = self.settle(is_former_disk).await?;
            self.record.volumes.retain(|name, _| former.iter().all(|it| it.name != *name));
            self.record.applied.iter_mut().for_each(|it| it.settings = Since(None));
            self.record.state = StandbyState::Promoted;
            self.save().await?;
            for volume in &former {
                keep_former_disk(self.api, &self.record.name, volume).await;
            }
        }
        let Standby { name: vm, applied, volumes, .. } = &self.record;
        for name in
            applied.iter().flat_map(|it| &it.volumes).filter(|it| !volumes.contains_key(*it))
        {
            eprintln!(
                "warning: {name} has passed to another standby. Attach {name}.former-ID to {vm} in its place"
            );
        }
        self.discard(self.record.applied.clone()).await?;
        if let Err(error) = sweep(self.api, Some(&self.record.name)).await {
            eprintln!("warning: an earlier update's snapshot may be left: {error}");
        }
        Ok(self.record.clone())
    }

    async fn delete(mut self) -> Result<(), Error> {
        if self.record.state != StandbyState::Promoted
            && let Some(used) = self.used_volume().await?
        {
            eprintln!("warning: {used} has been in use, so the standby's volumes stay as they are");
            self.detach().await?;
            self.discard(self.record.applied.clone()).await?;
        } else if self.record.state == StandbyState::Following {
            self.record_strays().await?;
            (self.record.applying, self.record.applied) = (None, None);
            self.save().await?;
            sweep(self.api, Some(&self.record.name)).await?;
            self.settle(|_| false).await?;
        } else {
            // The volumes stay, so those that are still there must be whole.
            for name in Vec::from_iter(self.record.volumes.keys().cloned()) {
                if self.volume(&name).await?.is_none() {
                    self.record.volumes.remove(&name);
                }
            }
            self.promote().await?;
        }
        Ok(self.api.delete_standby(&self.record.name).await?)
    }

    /// Adds the volumes that the unfinished update has made, and has not lived to record.
    async fn record_strays(&mut self) -> Result<(), Error> {
        let Standby { id, volumes, applying, .. } = &mut self.record;
        for name in applying.iter().flat_map(|it| &it.volumes) {
            let found = if_found(self.api.volume(name).await)?;
            let Some(stray) = found else { continue };
            if volumes.get(name) == Some(&stray.id) || !is_untouched(self.api, &stray).await? {
                continue;
            }
            // Only its creator's call can be repeated.
            match self.api.create_new_volume(name, stray.size_bytes, id, None).await {
                Err(error) if error.code() == Some(Code::Exists) => {}
                volume => drop(volumes.insert(name.clone(), volume?.id)),
            }
        }
        Ok(())
    }

    async fn check_unused(&mut self) -> Result<(), Error> {
        let Some(used) = self.used_volume().await? else { return Ok(()) };
        Err(Error::Conflict(format!(
            "{used} has been in use since its last update, so it is left as it is. `baton standby \
             delete {}` keeps the volumes. To give up their writes, first revert them to their snapshot",
            self.record.name
        )))
    }

    /// One of the volumes that a VM may have written to since the last update.
    async fn used_volume(&mut self) -> Result<Option<String>, Error> {
        for (name, id) in self.record.volumes.clone() {
            if let Some(volume) = if_found(self.api.volume(&name).await)?.filter(|it| it.id == id)
                && self.may_be_used(&volume).await?
            {
                if self.is_former_disk(&name) {
                    self.give_up(&volume).await?;
                    self.record.volumes.remove(&name);
                    self.save().await?;
                    continue;
                }
                // That counts only if the record is still the latest.
                return self.save().await.map(|()| Some(name));
            }
        }
        Ok(None)
    }

    /// For a former disk that may have been in use. Unless a VM is known to have had it, it frees its
    /// name, which the standby needs if its VM gets that disk back.
    async fn give_up(&mut self, volume: &Volume) -> Result<(), Error> {
        let (name, history) = (&volume.name, self.api.history(&volume.name).await?.events);
        if volume.attachment.is_some() || last_writer(&history).is_some_and(|(_, is_vm)| is_vm) {
            eprintln!("warning: {name} may have been in use, so it is the standby's no more");
        } else {
            // It goes on only if the record is still the latest.
            self.save().await?;
            keep_former_disk(self.api, &self.record.name, volume).await;
        }
        Ok(())
    }

    /// Whether the VM no longer has that volume, so that the standby does not need it.
    fn is_former_disk(&self, name: &String) -> bool {
        let Standby { applied, applying, .. } = &self.record;
        applied.is_some() && applied.iter().chain(applying).all(|it| !it.volumes.contains(name))
    }

    async fn may_be_used(&self, volume: &Volume) -> Result<bool, Error> {
        match volume.attachment.as_deref() {
            Some(update) if is_standbys(update) => return Ok(false),
            Some(vm) if !is_scaffolding(vm) => return Ok(true),
            _ => {}
        }
        let history = self.api.history(&volume.name).await?.events;
        let (generation, is_vm) = last_writer(&history).unwrap_or_default();
        if is_vm || generation == volume.generation {
            return Ok(is_vm);
        }
        // A rebuild of the catalog has forgotten an owner. Only unfinished work calls for a revert, and
        // only if an update has named the cluster. Until then release 0.2.0 may have let a VM in.
        let Standby { state, applying, cluster, .. } = &self.record;
        if cluster.is_none() || *state == StandbyState::Following && applying.is_none() {
            return Ok(true);
        }
        // A promotion would have deleted the snapshot.
        match &self.record.applied {
            Some(applied) => Ok(if_found(self.api.snapshot(&applied.name).await)?.is_none()),
            None => Ok(true),
        }
    }

    /// Ends the updates' attachments. Returns the volumes that are still as of the last whole backup.
    async fn detach(&self) -> Result<Vec<String>, Error> {
        let mut unchanged = Vec::new();
        for name in self.record.volumes.keys() {
            let attachment = self.volume(name).await?.and_then(|it| it.attachment);
            let Some(attachment) = attachment.filter(|it| is_scaffolding(it)) else { continue };
            if let Some(applied) = self.record.applied.as_ref().filter(|it| it.name == attachment) {
                unchanged = applied.volumes.clone();
            }
            let meant = match self.api.attachment(&attachment).await {
                Err(error) if error.code() == Some(baton_api::Code::NotFound) => {
                    baton_api::Meant::generation(0)
                }
                found => found?.meant(),
            };
            self.api.meaning(meant).detach(&attachment).await?;
        }
        Ok(unchanged)
    }

    /// Leaves the volumes of the last whole backup, detached and as of that backup. Deletes the others,
    /// but for those that are kept. It returns those, and they stay in the record.
    async fn settle(&mut self, is_kept: impl Fn(&Volume) -> bool) -> Result<Vec<Volume>, Error> {
        let mut kept = Vec::new();
        let (api, names) = (self.api, Vec::from_iter(self.record.volumes.keys().cloned()));
        let (applied, unchanged) = (self.record.applied.clone(), self.detach().await?);
        let names = Vec::from_iter(names.iter().filter(|name| !unchanged.contains(name)));
        let saved = match applied.as_ref().filter(|_| !names.is_empty()) {
            Some(applied) => if_found(api.snapshot(&applied.name).await)?.map(|it| it.disks),
            None => None,
        };
        for name in names {
            // A disk that has passed to another standby may have come back since, as a new volume.
            let id = self.record.volumes[name];
            let mut its = saved.iter().flatten().filter(|it| it.volume == *name);
            let is_new = its.any(|it| it.volume_id.is_some_and(|saved| saved != id));
            match (
                self.volume(name).await?,
                applied.as_ref().filter(|it| it.volumes.contains(name) && !is_new),
            ) {
                (Some(volume), Some(applied)) => {
                    api.meaning(volume.meant()).revert(name, &applied.name).await?;
                    self.put_settings_back(name, applied).await?;
                }
                (None, Some(_)) => {
                    let vm = &self.record.name;
                    return Err(Error::Conflict(format!(
                        "{name} has been deleted or salvaged: run `baton standby delete {vm}`"
                    )));
                }
                (Some(volume), None) if is_kept(&volume) => kept.push(volume),
                (volume, None) => {
                    if let Some(volume) = volume {
                        api.meaning(volume.meant()).delete_volume(name).await?;
                    }
                    self.record.volumes.remove(name);
                }
            }
        }
        Ok(kept)
    }

    async fn put_settings_back(&self, name: &str, applied: &StandbyUpdate) -> Result<(), Error> {
        let noted = applied.settings.0.as_ref().and_then(|it| it.get(name));
        let Some(StandbySettings { limits, follows }) = noted.cloned() else { return Ok(()) };
        let Some(volume) = self.volume(name).await? else { return Ok(()) };
        let change = VolumeChange {
            limits: Some(limits).filter(|it| *it != volume.limits),
            follows: follows.filter(|it| Some(it) != volume.follows.as_ref()),
            ..VolumeChange::default()
        };
        if change != VolumeChange::default() {
            self.api.meaning(volume.meant()).change_volume(name, &change).await?;
        }
        Ok(())
    }

    /// The standby's own volume of that name, as it was at a moment within this turn.
    async fn volume(&self, name: &str) -> Result<Option<Volume>, Error> {
        let volume = if_found(self.api.volume(name).await)?;
        let latest = self.api.standby(&self.record.name).await?;
        if (&latest.id, latest.revision) != (&self.record.id, self.record.revision) {
            return Err(Error::Conflict(format!(
                "another command has taken over standby {}",
                latest.name
            )));
        }
        Ok(volume.filter(|it| self.record.volumes.get(name) == Some(&it.id)))
    }

    async fn save(&mut self) -> Result<(), Error> {
        self.record.revision += 1;
        Ok(self.api.put_standby(&self.record).await.map(drop)?)
    }

    /// Deletes the update's snapshot, if it has one.
    async fn discard(&self, update: Option<StandbyUpdate>) -> Result<(), Error> {
        let Some(update) = update else { return Ok(()) };
        discard(self.api, if_found(self.api.snapshot(&update.name).await)?).await
    }
}

/// Tells whether a volume that the last whole backup lacks is as an earlier one left it. An update gives a
/// volume its `follows` once it is filled, and never writes to a former disk.
fn is_whole_after(unfinished: Option<&StandbyUpdate>) -> impl Fn(&Volume) -> bool + use<> {
    let undone = unfinished.map(|it| it.volumes.clone());
    move |it| {
        undone.as_ref().is_none_or(|undone| it.follows.is_some() && !undone.contains(&it.name))
    }
}

/// Whether this backup shows that a disk has left the other standby's VM: the same cluster has made it
/// later, and a volume has one VM at a time.
async fn has_taken_disk((vm, backup): (&Vm, &Manifest), other: &Standby) -> Result<bool, Error> {
    // A volume can be backed up by itself, while it stays its VM's.
    let is_of_a_vm = backup_snapshots(vm.name(), &other.repository)
        .contains(&backup.origin.snapshot)
        && (backup.disks.len() > 1 || backup.disk(vm.name()).is_none());
    let is_here = other.repository == vm.location().to_string();
    let Some(id) = backup_of(&other.applied).filter(|_| is_here) else { return Ok(false) };
    let its = vm.repository().vm(&other.name)?.find_held(id, &other.id).await?;
    Ok(its.is_some_and(|its| {
        is_of_a_vm
            && (backup.cluster.is_some() && backup.cluster == its.cluster)
            && backup.origin.id > its.origin.id
    }))
}

/// Whether that standby's unfinished update needs a volume of the standby `vm`, or of one that waits for it.
fn waits_for(all: &[Standby], first: &Standby, vm: &str) -> bool {
    let (mut seen, mut next) = (BTreeSet::new(), vec![first]);
    while let Some(waiter) = next.pop() {
        let wanted = || waiter.applying.iter().flat_map(|it| &it.volumes);
        let holds_up = |it: &&Standby| {
            it.name != waiter.name
                && it.state == StandbyState::Following
                && wanted().any(|name| it.volumes.contains_key(name))
        };
        next.extend(all.iter().filter(holds_up).filter(|it| seen.insert(it.name.as_str())));
    }
    seen.contains(vm)
}

/// A disk that the last backup lacks is older than the others, so it should not have its name. Its
/// data may be all that is left of it, so it stays even if it can't be given another.
async fn keep_former_disk(api: &Client, vm: &str, volume: &Volume) {
    let Volume { name, id, .. } = volume;
    let new_name = with_suffix(name, &format!(".former-{id}"));
    let rename = async {
        let snapshot = api.take_snapshot(&new_name, std::slice::from_ref(name)).await?;
        let origin = Origin { snapshot: new_name.clone(), volume: name.clone() };
        let cloned = api.clone_volume(&new_name, origin, None).await;
        discard(api, Some(snapshot)).await?;
        cloned?;
        Ok::<_, Error>(api.meaning(volume.meant()).delete_volume(name).await?)
    };
    let kept = match rename.await {
        Ok(()) => format!("as {new_name}"),
        Err(error) => format!("under that name, since it could not be renamed ({error})"),
    };
    eprintln!("warning: {vm} no longer has {name}. Its standby's copy is kept {kept}");
}

/// An operator's command begins again if a follower has changed the record since it was read.
async fn overtaking<T>(command: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 0..SAVES_PER_UPDATE {
        let outcome = command().await;
        if !is_overtaken(&outcome) {
            return outcome;
        }
    }
    command().await
}

fn is_overtaken<T>(outcome: &Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Api(error)) if error.code() == Some(Code::Changed))
}

/// Whether it has never been attached.
async fn is_untouched(api: &Client, volume: &Volume) -> Result<bool, Error> {
    let events = api.history(&volume.name).await?.events;
    Ok(volume.attachment.is_none() && events.iter().all(|it| it.change != Change::Owner))
}

fn not_ours(volume: &str) -> Error {
    Error::Conflict(format!(
        "this cluster has a volume {volume} of its own, so a standby can't have that name"
    ))
}

pub fn backup_of(update: &Option<StandbyUpdate>) -> Option<BackupId> {
    update.as_ref()?.backup.parse().ok()
}

#[derive(Serialize)]
struct Shown {
    #[serde(flatten)]
    record: Standby,
    /// The age of its last whole backup: the work that a promotion now would lose.
    behind_s: Option<i64>,
}

impl From<Standby> for Shown {
    fn from(record: Standby) -> Self {
        let applied = backup_of(&record.applied).filter(|_| record.state != StandbyState::Promoted);
        Self {
            behind_s: applied.map(|id| Timestamp::now().duration_since(id.instant()).as_secs()),
            record,
        }
    }
}

impl Row for Shown {
    const HEADER: &[&str] = &["VM", "STATE", "AS OF", "BEHIND", "APPLYING", "VOLUMES"];

    fn cells(&self) -> Vec<String> {
        let Standby { name, state, applied, applying, .. } = &self.record;
        vec![
            name.clone(),
            state.to_string(),
            or_dash(backup_of(applied)),
            or_dash(self.behind_s.map(|it| format!("{:#}", SignedDuration::from_secs(it)))),
            or_dash(backup_of(applying)),
            or_dash(applied.as_ref().map(|it| it.volumes.join(" "))),
        ]
    }
}
