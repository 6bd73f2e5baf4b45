//! Which machine has a name, in the catalog.

pub(super) mod v18;

use std::collections::BTreeSet;

use baton_proto::roster::Enrolment;
use baton_proto::{Identity, Role};
use futures_util::future::try_join_all;

use crate::catalog::rows::{Enrolled, Holding, Host, Node, RosterVersion, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;

pub const RECORDED_AT_ONCE: usize = 64;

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

pub fn store(transaction: &mut Transaction, member: &Identity, enrolment: Enrolment) {
    transaction.put(&Enrolled { member: member.clone(), enrolment });
    transaction.put(&RosterVersion(rand::random()));
}

/// Gives each member a row of the present kind.
pub async fn convert(catalog: &Catalog) -> Result<()> {
    let holders = catalog.all::<Holding>("").await?.into_iter().map(|it| it.member);
    let members = BTreeSet::from_iter(holders.chain(v18::load_all(catalog).await?.into_keys()));
    let convert = async |member: &Identity| -> Result<()> {
        let mut transaction = catalog.transaction();
        if transaction.get::<Enrolled>(&member_key(member)).await?.is_none() {
            let enrolment = v18::load(catalog, &mut transaction, member).await?;
            store(&mut transaction, member, enrolment);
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
