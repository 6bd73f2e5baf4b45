//! One virtqueue, from its start to its stop.
//!
//! Requests are carried out in any order, but reported in the order in which they came. So the used ring's
//! index says all that there is to know: each request before it is done, and none after it need be.
//! A stop can therefore hand the rest back at once, however long they would be held. Whoever starts the
//! ring next takes them again, be that this agent, its successor or a migration's destination.
//!
//! So a write may be carried out twice. The rings' [claims](super::claims) keep that from showing.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use baton_core::agent::{Completion, Io};
use baton_proto::Time;
use virtio_queue::{Queue, QueueOwnedT, QueueState, QueueT};
use vm_memory::{Bytes, GuestAddress};

use super::block::{self, QUEUE_SIZE_MAX, Reply, Status, Task, Work};
use super::claims::{self, Claims};
use super::memory::Access;
use super::size_note::SPARE_FLAGS;
use crate::nbd::Errno;

/// How often a write is tried again while its volume lacks room.
const ROOM_RETRY: Duration = Duration::from_secs(1);
/// A bit of the used ring's flags, which drivers ignore. See [`Place::is_flagged`].
const IN_MIGRATION: u16 = 1 << 15;

/// Where a ring is in the guest's memory.
#[derive(Clone, Copy, PartialEq)]
pub struct Place {
    pub size: u16,
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
    pub has_event_index: bool,
}

impl Place {
    /// Whether a back end has written to this guest during a migration, and has not been stopped in order
    /// since. The flag moves with the guest's memory, and QEMU sends a used ring even if it has lost the log.
    pub fn is_flagged(&self, memory: Access) -> bool {
        let flags = memory.guest.load::<u16>(GuestAddress(self.used), Ordering::SeqCst);
        flags.is_ok_and(|it| u16::from_le(it) & IN_MIGRATION != 0)
    }

    pub fn set_flagged(&self, is_flagged: bool, memory: Access) {
        let at = GuestAddress(self.used);
        let note = memory.guest.load(at, Ordering::SeqCst).map_or(0, u16::from_le) & SPARE_FLAGS;
        let flags = if is_flagged { note | IN_MIGRATION } else { note };
        if memory.guest.store(flags.to_le(), at, Ordering::SeqCst).is_ok() {
            memory.mark(at, size_of_val(&flags) as u64);
        }
    }

    /// The first request that has not been reported. `None` if the ring is not in the guest's memory.
    pub fn base(&self, memory: Access) -> Option<u16> {
        self.queue(memory).map(|it| it.next_used())
    }

    /// How many requests the guest has added, modulo 2^16.
    pub fn position(&self, memory: Access) -> Option<u16> {
        Some(self.queue(memory)?.avail_idx(memory.guest, Ordering::Acquire).ok()?.0)
    }

    /// It has a descriptor's index, and then a length.
    pub fn used_entry(&self, position: u16) -> GuestAddress {
        GuestAddress(self.used + 4 + 8 * u64::from(position % self.size))
    }

    fn queue(&self, memory: Access) -> Option<Queue> {
        let state = QueueState {
            max_size: QUEUE_SIZE_MAX,
            size: self.size,
            ready: true,
            event_idx_enabled: self.has_event_index,
            desc_table: self.descriptors,
            avail_ring: self.available,
            used_ring: self.used,
            ..QueueState::default()
        };
        let mut queue = Queue::try_from(state).ok().filter(|it| it.is_valid(memory.guest))?;
        let base = queue.used_idx(memory.guest, Ordering::Acquire).ok()?.0;
        queue.set_next_avail(base);
        queue.set_next_used(base);
        Some(queue)
    }

    fn mark_used(&self, memory: Access) {
        // Its flags, its index, its entries, and the index at which we want the next kick.
        memory.mark(GuestAddress(self.used), 2 + 2 + 8 * u64::from(self.size) + 2);
    }
}

/// A guest can't be paused, and must not run on through an error. So a request that could succeed
/// later, or elsewhere, is not answered, and the ring takes no more.
#[derive(Clone, Copy, PartialEq)]
enum Pace {
    Taking,
    /// Its next request overlaps a write that is not reported yet, or may.
    Behind,
    /// A write has lacked room. At that time it is tried again.
    Waiting(Time),
    /// The disk is fenced, or the guest has broken the ring.
    Halted,
}

enum Progress {
    Open(Task, Reply),
    /// With the number of bytes that it has written.
    Done(u32),
}

pub enum Next {
    /// With its cookie.
    Request(u64, Io),
    /// It has needed no I/O.
    Answered,
    Nothing,
    /// It would change the disk, which is not allowed. It stays in the ring until the next kick.
    Withheld,
    Broken,
}

pub struct Ring {
    place: Place,
    queue: Queue,
    /// Those that are taken and not yet reported, each with its first descriptor.
    requests: VecDeque<(u16, Progress)>,
    /// The cookie of the first of those.
    first: u64,
    /// The cookies of those with a part to submit: one that has lacked room, or a long request's next.
    due: BTreeSet<u64>,
    claims: Claims,
    pace: Pace,
    /// The guest may have added a request.
    is_kicked: bool,
    /// An earlier back end may have died before it could interrupt the guest.
    owes_interrupt: bool,
}

impl Ring {
    /// Its cookies count up from `first`.
    pub fn start(place: Place, first: u64, memory: Access) -> Option<Self> {
        let (mut queue, requests) = (place.queue(memory)?, VecDeque::new());
        place.mark_used(memory);
        let span = |chain| block::decode(chain, memory).map(|(work, _)| work.span());
        let base = queue.next_used();
        let chains = queue.iter(memory.guest).into_iter().flatten();
        let claims = Claims::new(place, base, chains.map_while(span), memory);
        queue.set_next_avail(base);
        Some(Self {
            place,
            queue,
            requests,
            first,
            due: BTreeSet::new(),
            claims,
            pace: Pace::Taking,
            is_kicked: true,
            owes_interrupt: true,
        })
    }

    pub fn place(&self) -> Place {
        self.place
    }

    /// Whether its memory is surely still a ring. A guest that has booted another kernel by kexec resets
    /// its disks only after it has put their memory to other uses. That may have left zeros, so those prove nothing.
    pub fn is_intact(&self, memory: Access) -> bool {
        let (used, taken) = (self.queue.next_used(), self.queue.next_avail());
        let Some(position) = self.place.position(memory) else { return false };
        (used != 0 || position != 0)
            && self.place.base(memory) == Some(used)
            && position.wrapping_sub(taken) <= self.place.size
    }

    pub fn kick(&mut self) {
        self.is_kicked = true;
    }

    /// For a new way to interrupt the guest, since nobody may read the old one any more.
    pub fn interrupt_again(&mut self) {
        self.owes_interrupt = true;
    }

    pub fn has_input(&self) -> bool {
        match self.pace {
            Pace::Taking => self.is_kicked || !self.due.is_empty(),
            Pace::Behind => !self.due.is_empty(),
            Pace::Waiting(_) | Pace::Halted => false,
        }
    }

    pub fn retry_at(&self) -> Option<Time> {
        if let Pace::Waiting(time) = self.pace { Some(time) } else { None }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if self.retry_at().is_some_and(|at| at <= now) {
            self.pace = Pace::Taking;
        }
    }

    /// Call it once any ring of the disk has reported a request, started or stopped.
    pub fn look_again(&mut self) {
        if self.pace == Pace::Behind {
            self.pace = Pace::Taking;
        }
    }

    /// `others` are the disk's other rings, if all of those run.
    pub fn take(
        &mut self,
        serial: &str,
        may_write: bool,
        others: Option<&[Option<Self>]>,
        memory: Access,
    ) -> Next {
        if let Some(cookie) = self.due.pop_first() {
            return self.start_part(cookie, memory);
        }
        let next = self.try_to_take(serial, may_write, others, memory).unwrap_or(Next::Broken);
        if matches!(next, Next::Broken) {
            self.pace = Pace::Halted;
        }
        next
    }

    fn try_to_take(
        &mut self,
        serial: &str,
        may_write: bool,
        others: Option<&[Option<Self>]>,
        memory: Access,
    ) -> Option<Next> {
        let Some(chain) = self.queue.iter(memory.guest).ok()?.next() else {
            // Without an event index the guest always kicks.
            self.is_kicked =
                self.place.has_event_index && self.queue.enable_notification(memory.guest).ok()?;
            self.place.mark_used(memory);
            return Some(Next::Nothing);
        };
        let (head, cookie) = (chain.head_index(), self.first + self.requests.len() as u64);
        let has_room = self.requests.len() < self.place.size.into();
        let (work, reply) = block::decode(chain, memory).filter(|_| has_room)?;
        let is_write = matches!(&work, Work::Io(task) if task.changes_data());
        if is_write && !may_write {
            return self.withhold(memory);
        }
        let claims = others.into_iter().flatten().flatten().map(|it| &it.claims);
        // It could not be reported before such a write in any case, and so sees all of that.
        let is_early_read = matches!(work, Work::Io(Task::Read { offset })
            if self.claims.has_taken(&(offset..offset.saturating_add(reply.room_bytes as u64))));
        if is_early_read || is_write && others.is_none() || !self.claims.claim(work.span(), claims)
        {
            self.queue.go_to_previous_position();
            self.pace = Pace::Behind;
            return Some(Next::Nothing);
        }
        if is_write {
            claims::note_taken(self.place, self.queue.next_avail().wrapping_sub(1), memory);
        }
        let progress = match work {
            Work::Io(task) => Progress::Open(task, reply),
            Work::GetSerial => Progress::Done(reply.send_serial(serial, memory)),
            Work::Refused(status) => Progress::Done(reply.send(status, memory)),
        };
        self.requests.push_back((head, progress));
        Some(self.start_part(cookie, memory))
    }

    fn start_part(&mut self, cookie: u64, memory: Access) -> Next {
        let progress = &mut self.requests[(cookie - self.first) as usize].1;
        if let Progress::Open(task, reply) = progress {
            match task.next_part(reply, memory) {
                Some(io) => return Next::Request(cookie, io),
                None => *progress = Progress::Done(reply.send(Status::Failed, memory)),
            }
        }
        Next::Answered
    }

    /// Puts the last request back, and asks for a kick when the guest adds another.
    fn withhold(&mut self, memory: Access) -> Option<Next> {
        let withheld = self.queue.next_avail().wrapping_sub(1);
        if self.place.has_event_index {
            self.queue.set_next_avail(self.place.position(memory)?);
            self.queue.enable_notification(memory.guest).ok()?;
            self.place.mark_used(memory);
        }
        self.queue.set_next_avail(withheld);
        self.is_kicked = false;
        Some(Next::Withheld)
    }

    /// Whether that request is still this ring's, and has not been handed back.
    pub fn awaits(&self, cookie: u64) -> bool {
        cookie.checked_sub(self.first).is_some_and(|it| it < self.requests.len() as u64)
    }

    /// One that has been handed back touches nothing.
    pub fn finish(
        &mut self,
        now: Time,
        cookie: u64,
        result: Result<Completion, Errno>,
        memory: Access,
    ) {
        if !self.awaits(cookie) {
            return;
        }
        let progress = &mut self.requests[(cookie - self.first) as usize].1;
        let Progress::Open(task, reply) = progress else {
            unreachable!("each request is answered once");
        };
        let status = match result {
            Ok(Completion::Data(pieces)) => task.finish_part(&pieces, reply, memory),
            Ok(_) => task.finish_part(&[], reply, memory),
            Err(Errno::Perm) => return self.pace = Pace::Halted,
            Err(Errno::NoSpc) => {
                if matches!(self.pace, Pace::Taking | Pace::Behind) {
                    self.pace = Pace::Waiting(now + ROOM_RETRY);
                }
                None
            }
            Err(_) => Some(Status::Failed),
        };
        match status {
            Some(status) => *progress = Progress::Done(reply.send(status, memory)),
            None => _ = self.due.insert(cookie),
        }
    }

    pub fn has_report(&self) -> bool {
        matches!(self.requests.front(), Some((_, Progress::Done(_))))
    }

    /// Reports what is done. Says whether the guest must be interrupted.
    pub fn report(&mut self, memory: Access) -> bool {
        let before = self.first;
        while let Some(&(head, Progress::Done(bytes))) = self.requests.front() {
            // That fails only if QEMU has taken the ring out of the guest's memory.
            if self.queue.add_used(memory.guest, head, bytes).is_err() {
                self.pace = Pace::Halted;
                break;
            }
            self.requests.pop_front();
            self.claims.release_first();
            self.first += 1;
        }
        if self.first > before {
            self.place.mark_used(memory);
            self.owes_interrupt |= self.queue.needs_notification(memory.guest).unwrap_or(true);
        }
        std::mem::take(&mut self.owes_interrupt)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use rustix::fs::{MemfdFlags, memfd_create};
    use virtio_bindings::virtio_blk::VIRTIO_BLK_T_OUT;
    use virtio_bindings::virtio_ring::{VRING_DESC_F_NEXT, VRING_DESC_F_WRITE};
    use virtio_queue::desc::split::Descriptor;

    use super::super::memory::{Extent, Memory, Region};
    use super::*;

    const PLACE: Place =
        Place { size: 8, descriptors: 0, available: 256, used: 512, has_event_index: false };

    /// Each of its writes has its index as its sector.
    fn guest_with_writes(count: u16) -> Memory {
        let extent = Extent { offset: 0, bytes: 8192 };
        let file = File::from(memfd_create("guest", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(extent.bytes).unwrap();
        let (mut memory, region) =
            (Memory::default(), Region { guest_address: 0, qemu_address: 0, extent });
        memory.set_regions([(region, &file)].into_iter()).unwrap();
        let fill = |Access { guest, .. }: Access| {
            for (index, head) in (0..count).map(|it| (u64::from(it), 2 * it)) {
                let request = 1024 * (index + 1);
                let chain = [
                    Descriptor::new(request, 16 + 512, VRING_DESC_F_NEXT as u16, head + 1),
                    Descriptor::new(request + 1023, 1, VRING_DESC_F_WRITE as u16, 0),
                ];
                guest.write_obj(chain[0], GuestAddress(32 * index)).unwrap();
                guest.write_obj(chain[1], GuestAddress(32 * index + 16)).unwrap();
                guest.write_obj([VIRTIO_BLK_T_OUT.into(), index], GuestAddress(request)).unwrap();
                guest.write_obj(head, GuestAddress(PLACE.available + 4 + 2 * index)).unwrap();
            }
            guest.write_obj(count, GuestAddress(PLACE.available + 2)).unwrap();
        };
        memory.access(fill).unwrap();
        memory
    }

    /// The sectors of the writes that it gives.
    fn take_all(ring: &mut Ring, memory: Access) -> Vec<u64> {
        let next = || match ring.has_input().then(|| ring.take("", true, Some(&[]), memory))? {
            Next::Request(_, Io::Write { offset, .. }) => Some(offset / 512),
            _ => None,
        };
        std::iter::from_fn(next).collect()
    }

    /// T1100 and W1101.
    #[test]
    fn only_a_write_that_has_lacked_room_is_tried_again() {
        let story = |memory: Access| {
            let (mut ring, now) = (Ring::start(PLACE, 0, memory).unwrap(), Time(0));
            assert_eq!(take_all(&mut ring, memory), [0, 1, 2]);
            ring.finish(now, 1, Err(Errno::NoSpc), memory);
            ring.finish(now, 2, Ok(Completion::Ok), memory);
            assert_eq!(take_all(&mut ring, memory), [0; 0]);
            ring.handle_timeout(now + ROOM_RETRY);
            assert_eq!(take_all(&mut ring, memory), [1]);
            for (cookie, reported) in [(0, 1), (1, 3)] {
                ring.finish(now, cookie, Ok(Completion::Ok), memory);
                ring.report(memory);
                assert_eq!(PLACE.base(memory), Some(reported));
            }
        };
        guest_with_writes(3).access(story).unwrap();
    }
}
