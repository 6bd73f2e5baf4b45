//! The I/O thread's part in a growth: it lends the device's connection to the [resizer](super::resizer).

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::net::UnixStream;
use std::task::Poll;
use std::time::{Duration, Instant};

use baton_core::agent::{Agent, DiskKey};

use super::Disk;
use crate::frontend::Frontend;

const DRAIN_TIME: Duration = Duration::from_secs(1);

/// Each `Borrow` is answered with a connection or a refusal. A connection's `Return` is answered with a refusal too.
pub enum Request {
    Borrow,
    Return { is_intact: bool },
}

#[derive(Default)]
pub struct Loans {
    requests: VecDeque<(Disk, Request)>,
    /// Each with when it is overdue. The keeper's rounds wake this thread often enough to notice.
    draining: BTreeMap<Disk, (DiskKey, Instant)>,
    lent: BTreeMap<Disk, DiskKey>,
}

impl Loans {
    pub fn take(&mut self, disk: Disk, request: Request) {
        self.requests.push_back((disk, request));
    }

    pub fn has_work(&self) -> bool {
        !(self.requests.is_empty() && self.draining.is_empty())
    }

    pub fn is_any_lent(&self) -> bool {
        !self.lent.is_empty()
    }

    /// A disk has no limits during its loan, since all of the host's devices may be waiting for its requests.
    #[cold]
    pub fn review(
        &mut self,
        agent: &mut Agent,
        frontend: &mut Frontend,
        answer: impl Fn(Disk, Result<UnixStream, String>),
    ) {
        while let Some((disk, request)) = self.requests.pop_front() {
            match request {
                Request::Borrow => match key_to_lend(&disk, agent) {
                    Ok(key) => {
                        agent.waive_limits(key, true);
                        self.draining.insert(disk, (key, Instant::now() + DRAIN_TIME));
                    }
                    Err(refusal) => answer(disk, Err(refusal.into())),
                },
                Request::Return { is_intact } => {
                    end(self.lent.remove(&disk).expect("it was lent"), is_intact, agent, frontend);
                    answer(disk, Err("the kernel has yet to grow it".into()));
                }
            }
        }
        self.draining.retain(|disk, (key, due)| {
            let Poll::Ready(result) = frontend.lend(*key, *due <= Instant::now()) else {
                return true;
            };
            match result {
                Ok(_) => _ = self.lent.insert(disk.clone(), *key),
                Err(_) => end(*key, true, agent, frontend),
            }
            answer(disk.clone(), result);
            false
        });
    }
}

fn key_to_lend((generation, name): &Disk, agent: &Agent) -> Result<DiskKey, &'static str> {
    // The kernel would wait for its writes.
    if agent.is_held(*generation) {
        return Err("it can grow only once its migration has ended");
    }
    let mut volumes = agent.exported(*generation).into_iter().flat_map(|it| it.volumes);
    let volume = volumes.find(|it| it.name == *name).ok_or("its export is over")?;
    Ok(DiskKey { volume: volume.id, generation: *generation })
}

fn end(key: DiskKey, is_intact: bool, agent: &mut Agent, frontend: &mut Frontend) {
    frontend.end_loan(key, is_intact);
    agent.waive_limits(key, false);
}
