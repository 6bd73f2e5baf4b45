//! The HTTP API as an outsider sees it: plain requests, with no code of the real client.

use baton_api::{Attachment, Exports, Migration, Snapshot, SnapshotExport, Volume, VolumeHealth};
use baton_local::http;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{PATIENCE, wait_until};

#[derive(Clone)]
pub struct Api {
    url: String,
    token: String,
}

#[derive(Debug, PartialEq)]
pub struct Answer {
    /// 0 if no answer came.
    pub status: u16,
    pub body: Value,
}

impl Api {
    pub fn new(url: &str, token: &str) -> Self {
        Self { url: url.into(), token: token.into() }
    }

    /// One request, whatever comes of it. `path` follows `/v1/`.
    pub fn send(&self, method: &str, path: &str, body: &str) -> Answer {
        let request = http::request(method, &format!("{}/v1/{path}", self.url), PATIENCE)
            .header("Authorization", format!("Bearer {}", self.token))
            .header("Content-Type", "application/json");
        let answer = http::send(request.body(body.to_owned()));
        let (status, text) = answer.unwrap_or_else(|error| (0, error.to_string()));
        Answer { status, body: serde_json::from_str(&text).unwrap_or(Value::String(text)) }
    }

    /// Repeats a call for as long as it is refused as retryable, as any client must.
    #[track_caller]
    pub fn call(&self, method: &str, path: &str, body: Value) -> Answer {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let mut answer = None;
        wait_until(&format!("{method} {path} got a final answer"), || {
            answer.insert(self.send(method, path, &body)).body["retryable"] != true
        });
        answer.unwrap()
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Answer {
        self.call("GET", path, Value::Null)
    }

    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Answer {
        self.call("POST", path, body)
    }

    #[track_caller]
    pub fn delete(&self, path: &str) -> Answer {
        self.call("DELETE", path, Value::Null)
    }

    #[track_caller]
    pub fn volume(&self, name: &str) -> Volume {
        self.get(&format!("volumes/{name}")).ok()
    }

    /// Creates the volumes, and attaches them to the host.
    #[track_caller]
    pub fn vm(&self, name: &str, host: &str, volumes: &[&str], size_bytes: u64) -> Attachment {
        for volume in volumes {
            self.post("volumes", json!({ "name": volume, "size_bytes": size_bytes }))
                .ok::<Volume>();
        }
        self.post("attachments", json!({ "name": name, "host": host, "volumes": volumes })).ok()
    }

    /// With no hold, so the destination's first write is the switch whatever the source does.
    #[track_caller]
    pub fn begin(&self, id: &str, attachment: &str, to: &str) -> Migration {
        let body = json!({ "id": id, "attachment": attachment, "to": to, "hold_writes": false });
        self.post("migrations", body).ok()
    }

    /// As by default.
    #[track_caller]
    pub fn begin_held(&self, id: &str, attachment: &str, to: &str) -> Migration {
        self.post("migrations", json!({ "id": id, "attachment": attachment, "to": to })).ok()
    }

    /// `step` is `switch`, `finish` or `abort`.
    #[track_caller]
    pub fn step(&self, id: &str, step: &str) -> Answer {
        self.post(&format!("migrations/{id}/{step}"), Value::Null)
    }

    #[track_caller]
    pub fn snapshot(&self, name: &str, volumes: &[&str]) -> Snapshot {
        self.post("snapshots", json!({ "name": name, "volumes": volumes })).ok()
    }

    #[track_caller]
    pub fn export(&self, snapshot: &str, host: &str, since: Option<&str>) -> Exports {
        let (path, body) =
            (format!("snapshots/{snapshot}/exports"), json!({ "host": host, "since": since }));
        self.post(&path, body).ok::<SnapshotExport>().exports
    }

    #[track_caller]
    pub fn clone_of(&self, snapshot: &str, volume: &str, name: &str) -> Volume {
        let from = json!({ "snapshot": snapshot, "volume": volume });
        self.post("volumes", json!({ "name": name, "from": from })).ok()
    }

    #[track_caller]
    pub fn wait_healthy(&self, volume: &str) {
        wait_until(&format!("{volume} was healthy"), || {
            self.volume(volume).health == VolumeHealth::Healthy
        });
    }
}

impl Answer {
    /// The body of a success.
    #[track_caller]
    pub fn ok<T: DeserializeOwned>(self) -> T {
        assert!((200..300).contains(&self.status), "{self:?}");
        serde_json::from_value(self.body).unwrap()
    }

    /// Asserts an error with this status, in the documented shape, whose message says that much.
    #[track_caller]
    pub fn refused(&self, status: u16, mentions: &str) {
        assert_eq!(self.status, status, "{self:?}");
        assert!(self.body["code"].is_string() && self.body["retryable"] == false, "{self:?}");
        assert!(self.body["message"].as_str().is_some_and(|it| it.contains(mentions)), "{self:?}");
    }
}
