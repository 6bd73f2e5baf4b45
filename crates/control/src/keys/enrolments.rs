//! Which machine has a name, in the catalog.

use baton_proto::roster::Enrolment;
use baton_proto::{Identity, Version};

use super::v18;
use crate::catalog::rows::{Enrolled, Format, RosterVersion, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;

/// The transaction then commits only if the cluster has not been finalised meanwhile.
pub async fn has_roster(transaction: &mut Transaction) -> Result<bool> {
    Ok(transaction.get::<Format>("").await?.is_some_and(|Format(at)| at >= Version::ROSTER))
}

pub async fn load(
    catalog: &Catalog,
    transaction: &mut Transaction,
    member: &Identity,
) -> Result<Enrolment> {
    match transaction.get::<Enrolled>(&member_key(member)).await? {
        Some(row) => Ok(row.enrolment),
        None => v18::load(catalog, transaction, member).await,
    }
}

pub async fn store(
    transaction: &mut Transaction,
    member: &Identity,
    enrolment: Enrolment,
) -> Result<()> {
    match has_roster(transaction).await? {
        true => transaction.put(&Enrolled { member: member.clone(), enrolment }),
        false => v18::store(transaction, member, enrolment),
    }
    transaction.put(&RosterVersion(rand::random()));
    Ok(())
}
