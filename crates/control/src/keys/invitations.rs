//! Letting a new machine in.
//!
//! An admin invites one name, in certain roles. The token is good for one key in each role, for a
//! short while, and under the present authority only. The catalog keeps just its digest.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use baton_api::{self as api, ControllerSecrets, JoinToken};
use baton_net::{Authority, Fingerprint, PublicKey, unix_s};
use baton_proto::admin::Certificates;
use baton_proto::{Identity, Role};

use super::signer::Signer;
use crate::Config;
use crate::catalog::rows::{Holding, Invitation, Presence, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{Failure, Result, check_name};

const VALID_DEFAULT_S: u64 = 15 * 60;
const VALID_MAX_S: u64 = 24 * 3600;

pub struct Invitations {
    signer: Arc<Signer>,
    catalog: Catalog,
    config: Config,
}

impl Invitations {
    pub fn new(config: &Config, signer: Arc<Signer>, catalog: Catalog) -> Self {
        Self { signer, catalog, config: config.clone() }
    }

    pub async fn invite(&self, new: &api::NewInvitation) -> Result<api::Invitation> {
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
        let secret = format!("{:032x}", rand::random::<u128>());
        let invitation = Invitation {
            name: new.name.clone(),
            digest: Fingerprint::of(secret.as_bytes()),
            keys: new.roles.iter().map(|&role| (role.into(), None)).collect(),
            again: new.again,
            authority: authority.number(),
            expires_s: unix_s() + valid_for_s,
        };
        for &role in invitation.keys.keys() {
            check_free(&mut transaction, &Identity::new(role, &new.name), new.again).await?;
        }
        // Or a late copy of this commit would make a used token good again.
        transaction.get::<Invitation>(&new.name).await?;
        transaction.put(&invitation);
        transaction.commit().await?;
        let token = JoinToken {
            name: invitation.name,
            roles: invitation.keys.into_keys().collect(),
            api: SocketAddr::new(self.config.address, self.config.api_port),
            authority: authority.fingerprint().to_string(),
            secret,
        };
        Ok(api::Invitation { token: token.to_string(), expires_s: invitation.expires_s })
    }

    pub async fn withdraw(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        if let Some(invitation) = transaction.get::<Invitation>(name).await? {
            transaction.delete(&invitation);
            transaction.commit().await?;
        }
        Ok(())
    }

    /// Anyone may call this. Until the secret has matched, it says nothing and does little.
    pub async fn join(&self, join: &api::Join) -> Result<api::Joined> {
        check_name(&join.name)?;
        let member = Identity::new(join.role.into(), &join.name);
        let mut transaction = self.catalog.transaction();
        let mut invitation = (transaction.get::<Invitation>(&join.name).await?)
            .filter(|invitation| invitation.digest == Fingerprint::of(join.secret.as_bytes()))
            .ok_or(Failure::Uninvited("is unknown, or has been withdrawn or replaced"))?;
        let signing = self.signer.read(&mut transaction).await?;
        if invitation.expires_s <= unix_s() {
            return Err(Failure::Uninvited("has expired"));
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
        check_free(&mut transaction, &member, invitation.again || is_repeat).await?;

        let Certificates { chain, trusted } = signing.certify(&member, &key)?;
        transaction.put(&Holding::new(&signing.trust.verify(&chain)?, &signing.trust));
        transaction.put(&invitation);
        transaction.commit().await?;
        tracing::info!(target: "audit", %member, key = %key.fingerprint(), "joined");
        let secrets = (member.role == Role::Control).then(|| self.secrets(&signing.authority));
        Ok(api::Joined { chain, trusted, controllers: self.controllers().await?, secrets })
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
}

/// A revoked name is never given out again, and one that is in use only on purpose.
async fn check_free(transaction: &mut Transaction, member: &Identity, again: bool) -> Result<()> {
    let key = member_key(member);
    if transaction.get::<Identity>(&key).await?.is_some() {
        Err(Failure::Revoked(member.clone()))
    } else if transaction.get::<Holding>(&key).await?.is_some() && !again {
        Err(Failure::HasJoined(member.clone()))
    } else {
        Ok(())
    }
}
