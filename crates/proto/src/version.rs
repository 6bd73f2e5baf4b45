//! One number versions the protocol and every format on disk. `docs/VERSIONS.md` says how to add one.
//!
//! A cluster is at one version, which rises only when an operator finalises an upgrade. A build
//! knows a range of them, and writes and says everything in the cluster's. Each message and each
//! record of a store begins with a byte that says which that was.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(pub u8);

impl Version {
    /// That of an empty folder, drive or catalog. It is never stored.
    pub const NONE: Self = Self(0);
    /// The oldest whose data opens. It is the first release's, and never rises.
    pub const OLDEST: Self = Self(18);
    /// The oldest that a member serves at. Below it a member waits, and writes nothing.
    pub const OLDEST_SERVED: Self = Self(20);
    pub const NEWEST: Self = Self(22);

    /// Nodes report the room that is promised to copies under way.
    pub const RESERVED_ROOM: Self = Self(19);
    /// A store's sums are AEGIS, and a frame's is made of its blocks'.
    pub const FAST_SUMS: Self = Self(19);
    /// A store's log writes around damaged blocks.
    pub const SKIPPING_FRAMES: Self = Self(19);
    /// A store's cold log adopts segments. An older build would take no writes until it had emptied them.
    pub const ADOPTED_SEGMENTS: Self = Self(19);
    /// A standby's record names the cluster that it follows.
    pub const FOLLOWED_CLUSTERS: Self = Self(20);
    /// Connections and schedules have ids. Their deletions, and a standby's, can name what they mean.
    pub const GUARDED_DELETIONS: Self = Self(20);
    /// A store frees the extents of a base that no heir needs.
    pub const SHRINKING_BASES: Self = Self(20);
    /// A revert to the newest snapshot drops what was written since, and copies nothing.
    pub const REWINDS: Self = Self(21);
    /// A disk is given a discard granularity when it is attached.
    pub const DISCARD_GRANULARITY: Self = Self(21);
    /// An attachment can have that front end.
    pub const VHOST_USER_BLK: Self = Self(21);
    /// A target can answer that a write has no room yet, and a host then parks it.
    pub const PARKED_WRITES: Self = Self(21);
    /// A store's sums have 64 bits.
    pub const LONG_SUMS: Self = Self(21);
    /// A volume is marked while a restore or an import fills it, and names the backup that it follows.
    pub const RESTORED_VOLUMES: Self = Self(21);
    /// The default schedule backs a VM up once more after its detach.
    pub const LAST_BACKUPS: Self = Self(21);
    /// Off loopback, metrics need a token.
    pub const METRICS_TOKEN: Self = Self(21);
    /// Hosts tell of the guests that an I/O error has paused.
    pub const PAUSED_GUESTS: Self = Self(21);
    /// Two nodes flush the catalog's mark before a call is answered.
    pub const FLUSHED_MARKS: Self = Self(21);
    /// A volume can end within a block, at any sector.
    pub const SECTOR_SIZES: Self = Self(21);
    /// The catalog has the controllers' settings for upkeep, and the hosts that are under maintenance.
    pub const SHARED_SETTINGS: Self = Self(21);
    /// A node can name a zone, and a placement keeps its members' zones apart.
    pub const ZONES: Self = Self(21);
    /// A shard can be asked to read its copy through.
    pub const REREADS: Self = Self(21);
    /// A node can ask whether it is new, and be told to add a drive only if that is blank.
    pub const BLANK_DRIVES: Self = Self(21);
    /// A node that waits for a write-off answers replicas in doubt, through a controller.
    pub const RELAYED_RECALLS: Self = Self(21);
    /// A store keeps the scattered blocks of snapshots and clones in cells of 4 KiB.
    pub const LOOSE_BLOCKS: Self = Self(21);
    /// A store records its scrub's place, and writes a drive off a few rows at a time.
    pub const SLICED_WALKS: Self = Self(21);
    /// A checkpoint has a store's rows as they are in memory, and rows with few blocks share a page.
    pub const PACKED_ROWS: Self = Self(21);
    /// The edge of a trim can be logged as a mask of zeroed sectors, which needs no room.
    pub const SECTOR_MASKS: Self = Self(21);
    /// A destination can be asked whether it has a guest.
    pub const VACANT_DESTINATIONS: Self = Self(21);
    /// A volume's log names the VM that it last left, and says whether that is owed a backup.
    pub const LAST_VM_LABELS: Self = Self(22);
    /// A standby's record keeps the settings that an unfinished update may have changed.
    pub const STANDBY_SETTINGS: Self = Self(22);
    /// An attachment remembers the slots of the disks that have left it.
    pub const USED_SLOTS: Self = Self(22);
    /// Members admit only listed keys while a revoked controller has the authority's key.
    pub const UNLISTED_KEYS: Self = Self(22);
    /// A row of the index counts as less than a unit while memory is ample.
    pub const ROW_PRICES: Self = Self(22);
    /// The catalog says which hosts have block devices, and which detaches may have lost what those had buffered.
    pub const UNSAVED_DETACHES: Self = Self(22);
    /// A host also tells of superseded attachments, and of guests that may have arrived paused.
    pub const PREFIXED_GUESTS: Self = Self(22);
    /// A migration's destination is given proof of what it was acknowledged, and is believed only with that.
    pub const SEALED_STAMPS: Self = Self(22);
}

thread_local! {
    /// What this thread is encoding or decoding. Serde has no other way to tell a field.
    static CODING: Cell<Version> = const { Cell::new(Version::NEWEST) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "version {0}, and this build of Baton ({RELEASE}) knows versions {oldest} to {newest}; {advice}",
    oldest = Version::OLDEST,
    newest = Version::NEWEST,
    advice = match *.0 > Version::NEWEST {
        true => "there is no way back once an upgrade is finalised, so install a later release",
        false => "no release can upgrade it, so copy its volumes to a new cluster: \
            `baton volume export` with the build that made it, and `baton volume import` with this one",
    }
)]
pub struct UnknownVersion(pub Version);

/// The name that people know this build by.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

impl Version {
    pub fn is_served(self) -> bool {
        self >= Self::OLDEST_SERVED
    }

    /// Whether this build can open what was stored at this version.
    pub fn check(self) -> Result<Self, UnknownVersion> {
        (Self::OLDEST..=Self::NEWEST).contains(&self).then_some(self).ok_or(UnknownVersion(self))
    }

    /// Appends this version, and then whatever `encode` appends in it.
    pub fn stamp(self, buffer: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
        buffer.push(self.0);
        self.coding(|| encode(buffer));
    }

    /// Undoes [`stamp`](Self::stamp). It takes every earlier version, since a record can lie in a store
    /// through any number of upgrades.
    pub fn unstamp<T>(
        bytes: &[u8],
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<(Self, T), UnknownVersion> {
        let (version, rest) =
            bytes.split_first().map_or((Self(0), bytes), |it| (Self(*it.0), it.1));
        match version <= Self::NEWEST {
            true => Ok((version, version.coding(|| decode(rest)))),
            false => Err(UnknownVersion(version)),
        }
    }

    /// Runs `code`, in which each [`Since`] is encoded and decoded as this version has it.
    pub fn coding<T>(self, code: impl FnOnce() -> T) -> T {
        let outer = CODING.replace(self);
        let result = code();
        CODING.set(outer);
        result
    }

    /// The one that this thread is [coding](Self::coding) in, for a type whose layout has changed.
    pub fn being_coded() -> Self {
        CODING.get()
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A field that version `V` has added to a message, or to a record of the store. In an earlier
/// version it takes no bytes, and is read as its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Since<const V: u8, T>(pub T);

impl<const V: u8, T> Since<V, Option<T>> {
    pub fn is_none(&self) -> bool {
        self.0.is_none()
    }
}

impl<const V: u8, T: Serialize> Serialize for Since<V, T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if CODING.get().0 >= V { self.0.serialize(to) } else { to.serialize_unit() }
    }
}

impl<'de, const V: u8, T: Deserialize<'de> + Default> Deserialize<'de> for Since<V, T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match CODING.get().0 >= V {
            true => T::deserialize(from).map(Self),
            false => <()>::deserialize(from).map(|()| Self::default()),
        }
    }
}

/// What a member runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    pub newest: Version,
    pub release: String,
    /// The cluster's version, as this member has it on its disk.
    pub in_force: Version,
}

impl Build {
    pub fn ours(in_force: Version) -> Self {
        Self { newest: Version::NEWEST, release: RELEASE.into(), in_force }
    }

    /// Whether it is so old that it would serve below [`Version::OLDEST_SERVED`], and not wait.
    pub fn serves_old_versions(&self) -> bool {
        self.newest <= Version::OLDEST_SERVED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_takes_no_bytes_before_its_version_and_is_then_read_as_its_default() {
        type Three = (u8, Since<5, u8>, u8);
        let there_and_back = |version: Version| {
            let mut bytes = Vec::new();
            let three: Three = (1, Since(2), 3);
            version.stamp(&mut bytes, |it| it.extend(postcard::to_stdvec(&three).unwrap()));
            let (stamp, back) =
                Version::unstamp(&bytes, |it| postcard::from_bytes::<Three>(it).unwrap()).unwrap();
            assert_eq!(stamp, version);
            (bytes, back)
        };
        assert_eq!(there_and_back(Version(4)), (vec![4, 1, 3], (1, Since(0), 3)));
        assert_eq!(there_and_back(Version(5)), (vec![5, 1, 2, 3], (1, Since(2), 3)));
    }

    #[test]
    fn a_later_version_is_not_decoded() {
        let next = Version(Version::NEWEST.0 + 1);
        assert_eq!(Version::unstamp(&[next.0], |_| panic!()), Err(UnknownVersion(next)));
    }
}
