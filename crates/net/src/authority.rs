//! The cluster's certificate authority.
//!
//! Certificates never expire, since no answer may rest on a clock. A member that must go is
//! revoked instead.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use baton_proto::{Identity, is_valid_name};
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer};
use rcgen::{KeyPair, KeyUsagePurpose, PublicKeyData, SanType};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::credentials::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, server_name, uri};
use crate::{ClusterId, PkiError};

const AUTHORITY_KEY_FILE: &str = "ca.key";
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// Not the library's default, P-384, which makes every handshake many times dearer.
static ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pem: String,
    cluster: ClusterId,
}

impl Authority {
    /// The authority of a new cluster.
    pub fn generate() -> Result<Self, PkiError> {
        let key = KeyPair::generate_for(ALGORITHM)?;
        let certificate = own_params().self_signed(&key)?;
        let (pem, cluster) = (certificate.pem(), ClusterId::of(certificate.der()));
        Ok(Self { issuer: Issuer::new(own_params(), key), pem, cluster })
    }

    pub fn load(folder: impl AsRef<Path>) -> Result<Self, PkiError> {
        let [path, key_path] =
            [AUTHORITY_FILE, AUTHORITY_KEY_FILE].map(|f| folder.as_ref().join(f));
        let pem = fs::read_to_string(&path).map_err(PkiError::reading(&path))?;
        let der =
            CertificateDer::from_pem_slice(pem.as_bytes()).map_err(PkiError::reading(&path))?;
        let key = fs::read_to_string(&key_path).map_err(PkiError::reading(&key_path))?;
        let key = KeyPair::from_pem(&key).map_err(PkiError::reading(&key_path))?;
        if !der.windows(key.der_bytes().len()).any(|bytes| bytes == key.der_bytes()) {
            return Err(PkiError::reading(&key_path)(format!("it is not {AUTHORITY_FILE}'s key")));
        }
        Ok(Self { issuer: Issuer::new(own_params(), key), pem, cluster: ClusterId::of(&der) })
    }

    /// Writes `ca.pem` and `ca.key`. It never replaces a key: that would orphan a cluster.
    pub fn save(&self, folder: impl AsRef<Path>) -> Result<(), PkiError> {
        let folder = folder.as_ref();
        if folder.join(AUTHORITY_KEY_FILE).exists() {
            return Err(PkiError::AuthorityExists(folder.to_owned()));
        }
        write(folder, AUTHORITY_FILE, PUBLIC, &self.pem)?;
        write(folder, AUTHORITY_KEY_FILE, SECRET, &self.issuer.key().serialize_pem())
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Writes one member's credentials into `folder`. `also_named` are IP addresses or DNS names
    /// by which clients from outside the cluster know it, as they do a controller's API.
    pub fn issue(
        &self,
        identity: &Identity,
        also_named: &[String],
        folder: impl AsRef<Path>,
    ) -> Result<(), PkiError> {
        if !is_valid_name(&identity.name) {
            return Err(PkiError::BadName(identity.name.clone()));
        }
        let mut params = CertificateParams::new(also_named)?;
        params.subject_alt_names.push(SanType::DnsName(server_name(identity.role).try_into()?));
        params.subject_alt_names.push(SanType::URI(uri(identity).try_into()?));
        params.distinguished_name.push(DnType::CommonName, identity.to_string());
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate_for(ALGORITHM)?;
        let certificate = params.signed_by(&key, &self.issuer)?;

        let folder = folder.as_ref();
        write(folder, AUTHORITY_FILE, PUBLIC, &self.pem)?;
        write(folder, CERTIFICATE_FILE, PUBLIC, &certificate.pem())?;
        write(folder, KEY_FILE, SECRET, &key.serialize_pem())
    }
}

/// The same for every cluster, so that a loaded authority needs only its key to sign.
fn own_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Baton cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn write(folder: &Path, file: &str, mode: u32, pem: &str) -> Result<(), PkiError> {
    let path = folder.join(file);
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(true).mode(mode);
    fs::create_dir_all(folder)
        .and_then(|()| options.open(&path)?.write_all(pem.as_bytes()))
        .map_err(|error| PkiError::Write { path, error })
}
