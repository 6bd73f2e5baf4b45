//! What a cluster is made of, and where each part lives.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};

use baton_proto::Version;
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

use crate::manifest::{read_json, write_json};
use crate::subnet::{self, Reservation, Subnet};
use crate::{Entry, Error, Role};

const TOKEN_CHARS: usize = 40;
const DRIVES_MAX: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub nodes: usize,
    pub racks: usize,
    /// Without it, no node names a zone.
    #[serde(default)]
    pub zones: Option<usize>,
    pub hosts: usize,
    pub cores_per_node: usize,
    pub drives_per_node: usize,
    /// The CPU of each shard, node by node. Empty if they have none of their own.
    #[serde(default)]
    pub cpus: Vec<usize>,
    pub controllers: usize,
    /// Empty for the embedded catalog.
    pub etcd: Vec<String>,
    /// Of each node, split evenly over its drives. Without it, each takes the whole file system for its own.
    pub capacity_bytes: Option<u64>,
    /// Each node takes all of that at its start.
    #[serde(default)]
    pub preallocate: bool,
    /// How long a node may be away before its replicas are rebuilt elsewhere.
    pub repair_grace_s: Option<u64>,
    /// How long after the start, or a fault, nothing is balanced.
    #[serde(default)]
    pub hold_down_s: Option<u64>,
    /// Each node's `emulate` table.
    #[serde(default)]
    pub emulate: Option<BTreeMap<String, u32>>,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            nodes: 3,
            racks: 3,
            zones: None,
            hosts: 2,
            cores_per_node: 1,
            drives_per_node: 1,
            cpus: Vec::new(),
            controllers: 1,
            etcd: Vec::new(),
            capacity_bytes: None,
            preallocate: false,
            repair_grace_s: None,
            hold_down_s: None,
            emulate: None,
        }
    }
}

impl Shape {
    /// The shape of the cluster that the folder holds, if it holds one.
    pub fn of(dir: &Path) -> Result<Option<Self>, Error> {
        Ok(Layout::read(dir)?.map(|layout| layout.shape))
    }

    fn check(&self) -> Result<(), Error> {
        let ranges = [
            ("nodes", self.nodes, 1..=subnet::NODES_MAX),
            ("racks", self.racks, 1..=self.nodes),
            ("zones", self.zones.unwrap_or(1), 1..=self.racks),
            ("hosts", self.hosts, 0..=subnet::HOSTS_MAX),
            ("cores per node", self.cores_per_node, 1..=subnet::CORES_MAX),
            ("drives per node", self.drives_per_node, 1..=DRIVES_MAX),
            ("controllers", self.controllers, 1..=subnet::CONTROLLERS_MAX),
        ];
        if let Some((what, count, range)) = ranges.iter().find(|(_, n, range)| !range.contains(n)) {
            let (least, most) = (range.start(), range.end());
            return Err(Error::Shape(format!("{what} must be {least} to {most}, not {count}")));
        }
        if self.controllers > 1 && self.etcd.is_empty() {
            return Err(Error::Shape("several controllers need etcd to share a catalog".into()));
        }
        Ok(())
    }

    /// The first key that differs, with its value here and there.
    fn difference(&self, other: &Self) -> Option<(String, String, String)> {
        let [ours, theirs] = [self, other].map(|shape| serde_json::json!(shape));
        let (key, value) = ours.as_object()?.iter().find(|(key, value)| theirs[key] != **value)?;
        Some((key.replace('_', "-"), value.to_string(), theirs[key].to_string()))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Layout {
    #[serde(skip)]
    pub dir: PathBuf,
    pub shape: Shape,
    pub subnet: Subnet,
    pub token: String,
    pub read_token: String,
    pub founded_at: Version,
}

pub struct Member {
    pub role: Role,
    /// Among those of its role.
    pub index: usize,
    pub name: String,
    pub rack: Option<String>,
    pub zone: Option<String>,
    pub address: Ipv4Addr,
}

impl Layout {
    /// The folder's layout, drawn up now if it has none.
    pub fn open(dir: &Path, shape: &Shape) -> Result<(Self, Reservation), Error> {
        shape.check()?;
        if let Some(layout) = Self::read(dir)? {
            if let Some((key, has, asked)) = layout.shape.difference(shape) {
                return Err(Error::OtherShape { dir: dir.to_owned(), key, has, asked });
            }
            let reservation = layout.subnet.reserve()?;
            return Ok((layout, reservation));
        }
        let (subnet, reservation) = Subnet::draw()?;
        let [token, read_token] =
            [(); 2].map(|()| Alphanumeric.sample_string(&mut rand::rng(), TOKEN_CHARS));
        let (shape, founded_at) = (shape.clone(), Version::NEWEST);
        let layout = Self { dir: dir.to_owned(), shape, subnet, token, read_token, founded_at };
        write_json(&Self::path(dir), &layout)?;
        Ok((layout, reservation))
    }

    fn read(dir: &Path) -> Result<Option<Self>, Error> {
        Ok(read_json(&Self::path(dir))?.map(|layout| Self { dir: dir.to_owned(), ..layout }))
    }

    fn path(dir: &Path) -> PathBuf {
        dir.join("layout.json")
    }

    /// Controllers first, then nodes, then hosts.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        let Shape { controllers, nodes, racks, zones, hosts, .. } = self.shape;
        let roles =
            [(Role::Control, 'c', controllers), (Role::Node, 'n', nodes), (Role::Host, 'h', hosts)];
        roles.into_iter().flat_map(move |(role, letter, count)| {
            (0..count).map(move |index| Member {
                role,
                index,
                name: format!("{letter}{}", index + 1),
                rack: (role == Role::Node).then(|| format!("r{}", index % racks + 1)),
                zone: zones
                    .filter(|_| role == Role::Node)
                    .map(|it| format!("z{}", index % racks % it + 1)),
                address: self.subnet.address(role, index),
            })
        })
    }

    pub fn entry(&self, member: &Member, program: &Path) -> Entry {
        let (program, config) = (program.to_string_lossy(), self.config(member));
        let argv = [&program, member.role.as_str(), "run", "--config", &config.to_string_lossy()];
        Entry {
            role: member.role,
            name: member.name.clone(),
            rack: member.rack.clone(),
            zone: member.zone.clone(),
            pid: 0,
            address: member.address,
            data: self.data(member),
            drives: self.drives(member),
            runtime: self.runtime(member),
            metrics: format!("http://{}/metrics", self.metrics(member)),
            api: (member.role == Role::Control).then(|| self.api(member.address)),
            log: self.logs().join(format!("{}.log", member.name)),
            argv: argv.map(String::from).into(),
        }
    }

    pub fn api(&self, controller: Ipv4Addr) -> String {
        format!("http://{controller}:{}", self.subnet.api_port())
    }

    pub fn metrics(&self, member: &Member) -> SocketAddrV4 {
        SocketAddrV4::new(member.address, self.subnet.metrics_port())
    }

    pub fn data(&self, member: &Member) -> PathBuf {
        self.dir.join(&member.name)
    }

    /// Only a node has any. It makes these folders itself, as it must after `data` is emptied.
    pub fn drives(&self, member: &Member) -> Vec<PathBuf> {
        let data = self.data(member);
        match (member.role, self.shape.drives_per_node) {
            (Role::Node, 1) => vec![data.join("drive")],
            (Role::Node, count) => (1..=count).map(|it| data.join(format!("drive-{it}"))).collect(),
            _ => Vec::new(),
        }
    }

    /// Only a node has one, and makes it itself.
    pub fn runtime(&self, member: &Member) -> Option<PathBuf> {
        (member.role == Role::Node).then(|| self.dir.join("runtime").join(&member.name))
    }

    pub fn authority(&self) -> PathBuf {
        self.dir.join("authority")
    }

    pub fn credentials(&self, member: &Member) -> PathBuf {
        self.dir.join("credentials").join(&member.name)
    }

    pub fn config(&self, member: &Member) -> PathBuf {
        self.configs().join(format!("{}.toml", member.name))
    }

    pub fn configs(&self) -> PathBuf {
        self.dir.join("config")
    }

    pub fn logs(&self) -> PathBuf {
        self.dir.join("logs")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_addresses_and_token_and_refuses_another_shape() {
        let dir = tempfile::tempdir().unwrap();
        let (first, _) = Layout::open(dir.path(), &Shape::default()).unwrap();
        let (second, _) = Layout::open(dir.path(), &Shape::default()).unwrap();
        assert_eq!((first.subnet, first.token), (second.subnet, second.token));

        let refusal = Layout::open(dir.path(), &Shape { hosts: 5, ..Shape::default() }).err();
        assert!(refusal.unwrap().to_string().contains("hosts = 2, not 5"));
    }

    #[test]
    fn nodes_are_spread_evenly_over_the_racks() {
        let dir = tempfile::tempdir().unwrap();
        let (layout, _) =
            Layout::open(dir.path(), &Shape { nodes: 5, ..Shape::default() }).unwrap();
        let racks: Vec<_> = layout.members().filter_map(|member| member.rack).collect();
        assert_eq!(racks, ["r1", "r2", "r3", "r1", "r2"]);
    }
}
