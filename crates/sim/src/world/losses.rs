//! The faults that destroy data, and the envelope within which the promises cover them.
//!
//! - Only one node's disk is harmed at a time. Another may be once every volume again has three
//!   whole replicas that agree on who they are, and have flushed that. A disk with flipped bits,
//!   bad sectors or garbled reads stays the harmed one until it is replaced, since the damage may
//!   lie unnoticed. Reads that only fail for a while harm nothing, and may strike any disk.
//! - An old disk must be one that others can tell is old: the catalog has a later mark, and so has
//!   one fellow of each of its replicas. Until it is found out, those fellows may be silent but
//!   don't crash, since they write their marks down only once a second.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_core::store::Store;
use baton_proto::limits::REPLICAS;
use baton_proto::peer::{Beat, Echo, PeerMessage};
use baton_proto::{DiskId, Mark, Member, MemberRole, Message, ReplicaId, VolumeId};

use super::{Fault, World, pid_of};
use crate::check::{SECTOR_BYTES, is_promise, origin};
use crate::disk::{Ailments, Image};
use crate::network::Pid;

#[derive(Default)]
pub struct Losses {
    /// The last node to be harmed.
    harmed: Option<Pid>,
    /// The identity of an old disk that has been put back.
    impostor: Option<(Pid, DiskId)>,
    /// What each node, in this run of it, has shown that it knows of other disks.
    testimony: BTreeMap<(Pid, DiskId), Mark>,
    /// Each node's disk, by its last beat.
    disks: BTreeMap<Pid, DiskId>,
    /// Every replica that has promised anything, with its node.
    replicas: BTreeSet<(Pid, VolumeId, ReplicaId)>,
}

/// A copy of a node's disk.
#[derive(Clone)]
pub struct Backup {
    pub node: Pid,
    image: Image,
    disk: DiskId,
    mark: Mark,
    /// For each of its replicas, the other voters.
    fellows: Vec<Vec<Pid>>,
    is_damaged: bool,
}

impl Losses {
    pub fn overhear(&mut self, from: Pid, message: &Message) {
        match message {
            Message::Peer(PeerMessage::Beat(Beat { disk, echo, .. })) => {
                self.disks.insert(from, *disk);
                self.impostor.take_if(|&mut (node, old)| node == from && old != *disk);
                if let Some(Echo { disk, mark: Some(mark), .. }) = echo {
                    self.testimony.insert((from, *disk), *mark);
                }
            }
            Message::Peer(PeerMessage::Replica(envelope)) if is_promise(&envelope.body) => {
                self.replicas.insert((from, envelope.volume, envelope.from));
            }
            _ => {}
        }
    }

    pub fn forget_testimony(&mut self, node: Pid) {
        self.testimony.retain(|&(witness, _), _| witness != node);
        self.disks.remove(&node);
    }
}

impl World {
    pub fn may_harm(&self, node: Pid) -> bool {
        let others_are_sound = self.nodes.iter().all(|n| !n.is_damaged || pid_of(n.id) == node);
        let are_whole = || self.volumes().into_iter().all(|volume| self.is_whole(volume));
        let is_flushed = || self.nodes.iter().all(|node| node.disk.device().is_at_rest());
        others_are_sound && (self.losses.harmed == Some(node) || are_whole() && is_flushed())
    }

    pub fn may_crash(&self, pid: Pid) -> bool {
        pid >= self.nodes.len() || self.losses.impostor.is_none_or(|(node, _)| node == pid)
    }

    pub fn may_restore(&self, backup: &Backup) -> bool {
        let is_later =
            |mark: &Mark| (mark.run, mark.position) > (backup.mark.run, backup.mark.position);
        let can_tell =
            |&node: &Pid| self.losses.testimony.get(&(node, backup.disk)).is_some_and(is_later);
        self.may_harm(backup.node)
            && self.controller.catalog().marks.get(&backup.disk).is_some_and(is_later)
            && backup.fellows.iter().all(|fellows| fellows.iter().any(can_tell))
    }

    /// Whether all the volume's members are running, agree on who they are, and lack no data.
    pub fn is_whole(&self, volume: VolumeId) -> bool {
        let Some(members) = self.state(volume).map(|state| &state.members) else { return false };
        let is_whole = |member: &Member| {
            let node = pid_of(member.shard);
            self.losses.disks.get(&node) == Some(&member.disk)
                && self.losses.impostor.is_none_or(|(impostor, _)| impostor != node)
                && self.nodes[node].store().is_some_and(|store| {
                    store.state(volume).is_some_and(|state| state.members == *members)
                        && store.vote(volume).me == member.id
                        && store.flawed_extents(volume) == 0
                })
        };
        members.len() >= REPLICAS
            && members.iter().all(|member| member.role == MemberRole::Voter && is_whole(member))
    }

    pub fn back_up(&self, node: Pid) -> Option<Backup> {
        let shard = self.shard(node)?;
        let (store, report) = (shard.store(), shard.report());
        let fellows = |volume| {
            let members = store.state(volume).into_iter().flat_map(|state| &state.members);
            members
                .filter(|m| m.is_voter())
                .map(|m| pid_of(m.shard))
                .filter(|&n| n != node)
                .collect()
        };
        Some(Backup {
            node,
            image: self.nodes[node].disk.device().image(),
            disk: report.disk,
            mark: Mark { position: store.flushed(), ..report.mark? },
            fellows: store.volumes().into_iter().map(fellows).collect(),
            is_damaged: self.nodes[node].is_damaged,
        })
    }

    /// The node returns after `span` with an old disk.
    pub fn restore(&mut self, backup: &Backup, span: Duration) {
        self.trace.note(self.now, format_args!("FAULT old disk, of {:?}", backup.mark));
        self.replace_disk(backup.node, backup.image.clone(), span);
        self.nodes[backup.node].is_damaged = backup.is_damaged;
        self.losses.impostor = Some((backup.node, backup.disk));
    }

    /// The same, outside the envelope: no witness in reach may be able to tell. The replicas may
    /// then vote again, and only an owner's word keeps their target from serving old data.
    pub fn restore_unnoticed(&mut self, backup: &Backup, span: Duration) {
        self.losses.replicas.retain(|&(node, ..)| node != backup.node);
        self.nodes.iter_mut().for_each(|node| node.may_halt = true);
        self.restore(backup, span);
    }

    /// The node returns after `span` with an empty disk.
    pub fn wipe(&mut self, node: Pid, span: Duration) {
        self.trace.note(self.now, format_args!("FAULT empty disk"));
        self.replace_disk(node, Image::default(), span);
        self.nodes[node].is_damaged = false;
    }

    pub fn flip_bits(&mut self, node: Pid, bits: u64) {
        self.trace.note(self.now, format_args!("FAULT {bits} flipped bits on {node}"));
        self.damage(node);
        (0..bits).for_each(|_| self.nodes[node].disk.device().flip_bit());
    }

    /// Spoils the block that begins at `sector` on each of the nodes. That is outside the envelope,
    /// and only if it leaves no copy may a read of it be refused.
    pub fn spoil(&mut self, nodes: &[Pid], volume: VolumeId, sector: u64) {
        let has = |page: &[u8]| origin(&page[..SECTOR_BYTES as usize], volume, sector) > Some(0);
        for &node in nodes {
            self.damage(node);
            self.nodes[node].disk.device().spoil(has);
        }
        self.logbook.data_was_lost |= self.placement(volume).iter().all(|n| nodes.contains(n));
    }

    pub fn make_unreadable(&mut self, node: Pid, pages: u64) {
        self.trace.note(self.now, format_args!("FAULT {pages} unreadable pages on {node}"));
        self.damage(node);
        (0..pages).for_each(|_| self.nodes[node].disk.device().make_a_page_unreadable());
    }

    pub fn garble_reads(&mut self, node: Pid, garbled_reads_percent: u64, span: Duration) {
        self.damage(node);
        let ailments = Ailments { garbled_reads_percent, ..Ailments::default() };
        self.inflict(Fault::Disk(node, ailments), span);
    }

    fn damage(&mut self, node: Pid) {
        self.losses.harmed = Some(node);
        (self.nodes[node].is_damaged, self.nodes[node].has_forgotten) = (true, true);
    }

    fn replace_disk(&mut self, node: Pid, image: Image, span: Duration) {
        self.inflict(Fault::PowerOff(node), span);
        self.nodes[node].disk.device().replace(image);
        self.nodes[node].has_forgotten = true;
        (self.losses.harmed, self.losses.impostor) = (Some(node), None);
        for &(_, volume, replica) in self.losses.replicas.iter().filter(|key| key.0 == node) {
            self.wiretap.note_amnesia(volume, replica);
        }
    }
}
