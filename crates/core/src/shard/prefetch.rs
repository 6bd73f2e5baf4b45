//! [Prefetches](baton_proto::prefetch) what a message will need of its volume.

use baton_proto::peer::{Body, PeerMessage};
use baton_proto::{Blocks, Message, Op, Record, VolumeId};

use super::Shard;
use crate::store::Store;
use crate::store::prelude::*;

impl<S: Store + 'static> Shard<S> {
    /// Each step follows the pointers that the one before has fetched.
    pub(super) fn prefetch(&mut self, message: &Message) {
        let Some((volume, blocks)) = subject(message) else { return };
        if self.prefetched.replace(volume) != Some(volume)
            && let Some(replica) = self.replicas.get(&volume)
        {
            baton_proto::prefetch(&**replica);
            blocks.inspect(|_| self.cx.store.prefetch(volume));
            replica.prefetch();
        }
        blocks.inspect(|&blocks| self.cx.store.prefetch_map(volume, blocks));
    }
}

/// Its volume, and the first blocks that it reads or writes. Neither has been checked.
fn subject(message: &Message) -> Option<(VolumeId, Option<Blocks>)> {
    let written = |record: &Record| match *record {
        Record::Write { blocks, .. } => Some(blocks),
        _ => None,
    };
    Some(match message {
        Message::Request(request) => match &request.op {
            Op::Commit(record) => (request.volume, written(record)),
            &Op::Read { blocks, .. } => (request.volume, Some(blocks)),
            _ => return None,
        },
        Message::Peer(PeerMessage::Replica(envelope)) => match &envelope.body {
            Body::Append { entries, .. } => {
                (envelope.volume, entries.first().and_then(|entry| written(&entry.record)))
            }
            _ => (envelope.volume, None),
        },
        _ => return None,
    })
}
