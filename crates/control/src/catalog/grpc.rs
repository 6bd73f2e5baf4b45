//! The one call of etcd's that the catalog needs, `KV.Txn`, with the fields that it uses.
//!
//! The client libraries generate all of etcd's API at build time, and so need `protoc`.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use http_body_util::BodyExt;
use prost::Message;
use tokio::time::{Instant, timeout_at};

use super::backend::{CatalogError, Value};

/// After this, the next member is asked as well. An election in etcd takes about as long.
const MEMBER_PATIENCE: Duration = Duration::from_millis(1500);
/// How long a member's answer is still listened for. A slow flush delays all members alike, and
/// a second copy of a write would be refused because of the first.
const ANSWER_TIMEOUT: Duration = MEMBER_PATIENCE.saturating_mul(3);
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// A byte that says "not compressed", and the message's length.
const FRAME_HEADER_BYTES: usize = 5;

pub struct Members {
    http: reqwest::Client,
    urls: Vec<String>,
    /// The one that answered last.
    current: AtomicUsize,
}

impl Members {
    pub fn new(urls: &[String], mut tls: rustls::ClientConfig) -> Self {
        tls.alpn_protocols = vec![b"h2".to_vec()];
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .no_proxy()
            .http2_prior_knowledge()
            .http2_keep_alive_interval(PING_INTERVAL)
            .build()
            .expect("these settings are valid");
        let method = |url: &String| format!("{}/etcdserverpb.KV/Txn", url.trim_end_matches('/'));
        Self { http, urls: urls.iter().map(method).collect(), current: AtomicUsize::new(0) }
    }

    /// Tries each member once, so the operations may be carried out more than once. `None` if a
    /// comparison fails.
    pub async fn transact(&self, txn: Txn) -> Result<Option<Vec<Response>>, CatalogError> {
        let (count, message) = (txn.success.len(), txn.encode_to_vec());
        let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
        let first = self.current.load(Ordering::Relaxed);
        let mut unasked = (first..self.urls.len()).chain(0..first).peekable();
        let (mut asked, mut failures) = (FuturesUnordered::new(), Vec::new());
        let (frame, deadline) = (&frame, Instant::now() + ANSWER_TIMEOUT);
        let mut until = deadline;
        loop {
            if let Some(member) = unasked.next() {
                asked.push(
                    async move { (member, self.call(&self.urls[member], frame.clone()).await) },
                );
                until = Instant::now() + MEMBER_PATIENCE;
            }
            let is_last = unasked.peek().is_none();
            match timeout_at(if is_last { until.max(deadline) } else { until }, asked.next()).await
            {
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

    async fn call(&self, url: &str, frame: Vec<u8>) -> Result<Transacted, String> {
        let request =
            self.http.post(url).header("content-type", "application/grpc").header("te", "trailers");
        let response = request.body(frame).send().await.map_err(|error| error.to_string())?;
        read(response.into()).await
    }
}

/// A call that fails has no message. It says why among its headers, or over TLS among its trailers.
async fn read(response: axum::http::Response<reqwest::Body>) -> Result<Transacted, String> {
    let (head, body) = response.into_parts();
    let body = body.collect().await.map_err(|error| error.to_string())?;
    let why =
        body.trailers().into_iter().chain([&head.headers]).find_map(|it| it.get("grpc-message"));
    let why = why.and_then(|why| why.to_str().ok()).unwrap_or("no answer").to_owned();
    Transacted::decode(body.to_bytes().get(FRAME_HEADER_BYTES..).ok_or(why)?)
        .map_err(|error| error.to_string())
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
pub struct Transacted {
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    responses: Vec<Response>,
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
        assert_eq!(read(Response::new(reqwest::Body::wrap(body))).await.unwrap_err(), why);
    }
}
