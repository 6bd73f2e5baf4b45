//! The `baton` binary: every role's process, a local cluster, and the command line.

mod allocator;
mod attachment;
mod backup;
mod backups;
mod bench;
mod capacity;
mod catalog;
mod cert;
mod chain;
mod csi;
mod domain;
mod draft;
mod drive;
mod error;
mod evacuation;
mod examples;
mod filler;
mod foreign;
mod guest;
mod headers;
mod host;
mod hypervisor;
mod image;
mod install;
mod libvirt;
mod local_paths;
mod logging;
mod migration;
mod move_in;
mod node;
mod output;
mod ova;
mod pasted;
mod pipe;
mod qcow2;
mod qemu;
mod raw_length;
mod remote;
mod resumption;
mod role;
mod size;
mod snapshot;
mod status;
mod sums;
mod tool;
mod top;
mod unpack;
mod up;
mod upgrade;
mod upkeep;
mod volume;

use std::path::PathBuf;
use std::process::ExitCode;

use baton_proto::Role;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::error::Error;
use crate::remote::Remote;

const EXAMPLES: &str = "\
Examples:
  baton up --dir demo &
  baton volume create web-root --size 20G --dir demo
  baton attachment create web --host h1 web-root --dir demo
  baton migration begin move-1 --attachment web --to h2 --dir demo
  baton migration finish move-1 --dir demo
  baton status --dir demo

Exit codes:
  0 done         1 failed                        2 bad arguments
  3 not found    4 conflicts with what is there  5 not allowed
  6 no room      7 no answer yet: safe to repeat";

const CONTROL_EXAMPLES: &str = "\
Examples:
  baton control check --config /etc/baton/control.toml
  baton control run --config /etc/baton/control.toml";

#[derive(Parser)]
#[command(name = "baton", version, about, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine, until interrupted
    Up(Box<up::Up>),
    /// Found a cluster, with this machine as its first controller
    Init(install::Init),
    /// Make the token with which another machine joins the cluster
    Invite(install::Invite),
    /// Make this machine a member of a cluster, and start it
    Join(install::Join),
    /// Say what is wrong with the cluster, and what to do about it
    #[command(after_help = status::EXAMPLES)]
    Status(Remote),
    /// Show the busiest volumes, VMs, hosts or nodes, live
    Top(top::Top),
    /// Say where a VM's requests wait
    Why(top::Why),
    /// Show how full each node, rack and zone is, and whether its loss could be repaired
    #[command(after_help = capacity::EXAMPLES)]
    Capacity(Remote),
    /// Create, inspect and change volumes
    Volume(volume::Volumes),
    /// Take and export snapshots of volumes and of whole VMs
    Snapshot(snapshot::Snapshots),
    /// Back up whole VMs to a folder or a bucket, by hand or on a schedule, and restore them
    Backup(Box<backups::Backups>),
    /// Follow another cluster's backups, ready to take its VMs over
    Standby(Box<backups::standby::Standbys>),
    /// Give a VM its volumes on a host
    Attachment(attachment::Attachments),
    /// Move a VM's volumes to another host
    Migration(migration::Migrations),
    /// Run, inspect, drain and remove storage nodes
    Node(node::Nodes),
    /// Drain all the nodes of a rack, or ask whether they can stop
    #[command(after_help = domain::examples("rack", "r2"))]
    Rack(domain::Domains),
    /// Drain all the nodes of a zone, or ask whether they can stop
    #[command(after_help = domain::examples("zone", "hall-a"))]
    Zone(domain::Domains),
    /// Show or change the pace of repair and balancing, for all controllers
    Upkeep(upkeep::Upkeep),
    /// Run and inspect host agents
    Host(host::Hosts),
    /// Run the plug-ins of the driver for Kubernetes
    Csi(Box<csi::Csi>),
    /// Run a fleet of scripted VMs through a workload, and check every answer
    Bench(Box<bench::Bench>),
    /// Play this machine's share of the VMs, for a `baton bench` on a running cluster
    BenchWorker(bench::Worker),
    #[command(hide = true)]
    Redial(guest::Redial),
    /// Run a controller
    #[command(subcommand, after_help = CONTROL_EXAMPLES)]
    Control(role::Verb),
    /// List and revoke members' certificates, and replace the cluster's authority
    Cert(cert::Certs),
    /// Rebuild a catalog that is empty or old
    Catalog(catalog::Catalog),
    /// Show what each member runs, and finalise an upgrade
    Upgrade(upgrade::Upgrade),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  source <(baton completions bash)")]
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for every command into a folder
    #[command(after_help = "Example:\n  baton manual man1")]
    Manual { folder: PathBuf },
}

fn main() -> ExitCode {
    make_room_for_descriptors();
    let mut grammar = grammar();
    let given = grammar.get_matches_mut();
    let cli = Cli::from_arg_matches(&given).unwrap_or_else(|error| error.exit());
    match local_paths::check(&grammar, &given).and_then(|()| run(cli.command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => error.report(),
    }
}

fn grammar() -> clap::Command {
    examples::hand_down(Cli::command())
}

/// If either step is refused, the process may still fit, and says so if it doesn't.
fn make_room_for_descriptors() {
    const EXPECTED: u64 = 16 * 1024;
    // The usual soft limit of 1,024 is less than a node's connections.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    // The kernel's table never shrinks. Once there is a second thread, each doubling of it stops
    // whoever is opening a socket for some 40 ms, and all the I/O that it serves.
    let highest = maximum.map_or(EXPECTED, |maximum| maximum.min(EXPECTED)) - 1;
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32);
}

fn run(command: Command) -> Result<(), Error> {
    match command {
        Command::Up(up) => up.run(),
        Command::Init(init) => init.run(),
        Command::Invite(invite) => invite.run(),
        Command::Join(join) => join.run(),
        Command::Status(remote) => remote.call(status::show),
        Command::Top(top) => top.run(),
        Command::Why(why) => why.run(),
        Command::Capacity(remote) => remote.call(capacity::show),
        Command::Volume(volumes) => volumes.run(),
        Command::Snapshot(snapshots) => snapshots.run(),
        Command::Backup(backups) => backups.run(),
        Command::Standby(standbys) => standbys.run(),
        Command::Attachment(attachments) => attachments.run(),
        Command::Migration(migrations) => migrations.run(),
        Command::Node(nodes) => nodes.run(),
        Command::Rack(racks) => racks.run(baton_api::Domain::Rack),
        Command::Upkeep(upkeep) => upkeep.run(),
        Command::Zone(zones) => zones.run(baton_api::Domain::Zone),
        Command::Host(hosts) => hosts.run(),
        Command::Csi(csi) => csi.run(),
        Command::Bench(bench) => bench.run(),
        Command::BenchWorker(worker) => worker.run(),
        Command::Redial(redial) => redial.run(),
        Command::Control(verb) => verb.run(Role::Control),
        Command::Cert(certs) => certs.run(),
        Command::Catalog(catalog) => catalog.run(),
        Command::Upgrade(upgrade) => upgrade.run(),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut grammar(), "baton", &mut script);
            output::print(String::from_utf8_lossy(&script).trim_end())
        }
        Command::Manual { folder } => std::fs::create_dir_all(&folder)
            .and_then(|()| clap_mangen::generate_to(grammar(), &folder))
            .map_err(Error::file(&folder)),
    }
}
