//! Turns the catalog's rows of members into signed rosters, and has the nodes confirm each.
//!
//! Calls change only the rows. Any controller then numbers a roster of them, in the [`RosterHead`].
//! So the changes that come while one is under way make one roster together.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use baton_plan::roster as plan;
use baton_proto::admin::{AdminMessage, Command, Done};
use baton_proto::roster::{Header, Roster, RosterCommand, SignedRoster};
use baton_proto::{NodeId, Since};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::roster::SAVING_TIME;
use super::{Links, Machine, v18};
use crate::catalog::Catalog;
use crate::catalog::rows::{RosterHead, RosterVersion};
use crate::failure::{CONTENDED, Failure, Result};

pub struct Publisher {
    catalog: Catalog,
    links: Arc<Links>,
    /// What this controller's machines have been told.
    told: Mutex<Option<Arc<Edition>>>,
    /// The latest roster that was found under way, and until when it is left to its proposer.
    under_way: Mutex<Option<(Header, Instant)>>,
    /// See [`Self::prove`]. It changes only while `told` is locked.
    is_proven: AtomicBool,
}

/// A roster as it is sent.
pub struct Edition {
    whole: Box<SignedRoster>,
    shut_outs: Box<SignedRoster>,
}

impl Publisher {
    pub fn new(catalog: Catalog, links: Arc<Links>) -> Self {
        Self {
            catalog,
            links,
            told: Mutex::default(),
            under_way: Mutex::default(),
            is_proven: false.into(),
        }
    }

    /// Succeeds if a roster of these rows is confirmed.
    pub async fn publish(&self, rows: &super::Roster) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(mut head) = transaction.get::<RosterHead>("").await? else {
            v18::found_roster(&self.catalog, transaction).await?;
            return Err(CONTENDED);
        };
        // Then the rows are of one moment, and no older than those of the head.
        if self.catalog.get::<RosterVersion>("").await? != rows.version {
            return Err(CONTENDED);
        }
        let is_anothers = !head.is_confirmed && self.is_left_to_another(&head.header);
        if head.of != rows.version {
            if is_anothers {
                return Err(CONTENDED);
            }
            let confirmed = head.is_confirmed.then_some(&head.nodes);
            let Roster { header, .. } =
                plan::propose(&head.header, confirmed, rows.entries(), rand::random());
            head = RosterHead { header, of: rows.version, is_confirmed: false, ..head };
            transaction.put(&head);
            transaction.commit().await?;
            *self.under_way.lock() = Some((head.header.clone(), Instant::now()));
        }
        let edition = self.announce(&head, rows);
        if head.is_confirmed {
            return Ok(());
        } else if is_anothers {
            return Err(CONTENDED);
        }
        edition.confirm(&self.links, self.is_proven()).await?;
        let nodes = edition.whole.roster.nodes();
        if head.header.before.iter().any(|before| *before != nodes) {
            // That also calls for one more roster, which no longer needs the nodes of before.
            transaction.put(&RosterVersion(rand::random()));
        }
        transaction.put(&RosterHead { is_confirmed: true, nodes, ..head });
        Ok(transaction.commit().await?)
    }

    /// Finds out whether the catalog lacks a change that was confirmed. Until the nodes have shown that
    /// it does not, it may be as old as a restored disk, and must not make that one's node sure.
    pub async fn prove(&self) {
        let told = self.told.lock().clone();
        let Some(edition) = told.filter(|_| !self.is_proven()) else { return };
        let (nodes, mut reached) = (edition.whole.roster.nodes(), self.links.nodes());
        reached.retain(|node, _| nodes.contains(node));
        let agrees = async |party, command| {
            let answer = timeout(SAVING_TIME, self.links.command_if_alive(party, command)).await;
            answer == Ok(Some(Ok(Done::Saved(true))))
        };
        let ask = async |(node, party): (NodeId, _)| {
            let is_sure = agrees(party, Command::Roster(RosterCommand::IsSure)).await;
            (node, is_sure, agrees(party, edition.save(false)).await)
        };
        let mut asked = FuturesUnordered::from_iter(reached.into_iter().map(ask));
        let (mut accepted, mut sure) = (BTreeSet::new(), BTreeSet::new());
        while !plan::is_proven(&nodes, &accepted, &sure) {
            let Some((node, is_sure, has_accepted)) = asked.next().await else { return };
            sure.extend(is_sure.then_some(node));
            accepted.extend(has_accepted.then_some(node));
        }
        let told = self.told.lock();
        if told.as_ref().is_some_and(|it| Arc::ptr_eq(it, &edition)) {
            self.is_proven.store(true, Relaxed);
            edition.tell(self, &self.links.machines(), Some(&edition));
        }
    }

    fn is_proven(&self) -> bool {
        self.is_proven.load(Relaxed)
    }

    /// Has these nodes flush the latest roster, if that puts `out` out. Returns those that have.
    pub async fn save_expulsion(&self, out: NodeId, nodes: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let told = self.told.lock().clone();
        let puts_out = |it: &Roster| it.node(out).is_some() && it.is_expelled(out);
        let Some(edition) = told.filter(|it| puts_out(&it.whole.roster)) else {
            return BTreeSet::new();
        };
        let save = async |(node, party)| {
            let answer = self.links.command_if_alive(party, edition.save(self.is_proven())).await;
            (answer == Some(Ok(Done::Saved(true)))).then_some(node)
        };
        let (members, mut reached) = (&edition.whole.roster.nodes() & nodes, self.links.nodes());
        reached.retain(|node, _| members.contains(node));
        join_all(Vec::from_iter(reached.into_iter().map(save)))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// If there is no roster yet, the machine is welcomed with the first.
    pub fn welcome(&self, machine: Machine) {
        if let Some(edition) = &*self.told.lock() {
            edition.tell(self, &[machine], None);
        }
    }

    /// The catalog may have been rebuilt.
    pub fn start_afresh(&self) {
        let mut told = self.told.lock();
        self.is_proven.store(false, Relaxed);
        *told = None;
    }

    fn is_left_to_another(&self, header: &Header) -> bool {
        let mut under_way = self.under_way.lock();
        under_way.take_if(|(seen, _)| seen != header);
        let first_seen = || (header.clone(), Instant::now() + SAVING_TIME);
        under_way.get_or_insert_with(first_seen).1 > Instant::now()
    }

    /// A roster is in force at once. It is signed anew whenever this controller's certificate is.
    fn announce(
        &self,
        RosterHead { header, nodes, .. }: &RosterHead,
        rows: &super::Roster,
    ) -> Arc<Edition> {
        let (mut told, chain) = (self.told.lock(), self.links.credentials().certificates().chain);
        let is_it =
            |it: &&Arc<Edition>| it.whole.roster.header == *header && it.whole.chain == chain;
        if let Some(edition) = told.as_ref().filter(is_it) {
            return edition.clone();
        }
        let roster = Roster { header: header.clone(), members: rows.entries() };
        let edition = Edition::new(&self.links, roster);
        // No node accepts the first roster of a cluster if it has had a later one.
        self.is_proven.fetch_or(nodes.is_empty(), Relaxed);
        edition.tell(self, &self.links.machines(), told.as_deref());
        told.insert(edition.into()).clone()
    }
}

impl Edition {
    pub fn new(links: &Links, roster: Roster) -> Self {
        let sign = |roster| Box::new(links.credentials().sign_roster(roster));
        Self { shut_outs: sign(roster.shut_outs()), whole: sign(roster) }
    }

    /// Has enough nodes flush it, through whichever gateways they have.
    pub async fn confirm(&self, links: &Links, is_proven: bool) -> Result<()> {
        let (roster, mut reached) = (&self.whole.roster, links.nodes());
        let voters = plan::voters(roster);
        reached.retain(|node, _| voters.contains(node));
        let save = async |(node, party): (NodeId, _)| {
            (node, links.command(party, self.save(is_proven)).await)
        };
        let mut asked = FuturesUnordered::from_iter(reached.into_iter().map(save));
        let enough = async {
            let mut saved = BTreeSet::new();
            while !plan::is_confirmed(roster, &saved) {
                match asked.next().await.ok_or(Failure::Unconfirmed)? {
                    (node, Some(Ok(Done::Saved(true)))) => _ = saved.insert(node),
                    (node, Some(Ok(Done::Saved(false)))) => {
                        return Err(Failure::Superseded(name(roster, node)));
                    }
                    _ => {}
                }
            }
            Ok(())
        };
        timeout(SAVING_TIME, enough).await.unwrap_or(Err(Failure::Unconfirmed))
    }

    fn save(&self, is_proven: bool) -> Command {
        let (whole, shut_outs) = (self.whole.clone(), self.shut_outs.clone());
        Command::Roster(RosterCommand::Save { whole, shut_outs, is_proven: Since(is_proven) })
    }

    fn tell(&self, by: &Publisher, machines: &[Machine], since: Option<&Self>) {
        let (links, nodes) = (&by.links, self.whole.roster.nodes());
        let is_news = since.is_none_or(|it| {
            (&it.shut_outs.roster, &it.shut_outs.chain)
                != (&self.shut_outs.roster, &self.shut_outs.chain)
        });
        let lists_keys = self.whole.roster.key_holders().next().is_some();
        let is_other = since.is_none_or(|it| it.whole.roster.members != self.whole.roster.members);
        for &machine in machines {
            if lists_keys && is_other && matches!(machine, Machine::Host(_)) {
                links.tell_machine(machine, AdminMessage::Roster(self.whole.clone()));
            }
            if is_news {
                links.tell_machine(machine, AdminMessage::ShutOuts(self.shut_outs.clone()));
                links.tell_machine(machine, AdminMessage::Welcomed);
            }
            if by.is_proven() && matches!(machine, Machine::Node(node) if nodes.contains(&node)) {
                links.tell_machine(machine, AdminMessage::Roster(self.whole.clone()));
            }
        }
    }
}

pub fn name(roster: &Roster, node: NodeId) -> String {
    roster.node(node).map_or_else(|| node.to_string(), |it| it.listing.node_name.clone())
}
