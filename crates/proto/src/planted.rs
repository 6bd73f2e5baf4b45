//! Deliberate bugs, which prove that the checker and the simulator can fail.
//!
//! Without the `planted-bugs` feature none can be planted, and each test of one compiles away.

use crate::{ReplicaId, VolumeId};

/// Each is selected by its name in kebab case, such as `no-fence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum Bug {
    /// Lowers a limit that would take a simulation minutes to reach. It must break no promise.
    FewEpochsRemembered,
    /// Likewise.
    FewRewindsRemembered,
    /// Makes the clones that version 18 did. It must break no promise either.
    ClonesShareNothing,
    NoFence,
    AckBeforeMajority,
    DeposedRead,
    ResendAppliedTwice,
    DroppedRequest,
    ParkedWriteIsOvertaken,
    AbortSwitchesOneDisk,
    YieldOutlivesWrite,
    HandoverRepeatsWrites,
    HandoverForgetsFlights,
    SnapshotDiskByDisk,
    UndampedBalancing,
    RoomIsChased,
    ImpatientElections,
    SalvageErasesTheRest,
    SalvageTakesPartBuilt,
    UnreadableIsHealthy,
    RemnantRefusesWholeExtent,
    MergeWaitsForAnyRepair,
    VotersShareADomain,
    LeavingZoneIsForgotten,
    RebuildLeavesAZone,
    SnapshotOmitsGaps,
    EraNotPromised,
    RosterNotJoint,
    RebuildFromQuorum,
    OldRosterIsTrusted,
    MinorityKeepsIncarnation,
    VoteBeforeDurable,
    WholeBeforeDurable,
    NoFlush,
    HomeBeforeSettled,
    HomesNotFlushed,
    FreedBeforeSettled,
    NewHomeDropsCells,
    MergeLeaksCells,
    CopiesTakeGuestsRoom,
    ReservationOutlivesGaps,
    PromotedBeforeSettled,
    WriteBackOvertakesPromotion,
    SweepMissesStrays,
    SharedPageGoesWithAnyRow,
    WalkGoesUpTheLayers,
    CheckTrustsCachedPage,
    FillLosesBlocksBeyondTheEnd,
    SizesLeaveOutRows,
    DeletionNotLogged,
    DeletionNotWitnessed,
    RebuildSkipsUnapplied,
    PinKeepsNothing,
    PatchReachesFrozenLayer,
    PatchBringsBackUndone,
    CatchUpKeepsUndone,
    TrimExposesOrigin,
    PatchOmitsMasks,
    MaskOutlivesWrite,
    BaseGoesWithAnyHeir,
    BasesAreConfused,
    RebootIsTrusted,
    AbsentLogIsDestroyed,
    BookmarkIsIgnored,
    WitnessesAreIgnored,
    DemotionNotJoint,
    VoteReturnsUnasked,
    DemotesEarly,
}

#[cfg(not(feature = "planted-bugs"))]
impl Bug {
    pub const fn is_planted(self) -> bool {
        false
    }
}

/// Makes a volume's replicas panic at one in so many of the steps that call [`Tripwire::cross`].
#[derive(Clone, Copy, Debug)]
pub struct Tripwire {
    pub volume: VolumeId,
    /// Or any of them.
    pub replica: Option<ReplicaId>,
    pub one_in: u64,
}

impl Tripwire {
    /// In place of a replica, to make a simulated store panic.
    pub const STORE: ReplicaId = ReplicaId(0);
}

#[cfg(not(feature = "planted-bugs"))]
impl Tripwire {
    pub const fn cross(_: VolumeId, _: ReplicaId) {}
}

/// Counts the steps of a thread's walks over a store's index, so that a test can bound those of one turn.
pub struct Work;

#[cfg(not(feature = "planted-bugs"))]
impl Work {
    pub const fn add(_: u64) {}
}

#[cfg(feature = "planted-bugs")]
mod enabled {
    use std::cell::Cell;
    use std::sync::OnceLock;

    use super::{Bug, ReplicaId, Tripwire, VolumeId, Work};

    static IN_PROCESS: OnceLock<Bug> = OnceLock::new();
    thread_local!(static IN_THREAD: Cell<Option<Bug>> = const { Cell::new(None) });

    thread_local!(static TRIPWIRE: Cell<Option<Tripwire>> = const { Cell::new(None) });
    thread_local!(static CROSSINGS: Cell<u64> = const { Cell::new(0) });
    thread_local!(static TRIPS: Cell<u64> = const { Cell::new(0) });

    thread_local!(static WORK: Cell<u64> = const { Cell::new(0) });

    impl Work {
        pub fn add(steps: u64) {
            WORK.set(WORK.get() + steps);
        }

        /// Those since the last call.
        pub fn take() -> u64 {
            WORK.take()
        }
    }

    impl Tripwire {
        pub fn set_in_thread(wire: Option<Self>) {
            TRIPWIRE.set(wire);
            CROSSINGS.set(0);
            TRIPS.set(if wire.is_some() { 0 } else { TRIPS.get() });
        }

        /// How many panics it has caused in this thread since it was set.
        pub fn trips() -> u64 {
            TRIPS.get()
        }

        pub fn cross(volume: VolumeId, replica: ReplicaId) {
            let is_here = |it: &Self| {
                it.volume == volume && it.replica.map_or(replica != Self::STORE, |id| id == replica)
            };
            let Some(wire) = TRIPWIRE.get().filter(is_here) else { return };
            CROSSINGS.set(CROSSINGS.get() + 1);
            if CROSSINGS.get().is_multiple_of(wire.one_in) {
                TRIPS.set(TRIPS.get() + 1);
                std::panic::resume_unwind(Box::new("a planted panic"));
            }
        }
    }

    impl Bug {
        pub fn is_planted(self) -> bool {
            IN_THREAD.get() == Some(self) || IN_PROCESS.get() == Some(&self)
        }

        pub fn plant_in_process(self) {
            IN_PROCESS.set(self).expect("a process has one planted bug");
        }

        /// For simulations, which run side by side.
        pub fn plant_in_thread(bug: Option<Bug>) {
            IN_THREAD.set(bug);
        }
    }
}
