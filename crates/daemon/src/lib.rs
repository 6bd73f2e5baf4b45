//! What each of Baton's processes needs: a data folder of its own, and a port for monitoring.

mod folder;
mod monitor;

pub use folder::{DataFolder, FolderError, Problem, write_atomically};
pub use monitor::{Monitor, Response};
