//! The controllers as the cluster's certificate authority.
//!
//! Every controller has the authority's key on its own disk, and signs for whichever members are
//! connected to it. The catalog says which authorities are trusted, and what each member holds.

pub mod enrolments;
mod invitations;
mod issuer;
mod problems;
mod signer;
pub mod v18;

use std::sync::Arc;

use baton_proto::{Identity, Role};

use self::invitations::Invitations;
use self::issuer::Issuer;
pub use self::signer::Signer;
use crate::Config;
use crate::catalog::Catalog;
use crate::catalog::rows::{Host, Node};
use crate::failure::Result;
use crate::members::Links;

const RECORDED_AT_ONCE: usize = 64;

pub struct Keys {
    pub signer: Arc<Signer>,
    pub issuer: Issuer,
    pub invitations: Invitations,
}

impl Keys {
    pub fn new(config: &Config, signer: Signer, catalog: &Catalog, links: &Arc<Links>) -> Self {
        let signer = Arc::new(signer);
        Self {
            issuer: Issuer::new(signer.clone(), catalog.clone(), links.clone()),
            invitations: Invitations::new(config, signer.clone(), catalog.clone()),
            signer,
        }
    }
}

/// A member is listed without its key only by a rebuild, to which others have vouched for it.
async fn is_listed(catalog: &Catalog, Identity { role, name }: &Identity) -> Result<bool> {
    Ok(match role {
        Role::Node => catalog.get::<Node>(name).await?.is_some(),
        Role::Host => catalog.get::<Host>(name).await?.is_some(),
        Role::Control => false,
    })
}
