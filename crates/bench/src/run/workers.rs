//! The coordinator's end of its workers.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{env, thread};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use rustix::process::{Resource, getrlimit};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::check::epochs::Service;
use crate::clock::{self, Clock};
use crate::error::Doing;
use crate::protocol::{self, Answer, Call, Hello, Instruction, Order, Plan};
use crate::{Error, Workload};

/// Far below what one can do, so that a request seldom finds its worker busy with another.
const IOPS_PER_WORKER: f64 = 5000.0;
const CORES_PER_WORKER: usize = 4;
/// A disk may be connected on its VM's host, at a destination, and on a host that the VM was forced
/// off. The fourth is to spare.
const DESCRIPTORS_PER_DISK: usize = 4;
const GATHER_TIMEOUT: Duration = Duration::from_secs(120);
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
const CLOCK_READINGS: usize = 8;

/// Calls that await their answers. `None` once the worker has gone.
type Open = Arc<Mutex<Option<HashMap<Call, oneshot::Sender<Answer>>>>>;

pub struct Workers {
    all: Vec<Worker>,
    children: Vec<Child>,
}

pub struct Worker {
    pub hosts: BTreeSet<String>,
    outbox: mpsc::UnboundedSender<(Call, Instruction)>,
    open: Open,
    calls: AtomicU64,
}

/// How many descriptors one process may hold.
pub fn descriptors() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(20_000) as usize
}

pub fn needed(workload: &Workload) -> usize {
    let disks: usize = workload.vms.iter().map(|class| class.count * class.volumes_gib.len()).sum();
    let iops: f64 = workload.vms.iter().map(|class| class.iops).sum();
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let for_load = ((iops / IOPS_PER_WORKER).ceil() as usize).min(cores / CORES_PER_WORKER);
    for_load.max((disks * DESCRIPTORS_PER_DISK).div_ceil(descriptors()))
}

impl Workers {
    /// Waits for `count` workers to dial in. Given the `agents` on this machine, it starts them.
    pub async fn gather(
        listen: SocketAddr,
        count: usize,
        agents: Option<Vec<String>>,
    ) -> Result<Self, Error> {
        let listener = TcpListener::bind(listen).await.doing(format!("listen on {listen}"))?;
        let address = listener.local_addr().doing("listen")?.to_string();
        let mut workers = Self { all: Vec::new(), children: Vec::new() };
        let secret = match agents {
            None => env::var(protocol::SECRET).map_err(|_| {
                Error::Impossible(format!("set {} here and for each worker", protocol::SECRET))
            })?,
            Some(agents) => {
                let secret = Alphanumeric.sample_string(&mut rand::rng(), 32);
                let mut command = Command::new(env::current_exe().doing("find this program")?);
                command
                    .args(["bench-worker", &address])
                    .args(agents)
                    .env(protocol::SECRET, &secret);
                command.stdin(Stdio::null()).process_group(0).kill_on_drop(true);
                for _ in 0..count {
                    workers.children.push(command.spawn().doing("start a worker")?);
                }
                secret
            }
        };
        while workers.all.len() < count {
            let accepted = timeout(GATHER_TIMEOUT, listener.accept()).await;
            let (stream, _) = accepted.doing("hear from every worker")?.doing("accept a worker")?;
            workers.all.extend(Worker::greet(stream, &secret).await);
        }
        // The same seed gives the same run, whoever dialled first.
        workers.all.sort_by(|a, b| a.hosts.cmp(&b.hosts));
        Ok(workers)
    }

    pub async fn plan(&self, clock: Clock, workload: &Workload) -> Result<(), Error> {
        let nonce = rand::random();
        for worker in &self.all {
            let ahead = if self.children.is_empty() { worker.clock_ahead().await? } else { 0 };
            let (clock, classes) = (Clock { origin: clock.origin + ahead }, workload.vms.clone());
            worker
                .call(Instruction::Plan(Plan { clock, seed: workload.seed, nonce, classes }))
                .await?;
        }
        Ok(())
    }

    pub fn all(&self) -> &[Worker] {
        &self.all
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn hosts(&self) -> impl Iterator<Item = &String> {
        self.all.iter().flat_map(|worker| &worker.hosts)
    }

    /// The ids of the workers that this process started.
    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.children.iter().filter_map(Child::id)
    }

    pub async fn order_all(&self, order: Order) -> Result<Vec<Answer>, Error> {
        try_join_all(self.all.iter().map(|worker| worker.order(order.clone()))).await
    }

    pub async fn services(&self, host: &str, token: &str) -> Result<Vec<Service>, Error> {
        let worker = self.all.iter().find(|worker| worker.hosts.contains(host));
        let instruction = Instruction::Services { host: host.into(), metrics_token: token.into() };
        match worker.expect("each host has a worker").call(instruction).await? {
            Answer::Services(services) => Ok(services),
            _ => Err(Error::WorkerLost),
        }
    }
}

impl Worker {
    /// Turns away whoever does not know the secret.
    async fn greet(mut stream: TcpStream, secret: &str) -> Option<Self> {
        stream.set_nodelay(true).ok()?;
        let hello: Hello =
            timeout(HELLO_TIMEOUT, protocol::receive(&mut stream)).await.ok()?.ok()?;
        if hello.secret != secret {
            return None;
        }
        let (reader, writer) = stream.into_split();
        let open = Open::new(Mutex::new(Some(HashMap::new())));
        let (mut reader, waiting) = (BufReader::new(reader), open.clone());
        tokio::spawn(async move {
            while let Ok((call, answer)) = protocol::receive::<(Call, Answer)>(&mut reader).await {
                let mut waiting = waiting.lock();
                if let Some(caller) = waiting.as_mut().and_then(|calls| calls.remove(&call)) {
                    let _ = caller.send(answer);
                }
            }
            waiting.lock().take();
        });
        let (hosts, outbox) = (hello.hosts.into_iter().collect(), protocol::outbox(writer));
        Some(Self { hosts, outbox, open, calls: AtomicU64::new(0) })
    }

    pub async fn order(&self, order: Order) -> Result<Answer, Error> {
        self.call(Instruction::Order(order)).await
    }

    async fn call(&self, instruction: Instruction) -> Result<Answer, Error> {
        let call = self.calls.fetch_add(1, Ordering::Relaxed);
        let (caller, answer) = oneshot::channel();
        self.open.lock().as_mut().ok_or(Error::WorkerLost)?.insert(call, caller);
        self.outbox.send((call, instruction)).map_err(|_| Error::WorkerLost)?;
        match answer.await.map_err(|_| Error::WorkerLost)? {
            Answer::Failed(why) => Err(Error::Impossible(why)),
            answer => Ok(answer),
        }
    }

    /// How far its clock is ahead of ours, to within half the quickest round trip.
    async fn clock_ahead(&self) -> Result<i64, Error> {
        let mut best = (i64::MAX, 0);
        for _ in 0..CLOCK_READINGS {
            let asked = clock::monotonic();
            let Answer::Clock(theirs) = self.call(Instruction::ReadClock).await? else {
                return Err(Error::WorkerLost);
            };
            let round_trip = clock::monotonic() - asked;
            best = best.min((round_trip, theirs - asked - round_trip / 2));
        }
        Ok(best.1)
    }
}
