//! The one shape of every error.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::words;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: Code,
    /// What went wrong, and what to do about it.
    pub message: String,
    /// The same call may succeed later.
    pub retryable: bool,
}

impl ApiError {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), retryable: matches!(code.status(), 429 | 503) }
    }
}

words! {
    Code {
        Malformed = "malformed",
        Unauthorized = "unauthorized",
        Forbidden = "forbidden",
        NotFound = "not_found",
        /// The name is taken by something with other arguments.
        Exists = "exists",
        /// The name stands for something else than the call means, or that has changed.
        Changed = "changed",
        Attached = "attached",
        Exported = "exported",
        Migrating = "migrating",
        Aborted = "aborted",
        AlreadySwitched = "already_switched",
        /// A volume would lose its majority, or its third replica for good.
        Unsafe = "unsafe",
        Conflict = "conflict",
        Busy = "busy",
        Unavailable = "unavailable",
        /// The catalog's rebuild is under way.
        Rebuilding = "rebuilding",
        NoRoom = "no_room",
    }
}

impl Code {
    /// The HTTP status that goes with it.
    pub fn status(self) -> u16 {
        match self {
            Self::Malformed => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Exists
            | Self::Changed
            | Self::Attached
            | Self::Exported
            | Self::Migrating
            | Self::Aborted
            | Self::AlreadySwitched
            | Self::Unsafe
            | Self::Conflict => 409,
            Self::Busy => 429,
            Self::Unavailable | Self::Rebuilding => 503,
            Self::NoRoom => 507,
        }
    }
}
