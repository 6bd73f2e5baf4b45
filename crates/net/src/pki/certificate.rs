//! What certificates say, and checking them.
//!
//! A member's certificate names it in a URI, such as `baton://host/h7`. It also has a DNS name for
//! its role, which gives TLS's ordinary check of a server's name something to check. An authority's
//! name holds the cluster's id and the authority's number: 1, and one more at each replacement.
//! A [`Serial`] above 0 is in a second URI, since X.509's own must differ at each renewal.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use baton_proto::roster::Certified;
use baton_proto::{Identity, Role, Serial, is_valid_name};
use rcgen::{DistinguishedName, DnType};
use rustls::RootCertStore;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::time_provider::TimeProvider;
use x509_parser::x509::X509Name;

use super::{Fingerprint, PkiError, PublicKey, random};

const SERIAL_URI: &str = "baton-serial:";

/// The wall clock, in seconds since 1970.
pub fn unix_s() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

/// Keeps the calendar out of handshakes. Every certificate is valid from the start of 1970, so
/// none has expired at that moment.
#[derive(Debug)]
pub(super) struct Timeless;

impl Timeless {
    pub const NOW: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1));
}

impl TimeProvider for Timeless {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::NOW)
    }
}

#[allow(deprecated, reason = "ring has no post-quantum exchange, but builds with gcc alone")]
pub(super) fn provider() -> CryptoProvider {
    CryptoProvider {
        // AES-128-GCM is the cheapest suite wherever the processor helps, as every server's does.
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        // The default, P-384, makes a handshake many times dearer, and storms bring thousands.
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    }
}

/// Drawn when a cluster is founded, and handed down from each authority to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClusterId(u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct AuthorityName {
    pub cluster: ClusterId,
    pub number: u32,
}

impl AuthorityName {
    pub fn of_new_cluster() -> Self {
        Self { cluster: ClusterId(u128::from_be_bytes(random())), number: 1 }
    }

    /// The name and the expiry in an authority's certificate.
    pub fn read(certificate: &CertificateDer) -> Option<(Self, u64)> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        Some((Self::parse(parsed.subject())?, parsed.validity().not_after.timestamp() as u64))
    }

    pub fn spell(self) -> DistinguishedName {
        let mut name = DistinguishedName::new();
        name.push(DnType::OrganizationName, self.cluster.to_string());
        name.push(DnType::CommonName, format!("Baton authority {}", self.number));
        name
    }

    fn parse(name: &X509Name) -> Option<Self> {
        let cluster = name.iter_organization().next()?.as_str().ok()?;
        let number = name.iter_common_name().next()?.as_str().ok()?;
        Some(Self {
            cluster: ClusterId(u128::from_str_radix(cluster, 16).ok()?),
            number: number.strip_prefix("Baton authority ")?.parse().ok()?,
        })
    }
}

/// A member's certificate, which has been [verified](Trust::verify).
#[derive(Clone, Debug, PartialEq)]
pub struct Certificate {
    pub identity: Identity,
    pub key: PublicKey,
    pub serial: Serial,
    /// The number of the authority that signed it.
    pub authority: u32,
    pub expires_s: u64,
}

impl Certificate {
    pub fn certified(&self) -> Certified {
        Certified { key: self.key.fingerprint().into(), serial: self.serial }
    }

    fn read(der: &CertificateDer) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(der).ok()?;
        Some(Self {
            identity: identity_in(der)?,
            key: PublicKey::from_bytes(&parsed.public_key().subject_public_key.data)?,
            serial: certified_in(der)?.serial,
            authority: AuthorityName::parse(parsed.issuer())?.number,
            expires_s: parsed.validity().not_after.timestamp() as u64,
        })
    }
}

/// The authorities that a member accepts: one, or two while the newer replaces the older.
#[derive(Clone, Debug)]
pub struct Trust {
    pem: String,
    newest: AuthorityName,
    oldest: AuthorityName,
    expires_s: u64,
    roots: Arc<RootCertStore>,
}

impl Trust {
    /// `pem` has the newest authority first.
    pub fn parse(pem: &str) -> Result<Self, PkiError> {
        let certificates = certificates_in(pem)?;
        let read = |der| AuthorityName::read(der).ok_or(PkiError::Malformed("a Baton authority"));
        let (newest, expires_s) = read(&certificates[0])?;
        let (oldest, _) = read(&certificates[certificates.len() - 1])?;
        let mut roots = RootCertStore::empty();
        certificates.into_iter().try_for_each(|certificate| roots.add(certificate))?;
        Ok(Self { pem: pem.to_owned(), newest, oldest, expires_s, roots: Arc::new(roots) })
    }

    pub fn pem(&self) -> &str {
        &self.pem
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(self.pem.as_bytes())
    }

    pub fn cluster(&self) -> ClusterId {
        self.newest.cluster
    }

    /// The number of the authority that signs.
    pub fn newest(&self) -> u32 {
        self.newest.number
    }

    pub fn oldest(&self) -> u32 {
        self.oldest.number
    }

    /// Orders a cluster's trusts: it rises when an authority is added, and when one is retired.
    pub fn version(&self) -> u64 {
        u64::from(self.oldest()) + u64::from(self.newest())
    }

    /// Whether it accepts all that `other` does. That goes by keys, since anyone can claim a number.
    pub fn includes(&self, other: &Self) -> bool {
        other.roots.roots.iter().all(|root| self.roots.roots.contains(root))
    }

    /// Whether it is one authority, or one and its predecessor, as a controller's always is.
    pub(super) fn is_regular(&self) -> bool {
        let span = self.newest().checked_sub(self.oldest()).filter(|span| *span <= 1);
        span.is_some_and(|span| self.roots.len() == span as usize + 1)
    }

    pub(super) fn newest_alone(&self) -> Self {
        let roots = Arc::new(RootCertStore { roots: self.roots.roots[..1].to_vec() });
        Self { roots, oldest: self.newest, ..self.clone() }
    }

    /// When the newest authority expires.
    pub fn expires_s(&self) -> u64 {
        self.expires_s
    }

    /// Checks that a chain in PEM leads to one of these authorities, however overdue it is.
    pub fn verify(&self, chain: &str) -> Result<Certificate, PkiError> {
        let chain = certificates_in(chain)?;
        let verify = |links| self.verifier().verify_client_cert(&chain[0], links, Timeless::NOW);
        let mut certificate =
            Certificate::read(&chain[0]).ok_or(PkiError::Malformed("a member's certificate"))?;
        if verify(&[]).is_err() {
            verify(&chain[1..])?;
            // A cross certificate can claim any number, so it counts for no more than its signer.
            certificate.authority = self.oldest();
        }
        Ok(certificate)
    }

    pub(super) fn roots(&self) -> Arc<RootCertStore> {
        self.roots.clone()
    }

    pub(super) fn verifier(&self) -> Arc<dyn ClientCertVerifier> {
        WebPkiClientVerifier::builder_with_provider(self.roots(), provider().into())
            .build()
            .expect("there is a root, and no revocation list to parse")
    }
}

/// At least one.
pub(super) fn certificates_in(pem: &str) -> Result<Vec<CertificateDer<'static>>, PkiError> {
    let all: Option<Vec<_>> =
        CertificateDer::pem_slice_iter(pem.as_bytes()).map(Result::ok).collect();
    all.filter(|all| !all.is_empty()).ok_or(PkiError::Malformed("a certificate in PEM"))
}

pub(crate) fn server_name(role: Role) -> String {
    format!("{role}.baton.invalid")
}

pub(super) fn uris(identity: &Identity, Serial(serial): Serial) -> impl Iterator<Item = String> {
    let name = format!("baton://{}/{}", identity.role, identity.name);
    [name].into_iter().chain((serial > 0).then(|| format!("{SERIAL_URI}{serial}")))
}

/// The serial for a name that is given out again. The clock orders it after those that the caller
/// can't know of, such as one from `baton cert issue`.
pub fn serial_after(latest: Serial) -> Serial {
    let now_ms = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
    Serial(now_ms.max(latest.0.saturating_add(1)))
}

pub(crate) fn certified_in(certificate: &CertificateDer) -> Option<Certified> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let key = Fingerprint::of(&parsed.public_key().subject_public_key.data).into();
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let serial = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(SERIAL_URI));
    Some(Certified { key, serial: Serial(serial.map_or(Ok(0), str::parse).ok()?) })
}

pub(crate) fn identity_in(certificate: &CertificateDer) -> Option<Identity> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let member = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix("baton://"))?;
    let (role, name) = member.split_once('/').filter(|(_, name)| is_valid_name(name))?;
    Some(Identity::new(role.parse().ok()?, name))
}
