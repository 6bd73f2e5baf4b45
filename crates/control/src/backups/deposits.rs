//! Keeps schedules, standbys and the places of backups on the nodes, where a rebuild finds them.
//!
//! ```text
//!  one transaction changes a row and its slot ──▶ a majority flushes the slot ──▶ the call is answered
//! ```
//!
//! Each controller also sends the nodes whose gateway it is whatever they lack.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use baton_api::{BackupSchedule, Standby};
use baton_plan::roster::is_majority;
use baton_proto::admin::{Command, Done};
use baton_proto::deposit::{Deposit, DepositCommand, Receipt};
use baton_proto::{NodeId, Party};
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::catalog::rows::{Deposited, RosterHead};
use crate::catalog::{Catalog, CatalogError, Row, Transaction, path};
use crate::failure::{CONTENDED, Failure, Result};
use crate::members::{Links, Machine, SAVING_TIME};
use crate::part::part;
use crate::repeat::repeat;

/// Keeps a slot within what etcd takes as one row, even if every byte needs an escape.
const SLOT_BYTES_MAX: usize = 512 * 1024;

type Rows = BTreeMap<String, String>;

/// Those of one slot.
#[derive(Default)]
struct Keys {
    standbys: Vec<String>,
    schedules: Vec<String>,
}

part! {
    pub struct Deposits {
        catalog: Catalog,
        links: Arc<Links>,
    }
}

impl Deposits {
    /// Sets or deletes a row. Returns once no loss of the catalog could undo that.
    pub async fn commit<R: Row + Sync>(
        &self,
        mut transaction: Transaction,
        key: &str,
        new: Option<&R>,
    ) -> Result<()> {
        match (transaction.get::<R>(key).await?, new) {
            (_, Some(new)) => transaction.put(new),
            (Some(old), None) => transaction.delete(&old),
            (None, None) => {}
        }
        let old = read(&mut transaction, slot_of::<R>(key)).await?;
        let unsealed = self.unsealed().await?;
        let mut rows = match unsealed.as_ref().and_then(|it| it.get(&old.slot)) {
            Some(keys) => self.all_rows(&old, keys).await?,
            None => old.rows.clone(),
        };
        match new.map(encode) {
            Some(json) => rows.insert(path::<R>(key), json),
            None => rows.remove(&path::<R>(key)),
        };
        // Without the seal, only a slot that is there shows a rebuild that a row is gone.
        if rows != old.rows || unsealed.is_some() {
            self.put_next(&mut transaction, Deposit { rows, ..old }).await?;
        }
        if transaction.has_writes() {
            transaction.commit().await?;
        }
        self.confirm::<R>(key).await
    }

    /// Returns once a rebuild would find this row as it is now, or as it is changed later.
    pub async fn confirm<R: Row>(&self, key: &str) -> Result<()> {
        self.confirm_slot(slot_of::<R>(key)).await
    }

    /// Returns once no loss of the catalog could take a row of version 19.
    pub async fn take_over(&self) -> Result<()> {
        let completed = self.complete(&self.catalog.all("").await?).await;
        let standbys = self.catalog.count::<Standby>("").await?;
        match standbys + self.catalog.count::<BackupSchedule>("").await? {
            // With nothing to lose, full disks must not fail an upgrade.
            0 => Ok(()),
            _ => completed,
        }
    }

    async fn confirm_slot(&self, slot: u16) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let row = transaction.get::<Deposited>(&slot.to_string()).await?;
        let Some(Deposited { deposit, is_confirmed: false }) = row else { return Ok(()) };
        let nodes = self.catalog.get::<RosterHead>("").await?.ok_or(CONTENDED)?.nodes;
        let (mut reached, save) = (self.links.nodes(), self.save(&deposit));
        reached.retain(|node, _| nodes.contains(node));
        let save = async |(node, at): (NodeId, _)| (node, ask(&self.links, at, save.clone()).await);
        let mut asked = FuturesUnordered::from_iter(reached.into_iter().map(save));
        let mut saved = BTreeSet::new();
        while !nodes.is_empty() && !is_majority(&saved, &nodes) {
            let Some((node, done)) = asked.next().await else {
                let latest = read(&mut self.catalog.transaction(), slot).await?;
                return Err(if latest == deposit { Failure::Unconfirmed } else { CONTENDED });
            };
            saved.extend((done == Some(Done::Saved(true))).then_some(node));
        }
        transaction.put(&Deposited { deposit, is_confirmed: true });
        match transaction.commit().await {
            // Whoever has changed the slot since will confirm it.
            Err(CatalogError::Contended) => Ok(()),
            committed => Ok(committed?),
        }
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            self.catalog.opened().await;
            let (began, chain) = (Instant::now(), self.chain());
            let slots = self.catalog.all::<Deposited>("").await;
            let pause = super::pause_after(began);
            if let Ok(slots) = slots {
                if let Err(failure) = self.complete(&slots).await {
                    tracing::debug!(%failure, "the schedules and standbys could not be deposited");
                }
                self.spread(&slots).await;
            }
            let until = Instant::now() + pause;
            while Instant::now() < until && self.chain() == chain {
                sleep(super::PAUSE_MIN / 4).await;
            }
        }
    }

    /// Returns once a majority holds each slot under this controller's present certificate.
    pub async fn sign_anew(&self) -> Result<()> {
        let slots = self.catalog.all::<Deposited>("").await?;
        let Some(RosterHead { nodes, .. }) = self.catalog.get("").await? else { return Ok(()) };
        let mut reached = self.links.nodes();
        reached.retain(|node, _| nodes.contains(node) && !slots.is_empty());
        let supply = async |(node, at): (NodeId, _)| self.supply(at, &slots).await.map(|()| node);
        let mut asked = FuturesUnordered::from_iter(reached.into_iter().map(supply));
        let mut saved = BTreeSet::new();
        while !is_majority(&saved, &nodes) {
            match asked.next().await {
                Some(node) => saved.extend(node),
                // With nothing to lose, full disks must not hold up a replacement.
                None if slots.iter().all(|it| it.deposit.slot == Deposit::SEAL) => break,
                None => return Err(Failure::Unconfirmed),
            }
        }
        Ok(())
    }

    /// Confirms what calls have left unconfirmed, and deposits the rows of version 19.
    async fn complete(&self, slots: &[Deposited]) -> Result<()> {
        for row in slots.iter().filter(|it| !it.is_confirmed) {
            self.confirm_slot(row.deposit.slot).await?;
        }
        let mut transaction = self.catalog.transaction();
        let seal = read(&mut transaction, Deposit::SEAL).await?;
        if let Some(unsealed) = self.unsealed().await? {
            for (&slot, keys) in &unsealed {
                repeat(|| self.deposit(slot, keys)).await?;
            }
            self.put_next(&mut transaction, seal).await?;
            transaction.commit().await?;
        }
        self.confirm_slot(Deposit::SEAL).await
    }

    async fn deposit(&self, slot: u16, keys: &Keys) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let old = read(&mut transaction, slot).await?;
        let rows = self.all_rows(&old, keys).await?;
        if rows != old.rows {
            self.put_next(&mut transaction, Deposit { rows, ..old }).await?;
            transaction.commit().await?;
        }
        self.confirm_slot(slot).await
    }

    /// The catalog's keys by slot, unless the seal shows that all their rows are deposited.
    async fn unsealed(&self) -> Result<Option<BTreeMap<u16, Keys>>> {
        if self.catalog.get::<Deposited>(&Deposit::SEAL.to_string()).await?.is_some() {
            return Ok(None);
        }
        let mut slots = BTreeMap::<u16, Keys>::new();
        for key in self.catalog.all::<Standby>("").await?.iter().map(Row::key) {
            slots.entry(slot_of::<Standby>(&key)).or_default().standbys.push(key);
        }
        for key in self.catalog.all::<BackupSchedule>("").await?.iter().map(Row::key) {
            slots.entry(slot_of::<BackupSchedule>(&key)).or_default().schedules.push(key);
        }
        Ok(Some(slots))
    }

    /// With those of version 19. A rebuild takes any slot that it finds to be whole.
    async fn all_rows(&self, deposit: &Deposit, keys: &Keys) -> Result<Rows> {
        let mut rows = deposit.rows.clone();
        self.add_missing::<Standby>(&mut rows, &keys.standbys).await?;
        self.add_missing::<BackupSchedule>(&mut rows, &keys.schedules).await?;
        Ok(rows)
    }

    async fn add_missing<R: Row>(&self, rows: &mut Rows, keys: &[String]) -> Result<()> {
        for key in keys {
            if let Entry::Vacant(missing) = rows.entry(path::<R>(key))
                && let Some(row) = self.catalog.get::<R>(key).await?
            {
                missing.insert(encode(&row));
            }
        }
        Ok(())
    }

    async fn spread(&self, slots: &[Deposited]) {
        let (mut nodes, here) = (self.links.nodes(), self.links.machines());
        nodes.retain(|&node, _| here.contains(&Machine::Node(node)));
        join_all(Vec::from_iter(nodes.into_values().map(|at| self.supply(at, slots)))).await;
    }

    /// Sends a node what it lacks, or holds under another certificate. `None` if that fails.
    async fn supply(&self, node: Party, slots: &[Deposited]) -> Option<()> {
        let (held, chain) = (receipts(&self.links, node).await?, self.chain());
        for Deposited { deposit, .. } in slots {
            if held.get(&deposit.slot) != Some(&Receipt::new(deposit, &chain)) {
                ask(&self.links, node, self.save(deposit)).await?;
            }
        }
        Some(())
    }

    fn chain(&self) -> String {
        self.links.credentials().certificates().chain
    }

    async fn put_next(&self, transaction: &mut Transaction, mut deposit: Deposit) -> Result<()> {
        if deposit.rows.iter().map(|it| it.0.len() + it.1.len()).sum::<usize>() > SLOT_BYTES_MAX {
            return Err(Failure::Malformed("the record is too large to be kept".into()));
        }
        deposit.version = deposit.version.max(self.catalog.era().await?) + 1;
        transaction.put(&Deposited { deposit, is_confirmed: false });
        Ok(())
    }

    fn save(&self, deposit: &Deposit) -> DepositCommand {
        DepositCommand::Save(self.links.credentials().sign_deposit(deposit.clone()).into())
    }
}

/// For a rebuild: each slot's latest deposit that a controller has signed, and the slots that have
/// only deposits which can't be verified. Every node must answer.
pub async fn collect(
    links: &Links,
    nodes: &BTreeSet<NodeId>,
) -> Result<(BTreeMap<u16, Deposit>, BTreeSet<u16>)> {
    let reached = links.nodes();
    let list = async |node: &NodeId| {
        let party = *reached.get(node).ok_or(Failure::Rebuilding)?;
        Ok::<_, Failure>((party, receipts(links, party).await.ok_or(Failure::Rebuilding)?))
    };
    let mut offers = BTreeMap::<u16, BTreeSet<(u64, Party)>>::new();
    for (party, held) in try_join_all(Vec::from_iter(nodes.iter().map(list))).await? {
        for (slot, receipt) in held.into_iter().filter(|it| it.0 <= Deposit::SEAL) {
            offers.entry(slot).or_default().insert((receipt.version, party));
        }
    }
    let (trust, mut found) = (links.credentials().trust(), BTreeMap::new());
    let mut unverified = BTreeSet::from_iter(offers.keys().copied());
    for (slot, offers) in offers {
        for (version, party) in offers.into_iter().rev() {
            let Some(Done::Deposit(held)) = ask(links, party, DepositCommand::Show { slot }).await
            else {
                return Err(Failure::Rebuilding);
            };
            let held = held.filter(|it| trust.vouches_for_deposit(it)).map(|it| it.deposit);
            if let Some(deposit) = held.filter(|it| it.slot == slot && it.version >= version) {
                found.insert(slot, deposit);
                unverified.remove(&slot);
                break;
            }
        }
    }
    Ok((found, unverified))
}

/// Those of one table.
pub fn rows_in<R: Row>(deposit: &Deposit) -> impl Iterator<Item = Result<R, CatalogError>> {
    let rows = deposit.rows.iter().filter(|(key, _)| key.starts_with(&path::<R>("")));
    rows.map(|(_, json)| crate::catalog::decode(&json.clone().into()))
}

pub fn slot_of<R: Row>(key: &str) -> u16 {
    Deposit::slot_of(&path::<R>(key))
}

fn encode<R: Row>(row: &R) -> String {
    serde_json::to_string(row).expect("rows have plain keys")
}

async fn read(transaction: &mut Transaction, slot: u16) -> Result<Deposit> {
    let row = transaction.get::<Deposited>(&slot.to_string()).await?;
    Ok(row.map_or(Deposit { slot, ..Deposit::default() }, |it| it.deposit))
}

async fn receipts(links: &Links, node: Party) -> Option<BTreeMap<u16, Receipt>> {
    match ask(links, node, DepositCommand::List).await? {
        Done::Receipts(receipts) => Some(receipts),
        _ => None,
    }
}

async fn ask(links: &Links, node: Party, command: DepositCommand) -> Option<Done> {
    timeout(SAVING_TIME, links.command(node, Command::Deposit(command))).await.ok()??.ok()
}
