//! Which volumes changed target, from which node, and why.

use std::time::Duration;

use baton_api::Change;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use super::Run;
use super::fleet::Volume;
use crate::check::epochs;
use crate::report::Findings;

const HISTORIES_AT_ONCE: usize = 64;
/// Reasons are a help to the reader, and no run waits long for them.
const HISTORIES_TIME: Duration = Duration::from_secs(20);

pub struct Target {
    epoch: u64,
    node: String,
}

impl Run {
    /// Each volume's target, as its replicas last told it.
    pub fn targets(&self) -> Vec<Target> {
        let of = |it: &Volume| Target { epoch: it.epoch.get(), node: it.target.borrow().clone() };
        self.fleet.volumes().map(of).collect()
    }

    pub async fn judge_targets(&self, before: &[Target]) {
        let mut changed = Vec::new();
        for (volume, before) in self.fleet.volumes().zip(before) {
            if self.judge_target(volume, before) {
                changed.push((volume, before));
            }
        }
        let reasons = stream::iter(changed)
            .for_each_concurrent(HISTORIES_AT_ONCE, |(it, before)| self.note_reasons(it, before));
        _ = timeout(HISTORIES_TIME, reasons).await;
    }

    /// Returns whether it has changed.
    fn judge_target(&self, volume: &Volume, before: &Target) -> bool {
        let (services, mut findings) = (self.services.borrow(), self.findings.borrow_mut());
        let services = services.get(&volume.name).map_or(&[][..], Vec::as_slice);
        findings.violations.extend(epochs::check(services));
        let epoch = volume.epoch.get();
        let changes = epochs::changes(before.epoch, epoch, services, findings.timed.start);
        let count = changes.len();
        let with_node = |time| {
            Some((time, services.iter().find(|it| it.first_answered_us == time)?.target.clone()))
        };
        findings.target_changes.push(changes.into_iter().map(|it| with_node(it?)).collect());
        let went_back = epochs::went_back(
            (before.epoch, &before.node),
            (epoch, &volume.target.borrow()),
            services,
        );
        if went_back {
            findings.ways_back.insert(volume.name.clone(), vec![format!("on {}", before.node)]);
        }
        findings.epoch_rises += epoch.saturating_sub(before.epoch);
        let of_node = findings.targets.entry(before.node.clone()).or_default();
        of_node.held += 1;
        of_node.changed += usize::from(count > 0);
        count > 0
    }

    async fn note_reasons(&self, volume: &Volume, before: &Target) {
        let Ok(history) = self.stage.api.history(&volume.name).await else { return };
        let Findings { targets, ways_back, .. } = &mut *self.findings.borrow_mut();
        let reasons = &mut targets.get_mut(&before.node).expect("it has been judged").reasons;
        for event in history.events {
            if event.change == Change::Target && event.number > before.epoch {
                if let (Some(way), Some(to)) = (ways_back.get_mut(&volume.name), &event.to) {
                    way.push(format!("to {to}: {}", event.reason));
                }
                *reasons.entry(event.reason).or_default() += 1;
            }
        }
    }
}
