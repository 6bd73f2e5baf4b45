//! The store against a model, on a disk in memory that misbehaves, and on real files.

mod cuts;
mod damage;
mod files;
mod memory_disk;
mod model;
mod random;
mod renaming;
mod rig;
mod ring;
mod space;
mod unreadable;
mod unwritable;
