//! What a target makes sure of before it takes a request.

use baton_proto::limits::{IO_BLOCKS_MAX, RANGE_BLOCKS_MAX};
use baton_proto::{Grant, Op, Party, Record, Refusal, Request, State};

use crate::context::Context;
use crate::replication::group::Group;

/// What can be refused without a look at the volume.
pub fn check(sender: Party, op: &Op) -> Result<(), Refusal> {
    let (grant, is_well_formed) = match op {
        Op::Locate | Op::Inquire | Op::Prove(_) => return Ok(()),
        Op::Commit(
            Record::Noop
            | Record::ZeroSectors { .. }
            | Record::Members(_)
            | Record::Filled { .. }
            | Record::ForgetEpochs { .. },
        ) => {
            return Err(Refusal::Denied);
        }
        Op::Commit(record) => (record.grant(), record.is_well_formed()),
        Op::Read { grant, blocks } => {
            let fits = (1..=IO_BLOCKS_MAX).contains(&blocks.count.into());
            (Some(*grant), fits && blocks.in_one_extent())
        }
        Op::Allocation { grant, blocks } | Op::Changes { grant, blocks } => {
            (Some(*grant), (1..=RANGE_BLOCKS_MAX).contains(&blocks.count.into()))
        }
        Op::Hold(grant) => (Some(*grant), true),
        Op::Describe
        | Op::Transfer { .. }
        | Op::Extents { .. }
        | Op::HeldAlone { .. }
        | Op::GrowthByClone { .. }
        | Op::Base { .. }
        | Op::GrowthByRevert { .. } => (None, true),
    };
    match sender {
        Party::Control(_) => {}
        Party::Host(host) if grant.is_some_and(|grant| grant.host == host) => {}
        _ => return Err(Refusal::Denied),
    }
    if is_well_formed { Ok(()) } else { Err(Refusal::Invalid) }
}

/// Whether the grant is offered a VM's later disk with no lock, as in a migration that began before version 20.
/// Nothing here can show that the lead has been claimed, so only a controller, which looks there, may claim this.
pub fn awaits_controller(state: &State, grant: Grant) -> bool {
    let (ownership, label) = (&state.ownership, state.labels.grant(grant.generation));
    ownership.offered.as_ref().is_some_and(|it| it.grant == grant)
        && ownership.lock_on(grant.generation).is_none()
        && label.is_some_and(|it| it.migration.is_some() && it.position > 0)
}

/// Whether the log has the latest entry that the sender was acknowledged, as far as we can tell.
pub fn has_seen(cx: &Context, group: &Group, request: &Request) -> bool {
    let (seen, last) = (request.seen, group.log().last());
    if seen.epoch >= last.epoch || seen.index > last.index {
        return seen.epoch == last.epoch && seen.index <= last.index;
    }
    group.epoch_at(cx, seen.index).is_none_or(|epoch| epoch == seen.epoch)
}
