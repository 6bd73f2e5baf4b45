//! How a controller takes a cluster from a version that is no longer served to the oldest that is.
//!
//! ```text
//!           every node and controller waits on this build,        the nodes have the roster
//!           and their marks bear the catalog out                  and the schedules
//!  waiting ───────────────────────────────────────▶ finishing ─────────────────────────▶ serving
//!           or a peer, a node or the catalog has the version
//! ```
//!
//! While it waits it changes no row, answers almost no call and is nobody's gateway. So the old build
//! can take its place. It goes no further than [`Version::OLDEST_SERVED`], to which the last release can
//! still be rolled back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{CatalogState, Problem};
use baton_proto::deposit::Deposit;
use baton_proto::limits::GATEWAY_SILENCE;
use baton_proto::{Build, Identity, Role, Version};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::backups::deposits::Deposits;
use crate::catalog::Catalog;
use crate::catalog::rows::{Deposited, Format, Node};
use crate::failure::{CONTENDED, Failure, Result};
use crate::members::{Fleet, Members, Registrar, Versions, name_some};
use crate::part::part;
use crate::problems::critical;
use crate::recovery::Continuity;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// A round that takes longer counts for this much, so that a pause of our own uses up no host's time.
const ROUND_MAX: Duration = Duration::from_millis(1500);
/// A host that runs has dialled within this time, or within the next for each controller.
const REDIAL_TIME_MIN: Duration = Duration::from_secs(10);
const REDIAL_TIME_EACH: Duration = GATEWAY_SILENCE.saturating_mul(2);
/// Nodes with full disks may never finish, and it takes calls to mend that.
const FINISHING_TIME_MAX: Duration = Duration::from_secs(15);
/// How long a call waits for a stage to end.
const CALL_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, Default, PartialEq)]
enum Stage {
    Waiting(Holdup),
    Finishing,
    #[default]
    Serving,
}

/// What a controller waits for.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Holdup {
    #[error("it has yet to hear from the nodes")]
    Unanswered,
    #[error("{0}")]
    Failed(String),
    #[error(
        "the catalog is empty, and no node has said that it is at version {served} or later. If the \
         cluster is older, put the old release back on every member, and run `baton catalog rebuild`. \
         If it is new, set `founded_at_version = {newest}` in the controller's config",
        served = Version::OLDEST_SERVED,
        newest = Version::NEWEST
    )]
    EmptyCatalog,
    #[error(
        "the catalog is old ({0}). Put the old release back on every member, and run `baton catalog \
         rebuild`"
    )]
    OldCatalog(String),
    #[error("an older build runs on {0}. Upgrade each, or stop it")]
    OlderBuilds(String),
    #[error(
        "nothing is heard from {0}. Start each on this build. If one is dead, run `baton upgrade \
         finalise --without NAME`, which must name all that are"
    )]
    Absent(String),
    #[error("an older build may still dial from {0}, which takes a few seconds to rule out")]
    AbsentHosts(String),
}

impl Holdup {
    pub fn ends_by_itself(&self) -> bool {
        matches!(self, Self::Unanswered | Self::Failed(_) | Self::AbsentHosts(_))
    }
}

part! {
    pub struct Waiting {
        catalog: Catalog,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        versions: Arc<Versions>,
        continuity: Arc<Continuity>,
        deposits: Arc<Deposits>,
    }
    owns {
        stage: watch::Sender<Stage>,
        without: Mutex<Option<(Vec<String>, Instant)>>,
    }
}

impl Waiting {
    /// Finds the stage, before the first call.
    pub async fn begin(&self) -> Result<()> {
        let seal = Deposit::SEAL.to_string();
        let stage = if !self.versions.in_force().is_served() {
            Stage::Waiting(Holdup::Unanswered)
        } else if self.fleet.roster().nodes.is_empty()
            || self.catalog.unguarded().get::<Deposited>(&seal).await?.is_some()
        {
            Stage::Serving
        } else {
            Stage::Finishing
        };
        self.stage.send_replace(stage);
        Ok(())
    }

    /// Returns once the cluster is at a version that is served.
    pub async fn wait(&self) {
        // For so long only hosts have been missing.
        let mut hosts_time = Duration::ZERO;
        while self.holdup().is_some() {
            let began = Instant::now();
            let holdup = match self.try_to_rise(hosts_time).await {
                _ if self.versions.in_force().is_served() => {
                    self.stage.send_replace(Stage::Finishing);
                    return;
                }
                Ok(None) | Err(CONTENDED) => None,
                Ok(holdup) => holdup,
                Err(failure) => Some(Holdup::Failed(failure.to_string())),
            };
            if let Some(holdup) = holdup.clone().filter(|it| self.holdup().as_ref() != Some(it)) {
                tracing::warn!("{}", Failure::Waiting(holdup.clone()));
                self.stage.send_replace(Stage::Waiting(holdup));
            }
            sleep(ROUND_INTERVAL).await;
            hosts_time = match holdup {
                Some(Holdup::AbsentHosts(_)) => hosts_time + began.elapsed().min(ROUND_MAX),
                _ => Duration::ZERO,
            };
        }
    }

    /// Commits the version, unless something holds that up.
    async fn try_to_rise(&self, hosts_time: Duration) -> Result<Option<Holdup>> {
        // What fails here fails again below, or ends the process.
        drop(self.versions.follow_catalog().await);
        let mut transaction = self.catalog.unguarded().transaction();
        match transaction.get("").await? {
            None => return Ok(Some(Holdup::EmptyCatalog)),
            Some(Format(version)) if version.is_served() => return Ok(None),
            Some(_) => {}
        }
        let without = self.without.lock().clone().filter(|(_, until)| Instant::now() < *until);
        let without = without.map(|(names, _)| names).unwrap_or_default();
        let members = self.versions.call_roll(&mut transaction, &without).await?;
        let holdup = match self.continuity.examine().await? {
            Ok(answers) => judge(&members, self.is_enough(answers, &members), hosts_time),
            Err(why) => Some(Holdup::OldCatalog(why)),
        };
        if holdup.is_none() {
            transaction.put(&Format(Version::OLDEST_SERVED));
            transaction.commit().await?;
        }
        Ok(holdup)
    }

    /// Whether so many nodes are all of the catalog's that are waited for. One at least must answer.
    fn is_enough(&self, answers: usize, members: &Members) -> bool {
        let roster = self.fleet.roster();
        let is_awaited = |it: &&Node| members.contains_key(&Identity::new(Role::Node, &it.name));
        let awaited = roster.nodes_in_use().filter(is_awaited).count();
        answers >= awaited.max(1) || roster.nodes_in_use().next().is_none()
    }

    /// Holds calls until the nodes have what the older versions kept in the catalog alone.
    pub async fn finish(&self) {
        if *self.stage.borrow() == Stage::Finishing {
            self.catalog.opened().await;
            let finish = async {
                while self.registrar.confirm().await.and(self.deposits.take_over().await).is_err() {
                    sleep(ROUND_INTERVAL).await;
                }
            };
            if timeout(FINISHING_TIME_MAX, finish).await.is_err() {
                tracing::warn!("the nodes have yet to save the members, schedules or standbys");
            }
            self.stage.send_replace(Stage::Serving);
        }
    }

    /// For `upgrade finalise`. This controller waits for none of these members that is away, until the call
    /// is refused, or is no longer repeated. Were the wait to end after that, a later call would find none
    /// to end, and go on to the newest version.
    pub async fn end_without(&self, names: &[String]) -> Result<()> {
        if self.holdup().is_some() {
            self.versions.check_names(names)?;
            *self.without.lock() = Some((names.to_vec(), Instant::now() + 2 * CALL_WAIT));
        }
        self.await_stage(|it| !matches!(it, Stage::Waiting(_))).await;
        let Some(holdup) = self.holdup() else { return Ok(()) };
        self.without.lock().take_if(|_| !holdup.ends_by_itself());
        Err(Failure::Unfinalisable(holdup))
    }

    /// Whether an ordinary call may begin. One that `mends_catalog` need not wait for the finishing.
    pub async fn admit(&self, mends_catalog: bool) -> Result<()> {
        // The finishing can't begin until an old catalog is rebuilt, which may take other calls.
        let may_pass = mends_catalog || self.continuity.state() == CatalogState::Old;
        if let Some(holdup) = self.holdup() {
            return Err(Failure::Waiting(holdup));
        } else if !may_pass && !self.await_stage(|it| *it == Stage::Serving).await {
            self.continuity.check()?;
            return Err(Failure::Unconfirmed);
        }
        Ok(())
    }

    pub fn holdup(&self) -> Option<Holdup> {
        match &*self.stage.borrow() {
            Stage::Waiting(holdup) => Some(holdup.clone()),
            _ => None,
        }
    }

    pub fn problem(&self) -> Option<Problem> {
        Some(critical(
            Failure::Waiting(self.holdup()?).to_string(),
            "Members on this build serve no I/O until then. They have changed nothing, so you can also \
             put the old release back. See UPGRADING.md.",
        ))
    }

    /// Returns whether it has come.
    async fn await_stage(&self, is_it: impl FnMut(&Stage) -> bool) -> bool {
        timeout(CALL_WAIT, self.stage.subscribe().wait_for(is_it)).await.is_ok()
    }
}

/// `is_borne_out` says that the nodes have shown marks which the catalog bears.
fn judge(members: &Members, is_borne_out: bool, hosts_time: Duration) -> Option<Holdup> {
    let of = |pick: fn(Role) -> bool| {
        Members::from_iter(members.clone().into_iter().filter(|(member, _)| pick(member.role)))
    };
    let controllers = members.keys().filter(|it| it.role == Role::Control).count();
    let redial_time = REDIAL_TIME_MIN.max(REDIAL_TIME_EACH * controllers as u32);
    if let Some(who) = name_some(members, |it| it.is_some_and(Build::serves_old_versions)) {
        Some(Holdup::OlderBuilds(who))
    } else if let Some(who) = name_some(&of(|it| it != Role::Host), |it| it.is_none()) {
        Some(Holdup::Absent(who))
    } else if !is_borne_out {
        Some(Holdup::Unanswered)
    } else {
        let absent = name_some(&of(|it| it == Role::Host), |it| it.is_none());
        absent.filter(|_| hosts_time < redial_time).map(Holdup::AbsentHosts)
    }
}
