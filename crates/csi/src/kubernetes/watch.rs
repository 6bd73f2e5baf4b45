//! Following all objects of one kind.

use std::convert::Infallible;
use std::time::Duration;

use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::Value;
use tracing::{debug, warn};

use super::{Api, ApiError, CALL_TIMEOUT, Object, send};

/// After this the API server ends a watch, and another goes on from there.
const WATCH_TIME: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub enum Change<Fact> {
    /// These are now all.
    All(Vec<Fact>),
    /// With the object's UID. It has no fact if it has gone, or is of no concern.
    One(String, Option<Fact>),
}

#[derive(Deserialize)]
struct Event {
    r#type: String,
    object: Value,
}

impl Api {
    /// A kind that the cluster does not know, as without KubeVirt, has no objects until it does.
    pub async fn follow<T: Object>(&self, tell: impl Fn(Change<T::Fact>)) -> Infallible {
        loop {
            let Err(error) = self.list_and_watch::<T>(&tell).await;
            match error {
                _ if error.is(StatusCode::NOT_FOUND) => tell(Change::All(Vec::new())),
                _ if error.is(StatusCode::GONE) => debug!(kind = T::PLURAL, "listing anew"),
                _ => warn!(kind = T::PLURAL, %error, "can't follow Kubernetes"),
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn list_and_watch<T: Object>(
        &self,
        tell: &impl Fn(Change<T::Fact>),
    ) -> Result<Infallible, ApiError> {
        let (facts, mut version) = self.list::<T>(None, "").await?;
        tell(Change::All(facts));
        let seconds = WATCH_TIME.as_secs().to_string();
        loop {
            let query = [
                ("watch", "true"),
                ("allowWatchBookmarks", "true"),
                ("timeoutSeconds", &seconds),
                ("resourceVersion", &version),
            ];
            let request = self.request(Method::GET, &T::path(None))?.query(&query);
            let mut response = send(request.timeout(WATCH_TIME + CALL_TIMEOUT)).await?;
            let mut unread = Vec::new();
            while let Some(chunk) = response.chunk().await? {
                unread.extend_from_slice(&chunk);
                while let Some(end) = unread.iter().position(|it| *it == b'\n') {
                    version = pass_on::<T>(serde_json::from_slice(&unread[..end])?, tell)?;
                    unread.drain(..=end);
                }
            }
        }
    }
}

/// Returns the event's version.
fn pass_on<T: Object>(
    Event { r#type, object }: Event,
    tell: impl Fn(Change<T::Fact>),
) -> Result<String, ApiError> {
    let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let [uid, version] = ["uid", "resourceVersion"].map(|key| text(&object["metadata"][key]));
    match r#type.as_str() {
        "ERROR" => {
            let status =
                object["code"].as_u64().and_then(|it| StatusCode::from_u16(it as u16).ok());
            let status = status.unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
            return Err(ApiError::Refused { status, message: text(&object["message"]) });
        }
        "BOOKMARK" => {}
        "DELETED" => tell(Change::One(uid, None)),
        _ => tell(Change::One(uid, T::deserialize(object)?.fact())),
    }
    Ok(version)
}
