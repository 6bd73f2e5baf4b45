//! Baton's driver for Kubernetes. docs/KUBERNETES.md is its guide.
//!
//! - [`run_controller`] serves CSI's controller calls to the official provisioner, resizer and snapshotter.
//!   It is also its own attacher, since CSI's calls don't say whether a second node is a migration.
//! - [`run_node`] gives pods the block devices that the host's agent presents. It has no credentials and
//!   no part in I/O, so it can be killed or upgraded under running guests.

mod access;
mod attacher;
mod controller;
mod grant;
mod grpc;
mod kubernetes;
pub mod messages;
mod node;

use std::io;
use std::path::{Path, PathBuf};
use std::pin::Pin;

pub use crate::kubernetes::KubernetesConfig;
pub use crate::node::NodeConfig;

/// The name by which Kubernetes knows the driver.
pub const DRIVER: &str = "baton.csi";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("can't serve at {}: {source}", path.display())]
    Socket { path: PathBuf, source: io::Error },
    #[error("can't use the service account in {}: {source}", folder.display())]
    ServiceAccount { folder: PathBuf, source: io::Error },
}

/// It ends only with an error. The box keeps the driver's code in this crate.
pub type Run<'a> = Pin<Box<dyn Future<Output = Result<(), Error>> + 'a>>;

/// With no `kubernetes`, it attaches nothing unless it is called.
pub fn run_controller<'a>(
    socket: &'a Path,
    baton: &'a baton_api::Client,
    kubernetes: Option<KubernetesConfig>,
) -> Run<'a> {
    Box::pin(async move {
        let serve = grpc::serve(socket, controller::Controller::new(baton.clone()));
        let Some(config) = kubernetes else { return serve.await };
        let api = kubernetes::Api::new(&config)?;
        tokio::select! {
            failure = serve => failure,
            never = attacher::run(api, baton, &config.identity) => match never {},
        }
    })
}

pub fn run_node(socket: &Path, config: NodeConfig) -> Run<'_> {
    Box::pin(async move {
        let node = node::Node::new(config);
        tokio::select! {
            failure = grpc::serve(socket, node.clone()) => failure,
            never = node.release_pins() => match never {},
        }
    })
}

fn if_found<T>(answer: Result<T, baton_api::Error>) -> Result<Option<T>, baton_api::Error> {
    match answer {
        Err(error) if error.code() == Some(baton_api::Code::NotFound) => Ok(None),
        answer => answer.map(Some),
    }
}

/// For a name that must fit in 128 characters, and be the same for the same text alone.
fn digest(text: &str) -> String {
    hex::encode(&ring::digest::digest(&ring::digest::SHA256, text.as_bytes()).as_ref()[..16])
}
