//! Starting and stopping all of a local cluster's processes.

use std::fs::{self, File, TryLockError};
use std::path::{self, Path};
use std::time::{Duration, Instant};

use baton_api::{CatalogState, Node, NodeMode, Page, Revocation, Status, Versions};
use baton_net::{Credentials, Directory};
use baton_proto::admin::Done;
use baton_proto::roster::RosterCommand;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::error::{At, Error};
use crate::layout::Layout;
use crate::manifest::write_json;
use crate::process::STOP_GRACE;
use crate::subnet::{self, Reservation};
use crate::{Manifest, Process, Program, Role, Shape, Signal, config, http};

/// For each process in turn, so that a large cluster fails only once it makes no progress.
const READY_TIMEOUT: Duration = Duration::from_secs(60);
/// A member that takes longer than this may have been revoked.
const USUALLY_READY: Duration = Duration::from_secs(1);

/// A node that has itself been replaced has an old roster, so a launch reads several.
const ROSTERS_READ: usize = 5;

/// A running cluster. Dropping it kills every process, and leaves the folder.
pub struct Cluster {
    layout: Layout,
    processes: Vec<Process>,
    /// Keeps a launch on another thread from starting anything after a stop.
    stopped: Mutex<bool>,
    /// As far as a launch has had to find out. Those that are expelled or replaced are among them.
    revoked: Mutex<Vec<Revocation>>,
    _reservation: Reservation,
    _lock: File,
}

impl Cluster {
    /// Starts the cluster that `dir` holds, or a new one, and returns once all of it is ready.
    pub fn start(dir: &Path, shape: &Shape, program: &Program) -> Result<Self, Error> {
        let cluster = Self::lay_out(dir, shape, program)?;
        cluster.launch()?;
        Ok(cluster)
    }

    /// The first half of [`Cluster::start`]: writes the files, and starts nothing.
    pub fn lay_out(dir: &Path, shape: &Shape, program: &Program) -> Result<Self, Error> {
        // Paths are absolute, so that a process can be restarted from any folder.
        let dir = path::absolute(dir).at(dir)?;
        let binary = path::absolute(&program.path).at(&program.path)?;
        fs::create_dir_all(&dir).at(&dir)?;
        let lock = lock(&dir)?;
        let _ = fs::remove_file(Manifest::path(&dir));
        let (layout, reservation) = Layout::open(&dir, shape)?;
        if let Some(taken) = layout.members().find(|it| !subnet::is_free(layout.metrics(it))) {
            return Err(Error::AddressInUse(layout.metrics(&taken), taken.name));
        }
        config::write_all(&layout)?;
        let process = |it| Process::new(layout.entry(&it, &binary), layout.metrics(&it), program);
        let processes = layout.members().map(process).collect();
        Ok(Self {
            layout,
            processes,
            stopped: Mutex::new(false),
            revoked: Mutex::default(),
            _reservation: reservation,
            _lock: lock,
        })
    }

    /// The second half of [`Cluster::start`].
    pub fn launch(&self) -> Result<(), Error> {
        // Members would redial, but find the controllers at once if those are up first.
        for roles in [&[Role::Control][..], &[Role::Node, Role::Host]] {
            let wave = || self.processes.iter().filter(|process| roles.contains(&process.role()));
            for process in wave() {
                let stopped = self.stopped.lock();
                if *stopped {
                    return Err(Error::Stopped(process.name().into()));
                }
                process.start()?;
            }
            for process in wave() {
                let is_up = || process.is_ready() || self.waits_for_members(process);
                let ready = self.wait_unless_revoked(process, is_up);
                // A revoked controller ends, and the others can't say why until the nodes are up.
                let is_excused = process.role() == Role::Control
                    && !process.is_running()
                    && wave().any(|it| it.name() != process.name() && it.is_running());
                ready.or_else(|error| if is_excused { Ok(()) } else { Err(error) })?;
            }
        }
        for controller in self.with_role(Role::Control) {
            self.wait_unless_revoked(controller, || self.is_all_known_to(controller))?;
        }
        write_json(&Manifest::path(self.dir()), &self.manifest())
    }

    fn wait_unless_revoked(
        &self,
        process: &Process,
        ready: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let (began, is_revoked) =
            (Instant::now(), || self.is_revoked(process.role(), process.name()));
        let is_found_revoked = || {
            self.read_revocations();
            is_revoked()
        };
        let is_over =
            || is_revoked() || ready() || (began.elapsed() > USUALLY_READY && is_found_revoked());
        let waited = process.wait_until(READY_TIMEOUT, is_over);
        waited.or_else(|error| if is_found_revoked() { Ok(()) } else { Err(error) })
    }

    fn read_revocations(&self) {
        if let Some(mut revoked) = self.list::<Revocation>("revocations") {
            let nodes = self.list::<Node>("nodes").unwrap_or_default().into_iter();
            let expelled = nodes.filter(|it| it.mode == NodeMode::Removed);
            revoked
                .extend(expelled.map(|it| Revocation { role: Role::Node.into(), name: it.name }));
            revoked.extend(self.replaced());
            *self.revoked.lock() = revoked;
        }
    }

    /// The members whose names other machines have taken, by the first nodes' rosters.
    fn replaced(&self) -> Vec<Revocation> {
        let roster_of = |node: &Process| match Directory::open(node.entry().data.join("directory"))
            .obey(RosterCommand::Show)
        {
            Ok(Done::Register(register)) => register.held.map(|it| it.roster),
            _ => None,
        };
        let rosters =
            Vec::from_iter(self.with_role(Role::Node).take(ROSTERS_READ).filter_map(roster_of));
        let is_refused = |credentials: Credentials| {
            let mut entries =
                rosters.iter().filter_map(|it| it.members.get(credentials.identity()));
            entries.any(|it| it.enrolment.refuses(credentials.certificate().certified()))
        };
        let shuts_out_any = rosters.iter().any(|it| !it.shut_outs().members.is_empty());
        let replaced = self.layout.members().filter(|it| {
            shuts_out_any && Credentials::load(self.layout.credentials(it)).is_ok_and(is_refused)
        });
        replaced.map(|it| Revocation { role: it.role.into(), name: it.name }).collect()
    }

    fn list<T: DeserializeOwned>(&self, collection: &str) -> Option<Vec<T>> {
        self.with_role(Role::Control).find_map(|controller| {
            let api = self.layout.api(controller.entry().address);
            let body = http::get(&format!("{api}/v1/{collection}?limit=1000"), Some(self.token()))?;
            serde_json::from_str::<Page<T>>(&body).ok().map(|page| page.items)
        })
    }

    fn is_revoked(&self, role: Role, name: &str) -> bool {
        self.revoked.lock().iter().any(|it| Role::from(it.role) == role && it.name == name)
    }

    /// A member is ready once it has connected, which is a moment before the controller can use it.
    /// Whether it is a controller with an old release's catalog, which is ready only once they run.
    fn waits_for_members(&self, process: &Process) -> bool {
        let url = format!("{}/v1/upgrade", self.layout.api(process.entry().address));
        let answer = (process.role() == Role::Control).then(|| http::get(&url, Some(self.token())));
        let versions = answer.flatten().and_then(|it| serde_json::from_str::<Versions>(&it).ok());
        versions.is_some_and(|it| !baton_proto::Version(it.cluster).is_served())
    }

    fn is_all_known_to(&self, controller: &Process) -> bool {
        let url = format!("{}/v1/status", self.layout.api(controller.entry().address));
        let status = http::get(&url, Some(self.token()));
        status.and_then(|body| serde_json::from_str::<Status>(&body).ok()).is_some_and(|status| {
            let due =
                |role| self.with_role(role).filter(move |it| !self.is_revoked(role, it.name()));
            let (nodes, hosts) = (due(Role::Node).count(), due(Role::Host).count());
            let up = status.nodes.iter().filter(|it| it.up || it.mode == NodeMode::Removed);
            let up = up.filter(|it| !self.is_revoked(Role::Node, &it.name));
            // An old catalog knows of no more members until the operator has rebuilt it.
            let is_all_known = up.count() >= nodes && status.hosts_up >= hosts as u64;
            status.catalog == CatalogState::Old
                || (status.catalog == CatalogState::Current && is_all_known)
        })
    }

    /// Asks every process to end, paused ones too, and kills those that don't.
    pub fn stop(&self) {
        *self.stopped.lock() = true;
        for process in &self.processes {
            let _ = process.ask_to_stop();
        }
        let deadline = Instant::now() + STOP_GRACE;
        self.processes.iter().for_each(|process| process.end_by(deadline));
    }

    /// What `cluster.json` holds, with the latest pids.
    pub fn manifest(&self) -> Manifest {
        Manifest {
            api: self.api(),
            token: self.layout.token.clone(),
            read_token: self.layout.read_token.clone(),
            processes: self.processes.iter().map(Process::entry).collect(),
        }
    }

    pub fn dir(&self) -> &Path {
        &self.layout.dir
    }

    pub fn api(&self) -> String {
        let mut controllers = self.with_role(Role::Control);
        let first = controllers.position(|it| !self.is_revoked(Role::Control, it.name()));
        self.layout.api(self.layout.subnet.address(Role::Control, first.unwrap_or(0)))
    }

    pub fn token(&self) -> &str {
        &self.layout.token
    }

    pub fn processes(&self) -> &[Process] {
        &self.processes
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(move |process| process.role() == role)
    }

    /// Panics if the cluster has no process of that name.
    pub fn process(&self, name: &str) -> &Process {
        let found = self.processes.iter().find(|process| process.name() == name);
        found.unwrap_or_else(|| panic!("the cluster has no process named {name}"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for process in &self.processes {
            let _ = process.signal(Signal::KILL);
        }
        self.processes.iter().for_each(|process| process.end_by(Instant::now()));
        let _ = fs::remove_file(Manifest::path(self.dir()));
    }
}

fn lock(dir: &Path) -> Result<File, Error> {
    let folder = File::open(dir).at(dir)?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => Err(Error::Running(dir.to_owned())),
        Err(TryLockError::Error(error)) => Err(error).at(dir),
    }
}
