//! Keeping every member's certificates current.
//!
//! A member is *known* once the catalog has its key, and only that key is ever certified again
//! under its name. So whoever has stolen an authority's key can't trade a forgery for a certificate
//! from the next authority. Between a join with another key and that key's first connection, the
//! name's earlier keys are known too.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use baton_api as api;
use baton_net::{Certificate, Trust, unix_s};
use baton_proto::admin::{AdminMessage, Certificates};
use baton_proto::{Identity, Role};
use futures_util::future::join_all;
use parking_lot::Mutex;

use super::holdings::{forget_keys, note_key_holder};
use super::problems::problems;
use super::signer::Signer;
use crate::catalog::rows::{Enrolled, Holding, Host, Node, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{Failure, Result};
use crate::members::enrolments::{self, RECORDED_AT_ONCE, is_listed};
use crate::members::{Links, Machine, Roster};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// How soon this controller learns what members have shown to the others, unless an authority is
/// being replaced. It then looks in every round.
const SURVEY_INTERVAL: Duration = Duration::from_secs(30);

pub struct Issuer {
    signer: Arc<Signer>,
    catalog: Catalog,
    links: Arc<Links>,
    heard: Mutex<HashMap<Identity, Heard>>,
    /// A copy of the catalog's rows.
    holdings: Mutex<BTreeMap<Identity, Holding>>,
    /// Why the last round has failed.
    failure: Mutex<Option<Failure>>,
    /// The catalog's, when the verdicts were reached.
    era: AtomicU64,
}

/// The latest that a member has said on a link to this controller.
#[derive(Clone)]
struct Heard {
    machine: Machine,
    certificates: Arc<Certificates>,
    /// `None` until the certificates have been checked, and recorded in the catalog.
    verdict: Option<Result<(Holding, Certificate)>>,
}

impl Issuer {
    pub fn new(signer: Arc<Signer>, catalog: Catalog, links: Arc<Links>) -> Self {
        let (heard, holdings, failure, era) = Default::default();
        Self { signer, catalog, links, heard, holdings, failure, era }
    }

    /// A rebuilt catalog may lack what was recorded with the verdicts. Returns whether it is one.
    fn judge_afresh_in(&self, era: u64) -> bool {
        let is_new = self.era.swap(era, Ordering::Relaxed) != era;
        if is_new {
            self.heard.lock().values_mut().for_each(|heard| heard.verdict = None);
        }
        is_new
    }

    /// A name may have been given to another key since the verdict.
    fn judge_afresh_where_keys_differ(&self) {
        let mut heard = self.heard.lock();
        let holdings = self.holdings.lock();
        for (member, heard) in heard.iter_mut() {
            if let Some(Ok((holding, _))) = &heard.verdict
                && holdings.get(member).is_some_and(|it| it.key != holding.key)
            {
                heard.verdict = None;
            }
        }
    }

    /// Checks nothing, so that a member can't keep this controller busy by repeating itself.
    pub fn hear(&self, machine: Machine, member: Identity, certificates: Certificates) {
        let heard = Heard { machine, certificates: Arc::new(certificates), verdict: None };
        self.heard.lock().insert(member, heard);
    }

    /// Records what a connected member holds, or says why it may not join.
    pub async fn enrol(&self, member: &Identity) -> Result<()> {
        let heard = self.heard.lock().get(member).cloned();
        let heard = heard.ok_or_else(|| Failure::Silent(member.to_string()))?;
        if let Some(verdict) = heard.verdict {
            return verdict.map(drop);
        }
        let verdict = self.judge(member, &heard.certificates).await?;
        if let Some(latest) = self.heard.lock().get_mut(member)
            && Arc::ptr_eq(&latest.certificates, &heard.certificates)
        {
            latest.verdict = Some(verdict.clone());
        }
        verdict.map(drop)
    }

    /// The outer error means that there is no verdict yet.
    async fn judge(
        &self,
        member: &Identity,
        shown: &Certificates,
    ) -> Result<Result<(Holding, Certificate)>> {
        let mut transaction = self.catalog.transaction();
        let trust = self.signer.read(&mut transaction).await?.trust;
        let certificate = trust.verify(&shown.chain).ok().filter(|it| it.identity == *member);
        let Some((certificate, its_trust)) = certificate.zip(Trust::parse(&shown.trusted).ok())
        else {
            return Ok(Err(Failure::Uncertified(member.clone())));
        };
        let holding = Holding::new(&certificate, &its_trust);
        let (mut enrolment, certified) = (
            enrolments::load(&self.catalog, &mut transaction, member).await?,
            certificate.certified(),
        );
        if enrolment.refuses(certified) {
            return Ok(Err(Failure::ReplacedKey(member.clone())));
        } else if !enrolment.has_key() {
            let is_outdated = holding.authority != trust.newest() || holding.expires_s <= unix_s();
            if is_outdated && !is_listed(&self.catalog, member).await? {
                return Ok(Err(Failure::Uncertified(member.clone())));
            }
            enrolment.keys.insert(certified.key);
            enrolments::store(&mut transaction, member, enrolment);
        } else if !enrolment.knows(certified.key) {
            return Ok(Err(Failure::OtherKey(member.clone())));
        }
        self.record(transaction, &holding).await?;
        Ok(Ok((holding, certificate)))
    }

    async fn record(&self, mut transaction: Transaction, holding: &Holding) -> Result<()> {
        let member = &holding.member;
        if transaction.get(&member_key(member)).await?.as_ref() != Some(holding) {
            transaction.put(holding);
        }
        if transaction.has_writes() {
            transaction.commit().await?;
        }
        self.holdings.lock().insert(member.clone(), holding.clone());
        Ok(())
    }

    /// Renews certificates, and completes replacements of the authority, for ever. `sign_anew` has
    /// the nodes save, under the new authority, what a rebuild of the catalog would need.
    pub async fn keep_renewing<F: Future<Output = Result<()>>>(
        &self,
        revoked: impl Fn() -> BTreeSet<Identity>,
        sign_anew: impl Fn() -> F,
    ) {
        let mut surveyed = None;
        loop {
            let failure = self.round(&revoked(), &mut surveyed, sign_anew()).await.err();
            // The catalog's troubles are reported elsewhere.
            *self.failure.lock() = failure.filter(|it| !matches!(it, Failure::Catalog(_)));
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
    }

    /// `surveyed` is the time of the last survey, and the version of the trust then.
    async fn round(
        &self,
        revoked: &BTreeSet<Identity>,
        surveyed: &mut Option<(Instant, u64)>,
        sign_anew: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let signing = self.signer.read(&mut self.catalog.transaction()).await?;
        self.record_own().await?;
        if self.judge_afresh_in(self.catalog.era().await?) {
            *surveyed = None;
        }

        let trust = &signing.trust;
        let is_replacing = trust.oldest() != trust.newest();
        let is_stale = |(at, version): (Instant, u64)| {
            version != trust.version() || at.elapsed() >= SURVEY_INTERVAL
        };
        let mut may_retire = false;
        if is_replacing || surveyed.is_none_or(is_stale) {
            let behind = self.survey(trust, revoked).await?;
            *surveyed = Some((Instant::now(), trust.version()));
            may_retire = is_replacing && behind.is_empty();
            // Members admit unlisted keys again once these are forgotten, so none may accept their authority.
            let is_lagging = |it: &Holding| {
                it.authority >= trust.oldest() && it.trust_version < 2 * u64::from(trust.oldest())
            };
            let is_retired = !self
                .holdings
                .lock()
                .values()
                .any(|it| is_lagging(it) && !revoked.contains(&it.member));
            for member in revoked.iter().filter(|it| it.role == Role::Control) {
                let authority = self.holdings.lock().get(member).map(|it| it.authority);
                match authority {
                    Some(it) if it < trust.oldest() && is_retired => {
                        forget_keys(&self.catalog, member).await?;
                    }
                    // The members are about to hear of the retirement, so the next round looks again.
                    Some(it) if it + 1 == trust.oldest() => *surveyed = None,
                    Some(_) => {}
                    None => {
                        let mut transaction = self.catalog.transaction();
                        note_key_holder(&self.catalog, &mut transaction, member, trust).await?;
                        if transaction.has_writes() {
                            transaction.commit().await?;
                        }
                    }
                }
            }
        }

        self.judge_afresh_where_keys_differ();
        let unjudged = self.connected(|heard| heard.verdict.is_none().then_some(()));
        for some in unjudged.chunks(RECORDED_AT_ONCE) {
            join_all(some.iter().map(|(member, ())| self.enrol(member)).collect::<Vec<_>>()).await;
        }
        let due = self.connected(|heard| {
            let (holding, certificate) = heard.verdict.as_ref()?.as_ref().ok()?;
            // The name may have been given to another key since the verdict.
            let is_its_key = self.holdings.lock().get(&holding.member)?.key == holding.key;
            (is_its_key && signing.is_due(holding)).then(|| (heard.machine, certificate.clone()))
        });
        for (member, (machine, Certificate { key, serial, .. })) in due {
            let certificates = signing.certify(&member, &key, serial)?;
            self.links.tell_machine(machine, AdminMessage::Certify(certificates));
            tokio::task::yield_now().await;
        }
        if may_retire {
            sign_anew.await?;
            self.signer.retire(self.catalog.transaction(), trust.oldest()).await?;
        }
        Ok(())
    }

    fn connected<T>(&self, pick: impl Fn(&Heard) -> Option<T>) -> Vec<(Identity, T)> {
        let connected: HashSet<_> = self.links.machines().into_iter().collect();
        let heard = self.heard.lock();
        let picked = heard.iter().filter_map(|(member, heard)| {
            pick(heard)
                .filter(|_| connected.contains(&heard.machine))
                .map(|it| (member.clone(), it))
        });
        picked.collect()
    }

    /// A controller holds the authority's key, so nobody need vouch for its own.
    async fn record_own(&self) -> Result<()> {
        let (holding, own) = (self.signer.own_holding(), self.links.credentials().certificate());
        let mut transaction = self.catalog.transaction();
        let mut enrolment =
            enrolments::load(&self.catalog, &mut transaction, &own.identity).await?;
        if enrolment.refuses(own.certified()) {
            return Err(Failure::ReplacedKey(own.identity));
        } else if !enrolment.knows(holding.key.into()) {
            enrolment.keys.insert(holding.key.into());
            enrolments::store(&mut transaction, &own.identity, enrolment);
        }
        self.record(transaction, &holding).await
    }

    /// Reads what every member holds, and returns those that are behind `trust`.
    async fn survey(&self, trust: &Trust, revoked: &BTreeSet<Identity>) -> Result<Vec<Identity>> {
        let all = self.catalog.all::<Holding>("").await?;
        let behind = all.iter().filter(|it| it.is_behind(trust) && !revoked.contains(&it.member));
        let mut behind: Vec<_> = behind.map(|holding| holding.member.clone()).collect();
        if trust.oldest() != trust.newest() {
            // A rebuild by 0.2.0 has left no row of what an absent member holds.
            let (nodes, hosts) = (self.catalog.all::<Node>(""), self.catalog.all::<Host>(""));
            let nodes = nodes.await?.into_iter().map(|it| Identity::new(Role::Node, it.name));
            let hosts = hosts.await?.into_iter().map(|it| Identity::new(Role::Host, it.name));
            let known: HashSet<_> = all.iter().map(|it| &it.member).chain(revoked).collect();
            let enrolled = self.catalog.all::<Enrolled>("").await?.into_iter();
            let enrolled = enrolled.filter(|it| it.enrolment.has_key()).map(|it| it.member);
            let members = BTreeSet::from_iter(nodes.chain(hosts).chain(enrolled));
            behind.extend(members.into_iter().filter(|member| !known.contains(member)));
        }
        *self.holdings.lock() = all.into_iter().map(|it| (it.member.clone(), it)).collect();
        Ok(behind)
    }

    pub async fn authority(
        &self,
        revoked: &BTreeSet<Identity>,
        is_running: impl Fn(&Identity) -> bool,
    ) -> Result<api::Authority> {
        let trust = self.signer.read(&mut self.catalog.transaction()).await?.trust;
        let behind = self.survey(&trust, revoked).await?;
        Ok(api::Authority {
            number: trust.newest(),
            expires_s: trust.expires_s(),
            replacing: Some(trust.oldest()).filter(|oldest| *oldest != trust.newest()),
            behind: behind.iter().map(Identity::to_string).collect(),
            running: behind.iter().filter(|it| is_running(it)).map(Identity::to_string).collect(),
            pem: trust.pem().into(),
        })
    }

    /// The members whose gateway this is, and whose key is not the one that they joined with.
    pub fn with_other_keys(&self) -> Vec<String> {
        let is_other = |it: &Heard| matches!(it.verdict, Some(Err(Failure::OtherKey(_))));
        let found = self.connected(|heard| is_other(heard).then_some(()));
        found.into_iter().map(|(member, ())| member.to_string()).collect()
    }

    pub fn problems(&self, roster: &Roster) -> Vec<api::Problem> {
        let (revoked, enrolments) = (&roster.former_members(), &roster.enrolments);
        let impostors = self.connected(|heard| match &heard.verdict {
            Some(Err(failure @ Failure::OtherKey(_))) => Some(failure.clone()),
            Some(Ok((Holding { member, key, .. }, _))) => {
                let next = enrolments.get(member)?.next?;
                (next.key != u128::from(*key)).then(|| Failure::EarlierKey(member.clone()))
            }
            _ => None,
        });
        let unlisted = self.links.unlisted().into_iter();
        let failures = impostors
            .into_iter()
            .map(|(_, failure)| failure)
            .chain(unlisted.map(Failure::Unlisted));
        let failures = self.failure.lock().clone().into_iter().chain(failures);
        problems(&self.signer.trust(), self.holdings.lock().values(), revoked, failures, unix_s())
    }
}
