//! Checks the catalog against its witnesses' marks, and opens or closes the guard.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use baton_api::{CatalogState, NodeMode};
use baton_daemon::ClusterVersion;
use baton_plan::rebuild::continuity::{Poll, bears};
use baton_proto::admin::{AdminMessage, CatalogMark, Command, Done};
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{Identity, NodeId, Party, Role, Version};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::catalog::rows::{Era, Leader, Node, Rebuilt};
use crate::catalog::{Catalog, CatalogError, Guard};
use crate::failure::Result;
use crate::members::roster::{domain_name, domains};
use crate::members::{Links, Machine, Registrar};

/// How often the nodes are asked while the catalog is unconfirmed.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Continuity {
    guarded: Catalog,
    catalog: Catalog,
    guard: Arc<Guard>,
    links: Arc<Links>,
    version: ClusterVersion,
    /// The nodes whose gateway this controller is.
    nodes: Mutex<HashMap<NodeId, Witness>>,
    wake: Notify,
    /// When the catalog was last used, or else when the process began.
    closed_at: Mutex<Instant>,
    is_vouched_for: AtomicBool,
    /// See [`Poll::may_be_restored`].
    may_be_restored: AtomicBool,
    /// Each call to [`Self::trust`] holds a clone while it lasts.
    operators_word: Arc<()>,
    leaders_pulse: Mutex<Pulse>,
}

/// The leader's heartbeat, which only a controller whose guard is open can raise.
#[derive(Default)]
struct Pulse {
    last: Option<u64>,
    has_risen: bool,
}

impl Pulse {
    /// Whether it has just risen again. A single rise may be the restore of a later backup.
    fn beats(&mut self, heartbeat: u64) -> bool {
        let Some(last) = self.last.replace(heartbeat).filter(|last| *last != heartbeat) else {
            return false;
        };
        std::mem::replace(&mut self.has_risen, heartbeat > last) && self.has_risen
    }
}

/// A node is given a new mark only once its last has been checked, or that evidence would be lost.
#[derive(Clone, PartialEq)]
enum Witness {
    Unchecked { name: String, mark: Option<CatalogMark> },
    Checked,
}

impl Continuity {
    pub fn new(catalog: &Catalog, links: Arc<Links>, version: ClusterVersion) -> Self {
        Self {
            guarded: catalog.clone(),
            catalog: catalog.unguarded(),
            guard: catalog.guard().clone(),
            links,
            version,
            nodes: Mutex::default(),
            wake: Notify::new(),
            closed_at: Mutex::new(Instant::now()),
            is_vouched_for: AtomicBool::new(false),
            may_be_restored: catalog.guard().may_be_restored().into(),
            operators_word: Arc::default(),
            leaders_pulse: Mutex::default(),
        }
    }

    /// What a node has said as it connected.
    pub fn hear(&self, name: &str, mark: Option<CatalogMark>) {
        let witness = Witness::Unchecked { name: name.to_owned(), mark };
        self.nodes.lock().insert(NodeId::named(name), witness);
        self.wake.notify_one();
    }

    pub fn forget(&self, node: NodeId) {
        self.nodes.lock().remove(&node);
    }

    /// Why the catalog can't be used, if it can't.
    pub fn check(&self) -> Result<(), CatalogError> {
        self.guard.check()
    }

    pub fn state(&self) -> CatalogState {
        match self.check() {
            Ok(()) => CatalogState::Current,
            Err(CatalogError::Old(_)) => CatalogState::Old,
            Err(_) => CatalogState::Unconfirmed,
        }
    }

    /// Stops every controller's use of the catalog, until it has been rebuilt.
    pub async fn condemn(&self, why: String) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let mut era = transaction.get::<Era>("").await?.unwrap_or_default();
        let is_news = era.old.is_none();
        self.guard.close(CatalogError::Old(era.old.get_or_insert(why).clone()));
        if is_news {
            tracing::error!(
                why = era.old,
                "the catalog is empty or old: run `baton catalog rebuild`"
            );
            transaction.put(&era);
            transaction.commit().await?;
        }
        Ok(())
    }

    pub async fn run(&self, registrar: &Registrar) {
        loop {
            let is_unconfirmed = self.check() == Err(CatalogError::Unconfirmed);
            let interval = if is_unconfirmed { POLL_INTERVAL } else { REPORT_INTERVAL / 2 };
            drop(timeout(interval, self.wake.notified()).await);
            // What fails is looked at afresh in the next round.
            drop(self.round(registrar).await);
        }
    }

    pub async fn round(&self, registrar: &Registrar) -> Result<()> {
        if self.check().is_ok() {
            *self.closed_at.lock() = Instant::now();
            // It trips the guard if anything has changed, even on an idle controller.
            self.guarded.get::<Era>("").await?;
        }
        let mut transaction = self.catalog.transaction();
        let Era { number: era, old, .. } = transaction.get("").await?.unwrap_or_default();
        if let Some(why) = old {
            self.guard.close(CatalogError::Old(why));
            return Ok(());
        }
        let is_closed = self.check().is_err();
        if is_closed && let Some(why) = self.own_objection(era).await? {
            return self.condemn(why).await;
        }
        let heard = self.unchecked();
        let (poll, mut marks) = match is_closed {
            true => self.poll().await?,
            false => Default::default(),
        };
        let of_heard = heard.iter().map(|(name, _)| {
            self.with_flushed_marks(name, Machine::Node(NodeId::named(name)).party(), None)
        });
        let of_heard = join_all(Vec::from_iter(of_heard)).await;
        marks.extend(heard.iter().filter_map(|(name, mark)| Some((name.clone(), (*mark)?))));
        marks.extend(of_heard.into_iter().flatten().flatten());
        if let Some(why) = self.nodes_objection(era, &marks).await? {
            return self.condemn(why).await;
        }
        if poll.answers > 0 || !heard.is_empty() {
            self.is_vouched_for.store(true, Relaxed);
        }
        if is_closed {
            // A rebuild has asked every node that there is to ask.
            let is_rebuilt = matches!(self.check(), Err(CatalogError::Old(_)))
                && self.guard.mark().map_or(0, |mark| mark.era) < era;
            let may_be_restored = poll.may_be_restored && !self.is_trusted().await?;
            if !is_rebuilt && !(Poll { may_be_restored, ..poll }).confirms(self.age()) {
                self.guard.close(CatalogError::Unconfirmed);
                return Ok(());
            }
            registrar.refresh().await?;
            self.guarded.begin_run(transaction).await?;
            self.may_be_restored.store(false, Relaxed);
            tracing::info!(era, "the catalog is current");
            registrar.welcome_all().await;
        }
        self.give_marks(heard);
        Ok(())
    }

    /// Checks the catalog as a round does, but changes nothing. Returns how many nodes have answered,
    /// or else why it is old.
    pub async fn examine(&self) -> Result<Result<usize, String>> {
        let Era { number: era, old, .. } = self.catalog.get("").await?.unwrap_or_default();
        let (poll, marks) = self.poll().await?;
        let (own, nodes) =
            (self.own_objection(era).await?, self.nodes_objection(era, &marks).await?);
        Ok(old.or(own).or(nodes).map_or(Ok(poll.answers), Err))
    }

    pub fn may_be_restored(&self) -> bool {
        self.may_be_restored.load(Relaxed)
    }

    /// Takes an operator's word that this machine was not restored from a backup. The word lapses
    /// if the call fails.
    pub(super) async fn trust(&self) -> Result<(), CatalogError> {
        let _word = self.operators_word.clone();
        self.confirmed().await
    }

    /// Whether an operator vouches for the catalog just now, or a peer does by using it.
    async fn is_trusted(&self) -> Result<bool> {
        let leader = self.catalog.get::<Leader>("").await?;
        let is_in_use = leader.is_some_and(|it| self.leaders_pulse.lock().beats(it.heartbeat));
        Ok(is_in_use || Arc::strong_count(&self.operators_word) > 1)
    }

    /// For how long the catalog has been out of use.
    pub(super) fn age(&self) -> Duration {
        self.closed_at.lock().elapsed()
    }

    /// Whether any node has been heard, and has not objected.
    pub(super) fn is_vouched_for(&self) -> bool {
        self.is_vouched_for.load(Relaxed)
    }

    /// Waits a moment for the guard to open.
    pub(super) async fn confirmed(&self) -> Result<(), CatalogError> {
        self.wake.notify_one();
        drop(timeout(REPORT_INTERVAL, self.guard.opened()).await);
        self.guarded.get::<Era>("").await.map(drop)
    }

    fn unchecked(&self) -> Vec<(String, Option<CatalogMark>)> {
        let unchecked = |witness: &Witness| match witness.clone() {
            Witness::Unchecked { name, mark } => Some((name, mark)),
            Witness::Checked => None,
        };
        self.nodes.lock().values().filter_map(unchecked).collect()
    }

    /// Asks the catalog's nodes for their marks, through whichever gateways they have.
    async fn poll(&self) -> Result<(Poll, Vec<(String, CatalogMark)>)> {
        let mut nodes = self.catalog.all::<Node>("").await?;
        nodes.retain(|node| node.mode != NodeMode::Removed);
        // One that waits for a write-off answers too.
        let reached = self.links.nodes();
        let ask = async |node: &Node| {
            let party = *reached.get(&node.id())?;
            match self.links.command_if_alive(party, Command::CatalogMark).await {
                Some(Ok(Done::CatalogMark(mark))) => {
                    self.with_flushed_marks(&node.name, party, mark).await
                }
                _ => None,
            }
        };
        let answers = join_all(nodes.iter().map(ask).collect::<Vec<_>>()).await;
        let has_mark = |answer: &Option<Vec<_>>| answer.as_ref().is_some_and(|it| !it.is_empty());
        let revoked = BTreeSet::from_iter(self.catalog.all::<Identity>("").await?);
        let level = domains(nodes.iter(), &revoked).level();
        let unheard = nodes.iter().zip(&answers).filter(|(node, answer)| {
            !has_mark(answer) && !revoked.contains(&Identity::new(Role::Node, &node.name))
        });
        let poll = Poll {
            nodes: nodes.len(),
            answers: answers.iter().flatten().count(),
            marks: answers.iter().filter(|it| has_mark(it)).count(),
            unheard_domains: BTreeSet::from_iter(unheard.map(|(node, _)| domain_name(level, node)))
                .len(),
            may_be_restored: self.may_be_restored(),
        };
        Ok((poll, answers.into_iter().flatten().flatten().collect()))
    }

    /// Adds to the mark that a node has just shown, whose message has brought this controller up to its version.
    async fn with_flushed_marks(
        &self,
        name: &str,
        party: Party,
        shown: Option<CatalogMark>,
    ) -> Option<Vec<(String, CatalogMark)>> {
        let mut marks = Vec::from_iter(shown);
        if self.version.get() >= Version::FLUSHED_MARKS {
            match self.links.command_if_alive(party, Command::FlushedCatalogMarks).await {
                Some(Ok(Done::CatalogMarks(flushed))) => marks.extend(flushed),
                _ => return None,
            }
        }
        Some(marks.into_iter().map(|mark| (name.to_owned(), mark)).collect())
    }

    /// Why the catalog is old, if it does not bear this controller's marks.
    async fn own_objection(&self, era: u64) -> Result<Option<String>> {
        for mark in [self.guard.mark(), self.guard.remembered()].into_iter().flatten() {
            if !bears(mark, era, self.catalog.commits_of(mark.run).await?, false) {
                return Ok(Some("it lacks changes that a controller has made".into()));
            }
        }
        Ok(None)
    }

    /// Why the catalog is old, if it does not bear a node's mark.
    async fn nodes_objection(
        &self,
        era: u64,
        marks: &[(String, CatalogMark)],
    ) -> Result<Option<String>> {
        if marks.is_empty() {
            return Ok(None);
        }
        let awaited =
            self.catalog.get::<Rebuilt>("").await?.map(|it| it.awaited).unwrap_or_default();
        let mut commits = HashMap::new();
        for run in BTreeSet::from_iter(marks.iter().map(|(_, mark)| mark.run)) {
            commits.insert(run, self.catalog.commits_of(run).await?);
        }
        for (name, mark) in marks {
            if !bears(*mark, era, commits[&mark.run], awaited.contains(&NodeId::named(name))) {
                return Ok(Some(format!("node {name} knows more than it does")));
            }
        }
        Ok(None)
    }

    fn give_marks(&self, checked: Vec<(String, Option<CatalogMark>)>) {
        let Some(latest) = self.guard.mark().filter(|_| self.check().is_ok()) else { return };
        let mut nodes = self.nodes.lock();
        for (name, mark) in checked {
            let (node, heard) = (NodeId::named(&name), Witness::Unchecked { name, mark });
            nodes.entry(node).and_modify(|witness| {
                if *witness == heard {
                    *witness = Witness::Checked;
                }
            });
        }
        for (&node, _) in nodes.iter().filter(|(_, witness)| **witness == Witness::Checked) {
            self.links.tell_machine(Machine::Node(node), AdminMessage::CatalogMark(latest));
        }
    }
}
