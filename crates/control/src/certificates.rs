//! Certificates and the authority, as an operator sees and steers them.

use std::sync::Arc;

use baton_api::{self as api, NodeMode, Page, Paging};
use baton_proto::{Identity, Role};

use crate::catalog::rows::{Holding, Node, RosterVersion};
use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result, check_name};
use crate::keys::Keys;
use crate::members::{Fleet, Registrar};
use crate::nodes::losses::Losses;
use crate::part::part;
use crate::problems::list;

part! {
    pub struct Certificates {
        name: String,
        catalog: Catalog,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        keys: Arc<Keys>,
        losses: Arc<Losses>,
    }
}

impl Certificates {
    pub async fn page(&self, paging: &Paging) -> Result<Page<api::Certificate>> {
        let revoked = &self.fleet.roster().revoked;
        crate::paging::shown(
            &self.catalog,
            paging,
            |Holding { member, authority, expires_s, .. }| async move {
                let (role, revoked) = (member.role.into(), revoked.contains(&member));
                api::Certificate { role, name: member.name, authority, expires_s, revoked }
            },
        )
        .await
    }

    pub async fn authority(&self) -> Result<api::Authority> {
        self.keys.issuer.authority(&self.fleet.roster().former_members()).await
    }

    pub async fn replace_authority(&self, number: u32) -> Result<api::Authority> {
        self.keys.signer.replace(self.catalog.transaction(), number).await?;
        self.authority().await
    }

    pub async fn retire_authority(&self, number: u32) -> Result<api::Authority> {
        self.keys.signer.retire(self.catalog.transaction(), number).await?;
        self.authority().await
    }

    pub async fn revoke(&self, revocation: &api::NewRevocation) -> Result<api::Revocation> {
        check_name(&revocation.name)?;
        let role = Role::from(revocation.role);
        if role == Role::Control && revocation.name == self.name {
            return Err(Failure::OwnRevocation(self.name.clone()));
        }
        let mut transaction = self.catalog.transaction();
        let member = Identity::new(role, &revocation.name);
        self.keys.invitations.check_revocable(&member).await?;
        // Or a late copy of this commit would put back an old version of the roster.
        if transaction.get::<Identity>(&member.key()).await?.is_none()
            && role == Role::Node
            && let Some(node) = transaction.get::<Node>(&member.name).await?
            && node.mode != NodeMode::Removed
        {
            if !revocation.accept_data_loss {
                // Two nodes that may each go, but not both, must not be let go at once.
                transaction.get::<RosterVersion>("").await?;
                self.registrar.refresh().await?;
                let at_risk = self.losses.without(&node).await?;
                if at_risk.count > 0 {
                    return Err(Failure::RevokesLastCopies(node.name, list(&at_risk.first)));
                }
            }
            transaction.put(&Node { has_lost_disk: baton_proto::Since(true), ..node });
        }
        transaction.put(&member);
        self.registrar.commit(transaction).await?;
        self.registrar.confirm_revocation(&member).await?;
        Ok(api::Revocation { role: revocation.role, name: member.name })
    }

    pub async fn revocations(&self, paging: &Paging) -> Result<Page<api::Revocation>> {
        crate::paging::shown(&self.catalog, paging, |Identity { role, name }| async move {
            api::Revocation { role: role.into(), name }
        })
        .await
    }
}
