//! Whether each controller still has its member of the etcd that `baton init --etcd` has founded.

use baton_api::Problem;

use crate::catalog::Catalog;
use crate::problems::{list, warning};

pub async fn problem(catalog: &Catalog, mut controllers: Vec<String>) -> Option<Problem> {
    let members = catalog.members(&controllers).await;
    controllers.retain(|name| !members.iter().any(|it| it.name == *name && it.answers));
    // An etcd that has no such members is the operator's own.
    (!members.is_empty() && !controllers.is_empty()).then(|| {
        warning(
            format!(
                "no member of etcd answers for {}, so the catalog has fewer copies",
                list(&controllers)
            ),
            "Start etcd there. If it has lost its data, or etcd was founded again, run \
             `baton invite NAME --as control --again`, and `join`.",
        )
    })
}
