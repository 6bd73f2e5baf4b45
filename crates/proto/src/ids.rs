//! Identifiers. None of them is ever reused.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How far a rebuild of the catalog moves the counters on: more than expelled nodes can have seen given out.
pub const ERA_BUMP: u64 = 1 << 32;

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident = $format:literal;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    )*};
}

ids! {
    /// A volume, numbered by the catalog.
    VolumeId = "v{}";
    /// A storage node: the hash of the name in its certificate.
    NodeId = "node-{:x}";
    /// A rack: the hash of the name in its nodes' configuration.
    RackId = "rack-{:x}";
    /// A zone, such as a hall of racks: likewise.
    ZoneId = "zone-{:x}";
    /// A host agent: the hash of the name in its certificate.
    HostId = "host-{:x}";
    /// A controller: the hash of the name in its certificate.
    ControlId = "control-{:x}";
    /// The identity of a shard's disk. An empty disk draws a new one, as does a disk found to be
    /// old, so that nobody counts on the votes and writes that it has forgotten.
    DiskId = "disk-{:x}";
    /// One run of a shard, drawn at random.
    BootId = "boot-{:x}";
    /// A member of one volume's Raft group, counted from 1.
    ReplicaId = "r{}";
    /// Rises whenever a volume's target is replaced: its Raft term.
    Epoch = "e{}";
    /// Rises with each change of owner, from one counter for the cluster, counted from 1.
    Generation = "g{}";
    /// A snapshot of one volume or of several, numbered from the same counter as generations.
    SnapshotId = "s{}";
    /// One run of a host agent on one volume and generation, drawn at random.
    SessionId = "session-{:x}";
    /// Orders the certificates of one name. It is 0 until the name joins again, and survives renewals.
    Serial = "serial {}";
    /// A point in a shard's journal. It only grows, also across restarts.
    Position = "@{}";
}

macro_rules! named {
    ($($name:ident),*) => {$(
        impl $name {
            /// The id of the member with this name. Joining refuses a name whose id is taken.
            pub fn named(name: &str) -> Self {
                Self(crc_fast::crc64_nvme(name.as_bytes()))
            }
        }
    )*};
}

named!(NodeId, RackId, ZoneId, HostId, ControlId);

/// The number of an entry in a volume's log, counted from 1.
pub type Index = u64;

/// One core's share of a node, with its own disk, port and replicas.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    pub node: NodeId,
    pub index: u16,
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.node, self.index)
    }
}

impl fmt::Debug for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The other end of a connection, as its certificate proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Party {
    Shard(ShardId),
    Host(HostId),
    Control(ControlId),
}

/// Identifies one entry of a volume's log. Two logs with the same stamp are the same up to it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp {
    pub epoch: Epoch,
    pub index: Index,
}

/// How far a disk was once seen to have flushed. A disk that turns out to hold less than one of its
/// marks has gone back in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Counts the times that a shard has started on this disk, from 1.
    pub run: u64,
    pub boot: BootId,
    pub position: Position,
}

impl Mark {
    /// Of two marks of one disk, the later has the greater height.
    pub fn height(&self) -> impl Ord + use<> {
        (self.run, self.position)
    }
}
