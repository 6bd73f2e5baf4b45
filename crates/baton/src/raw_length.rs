//! How long a raw disk says that it is. A pipe that breaks ends like any other, so only this shows that it has.

use crate::foreign::SECTOR_BYTES;

/// The structure at the disk's start that gives a length, and the bytes that it needs.
pub fn stated_in(start: &[u8]) -> Option<(&'static str, u64)> {
    let start = Start(start);
    let table = start.gpt().or(start.mbr()).map(|bytes| ("partition table", bytes));
    table.or(start.ext().or(start.xfs()).map(|bytes| ("file system", bytes)))
}

struct Start<'a>(&'a [u8]);

impl Start<'_> {
    /// Up to the header's copy, which is in the last sector.
    fn gpt(&self) -> Option<u64> {
        self.expect(512, b"EFI PART")?;
        self.little(512 + 32, 8)?.checked_add(1)?.checked_mul(SECTOR_BYTES)
    }

    fn mbr(&self) -> Option<u64> {
        const PROTECTIVE: u64 = 0xee;
        self.expect(510, b"\x55\xaa")?;
        let mut end = 0;
        for entry in (446..510).step_by(16) {
            // A boot sector has the same mark, and code in place of the table.
            self.little(entry, 1).filter(|flag| [0, 0x80].contains(flag))?;
            if ![0, PROTECTIVE].contains(&self.little(entry + 4, 1)?) {
                end = end.max(self.little(entry + 8, 4)? + self.little(entry + 12, 4)?);
            }
        }
        (end > 0).then_some(end * SECTOR_BYTES)
    }

    /// Its magic is short, so the block size and the revision must be likely too.
    fn ext(&self) -> Option<u64> {
        self.expect(1024 + 56, b"\x53\xef").and(self.expect(1024 + 76, &[1, 0, 0, 0]))?;
        let shift = self.little(1024 + 24, 4).filter(|it| *it <= 6)?;
        Some(self.little(1024 + 4, 4)? * (1024 << shift))
    }

    fn xfs(&self) -> Option<u64> {
        self.expect(0, b"XFSB")?;
        let block_bytes = u32::from_be_bytes(*self.0.get(4..)?.first_chunk()?);
        u64::from_be_bytes(*self.0.get(8..)?.first_chunk()?).checked_mul(block_bytes.into())
    }

    fn expect(&self, at: usize, bytes: &[u8]) -> Option<()> {
        self.0.get(at..)?.starts_with(bytes).then_some(())
    }

    fn little(&self, at: usize, length: usize) -> Option<u64> {
        Some(self.0.get(at..at + length)?.iter().rfold(0, |sum, &byte| sum << 8 | u64::from(byte)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stated(fields: &[(usize, &[u8])]) -> Option<u64> {
        let mut start = vec![0; 2048];
        fields.iter().for_each(|(at, it)| start[*at..][..it.len()].copy_from_slice(it));
        stated_in(&start).map(|(_, bytes)| bytes)
    }

    #[test]
    fn partition_tables_and_file_systems_say_how_long_their_disk_is() {
        let mark = (510, &b"\x55\xaa"[..]);
        let second = (462, &[0x80, 0, 0, 0, 0x83, 0, 0, 0, 0, 8, 0, 0, 0, 8][..]);
        assert_eq!(stated(&[mark, second]), Some(2 << 20));
        assert_eq!(stated(&[mark, second, (446, b"code")]), None);
        assert_eq!(stated(&[mark, (512, b"EFI PART"), (544, &[0xff, 7])]), Some(1 << 20));
        let ext = [(1028, &[0, 1][..]), (1048, &[2]), (1080, b"\x53\xef"), (1100, &[1])];
        assert_eq!(stated(&ext), Some(1 << 20));
        assert_eq!(stated(&[(0, b"XFSB\0\0\x10\0"), (14, &[1])]), Some(1 << 20));
        assert_eq!((stated(&[mark]), stated_in(b"XFSB")), (None, None));
    }
}
