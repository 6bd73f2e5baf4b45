//! Keys and certificates: what proves that a process is one member of one cluster.
//!
//! ```text
//!  Authority ──signs──▶ Certificate ──is checked against──▶ Trust
//!  controllers' ca.key  a member's cert.pem                 a member's ca.pem
//! ```
//!
//! A member keeps one key until its name joins again. Its [`Credentials`] take new certificates while it runs.
//!
//! Handshakes ignore the calendar, so that neither a wrong clock nor a missed renewal stops I/O.
//! Only controllers look at a certificate's expiry: to renew it, and to bar a newcomer.

mod authority;
mod certificate;
mod credentials;
mod key;
mod metrics_token;
mod pinned;
mod signed;

use std::path::{Path, PathBuf};
use std::{fs, io};

use baton_proto::{Identity, NAME_RULE};

pub use authority::{Authority, CERTIFICATE_LIFE};
pub use certificate::{Certificate, ClusterId, Trust, serial_after, unix_s};
pub(crate) use certificate::{certified_in, identity_in, server_name};
pub use credentials::Credentials;
pub use key::{Fingerprint, Key, PublicKey};
pub use pinned::trusting_only;

const TRUST_FILE: &str = "ca.pem";
const CHAIN_FILE: &str = "cert.pem";

#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    #[error("can't read {}: {reason}", path.display())]
    Read { path: PathBuf, reason: String },
    #[error("can't write {}: {error}", path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("{0:?} can't be a member's name, which must be {NAME_RULE}")]
    BadName(String),
    #[error("can't make a certificate: {0}")]
    Generate(#[from] rcgen::Error),
    #[error("that is not {0}")]
    Malformed(&'static str),
    #[error("the certificate is not from the cluster's authority, or not for this key: {0}")]
    Invalid(#[from] rustls::Error),
    #[error("the certificates are older than those in use")]
    Stale,
    #[error("the credentials in {} don't belong together ({error}); join again", folder.display())]
    Inconsistent { folder: PathBuf, error: Box<PkiError> },
    #[error("the credentials in {} are those of {found}, not of {wanted}", folder.display())]
    OtherMember { folder: PathBuf, found: Identity, wanted: Identity },
}

/// Reads a file, and names it in any complaint about its contents.
fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, PkiError>) -> Result<T, PkiError> {
    let failed = |reason: String| PkiError::Read { path: path.to_owned(), reason };
    let text = fs::read_to_string(path).map_err(|error| failed(error.to_string()))?;
    parse(&text).map_err(|error| failed(error.to_string()))
}

fn write(folder: &Path, file: &str, text: &str) -> Result<(), PkiError> {
    write_with(baton_daemon::write_atomically, folder, file, text)
}

fn write_secret(folder: &Path, file: &str, text: &str) -> Result<(), PkiError> {
    write_with(baton_daemon::write_secret, folder, file, text)
}

fn write_with(
    write: impl FnOnce(PathBuf, &[u8]) -> io::Result<()>,
    folder: &Path,
    file: &str,
    text: &str,
) -> Result<(), PkiError> {
    let written = baton_daemon::create_folder(folder)
        .and_then(|()| write(folder.join(file), text.as_bytes()));
    written.map_err(|error| PkiError::Write { path: folder.join(file), error })
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the kernel provides randomness");
    bytes
}
