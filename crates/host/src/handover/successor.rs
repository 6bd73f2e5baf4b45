//! The program that is now at the agent's path: whether it can take over, and how it is started.

use std::ffi::OsString;
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::os::unix::fs::fchown;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, thread};

use baton_net::Credentials;
use baton_proto::Version;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::{FORMAT, Parcel};
use crate::{Config, Error};

/// The agent's own command line with this flag only answers, by its exit code, the [`Question`] on its stdin.
pub const ASK_FLAG: &str = "can-take-over";
/// With this one, its stdin is a parcel. A build that knows of none refuses both flags.
pub const TAKE_OVER_FLAG: &str = "take-over";

/// Set for a question if systemd would start the successor, which may then have other groups than this process.
const FRESH_START_VARIABLE: &str = "BATON_STARTS_AFRESH";

const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);

/// In JSON. Every release must be able to read every other's.
#[derive(Serialize, Deserialize)]
struct Question {
    format: u32,
    version: Version,
    fixed: Fixed,
}

/// The settings that connections and their exports depend on, or that could stop a successor from starting.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Fixed {
    cluster: String,
    name: String,
    address: IpAddr,
    metrics_port: u16,
    data: PathBuf,
    sockets: Option<PathBuf>,
    devices: bool,
}

impl Fixed {
    fn of(config: &Config, credentials: &Credentials) -> Self {
        let Config { name, address, metrics_port, data, sockets, devices, .. } = config.clone();
        let cluster = credentials.cluster().to_string();
        Self { cluster, name, address, metrics_port, data, sockets, devices }
    }
}

#[derive(Clone)]
pub struct Successor {
    program: OsString,
    arguments: Vec<OsString>,
    fixed: Fixed,
}

impl Successor {
    /// It is run as this process was, so a link at that path is followed anew.
    pub fn new(config: &Config, credentials: &Credentials) -> Self {
        let mut words = env::args_os().filter(|word| *word != *format!("--{TAKE_OVER_FLAG}"));
        let program = words.next().unwrap_or_default();
        Self { program, arguments: words.collect(), fixed: Fixed::of(config, credentials) }
    }

    /// Fails with the reason why it can't take over in a cluster at this version. It waits for the answer.
    pub fn ask(&self, version: Version, starts_afresh: bool) -> Result<(), String> {
        let question = Question { format: FORMAT, version, fixed: self.fixed.clone() };
        let program = self.program.display();
        match self.run_to_ask(&question, starts_afresh) {
            Ok(None) => Ok(()),
            Ok(Some(reason)) if reason.contains(ASK_FLAG) => {
                Err(format!("{program} is of a release that can't take over"))
            }
            Ok(Some(reason)) => Err(format!("{program} can't take over: {reason}")),
            Err(error) => Err(format!("can't run {program}: {error}")),
        }
    }

    /// Replaces this process. It returns only if that fails, and the agent can then go on.
    pub fn exec(&self, parcel: Parcel) -> io::Error {
        let error = match parcel.as_fd().try_clone_to_owned() {
            Ok(stdin) => self.command(TAKE_OVER_FLAG).stdin(stdin).exec(),
            Err(error) => error,
        };
        // The attempt has left the parcel as our stdin, and has made SIGPIPE fatal.
        parcel.discard();
        signal_hook::flag::register(signal_hook::consts::SIGPIPE, Arc::default())
            .err()
            .unwrap_or(error)
    }

    /// Returns its reason, if it refuses.
    fn run_to_ask(&self, question: &Question, starts_afresh: bool) -> io::Result<Option<String>> {
        let (stdin, mut asker) = io::pipe()?;
        asker.write_all(&serde_json::to_vec(question)?)?;
        drop(asker);
        let mut command = self.command(ASK_FLAG);
        command.envs(starts_afresh.then_some((FRESH_START_VARIABLE, "1")));
        let mut child =
            command.stdin(stdin).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
        let deadline = Instant::now() + ANSWER_TIME_MAX;
        while child.try_wait()?.is_none() {
            if Instant::now() >= deadline {
                child.kill().and_then(|()| child.wait())?;
                return Err(io::ErrorKind::TimedOut.into());
            }
            thread::sleep(Duration::from_millis(2));
        }
        let output = child.wait_with_output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let reason = said.lines().next().map(|it| it.trim_start_matches("error: ").to_owned());
        Ok((!output.status.success()).then(|| reason.unwrap_or(output.status.to_string())))
    }

    fn command(&self, flag: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(&self.arguments).arg(format!("--{flag}"));
        command
    }
}

/// Fails unless this build, with this config, can take over from the agent whose question is on stdin.
pub fn answer_predecessor(config: &Config) -> Result<(), Error> {
    let refuse = |reason: String| Err(Error::TakeOver(io::Error::other(reason)));
    let ours = Fixed::of(config, &crate::check(config)?);
    let question = serde_json::from_reader(io::stdin()).map_err(|it| Error::TakeOver(it.into()));
    let Question { format, version, fixed } = question?;
    if format != FORMAT {
        refuse(format!("it reads handovers of format {FORMAT}, and not of {format}"))
    } else if version != Version::NONE
        && !(Version::OLDEST_SERVED..=Version::NEWEST).contains(&version)
    {
        refuse(format!("it does not serve at the cluster's version, {version}"))
    } else if fixed != ours {
        let keys = "`name`, `address`, `metrics_port`, `data`, `sockets` or `devices`";
        refuse(format!("the config has another cluster, {keys}"))
    } else if env::var_os(FRESH_START_VARIABLE).is_none()
        && let Err(error) = try_group(config.socket_group_id()?)
    {
        let advice = "add it to the unit's `SupplementaryGroups`, which takes a restart";
        refuse(format!("it can't give sockets to `socket_group` ({error}): {advice}"))
    } else {
        Ok(())
    }
}

/// Has the kernel say whether this process may give a file of its own to the group.
fn try_group(group: Option<u32>) -> io::Result<()> {
    fchown(memfd_create("baton-trial", MemfdFlags::CLOEXEC)?, None, group)
}

#[cfg(test)]
mod tests {
    use baton_samples::{Postcard, sheet};

    #[test]
    fn the_question_and_the_state_match_the_samples() {
        sheet("handover", |sheet| {
            sheet.add_fixed::<super::Question>("question", crate::as_json());
            sheet.add_fixed::<crate::handover::State>("state", Postcard);
        });
    }
}
