//! Which hosts have block devices, and when each was last heard.
//!
//! Their kernels keep writes that programs have been told are done, and keep them while the agent is away.
//! An agent that is away can't be asked whether it has devices, so each controller asks beforehand. The catalog
//! keeps the answer for one that starts meanwhile.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use baton_proto::admin::{Command, CommandError};
use baton_proto::{HostId, Party, Version};
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::catalog::Catalog;
use crate::failure::Result;
use crate::members::{Links, STALL, Versions};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// An agent's settings can change in a handover, which may be too short to be seen here.
const ANSWER_LIFE: Duration = Duration::from_secs(60);
/// An agent that has been away for longer is not expected back, so that a dead host's disks leave at once.
const AWAY_MAX: Duration = Duration::from_secs(60);

/// A row of the catalog.
#[derive(Serialize, Deserialize)]
pub struct DeviceHost {
    pub host: HostId,
}

pub struct DeviceHosts {
    heard_at: Mutex<HashMap<HostId, Instant>>,
    /// Those that have told this controller that they have none.
    without: Mutex<HashSet<HostId>>,
    started_at: Instant,
}

impl Default for DeviceHosts {
    fn default() -> Self {
        Self { heard_at: Mutex::default(), without: Mutex::default(), started_at: Instant::now() }
    }
}

impl DeviceHosts {
    pub async fn watch(&self, links: &Links, catalog: &Catalog, versions: &Versions) {
        let mut answered_at = HashMap::<HostId, Instant>::new();
        loop {
            answered_at
                .retain(|&host, at| links.is_up(Party::Host(host)) && at.elapsed() < ANSWER_LIFE);
            let is_heard = |host| links.is_responsive(Party::Host(host)) && !links.is_frozen(host);
            let heard = links.members().into_iter().filter_map(|member| match member {
                Party::Host(host) if is_heard(host) => Some(host),
                _ => None,
            });
            let heard = heard.inspect(|host| self.note_heard(*host));
            let unknown = heard.filter(|host| !answered_at.contains_key(host));
            let learn = |host| async move {
                self.ask(links, host).await?;
                if versions.in_force() >= Version::UNSAVED_DETACHES {
                    timeout(WATCH_INTERVAL, self.record(host, catalog)).await.ok()?.ok()?;
                }
                Some(host)
            };
            let questions = Vec::from_iter(unknown.map(learn));
            let (answered, ()) = tokio::join!(join_all(questions), sleep(WATCH_INTERVAL));
            answered_at.extend(answered.into_iter().flatten().map(|host| (host, Instant::now())));
        }
    }

    /// `None` unless it has answered.
    async fn ask(&self, links: &Links, host: HostId) -> Option<()> {
        let answer = links.command(Party::Host(host), Command::StrayDevices { over: Vec::new() });
        match timeout(WATCH_INTERVAL, answer).await.ok()?? {
            Err(CommandError::Unsupported) => {
                self.without.lock().insert(host);
                self.heard_at.lock().remove(&host);
            }
            _ => self.add(host),
        }
        Some(())
    }

    async fn record(&self, host: HostId, catalog: &Catalog) -> Result<()> {
        let (mut transaction, row) = (catalog.transaction(), DeviceHost { host });
        match (transaction.get::<DeviceHost>(&host.to_string()).await?, self.contains(host)) {
            (None, true) => transaction.put(&row),
            (Some(_), false) => transaction.delete(&row),
            _ => return Ok(()),
        }
        Ok(transaction.commit().await?)
    }

    /// Asks the catalog about a host that has never answered this controller. It counts as away since that started.
    pub async fn recall(&self, host: HostId, catalog: &Catalog) -> Result<()> {
        let is_known = || self.contains(host) || self.without.lock().contains(&host);
        if !is_known()
            && catalog.get::<DeviceHost>(&host.to_string()).await?.is_some()
            && !is_known()
        {
            self.heard_at.lock().insert(host, self.started_at);
        }
        Ok(())
    }

    /// It has just answered.
    pub fn add(&self, host: HostId) {
        self.heard_at.lock().insert(host, Instant::now());
    }

    pub fn note_heard(&self, host: HostId) {
        self.heard_at.lock().entry(host).and_modify(|at| *at = Instant::now());
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.heard_at.lock().contains_key(&host)
    }

    /// Whether a detach that has waited so long is to go on waiting for an agent that is away.
    pub fn may_return(&self, host: HostId, waited: Duration) -> bool {
        let away = self.heard_at.lock().get(&host).map(Instant::elapsed);
        away.is_some_and(|away| away < AWAY_MAX && away.min(waited) < STALL)
    }
}
