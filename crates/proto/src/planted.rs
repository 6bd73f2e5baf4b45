//! Deliberate bugs, which prove that the checker and the simulator can fail.
//!
//! Without the `planted-bugs` feature none can be planted, and each test of one compiles away.

/// Each is selected by its name in kebab case, such as `no-fence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum Bug {
    /// Lowers a limit that would take a simulation minutes to reach. It must break no promise.
    FewEpochsRemembered,
    NoFence,
    AckBeforeMajority,
    DeposedRead,
    ResendAppliedTwice,
    DroppedRequest,
    AbortSwitchesOneDisk,
    YieldOutlivesWrite,
    SnapshotDiskByDisk,
    SalvageErasesTheRest,
    SalvageTakesPartBuilt,
    UnreadableIsHealthy,
    VotersShareADomain,
    SnapshotOmitsGaps,
    EraNotPromised,
    RosterNotJoint,
    RebuildFromQuorum,
    MinorityKeepsIncarnation,
    VoteBeforeDurable,
    WholeBeforeDurable,
    NoFlush,
    HomeBeforeSettled,
    HomesNotFlushed,
    FreedBeforeSettled,
    DeletionNotLogged,
    RebuildSkipsUnapplied,
    PinKeepsNothing,
    PatchReachesFrozenLayer,
    TrimExposesOrigin,
    RebootIsTrusted,
    BookmarkIsIgnored,
}

#[cfg(not(feature = "planted-bugs"))]
impl Bug {
    pub const fn is_planted(self) -> bool {
        false
    }
}

#[cfg(feature = "planted-bugs")]
mod enabled {
    use std::cell::Cell;
    use std::sync::OnceLock;

    use super::Bug;

    static IN_PROCESS: OnceLock<Bug> = OnceLock::new();
    thread_local!(static IN_THREAD: Cell<Option<Bug>> = const { Cell::new(None) });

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
