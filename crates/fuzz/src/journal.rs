//! A used disk with some bytes changed, opened and read to its end.
//!
//! Checksums would stop nearly every edit at the door, so an edit may also mend its block's
//! checksum, and so reach the decoders behind. Then the store may believe anything, but must not
//! crash while it opens. Without that, it must serve only what was written.

use baton_core::store::StoreEvent;
use baton_core::store::prelude::*;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Blocks, Time, checksum};
use baton_sim::{Dice, Image, Model, SimDisk, SimQueue, ms};
use baton_store::ShardStore;
use baton_store::drive::{Buffer, Device, Operation};

use crate::trio::{BLOCKS_WRITTEN, Trio, VOLUME, contents, open};

const SECTOR_BYTES: usize = 512;

thread_local! {
    /// The disk, and where its sealed blocks and its other blocks are.
    static USED: (Image, [Vec<u64>; 2]) = {
        let [disk, ..] = Trio::after_a_long_life().disks;
        let image = disk.device().image();
        let used = image.written().map(|at| (at, read(&disk, at)));
        let (sealed, other): (Vec<_>, _) = used.partition(|(_, block)| sealed_bytes(block).is_some());
        (image, [sealed, other].map(|blocks| blocks.into_iter().map(|(at, _)| at).collect()))
    };
}

/// The input is a series of edits: what kind, which block, where in it, and the new byte.
pub fn run(input: &[u8]) {
    let (image, places) = USED.with(Clone::clone);
    let (disk, mut is_forged) = (SimDisk::new(Dice::new(0), Model::FOLDER, image), false);
    for &[kind, which, which_low, at, at_low, byte] in input.as_chunks().0 {
        let places = &places[usize::from(kind & 1)];
        let place = places[usize::from(u16::from_be_bytes([which, which_low])) % places.len()];
        let mut buffer = read(&disk, place);
        let sealed = sealed_bytes(&buffer).unwrap_or(BLOCK_BYTES);
        buffer[usize::from(u16::from_be_bytes([at, at_low])) % BLOCK_BYTES] = byte;
        if kind & 3 == 2 {
            let sum = seal(&buffer[..sealed]);
            buffer[..4].copy_from_slice(&sum);
            is_forged = true;
        }
        let offset = place * BLOCK_BYTES as u64;
        disk.run(&mut Operation::Write { offset, buffer: buffer.into(), durable: true })
            .expect("it has room");
    }
    if let (Some(store), false) = (open(&disk), is_forged) {
        read_back(store, &disk);
    }
}

fn read_back(mut store: ShardStore<SimQueue>, disk: &SimDisk) {
    for first in (0..BLOCKS_WRITTEN).filter(|_| store.state(VOLUME).is_some()).collect::<Vec<_>>() {
        store.read(first.into(), VOLUME, Blocks { first, count: 1 });
    }
    for now in (0..20).map(|step| Time(0) + ms(10 * step)) {
        disk.device().advance(now);
        while let Some(event) = store.poll_event(now) {
            if let StoreEvent::Read { ticket, result: Ok(payload), .. } = event {
                // A journal that is cut short ends before some of the writes.
                let is_blank = payload.data.iter().all(|&byte| byte == 0);
                assert!(is_blank || payload == contents(ticket as u32), "block {ticket}");
            }
        }
        store.submit(now);
    }
}

fn read(disk: &SimDisk, place: u64) -> Buffer {
    let offset = place * BLOCK_BYTES as u64;
    let mut operation = Operation::Read { offset, buffer: Buffer::zeroed(BLOCK_BYTES) };
    disk.run(&mut operation).expect("it is sound");
    operation.into_buffer().expect("a read has a buffer")
}

/// A frame's checksum covers its block, and a label's or a root's one sector.
fn sealed_bytes(block: &[u8]) -> Option<usize> {
    [BLOCK_BYTES, SECTOR_BYTES].into_iter().find(|&bytes| block[..4] == seal(&block[..bytes]))
}

fn seal(block: &[u8]) -> [u8; 4] {
    checksum(&block[4..]).to_le_bytes()
}

pub fn samples() -> Vec<Vec<u8>> {
    let edits = (0..3).flat_map(|kind| (0..=255).step_by(5).map(move |which| (kind, which)));
    edits.map(|(kind, which)| vec![kind, 0, which, 0, 12 + which % 64, 0xff]).collect()
}
