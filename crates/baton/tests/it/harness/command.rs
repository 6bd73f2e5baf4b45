//! Running programs, and judging how they ended.

use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::{BATON, wait_until};

/// `baton`, with arguments that hold no spaces, and no cluster from our own environment.
pub fn baton(words: &str) -> Command {
    let mut command = Command::new(BATON);
    command.args(words.split_whitespace());
    command.env_remove("BATON_API").env_remove("BATON_TOKEN").env_remove("BATON_CA");
    command
}

/// Runs a program, with arguments that hold no spaces.
pub fn run(words: &str) -> Ran {
    let mut words = words.split_whitespace();
    Ran::from(Command::new(words.next().unwrap()).args(words).env("LC_ALL", "C"))
}

/// A program that runs until this is dropped, or the thread that started it is killed.
pub struct Background(Child);

impl Background {
    /// `more` are arguments that may hold spaces.
    pub fn start(words: &str, more: &[&str]) -> Self {
        Self::spawn(Self::command(words).args(more))
    }

    /// For [`spawn`](Self::spawn), once it has been given a folder or a log.
    pub fn command(words: &str) -> Command {
        let mut command = Command::new("setpriv");
        command.arg("--pdeathsig=KILL").args(words.split_whitespace()).stdin(Stdio::null());
        command
    }

    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    /// Sends the signal, and waits for the program's end.
    #[track_caller]
    pub fn end_with(mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        wait_until("the program ended", || !self.is_running());
        self.0.wait().unwrap()
    }

    pub fn kill(&self) {
        kill_process(Pid::from_child(&self.0), Signal::KILL).unwrap();
    }

    #[track_caller]
    pub fn wait_for_success(&mut self) {
        wait_until("the program ended", || !self.is_running());
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A program that has run to its end.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl From<&mut Command> for Ran {
    fn from(command: &mut Command) -> Self {
        let output = command.output();
        let output =
            output.unwrap_or_else(|error| panic!("{command:?}: {error}; run `make setup`"));
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into());
        Self { code: output.status.code(), stdout, stderr }
    }
}

impl Ran {
    /// What a success printed.
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.code, Some(0), "{}\n{}", self.stdout, self.stderr);
        self.stdout
    }

    /// Asserts this exit code, and a complaint that says that much.
    #[track_caller]
    pub fn failed(self, code: i32, mentions: &str) {
        assert!(self.code == Some(code) && self.stderr.contains(mentions), "{self:?}");
    }
}
