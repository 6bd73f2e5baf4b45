//! What can keep a run from being carried out.

use std::io;
use std::path::PathBuf;

/// Why a run, or a part of one, could not be carried out. A broken promise is not an error but a
/// finding: see [`crate::Violation`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path}: {problem}")]
    Workload { path: PathBuf, problem: String },
    #[error(transparent)]
    Cluster(#[from] baton_local::Error),
    #[error(transparent)]
    Api(#[from] baton_api::Error),
    #[error("could not {action}: {cause}")]
    Io { action: String, cause: io::Error },
    #[error("a worker has gone, or does not follow the protocol")]
    WorkerLost,
    #[error("gave up on {0}, with no fault in the way")]
    GaveUp(String),
    #[error("{0}")]
    Impossible(String),
    #[error("interrupted")]
    Interrupted,
}

/// Says what was being done when an I/O error came.
pub(crate) trait Doing<T> {
    fn doing(self, action: impl Into<String>) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> Doing<T> for Result<T, E> {
    fn doing(self, action: impl Into<String>) -> Result<T, Error> {
        self.map_err(|cause| Error::Io { action: action.into(), cause: cause.into() })
    }
}
