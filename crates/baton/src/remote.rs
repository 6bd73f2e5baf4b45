//! How a command finds its cluster.

use std::error::Error as _;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, iter};

use baton_api::Client;
use baton_local::Manifest;
use baton_proto::Role;
use tokio::runtime::Runtime;

use crate::error::Error;
use crate::install::Paths;
use crate::output::Output;
use crate::pasted;

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster", about = None, long_about = None)]
pub struct Remote {
    /// The folder of a cluster that `baton up` runs, in place of --api and --token
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// The controllers' URLs, with commas between; any one that works will do
    #[arg(long, global = true, env = "BATON_API", value_name = "URL", value_delimiter = ',')]
    api: Vec<String>,
    /// The API token; other users can read it here, but not in the environment
    #[arg(long, global = true, env = "BATON_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A file with the API token, which then counts in place of --token
    #[arg(long, global = true, env = "BATON_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The cluster's ca.pem, for an https URL
    #[arg(long, global = true, env = "BATON_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// How long to repeat a call that fails as retryable
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 15)]
    retry_for: u64,
    /// Print JSON, errors too, and no progress
    #[arg(long, global = true)]
    json: bool,
    #[arg(skip)]
    has_many_threads: bool,
}

impl Remote {
    /// For a command that moves data itself.
    pub fn on_many_threads(self) -> Self {
        Self { has_many_threads: true, ..self }
    }

    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.retry_for)
    }

    /// Runs a command against the cluster.
    pub fn call(
        &self,
        command: impl AsyncFnOnce(&Client, Output) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.run(async |out| {
            let (apis, token, ca) = self.find()?;
            let client = client(&apis, &token, ca.as_deref())?;
            let client = client.retrying_for(self.patience());
            let result = async {
                client.probe().await?;
                command(&client, out).await
            };
            result.await.map_err(|error| explain(&apis, error))
        })
    }

    /// Runs a command, which may need no cluster.
    pub fn run(&self, command: impl AsyncFnOnce(Output) -> Result<(), Error>) -> Result<(), Error> {
        let runtime = if self.has_many_threads { Runtime::new()? } else { runtime()? };
        let result = runtime.block_on(command(Output { json: self.json }));
        // After a failure, some threads may still be waiting for an export.
        runtime.shutdown_timeout(Duration::from_secs(1));
        result.map_err(|error| if self.json { Error::Json(error.into()) } else { error })
    }

    /// What leads another `baton` to the same cluster.
    pub fn environment(&self) -> Result<Vec<(&'static str, OsString)>, Error> {
        let (apis, token, ca) = self.find()?;
        let paths = [("BATON_CA", ca), ("BATON_TOKEN_FILE", self.token_file.clone())];
        let paths = paths.into_iter().filter_map(|(key, path)| Some((key, path?.into())));
        Ok(paths
            .chain([("BATON_API", apis.join(",").into()), ("BATON_TOKEN", token.into())])
            .collect())
    }

    fn own_token(&self) -> Result<Option<String>, Error> {
        let read = |file: &PathBuf| fs::read_to_string(file).map_err(Error::file(file));
        let text = self.token_file.as_ref().map(read).transpose()?.or(self.token.clone());
        text.as_deref().map(pasted::api_token).transpose()
    }

    /// The controllers' URLs, a token, and the authority to trust.
    fn find(&self) -> Result<(Vec<String>, String, Option<PathBuf>), Error> {
        let installed = Paths::of_system();
        let apis = self.api.iter().map(|it| pasted::api_url(it)).filter(|it| !it.is_empty());
        match (&self.dir, Vec::from_iter(apis).as_slice()) {
            (Some(dir), _) => {
                let Manifest { processes, token, .. } = Manifest::read(dir)?;
                Ok((processes.into_iter().filter_map(|process| process.api).collect(), token, None))
            }
            (None, []) if installed.config(Role::Control).exists() => {
                let (api, token, ca) = installed.own_controller()?;
                Ok((vec![api], self.own_token()?.unwrap_or(token), Some(ca)))
            }
            (None, []) => Err(Error::Usage(
                "which cluster? Give --dir DIR, set BATON_API and BATON_TOKEN, or run this as root \
                 on a controller's machine"
                    .into(),
            )),
            (None, apis) => {
                let missing = || Error::Usage("set BATON_TOKEN to an API token, or BATON_TOKEN_FILE".into());
                Ok((apis.to_vec(), self.own_token()?.ok_or_else(missing)?, self.ca.clone()))
            }
        }
    }
}

/// For a deletion, which has nothing to do if the name is free.
pub fn if_found<T>(looked_up: Result<T, baton_api::Error>) -> Result<Option<T>, Error> {
    match looked_up {
        Err(error) if error.code() == Some(baton_api::Code::NotFound) => Ok(None),
        looked_up => Ok(Some(looked_up?)),
    }
}

/// For a deletion of id 0, which nothing has. That only confirms an earlier deletion of the name.
pub fn unless_changed(answer: Result<(), baton_api::Error>) -> Result<(), Error> {
    match answer {
        Err(error) if error.code() == Some(baton_api::Code::Changed) => Ok(()),
        answer => Ok(answer?),
    }
}

pub fn runtime() -> Result<Runtime, Error> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

/// A controller's API is plain HTTP on loopback, and only there.
pub fn url(api: SocketAddr) -> String {
    format!("{}://{api}", if api.ip().is_loopback() { "http" } else { "https" })
}

pub fn client(apis: &[String], token: &str, ca: Option<&Path>) -> Result<Client, Error> {
    let is_https = |api: &&String| api.starts_with("https://");
    if let Some(api) = apis.iter().find(|api| !is_https(api) && !api.starts_with("http://")) {
        return Err(Error::Usage(format!("{api:?} is not a URL such as https://10.0.0.1:7400")));
    }
    match (apis.iter().find(is_https), ca) {
        (None, _) => Ok(Client::new(apis, token)),
        (Some(_), Some(ca)) => {
            let pem = fs::read(ca).map_err(Error::file(ca))?;
            Ok(Client::with_tls(apis, token, baton_api::tls_trusting_file(ca, &pem)?))
        }
        (Some(api), None) => {
            Err(Error::Usage(format!("set BATON_CA to the cluster's ca.pem, to trust {api}")))
        }
    }
}

/// Of a failed connection's layers of errors, only the innermost says anything.
pub fn explain(apis: &[String], error: Error) -> Error {
    let Error::Api(baton_api::Error::Transport(error)) = &error else { return error };
    let innermost = iter::successors(error.source(), |&error| error.source()).last();
    let cause = innermost.unwrap_or(error).to_string();
    Error::Unreachable { api: apis.join(" or "), cause }
}
