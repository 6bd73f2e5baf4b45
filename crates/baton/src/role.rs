//! `run` and `check`, which nodes, host agents and controllers all have.

use std::fs;
use std::path::{Path, PathBuf};

use baton_net::Credentials;
use baton_proto::Role;
use serde::de::DeserializeOwned;

use crate::error::Error;
use crate::logging::Logging;
use crate::output;

type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Run the process in the foreground, until it is stopped
    Run {
        /// Its settings, in TOML; deploy/config has an example for each role
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        logging: Box<Logging>,
        /// For a host agent that restarts: only say whether this program can take over from it
        #[arg(long = baton_host::ASK_FLAG, hide = true)]
        is_asked: bool,
        /// The same: take over from it
        #[arg(long = baton_host::TAKE_OVER_FLAG, hide = true)]
        takes_over: bool,
    },
    /// Check a config file and the certificates and drives that it names, and start nothing
    Check {
        /// Its settings, in TOML; deploy/config has an example for each role
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Verb {
    pub fn run(self, role: Role) -> Result<(), Error> {
        match self {
            Self::Run { config, is_asked: true, .. } => {
                let answer = |config| Ok(baton_host::answer_predecessor(&config)?);
                load_config(&config).and_then(answer).map_err(Error::Role)
            }
            Self::Run { config, logging, takes_over, .. } => {
                baton_local::die_with_launcher()?;
                logging.install();
                if role == Role::Node {
                    crate::allocator::suit_a_node();
                }
                #[cfg(feature = "planted-bugs")]
                plant_bug()?;
                serve(role, &config, takes_over).map_err(Error::Role)
            }
            Self::Check { config } => {
                let checked = check(role, &config).map_err(Error::Role)?;
                if role == Role::Node {
                    let check = |it| Ok(baton_node::check_drives(&it, &checked)?);
                    load_config(&config).and_then(check).map_err(Error::Role)?;
                }
                let (identity, cluster) = (checked.identity(), checked.cluster());
                output::print(&format!(
                    "{} is good: {identity} of cluster {cluster}",
                    config.display()
                ))
            }
        }
    }
}

fn serve(role: Role, config: &Path, takes_over: bool) -> Outcome<()> {
    match role {
        Role::Node => Ok(baton_node::run(load_config(config)?)?),
        Role::Host => {
            let inheritance = baton_host::Inheritance::take(takes_over);
            let config = load_config(config)?;
            crate::allocator::suit_an_agent();
            Ok(baton_host::run(config, inheritance)?)
        }
        Role::Control => Ok(baton_control::run(load_config(config)?)?),
    }
}

pub fn check(role: Role, config: &Path) -> Outcome<Credentials> {
    match role {
        Role::Node => Ok(baton_node::check(&load_config(config)?)?),
        Role::Host => Ok(baton_host::check(&load_config(config)?)?),
        Role::Control => Ok(baton_control::check(&load_config(config)?)?),
    }
}

pub fn load_config<T: DeserializeOwned>(path: &Path) -> Outcome<T> {
    let text = fs::read_to_string(path).map_err(Error::file(path))?;
    let malformed = |error| format!("{}: {}", path.display(), without_values(&error, &text));
    crate::local_paths::check_config(&toml::from_str(&text).map_err(malformed)?)?;
    Ok(toml::from_str(&text).map_err(malformed)?)
}

/// The library's own words quote the line and its value, which may be a token.
fn without_values(error: &toml::de::Error, text: &str) -> String {
    let message = match error.message().rsplit_once(", expected ") {
        Some((found, wanted)) if found.starts_with("invalid ") => format!("expected {wanted}"),
        _ => error.message().to_owned(),
    };
    let span = error.span().filter(|span| span.end > 0);
    let Some(before) = span.and_then(|span| text.get(..span.start)) else { return message };
    let start = before.rfind('\n').map_or(0, |at| at + 1);
    let (line, column) = (before.matches('\n').count() + 1, before[start..].chars().count() + 1);
    let is_setting =
        |it: &&str| !it.is_empty() && it.bytes().all(|b| matches!(b, b'a'..=b'z' | b'_'));
    let setting = text[start..].split_once(['=', '.']).map(|it| it.0.trim()).filter(is_setting);
    let setting = setting.map(|name| format!(", in `{name}`")).unwrap_or_default();
    format!("line {line}, column {column}{setting}: {message}")
}

#[cfg(feature = "planted-bugs")]
fn plant_bug() -> Result<(), Error> {
    let Ok(name) = std::env::var("BATON_PLANTED_BUG") else { return Ok(()) };
    let bug: baton_proto::planted::Bug =
        name.parse().map_err(|_| Error::Usage(format!("no planted bug is named {name}")))?;
    tracing::warn!(name, "this process has a planted bug, and will give wrong answers");
    bug.plant_in_process();
    Ok(())
}
