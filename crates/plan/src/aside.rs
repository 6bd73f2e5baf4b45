//! The names of attachments that hold one leaving disk, so that its VM need not wait for its fence.

use baton_proto::{VolumeId, checksum};

pub const PREFIX: &str = "leaving-";

/// Of the disks that this VM has had.
pub fn prefix(vm: &str) -> String {
    format!("{PREFIX}{:08x}-", checksum(vm.as_bytes()))
}

pub fn name(vm: &str, volume: VolumeId) -> String {
    format!("{}{}", prefix(vm), volume.0)
}
