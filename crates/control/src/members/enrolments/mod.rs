//! Which machine has a name, in the catalog.

pub(super) mod v18;

use std::collections::BTreeSet;

use baton_proto::roster::Enrolment;
use baton_proto::{Identity, Role, Version};
use futures_util::future::try_join_all;

use crate::catalog::rows::{Enrolled, Format, Holding, Host, Node, RosterVersion, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;

pub const RECORDED_AT_ONCE: usize = 64;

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

/// Gives each member a row of the present kind, once the cluster has been finalised.
pub async fn convert(catalog: &Catalog) -> Result<()> {
    let holders = catalog.all::<Holding>("").await?.into_iter().map(|it| it.member);
    let members = BTreeSet::from_iter(holders.chain(v18::load_all(catalog).await?.into_keys()));
    let convert = async |member: &Identity| -> Result<()> {
        let mut transaction = catalog.transaction();
        if transaction.get::<Enrolled>(&member_key(member)).await?.is_none() {
            let enrolment = v18::load(catalog, &mut transaction, member).await?;
            store(&mut transaction, member, enrolment).await?;
            transaction.commit().await?;
        }
        Ok(())
    };
    for some in Vec::from_iter(members).chunks(RECORDED_AT_ONCE) {
        try_join_all(some.iter().map(convert).collect::<Vec<_>>()).await?;
    }
    Ok(())
}

/// A member is listed without its key only by a rebuild, to which others have vouched for it.
pub async fn is_listed(catalog: &Catalog, Identity { role, name }: &Identity) -> Result<bool> {
    Ok(match role {
        Role::Node => catalog.get::<Node>(name).await?.is_some(),
        Role::Host => catalog.get::<Host>(name).await?.is_some(),
        Role::Control => false,
    })
}
