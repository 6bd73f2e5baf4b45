//! The attacher: it keeps Baton's connections in line with Kubernetes's pods and VolumeAttachments.
//!
//! [`plan`] decides, and its model checks it. Each attachment has a [`Worker`], which this file wakes
//! whenever something changes on one of its nodes. A list of Baton's attachments finds those whose pods went
//! while no attacher ran, or that a late call has made. So no finalizer is needed.

mod cache;
pub mod facts;
#[cfg(test)]
mod model;
mod plan;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use baton_api::{Client, Paging};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::{info, warn};

use self::cache::Cache;
use self::facts::Attachment;
use self::plan::Planner;
use self::worker::{Inbox, Worker};
use crate::kubernetes::{
    Api, Lease, PersistentVolume, PodObject, VirtualMachineInstance, VolumeAttachment,
};

/// Changes that come within this time are taken together.
const BATCH_TIME: Duration = Duration::from_millis(50);
const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How many workers may be calling Baton or Kubernetes.
const CALLERS_MAX: usize = 64;

struct Attacher {
    kubernetes: Arc<Api>,
    baton: Client,
    planner: Planner,
    cache: Mutex<Cache>,
    has_changed: Notify,
    /// It is locked before the cache.
    workers: Mutex<Workers>,
    turns: Semaphore,
}

#[derive(Default)]
struct Workers {
    by_name: BTreeMap<String, Arc<Inbox>>,
    /// Each node, with each attachment that is wanted or connected there; and the same the other way round.
    by_node: BTreeMap<String, BTreeSet<String>>,
    nodes: BTreeMap<String, BTreeSet<String>>,
}

/// Runs whenever it holds the lease.
pub async fn run(kubernetes: Api, baton: &Client, identity: &str) -> Infallible {
    let cluster = loop {
        match kubernetes.cluster_id().await {
            Ok(id) => break id,
            Err(error) => warn!(%error, "can't tell which Kubernetes cluster this is"),
        }
        sleep(RETRY_PAUSE).await;
    };
    let kubernetes = Arc::new(kubernetes);
    let mut lease = Lease::new(&kubernetes, identity);
    loop {
        lease.acquire().await;
        info!(cluster, "attaching");
        let attacher = Arc::new(Attacher {
            kubernetes: kubernetes.clone(),
            // A worker plans anew before it repeats a call.
            baton: baton.clone().retrying_for(Duration::ZERO),
            planner: Planner::new(&cluster),
            cache: Mutex::default(),
            has_changed: Notify::new(),
            workers: Mutex::default(),
            turns: Semaphore::new(CALLERS_MAX),
        });
        tokio::select! {
            () = lease.keep() => warn!("no longer attaching, since the lease can't be renewed"),
            never = attacher.lead() => match never {},
        }
    }
}

impl Attacher {
    /// Its workers end when it is dropped.
    async fn lead(self: Arc<Self>) -> Infallible {
        let (api, tasks) = (&self.kubernetes, Mutex::new(JoinSet::new()));
        let dispatch = async {
            while !self.cache.lock().is_filled() {
                self.has_changed.notified().await;
            }
            tokio::select! { never = self.dispatch(&tasks) => never, never = self.survey(&tasks) => never }
        };
        tokio::select! {
            never = api.follow::<PodObject>(|it| self.note(Cache::change_pods, it)) => never,
            never = api.follow::<VolumeAttachment>(|it| self.note(Cache::change_requests, it)) => never,
            never = api.follow::<PersistentVolume>(|it| self.note(Cache::change_disks, it)) => never,
            never = api.follow::<VirtualMachineInstance>(|it| self.note(Cache::change_vms, it)) => never,
            never = dispatch => never,
        }
    }

    fn note<T>(&self, apply: fn(&mut Cache, T), change: T) {
        apply(&mut self.cache.lock(), change);
        self.has_changed.notify_one();
    }

    async fn dispatch(self: &Arc<Self>, tasks: &Mutex<JoinSet<()>>) -> Infallible {
        loop {
            let nodes = self.cache.lock().take_changed_nodes();
            for node in nodes {
                let mut workers = self.workers.lock();
                for name in self.wanted_on(&node) {
                    self.worker(&mut workers, &name, tasks);
                    workers.add_node(&name, &node);
                }
                let names = workers.by_node.get(&node).into_iter().flatten();
                names.for_each(|name| workers.by_name[name].wake());
            }
            while let Some(ended) = tasks.lock().try_join_next() {
                ended.expect("a worker does not panic");
            }
            sleep(BATCH_TIME).await;
            self.has_changed.notified().await;
        }
    }

    async fn survey(self: &Arc<Self>, tasks: &Mutex<JoinSet<()>>) -> Infallible {
        loop {
            let mut listed = match self.list_attachments().await {
                Ok(listed) => listed,
                Err(error) => {
                    warn!(%error, "can't list Baton's attachments");
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
            };
            {
                let mut workers = self.workers.lock();
                listed.keys().for_each(|name| self.worker(&mut workers, name, tasks));
                for (name, inbox) in &workers.by_name {
                    inbox.compare(&listed.remove(name).unwrap_or_default());
                }
            }
            sleep(SURVEY_INTERVAL).await;
        }
    }

    async fn list_attachments(&self) -> Result<BTreeMap<String, Attachment>, baton_api::Error> {
        let (prefix, mut all) = (self.planner.prefix(), BTreeMap::new());
        let mut after = Some(prefix.to_owned());
        while after.as_ref().is_some_and(|it| it.starts_with(prefix)) {
            let page = self
                .baton
                .page::<baton_api::Attachment>(&Paging { after, limit: Some(500) })
                .await?;
            let ours =
                page.items.into_iter().filter(|it| self.planner.namespace_of(&it.name).is_some());
            all.extend(ours.map(|it| (it.name.clone(), worker::without_migration(it))));
            after = page.next;
        }
        Ok(all)
    }

    /// Starts one, unless it runs.
    fn worker(self: &Arc<Self>, workers: &mut Workers, name: &str, tasks: &Mutex<JoinSet<()>>) {
        if !workers.by_name.contains_key(name) {
            let inbox = Arc::new(Inbox::default());
            workers.by_name.insert(name.to_owned(), inbox.clone());
            tasks.lock().spawn(Worker::new(self.clone(), name.to_owned(), inbox).run());
        }
    }

    fn wanted_on(&self, node: &String) -> BTreeSet<String> {
        let facts = self.cache.lock().facts([node], &Attachment::default());
        self.planner.wanted(&facts)
    }

    /// Returns the nodes where the attachment is connected or wanted. With none, its worker must end.
    fn refile(&self, name: &str, attachment: &Attachment) -> BTreeSet<String> {
        let mut workers = self.workers.lock();
        let mut nodes =
            BTreeSet::from_iter(attachment.connections.iter().map(|it| it.host.clone()));
        for node in workers.take_nodes(name) {
            if !nodes.contains(&node) && self.wanted_on(&node).contains(name) {
                nodes.insert(node);
            }
        }
        nodes.iter().for_each(|node| workers.add_node(name, node));
        if nodes.is_empty() {
            workers.by_name.remove(name);
        }
        nodes
    }
}

impl Workers {
    fn add_node(&mut self, name: &str, node: &str) {
        self.by_node.entry(node.to_owned()).or_default().insert(name.to_owned());
        self.nodes.entry(name.to_owned()).or_default().insert(node.to_owned());
    }

    fn take_nodes(&mut self, name: &str) -> BTreeSet<String> {
        let nodes = self.nodes.remove(name).unwrap_or_default();
        for node in &nodes {
            self.by_node.get_mut(node).expect("both indexes have it").remove(name);
        }
        nodes
    }
}
