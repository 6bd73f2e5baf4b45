//! Which controller is the leader, and what it does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::Leader;
use crate::failure::{CONTENDED, Failure, Result};
use crate::members::Fleet;
use crate::metrics::Metrics;
use crate::part::part;
use crate::room::Room;
use crate::upkeep::audit::Auditor;
use crate::upkeep::drain::Drains;
use crate::upkeep::lost_disks::LostDisks;
use crate::upkeep::moves::Mover;
use crate::upkeep::past_migrations::PastMigrations;
use crate::upkeep::removals::Removals;
use crate::upkeep::unconfirmed::Confirmations;
use crate::upkeep::v18::Absentees;
use crate::upkeep::votes::Votes;
use crate::upkeep::write_offs::Approvals;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A leader whose heartbeat stands still for this long, on another's clock, is replaced by it.
const TERM: Duration = Duration::from_secs(8);

part! {
    pub struct Leadership {
        name: String,
        catalog: Catalog,
        fleet: Arc<Fleet>,
        metrics: Arc<Metrics>,
        room: Arc<Room>,
        mover: Arc<Mover>,
        auditor: Arc<Auditor>,
        past_migrations: Arc<PastMigrations>,
        drains: Arc<Drains>,
        lost_disks: Arc<LostDisks>,
        removals: Arc<Removals>,
        approvals: Arc<Approvals>,
        votes: Arc<Votes>,
        confirmations: Arc<Confirmations>,
        absentees: Arc<Absentees>,
    }
}

impl Leadership {
    /// Does the leader's work for ever. A lone controller calls this with no election.
    pub async fn lead(self: Arc<Self>) {
        let _leading = self.metrics.lead();
        // Each has a task of its own, so that one which reads a whole table holds up no other.
        let mut duties = JoinSet::new();
        macro_rules! spawn {
            (|$this:ident| $($duty:expr,)*) => {$({
                let $this = self.clone();
                duties.spawn(async move { $duty.await });
            })*};
        }
        spawn! { |this|
            this.mover.clone().run(),
            this.auditor.run(),
            this.past_migrations.run(),
            this.confirmations.run(),
            this.lost_disks.run(),
            this.absentees.run(),
            this.removals.run(),
            this.room.watch(&this.metrics),
            this.room.watch_capacity(&this.metrics),
            this.drains.run(),
            this.approvals.run(),
            this.votes.run(),
        }
        duties.join_all().await;
    }

    /// Leads whenever no other controller does.
    pub async fn stand_for_election(self: Arc<Self>) {
        let mut seen = Seen { row: None, since: Instant::now() };
        loop {
            if self.is_in_office(&mut seen).await {
                tracing::info!("this controller is the leader");
                let leading = self.clone().lead();
                let in_office = async {
                    while self.is_in_office(&mut seen).await {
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

    async fn is_in_office(&self, seen: &mut Seen) -> bool {
        let fleet = &self.fleet;
        // It could repair nothing, and the peer that it is cut off from may do better.
        if !fleet.cut_off().is_empty() && fleet.sightings().is_empty() {
            return false;
        }
        let claimed = self.claim(seen).await;
        // If no leader can write, every controller comes to try, and so finds that out.
        let is_refusal = |failure: &Failure| *failure != CONTENDED;
        let is_open = self.catalog.is_open();
        fleet.note_catalog_writes(claimed.clone().err().filter(|it| is_open && is_refusal(it)));
        claimed == Ok(true)
    }

    /// Takes or keeps the office if it can, and says whether it did.
    async fn claim(&self, seen: &mut Seen) -> Result<bool> {
        let Self { catalog, name, .. } = self;
        let mut transaction = catalog.transaction();
        let holder = transaction.get::<Leader>("").await?;
        if holder != seen.row {
            (seen.row, seen.since) = (holder.clone(), Instant::now());
        }
        let is_anothers = holder.as_ref().is_some_and(|holder| holder.controller != *name);
        if is_anothers && seen.since.elapsed() < TERM {
            return Ok(false);
        }
        let heartbeat = holder.map_or(0, |holder| holder.heartbeat + 1);
        transaction.put(&Leader { controller: name.clone(), heartbeat });
        transaction.commit().await?;
        Ok(true)
    }
}

/// The leader's row as it was last found, and since when it has been so.
struct Seen {
    row: Option<Leader>,
    since: Instant,
}
