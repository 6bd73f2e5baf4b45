//! TLS for a machine that is joining, and knows the authority only by the fingerprint in its token.

use std::sync::Arc;

use baton_proto::Role;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, PeerIncompatible};
use rustls::{RootCertStore, SignatureScheme};

use super::certificate::{Timeless, provider};
use super::{Fingerprint, server_name};

/// Accepts only a server that this authority has certified as a controller. A node or a host of
/// the same cluster fails the handshake, and so never sees the token.
pub fn trusting_only(authority: Fingerprint) -> ClientConfig {
    let provider = Arc::new(provider());
    ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a suite for TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Pinned { authority, provider }))
        .with_no_client_auth()
}

#[derive(Debug)]
struct Pinned {
    authority: Fingerprint,
    provider: Arc<CryptoProvider>,
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        server: &CertificateDer,
        chain: &[CertificateDer],
        _: &ServerName,
        ocsp: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let authority = chain.iter().find(|it| Fingerprint::of(it) == self.authority);
        let mut roots = RootCertStore::empty();
        roots.add(authority.ok_or(CertificateError::UnknownIssuer)?.clone())?;
        let name = server_name(Role::Control).try_into().expect("a role's name is a DNS name");
        WebPkiServerVerifier::builder_with_provider(roots.into(), self.provider.clone())
            .build()
            .expect("there is a root, and no revocation list to parse")
            .verify_server_cert(server, &[], &name, ocsp, Timeless::NOW)
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        server: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature(message, server, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.provider.signature_verification_algorithms.supported_schemes()
    }
}
