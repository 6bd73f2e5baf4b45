//! The calls of etcd's that the catalog needs, `KV.Txn` and `Cluster.MemberList`, with the fields that it uses.
//!
//! The client libraries generate all of etcd's API at build time, and so need `protoc`.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use prost::Message;
use tokio::time::{Instant, timeout, timeout_at};

use super::backend::{CatalogError, Member, Value};
use super::stamp;

const TXN: &str = "KV/Txn";
const MEMBER_LIST: &str = "Cluster/MemberList";

/// After this, the next member is asked as well. An election in etcd takes about as long.
const MEMBER_PATIENCE: Duration = Duration::from_millis(1500);
/// How long a member's answer is still listened for. A slow flush delays all members alike, and
/// a second copy of a write would be refused because of the first.
const ANSWER_TIMEOUT: Duration = MEMBER_PATIENCE.saturating_mul(3);
/// A member lists the others from its memory, so it needs no flush and no leader.
const POLL_PATIENCE: Duration = Duration::from_secs(1);
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// A byte that says "not compressed", and the message's length.
const FRAME_HEADER_BYTES: usize = 5;

pub struct Members {
    http: reqwest::Client,
    urls: Vec<String>,
    /// The one that answered last.
    current: AtomicUsize,
    /// The ids of those that have returned a damaged row. Such a member fails comparisons that the
    /// others pass, and so misses writes to other rows too. Its replacement has another id.
    damaged: Mutex<BTreeSet<u64>>,
    /// A key that starts with this, and ends with its id, tells all controllers of such a member.
    marks: String,
    /// The ids that have no such key yet.
    unmarked: Mutex<BTreeSet<u64>>,
}

impl Members {
    pub fn new(urls: &[String], marks: String, mut tls: rustls::ClientConfig) -> Self {
        tls.alpn_protocols = vec![b"h2".to_vec()];
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .no_proxy()
            .http2_prior_knowledge()
            .http2_keep_alive_interval(PING_INTERVAL)
            .build()
            .expect("these settings are valid");
        Self {
            http,
            urls: urls.to_vec(),
            current: AtomicUsize::new(0),
            damaged: Mutex::default(),
            marks,
            unmarked: Mutex::default(),
        }
    }

    /// Tries each member once, so the operations may be carried out more than once. `None` if a
    /// comparison fails.
    pub async fn transact(&self, txn: Txn) -> Result<Option<Vec<Response>>, CatalogError> {
        let done = self.ask_in_turn(txn).await?;
        let unmarked = std::mem::take(&mut *self.unmarked.lock());
        if !unmarked.is_empty() {
            let put = |id| Operation {
                put: Some(Put { key: self.mark(id), value: stamp::add(b"{}".into()) }),
                ..Operation::default()
            };
            let success = unmarked.iter().map(put).collect();
            // It is tried once. This controller names the member in any case.
            drop(self.ask_in_turn(Txn { compare: Vec::new(), success }).await);
        }
        Ok(done)
    }

    fn mark(&self, member: &u64) -> String {
        format!("{}{member:x}", self.marks)
    }

    async fn is_marked(&self, member: &u64) -> bool {
        let get = Some(Keys { first: self.mark(member), ..Keys::default() });
        let txn =
            Txn { compare: Vec::new(), success: vec![Operation { get, ..Operation::default() }] };
        matches!(timeout(POLL_PATIENCE, self.transact(txn)).await, Ok(Ok(Some(it))) if it[0].version() > 0)
    }

    async fn ask_in_turn(&self, txn: Txn) -> Result<Option<Vec<Response>>, CatalogError> {
        let (count, message) = (txn.success.len(), txn.encode_to_vec());
        let first = self.current.load(Ordering::Relaxed);
        let mut unasked = (first..self.urls.len()).chain(0..first).peekable();
        let (mut asked, mut failures) = (FuturesUnordered::new(), Vec::new());
        let (message, deadline) = (&message, Instant::now() + ANSWER_TIMEOUT);
        let mut until = deadline;
        loop {
            if let Some(member) = unasked.next() {
                asked.push(async move {
                    (member, self.call::<Transacted>(&self.urls[member], TXN, message).await)
                });
                until = Instant::now() + MEMBER_PATIENCE;
            }
            let is_last = unasked.peek().is_none();
            match timeout_at(if is_last { until.max(deadline) } else { until }, asked.next()).await
            {
                Ok(Some((member, Ok(done)))) if self.is_from_damaged(member, &done) => {
                    let url = &self.urls[member];
                    failures
                        .push(format!("its member at {url} has a damaged row: see RECOVERY.md"));
                }
                Ok(Some((member, Ok(done))))
                    if !done.succeeded || done.responses.len() == count =>
                {
                    self.current.store(member, Ordering::Relaxed);
                    return Ok(done.succeeded.then_some(done.responses));
                }
                Ok(Some((_, Ok(_)))) => failures.push("an answer of the wrong length".into()),
                Ok(Some((_, Err(why)))) => failures.push(why),
                Err(_) if !is_last => {}
                Ok(None) | Err(_) => break,
            }
        }
        if !asked.is_empty() {
            failures.push(format!("no answer in time from {} of its members", asked.len()));
        }
        Err(CatalogError::Unavailable(format!("etcd: {}", failures.join("; "))))
    }

    fn is_from_damaged(&self, member: usize, answer: &Transacted) -> bool {
        let id = answer.header.as_ref().map_or(0, |header| header.member_id);
        if !answer.is_sound() && self.damaged.lock().insert(id) {
            tracing::error!(
                url = self.urls[member],
                "a member of etcd has a damaged row: see RECOVERY.md"
            );
            self.unmarked.lock().insert(id);
        }
        self.damaged.lock().contains(&id)
    }

    /// Asks each member that has one of these names whether it runs. Those of `baton init` use TLS.
    pub async fn poll(&self, names: &[String]) -> Vec<Member> {
        let url = &self.urls[self.current.load(Ordering::Relaxed)];
        let list = async |url: &str| {
            timeout(POLL_PATIENCE, self.call::<MemberList>(url, MEMBER_LIST, &[])).await.ok()?.ok()
        };
        let mut members = list(url).await.unwrap_or_default().members;
        members.retain(|it| names.contains(&it.name) && it.client_url.starts_with("https://"));
        let poll = async |it: Listed| {
            let (answer, is_marked) = tokio::join!(list(&it.client_url), self.is_marked(&it.id));
            let is_damaged = is_marked || self.damaged.lock().contains(&it.id);
            Member { name: it.name, answers: answer.is_some(), is_damaged }
        };
        join_all(members.into_iter().map(poll).collect::<Vec<_>>()).await
    }

    async fn call<A: Message + Default>(
        &self,
        url: &str,
        method: &str,
        message: &[u8],
    ) -> Result<A, String> {
        let url = format!("{}/etcdserverpb.{method}", url.trim_end_matches('/'));
        let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
        let request =
            self.http.post(url).header("content-type", "application/grpc").header("te", "trailers");
        let response = request.body(frame).send().await.map_err(|error| error.to_string())?;
        read(response.into()).await
    }
}

/// A call that fails has no message. It says why among its headers, or over TLS among its trailers.
async fn read<A: Message + Default>(
    response: axum::http::Response<reqwest::Body>,
) -> Result<A, String> {
    let (head, body) = response.into_parts();
    let body = body.collect().await.map_err(|error| error.to_string())?;
    let why =
        body.trailers().into_iter().chain([&head.headers]).find_map(|it| it.get("grpc-message"));
    let why = why.and_then(|why| why.to_str().ok()).unwrap_or("no answer").to_owned();
    A::decode(body.to_bytes().get(FRAME_HEADER_BYTES..).ok_or(why)?)
        .map_err(|error| error.to_string())
}

#[derive(Message)]
struct MemberList {
    #[prost(message, repeated, tag = "2")]
    members: Vec<Listed>,
}

#[derive(Message)]
struct Listed {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(string, tag = "2")]
    name: String,
    /// The last, if it has several.
    #[prost(string, tag = "4")]
    client_url: String,
}

#[derive(Message)]
pub struct Txn {
    #[prost(message, repeated, tag = "1")]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub success: Vec<Operation>,
}

#[derive(Message)]
pub struct Compare {
    #[prost(int32, tag = "1")]
    relation: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(uint64, optional, tag = "4")]
    version: Option<u64>,
    #[prost(int64, optional, tag = "5")]
    create_revision: Option<i64>,
    #[prost(bytes = "vec", optional, tag = "7")]
    value: Option<Value>,
}

impl Compare {
    const GREATER: i32 = 1;
    const CREATE_REVISION: i32 = 1;
    const VALUE: i32 = 3;

    /// `None` is an absent key, which counts as created at revision 0.
    pub fn equals(key: String, value: Option<Value>) -> Self {
        match value {
            Some(_) => Self { target: Self::VALUE, key, value, ..Self::default() },
            None => Self {
                target: Self::CREATE_REVISION,
                key,
                create_revision: Some(0),
                ..Self::default()
            },
        }
    }

    /// That the key has been written more often than this.
    pub fn version_above(key: String, version: u64) -> Self {
        Self { relation: Self::GREATER, key, version: Some(version), ..Self::default() }
    }
}

/// Just one of these is set.
#[derive(Message)]
pub struct Operation {
    #[prost(message, optional, tag = "1")]
    pub get: Option<Keys>,
    #[prost(message, optional, tag = "2")]
    pub put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    pub delete: Option<Keys>,
    #[prost(message, optional, tag = "4")]
    pub nested: Option<Txn>,
}

/// With no `end`, the first alone.
#[derive(Message)]
pub struct Keys {
    #[prost(string, tag = "1")]
    pub first: String,
    #[prost(string, tag = "2")]
    pub end: String,
    #[prost(uint64, tag = "3")]
    pub limit: u64,
}

#[derive(Message)]
pub struct Put {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes = "vec", tag = "2")]
    pub value: Value,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}

#[derive(Message)]
pub struct Transacted {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    responses: Vec<Response>,
}

impl Transacted {
    fn is_sound(&self) -> bool {
        let mut pairs = self.responses.iter().flat_map(|it| &it.found).flat_map(|it| &it.pairs);
        pairs.all(|pair| stamp::is_sound(&pair.value))
    }
}

#[derive(Message)]
pub struct Response {
    #[prost(message, optional, tag = "1")]
    found: Option<Found>,
    #[prost(message, optional, tag = "4")]
    pub nested: Option<Transacted>,
}

impl Response {
    /// How often the key that was asked for has been written.
    pub fn version(&self) -> u64 {
        self.found.iter().flat_map(|found| &found.pairs).next().map_or(0, |pair| pair.version)
    }

    pub fn values(self) -> impl Iterator<Item = Value> {
        self.found.into_iter().flat_map(|found| found.pairs).map(|pair| pair.value)
    }
}

#[derive(Message)]
struct Found {
    #[prost(message, repeated, tag = "2")]
    pairs: Vec<Pair>,
}

#[derive(Message)]
struct Pair {
    #[prost(uint64, tag = "4")]
    version: u64,
    #[prost(bytes = "vec", tag = "5")]
    value: Value,
}

#[cfg(test)]
mod tests {
    use axum::http::{HeaderMap, Response};

    use super::*;

    /// H503.
    #[tokio::test]
    async fn an_error_among_the_trailers_is_reported() {
        let why = "etcdserver: mvcc: database space exceeded";
        let trailers =
            HeaderMap::from_iter([("grpc-message".parse().unwrap(), why.parse().unwrap())]);
        let body = http_body_util::Empty::<axum::body::Bytes>::new()
            .with_trailers(async { Some(Ok(trailers)) });
        assert_eq!(
            read::<Transacted>(Response::new(reqwest::Body::wrap(body))).await.unwrap_err(),
            why
        );
    }
}
