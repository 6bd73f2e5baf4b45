//! A member's key. The secret half never leaves its machine.

use std::fmt;
use std::num::ParseIntError;
use std::path::Path;
use std::str::FromStr;

use rcgen::{CertificateParams, CertificateSigningRequestParams, KeyPair, PublicKeyData};
use rustls::pki_types::PrivateKeyDer;
use serde::{Deserialize, Serialize};

use super::{PkiError, read, write_secret};

const KEY_FILE: &str = "key.pem";

/// Not the library's default, P-384, which makes every handshake many times dearer.
pub(super) static ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
/// An uncompressed point on that curve.
const PUBLIC_KEY_BYTES: usize = 65;

pub struct Key(KeyPair);

impl Key {
    pub(super) fn load(folder: &Path) -> Result<Self, PkiError> {
        read(&folder.join(KEY_FILE), |pem| Ok(Self(KeyPair::from_pem(pem)?)))
    }

    /// The key in `folder`, which is made and saved if there is none.
    pub fn open(folder: &Path) -> Result<Self, PkiError> {
        if folder.join(KEY_FILE).exists() { Self::load(folder) } else { Self::replace(folder) }
    }

    /// Puts a new key in place of the one in `folder`, whose certificate is then of no use.
    pub fn replace(folder: &Path) -> Result<Self, PkiError> {
        let key = KeyPair::generate_for(ALGORITHM)?;
        write_secret(folder, KEY_FILE, &key.serialize_pem())?;
        Ok(Self(key))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.der_bytes().into())
    }

    /// A certificate signing request, in PEM. It proves possession of the key, and claims no name.
    pub fn request(&self) -> Result<String, PkiError> {
        Ok(CertificateParams::default().serialize_request(&self.0)?.pem()?)
    }

    pub(super) fn secret(&self) -> PrivateKeyDer<'static> {
        PrivateKeyDer::Pkcs8(self.0.serialize_der().into())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct PublicKey(Vec<u8>);

impl PublicKey {
    /// The key that has signed a request. Whatever else the request asks for is ignored.
    pub fn of_request(pem: &str) -> Result<Self, PkiError> {
        let request = CertificateSigningRequestParams::from_pem(pem).ok();
        request
            .and_then(|request| Self::from_bytes(request.public_key.der_bytes()))
            .ok_or(PkiError::Malformed("a certificate signing request for a P-256 key"))
    }

    pub(super) fn from_bytes(point: &[u8]) -> Option<Self> {
        (point.len() == PUBLIC_KEY_BYTES).then(|| Self(point.into()))
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.0)
    }
}

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        ALGORITHM
    }
}

/// The first 128 bits of a SHA-256 digest, spelled in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Fingerprint(u128);

impl Fingerprint {
    pub fn of(bytes: &[u8]) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, bytes);
        Self(u128::from_be_bytes(*digest.as_ref().first_chunk().expect("SHA-256 is longer")))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for Fingerprint {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u128::from_str_radix(text, 16).map(Self)
    }
}

impl From<u128> for Fingerprint {
    fn from(number: u128) -> Self {
        Self(number)
    }
}

impl From<Fingerprint> for u128 {
    fn from(fingerprint: Fingerprint) -> Self {
        fingerprint.0
    }
}

impl From<Fingerprint> for String {
    fn from(fingerprint: Fingerprint) -> Self {
        fingerprint.to_string()
    }
}

impl TryFrom<String> for Fingerprint {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        text.parse()
    }
}
