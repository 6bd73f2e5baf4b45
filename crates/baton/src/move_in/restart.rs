//! Saving and restoring a guest, which is how its running disks get `error_policy='stop'`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::timeout;

use super::definition::{Definition, private_file};
use crate::error::Error;
use crate::libvirt::Domain;
use crate::qemu::items;
use crate::tool::QEMU_IMG;

const DIAL_TIME: Duration = Duration::from_secs(5);

/// Refuses a guest that could be saved and then not restored, or only on other data.
pub async fn check_restorable(domain: &Domain) -> Result<(), Error> {
    let refuse = |why: String| {
        Err(Error::Conflict(format!(
            "that guest can't be saved and restored, since {why}. Mend that, or set \
             error_policy='stop' at its next start"
        )))
    };
    let (definition, mut qemu) = (Definition::current(domain).await?, domain.monitor());
    let status = qemu.status().await?;
    if !domain.is_persistent().await? {
        return refuse("it is transient".into());
    } else if !matches!(status.as_str(), Some("running" | "paused" | "prelaunch")) {
        return refuse(format!("its state is {status}"));
    }

    // Only QEMU has the paths of a pool's volumes.
    let nodes = qemu.ask("query-named-block-nodes", json!({ "flat": true })).await?;
    // Only from version 10 does a node say so. That QEMU restores a paused guest with its disks inactive.
    if status != "running" && items(&nodes).any(|it| it["active"].is_boolean()) {
        return refuse(
            "it is paused, and this QEMU would then let none of its disks change".into(),
        );
    }
    let files = items(&nodes).filter(|it| it["drv"] == "file" || it["drv"] == "host_device");
    let images = files.filter_map(|it| it["file"].as_str()).map(PathBuf::from);
    let images =
        Vec::from_iter(images.filter(|it| it.is_absolute() && !it.starts_with("/dev/fdset")));
    // A path that this user may not see is taken to be there.
    let is_gone = |path: &&PathBuf| matches!(path.try_exists(), Ok(false));
    if let Some(path) = [definition.paths(), definition.paths_in_arguments()]
        .iter()
        .flatten()
        .chain(&images)
        .find(is_gone)
    {
        return refuse(format!("{} is gone", path.display()));
    }
    if let Some(open) = open_files(domain) {
        let is_replaced = |path: &&PathBuf| identity(path).is_some_and(|it| !open.contains(&it));
        if let Some(path) = images.iter().find(is_replaced) {
            return refuse(format!("another file has taken the place of {}", path.display()));
        }
    }

    for source in remote_sources(&nodes) {
        let dial = QEMU_IMG.run(|it| it.args(["info", "--force-share", "-f", "raw", source]));
        // A server that takes one client at a time keeps this one waiting.
        if let Ok(Err(error)) = timeout(DIAL_TIME, dial).await
            && !error.to_string().contains("Permission denied")
        {
            return refuse(format!("{source} can't be opened again: {error}"));
        }
    }

    for (what, needed, list) in [
        ("an active network", definition.values("source", &["network"]), "net-list"),
        ("an active pool", definition.values("source", &["pool"]), "pool-list"),
        ("a secret", definition.values("secret", &["uuid", "usage"]), "secret-list"),
    ] {
        for name in needed {
            let list = domain.ask_libvirt(&[list]).await?;
            if !list.lines().any(|it| format!("{it} ").contains(&format!(" {name} "))) {
                return refuse(format!("it needs {what} {name}"));
            }
        }
    }
    Ok(())
}

/// QEMU's names of the sources on a network that this program can try, since they take no secret.
fn remote_sources(nodes: &Value) -> impl Iterator<Item = &str> {
    let is_remote =
        |it: &&Value| ["nbd", "http", "https", "ftp", "ftps"].iter().any(|kind| it["drv"] == *kind);
    let names = items(nodes).filter(is_remote).filter_map(|it| it["file"].as_str());
    names.filter(|it| !it.contains("secret") && !it.contains("tls-creds"))
}

/// libvirt keeps the saved guest, so any later `virsh start` resumes it.
pub async fn stop_on_errors(domain: &Domain, targets: &[&str]) -> Result<(), Error> {
    domain.virsh("managedsave", &[]).await?;
    let edited = async {
        let saved = domain.virsh("managedsave-dumpxml", &["--security-info"]).await?;
        let mut saved = Definition::parse(saved)?;
        targets.iter().for_each(|it| saved.stop_on_errors(it));
        let file = private_file(saved.as_str())?;
        domain.virsh("managedsave-define", &["--xml", &file.path().to_string_lossy()]).await
    };
    let edited = edited.await;
    domain.virsh("start", &[]).await.map_err(|error| {
        Error::Unfinished(format!("{error}. The guest is saved, and `virsh start` resumes it"))
    })?;
    edited.map(drop)
}

/// The regular files that the domain's QEMU has open, if this user may see that process.
fn open_files(domain: &Domain) -> Option<Vec<(u64, u64)>> {
    let option = format!("\0-uuid\0{}\0", domain.uuid());
    let is_qemu = |process: &PathBuf| {
        fs::read(process.join("cmdline"))
            .is_ok_and(|it| String::from_utf8_lossy(&it).contains(&option))
    };
    let qemu = fs::read_dir("/proc").ok()?.flatten().map(|it| it.path()).find(is_qemu)?;
    let descriptors = fs::read_dir(qemu.join("fd")).ok()?.flatten();
    Some(Vec::from_iter(descriptors.filter_map(|it| identity(&it.path()))))
        .filter(|it| !it.is_empty())
}

fn identity(file: &Path) -> Option<(u64, u64)> {
    fs::metadata(file).ok().filter(|it| it.is_file()).map(|it| (it.dev(), it.ino()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_that_takes_a_secret_is_tried_before_a_save() {
        baton_known_bug::known_bug!("L916" fails with "is not tried");
        let file =
            r#"json:{"driver": "iscsi", "portal": "san", "password-secret": "libvirt-1-secret"}"#;
        let nodes = json!([{ "drv": "iscsi", "file": file }]);
        assert!(remote_sources(&nodes).eq([file]), "it is not tried");
    }
}
