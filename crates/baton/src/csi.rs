//! `baton csi`: the two plug-ins of the driver for Kubernetes.

use std::path::PathBuf;

use baton_csi::{KubernetesConfig, NodeConfig};

use crate::error::Error;
use crate::logging::Logging;
use crate::remote::{Remote, runtime};

const EXAMPLES: &str = "\
The Helm chart runs both; see docs/KUBERNETES.md.

Examples:
  baton csi controller --socket /csi/csi.sock --identity pod-1 --kubernetes-host 10.96.0.1
  baton csi node --socket /csi/csi.sock --name h1";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Csi {
    #[command(subcommand)]
    plug_in: PlugIn,
}

#[derive(clap::Subcommand)]
enum PlugIn {
    /// Make volumes and snapshots for the sidecars, and attach volumes for pods and VMs
    Controller {
        /// Where to listen for the sidecars
        #[arg(long, value_name = "PATH")]
        socket: PathBuf,
        /// What tells this controller from the others, such as its pod's name
        #[arg(
            long,
            env = "HOSTNAME",
            value_name = "NAME",
            required_unless_present = "no_attacher"
        )]
        identity: Option<String>,
        /// The address of Kubernetes's API server
        #[arg(
            long,
            env = "KUBERNETES_SERVICE_HOST",
            value_name = "HOST",
            required_unless_present = "no_attacher"
        )]
        kubernetes_host: Option<String>,
        /// Its port
        #[arg(long, env = "KUBERNETES_SERVICE_PORT", value_name = "PORT", default_value_t = 443)]
        kubernetes_port: u16,
        /// The folder with the service account's token, ca.crt and namespace
        #[arg(
            long,
            value_name = "DIR",
            default_value = "/var/run/secrets/kubernetes.io/serviceaccount"
        )]
        service_account: PathBuf,
        /// Only answer CSI's calls, and leave Kubernetes alone
        #[arg(long)]
        no_attacher: bool,
        #[command(flatten)]
        remote: Remote,
        #[command(flatten)]
        logging: Logging,
    },
    /// Give this machine's pods the block devices that its host agent presents
    Node {
        /// Where to listen for kubelet
        #[arg(long, value_name = "PATH")]
        socket: PathBuf,
        /// The name of this Kubernetes node, which its host agent must have too
        #[arg(long)]
        name: String,
        /// Kubelet's folder, at the same path as on the machine
        #[arg(long, value_name = "DIR", default_value = "/var/lib/kubelet")]
        kubelet: PathBuf,
        /// A folder that may hold device nodes, and lasts until the machine's next boot
        #[arg(long, value_name = "DIR", default_value = "/dev/baton-csi")]
        state: PathBuf,
        #[command(flatten)]
        logging: Logging,
    },
}

impl Csi {
    pub fn run(self) -> Result<(), Error> {
        // As a container's first process, it would otherwise ignore this. Nothing needs an orderly end.
        signal_hook::flag::register_conditional_shutdown(
            signal_hook::consts::SIGTERM,
            0,
            std::sync::Arc::new(true.into()),
        )?;
        let failure = |error: baton_csi::Error| Error::Role(error.into());
        match self.plug_in {
            PlugIn::Controller {
                socket,
                identity,
                kubernetes_host,
                kubernetes_port: port,
                service_account,
                no_attacher,
                remote,
                logging,
            } => {
                logging.install();
                let place = kubernetes_host.zip(identity).filter(|_| !no_attacher);
                let kubernetes = place.map(|(host, identity)| KubernetesConfig {
                    host,
                    port,
                    service_account,
                    identity,
                });
                remote.call(async |baton, _| {
                    baton_csi::run_controller(&socket, baton, kubernetes).await.map_err(failure)
                })
            }
            PlugIn::Node { socket, name, kubelet, state, logging } => {
                logging.install();
                runtime()?
                    .block_on(baton_csi::run_node(&socket, NodeConfig { name, kubelet, state }))
                    .map_err(failure)
            }
        }
    }
}
