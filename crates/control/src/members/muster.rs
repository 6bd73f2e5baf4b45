//! The roster's part in a rebuild of the catalog. `baton_plan::roster` decides.

use std::collections::{BTreeMap, BTreeSet};

use baton_plan::roster::{self as plan, Muster, Rivals};
use baton_proto::NodeId;
use baton_proto::admin::{Command, Done};
use baton_proto::roster::{MemberState, Register, Roster, RosterCommand};
use baton_proto::{Party, Role};
use futures_util::future::join_all;
use tokio::time::timeout;

use super::Links;
use super::publisher::{Edition, name};
use super::roster::SAVING_TIME;
use crate::catalog::Catalog;
use crate::catalog::rewrite::Rewrite;
use crate::catalog::rows::{Enrolled, Host, Invitation, Node, RosterHead, RosterVersion};
use crate::failure::{Failure, Result};

pub struct Mustered {
    pub muster: Muster,
    /// See [`Muster::blind_spot`].
    pub blind_spot: Option<BTreeSet<NodeId>>,
    shown: BTreeMap<NodeId, Register>,
}

/// It changes nothing.
pub async fn muster(catalog: &Catalog, links: &Links, expel: &[String]) -> Result<Mustered> {
    let reached = links.nodes();
    // This comes first, since a node becomes sure by accepting a roster.
    let is_sure = |done| (done == Done::Saved(true)).then_some(());
    let sure = ask(links, &reached, Command::Roster(RosterCommand::IsSure), is_sure).await;
    let sure = BTreeSet::from_iter(sure.into_keys());
    let shown = registers(links, &reached, RosterCommand::Show).await;
    let header = catalog.get::<RosterHead>("").await?.map(|it| it.header).unwrap_or_default();
    let mut left = Roster { header, members: super::Roster::read(catalog).await?.entries() };
    if shown.values().all(|register| register.held.is_none()) {
        let said = ask(links, &reached, Command::Recollect, |done| match done {
            Done::Recollection(recollection) => Some(recollection),
            _ => None,
        });
        plan::v18::recollect(&mut left, &said.await);
    }

    let expelled = expel.iter().map(|name| NodeId::named(name)).collect();
    let muster = Muster::new(&shown, &left, &expelled, rand::random());
    let muster = muster.map_err(|Rivals(some, others)| {
        let own_name = |node| shown[&node].held.as_ref().map(|it| name(&it.roster, node));
        let names = |nodes: BTreeSet<_>| Vec::from_iter(nodes.into_iter().filter_map(own_name));
        Failure::Rivals(names(some).join(", "), names(others).join(", "))
    })?;
    let is_known = |id| muster.roster.node(id).is_some() || shown.contains_key(&id);
    if muster.roster.nodes().is_empty() {
        return Err(Failure::NoRoster);
    } else if let Some(name) = expel.iter().find(|name| !is_known(NodeId::named(name))) {
        return Err(Failure::Unknown("node", name.clone()));
    }
    Ok(Mustered { blind_spot: muster.blind_spot(&sure), muster, shown })
}

impl Mustered {
    /// Has every node promise the roster's era. Only the rebuild that has claimed the catalog may ask:
    /// a loser's promise would make the nodes refuse the winner's rosters.
    pub async fn promise(&self, links: &Links) -> Result<()> {
        let Self { muster, shown, .. } = self;
        let (nodes, mut reached) = (muster.roster.nodes(), links.nodes());
        reached.retain(|node, _| nodes.contains(node));
        let now =
            registers(links, &reached, RosterCommand::Promise(muster.roster.header.era)).await;
        let has_promised = |node| {
            shown.get(node).zip(now.get(node)).is_some_and(|it| muster.is_promised(it.0, it.1))
        };
        if nodes.iter().all(has_promised) { Ok(()) } else { Err(Failure::Rebuilding) }
    }

    /// Has the nodes confirm the roster, and makes the catalog's members the same. `complete` adds
    /// to a node's row what only its volumes can tell.
    pub async fn write(
        &self,
        links: &Links,
        rewrite: &mut Rewrite,
        complete: impl Fn(&mut Node),
    ) -> Result<()> {
        let Muster { roster, absent, .. } = &self.muster;
        assert!(absent.is_empty(), "a rebuild needs every node");
        Edition::new(links, roster.clone()).confirm(links, true).await?;

        let old = rewrite.catalog().all::<Node>("").await?;
        let (mut nodes, mut hosts, mut enrolled) = (Vec::new(), Vec::new(), Vec::new());
        for (member, entry) in roster.members.clone() {
            if let Some(node) = &entry.node {
                nodes.push(Node::of(node, old.iter().find(|old| old.name == member.name)));
            } else if (member.role, entry.state) == (Role::Host, MemberState::Active) {
                hosts.push(Host::new(member.name.clone()));
            }
            enrolled.push(Enrolled { member, enrolment: entry.enrolment });
        }
        nodes.iter_mut().for_each(complete);
        rewrite.replace(&nodes).await?;
        rewrite.put(&hosts).await?;
        rewrite.replace(&enrolled).await?;
        rewrite.replace(&Vec::from_iter(roster.revoked().cloned())).await?;
        // One that has been used since would be good again.
        rewrite.replace::<Invitation>(&[]).await?;
        let (header, nodes) = (roster.header.clone(), roster.nodes());
        rewrite.put(&[RosterHead { header, of: None, is_confirmed: true, nodes }]).await?;
        rewrite.put(&[RosterVersion(rand::random())]).await
    }
}

/// A roster that no controller has signed counts as none.
async fn registers(
    links: &Links,
    nodes: &BTreeMap<NodeId, Party>,
    command: RosterCommand,
) -> BTreeMap<NodeId, Register> {
    let trust = links.credentials().trust();
    ask(links, nodes, Command::Roster(command), |done| {
        let Done::Register(mut register) = done else { return None };
        register.held.take_if(|signed| !trust.vouches_for(signed));
        Some(*register)
    })
    .await
}

async fn ask<T>(
    links: &Links,
    nodes: &BTreeMap<NodeId, Party>,
    command: Command,
    read: impl Fn(Done) -> Option<T>,
) -> BTreeMap<NodeId, T> {
    let ask = async |(&node, &party): (&NodeId, &Party)| {
        let done = timeout(SAVING_TIME, links.command(party, command.clone())).await;
        Some((node, read(done.ok()??.ok()?)?))
    };
    join_all(nodes.iter().map(ask).collect::<Vec<_>>()).await.into_iter().flatten().collect()
}
