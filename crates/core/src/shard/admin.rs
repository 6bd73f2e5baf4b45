//! The shard's side of the control plane: the commands that it takes.

use baton_proto::admin::{AdminMessage, Command, CommandError, Done};
use baton_proto::limits::REPLICAS;
use baton_proto::{ControlId, ReplicaId, Salvage, State, VolumeId};
use roaring::RoaringBitmap;

use super::Shard;
use super::context::Held;
use super::identity::Witness;
use super::tuning::SALVAGE_WITHIN;
use crate::store::{Store, Vote};

const LIST_PAGE: usize = 4096;

impl<S: Store + 'static> Shard<S> {
    pub(super) fn handle_admin(&mut self, control: ControlId, message: AdminMessage) {
        match message {
            AdminMessage::Witness { boot, disk, mark }
                if (boot, disk) == (self.cx.identity.boot, self.cx.identity.disk()) =>
            {
                self.hear_witness(Witness::Catalog, mark);
            }
            AdminMessage::Command { tag, command } => {
                let done = AdminMessage::Done { tag, result: self.obey(command) };
                let position = self.cx.store.sync();
                self.cx().hold(position, Held::Done(control, done));
            }
            _ => {}
        }
    }

    fn obey(&mut self, command: Command) -> Result<Done, CommandError> {
        match command {
            Command::Create { volume, state } => self.create(volume, *state)?,
            Command::Remove { volume, as_of } => {
                if self.cx.store.state(volume).is_none_or(|it| it.placement.version <= as_of) {
                    self.erase(volume);
                }
            }
            Command::Salvage { report_sent, .. } if self.cx.now - report_sent > SALVAGE_WITHIN => {
                return Err(CommandError::Late);
            }
            Command::Salvage { volume, salvage, .. } => self.salvage(volume, salvage)?,
            Command::List { after } => {
                let volumes = self.cx.store.volumes().into_iter().filter(|&volume| volume > after);
                return Ok(Done::Volumes(volumes.take(LIST_PAGE).collect()));
            }
            _ => return Err(CommandError::Unsupported),
        }
        Ok(Done::Ok)
    }

    fn create(&mut self, volume: VolumeId, state: State) -> Result<(), CommandError> {
        let cx = self.cx();
        let me = state.members.iter().find(|member| cx.is_home_of(member));
        let me = me.ok_or(CommandError::WrongDisk)?.id;
        if me <= cx.store.tombstone(volume) {
            return Err(CommandError::NoReplica);
        }
        if cx.store.state(volume).is_none() {
            cx.store.install(volume, Vote { me, ..Vote::default() }, state, &RoaringBitmap::new());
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
    }

    fn salvage(&mut self, volume: VolumeId, salvage: Salvage) -> Result<(), CommandError> {
        let (shard, disk) = (self.cx.id, self.cx.identity.disk());
        self.cx.store.state(volume).ok_or(CommandError::NoReplica)?;
        self.unload(volume);
        let store = &mut self.cx.store;
        // Any of these may have been acknowledged, with its other copy on a lost replica.
        for _ in store.unapplied(volume) {
            store.apply(volume);
        }
        let old = store.state(volume).expect("checked above");
        let state = old.salvaged(salvage, store.vote(volume).epoch, shard, disk);
        tracing::warn!(%volume, from = old.applied.index, "going on from this replica alone");
        let vote = Vote { me: state.last_member, epoch: state.applied.epoch, voted_for: None };
        store.install(volume, vote, state, &RoaringBitmap::new());
        self.load(volume);
        Ok(())
    }
}
