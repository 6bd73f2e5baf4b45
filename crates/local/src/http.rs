//! Plain HTTP that blocks, for looking at a local cluster's processes.

use std::io;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use reqwest::{Client, RequestBuilder};
use tokio::runtime::{self, Runtime};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Its own, so that a caller may be within another.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = runtime::Builder::new_multi_thread();
    runtime.worker_threads(2).thread_name("http").enable_all().build().expect("threads can start")
});

/// It keeps no connection, since the processes come and go. It trusts no authority, but needs TLS
/// settings all the same.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only gcc")]
static CLIENT: LazyLock<Client> = LazyLock::new(|| {
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    let client = Client::builder().tls_backend_preconfigured(tls).no_proxy();
    client.pool_max_idle_per_host(0).build().expect("these settings are valid")
});

pub fn request(method: &str, url: &str, timeout: Duration) -> RequestBuilder {
    CLIENT.request(method.parse().expect("it is a method"), url).timeout(timeout)
}

/// The answer's status and body.
pub fn send(request: RequestBuilder) -> io::Result<(u16, String)> {
    let (answer, answered) = mpsc::channel();
    let exchange = async move {
        let response = request.send().await?;
        reqwest::Result::Ok((response.status().as_u16(), response.text().await?))
    };
    RUNTIME.spawn(async move { answer.send(exchange.await) });
    answered.recv().map_err(io::Error::other)?.map_err(io::Error::other)
}

/// The body of a successful answer.
pub fn fetch(request: RequestBuilder) -> io::Result<String> {
    match send(request)? {
        (200..300, body) => Ok(body),
        (status, body) => Err(io::Error::other(format!("status {status}: {body}"))),
    }
}

pub(crate) fn get(url: &str, token: Option<&str>) -> Option<String> {
    let request = request("GET", url, ANSWER_TIMEOUT);
    fetch(token.into_iter().fold(request, RequestBuilder::bearer_auth)).ok()
}
