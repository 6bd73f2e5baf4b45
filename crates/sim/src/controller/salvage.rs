//! The controller's part of a salvage, once the copy has been frozen.

use baton_proto::admin::Command;
use baton_proto::{Answer, Blocks, CopyId, Grant, HostId, Op, Party, Pin, Placement, Reader};
use baton_proto::{Record, Refusal, Remnant, SnapshotId, VolumeId};
use bytes::Bytes;

use super::Controller;
use super::calls::{Call, Response};
use super::scripts::Script;
use super::snapshots::{Finding, Source, pieces, reader};
use crate::check::{Reading, Verdict, require};

impl Controller {
    /// Exports the remnant for the checks, and then pins it for a clone, which is left to be founded.
    pub fn pin_remnant(&mut self, remnant: Remnant) {
        self.desk.borrow_mut().calls.note_remnant(remnant.slot, remnant.shard);
        self.run(|script| script.pin_remnant(remnant));
    }
}

impl Script {
    async fn pin_remnant(self, remnant: Remnant) -> Verdict {
        let (CopyId { volume, shard, copy }, size_blocks) =
            (remnant.id(), remnant.state.size_blocks);
        let amend = |record| {
            self.call(Call::Tell(Party::Shard(shard), Command::Amend { volume, copy, record }))
        };
        let (snapshot, since) = (SnapshotId::head_of(copy), None);
        let new_pin = |host| {
            let generation = self.catalog().next_generation();
            Pin { generation, snapshot, since, reader: reader(generation, host) }
        };
        let host = HostId(self.0.borrow().layout.shard_pids().end as u64);
        let (export, pin) = (new_pin(Some(host)), new_pin(None));
        amend(Record::Pin(export)).await;
        let grant = Grant { generation: export.generation, host };
        let blocks = self.catalog().window.blocks(size_blocks);
        let runs = self.runs(remnant.slot, Op::Allocation { grant, blocks }).await?;
        let (mut data, mut lost) = (Vec::new(), Vec::new());
        let mut unread = Vec::from_iter(runs.into_iter().flat_map(pieces));
        while let Some(blocks @ Blocks { first, count }) = unread.pop() {
            match self.read_remnant(remnant.slot, grant, blocks).await? {
                Some(bytes) => data.push((blocks, bytes)),
                None if count == 1 => lost.push(blocks),
                None => unread.extend((0..count).map(|at| Blocks { first: first + at, count: 1 })),
            }
        }
        self.find(Finding::Frozen(Reading { snapshot, volume, size_blocks, data }, lost));
        amend(Record::Unpin(export.generation)).await;
        if let (Response::Answer(Answer::Extents(unfilled)), Reader::Clone(clone)) =
            (amend(Record::Pin(pin)).await, pin.reader)
        {
            self.catalog().snapshots.unfounded.push(Source {
                clone,
                volume,
                placement: Placement::of_remnant(shard),
                snapshot,
                index: remnant.state.applied.index,
                size_blocks,
                pin: pin.generation,
                unfilled,
                base: None,
            });
        }
        Ok(())
    }

    async fn read_remnant(
        &self,
        slot: VolumeId,
        grant: Grant,
        blocks: Blocks,
    ) -> Verdict<Option<Bytes>> {
        match self.ask(slot, Op::Read { grant, blocks }).await {
            Answer::Data(payload) => return Ok(Some(payload.data)),
            other => require!(SafeSalvage, other == Answer::Refused(Refusal::Damaged), "{other:?}"),
        }
        Ok(None)
    }
}
