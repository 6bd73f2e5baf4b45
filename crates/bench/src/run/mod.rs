//! The coordinator: it sets the stage, plays the events, and gathers the verdict.
//!
//! ```text
//! start ─▶ create and attach ─▶ fill ─▶ age ─▶ warm-up ─▶ timed part ─▶ read back ─▶ judge
//! ```
//!
//! All of it is one task, whose many futures share a [`Run`] without locks.

mod balance;
mod cpus;
mod dailies;
mod devices;
mod events;
mod faults;
mod fleet;
mod holds;
mod images;
mod lag;
mod libvirt;
mod maintenance;
mod moves;
mod network;
mod old_disks;
mod scratch;
mod snapshots;
mod stage;
mod targets;
mod watch;
mod workers;

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use baton_api::Client;
use futures_util::future::try_join_all;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;

use crate::check::epochs::Service;
use crate::check::{Context, Violation};
use crate::clock::{Clock, Micros, SECOND, micros};
use crate::error::Doing;
use crate::protocol::{Answer, Order};
use crate::report::{self, Findings, Report};
use crate::tally::Tally;
use crate::{Error, Workload};

use devices::Meter;
use faults::Faults;
use fleet::Fleet;
use holds::Holds;
use stage::Stage;
use watch::Watch;
use workers::Workers;

/// How long anything may take while no fault is in its way.
const PATIENCE: Micros = 25 * SECOND;
/// Time for every worker to hear when the load begins.
const NOTICE: Micros = SECOND / 5;
const STATUS_TIME: Duration = Duration::from_secs(5);

/// How many failures are printed as they happen. The report has them all.
const FAILURES_TOLD_MAX: usize = 10;

pub struct Options {
    pub site: Site,
    /// Without it, a local run starts as many as its load and its descriptors need.
    pub workers: Option<usize>,
}

pub enum Site {
    /// A cluster of the run's own.
    Local(LocalSite),
    /// A running cluster, whose machines' workers will dial `listen`.
    Running { api: Client, listen: SocketAddr },
}

pub struct LocalSite {
    /// The cluster's folder is made in here.
    dir: Option<PathBuf>,
    /// Leave that folder behind.
    keep: bool,
    /// The CPU of each shard. Empty unless [`run`] finds enough to set some aside.
    cpus: Vec<usize>,
}

impl Site {
    pub fn local(dir: Option<PathBuf>, keep: bool) -> Self {
        Self::Local(LocalSite { dir, keep, cpus: Vec::new() })
    }
}

struct Run {
    workload: Workload,
    clock: Clock,
    stage: Stage,
    workers: Workers,
    fleet: Fleet,
    faults: Faults,
    holds: Holds,
    watch: Watch,
    meter: Meter,
    /// Each call to the API holds a descriptor.
    calls: Semaphore,
    /// What the agents have told of each volume's targets.
    services: RefCell<HashMap<String, Vec<Service>>>,
    findings: RefCell<Findings>,
}

/// Call it while the process has only one thread: it may move into a network namespace.
pub fn run(workload: Workload, mut options: Options) -> Result<Report, Error> {
    let is_local = matches!(options.site, Site::Local(_));
    let mut actions = workload.events.iter().map(|event| &event.action);
    if let Some(fault) = actions.clone().find(|action| action.is_fault() && !is_local) {
        let name = fault.name();
        return Err(Error::Impossible(format!("{name} needs a cluster that the run has started")));
    }
    if workload.cluster.sick_at_creation > 0 && !is_local {
        return Err(Error::Impossible(
            "sick_at_creation needs a cluster that the run has started".into(),
        ));
    }
    if actions.any(|action| action.harms_network()) {
        network::isolate()?;
    }
    if let Site::Local(site) = &mut options.site {
        // Counted before this process gives up any cores.
        options.workers.get_or_insert_with(|| workers::needed(&workload));
        let shards = workload.cluster.nodes * workload.cluster.cores_per_node;
        if !workload.cluster.share_cpus {
            site.cpus = cpus::set_aside(shards).doing("share out CPUs")?;
        }
    }
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(4).enable_all().build().doing("start threads")?;
    runtime.block_on(async {
        let [mut interrupt, mut terminate] = [SignalKind::interrupt(), SignalKind::terminate()]
            .map(|kind| signal(kind).expect("these signals can be caught"));
        tokio::select! {
            report = async { Run::start(workload, options).await?.conduct().await } => report,
            _ = interrupt.recv() => Err(Error::Interrupted),
            _ = terminate.recv() => Err(Error::Interrupted),
        }
    })
}

impl Run {
    async fn start(workload: Workload, options: Options) -> Result<Self, Error> {
        let (clock, watch) = (Clock::start(), Watch::new());
        watch.phase("starting");
        let (stage, workers) = Stage::set(&workload, options).await?;
        workers.plan(clock, &workload).await?;
        let fleet = Fleet::new(&workload, &stage, &workers);
        let calls = Semaphore::new(workers::descriptors() / 2);
        Ok(Self {
            workload,
            clock,
            stage,
            workers,
            fleet,
            faults: Faults::default(),
            holds: Holds::default(),
            watch,
            meter: Meter::default(),
            calls,
            services: RefCell::default(),
            findings: RefCell::default(),
        })
    }

    async fn conduct(self) -> Result<Report, Error> {
        let outcome = self.play().await;
        self.check_processes();
        if self.stage.cluster.is_none() {
            self.watch.phase("deleting the volumes");
            self.note_failure("cleaning up", self.delete_fleet().await);
        }
        outcome?;
        Ok(Report::new(&self.workload, self.findings.take()))
    }

    async fn play(&self) -> Result<(), Error> {
        self.watch.phase("creating and attaching the volumes");
        let began = self.clock.now();
        self.beside_sick_nodes(self.create_fleet()).await?;
        self.findings.borrow_mut().setup = self.clock.now() - began;

        let is_filled = self.fill().await? && self.age().await? && self.take_past_dailies().await?;
        if is_filled {
            self.describe_fleet().await?;
        }
        let before = self.targets();
        let first_nodes: Vec<_> =
            self.fleet.volumes().map(|it| it.replicas.borrow().clone()).collect();

        let requests =
            async { Ok::<_, Error>(is_filled && self.load().await? && self.read_back().await?) };
        let is_answered = tokio::select! {
            is_answered = requests => is_answered?,
            never = self.watch_rebuilds() => match never {},
            never = self.watch_balance() => match never {},
        };
        let ended = self.clock.now();

        self.watch.phase("checking the record");
        // A volume that answers no request would not describe itself either.
        if is_answered {
            self.note_failure("describing the volumes", self.describe_fleet().await);
        }
        self.gather_services(0..self.stage.hosts.len()).await;
        self.judge_targets(&before).await;
        self.count_balancing(&first_nodes).await;
        self.judge_histories(ended).await
    }

    /// Returns whether every request was answered.
    async fn fill(&self) -> Result<bool, Error> {
        self.watch.phase("filling the working sets");
        let (is_filled, work) = self.metered(self.prepare(Order::Fill)).await;
        self.findings.borrow_mut().fill_work = work;
        is_filled
    }

    async fn age(&self) -> Result<bool, Error> {
        if self.workload.age == 0.0 {
            return Ok(true);
        }
        self.watch.phase("ageing the working sets");
        self.prepare(Order::Age { share: self.workload.age, round: 0 }).await
    }

    async fn prepare(&self, order: Order) -> Result<bool, Error> {
        self.workers.order_all(order).await?;
        let is_answered = self.settle().await?;
        if is_answered {
            tokio::time::sleep(Duration::from_secs_f64(self.workload.rest_s)).await;
        }
        Ok(is_answered)
    }

    /// The warm-up and the timed part. Returns whether every request was answered.
    async fn load(&self) -> Result<bool, Error> {
        self.note_fullness().await;
        self.watch.phase("warming up");
        let (warmup, duration) = (micros(self.workload.warmup_s), micros(self.workload.duration_s));
        let mut start = self.clock.now() + NOTICE;
        let mut timed = start + warmup..start + warmup + duration;
        let mut old_disks = HashMap::new();
        if self.wants_old_disks() {
            // The load breaks off while they are copied, so that the copying is not timed.
            let served = self.requests_served().await;
            self.workers.order_all(Order::Load { span: start..timed.start, timed: 0..0 }).await?;
            self.watching(self.clock.sleep_until(timed.start)).await?;
            self.settle().await?;
            self.watch.phase("copying disks");
            old_disks = self.copy_old_disks(&served).await?;
            start = self.clock.now() + 5 * NOTICE;
            timed = start..start + duration;
        }
        self.findings.borrow_mut().timed = timed.clone();
        self.findings.borrow_mut().timed_from_unix_s = self.clock.unix_seconds(timed.start);
        self.workers
            .order_all(Order::Load { span: start..timed.end, timed: timed.clone() })
            .await?;
        let timing = async {
            self.clock.sleep_until(timed.start).await;
            self.watch.phase("timed part");
            let usage = async {
                let before = self.usage().await;
                self.clock.sleep_until(timed.end).await;
                before.zip(self.usage().await)
            };
            let (usage, ((), work)) =
                tokio::join!(usage, self.metered(self.clock.sleep_until(timed.end)));
            self.findings.borrow_mut().usage = usage;
            self.findings.borrow_mut().timed_work = work;
            self.watch.phase("waiting for the last events and answers");
        };
        self.watching(async {
            tokio::join!(timing, self.play_events(&old_disks), self.roll_dailies())
        })
        .await?;
        self.settle().await
    }

    async fn read_back(&self) -> Result<bool, Error> {
        self.note_fullness().await;
        self.watch.phase("reading everything back");
        self.workers.order_all(Order::ReadBack).await?;
        self.settle().await
    }

    /// Only for the reader of the report, so a status that is slow to come is left out.
    async fn note_fullness(&self) {
        if self.workload.cluster.capacity_bytes().is_some()
            && let Ok(Ok(status)) = tokio::time::timeout(STATUS_TIME, self.stage.api.status()).await
        {
            let fullness = &mut self.findings.borrow_mut().full_percent;
            for node in status.nodes.into_iter().filter(|it| it.up && it.capacity_bytes > 0) {
                let percent = 100 * node.used_bytes / node.capacity_bytes;
                fullness.entry(node.name).or_default().push(percent);
            }
        }
    }

    async fn judge_histories(&self, ended: Micros) -> Result<(), Error> {
        let replicas = self.fleet.volumes().map(|it| (it.name.clone(), it.replicas.take()));
        let (hosts, outages) = (self.stage.hosts.clone(), self.faults.outages());
        let nodes = self.stage.nodes.clone();
        let context = Context { hosts, nodes, outages, replicas: replicas.collect(), ended };
        let (mut tally, mut violations) = (Tally::default(), Vec::<Violation>::new());
        let answers = self.workers.order_all(Order::Judge(context)).await?;
        let mut findings = self.findings.borrow_mut();
        for (worker, answer) in self.workers.all().iter().zip(answers) {
            let Answer::Verdict(theirs, found) = answer else { return Err(Error::WorkerLost) };
            let host = worker.hosts.first().cloned().unwrap_or_default();
            findings.workers.push(report::Worker::of(host, &theirs));
            tally.add(*theirs);
            violations.extend(found);
        }
        findings.tally = tally;
        findings.violations.extend(violations);
        Ok(())
    }

    /// An agent's record of targets ends with its process, so this comes before every kill too.
    async fn gather_services(&self, hosts: impl IntoIterator<Item = usize>) {
        let awake = hosts.into_iter().filter(|host| self.holds.is_host_up(*host));
        let Stage { hosts, metrics_token, .. } = &self.stage;
        let fetches = awake.map(|host| self.workers.services(&hosts[host], metrics_token));
        let gathered =
            self.note_failure("fetching an agent's targets", try_join_all(fetches).await);
        let mut services = self.services.borrow_mut();
        for service in gathered.into_iter().flatten().flatten() {
            services.entry(service.volume.clone()).or_default().push(service);
        }
    }

    fn timed(&self) -> Range<Micros> {
        self.findings.borrow().timed.clone()
    }

    /// Something that could not be done fails the run, which goes on so that the record is checked.
    fn note_failure<T>(&self, what: &str, result: Result<T, Error>) -> Option<T> {
        result.map_err(|error| self.fail(format!("{what}: {error}"))).ok()
    }

    fn fail(&self, failure: String) {
        let failures = &mut self.findings.borrow_mut().failures;
        if !failures.contains(&failure) {
            if failures.len() < FAILURES_TOLD_MAX {
                self.watch.say(&failure);
            }
            failures.push(failure);
        }
    }

    /// Waits for as long as faults give a reason to, and [`PATIENCE`] more.
    async fn patiently<T, E>(
        &self,
        what: &str,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Error>
    where
        Error: From<E>,
    {
        let (began, mut work) = (self.clock.now(), pin!(work));
        while self.clock.now() < self.faults.calm_from().max(began).saturating_add(PATIENCE) {
            if let Ok(done) = tokio::time::timeout(Duration::from_secs(1), &mut work).await {
                return Ok(done?);
            }
        }
        Err(Error::GaveUp(what.into()))
    }

    /// A call to the API, which the client repeats until it has a final answer.
    async fn call<T>(
        &self,
        what: &str,
        call: impl Future<Output = Result<T, baton_api::Error>>,
    ) -> Result<T, Error> {
        let _permit = self.calls.acquire().await;
        self.patiently(what, call).await
    }
}
