//! What can go wrong with a repository.

use std::error::Error as _;
use std::{env, io, iter};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A bad location, name or key.
    #[error("{0}")]
    Usage(String),
    #[error("{0}")]
    NotFound(String),
    #[error("the repository's object {object} {sign}")]
    Damaged { object: String, sign: String },
    /// The storage answers for other objects. It may yet do so for this one.
    #[error("the repository's object {object} can't be read: {cause}")]
    Unreadable { object: String, cause: String },
    #[error("the repository refuses access: {0}")]
    Denied(String),
    #[error("{0}")]
    NoRoom(String),
    /// It is safe to repeat.
    #[error("the repository failed: {0}")]
    Storage(String),
    /// It is safe to repeat.
    #[error("{0}; try again")]
    Overtaken(&'static str),
    #[error("a volume's export failed: {0}")]
    Disk(String),
}

pub(crate) const MISSING: &str = "is missing";
pub(crate) const CHANGED: &str = "is damaged, or has been changed";
/// The library gives a server's status and code only as text.
const BUCKET_IS_FULL: [&str; 2] = ["507 Insufficient Storage", "QuotaExceeded</Code>"];

impl Error {
    pub(crate) fn damaged(object: impl ToString, sign: impl ToString) -> Self {
        Self::Damaged { object: object.to_string(), sign: sign.to_string() }
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        use io::ErrorKind::*;
        use object_store::Error as Store;
        let causes = || iter::successors(error.source(), |&it| it.source());
        let kind = causes().find_map(|it| it.downcast_ref::<io::Error>()).map(io::Error::kind);
        let mut text = error.to_string();
        // Of a failed connection's layers of errors, only the innermost says anything.
        if let Some(cause) =
            causes().last().map(ToString::to_string).filter(|it| !text.contains(it))
        {
            text = format!("{text}: {cause}");
        }
        let text = without_secrets(&text, |name| env::var(name).ok());
        match (&error, kind) {
            _ if BUCKET_IS_FULL.iter().any(|it| text.contains(it)) => Self::NoRoom(text),
            (Store::PermissionDenied { .. } | Store::Unauthenticated { .. }, _)
            | (_, Some(PermissionDenied | ReadOnlyFilesystem)) => Self::Denied(text),
            (_, Some(StorageFull | QuotaExceeded)) => Self::NoRoom(text),
            _ if text.contains("NoSuchBucket") => {
                Self::NotFound("that bucket does not exist; create it first".into())
            }
            _ => Self::Storage(text),
        }
    }
}

/// A worker reports its errors to the cluster, and a bucket's answer may echo the request, even in
/// hex. So only its code and its message are kept.
fn without_secrets(text: &str, variable: impl Fn(&str) -> Option<String>) -> String {
    let mut kept = text.to_owned();
    if let Some((before, answer)) = text.split_once("<Error") {
        let element = |name| {
            let (_, rest) = answer.split_once(&format!("<{name}>"))?;
            Some(format!("<{name}>{}</{name}>", rest.split('<').next()?))
        };
        kept = before.to_owned();
        kept.extend(["Code", "Message"].into_iter().filter_map(element));
    }
    // The secret access key is never sent.
    match variable("AWS_SESSION_TOKEN").filter(|it| !it.trim().is_empty()) {
        Some(token) => kept.replace(token.trim(), "…"),
        None => kept,
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        object_store::Error::Generic { store: "folder", source: error.into() }.into()
    }
}

impl From<baton_nbd_client::Error> for Error {
    fn from(error: baton_nbd_client::Error) -> Self {
        match error {
            baton_nbd_client::Error::Refused(baton_nbd_client::Errno::NOSPC) => {
                Self::NoRoom("the cluster has no room for the backup's data".into())
            }
            _ => Self::Disk(error.to_string()),
        }
    }
}
