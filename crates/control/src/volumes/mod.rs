//! The calls about volumes.

pub mod changes;
pub mod creation;
pub mod deletion;
pub mod gathering;
pub mod last_copies;
pub mod v18;
pub mod v20;
pub mod views;
