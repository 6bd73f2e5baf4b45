//! The shard's side of the control plane: the commands that it takes.

use std::collections::BTreeSet;

use baton_proto::admin::{AdminMessage, Command, CommandError, DELETED, Done, Progress};
use baton_proto::limits::REPLICAS;
use baton_proto::{ControlId, Message, Party, ReplicaId, Salvaged, State, VolumeId};
use roaring::RoaringBitmap;

use super::Shard;
use crate::context::AfterFlush;
use crate::identity::Witness;
use crate::replication::Replica;
use crate::store::prelude::*;
use crate::store::{Store, Vote};
use crate::tuning::{AWAY_FOR_GOOD, LIST_MAX};

impl<S: Store + 'static> Shard<S> {
    pub(super) fn handle_admin(&mut self, control: ControlId, message: AdminMessage) {
        match message {
            AdminMessage::Witness { boot, disk, mark, progress, partial }
                if (boot, disk) == (self.cx.identity.boot, self.cx.identity.disk()) =>
            {
                self.hear_witness(Witness::Catalog, mark);
                let complete =
                    |(volume, applied)| (volume, Progress { applied, unheard: Vec::new() });
                for (volume, found) in progress.into_iter().map(complete).chain(partial.0) {
                    self.with(volume, |replica, cx| replica.handle_progress(cx, found));
                }
            }
            AdminMessage::Salvaged(news) => {
                news.into_iter().for_each(|it| self.hear_of_salvage(it))
            }
            // It waits for no flush, or a slow drive would pass for a broken link.
            AdminMessage::Command { tag, command: Command::Probe { shard, within_us } } => {
                let probe = self.probes.due(self.cx.now, shard, within_us);
                let done = AdminMessage::Done { tag, result: Ok(Done::Reaches(probe.is_none())) };
                probe.into_iter().for_each(|it| self.cx().send(Party::Shard(shard), it));
                self.cx().send(Party::Control(control), Message::Admin(done));
            }
            AdminMessage::Command { tag, command } => {
                let done = AdminMessage::Done { tag, result: self.obey(command) };
                let position = self.cx.store.sync();
                self.cx().hold(position, AfterFlush::Done(control, done));
            }
            _ => {}
        }
    }

    fn obey(&mut self, command: Command) -> Result<Done, CommandError> {
        match command {
            Command::Create { volume, .. }
            | Command::Remove { volume, .. }
            | Command::Freeze { volume, .. }
            | Command::Discard { volume, .. }
                if volume.is_remnant() =>
            {
                return Err(CommandError::NoReplica);
            }
            Command::Create { volume, state, unfilled, footprint_bytes } => {
                self.create(volume, *state, &unfilled.0, footprint_bytes.0)?
            }
            Command::TrustDisk { boot } if boot != self.cx.identity.boot => {
                return Err(CommandError::Late);
            }
            Command::TrustDisk { .. } => return Ok(Done::Volumes(self.trust_disk())),
            Command::Remove { volume, as_of: as_of @ DELETED.., .. } => {
                let members = self.cx.store.state(volume).into_iter().flat_map(|it| &it.members);
                let shards = members.map(|member| member.shard).collect();
                self.unload(volume);
                self.cx.store.remove(volume, ReplicaId(as_of));
                self.cx.identity.end_doubt(volume);
                self.discard_all(volume);
                return Ok(Done::Deleted(shards));
            }
            Command::Remove { volume, salvages, as_of } => {
                self.hear_of_salvage(Salvaged { volume, count: salvages });
                let is_stale =
                    |it: &State| it.salvages() != salvages || it.placement.version > as_of;
                if !self.cx.store.state(volume).is_some_and(is_stale) {
                    self.erase(volume);
                }
            }
            Command::Copies { volume } => return Ok(Done::Copies(self.copies(volume))),
            Command::Reread { volume, cause } => {
                let mut copies = self.copies(volume);
                let cx = self.cx();
                for copy in copies.iter_mut().filter(|it| !it.is_remnant) {
                    copy.is_verifying |= !cx.rereads.is_done(cx.now, &mut cx.store, volume, cause);
                }
                return Ok(Done::Copies(copies));
            }
            Command::Discard { volume, copy } => self.discard(volume, copy),
            Command::Freeze { volume, copy, report } => {
                self.freeze_on_command(volume, copy, report)?
            }
            Command::Remnants { volume } => return Ok(Done::Remnants(self.remnants(volume))),
            Command::Amend { volume, copy, record } => return self.amend(volume, copy, &record),
            Command::GrowthByClone { volume, copy, snapshot } => {
                let bytes = self.growth_by_clone_of_remnant(volume, copy, snapshot);
                return bytes.map(Done::Growth).ok_or(CommandError::NoReplica);
            }
            Command::Salvage { .. } => {
                let why = "it has been upgraded: upgrade the rest, finalise, and then salvage";
                return Err(CommandError::Refused(why.into()));
            }
            Command::List { after } => {
                let ids = self.ids_after(after, LIST_MAX).into_iter();
                let volumes = BTreeSet::from_iter(ids.map(VolumeId::volume)).into_iter();
                return Ok(Done::Volumes(volumes.take(LIST_MAX).collect()));
            }
            Command::NoteDeletion { deletion, .. } if !deletion.tombstone().is_remnant() => {
                return Err(CommandError::Unsupported);
            }
            Command::NoteDeletion { deletion, era } => {
                self.cx.store.remove(deletion.tombstone(), ReplicaId(DELETED | era));
            }
            Command::ForgetDeletion { deletion, up_to } => {
                self.cx.store.undelete(deletion.tombstone(), up_to);
            }
            Command::Reserve { volume, bytes, base } => {
                // Long enough for another controller to finish the call, should this one die.
                let until = self.cx.now + AWAY_FOR_GOOD;
                return Ok(Done::Lacks(self.cx.store.reserve(volume, bytes, base, until)));
            }
            Command::OpenQuestions { to, after } => {
                return Ok(Done::Questions(self.open_questions(to, after)));
            }
            Command::TakeAnswers(answers) => {
                answers.into_iter().for_each(|it| self.take_answer(it))
            }
            Command::Expelled(members) => self.cx.absences.note_expelled(members),
            question => return self.inventory(&question).ok_or(CommandError::Unsupported),
        }
        Ok(Done::Ok)
    }

    pub(super) fn trust_disk(&mut self) -> Vec<VolumeId> {
        let waiting = self.replicas.iter().filter(|(_, replica)| replica.waits_in_doubt(&self.cx));
        let volumes = BTreeSet::from_iter(waiting.map(|(&volume, _)| volume));
        for &volume in &volumes {
            self.cx.identity.set_trusted(true);
            self.with(volume, Replica::waive_doubt);
        }
        volumes.into_iter().take(LIST_MAX).collect()
    }

    fn create(
        &mut self,
        volume: VolumeId,
        state: State,
        unfilled: &RoaringBitmap,
        footprint_bytes: Option<u64>,
    ) -> Result<(), CommandError> {
        let cx = self.cx();
        let me = state.members.iter().find(|member| cx.is_home_of(member));
        let me = me.ok_or(CommandError::WrongDisk)?.id;
        if me <= cx.store.tombstone(volume) {
            return Err(CommandError::NoReplica);
        }
        if cx.store.state(volume).is_none() {
            cx.identity.doubt_newcomer(&mut cx.store, volume, state.founding_run(me));
            cx.store.install(volume, Vote { me, ..Vote::default() }, state, unfilled);
            footprint_bytes.inspect(|&bytes| cx.store.expect_size(volume, bytes));
            self.load(volume);
        }
        Ok(())
    }

    pub(super) fn erase(&mut self, volume: VolumeId) {
        self.unload(volume);
        let store = &mut self.cx.store;
        let up_to = match store.state(volume) {
            Some(_) => store.vote(volume).me,
            // A `Create` may still be on its way.
            None => ReplicaId(REPLICAS as u64),
        };
        store.remove(volume, up_to);
        self.cx.identity.forget_final_answer(volume);
        self.cx.identity.end_doubt(volume);
    }
}
