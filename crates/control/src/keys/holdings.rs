//! What members hold, across a loss of the catalog.
//!
//! The roster has each member's keys, but not its authority. So a revoked controller keeps its keys
//! there for just as long as it may have the key of an authority that is accepted.

use std::collections::BTreeSet;

use baton_net::Trust;
use baton_proto::roster::{MemberState, Roster};
use baton_proto::{Identity, Role};

use crate::catalog::rows::{Holding, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;
use crate::members::enrolments;

/// Stands for the key of a controller that was revoked before it had ever run.
const UNKNOWN_KEY: u128 = 0;

/// The rows that a rebuild adds to the `old` ones. Each stands until its member connects.
pub fn presumed(roster: &Roster, old: &[Holding], trust: &Trust) -> Vec<Holding> {
    let old = BTreeSet::from_iter(old.iter().map(|it| &it.member));
    let key_holders = BTreeSet::from_iter(roster.key_holders());
    let presumed = roster.members.iter().filter_map(|(member, entry)| {
        let next = entry.enrolment.next.map(|it| it.key);
        let unknown = key_holders.contains(member).then_some(UNKNOWN_KEY);
        let key = entry.enrolment.keys.first().copied().or(next).or(unknown)?.into();
        let authority = match (member.role, entry.state) {
            (Role::Control, MemberState::Revoked) => trust.newest(),
            _ if entry.is_in() && !old.contains(member) => trust.oldest(),
            _ => return None,
        };
        let (member, trust, trust_version) = (member.clone(), trust.fingerprint(), trust.version());
        Some(Holding { member, key, authority, trust, trust_version, expires_s: 0 })
    });
    presumed.collect()
}

/// A revoked controller may have the newest authority's key, whatever it has last said of itself.
pub async fn note_key_holder(
    catalog: &Catalog,
    transaction: &mut Transaction,
    member: &Identity,
    trust: &Trust,
) -> Result<()> {
    if enrolments::load(catalog, transaction, member).await?.may_hold_authority() {
        let known = transaction.get::<Holding>(&member_key(member)).await?;
        transaction.put(&Holding {
            member: member.clone(),
            key: known.as_ref().map_or(UNKNOWN_KEY.into(), |it| it.key),
            authority: trust.newest(),
            trust: trust.fingerprint(),
            trust_version: trust.version(),
            expires_s: known.map_or(0, |it| it.expires_s),
        });
    }
    Ok(())
}

/// For a revoked controller whose authority has been retired.
pub(super) async fn forget_keys(catalog: &Catalog, member: &Identity) -> Result<()> {
    let mut transaction = catalog.transaction();
    let mut enrolment = enrolments::load(catalog, &mut transaction, member).await?;
    if enrolment.may_hold_authority() {
        enrolment.promote();
        enrolment.replaced.append(&mut enrolment.keys);
        enrolment.replaced.insert(UNKNOWN_KEY);
        enrolments::store(&mut transaction, member, enrolment);
        transaction.commit().await?;
        tracing::info!(%member, "a revoked controller's authority is no longer accepted");
    }
    Ok(())
}
