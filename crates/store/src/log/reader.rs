//! Reads the log back from a checkpoint, and finds where it ends.
//!
//! The last commit may be torn anywhere. So a frame is trusted once a later one attests it, or else
//! once its payload and its direct writes have been checked. If a frame is missing although a later
//! one attests it, that is no torn write but damage. A wrong read looks like a torn write too, so
//! whatever would end the log is [read again](look_again).

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;

use baton_proto::Position;
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS};

use super::frame::{Header, Prefix, StoredFrame, unit_sum};
use super::root::{Checkpoint, Root};
use crate::drive::{Buffer, Device, read_now, read_once, with_retries};
use crate::layout::{Address, DriveNumber, Geometry, Slab, UNIT_BLOCKS, Unit, blocks, bytes};
use crate::space::{Lease, look_again};
use crate::sums::SumKey;

/// Where the log ends, and how.
pub struct Tail {
    pub last: Position,
    pub end: Address,
    /// The slabs from the checkpoint's to the head's, each with the address from which it holds.
    pub slabs: Vec<(Address, Slab)>,
    /// The log once went further.
    pub is_cut_short: bool,
    /// It ends at a frame that can't be read, and so may have gone further.
    pub is_unreadable: bool,
}

/// Whoever the log is read for.
pub trait Sink {
    /// Takes each record in turn, with its frame's position and its payload's address.
    fn take(&mut self, record: &[u8], position: Position, payload: Address);
    /// Whether the drive that had this number, as of the records so far, is gone, empty or old.
    fn is_lost(&self, drive: DriveNumber) -> bool;
}

pub struct Reader<'a, D> {
    lease: &'a Lease<D>,
    root: &'a Root,
    geometry: Geometry,
    slabs: BTreeMap<Address, Slab>,
    window: (Address, Buffer),
    /// Every frame so far was sound at its first read. Until one is not, each window is read only once.
    is_hasty: bool,
    /// A window that could not be read whole. Its blocks are read one at a time.
    faulty: Range<Address>,
    /// Where the next frame should be, and whether it has proved to be missing.
    expected: Address,
    is_missing: bool,
    is_unreadable: bool,
    /// Of the latest frame. Runs never go back, but an earlier one may have left frames ahead.
    run: u64,
    attested: Position,
    /// Frames that have been found, and are not yet trusted.
    unconfirmed: VecDeque<StoredFrame>,
    /// The start of a record that goes on in the next frame.
    partial: Vec<u8>,
    last: Position,
    end: Address,
}

impl<'a, D: Device> Reader<'a, D> {
    pub fn new(lease: &'a Lease<D>, root: &'a Root, from: Checkpoint) -> Self {
        let detours = root.detours.iter().copied().filter(|(address, _)| *address >= from.start);
        // A checkpoint may begin within a segment, whose earlier part the image speaks for.
        let first = from.slab.map(|slab| (from.start, slab));
        Self {
            lease,
            root,
            geometry: lease.geometry(),
            slabs: first.into_iter().chain(detours).collect(),
            window: (0, Buffer::zeroed(0)),
            is_hasty: true,
            faulty: 0..0,
            expected: from.start,
            is_missing: false,
            is_unreadable: false,
            run: 0,
            attested: root.inherited.max(root.checkpoint.last),
            unconfirmed: VecDeque::new(),
            partial: Vec::new(),
            last: Position(0),
            end: from.start,
        }
    }

    pub fn replay(mut self, sink: &mut impl Sink) -> Tail {
        while let Some(StoredFrame { header, records, .. }) = self.next_frame(sink) {
            (self.last, self.end) = (Position(header.address), self.after(&header));
            // A run may have ended in the middle of a record.
            if header.is_aligned {
                self.partial.clear();
            }
            self.partial.extend(records);
            let (mut rest, mut payload) = (&self.partial[..], header.address + 1);
            while let Ok((Prefix { bytes, payload_blocks }, body)) = postcard::take_from_bytes(rest)
                && let Some((record, later)) = body.split_at_checked(bytes)
            {
                sink.take(record, self.last, payload);
                (rest, payload) = (later, payload.saturating_add(payload_blocks));
            }
            self.partial.drain(..self.partial.len() - rest.len());
        }
        // On a drive that is gone, the log may have gone on for any length.
        let is_head_gone = self
            .slab(self.expected)
            .is_some_and(|it| self.lease.device_of(it).is_none() || sink.is_lost(it.drive));
        Tail {
            last: self.last,
            end: self.end,
            slabs: self.slabs.into_iter().take_while(|(from, _)| *from <= self.end).collect(),
            is_cut_short: is_head_gone || self.attested > self.last || self.is_unreadable,
            is_unreadable: self.is_unreadable,
        }
    }

    fn next_frame(&mut self, sink: &impl Sink) -> Option<StoredFrame> {
        while !self.is_missing
            && self.unconfirmed.front().is_none_or(|it| it.header.address > self.attested.0)
        {
            let frame = self.find_frame(self.expected);
            self.is_unreadable |= frame.is_err();
            match frame.ok().flatten() {
                Some(frame) => {
                    self.learn_from(&frame.header);
                    (self.expected, self.run) = (self.after(&frame.header), frame.header.stamp.run);
                    self.unconfirmed.push_back(frame);
                }
                None => self.look_beyond(self.expected),
            }
        }
        let frame = self.unconfirmed.pop_front()?;
        if frame.header.address <= self.attested.0 {
            return Some(frame);
        }
        let is_whole = with_retries(|| self.is_whole(&frame, sink));
        self.is_unreadable |= is_whole.is_err();
        is_whole.unwrap_or(false).then_some(frame)
    }

    fn find_frame(&mut self, address: Address) -> io::Result<Option<StoredFrame>> {
        if self.is_hasty {
            if let frame @ Ok(Some(_)) = self.frame_at(address) {
                return frame;
            }
            (self.is_hasty, self.window) = (false, (0, Buffer::zeroed(0)));
        }
        match with_retries(|| self.frame_at(address)) {
            Ok(None) => self.look_for_frame(address),
            frame => frame,
        }
    }

    fn look_for_frame(&mut self, address: Address) -> io::Result<Option<StoredFrame>> {
        let faulty = std::mem::replace(&mut self.faulty, address..address + 1);
        let frame = self.read_again(address, |it| it.frame_at(address));
        self.faulty = faulty;
        frame
    }

    fn read_again<T>(
        &mut self,
        address: Address,
        mut look: impl FnMut(&mut Self) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let lease = self.lease;
        let device = self.slab(address).and_then(|slab| lease.device_of(slab));
        look_again(device.as_slice(), || {
            self.window = (0, Buffer::zeroed(0));
            look(self)
        })
    }

    fn after(&self, header: &Header) -> Address {
        let end = header.address + 1 + u64::from(header.payload_blocks);
        if header.ends_segment { end.next_multiple_of(self.geometry.slab_blocks) } else { end }
    }

    fn learn_from(&mut self, header: &Header) {
        self.attested = self.attested.max(header.stamp.attested);
        let next = self.segment_end(header.address);
        if self.root.detours.iter().all(|(from, _)| *from != next) {
            self.slabs.insert(next, header.next);
        }
    }

    /// Searches the rest of this segment, and the next, for word of frames that are missing. A
    /// block that cannot be read says as little as one that is damaged.
    fn look_beyond(&mut self, missing: Address) {
        self.is_missing = true;
        for address in missing + 1..self.segment_end(missing) + self.geometry.slab_blocks {
            if let Ok(Some(frame)) = self.frame_at(address) {
                self.learn_from(&frame.header);
            }
        }
    }

    /// A direct write to a drive that is lost can't be checked. It counts as lost with the drive.
    fn is_whole(&mut self, frame: &StoredFrame, sink: &impl Sink) -> io::Result<bool> {
        let (StoredFrame { header, records, units, .. }, key) = (frame, self.sum_key());
        let has_payload = |reader: &mut Self| {
            let mut payload = Vec::new();
            let written = if records.is_empty() { 0 } else { header.payload_blocks };
            for address in (header.address + 1..).take(written as usize) {
                payload.extend_from_slice(reader.block(address)?.unwrap_or_default());
            }
            io::Result::Ok(frame.has_payload(key, &payload))
        };
        let look = |reader: &mut Self| Ok(has_payload(reader)?.then_some(()));
        if !has_payload(self)? && self.read_again(header.address, look)?.is_none() {
            return Ok(false);
        }
        let kept = units.iter().filter(|(unit, _)| !sink.is_lost(unit.drive));
        let units = kept.filter_map(|it| Some((&self.lease.drive(it.0.drive)?.device, *it)));
        let units = Vec::from_iter(units);
        let matches = |device: &D, &(unit, sum): &(Unit, _)| {
            let data = read_now(device, unit.start().block, UNIT_BLOCKS)?;
            io::Result::Ok(key.reproduces(sum, |key| unit_sum(key, &data, &[])))
        };
        for (is_match, (device, unit)) in D::for_each(&units, matches).into_iter().zip(&units) {
            let look = || Ok(matches(device, unit)?.then_some(()));
            if !is_match? && look_again(&[*device], look)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn frame_at(&mut self, address: Address) -> io::Result<Option<StoredFrame>> {
        let Root { head, salt, inherited, .. } = *self.root;
        let least_run = if address > inherited.0 { head.run } else { self.run };
        let (slab_blocks, key) = (self.geometry.slab_blocks, self.sum_key());
        let Some(block) = self.block(address)? else { return Ok(None) };
        Ok(StoredFrame::parse(key, block).filter(|StoredFrame { header, .. }| {
            let is_ours = (header.stamp.salt, header.address) == (salt, address);
            let is_sound =
                header.stamp.run >= least_run && u64::from(header.payload_blocks) < slab_blocks;
            is_ours && is_sound
        }))
    }

    /// `None` if it has no slab on any drive that is here.
    fn block(&mut self, address: Address) -> io::Result<Option<&[u8]>> {
        let (start, window) = &self.window;
        if !(*start..*start + blocks(window.len() as u64)).contains(&address) {
            let Some(slab) = self.slab(address) else { return Ok(None) };
            let Some(device) = self.lease.device_of(slab) else { return Ok(None) };
            let first = self.geometry.start(slab).block + address % self.geometry.slab_blocks;
            let slab_end =
                self.slabs.range(address + 1..).next().map_or(Address::MAX, |(from, _)| *from);
            let end = slab_end.min(self.segment_end(address)).min(address + EXTENT_BLOCKS);
            let read = if self.is_hasty { read_once } else { read_now };
            let window =
                (!self.faulty.contains(&address)).then(|| read(device, first, end - address));
            if let Some(Err(_)) = window {
                self.faulty = address..end;
            }
            self.window = (
                address,
                window.and_then(Result::ok).map_or_else(|| read_now(device, first, 1), Ok)?,
            );
        }
        let (start, window) = &self.window;
        Ok(Some(&window[bytes(address - *start) as usize..][..BLOCK_BYTES]))
    }

    fn sum_key(&self) -> SumKey {
        SumKey::new(self.root.salt, self.lease.version())
    }

    fn slab(&self, address: Address) -> Option<Slab> {
        let segment = self.geometry.addresses(self.geometry.segment(address));
        self.slabs.range(segment.start..=address).next_back().map(|(_, slab)| *slab)
    }

    fn segment_end(&self, address: Address) -> Address {
        self.geometry.addresses(self.geometry.segment(address)).end
    }
}
