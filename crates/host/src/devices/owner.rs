//! Which agent a folder's devices belong to. Their names don't say, so a second would take the first's for strays.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;

use super::kernel;
use crate::sockets::Sockets;

/// Fails if another agent has the folder, and is running or has left devices there. Keep the result open.
pub fn claim_folder(sockets: &Sockets, name: &str) -> io::Result<File> {
    let path = sockets.links().with_extension("owner");
    let file = File::options().append(true).create(true).mode(0o600).open(&path)?;
    let (is_running, owner) = (file.try_lock().is_err(), fs::read_to_string(&path)?);
    let ours = format!("{name} of cluster {}", sockets.cluster_tag());
    if owner == ours {
        return Ok(file);
    }
    let has_devices = kernel::devices()?.keys().any(|it| it.starts_with(sockets.links()));
    if is_running || has_devices && !owner.is_empty() {
        return Err(io::Error::other(format!(
            "agent {owner} has its block devices there: set `sockets` to a folder of this agent's own"
        )));
    }
    fs::write(path, ours).map(|()| file)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// H976.
    #[test]
    fn a_second_agent_with_devices_is_kept_out_of_the_firsts_folder() {
        let dir = tempfile::tempdir().unwrap();
        let claim = |cluster, name| {
            claim_folder(&Sockets::prepare(dir.path(), cluster, None).unwrap(), name)
        };
        let first = claim("c", "h1").unwrap();
        assert!(claim("c", "h2").is_err() && claim("d", "h1").is_err());
        drop(first);
        claim("d", "h1").unwrap();
    }
}
