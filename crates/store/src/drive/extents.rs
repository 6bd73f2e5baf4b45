//! What a file system has allocated to a file, by `FIEMAP`.

use std::fs::File;
use std::ops::Range;

use rustix::io::retry_on_intr;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

/// The flags of an extent that do not make a write to it need room: last, unwritten and merged.
const PLAIN: u32 = 0x1 | 0x800 | 0x1000;

/// The kernel's `struct fiemap`, without its extents.
#[repr(C)]
#[derive(Default)]
struct Header {
    start: u64,
    length: u64,
    flags: u32,
    mapped_extents: u32,
    extent_count: u32,
    reserved: u32,
}

/// Its `struct fiemap_extent`.
#[repr(C)]
#[derive(Default)]
struct Extent {
    logical: u64,
    physical: u64,
    length: u64,
    reserved64: [u64; 2],
    flags: u32,
    reserved: [u32; 3],
}

#[repr(C)]
struct Request(Header, Extent);

/// Whether all of the range has room that no other file shares. False if the file system won't say.
pub fn has_own_room(file: &File, mut range: Range<u64>) -> bool {
    // Room past a file's end may be taken back.
    if !file.metadata().is_ok_and(|it| it.len() >= range.end) {
        return false;
    }
    while !range.is_empty() {
        let is_own = |it: &Extent| it.logical <= range.start && it.flags & !PLAIN == 0;
        match first_extent(file, &range).filter(is_own).map(|it| it.logical + it.length) {
            Some(end) if end > range.start => range.start = end,
            _ => return false,
        }
    }
    true
}

#[allow(unsafe_code)]
fn first_extent(file: &File, range: &Range<u64>) -> Option<Extent> {
    const FIEMAP: Opcode = opcode::read_write::<Header>(b'f', 11);
    let (start, length) = (range.start, range.end - range.start);
    let header = Header { start, length, extent_count: 1, ..Header::default() };
    let mut request = Request(header, Extent::default());
    // SAFETY: that call writes the header and as many extents as it names, and keeps no pointer.
    retry_on_intr(|| unsafe { ioctl(file, Updater::<FIEMAP, _>::new(&mut request)) }).ok()?;
    (request.0.mapped_extents == 1).then_some(request.1)
}
