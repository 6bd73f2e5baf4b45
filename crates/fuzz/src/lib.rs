//! The fuzz targets. Each takes any bytes, and panics if Baton mishandles them.
//!
//! `fuzz/` runs them under libFuzzer, and this crate's tests on random edits of their samples.

pub mod journal;
pub mod nbd;
pub mod shard;
mod trio;
pub mod vhost_user;
pub mod wire;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Sound inputs, for a fuzzer to start from.
    pub samples: fn() -> Vec<Vec<u8>>,
}

pub const NBD: Target = Target { name: "nbd", run: nbd::run, samples: nbd::samples };
pub const WIRE: Target = Target { name: "wire", run: wire::run, samples: wire::samples };
pub const SHARD: Target = Target { name: "shard", run: shard::run, samples: shard::samples };
pub const JOURNAL: Target =
    Target { name: "journal", run: journal::run, samples: journal::samples };
pub const VHOST_USER: Target =
    Target { name: "vhost_user", run: vhost_user::run, samples: vhost_user::samples };
