//! Which hosts a target believes, when they say that its log lacks an entry which they were acknowledged.
//!
//! The owner is believed, since it could overwrite the whole volume anyway. A migration's destination is not.
//! But the log may have gone back to a time before its claim, and then no node remembers that it ever owned.
//! So its first entries are sealed with the migration's [lock](baton_proto::ClaimLock), which every log has
//! that has the offer. A log that has those entries needs no proof of later ones: it has made the host the owner.

use baton_proto::{Answer, ClaimKey, Grant, HostId, Op, Party, Record, Request, Seal, Stamp};
use baton_proto::{UNASKED, Version, VolumeId};

use super::checks::awaits_controller;
use crate::context::{Caller, Context};
use crate::replication::group::Group;

/// To be called just before the entry that was last applied is acknowledged.
pub fn hand_out(cx: &mut Context, group: &Group, caller: Caller) {
    let index = group.applied;
    let grant = match group.log().get(index).map(|entry| &entry.record) {
        Some(
            Record::Write { writer, .. }
            | Record::Zero { writer, .. }
            | Record::ZeroSectors { writer, .. }
            | Record::Marker { writer, .. },
        ) => Some(writer.grant).filter(|_| writer.sequence == 0),
        record => record.and_then(Record::grant),
    };
    if let (Party::Host(_), Some(grant)) = (caller.party, grant)
        && let Some(key) = key_of(cx, group, grant)
    {
        let seal = seal(key, group.volume, Stamp { epoch: group.epoch(), index });
        let sealed = Answer::Sealed { offer: grant.generation, index, seal };
        group.answer(cx, Caller { tag: UNASKED, ..caller }, sealed);
    }
}

pub fn is_believed(cx: &Context, group: &Group, host: HostId, request: &Request) -> bool {
    let ownership = &group.state(cx).ownership;
    let is_owner = ownership.owner.as_ref().is_some_and(|it| it.grant.host == host);
    let offer = ownership.offered.as_ref().map(|it| it.grant).filter(|it| it.host == host);
    match offer.and_then(|it| key_of(cx, group, it)) {
        Some(key) if !is_owner => request.op == Op::Prove(seal(key, group.volume, request.seen)),
        None if !is_owner && offer.is_some_and(|it| awaits_controller(group.state(cx), it)) => {
            false
        }
        // An offer with no lock is an attach's, or is from before this version.
        _ => ownership.is_open_to(host),
    }
}

fn key_of(cx: &Context, group: &Group, grant: Grant) -> Option<ClaimKey> {
    let lock = group.state(cx).ownership.lock_on(grant.generation)?;
    (cx.store.version() >= Version::SEALED_STAMPS).then_some(lock.key)
}

/// A VM's disks share the key.
fn seal(ClaimKey(key): ClaimKey, volume: VolumeId, stamp: Stamp) -> Seal {
    let mut hasher = blake3::Hasher::new_derive_key("Baton seal of a stamp");
    for word in [key, volume.0, stamp.epoch.0, stamp.index] {
        hasher.update(&word.to_le_bytes());
    }
    let hash = hasher.finalize();
    Seal(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
}
