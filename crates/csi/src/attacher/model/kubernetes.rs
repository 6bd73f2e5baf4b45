//! The objects of a small Kubernetes, and how a cache or a fresh read shows them.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::attacher::facts::{Disk, Facts, Mode, Pod, Request, Role, Vm};
use crate::grant::Grants;

pub const VOLUMES: [&str; 2] = ["a", "b"];
const HOT_PLUG_PODS_MAX: u8 = 2;

/// The pods that may come, in order, and their disks.
#[derive(Clone, Copy, Debug)]
pub struct Story {
    pub pods: &'static [(Kind, &'static str)],
    pub mode: Mode,
    pub disks: usize,
    /// The first pod gets its last disk from a hot-plug pod.
    pub has_hot_plug: bool,
    /// How many plans may be carried out at any later time, as by a former leader or a call that has timed out.
    pub late_plans: u8,
    /// For far fewer states: the first pod never ends, none is overdue, and no VolumeAttachment goes.
    pub is_abridged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Ordinary,
    /// The first launcher of a new VM.
    Boot,
    /// The target of a migration of the first pod's VM.
    Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    Unborn,
    Live,
    Overdue,
    /// It may have been deleted by force, so its guest may run on.
    Ended,
}

/// What a cache has yet to hear of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lag {
    Pod(usize, Stage),
    Requests,
    /// It has no PersistentVolumes, and those are not read anew.
    Disks,
    /// It shows the VM with none of its disks.
    Vm,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Kubernetes {
    pub stages: Vec<Stage>,
    /// By node and disk, with the number in its UID.
    pub requests: BTreeMap<(&'static str, usize), (u8, Grants)>,
    requests_made: BTreeMap<(&'static str, usize), u8>,
    /// The number in its UID.
    pub hot_plug_pod: Option<u8>,
    hot_plug_pods_made: u8,
    pub is_plugged: bool,
    /// The launcher in which KubeVirt holds the first VM to run.
    pub current: usize,
    pub failed_target: Option<usize>,
}

impl Kubernetes {
    pub fn new(story: &Story) -> Self {
        Self {
            stages: vec![Stage::Unborn; story.pods.len()],
            requests: BTreeMap::new(),
            requests_made: BTreeMap::new(),
            hot_plug_pod: story.has_hot_plug.then_some(0),
            hot_plug_pods_made: 1,
            is_plugged: story.has_hot_plug,
            current: 0,
            failed_target: None,
        }
    }

    pub fn may_run(&self, pod: usize) -> bool {
        matches!(self.stages[pod], Stage::Live | Stage::Overdue)
    }

    pub fn is_wanted(&self, story: &Story, node: &str, disk: usize) -> bool {
        (0..story.pods.len()).any(|pod| {
            let has_it = !story.is_hot_plugged(pod, disk) || self.hot_plug_pod.is_some();
            self.may_run(pod) && story.pods[pod].1 == node && has_it
        })
    }

    /// A VolumeAttachment that is still there serves the next pod too.
    pub fn make_requests(&mut self, story: &Story) {
        for key in story.pods.iter().flat_map(|pod| (0..story.disks).map(|disk| (pod.1, disk))) {
            if self.is_wanted(story, key.0, key.1) && !self.requests.contains_key(&key) {
                let made = self.requests_made.entry(key).or_default();
                *made += 1;
                self.requests.insert(key, (*made, Grants::new()));
            }
        }
    }

    pub fn replug(&mut self) {
        if self.hot_plug_pod.is_none() && self.hot_plug_pods_made < HOT_PLUG_PODS_MAX {
            (self.hot_plug_pod, self.is_plugged) = (Some(self.hot_plug_pods_made), true);
            self.hot_plug_pods_made += 1;
        }
    }

    /// The generation of the device that kubelet would give this pod's guest.
    pub fn device(&self, story: &Story, pod: usize, disk: usize) -> Option<u64> {
        let uid = match story.is_hot_plugged(pod, disk) {
            true => format!("hp{}", self.hot_plug_pod?),
            false => uid(pod),
        };
        self.requests.get(&(story.pods[pod].1, disk))?.1.get(&uid)?.device.parse().ok()
    }

    pub fn facts(&self, story: &Story, lag: Option<Lag>) -> Facts {
        let mut facts = Facts {
            now: 1,
            are_confirmed: lag.is_none_or(|it| it == Lag::Disks),
            ..Facts::default()
        };
        let claims = |is_had: &dyn Fn(usize) -> bool| {
            Vec::from_iter(
                (0..story.disks).filter(|it| is_had(*it)).map(|it| VOLUMES[it].to_owned()),
            )
        };
        for (index, &(kind, node)) in story.pods.iter().enumerate() {
            let stage = match lag {
                Some(Lag::Pod(late, stage)) if late == index => stage,
                _ => self.stages[index],
            };
            let vm = format!("vm{}", if kind == Kind::Target { 0 } else { index });
            let pod = Pod {
                uid: uid(index),
                namespace: "n".into(),
                name: uid(index),
                node: node.into(),
                role: match kind {
                    Kind::Ordinary => Role::Ordinary,
                    _ => Role::Launcher { vm: vm.clone(), vm_name: String::new() },
                },
                claims: claims(&|disk| !story.is_hot_plugged(index, disk)),
                has_ended: stage == Stage::Ended,
                killed_at: (stage == Stage::Overdue).then_some(0),
            };
            if let Some(number) = self.hot_plug_pod.filter(|_| index == 0 && self.may_run(0)) {
                let (uid, role) = (format!("hp{number}"), Role::HotPlug { launcher: uid(0) });
                let claims = claims(&|disk| story.is_hot_plugged(0, disk));
                facts.pods.push(Arc::new(Pod { uid, role, claims, ..pod.clone() }));
            }
            facts.pods.extend((stage != Stage::Unborn).then(|| Arc::new(pod)));
            if kind == Kind::Boot {
                let is_listed = |disk| self.is_plugged || !story.is_hot_plugged(index, disk);
                let claims = claims(&|disk| lag != Some(Lag::Vm) && is_listed(disk));
                let failed_target = self.failed_target.map(uid);
                let node = Some(story.pods[if index == 0 { self.current } else { index }].1.into());
                facts.vms.insert(
                    vm.clone(),
                    Arc::new(Vm {
                        uid: vm,
                        node,
                        claims: claims.into_iter().collect(),
                        failed_target,
                    }),
                );
            }
        }
        for name in claims(&|_| lag != Some(Lag::Disks)) {
            let (volume, claim, mode) = (name.clone(), name.clone(), story.mode);
            let disk = Disk {
                uid: name.clone(),
                name: name.clone(),
                volume,
                namespace: "n".into(),
                claim,
                mode,
            };
            facts.disks.insert(name, Arc::new(disk));
        }
        for (&(node, disk), (number, grants)) in &self.requests {
            facts.requests.push(Arc::new(Request {
                uid: format!("{node}{disk}-{number}"),
                name: format!("{node}{disk}"),
                version: String::new(),
                node: node.into(),
                disk: VOLUMES[disk].into(),
                is_going: lag == Some(Lag::Requests),
                grants: grants.clone(),
            }));
        }
        facts
    }
}

impl Story {
    pub fn is_hot_plugged(&self, pod: usize, disk: usize) -> bool {
        self.has_hot_plug && pod == 0 && disk + 1 == self.disks
    }
}

pub fn uid(pod: usize) -> String {
    format!("p{pod}")
}
