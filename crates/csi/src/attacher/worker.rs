//! Reads, plans and acts for one attachment, for as long as that exists or is wanted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{Code, Meant, MigrationState, NewConnection};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde_json::{Value, json};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use super::Attacher;
use super::facts::{Attachment, Connection, Facts, Migration, Pod, Role};
use super::plan::Step;
use crate::grant::Grant;
use crate::kubernetes::{ApiError, Object, PodObject, VirtualMachineInstance, VolumeAttachment};
use crate::{DRIVER, if_found};

const TURN_PAUSE: Duration = Duration::from_millis(10);
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);
/// It is also how often an open migration is looked at, since that may switch or become overdue unasked.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);
/// A pod is told why it waits only after this long, since a disk's last user takes a moment to let go.
const COMPLAINT_DELAY: Duration = Duration::from_secs(3);
/// Kubernetes forgets an event after an hour.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(600);
const SILENT: &str =
    "Baton's controllers can't be asked for this pod's volumes. See `baton status`.";
const STILL_HELD: &str = "This guest's writes are held, since its source wrote during the migration and was not \
                          seen to leave. Restart the VM, which loses no acknowledged write.";

#[derive(Default)]
pub struct Inbox {
    wake: Notify,
    /// What Baton last said, unless that may have changed.
    known: Mutex<Option<Attachment>>,
}

impl Inbox {
    pub fn wake(&self) {
        self.wake.notify_one();
    }

    /// A list may be older than what is known, so a difference only has the worker look again.
    pub fn compare(&self, listed: &Attachment) {
        if self.known.lock().take_if(|it| it.connections != listed.connections).is_some() {
            self.wake();
        }
    }
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Baton(#[from] baton_api::Error),
    #[error(transparent)]
    Kubernetes(#[from] ApiError),
}

/// When a worker goes on, unless it is woken sooner.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    WhenWoken,
    AfterPause,
    AtOnce,
    Never,
}

pub struct Worker {
    attacher: Arc<Attacher>,
    name: String,
    inbox: Arc<Inbox>,
    /// When each pod is next told of each reason.
    complaints: BTreeMap<(String, String), Instant>,
    /// The volumes of which it has begun to end a connection.
    leaving: BTreeSet<String>,
}

impl Worker {
    pub(super) fn new(attacher: Arc<Attacher>, name: String, inbox: Arc<Inbox>) -> Self {
        Self { attacher, name, inbox, complaints: BTreeMap::new(), leaving: BTreeSet::new() }
    }

    pub async fn run(mut self) {
        let mut pause = RETRY_PAUSE_MIN;
        loop {
            let next = match self.turn().await {
                Ok(next) => next,
                Err(error) => {
                    warn!(attachment = self.name, %error, "can't look at an attachment");
                    if let Failure::Baton(_) = error {
                        self.complain_of_silence().await;
                    }
                    Next::AfterPause
                }
            };
            if let Err(error) = self.report_losses().await {
                warn!(attachment = self.name, %error, "can't look whether a detach has lost writes");
            }
            match next {
                Next::Never => return,
                Next::AtOnce => sleep(TURN_PAUSE).await,
                Next::WhenWoken => self.inbox.wake.notified().await,
                Next::AfterPause => _ = timeout(pause, self.inbox.wake.notified()).await,
            }
            pause = if next == Next::AfterPause {
                RETRY_PAUSE_MAX.min(2 * pause)
            } else {
                RETRY_PAUSE_MIN
            };
        }
    }

    async fn turn(&mut self) -> Result<Next, Failure> {
        let attacher = self.attacher.clone();
        let known = self.inbox.known.lock().clone();
        if let Some(known) = known {
            match self.plan_by_cache(&known) {
                None => return Ok(Next::Never),
                Some((.., steps)) if steps.is_empty() => return Ok(Next::WhenWoken),
                Some(_) => *self.inbox.known.lock() = None,
            }
        }
        let _turn = attacher.turns.acquire().await;
        let (attachment, is_migrating) = self.read().await?;
        let Some((nodes, mut facts, mut steps)) = self.plan_by_cache(&attachment) else {
            return Ok(Next::Never);
        };
        if steps.is_empty() {
            self.complaints.clear();
            self.leaving
                .retain(|volume| attachment.connections.iter().all(|it| it.volume != *volume));
            *self.inbox.known.lock() = (!is_migrating).then_some(attachment);
            return Ok(if is_migrating { Next::AfterPause } else { Next::WhenWoken });
        }
        if steps == [Step::Confirm] {
            facts = self.confirm(&nodes, &attachment, facts).await?;
            steps = attacher.planner.plan(&self.name, &attachment, &facts);
        }
        let (mut next, mut complaints) = (Next::AfterPause, Vec::new());
        for step in steps {
            if let Step::Disconnect(it) = &step {
                self.leaving.insert(it.volume.clone());
            }
            let result = self.take(&step, &facts).await;
            match (&step, &result) {
                (Step::Explain { .. } | Step::Grant { .. }, Ok(())) => {}
                (_, Ok(())) => {
                    info!(attachment = self.name, ?step, "done");
                    next = Next::AtOnce;
                }
                // Its cache was behind.
                (_, Err(Failure::Kubernetes(error))) if error.is(StatusCode::CONFLICT) => {
                    debug!(%error)
                }
                (_, Err(error)) => warn!(attachment = self.name, ?step, %error, "not done"),
            }
            complaints.extend(complaints_about(step, result, &attachment, &facts));
        }
        self.complain(complaints, &facts).await;
        Ok(next)
    }

    /// `None` if the attachment neither exists nor is wanted.
    fn plan_by_cache(
        &self,
        attachment: &Attachment,
    ) -> Option<(BTreeSet<String>, Facts, Vec<Step>)> {
        let nodes =
            Some(self.attacher.refile(&self.name, attachment)).filter(|it| !it.is_empty())?;
        let facts = self.attacher.cache.lock().facts(&nodes, attachment);
        let steps = self.attacher.planner.plan(&self.name, attachment, &facts);
        Some((nodes, facts, steps))
    }

    /// Also says whether it has a migration, in any state.
    async fn read(&self) -> Result<(Attachment, bool), Failure> {
        let baton = &self.attacher.baton;
        let Some(shown) = if_found(baton.attachment(&self.name).await)? else {
            return Ok(Default::default());
        };
        let Some(id) = shown.migration.clone() else {
            return Ok((without_migration(shown), false));
        };
        let baton_api::Migration { state, generation, to, .. } = baton.migration(&id).await?;
        // If it has ended since the attachment was read, that is out of date, and counts as still migrating.
        let is_settled = state == MigrationState::Switched && shown.host == to;
        let migration = (!is_settled).then_some(Migration { id, generation, to });
        Ok((Attachment { migration, ..without_migration(shown) }, true))
    }

    /// Reads anew all that the plan could rest on, but for PersistentVolumes, which don't change in use.
    async fn confirm(
        &self,
        nodes: &BTreeSet<String>,
        attachment: &Attachment,
        cached: Facts,
    ) -> Result<Facts, Failure> {
        let Attacher { kubernetes: api, planner, .. } = &*self.attacher;
        let namespace = planner.namespace_of(&self.name);
        let mut facts = Facts {
            disks: cached.disks.clone(),
            now: cached.now,
            are_confirmed: true,
            ..Facts::default()
        };
        for node in nodes {
            let (pods, _) =
                api.list::<PodObject>(namespace, &format!("spec.nodeName={node}")).await?;
            facts.pods.extend(pods.into_iter().map(Arc::new));
        }
        let connected = attachment
            .connections
            .iter()
            .map(|it| VolumeAttachment::name_for(&it.volume, &it.host));
        let (mut requests, mut launchers) = planner.users(&self.name, &cached);
        requests.extend(connected);
        launchers.extend(attachment.connections.iter().filter_map(|it| it.launcher()));
        let requests =
            Vec::from_iter(requests.iter().map(|name| api.get::<VolumeAttachment>(None, name)));
        facts.requests =
            try_join_all(requests).await?.into_iter().flatten().map(Arc::new).collect();
        // A node's connection may have been plugged into any launcher there.
        let is_nodes = attachment.connections.iter().any(|it| it.launcher().is_none());
        let vm_names: BTreeSet<_> = facts
            .live_pods()
            .filter_map(|pod| match &pod.role {
                Role::Launcher { vm, vm_name }
                    if is_nodes
                        || self.name.ends_with(vm)
                        || launchers.contains(pod.uid.as_str()) =>
                {
                    Some(vm_name.clone())
                }
                _ => None,
            })
            .collect();
        let vms = Vec::from_iter(
            vm_names.iter().map(|name| api.get::<VirtualMachineInstance>(namespace, name)),
        );
        facts.vms = try_join_all(vms)
            .await?
            .into_iter()
            .flatten()
            .map(|it| (it.uid.clone(), Arc::new(it)))
            .collect();
        Ok(facts)
    }

    async fn take(&self, step: &Step, facts: &Facts) -> Result<(), Failure> {
        let baton = &self.attacher.baton;
        match step {
            Step::Confirm => unreachable!("the facts have been confirmed"),
            Step::Explain { .. } => {}
            Step::Abort(it) => {
                _ = baton.meaning(Meant::generation(it.generation)).abort_migration(&it.id).await?
            }
            Step::Disconnect(it) => {
                baton.meaning(Meant::id(it.id)).disconnect(&it.volume, &it.name).await?
            }
            Step::Connect { name, volume, host, .. } => {
                _ = self.connect(name, volume, host).await?
            }
            Step::Grant { request, connection: it, pods, launcher } => {
                let device = self.connect(&it.name, &it.volume, &it.host).await?;
                let grant =
                    Grant { device, connection: it.id, launcher: launcher.clone() }.encode();
                let request = facts
                    .requests
                    .iter()
                    .find(|it| it.name == *request)
                    .expect("it was planned by");
                let ended = request.grants.keys().filter(|pod| facts.live_pod(pod).is_none());
                let entries = ended
                    .map(|pod| (pod, Value::Null))
                    .chain(pods.iter().map(|pod| (pod, json!(grant))));
                let patch = json!({
                    "metadata": { "resourceVersion": request.version },
                    "status": { "attached": true, "attachmentMetadata": BTreeMap::from_iter(entries) },
                });
                let path = format!("{}/{}/status", VolumeAttachment::path(None), request.name);
                self.attacher.kubernetes.patch(&path, &patch).await?;
            }
        }
        Ok(())
    }

    /// Returns the link to its device.
    async fn connect(
        &self,
        name: &str,
        volume: &str,
        host: &str,
    ) -> Result<String, baton_api::Error> {
        let (name, attachment, host) = (name.to_owned(), self.name.clone(), host.to_owned());
        let new = NewConnection { name, attachment, host, device: true, hold_writes: None };
        Ok(self.attacher.baton.connect(volume, &new).await?.device.expect("a device was asked for"))
    }

    async fn complain_of_silence(&mut self) {
        let nodes = self.attacher.workers.lock().nodes.get(&self.name).cloned().unwrap_or_default();
        let facts = self.attacher.cache.lock().facts(&nodes, &Attachment::default());
        let pods = self.attacher.planner.waiting_pods(&self.name, &facts);
        self.complain(pods.into_iter().map(|pod| (pod, SILENT.to_owned())).collect(), &facts).await;
    }

    /// Each is a pod's UID, and a reason.
    async fn complain(&mut self, complaints: Vec<(String, String)>, facts: &Facts) {
        self.complaints.retain(|it, _| complaints.contains(it));
        for complaint in complaints {
            let (now, pod) = (Instant::now(), facts.live_pod(&complaint.0));
            let due = self.complaints.entry(complaint.clone()).or_insert(now + COMPLAINT_DELAY);
            let Some(Pod { uid, namespace, name, .. }) = pod.filter(|_| *due <= now) else {
                continue;
            };
            *due = now + COMPLAINT_INTERVAL;
            let pod = json!({ "apiVersion": "v1", "kind": "Pod", "namespace": namespace, "name": name, "uid": uid });
            self.record_event(namespace, pod, "BatonVolumeWaits", &complaint.1).await;
        }
    }

    /// Tells of each volume that has left with writes unsaved. Its pod has gone, so the event is the volume's.
    async fn report_losses(&mut self) -> Result<(), Failure> {
        let baton = &self.attacher.baton;
        for volume in self.leaving.clone() {
            let shown = if_found(baton.volume(&volume).await)?;
            if shown.is_some_and(|it| it.attachment.is_some_and(|it| it.contains(&self.name))) {
                continue;
            }
            let history = if_found(baton.history(&volume).await)?;
            if let Some(detach) = history.as_ref().and_then(|it| it.unsaved_detach()) {
                let message = format!("{volume} was {}", detach.reason);
                warn!("{message}");
                let object =
                    json!({ "apiVersion": "v1", "kind": "PersistentVolume", "name": volume });
                self.record_event("default", object, "BatonWritesMayBeLost", &message).await;
            }
            self.leaving.remove(&volume);
        }
        Ok(())
    }

    async fn record_event(&self, namespace: &str, object: Value, reason: &str, message: &str) {
        let time = format!("{:.0}", jiff::Timestamp::now());
        let event = json!({
            "metadata": { "generateName": "baton-" },
            "involvedObject": object,
            "type": "Warning",
            "reason": reason,
            "message": message,
            "source": { "component": DRIVER },
            "firstTimestamp": time,
            "lastTimestamp": time,
            "count": 1,
        });
        let path = format!("api/v1/namespaces/{namespace}/events");
        if let Err(error) = self.attacher.kubernetes.create(&path, &event).await {
            warn!(%error, "can't record an event");
        }
    }
}

/// The pods that a step has left waiting, each with the reason.
fn complaints_about(
    step: Step,
    result: Result<(), Failure>,
    attachment: &Attachment,
    facts: &Facts,
) -> Vec<(String, String)> {
    let (pods, reason) = match (step, result) {
        (Step::Explain { pods, reason }, _) => (pods, reason.to_owned()),
        (Step::Connect { pods, volume, .. }, Err(Failure::Baton(error)))
            if error.code() == Some(Code::Attached) =>
        {
            (
                pods,
                format!(
                    "Volume {volume} is in use by another node or VM, and has one writer at a time."
                ),
            )
        }
        (Step::Connect { pods, .. } | Step::Grant { pods, .. }, Err(Failure::Baton(error))) => {
            (pods, format!("Baton says: {error}"))
        }
        (Step::Disconnect(_), Err(Failure::Baton(error)))
            if error.code() == Some(Code::Migrating) =>
        {
            let launchers =
                attachment.connections.iter().filter_map(|it| facts.live_pod(it.launcher()?));
            (launchers.map(|it| it.uid.clone()).collect(), STILL_HELD.to_owned())
        }
        _ => return Vec::new(),
    };
    pods.into_iter().map(|pod| (pod, reason.clone())).collect()
}

pub fn without_migration(shown: baton_api::Attachment) -> Attachment {
    let connection = |baton_api::Connection { name, volume, host, is_closed, id }| Connection {
        name,
        id: id.0.unwrap_or(0),
        volume,
        host,
        is_closed,
    };
    Attachment {
        host: shown.host,
        connections: shown.connections.into_iter().map(connection).collect(),
        migration: None,
    }
}
