//! The cluster's version: what each member runs, and finalising an upgrade.
//!
//! The catalog has the version. Members learn of a rise from the first message that is written in
//! it. What they run is known only while they are connected, since one that is away may come back
//! with any build.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{self as api, Problem, Severity};
use baton_daemon::ClusterVersion;
use baton_proto::gateway::Gossip;
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::roster::Roster;
use baton_proto::{Build, ControlId, Identity, Role, UnknownVersion, Version};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Fleet, Links};
use crate::catalog::rows::{Format, Presence, RosterVersion};
use crate::catalog::{Catalog, CatalogError, Transaction};
use crate::failure::{Failure, Result};
use crate::problems::warning;

/// A controller that has not listed its members for this long no longer accounts for them.
const LIST_LIFE: Duration = REPORT_INTERVAL.saturating_mul(3);
const RELEASE_CHARS_MAX: usize = 40;
const NAMED_MAX: usize = 8;

/// With what each runs, unless it is away.
pub type Members = BTreeMap<Identity, Option<Build>>;
/// Members, by what they run.
type Builds = Vec<(Build, Vec<Identity>)>;

#[derive(Debug, thiserror::Error)]
pub enum VersionError {
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error("the catalog is at {0}")]
    Unknown(#[from] UnknownVersion),
}

pub struct Versions {
    me: Identity,
    cluster: ClusterVersion,
    catalog: Catalog,
    links: Arc<Links>,
    fleet: Arc<Fleet>,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    /// From the machines whose gateway this controller is.
    here: HashMap<Identity, Build>,
    /// Each peer's latest list, with itself in it.
    elsewhere: HashMap<ControlId, (Instant, Builds)>,
    /// Those that have ever run.
    controllers: Vec<String>,
    /// The later of the catalog's version and the label's.
    stored: u8,
    /// Why machines here keep the upgrade from being finalised.
    objections: Vec<String>,
}

impl Versions {
    pub fn new(
        name: &str,
        cluster: ClusterVersion,
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
    ) -> Self {
        let me = Identity::new(Role::Control, name);
        Self { me, cluster, catalog, links, fleet, heard: Mutex::default() }
    }

    /// Brings the catalog and this controller to the later of their two versions, if that is served.
    /// The catalog is behind if it has been restored. An empty one is taken to be at `if_empty`.
    pub async fn settle(
        catalog: &Catalog,
        cluster: &ClusterVersion,
        if_empty: Version,
    ) -> Result<Version, VersionError> {
        let mut transaction = catalog.transaction();
        let recorded = transaction.get::<Format>("").await?.map(|Format(version)| version);
        let version = recorded.map_or(Ok(if_empty), Version::check)?.max(cluster.get());
        if version.is_served() {
            if recorded != Some(version.check()?) {
                transaction.put(&Format(version));
                transaction.commit().await?;
            }
            cluster.raise(version)?;
        }
        Ok(version)
    }

    /// It is one that is served, unless the controller [waits](crate::waiting).
    pub fn in_force(&self) -> Version {
        self.cluster.get()
    }

    /// Follows the catalog, and tells the peers what the machines here run. It returns only if the
    /// cluster has left this build behind.
    pub async fn run(&self) -> VersionError {
        let share = async {
            loop {
                self.links.gossip(&Gossip::Runs(self.builds_here()));
                sleep(REPORT_INTERVAL).await;
            }
        };
        let follow = async {
            loop {
                match self.follow_catalog().await {
                    Err(error @ VersionError::Unknown(_)) => return error,
                    // The catalog's troubles are reported elsewhere.
                    _ => drop(self.list_controllers().await),
                }
                sleep(REPORT_INTERVAL).await;
            }
        };
        tokio::select! { never = share => never, error = follow => error }
    }

    pub async fn follow_catalog(&self) -> Result<(), VersionError> {
        let stored = Self::settle(&self.catalog.unguarded(), &self.cluster, Version::NONE).await?;
        self.heard.lock().stored = stored.0;
        Ok(())
    }

    pub fn note_member(&self, member: &Identity, mut build: Build) {
        build.release = build.release.escape_default().take(RELEASE_CHARS_MAX).collect();
        self.heard.lock().here.insert(member.clone(), build);
    }

    pub fn note_gone(&self, member: &Identity) {
        self.heard.lock().here.remove(member);
    }

    /// To any controller. What a peer has said of that may be a few seconds old.
    pub fn is_connected(&self, member: &Identity) -> bool {
        let heard = self.heard.lock();
        let fresh = heard.elsewhere.values().filter(|(at, _)| at.elapsed() < LIST_LIFE);
        heard.here.contains_key(member)
            || fresh.flat_map(|(_, builds)| builds).any(|(_, some)| some.contains(member))
    }

    pub fn note_peer(&self, peer: ControlId, builds: Builds) {
        self.heard.lock().elsewhere.insert(peer, (Instant::now(), builds));
    }

    /// Raises the cluster's version, if every member is connected and knows the new one. Those named in
    /// `without` may be away. A member that is rolled back at this very moment is shut out, unharmed,
    /// until it is upgraded again.
    pub async fn finalise(&self, version: Version, without: &[String]) -> Result<api::Versions> {
        let mut transaction = self.catalog.transaction();
        if transaction.get::<Format>("").await?.is_none_or(|Format(at)| at < version) {
            self.check_names(without)?;
            let members = self.call_roll(&mut transaction, without).await?;
            if let Some(who) = name_some(&members, |it| it.is_some_and(|it| it.newest < version)) {
                return Err(Failure::OlderMembers(version, who));
            } else if let Some(who) = name_some(&members, |it| it.is_none()) {
                return Err(Failure::AbsentMembers(who));
            } else if version >= Version::UNLISTED_KEYS && self.would_list_keys() {
                self.check_keys(members).await?;
            }
            transaction.put(&Format(version));
            transaction.commit().await?;
        }
        // Every member knows it, and so does this build.
        let _ = self.cluster.raise(version);
        Ok(self.show())
    }

    /// Whether members would begin to admit only listed keys, if the upgrade were finalised.
    fn would_list_keys(&self) -> bool {
        self.in_force() < Version::UNLISTED_KEYS && {
            let members = self.fleet.roster().entries();
            Roster { members, ..Roster::default() }.key_holders().next().is_some()
        }
    }

    /// Takes the machines here whose keys have not joined. Returns what to tell the peers of them.
    pub fn note_other_keys(&self, mut members: Vec<String>) -> Vec<String> {
        members.truncate(if !members.is_empty() && self.would_list_keys() { NAMED_MAX } else { 0 });
        let objections = Vec::from_iter(members.into_iter().map(objection));
        self.heard.lock().objections.clone_from(&objections);
        objections
    }

    async fn check_keys(&self, mut members: Members) -> Result<()> {
        // A gateway takes a moment to judge a member that has just connected, and to tell its peers.
        sleep(LIST_LIFE).await;
        let mut objections = self.fleet.turned_away();
        objections.extend(self.heard.lock().objections.iter().cloned());
        members.retain(|member, _| objections.contains(&objection(member.to_string())));
        name_some(&members, |_| true).map_or(Ok(()), |who| Err(Failure::FinalisesUnlisted(who)))
    }

    pub fn check_names(&self, names: &[String]) -> Result<()> {
        let members = self.members();
        match names.iter().find(|name| members.keys().all(|it| it.name != **name)) {
            Some(name) => Err(Failure::Unknown("member", name.clone())),
            None => Ok(()),
        }
    }

    /// What each member runs just now. One that is away is left out if `without` names it. The
    /// transaction then commits only if no member has joined since.
    pub async fn call_roll(
        &self,
        transaction: &mut Transaction,
        without: &[String],
    ) -> Result<Members> {
        let asked_at = Instant::now();
        if transaction.get::<RosterVersion>("").await? != self.fleet.roster().version {
            return Err(crate::failure::CONTENDED);
        }
        self.list_controllers().await?;
        // A list from before the call may show a build that has since been rolled back.
        let is_stale = |(at, _): &(Instant, _)| *at < asked_at && at.elapsed() < LIST_LIFE;
        while self.heard.lock().elsewhere.values().any(is_stale) {
            sleep(REPORT_INTERVAL / 20).await;
        }
        let mut members = self.members();
        members.retain(|member, build| build.is_some() || !without.contains(&member.name));
        Ok(members)
    }

    pub fn show(&self) -> api::Versions {
        let mut groups = BTreeMap::<_, api::VersionGroup>::new();
        for (Identity { role, name }, build) in self.members() {
            let group = groups.entry(build).or_default();
            match role {
                Role::Control => group.controllers.push(name),
                Role::Node => group.nodes.push(name),
                Role::Host => group.hosts.push(name),
            }
        }
        let show = |Build { release, newest, in_force }| api::Build {
            release,
            newest: newest.0,
            in_force: in_force.0,
        };
        let groups = groups.into_iter().rev();
        let groups = groups.map(|(build, it)| api::VersionGroup { build: build.map(show), ..it });
        let cluster = self.in_force().0.max(self.heard.lock().stored);
        api::Versions { cluster, groups: groups.collect() }
    }

    pub fn problems(&self) -> impl Iterator<Item = Problem> + use<> {
        self.unfinished_upgrade().into_iter().chain(self.absent_controllers())
    }

    fn unfinished_upgrade(&self) -> Option<Problem> {
        let members = self.members();
        let newest = members.values().flatten().map(|build| build.newest).max()?;
        let older = name_some(&members, |it| it.is_some_and(|it| it.newest < newest));
        let unrecorded = name_some(&members, |it| it.is_some_and(|it| it.in_force < newest));
        let (message, advice) = match (self.in_force() < newest, older) {
            (true, Some(who)) => (
                format!("an upgrade to version {newest} is under way, and has yet to reach {who}"),
                "Upgrade those too, or roll the others back.",
            ),
            (true, None) => (
                format!("the upgrade to version {newest} has not been finalised"),
                "`baton upgrade finalise` starts what is new, and ends the chance to roll back.",
            ),
            (false, _) => (
                format!("version {newest} has yet to be recorded by {}", unrecorded?),
                "If this lasts, see their logs: they must be able to write to their `data`.",
            ),
        };
        Some(Problem { severity: Severity::Warning, message, advice: advice.into() })
    }

    pub fn controller_names(&self) -> Vec<String> {
        let controllers = self.members().into_keys().filter(|it| it.role == Role::Control);
        controllers.map(|it| it.name).collect()
    }

    /// Those that are only cut off from this one have a warning of their own.
    fn absent_controllers(&self) -> Option<Problem> {
        let (mut members, cut_off) = (self.members(), self.fleet.cut_off());
        members.retain(|it, _| it.role == Role::Control && !cut_off.contains(&it.name));
        let who = name_some(&members, |it| it.is_none()).filter(|_| !self.fleet.is_new())?;
        Some(warning(
            format!("nothing is heard from {who}"),
            "Start each. If one is gone for good, `baton cert revoke control` it.",
        ))
    }

    async fn list_controllers(&self) -> Result<(), CatalogError> {
        let present = self.catalog.unguarded().all::<Presence>("").await?;
        self.heard.lock().controllers = present.into_iter().map(|it| it.controller).collect();
        Ok(())
    }

    fn builds_here(&self) -> Builds {
        let mut builds =
            BTreeMap::from([(Build::ours(self.cluster.recorded()), vec![self.me.clone()])]);
        for (member, build) in &self.heard.lock().here {
            builds.entry(build.clone()).or_default().push(member.clone());
        }
        builds.into_iter().collect()
    }

    /// Every member that counts, with what it runs if that is known. Where two gateways disagree,
    /// the older build is taken.
    fn members(&self) -> Members {
        let (roster, here) = (self.fleet.roster(), self.builds_here());
        let heard = self.heard.lock();
        let nodes = roster.nodes_in_use().map(|node| Identity::new(Role::Node, &node.name));
        let hosts = roster.hosts.values().map(|name| Identity::new(Role::Host, name));
        let controllers = heard.controllers.iter().map(|name| Identity::new(Role::Control, name));
        // A rebuild forgets which controllers have run, but not their keys.
        let enrolled = roster.enrolments.keys().filter(|it| it.role == Role::Control).cloned();
        let mut members: BTreeMap<_, Option<Build>> = nodes
            .chain(hosts)
            .chain(controllers)
            .chain(enrolled)
            .map(|member| (member, None))
            .collect();
        let fresh = heard.elsewhere.values().filter(|(at, _)| at.elapsed() < LIST_LIFE);
        for (build, some) in fresh.flat_map(|(_, builds)| builds).chain(&here) {
            for member in some {
                let known = members.entry(member.clone()).or_default();
                if known.as_ref().is_none_or(|known| build < known) {
                    *known = Some(build.clone());
                }
            }
        }
        members.retain(|member, _| !roster.revoked.contains(member));
        members
    }
}

/// It goes to the peers as text, since version 21 has no other message that could carry it.
fn objection(member: String) -> String {
    Failure::FinalisesUnlisted(member).to_string()
}

/// Such as `node n1, host h3`.
pub fn name_some(members: &Members, pick: impl Fn(Option<&Build>) -> bool) -> Option<String> {
    let mut picked = members.iter().filter(|(_, build)| pick(build.as_ref()));
    let named: Vec<_> = picked.by_ref().take(NAMED_MAX).map(|(it, _)| it.to_string()).collect();
    match picked.count() {
        0 => (!named.is_empty()).then(|| named.join(", ")),
        more => Some(format!("{} and {more} more", named.join(", "))),
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::roster::Enrolment;

    use super::*;
    use crate::catalog::rows::Enrolled;
    use crate::rig::Rig;

    /// W326.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_controller_that_has_not_run_since_a_rebuild_is_missed() {
        let rig = Rig::new().await;
        let mut transaction = rig.catalog.transaction();
        let enrolment = Enrolment { keys: [7].into(), ..Enrolment::default() };
        let member = Identity::new(Role::Control, "c2");
        transaction.put(&Enrolled { member: member.clone(), enrolment });
        transaction.put(&RosterVersion(2));
        transaction.commit().await.unwrap();
        rig.calls.registrar.refresh().await.unwrap();

        let versions = &rig.calls.versions;
        let refusal = versions.finalise(Version::NEWEST, &[]).await.err();
        assert_eq!(refusal, Some(Failure::AbsentMembers(format!("host h1, host h2, {member}"))));
        while versions.fleet.is_new() {
            sleep(REPORT_INTERVAL / 20).await;
        }
        let problems = rig.calls.status.get().await.unwrap().problems;
        assert!(problems.iter().any(|it| it.message == format!("nothing is heard from {member}")));
    }
}
