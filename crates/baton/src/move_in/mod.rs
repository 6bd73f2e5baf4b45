//! `baton attachment move-in`: QEMU mirrors a running guest's disks into new volumes, and switches to them.
//!
//! ```text
//!  settle ─▶ plan ─▶ volumes, marked unfinished ─▶ errors pause the guest ─▶ moves noted ─▶ mirrors in step
//!                                                                   settle ◀─ switch ◀─ marks cleared ◀─┘
//! ```
//!
//! To settle is to make the definition agree with what has switched, in this run or an earlier one, and to
//! check that it does. No volume is deleted once its switch has been ordered, and a [`guard`] stops any boot from
//! then until the definition agrees.

mod definition;
mod guard;
mod plan;
mod restart;
mod switches;

use std::time::Duration;

use baton_api::{Attachment, Client, Meant, NewVolume, Volume, VolumeChange, socket_of};
use baton_proto::is_valid_name;

use self::definition::{Definition, Disk, Export, private_file};
use self::plan::Copy;
use self::switches::{Move, Running, check_next_boot, note, redefine};
use crate::error::Error;
use crate::filler::creator_for_vm;
use crate::hypervisor::libvirt_source;
use crate::libvirt::Domain;
use crate::output::{BYTES, Output};
use crate::remote::if_found;
use crate::tool::{Interruptions, VIRSH, check_serves, take_turn};

const POLL: Duration = Duration::from_millis(250);
/// Enough polls for a libvirt that has crashed to start again.
const CORRECTIONS_MAX: u32 = 40;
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

struct Run<'a> {
    options: MoveIn,
    domain: Domain,
    api: &'a Client,
    out: Output,
}

/// How far a run has come.
#[derive(Default)]
struct Progress {
    /// The new volumes whose switch has not been ordered.
    made: Vec<Volume>,
    /// The switches that libvirt has confirmed.
    switched: Vec<Move>,
}

impl MoveIn {
    pub async fn run(self, api: &Client, out: Output) -> Result<Attachment, Error> {
        if !is_valid_name(&self.domain) {
            let rule = baton_proto::NAME_RULE;
            return Err(Error::Usage(format!("an attachment's name must be {rule}")));
        }
        let domain = Domain::find(&self.domain, self.connect.clone()).await?;
        let waiting = || eprintln!("Waiting for another move-in of {}.", self.domain);
        let _turn = take_turn(("move-in", domain.uuid()), waiting).await?;
        Run { options: self, domain, api, out }.run().await
    }
}

impl Run<'_> {
    async fn run(&self) -> Result<Attachment, Error> {
        let mut interruptions = Interruptions::catch()?;
        self.settle(&[]).await?;
        let copies = self.plan().await?;
        if !copies.is_empty() {
            self.check_start(&copies).await?;
            let mut progress = Progress::default();
            let moved = self.move_disks(&copies, &mut progress, &mut interruptions).await;
            // This comes first, since the guest may stop at any time, and the rest waits for controllers.
            for _ in 0..CORRECTIONS_MAX {
                if self.correct(&progress.switched).await.is_ok() {
                    break;
                }
                tokio::time::sleep(POLL).await;
            }
            if moved.is_err()
                && let Err(left) = self.undo(&copies, &progress.made).await
            {
                eprintln!("Volumes may be left. Run this again before you delete any: {left}");
            }
            let settled = self.settle(&progress.switched).await.map_err(|error| match error {
                Error::Conflict(_) | Error::Unfinished(_) => error,
                _ => run_again(error),
            });
            if let (Err(error), Err(_)) = (&moved, &settled) {
                eprintln!("The move has failed: {error}");
            }
            settled.and(moved)?;
        }
        let detached = || Error::Conflict(format!("{} has been detached", self.name()));
        self.attachment().await?.ok_or_else(detached)
    }

    async fn move_disks(
        &self,
        copies: &[Copy],
        progress: &mut Progress,
        interruptions: &mut Interruptions,
    ) -> Result<(), Error> {
        let mut moves = self.attach(copies, &mut progress.made).await?;
        let lax =
            Vec::from_iter(copies.iter().filter(|it| !it.stops_on_error).map(|it| &*it.target));
        if !lax.is_empty() {
            self.check_start(copies).await?;
            if !self.out.json {
                let name = self.name();
                eprintln!("Saving and restoring {name}. If this is cut short, run `virsh start`.");
            }
            restart::stop_on_errors(&self.domain, &lax).await?;
        }
        self.check_guest(copies).await?;
        let earlier = Running::look(&self.domain).await?.map(|it| it.noted()).unwrap_or_default();
        note(&self.domain, &[&earlier[..], &moves].concat()).await?;
        for (index, copy) in copies.iter().enumerate() {
            moves[index].copy_index = self.mirror(copy, &moves[index].to).await?;
            note(&self.domain, &[&earlier[..], &moves].concat()).await?;
            self.wait_until_in_step(&copies[..=index], interruptions).await?;
        }

        self.check_guest(copies).await?;
        self.wait_until_in_step(copies, interruptions).await?;
        for volume in &progress.made {
            self.finish(volume).await?;
        }
        for (copy, it) in copies.iter().zip(moves) {
            redefine(&self.domain, &progress.switched, |_| Some(it.clone())).await?;
            progress.made.retain(|it| it.name != copy.volume);
            let pivot = ["--path", &copy.target, "--pivot"];
            self.domain.virsh("blockjob", &pivot).await.map_err(run_again)?;
            progress.switched.push(it);
        }
        Ok(())
    }

    /// Until its mark is cleared, no backup takes a volume for the guest's disk.
    async fn attach(&self, copies: &[Copy], made: &mut Vec<Volume>) -> Result<Vec<Move>, Error> {
        let (api, name, host) = (self.api, self.name(), &self.options.host);
        let (creator, old) = (creator_for_vm(api, name).await?, self.attachment().await?);
        for copy in copies {
            let mut lead =
                old.iter().flat_map(|it| &it.volumes).chain(made.iter().map(|it| &it.name));
            let new = NewVolume {
                name: copy.volume.clone(),
                size_bytes: Some(copy.size_bytes),
                creator: Some(creator.clone()),
                unfinished: true,
                beside: lead.next().cloned(),
                from: None,
            };
            made.push(api.create(&new).await?);
        }
        let volumes = Vec::from_iter(copies.iter().map(|it| it.volume.as_str()));
        let attachment = match old {
            None => api.attach(name, host, &volumes).await?,
            Some(mut attachment) => {
                for volume in volumes {
                    attachment = api.add_disk(name, volume).await?;
                }
                attachment
            }
        };
        check_serves(&attachment.exports, name, host).await?;
        let to_move = |Copy { target, volume, source, .. }: &Copy| {
            let socket = attachment.exports.get(volume).and_then(|it| socket_of(it));
            let socket =
                socket.ok_or_else(|| Error::Conflict(format!("{volume} has no NBD export")))?;
            let to = Export { volume: volume.clone(), socket: socket.into() };
            Ok(Move { target: target.clone(), from: source.clone(), to, copy_index: None })
        };
        copies.iter().map(to_move).collect()
    }

    /// Returns the copy's index.
    async fn mirror(&self, Copy { target, .. }: &Copy, to: &Export) -> Result<Option<u32>, Error> {
        // A copy onto itself could undo the guest's writes.
        if has_volume(&Definition::current(&self.domain).await?.disks(), &to.volume) {
            return Err(Error::Conflict(format!("another run has moved {target} meanwhile")));
        }
        let source = libvirt_source(&to.volume, &to.socket, "");
        let file =
            private_file(&format!("<disk type='network'><driver type='raw'/>{source}</disk>"))?;
        let (xml, bandwidth) =
            (file.path().to_string_lossy(), self.options.bandwidth.unwrap_or(0).to_string());
        let options = ["--reuse-external", "--transient-job", "--bytes", "--bandwidth", &bandwidth];
        let options = [&["--path", target, "--xml", &xml], &options[..]].concat();
        self.domain.virsh("blockcopy", &options).await?;
        let disks = Definition::current(&self.domain).await?.disks();
        Ok(disks.iter().find(|it| it.target == *target).and_then(|it| it.copy_index))
    }

    /// Returns once each volume has all of its disk, and gets each new write too. A copy can fail even then.
    async fn wait_until_in_step(
        &self,
        copies: &[Copy],
        interruptions: &mut Interruptions,
    ) -> Result<(), Error> {
        let mut bar = None;
        loop {
            let (disks, mut behind) = (Definition::current(&self.domain).await?.disks(), None);
            for copy @ Copy { target, .. } in copies {
                let Some(disk) = disks.iter().find(|it| it.target == *target && it.is_mirrored)
                else {
                    return Err(VIRSH.failed(format!(
                        "the copy of {target} has failed: see `baton status`, and QEMU's log"
                    )));
                };
                behind = behind.or((!disk.is_in_step).then_some(copy));
            }
            let Some(Copy { target, size_bytes, .. }) = behind else { break };
            let bar = bar.get_or_insert_with(|| {
                self.out.progress(format!("copying {target}"), *size_bytes, BYTES)
            });
            let job = self.domain.virsh("blockjob", &["--path", target, "--info", "--raw"]).await?;
            let figure = |key| job.lines().find_map(|it| it.trim().strip_prefix(key)?.parse().ok());
            if let Some((done, all)) = figure("cur=").zip(figure("end=")) {
                bar.set_length(all);
                bar.set_position(done);
            }
            interruptions.pause(POLL).await?;
        }
        bar.inspect(|it| it.finish());
        Ok(())
    }

    async fn finish(&self, volume: &Volume) -> Result<(), Error> {
        let change = VolumeChange { finished: true, ..VolumeChange::default() };
        self.api.meaning(Meant::id(volume.id)).change_volume(&volume.name, &change).await?;
        Ok(())
    }

    /// `made` are the new volumes whose switch has not been ordered.
    async fn undo(&self, copies: &[Copy], made: &[Volume]) -> Result<(), Error> {
        let api = self.api;
        if let Some(running) = Running::look(&self.domain).await? {
            let moves = running.noted();
            // libvirt may still show the copy of a disk that has switched.
            let unswitched =
                Vec::from_iter(moves.iter().filter(|it| running.switched(it).is_none()));
            for disk in running.disks().filter(|it| it.is_mirrored) {
                if copies.iter().any(|it| it.target == disk.target)
                    && unswitched.iter().any(|it| it.from == disk.source)
                {
                    self.domain.virsh("blockjob", &["--path", &disk.target, "--abort"]).await?;
                }
            }
        }
        // Somebody else may have ordered a switch.
        let switched = self.correct(&[]).await?;
        let disks = Definition::current(&self.domain).await?.disks();
        for Volume { name, id, .. } in made.iter().rev() {
            if has_volume(&disks, name) || switched.iter().any(|it| it.to.volume == *name) {
                continue;
            }
            match self.attachment().await? {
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

    /// Gives the definition each noted disk that has switched, and returns those. It needs no controller.
    /// `confirmed` are believed only if the guest has stopped, and its notes have gone with it.
    async fn correct(&self, confirmed: &[Move]) -> Result<Vec<Move>, Error> {
        let running = Running::look(&self.domain).await?;
        let switched = match &running {
            Some(running) => Vec::from_iter(
                running.noted().into_iter().filter(|it| running.switched(it).is_some()),
            ),
            None => {
                // libvirt itself may have put the volume in the definition at the switch, or else an operator since.
                let next = Definition::current(&self.domain).await?;
                let decided = guard::of(&next).filter(|it| next.uses_of(&it.from) == 0);
                confirmed.iter().cloned().chain(decided).collect()
            }
        };
        let is_given_up = |it: &Move| {
            running.as_ref().is_some_and(|running| {
                running.noted().contains(it)
                    && running.definition.uses_of(&it.from) > 0
                    && !running.is_copying(it)
            })
        };
        redefine(&self.domain, &switched, |old| old.filter(|it| !is_given_up(it)))
            .await
            .map(|()| switched)
    }

    /// For a guest that has stopped, and so has taken the only record of its switch with it.
    async fn check_unguarded(&self) -> Result<(), Error> {
        let Some(Move { from, to, .. }) = guard::of(&Definition::current(&self.domain).await?)
        else {
            return Ok(());
        };
        Err(Error::Conflict(format!(
            "{0} has stopped just as it was to switch from {from} to {1}, so either may have writes that the \
             other lacks. See which is newer. With `virsh edit`, put {1} in the place of {from} and run this \
             again, or else remove the <sysinfo> that keeps {0} from starting",
            self.name(),
            to.volume
        )))
    }

    /// Succeeds only if QEMU, libvirt and the definition agree on each disk that has switched.
    async fn settle(&self, confirmed: &[Move]) -> Result<(), Error> {
        let name = self.name();
        let mut switched = self.correct(confirmed).await?;
        let Some(running) = Running::look(&self.domain).await? else {
            return self.check_unguarded().await;
        };
        let attachment = self.attachment().await?;
        let mut missed = attachment.as_ref().map(|it| running.missed(it)).unwrap_or_default();
        missed.retain(|it| !switched.contains(it));
        redefine(&self.domain, &missed, |old| old).await?;
        switched.extend(missed);

        for Move { to, .. } in &switched {
            // Somebody who switches by hand clears no mark.
            let volume = self.api.volume(&to.volume).await?;
            if volume.unfinished {
                self.finish(&volume).await?;
            }
        }
        for it @ Move { target, to, .. } in &switched {
            if running.switched(it).is_some_and(|it| it.export.as_ref() != Some(to)) {
                return Err(Error::Unfinished(format!(
                    "{target} is on its volume, but libvirt has missed that switch. Don't save or migrate \
                     {name}: it would go on with the stale disk. Shut it down, start it on the volume, and \
                     run this again"
                )));
            }
        }

        let (noted, next) = (running.noted(), Definition::next(&self.domain).await?);
        for it @ Move { target, from, to, .. } in
            noted.iter().chain(confirmed).filter(|it| !switched.contains(it))
        {
            let is_gone = running.definition.uses_of(from) == 0;
            if confirmed.contains(it)
                || running.in_place_of(it).is_none()
                    && running
                        .disks()
                        .any(|it| it.target == *target && it.export.as_ref() == Some(to))
                || is_gone && next.iter().any(|it| it.uses_of(from) > 0)
            {
                return Err(Error::Conflict(format!(
                    "{name} does not run on its copy to {0}, though it may have switched to that. So {0} may \
                     have writes which {from} lacks, or be half copied. Put the right one in the definition \
                     with `virsh edit`",
                    to.volume
                )));
            }
        }
        if let Some(next) = &next {
            check_next_boot(&running.definition, next, attachment.as_ref(), |_| false)?;
        }
        let open = Vec::from_iter(noted.iter().filter(|it| running.is_copying(it)).cloned());
        if open != noted {
            note(&self.domain, &open).await?;
        }
        Ok(())
    }

    /// The domain's, and so its attachment's.
    fn name(&self) -> &str {
        &self.options.domain
    }

    async fn attachment(&self) -> Result<Option<Attachment>, Error> {
        if_found(self.api.attachment(self.name()).await)
    }
}

fn run_again(error: Error) -> Error {
    Error::Unfinished(format!("{error}. Run this again before the guest next stops"))
}

fn has_volume(disks: &[Disk], name: &str) -> bool {
    disks.iter().any(|it| it.export.as_ref().is_some_and(|it| it.volume == name))
}
