//! What the attacher does next with one of Baton's attachments. It is a pure function.
//!
//! **It may connect, fence and abort. Only the source's agent lifts a hold.** The rules:
//!
//! 1. A launcher's shared disks make one attachment, named by its VM's UID. So they switch together,
//!    and a restart is never a migration.
//! 2. Any other use has an attachment of its own: a launcher's for a block device, and otherwise the
//!    node's, which its pods share. Baton then makes a second user wait. The node's ends with its
//!    VolumeAttachment, or when a launcher wants the disk and no live pod has it.
//! 3. A launcher has one connection for each disk. Once one is closed, it gets no other.
//! 4. Its connections end when it has ended, which an uncached read must confirm. One ends sooner only
//!    if the VM no longer has that disk, since a drain evicts hot-plug pods from under a running guest.
//! 5. No launcher is connected while an ended one of its VM still is. They could share a generation, whose
//!    devices keep a dead guest's writes. And a target is connected only while the disks rest where
//!    KubeVirt holds the guest to be. Otherwise that guest is stale, and must not bring its memory back to them.
//! 6. A migration is aborted when its destination has failed, or is overdue to die. A process with a
//!    held write can't die.
//! 7. A salvage gives a disk's name to a copy that may lack writes. No running guest may come to use that.
//!    So until a launcher that has had the old volume ends, nothing is connected for its VM.

use std::collections::{BTreeMap, BTreeSet};

use super::facts::{Attachment, Connection, Disk, Facts, Migration, Mode, Pod, Request, Role};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Read Kubernetes past the caches, and plan again. It comes alone.
    Confirm,
    Abort(Migration),
    Disconnect(Connection),
    /// With the UIDs of the pods that wait for it.
    Connect {
        name: String,
        volume: String,
        host: String,
        pods: Vec<String>,
    },
    /// Ask for the connection's device, and grant that to these pods in the named VolumeAttachment.
    Grant {
        request: String,
        connection: Connection,
        pods: Vec<String>,
        launcher: Option<String>,
    },
    /// Tell these pods why they get no disk.
    Explain {
        pods: Vec<String>,
        reason: &'static str,
    },
}

/// A wrong variant of a rule, which the model must catch. Only its tests can choose one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    SeparatesDisks,
    SharesAcrossNodes,
    ReplacesClosed,
    TrustsCaches,
    EndsWithRequest,
    ConnectsBesideOthers,
    TrustsAnySource,
    StopsAtRefusal,
    NeverAborts,
}

#[derive(Clone, Debug)]
pub struct Planner {
    /// Of the names of this Kubernetes cluster's attachments.
    prefix: String,
    #[cfg(test)]
    pub mistake: Option<Mistake>,
}

/// A disk that live pods want on a node, for one launcher or for none.
struct Use<'a> {
    request: &'a Request,
    disk: &'a Disk,
    /// The one whose connection it is. A file system is always the node's.
    launcher: Option<&'a Pod>,
    pods: Vec<&'a Pod>,
}

impl Planner {
    pub fn new(cluster: &str) -> Self {
        Self {
            prefix: format!("k8s.{cluster}."),
            #[cfg(test)]
            mistake: None,
        }
    }

    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// `None` for an attachment that is not this cluster's.
    pub fn namespace_of<'a>(&self, attachment: &'a str) -> Option<&'a str> {
        Some(attachment.strip_prefix(&self.prefix)?.split_once('.')?.0)
    }

    /// The attachments that pods want.
    pub fn wanted(&self, facts: &Facts) -> BTreeSet<String> {
        uses(facts).iter().map(|it| self.attachment_for(it)).collect()
    }

    /// The names of the VolumeAttachments, and the UIDs of the launchers, that want this attachment.
    pub fn users<'a>(&self, name: &str, facts: &'a Facts) -> (BTreeSet<String>, BTreeSet<&'a str>) {
        let mut ours = uses(facts);
        ours.retain(|it| self.attachment_for(it) == name);
        let launchers = ours.iter().filter_map(|it| Some(it.launcher?.uid.as_str()));
        (ours.iter().map(|it| it.request.name.clone()).collect(), launchers.collect())
    }

    /// The attachment's pods that lack a grant for some disk.
    pub fn waiting_pods(&self, name: &str, facts: &Facts) -> BTreeSet<String> {
        let ours = uses(facts).into_iter().filter(|it| self.attachment_for(it) == name);
        let waiting = ours.flat_map(|Use { pods, request, .. }| {
            pods.into_iter().filter(|pod| !request.grants.contains_key(&pod.uid))
        });
        waiting.map(|pod| pod.uid.clone()).collect()
    }

    /// `facts` must cover each node on which the attachment has a connection. The steps don't depend on
    /// each other's success.
    pub fn plan(&self, name: &str, attachment: &Attachment, facts: &Facts) -> Vec<Step> {
        let (ours, others): (Vec<_>, Vec<_>) =
            uses(facts).into_iter().partition(|it| self.attachment_for(it) == name);
        let abort = attachment.migration.iter().filter(|it| self.is_lost(it, attachment, facts));
        let mut steps = Vec::from_iter(abort.cloned().map(Step::Abort));
        let ending: Vec<_> =
            attachment.connections.iter().filter(|it| self.is_over(it, &others, facts)).collect();
        let takes = if self.errs(Mistake::StopsAtRefusal) { 1 } else { ending.len() };
        steps.extend(ending.iter().take(takes).map(|&it| Step::Disconnect(it.clone())));
        let is_changing = !steps.is_empty();
        // Rule 7 bars any launcher whose connection has gone, which would mask a wrong disconnection.
        let masked = [Mistake::ReplacesClosed, Mistake::TrustsCaches, Mistake::EndsWithRequest];
        let is_salvaged = ours.iter().any(|it| has_lost_volume(it, attachment))
            && !masked.into_iter().any(|it| self.errs(it));
        for used in &ours {
            steps.extend(match attachment.connections.iter().find(|it| self.serves(it, used)) {
                Some(connection) if ending.contains(&connection) => None,
                Some(connection) => grant(used, connection),
                None if is_changing && !self.errs(Mistake::ConnectsBesideOthers) => None,
                None if is_salvaged => {
                    Some(Step::Explain { pods: uids(&used.pods), reason: SALVAGED })
                }
                None => Some(self.connect(used, attachment, facts)),
            });
        }
        // A dead launcher's connection would abort the migration of a live one.
        let is_grave = |step: &Step| match step {
            Step::Abort(_) | Step::Disconnect(_) => true,
            Step::Connect { .. } => ours.iter().any(|it| it.launcher.is_some()),
            _ => false,
        };
        let may_act = facts.are_confirmed || self.errs(Mistake::TrustsCaches);
        if may_act || !steps.iter().any(is_grave) { steps } else { vec![Step::Confirm] }
    }

    /// Rules 1 and 2.
    fn attachment_for(&self, Use { request, disk, launcher, .. }: &Use) -> String {
        let own = |user: &str| crate::digest(&format!("{user}/{}", disk.name));
        let is_shared = disk.mode == Mode::SharedBlock && !self.errs(Mistake::SeparatesDisks);
        let user = match launcher.and_then(|it| Some((it, it.vm()?))) {
            Some((_, vm)) if is_shared => vm.to_owned(),
            Some((_, vm)) if self.errs(Mistake::SeparatesDisks) => own(vm),
            Some((launcher, _)) => own(&launcher.uid),
            None if self.errs(Mistake::SharesAcrossNodes) => own(""),
            None => own(&request.node),
        };
        format!("{}{}.{user}", self.prefix, disk.namespace)
    }

    /// Rule 3.
    fn serves(&self, connection: &Connection, used: &Use) -> bool {
        (&connection.volume, &connection.host) == (&used.disk.volume, &used.request.node)
            && connection.launcher() == used.launcher.map(|it| it.uid.as_str())
    }

    /// Rules 2 and 4. `others` are the uses that belong in other attachments.
    fn is_over(&self, connection: &Connection, others: &[Use], facts: &Facts) -> bool {
        let Connection { volume, host, .. } = connection;
        let is_here =
            |request: &Request, disk: &Disk| request.node == *host && disk.volume == *volume;
        // Kubernetes keeps a VolumeAttachment for as long as any pod on its node wants the disk.
        let has_successor = others.iter().any(|it| is_here(it.request, it.disk));
        let Some(launcher) = connection.launcher() else {
            return is_nodes_over(connection, has_successor, facts);
        };
        let Some(launcher) = facts.live_pod(launcher) else { return true };
        let is_unrequested = !facts.standing_requests().any(|it| is_here(it.0, it.1));
        if self.errs(Mistake::EndsWithRequest) && is_unrequested {
            return true;
        }
        if connection.is_closed {
            // It records that its launcher has lost the disks, and outlasts any grant.
            return self.errs(Mistake::ReplacesClosed);
        }
        let pods = || facts.live_pods().filter(|it| facts.launcher_of(it) == Some(launcher));
        let is_unplugged = |disk: &Disk| {
            facts.vm_of(launcher).is_some_and(|vm| !vm.claims.contains(&disk.claim))
                && !pods().any(|it| it.has(disk))
        };
        let is_its = |it: &&Disk| it.volume == *volume || connection.has_given_up(&it.volume);
        let mut disks = facts.disks.values().map(|it| &**it).filter(is_its).peekable();
        (is_unrequested || has_successor) && disks.peek().is_some() && disks.all(is_unplugged)
    }

    /// Rules 3 and 5.
    fn connect(&self, used: &Use, attachment: &Attachment, facts: &Facts) -> Step {
        let Use { request, disk, launcher, .. } = *used;
        let pods = uids(&used.pods);
        if let Some(launcher) = launcher {
            let (own, others): (Vec<_>, Vec<_>) =
                attachment.connections.iter().partition(|it| it.launcher() == Some(&launcher.uid));
            if own.iter().any(|it| it.is_closed) || is_given_up(launcher, facts) {
                return Step::Explain { pods, reason: LOST };
            }
            let source = facts.vm_of(launcher).and_then(|vm| vm.node.as_ref());
            let is_from_owner = (source == Some(&attachment.host)
                || self.errs(Mistake::TrustsAnySource))
                && attachment.host != launcher.node
                && attachment.migration.is_none()
                && others.iter().any(|it| it.host == attachment.host && !it.is_closed);
            let may_begin =
                others.is_empty() || is_from_owner || self.errs(Mistake::ConnectsBesideOthers);
            if own.is_empty() && !may_begin {
                return Step::Explain { pods, reason: UNSETTLED };
            }
        }
        let name = Connection::name_for(launcher, request);
        Step::Connect { name, volume: disk.volume.clone(), host: request.node.clone(), pods }
    }

    /// Rule 6.
    fn is_lost(&self, migration: &Migration, attachment: &Attachment, facts: &Facts) -> bool {
        let arrived = attachment.connections.iter();
        let arrived = arrived.filter(|it| it.host == migration.to && !it.is_closed);
        let mut launchers = arrived.filter_map(|it| facts.live_pod(it.launcher()?));
        launchers.any(|it| is_given_up(it, facts)) && !self.errs(Mistake::NeverAborts)
    }

    #[cfg(test)]
    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    #[cfg(not(test))]
    fn errs(&self, _: Mistake) -> bool {
        false
    }
}

const LOST: &str = "This launcher has lost its VM's disks, or its migration has been given up.";
const UNSETTLED: &str = "The VM's last migration has yet to end, or has left its disks on another node \
                         than its guest. If this lasts, restart the VM, which loses no acknowledged write.";
const SALVAGED: &str = "A disk of this VM has been salvaged or detached under its guest, which must not go on with \
                        other data. Restart the VM.";

/// Rule 7. A salvage renames a connection's volume, or during a migration ends the connection.
fn has_lost_volume(used: &Use, attachment: &Attachment) -> bool {
    let Some(launcher) = used.launcher else { return false };
    let own = || attachment.connections.iter().filter(|it| it.launcher() == Some(&launcher.uid));
    let is_granted = used.pods.iter().any(|it| used.request.grants.contains_key(&it.uid));
    own().any(|it| it.has_given_up(&used.disk.volume))
        || is_granted && own().all(|it| it.volume != used.disk.volume)
}

fn uses(facts: &Facts) -> Vec<Use<'_>> {
    let requests: BTreeMap<_, _> = facts
        .standing_requests()
        .map(|(request, disk)| ((&request.node, &disk.namespace, &disk.claim), (request, disk)))
        .collect();
    let mut uses = BTreeMap::new();
    for pod in facts.live_pods() {
        let launcher = facts.launcher_of(pod);
        if launcher.is_none() && pod.role != Role::Ordinary {
            continue;
        }
        let found =
            pod.claims.iter().filter_map(|it| requests.get(&(&pod.node, &pod.namespace, it)));
        for &(request, disk) in found {
            let launcher = launcher.filter(|_| disk.mode != Mode::FileSystem);
            let key = (&request.uid, launcher.map(|it| &it.uid));
            let new = || Use { request, disk, launcher, pods: Vec::new() };
            uses.entry(key).or_insert_with(new).pods.push(pod);
        }
    }
    uses.into_values().collect()
}

fn grant(used: &Use, connection: &Connection) -> Option<Step> {
    let Use { request, launcher, .. } = *used;
    let lacks =
        |pod: &&Pod| request.grants.get(&pod.uid).is_none_or(|it| it.connection != connection.id);
    let pods = uids(&Vec::from_iter(used.pods.iter().copied().filter(lacks)));
    if pods.is_empty() {
        return None;
    }
    if connection.is_closed {
        return Some(Step::Explain { pods, reason: LOST });
    }
    let (request, launcher) = (request.name.clone(), launcher.map(|it| it.uid.clone()));
    Some(Step::Grant { request, connection: connection.clone(), pods, launcher })
}

/// Rule 2, for a connection that is no launcher's. A PersistentVolume that can't be found ends nothing.
fn is_nodes_over(connection: &Connection, has_successor: bool, facts: &Facts) -> bool {
    let is_requested = facts.requests.iter().any(|it| {
        let is_granted = it.grants.values().any(|grant| grant.connection == connection.id);
        !it.is_going && (it.uid == connection.name || is_granted)
    });
    let disks = Vec::from_iter(facts.disks_of(&connection.volume));
    let pods = || facts.live_pods().filter(|it| it.node == connection.host);
    // KubeVirt keeps a hot-plugged file system mounted by itself, whatever becomes of the pod that brought it.
    let is_plugged = pods().any(|pod| {
        let claims = facts.vm_of(pod).into_iter().flat_map(|vm| &vm.claims);
        claims.filter(|it| !pod.claims.contains(it)).any(|claim| {
            let is_it = |it: &&Disk| {
                it.mode == Mode::FileSystem && (&it.namespace, &it.claim) == (&pod.namespace, claim)
            };
            disks.is_empty() || disks.iter().any(is_it)
        })
    });
    let is_used = disks.iter().any(|disk| {
        pods()
            .any(|it| it.has(disk) && (disk.mode == Mode::FileSystem || it.role == Role::Ordinary))
    });
    !is_plugged && (!is_requested || has_successor && !is_used)
}

fn is_given_up(launcher: &Pod, facts: &Facts) -> bool {
    launcher.killed_at.is_some_and(|at| at <= facts.now)
        || facts.vm_of(launcher).is_some_and(|vm| vm.failed_target.as_ref() == Some(&launcher.name))
}

fn uids(pods: &[&Pod]) -> Vec<String> {
    pods.iter().map(|it| it.uid.clone()).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::attacher::facts::Vm;
    use crate::grant::Grant;

    /// A VM with the disks `a` and `b` runs on node A, and has a target on node B.
    fn migrating() -> (Facts, Attachment) {
        let claims = ["a", "b"].map(String::from);
        let mut facts = Facts { are_confirmed: true, ..Facts::default() };
        let mut attachment = Attachment { host: "A".into(), ..Attachment::default() };
        let (uid, node) = ("vm".to_owned(), Some("A".into()));
        let vm = Vm { uid, node, claims: claims.clone().into(), failed_target: None };
        facts.vms.insert("vm".into(), Arc::new(vm));
        for node in ["A", "B"].map(String::from) {
            let pod = Pod {
                uid: node.clone(),
                namespace: "n".into(),
                name: node.clone(),
                node: node.clone(),
                role: Role::Launcher { vm: "vm".into(), vm_name: "vm".into() },
                claims: claims.to_vec(),
                has_ended: false,
                killed_at: None,
            };
            for (id, claim) in (1..).zip(&claims) {
                let [uid, name, volume, claim, disk] = [(); 5].map(|()| claim.clone());
                let (namespace, mode) = ("n".into(), Mode::SharedBlock);
                let whole = Disk { uid, name, volume, namespace, claim, mode };
                facts.disks.insert(disk.clone(), Arc::new(whole));
                let [uid, name, version] = [(); 3].map(|()| format!("{disk}{node}"));
                let (node, grants) = (node.clone(), BTreeMap::new());
                let mut request =
                    Request { uid, name, version, node, disk, is_going: false, grants };
                if pod.node == "A" {
                    let grant = Grant { device: String::new(), connection: id, launcher: None };
                    request.grants.insert(pod.uid.clone(), grant);
                    let name = Connection::name_for(Some(&pod), &request);
                    let (volume, host) = (request.disk.clone(), pod.node.clone());
                    attachment.connections.push(Connection {
                        name,
                        id,
                        volume,
                        host,
                        is_closed: false,
                    });
                }
                facts.requests.push(Arc::new(request));
            }
            facts.pods.push(Arc::new(pod));
        }
        (facts, attachment)
    }

    /// W931.
    #[test]
    fn a_vm_whose_disk_was_salvaged_is_connected_nowhere_until_it_restarts() {
        let (mut facts, whole) = migrating();
        let connects = |attachment: &Attachment, facts: &Facts| {
            let steps = Planner::new("c").plan("k8s.c.n.vm", attachment, facts);
            steps.iter().filter(|it| matches!(it, Step::Connect { .. })).count()
        };
        assert_eq!(connects(&whole, &facts), 2);
        let (mut renamed, mut dropped, mut both) = (whole.clone(), whole.clone(), whole);
        renamed.connections[0].volume = "a.v7".into();
        dropped.connections.remove(0);
        both.connections.push(renamed.connections[0].clone());
        for salvaged in [renamed, dropped, both] {
            assert_eq!(connects(&salvaged, &facts), 0, "{salvaged:?}");
        }
        facts.pods.remove(0);
        assert_eq!(connects(&Attachment::default(), &facts), 2);
    }
}
