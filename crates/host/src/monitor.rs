//! The monitoring port: `/metrics`, `/metrics/volumes`, `/ready` and `/targets`.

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

use crate::frontend::Frontend;

type Question = Box<dyn FnOnce(&Agent, &Frontend) + Send>;

/// The I/O thread's end of it.
pub struct Monitor {
    is_ready: Arc<AtomicBool>,
    questions: Receiver<Question>,
}

/// The other end.
struct Asker<Wake> {
    questions: Sender<Question>,
    wake: Wake,
}

impl<Wake: Fn()> Asker<Wake> {
    /// Only `look` runs on the I/O thread.
    fn ask<T: Send + 'static>(
        &self,
        look: fn(&Agent, &Frontend) -> T,
        show: impl FnOnce(T) -> Response,
    ) -> Response {
        let (answer, answered) = mpsc::channel();
        self.questions
            .send(Box::new(move |agent, frontend| drop(answer.send(look(agent, frontend)))))
            .ok();
        (self.wake)();
        answered.recv().map_or_else(|_| Response::text(503, "the agent is stopping\n"), show)
    }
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
        admits: impl Fn(&str) -> bool + Send + Sync + 'static,
        directory: Directory,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (sender, questions) = mpsc::channel();
        let asker = Arc::new(Asker { questions: sender, wake });
        let targets = {
            let asker = asker.clone();
            move |_: &str| {
                asker.ask(
                    |agent, _| agent.targets().cloned().collect(),
                    |rows| Response::json(to_json(rows, &directory)),
                )
            }
        };
        let volumes = move |_: &str| {
            asker.ask(
                |agent, frontend| frontend.volume_metrics(baton_net::now(), agent),
                |metrics| {
                    let mut registry = Registry::with_prefix("baton_volume");
                    registry.register_collector(Box::new(metrics));
                    Response::metrics(&registry)
                },
            )
        };
        let is_ready = Arc::new(AtomicBool::new(false));
        let monitor = Self { is_ready: is_ready.clone(), questions };
        baton_daemon::Monitor::new(registry, admits, move || is_ready.load(Ordering::Relaxed))
            .route("GET", "/targets", targets)
            .route("GET", "/metrics/volumes", volumes)
            .serve(address)?;
        Ok(monitor)
    }

    pub fn set_ready(&self, is_ready: bool) {
        self.is_ready.store(is_ready, Ordering::Relaxed);
    }

    pub fn answer_questions(&self, agent: &Agent, frontend: &Frontend) {
        self.questions.try_iter().for_each(|answer| answer(agent, frontend));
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
