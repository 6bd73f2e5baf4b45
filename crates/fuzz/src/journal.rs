//! A used disk with some bytes changed, opened and read to its end.
//!
//! Checksums would stop nearly every edit at the door, so an edit may also mend its block's
//! checksum, and so reach the decoders behind. Then the store may believe anything, but must not
//! crash while it opens. Without that, it must serve only what was written.

use baton_core::store::{Store, StoreEvent};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Blocks, Time, checksum};
use baton_sim::{Dice, Image, SimDisk, ms};
use baton_store::disk::{Buffer, Disk, Operation};
use baton_store::{Config, LogStore};

use crate::trio::{BLOCKS_WRITTEN, Trio, VOLUME, contents};

/// Further than the sample's journal goes.
const DISK_BLOCKS: u64 = 2048;

thread_local! {
    /// The disk, and where its sealed blocks and its other blocks are.
    static USED: (Image, [Vec<u64>; 2]) = {
        let mut disk = Trio::after_a_long_life().shards[0].store().disk().clone();
        let used: Vec<_> = (0..DISK_BLOCKS).map(|at| (at, read(&mut disk, at))).collect();
        let used = used.into_iter().filter(|(_, block)| block.iter().any(|&byte| byte != 0));
        let (sealed, other): (Vec<_>, _) = used.partition(|(_, block)| block[..4] == seal(block));
        let image = disk.device().image();
        (image, [sealed, other].map(|blocks| blocks.into_iter().map(|(at, _)| at).collect()))
    };
}

/// The input is a series of edits: what kind, which block, where in it, and the new byte.
pub fn run(input: &[u8]) {
    let (image, places) = USED.with(Clone::clone);
    let (mut disk, mut is_forged) = (SimDisk::new(Dice::new(0), image), false);
    for &[kind, which, which_low, at, at_low, byte] in input.as_chunks().0 {
        let places = &places[usize::from(kind & 1)];
        let place = places[usize::from(u16::from_be_bytes([which, which_low])) % places.len()];
        let mut buffer = read(&mut disk, place);
        buffer[usize::from(u16::from_be_bytes([at, at_low])) % BLOCK_BYTES] = byte;
        if kind & 3 == 2 {
            let sum = seal(&buffer);
            buffer[..4].copy_from_slice(&sum);
            is_forged = true;
        }
        let offset = place * BLOCK_BYTES as u64;
        disk.run(&mut Operation::Write { offset, buffer, durable: true }).expect("it has room");
    }
    if let (Ok(store), false) = (LogStore::open(disk, Config::tiny(), 0), is_forged) {
        read_back(store);
    }
}

fn read_back(mut store: LogStore<SimDisk>) {
    for first in (0..BLOCKS_WRITTEN).filter(|_| store.state(VOLUME).is_some()).collect::<Vec<_>>() {
        store.read(first.into(), VOLUME, Blocks { first, count: 1 });
    }
    for now in (0..20).map(|step| Time(0) + ms(10 * step)) {
        store.disk().device().advance(now);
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

fn read(disk: &mut SimDisk, place: u64) -> Buffer {
    let offset = place * BLOCK_BYTES as u64;
    let mut operation = Operation::Read { offset, buffer: Buffer::zeroed(BLOCK_BYTES) };
    disk.run(&mut operation).expect("it is sound");
    operation.into_buffer().expect("a read has a buffer")
}

fn seal(block: &[u8]) -> [u8; 4] {
    checksum(&block[4..]).to_le_bytes()
}

pub fn samples() -> Vec<Vec<u8>> {
    let edits = (0..3).flat_map(|kind| (0..=255).step_by(5).map(move |which| (kind, which)));
    edits.map(|(kind, which)| vec![kind, 0, which, 0, 12 + which % 64, 0xff]).collect()
}
