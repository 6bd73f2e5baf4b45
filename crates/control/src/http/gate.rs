//! What every call passes through: its token, its turn, the audit log and the metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::BODY_BYTES_MAX;
use super::caller::Socket;
use super::extract::malformed;
use crate::failure::{Failure, Result};
use crate::metrics::Call;
use crate::metrics::Metrics;
use crate::recovery::Witnesses;
use crate::waiting::Waiting;
use crate::{Config, Tokens};

/// Calls of each kind that run at once. This bounds the load that a pileup puts on the nodes.
const RUNNING_MAX: usize = 128;
const WAITING_MAX: usize = 8192;
const ANSWER_MAX: Duration = Duration::from_secs(10);
/// With the call's own time limit, this keeps every answer within [`ANSWER_MAX`].
const WAIT_MAX: Duration = Duration::from_secs(3);
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// A stranger can have a join's body held in memory, so it is far smaller than other calls'.
const JOIN_BYTES_MAX: usize = 4096;

/// The changes that only the catalog records, and that no recovery needs. They are not confirmed without
/// their witnesses. Others need a volume's majority or the nodes', or else are needed most in an outage.
const CAN_WAIT: &[&str] = &[
    "/v1/authority/replace",
    "/v1/hosts/{name}",
    "/v1/invitations/{name}",
    "/v1/nodes/{name}/drain",
    "/v1/nodes/{name}/remove",
    "/v1/nodes/{name}/undrain",
    "/v1/racks/{name}/drain",
    "/v1/racks/{name}/undrain",
    "/v1/upkeep",
    "/v1/zones/{name}/drain",
    "/v1/zones/{name}/undrain",
];

pub struct Gate {
    metrics: Arc<Metrics>,
    witnesses: Arc<Witnesses>,
    admin_tokens: Tokens,
    read_tokens: Tokens,
    /// Each kind waits in a lane of its own, so that a flood of one starves no other.
    changes: Lane,
    reports: Lane,
    reads: Lane,
    joins: Lane,
}

struct Lane {
    waiting: Semaphore,
    running: Semaphore,
}

impl Lane {
    fn new() -> Self {
        Self { waiting: Semaphore::new(WAITING_MAX), running: Semaphore::new(RUNNING_MAX) }
    }

    async fn enter(&self) -> Result<SemaphorePermit<'_>> {
        let _waiting = self.waiting.try_acquire().map_err(|_| Failure::Busy)?;
        timeout(WAIT_MAX, self.running.acquire())
            .await
            .ok()
            .and_then(Result::ok)
            .ok_or(Failure::Busy)
    }
}

pub async fn guard(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Response {
    let start = Instant::now();
    // Only what the router knows, so that a stranger can't make up labels.
    let route =
        request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str).to_owned();
    let known = [Method::GET, Method::POST, Method::PUT, Method::PATCH, Method::DELETE];
    let method =
        known.iter().find(|known| known == request.method()).map_or("", Method::as_str).to_owned();
    let response = gate.clone().admit(request, next).await.into_response();
    let metrics = &gate.metrics;
    metrics.calls.get_or_create(&Call { method, route, status: response.status().as_u16() }).inc();
    metrics.call_seconds.observe(start.elapsed().as_secs_f64());
    response
}

/// While the controller [waits](crate::waiting), only the calls that show or end that pass.
pub async fn hold(
    State(waiting): State<Arc<Waiting>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let path = request.uri().path();
    if !["/v1/status", "/v1/upgrade", "/v1/upgrade/finalise"].contains(&path) {
        waiting.admit(path.starts_with("/v1/catalog/")).await?;
    }
    Ok(next.run(request).await)
}

impl Gate {
    pub fn new(metrics: Arc<Metrics>, witnesses: Arc<Witnesses>, config: &Config) -> Self {
        Self {
            metrics,
            witnesses,
            admin_tokens: config.admin_tokens.clone(),
            read_tokens: config.read_tokens.clone(),
            changes: Lane::new(),
            reports: Lane::new(),
            reads: Lane::new(),
            joins: Lane::new(),
        }
    }

    async fn admit(self: Arc<Self>, mut request: Request, next: Next) -> Result<Response> {
        // A join has its token in its body, which is therefore kept out of the audit log.
        if request.uri().path() == "/v1/joins" {
            let (request, _) = read_whole(request, JOIN_BYTES_MAX).await?;
            let _turn = self.joins.enter().await?;
            check_audit_log()?;
            return Ok(next.run(request).await);
        }
        let admin = holder(&self.admin_tokens, request.headers());
        if let Some(admin) = admin {
            Socket::vouch_for(&request);
            request.extensions_mut().insert(Admin(admin.to_owned()));
        } else if holder(&self.read_tokens, request.headers()).is_none() {
            return Err(Failure::Unauthorized);
        }
        if matches!(*request.method(), Method::GET | Method::HEAD) {
            let _turn = self.reads.enter().await?;
            return Ok(next.run(request).await);
        }
        let admin = admin.ok_or(Failure::ReadOnly)?.to_owned();
        let (mut request, body) = read_whole(request, BODY_BYTES_MAX).await?;
        let (method, path) = (request.method().clone(), request.uri().path().to_owned());
        if method == Method::POST
            && path.starts_with("/v1/volumes/")
            && path.ends_with("/republish")
        {
            let _turn = self.reports.enter().await?;
            return Ok(next.run(request).await);
        }
        let route = request.extensions().get::<MatchedPath>().map(MatchedPath::as_str);
        let can_wait = route.is_some_and(|it| CAN_WAIT.contains(&it));
        let query = request.uri().query().map(str::to_owned);
        let (caller, _wanted) = Socket::caller_of(&mut request);
        // In a task of its own, so that a caller can't keep a change out of the log by hanging up.
        let change = tokio::spawn(async move {
            let began = Instant::now();
            let _turn = self.changes.enter().await?;
            caller.check()?;
            check_audit_log()?;
            // It may take effect though this controller does not live to answer it.
            let body = String::from_utf8_lossy(&body);
            tracing::info!(target: "audit", who = admin, %method, path, query, body = &*body, "begun");
            let mark = self.witnesses.mark();
            let response = caller.serve(next.run(request)).await;
            let status = response.status().as_u16();
            tracing::info!(target: "audit", who = admin, %method, path, query, body = &*body, status);
            if response.status().is_success() {
                // Nodes may come or go while the others are asked.
                let before = self.witnesses.check_in_reach();
                self.witnesses.confirm(mark, ANSWER_MAX.saturating_sub(began.elapsed())).await?;
                if can_wait {
                    before.and_then(|()| self.witnesses.check_in_reach())?;
                }
            }
            Ok(response)
        });
        change.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

fn check_audit_log() -> Result<()> {
    baton_daemon::audit::has_room().then_some(()).ok_or(Failure::LogBlocked)
}

/// Who holds the admin token that a call has come with.
#[derive(Clone)]
pub struct Admin(pub String);

/// Reads a body before its call takes a turn, which a slow sender would hold up.
async fn read_whole(request: Request, bytes_max: usize) -> Result<(Request, Bytes)> {
    let (parts, body) = request.into_parts();
    let body = timeout(BODY_TIMEOUT, axum::body::to_bytes(body, bytes_max)).await;
    let body = body.map_err(malformed)?.map_err(malformed)?;
    Ok((Request::from_parts(parts, body.clone().into()), body))
}

/// Who holds the token that was sent. The time that this takes says nothing of any token's text.
fn holder<'a>(tokens: &'a Tokens, headers: &HeaderMap) -> Option<&'a str> {
    let (scheme, sent) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let is_sent = |token: &String| bool::from(token.as_bytes().ct_eq(sent.as_bytes()));
    let (holder, _) = tokens.iter().find(|(_, token)| is_sent(token))?;
    scheme.eq_ignore_ascii_case("bearer").then_some(holder)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_full_lane_refuses_at_once_and_a_stuck_one_in_bounded_time() {
        let (lane, start) = (Lane::new(), Instant::now());
        let enter = async |_| (lane.enter().await, start.elapsed());
        let entries = join_all((0..RUNNING_MAX + WAITING_MAX + 5).map(enter)).await;
        let refused = || entries.iter().filter(|(turn, _)| turn.is_err()).map(|(_, after)| after);
        assert_eq!(refused().count(), WAITING_MAX + 5);
        assert_eq!(refused().filter(|&&after| after < WAIT_MAX).count(), 5);
        drop(entries);
        assert!(lane.enter().await.is_ok());
    }
}
