//! Version 18 keeps an enrolment in three tables, and has no serials.

use std::collections::BTreeMap;

use baton_proto::roster::{Certified, Enrolment};
use baton_proto::{Identity, Serial};

use crate::catalog::rows::{Holding, ReplacedKey, Succession, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;

pub async fn load(
    catalog: &Catalog,
    transaction: &mut Transaction,
    member: &Identity,
) -> Result<Enrolment> {
    let key = member_key(member);
    // First, since this row goes as its earlier keys are replaced.
    let succession = transaction.get::<Succession>(&key).await?;
    let held = transaction.get::<Holding>(&key).await?.filter(|_| succession.is_none());
    let replaced = catalog.all(&format!("{key}/")).await?;
    let mut enrolment = gather(succession, replaced).remove(member).unwrap_or_default();
    let held = held.map(|it| u128::from(it.key));
    enrolment.keys.extend(held.filter(|key| !enrolment.replaced.contains(key)));
    Ok(enrolment)
}

/// Only those that shut a key out, or are about to.
pub async fn load_all(catalog: &Catalog) -> Result<BTreeMap<Identity, Enrolment>> {
    Ok(gather(catalog.all::<Succession>("").await?, catalog.all("").await?))
}

fn gather(
    successions: impl IntoIterator<Item = Succession>,
    replaced: Vec<ReplacedKey>,
) -> BTreeMap<Identity, Enrolment> {
    let mut all = BTreeMap::<_, Enrolment>::new();
    for Succession { member, key, earlier, .. } in successions {
        let next = Some(Certified { key: key.into(), serial: Serial(0) });
        let keys = earlier.into_iter().map(u128::from).collect();
        all.insert(member, Enrolment { keys, next, ..Enrolment::default() });
    }
    for ReplacedKey { member, key } in replaced {
        let (enrolment, key) = (all.entry(member).or_default(), u128::from(key));
        // A row from a backup may name a key that has been replaced since.
        enrolment.next.take_if(|next| next.key == key);
        enrolment.keys.remove(&key);
        enrolment.replaced.insert(key);
    }
    all
}
