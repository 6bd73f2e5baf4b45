//! A controller's signature on a list of revocations, so that any node can carry it and none can forge it.

use baton_proto::Role;
use baton_proto::admin::{Revocation, SignedRevocations};
use rcgen::PublicKeyData;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};

use super::{Credentials, Trust};

impl Credentials {
    pub(crate) fn sign_revocations(&self, members: Vec<Revocation>) -> SignedRevocations {
        let (chain, signature) = self.sign(&signed_text(&members));
        SignedRevocations { members, chain, signature }
    }
}

impl Trust {
    pub(crate) fn is_from_a_controller(&self, list: &SignedRevocations) -> bool {
        self.verify(&list.chain).is_ok_and(|signer| {
            let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, signer.key.der_bytes());
            signer.identity.role == Role::Control
                && key.verify(&signed_text(&list.members), &list.signature).is_ok()
        })
    }
}

/// Nothing that the same key signs in TLS begins like this.
fn signed_text(members: &[Revocation]) -> Vec<u8> {
    postcard::to_extend(members, b"Baton revokes\0".to_vec()).expect("it is plain data")
}
