//! Whether each controller still has a sound member of the etcd that `baton init --etcd` has founded.

use baton_api::Problem;

use crate::catalog::Catalog;
use crate::problems::{list, warning};

pub async fn problems(catalog: &Catalog, mut controllers: Vec<String>) -> Vec<Problem> {
    let members = catalog.members(&controllers).await;
    controllers.retain(|name| !members.iter().any(|it| it.name == *name && it.answers));
    // An etcd that has no such members is the operator's own.
    let missing = (!members.is_empty() && !controllers.is_empty()).then(|| {
        warning(
            format!(
                "no member of etcd answers for {}, so the catalog has fewer copies",
                list(&controllers)
            ),
            "Start etcd there. If it has lost its data, or etcd was founded again, run \
             `baton invite NAME --as control --again`, and `join`.",
        )
    });
    let damaged = Vec::from_iter(members.into_iter().filter(|it| it.is_damaged).map(|it| it.name));
    let damaged = (!damaged.is_empty()).then(|| {
        warning(
            format!(
                "the member of etcd on {} is damaged, and may give old answers",
                list(&damaged)
            ),
            "Replace that member soon, as RECOVERY.md says.",
        )
    });
    missing.into_iter().chain(damaged).collect()
}
