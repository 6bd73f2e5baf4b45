//! Where the package keeps things on a machine, and setting a role up there.

use std::fs;
use std::io::{Seek, SeekFrom};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::lchown;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::available_parallelism;

use baton_api::FormerNode;
use baton_control::Tokens;
use baton_net::Address;
use baton_node::default_drive;
use baton_proto::{Identity, Role, Version};
use toml::{Table, Value};

use crate::error::Error;
use crate::{remote, role};

const CORES_DEFAULT_MAX: usize = 8;
/// Says why `join` has left the node stopped. It counts until the node has run.
const UNREADY: &str = "/etc/baton/node.unready";

#[derive(clap::Args)]
pub struct Options {
    /// A node's rack; a volume's replicas go to three different ones [default: as before, or the machine's name]
    #[arg(long, value_parser = name)]
    rack: Option<String>,
    /// What a node's rack is in, such as a hall; with three, replicas go to different ones [default: as before]
    #[arg(long, value_parser = name)]
    zone: Option<String>,
    /// How many cores a node uses [default: as before, or half of the machine's, up to 8]
    #[arg(long)]
    cores: Option<u16>,
    /// A node's block devices or folders [default: as before, or a folder in its data folder]
    #[arg(long, value_name = "PATH", value_delimiter = ',', value_parser = drive)]
    drives: Vec<String>,
    /// The most that a node stores, such as 4T, split evenly over its drives [default: as before, or all that they have]
    #[arg(long, value_name = "SIZE", value_parser = crate::size::parse)]
    capacity: Option<u64>,
    /// Where a node or a host finds the controllers, such as baton.example.com:7401 [default: their addresses]
    #[arg(long, value_name = "NAME:PORT", value_delimiter = ',')]
    controllers: Vec<Address>,
    /// Write the configs but start nothing, so that they can be edited first
    #[arg(long)]
    no_start: bool,
    #[command(flatten)]
    paths: Paths,
}

fn name(text: &str) -> Result<String, &'static str> {
    let rule = "use a short name of letters, digits, `.`, `_` and `-`, which starts with a letter or a digit";
    baton_proto::is_valid_name(text).then(|| text.into()).ok_or(rule)
}

/// It is checked before the invitation is used up.
fn drive(path: &str) -> Result<String, String> {
    let path = std::path::absolute(path).map_err(|it| it.to_string())?;
    baton_node::check_drive(&path).map_err(|it| it.to_string())?;
    Ok(path.display().to_string())
}

#[derive(Clone, clap::Args)]
pub struct Paths {
    /// Put etc/ and var/ in this folder, and start nothing
    #[arg(long, value_name = "FOLDER", default_value = "/", value_parser = |it: &str| std::path::absolute(it))]
    root: PathBuf,
}

impl Paths {
    pub fn of_system() -> Self {
        Self { root: "/".into() }
    }

    pub fn is_system(&self) -> bool {
        self.root == Path::new("/")
    }

    pub fn at(&self, path: &str) -> PathBuf {
        self.root.join(path.trim_start_matches('/'))
    }

    pub fn config(&self, role: Role) -> PathBuf {
        self.at(&format!("/etc/baton/{role}.toml"))
    }

    /// Outside a node's `data`, which goes with its disk.
    pub fn credentials(&self, role: Role) -> PathBuf {
        self.at(&format!("/var/lib/baton/credentials/{role}"))
    }

    pub fn etcd_client_credentials(&self) -> PathBuf {
        self.at("/var/lib/baton/credentials/etcd")
    }

    pub fn check_unused(&self, role: Role) -> Result<(), Error> {
        let (config, credentials) = (self.config(role), self.credentials(role));
        if !config.exists() && !credentials.join("cert.pem").exists() {
            return Ok(());
        }
        Err(Error::Conflict(format!(
            "this machine is a cluster's {role} already. To start afresh, remove {}, {} and its data",
            config.display(),
            credentials.display()
        )))
    }

    /// That of the node that has run here, if its data is still there.
    pub fn address_of_own_node(&self) -> Option<IpAddr> {
        let config: baton_node::Config = role::load_config(&self.config(Role::Node)).ok()?;
        baton_daemon::is_labelled(&config.data).then_some(config.address)
    }

    /// The disk that the node here has last reported.
    pub fn disk_of_own_node(&self) -> Option<u64> {
        let config: baton_node::Config = role::load_config(&self.config(Role::Node)).ok()?;
        Some(baton_node::reported_disk(&config.data)?.0)
    }

    pub fn controller_config(&self) -> Result<baton_control::Config, Error> {
        role::load_config(&self.config(Role::Control)).map_err(Error::Role)
    }

    /// The API of the controller on this machine, an admin token for it, and its `ca.pem`.
    pub fn own_controller(&self) -> Result<(String, String, PathBuf), Error> {
        let config = self.controller_config()?;
        let api = remote::url(SocketAddr::new(config.address, config.api_port));
        let token = config.admin_tokens.into_values().next().unwrap_or_default();
        Ok((api, token, config.credentials.join("ca.pem")))
    }

    /// One of the system's users. Another root has none.
    pub fn user(&self, name: &str) -> Result<Option<uzers::User>, Error> {
        let missing =
            || Error::Usage(format!("there is no user {name}: install its package first"));
        self.is_system().then(|| uzers::get_user_by_name(name).ok_or_else(missing)).transpose()
    }

    /// Hands a file, or a folder and its files, to one of the system's users.
    pub fn give(&self, path: &Path, user: &str) -> Result<(), Error> {
        let Some(user) = self.user(user)? else { return Ok(()) };
        let files = fs::read_dir(path).into_iter().flatten().flatten().map(|file| file.path());
        files.chain([path.to_owned()]).try_for_each(|path| {
            // A link is not followed: the folder's owner could point one anywhere.
            lchown(&path, Some(user.uid()), Some(user.primary_group_id()))
                .map_err(Error::file(&path))
        })
    }
}

pub struct Machine {
    name: String,
    address: IpAddr,
    options: Options,
    /// Why a node that has joined again needs an operator before it starts.
    unready_drives: Option<String>,
}

impl Machine {
    /// Bad options are refused here, before a file is written or an invitation is used up.
    pub fn new(name: String, address: IpAddr, options: Options) -> Result<Self, Error> {
        baton_node::check_resources(options.cores.unwrap_or(1), &options.drives, options.capacity)
            .map_err(|error| Error::Usage(error.to_string()))?;
        for drive in options.drives.iter().filter(|_| !options.paths.config(Role::Node).exists()) {
            baton_node::check_drive_is_free(Path::new(drive))
                .map_err(|error| Error::Conflict(format!("{drive}: {error}")))?;
        }
        Ok(Self { name, address, options, unready_drives: None })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn address(&self) -> IpAddr {
        self.address
    }

    pub fn paths(&self) -> &Paths {
        &self.options.paths
    }

    pub fn identity(&self, role: Role) -> Identity {
        Identity::new(role, &self.name)
    }

    /// A member that joins again keeps its config, so no option may say otherwise. A node that was left
    /// stopped can still be given its storage, and stays stopped unless its drives are named.
    pub fn check_options(&mut self, role: Role, address: Option<IpAddr>) -> Result<(), Error> {
        let (path, options) = (self.paths().config(role), &self.options);
        let Options { rack, zone, cores, drives, capacity, controllers, .. } = options;
        let mut differences = Vec::new();
        let mut compare_member = |kept_address, kept_controllers: Option<&[Address]>| {
            let are_others = |kept: &[_]| !controllers.is_empty() && controllers != kept;
            differences.push(("address", address.is_some_and(|it| it != kept_address)));
            differences.push(("controllers", kept_controllers.is_some_and(are_others)));
        };
        match role {
            Role::Control => {
                let Ok(kept) = self.paths().controller_config() else { return Ok(()) };
                compare_member(kept.address, None);
            }
            Role::Host => {
                let Ok(kept) = role::load_config::<baton_host::Config>(&path) else {
                    return Ok(());
                };
                compare_member(kept.address, Some(&kept.controllers));
            }
            Role::Node => {
                let Ok(kept) = role::load_config::<baton_node::Config>(&path) else {
                    return Ok(());
                };
                compare_member(kept.address, Some(&kept.controllers));
                let unready = fs::read_to_string(self.paths().at(UNREADY)).ok();
                let unready = unready.filter(|_| !baton_daemon::is_labelled(&kept.data));
                differences.extend([
                    ("rack", rack.as_ref().is_some_and(|it| *it != kept.rack)),
                    ("cores", cores.is_some_and(|it| it != kept.cores)),
                    ("zone", zone.is_some() && *zone != kept.zone),
                ]);
                if unready.is_none() {
                    differences.extend([
                        (
                            "drives",
                            !drives.is_empty() && !drives.iter().map(Path::new).eq(&kept.drives),
                        ),
                        ("capacity", capacity.is_some() && *capacity != kept.capacity),
                    ]);
                }
                self.unready_drives = unready;
            }
        }
        match differences.into_iter().find(|it| it.1) {
            Some((key, _)) => Err(Error::Conflict(format!(
                "a {role} that joins again keeps its config: leave --{key} out, or first set `{key}` in {}",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    /// Gives a node that an earlier `join` has left stopped the storage that the options name.
    pub fn ready_node(&mut self, former: Option<&FormerNode>) -> Result<(), Error> {
        let Options { drives, capacity, .. } = &self.options;
        if self.unready_drives.is_none() || (drives.is_empty() && capacity.is_none()) {
            return Ok(());
        }
        let mut config: Table =
            role::load_config(&self.paths().config(Role::Node)).map_err(Error::Role)?;
        if !drives.is_empty() {
            config.insert("drives".into(), drives.clone().into());
            self.unready_drives = None;
        }
        self.set_capacity(former, &mut config);
        self.write_config(Role::Node, &config)?;
        self.note_unready_drives()
    }

    /// Returns the address that members dial.
    pub fn configure_controller(
        &self,
        admin_tokens: Tokens,
        read_tokens: Tokens,
        etcd: Vec<String>,
        founded_at: Option<Version>,
    ) -> Result<SocketAddr, Error> {
        let mut config = self.example(Role::Control);
        config.insert("admin_tokens".into(), admin_tokens.into());
        config.insert("read_tokens".into(), read_tokens.into());
        if !etcd.iter().any(|url| url.starts_with("https://")) {
            config.remove("etcd_credentials");
        }
        config.insert("etcd".into(), etcd.into());
        config.extend(founded_at.map(|it| ("founded_at_version".into(), it.0.into())));
        self.write_config(Role::Control, &config)?;
        Ok(SocketAddr::new(self.address, self.paths().controller_config()?.port))
    }

    /// A node that the cluster has known keeps what `former` says, but for the options that are given.
    pub fn configure_member(
        &mut self,
        role: Role,
        controllers: &[String],
        former: Option<&FormerNode>,
    ) -> Result<(), Error> {
        let mut config = self.example(role);
        let named: Vec<_> = self.options.controllers.iter().map(ToString::to_string).collect();
        let controllers = if named.is_empty() { controllers.to_vec() } else { named };
        config.insert("controllers".into(), controllers.into());
        if role == Role::Node {
            let cpus = available_parallelism().map_or(1, usize::from);
            let cores =
                former.map_or((cpus / 2).min(CORES_DEFAULT_MAX), |it| cpus.min(it.cores.into()));
            let cores = self.options.cores.unwrap_or(cores.max(1) as u16);
            let rack =
                self.options.rack.as_ref().or(former.map(|it| &it.rack)).unwrap_or(&self.name);
            config.insert("cores".into(), u32::from(cores).into());
            config.insert("rack".into(), rack.clone().into());
            let zone = self.options.zone.as_ref().or(former.and_then(|it| it.zone.as_ref()));
            config.extend(zone.map(|it| ("zone".into(), it.clone().into())));
            if let Some(former) = former {
                config.insert("port".into(), u32::from(former.port).into());
            }
            match former {
                _ if !self.options.drives.is_empty() => {
                    config.insert("drives".into(), self.options.drives.clone().into());
                }
                Some(former) => self.keep_drives(former, &mut config),
                None => {}
            }
            self.set_capacity(former, &mut config);
            self.note_unready_drives()?;
        }
        // The group comes with the package, which another root may lack.
        if !self.paths().is_system() {
            config.remove("socket_group");
        }
        self.write_config(role, &config)
    }

    /// No controller knows whether a node's config had a limit. So one whose drives are the same as before
    /// gets the room that it had, if they would give it far more.
    fn set_capacity(&self, former: Option<&FormerNode>, config: &mut Table) {
        let as_before = || {
            let node: baton_node::Config = config.clone().try_into().ok()?;
            let FormerNode { drives, drive_capacity_bytes: had, .. } = former?;
            let is_larger = |drive: &String| size_of_drive(Path::new(drive)) / 10 * 9 > *had;
            let is_same = drives.iter().map(Path::new).eq(&node.drive_paths());
            let is_limit = is_same && *had > 0 && drives.iter().any(is_larger);
            let bytes = (is_limit && node.capacity.is_none()).then(|| had * drives.len() as u64)?;
            eprintln!(
                "note: the node keeps the {} that it had. To give it more, change `capacity` in {}",
                crate::size::show(bytes),
                self.paths().config(Role::Node).display()
            );
            Some(bytes)
        };
        if let Some(bytes) = self.options.capacity.or_else(as_before) {
            config.insert("capacity".into(), (bytes.min(i64::MAX as u64) as i64).into());
        }
    }

    /// The default drive is on the system's disk, which a rebuild would fill. Other drives need mounts and
    /// permissions that a fresh system lacks. So the node starts only if it has had the default.
    fn keep_drives(&mut self, former: &FormerNode, config: &mut Table) {
        let (drives, room) = (&former.drives[..], crate::size::show(former.drive_capacity_bytes));
        let data = Path::new(config["data"].as_str().expect("the example has it"));
        let (name, path) = (&self.name, self.paths().config(Role::Node));
        let (path, by_default) = (path.display(), data.display().to_string());
        self.unready_drives = Some(match drives {
            [only] if Path::new(only) == default_drive(data) => return,
            [only] if Path::new(only).ends_with(default_drive(Path::new(""))) => {
                format!("{name} kept its data in {only}, and `data` in {path} is now {by_default}")
            }
            [] => format!(
                "the controller has not seen which drives {name} had. List them as `drives` in {path}, \
                 unless it is to keep its data in {by_default}"
            ),
            _ => {
                config.insert("drives".into(), drives.to_vec().into());
                let drives = drives.join(", ");
                format!(
                    "{name} had the drives {drives}, of up to {room} each, which {path} now lists"
                )
            }
        });
    }

    fn note_unready_drives(&self) -> Result<(), Error> {
        let path = self.paths().at(UNREADY);
        match &self.unready_drives {
            Some(why) => baton_daemon::create_folder(self.paths().at("/etc/baton"))
                .and_then(|()| baton_daemon::write_atomically(&path, why.as_bytes())),
            None if path.exists() => fs::remove_file(&path),
            None => Ok(()),
        }
        .map_err(Error::file(&path))
    }

    /// Why the node must not start yet, and how to go on.
    pub fn unready_drives(&self) -> Option<String> {
        self.unready_drives.as_ref().map(|why| {
            format!(
                "the node is not started, since {why}. Prepare the drives as OPERATIONS.md says, and \
                 run `systemctl enable --now baton-node`"
            )
        })
    }

    /// The role's example config, with this machine's name, address and folders.
    fn example(&self, role: Role) -> Table {
        let text = match role {
            Role::Control => include_str!("../../../../deploy/config/control.toml"),
            Role::Node => include_str!("../../../../deploy/config/node.toml"),
            Role::Host => include_str!("../../../../deploy/config/host.toml"),
        };
        let mut config: Table = text.parse().expect("the examples are TOML");
        for (_, value) in &mut config {
            if let Some(path) = value.as_str().filter(|text| text.starts_with('/')) {
                *value = Value::String(self.paths().at(path).to_string_lossy().into());
            }
        }
        config.insert("name".into(), self.name.clone().into());
        config.insert("address".into(), self.address.to_string().into());
        config
    }

    fn write_config(&self, role: Role, config: &Table) -> Result<(), Error> {
        let text =
            format!("# /usr/share/doc/baton/examples/{role}.toml explains each key.\n\n{config}");
        let (path, folder) = (self.paths().config(role), self.paths().at("/etc/baton"));
        baton_daemon::create_folder(&folder).map_err(Error::file(&folder))?;
        baton_daemon::write_secret(&path, text.as_bytes()).map_err(Error::file(&path))
    }

    /// Checks the roles' configs, and starts their units, now and at every boot, unless the options
    /// forbid that. Returns whether it has started them.
    pub fn start(&self, roles: &[Role]) -> Result<bool, Error> {
        let paths = self.paths();
        for &role in roles {
            role::check(role, &paths.config(role)).map_err(Error::Role)?;
            for path in [paths.config(role), paths.credentials(role)] {
                paths.give(&path, &format!("baton-{role}"))?;
            }
            if role == Role::Node && paths.is_system() && !self.options.drives.is_empty() {
                self.open_drives_to_the_node()?;
            }
            if role != Role::Node || self.unready_drives.is_none() {
                self.start_unit(&format!("baton-{role}"))?;
            }
        }
        Ok(self.starts())
    }

    /// The unit hides every device and folder, and its user owns none.
    fn open_drives_to_the_node(&self) -> Result<(), Error> {
        let (paths, mut unit) = (self.paths(), String::from("[Service]\n"));
        for drive in &self.options.drives {
            paths.give(Path::new(drive), "baton-node")?;
            let quoted = format!("{drive:?}").replace('%', "%%");
            unit += &match Path::new(drive).is_dir() {
                true => format!("ReadWritePaths=-{quoted}\n").replacen("-\"", "\"-", 1),
                // udev gives a device back to root at each boot.
                false => format!(
                    "PrivateDevices=no\nExecStartPre=-+/bin/chown baton-node {}\n",
                    quoted.replace('$', "$$")
                ),
            };
        }
        let folder = paths.at("/etc/systemd/system/baton-node.service.d");
        let file = folder.join("drives.conf");
        fs::create_dir_all(&folder)
            .and_then(|()| fs::write(&file, unit))
            .map_err(Error::file(&file))?;
        run(Command::new("systemctl").arg("daemon-reload")).map(drop)
    }

    pub fn start_unit(&self, unit: &str) -> Result<(), Error> {
        if self.starts() {
            run(Command::new("systemctl").args(["enable", "--quiet", unit]))?;
            run(Command::new("systemctl").args(["restart", unit]))?;
        }
        Ok(())
    }

    fn starts(&self) -> bool {
        self.paths().is_system() && !self.options.no_start
    }
}

/// That of a block device, or of the file system that a folder is on or will be on.
fn size_of_drive(path: &Path) -> u64 {
    match fs::File::open(path).ok().filter(|_| !path.is_dir()) {
        Some(mut device) => device.seek(SeekFrom::End(0)).unwrap_or(0),
        None => (path.ancestors().find_map(|it| rustix::fs::statvfs(it).ok()))
            .map_or(0, |it| it.f_blocks * it.f_frsize),
    }
}

/// Runs a program, and returns what it has printed.
pub fn run(command: &mut Command) -> Result<Vec<u8>, Error> {
    let program = command.get_program().to_string_lossy().into_owned();
    match command.output() {
        Ok(output) if output.status.success() => Ok(output.stdout),
        Ok(output) => {
            Err(Error::Program(program, String::from_utf8_lossy(&output.stderr).trim().into()))
        }
        Err(error) => Err(Error::Program(program, error.to_string())),
    }
}
