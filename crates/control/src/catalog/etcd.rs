//! The catalog on etcd, through its JSON gateway, for a cluster with several controllers.
//!
//! Concurrent gets share one etcd transaction, and so do concurrent swaps, each nested in it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::future::join_all;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value as Json, json};
use tokio::sync::mpsc;

use super::backend::{Backend, CatalogError, Queued, Swap, Value, answer_all, enqueue};
use super::rows::WRITES_MAX;

/// etcd's default limit on a transaction. A nested one gets what its parent leaves over.
const OPERATIONS_MAX: usize = 128;
const SWAPS_MAX: usize = OPERATIONS_MAX - WRITES_MAX;
const QUEUE_MAX: usize = 1024;
/// After this, the next member is tried. An election in etcd takes about as long.
const MEMBER_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct Etcd {
    gateway: Arc<Gateway>,
    gets: mpsc::Sender<Queued<String, Option<Value>>>,
    swaps: mpsc::Sender<Queued<Swap, bool>>,
}

impl Etcd {
    pub fn new(urls: &[String], namespace: &str, tls: rustls::ClientConfig) -> Self {
        let http = reqwest::Client::builder().tls_backend_preconfigured(tls).no_proxy().build();
        let gateway = Arc::new(Gateway {
            http: http.expect("these settings are valid"),
            urls: urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect(),
            current: AtomicUsize::new(0),
            prefix: format!("baton/{namespace}/"),
        });
        let (gets, get_queue) = mpsc::channel(QUEUE_MAX);
        let (swaps, swap_queue) = mpsc::channel(QUEUE_MAX);
        tokio::spawn(gateway.clone().get_in_batches(get_queue));
        tokio::spawn(gateway.clone().swap_in_batches(swap_queue));
        Self { gateway, gets, swaps }
    }
}

#[async_trait::async_trait]
impl Backend for Etcd {
    async fn get(&self, key: String) -> Result<Option<Value>, CatalogError> {
        enqueue(&self.gets, key).await
    }

    async fn range(&self, keys: Range<String>, limit: usize) -> Result<Vec<Value>, CatalogError> {
        let (key, end) = (self.gateway.key(&keys.start), self.gateway.key(&keys.end));
        let request = json!({ "key": key, "range_end": end, "limit": limit });
        self.gateway.call::<Found>("range", &request).await?.values()
    }

    async fn swap(&self, swap: Swap) -> Result<bool, CatalogError> {
        enqueue(&self.swaps, swap).await
    }
}

struct Gateway {
    http: reqwest::Client,
    urls: Vec<String>,
    /// The member that answered last.
    current: AtomicUsize,
    prefix: String,
}

impl Gateway {
    async fn get_in_batches(
        self: Arc<Self>,
        mut queue: mpsc::Receiver<Queued<String, Option<Value>>>,
    ) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, OPERATIONS_MAX).await > 0 {
            let get = |key: &str| json!({ "request_range": { "key": self.key(key) } });
            let responses = self.transact(batch.iter().map(|call| get(&call.question)).collect());
            let value = |response: Response| Ok(response.response_range.values()?.pop());
            let values = responses.await.and_then(|all| all.into_iter().map(value).collect());
            answer_all(std::mem::take(&mut batch), values);
        }
    }

    async fn swap_in_batches(self: Arc<Self>, mut queue: mpsc::Receiver<Queued<Swap, bool>>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, 8 * SWAPS_MAX).await > 0 {
            let groups = independent_groups(std::mem::take(&mut batch));
            join_all(groups.into_iter().map(|group| self.swap_all(group))).await;
        }
    }

    async fn swap_all(&self, group: Vec<Queued<Swap, bool>>) {
        let responses = self.transact(group.iter().map(|call| self.nest(&call.question)).collect());
        let succeeded = |response: Response| response.response_txn.succeeded;
        answer_all(group, responses.await.map(|all| all.into_iter().map(succeeded).collect()));
    }

    fn nest(&self, swap: &Swap) -> Json {
        let compare = swap.expected.iter().map(|(key, value)| match value {
            Some(value) => json!({ "key": self.key(key), "target": "VALUE", "value": text(value) }),
            None => json!({ "key": self.key(key), "target": "CREATE", "create_revision": 0 }),
        });
        let success = swap.writes.iter().map(|(key, value)| match value {
            Some(value) => json!({ "request_put": { "key": self.key(key), "value": text(value) } }),
            None => json!({ "request_delete_range": { "key": self.key(key) } }),
        });
        let (compare, success) = (Json::from_iter(compare), Json::from_iter(success));
        json!({ "request_txn": { "compare": compare, "success": success } })
    }

    async fn transact(&self, operations: Json) -> Result<Vec<Response>, CatalogError> {
        Ok(self.call::<Transacted>("txn", &json!({ "success": operations })).await?.responses)
    }

    /// Tries each member once. A swap can be sent twice: if the first took effect, it has changed
    /// what the second expects.
    async fn call<T: DeserializeOwned>(&self, verb: &str, body: &Json) -> Result<T, CatalogError> {
        let first = self.current.load(Ordering::Relaxed);
        let mut failures = Vec::new();
        for member in (first..self.urls.len()).chain(0..first) {
            let request = self.http.post(format!("{}/v3/kv/{verb}", self.urls[member]));
            let response = request.json(body).timeout(MEMBER_TIMEOUT).send();
            match async { response.await?.error_for_status()?.json().await }.await {
                Ok(answer) => {
                    self.current.store(member, Ordering::Relaxed);
                    return Ok(answer);
                }
                Err(error) => failures.push(error.to_string()),
            }
        }
        Err(CatalogError::Unavailable(format!("etcd: {}", failures.join("; "))))
    }

    fn key(&self, key: &str) -> String {
        text(format!("{}{key}", self.prefix))
    }
}

/// etcd makes all the comparisons of a transaction before any of its writes. So swaps may share
/// one only if none writes a key that another touches.
fn independent_groups(batch: Vec<Queued<Swap, bool>>) -> Vec<Vec<Queued<Swap, bool>>> {
    let disturbs = |a: &Swap, b: &Swap| {
        a.writes.keys().any(|key| b.expected.contains_key(key) || b.writes.contains_key(key))
    };
    let mut groups: Vec<Vec<Queued<Swap, bool>>> = Vec::new();
    for call in batch {
        let new = &call.question;
        let clashes =
            |old: &Queued<Swap, bool>| disturbs(new, &old.question) || disturbs(&old.question, new);
        match groups.iter_mut().find(|group| group.len() < SWAPS_MAX && !group.iter().any(clashes))
        {
            Some(group) => group.push(call),
            None => groups.push(vec![call]),
        }
    }
    groups
}

fn text(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

// The gateway leaves out every field that has its default value.

#[derive(Default, Deserialize)]
#[serde(default)]
struct Transacted {
    succeeded: bool,
    responses: Vec<Response>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Response {
    response_range: Found,
    response_txn: Transacted,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Found {
    kvs: Vec<Pair>,
}

#[derive(Deserialize)]
struct Pair {
    value: String,
}

impl Found {
    fn values(self) -> Result<Vec<Value>, CatalogError> {
        let values = self.kvs.into_iter().map(|pair| BASE64_STANDARD.decode(pair.value));
        values.collect::<Result<_, _>>().map_err(CatalogError::unavailable)
    }
}
