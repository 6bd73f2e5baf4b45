//! Certificates and the authority, as an operator sees and steers them.

use baton_api::{self as api, Page, Paging};

use crate::catalog::rows::Holding;
use crate::controller::Controller;
use crate::failure::Result;

impl Controller {
    pub async fn certificates(&self, paging: &Paging) -> Result<Page<api::Certificate>> {
        let revoked = &self.fleet.roster().revoked;
        self.page(paging, |Holding { member, authority, expires_s, .. }| async move {
            let (role, revoked) = (member.role.into(), revoked.contains(&member));
            api::Certificate { role, name: member.name, authority, expires_s, revoked }
        })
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
}
