//! QEMU's messages, and the settings that they add up to.
//!
//! A message only changes [`Settings`], and a [device](super::device) then does what those say. So an agent
//! that is given the settings can go on where another has stopped, and any message can be repeated.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;

use baton_core::agent::{DiskKey, SECTOR_BYTES};
use bytes::Buf;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::{BackendReq, FrontendReq, VhostUserHeaderFlag as Flag};
use vhost::vhost_user::message::{VhostUserConfig, VhostUserLog};
use vhost::vhost_user::message::{
    VhostUserMemory, VhostUserMemoryRegion, VhostUserSingleMemoryRegion,
};
use vhost::vhost_user::message::{VhostUserVringAddr, VhostUserVringState};
use vhost::vhost_user::{
    VhostUserProtocolFeatures as Protocol, VhostUserVirtioFeatures as Feature,
};
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use vm_memory::ByteValued;

use super::Fault;
use super::block::{self, QUEUES_MAX};
use super::memory::{Extent, Region, check_in_memory};
use super::relay::Packet;
use super::ring::Place;
use crate::rights;

pub const HEADER_BYTES: usize = 12;
const VERSION: u32 = 1;
const FEATURES: u64 = block::FEATURES | Feature::LOG_ALL.bits() | Feature::PROTOCOL_FEATURES.bits();
/// Without `PAGEFAULT`, QEMU refuses post-copy.
const PROTOCOL: Protocol = Protocol::MQ
    .union(Protocol::LOG_SHMFD)
    .union(Protocol::REPLY_ACK)
    .union(Protocol::BACKEND_REQ)
    .union(Protocol::CONFIG)
    .union(Protocol::INFLIGHT_SHMFD)
    .union(Protocol::CONFIGURE_MEM_SLOTS);
/// A relay is sent all descriptors in one packet: two for each ring, three for the other roles, and one more.
const REGIONS_MAX: usize = rights::DESCRIPTORS_MAX - 2 * QUEUES_MAX - 4;
const INFLIGHT_BYTES: u64 = 4096;
/// A bit that no size has. The guest knows a smaller size than QEMU may, by its [note](super::size_note).
const GUEST_BEHIND: u64 = 1;

pub struct Header {
    request: u32,
    flags: u32,
    pub size: u32,
}

impl Header {
    pub fn decode(bytes: &[u8; HEADER_BYTES]) -> Self {
        let mut bytes = &bytes[..];
        Self { request: bytes.get_u32_ne(), flags: bytes.get_u32_ne(), size: bytes.get_u32_ne() }
    }
}

fn encode(request: u32, flags: u32, payload: &[u8]) -> Vec<u8> {
    let header = [request, flags | VERSION, payload.len() as u32].map(u32::to_ne_bytes);
    [header.as_flattened(), payload].concat()
}

/// What a descriptor is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Region(usize),
    Log,
    /// QEMU keeps this file through a reconnection, and does not migrate it.
    Inflight,
    /// For messages to QEMU.
    Channel,
    /// A ring is *started* while it has one.
    Kick(usize),
    Call(usize),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
struct RingSettings {
    size: u16,
    base: u16,
    /// Of the descriptors, the available ring and the used ring, as QEMU has them mapped.
    addresses: [u64; 3],
    is_enabled: bool,
}

/// A relay keeps this in JSON, for as long as its guest runs. So only add fields, each with a default.
#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub disk: DiskKey,
    features: u64,
    regions: Vec<Region>,
    log: Option<Extent>,
    rings: Vec<RingSettings>,
    /// The size that QEMU was last told on this connection, perhaps with [`GUEST_BEHIND`].
    told_bytes: u64,
    /// The rings' [flags](Place::is_flagged) are this connection's own, so its log has all that was written.
    pub has_flagged: bool,
    #[serde(skip)]
    files: BTreeMap<Role, File>,
}

/// A message that has been understood, and what it asks for beyond a change of the settings.
pub enum Effect {
    None,
    Reply(Vec<u8>, Option<File>),
    NewRegions,
    /// With the reply, if QEMU awaits one.
    NewLog(Option<Vec<u8>>),
    /// The descriptor that this one has replaced, if any.
    NewKick(usize, Option<File>),
    NewCall(usize),
    Disable(usize),
    /// It is answered with [`Settings::stop`].
    Stop(usize),
}

pub struct Message {
    header: Header,
    payload: Vec<u8>,
    files: Vec<File>,
}

impl Message {
    pub fn decode(Packet { bytes, descriptors }: Packet) -> Result<Self, Fault> {
        let (header, payload) =
            bytes.split_first_chunk().ok_or(Fault::Message("it has no header"))?;
        let files = descriptors.into_iter().map(File::from).collect();
        Ok(Self { header: Header::decode(header), payload: payload.into(), files })
    }

    /// With no payload, it is an acknowledgement, if QEMU has asked for one.
    pub fn reply(&self, payload: Option<Vec<u8>>, file: Option<File>) -> Packet {
        let wants_ack = self.header.flags & Flag::NEED_REPLY.bits() != 0;
        let payload = payload.or(wants_ack.then(|| 0u64.to_ne_bytes().into()));
        let bytes = payload.map(|it| encode(self.header.request, Flag::REPLY.bits(), &it));
        Packet {
            bytes: bytes.unwrap_or_default(),
            descriptors: Vec::from_iter(file.map(Into::into)),
        }
    }

    fn read<T: ByteValued + Default>(&self, at: usize) -> Result<T, Fault> {
        let (mut value, bytes) = (T::default(), self.payload.get(at..at + size_of::<T>()));
        value.as_mut_slice().copy_from_slice(bytes.ok_or(Fault::Message("it is too short"))?);
        Ok(value)
    }

    fn file(&mut self) -> Result<File, Fault> {
        self.files.pop().ok_or(Fault::Message("it lacks a descriptor"))
    }
}

impl Settings {
    pub fn new(disk: DiskKey) -> Self {
        let (features, regions, log, rings, told_bytes, has_flagged, files) = Default::default();
        Self { disk, features, regions, log, rings, told_bytes, has_flagged, files }
    }

    pub fn save(&self) -> (Vec<u8>, Vec<BorrowedFd<'_>>) {
        let text = serde_json::to_vec(&(self, Vec::from_iter(self.files.keys())));
        (text.expect("it has no maps"), self.files.values().map(AsFd::as_fd).collect())
    }

    pub fn restore(Packet { bytes, descriptors }: Packet) -> io::Result<Self> {
        let (this, roles): (Self, Vec<Role>) = serde_json::from_slice(&bytes)?;
        let files = roles.into_iter().zip(descriptors.into_iter().map(File::from)).collect();
        Ok(Self { files, ..this })
    }

    pub fn handle(&mut self, message: &mut Message, size_bytes: u64) -> Result<Effect, Fault> {
        use FrontendReq::*;
        let number = |value: u64| Ok(Effect::Reply(value.to_ne_bytes().into(), None));
        let unknown = Fault::Unsupported(message.header.request);
        let Ok(request) = FrontendReq::try_from(message.header.request) else {
            return Err(unknown);
        };
        match request {
            GET_FEATURES => return number(FEATURES),
            GET_PROTOCOL_FEATURES => return number(PROTOCOL.bits()),
            GET_QUEUE_NUM => return number(QUEUES_MAX as u64),
            GET_MAX_MEM_SLOTS => return number(REGIONS_MAX as u64),
            SET_OWNER
            | RESET_OWNER
            | SET_PROTOCOL_FEATURES
            | SET_CONFIG
            | SET_VRING_ERR
            | SET_LOG_FD => {}
            SET_FEATURES => {
                self.features = message.read(0)?;
                return Ok(Effect::NewLog(None));
            }
            SET_MEM_TABLE => return self.set_regions(message).map(|()| Effect::NewRegions),
            ADD_MEM_REG | REM_MEM_REG => {
                let region = region_of(&*message.read::<VhostUserSingleMemoryRegion>(0)?);
                match request {
                    ADD_MEM_REG => self.add_region(region, message.file()?)?,
                    _ => self.remove_region(region.guest_address)?,
                }
                return Ok(Effect::NewRegions);
            }
            SET_LOG_BASE => {
                let VhostUserLog { mmap_size: bytes, mmap_offset: offset } = message.read(0)?;
                self.files.insert(Role::Log, message.file()?);
                self.log = Some(Extent { offset, bytes });
                return Ok(Effect::NewLog(Some(message.payload.clone())));
            }
            SET_VRING_NUM | SET_VRING_BASE | SET_VRING_ENABLE | GET_VRING_BASE => {
                let VhostUserVringState { index, num } = message.read(0)?;
                let ring = self.ring_mut(index as usize)?;
                match request {
                    SET_VRING_NUM => ring.size = num.try_into().unwrap_or(0),
                    SET_VRING_BASE => ring.base = num as u16,
                    SET_VRING_ENABLE if num != 0 => ring.is_enabled = true,
                    SET_VRING_ENABLE => {
                        ring.is_enabled = false;
                        return Ok(Effect::Disable(index as usize));
                    }
                    _ => return Ok(Effect::Stop(index as usize)),
                }
            }
            SET_VRING_ADDR => {
                let VhostUserVringAddr { index, descriptor, available, used, .. } =
                    message.read(0)?;
                self.ring_mut(index as usize)?.addresses = [descriptor, available, used];
            }
            SET_VRING_KICK | SET_VRING_CALL => {
                let index = message.read::<u64>(0)? as u8 as usize;
                self.ring_mut(index)?;
                if request == SET_VRING_KICK {
                    let old = self.files.insert(Role::Kick(index), message.file()?);
                    return Ok(Effect::NewKick(index, old));
                }
                // A guest that polls has none.
                self.files.remove(&Role::Call(index));
                self.files.extend(message.files.pop().map(|it| (Role::Call(index), it)));
                return Ok(Effect::NewCall(index));
            }
            SET_BACKEND_REQ_FD => drop(self.files.insert(Role::Channel, message.file()?)),
            GET_CONFIG => {
                let asked: VhostUserConfig = message.read(0)?;
                // QEMU tells its guest only of a change. So it gets one, on the way to the true size.
                let short = if self.is_guest_behind() { SECTOR_BYTES } else { 0 };
                self.told_bytes = size_bytes - short;
                self.announce(size_bytes);
                let config = block::config(self.told_bytes).into_iter().skip(asked.offset as usize);
                let reply =
                    asked.as_slice().iter().copied().chain(config).chain(std::iter::repeat(0));
                return Ok(Effect::Reply(reply.take(message.payload.len()).collect(), None));
            }
            GET_INFLIGHT_FD => {
                // Its size and its offset, and then the count and the size of the queues, as asked.
                let mut reply = [INFLIGHT_BYTES, 0].map(u64::to_ne_bytes).concat();
                reply.extend(message.payload.iter().skip(reply.len()));
                return Ok(Effect::Reply(reply, Some(new_inflight()?)));
            }
            SET_INFLIGHT_FD => {
                let file = message.file()?;
                check_in_memory(&file)?;
                self.files.insert(Role::Inflight, file);
            }
            _ => return Err(unknown),
        }
        Ok(Effect::None)
    }

    /// Returns the reply, and the ring's kick. `base` is where the ring says that it stands.
    pub fn stop(&mut self, index: usize, base: Option<u16>) -> (Vec<u8>, Option<File>) {
        let (ring, kick) = (&mut self.rings[index], self.files.remove(&Role::Kick(index)));
        ring.base = base.unwrap_or(ring.base);
        let reply = VhostUserVringState::new(index as u32, ring.base.into());
        // QEMU lets go of its log as it stops, and gives another only after the rings have started.
        if !(0..self.rings.len()).any(|it| self.file(Role::Kick(it)).is_some()) {
            (self.log, self.has_flagged) = (None, false);
            self.files.remove(&Role::Log);
        }
        (reply.as_slice().into(), kick)
    }

    pub fn file(&self, role: Role) -> Option<&File> {
        self.files.get(&role)
    }

    /// Its files, and their copies in the mappings.
    pub fn descriptors(&self) -> usize {
        self.files.len() + self.regions.len() + 1
    }

    pub fn rings(&self) -> usize {
        self.rings.len()
    }

    pub fn regions(&self) -> impl Iterator<Item = (Region, &File)> {
        (0..)
            .zip(&self.regions)
            .filter_map(|(index, it)| Some((*it, self.file(Role::Region(index))?)))
    }

    /// `None` unless writes must be logged.
    pub fn log(&self) -> Option<(Extent, &File)> {
        self.log.zip(self.file(Role::Log)).filter(|_| self.is_logging())
    }

    pub fn is_logging(&self) -> bool {
        self.features & Feature::LOG_ALL.bits() != 0
    }

    /// `None` unless it is started, and in the guest's memory.
    pub fn place(&self, index: usize) -> Option<Place> {
        let RingSettings { size, addresses, .. } =
            self.file(Role::Kick(index)).map(|_| self.rings[index])?;
        let in_guest = |address: u64| {
            self.regions.iter().find_map(|region| {
                let within = address.checked_sub(region.qemu_address);
                region.guest_address.checked_add(within.filter(|it| *it < region.extent.bytes)?)
            })
        };
        let [descriptors, available, used] = addresses.map(in_guest);
        let has_event_index = self.features & 1 << VIRTIO_RING_F_EVENT_IDX != 0;
        Some(Place {
            size,
            descriptors: descriptors?,
            available: available?,
            used: used?,
            has_event_index,
        })
    }

    /// The same, and only if its requests may be taken.
    pub fn running_place(&self, index: usize) -> Option<Place> {
        let needs_enabling = self.features & Feature::PROTOCOL_FEATURES.bits() != 0;
        let is_enabled = self.rings[index].is_enabled || !needs_enabling;
        self.place(index).filter(|_| is_enabled && (self.log.is_some() || !self.is_logging()))
    }

    /// Whether a back end has run this very QEMU's rings since the guest last reset the device.
    pub fn has_run_here(&self) -> bool {
        let mut byte = [0];
        self.file(Role::Inflight).is_some_and(|it| it.read_at(&mut byte, 0).is_ok()) && byte != [0]
    }

    pub fn note_run_here(&self) -> io::Result<()> {
        self.file(Role::Inflight).map_or(Ok(()), |it| it.write_all_at(&[1], 0))
    }

    /// QEMU asks for the size as it makes the device. On a later connection it asks only once the rings
    /// run, when [told to](Self::announce).
    pub fn has_told_size(&self) -> bool {
        self.told_bytes > GUEST_BEHIND
    }

    /// The guest knows less than this size. If QEMU does too, an announcement will tell both.
    pub fn note_guest_behind(&mut self, size_bytes: u64) {
        if self.told_bytes == size_bytes || !self.has_told_size() {
            self.told_bytes |= GUEST_BEHIND;
        }
    }

    fn is_guest_behind(&self) -> bool {
        self.told_bytes & GUEST_BEHIND != 0
    }

    /// The guest knows at least this size, if that can be said.
    pub fn guest_bytes(&self) -> Option<u64> {
        if self.is_guest_behind() {
            Some(0)
        } else {
            self.has_told_size().then_some(self.told_bytes)
        }
    }

    /// Has QEMU ask for the size, if it may know another. It ignores that unless the rings run.
    pub fn announce(&self, size_bytes: u64) {
        if let Some(channel) = self.file(Role::Channel).filter(|_| self.told_bytes != size_bytes) {
            drop(rights::send(channel, &encode(BackendReq::CONFIG_CHANGE_MSG.into(), 0, &[]), &[]));
        }
    }

    fn ring_mut(&mut self, index: usize) -> Result<&mut RingSettings, Fault> {
        if index >= QUEUES_MAX {
            return Err(Fault::Message("it names a ring that there is not"));
        }
        self.rings.resize(self.rings.len().max(index + 1), RingSettings::default());
        Ok(&mut self.rings[index])
    }

    fn set_regions(&mut self, message: &mut Message) -> Result<(), Fault> {
        if message.read::<VhostUserMemory>(0)?.num_regions as usize != message.files.len() {
            return Err(Fault::Message("each region needs one descriptor"));
        }
        self.files.retain(|role, _| !matches!(role, Role::Region(_)));
        self.regions.clear();
        for (index, file) in std::mem::take(&mut message.files).into_iter().enumerate() {
            let at = size_of::<VhostUserMemory>() + index * size_of::<VhostUserMemoryRegion>();
            self.add_region(region_of(&message.read(at)?), file)?;
        }
        Ok(())
    }

    fn add_region(&mut self, region: Region, file: File) -> Result<(), Fault> {
        if self.regions.len() >= REGIONS_MAX {
            return Err(Fault::Message("the memory has too many regions"));
        }
        self.files.insert(Role::Region(self.regions.len()), file);
        self.regions.push(region);
        Ok(())
    }

    /// The last region takes its index.
    fn remove_region(&mut self, guest_address: u64) -> Result<(), Fault> {
        let index = self.regions.iter().position(|it| it.guest_address == guest_address);
        let index = index.ok_or(Fault::Message("it names a region that there is not"))?;
        self.regions.swap_remove(index);
        self.files.remove(&Role::Region(index));
        let last = self.files.remove(&Role::Region(self.regions.len()));
        self.files.extend(last.map(|it| (Role::Region(index), it)));
        Ok(())
    }
}

fn region_of(it: &VhostUserMemoryRegion) -> Region {
    let extent = Extent { offset: it.mmap_offset, bytes: it.memory_size };
    Region { guest_address: it.guest_phys_addr, qemu_address: it.user_addr, extent }
}

fn new_inflight() -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let file = File::from(memfd_create("baton-inflight", flags)?);
    file.set_len(INFLIGHT_BYTES)?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use baton_proto::{Generation, VolumeId};

    use super::*;

    /// H973. Each region's file is as long as its address is high.
    #[test]
    fn regions_come_and_go_one_by_one_and_keep_their_files() {
        let mut settings =
            Settings::new(DiskKey { volume: VolumeId(1), generation: Generation(1) });
        let mut say = |request: FrontendReq, address: u64| {
            let file = File::from(memfd_create("region", MemfdFlags::CLOEXEC).unwrap());
            file.set_len(address).unwrap();
            let region = VhostUserSingleMemoryRegion::new(address, 1, address, 0);
            let bytes = encode(request.into(), 0, region.as_slice());
            let packet = Packet { bytes, descriptors: vec![file.into()] };
            settings.handle(&mut Message::decode(packet).unwrap(), 512).is_ok()
        };
        let most = REGIONS_MAX as u64;
        assert!((1..=most).all(|it| say(FrontendReq::ADD_MEM_REG, it)));
        assert!(!say(FrontendReq::ADD_MEM_REG, most + 1));
        assert!([most, 1, 7].into_iter().all(|it| say(FrontendReq::REM_MEM_REG, it)));
        assert!(!say(FrontendReq::REM_MEM_REG, 7));

        let is_right = |(region, file): &(Region, &File)| {
            file.metadata().unwrap().len() == region.guest_address
        };
        assert_eq!(settings.regions().filter(is_right).count(), REGIONS_MAX - 3);
        assert_eq!(settings.save().1.len(), REGIONS_MAX - 3);
    }
}
