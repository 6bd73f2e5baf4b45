//! How a command finds its cluster.

use std::error::Error as _;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, iter};

use baton_api::{Client, Host, Paging};
use baton_local::Manifest;

use crate::error::Error;
use crate::output::Output;

/// How long one of several controllers has to show that it works.
const PROBE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster", about = None, long_about = None)]
pub struct Remote {
    /// The folder of a cluster that `baton up` runs, in place of --api and --token
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// The controllers' URLs, with commas between; the first that works is used
    #[arg(long, global = true, env = "BATON_API", value_name = "URL", value_delimiter = ',')]
    api: Vec<String>,
    /// The API token; other users can read it here, but not in the environment
    #[arg(long, global = true, env = "BATON_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The cluster's ca.pem, for an https URL
    #[arg(long, global = true, env = "BATON_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// How long to repeat a call that fails as retryable
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 15)]
    retry_for: u64,
    /// Print JSON, errors too, and no progress
    #[arg(long, global = true)]
    json: bool,
}

impl Remote {
    /// Runs a command against the cluster.
    pub fn call(
        &self,
        command: impl AsyncFnOnce(&Client, Output) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let result = runtime.block_on(async {
            let (api, client) = self.connect().await?;
            let client = client.retrying_for(Duration::from_secs(self.retry_for));
            let result = command(&client, Output { json: self.json }).await;
            result.map_err(|error| explain(&api, error))
        });
        result.map_err(|error| if self.json { Error::Json(error.into()) } else { error })
    }

    /// Picks a controller. A wrong address or authority is told at once, not after retries.
    async fn connect(&self) -> Result<(String, Client), Error> {
        let (apis, token) = self.find()?;
        let mut failure = None;
        for (index, api) in apis.iter().enumerate() {
            let client = client(api, &token, self.ca.as_deref())?;
            let paging = Paging { after: None, limit: Some(1) };
            let is_last = index + 1 == apis.len();
            match tokio::time::timeout(PROBE, client.page::<Host>(&paging)).await {
                Ok(Err(error @ baton_api::Error::Transport(_))) => {
                    failure = Some(explain(api, error.into()));
                }
                Ok(Err(error)) if error.is_retryable() && !is_last => {}
                Err(_) if !is_last => {}
                _ => return Ok((api.clone(), client)),
            }
        }
        Err(failure.expect("the last controller is taken unless it fails"))
    }

    fn find(&self) -> Result<(Vec<String>, String), Error> {
        match (&self.dir, self.api.as_slice(), &self.token) {
            (Some(dir), ..) => {
                let Manifest { processes, token, .. } = Manifest::read(dir)?;
                Ok((processes.into_iter().filter_map(|process| process.api).collect(), token))
            }
            (None, [], _) => Err(Error::Usage(
                "which cluster? Give --dir DIR, or set BATON_API and BATON_TOKEN".into(),
            )),
            (None, _, None) => Err(Error::Usage("set BATON_TOKEN to an API token".into())),
            (None, apis, Some(token)) => Ok((apis.to_vec(), token.clone())),
        }
    }
}

pub fn client(api: &str, token: &str, ca: Option<&Path>) -> Result<Client, Error> {
    match (api.split_once("://"), ca) {
        (Some(("http", _)), _) => Ok(Client::new(api, token)),
        (Some(("https", _)), Some(ca)) => {
            Ok(Client::with_authority(api, token, &fs::read(ca).map_err(Error::file(ca))?)?)
        }
        (Some(("https", _)), None) => {
            Err(Error::Usage(format!("set BATON_CA to the cluster's ca.pem, to trust {api}")))
        }
        _ => Err(Error::Usage(format!("{api:?} is not a URL such as https://10.0.0.1:7400"))),
    }
}

/// Of a failed connection's layers of errors, only the innermost says anything.
fn explain(api: &str, error: Error) -> Error {
    let Error::Api(baton_api::Error::Transport(error)) = &error else { return error };
    let innermost = iter::successors(error.source(), |&error| error.source()).last();
    let cause = innermost.unwrap_or(error).to_string();
    Error::Unreachable { api: api.to_owned(), cause }
}
