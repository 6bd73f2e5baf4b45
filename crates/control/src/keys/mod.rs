//! The controllers as the cluster's certificate authority.
//!
//! Every controller has the authority's key on its own disk, and signs for whichever members are
//! connected to it. The catalog says which authorities are trusted, and what each member holds.

pub mod holdings;
mod invitations;
mod issuer;
mod problems;
mod signer;

use std::sync::Arc;

use self::invitations::Invitations;
use self::issuer::Issuer;
pub use self::signer::Signer;
use crate::Config;
use crate::catalog::Catalog;
use crate::members::Links;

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
