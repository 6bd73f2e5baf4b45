//! Following all objects of one kind.

use std::convert::Infallible;
use std::time::Duration;

use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::value::RawValue;
use tracing::{debug, warn};

use super::objects::Bare;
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
struct Event<'a> {
    r#type: String,
    /// Only its known fields are parsed. A tenant can nest others too deeply for that.
    #[serde(borrow)]
    object: &'a RawValue,
}

#[derive(Deserialize)]
struct Refusal {
    code: u16,
    message: String,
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
            // A proxy may end each watch at once.
            let pause = tokio::time::sleep(RETRY_PAUSE);
            let mut response = send(request.timeout(WATCH_TIME + CALL_TIMEOUT)).await?;
            let mut unread = Vec::new();
            while let Some(chunk) = response.chunk().await? {
                unread.extend_from_slice(&chunk);
                while let Some(end) = unread.iter().position(|it| *it == b'\n') {
                    version = pass_on::<T>(&unread[..end], tell)?;
                    unread.drain(..=end);
                }
            }
            pause.await;
        }
    }
}

/// Returns the event's version.
fn pass_on<T: Object>(line: &[u8], tell: impl Fn(Change<T::Fact>)) -> Result<String, ApiError> {
    let Event { r#type, object } = serde_json::from_slice(line)?;
    let Bare { metadata } = serde_json::from_str(object.get())?;
    match r#type.as_str() {
        "ERROR" => {
            let Refusal { code, message } = serde_json::from_str(object.get())?;
            let status = StatusCode::from_u16(code).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
            return Err(ApiError::Refused { status, message });
        }
        "BOOKMARK" => {}
        "DELETED" => tell(Change::One(metadata.uid, None)),
        _ => tell(Change::One(metadata.uid, serde_json::from_str::<T>(object.get())?.fact())),
    }
    Ok(metadata.resource_version)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::attacher::facts::{Pod, Role};
    use crate::kubernetes::PodObject;

    /// Of a pod that has a claim, and these fields in its metadata.
    fn pod(metadata: &str) -> Pod {
        let line = format!(
            r#"{{"type": "ADDED", "object": {{"metadata": {{"uid": "u", "name": "p", "resourceVersion": "7", {metadata}}},
               "spec": {{"nodeName": "h1", "volumes": [{{"name": "v", "ephemeral": {{}}}}]}}}}}}"#
        );
        let told = Cell::new(None);
        assert_eq!(pass_on::<PodObject>(line.as_bytes(), |it| told.set(Some(it))).unwrap(), "7");
        let Some(Change::One(_, Some(pod))) = told.take() else { panic!("no pod was told of") };
        pod
    }

    #[test]
    fn a_pod_with_deeply_nested_fields_does_not_break_the_watch() {
        let nested = format!("{}0{}", r#"{"f:a": "#.repeat(1000), "}".repeat(1000));
        assert_eq!(pod(&format!(r#""managedFields": [{{"fieldsV1": {nested}}}]"#)).claims, ["p-v"]);
    }

    #[test]
    fn an_owner_whose_name_could_lead_elsewhere_makes_no_launcher() {
        let role = |name: &str, uid: &str| {
            let kind = r#""apiVersion": "kubevirt.io/v1", "kind": "VirtualMachineInstance", "controller": true"#;
            pod(&format!(r#""ownerReferences": [{{{kind}, "name": "{name}", "uid": "{uid}"}}]"#))
                .role
        };
        assert_eq!(role("db", "1-a"), Role::Launcher { vm: "1-a".into(), vm_name: "db".into() });
        for (name, uid) in
            [("../db", "1-a"), ("db?watch=1", "1-a"), ("db", "other.1-a"), ("db", "")]
        {
            assert_eq!(role(name, uid), Role::Ordinary, "{name} {uid}");
        }
    }

    /// H976.
    #[tokio::test]
    async fn a_watch_that_ends_at_once_is_not_reopened_at_once() {
        use std::io::{BufRead, BufReader, Write};

        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let token = tempfile::NamedTempFile::new().unwrap();
        #[allow(deprecated, reason = "it speaks no TLS")]
        let provider = rustls::crypto::ring::default_provider().into();
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(rustls::RootCertStore::empty())
            .with_no_client_auth();
        let api = Api {
            http: reqwest::Client::builder()
                .tls_backend_preconfigured(tls)
                .no_proxy()
                .build()
                .unwrap(),
            url: format!("http://{}", server.local_addr().unwrap()),
            token_file: token.path().into(),
            namespace: String::new(),
        };
        let serve = move || {
            [r#"{"metadata": {"resourceVersion": "7"}, "items": []}"#, "", ""].map(|body| {
                let (mut stream, _) = server.accept().unwrap();
                BufReader::new(&stream).lines().find(|it| it.as_ref().unwrap().is_empty());
                let at = std::time::Instant::now();
                write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}").unwrap();
                at
            })
        };
        let [listed, _, reopened] = tokio::select! {
            times = tokio::task::spawn_blocking(serve) => times.unwrap(),
            error = api.list_and_watch::<PodObject>(&|_| {}) => panic!("{error:?}"),
        };
        assert!(reopened - listed >= RETRY_PAUSE);
    }

    #[test]
    fn a_watch_that_is_too_old_is_an_error() {
        let line =
            r#"{"type": "ERROR", "object": {"metadata": {}, "code": 410, "message": "too old"}}"#;
        let error = pass_on::<PodObject>(line.as_bytes(), |_| panic!("it has told of something"));
        assert!(error.unwrap_err().is(StatusCode::GONE));
    }
}
