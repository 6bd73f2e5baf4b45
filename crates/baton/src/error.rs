//! What can go wrong in a command, and the exit code that tells a script which.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Usage(String),
    #[error("can't reach {uri}; run this on {host}, as a user who may")]
    OutOfReach { uri: String, host: String },
    #[error(transparent)]
    Api(#[from] baton_api::Error),
    #[error(
        "no answer from {api}: {cause}. Is the controller running, and is that its API's address?"
    )]
    Unreachable { api: String, cause: String },
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Conflict(String),
    /// What was asked for goes on, but we have stopped waiting.
    #[error("{0}")]
    Unfinished(String),
    /// A repeat would find that volume in its way.
    #[error(
        "{cause}. Volume {name} may be left, without the image: delete it if so, and import again"
    )]
    MaybeLeft { name: String, cause: Box<Error> },
    #[error("a promise was broken")]
    Violated,
    #[error("part of the workload could not be carried out")]
    Incomplete,
    #[error(transparent)]
    Bench(#[from] baton_bench::Error),
    #[error(transparent)]
    Backup(#[from] baton_backup::Error),
    #[error("interrupted")]
    Interrupted,
    #[error("{0} failed: {1}")]
    Program(String, String),
    #[error("{path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Local(#[from] baton_local::Error),
    #[error(transparent)]
    Pki(#[from] baton_net::PkiError),
    #[error(transparent)]
    Io(#[from] io::Error),
    /// From a role's own crate, or about its config.
    #[error(transparent)]
    Role(Box<dyn std::error::Error + Send + Sync>),
    /// Another error, which a script has asked to get as JSON.
    #[error("{0}")]
    Json(Box<Error>),
}

impl Error {
    pub fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.to_owned(), cause }
    }

    /// Whether what was asked for may have been done all the same.
    pub fn is_unanswered(&self) -> bool {
        matches!(self.exit_code(), TRY_AGAIN | FAILED)
    }

    pub fn report(&self) -> ExitCode {
        match self {
            Self::Json(error) => eprintln!("{}", error.to_json()),
            _ => eprintln!("error: {self}"),
        }
        ExitCode::from(self.exit_code())
    }

    /// In the shape of the API's errors.
    fn to_json(&self) -> serde_json::Value {
        let code = match self {
            Self::Api(error) => error.code().map(|code| code.to_string()),
            _ => None,
        };
        let retryable = self.exit_code() == TRY_AGAIN;
        serde_json::json!({ "code": code, "message": self.to_string(), "retryable": retryable })
    }

    fn exit_code(&self) -> u8 {
        use baton_backup::Error as Backup;
        match self {
            Self::Usage(_) | Self::Bench(baton_bench::Error::Workload { .. }) => USAGE,
            Self::Incomplete | Self::Bench(_) => INCOMPLETE,
            Self::OutOfReach { .. } => USAGE,
            Self::NotFound(_) => NOT_FOUND,
            Self::Conflict(_) => CONFLICT,
            Self::Unreachable { .. } | Self::Unfinished(_) => TRY_AGAIN,
            Self::Api(error) => match error.code().map(baton_api::Code::status) {
                Some(400) => USAGE,
                Some(401 | 403) => NOT_ALLOWED,
                Some(404) => NOT_FOUND,
                Some(409) => CONFLICT,
                Some(429 | 503) => TRY_AGAIN,
                Some(507) => NO_ROOM,
                _ => FAILED,
            },
            Self::Backup(error) => match error {
                Backup::Usage(_) | Backup::Damaged { .. } => USAGE,
                Backup::NotFound(_) => NOT_FOUND,
                Backup::Denied(_) => NOT_ALLOWED,
                Backup::NoRoom(_) => NO_ROOM,
                Backup::Storage(_) | Backup::Unreadable { .. } | Backup::Overtaken(_) => TRY_AGAIN,
                Backup::Disk(_) => FAILED,
            },
            Self::Json(error) => error.exit_code(),
            _ => FAILED,
        }
    }
}

const FAILED: u8 = 1;
const USAGE: u8 = 2;
const NOT_FOUND: u8 = 3;
const CONFLICT: u8 = 4;
const NOT_ALLOWED: u8 = 5;
const NO_ROOM: u8 = 6;
const TRY_AGAIN: u8 = 7;
/// So that 1 from a benchmark always means a broken promise.
const INCOMPLETE: u8 = 8;
