//! Whether all that a qcow2 file's tables point to is in the file.
//!
//! QEMU reads zeros beyond a file's end, and `qemu-img check` overlooks a cut within the last cluster.
//! The offsets are those of QEMU's docs/interop/qcow2.txt.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use crate::foreign::SECTOR_BYTES;

const OFFSET: u64 = (1 << 56) - SECTOR_BYTES;
const IS_COMPRESSED: u64 = 1 << 62;
const IS_ZEROS: u64 = 1;
const HAS_ZSTD: u64 = 1 << 3;
const HAS_SUBCLUSTERS: u64 = 1 << 4;

/// The error is `UnexpectedEof` if it has been cut short. Its header must have been checked.
pub async fn check_length(file: &File) -> io::Result<()> {
    let (header, length) = (numbers(file, 0, 10)?, file.metadata()?.len());
    let (cluster_bits, size_bytes, l1_at) = (header[2] as u32, header[3], header[5]);
    let features = if header[0] as u32 == 3 { header[9] } else { 0 };
    let (cluster_bytes, words) =
        (1 << cluster_bits, 1 + u64::from(features & HAS_SUBCLUSTERS != 0));
    let is_whole = |entry: &[u64], wanted: u64| {
        if entry[0] & IS_COMPRESSED != 0 {
            let (bits, entry) = (70 - cluster_bits, entry[0] % IS_COMPRESSED);
            let (at, sectors) = (entry % (1 << bits), (entry >> bits) + 1);
            // The file may end within the last sector, so only the data can tell.
            return (at / SECTOR_BYTES + sectors) * SECTOR_BYTES <= length
                || unpacks(file, at, cluster_bytes, features & HAS_ZSTD != 0).is_ok();
        }
        let stored = match entry {
            [_, bitmap] => cluster_bytes / 32 * u64::from(32 - (*bitmap as u32).leading_zeros()),
            _ if entry[0] & IS_ZEROS != 0 => 0,
            _ => cluster_bytes,
        };
        stored == 0 || entry[0] & OFFSET == 0 || (entry[0] & OFFSET) + stored.min(wanted) <= length
    };
    let table_span = cluster_bytes / 8 / words * cluster_bytes;
    for table in 0..size_bytes.div_ceil(table_span) {
        let table_at = numbers(file, l1_at.saturating_add(8 * table), 1)?[0] & OFFSET;
        if table_at != 0 {
            let entries = numbers(file, table_at, cluster_bytes / 8)?;
            let starts = (table * table_span..size_bytes).step_by(cluster_bytes as usize);
            if !starts
                .zip(entries.chunks(words as usize))
                .all(|(at, it)| is_whole(it, size_bytes - at))
            {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        // So that a signal is noticed.
        tokio::task::coop::consume_budget().await;
    }
    Ok(())
}

fn unpacks(mut file: &File, at: u64, cluster_bytes: u64, is_zstd: bool) -> io::Result<()> {
    let mut cluster = vec![0; cluster_bytes as usize];
    file.seek(SeekFrom::Start(at))?;
    match is_zstd {
        true => zstd::Decoder::new(file)?.read_exact(&mut cluster),
        false => flate2::read::DeflateDecoder::new(file).read_exact(&mut cluster),
    }
}

pub fn numbers(file: &File, at: u64, count: u64) -> io::Result<Vec<u64>> {
    let mut numbers = vec![[0; 8]; count as usize];
    file.read_exact_at(numbers.as_flattened_mut(), at)?;
    Ok(numbers.into_iter().map(u64::from_be_bytes).collect())
}
