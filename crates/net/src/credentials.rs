//! What proves that a process is one member of one cluster.
//!
//! A certificate names its member in a URI, such as `baton://host/h7`. It also has a DNS name for
//! its role, which gives TLS's ordinary check of a server's name something to check.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_proto::{Identity, NAME_RULE, Role, is_valid_name};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring as provider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ServerSessionMemoryCache, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite};

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
pub(crate) const CERTIFICATE_FILE: &str = "cert.pem";
pub(crate) const KEY_FILE: &str = "key.pem";
/// The sessions that a process can resume: one for each of its connections, and some that are over.
const SESSIONS_MAX: usize = 32 * 1024;

#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    #[error("can't read {}: {reason}", path.display())]
    Read { path: PathBuf, reason: String },
    #[error("can't write {}: {error}", path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("{} already holds a cluster's authority", .0.display())]
    AuthorityExists(PathBuf),
    #[error("{0:?} can't be a member's name, which must be {NAME_RULE}")]
    BadName(String),
    #[error("can't make a certificate: {0}")]
    Generate(#[from] rcgen::Error),
    #[error("the credentials in {} don't belong together ({error}); issue them anew", folder.display())]
    Inconsistent { folder: PathBuf, error: rustls::Error },
    #[error("the credentials in {} are those of {found}, not of {wanted}", folder.display())]
    OtherMember { folder: PathBuf, found: Identity, wanted: Identity },
}

impl PkiError {
    pub(crate) fn reading<E: ToString>(path: &Path) -> impl FnOnce(E) -> Self {
        move |reason| Self::Read { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// The start of the SHA-256 fingerprint of the cluster's authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClusterId(u128);

impl ClusterId {
    pub(crate) fn of(authority: &CertificateDer) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, authority);
        Self(u128::from_be_bytes(*digest.as_ref().first_chunk().expect("SHA-256 is longer")))
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

#[derive(Clone, Debug)]
pub struct Credentials {
    cluster: ClusterId,
    identity: Identity,
    pub(crate) dialling: Arc<ClientConfig>,
    pub(crate) accepting: Arc<ServerConfig>,
}

impl Credentials {
    /// Reads `ca.pem`, `cert.pem` and `key.pem`, and checks that they belong together.
    pub fn load(folder: impl AsRef<Path>) -> Result<Self, PkiError> {
        // AES-128-GCM is the cheapest suite wherever the processor helps, as every server's does.
        Self::load_with(folder.as_ref(), provider::cipher_suite::TLS13_AES_128_GCM_SHA256)
    }

    /// Also checks that they are the credentials of that member.
    pub fn load_as(folder: impl AsRef<Path>, wanted: &Identity) -> Result<Self, PkiError> {
        let credentials = Self::load(&folder)?;
        if credentials.identity == *wanted {
            return Ok(credentials);
        }
        let (folder, found) = (folder.as_ref().to_owned(), credentials.identity);
        Err(PkiError::OtherMember { folder, found, wanted: wanted.clone() })
    }

    pub(crate) fn load_with(folder: &Path, suite: SupportedCipherSuite) -> Result<Self, PkiError> {
        #[allow(
            deprecated,
            reason = "ring has no post-quantum exchange, but builds with gcc alone"
        )]
        let provider = CryptoProvider {
            cipher_suites: vec![suite],
            // The default, P-384, makes a handshake many times dearer, and storms bring thousands.
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        };
        let authority: CertificateDer = read_pem(&folder.join(AUTHORITY_FILE))?;
        let certificate_path = folder.join(CERTIFICATE_FILE);
        let certificate = read_pem(&certificate_path)?;
        let key = read_pem(&folder.join(KEY_FILE))?;
        let identity = identity_in(&certificate)
            .ok_or_else(|| PkiError::reading(&certificate_path)("it names no member"))?;
        let cluster = ClusterId::of(&authority);
        let (dialling, accepting) = configure(Arc::new(provider), authority, certificate, key)
            .map_err(|error| PkiError::Inconsistent { folder: folder.to_owned(), error })?;
        Ok(Self { cluster, identity, dialling: Arc::new(dialling), accepting: Arc::new(accepting) })
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T, PkiError> {
    T::from_pem_file(path).map_err(PkiError::reading(path))
}

fn configure(
    provider: Arc<CryptoProvider>,
    authority: CertificateDer<'static>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<(ClientConfig, ServerConfig), rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(authority)?;
    let roots = Arc::new(roots);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
        .build()
        .expect("there is a root, and no revocation list to parse");
    verifier.verify_client_cert(&certificate, &[], Timeless::NOW)?;

    let mut dialling = ClientConfig::builder_with_details(provider.clone(), Arc::new(Timeless))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
    dialling.resumption = Resumption::disabled();

    let mut accepting = ServerConfig::builder_with_details(provider, Arc::new(Timeless))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(vec![certificate], key)?;
    // Not in sealed tickets, whose keys expire: a connection may last for months before a glitch.
    accepting.session_storage = ServerSessionMemoryCache::new(SESSIONS_MAX);
    accepting.send_tls13_tickets = 1;
    Ok((dialling, accepting))
}

/// Keeps the calendar out of handshakes: a machine that boots in 1970 must still be able to join.
#[derive(Debug)]
struct Timeless;

impl Timeless {
    /// Any moment within the centuries for which certificates are issued.
    const NOW: UnixTime = UnixTime::since_unix_epoch(std::time::Duration::from_secs(1 << 31));
}

impl TimeProvider for Timeless {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::NOW)
    }
}

pub(crate) fn server_name(role: Role) -> String {
    format!("{role}.baton.invalid")
}

pub(crate) fn uri(identity: &Identity) -> String {
    format!("baton://{}/{}", identity.role, identity.name)
}

pub(crate) fn identity_in(certificate: &CertificateDer) -> Option<Identity> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let member = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix("baton://"))?;
    let (role, name) = member.split_once('/').filter(|(_, name)| is_valid_name(name))?;
    Some(Identity::new(role.parse().ok()?, name))
}
