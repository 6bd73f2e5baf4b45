//! The monitoring port: `/metrics`, `/ready` and `/targets`.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};

use baton_core::agent::{Agent, TargetRow};
use baton_daemon::Response;
use baton_net::Directory;
use prometheus_client::registry::Registry;
use serde::Serialize;

/// The I/O thread's end of it.
pub struct Monitor {
    is_ready: Arc<AtomicBool>,
    questions: Receiver<Sender<Vec<TargetRow>>>,
}

/// Times are `CLOCK_MONOTONIC`.
#[derive(Serialize)]
struct Row {
    volume_id: u64,
    volume: String,
    epoch: u64,
    target: String,
    first_answered_us: u64,
    last_issued_us: u64,
    requests: u64,
}

impl Monitor {
    /// `wake` makes the I/O thread call [`answer_questions`](Self::answer_questions).
    pub fn start(
        address: SocketAddr,
        registry: Registry,
        directory: Directory,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (ask, questions) = mpsc::channel();
        let targets = move |_: &str| {
            let (answer, answered) = mpsc::channel::<Vec<TargetRow>>();
            ask.send(answer).ok();
            wake();
            match answered.recv() {
                Ok(rows) => Response::json(to_json(rows, &directory)),
                Err(_) => Response::text(503, "the agent is stopping\n"),
            }
        };
        let is_ready = Arc::new(AtomicBool::new(false));
        let monitor = Self { is_ready: is_ready.clone(), questions };
        baton_daemon::Monitor::new(registry, move || is_ready.load(Ordering::Relaxed))
            .route("GET", "/targets", targets)
            .serve(address)?;
        Ok(monitor)
    }

    pub fn set_ready(&self, is_ready: bool) {
        self.is_ready.store(is_ready, Ordering::Relaxed);
    }

    pub fn answer_questions(&self, agent: &Agent) {
        for answer in self.questions.try_iter() {
            answer.send(agent.targets().cloned().collect()).ok();
        }
    }
}

fn to_json(rows: Vec<TargetRow>, directory: &Directory) -> String {
    let rows = rows.into_iter().map(|row| Row {
        volume_id: row.volume_id.0,
        volume: row.volume,
        epoch: row.epoch.0,
        target: directory.node_name(row.target.node).unwrap_or_else(|| row.target.node.to_string()),
        first_answered_us: row.first_answered.0,
        last_issued_us: row.last_issued.0,
        requests: row.requests,
    });
    serde_json::to_string(&rows.collect::<Vec<_>>()).expect("the rows are plain data")
}
