//! Data that says which write it came from, and where it belongs.

use std::ops::Range;

use baton_proto::{VolumeId, checksum};
use bytes::Bytes;

pub const SECTOR_BYTES: u64 = 512;

const LABEL_BYTES: usize = 16;

fn label(write: u64, volume: VolumeId, sector: u64) -> [u8; LABEL_BYTES] {
    (u128::from(write) | u128::from(sector) << 64 | u128::from(volume.0) << 96).to_le_bytes()
}

/// It ends with its own CRC, as many real records do. So all full blocks have the same CRC, and a
/// store that goes by that will take one for another.
fn contents(write: u64, volume: VolumeId, sector: u64) -> [u8; SECTOR_BYTES as usize] {
    let mut bytes = [0; SECTOR_BYTES as usize];
    if write > 0 {
        bytes.as_chunks_mut().0.fill(label(write, volume, sector));
        let (body, sum) = bytes.split_last_chunk_mut().expect("a sector is longer");
        *sum = checksum(body).to_le_bytes();
    }
    bytes
}

/// What the write with this number, which is above 0, puts in these sectors.
pub fn stamped(write: u64, volume: VolumeId, sectors: Range<u64>) -> Bytes {
    sectors.map(|it| contents(write, volume, it)).collect::<Vec<_>>().into_flattened().into()
}

/// The write that `bytes` came from, 0 for zeros, or `None` if no write put that in this sector.
pub fn origin(bytes: &[u8], volume: VolumeId, sector: u64) -> Option<u64> {
    let write = u64::from_le_bytes(*bytes.first_chunk()?);
    (bytes == contents(write, volume, sector)).then_some(write)
}
