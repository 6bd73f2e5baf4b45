//! Letting a new machine in.
//!
//! An admin invites one name, in certain roles. The token is good for one key in each role, for a
//! short while, under the present authority only, and while that admin's own token stays the same.
//! The catalog keeps just its digest.
//!
//! A row is never deleted, since a late copy of the commit that made it would then make it again.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{self as api, ControllerSecrets, JoinToken};
use baton_net::{Authority, Fingerprint, PublicKey, serial_after, unix_s};
use baton_proto::admin::Certificates;
use baton_proto::roster::Certified;
use baton_proto::{Identity, Role, Serial, Since};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::OnceCell;

use super::signer::Signer;
use crate::Config;
use crate::catalog::rows::{Enrolled, Holding, Host, Invitation, Node, Presence, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{Failure, Result, check_name};
use crate::members::enrolments::{self, is_listed};

const REBOOTED: &str = "is from before the controller's machine rebooted";
const VALID_DEFAULT_S: u64 = 15 * 60;
const VALID_MAX_S: u64 = 24 * 3600;
/// How far the clock of the controller that is asked may be behind that of the one that invited.
const SKEW_MAX_S: u64 = 300;
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
const FIRST_LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Invitations {
    signer: Arc<Signer>,
    catalog: Catalog,
    config: Config,
    /// When this process first saw each open invitation, by its name and its `made_s`.
    seen: Mutex<HashMap<(String, u64), Instant>>,
    /// The same keys, of the invitations that were there when this process first looked.
    inherited: OnceCell<BTreeSet<(String, u64)>>,
    /// The id of this machine's boot.
    boot: Option<String>,
}

impl Invitations {
    pub fn new(config: &Config, signer: Arc<Signer>, catalog: Catalog) -> Self {
        let boot = std::fs::read_to_string(baton_daemon::BOOT_ID).ok().map(|it| it.trim().into());
        let (seen, inherited) = Default::default();
        Self { signer, catalog, config: config.clone(), seen, inherited, boot }
    }

    pub async fn invite(&self, new: &api::NewInvitation, admin: &str) -> Result<api::Invitation> {
        let admin_token = self.config.admin_tokens.get(admin).ok_or(Failure::Unauthorized)?;
        check_name(&new.name)?;
        let valid_for_s = new.valid_for_s.unwrap_or(VALID_DEFAULT_S);
        if new.roles.is_empty() || !(1..=VALID_MAX_S).contains(&valid_for_s) {
            let rule = format!("give at least one role, and 1 to {VALID_MAX_S} s to join in");
            return Err(Failure::Malformed(rule));
        }
        if new.roles.contains(&api::Role::Control) && self.config.etcd.is_empty() {
            return Err(Failure::LoneController);
        }
        let mut transaction = self.catalog.transaction();
        let authority = self.signer.read(&mut transaction).await?.authority;
        let (secret, made_s) = (new_secret(), unix_s());
        let mut invitation = Invitation {
            name: new.name.clone(),
            digest: digest(&secret, admin_token),
            keys: new.roles.iter().map(|&role| (role.into(), None)).collect(),
            again: new.again,
            authority: authority.number(),
            made_s,
            expires_s: made_s + valid_for_s,
            uptime_deadlines_s: Default::default(),
        };
        self.note_deadline(&mut invitation).await?;
        for &role in invitation.keys.keys() {
            self.check_free(&mut transaction, &Identity::new(role, &new.name), new.again).await?;
        }
        // Or a late copy of this commit would make a used token good again.
        transaction.get::<Invitation>(&new.name).await?;
        transaction.put(&invitation);
        transaction.commit().await?;
        self.first_seen(&invitation);
        let token = JoinToken {
            name: invitation.name,
            roles: invitation.keys.into_keys().collect(),
            api: SocketAddr::new(self.config.address, self.config.api_port),
            authority: authority.fingerprint().to_string(),
            secret,
        };
        Ok(api::Invitation {
            token: token.to_string(),
            expires_s: invitation.expires_s,
            needed_by: Vec::new(),
        })
    }

    pub async fn withdraw(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let invitation = transaction.get::<Invitation>(name).await?;
        let invitation = invitation.ok_or_else(|| Failure::NeverInvited(name.into()))?;
        let digest = Fingerprint::of(new_secret().as_bytes());
        transaction.put(&Invitation { digest, expires_s: 0, ..invitation });
        transaction.commit().await?;
        Ok(())
    }

    /// Ends the invitations whose time is up, for ever, and saves how old the others are.
    pub async fn keep_sweeping(&self) {
        loop {
            // What fails is tried again in the next round.
            drop(self.sweep(unix_s()).await);
            let pause =
                if self.inherited.initialized() { SWEEP_INTERVAL } else { FIRST_LOOK_INTERVAL };
            tokio::time::sleep(pause).await;
        }
    }

    async fn sweep(&self, now_s: u64) -> Result<()> {
        self.inherited().await?;
        let mut open = self.catalog.all::<Invitation>("").await?;
        open.retain(|invitation| invitation.expires_s > 0);
        for Invitation { name, .. } in &open {
            let mut transaction = self.catalog.transaction();
            match transaction.get(name).await? {
                Some(over) if self.has_expired(&over, now_s) => self.end(transaction, over).await?,
                Some(invitation) if self.is_of_unknown_age(&invitation).await? => {}
                Some(invitation) => self.save_age(transaction, invitation).await?,
                None => {}
            }
        }
        Ok(())
    }

    /// Moves `made_s` on by the time that has passed, so that no restart gives that back.
    async fn save_age(&self, mut transaction: Transaction, mut row: Invitation) -> Result<()> {
        let seen = self.first_seen(&row);
        self.seen.lock().retain(|(name, made_s), _| *name != row.name || *made_s >= row.made_s);
        let age_s = seen.elapsed().as_secs().min(row.expires_s - row.made_s);
        if age_s > 0 {
            row.made_s += age_s;
            self.note_deadline(&mut row).await?;
            transaction.put(&row);
            transaction.commit().await?;
            self.seen.lock().insert((row.name, row.made_s), seen + Duration::from_secs(age_s));
        }
        Ok(())
    }

    /// Its `made_s` must be up to date.
    async fn note_deadline(&self, invitation: &mut Invitation) -> Result<()> {
        if let Some(boot) = self.boot.clone() {
            let deadline_s = uptime_s() + (invitation.expires_s - invitation.made_s);
            invitation.uptime_deadlines_s.0.entry(boot).or_insert(deadline_s);
        }
        Ok(())
    }

    async fn end(&self, mut transaction: Transaction, invitation: Invitation) -> Result<()> {
        let key = (invitation.name.clone(), invitation.made_s);
        if invitation.expires_s > 0 {
            transaction.put(&Invitation { expires_s: 0, ..invitation });
            transaction.commit().await?;
        }
        self.seen.lock().remove(&key);
        Ok(())
    }

    /// By the calendar, or by a clock that can't be set back.
    fn has_expired(&self, invitation: &Invitation, now_s: u64) -> bool {
        let &Invitation { made_s, expires_s, .. } = invitation;
        let deadline_s = self.boot.as_ref().and_then(|it| invitation.uptime_deadlines_s.0.get(it));
        expires_s <= now_s
            || deadline_s.is_some_and(|&it| it < uptime_s())
            || self.first_seen(invitation).elapsed().as_secs() >= expires_s - made_s
    }

    /// Nothing shows how long this machine was off, if its calendar is wrong. So an invitation from before
    /// its boot counts only once a controller that has timed it throughout has saved its age again.
    async fn is_of_unknown_age(&self, invitation: &Invitation) -> Result<bool> {
        let Invitation { name, made_s, uptime_deadlines_s: Since(deadlines), .. } = invitation;
        let is_untimed = |boot: &String| !deadlines.is_empty() && !deadlines.contains_key(boot);
        Ok(self.boot.as_ref().is_some_and(is_untimed)
            && self.inherited().await?.contains(&(name.clone(), *made_s)))
    }

    async fn inherited(&self) -> Result<&BTreeSet<(String, u64)>> {
        let look = async || {
            let all = self.catalog.all::<Invitation>("").await?.into_iter();
            Ok(all.filter(|it| it.expires_s > 0).map(|it| (it.name, it.made_s)).collect())
        };
        self.inherited.get_or_try_init(look).await
    }

    fn first_seen(&self, invitation: &Invitation) -> Instant {
        let key = (invitation.name.clone(), invitation.made_s);
        *self.seen.lock().entry(key).or_insert_with(Instant::now)
    }

    /// Anyone may call this. Until the secret has matched, it says nothing and does little.
    /// `may_replace` is awaited if the name is to go to another key than it has.
    pub async fn join(
        &self,
        join: &api::Join,
        may_replace: impl Future<Output = Result<()>>,
    ) -> Result<api::Joined> {
        self.join_at(join, may_replace, unix_s()).await
    }

    async fn join_at(
        &self,
        join: &api::Join,
        may_replace: impl Future<Output = Result<()>>,
        now_s: u64,
    ) -> Result<api::Joined> {
        check_name(&join.name)?;
        let member = Identity::new(join.role.into(), &join.name);
        let mut transaction = self.catalog.transaction();
        let mut digests = self.config.admin_tokens.values().map(|it| digest(&join.secret, it));
        let mut invitation = (transaction.get::<Invitation>(&join.name).await?)
            .filter(|invitation| digests.any(|it| it == invitation.digest))
            .ok_or(Failure::Uninvited(
                "is unknown, has been withdrawn or replaced, or is from an admin whose token has changed",
            ))?;
        let signing = self.signer.read(&mut transaction).await?;
        if self.has_expired(&invitation, now_s) {
            self.end(transaction, invitation).await?;
            return Err(Failure::Uninvited("has expired"));
        } else if invitation.made_s > now_s + SKEW_MAX_S {
            return Err(Failure::Uninvited("is from the future: see to the controllers' clocks"));
        } else if invitation.authority != signing.authority.number() {
            return Err(Failure::Uninvited("is from before the authority was replaced"));
        }
        let key = PublicKey::of_request(&join.request)
            .map_err(|error| Failure::Malformed(format!("`request`: {error}")))?;
        let used_by = invitation.keys.get_mut(&member.role);
        // Whoever has that key may repeat the call, since its answer may have been lost.
        let is_repeat = match used_by.map(|used_by| used_by.replace(key.fingerprint())) {
            None => return Err(Failure::Uninvited("is not for that role")),
            Some(None) => false,
            Some(Some(first)) if first == key.fingerprint() => true,
            Some(Some(_)) => return Err(Failure::Uninvited("has been used, by another machine")),
        };
        if !is_repeat && self.is_of_unknown_age(&invitation).await? {
            return Err(Failure::Uninvited(REBOOTED));
        }
        self.check_free(&mut transaction, &member, invitation.again || is_repeat).await?;
        let fingerprint = key.fingerprint().into();
        if !enrolments::load(&self.catalog, &mut transaction, &member).await?.knows(fingerprint) {
            may_replace.await?;
        }
        let serial =
            self.enrol(&mut transaction, &member, fingerprint, invitation.again, is_repeat).await?;

        let Certificates { chain, trusted } = signing.certify(&member, &key, serial)?;
        transaction.put(&Holding::new(&signing.trust.verify(&chain)?, &signing.trust));
        transaction.put(&invitation);
        transaction.commit().await?;
        tracing::info!(target: "audit", %member, key = %key.fingerprint(), "joined");
        let secrets = (member.role == Role::Control).then(|| self.secrets(&signing.authority));
        let controllers = self.controllers().await?;
        Ok(api::Joined { chain, trusted, controllers, secrets, former: None })
    }

    /// Returns the serial for the key's certificate.
    async fn enrol(
        &self,
        transaction: &mut Transaction,
        member: &Identity,
        key: u128,
        again: bool,
        is_repeat: bool,
    ) -> Result<Serial> {
        let mut enrolment = enrolments::load(&self.catalog, transaction, member).await?;
        if enrolment.replaced.contains(&key) {
            return Err(Failure::ReplacedKey(member.clone()));
        } else if is_repeat && enrolment.knows(key) {
            return Ok(enrolment.latest());
        } else if again || is_listed(&self.catalog, member).await? {
            let serial = serial_after(enrolment.latest());
            enrolment.join(Certified { key, serial });
        } else {
            enrolment.keys.insert(key);
        }
        let serial = enrolment.latest();
        enrolments::store(transaction, member, enrolment);
        Ok(serial)
    }

    async fn controllers(&self) -> Result<Vec<String>> {
        // This controller's own row may be a moment away.
        let mut addresses =
            BTreeSet::from([SocketAddr::new(self.config.address, self.config.port)]);
        for Presence { controller, address, .. } in self.catalog.all("").await? {
            let key = member_key(&Identity::new(Role::Control, controller));
            if self.catalog.get::<Identity>(&key).await?.is_none() {
                addresses.insert(address);
            }
        }
        Ok(addresses.iter().map(SocketAddr::to_string).collect())
    }

    fn secrets(&self, authority: &Authority) -> ControllerSecrets {
        let Config { admin_tokens, read_tokens, etcd, etcd_credentials, .. } = self.config.clone();
        let etcd_authority = etcd_credentials.and_then(|folder| Authority::load(folder).ok());
        let etcd_authority = etcd_authority.map(|authority| authority.to_pem());
        let authority = authority.to_pem();
        ControllerSecrets { authority, admin_tokens, read_tokens, etcd, etcd_authority }
    }

    /// A revoked name is never given out again, and one that is in use only on purpose.
    async fn check_free(
        &self,
        transaction: &mut Transaction,
        member: &Identity,
        again: bool,
    ) -> Result<()> {
        let key = member_key(member);
        if transaction.get::<Identity>(&key).await?.is_some() {
            Err(Failure::Revoked(member.clone()))
        } else if enrolments::load(&self.catalog, transaction, member).await?.has_key() && !again {
            Err(Failure::HasJoined(member.clone()))
        } else if let Some(other) = self.namesake(member).await? {
            Err(Failure::Collision(member.clone(), other))
        } else {
            Ok(())
        }
    }

    /// A misspelt name must not pass for the member that was meant. And members are shut out by id, so
    /// revoking a stranger's name must not take a namesake with it.
    pub async fn check_revocable(&self, member: &Identity, in_advance: bool) -> Result<()> {
        let own = enrolments::load(&self.catalog, &mut self.catalog.transaction(), member).await?;
        match self.namesake(member).await? {
            _ if own.has_key() => Ok(()),
            Some(other) => Err(Failure::RevokesNamesake(member.clone(), other)),
            None if in_advance || self.known(member.role).await?.contains(member) => Ok(()),
            None => Err(Failure::RevokesStranger(member.clone())),
        }
    }

    /// Another name with the same id, which is all that nodes know a member by. Of two that are
    /// invited at once, each finds the other's invitation when it joins.
    async fn namesake(&self, member: &Identity) -> Result<Option<String>> {
        let mut known = self.known(member.role).await?.into_iter();
        Ok(known.find(|it| it != member && it.party(0) == member.party(0)).map(|it| it.name))
    }

    /// The members that the catalog has any trace of, and the names that are invited in this role.
    async fn known(&self, role: Role) -> Result<Vec<Identity>> {
        let catalog = &self.catalog;
        // A join uses its invitation and records its key at once, so this order misses neither.
        let invited = catalog.all::<Invitation>("").await?.into_iter();
        let invited = invited.filter(|it| it.expires_s > 0 && it.keys.contains_key(&role));
        let hosts = catalog.all::<Host>("").await?.into_iter();
        // A rebuild lists members without their keys.
        let nodes = catalog.all::<Node>("").await?.into_iter();
        let controllers = catalog.all::<Presence>("").await?.into_iter();
        let all = (invited.map(|it| Identity::new(role, it.name)))
            .chain(hosts.map(|it| Identity::new(Role::Host, it.name)))
            .chain(nodes.map(|it| Identity::new(Role::Node, it.name)))
            .chain(controllers.map(|it| Identity::new(Role::Control, it.controller)))
            .chain(catalog.all::<Holding>("").await?.into_iter().map(|it| it.member))
            .chain(catalog.all::<Enrolled>("").await?.into_iter().map(|it| it.member))
            .chain(catalog.all::<Identity>("").await?);
        Ok(all.collect())
    }
}

/// An invitation must not outlive the token that made it: a controller's is answered with all the tokens.
fn digest(secret: &str, admin_token: &str) -> Fingerprint {
    Fingerprint::of(format!("{} {admin_token}", Fingerprint::of(secret.as_bytes())).as_bytes())
}

fn uptime_s() -> u64 {
    clock_gettime(ClockId::Boottime).tv_sec.unsigned_abs()
}

fn new_secret() -> String {
    format!("{:032x}", rand::random::<u128>())
}

#[cfg(test)]
mod tests {
    use baton_net::{Credentials, Key};
    use serde_json::json;
    use tempfile::TempDir;

    use super::*;

    struct Invited {
        invitations: Invitations,
        join: api::Join,
        _folder: TempDir,
    }

    async fn yes() -> Result<()> {
        Ok(())
    }

    async fn invite(valid_for_s: u64) -> Invited {
        let folder = TempDir::new().unwrap();
        let (path, me) = (folder.path(), Identity::new(Role::Control, "c1"));
        Authority::generate().unwrap().issue(&me, path).unwrap();
        let config = json!({
            "name": "c1", "address": "127.0.0.1", "credentials": path, "data": path,
            "port": 1, "api_port": 2, "metrics_port": 3, "admin_tokens": { "admin": "token" },
        });
        let config = serde_json::from_value(config).unwrap();
        let signer = Signer::open(&config, Credentials::load(path).unwrap()).unwrap();
        let catalog = Catalog::embedded(&path.join("catalog")).unwrap();
        let invitations = Invitations::new(&config, signer.into(), catalog);

        let new = json!({ "name": "h7", "roles": ["host"], "valid_for_s": valid_for_s });
        let new = serde_json::from_value(new).unwrap();
        let invited = invitations.invite(&new, "admin").await.unwrap();
        let JoinToken { name, secret, .. } = invited.token.parse().unwrap();
        let request = Key::open(&path.join("h7")).unwrap().request().unwrap();
        let join = api::Join { role: api::Role::Host, name, secret, request };
        Invited { invitations, join, _folder: folder }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_withdrawn_invitation_is_not_brought_back_by_a_late_copy_of_its_commit() {
        let Invited { invitations, join, .. } = &invite(600).await;
        let row = invitations.catalog.get::<Invitation>("h7").await.unwrap().unwrap();
        invitations.withdraw("h7").await.unwrap();
        // The copy expects to find no row.
        let mut late = invitations.catalog.transaction();
        if late.get::<Invitation>("h7").await.unwrap().is_none() {
            late.put(&row);
            late.commit().await.unwrap();
        }
        assert!(matches!(invitations.join(join, yes()).await, Err(Failure::Uninvited(_))));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn an_invitation_that_has_expired_stays_so_when_the_clock_goes_back() {
        let later_s = unix_s() + 3600;
        let (tried, unused) = (invite(600).await, invite(600).await);
        assert!(tried.invitations.join_at(&tried.join, yes(), later_s).await.is_err());
        unused.invitations.sweep(later_s).await.unwrap();
        for Invited { invitations, join, .. } in [&tried, &unused] {
            assert_eq!(
                invitations.join(join, yes()).await.err(),
                Some(Failure::Uninvited("has expired"))
            );
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_clock_that_is_set_back_does_not_lengthen_an_invitations_life() {
        let (now_s, Invited { invitations, join, .. }) = (unix_s(), &invite(1).await);
        assert!(invitations.join_at(join, yes(), now_s - 3600).await.is_err());
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(invitations.join_at(join, yes(), now_s).await.is_err());
    }

    /// K44.
    #[tokio::test(flavor = "multi_thread")]
    async fn an_invitation_ages_while_no_controller_runs() {
        assert_ages_in_an_outage(|_| (), "has expired").await;
    }

    /// K60.
    #[tokio::test(flavor = "multi_thread")]
    async fn an_invitation_ages_while_every_controllers_machine_is_off() {
        assert_ages_in_an_outage(|it| it.boot = Some("another".into()), REBOOTED).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_reboot_spares_an_invitation_that_is_used_or_that_another_controller_still_times() {
        let rebooted = |it: &Invitations| Invitations {
            boot: Some("another".into()),
            ..Invitations::new(&it.config, it.signer.clone(), it.catalog.clone())
        };
        let age = async |it: &Invitations| {
            it.sweep(unix_s()).await.unwrap();
            it.seen.lock().values_mut().for_each(|it| *it -= Duration::from_secs(10));
            it.sweep(unix_s()).await.unwrap();
        };
        let Invited { invitations, join, .. } = &invite(600).await;
        invitations.join(join, yes()).await.unwrap();
        assert!(rebooted(invitations).join(join, yes()).await.is_ok());

        let Invited { invitations: survivor, join, .. } = &invite(600).await;
        let returned = rebooted(survivor);
        age(&returned).await;
        assert_eq!(returned.join(join, yes()).await.err(), Some(Failure::Uninvited(REBOOTED)));
        age(survivor).await;
        assert!(returned.join(join, yes()).await.is_ok());
    }

    async fn assert_ages_in_an_outage(meanwhile: fn(&mut Invitations), why: &'static str) {
        let (now_s, Invited { invitations, join, .. }) = (unix_s(), &mut invite(1).await);
        let deadline_s = uptime_s() + 1;
        while uptime_s() <= deadline_s {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        invitations.seen.lock().clear();
        meanwhile(invitations);
        let refusal = invitations.join_at(join, yes(), now_s).await.err();
        assert_eq!(refusal, Some(Failure::Uninvited(why)), "it has outlived its time");
    }

    /// K43.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_restart_with_the_clock_set_back_gives_an_invitation_no_time_back() {
        let (now_s, Invited { invitations, join, .. }) = (unix_s(), &invite(200).await);
        let pass = |s| {
            invitations.seen.lock().values_mut().for_each(|it| *it -= Duration::from_secs(s));
        };
        pass(100);
        invitations.sweep(now_s + 100).await.unwrap();
        invitations.seen.lock().clear();
        assert!(invitations.join_at(join, yes(), now_s).await.is_ok());
        pass(100);
        let refusal = invitations.join_at(join, yes(), now_s + 100).await.err();
        assert_eq!(refusal, Some(Failure::Uninvited("has expired")));
    }
}
