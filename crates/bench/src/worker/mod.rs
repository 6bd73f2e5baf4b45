//! A worker: one process that plays some of the fleet's VMs.
//!
//! One thread, the [`engine`], sends and times every request and never blocks. This one talks to
//! the coordinator, and does whatever might: dialling exports, and fetching agents' records.

mod connection;
mod engine;
mod moving;
mod nbd;
mod sample;
mod vm;
mod wires;

use std::collections::HashMap;
use std::time::{Duration, Instant};
use std::{env, io};

use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use crate::check::epochs::Service;
use crate::clock::{self, Clock};
use crate::error::Doing;
use crate::protocol::{self, Answer, Call, Hello, Instruction};
use crate::{Error, http};

const COORDINATOR_WAIT: Duration = Duration::from_secs(30);
const REDIAL_PAUSE: Duration = Duration::from_millis(10);

type Answers = mpsc::UnboundedSender<(Call, Answer)>;

/// Serves one run. `agents` are the hosts on this machine, each with its metrics address.
pub fn work(coordinator: &str, agents: HashMap<String, String>) -> Result<(), Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let served = runtime.and_then(|runtime| runtime.block_on(serve(coordinator, agents)));
    served.doing(format!("work for {coordinator}"))
}

/// Workers may be started before their coordinator.
async fn reach(coordinator: &str) -> io::Result<TcpStream> {
    let began = Instant::now();
    loop {
        match TcpStream::connect(coordinator).await {
            Err(_) if began.elapsed() < COORDINATOR_WAIT => tokio::time::sleep(REDIAL_PAUSE).await,
            dialled => return dialled,
        }
    }
}

async fn serve(coordinator: &str, agents: HashMap<String, String>) -> io::Result<()> {
    let stream = reach(coordinator).await?;
    stream.set_nodelay(true)?;
    let (reader, mut writer) = stream.into_split();
    let secret = env::var(protocol::SECRET).unwrap_or_default();
    let hello = Hello { secret, hosts: agents.keys().cloned().collect() };
    writer.write_all(&protocol::frame(&hello)).await?;
    let answers: Answers = protocol::outbox(writer);

    let (mut reader, mut planned) = (BufReader::new(reader), None);
    // The coordinator ends the run, well or badly, by hanging up.
    while let Ok((call, instruction)) = protocol::receive(&mut reader).await {
        let answer = match (instruction, &planned) {
            (Instruction::ReadClock, _) => Answer::Clock(clock::monotonic()),
            (Instruction::Plan(plan), None) => {
                planned = Some((plan.clock, engine::start(plan, answers.clone())?));
                Answer::Done
            }
            (Instruction::Order(order), Some((_, engine))) => {
                engine.send(engine::Input::Order(call, order));
                continue;
            }
            (Instruction::Services { host, metrics_token }, Some((clock, _)))
                if agents.contains_key(&host) =>
            {
                let (fetch, answers) =
                    (services(agents[&host].clone(), metrics_token, *clock), answers.clone());
                tokio::spawn(async move {
                    let failed = |error: io::Error| Answer::Failed(format!("{host}: {error}"));
                    let _ = answers.send((call, fetch.await.map_or_else(failed, Answer::Services)));
                });
                continue;
            }
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        let _ = answers.send((call, answer));
    }
    planned.map(drop).ok_or_else(|| io::Error::other("it hung up at once; is the secret the same?"))
}

async fn services(address: String, token: String, clock: Clock) -> io::Result<Vec<Service>> {
    let body = http::get(format!("http://{address}/targets"), token).await?;
    let mut services: Vec<Service> = serde_json::from_str(&body)?;
    for service in &mut services {
        for time in [&mut service.first_answered_us, &mut service.last_issued_us] {
            *time = clock.at(time.cast_signed());
        }
    }
    Ok(services)
}
