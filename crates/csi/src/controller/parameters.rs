//! Sizes and limits, as callers ask for them.

use std::ops::RangeInclusive;

use baton_api::Limits;
use baton_proto::limits::{BLOCK_BYTES, VOLUME_BLOCKS_MAX};
use tonic::Status;

use crate::messages::{CapacityRange, Map};

pub const SIZE_MAX: u64 = VOLUME_BLOCKS_MAX * BLOCK_BYTES as u64;
/// For a caller that asks for no size, as Kubernetes never does.
const DEFAULT_SIZE: u64 = 1 << 30;
/// Of the parameters that the sidecars add by themselves.
const SIDECARS_PREFIX: &str = "csi.storage.k8s.io/";

/// The sizes that a caller would take.
pub struct Sizes(RangeInclusive<u64>);

impl Sizes {
    pub fn of(range: Option<&CapacityRange>) -> Result<Self, Status> {
        let (least, most) = range.map_or((0, 0), |it| (it.required_bytes, it.limit_bytes));
        match (u64::try_from(least), u64::try_from(most)) {
            (Ok(least), Ok(0)) => Ok(Self(least..=u64::MAX)),
            (Ok(least), Ok(most)) if least <= most => Ok(Self(least..=most)),
            _ => Err(Status::invalid_argument(format!(
                "{least} to {most} bytes is no range of sizes"
            ))),
        }
    }

    pub fn contains(&self, bytes: u64) -> bool {
        self.0.contains(&bytes)
    }

    /// The smallest that a volume can have, if it must hold so many bytes already.
    pub fn smallest(&self, content: Option<u64>) -> Result<u64, Status> {
        let (least, most, block) = (*self.0.start(), *self.0.end(), BLOCK_BYTES as u64);
        let size = match content {
            None if least == 0 => DEFAULT_SIZE.min(most / block * block).max(block),
            Some(content) if content >= least => content,
            _ => least.next_multiple_of(block),
        };
        if size > most.min(SIZE_MAX) {
            return Err(Status::out_of_range(format!(
                "the volume would have {size} bytes, which is above the limit of {}. Sizes are multiples of \
                 4 KiB, and never below those of their sources",
                most.min(SIZE_MAX)
            )));
        }
        Ok(size)
    }
}

/// What a StorageClass and then a VolumeAttributesClass make of the limits. What they leave out stays.
pub fn limits(mut limits: Limits, parameters: &[&Map]) -> Result<Limits, Status> {
    for (key, value) in parameters.iter().flat_map(|it| own(it)) {
        let limit = match key.as_str() {
            "iops" => &mut limits.iops,
            "bytesPerSecond" => &mut limits.bytes_per_s,
            _ => {
                let why = format!("there is no parameter {key:?}: use iops and bytesPerSecond");
                return Err(Status::invalid_argument(why));
            }
        };
        *limit = match value.parse() {
            _ if value == "unlimited" => None,
            Ok(number @ 1..) => Some(number),
            _ => {
                let why =
                    format!("{key} must be a positive number or \"unlimited\", not {value:?}");
                return Err(Status::invalid_argument(why));
            }
        };
    }
    Ok(limits)
}

pub fn own(parameters: &Map) -> impl Iterator<Item = (&String, &String)> {
    parameters.iter().filter(|(key, _)| !key.starts_with(SIDECARS_PREFIX))
}
