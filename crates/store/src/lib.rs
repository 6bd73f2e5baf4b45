//! A shard's log-structured store, over a disk trait.

pub mod disk;
