//! What members hold, across a loss of the catalog.
//!
//! The roster has each member's keys, but not its authority. So a revoked controller keeps its keys
//! there for just as long as it may have the key of an authority that is accepted.

use std::collections::BTreeSet;

use baton_net::Trust;
use baton_proto::roster::{MemberState, Roster};
use baton_proto::{Identity, Role};

use crate::catalog::Catalog;
use crate::catalog::rows::{Enrolled, Holding, member_key};
use crate::failure::Result;
use crate::members::enrolments;

/// The rows that a rebuild adds to the `old` ones. Each stands until its member connects.
pub fn presumed(roster: &Roster, old: &[Holding], trust: &Trust) -> Vec<Holding> {
    let old = BTreeSet::from_iter(old.iter().map(|it| &it.member));
    let presumed = roster.members.iter().filter_map(|(member, entry)| {
        let next = entry.enrolment.next.map(|it| it.key);
        let key = entry.enrolment.keys.first().copied().or(next)?.into();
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

/// For a revoked controller whose authority has been retired.
pub(super) async fn forget_keys(catalog: &Catalog, member: &Identity) -> Result<()> {
    let mut transaction = catalog.transaction();
    if let Some(Enrolled { mut enrolment, .. }) = transaction.get(&member_key(member)).await?
        && enrolment.has_key()
    {
        enrolment.promote();
        enrolment.replaced.append(&mut enrolment.keys);
        enrolments::store(&mut transaction, member, enrolment);
        transaction.commit().await?;
        tracing::info!(%member, "a revoked controller's authority is no longer accepted");
    }
    Ok(())
}
