//! A guest's memory, and a virtio-blk driver with indirect descriptors and event indexes, as Linux has.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{Ordering, fence};

use rustix::fs::{FallocateFlags, fallocate};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_ring::{VRING_DESC_F_INDIRECT, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE};
use virtio_queue::desc::split::Descriptor;
use vm_memory::{ByteValued, Bytes, GuestAddress, GuestMemoryMmap};
use vmm_sys_util::eventfd::{EFD_CLOEXEC, EFD_NONBLOCK, EventFd};

pub const PAGE_BYTES: u64 = 4096;
/// Where each part of a queue lies within it. Its slots follow.
const AVAILABLE_AT: u64 = 4 * PAGE_BYTES;
const USED_AT: u64 = 5 * PAGE_BYTES;
const SLOTS_AT: u64 = 8 * PAGE_BYTES;
/// The same for a slot, which starts with its table of descriptors.
const HEADER_AT: u64 = 64;
const STATUS_AT: u64 = 128;
const DATA_AT: u64 = PAGE_BYTES;
/// The memory of a request this long is freed again, or a fleet's fill would keep it all.
const FREED_BYTES_MIN: usize = 1 << 20;
const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Copy)]
pub struct Shape {
    pub queues: usize,
    /// A power of two, up to 1024.
    pub queue_size: u16,
    pub request_bytes_max: u64,
}

#[derive(Clone, Copy)]
pub enum Request<'a> {
    Read { offset: u64, length: usize },
    Write { offset: u64, data: &'a [u8] },
    Discard { offset: u64, length: u64 },
    WriteZeroes { offset: u64, length: u64 },
    Flush,
    Serial,
}

#[derive(Debug, PartialEq)]
pub struct Answer {
    pub cookie: u64,
    /// A read's data, or the status of a failure.
    pub result: Result<Vec<u8>, u8>,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    cookie: u64,
    sent_bytes: usize,
    wanted_bytes: usize,
}

pub(crate) struct Queue {
    pub descriptors: u64,
    pub kick: EventFd,
    pub call: EventFd,
    slots: Vec<Slot>,
    free: Vec<u16>,
    next_available: u16,
    next_used: u16,
}

impl Queue {
    pub fn available(&self) -> u64 {
        self.descriptors + AVAILABLE_AT
    }

    pub fn used(&self) -> u64 {
        self.descriptors + USED_AT
    }
}

pub struct Guest {
    pub(crate) shape: Shape,
    pub(crate) queues: Vec<Queue>,
    file: File,
    memory: GuestMemoryMmap,
}

impl Shape {
    fn slot_bytes(self) -> u64 {
        DATA_AT + self.request_bytes_max.next_multiple_of(PAGE_BYTES)
    }

    fn queue_bytes(self) -> u64 {
        SLOTS_AT + u64::from(self.queue_size) * self.slot_bytes()
    }

    pub fn memory_bytes(self) -> u64 {
        self.queues as u64 * self.queue_bytes()
    }
}

impl Guest {
    pub fn new(shape: Shape) -> io::Result<Self> {
        let (file, memory) = crate::shared_memory(shape.memory_bytes())?;
        let queue = |index| {
            Ok(Queue {
                descriptors: index * shape.queue_bytes(),
                kick: EventFd::new(EFD_NONBLOCK | EFD_CLOEXEC)?,
                call: EventFd::new(EFD_NONBLOCK | EFD_CLOEXEC)?,
                slots: vec![Slot::default(); shape.queue_size.into()],
                free: (0..shape.queue_size).rev().collect(),
                next_available: 0,
                next_used: 0,
            })
        };
        let queues = (0..shape.queues as u64).map(queue).collect::<io::Result<_>>()?;
        Ok(Self { shape, queues, file, memory })
    }

    /// The same driver, with the same requests in flight, in other memory.
    pub fn moved_to(&self, memory: &[u8]) -> io::Result<Self> {
        let mut moved = Self::new(self.shape)?;
        moved.memory.write_slice(memory, GuestAddress(0)).map_err(io::Error::other)?;
        for (to, from) in moved.queues.iter_mut().zip(&self.queues) {
            (to.slots, to.free) = (from.slots.clone(), from.free.clone());
            (to.next_available, to.next_used) = (from.next_available, from.next_used);
        }
        Ok(moved)
    }

    /// All of its memory.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// It becomes readable when the queue may have an answer.
    pub fn interrupt(&self, queue: usize) -> RawFd {
        self.queues[queue].call.as_raw_fd()
    }

    pub fn kick(&self, queue: usize) {
        self.queues[queue].kick.write(1).expect("an eventfd can be written");
    }

    pub fn has_room(&self, queue: usize) -> bool {
        !self.queues[queue].free.is_empty()
    }

    pub fn submit(&mut self, index: usize, cookie: u64, request: Request) {
        let range = |offset: u64, length| {
            [offset, length].map(|it| (it / SECTOR_BYTES).to_le_bytes()).concat()
        };
        let zeroed;
        let (kind, offset, sent, wanted_bytes) = match request {
            Request::Read { offset, length } => (VIRTIO_BLK_T_IN, offset, &[][..], length),
            Request::Write { offset, data } => (VIRTIO_BLK_T_OUT, offset, data, 0),
            Request::Discard { offset, length } | Request::WriteZeroes { offset, length } => {
                zeroed = range(offset, length);
                let is_discard = matches!(request, Request::Discard { .. });
                (
                    if is_discard { VIRTIO_BLK_T_DISCARD } else { VIRTIO_BLK_T_WRITE_ZEROES },
                    0,
                    &zeroed[..],
                    0,
                )
            }
            Request::Flush => (VIRTIO_BLK_T_FLUSH, 0, &[][..], 0),
            Request::Serial => (VIRTIO_BLK_T_GET_ID, 0, &[][..], VIRTIO_BLK_ID_BYTES as usize),
        };
        let data_bytes = sent.len() + wanted_bytes;
        assert!(data_bytes as u64 <= self.shape.request_bytes_max, "the request fits a slot");
        let head = self.queues[index].free.pop().expect("the queue has room");
        self.queues[index].slots[usize::from(head)] =
            Slot { cookie, sent_bytes: sent.len(), wanted_bytes };
        let slot = self.slot_at(index, head);
        self.put(slot + HEADER_AT, [kind.into(), offset / SECTOR_BYTES].map(u64::to_le));
        self.put(slot + STATUS_AT, u8::MAX);
        self.memory.write_slice(sent, GuestAddress(slot + DATA_AT)).expect("it fits");

        let (more, writable) = (VRING_DESC_F_NEXT as u16, VRING_DESC_F_WRITE as u16);
        let data_flags = if wanted_bytes > 0 { more | writable } else { more };
        let parts =
            [(HEADER_AT, 16, more), (DATA_AT, data_bytes, data_flags), (STATUS_AT, 1, writable)];
        let mut table = slot;
        for ((at, bytes, flags), next) in parts.into_iter().filter(|it| it.1 > 0).zip(1..) {
            self.put(table, Descriptor::new(slot + at, bytes as u32, flags, next));
            table += size_of::<Descriptor>() as u64;
        }
        let (queue, size) = (&self.queues[index], self.shape.queue_size);
        let indirect =
            Descriptor::new(slot, (table - slot) as u32, VRING_DESC_F_INDIRECT as u16, 0);
        self.put(
            queue.descriptors + (usize::from(head) * size_of::<Descriptor>()) as u64,
            indirect,
        );

        let position = queue.next_available;
        self.put(queue.available() + 4 + 2 * u64::from(position % size), head.to_le());
        self.store(queue.available() + 2, position.wrapping_add(1));
        if self.load(queue.used() + 4 + 8 * u64::from(size)) == position {
            self.kick(index);
        }
        self.queues[index].next_available = position.wrapping_add(1);
    }

    /// If there is none, the next one interrupts.
    pub fn poll(&mut self, index: usize) -> Option<Answer> {
        let (queue, size) = (&self.queues[index], self.shape.queue_size);
        let position = queue.next_used;
        self.store(queue.available() + 4 + 2 * u64::from(size), position);
        if self.load(queue.used() + 2) == position {
            return None;
        }
        let head = self.load(queue.used() + 4 + 8 * u64::from(position % size));
        assert!(!queue.free.contains(&head), "a request is answered once");
        let Slot { cookie, sent_bytes, wanted_bytes } = queue.slots[usize::from(head)];
        let (slot, mut data) = (self.slot_at(index, head), vec![0; wanted_bytes]);
        self.memory.read_slice(&mut data, GuestAddress(slot + DATA_AT)).expect("it fits");
        let status: u8 = self.memory.read_obj(GuestAddress(slot + STATUS_AT)).expect("it fits");
        if sent_bytes + wanted_bytes >= FREED_BYTES_MIN {
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&self.file, hole, slot + DATA_AT, self.shape.request_bytes_max)
                .expect("it is a memfd");
        }
        self.queues[index].next_used = position.wrapping_add(1);
        self.queues[index].free.push(head);
        Some(Answer { cookie, result: if status == 0 { Ok(data) } else { Err(status) } })
    }

    fn slot_at(&self, queue: usize, head: u16) -> u64 {
        self.queues[queue].descriptors + SLOTS_AT + u64::from(head) * self.shape.slot_bytes()
    }

    fn put(&self, at: u64, value: impl ByteValued) {
        self.memory.write_obj(value, GuestAddress(at)).expect("it is in the guest's memory");
    }

    fn store(&self, at: u64, value: u16) {
        self.memory
            .store(value.to_le(), GuestAddress(at), Ordering::Release)
            .expect("it is in a ring");
        fence(Ordering::SeqCst);
    }

    fn load(&self, at: u64) -> u16 {
        u16::from_le(
            self.memory.load(GuestAddress(at), Ordering::Acquire).expect("it is in a ring"),
        )
    }
}
