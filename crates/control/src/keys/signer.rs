//! This controller's copy of the authority, and the authority's replacement.
//!
//! ```text
//!  trusted: {1} ──replace──▶ {1, 2} ──retire──▶ {2}
//!  signs:    1                  2                2
//! ```
//!
//! Authority 2 signs at once, since its cross certificate satisfies members that know only 1. Its
//! key reaches the other controllers through the catalog, sealed with the key of 1. At no other
//! time does the catalog hold a key, and never one that its reader could use.

use std::sync::Arc;
use std::time::Duration;

use baton_net::{Authority, Credentials, PkiError, PublicKey, Trust, unix_s};
use baton_proto::admin::Certificates;
use baton_proto::{Identity, Serial};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use crate::Config;
use crate::catalog::Transaction;
use crate::catalog::rows::{Authorities, Holding};
use crate::failure::{CONTENDED, Failure, Result};

pub struct Signer {
    credentials: Credentials,
    /// How the API's clients know this controller.
    also_named: Vec<String>,
    life: Duration,
    /// Held while the files in `credentials` change.
    authority: Mutex<Arc<Authority>>,
}

/// The authority and the trust, as one transaction has read them.
pub struct Signing {
    pub authority: Arc<Authority>,
    pub trust: Trust,
    life: Duration,
}

impl Signer {
    /// Certifies this controller afresh, under the names that its config has now.
    pub fn open(config: &Config, credentials: Credentials) -> Result<Self, PkiError> {
        let authority = Arc::new(Authority::load(credentials.folder())?);
        let signer = Self {
            also_named: [config.address.to_string()]
                .into_iter()
                .chain(config.also_named.clone())
                .collect(),
            life: Duration::from_secs(config.certificate_life_s),
            authority: Mutex::new(authority.clone()),
            credentials,
        };
        signer.renew_own(&Signing { authority, trust: signer.trust(), life: signer.life })?;
        Ok(signer)
    }

    pub fn trust(&self) -> Trust {
        self.credentials.trust()
    }

    pub fn own_holding(&self) -> Holding {
        Holding::new(&self.credentials.certificate(), &self.trust())
    }

    /// Brings this controller up to date with the catalog, or the catalog with this controller. The
    /// transaction then commits only if the authority is still the same.
    pub async fn read(&self, transaction: &mut Transaction) -> Result<Signing> {
        let row = transaction.get::<Authorities>("").await?;
        let (own, listed) = (self.trust(), row.as_ref().map(|row| Trust::parse(&row.trusted)));
        let trust = match listed.transpose()? {
            Some(listed) if listed.version() >= own.version() => listed,
            // The catalog is new, or has been restored.
            _ => {
                transaction.put(&Authorities { trusted: own.pem().into(), sealed: None });
                transaction.commit().await?;
                own
            }
        };
        block_in_place(|| self.adopt(trust, row.and_then(|row| row.sealed)))
    }

    fn adopt(&self, trust: Trust, sealed: Option<String>) -> Result<Signing> {
        let mut authority = self.authority.lock();
        if let Some(sealed) = sealed.filter(|_| authority.number() + 1 == trust.newest()) {
            let successor = authority.unseal(&sealed)?;
            successor.save(self.credentials.folder())?;
            *authority = Arc::new(successor);
        }
        if authority.number() > trust.newest() {
            return Err(CONTENDED);
        } else if authority.number() < trust.newest() {
            return Err(Failure::NoAuthority(self.credentials.identity().name.clone()));
        }
        let signing = Signing { authority: authority.clone(), trust, life: self.life };
        if signing.is_due(&self.own_holding()) {
            self.renew_own(&signing)?;
        }
        Ok(signing)
    }

    fn renew_own(&self, signing: &Signing) -> Result<(), PkiError> {
        let own = self.credentials.certificate();
        self.credentials.renew(&signing.sign(
            &own.identity,
            &own.key,
            own.serial,
            &self.also_named,
        )?)
    }

    /// Starts to replace the authority of that number, unless that has been done.
    pub async fn replace(&self, mut transaction: Transaction, number: u32) -> Result<()> {
        let Signing { authority, trust, .. } = self.read(&mut transaction).await?;
        if number < trust.newest() {
            return Ok(());
        } else if number > trust.newest() {
            return Err(Failure::NoSuchAuthority(number));
        } else if trust.oldest() != number {
            return Err(Failure::Replacing(trust.oldest()));
        }
        let successor = authority.successor()?;
        let trusted = [successor.trust().pem(), trust.pem()].concat();
        transaction.put(&Authorities { trusted, sealed: Some(authority.seal(&successor)) });
        Ok(transaction.commit().await?)
    }

    /// Stops accepting the authority of that number, which must have a successor.
    pub async fn retire(&self, mut transaction: Transaction, number: u32) -> Result<()> {
        let Signing { authority, trust, .. } = self.read(&mut transaction).await?;
        if number >= trust.newest() {
            return Err(Failure::Unreplaced(number));
        } else if number == trust.oldest() {
            transaction.put(&Authorities { trusted: authority.trust().pem().into(), sealed: None });
            transaction.commit().await?;
            tracing::info!(number, "retired an authority");
        }
        Ok(())
    }
}

impl Signing {
    /// Whether a member needs new certificates. Renewal starts with a third of a life to spare.
    pub fn is_due(&self, holding: &Holding) -> bool {
        holding.is_behind(&self.trust) || holding.expires_s <= unix_s() + self.life.as_secs() / 3
    }

    pub fn certify(
        &self,
        member: &Identity,
        key: &PublicKey,
        serial: Serial,
    ) -> Result<Certificates, PkiError> {
        self.sign(member, key, serial, &[])
    }

    fn sign(
        &self,
        member: &Identity,
        key: &PublicKey,
        serial: Serial,
        also_named: &[String],
    ) -> Result<Certificates, PkiError> {
        let expires_s = unix_s() + self.life.as_secs();
        let chain = self.authority.sign(member, key, serial, also_named, expires_s)?;
        Ok(Certificates { chain, trusted: self.trust.pem().into() })
    }
}
