//! The controller: the catalog, placement, migrations and the HTTP API.

mod config;

pub use config::*;
