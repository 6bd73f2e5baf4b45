//! Calls to a process's metrics port. The client blocks, so each is made on a thread of its own.

use std::io;
use std::time::Duration;

use tokio::task::spawn_blocking;

const TIMEOUT: Duration = Duration::from_secs(5);

/// The body of a successful answer.
pub async fn get(url: String) -> io::Result<String> {
    let get = || client().get(url).call()?.body_mut().read_to_string();
    spawn_blocking(get).await?.map_err(ureq::Error::into_io)
}

pub async fn post(url: String) -> io::Result<()> {
    let post = || client().post(url).send_empty().map(drop);
    spawn_blocking(post).await?.map_err(ureq::Error::into_io)
}

fn client() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).build().new_agent()
}
