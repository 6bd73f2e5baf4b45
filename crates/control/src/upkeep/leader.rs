//! Which controller is the leader, and what it does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::audit::Auditor;
use super::moves::Mover;
use super::{drain, lost_disks, removals, write_offs};
use crate::catalog::rows::Leader;
use crate::controller::Controller;
use crate::failure::{CONTENDED, Failure, Result};
use crate::recovery::{confirm_volumes, v18};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A leader whose heartbeat stands still for this long, on another's clock, is replaced by it.
const TERM: Duration = Duration::from_secs(8);

/// Does the leader's work for ever. A lone controller calls this with no election.
pub async fn lead(controller: Arc<Controller>) {
    let _leading = controller.metrics.lead();
    tokio::join!(
        Mover::new(controller.clone()).run(),
        Auditor::new(&controller).run(),
        confirm_volumes(&controller),
        lost_disks::run(&controller),
        v18::take_in_absentees(&controller),
        removals::run(&controller),
        crate::room::watch(&controller),
        drain::run(&controller),
        write_offs::run(&controller),
    );
}

pub struct Election {
    controller: Arc<Controller>,
    /// The row as it was last found, and since when it has been so.
    seen: Option<Leader>,
    seen_since: Instant,
}

impl Election {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self { controller, seen: None, seen_since: Instant::now() }
    }

    /// Leads whenever no other controller does.
    pub async fn run(mut self) {
        loop {
            if self.is_in_office().await {
                tracing::info!("this controller is the leader");
                let leading = lead(self.controller.clone());
                let in_office = async {
                    while self.is_in_office().await {
                        sleep(HEARTBEAT_INTERVAL).await;
                    }
                };
                tokio::select! {
                    () = leading => {}
                    () = in_office => {}
                }
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    async fn is_in_office(&mut self) -> bool {
        let fleet = self.controller.fleet.clone();
        // It could repair nothing, and the peer that it is cut off from may do better.
        if !fleet.cut_off().is_empty() && fleet.sightings().is_empty() {
            return false;
        }
        let claimed = self.claim().await;
        // If no leader can write, every controller comes to try, and so finds that out.
        let is_refusal = |failure: &Failure| *failure != CONTENDED;
        let is_open = self.controller.catalog.is_open();
        fleet.note_catalog_writes(claimed.clone().err().filter(|it| is_open && is_refusal(it)));
        claimed == Ok(true)
    }

    /// Takes or keeps the office if it can, and says whether it did.
    async fn claim(&mut self) -> Result<bool> {
        let Controller { catalog, name, .. } = &*self.controller;
        let mut transaction = catalog.transaction();
        let holder = transaction.get::<Leader>("").await?;
        if holder != self.seen {
            (self.seen, self.seen_since) = (holder.clone(), Instant::now());
        }
        let is_anothers = holder.as_ref().is_some_and(|holder| holder.controller != *name);
        if is_anothers && self.seen_since.elapsed() < TERM {
            return Ok(false);
        }
        let heartbeat = holder.map_or(0, |holder| holder.heartbeat + 1);
        transaction.put(&Leader { controller: name.clone(), heartbeat });
        transaction.commit().await?;
        Ok(true)
    }
}
