//! Revocations until the cluster is finalised, and the first roster afterwards.

use std::collections::BTreeSet;

use baton_plan::roster::v18::outlasts_catalog;
use baton_proto::admin::{Command, Done};
use baton_proto::roster::{Ballot, Header};
use baton_proto::{Identity, Role};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::roster::{PAUSE, SAVING_TIME};
use super::{Links, Machine, Roster};
use crate::catalog::rows::{Node, RosterHead, RosterVersion};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{Failure, Result};

/// Waits until a revocation that has been committed would outlast the catalog.
pub async fn confirm_revocation(links: &Links, roster: &Roster, member: &Identity) -> Result<()> {
    let saves = async |node: &Node| loop {
        let (party, ask) = (Machine::Node(node.id()).party(), Command::HasRevoked(member.clone()));
        match links.command_if_alive(party, ask).await {
            Some(Ok(Done::Saved(true))) => return Some(node.id()),
            Some(Ok(_)) => sleep(PAUSE).await,
            _ => return None,
        }
    };
    // A rebuild that has missed a node's revocation believes the revoked nodes.
    let nodes =
        roster.nodes_in_use().filter(|it| member.role == Role::Node || !roster.is_revoked(it));
    let listings: Vec<_> = nodes.map(Node::listing).collect();
    let keepers = roster.nodes.values().filter(|it| it.is_staying() && !roster.is_revoked(it));
    let (mut asked, mut saved) = (FuturesUnordered::from_iter(keepers.map(saves)), BTreeSet::new());
    let enough = async {
        while !outlasts_catalog(&listings, &saved) {
            saved.extend(asked.next().await?);
        }
        Some(())
    };
    timeout(SAVING_TIME, enough).await.ok().flatten().ok_or(Failure::UnrecordedRevocation)
}

/// `transaction` has found that the roster has no head yet.
pub async fn found_roster(catalog: &Catalog, mut transaction: Transaction) -> Result<()> {
    super::enrolments::convert(catalog).await?;
    let roster = Roster::read(catalog).await?;
    let nodes = roster.nodes_in_use().filter(|it| !roster.is_revoked(it)).map(Node::id).collect();
    // An empty catalog that passes for a new one must not pass for the same incarnation.
    let incarnation = Ballot { count: 0, tag: rand::random() };
    let header = Header { incarnation, ..Header::default() };
    transaction.put(&RosterHead { header, of: None, is_confirmed: true, nodes });
    transaction.put(&RosterVersion(rand::random()));
    Ok(transaction.commit().await?)
}
