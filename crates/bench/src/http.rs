//! Calls to a process's metrics port. The client blocks, so each is made on a thread of its own.

use std::io;
use std::time::Duration;

use baton_local::http::{fetch, request};
use tokio::task::spawn_blocking;

const TIMEOUT: Duration = Duration::from_secs(5);

/// The body of a successful answer. A port on loopback takes any token.
pub async fn get(url: String, token: String) -> io::Result<String> {
    spawn_blocking(move || fetch(request("GET", &url, TIMEOUT).bearer_auth(token))).await?
}

pub async fn post(url: String) -> io::Result<()> {
    spawn_blocking(move || fetch(request("POST", &url, TIMEOUT)).map(drop)).await?
}
