//! Trust in the authorities that a file has at the moment. A process that runs for long so outlasts any
//! number of replacements, as long as its file is renewed.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};

use crate::Error;
use crate::client::{roots_in, tls_trusting};

#[derive(Debug)]
struct AuthorityFile {
    path: PathBuf,
    provider: Arc<CryptoProvider>,
    /// From the last time that the file could be read, and had a certificate.
    verifier: Mutex<Arc<WebPkiServerVerifier>>,
}

/// The settings of a client that reads the file again at each handshake. `ca_pem` is what it has now.
pub fn tls_trusting_file(path: &Path, ca_pem: &[u8]) -> Result<rustls::ClientConfig, Error> {
    let mut tls = tls_trusting(ca_pem)?;
    let provider = tls.crypto_provider().clone();
    let verifier = Mutex::new(verifier(ca_pem, &provider).ok_or(Error::Authority)?);
    let file = AuthorityFile { path: path.into(), provider, verifier };
    tls.dangerous().set_certificate_verifier(Arc::new(file));
    Ok(tls)
}

fn verifier(ca_pem: &[u8], provider: &Arc<CryptoProvider>) -> Option<Arc<WebPkiServerVerifier>> {
    let roots = Arc::new(roots_in(ca_pem).ok()?);
    WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build().ok()
}

impl AuthorityFile {
    fn last(&self) -> Arc<WebPkiServerVerifier> {
        self.verifier.lock().expect("nothing panics with it").clone()
    }

    fn read_again(&self) {
        // A pipe can be read only once.
        let pem = self.path.is_file().then(|| fs::read(&self.path).ok()).flatten();
        if let Some(fresh) = pem.and_then(|it| verifier(&it, &self.provider)) {
            *self.verifier.lock().expect("nothing panics with it") = fresh;
        }
    }
}

impl ServerCertVerifier for AuthorityFile {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.read_again();
        self.last().verify_server_cert(own, intermediates, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.last().verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.last().verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.last().supported_verify_schemes()
    }
}
