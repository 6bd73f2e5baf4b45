//! One of a story's clusters, and what a tenant and an operator do to its volumes.

use std::ops::Range;

use baton_api::{Attachment, Exports, Volume};
use baton_local::{Program, Shape};
use baton_nbd_client::Client;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::gate::Clock;
use super::judge::{Disks, State};
use super::program;
use crate::harness::{Api, BATON, Background, TestCluster, temporary_folder, wait_until};

pub const VM: &str = "db";
const BLOCK: usize = 4096;

pub struct Site {
    pub cluster: TestCluster,
    pub clock: Clock,
    /// The VM's, in order. The first has the VM's name.
    volumes: &'static [&'static str],
}

impl Site {
    pub fn start(volumes: &'static [&'static str]) -> Self {
        let (dir, program) = (temporary_folder(), program());
        if program != *BATON {
            // It lays the cluster out itself, at its own version.
            let up = format!("{} up --dir {}", program.display(), dir.path().display());
            let founder = Background::start(&up, &[]);
            wait_until("the cluster was up", || dir.path().join("cluster.json").exists());
            assert!(founder.end_with(Signal::INT).success());
        }
        let shape = Shape::of(dir.path()).unwrap().unwrap_or_default();
        let cluster = TestCluster::in_folder(dir, &shape, &Program::at(program));
        Self { cluster, clock: Clock::default(), volumes }
    }

    pub fn api(&self) -> &Api {
        &self.cluster.api
    }

    /// Those of the VM's volumes that exist under this prefix.
    pub fn volumes(&self, prefix: &str) -> Vec<Volume> {
        let answers =
            self.volumes.iter().map(|it| self.api().get(&format!("volumes/{prefix}{it}")));
        answers.filter(|it| it.status != 404).map(|it| it.ok()).collect()
    }

    /// Attaches them as a VM, unless it runs already. `None` if there are none, or that is refused.
    fn boot(&self, prefix: &str) -> Option<Exports> {
        let volumes = Vec::from_iter(self.volumes(prefix).into_iter().map(|it| it.name));
        let vm = json!({ "name": format!("{prefix}{VM}"), "host": "h2", "volumes": volumes });
        let answer = volumes.first().map(|_| self.api().post("attachments", vm))?;
        (answer.status != 409).then(|| answer.ok::<Attachment>().exports)
    }

    pub fn stop(&self) {
        self.api().delete(&format!("attachments/{VM}")).ok::<Value>();
    }

    /// What a VM that boots on them finds.
    pub fn read(&self, prefix: &str) -> Option<Disks> {
        let disk = |(name, uri): (String, String)| {
            let mut disk = Client::connect(&uri).unwrap();
            let bytes = disk.read(0, disk.size() as u32).unwrap();
            let number = |block: &[u8]| {
                assert!(block[8..] == block[..BLOCK - 8], "{name} has a block that nobody wrote");
                u64::from_le_bytes(*block.first_chunk().unwrap())
            };
            (name[prefix.len()..].to_owned(), bytes.chunks(BLOCK).map(number).collect())
        };
        Some(self.boot(prefix)?.into_iter().map(disk).collect())
    }

    /// 0 is a trim.
    pub fn write(&self, volume: &str, blocks: Range<usize>, number: u64) {
        let mut disk = Client::connect(&self.boot("").unwrap()[volume]).unwrap();
        let offset = (blocks.start * BLOCK) as u64;
        match number {
            0 => disk.trim(offset, (blocks.len() * BLOCK) as u32).unwrap(),
            _ => disk.write(offset, &bytes(&vec![number; blocks.len()])).unwrap(),
        }
    }

    pub fn create(&self, volume: &str, blocks: usize) {
        let new = json!({ "name": volume, "size_bytes": blocks * BLOCK });
        self.api().post("volumes", new).ok::<Volume>();
    }

    pub fn grow(&self, volume: &str, blocks: usize) {
        let change = json!({ "size_bytes": blocks * BLOCK });
        self.api().call("PATCH", &format!("volumes/{volume}"), change).ok::<Volume>();
    }

    /// Deletes them, and whatever has them attached.
    pub fn clear(&self, prefix: &str) {
        for Volume { name, attachment, .. } in self.volumes(prefix) {
            if let Some(attachment) = attachment {
                self.api().delete(&format!("attachments/{attachment}")).ok::<Value>();
            }
            self.api().delete(&format!("volumes/{name}")).ok::<Value>();
        }
    }

    /// What a clone of a new snapshot of the first volume has. `None` if either is refused.
    pub fn read_a_clone(&self) -> Option<Vec<u64>> {
        let snapshot = json!({ "name": "to-clone", "volumes": [VM] });
        let from = json!({ "snapshot": "to-clone", "volume": VM });
        let clone = json!({ "name": format!("clone-{VM}"), "from": from });
        for (path, body) in [("snapshots", snapshot), ("volumes", clone)] {
            let answer = self.api().post(path, body);
            assert!(answer.status < 500, "{answer:?}");
        }
        let blocks = self.read("clone-").and_then(|mut it| it.remove(VM));
        self.clear("clone-");
        self.api().delete("snapshots/to-clone").ok::<Value>();
        blocks
    }

    /// A volume never shrinks, so a standby keeps the size of an update that it has undone.
    pub fn as_kept(&self, state: &State) -> State {
        let (mut state, record) = (state.clone(), self.standby());
        for volume in self.volumes("").iter().filter(|it| record["volumes"][&it.name] == it.id) {
            if let Some(blocks) = state.disks.get_mut(&volume.name) {
                blocks.resize(blocks.len().max(volume.size_bytes as usize / BLOCK), 0);
            }
        }
        state
    }

    /// Its record, or null.
    pub fn standby(&self) -> Value {
        let answer = self.api().get(&format!("standbys/{VM}"));
        if answer.status == 404 { Value::Null } else { answer.ok() }
    }
}

pub fn bytes(blocks: &[u64]) -> Vec<u8> {
    blocks.iter().flat_map(|it| it.to_le_bytes().repeat(BLOCK / 8)).collect()
}
