//! Killing and stopping processes, and slowing or failing their drives.
//!
//! Events may overlap on one process, so each takes a hold on it. A process is dead while any event
//! holds it killed, and otherwise stopped while any holds it stopped. Disk delays add up, and of
//! several caps on a drive the lowest holds.

use std::cell::RefCell;
use std::collections::HashMap;
use std::num::NonZeroU32;
use std::time::Duration;

use baton_local::{Role, Signal};
use futures_util::future::try_join_all;
use tokio::sync::Mutex;

use super::Run;
use super::stage::{Local, blocking};
use crate::error::Doing;
use crate::protocol::{Order, ProcessState};
use crate::{Error, http};

const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
pub enum Hold {
    Kill,
    Stop,
    SlowDisk { delay_ms: u64, iops: Option<NonZeroU32> },
    SlowReads { delay_ms: u64 },
    FailedDrive { index: usize },
}

#[derive(Default)]
pub struct Holds {
    on: RefCell<HashMap<(Role, usize), Vec<Hold>>>,
    /// One change of holds at a time reaches the processes.
    signalling: Mutex<()>,
}

/// A process that must be signalled.
#[derive(Clone, Copy)]
struct Change {
    index: usize,
    before: ProcessState,
    after: ProcessState,
}

impl Holds {
    pub fn state(&self, role: Role, index: usize) -> ProcessState {
        match self.on.borrow().get(&(role, index)) {
            Some(holds) if holds.contains(&Hold::Kill) => ProcessState::Killed,
            Some(holds) if holds.contains(&Hold::Stop) => ProcessState::Stopped,
            _ => ProcessState::Up,
        }
    }

    pub fn is_host_up(&self, host: usize) -> bool {
        self.state(Role::Host, host) == ProcessState::Up
    }

    pub fn is_node_up(&self, node: usize) -> bool {
        self.state(Role::Node, node) == ProcessState::Up
    }

    /// Whether processes are being killed or started just now.
    pub fn is_changing(&self) -> bool {
        self.signalling.try_lock().is_err()
    }

    pub fn failed_drives(&self, node: usize) -> Vec<usize> {
        let index = |hold: &Hold| match *hold {
            Hold::FailedDrive { index } => Some(index),
            _ => None,
        };
        self.on.borrow().get(&(Role::Node, node)).into_iter().flatten().filter_map(index).collect()
    }

    /// The query that tells a node how slow its drives are. It is empty if nothing slows them.
    fn slowdown(&self, node: usize) -> String {
        let (mut ms, mut read_ms, mut cap) = (0, 0, None);
        for hold in self.on.borrow().get(&(Role::Node, node)).into_iter().flatten() {
            match *hold {
                Hold::SlowDisk { delay_ms, iops } => {
                    ms += delay_ms;
                    cap = cap.into_iter().chain(iops).min();
                }
                Hold::SlowReads { delay_ms } => read_ms += delay_ms,
                Hold::Kill | Hold::Stop | Hold::FailedDrive { .. } => {}
            }
        }
        let values =
            [("ms", ms), ("read_ms", read_ms), ("iops", cap.map_or(0, |it| it.get().into()))];
        let given = values.into_iter().filter(|(_, value)| *value > 0);
        given.map(|(key, value)| format!("{key}={value}")).collect::<Vec<_>>().join("&")
    }
}

impl Run {
    pub async fn hold(&self, role: Role, indexes: &[usize], hold: Hold) -> Result<(), Error> {
        self.change_holds(role, indexes, |holds| holds.push(hold)).await?;
        self.impair_drives(role, indexes, hold).await
    }

    pub async fn release(&self, role: Role, indexes: &[usize], hold: Hold) -> Result<(), Error> {
        let release = |holds: &mut Vec<Hold>| {
            holds.remove(holds.iter().position(|held| *held == hold).expect("it was held"));
        };
        self.change_holds(role, indexes, release).await?;
        self.impair_drives(role, indexes, hold).await
    }

    async fn change_holds(
        &self,
        role: Role,
        indexes: &[usize],
        change: impl Fn(&mut Vec<Hold>),
    ) -> Result<(), Error> {
        let _turn = self.holds.signalling.lock().await;
        let mut changes = Vec::new();
        for &index in indexes {
            let before = self.holds.state(role, index);
            change(self.holds.on.borrow_mut().entry((role, index)).or_default());
            let after = self.holds.state(role, index);
            changes.extend((after != before).then_some(Change { index, before, after }));
        }
        // VMs must expect a closed connection before it closes, but send their last writes to an
        // agent that has already stopped. A stall counts from before the agent's start.
        self.tell_workers(role, &changes, &[ProcessState::Killed, ProcessState::Up]).await?;
        let (local, signals) = (self.stage.local().clone(), changes.clone());
        blocking(move || signal(&local, role, &signals)).await?;
        self.tell_workers(role, &changes, &[ProcessState::Stopped]).await
    }

    async fn tell_workers(
        &self,
        role: Role,
        changes: &[Change],
        states: &[ProcessState],
    ) -> Result<(), Error> {
        for &state in states {
            let hosts: Vec<_> =
                changes.iter().filter(|it| it.after == state).map(|it| it.index).collect();
            if role == Role::Host && !hosts.is_empty() {
                self.workers.order_all(Order::Host { hosts, state }).await?;
            }
        }
        Ok(())
    }

    /// Tells nodes their drives' faults: because `changed` is one, or because a restart forgets
    /// them.
    async fn impair_drives(
        &self,
        role: Role,
        indexes: &[usize],
        changed: Hold,
    ) -> Result<(), Error> {
        let impair = async |&node: &usize| {
            for index in self.holds.failed_drives(node) {
                self.inject(node, || format!("/fault/drive?index={index}")).await?;
            }
            let slowdown = || self.holds.slowdown(node);
            let has_changed = matches!(changed, Hold::SlowDisk { .. } | Hold::SlowReads { .. });
            if has_changed || !slowdown().is_empty() {
                self.inject(node, || format!("/faults/disk-delay?{}", slowdown())).await?;
            }
            Ok(())
        };
        try_join_all(indexes.iter().filter(|_| role == Role::Node).map(impair)).await.map(drop)
    }

    /// A node that is down is told when it returns, and may then need a moment to listen.
    async fn inject(&self, node: usize, path: impl Fn() -> String) -> Result<(), Error> {
        let (process, began) = (self.stage.local().process(Role::Node, node), self.clock.now());
        while self.holds.is_node_up(node) {
            match http::post(process.url(&path())).await {
                Err(_) if self.clock.now() < began + super::PATIENCE => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                told => return told.doing(format!("impair {}'s drives", process.name())),
            }
        }
        Ok(())
    }
}

fn signal(local: &Local, role: Role, changes: &[Change]) -> Result<(), Error> {
    for &Change { index, before, after } in changes {
        let process = local.process(role, index);
        if before == ProcessState::Killed {
            process.start()?;
        }
        process.signal(match after {
            ProcessState::Up => Signal::CONT,
            ProcessState::Stopped => Signal::STOP,
            ProcessState::Killed => Signal::KILL,
        })?;
    }
    // Only now, so that a rack dies all at once.
    let killed = changes.iter().filter(|change| change.after == ProcessState::Killed);
    killed.for_each(|change| local.process(role, change.index).wait_gone());
    Ok(())
}
