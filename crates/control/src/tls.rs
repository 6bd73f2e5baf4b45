//! TLS for the API and for etcd, from the controller's credentials.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_net::Credentials;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("can't read {}: {}", .0.display(), .1)]
    Read(PathBuf, rustls::pki_types::pem::Error),
    #[error("can't use the credentials for HTTPS: {0}")]
    Unusable(#[from] rustls::Error),
}

/// Callers show a token, and need no certificate.
pub fn for_api(credentials: &Credentials) -> Result<ServerConfig, TlsError> {
    let builder =
        ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.with_no_client_auth().with_cert_resolver(credentials.for_clients()))
}

/// An `https` etcd has certificates from this folder's authority, and may ask for ours.
pub fn for_etcd(credentials: &Path) -> Result<ClientConfig, TlsError> {
    let (chain, key) = own(credentials)?;
    let mut roots = RootCertStore::empty();
    roots.add(read(credentials.join("ca.pem"))?)?;
    let builder =
        ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.with_root_certificates(roots).with_client_auth_cert(chain, key)?)
}

fn own(folder: &Path) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), TlsError> {
    Ok((vec![read(folder.join("cert.pem"))?], read(folder.join("key.pem"))?))
}

fn read<T: PemObject>(file: PathBuf) -> Result<T, TlsError> {
    T::from_pem_file(&file).map_err(|error| TlsError::Read(file, error))
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only gcc")]
pub fn provider() -> Arc<CryptoProvider> {
    // Not the default, P-384, which is many times dearer: a pileup brings thousands of handshakes.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}
