//! The label that says whose a drive is, and the roots' word on how many shards it serves.

use std::io;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{UnknownVersion, Version};
use serde::{Deserialize, Serialize};

use crate::drive::{Device, Operation, Provisioning, read_now, with_retries};
use crate::layout::{
    DriveId, DriveNumber, Geometry, RootHead, blocks, bytes, header, unseal_sector,
};

/// How often a start reads again what it would otherwise take for torn or damaged.
const LOOKS: usize = 8;
/// What [`prove_blank`] writes.
const TRIAL: [u8; 8] = *b"BatonTry";

/// The start of the label, in every version to come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format {
    pub magic: [u8; 8],
    /// The cluster's version, unless the drive has missed a rise.
    pub version: Version,
}

impl Format {
    const MAGIC: [u8; 8] = *b"BatonLog";

    pub fn of(version: Version) -> Self {
        Self { magic: Self::MAGIC, version }
    }

    /// The version of a label that this build may be unable to unseal. Up to version 17, four bytes
    /// of checksum came before the format.
    fn unchecked_version(block: &[u8]) -> Option<Version> {
        block[4..].strip_prefix(&Self::MAGIC).map(|rest| Version(rest[0]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveLabel {
    pub format: Format,
    pub pool: PoolIdentity,
    pub id: DriveId,
    pub number: DriveNumber,
    /// Rises on all the pool's drives whenever another joins. So of two with one number, the one
    /// that was absent meanwhile has the lower.
    pub joins: u64,
    pub is_draining: bool,
}

/// What all the drives of a pool have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolIdentity {
    /// Names the node and its cluster.
    pub owner: u64,
    pub id: u64,
    pub geometry: Geometry,
}

pub enum Contents {
    Blank,
    Labelled(DriveLabel),
    OtherFormat(UnknownVersion),
    Foreign,
}

impl DriveLabel {
    pub fn write(&self, device: &impl Device) -> io::Result<()> {
        let [first, second] =
            header::LABELS.map(|copy| device.run(&mut Operation::write_sector(copy, self)));
        first.or(second)
    }

    /// The place of a copy that is damaged or unreadable. The other must be this drive's, or the device
    /// may be another's by now, or be giving wrong bytes for all.
    pub fn bad_copy(&self, device: &impl Device) -> Option<u64> {
        let read = |at| unseal_sector::<Self>(&read_now(device, at, 1).ok()?).map(|it| it.id);
        let found = header::LABELS.map(read);
        let bad = found.iter().position(Option::is_none)?;
        found.contains(&Some(self.id)).then_some(header::LABELS[bad])
    }

    pub fn is_in(block: &[u8]) -> bool {
        unseal_sector::<Self>(block).is_some()
    }
}

/// For what a start has found wrong, and would give up unasked. It is `None` only if each of several
/// more looks misses it, and the drives give their labels right in between. One that gives neither
/// says nothing of what it stores, which is an error, as is a look that keeps failing. One copy that is
/// wrong every time is only rotten.
pub fn look_again<D: Device, T>(
    devices: &[&D],
    mut look: impl FnMut() -> io::Result<Option<T>>,
) -> io::Result<Option<T>> {
    let (mut has_garbled, mut first_seen) =
        (false, vec![[None; header::LABELS.len()]; devices.len()]);
    let garbles = |(device, first): (&&D, &mut [Option<bool>; 2])| {
        let is_right = |at| read_now(*device, at, 1).ok().map(|it| DriveLabel::is_in(&it));
        let seen = header::LABELS.map(is_right);
        *first = std::array::from_fn(|copy| first[copy].or(seen[copy]));
        !seen.contains(&Some(true))
            || seen.iter().zip(first).any(|(now, first)| now.is_some() && now != first)
    };
    for _ in 0..LOOKS {
        has_garbled = has_garbled || devices.iter().zip(&mut first_seen).any(garbles);
        if let Some(found) = with_retries(&mut look)? {
            return Ok(Some(found));
        }
    }
    if has_garbled { Err(io::ErrorKind::InvalidData.into()) } else { Ok(None) }
}

/// Only reads.
pub fn examine(device: &impl Device) -> io::Result<Contents> {
    let mut unchecked = Vec::new();
    for copy in header::LABELS {
        let Ok(block) = read_now(device, copy, 1) else { continue };
        let format = unseal_sector::<Format>(&block).filter(|it| it.magic == Format::MAGIC);
        match format.map(|format| format.version.check()) {
            Some(Ok(_)) => {
                let is_sound = |label: &DriveLabel| {
                    let geometry = label.pool.geometry;
                    geometry == Geometry::at_most(geometry.slab_blocks.saturating_mul(bytes(1)))
                };
                if let Some(label) = unseal_sector(&block).filter(is_sound) {
                    return Ok(Contents::Labelled(label));
                }
            }
            Some(Err(unknown)) => return Ok(Contents::OtherFormat(unknown)),
            None => unchecked.extend(Format::unchecked_version(&block)),
        }
    }
    // Damage can make one copy show any version.
    if let [first, second] = unchecked[..]
        && first == second
        && let Err(unknown) = first.check()
    {
        return Ok(Contents::OtherFormat(unknown));
    }
    // File systems, volume managers and partition tables all leave a signature near one end.
    let tail = match device.provisioning() {
        Provisioning::Thick { size_bytes } => blocks(size_bytes).checked_sub(header::BLOCKS),
        Provisioning::Thin { .. } => None,
    };
    for start in [Some(0), tail].into_iter().flatten() {
        let found = read_now(device, start, header::BLOCKS)?;
        if found.chunks(BLOCK_BYTES).any(|block| block != [0; BLOCK_BYTES] && !is_trial(block)) {
            return Ok(Contents::Foreign);
        }
    }
    Ok(Contents::Blank)
}

/// Tells a blank drive from one that only reads as zeros, as behind a broken controller. It writes a block
/// that no store uses. One read must then show both that block and the lack of a label.
pub fn prove_blank(device: &impl Device) -> io::Result<()> {
    device.run(&mut Operation::write_sector(header::TRIAL, &TRIAL))?;
    let found = read_now(device, header::TRIAL, 2)?;
    let (trial, label) = found.split_at(BLOCK_BYTES);
    match is_trial(trial) && label == [0; BLOCK_BYTES] {
        true => Ok(()),
        false => Err(io::Error::other(
            "it seemed blank, but does not read back what is written, and may hold data; mend or replace it",
        )),
    }
}

fn is_trial(block: &[u8]) -> bool {
    unseal_sector(block) == Some(TRIAL)
}

/// One more than the highest shard that may have data.
pub fn shards_in_use<'a, D: Device + 'a>(devices: impl Iterator<Item = &'a D>, most: u16) -> u16 {
    let most = header::SHARDS_MAX.min(most.into());
    let found: Vec<_> =
        devices.map(|it| header::roots(0).map(|at| read_roots(it, at, most))).collect();
    let places = |shard: usize| found.iter().map(move |rows| rows.each_ref().map(|row| row[shard]));
    let may_be_in_use = |shard: &usize| {
        let mut pairs = places(*shard).map(|[first, second, _]| [first, second]);
        let spares = places(*shard).map(|[.., spare]| spare).filter(|it| *it > RootCopy::Blank);
        match pairs.clone().flatten().chain(spares).max() {
            Some(RootCopy::Sound(latest)) => latest.is_in_use,
            Some(RootCopy::Unreadable) => true,
            _ => pairs.any(|pair| pair == [RootCopy::Damaged; 2]),
        }
    };
    let count = (0..most as usize).rfind(may_be_in_use).map_or(0, |shard| shard + 1);
    // The next may have its only roots in those places. To open it makes the start wait for them.
    let is_unsure = |it: [RootCopy; 3]| it.iter().filter(|it| **it < RootCopy::Blank).count() > 1;
    let may_be_hidden = count < most as usize && places(count).any(is_unsure);
    count as u16 + u16::from(may_be_hidden)
}

/// In the order of how much they tell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RootCopy {
    Unreadable,
    Damaged,
    Blank,
    Sound(RootHead),
}

/// One copy of every shard's root.
fn read_roots(device: &impl Device, first: u64, shards: u64) -> Vec<RootCopy> {
    let judge = |block: &[u8]| match unseal_sector(block) {
        Some(head) => RootCopy::Sound(head),
        None if block == [0; BLOCK_BYTES] => RootCopy::Blank,
        None => RootCopy::Damaged,
    };
    let alone = |at| {
        with_retries(|| read_now(device, at, 1)).map_or(RootCopy::Unreadable, |block| judge(&block))
    };
    match read_now(device, first, shards) {
        Ok(all) => all.chunks(BLOCK_BYTES).map(judge).collect(),
        Err(_) => (first..first + shards).map(alone).collect(),
    }
}
