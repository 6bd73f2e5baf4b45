//! Sends a workload's messages and does nothing else, to show the most that a network allows.
//!
//! A write goes to a target, which copies it to two followers and answers when one has replied. A
//! read's target asks one follower, and answers with the data. Nothing is stored, summed or
//! encrypted, the load is spread evenly, and no disk has a depth.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_bench::Workload;
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::Exp;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

const BUFFER_BYTES: usize = 256 << 10;
const BATCH_MAX: usize = 64;
const REDIAL: Duration = Duration::from_millis(200);
/// How long answers are awaited after the load has ended.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Parser)]
enum Role {
    /// Stand in for a shard
    Shard {
        listen: SocketAddr,
        #[arg(num_args = 2, required = true)]
        followers: Vec<SocketAddr>,
    },
    /// Stand in for a hypervisor, and print what it saw as JSON
    Host {
        workload: PathBuf,
        /// This machine's share of the workload's requests
        #[arg(long)]
        share: f64,
        #[arg(long, default_value_t = 10.0)]
        seconds: f64,
        #[arg(required = true)]
        shards: Vec<SocketAddr>,
    },
}

#[derive(Clone, Copy)]
struct Message {
    id: u64,
    /// Of its own data.
    bytes: u32,
    /// Of a host's request: the data that its answer is to carry.
    answer_bytes: Option<u32>,
}

impl Message {
    fn answer(id: u64, bytes: u32) -> Self {
        Self { id, bytes, answer_bytes: None }
    }

    fn encode(self, into: &mut Vec<u8>) {
        into.extend(self.id.to_be_bytes());
        into.extend(self.bytes.to_be_bytes());
        into.extend(self.answer_bytes.map_or(-1, i64::from).to_be_bytes());
        into.resize(into.len() + self.bytes as usize, 0x5a);
    }

    async fn receive(from: &mut (impl AsyncBufReadExt + Unpin)) -> io::Result<Self> {
        let (id, bytes) = (from.read_u64().await?, from.read_u32().await?);
        let answer_bytes = from.read_i64().await?.try_into().ok();
        tokio::io::copy_buf(&mut from.take(bytes.into()), &mut tokio::io::sink()).await?;
        Ok(Self { id, bytes, answer_bytes })
    }
}

/// A connection. Whatever has queued on it leaves in one write.
#[derive(Clone)]
struct Link(mpsc::UnboundedSender<Message>);

impl Link {
    fn new(
        stream: TcpStream,
        handle: impl Fn(&Self, Message) + Send + 'static,
    ) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let ((reader, mut writer), (sender, mut queue)) =
            (stream.into_split(), mpsc::unbounded_channel::<Message>());
        tokio::spawn(async move {
            let (mut batch, mut bytes) = (Vec::new(), Vec::new());
            while queue.recv_many(&mut batch, BATCH_MAX).await > 0 {
                bytes.clear();
                batch.drain(..).for_each(|message| message.encode(&mut bytes));
                writer.write_all(&bytes).await?;
            }
            io::Result::Ok(())
        });
        let back = Self(sender.clone());
        tokio::spawn(async move {
            let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
            while let Ok(message) = Message::receive(&mut reader).await {
                handle(&back, message);
            }
        });
        Ok(Self(sender))
    }

    async fn dial(to: SocketAddr, handle: impl Fn(Message) + Send + 'static) -> io::Result<Self> {
        loop {
            match TcpStream::connect(to).await {
                Ok(stream) => return Self::new(stream, move |_, message| handle(message)),
                Err(_) => tokio::time::sleep(REDIAL).await,
            }
        }
    }

    /// What is sent to one who has gone is never answered.
    fn send(&self, message: Message) {
        _ = self.0.send(message);
    }
}

async fn shard(listen: SocketAddr, followers: Vec<SocketAddr>) -> io::Result<()> {
    let listener = TcpListener::bind(listen).await?;
    let waiting = Arc::new(Mutex::new(HashMap::<u64, (Link, u32)>::new()));
    let mut links = Vec::new();
    for follower in followers {
        let waiting = waiting.clone();
        let answer = move |Message { id, .. }| {
            if let Some((host, bytes)) = waiting.lock().remove(&id) {
                host.send(Message::answer(id, bytes));
            }
        };
        links.push(Link::dial(follower, answer).await?);
    }
    loop {
        let (waiting, links) = (waiting.clone(), links.clone());
        Link::new(listener.accept().await?.0, move |from, message| {
            let Some(answer_bytes) = message.answer_bytes else {
                return from.send(Message::answer(message.id, 0));
            };
            waiting.lock().insert(message.id, (from.clone(), answer_bytes));
            let asked = if message.bytes > 0 { &links } else { &links[..1] };
            asked.iter().for_each(|link| link.send(Message { answer_bytes: None, ..message }));
        })?;
    }
}

/// When each unanswered request was due, and the latencies of the answered writes.
struct Record {
    open: HashMap<u64, Instant>,
    write_us: Histogram<u64>,
}

async fn host(
    workload: Workload,
    share: f64,
    time: Duration,
    shards: &[SocketAddr],
) -> io::Result<()> {
    let write_us = Histogram::new(2).expect("two digits are allowed");
    let record = Arc::new(Mutex::new(Record { open: HashMap::new(), write_us }));
    let dials = shards.iter().map(|shard| {
        let record = record.clone();
        Link::dial(*shard, move |answer| {
            let mut record = record.lock();
            if let Some(due) = record.open.remove(&answer.id).filter(|_| answer.bytes == 0) {
                record.write_us += due.elapsed().as_micros() as u64;
            }
        })
    });
    let links = futures_util::future::try_join_all(dials).await?;
    // A thread's own sleep is finer than the runtime's.
    let open = record.clone();
    let sending = move || offer(&workload, share, time, &links, &open).map(|sent| (sent, links));
    let (offered, _links) = tokio::task::spawn_blocking(sending).await??;
    let (late, ended) = (record.lock().open.len(), Instant::now());
    while !record.lock().open.is_empty() && ended.elapsed() < PATIENCE {
        tokio::time::sleep(REDIAL).await;
    }
    let record = record.lock();
    let counts = record.write_us.iter_recorded();
    let report = serde_json::json!({
        "offered": offered,
        "served": offered - late,
        "unanswered": record.open.len(),
        "write_us": counts.map(|it| (it.value_iterated_to(), it.count_at_value())).collect::<Vec<_>>(),
    });
    println!("{report}");
    Ok(())
}

/// Returns how many requests it has sent.
fn offer(
    workload: &Workload,
    share: f64,
    time: Duration,
    links: &[Link],
    record: &Mutex<Record>,
) -> io::Result<usize> {
    let per_s = share * workload.vms.iter().map(|class| class.iops).sum::<f64>();
    let gaps = Exp::new(per_s).map_err(io::Error::other)?;
    let sizes = workload.vms.iter().flat_map(|class| {
        let sum: f64 = class.sizes().map(|(_, weight)| weight).sum();
        class
            .sizes()
            .map(move |(bytes, it)| (bytes as u32, class.read_share, class.iops * it / sum))
    });
    let (sizes, mut rng, began) = (sizes.collect::<Vec<_>>(), rand::rng(), Instant::now());
    let (mut due, mut sent) = (began, 0);
    while due < began + time {
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let (size, read_share, _) =
            *sizes.choose_weighted(&mut rng, |it| it.2).map_err(io::Error::other)?;
        let (bytes, answer) = if rng.random_bool(read_share) { (0, size) } else { (size, 0) };
        let message = Message { id: rng.random(), bytes, answer_bytes: Some(answer) };
        record.lock().open.insert(message.id, due);
        links.choose(&mut rng).expect("a shard is required").send(message);
        (due, sent) = (due + Duration::from_secs_f64(rng.sample(gaps)), sent + 1);
    }
    Ok(sent)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    match Role::parse() {
        Role::Shard { listen, followers } => shard(listen, followers).await?,
        Role::Host { workload, share, seconds, shards } => {
            let time = Duration::try_from_secs_f64(seconds)?;
            host(Workload::read(&workload)?, share, time, &shards).await?;
        }
    }
    Ok(())
}
