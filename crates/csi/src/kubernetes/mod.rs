//! A client for the few calls of Kubernetes's API that the attacher needs.
//!
//! The `kube` crate would add minutes to each build, and features to crates on the data path.
//! journal/kubernetes.md has the figures.

mod lease;
mod objects;
mod watch;

use std::net::Ipv6Addr;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

pub use self::lease::Lease;
pub use self::objects::{
    Object, PersistentVolume, PodObject, VirtualMachineInstance, VolumeAttachment,
};
pub use self::watch::Change;
use crate::Error;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// An API server whose machine acknowledges nothing for this long is dead or cut off.
const SILENCE: Duration = Duration::from_secs(10);
const PAGE_ITEMS: &str = "500";

pub struct KubernetesConfig {
    /// The API server's.
    pub host: String,
    pub port: u16,
    /// The folder with a service account's `token`, `ca.crt` and `namespace`.
    pub service_account: PathBuf,
    /// What tells this controller from the others, such as its pod's name.
    pub identity: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    #[error("Kubernetes says: {message}")]
    Refused { status: StatusCode, message: String },
    #[error("no usable answer from Kubernetes: {0:?}")]
    Transport(#[from] reqwest::Error),
    #[error("Kubernetes has sent what can't be read: {0}")]
    Garbled(#[from] serde_json::Error),
    #[error("can't read the service account's token: {0}")]
    Token(#[from] io::Error),
}

impl ApiError {
    pub fn is(&self, wanted: StatusCode) -> bool {
        matches!(self, Self::Refused { status, .. } if *status == wanted)
    }
}

pub struct Api {
    http: reqwest::Client,
    url: String,
    token_file: PathBuf,
    /// The driver's own.
    namespace: String,
}

impl Api {
    pub fn new(config: &KubernetesConfig) -> Result<Self, Error> {
        let folder = &config.service_account;
        let unusable = |source| Error::ServiceAccount { folder: folder.clone(), source };
        let namespace =
            fs::read_to_string(folder.join("namespace")).map_err(unusable)?.trim().to_owned();
        let tls = baton_api::tls_trusting(&fs::read(folder.join("ca.crt")).map_err(unusable)?);
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls.map_err(|error| unusable(io::Error::other(error)))?)
            .no_proxy()
            .user_agent(concat!("baton-csi/", env!("CARGO_PKG_VERSION")))
            .connect_timeout(SILENCE)
            .tcp_user_timeout(SILENCE)
            .tcp_keepalive(SILENCE / 2)
            .tcp_keepalive_interval(SILENCE / 2)
            .build()
            .expect("these settings are valid");
        let url = match config.host.parse::<Ipv6Addr>() {
            Ok(host) => format!("https://[{host}]:{}", config.port),
            Err(_) => format!("https://{}:{}", config.host, config.port),
        };
        Ok(Self { http, url, token_file: folder.join("token"), namespace })
    }

    /// What tells this Kubernetes cluster from any other: the start of its first namespace's UID.
    pub async fn cluster_id(&self) -> Result<String, ApiError> {
        let request = self.request(Method::GET, "api/v1/namespaces/kube-system")?;
        let namespace: objects::Bare = read(request).await?;
        Ok(namespace.metadata.uid.chars().filter(char::is_ascii_alphanumeric).take(12).collect())
    }

    /// This, like a list, is never answered from before the call began.
    pub async fn get<T: Object>(
        &self,
        namespace: Option<&str>,
        name: &str,
    ) -> Result<Option<T::Fact>, ApiError> {
        let found = self.find::<T>(&format!("{}/{name}", T::path(namespace))).await?;
        Ok(found.and_then(T::fact))
    }

    /// Also returns the version from which to watch.
    pub async fn list<T: Object>(
        &self,
        namespace: Option<&str>,
        field_selector: &str,
    ) -> Result<(Vec<T::Fact>, String), ApiError> {
        #[derive(Deserialize)]
        struct List<T> {
            metadata: objects::Metadata,
            items: Vec<T>,
        }
        let (mut facts, mut next) = (Vec::new(), String::new());
        loop {
            let query =
                [("fieldSelector", field_selector), ("limit", PAGE_ITEMS), ("continue", &next)];
            let request = self.request(Method::GET, &T::path(namespace))?.query(&query);
            let List::<T> { metadata, items } = read(request).await?;
            facts.extend(items.into_iter().filter_map(T::fact));
            next = metadata.r#continue;
            if next.is_empty() {
                return Ok((facts, metadata.resource_version));
            }
        }
    }

    pub async fn patch(&self, path: &str, patch: &Value) -> Result<(), ApiError> {
        let request =
            self.request(Method::PATCH, path)?.header(CONTENT_TYPE, "application/merge-patch+json");
        send(request.body(patch.to_string())).await.map(drop)
    }

    pub async fn create(&self, path: &str, object: &Value) -> Result<(), ApiError> {
        send(self.request(Method::POST, path)?.json(object)).await.map(drop)
    }

    async fn find<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>, ApiError> {
        match read(self.request(Method::GET, path)?).await {
            Err(error) if error.is(StatusCode::NOT_FOUND) => Ok(None),
            answer => answer.map(Some),
        }
    }

    fn request(&self, method: Method, path: &str) -> Result<RequestBuilder, ApiError> {
        // Kubelet replaces it every hour.
        let token = fs::read_to_string(&self.token_file)?;
        let request = self.http.request(method, format!("{}/{path}", self.url));
        Ok(request.bearer_auth(token.trim()).timeout(CALL_TIMEOUT))
    }
}

async fn send(request: RequestBuilder) -> Result<Response, ApiError> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body: Value = response.json().await.unwrap_or_default();
    let message = body["message"].as_str().map_or_else(|| status.to_string(), str::to_owned);
    Err(ApiError::Refused { status, message })
}

async fn read<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, ApiError> {
    Ok(serde_json::from_slice(&send(request).await?.bytes().await?)?)
}
