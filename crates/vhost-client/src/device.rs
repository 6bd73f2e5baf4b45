//! QEMU's part: the messages that it sends to a back end, in its order. Each call waits for its answer.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicU8, Ordering};

use vhost::vhost_user::message::{VhostUserConfigFlags, VhostUserHeaderFlag, VhostUserInflight};
use vhost::vhost_user::{Frontend, VhostUserFrontend, VhostUserVirtioFeatures};
use vhost::{VhostBackend, VhostUserDirtyLogRegion, VhostUserMemoryRegionInfo, VringConfigData};
use vm_memory::{GuestAddress, GuestMemoryBackend, GuestMemoryMmap, VolatileMemory};

use crate::{Guest, PAGE_BYTES};

/// Where this QEMU is said to have the guest's memory.
const MAPPED_AT: u64 = 1 << 40;
const LOG_ALL: u64 = VhostUserVirtioFeatures::LOG_ALL.bits();

pub struct Device {
    frontend: Frontend,
    socket: UnixStream,
    /// On which the back end says that the disk has grown.
    channel: UnixStream,
    features: u64,
    inflight: Option<(VhostUserInflight, File)>,
    /// While the guest migrates.
    log: Option<(File, GuestMemoryMmap)>,
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Device {
    pub fn connect(path: impl AsRef<Path>) -> io::Result<Self> {
        let (socket, (channel, theirs)) = (UnixStream::connect(path)?, UnixStream::pair()?);
        let mut frontend = Frontend::from_stream(socket.try_clone()?, 1);
        let mut greet = || {
            let (features, protocol) =
                (frontend.get_features()?, frontend.get_protocol_features()?);
            frontend.set_protocol_features(protocol)?;
            frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
            frontend.get_queue_num()?;
            frontend.set_backend_request_fd(&theirs)?;
            frontend.set_owner().map(|()| features & !LOG_ALL)
        };
        let features = greet().map_err(io::Error::other)?;
        Ok(Self { frontend, socket, channel, features, inflight: None, log: None })
    }

    /// As QEMU does, it forgets what the log had, and keeps its inflight region.
    pub fn reconnect(self, path: impl AsRef<Path>) -> io::Result<Self> {
        self.socket.shutdown(std::net::Shutdown::Both)?;
        let new = Self::connect(path)?;
        self.take_dirty_pages();
        Ok(Self { inflight: self.inflight, log: self.log, ..new })
    }

    pub fn size_bytes(&mut self) -> io::Result<u64> {
        let config = self.frontend.get_config(0, 8, VhostUserConfigFlags::empty(), &[0; 8]);
        let sectors =
            config.map_err(io::Error::other)?.1.try_into().expect("it has the length asked for");
        Ok(u64::from_le_bytes(sectors) * 512)
    }

    /// Waits until the back end says that the size may have changed.
    pub fn await_announcement(&mut self) -> io::Result<()> {
        self.channel.read_exact(&mut [0; 12])
    }

    pub fn start(&mut self, guest: &Guest) -> io::Result<()> {
        self.start_rings(guest).map_err(io::Error::other)
    }

    fn start_rings(&mut self, guest: &Guest) -> vhost::Result<()> {
        let (queue_size, queues) = (guest.shape.queue_size, guest.queues.iter().enumerate());
        self.frontend.set_features(self.features | if self.log.is_some() { LOG_ALL } else { 0 })?;
        let asked = VhostUserInflight::new(0, 0, queues.len() as u16, queue_size);
        let inflight =
            self.inflight.take().map_or_else(|| self.frontend.get_inflight_fd(&asked), Ok)?;
        let (inflight, file) = self.inflight.insert(inflight);
        self.frontend.set_inflight_fd(inflight, file.as_raw_fd())?;
        self.frontend.set_mem_table(&[VhostUserMemoryRegionInfo {
            guest_phys_addr: 0,
            memory_size: guest.shape.memory_bytes(),
            userspace_addr: MAPPED_AT,
            mmap_offset: 0,
            mmap_handle: guest.file().as_raw_fd(),
        }])?;
        for (index, queue) in queues.clone() {
            let place = VringConfigData {
                queue_max_size: queue_size,
                queue_size,
                desc_table_addr: MAPPED_AT + queue.descriptors,
                used_ring_addr: MAPPED_AT + queue.used(),
                avail_ring_addr: MAPPED_AT + queue.available(),
                ..VringConfigData::default()
            };
            self.frontend.set_vring_call(index, &queue.call)?;
            self.frontend.set_vring_num(index, queue_size)?;
            self.frontend.set_vring_addr(index, &place)?;
            self.frontend.set_vring_kick(index, &queue.kick)?;
        }
        self.send_log(guest)?;
        queues.map(|it| it.0).try_for_each(|index| self.frontend.set_vring_enable(index, true))
    }

    /// Returns the first request of each queue that the back end has handed back, or has not seen.
    pub fn stop(&mut self, guest: &Guest) -> io::Result<Vec<u32>> {
        let mut queues = 0..guest.queues.len();
        let disabled = queues.clone().try_for_each(|it| self.frontend.set_vring_enable(it, false));
        let bases = disabled
            .and_then(|()| queues.by_ref().map(|it| self.frontend.get_vring_base(it)).collect());
        bases.map_err(io::Error::other)
    }

    /// For a guest whose rings run.
    pub fn begin_migration(&mut self, guest: &Guest) -> io::Result<()> {
        self.log = Some(crate::shared_memory(log_bytes(guest))?);
        let sent =
            self.send_log(guest).and_then(|()| self.frontend.set_features(self.features | LOG_ALL));
        sent.map_err(io::Error::other)
    }

    pub fn cancel_migration(&mut self) -> io::Result<()> {
        self.log = None;
        self.frontend.set_features(self.features).map_err(io::Error::other)
    }

    /// The numbers of those that the back end has marked since the last call.
    pub fn take_dirty_pages(&self) -> BTreeSet<u64> {
        let Some(log) = self.log.as_ref().and_then(|it| it.1.find_region(GuestAddress(0))) else {
            return BTreeSet::new();
        };
        let pages = |at: usize| {
            let bits = log
                .get_atomic_ref::<AtomicU8>(at)
                .expect("it is in the log")
                .swap(0, Ordering::SeqCst);
            (0..8).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| 8 * at as u64 + bit)
        };
        (0..log.size()).flat_map(pages).collect()
    }

    fn send_log(&self, guest: &Guest) -> vhost::Result<()> {
        let Some((file, _)) = &self.log else { return Ok(()) };
        let (mmap_size, mmap_handle) = (log_bytes(guest), file.as_raw_fd());
        self.frontend.set_log_base(
            0,
            Some(VhostUserDirtyLogRegion { mmap_size, mmap_offset: 0, mmap_handle }),
        )
    }
}

fn log_bytes(guest: &Guest) -> u64 {
    guest.shape.memory_bytes().div_ceil(8 * PAGE_BYTES)
}
