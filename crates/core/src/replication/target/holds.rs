//! Tells the two hosts of a held migration when to ask the lead volume about it.
//!
//! These are only hints. The destination asks again and again while a write waits, and each time the
//! source is told anew. So the source needs no timer, and a lost hint costs only a little time.

use baton_proto::{Answer, Grant, HostId, Party, UNASKED};

use crate::context::{Caller, Context};
use crate::replication::group::Group;

/// A destination asks about its hold only while it has a write waiting.
pub fn tell_source(cx: &mut Context, group: &Group, asker: Grant) {
    let ownership = &group.state(cx).ownership;
    if let Some(source) = ownership.source().filter(|_| ownership.is_held(asker)) {
        let host = source.grant.host;
        tell(cx, group, host, &Answer::Awaited(asker.generation));
    }
}

/// If it may now claim, or has been made the owner.
pub fn tell_destination(cx: &mut Context, group: &Group) {
    let ownership = &group.state(cx).ownership;
    if let Some(grant) = ownership.offered.iter().chain(&ownership.owner).map(|it| it.grant).next()
    {
        tell(cx, group, grant.host, &Answer::Lifted(grant.generation));
    }
}

/// By way of every member, since the host may not reach the target.
fn tell(cx: &mut Context, group: &Group, host: HostId, news: &Answer) {
    for shard in group.shards() {
        let via = Some(shard).filter(|&shard| shard != cx.id);
        let caller = Caller { party: Party::Host(host), volume: group.volume, tag: UNASKED, via };
        group.answer(cx, caller, news.clone());
    }
}
