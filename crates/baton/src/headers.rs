//! The headers of other hypervisors' images, which are read before qemu-img sees them.
//!
//! qemu-img opens the files that a VMDK names, ignores a VHD's parent, and reads zeros past the end
//! of a file that has been cut short. So only an image that is whole in its one file passes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::chain::Format;
use crate::foreign::SECTOR_BYTES;

const NOT_ALONE: &str = "names other files, or is a part or a delta of a disk. If you trust it, \
                         flatten it with `qemu-img convert`";
const CUT_SHORT: &str = "is damaged, or has been cut short";
const UNREADABLE: &str = "can't be read in that format: it is damaged, cut short or of another";

pub fn check(file: &File, format: Format) -> Result<(), &'static str> {
    let image = Image { file, length: file.metadata().map_err(|_| UNREADABLE)?.len() };
    match format {
        Format::Vmdk => image.vmdk(),
        Format::Vhd => image.vhd(),
        Format::Vdi => image.vdi(),
        // QEMU follows no VHDX to its parent. It refuses those, and any that lacks a whole sector.
        Format::Vhdx => require(image.bytes(0, 8)? == b"vhdxfile", UNREADABLE)
            .and(require(image.length.is_multiple_of(SECTOR_BYTES), CUT_SHORT)),
        Format::Raw | Format::Qcow2 => unreachable!("those are our own formats"),
    }
}

/// qemu-img names a VMDK's extent after the path that it was given, and VMware opens that name.
pub fn name_extent(vmdk: &File, name: &str) -> io::Result<()> {
    let mut descriptor = vec![0; 20 * SECTOR_BYTES as usize];
    vmdk.read_exact_at(&mut descriptor, SECTOR_BYTES)?;
    let text = String::from_utf8(descriptor).map_err(io::Error::other)?;
    let parts = text.split_once("SPARSE \"").and_then(|it| Some((it.0, it.1.split_once('"')?.1)));
    let (before, after) =
        parts.ok_or_else(|| io::Error::other("its descriptor names no extent"))?;
    let mut descriptor = format!("{before}SPARSE \"{name}\"{after}").into_bytes();
    descriptor.resize(text.len(), 0);
    vmdk.write_all_at(&descriptor, SECTOR_BYTES)
}

struct Image<'a> {
    file: &'a File,
    length: u64,
}

impl Image<'_> {
    /// The offsets are those of VMware's Virtual Disk Format 5.0.
    fn vmdk(&self) -> Result<(), &'static str> {
        const DESCRIPTOR_SECTORS_MAX: u64 = 2048;
        const HAS_MARKERS: u64 = 1 << 17;
        if self.bytes(0, 4)? != b"KDMV" {
            let start = self.bytes(0, self.length.min(4096))?;
            let is_descriptor = String::from_utf8_lossy(&start).contains("createType");
            return Err(if is_descriptor || start.starts_with(b"COWD") {
                NOT_ALONE
            } else {
                UNREADABLE
            });
        }
        // With no capacity of its own, the extents that its descriptor names are opened.
        require(self.little(12, 8)? != 0 && self.little(28, 8)? == 1, NOT_ALONE)?;
        // QEMU looks for a parent in the first 20 sectors, whatever size the header gives.
        let sectors = self.little(36, 8)?.clamp(20, DESCRIPTOR_SECTORS_MAX);
        let text = self.bytes(
            SECTOR_BYTES,
            self.length.saturating_sub(SECTOR_BYTES).min(sectors * SECTOR_BYTES),
        )?;
        let text =
            String::from_utf8_lossy(text.split(|byte| *byte == 0).next().unwrap_or_default());
        let is_extent = |line: &&str| {
            ["RW", "RDONLY", "NOACCESS"].iter().any(|it| line.trim_start().starts_with(it))
        };
        let is_whole =
            ["\"monolithicSparse\"", "\"streamOptimized\""].iter().any(|it| text.contains(it));
        let has_parent = text.contains("parentFileNameHint");
        require(is_whole && !has_parent && text.lines().filter(is_extent).count() == 1, NOT_ALONE)?;
        // `qemu-img check` finds any other cut than one within the last grain.
        let (grain, overhead) = (self.little(20, 8)?, self.little(64, 8)?);
        let data = (self.length / SECTOR_BYTES).checked_sub(overhead).ok_or(CUT_SHORT)?;
        require(self.little(8, 4)? & HAS_MARKERS != 0 || data.is_multiple_of(grain), CUT_SHORT)
    }

    /// The offsets are those of Microsoft's Virtual Hard Disk Image Format Specification.
    fn vhd(&self) -> Result<(), &'static str> {
        const FIXED: &[u8] = &[0, 0, 0, 2];
        const DYNAMIC: &[u8] = &[0, 0, 0, 3];
        let is_footer = |sector: &[u8]| sector.starts_with(b"conectix");
        let first = self.bytes(0, SECTOR_BYTES)?;
        let last = self.bytes(self.length - SECTOR_BYTES, SECTOR_BYTES)?;
        require(is_footer(&last), UNREADABLE)?;
        match &last[60..64] {
            // QEMU would obey what the guest has written to its first sector.
            FIXED => require(
                !is_footer(&first),
                "is a fixed VHD that begins like another: give --format raw",
            ),
            DYNAMIC => require(is_footer(&first) && &first[60..64] == DYNAMIC, CUT_SHORT),
            _ => Err(NOT_ALONE),
        }
    }

    /// The offsets are those of VirtualBox's header of version 1.1.
    fn vdi(&self) -> Result<(), &'static str> {
        const DYNAMIC_OR_STATIC: [u64; 2] = [1, 2];
        require(self.little(0x40, 4)? == 0xbeda_107f, UNREADABLE)?;
        require(DYNAMIC_OR_STATIC.contains(&self.little(0x4c, 4)?), NOT_ALONE)?;
        let (data_at, size) = (self.little(0x158, 4)?, self.little(0x170, 8)?);
        let (block_bytes, allocated) = (self.little(0x178, 4)?, self.little(0x184, 4)?);
        require(block_bytes > 0, UNREADABLE)?;
        // Only the disk's last block can be short, and it need not be the last in the file.
        let last_at = self.little(0x154, 4)? + 4 * u64::from((size / block_bytes) as u32);
        let is_short = size % block_bytes > 0 && self.little(last_at, 4)? + 1 == allocated;
        let unused = if is_short { block_bytes - size % block_bytes } else { 0 };
        let stored = block_bytes * allocated;
        require(self.length >= data_at + (stored - unused).max(stored.min(size)), CUT_SHORT)
    }

    fn bytes(&self, at: u64, length: u64) -> Result<Vec<u8>, &'static str> {
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, at).map(|()| bytes).map_err(|_| UNREADABLE)
    }

    fn little(&self, at: u64, length: u64) -> Result<u64, &'static str> {
        Ok(self.bytes(at, length)?.into_iter().rfold(0, |sum, byte| sum << 8 | u64::from(byte)))
    }
}

fn require(holds: bool, objection: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(objection)
}
