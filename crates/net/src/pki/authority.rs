//! The cluster's certificate authority. Every controller has a copy, in `ca.key`.

use std::path::Path;
use std::time::Duration;

use baton_proto::admin::Certificates;
use baton_proto::{Identity, Role, Serial, is_valid_name};
use pem::Pem;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer};
use rcgen::{KeyPair, KeyUsagePurpose, SanType, SerialNumber};
use ring::{aead, hkdf};

use super::certificate::{AuthorityName, certificates_in, serial_after, server_name, uris};
use super::key::ALGORITHM;
use super::{ClusterId, Credentials, Fingerprint, Key, PkiError, PublicKey, Trust};
use super::{random, read, unix_s, write_secret};

const AUTHORITY_FILE: &str = "ca.key";
const SEALED_TAG: &str = "SEALED BATON AUTHORITY";

/// How long a member's certificate lasts, unless the controllers' config says otherwise.
pub const CERTIFICATE_LIFE: Duration = Duration::from_hours(365 * 24);
const AUTHORITY_LIFE: Duration = CERTIFICATE_LIFE.saturating_mul(10);

pub struct Authority {
    name: AuthorityName,
    issuer: Issuer<'static, KeyPair>,
    /// Its own certificate, in PEM.
    certificate: String,
    /// Its name and key, signed by its predecessor; empty for the first authority. Every chain
    /// carries it, so that a peer or a client that knows only the predecessor accepts the chain.
    cross_certificate: String,
}

impl Authority {
    /// The authority of a new cluster.
    pub fn generate() -> Result<Self, PkiError> {
        Self::lasting(AUTHORITY_LIFE)
    }

    /// A first authority with another life than usual.
    pub fn lasting(life: Duration) -> Result<Self, PkiError> {
        Self::new(AuthorityName::of_new_cluster(), life)
    }

    /// The authority that is to replace this one.
    pub fn successor(&self) -> Result<Self, PkiError> {
        let name = AuthorityName { number: self.name.number + 1, ..self.name };
        let mut successor = Self::new(name, AUTHORITY_LIFE)?;
        let mut params = authority_params(name, AUTHORITY_LIFE);
        params.use_authority_key_identifier_extension = true;
        successor.cross_certificate = params.signed_by(successor.issuer.key(), &self.issuer)?.pem();
        Ok(successor)
    }

    fn new(name: AuthorityName, life: Duration) -> Result<Self, PkiError> {
        let (params, key) = (authority_params(name, life), KeyPair::generate_for(ALGORITHM)?);
        let certificate = params.self_signed(&key)?.pem();
        let issuer = Issuer::new(params, key);
        Ok(Self { name, issuer, certificate, cross_certificate: String::new() })
    }

    pub fn load(folder: impl AsRef<Path>) -> Result<Self, PkiError> {
        read(&folder.as_ref().join(AUTHORITY_FILE), Self::from_pem)
    }

    pub fn save(&self, folder: impl AsRef<Path>) -> Result<(), PkiError> {
        write_secret(folder.as_ref(), AUTHORITY_FILE, &self.to_pem())
    }

    /// The secret key, the certificate and the cross certificate.
    pub fn to_pem(&self) -> String {
        self.issuer.key().serialize_pem() + &self.certificate + &self.cross_certificate
    }

    pub fn from_pem(text: &str) -> Result<Self, PkiError> {
        let malformed = || PkiError::Malformed("an authority's key and certificate");
        let unix = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        let parts = pem::parse_many(text).map_err(|_| malformed())?;
        let mut parts = parts.iter().map(|part| pem::encode_config(part, unix));
        let (key, certificate) = parts.next().zip(parts.next()).ok_or_else(malformed)?;
        let (name, _) =
            AuthorityName::read(&certificates_in(&certificate)?[0]).ok_or_else(malformed)?;
        let issuer = Issuer::new(authority_params(name, AUTHORITY_LIFE), KeyPair::from_pem(&key)?);
        Ok(Self { name, issuer, certificate, cross_certificate: parts.collect() })
    }

    /// Encrypts a successor, secret key and all, so that only this authority's holders can read it.
    pub fn seal(&self, successor: &Self) -> String {
        let (nonce, mut sealed) = (random(), successor.to_pem().into_bytes());
        let unique = aead::Nonce::assume_unique_for_key(nonce);
        self.sealing_key()
            .seal_in_place_append_tag(unique, aead::Aad::empty(), &mut sealed)
            .expect("an authority is far below the cipher's limit");
        pem::encode(&Pem::new(SEALED_TAG, [&nonce[..], &sealed].concat()))
    }

    pub fn unseal(&self, sealed: &str) -> Result<Self, PkiError> {
        let open = || {
            let mut bytes = pem::parse(sealed).ok()?.into_contents();
            let (nonce, rest) = bytes.split_first_chunk_mut()?;
            let nonce = aead::Nonce::assume_unique_for_key(*nonce);
            let plain = self.sealing_key().open_in_place(nonce, aead::Aad::empty(), rest).ok()?;
            String::from_utf8(plain.to_vec()).ok()
        };
        Self::from_pem(&open().ok_or(PkiError::Malformed("this authority's successor"))?)
    }

    fn sealing_key(&self) -> aead::LessSafeKey {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, SEALED_TAG.as_bytes())
            .extract(self.issuer.key().serialized_der());
        let key = secret.expand(&[], &aead::AES_256_GCM).expect("HKDF can give that much");
        aead::LessSafeKey::new(key.into())
    }

    pub(super) fn key(&self) -> &KeyPair {
        self.issuer.key()
    }

    pub fn cluster(&self) -> ClusterId {
        self.name.cluster
    }

    pub fn number(&self) -> u32 {
        self.name.number
    }

    /// Trust in this authority alone.
    pub fn trust(&self) -> Trust {
        Trust::parse(&self.certificate).expect("an authority has a certificate of its own")
    }

    /// What [`trusting_only`](super::trusting_only) knows this authority by.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&certificates_in(&self.certificate).expect("it has a certificate")[0])
    }

    /// Certifies a member's key, and returns the chain in PEM. `also_named` are IP addresses or DNS
    /// names by which clients from outside the cluster know it, as they do a controller's API.
    pub fn sign(
        &self,
        identity: &Identity,
        key: &PublicKey,
        serial: Serial,
        also_named: &[String],
        expires_s: u64,
    ) -> Result<String, PkiError> {
        if !is_valid_name(&identity.name) {
            return Err(PkiError::BadName(identity.name.clone()));
        }
        let mut params = dated(CertificateParams::new(also_named)?, expires_s);
        params.subject_alt_names.push(SanType::DnsName(server_name(identity.role).try_into()?));
        for uri in uris(identity, serial) {
            params.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        params.distinguished_name.push(DnType::CommonName, identity.to_string());
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Ok(params.signed_by(key, &self.issuer)?.pem() + &self.cross_certificate)
    }

    /// Makes a member's credentials in `folder`, for one that is on the same machine as the
    /// authority. A controller's include the authority itself.
    pub fn issue(&self, identity: &Identity, folder: impl AsRef<Path>) -> Result<(), PkiError> {
        self.issue_with(identity, Serial(0), folder.as_ref())
    }

    /// Likewise for a name that may be in use, so that no roster refuses the certificate.
    pub fn issue_again(&self, identity: &Identity, folder: &Path) -> Result<(), PkiError> {
        let held = Credentials::load(folder).map(|it| it.certificate().serial);
        self.issue_with(identity, serial_after(held.unwrap_or_default()), folder)
    }

    fn issue_with(
        &self,
        identity: &Identity,
        serial: Serial,
        folder: &Path,
    ) -> Result<(), PkiError> {
        let (key, expires_s) = (Key::open(folder)?.public(), unix_s() + CERTIFICATE_LIFE.as_secs());
        self.hand_over(self.sign(identity, &key, serial, &[], expires_s)?, folder)?;
        if identity.role == Role::Control { self.save(folder) } else { Ok(()) }
    }

    /// Writes a key, a certificate and the trust in this authority, and nothing else.
    pub fn issue_until(
        &self,
        identity: &Identity,
        also_named: &[String],
        expires_s: u64,
        folder: &Path,
    ) -> Result<(), PkiError> {
        let key = Key::open(folder)?.public();
        self.hand_over(self.sign(identity, &key, Serial(0), also_named, expires_s)?, folder)
    }

    fn hand_over(&self, chain: String, folder: &Path) -> Result<(), PkiError> {
        Credentials::save(folder, &Certificates { chain, trusted: self.certificate.clone() })
    }
}

fn authority_params(name: AuthorityName, life: Duration) -> CertificateParams {
    let mut params = dated(CertificateParams::default(), unix_s() + life.as_secs());
    params.distinguished_name = name.spell();
    // The one certificate that may stand between it and a member's is its successor's.
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// Valid from the start of 1970, so that it is never too early for anyone's clock.
fn dated(mut params: CertificateParams, expires_s: u64) -> CertificateParams {
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params.not_after = params.not_before + Duration::from_secs(expires_s);
    // The library would derive it from the key, and so repeat it at each renewal.
    params.serial_number = Some(SerialNumber::from_slice(&random::<16>()));
    params
}
