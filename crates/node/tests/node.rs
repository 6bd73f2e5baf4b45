//! A node in a thread of the test's, which plays the controller.

use std::collections::HashMap;
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};
use std::{fs, thread};

use baton_daemon::{DataFolder, Problem};
use baton_net::{Authority, Credentials, Endpoint, Event, Place, entropy, now};
use baton_node::{Config, ConfigError, Error, run};
use baton_proto::admin::AdminMessage;
use baton_proto::gateway::ControlMessage;
use baton_proto::{Identity, Message, Party, Role};
use mio::{Events, Poll};
use tempfile::TempDir;

struct Fixture {
    config: Config,
    poll: Poll,
    controller: Endpoint,
    heard: Vec<(Party, AdminMessage)>,
    _folder: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let (folder, authority) = (TempDir::new().unwrap(), Authority::generate().unwrap());
        let [control, node] = [(Role::Control, "c1"), (Role::Node, "n1")].map(|(role, name)| {
            let path = folder.path().join(name);
            authority.issue(&Identity::new(role, name), &path).unwrap();
            path
        });
        // An address of its own has every port free.
        let [a, b, c, ..] = entropy().to_le_bytes();
        let address = IpAddr::V4(Ipv4Addr::new(127, a | 128, b, c & 127 | 1));
        let (poll, place) = (Poll::new().unwrap(), Place { address, listen: Some(7401), shard: 0 });
        let controller =
            Endpoint::new(poll.registry(), &Credentials::load(control).unwrap(), place);
        let config = toml::from_str(&format!(
            "name = 'n1'\nrack = 'r1'\naddress = '{address}'\nport = 7410\nmetrics_port = 7402\n\
             cores = 2\ncredentials = {node:?}\ndata = {:?}\ncontrollers = ['{address}:7401']",
            folder.path().join("data")
        ));
        let (config, controller) = (config.unwrap(), controller.unwrap());
        Self { config, poll, controller, heard: Vec::new(), _folder: folder }
    }

    /// As if the node had run before.
    fn label(&self) {
        let credentials = Credentials::load(&self.config.credentials).unwrap();
        let (cluster, member) = (credentials.cluster(), credentials.identity());
        let folder =
            DataFolder::claim(&self.config.data, &cluster.to_string(), &member.to_string());
        folder.unwrap().label(baton_proto::Version::NEWEST).unwrap();
    }

    fn start(&self) {
        let config = self.config.clone();
        thread::spawn(|| run(config).unwrap());
    }

    fn control_until(&mut self, done: impl Fn(&Self) -> bool) {
        let (start, mut events) = (Instant::now(), Events::with_capacity(16));
        while !done(self) {
            assert!(start.elapsed().as_secs() < 20, "stuck after {:?}", self.heard);
            self.poll.poll(&mut events, Some(Duration::from_millis(5))).unwrap();
            assert!(events.iter().all(|event| self.controller.handle_ready(event)));
            self.controller.receive(now());
            while let Some(event) = self.controller.poll_event() {
                match event {
                    Event::Message(
                        _,
                        Message::Admin(AdminMessage::Holds(_) | AdminMessage::Runs(_)),
                    ) => {}
                    Event::Message(from, Message::Admin(said)) => self.heard.push((from, said)),
                    Event::Message(_, Message::Forwarded(forwarded)) => {
                        if let ControlMessage::Admin(said) = forwarded.message {
                            self.heard.push((forwarded.member, said));
                        }
                    }
                    _ => {}
                }
            }
            self.controller.flush(now());
        }
    }

    /// Empty if the port is closed.
    fn ask(&self, request: &str) -> String {
        let answer = TcpStream::connect((self.config.address, 7402)).and_then(|mut stream| {
            write!(stream, "{request} HTTP/1.1\r\n\r\n")?;
            io::read_to_string(stream)
        });
        answer.unwrap_or_default()
    }

    fn answers(&self, request: &str, status: u16) -> bool {
        self.ask(request).starts_with(&format!("HTTP/1.1 {status}"))
    }
}

#[test]
fn a_node_joins_before_its_shards_report_over_its_one_connection_and_is_then_ready() {
    let mut fixture = Fixture::new();
    fixture.start();
    fixture.control_until(|f| f.answers("GET /ready", 200));
    for shard in [0, 1].map(|index| Identity::new(Role::Node, "n1").party(index)) {
        let is_report = |(from, said): &(Party, AdminMessage)| {
            *from == shard && matches!(said, AdminMessage::Report(_))
        };
        fixture.control_until(|f| f.heard.iter().any(is_report));
    }
    let address = SocketAddr::new(fixture.config.address, 7410);
    let joins = AdminMessage::NodeJoins {
        rack: "r1".into(),
        zone: Default::default(),
        shards: 2,
        retiring: 0,
        address,
        catalog: None,
    };
    assert_eq!(fixture.heard[0].1, joins);
    assert_eq!(fixture.controller.stats().opened, 2, "the first only told it the version");
    assert!(fixture.ask("GET /metrics").contains("baton_node_requests_total{shard=\"1\"} 0\n"));
    assert!(fixture.answers("POST /faults/disk-delay?ms=1", 404), "faults must be asked for");
}

#[test]
fn shards_together_claim_no_more_room_than_their_file_system_has() {
    let mut fixture = Fixture::new();
    // So many that each claiming all the free space would show even on a nearly full disk.
    fixture.config.cores = 16;
    fixture.start();
    let capacities = |f: &Fixture| -> HashMap<Party, u64> {
        let reports = f.heard.iter().filter_map(|(from, said)| match said {
            AdminMessage::Report(report) => Some((*from, report.capacity_bytes)),
            _ => None,
        });
        reports.collect()
    };
    fixture.control_until(|f| capacities(f).len() == 16);
    let disk = rustix::fs::statvfs(&fixture.config.data).unwrap();
    assert!(capacities(&fixture).values().sum::<u64>() <= disk.f_blocks * disk.f_frsize);
}

#[test]
fn without_a_controller_a_node_runs_but_is_not_ready() {
    let mut fixture = Fixture::new();
    fixture.config.controllers[0] = std::net::SocketAddr::new(fixture.config.address, 1).into();
    fixture.config.fault_injection = true;
    fixture.label();
    fixture.start();
    let has_turned = |line: &str| line.starts_with("baton_node_turns") && !line.ends_with(" 0");
    fixture.control_until(|f| f.ask("GET /metrics").lines().filter(|l| has_turned(l)).count() == 2);
    assert!(fixture.answers("GET /ready", 503));
    assert!(fixture.answers("POST /faults/disk-delay?ms=1", 200));
    assert!(fixture.answers("POST /faults/disk-delay?ms=soon", 400));
}

#[test]
fn an_empty_node_labels_nothing_until_a_controller_has_told_it_the_version() {
    let mut fixture = Fixture::new();
    let data = fixture.config.data.clone();
    fixture.start();
    // The controller takes no turn yet.
    while !fixture.ask("GET /ready").contains("waiting to hear the cluster's version") {
        thread::sleep(Duration::from_millis(5));
    }
    assert!(!baton_daemon::is_labelled(&data));
    let homes = fs::read(data.join("drive/homes-0")).unwrap();
    assert!(homes.iter().all(|byte| *byte == 0));

    fixture.control_until(|f| f.answers("GET /ready", 200));
    assert!(fs::read_to_string(data.join("baton.toml")).unwrap().contains("format = 20"));
}

#[test]
fn a_second_node_on_the_same_folder_is_refused() {
    let mut fixture = Fixture::new();
    fixture.start();
    fixture.control_until(|f| f.answers("GET /ready", 200));
    let second = run(Config { port: 7500, metrics_port: 7403, ..fixture.config.clone() });
    assert!(matches!(second, Err(Error::Folder(error)) if matches!(error.problem, Problem::InUse)));
}

#[test]
fn a_taken_port_and_another_cluster_each_stop_the_start() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    let config = || fixture.config.clone();
    let _taken = TcpListener::bind((config().address, 7411)).unwrap();
    assert!(matches!(run(config()), Err(Error::Listen { address, .. }) if address.port() == 7411));
    fixture.label();
    let Err(Error::Folder(error)) = run(Config { data: config().data, ..other.config }) else {
        panic!("another cluster's folder was taken");
    };
    assert!(matches!(error.problem, Problem::OtherCluster { .. }));
}

#[test]
fn a_node_that_cannot_open_its_only_drive_ends() {
    let fixture = Fixture::new();
    fs::create_dir(&fixture.config.data).unwrap();
    fs::write(fixture.config.data.join("drive"), "not a folder").unwrap();
    assert!(
        matches!(run(fixture.config), Err(Error::File { path, .. }) if path.ends_with("drive"))
    );
}

/// The kernel may hold a killed process's locks for as long as its last writes take.
#[test]
fn a_drive_that_is_still_locked_stops_the_start_and_is_not_given_up() {
    let fixture = Fixture::new();
    let drives = ["a", "b"].map(|name| fixture.config.data.join(name));
    let config = || Config { drives: drives.to_vec(), ..fixture.config.clone() };
    // So that a start which gets past its drives ends too.
    let _taken = TcpListener::bind((config().address, 7411)).unwrap();
    assert!(matches!(run(config()), Err(Error::Listen { .. })));

    let held = fs::File::open(drives[0].join("logs-0")).unwrap();
    held.lock().unwrap();
    assert!(matches!(run(config()), Err(Error::File { path, .. }) if path == drives[0]));
}

#[test]
fn a_folder_that_is_not_mounted_stops_the_start_and_is_not_given_up() {
    let fixture = Fixture::new();
    let drives = vec![fixture.config.data.join("a"), "/mnt/not-yet/baton".into()];
    let config = Config { drives: drives.clone(), ..fixture.config.clone() };
    // So that a start which gets past its drives ends too.
    let _taken = TcpListener::bind((config.address, 7411)).unwrap();
    assert!(matches!(run(config), Err(Error::File { path, .. }) if path == drives[1]));
}

#[test]
fn a_blank_drive_beside_a_missing_one_is_not_made_a_new_pool() {
    let fixture = Fixture::new();
    let drives = vec![fixture.config.data.join("a"), "/dev/no-such-drive".into()];
    let config = Config { drives, ..fixture.config.clone() };
    // So that a start which gets past its drives ends too.
    let _taken = TcpListener::bind((config.address, 7411)).unwrap();
    assert!(
        matches!(run(config), Err(Error::Pool(error)) if error.to_string().contains("no-such-drive"))
    );
}

#[test]
fn an_only_drive_that_has_lost_a_file_is_kept_and_the_node_starts_empty() {
    let mut fixture = Fixture::new();
    let (data, rubbish) = (fixture.config.data.clone(), vec![0xA5; 1 << 20]);
    fs::create_dir_all(data.join("drive")).unwrap();
    fs::write(data.join("drive/homes-0"), &rubbish).unwrap();
    fixture.start();
    fixture.control_until(|f| f.answers("GET /ready", 200));
    let folders = fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path());
    let mut kept = folders.filter(|path| path.to_string_lossy().contains("drive.damaged-"));
    assert!(fs::read(kept.next().unwrap().join("homes-0")).unwrap() == rubbish);
}

#[test]
fn a_bad_setting_is_named() {
    let good = Fixture::new().config;
    let config = || good.clone();
    let anywhere = IpAddr::V4(Ipv4Addr::UNSPECIFIED);
    for (config, error) in [
        (Config { rack: "row 1".into(), ..config() }, ConfigError::Name("rack")),
        (Config { zone: Some("a/b".into()), ..config() }, ConfigError::Name("zone")),
        (Config { address: anywhere, ..config() }, ConfigError::Address(anywhere)),
        (Config { cores: 0, ..config() }, ConfigError::Cores),
        (Config { port: u16::MAX, ..config() }, ConfigError::Ports),
        (Config { metrics_port: 7411, ..config() }, ConfigError::MetricsPort),
        (Config { drives: vec!["/a".into(); 2], ..config() }, ConfigError::Drives),
        (Config { controllers: Vec::new(), ..config() }, ConfigError::NoController),
    ] {
        assert_eq!(config.check(), Err(error));
    }
}
