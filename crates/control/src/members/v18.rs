//! The first roster of a cluster, which version 18 had none of.

use baton_proto::roster::{Ballot, Header};

use super::Roster;
use crate::catalog::rows::{Node, RosterHead, RosterVersion};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;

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
