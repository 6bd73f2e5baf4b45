//! What the coordinator and its workers say to each other.
//!
//! A worker dials the coordinator and says which hosts it can reach. From then on it takes only
//! these instructions, none of which runs a program or touches a file.

use std::io;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::mpsc;

use crate::check::epochs::Service;
use crate::check::{Context, Violation};
use crate::clock::{Clock, Micros};
use crate::tally::{Latencies, Tally};
use crate::workload::Class;

/// The variable that holds the word by which a coordinator knows its workers.
pub const SECRET: &str = "BATON_BENCH_SECRET";
const FRAME_BYTES_MAX: u64 = 1 << 30;

/// Pairs an answer with its instruction.
pub type Call = u64;

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub secret: String,
    pub hosts: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Instruction {
    ReadClock,
    /// Comes once, before any [`Order`].
    Plan(Plan),
    /// Fetch this agent's record of the targets that have served it.
    Services {
        host: String,
        metrics_token: String,
    },
    Order(Order),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub clock: Clock,
    pub seed: u64,
    /// Sets this run's data apart from that of another with the same seed.
    pub nonce: u64,
    pub classes: Vec<Class>,
}

/// Work for the thread that drives the VMs.
#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    /// Answered once every disk is connected.
    Boot {
        vm: usize,
        class: usize,
        per_s: f64,
        volumes: Vec<String>,
        place: Place,
    },
    /// Write a class's images, one to each of these exports.
    Images {
        class: usize,
        exports: Vec<String>,
    },
    Move {
        vm: usize,
        step: Step,
    },
    Host {
        hosts: Vec<usize>,
        state: ProcessState,
    },
    /// Answered with the time, as the VMs' records have it.
    Time,
    /// Read some of a snapshot from each disk's export, and keep that for the verdict.
    Sample {
        vm: usize,
        name: String,
        call: Range<Micros>,
        exports: Vec<String>,
    },
    /// These four are answered at once, and done when nothing is pending.
    Fill,
    Age {
        share: f64,
        /// Each has draws of its own.
        round: usize,
    },
    Load {
        span: Range<Micros>,
        timed: Range<Micros>,
    },
    ReadBack,
    Progress,
    Judge(Context),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    /// Connect at the destination, and read there as QEMU does. Answered once that is done.
    Prepare(Place),
    /// Stop trusting the source, which is about to be fenced against its will.
    Abandon,
    /// Finish what is in flight at the source, unless it is stopped or abandoned, and go on at the
    /// destination. Answered once each disk has acknowledged a write there.
    Switch,
    /// The same for a destination that holds writes, but answered as soon as those are sent.
    Leave,
    /// Answered once the writes of [`Leave`](Self::Leave) are acknowledged.
    Arrive,
    /// Leave the destination, since the move is about to be aborted.
    TurnBack,
    /// The move has been aborted: show that the source may still write to each disk.
    Stay,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Place {
    pub host: usize,
    /// Each disk's NBD URI, or the path of its vhost-user socket.
    pub exports: Vec<String>,
}

impl Place {
    pub fn socket(&self) -> String {
        baton_api::socket_of(&self.exports[0]).unwrap_or_default().to_owned()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum ProcessState {
    #[default]
    Up,
    Stopped,
    Killed,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done,
    Failed(String),
    Clock(i64),
    Time(Micros),
    Services(Vec<Service>),
    Progress(Box<Progress>),
    Verdict(Box<Tally>, Vec<Violation>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    /// Requests that are waiting or in flight, and one more while the load has any yet to make.
    pub pending: u64,
    /// Requests answered since the last time of asking, and the latencies of the load among them.
    pub answered: u64,
    pub latencies: Latencies,
}

pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(message).expect("every message can be encoded");
    [&(body.len() as u64).to_be_bytes(), &body[..]].concat()
}

/// Whatever is put in is sent, in order, from any thread and without waiting.
pub fn outbox<T: Serialize + Send + 'static>(mut to: OwnedWriteHalf) -> mpsc::UnboundedSender<T> {
    let (outbox, mut queue) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Some(frame) = queue.recv().await.map(|message| frame(&message))
            && to.write_all(&frame).await.is_ok()
        {}
    });
    outbox
}

pub async fn receive<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let (length, mut body) = (from.read_u64().await?, Vec::new());
    if length > FRAME_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    from.take(length).read_to_end(&mut body).await?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
