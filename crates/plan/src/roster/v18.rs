//! Version 18 has no roster. Each node remembers what controllers have told it of the members.

use std::collections::BTreeMap;

use baton_proto::admin::{NodeMode, Recollection};
use baton_proto::limits::REPLICAS;
use baton_proto::roster::{MemberState, Roster};
use baton_proto::{Identity, NodeId, Party, Role, ShardId};

/// For a catalog that is lost after it has been finalised, and before any node has a roster. It adds
/// to `roster`, which is what is left of the catalog. Nothing here is signed, so a node is believed
/// only if neither that nor most nodes have it as revoked.
pub fn recollect(roster: &mut Roster, said: &BTreeMap<NodeId, Recollection>) {
    // A node or two with empty disks must not pass for the whole cluster.
    if said.len() < REPLICAS && said.values().all(|it| it.mark.is_none()) {
        return;
    }
    let is_believed = |&(&node, _): &(&NodeId, _)| {
        let is_it = |member: &Identity| member.party(0) == Party::Shard(ShardId { node, index: 0 });
        let accusers = said.values().filter(|it| it.revoked.iter().any(is_it));
        2 * accusers.count() <= said.len() && !roster.revoked().any(is_it)
    };
    for (&teller, recollection) in Vec::from_iter(said.iter().filter(is_believed)) {
        let Recollection { nodes, revoked, replaced, .. } = recollection.clone();
        for listing in nodes {
            let member = Identity::new(Role::Node, &listing.node_name);
            let entry = roster.members.entry(member).or_default();
            if entry.node.is_none() || listing.node == teller {
                entry.state = entry.state.max(match listing.site.mode {
                    NodeMode::Removed => MemberState::Expelled,
                    _ => MemberState::Active,
                });
                entry.node = Some(listing.into());
            }
        }
        for member in revoked {
            roster.members.entry(member).or_default().state = MemberState::Revoked;
        }
        for (member, key) in replaced {
            let enrolment = &mut roster.members.entry(member).or_default().enrolment;
            enrolment.keys.remove(&key);
            enrolment.replaced.insert(key);
        }
    }
}
