//! The sum of a backup: one hash of all that its file adds to a chain.
//!
//! It covers what the tables say the disk holds, and not the file's bytes, since QEMU moves a file's
//! labels whenever it opens one for writing. So damage to a table counts as much as damage to data.
//! Sums are stored in users' backups: what goes into one must never change.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crate::qcow2::numbers;

pub const CLUSTER_BYTES: u64 = 64 << 10;
/// Stands for the sum of what a full backup builds on.
pub const NO_BASE: &str = "none";

/// What one file holds, apart from its backing file.
pub struct Contents {
    pub sum: String,
    /// The parts of the disk for which it has data or zeros, in order.
    runs: Vec<Range<u64>>,
}

impl Contents {
    /// Reads all of it. The error is `InvalidData` or `UnexpectedEof` for a file that is not laid out
    /// as a backup is. The offsets are those of QEMU's docs/interop/qcow2.txt.
    pub async fn read(file: &File, base_sum: &str) -> io::Result<Self> {
        Self::visit(file, base_sum, |_, _| Ok(())).await
    }

    /// The same, and shows `each` every cluster's place on the disk, and its data. Zeros have none.
    pub async fn visit(
        file: &File,
        base_sum: &str,
        mut each: impl FnMut(Range<u64>, &[u8]) -> io::Result<()>,
    ) -> io::Result<Self> {
        const ENTRIES: u64 = CLUSTER_BYTES / 8;
        const ZEROS: u64 = 1;

        let header = numbers(file, 0, 10)?;
        let (cluster_bits, size_bytes) = (header[2] as u32, header[3]);
        let (cipher, tables, l1_at, features) =
            (header[4] >> 32, header[4] as u32, header[5], header[9]);
        let needed = size_bytes.div_ceil(ENTRIES * CLUSTER_BYTES);
        if (cluster_bits, cipher, features) != (CLUSTER_BYTES.ilog2(), 0, 0)
            || needed > tables.into()
        {
            return Err(io::Error::new(ErrorKind::InvalidData, "its header is not a backup's"));
        }

        let mut hasher = blake3::Hasher::new();
        hasher.update(base_sum.as_bytes()).update(&size_bytes.to_be_bytes());
        let (mut runs, mut buffer) = (Vec::<Range<u64>>::new(), vec![0; CLUSTER_BYTES as usize]);
        for table in 0..needed {
            let entry = numbers(file, l1_at.saturating_add(8 * table), 1)?[0];
            let Some(table_at) = place(entry)? else { continue };
            let starts = (table * ENTRIES * CLUSTER_BYTES..size_bytes).step_by(buffer.len());
            for (start, entry) in starts.zip(numbers(file, table_at, ENTRIES)?) {
                let end = size_bytes.min(start.saturating_add(CLUSTER_BYTES));
                let (at, length) = match place(entry & !ZEROS)? {
                    _ if entry & ZEROS != 0 => (0, 0),
                    Some(at) => (at, end - start),
                    None => continue,
                };
                let data = &mut buffer[..length as usize];
                file.read_exact_at(data, at)?;
                each(start..end, data)?;
                hasher.update(&start.to_be_bytes()).update(blake3::hash(data).as_bytes());
                match runs.last_mut() {
                    Some(run) if run.end == start => run.end = end,
                    _ => runs.push(start..end),
                }
                // So that a signal is noticed.
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(Self { sum: hasher.finalize().to_string(), runs })
    }

    /// Whether it leaves none of these bytes to its backing file.
    pub fn covers(&self, bytes: &Range<u64>) -> bool {
        let run = self.runs.get(self.runs.partition_point(|run| run.end <= bytes.start));
        run.is_some_and(|run| run.start <= bytes.start && bytes.end <= run.end)
    }
}

/// Where in the file a table's entry points, if anywhere. A backup has no compressed clusters.
fn place(entry: u64) -> io::Result<Option<u64>> {
    const IS_UNSHARED: u64 = 1 << 63;
    const OFFSET: u64 = (1 << 56) - CLUSTER_BYTES;
    match entry & !(IS_UNSHARED | OFFSET) {
        0 => Ok(Some(entry & OFFSET).filter(|at| *at != 0)),
        _ => Err(io::Error::new(ErrorKind::InvalidData, "its tables are not a backup's")),
    }
}
