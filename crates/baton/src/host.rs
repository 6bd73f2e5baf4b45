//! `baton host`

use std::fs::File;
use std::io;
use std::path::PathBuf;

use baton_api::Host;
use baton_proto::Role;

use crate::error::Error;
use crate::evacuation::Evacuate;
use crate::output::Row;
use crate::remote::Remote;
use crate::resumption::Resume;
use crate::role;

const EXAMPLES: &str = "\
Examples:
  baton host list
  baton host show h1
  baton host maintenance h1 on
  baton host evacuate h1 h2 --to h3,h4 --parallel 4 -- --auto-converge
  baton host resume h1 h2
  baton host check --config /etc/baton/host.toml
  baton host run --config /etc/baton/host.toml
  baton host restart --config /etc/baton/host.toml
  baton host helper --config /etc/baton/host.toml --socket /run/baton-helper.sock";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Hosts {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// List every host
    #[command(alias = "ls")]
    List,
    /// Show one host
    #[command(alias = "get")]
    Show { name: String },
    /// Mark a host as under maintenance, or end that
    ///
    /// No VM can then be attached to it or moved there, and no warning or alert tells of its absence.
    /// Its VMs stay until they are moved.
    Maintenance {
        name: String,
        #[arg(value_parser = ["on", "off"])]
        state: String,
    },
    /// Move every libvirt guest off these hosts, and say where each one is
    ///
    /// It runs baton-virsh-migrate for each. Ctrl-C cancels the moves under way.
    /// If any VM is left it exits with 7, and can be run again.
    Evacuate(Evacuate),
    /// Resume the guests of these hosts that an I/O error has paused
    ///
    /// Full nodes, or an agent's crash, do that. Guests that are paused for another reason, or whose
    /// disks have moved on, are left alone. If any pauses again it exits with 7, and can be run again.
    Resume(Resume),
    /// Have this machine's agent hand its connections to a new process, and wait until that serves them
    ///
    /// The new process is of the program that is now at the agent's path, so this upgrades it.
    /// Guests notice nothing. If that program can't take over, the agent goes on as it was.
    Restart {
        /// The agent's settings
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Do for this machine's agent what needs root, so that the agent can do without
    ///
    /// It makes block devices, and dials KubeVirt's launchers. The package's units run it when it is needed.
    /// Without those, run it as root with --socket, and give the agent that path in BATON_HELPER.
    Helper {
        /// The agent's settings, which the agent's user must not be able to change
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Where to listen for the owner of the agent's data folder [default: its input listens]
        #[arg(long, value_name = "PATH")]
        socket: Option<PathBuf>,
    },
    /// For an agent: keep its guests' vhost-user connections open while it restarts
    #[command(name = baton_host::vhost_user::RELAY_VERB, hide = true)]
    Relay {
        /// It is no child of the agent any more
        #[arg(long = baton_host::vhost_user::DETACHED_FLAG)]
        is_detached: bool,
    },
    /// For an agent: keep its guests' NBD connections open if it crashes
    #[command(name = baton_host::HOLDER_VERB, hide = true)]
    Holder {
        /// Where its input listens
        socket: PathBuf,
        /// It is no child of the agent any more
        #[arg(long = baton_host::vhost_user::DETACHED_FLAG)]
        is_detached: bool,
    },
    /// For an agent: save what the kernel has buffered for a block device
    #[command(name = baton_host::SYNC_VERB, hide = true)]
    SyncDevice { device: std::path::PathBuf },
    /// For an agent: grow a block device, and answer its requests meanwhile
    #[command(name = baton_host::RESIZER_VERB, hide = true)]
    ResizeDevice {
        /// The device's link
        link: String,
        /// Its export
        uri: String,
        /// Its new size
        size_bytes: u64,
    },
    /// For libvirt's hook: tell the agent that the domain on the input is about to start
    #[command(hide = true)]
    NoteStart,
    /// For libvirt's hook: tell the agent that the domain on the input has just migrated or ended
    #[command(hide = true)]
    NoteDeparture {
        /// The log that libvirt keeps of it
        log: PathBuf,
    },
    #[command(flatten)]
    Process(role::Verb),
}

impl Hosts {
    pub fn run(self) -> Result<(), Error> {
        match self.verb {
            Verb::List => self.remote.call(async |api, out| out.list(api.all::<Host>().await?)),
            Verb::Show { name } => {
                self.remote.call(async |api, out| out.one(api.host(&name).await?))
            }
            Verb::Maintenance { name, state } => {
                let change = baton_api::HostChange { maintenance: state == "on" };
                self.remote.call(async |api, out| out.one(api.change_host(&name, change).await?))
            }
            Verb::Evacuate(evacuate) => evacuate.run(&self.remote),
            Verb::Resume(resume) => resume.run(&self.remote),
            Verb::Restart { config } => {
                // An agent takes one such call at a time, and its successor would know nothing of a second.
                let turn = File::open(&config).map_err(Error::file(&config))?;
                turn.lock()?;
                let config = role::load_config(&config).map_err(Error::Role)?;
                baton_host::restart(&config).map_err(|error| Error::Role(error.into()))
            }
            Verb::Helper { config, socket } => {
                let load = || role::load_config(&config);
                let first = load().map_err(Error::Role)?;
                Ok(baton_host::run_helper(first, || load().ok(), socket.as_deref())?)
            }
            Verb::Relay { is_detached } => Ok(baton_host::vhost_user::run_relay(is_detached)?),
            Verb::Holder { socket, is_detached } => {
                Ok(baton_host::run_holder(&socket, is_detached)?)
            }
            Verb::ResizeDevice { link, uri, size_bytes } => {
                Ok(baton_host::run_resizer(link.as_ref(), &uri, size_bytes)?)
            }
            Verb::SyncDevice { device } => Ok(baton_host::run_sync(&device)?),
            Verb::NoteStart => Ok(baton_host::note_start(&io::read_to_string(io::stdin())?)?),
            Verb::NoteDeparture { log } => {
                let xml = io::read_to_string(io::stdin())?;
                baton_host::note_departure(&xml, &log).map_err(Error::file(&log))
            }
            Verb::Process(verb) => verb.run(Role::Host),
        }
    }
}

impl Row for Host {
    const HEADER: &[&str] = &["NAME", "STATE"];

    fn cells(&self) -> Vec<String> {
        let (state, mark) = (
            if self.up { "up" } else { "down" },
            self.maintenance.then_some(", under maintenance"),
        );
        vec![self.name.clone(), format!("{state}{}", mark.unwrap_or_default())]
    }
}
