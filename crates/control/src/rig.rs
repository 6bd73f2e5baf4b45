//! For tests: a real controller and catalog, whose members are played by the test.

use std::collections::{BTreeSet, HashMap};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use baton_daemon::ClusterVersion;
use baton_net::{Authority, Credentials};
use baton_proto::admin::{AdminMessage, Command, CommandError, Done};
use baton_proto::gateway::ControlMessage;
use baton_proto::{
    Answer, Description, DiskId, Entry, Epoch, Generation, HostId, Identity, NodeId, Op,
};
use baton_proto::{Party, RackId, Record, Reply, Role, ShardId, Stamp, State, Version, VolumeId};
use parking_lot::Mutex;
use serde_json::json;

use crate::catalog::Catalog;
use crate::catalog::rows::{Host, RosterVersion, Volume, VolumeName};
use crate::controller::Controller;
use crate::http::Calls;
use crate::keys::{Keys, Signer};
use crate::members::Links;
use crate::metrics::Metrics;

const HOSTS: [&str; 2] = ["h1", "h2"];

pub struct Rig {
    pub calls: Arc<Calls>,
    pub catalog: Catalog,
    pub members: Arc<Mutex<Members>>,
    _folder: tempfile::TempDir,
}

/// Each volume has one log, for which any shard answers.
#[derive(Default)]
pub struct Members {
    pub volumes: HashMap<VolumeId, State>,
    pub refusing_hosts: BTreeSet<HostId>,
    /// They answer nothing, as if they had no majority.
    pub silent_volumes: BTreeSet<VolumeId>,
    /// The block devices that no export has claimed, on whichever host is asked.
    pub stray_devices: Vec<(Generation, String)>,
    /// The next record that this picks gets no answer, and waits in `delayed`.
    pub delay_next: Option<fn(&Record) -> bool>,
    /// So does every record, while this is set.
    pub delays_all: bool,
    pub delayed: Vec<(VolumeId, Record)>,
    /// All that hosts have been told, in order.
    pub commands: Vec<Command>,
}

fn shards() -> [ShardId; 3] {
    ["n1", "n2", "n3"].map(|name| ShardId { node: NodeId::named(name), index: 0 })
}

impl Rig {
    /// It needs a runtime with several threads.
    pub async fn new() -> Self {
        Self::at(Version::NEWEST).await
    }

    pub async fn at(version: Version) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::generate().unwrap();
        authority.issue(&Identity::new(Role::Control, "c1"), &folder).unwrap();
        authority.save(&folder).unwrap();
        let config: crate::Config = serde_json::from_value(json!({
            "name": "c1", "address": Ipv4Addr::LOCALHOST, "port": 0, "api_port": 0, "metrics_port": 0,
            "credentials": folder.path(), "data": folder.path(), "admin_tokens": {},
        }))
        .unwrap();
        let credentials = Credentials::load(&folder).unwrap();
        let catalog = Catalog::embedded(&folder.path().join("catalog")).unwrap();
        let guard = crate::catalog::Guard::new(&folder.path().join("mark")).unwrap();
        let catalog = catalog.guarded(Arc::new(guard)).unwrap();
        let mut transaction = catalog.unguarded().transaction();
        HOSTS.iter().for_each(|&name| transaction.put(&Host::new(name.into())));
        transaction.put(&RosterVersion(1));
        catalog.begin_run(transaction).await.unwrap();

        let members = Arc::<Mutex<Members>>::default();
        let nodes = shards().map(|it| (Party::Shard(it), Identity::new(Role::Node, "n")));
        let hosts = HOSTS.map(|it| (Party::Host(HostId::named(it)), Identity::new(Role::Host, it)));
        let links = Links::played(&credentials, [&nodes[..], &hosts].concat(), {
            let members = members.clone();
            move |member, message| members.lock().answer(member, message)
        });
        let keys =
            Keys::new(&config, Signer::open(&config, credentials).unwrap(), &catalog, &links);
        let version = ClusterVersion::new(version, Vec::new());
        let metrics = Metrics::new(&mut Default::default());
        let Controller { calls, catalog, .. } =
            Controller::new(config.name, config.upkeep, catalog, links, keys, version, metrics);
        Self { calls, catalog, members, _folder: folder }
    }

    pub async fn add_volume(&self, name: &str) {
        let state = State::new(256, shards().map(|it| (it, RackId(0), DiskId(0))));
        let id = VolumeId(self.members.lock().volumes.len() as u64 + 1);
        let row = json!({
            "name": name, "id": id, "revision": 1, "size_blocks": 256, "placement": state.placement,
            "limits": {}, "limits_version": 0, "highest": 0, "owner_changes": 0, "created_ms": 0,
        });
        self.members.lock().volumes.insert(id, state);
        let mut transaction = self.catalog.transaction();
        transaction.put(&serde_json::from_value::<Volume>(row).unwrap());
        transaction.put(&VolumeName { id, name: name.into(), deleted: false, era: 0 });
        transaction.commit().await.unwrap();
    }

    pub async fn until_a_record_is_delayed(&self) {
        while self.members.lock().delayed.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

impl Members {
    pub fn deliver_delayed(&mut self) {
        for (volume, record) in std::mem::take(&mut self.delayed) {
            self.commit(volume, record);
        }
    }

    pub fn commit(&mut self, volume: VolumeId, record: Record) -> Answer {
        let state = self.volumes.get_mut(&volume).unwrap();
        let stamp = Stamp { epoch: Epoch(1), index: state.applied.index + 1 };
        Answer::Committed { index: stamp.index, outcome: state.apply(&Entry { stamp, record }) }
    }

    fn answer(&mut self, member: Party, message: ControlMessage) -> Option<ControlMessage> {
        match (member, message) {
            (_, ControlMessage::Ping) => Some(ControlMessage::Pong),
            (Party::Shard(shard), ControlMessage::Request(request)) => {
                let (tag, volume, target) = (request.tag, request.volume, Some(shard));
                let answer = self.serve(volume, request.op)?;
                let reply = Reply {
                    tag,
                    volume,
                    epoch: Epoch(1),
                    target,
                    late_ms: 0,
                    share: Default::default(),
                    answer,
                };
                Some(ControlMessage::Reply(reply))
            }
            (Party::Host(host), ControlMessage::Admin(AdminMessage::Command { tag, command })) => {
                self.commands.push(command.clone());
                let result = match command {
                    Command::Export(export) if !self.refusing_hosts.contains(&host) => {
                        Ok(Done::Exported { socket: format!("/{}.sock", export.grant.generation) })
                    }
                    Command::StrayDevices { over } => {
                        self.stray_devices.retain(|it| !over.contains(it));
                        Ok(Done::StrayDevices(self.stray_devices.clone()))
                    }
                    _ => Err(CommandError::Unsupported),
                };
                Some(ControlMessage::Admin(AdminMessage::Done { tag, result }))
            }
            _ => None,
        }
    }

    fn serve(&mut self, volume: VolumeId, op: Op) -> Option<Answer> {
        match op {
            _ if self.silent_volumes.contains(&volume) => None,
            Op::Commit(record)
                if self.delays_all || self.delay_next.take_if(|picks| picks(&record)).is_some() =>
            {
                self.delayed.push((volume, record));
                None
            }
            Op::Commit(record) => Some(self.commit(volume, record)),
            Op::GrowthByRevert { .. } => Some(Answer::Growth { bytes: 0, next: None }),
            Op::Describe => Some(Answer::Description(Box::new(Description {
                state: self.volumes.get(&volume)?.clone(),
                replicas: Vec::new(),
                used_bytes: 0,
                unreadable_extents: 0,
                is_reshaped: true,
                are_copies_whole: true,
                is_fill_stalled: false,
                footprint_bytes: Default::default(),
                replaced_base_bytes: Default::default(),
                clones_on_base: Default::default(),
            }))),
            _ => None,
        }
    }
}
