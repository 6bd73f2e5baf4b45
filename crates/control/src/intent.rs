//! What a call that destroys or fences is to act on.
//!
//! A name may stand for something else by the time that a call runs, and a volume may have been
//! written to since. So the caller can name what it means. The rest is fixed when the call first
//! finds it. Whatever a try has found counts only if the caller is still waiting after that, since
//! it is then of the call's own time. Each later step is tied to it by the call's transaction, or by
//! an id or a generation.

use std::sync::{Arc, OnceLock};

use baton_api::Meant;
use baton_proto::Since;
use parking_lot::Mutex;

use crate::catalog::Transaction;
use crate::catalog::rows::{Deed, RosterVersion, Volume};
use crate::failure::{Failure, Result};

/// Tells whether a call's caller is still waiting for the answer.
#[derive(Clone)]
pub struct Caller(Arc<dyn Fn() -> bool + Send + Sync>);

tokio::task_local! {
    static CURRENT: Caller;
}

impl Caller {
    pub fn new(is_waiting: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(is_waiting))
    }

    /// Runs this caller's change.
    pub async fn serve<T>(self, change: impl Future<Output = T>) -> T {
        CURRENT.scope(self, change).await
    }

    /// Comes just before a change makes something. If its caller has gone, a repeat may have made
    /// that already, and another call have deleted it.
    pub fn check_current() -> Result<()> {
        CURRENT.try_with(Self::check).unwrap_or(Ok(()))
    }

    pub fn check(&self) -> Result<()> {
        if self.0() { Ok(()) } else { Err(Failure::HungUp) }
    }
}

pub struct Intent {
    named: Meant,
    caller: Caller,
    has_user_agent: bool,
    is_forced: bool,
    fixed: OnceLock<Meant>,
    has_acted: OnceLock<()>,
    /// The cluster's revision after the call's own latest commit.
    drawn: Mutex<Option<u64>>,
}

impl Intent {
    pub fn new(named: Meant, caller: Caller) -> Self {
        let (fixed, has_acted, drawn) = Default::default();
        Self { named, caller, has_user_agent: false, is_forced: false, fixed, has_acted, drawn }
    }

    #[must_use]
    pub fn with_user_agent(self, has_user_agent: bool) -> Self {
        Self { has_user_agent, ..self }
    }

    #[must_use]
    pub fn with_force(self, is_forced: bool) -> Self {
        Self { is_forced, ..self }
    }

    /// Whether it has the [header](baton_api::FORCE_HEADER).
    pub fn is_forced(&self) -> bool {
        self.is_forced
    }

    /// Whether it has no guard and no `User-Agent`. A restore or an import of release 0.3.0 ends its own
    /// attachment with such a call. `baton attachment delete` gives a guard, and other programs their name.
    pub fn is_bare(&self) -> bool {
        !self.has_user_agent && self.named.parts().iter().all(|(_, value)| value.is_none())
    }

    /// Refuses any other parameter, since its caller would take it for a safeguard.
    pub fn taking(self, parameters: &[&str]) -> Result<Self> {
        let mut given = self.named.parts().into_iter().filter(|(_, value)| value.is_some());
        match given.find(|(name, _)| !parameters.contains(name)) {
            Some((name, _)) => Err(Failure::Malformed(format!("this call takes no `{name}`"))),
            None => Ok(self),
        }
    }

    pub fn named(&self) -> Meant {
        self.named
    }

    /// Passes if what has just been read under that name is what the call means.
    pub fn check(&self, kind: &'static str, name: &str, found: Meant) -> Result<()> {
        if differ(self.named, found) {
            return Err(Failure::Changed(kind, name.to_owned()));
        }
        self.caller.check()?;
        match differ(*self.fixed.get_or_init(|| found), found) {
            true => Err(Failure::Overtaken(kind, name.to_owned())),
            false => Ok(()),
        }
    }

    /// Passes unless the call names another [revision](cluster_revision) of the cluster than the one
    /// on which the transaction now depends.
    pub async fn check_cluster(&self, transaction: &mut Transaction) -> Result<()> {
        let meant = self.named.revision.map(|named| self.drawn.lock().unwrap_or(named));
        if let Some(meant) = meant
            && meant != cluster_revision(transaction.get("").await?)
        {
            return Err(Failure::ClusterChanged);
        }
        self.caller.check()
    }

    /// For a call with several commits: each of the later ones is checked against what the last has left.
    pub fn note_cluster(&self, version: Option<RosterVersion>) {
        *self.drawn.lock() = Some(cluster_revision(version));
    }

    /// Fixes the volume for a call that can [check](Self::check_volume) it only after long work.
    pub fn begin_on(&self, volume: &Volume) {
        self.fixed
            .get_or_init(|| Meant { id: Some(volume.id.0), ..Meant::revision(volume.revision) });
    }

    /// A call that would do what was last done to the volume undoes nothing. It may be a repeat, or
    /// have drawn the present revision itself, so any revision will do for it.
    pub fn check_volume(&self, volume: &Volume, deed: Option<Deed>) -> Result<()> {
        let is_repeat = deed.is_some() && deed == volume.last_deed;
        let found = Meant {
            revision: Some(volume.revision).filter(|_| !is_repeat),
            snapshot: match deed {
                Some(Deed::Revert(snapshot)) => Some(snapshot.0),
                _ => None,
            },
            ..Meant::id(volume.id.0)
        };
        self.check("volume", &volume.name, found)
    }

    /// Part of the call will take effect, so a later try of it must not answer with a refusal.
    pub fn note_acted(&self) {
        self.has_acted.get_or_init(|| ());
    }

    pub fn has_acted(&self) -> bool {
        self.has_acted.get().is_some()
    }

    /// Whether the call began on something with another id, which is therefore gone.
    pub fn began_on_other_than(&self, id: u64) -> bool {
        self.fixed.get().is_some_and(|&fixed| differ(fixed, Meant::id(id)))
    }
}

/// Every commit that changes a member draws a new one. It fits the numbers of any JSON parser.
pub fn cluster_revision(version: Option<RosterVersion>) -> u64 {
    version.map_or(0, |it| it.0 % (1 << 53))
}

/// An id for a connection or a schedule. It is never 0, and fits the numbers of any JSON parser.
pub fn draw_id() -> Since<20, Option<u64>> {
    Since(Some(rand::random_range(1..1 << 53)))
}

fn differ(meant: Meant, found: Meant) -> bool {
    let mut pairs = meant.parts().into_iter().zip(found.parts());
    pairs.any(|((_, meant), (_, found))| meant.zip(found).is_some_and(|(a, b)| a != b))
}
