//! One member's key and certificates, in its folder and in use.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use baton_proto::Identity;
use baton_proto::admin::Certificates;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{ClientHello, ResolvesServerCert, ServerSessionMemoryCache};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ServerConfig, SignatureScheme};

use super::certificate::{Timeless, certificates_in, provider};
use super::{CHAIN_FILE, Certificate, ClusterId, Key, PkiError, TRUST_FILE, Trust, read, write};

/// The sessions that a process can resume: one for each of its connections, and some that are over.
const SESSIONS_MAX: usize = 32 * 1024;

/// A handle that a process's threads share.
#[derive(Clone, Debug)]
pub struct Credentials(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    folder: PathBuf,
    identity: Identity,
    key: PrivateKeyDer<'static>,
    provider: Arc<CryptoProvider>,
    held: Arc<InUse>,
    /// Replaced only when the trust changes, so that TLS sessions outlive a renewal.
    configs: Mutex<(Arc<ClientConfig>, Arc<ServerConfig>)>,
    renewals: AtomicU64,
    /// Held while the files are written, which the other locks must not be.
    files: Mutex<()>,
}

/// The certificates in use. TLS looks here at each handshake.
#[derive(Debug)]
struct InUse(Mutex<Checked>);

/// Certificates that belong together, and to the key.
#[derive(Debug)]
struct Checked {
    chain: String,
    trust: Trust,
    certificate: Certificate,
    for_members: Arc<CertifiedKey>,
    /// The same, followed by the authorities, in which a joining machine looks for its token's.
    for_clients: Arc<CertifiedKey>,
}

impl Credentials {
    /// Reads `ca.pem`, `cert.pem` and `key.pem`, and checks that they belong together.
    pub fn load(folder: impl AsRef<Path>) -> Result<Self, PkiError> {
        Self::load_with(folder.as_ref(), provider())
    }

    /// Also checks that they are the credentials of that member.
    pub fn load_as(folder: impl AsRef<Path>, wanted: &Identity) -> Result<Self, PkiError> {
        let credentials = Self::load(&folder)?;
        credentials.check_identity(credentials.identity(), wanted)?;
        Ok(credentials)
    }

    #[cfg(test)]
    pub(crate) fn load_for(folder: &Path, suite: rustls::SupportedCipherSuite) -> Self {
        Self::load_with(folder, CryptoProvider { cipher_suites: vec![suite], ..provider() })
            .unwrap()
    }

    fn load_with(folder: &Path, provider: CryptoProvider) -> Result<Self, PkiError> {
        let trust = read(&folder.join(TRUST_FILE), Trust::parse)?;
        let chain = read(&folder.join(CHAIN_FILE), |pem| Ok(pem.to_owned()))?;
        let (key, provider) = (Key::load(folder)?.secret(), Arc::new(provider));
        let checked = Checked::new(chain, trust.clone(), &key, &provider).map_err(|error| {
            PkiError::Inconsistent { folder: folder.to_owned(), error: error.into() }
        })?;
        let identity = checked.certificate.identity.clone();
        let held = Arc::new(InUse(Mutex::new(checked)));
        Ok(Self(Arc::new(Shared {
            folder: folder.to_owned(),
            configs: Mutex::new(configure(&provider, &trust, &held)),
            identity,
            key,
            provider,
            held,
            renewals: AtomicU64::new(0),
            files: Mutex::new(()),
        })))
    }

    /// Writes certificates beside their key. The chain goes first: thanks to its cross certificate
    /// it is good under the old trust too, so a crash in between leaves credentials that load.
    pub fn save(folder: &Path, certificates: &Certificates) -> Result<(), PkiError> {
        write(folder, CHAIN_FILE, &certificates.chain)?;
        write(folder, TRUST_FILE, &certificates.trusted)
    }

    /// Checks new certificates, makes them durable, and uses them from the next handshake on.
    pub fn renew(&self, certificates: &Certificates) -> Result<(), PkiError> {
        let Shared { folder, identity, key, provider, held, .. } = &*self.0;
        let _files = self.0.files.lock();
        let (old, trust) = (self.trust(), Trust::parse(&certificates.trusted)?);
        if trust.version() < old.version() {
            return Err(PkiError::Stale);
        }
        let checked = Checked::new(certificates.chain.clone(), trust.clone(), key, provider)?;
        // An authority that is being replaced may have leaked, and can't vouch for a third.
        let voucher = if trust.newest() > old.newest() { old.newest_alone() } else { old.clone() };
        self.check_identity(&voucher.verify(&certificates.chain)?.identity, identity)?;
        let is_vouched = trust.is_regular() && checked.certificate.authority == trust.newest();
        if !is_vouched && trust.pem() != old.pem() {
            return Err(PkiError::Malformed("a chain from the newer of one or two authorities"));
        }
        Self::save(folder, certificates)?;

        *held.0.lock() = checked;
        if trust.pem() != old.pem() {
            *self.0.configs.lock() = configure(provider, &trust, held);
        }
        self.0.renewals.fetch_add(1, Ordering::Release);
        Ok(())
    }

    fn check_identity(&self, found: &Identity, wanted: &Identity) -> Result<(), PkiError> {
        if found == wanted {
            return Ok(());
        }
        let (folder, found, wanted) = (self.0.folder.clone(), found.clone(), wanted.clone());
        Err(PkiError::OtherMember { folder, found, wanted })
    }

    pub fn cluster(&self) -> ClusterId {
        self.0.held.0.lock().trust.cluster()
    }

    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    pub fn folder(&self) -> &Path {
        &self.0.folder
    }

    pub fn trust(&self) -> Trust {
        self.0.held.0.lock().trust.clone()
    }

    pub fn certificate(&self) -> Certificate {
        self.0.held.0.lock().certificate.clone()
    }

    pub fn certificates(&self) -> Certificates {
        let held = self.0.held.0.lock();
        Certificates { chain: held.chain.clone(), trusted: held.trust.pem().to_owned() }
    }

    /// Returns the chain, and the signature.
    pub(super) fn sign(&self, text: &[u8]) -> (String, Vec<u8>) {
        let held = self.0.held.0.lock();
        let signer = held.for_members.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]);
        let signature = signer.and_then(|signer| signer.sign(text).ok());
        (held.chain.clone(), signature.expect("a member's key is on that curve"))
    }

    /// What a controller's API shows its clients. It follows renewals.
    pub fn for_clients(&self) -> Arc<dyn ResolvesServerCert> {
        Arc::new(ForClients(self.0.held.clone()))
    }

    /// The gauge `certificate_expiry_timestamp_seconds`, of the `member` and of the `authority`.
    pub fn metrics(&self) -> Box<dyn Collector> {
        Box::new(self.0.held.clone())
    }

    /// How often [`renew`](Self::renew) has succeeded. It is cheap enough to read at every turn.
    pub(crate) fn renewals(&self) -> u64 {
        self.0.renewals.load(Ordering::Acquire)
    }

    pub(crate) fn dialling(&self) -> Arc<ClientConfig> {
        self.0.configs.lock().0.clone()
    }

    pub(crate) fn accepting(&self) -> Arc<ServerConfig> {
        self.0.configs.lock().1.clone()
    }
}

impl Checked {
    fn new(
        chain: String,
        trust: Trust,
        key: &PrivateKeyDer<'static>,
        provider: &CryptoProvider,
    ) -> Result<Self, PkiError> {
        let certificate = trust.verify(&chain)?;
        let signer = CertifiedKey::from_der(certificates_in(&chain)?, key.clone_key(), provider)?;
        let mut for_clients = signer.clone();
        for_clients.cert.extend(certificates_in(trust.pem())?);
        let (for_members, for_clients) = (signer.into(), for_clients.into());
        Ok(Self { chain, trust, certificate, for_members, for_clients })
    }
}

fn configure(
    provider: &Arc<CryptoProvider>,
    trust: &Trust,
    held: &Arc<InUse>,
) -> (Arc<ClientConfig>, Arc<ServerConfig>) {
    let mut dialling = ClientConfig::builder_with_details(provider.clone(), Arc::new(Timeless))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a suite for TLS 1.3")
        .with_root_certificates(trust.roots())
        .with_client_cert_resolver(held.clone());
    dialling.resumption = Resumption::disabled();

    let mut accepting = ServerConfig::builder_with_details(provider.clone(), Arc::new(Timeless))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a suite for TLS 1.3")
        .with_client_cert_verifier(trust.verifier())
        .with_cert_resolver(held.clone());
    // Not in sealed tickets, whose keys expire: a connection may last for months before a glitch.
    accepting.session_storage = ServerSessionMemoryCache::new(SESSIONS_MAX);
    accepting.send_tls13_tickets = 1;
    // For `Records`.
    (dialling.enable_secret_extraction, accepting.enable_secret_extraction) = (true, true);
    (dialling.into(), accepting.into())
}

impl ResolvesClientCert for InUse {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().for_members.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for InUse {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().for_members.clone())
    }
}

#[derive(Debug)]
struct ForClients(Arc<InUse>);

impl ResolvesServerCert for ForClients {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.0.lock().for_clients.clone())
    }
}

impl Collector for InUse {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let held = self.0.lock();
        let (name, help) = ("certificate_expiry_timestamp_seconds", "When a certificate expires");
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        family.encode_family(&[("of", "member")])?.encode_gauge(&held.certificate.expires_s)?;
        family.encode_family(&[("of", "authority")])?.encode_gauge(&held.trust.expires_s())
    }
}
