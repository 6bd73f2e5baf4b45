//! The store against a model, on a disk in memory that misbehaves, and on real files.

mod cold_log;
mod costs;
mod cuts;
mod damage;
mod files;
mod memory_disk;
mod model;
mod moving_logs;
mod ordering;
mod pools;
mod random;
mod renaming;
mod rig;
mod samples;
mod snapshots;
mod space;
mod unreadable;
mod unwritable;
mod write_offs;
