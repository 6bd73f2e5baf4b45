//! What an operator does with a node's drives, and what the stores have done on them.

use baton_store::DriveState;

use super::World;
use crate::network::Pid;
use crate::node::{Bay, Node};
use crate::work::Work;

impl World {
    /// `None` while the node is stopped.
    pub fn drive_state(&self, node: Pid, bay: Bay) -> Option<DriveState> {
        self.node(node).drive_state(bay)
    }

    pub fn drive_used_bytes(&self, node: Pid, bay: Bay) -> Option<u64> {
        self.node(node).drive_status(bay).map(|drive| drive.used_bytes)
    }

    pub fn is_drained(&self, node: Pid, bay: Bay) -> bool {
        self.drive_state(node, bay) == Some(DriveState::Drained)
    }

    /// The drives that work, and are not being drained.
    pub fn active_bays(&self, node: Pid) -> Vec<Bay> {
        let is_active = |&bay: &Bay| {
            self.node(node).drive(bay).is_some_and(|drive| !drive.is_dead())
                && self.drive_state(node, bay) == Some(DriveState::Active)
        };
        self.bays(node).into_iter().filter(is_active).collect()
    }

    pub fn add_drive(&mut self, node: Pid) -> Option<Bay> {
        self.tend(node, "add a drive", Node::add_drive)
    }

    /// These two return whether the node has agreed.
    pub fn set_draining(&mut self, node: Pid, bay: Bay, is_draining: bool) -> bool {
        let what = format!("drain drive {bay}: {is_draining}");
        self.tend(node, &what, |it| it.set_draining(bay, is_draining))
    }

    pub fn remove_drive(&mut self, node: Pid, bay: Bay) -> bool {
        self.tend(node, &format!("remove drive {bay}"), |it| it.remove_drive(bay))
    }

    /// Whether a home or a page is on its way to one of the node's drives.
    pub fn is_writing_back(&self, node: Pid) -> bool {
        self.node(node).is_writing_back()
    }

    pub fn work(&self) -> Work {
        self.nodes.iter().fold(self.own_work, |sum, node| sum + node.work())
    }

    pub(super) fn are_drains_over(&self) -> bool {
        let is_draining = |node: &Node, bay| node.drive_state(bay) == Some(DriveState::Draining);
        self.nodes.iter().all(|node| !node.bays().into_iter().any(|bay| is_draining(node, bay)))
    }

    fn tend<T: std::fmt::Debug>(
        &mut self,
        node: Pid,
        what: &str,
        act: impl FnOnce(&mut Node) -> T,
    ) -> T {
        let result = act(self.node_mut(node).0);
        self.trace.note(self.now, format_args!("ACT on {node}, {what}, which gives {result:?}"));
        self.wake_all();
        result
    }
}
