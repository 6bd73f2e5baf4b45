//! A controller's signature on a roster or a deposit, so that any node can carry it and none can forge it.

use baton_proto::Role;
use baton_proto::admin::{Revocation, SignedRevocations};
use baton_proto::deposit::{Deposit, SignedDeposit};
use baton_proto::roster::{Roster, SignedRoster};
use rcgen::PublicKeyData;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use serde::Serialize;

use super::{Certificate, Credentials, Trust};

/// Nothing that the same key signs in TLS begins like these.
const ROSTER: &[u8] = b"Baton roster\0";
const DEPOSIT: &[u8] = b"Baton deposit\0";
const REVOCATIONS: &[u8] = b"Baton revokes\0";

impl Credentials {
    pub fn sign_roster(&self, roster: Roster) -> SignedRoster {
        let (chain, signature) = self.sign(&signed_text(ROSTER, &roster));
        SignedRoster { roster, chain, signature }
    }

    pub fn sign_deposit(&self, deposit: Deposit) -> SignedDeposit {
        let (chain, signature) = self.sign(&signed_text(DEPOSIT, &deposit));
        SignedDeposit { deposit, chain, signature }
    }

    pub(crate) fn sign_revocations(&self, members: Vec<Revocation>) -> SignedRevocations {
        let (chain, signature) = self.sign(&signed_text(REVOCATIONS, &members));
        SignedRevocations { members, chain, signature }
    }
}

impl Trust {
    pub fn vouches_for(&self, signed: &SignedRoster) -> bool {
        self.signer_of(signed).is_some()
    }

    pub(crate) fn signer_of(&self, signed: &SignedRoster) -> Option<Certificate> {
        self.signer(&signed_text(ROSTER, &signed.roster), &signed.chain, &signed.signature)
    }

    pub fn vouches_for_deposit(&self, signed: &SignedDeposit) -> bool {
        self.is_signed(&signed_text(DEPOSIT, &signed.deposit), &signed.chain, &signed.signature)
    }

    pub(crate) fn is_from_a_controller(&self, list: &SignedRevocations) -> bool {
        self.is_signed(&signed_text(REVOCATIONS, &list.members), &list.chain, &list.signature)
    }

    fn is_signed(&self, text: &[u8], chain: &str, signature: &[u8]) -> bool {
        self.signer(text, chain, signature).is_some()
    }

    /// The controller that has signed the text, if one has.
    fn signer(&self, text: &[u8], chain: &str, signature: &[u8]) -> Option<Certificate> {
        self.verify(chain).ok().filter(|signer| {
            let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, signer.key.der_bytes());
            signer.identity.role == Role::Control && key.verify(text, signature).is_ok()
        })
    }
}

fn signed_text(kind: &[u8], what: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(what, kind.to_vec()).expect("it is plain data")
}
