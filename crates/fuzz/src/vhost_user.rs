//! A guest's rings, and its QEMU's messages, against the vhost-user-blk device.
//!
//! The input is the start of the guest's memory, and then messages as QEMU sends them. Each gets the descriptor
//! that its kind needs. After each the device takes all that it will, and is given answers of every kind.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::time::Duration;

use baton_core::agent::{Completion, DiskKey, IO_BYTES_MAX, Io};
use baton_host::nbd::Errno;
use baton_host::vhost_user::{Description, Device, Fault, Packet, Settings};
use baton_proto::{Generation, Time, VolumeId};
use bytes::BufMut;
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};

const PAGE_BYTES: usize = 4096;
const PAGES: usize = 8;
const IMAGE_BYTES: usize = 512;
/// Where the samples have the parts of their ring. Its descriptors come first.
const QUEUE_SIZE: u32 = 8;
const AVAILABLE_AT: usize = 128;
const USED_AT: usize = 160;
const TABLE_AT: usize = 256;
const HEADERS_AT: usize = 384;

const SET_FEATURES: u32 = 2;
const SET_MEM_TABLE: u32 = 5;
const SET_LOG_BASE: u32 = 6;
const GET_VRING_BASE: u32 = 11;
const SET_VRING_KICK: u32 = 12;
const SET_VRING_CALL: u32 = 13;
const LOG_ALL: u64 = 1 << 26;

struct Qemu {
    memory: File,
    log: File,
    /// Whether the device has been told to log, and has been given all of the log.
    is_logging: (bool, bool),
}

pub fn run(input: &[u8]) {
    let Some((image, mut messages)) = input.split_at_checked(IMAGE_BYTES) else { return };
    let mut qemu =
        Qemu { memory: file(PAGES * PAGE_BYTES), log: file(1), is_logging: (false, false) };
    qemu.memory.write_all_at(image, 0).unwrap();
    let settings = Settings::new(DiskKey { volume: VolumeId(1), generation: Generation(1) });
    let description = Description { size_bytes: 1 << 20, serial: "serial".into() };
    let registry = Rc::new(mio::Poll::new().unwrap().registry().try_clone().unwrap());
    let start =
        |settings| Device::new(settings, description.clone(), registry.clone(), mio::Token(0));
    let (mut device, mut step) = (start(settings).unwrap(), 0);
    while let Some(header) = messages.first_chunk::<12>()
        && let size = u32::from_le_bytes(*header.last_chunk().unwrap()) as usize
        && let Some(message) = messages.split_off(..12 + size.min(4096))
    {
        step += 1;
        if device.handle_message(qemu.packet(message)).is_err() {
            return;
        }
        // Now and then the agent is replaced, as its relay would see that.
        if step % 4 == 0 {
            let (bytes, descriptors) = device.save();
            let descriptors =
                descriptors.iter().map(|it| it.try_clone_to_owned().unwrap()).collect();
            drop(device);
            let Ok(next) = start(Settings::restore(Packet { bytes, descriptors }).unwrap()) else {
                return;
            };
            device = next;
        }
        let before = qemu.begin_round();
        if serve(&mut device, step).is_err() {
            return;
        }
        qemu.check_log(&before);
    }
}

fn serve(device: &mut Device, step: u64) -> Result<(), Fault> {
    let now = Time(0) + Duration::from_secs(step);
    device.handle_timeout(now);
    device.handle_kick(0);
    // A ring whose parts overlap can feed itself for ever.
    for _ in 0..4 {
        let mut taken = Vec::new();
        for _ in 0..2 * QUEUE_SIZE {
            taken.extend(device.take()?);
        }
        for (ring, cookie, io) in taken.into_iter().rev() {
            assert!(device.awaits(ring, cookie));
            let result = match io {
                Io::Read { length, .. } => {
                    assert!(length <= IO_BYTES_MAX);
                    let data = vec![step as u8; length.min(1 << 16) as usize];
                    Ok(Completion::Data([data.into()].into()))
                }
                Io::Write { offset, data } => {
                    assert!(data.len() as u64 <= IO_BYTES_MAX);
                    [Err(Errno::NoSpc), Err(Errno::Perm), Err(Errno::Io)]
                        .get((offset / 512) as usize)
                        .cloned()
                        .unwrap_or(Ok(Completion::Ok))
                }
                _ => Ok(Completion::Ok),
            };
            device.finish(now, (ring, cookie), result)?;
        }
        device.report()?;
    }
    Ok(())
}

impl Qemu {
    fn packet(&mut self, message: &[u8]) -> Packet {
        let request = u32::from_le_bytes(*message.first_chunk().unwrap());
        let word = |at: usize| {
            message
                .get(12 + 8 * at..)
                .and_then(<[u8]>::first_chunk)
                .map(|it| u64::from_le_bytes(*it))
        };
        match request {
            SET_FEATURES => self.is_logging.0 = word(0).is_some_and(|it| it & LOG_ALL != 0),
            SET_LOG_BASE => self.is_logging.1 = word(1) == Some(0),
            // A page's place in the file is then not its address.
            SET_MEM_TABLE if word(1) != Some(0) || word(4) != Some(0) => self.log = file(0),
            _ => {}
        }
        let descriptor: Option<OwnedFd> = match request {
            SET_MEM_TABLE => Some(self.memory.try_clone().unwrap().into()),
            SET_LOG_BASE => Some(self.log.try_clone().unwrap().into()),
            SET_VRING_KICK | SET_VRING_CALL => Some(eventfd(0, EventfdFlags::NONBLOCK).unwrap()),
            _ => None,
        };
        Packet { bytes: message.into(), descriptors: Vec::from_iter(descriptor) }
    }

    fn begin_round(&self) -> Vec<u8> {
        if self.log.metadata().unwrap().len() > 0 {
            self.log.write_all_at(&[0], 0).unwrap();
        }
        self.contents()
    }

    fn contents(&self) -> Vec<u8> {
        let mut contents = vec![0; PAGES * PAGE_BYTES];
        self.memory.read_exact_at(&mut contents, 0).unwrap();
        contents
    }

    fn check_log(&self, before: &[u8]) {
        let mut bits = [0];
        if self.is_logging == (true, true) && self.log.read_exact_at(&mut bits, 0).is_ok() {
            for (page, (old, new)) in
                before.chunks(PAGE_BYTES).zip(self.contents().chunks(PAGE_BYTES)).enumerate()
            {
                assert!(
                    old == new || bits[0] >> page & 1 == 1,
                    "page {page} was written, and not logged"
                );
            }
        }
    }
}

fn file(bytes: usize) -> File {
    let file = File::from(memfd_create("fuzz", MemfdFlags::CLOEXEC).unwrap());
    file.set_len(bytes as u64).unwrap();
    file
}

/// For each kind of request, a ring with one that is direct and one that is indirect.
pub fn samples() -> Vec<Vec<u8>> {
    let (read, write, flush, serial, discard, zeroes) = (0, 1, 4, 8, 11, 13);
    let kinds = [
        (read, 9),
        (write, 0),
        (write, 1),
        (write, 9),
        (flush, 0),
        (serial, 0),
        (discard, 0),
        (zeroes, 0),
    ];
    let sample = |((kind, sector), features): ((u64, u64), u64)| {
        let (more, writable, indirect) = (1, 2, 4);
        let mut input = vec![0; IMAGE_BYTES];
        let mut describe = |at: usize, address: usize, bytes: u32, flags: u16, next: u16| {
            let mut descriptor = &mut input[at..];
            descriptor.put_u64_le(address as u64);
            descriptor.put_u32_le(bytes);
            descriptor.put_u16_le(flags);
            descriptor.put_u16_le(next);
        };
        let data_flags = if [read, serial].contains(&kind) { more | writable } else { more };
        let data_bytes = if [discard, zeroes].contains(&kind) { 16 } else { 4096 };
        for (table, page) in [(0, 1), (TABLE_AT, 4)] {
            describe(table, HEADERS_AT, 16, more, 1);
            describe(table + 16, page * PAGE_BYTES + 512, data_bytes, data_flags, 2);
            describe(table + 32, (page + 2) * PAGE_BYTES, 1, writable, 0);
        }
        describe(48, TABLE_AT, 48, indirect, 0);
        [0, 2, 0, 3].iter().zip(0..).for_each(|(it, i)| input[AVAILABLE_AT + 2 * i] = *it);
        input[HEADERS_AT..][..16]
            .copy_from_slice([kind, sector].map(u64::to_le_bytes).as_flattened());

        let (get_config, set_num, set_addr, enable) = (24, 8, 9, 18);
        let (used, available) = (USED_AT as u64, AVAILABLE_AT as u64);
        let messages: [(u32, &[u64]); 12] = [
            (get_config, &[4 << 32, 0]),
            (SET_FEATURES, &[features]),
            (SET_MEM_TABLE, &[1, 0, (PAGES * PAGE_BYTES) as u64, 0, 0]),
            (set_num, &[u64::from(QUEUE_SIZE) << 32]),
            (set_addr, &[0, 0, used, available, used]),
            (SET_VRING_CALL, &[0]),
            (SET_VRING_KICK, &[0]),
            (SET_LOG_BASE, &[1, 0]),
            (enable, &[1 << 32]),
            (SET_FEATURES, &[features ^ LOG_ALL]),
            (GET_VRING_BASE, &[0]),
            (SET_VRING_KICK, &[0]),
        ];
        for (request, words) in messages {
            [request, 1, 8 * words.len() as u32].into_iter().for_each(|it| input.put_u32_le(it));
            words.iter().for_each(|it| input.put_u64_le(*it));
        }
        input
    };
    let (protocol, event_index) = (1 << 30, 1 << 29);
    let features = [protocol | event_index | LOG_ALL, LOG_ALL, protocol];
    kinds.into_iter().flat_map(|kind| features.map(|it| (kind, it))).map(sample).collect()
}
