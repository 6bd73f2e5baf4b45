//! Data that says which write it came from, and where it belongs.

use std::ops::Range;

use baton_proto::VolumeId;
use bytes::Bytes;

pub const SECTOR_BYTES: u64 = 512;

const LABEL_BYTES: usize = 16;

fn label(write: u64, volume: VolumeId, sector: u64) -> [u8; LABEL_BYTES] {
    (u128::from(write) | u128::from(sector) << 64 | u128::from(volume.0) << 96).to_le_bytes()
}

/// What the write with this number, which is above 0, puts in these sectors.
pub fn stamped(write: u64, volume: VolumeId, sectors: Range<u64>) -> Bytes {
    let labels = sectors.map(|s| [label(write, volume, s); SECTOR_BYTES as usize / LABEL_BYTES]);
    labels.collect::<Vec<_>>().into_flattened().into_flattened().into()
}

/// The write that `bytes` came from, 0 for zeros, or `None` if no write put that in this sector.
pub fn origin(bytes: &[u8], volume: VolumeId, sector: u64) -> Option<u64> {
    let write = u64::from_le_bytes(*bytes.first_chunk()?);
    let expected = if write == 0 { [0; LABEL_BYTES] } else { label(write, volume, sector) };
    let repeats = bytes[LABEL_BYTES..] == bytes[..bytes.len() - LABEL_BYTES];
    (bytes[..LABEL_BYTES] == expected && repeats).then_some(write)
}
