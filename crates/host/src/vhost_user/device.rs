//! One QEMU's use of one disk: it runs the rings that the settings call for.
//!
//! If the connection closes during a migration, QEMU loses track of pages that we have written. The relay is
//! there to prevent that. Should it happen all the same, the rings' [flags](Place::is_flagged) show it:
//!
//! | A ring starts flagged, by another connection | So |
//! | --- | --- |
//! | in the same QEMU, which is migrating | every page is marked, and the migration sends them all again |
//! | in the same QEMU, which is not | nothing is lost |
//! | in another QEMU | its guest's memory is *torn*, and none of its requests is taken |
//!
//! A guest [may be paused](super::redial) while its rings are started. Until it shows that it runs:
//!
//! - None of its writes is taken at a migration's destination that owns nothing yet. The guest may have gone on
//!   at its source, and written newer data.
//! - A migration flags its rings only once a request is answered. QEMU never stops a paused guest's rings, so
//!   their flags stay set.

use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::rc::Rc;

use baton_core::agent::{Completion, DiskKey, Io};
use baton_proto::Time;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use tracing::{error, warn};

use super::memory::Memory;
use super::protocol::{Effect, Message, Role, Settings};
use super::redial::Redial;
use super::relay::Packet;
use super::ring::{Next, Place, Ring};
use super::{Fault, interrupt, ring_count, size_note};
use crate::nbd::Errno;

/// Each start of a ring has this many bits of cookies to itself.
const COOKIE_BITS: u32 = 40;

/// What a guest is told of its disk.
#[derive(Clone)]
pub struct Description {
    pub size_bytes: u64,
    pub serial: String,
}

pub struct Device {
    settings: Settings,
    description: Description,
    memory: Memory,
    /// Those that run.
    rings: Vec<Option<Ring>>,
    /// How many the guest uses, and whether all of those run.
    ring_count: usize,
    has_all_rings: bool,
    starts: u64,
    /// The ring that goes first, when there is room for only some requests.
    next_ring: usize,
    is_torn: bool,
    redial: Redial,
    /// This host owns the disk.
    is_claimed: bool,
    /// A ring has a write that must wait for that, or for a sign that the guest runs.
    awaits_claim: bool,
    /// Writes are logged, and the rings are not flagged yet.
    owes_flags: bool,
    registry: Rc<Registry>,
    /// That of the first ring's kicks. The others' follow it.
    token: Token,
}

impl Drop for Device {
    fn drop(&mut self) {
        let kicks = (0..self.settings.rings()).filter_map(|it| self.settings.file(Role::Kick(it)));
        kicks.for_each(|kick| self.unwatch(kick));
    }
}

impl Device {
    /// It goes on from these settings.
    pub fn new(
        settings: Settings,
        description: Description,
        registry: Rc<Registry>,
        token: Token,
    ) -> Result<Self, Fault> {
        let (memory, rings, starts, next_ring, is_torn) = Default::default();
        let mut this = Self {
            settings,
            description,
            memory,
            rings,
            ring_count: 0,
            has_all_rings: false,
            starts,
            next_ring,
            is_torn,
            redial: Redial::default(),
            is_claimed: false,
            awaits_claim: false,
            owes_flags: false,
            registry,
            token,
        };
        this.memory.set_regions(this.settings.regions())?;
        this.memory.set_log(this.settings.log())?;
        (0..this.settings.rings()).try_for_each(|index| this.watch(index))?;
        this.follow_settings()?;
        Ok(this)
    }

    pub fn disk(&self) -> DiskKey {
        self.settings.disk
    }

    pub fn descriptors(&self) -> usize {
        self.settings.descriptors()
    }

    pub fn save(&self) -> (Vec<u8>, Vec<BorrowedFd<'_>>) {
        self.settings.save()
    }

    pub fn resize(&mut self, size_bytes: u64) {
        if std::mem::replace(&mut self.description.size_bytes, size_bytes) != size_bytes {
            self.settings.announce(size_bytes);
        }
    }

    /// Returns the reply.
    pub fn handle_message(&mut self, message: Packet) -> Result<Packet, Fault> {
        let (mut message, mut payload, mut file) = (Message::decode(message)?, None, None);
        match self.settings.handle(&mut message, self.description.size_bytes)? {
            Effect::None => {}
            Effect::Reply(bytes, with) => (payload, file) = (Some(bytes), with),
            Effect::NewRegions => self.memory.set_regions(self.settings.regions())?,
            Effect::NewLog(reply) => {
                self.memory.set_log(self.settings.log())?;
                payload = reply;
            }
            Effect::NewKick(index, old) => {
                old.iter().for_each(|kick| self.unwatch(kick));
                self.watch(index)?;
                self.memory.access(|it| Redial::note_start(&self.settings, index, it))??;
                self.handle_kick(index);
            }
            Effect::NewCall(index) => {
                self.ring_mut(index).into_iter().for_each(Ring::interrupt_again)
            }
            Effect::Disable(index) => self.leave_notes(index)?,
            Effect::Stop(index) => payload = Some(self.stop(index)?),
        }
        self.follow_settings()?;
        Ok(message.reply(payload, file))
    }

    pub fn handle_kick(&mut self, index: usize) {
        self.ring_mut(index).into_iter().for_each(Ring::kick);
    }

    pub fn has_input(&self) -> bool {
        self.rings.iter().flatten().any(Ring::has_input)
    }

    pub fn is_claimed(&self) -> bool {
        self.is_claimed
    }

    pub fn awaits_claim(&self) -> bool {
        self.awaits_claim
    }

    pub fn note_claimed(&mut self) {
        self.is_claimed = true;
        self.stop_withholding();
    }

    pub fn retry_at(&self) -> Option<Time> {
        self.rings.iter().flatten().filter_map(Ring::retry_at).min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.rings.iter_mut().flatten().for_each(|ring| ring.handle_timeout(now));
    }

    /// Looks at one ring that has input, each in turn. Returns its index, and its request with that one's cookie.
    pub fn take(&mut self) -> Result<Option<(usize, u64, Io)>, Fault> {
        let may_write = self.may_write()?;
        let Self { rings, memory, description, next_ring, has_all_rings, .. } = self;
        let mut turns = (*next_ring..rings.len()).chain(0..*next_ring);
        let index = turns.find(|&it| rings[it].as_ref().is_some_and(Ring::has_input));
        let Some((index, Some(mut ring))) = index.map(|it| (it, rings[it].take())) else {
            return Ok(None);
        };
        *next_ring = index + 1;
        let others = has_all_rings.then_some(&rings[..]);
        let next = memory.access(|it| ring.take(&description.serial, may_write, others, it));
        rings[index] = Some(ring);
        match next? {
            Next::Request(cookie, io) => return Ok(Some((index, cookie, io))),
            Next::Broken => {
                warn!(disk = ?self.disk(), index, "a guest has broken a ring: halting that")
            }
            Next::Withheld => {
                if !std::mem::replace(&mut self.awaits_claim, true) {
                    warn!(
                        disk = ?self.disk(),
                        "a migration's destination has dialled again, and its guest may be paused. Its \
                         writes wait for its next request, or for `baton migration switch` or `finish`"
                    );
                }
                // The guest may have added a request before the ring asked for a kick.
                self.may_write()?;
            }
            Next::Answered | Next::Nothing => {}
        }
        Ok(None)
    }

    /// If so, the rings take up what they have withheld.
    fn may_write(&mut self) -> Result<bool, Fault> {
        let may_write = self.is_claimed || !self.may_be_paused()?;
        if may_write {
            self.stop_withholding();
        }
        Ok(may_write)
    }

    fn may_be_paused(&mut self) -> Result<bool, Fault> {
        self.memory.access(|it| self.redial.may_be_paused(it))
    }

    fn stop_withholding(&mut self) {
        if std::mem::take(&mut self.awaits_claim) {
            self.rings.iter_mut().flatten().for_each(Ring::kick);
        }
    }

    pub fn awaits(&self, index: usize, cookie: u64) -> bool {
        matches!(self.rings.get(index), Some(Some(ring)) if ring.awaits(cookie))
    }

    pub fn finish(
        &mut self,
        now: Time,
        (index, cookie): (usize, u64),
        result: Result<Completion, Errno>,
    ) -> Result<(), Fault> {
        let Some(Some(ring)) = self.rings.get_mut(index) else { return Ok(()) };
        self.memory.access(|it| ring.finish(now, cookie, result, it))
    }

    /// Tells the guest of what is done.
    pub fn report(&mut self) -> Result<(), Fault> {
        let has_report = self.rings.iter().flatten().any(Ring::has_report);
        if has_report {
            self.rings.iter_mut().flatten().for_each(Ring::look_again);
        }
        if self.owes_flags && has_report {
            self.owes_flags = false;
            let places = self.rings.iter().flatten().map(Ring::place);
            self.memory.access(|memory| places.for_each(|it| it.set_flagged(true, memory)))?;
        }
        for (index, ring) in self.rings.iter_mut().enumerate() {
            if let Some(ring) = ring
                && self.memory.access(|it| ring.report(it))?
                && let Some(call) = self.settings.file(Role::Call(index))
            {
                interrupt::raise(call)?;
            }
        }
        Ok(())
    }

    /// Hands back all that is not reported. QEMU reads the log once it has stopped every ring.
    fn stop(&mut self, index: usize) -> Result<Vec<u8>, Fault> {
        self.report()?;
        self.leave_notes(index)?;
        let (place, has_flagged) = (self.settings.place(index), self.settings.has_flagged);
        let base = self.memory.access(|memory| {
            place.filter(|_| has_flagged).into_iter().for_each(|it| it.set_flagged(false, memory));
            place?.base(memory)
        })?;
        let (reply, kick) = self.settings.stop(index, base);
        kick.iter().for_each(|kick| self.unwatch(kick));
        self.memory.set_log(self.settings.log())?;
        Ok(reply)
    }

    /// For a ring that is about to run no more.
    fn leave_notes(&self, index: usize) -> Result<(), Fault> {
        let Some(Some(ring)) = self.rings.get(index) else { return Ok(()) };
        self.memory.access(|memory| {
            if ring.is_intact(memory) {
                ring_count::note(ring.place(), self.ring_count, memory);
                self.settings
                    .guest_bytes()
                    .and_then(|it| size_note::write(ring.place(), it, memory));
            }
        })
    }

    fn follow_settings(&mut self) -> Result<(), Fault> {
        let indexes = 0..self.settings.rings();
        let mut wanted = Vec::from_iter(indexes.map(|it| self.settings.running_place(it)));
        if wanted.iter().any(Option::is_some) && !self.check_flags()? {
            wanted.fill(None);
        }
        self.rings.resize_with(wanted.len(), || None);
        let (is_logging, starts) = (self.settings.is_logging(), self.starts);
        self.redial = Redial::load(&self.settings);
        self.owes_flags = is_logging && self.may_be_paused()?;
        // A message may have started the rings in order, or anew.
        self.may_write()?;
        let mut noted_count = 0;
        for (ring, place) in self.rings.iter_mut().zip(&wanted) {
            self.memory.access(|memory| {
                let size_bytes = self.description.size_bytes;
                if place.is_some_and(|it| size_note::take(it, size_bytes, memory)) {
                    self.settings.note_guest_behind(size_bytes);
                }
                if let Some(place) = place.filter(|_| !self.owes_flags) {
                    place.set_flagged(is_logging, memory);
                }
                if ring.as_ref().map(Ring::place) != *place {
                    self.starts += 1;
                    let noted = place.and_then(|it| ring_count::take_note(it, memory));
                    noted_count = noted_count.max(noted.unwrap_or(0));
                    *ring =
                        place.and_then(|it| Ring::start(it, self.starts << COOKIE_BITS, memory));
                }
            })?;
        }
        let running = self.rings.iter().flatten().count();
        self.ring_count =
            ring_count::raise(self.settings.file(Role::Inflight), noted_count.max(running))?;
        self.has_all_rings = running >= self.ring_count;
        self.rings.iter_mut().flatten().for_each(Ring::look_again);
        if wanted.iter().any(Option::is_some) {
            self.settings.has_flagged = is_logging;
            if self.starts > starts {
                self.settings.announce(self.description.size_bytes);
            }
        }
        Ok(())
    }

    /// Says whether the guest's requests may be taken.
    fn check_flags(&mut self) -> Result<bool, Fault> {
        let (settings, disk) = (&self.settings, self.disk());
        let mut started = (0..settings.rings()).filter_map(|it| settings.place(it));
        let has_lost_pages = !settings.has_flagged
            && self.memory.access(|memory| started.any(|it: Place| it.is_flagged(memory)))?;
        let is_torn = has_lost_pages && !settings.has_run_here();
        if is_torn && !self.is_torn {
            error!(
                ?disk,
                "a guest has arrived with part of its memory out of date, since its source lost its \
                 connection to its agent. None of its requests is taken: destroy it, and boot it again"
            );
        } else if has_lost_pages && !is_torn && settings.is_logging() {
            warn!(
                ?disk,
                "a connection was lost during a migration, which must send all memory again"
            );
            self.memory.access(|memory| memory.mark_all())?;
        }
        if !is_torn {
            settings.note_run_here()?;
        }
        self.is_torn = is_torn;
        Ok(!is_torn)
    }

    fn ring_mut(&mut self, index: usize) -> Option<&mut Ring> {
        self.rings.get_mut(index)?.as_mut()
    }

    /// Each kick is an event, so the descriptor is never read.
    fn watch(&self, index: usize) -> Result<(), Fault> {
        let Some(kick) = self.settings.file(Role::Kick(index)) else { return Ok(()) };
        let token = Token(self.token.0 + index);
        Ok(self.registry.register(&mut SourceFd(&kick.as_raw_fd()), token, Interest::READABLE)?)
    }

    /// Closing it would not do, since QEMU has it open too.
    fn unwatch(&self, kick: &File) {
        drop(self.registry.deregister(&mut SourceFd(&kick.as_raw_fd())));
    }
}
