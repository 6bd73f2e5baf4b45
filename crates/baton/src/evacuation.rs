//! `baton host evacuate`: the libvirt recipe, for every VM of some hosts.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::time::Duration;

use baton_api::{Attachment, Client, MigrationState, is_scaffolding};
use futures_util::{FutureExt, StreamExt, stream};
use serde::Serialize;

use crate::error::Error;
use crate::libvirt::Domain;
use crate::output::{Output, Row, or_dash};
use crate::remote::Remote;
use crate::tool::{Interruptions, VIRSH_MIGRATE};

/// So that one destination which takes no guest, and thus stays the emptiest, stops nothing.
const DESTINATIONS_TRIED: usize = 2;
/// The script's exit code if the guest has stayed, with nothing left to settle.
const STAYED: i32 = 1;
/// A move can be cancelled only once its copy has begun, so that is tried again and again.
const CANCEL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Evacuate {
    /// The hosts to empty
    #[arg(required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    /// Each VM goes to the one of these that has the fewest
    #[arg(long, required = true, value_name = "HOSTS", value_delimiter = ',')]
    to: Vec<String>,
    /// How many VMs move at a time
    #[arg(long, value_name = "N", default_value = "2")]
    parallel: NonZeroUsize,
    /// How virsh reaches each host
    #[arg(long, value_name = "URI", default_value = "qemu+ssh://{host}/system")]
    connect: String,
    /// For `virsh migrate`. In them, {host} is the destination and {vm} the domain
    #[arg(last = true)]
    options: Vec<String>,
    #[arg(skip)]
    environment: Vec<(&'static str, OsString)>,
}

#[derive(Serialize)]
struct Outcome {
    vm: String,
    from: String,
    /// Where its disks are at the end. `None` if they have been detached.
    host: Option<String>,
    /// Why it has not moved, or what is left to do.
    problem: Option<String>,
}

impl Evacuate {
    pub fn run(self, remote: &Remote) -> Result<(), Error> {
        remote.call(async |api, out| {
            Self { environment: remote.environment()?, ..self }.move_all(api, out).await
        })
    }

    async fn move_all(self, api: &Client, out: Output) -> Result<(), Error> {
        self.check(api).await?;
        let all = api.all::<Attachment>().await?;
        let count =
            |host: &String| (host.clone(), all.iter().filter(|vm| vm.host == *host).count());
        let loads = RefCell::new(self.to.iter().map(count).collect());
        let leaving: Vec<_> = all.iter().filter(|vm| self.is_to_leave(vm)).collect();

        let (mut interruptions, is_interrupted) = (Interruptions::catch()?, Cell::new(false));
        let moves = stream::iter(&leaving)
            .map(|vm| self.move_one(vm, &loads, &is_interrupted).map(move |result| (vm, result)))
            .buffer_unordered(self.parallel.get())
            .enumerate()
            .map(|(index, (vm, result))| {
                if !out.json {
                    let (Ok(news) | Err(news)) = &result;
                    eprintln!("[{} of {}] {}: {news}", index + 1, leaving.len(), vm.name);
                }
                (vm.name.clone(), Outcome::new(vm, result.err()))
            });
        let mut moves = pin!(moves.collect::<BTreeMap<_, _>>());
        let mut outcomes = match interruptions.cut_short((&mut moves).map(Ok)).await {
            Ok(outcomes) => outcomes,
            Err(_) => {
                is_interrupted.set(true);
                moves.await
            }
        };

        for vm in api.all::<Attachment>().await? {
            if let Some(problem) = self.why_still_here(api, &vm).await {
                let outcome =
                    outcomes.entry(vm.name.clone()).or_insert_with(|| Outcome::new(&vm, None));
                outcome.problem.get_or_insert(problem);
            }
            outcomes.entry(vm.name).and_modify(|it| it.host = Some(vm.host));
        }
        let left = outcomes.values().filter(|it| it.problem.is_some() && it.host.is_some()).count();
        out.list(outcomes.into_values().collect())?;
        match left {
            0 => Ok(()),
            _ => Err(Error::Unfinished(format!(
                "{left} VMs have not finished moving: see to each one's problem, and run this again"
            ))),
        }
    }

    async fn check(&self, api: &Client) -> Result<(), Error> {
        if !self.connect.contains("{host}") {
            return Err(Error::Usage(
                "--connect needs {host}, as in qemu+ssh://{host}/system".into(),
            ));
        }
        for host in &self.hosts {
            api.host(host).await?;
        }
        for host in &self.to {
            if self.hosts.contains(host) {
                return Err(Error::Usage(format!("{host} can't both be emptied and take VMs")));
            }
            let why = match api.host(host).await? {
                baton_api::Host { up: false, .. } => "down",
                baton_api::Host { maintenance: true, .. } => "under maintenance",
                _ => continue,
            };
            return Err(Error::Conflict(format!("{host} is {why}, so leave it out of --to")));
        }
        Ok(())
    }

    fn is_to_leave(&self, vm: &Attachment) -> bool {
        self.hosts.contains(&vm.host) && !is_scaffolding(&vm.name)
    }

    /// Until its migration has ended, a guest may be at either end, wherever its disks are.
    async fn why_still_here(&self, api: &Client, vm: &Attachment) -> Option<String> {
        let arrived = || "it has arrived meanwhile".to_owned();
        let Some(id) = &vm.migration else { return self.is_to_leave(vm).then(arrived) };
        let migration = match api.migration(id).await {
            Ok(migration) => migration,
            Err(error) => return Some(format!("its migration {id} can't be looked into: {error}")),
        };
        let [is_from, is_to] = [&migration.from, &migration.to].map(|it| self.hosts.contains(it));
        match migration.state {
            MigrationState::Finished => is_to.then(arrived),
            MigrationState::Aborted => is_from.then(arrived),
            _ => (is_from || is_to).then(|| unsettled(id)),
        }
    }

    /// Says where it has gone, or else why not.
    async fn move_one(
        &self,
        vm: &Attachment,
        loads: &RefCell<BTreeMap<String, usize>>,
        is_interrupted: &Cell<bool>,
    ) -> Result<String, String> {
        if let Some(id) = &vm.migration {
            return Err(unsettled(id));
        } else if !vm.connections.is_empty() {
            return Err("its orchestrator has connected its disks, and must move it".into());
        }
        let (mut tried, mut problem) = (Vec::new(), "not begun".to_owned());
        while tried.len() < DESTINATIONS_TRIED && !is_interrupted.get() {
            let emptiest = loads
                .borrow()
                .iter()
                .filter(|it| !tried.contains(it.0))
                .min_by_key(|it| it.1)
                .map(|it| it.0.clone());
            let Some(to) = emptiest else { break };
            loads.borrow_mut().entry(to.clone()).and_modify(|it| *it += 1);
            let (code, said) = self
                .call_script(vm, &to, is_interrupted)
                .await
                .map_err(|error| error.to_string())?;
            match code {
                Some(0) => return Ok(format!("moved to {to}")),
                Some(STAYED) => problem = said,
                _ => return Err(said),
            }
            loads.borrow_mut().entry(to.clone()).and_modify(|it| *it -= 1);
            tried.push(to);
        }
        Err(problem)
    }

    /// Its exit code, and its complaints.
    async fn call_script(
        &self,
        vm: &Attachment,
        to: &str,
        is_interrupted: &Cell<bool>,
    ) -> Result<(Option<i32>, String), Error> {
        let fill = |text: &str, host: &str| text.replace("{host}", host).replace("{vm}", &vm.name);
        // It must outlive us, to settle the disks.
        let script = VIRSH_MIGRATE.spawn(|it| {
            it.kill_on_drop(false)
                .env("LIBVIRT_DEFAULT_URI", fill(&self.connect, &vm.host))
                .envs(self.environment.iter().cloned())
                .args([&vm.name, to, &fill(&self.connect, to)])
                .args(self.options.iter().map(|it| fill(it, to)))
        })?;
        let (mut ended, source) = (pin!(script.wait_with_output()), fill(&self.connect, &vm.host));
        let output = loop {
            if let Ok(output) = tokio::time::timeout(CANCEL_INTERVAL, &mut ended).await {
                break output?;
            } else if is_interrupted.get() {
                // Without a terminal, virsh ignores SIGINT. libvirt refuses this once it is too late.
                if let Ok(domain) = Domain::find(&vm.name, Some(source.clone())).await {
                    drop(domain.virsh("domjobabort", &[]).await);
                }
            }
        };
        let said = String::from_utf8_lossy(&output.stderr).replace("baton-virsh-migrate: ", "");
        let said = Vec::from_iter(said.lines().filter(|it| !it.is_empty())).join("; ");
        Ok((output.status.code(), if said.is_empty() { output.status.to_string() } else { said }))
    }
}

fn unsettled(id: &str) -> String {
    format!("migration {id} is under way, or has yet to be settled")
}

impl Outcome {
    fn new(vm: &Attachment, problem: Option<String>) -> Self {
        Self { vm: vm.name.clone(), from: vm.host.clone(), host: None, problem }
    }
}

impl Row for Outcome {
    const HEADER: &[&str] = &["VM", "FROM", "NOW ON", "PROBLEM"];

    fn cells(&self) -> Vec<String> {
        let Self { vm, from, host, problem } = self;
        vec![vm.clone(), from.clone(), or_dash(host.as_ref()), or_dash(problem.as_ref())]
    }
}
