//! Choosing one attacher among the controllers. It only saves work, since two at once are safe.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::warn;

use super::{Api, ApiError};

const NAME: &str = "baton-attacher";
/// Another controller takes over once it has seen no renewal for this long, by its own clock.
const DURATION: Duration = Duration::from_secs(15);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The holder gives up after this long without a renewal.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(10);

pub struct Lease<'a> {
    api: &'a Api,
    identity: &'a str,
    /// The lease's last version, and when that was first seen.
    seen: (Value, Instant),
}

impl<'a> Lease<'a> {
    pub fn new(api: &'a Api, identity: &'a str) -> Self {
        Self { api, identity, seen: (Value::Null, Instant::now()) }
    }

    pub async fn acquire(&mut self) {
        while !self.try_to_take().await {
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Returns when it has been lost.
    pub async fn keep(&mut self) {
        loop {
            let deadline = Instant::now() + RENEWAL_PATIENCE;
            sleep(RENEWAL_INTERVAL).await;
            if timeout_at(deadline, self.acquire()).await.is_err() {
                return;
            }
        }
    }

    async fn try_to_take(&mut self) -> bool {
        let taken = self.take_if_free().await;
        taken.inspect_err(|error| warn!(%error, "can't take the attacher's lease")).unwrap_or(false)
    }

    async fn take_if_free(&mut self) -> Result<bool, ApiError> {
        let leases =
            format!("apis/coordination.k8s.io/v1/namespaces/{}/leases", self.api.namespace);
        let spec = json!({
            "holderIdentity": self.identity,
            "leaseDurationSeconds": DURATION.as_secs(),
            "renewTime": format!("{:.6}", jiff::Timestamp::now()),
        });
        let Some(lease) = self.api.find::<Value>(&format!("{leases}/{NAME}")).await? else {
            let lease = json!({ "metadata": { "name": NAME }, "spec": spec });
            return self.api.create(&leases, &lease).await.map(|()| true);
        };
        let version = &lease["metadata"]["resourceVersion"];
        if *version != self.seen.0 {
            self.seen = (version.clone(), Instant::now());
        }
        if lease["spec"]["holderIdentity"] != self.identity && self.seen.1.elapsed() < DURATION {
            return Ok(false);
        }
        let patch = json!({ "metadata": { "resourceVersion": version }, "spec": spec });
        self.api.patch(&format!("{leases}/{NAME}"), &patch).await.map(|()| true)
    }
}
