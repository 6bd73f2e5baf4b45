//! `baton node`

use std::cell::Cell;
use std::time::{Duration, Instant};

use baton_api::{
    CatchUp, Client, Code, Doubts, Expelled, Meant, NewRevocation, Node, NodeMode, Revocation,
};
use baton_proto::Role;

use crate::error::Error;
use crate::output::{Output, Row};
use crate::remote::Remote;
use crate::{domain, drive, role, size};

const POLL: Duration = Duration::from_millis(200);
/// How long an expulsion waits for a node to start, once its drive is written off.
const START_TIME: Duration = Duration::from_secs(120);

const EXAMPLES: &str = "\
Examples:
  baton node list
  baton node show n4
  baton node can-stop n1 n4
  baton node drain n4        # before it restarts
  baton node undrain n4      # once it is back
  baton node remove n4       # before it is switched off for good
  baton node expel n4 --revoke      # if it is gone for good, and volumes wait for it
  baton node trust-disks     # only says what it would risk
  baton node drive list n4
  baton node drive add n4 /dev/disk/by-id/nvme-NEW
  baton node drive drain n4 /dev/disk/by-id/nvme-OLD
  baton node drive undrain n4 /dev/disk/by-id/nvme-OLD
  baton node drive remove n4 /dev/disk/by-id/nvme-OLD
  baton node drive write-off n4 --accept-data-loss      # if the drive can't be brought back
  baton node check --config /etc/baton/node.toml
  baton node run --config /etc/baton/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Nodes {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    #[command(flatten)]
    Cluster(ClusterVerb),
    #[command(flatten)]
    Process(role::Verb),
}

#[derive(clap::Subcommand)]
enum ClusterVerb {
    /// List every node
    #[command(alias = "ls")]
    List,
    /// Show one node
    #[command(alias = "get")]
    Show { name: String },
    /// Say whether every volume could do without all of these nodes now: exit code 0 if so, and 4 if not
    CanStop {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Move a node's targets away, so that it can be restarted with no stall
    ///
    /// This is refused if a volume would lose its majority. The node stays drained, across
    /// restarts too, until `undrain`.
    Drain {
        name: String,
        /// Rebuild none of its replicas for this long, such as 90m, though it is away [default: `grace_s`]
        #[arg(long, value_name = "TIME", value_parser = domain::seconds)]
        window: Option<u64>,
        /// Stop waiting after this long; the drain goes on
        #[arg(long, value_name = "SECONDS", default_value_t = 120)]
        timeout: u64,
    },
    /// End a drain or a removal, and wait until the node's replicas have caught up
    Undrain {
        name: String,
        /// Stop waiting after this long; the node is undrained all the same
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        timeout: u64,
    },
    /// Move all of a node's replicas to other nodes, so that it can leave for good
    Remove {
        name: String,
        /// Stop waiting after this long; the removal goes on [default: wait until it is done]
        #[arg(long, value_name = "SECONDS")]
        timeout: Option<u64>,
    },
    /// Give up a node that is down for good, or a disk that it has lost, so that no volume waits for its vote
    ///
    /// A replica that has been away for 30 s loses its vote, and its volume then needs both of the other
    /// two. This passes the node's votes to such replicas. A node that runs stays a member: any failed drive
    /// is written off, and it is given new replicas. One that is gone for good needs --revoke.
    Expel {
        name: String,
        /// The node has stopped for good: give up all its drives. Its name can't be used again
        #[arg(long)]
        revoke: bool,
        /// Go ahead though it may have the last good copy of something
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Let the volumes go on that wait because a node has rebooted while another is away
    ///
    /// Their VMs stay attached. If a rebooted node's disk has lost writes, acknowledged writes are
    /// lost, so bring the absent node back if you can. Without the flag, this only says what it would do.
    TrustDisks {
        /// Go ahead
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// List, add, drain and remove a node's drives while it serves
    #[command(subcommand)]
    Drive(drive::Verb),
}

impl Nodes {
    pub fn run(self) -> Result<(), Error> {
        match self.verb {
            Verb::Cluster(verb) => self.remote.call(async |api, out| verb.run(api, out).await),
            Verb::Process(verb) => verb.run(Role::Node),
        }
    }
}

impl ClusterVerb {
    async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        match self {
            Self::List => out.list(api.all::<Node>().await?),
            Self::Drive(verb) => verb.run(api, out).await,
            Self::TrustDisks { accept_data_loss } => trust_disks(api, out, accept_data_loss).await,
            Self::Show { name } => out.one(api.node(&name).await?),
            Self::Expel { name, revoke, accept_data_loss } => {
                expel(api, out, &name, revoke, accept_data_loss).await
            }
            Self::CanStop { names } => {
                check_stop(api, &names).await?;
                out.done(format!("{} can be stopped now", names.join(", ")))
            }
            Self::Drain { name, window, timeout } => {
                let node = match window {
                    Some(window_s) => api.drain_node_for(&name, window_s).await?,
                    None => api.drain_node(&name).await?,
                };
                out.one(await_drain(api, out, node, timeout).await?)
            }
            Self::Undrain { name, timeout } => out.one(undrain(api, out, &name, timeout).await?),
            Self::Remove { name, timeout } => {
                let node = api.remove_node(&name).await?;
                let wait = Wait { doing: "removing", unit: "replicas", timeout_s: timeout };
                let is_removed = |node: &Node| node.mode == NodeMode::Removed;
                let left = async |node: &Node| Ok((!is_removed(node)).then_some(node.replicas));
                out.one(wait.watch(api, out, node, left).await?)
            }
        }
    }
}

/// While most nodes are away, an undrain takes effect unconfirmed. It is repeated once volumes have caught up.
async fn undrain(api: &Client, out: Output, name: &str, timeout_s: u64) -> Result<Node, Error> {
    let error = match api.undrain_node(name).await {
        Err(error) if error.code() == Some(Code::Unavailable) => error,
        node => return await_catch_up(api, out, node?, timeout_s).await,
    };
    match api.node(name).await {
        Ok(node) if node.mode == NodeMode::Active => {
            await_catch_up(api, out, node, timeout_s).await?;
            Ok(api.undrain_node(name).await?)
        }
        _ => Err(error.into()),
    }
}

/// Fails unless these nodes can all be stopped at once.
pub async fn check_stop(api: &Client, names: &[String]) -> Result<(), Error> {
    for name in names {
        let answer = api.can_stop(name, names).await?;
        if !answer.can_stop {
            let (names, why) = (names.join(", "), answer.reason.unwrap_or_default());
            return Err(Error::Conflict(format!("without {names}, {why}")));
        }
    }
    Ok(())
}

pub async fn await_drain(
    api: &Client,
    out: Output,
    node: Node,
    timeout_s: u64,
) -> Result<Node, Error> {
    let name = node.name.clone();
    let wait = Wait { doing: "draining", unit: "targets", timeout_s: Some(timeout_s) };
    let left = async |node: &Node| match node.targets {
        0 if node.mode == NodeMode::Removed => Ok(None),
        // A target that had lost its majority was not counted, and may have it again.
        0 => Ok(Some(check_again(api, &name).await?.targets).filter(|it| *it > 0)),
        left => Ok(Some(left)),
    };
    wait.watch(api, out, node, left).await
}

pub async fn await_catch_up(
    api: &Client,
    out: Output,
    node: Node,
    timeout_s: u64,
) -> Result<Node, Error> {
    let wait = Wait { doing: "catching up", unit: "volumes", timeout_s: Some(timeout_s) };
    let from_id = Cell::new(0);
    let left = async |node: &Node| catch_up_left(api, node, &from_id).await;
    wait.watch(api, out, node, left).await
}

/// Only its new target can tell whether a volume's other replicas reach each other. It may take a
/// moment to hear from them.
async fn check_again(api: &Client, name: &str) -> Result<Node, Error> {
    for _ in 0..4 {
        match api.check_drain(name).await {
            Err(error) if error.code() == Some(Code::Unsafe) => {}
            checked => return Ok(checked?),
        }
    }
    Ok(api.check_drain(name).await?)
}

/// Only the operator can tell a node that is gone from one that is restarting. So what the controller
/// sees of the node may forbid a revocation, and never causes one.
async fn expel(
    api: &Client,
    out: Output,
    name: &str,
    revoke: bool,
    accept_data_loss: bool,
) -> Result<(), Error> {
    let (node, plan) = (api.node(name).await?, api.plan_expulsion(name).await?);
    if plan.at_risk.count > 0 && !accept_data_loss {
        return Err(Error::Conflict(format!(
            "node {name} may have the last good copy of data in {} volumes: {}. Bring it back if you \
             can. To give that up, repeat this with --accept-data-loss. If the other copies are only \
             being checked for rot, a later call needs no such word",
            plan.at_risk.count,
            plan.at_risk.first.join(", ")
        )));
    }
    match (revoke, node.up || plan.is_running) {
        (true, true) => {
            return Err(Error::Conflict(format!(
                "node {name} is running. To give up the whole node, stop it first. To give up only \
                 the replicas that it has lost, leave out --revoke"
            )));
        }
        (true, false) if plan.waiting > 0 => {
            return revoke_voter(api, out, name, accept_data_loss).await;
        }
        (false, false) if plan.waiting > 0 => {
            return Err(Error::Conflict(format!(
                "node {name} is not connected. If it is restarting, repeat this once it has. If it is \
                 gone for good, repeat this with --revoke, which gives up all its drives"
            )));
        }
        _ => {}
    }
    if let Some(wanted) = node.write_off.filter(|_| plan.waiting > 0) {
        api.meaning(Meant::id(wanted.id)).write_off(name).await?;
        return out.one(expel_as_they_are_lost(api, name, accept_data_loss).await?);
    }
    match api.expel_lost(name, accept_data_loss).await? {
        Expelled { replicas: 0 } if plan.waiting > 0 => Err(Error::Conflict(format!(
            "node {name} is running, and has lost no replica yet. Repeat this once it has started, or \
             has found a drive to have failed. To give up the whole node, stop it, and add --revoke"
        ))),
        Expelled { replicas: 0 } => Err(Error::Conflict(format!(
            "node {name} is {}, and no volume waits for a replica that it has lost. \
             `baton node remove {name}` moves its replicas away",
            if node.up { "up" } else { "down" }
        ))),
        expelled => out.one(expelled),
    }
}

/// The volumes go on even if too few nodes are up to confirm the revocation.
async fn revoke_voter(
    api: &Client,
    out: Output,
    name: &str,
    accept_data_loss: bool,
) -> Result<(), Error> {
    let role = Role::Node.into();
    let revocation = NewRevocation { role, name: name.into(), accept_data_loss, in_advance: false };
    let error = match api.revoke(&revocation).await {
        Err(error) if error.code() == Some(Code::Unavailable) => error,
        answer => return out.one(answer?),
    };
    let is_it = |it: &Revocation| it.role == role && it.name == name;
    match api.all().await?.into_iter().find(is_it) {
        Some(revocation) if api.plan_expulsion(name).await?.waiting == 0 => {
            if !out.json {
                eprintln!("warning: no volume waits for {name} any more; {error}");
            }
            out.one(revocation)
        }
        _ => Err(error.into()),
    }
}

/// Only once each shard runs again do its peers know which replicas went with the drive.
async fn expel_as_they_are_lost(
    api: &Client,
    name: &str,
    accept_data_loss: bool,
) -> Result<Expelled, Error> {
    let (began, mut replicas) = (Instant::now(), 0);
    while api.plan_expulsion(name).await?.waiting > 0 {
        if began.elapsed() > START_TIME {
            return Err(Error::Unfinished(format!(
                "node {name}'s drive is written off, but volumes still wait. Repeat this once it is up"
            )));
        }
        replicas = replicas.max(api.expel_lost(name, accept_data_loss).await?.replicas);
        tokio::time::sleep(POLL).await;
    }
    Ok(Expelled { replicas })
}

async fn trust_disks(api: &Client, out: Output, accept_data_loss: bool) -> Result<(), Error> {
    let doubts = api.doubts().await?;
    if doubts.boots.is_empty() {
        return out.one(doubts);
    }
    let (count, nodes) = (doubts.volumes.count, doubts.nodes.join(", "));
    let risk = format!("{count} volumes wait since {nodes} rebooted. {}", doubts.risk);
    if !accept_data_loss {
        return Err(Error::Conflict(format!(
            "{risk} To go on, repeat this with --accept-data-loss"
        )));
    }
    if !out.json {
        eprintln!("warning: {risk}");
    }
    out.one(api.trust_disks(doubts.boots).await?)
}

impl Row for Expelled {
    const HEADER: &[&str] = &["LOST REPLICAS GIVEN UP"];

    fn cells(&self) -> Vec<String> {
        vec![self.replicas.to_string()]
    }
}

impl Row for Doubts {
    const HEADER: &[&str] = &["TRUSTED", "VOLUMES"];

    fn cells(&self) -> Vec<String> {
        vec![self.nodes.join(","), self.volumes.count.to_string()]
    }
}

/// How many of the node's volumes are not known to be current there, if any. Those below `from_id`
/// have been seen current since it came up.
async fn catch_up_left(
    api: &Client,
    node: &Node,
    from_id: &Cell<u64>,
) -> Result<Option<u64>, Error> {
    if !node.up {
        from_id.set(0);
        return Ok(Some(node.replicas));
    }
    let CatchUp { left, next_id } = api.catch_up(&node.name, from_id.get()).await?;
    from_id.set(next_id.unwrap_or(0));
    Ok((left > 0).then_some(left))
}

/// A wait for work that the cluster does by itself.
struct Wait {
    doing: &'static str,
    unit: &'static str,
    timeout_s: Option<u64>,
}

impl Wait {
    /// Shows progress until `left` says that nothing is.
    async fn watch(
        self,
        api: &Client,
        out: Output,
        mut node: Node,
        left: impl AsyncFn(&Node) -> Result<Option<u64>, Error>,
    ) -> Result<Node, Error> {
        let Self { doing, unit, timeout_s } = self;
        let (name, mode, began) = (node.name.clone(), node.mode, Instant::now());
        let bar = out.progress(format!("{doing} {name}"), 0, &format!("{{pos}} of {{len}} {unit}"));
        let (mut most, mut told) = (0, Vec::new());
        loop {
            for problem in node.problems.iter().filter(|it| !out.json && !told.contains(*it)) {
                bar.suspend(|| eprintln!("warning: {}. {}", problem.message, problem.advice));
            }
            told.clone_from(&node.problems);
            let Some(left) = left(&node).await? else { break };
            most = left.max(most);
            bar.set_length(most);
            bar.set_position(most - left);
            if node.mode != mode {
                return Err(Error::Conflict(format!("someone else has made {name} {}", node.mode)));
            }
            if timeout_s.is_some_and(|timeout_s| began.elapsed().as_secs() >= timeout_s) {
                let down = if node.up { "" } else { ", and it is down" };
                return Err(Error::Unfinished(format!(
                    "still {doing} {name}, with {left} {unit} left{down}; see `baton status`, or repeat \
                     this to go on waiting"
                )));
            }
            tokio::time::sleep(POLL).await;
            node = api.node(&name).await?;
        }
        bar.finish_and_clear();
        Ok(node)
    }
}

impl Row for Node {
    const HEADER: &[&str] = &[
        "NAME", "RACK", "STATE", "MODE", "USED", "CAPACITY", "REPLICAS", "TARGETS", "IOPS", "FLUSH",
    ];

    fn cells(&self) -> Vec<String> {
        vec![
            self.name.clone(),
            domain::path(self.zone.as_deref(), &self.rack),
            match &self.sickness {
                _ if !self.up => "down",
                Some(sickness) if sickness.recovering => "recovering",
                Some(_) => "sick",
                None => "up",
            }
            .into(),
            self.mode.to_string(),
            size::show(self.used_bytes),
            size::show(self.capacity_bytes),
            self.replicas.to_string(),
            self.targets.to_string(),
            self.requests_per_s.to_string(),
            format!("{:.1} ms", self.flush_us as f64 / 1000.0),
        ]
    }
}
