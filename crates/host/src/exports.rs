//! Controllers' commands: which attachments and snapshots this host serves, and when to mark disks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use baton_core::agent::{Agent, DiskKey, Guests, Standing};
use baton_proto::admin::{Command, CommandError, Done, Export, HeldExport};
use baton_proto::{Generation, HostId, Party, Time, VolumeId};
use tracing::{error, info};

use crate::archive::{Archive, News, Revision};
use crate::devices::Devices;
use crate::frontend::Frontend;

/// A controller repeats its command for as long as a volume is unavailable.
const WAITING_PER_GENERATION_MAX: usize = 16;

/// A controller, and its tag for the command.
pub type Caller = (Party, u64);

/// An `Export` that waits to be saved, and for its sessions to open.
struct Waiting {
    caller: Caller,
    generation: Generation,
    revision: Revision,
    /// If so, it also waits for the end of any hold.
    is_claimed: bool,
}

/// It may be a late copy of a command, for a generation that is over. Or a VM is waiting for it, since
/// the agent has lost its folder.
struct Untried {
    revision: Revision,
    is_presented: bool,
}

pub struct Exports {
    host: HostId,
    archive: Archive,
    devices: Option<Devices<Caller>>,
    saved: Revision,
    waiting: Vec<Waiting>,
    /// The exports that commands have made, until one of their disks is open.
    untried: BTreeMap<Generation, Untried>,
    /// Those that were restored, and that no controller has sent since.
    unconfirmed: BTreeSet<Generation>,
    /// Those that were restored. Their guests may have yet to connect again.
    restored: BTreeSet<Generation>,
    /// Those that another machine has served meanwhile. They are fenced, and yet are still this host's.
    superseded: BTreeSet<Generation>,
    /// Those whose guests have ended while their writes were held, each with when that was heard.
    ended: BTreeMap<Generation, Time>,
    /// Who waits for each order's markers.
    marking: BTreeMap<u64, Caller>,
    last_order: u64,
    /// Who waits for the writes that each disk's clients have left.
    finishing: BTreeMap<(Generation, VolumeId), Vec<Caller>>,
    answers: VecDeque<(Caller, Result<Done, CommandError>)>,
}

impl Exports {
    pub fn new(host: HostId, archive: Archive, devices: Option<Devices<Caller>>) -> Self {
        Self {
            host,
            archive,
            devices,
            saved: 0,
            waiting: Vec::new(),
            untried: BTreeMap::new(),
            unconfirmed: BTreeSet::new(),
            restored: BTreeSet::new(),
            superseded: BTreeSet::new(),
            ended: BTreeMap::new(),
            marking: BTreeMap::new(),
            last_order: 0,
            finishing: BTreeMap::new(),
            answers: VecDeque::new(),
        }
    }

    /// Serves again what an earlier run saved.
    pub fn restore(
        &mut self,
        saved: Vec<Export>,
        agent: &mut Agent,
        frontend: &mut Frontend,
    ) -> io::Result<()> {
        let serve = |export| self.serve(baton_net::now(), export, agent, frontend).map(drop);
        saved.into_iter().try_for_each(serve).map_err(io::Error::other)?;
        agent.generations().for_each(|generation| self.present(generation, agent));
        self.restored = agent.generations().collect();
        self.unconfirmed = self.restored.clone();
        self.take_in_news(frontend)
    }

    pub fn is_renewing_devices(&self) -> bool {
        self.devices.as_ref().is_some_and(|devices| !devices.retiring().is_empty())
    }

    pub fn is_resizing_a_device(&self) -> bool {
        self.devices.as_ref().is_some_and(Devices::is_resizing)
    }

    /// See [`Devices::review_loans`].
    pub fn review_loans(&mut self, agent: &mut Agent, frontend: &mut Frontend) {
        self.devices.iter_mut().for_each(|it| it.review_loans(agent, frontend));
    }

    pub fn may_be_old(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    #[cold]
    pub fn handle_command(
        &mut self,
        now: Time,
        caller: Caller,
        command: Command,
        agent: &mut Agent,
        frontend: &mut Frontend,
    ) {
        let result = match command {
            Command::Export(export) => {
                let generation = export.grant.generation;
                let is_new = agent.standing(generation).is_none();
                match self.serve(now, *export, agent, frontend) {
                    Ok(export) => {
                        let is_claimed = export.claimed;
                        let revision = self.archive.save(export);
                        self.unconfirmed.remove(&generation);
                        if is_new {
                            self.untried
                                .insert(generation, Untried { revision, is_presented: false });
                        }
                        return self.wait(Waiting { caller, generation, revision, is_claimed });
                    }
                    Err(error) => Err(error),
                }
            }
            Command::Unexport { generation } => {
                self.remove(generation, agent, frontend);
                Ok(Done::Ok)
            }
            Command::FinishWrites { volume, generation } => {
                let key = DiskKey { volume, generation };
                self.sync_device(key, agent);
                if self.has_writes_left(key, frontend) {
                    agent.lift_limits(key);
                }
                let callers = self.finishing.entry((generation, volume)).or_default();
                callers.insert(0, caller);
                return callers.truncate(WAITING_PER_GENERATION_MAX);
            }
            Command::Reconnect { volume, generation } => {
                frontend.reconnect(DiskKey { volume, generation });
                Ok(Done::Ok)
            }
            Command::Usage(of) => Ok(Done::Usage(frontend.read_meters(now).usage(agent, of))),
            Command::Waits { attachment } => {
                Ok(Done::Waits(frontend.read_meters(now).waits(agent, &attachment)))
            }
            Command::Probe { shard, within_us } => {
                Ok(Done::Reaches(agent.probe(now, shard, within_us)))
            }
            Command::CheckVacant { generation } if self.superseded.contains(&generation) => {
                Err(CommandError::Refused("another machine has served it".into()))
            }
            Command::CheckVacant { generation } => {
                // A device is open whether or not it has a guest.
                let is_unused = (self.ended.get(&generation))
                    .is_some_and(|at| frontend.written_at(generation) < *at)
                    || !(frontend.is_open(generation) || self.restored.contains(&generation));
                match is_unused && agent.is_held(generation) {
                    true => Ok(Done::Ok),
                    false => Err(CommandError::Failed("a guest may be using it".into())),
                }
            }
            Command::Exports => Ok(Done::Generations(agent.generations().collect())),
            Command::HeldExports => {
                let held = |export: Export| HeldExport {
                    attachment: match export.snapshot {
                        Some(_) => format!("{}{}", HeldExport::OF_SNAPSHOT, export.attachment),
                        None => export.attachment.clone(),
                    },
                    generation: export.grant.generation,
                    socket: frontend.socket(export.grant.generation).display().to_string(),
                    volumes: export.volumes.iter().map(|volume| volume.id).collect(),
                    holds_writes: baton_proto::Since(export.holds_writes),
                };
                let exports = agent.generations().filter_map(|it| agent.exported(it));
                Ok(Done::HeldExports(exports.map(held).collect()))
            }
            Command::Mark { snapshot, disks } => {
                let key = |(volume, generation)| DiskKey { volume, generation };
                let disks: Vec<_> = disks.into_iter().map(key).collect();
                self.last_order += 1;
                match agent.mark(now, self.last_order, snapshot, &disks) {
                    Ok(()) => return self.marking.extend([(self.last_order, caller)]),
                    Err(error) => Err(error),
                }
            }
            Command::Device { generation, volume } => match &self.devices {
                Some(devices) => return devices.locate(caller, generation, volume),
                None => Err(CommandError::Unsupported),
            },
            Command::StrayDevices { over } => match &self.devices {
                Some(devices) => return devices.end_strays(caller, over),
                None => Err(CommandError::Unsupported),
            },
            _ => Err(CommandError::Unsupported),
        };
        self.answers.push_back((caller, result));
    }

    /// The agent has learnt of the generation's placement or claims.
    pub fn note_changed(&self, generation: Generation, agent: &Agent) {
        self.archive.note(generation, agent.exported(generation));
    }

    pub fn note_superseded(&mut self, generation: Generation, agent: &Agent) {
        if self.superseded.insert(generation) {
            error!(
                %generation,
                attachment = agent.exported(generation).map(|it| it.attachment),
                "another machine has served this attachment under this host's name, so its writes are \
                 refused here: end its guests on both, and then delete the attachment and create it again"
            );
        }
    }

    pub fn superseded(&self) -> &BTreeSet<Generation> {
        &self.superseded
    }

    pub fn note_marked(&mut self, order: u64) {
        self.answers.extend(self.marking.remove(&order).map(|caller| (caller, Ok(Done::Ok))));
    }

    #[cold]
    pub fn take_in_news(&mut self, frontend: &mut Frontend) -> io::Result<()> {
        self.devices.iter_mut().for_each(Devices::take_in_reports);
        while let Some(news) = self.archive.poll_news() {
            match news {
                News::Listening(purpose, listener) => frontend.listen(purpose, listener)?,
                News::Saved(revision, result) => self.handle_saved(revision, result),
            }
        }
        Ok(())
    }

    /// The controller's connection has closed, and it will ask again.
    pub fn forget(&mut self, controller: Party) {
        self.waiting.retain(|waiting| waiting.caller.0 != controller);
        self.marking.retain(|_, caller| caller.0 != controller);
        self.finishing.values_mut().for_each(|it| it.retain(|caller| caller.0 != controller));
    }

    /// Answers the commands that need wait no longer.
    pub fn conclude(&mut self, agent: &mut Agent, frontend: &mut Frontend) {
        if let Some(devices) = &mut self.devices {
            devices.retiring().iter().for_each(|it| frontend.hang_up_on_devices(*it));
            if devices.has_news_of_ends() {
                self.take_in_ends(agent, frontend);
            }
        }
        if !(self.untried.is_empty() && self.waiting.is_empty() && self.finishing.is_empty()) {
            self.review_waiting(agent, frontend);
        }
    }

    #[cold]
    fn review_waiting(&mut self, agent: &mut Agent, frontend: &mut Frontend) {
        for (generation, mut untried) in std::mem::take(&mut self.untried) {
            if agent.standings(generation).all(|it| it == Standing::Fenced) {
                self.remove(generation, agent, frontend);
                continue;
            }
            if !untried.is_presented && untried.revision <= self.saved {
                self.present(generation, agent);
                untried.is_presented = true;
            }
            if !untried.is_presented || agent.standings(generation).all(|it| it != Standing::Open) {
                self.untried.insert(generation, untried);
            }
        }
        for waiting in std::mem::take(&mut self.waiting) {
            let result = match agent.standing(waiting.generation) {
                Some(Standing::Open)
                    if waiting.revision <= self.saved
                        && !(waiting.is_claimed && agent.is_held(waiting.generation)) =>
                {
                    self.present(waiting.generation, agent);
                    let socket = frontend.socket(waiting.generation).display().to_string();
                    Ok(Done::Exported { socket })
                }
                Some(Standing::Open | Standing::Opening) => {
                    self.waiting.push(waiting);
                    continue;
                }
                // Otherwise the catalog would keep the other machine's path.
                Some(Standing::Fenced) if self.superseded.contains(&waiting.generation) => {
                    Ok(Done::Exported {
                        socket: frontend.socket(waiting.generation).display().to_string(),
                    })
                }
                Some(Standing::Fenced) | None => Err(CommandError::Fenced),
            };
            self.answers.push_back((waiting.caller, result));
        }
        let mut finishing = std::mem::take(&mut self.finishing);
        let finished = finishing.extract_if(.., |&(generation, volume), _| {
            !self.has_writes_left(DiskKey { volume, generation }, frontend)
        });
        for ((generation, volume), callers) in Vec::from_iter(finished) {
            let key = DiskKey { volume, generation };
            let result = match self.devices.as_ref().is_some_and(|it| it.has_failed_to_sync(key)) {
                true => Err(CommandError::Failed("its device could not be synced".into())),
                false => Ok(Done::Ok),
            };
            self.answers.extend(callers.into_iter().map(|caller| (caller, result.clone())));
        }
        self.finishing = finishing;
    }

    /// Only an owner's. What a held destination has buffered must not land.
    fn sync_device(&mut self, key: DiskKey, agent: &Agent) {
        let Some(devices) = &mut self.devices else { return };
        let export = agent.exported(key.generation).filter(|_| !agent.is_held(key.generation));
        if let Some(volume) =
            export.into_iter().flat_map(|it| it.volumes).find(|it| it.id == key.volume)
        {
            devices.sync(key, volume.name);
        }
    }

    fn has_writes_left(&self, key: DiskKey, frontend: &Frontend) -> bool {
        frontend.has_writes_left(key) || self.devices.as_ref().is_some_and(|it| it.is_syncing(key))
    }

    pub fn poll_answer(&mut self) -> Option<(Caller, Result<Done, CommandError>)> {
        self.answers.pop_front().or_else(|| self.devices.as_mut()?.poll_answer())
    }

    /// A guest that had the generation's disks has ended.
    pub fn note_ended(&mut self, generation: Generation, agent: &Agent, frontend: &mut Frontend) {
        if let Some(devices) = self.devices.as_mut().filter(|_| agent.is_held(generation)) {
            info!(%generation, "a guest has ended while its writes were held: renewing its devices");
            self.ended.insert(generation, baton_net::now());
            devices.renew(generation);
            frontend.hang_up_on_devices(generation);
        }
    }

    /// The same for each guest whose end libvirt's hook has noted. Call it before any held write can go.
    #[cold]
    pub fn take_in_ends(&mut self, agent: &Agent, frontend: &mut Frontend) {
        let ended = self.devices.as_mut().map(|it| it.take_ends(|it| agent.is_held(it)));
        ended.into_iter().flatten().for_each(|it| self.note_ended(it, agent, frontend));
    }

    pub fn devices_made_at(&self) -> BTreeMap<Generation, Time> {
        self.devices.as_ref().map(|it| it.made_at().clone()).unwrap_or_default()
    }

    /// `watched_since` is the time since which every guest's end has been [noted](Self::note_ended).
    pub fn guests(&self, generation: Generation, watched_since: Option<Time>) -> Guests {
        match &self.devices {
            Some(devices) if devices.is_each_end_known(generation, watched_since) => Guests::One,
            _ => Guests::Unknown,
        }
    }

    fn present(&mut self, generation: Generation, agent: &Agent) {
        if let Some(devices) = &mut self.devices {
            let export = agent.exported(generation).expect("it is exported");
            devices.present(&export);
        }
    }

    fn serve(
        &self,
        now: Time,
        export: Export,
        agent: &mut Agent,
        frontend: &mut Frontend,
    ) -> Result<Export, CommandError> {
        let generation = export.grant.generation;
        if export.grant.host != self.host {
            return Err(CommandError::Failed(format!("{generation} is another host's")));
        }
        agent.export(now, export)?;
        let export = agent.exported(generation).expect("it was just exported");
        frontend.open(&export);
        Ok(export)
    }

    fn handle_saved(&mut self, revision: Revision, result: io::Result<()>) {
        self.saved = revision;
        let Err(error) = result else { return };
        error!(%error, "can't set up the exports");
        let error = CommandError::Failed(format!("the host can't set up its exports: {error}"));
        let failed = self.waiting.extract_if(.., |waiting| waiting.revision <= revision);
        self.answers.extend(failed.map(|waiting| (waiting.caller, Err(error.clone()))));
    }

    fn wait(&mut self, new: Waiting) {
        let is_like = |waiting: &Waiting| waiting.generation == new.generation;
        if self.waiting.iter().filter(|waiting| is_like(waiting)).count()
            >= WAITING_PER_GENERATION_MAX
            && let Some(oldest) = self.waiting.iter().position(is_like)
        {
            self.waiting.remove(oldest);
        }
        self.waiting.push(new);
    }

    /// Nobody waits for this to be saved. If a restart undoes it, the fence still stands, and the
    /// controllers are told of the export again.
    fn remove(&mut self, generation: Generation, agent: &mut Agent, frontend: &mut Frontend) {
        agent.unexport(generation);
        self.unconfirmed.remove(&generation);
        self.restored.remove(&generation);
        self.superseded.remove(&generation);
        self.ended.remove(&generation);
        frontend.close(generation);
        self.devices.iter_mut().for_each(|devices| devices.remove(generation));
        self.archive.note(generation, None);
    }
}
