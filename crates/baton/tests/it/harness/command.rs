//! Running programs, and judging how they ended.

use std::process::Command;

use super::BATON;

/// `baton`, with arguments that hold no spaces, and no cluster from our own environment.
pub fn baton(words: &str) -> Command {
    let mut command = Command::new(BATON);
    command.args(words.split_whitespace());
    command.env_remove("BATON_API").env_remove("BATON_TOKEN").env_remove("BATON_CA");
    command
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
