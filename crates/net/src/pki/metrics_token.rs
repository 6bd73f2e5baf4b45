//! The token that lets Prometheus read every member's metrics, and do nothing else.
//!
//! It is the authority's signature on a fixed text. So a member checks it with its `ca.pem` alone, and
//! it ends when that authority is retired.

use baton_daemon::ClusterVersion;
use baton_proto::Version;
use rcgen::SigningKey;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};

use super::certificate::certificates_in;
use super::{Authority, Credentials, PkiError, Trust};

/// No certificate begins like this.
const TEXT: &[u8] = b"Baton metrics\0";

impl Authority {
    pub fn metrics_token(&self) -> Result<String, PkiError> {
        Ok(hex::encode(self.key().sign(TEXT)?))
    }
}

impl Trust {
    fn has_issued_metrics_token(&self, token: &str) -> bool {
        let Ok(signature) = hex::decode(token) else { return false };
        certificates_in(self.pem()).into_iter().flatten().any(|authority| {
            x509_parser::parse_x509_certificate(&authority).is_ok_and(|(_, parsed)| {
                let key = &parsed.public_key().subject_public_key.data;
                UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, key)
                    .verify(TEXT, &signature)
                    .is_ok()
            })
        })
    }
}

impl Credentials {
    /// Whether a caller with this token may read this member's metrics. Anyone may until the upgrade
    /// that brought the token is finalised, so that scrapers can be given it with no gap.
    pub fn metrics_guard(
        &self,
        version: &ClusterVersion,
    ) -> impl Fn(&str) -> bool + Send + Sync + use<> {
        let (credentials, version) = (self.clone(), version.clone());
        move |token| {
            version.get() < Version::METRICS_TOKEN
                || credentials.trust().has_issued_metrics_token(token)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_good_while_its_authority_is_trusted() {
        let (first, foreign) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let second = first.successor().unwrap();
        let both = Trust::parse(&[second.trust().pem(), first.trust().pem()].concat()).unwrap();
        let tokens = [&first, &second, &foreign].map(|it| it.metrics_token().unwrap());
        let verdicts =
            |trust: Trust| tokens.each_ref().map(|it| trust.has_issued_metrics_token(it));
        assert_eq!(verdicts(first.trust()), [true, false, false]);
        assert_eq!(verdicts(both), [true, true, false]);
        assert_eq!(verdicts(second.trust()), [false, true, false]);
        for bad in ["", "00", "no hex", &tokens[0][2..]] {
            assert!(!first.trust().has_issued_metrics_token(bad));
        }
    }
}
