//! The JSON types of Baton's HTTP API, and a [`Client`] for it. Every call is safe to repeat.

mod attachment;
mod authority_file;
mod backup;
mod capacity;
mod catalog;
mod client;
mod cluster;
mod error;
mod keys;
mod maintenance;
mod meant;
mod snapshot;
mod token;
mod top;
mod version;
mod volume;

pub use attachment::*;
pub use authority_file::*;
pub use backup::*;
pub use capacity::*;
pub use catalog::*;
pub use client::*;
pub use cluster::*;
pub use error::*;
pub use keys::*;
pub use maintenance::*;
pub use meant::*;
pub use snapshot::*;
pub use token::*;
pub use top::*;
pub use version::*;
pub use volume::*;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Part of a collection, in order of name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `after` that asks for the next page, or null on the last.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Paging {
    /// Start after this name.
    pub after: Option<String>,
    /// The most items to return: 1 to 1,000, and 100 if left out.
    pub limit: Option<usize>,
}

/// [`Paging`], for a collection that can be searched.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Search {
    /// Start after this name.
    pub after: Option<String>,
    /// The most items to return: 1 to 1,000, and 100 if left out.
    pub limit: Option<usize>,
    /// Part of its name, in either case. For a volume, also part of its VM's or last VM's name, or all of its host's; for a
    /// snapshot, part of a volume's. A page may then be short or empty, and still have a `next`.
    pub matching: Option<String>,
}

/// Defines an enum of plain words that prints as it is spelled in JSON.
macro_rules! words {
    ($(#[$meta:meta])* $name:ident { $($(#[$doc:meta])* $variant:ident = $word:tt,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema)]
        pub enum $name {
            $($(#[$doc])* #[serde(rename = $word)] $variant,)*
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(match self { $(Self::$variant => $word,)* })
            }
        }
    };
}
use words;
