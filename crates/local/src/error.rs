//! Why a local cluster can't be started or steered, with what to do about it.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Shape(String),
    #[error("{dir} holds a cluster with {key} = {has}, not {asked}; use that, or another folder")]
    OtherShape { dir: PathBuf, key: String, has: String, asked: String },
    #[error("the cluster in {0} is already running; stop it first")]
    Running(PathBuf),
    #[error("no cluster is running in {0}; start one with `baton up --dir {0}`")]
    NotRunning(PathBuf),
    #[error("{0} is in use; stop the program that listens there (was {1} restarted by hand?)")]
    AddressInUse(SocketAddrV4, String),
    #[error("found no free loopback addresses and ports; is the loopback interface up?")]
    NoAddresses,
    #[error("another local cluster is using this one's addresses ({0}/20); stop it first")]
    SubnetInUse(Ipv4Addr),
    #[error("{name} ended before it was ready; {log} ends with:\n{tail}")]
    Ended { name: String, log: PathBuf, tail: String },
    #[error("{name} was not ready after {waited:.0?}; {log} ends with:\n{tail}")]
    NotReady { name: String, waited: Duration, log: PathBuf, tail: String },
    #[error("{0} is already running")]
    Started(String),
    #[error("{0} is not running")]
    Stopped(String),
    #[error(transparent)]
    Pki(#[from] baton_net::PkiError),
    #[error("{path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
}

/// Says which file an I/O error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::Io { path: path.to_owned(), cause: cause.into() })
    }
}
