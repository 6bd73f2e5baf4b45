//! How an endpoint follows the cluster's version.
//!
//! Every frame says which version it is in, and that is all the news of a finalisation that there
//! is. A node or a controller raises its own before it takes the message, so that its store keeps
//! whatever is new in it.
//!
//! A host is not trusted with that news, and must not bring in a field that the store would drop. So
//! it speaks a version on a line only once the other end has, and is cut off if it does so sooner.

use baton_daemon::ClusterVersion;
use baton_proto::{Build, Party, Version};

use crate::fault::Fault;
use crate::greeting::Hello;

pub(super) struct Following {
    cluster: ClusterVersion,
    /// What the controllers were last told. An endpoint that keeps no version tells them nothing.
    shown: Option<Version>,
}

impl Following {
    pub fn new(cluster: ClusterVersion) -> Self {
        Self { shown: Some(cluster.recorded()), cluster }
    }

    pub fn in_memory() -> Self {
        Self { cluster: ClusterVersion::new(Version::OLDEST_SERVED, Vec::new()), shown: None }
    }

    pub fn spoken(&self) -> Version {
        self.cluster.spoken()
    }

    /// Whether the roster's list of keys may bind. It does in an endpoint that can't tell the version.
    pub fn lists_keys(&self) -> bool {
        let is_unknown = self.shown.is_none() || self.cluster.get() == Version::NONE;
        is_unknown || self.spoken() >= Version::UNLISTED_KEYS
    }

    /// Whether the controllers have yet to be told of it.
    pub fn has_risen(&self) -> bool {
        self.shown.is_some_and(|shown| shown != self.cluster.recorded())
    }

    /// The same, for a caller that is about to tell them.
    pub fn take_rise(&mut self) -> bool {
        self.has_risen() && self.shown.replace(self.cluster.recorded()).is_some()
    }

    /// The oldest version that the other end may be at. An end that serves raises the other. A member
    /// that waits must be refused by the builds that serve below that, and a controller must hear them.
    pub fn oldest_admitted(&self, me: Party) -> Version {
        match self.spoken().is_served() || matches!(me, Party::Control(_)) {
            true => Version::OLDEST,
            false => Version::OLDEST_SERVED,
        }
    }

    /// Whether there can be a line to a party that has said this hello in that version.
    pub fn admits(&self, me: Party, party: Party, hello: &Hello, theirs: Version) -> bool {
        let ours = self.spoken();
        match (me, party) {
            _ if theirs < Version::OLDEST => false,
            _ if ours.is_served() => (hello.oldest..=hello.newest).contains(&ours),
            (Party::Control(_), _) | (_, Party::Control(_)) => true,
            // Its hello ends our wait.
            (_, Party::Shard(_)) => theirs.is_served(),
            (_, Party::Host(_)) => false,
        }
    }

    /// What to tell a controller.
    pub fn build(&self) -> Option<Build> {
        self.shown.map(Build::ours)
    }

    /// The version for a line on which this one was last `heard`.
    pub fn spoken_to(&self, me: Party, heard: Version) -> Version {
        if let Party::Host(_) = me { self.spoken().min(heard) } else { self.spoken() }
    }

    /// Takes in the version of what has just been read from a line.
    pub fn hear(
        &self,
        me: Party,
        from: Party,
        heard: Version,
        is_hello: bool,
    ) -> Result<(), Fault> {
        let cluster = &self.cluster;
        match (from, me) {
            _ if heard <= cluster.get() => Ok(()),
            // Its hello comes before it can know our version.
            (Party::Host(_), _) if is_hello => Ok(()),
            (Party::Host(_), _) if heard > cluster.spoken() => Err(Fault::Ahead(heard)),
            // None of a host's I/O may wait for its disk.
            (_, Party::Host(_)) => Ok(cluster.raise_at_once(heard)?),
            _ => Ok(cluster.raise(heard)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{BootId, Identity, Role};

    use super::*;

    /// One end of a line.
    enum End {
        This(Party, Following),
        /// An earlier release, which serves at every version that it knows, and follows any of them.
        Earlier {
            me: Party,
            newest: Version,
            at: Version,
        },
    }

    impl End {
        fn party(&self) -> Party {
            let (Self::This(me, _) | Self::Earlier { me, .. }) = self;
            *me
        }

        fn spoken(&self) -> Version {
            match self {
                Self::This(_, following) => following.spoken(),
                Self::Earlier { at, .. } => *at,
            }
        }

        fn hello(&self) -> Hello {
            let (oldest, newest) = match self {
                Self::This(me, following) => (following.oldest_admitted(*me), Version::NEWEST),
                Self::Earlier { newest, .. } => (Version::OLDEST, *newest),
            };
            Hello { oldest, newest, shard: 0, to: None, boot: BootId(1), serial: 1 }
        }

        fn admits(&self, other: &Self) -> bool {
            let (hello, theirs) = (other.hello(), other.spoken());
            match self {
                Self::This(me, following) => following.admits(*me, other.party(), &hello, theirs),
                Self::Earlier { newest, at, .. } => {
                    theirs <= *newest && (hello.oldest..=hello.newest).contains(at)
                }
            }
        }

        fn hear(&mut self, from: Party, theirs: Version) {
            match self {
                Self::This(me, following) => following.hear(*me, from, theirs, true).unwrap(),
                Self::Earlier { .. } if matches!(from, Party::Host(_)) => {}
                Self::Earlier { at, .. } => *at = theirs.max(*at),
            }
        }
    }

    /// Every end that a cluster at this version can have. An empty member begins at `if_empty`.
    fn ends(cluster: Version, name: &str, if_empty: Version) -> Vec<End> {
        let up_to = |last: Version| (Version::OLDEST.0..=last.0).map(Version);
        let mut ends = Vec::new();
        for role in [Role::Control, Role::Node, Role::Host] {
            let me = Identity::new(role, name).party(0);
            let this = |at| End::This(me, Following::new(ClusterVersion::new(at, Vec::new())));
            ends.extend(up_to(cluster).chain([if_empty]).map(this));
            for newest in up_to(Version(Version::NEWEST.0 - 1)) {
                ends.extend(up_to(cluster.min(newest)).map(|at| End::Earlier { me, newest, at }));
            }
        }
        ends
    }

    /// Has every two ends meet, and returns the first rule that this breaks.
    fn broken_rule(if_empty: Version) -> Option<&'static str> {
        for cluster in (Version::OLDEST.0..=Version::NEWEST.0).map(Version) {
            let count = ends(cluster, "a", if_empty).len();
            for (first, second) in (0..count).flat_map(|a| (0..count).map(move |b| (a, b))) {
                let mut a = ends(cluster, "a", if_empty).swap_remove(first);
                let mut b = ends(cluster, "b", if_empty).swap_remove(second);
                let (is_linked, said) = (a.admits(&b) && b.admits(&a), [a.spoken(), b.spoken()]);
                if is_linked {
                    a.hear(b.party(), said[1]);
                    b.hear(a.party(), said[0]);
                }
                let is_control = |end: &End| matches!(end.party(), Party::Control(_));
                let is_ours = matches!(a, End::This(..));
                let meets_a_waiting_controller = is_control(&b) && matches!(b, End::This(..));
                let leads = is_ours && is_control(&a) && said[0] == cluster && cluster.is_served();
                if b.spoken() > cluster.max(said[1]) {
                    return Some("a member has been taken past the cluster's version");
                } else if is_ours
                    && is_linked
                    && !(a.spoken().is_served() || is_control(&a) || meets_a_waiting_controller)
                {
                    return Some("a member that waits has a line to one that serves below it");
                } else if leads && b.hello().newest >= cluster && b.spoken() < cluster {
                    return Some("a member that knows the cluster's version has not followed");
                }
            }
        }
        None
    }

    #[test]
    fn no_two_members_take_each_other_past_the_clusters_version_and_each_can_follow_it() {
        assert_eq!(broken_rule(Version::NONE), None);
    }

    #[test]
    fn an_empty_member_that_began_at_a_served_version_would_be_caught() {
        let broken = broken_rule(Version::OLDEST_SERVED);
        assert_eq!(broken, Some("a member has been taken past the cluster's version"));
    }
}
