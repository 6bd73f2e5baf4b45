//! Volumes that are a copy short and will stay so, and what an operator can do about it.

use std::collections::BTreeMap;

use baton_api::{self as api, Problem, Severity};
use baton_plan::cluster::Stranded;
use baton_proto::Description;
use futures_util::future::join_all;

use super::status::{NAMED_MAX, list, or_else};
use crate::catalog::rows::Volume;
use crate::controller::Controller;

impl Controller {
    /// Why the volume can't get a third copy, and the remedy. `None` if it has one, or will.
    pub(super) fn remedy(&self, description: &Description) -> Option<String> {
        let Stranded { shard, is_full, taken_racks } =
            self.fleet.recent_cluster(self.upkeep.policy()).stranded(description)?;
        let roster = self.fleet.roster();
        let node = roster.node_name(shard);
        let (state, remedy) = match is_full {
            true => ("full", "Delete or trim volumes on it, or add"),
            false if roster.is_expelled(shard.node) => ("gone for good", "Add"),
            false => ("away", "Bring it back, or add"),
        };
        let place = match taken_racks.as_slice() {
            [] => String::new(),
            [rack] => format!(" outside rack {rack}"),
            racks => format!(" outside racks {}", racks.join(" and ")),
        };
        Some(format!(
            "{node} is {state}, and no other node can take its replica. \
             {remedy} a node or free space{place}."
        ))
    }

    /// Which of the `degraded` volumes are stranded. Only the listed ones are asked, so the count is
    /// an estimate if there are more. The others heal, and then these come to be listed.
    pub(super) async fn stranded(&self, degraded: &api::Sample) -> (api::Sample, Vec<Problem>) {
        if degraded.first.is_empty()
            || !self.fleet.recent_cluster(self.upkeep.policy()).may_strand()
        {
            return Default::default();
        }
        let ask = async |name: &String| {
            let volume = self.catalog.get::<Volume>(name).await.ok()??;
            Some((
                self.remedy(&self.targets.describe(&volume).await.ok()?.description)?,
                volume.name,
            ))
        };
        let asked: Vec<_> = degraded.first.iter().map(|name| or_else(ask(name), || None)).collect();
        let mut by_remedy = BTreeMap::<_, Vec<_>>::new();
        for (remedy, name) in join_all(asked).await.into_iter().flatten() {
            by_remedy.entry(remedy).or_default().push(name);
        }
        let count =
            |names: &[String]| degraded.count * names.len() as u64 / degraded.first.len() as u64;
        let first: Vec<_> = by_remedy.values().flatten().cloned().collect();
        let about = if degraded.count > degraded.first.len() as u64 { "about " } else { "" };
        let problems = by_remedy.into_iter().take(NAMED_MAX).map(|(advice, names)| {
            let message = format!(
                "{about}{} volumes can't get a third copy: {}",
                count(&names),
                list(&names)
            );
            Problem { severity: Severity::Warning, message, advice }
        });
        (api::Sample { count: count(&first), first }, problems.collect())
    }
}
