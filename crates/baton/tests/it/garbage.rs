//! Garbage and huge frames, on any port or socket, are turned away and harm nothing.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;

use baton_local::{Process, Role};
use baton_nbd_client::wire::{Command, Request};
use baton_nbd_client::{Client, Uri};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::harness::{GIB, MIB, PATIENCE, TestCluster, noise, run};

/// What a listener is offered, and how much a process may grow by all such offers together.
const FLOOD_MIB: u64 = 256;
const GROWTH_MIB_MAX: u64 = 128;

/// Runs an attack while a VM writes and reads on `h1`, and checks that nothing came of it.
fn withstand(attack: impl FnOnce(&TestCluster) + Send) {
    let cluster = TestCluster::start();
    let exports = cluster.api.vm("bystander", "h1", &["busy"], GIB).exports;
    let mut disk = Client::connect(&exports["busy"]).unwrap();
    disk.write(0, &noise(0, 4096)).unwrap();
    cluster.api.wait_healthy("busy");
    let epoch = cluster.api.volume("busy").epoch;
    let peak_mib = |process: &Process| process.usage().peak_rss_bytes / MIB;
    let peaks: Vec<_> = cluster.processes().iter().map(peak_mib).collect();

    thread::scope(|scope| {
        let attacker = scope.spawn(|| attack(&cluster));
        for seed in (1..).take_while(|_| !attacker.is_finished()) {
            let data = noise(seed, 4096);
            disk.write(0, &data).unwrap();
            assert!(disk.read(0, 4096).unwrap() == data);
        }
    });

    for (process, before) in cluster.processes().iter().zip(peaks) {
        process.wait_ready(PATIENCE).unwrap();
        let growth = peak_mib(process) - before;
        assert!(growth <= GROWTH_MIB_MAX, "{} grew by {growth} MiB", process.name());
    }
    assert_eq!(cluster.api.volume("busy").epoch, epoch);
    cluster.api.vm("newcomer", "h2", &["new"], GIB);
}

/// Sends `opening`, and then `filler` over and over, until the other end hangs up as it must.
#[track_caller]
fn assert_hangs_up(mut stream: impl Write, opening: &[u8], filler: &[u8], what: &str) {
    let mut flood = (0..FLOOD_MIB * MIB / filler.len() as u64).map(|_| filler);
    let sent = stream.write_all(opening).and_then(|()| flood.try_for_each(|b| stream.write_all(b)));
    let hung_up = matches!(
        sent.as_ref().map_err(io::Error::kind),
        Err(ErrorKind::BrokenPipe | ErrorKind::ConnectionReset)
    );
    assert!(hung_up, "{what}, after {:?}: {sent:?}", String::from_utf8_lossy(opening));
}

/// As the kernel lists them, so that no port added later is missed.
fn ports(process: &Process) -> Vec<SocketAddr> {
    let listing = run(&format!("ss -Hltn src {}", process.entry().address)).ok();
    let port = |line: &str| line.split_whitespace().nth(3).unwrap().parse().unwrap();
    listing.lines().map(port).collect()
}

fn dial(port: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(port).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.set_write_timeout(Some(PATIENCE)).unwrap();
    stream
}

#[test]
fn every_port_hangs_up_on_a_stranger() {
    withstand(|cluster| {
        let huge_body = format!(
            "POST /v1/volumes HTTP/1.1\r\nHost: baton\r\nAuthorization: Bearer {}\r\n\
             Content-Type: application/json\r\nContent-Length: 4294967296\r\n\r\n",
            cluster.token()
        );
        let (random, letters) = (noise(1, 65_536), vec![b'a'; 65_536]);
        let attacks: [(&[u8], &[u8]); 7] = [
            (b"", &random),
            (b"", &[0; 65_536]),
            (b"", &[0xff; 65_536]),
            // A TLS record that starts a 16 MiB ClientHello.
            (b"\x16\x03\x01\x40\x00\x01\xff\xff\xff", &random),
            (b"GET /", &letters),
            (b"GET /ready HTTP/1.1\r\nEndless: ", &letters),
            (huge_body.as_bytes(), &letters),
        ];
        let ports: Vec<_> = cluster.processes().iter().flat_map(ports).collect();
        assert!(ports.len() > cluster.processes().len(), "{ports:?}");

        // Those who start to speak and then fall silent must hold up nobody meanwhile.
        let mut silent = Vec::new();
        for &port in &ports {
            for opening in [&b""[..], b"\x16\x03\x01\x40", b"GET /rea"].repeat(10) {
                silent.push_mut(dial(port)).write_all(opening).unwrap();
            }
            for (opening, filler) in attacks {
                assert_hangs_up(dial(port), opening, filler, &port.to_string());
            }
        }
    });
}

/// TLS with the certificate of `h2`, past the handshake.
fn dial_as_member(cluster: &TestCluster, to: &Process, port: SocketAddr) -> impl Write + use<> {
    let file = |name| cluster.dir().join("credentials/h2").join(name);
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(file("ca.pem")).unwrap()).unwrap();
    let certificate = CertificateDer::from_pem_file(file("cert.pem")).unwrap();
    let key = PrivateKeyDer::from_pem_file(file("key.pem")).unwrap();
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    let config = ClientConfig::builder().with_root_certificates(roots);
    let config = config.with_client_auth_cert(vec![certificate], key).unwrap();
    let name = format!("{}.baton.invalid", to.role().as_str()).try_into().unwrap();
    let mut tls =
        StreamOwned::new(ClientConnection::new(Arc::new(config), name).unwrap(), dial(port));
    tls.conn.complete_io(&mut tls.sock).unwrap();
    tls
}

#[test]
fn nodes_and_controllers_hang_up_on_a_member_that_talks_nonsense() {
    withstand(|cluster| {
        for process in cluster.with_role(Role::Node).chain(cluster.with_role(Role::Control)) {
            let entry = process.entry();
            let http = [entry.metrics, entry.api.unwrap_or_default()].concat();
            let mut ports = ports(process);
            ports.retain(|port| !http.contains(&port.to_string()));
            assert!(!ports.is_empty());
            for port in ports {
                for frame_bytes in [0, 1, 100, 4 * MIB as u32, 4 * MIB as u32 + 1, u32::MAX] {
                    let tls = dial_as_member(cluster, process, port);
                    let filler = noise(frame_bytes.into(), 65_536);
                    assert_hangs_up(tls, &frame_bytes.to_le_bytes(), &filler, process.name());
                }
            }
        }
    });
}

#[test]
fn an_export_hangs_up_on_nonsense_and_applies_none_of_it() {
    withstand(|cluster| {
        let export = &cluster.api.vm("rogue", "h1", &["disk"], 8 * GIB).exports["disk"];
        let (socket, random) = (export.parse::<Uri>().unwrap().socket, noise(1, 65_536));

        let huge_option = b"\0\0\0\x01IHAVEOPT\0\0\0\x07\xff\xff\xff\xff";
        for opening in [&b""[..], b"\0\0\0\x01", huge_option] {
            let stream = UnixStream::connect(&socket).unwrap();
            stream.set_write_timeout(Some(PATIENCE)).unwrap();
            assert_hangs_up(stream, opening, &random, "the handshake");
        }

        let open = || Client::connect(export).unwrap().into_stream();
        let header = |command, length| Request { command, cookie: 0, offset: 0, length }.encode();
        assert_hangs_up(open(), b"", &random, "the export");
        assert_hangs_up(open(), &header(Command::Write, u32::MAX - 511), &random, "the export");
        assert_hangs_up(open(), &header(Command::Read, u32::MAX - 511), &random, "the export");

        // A write that ends early, and 32 GiB of reads whose answers are never collected.
        open().write_all(&[&header(Command::Write, 8192), &random[..4096]].concat()).unwrap();
        let mut hoarder = open();
        hoarder.write_all(&header(Command::Read, 32 * MIB as u32).repeat(1024)).unwrap();
        hoarder.read_exact(&mut [0]).unwrap();

        let data = Client::connect(export).unwrap().read(0, MIB as u32).unwrap();
        assert!(data.iter().all(|&byte| byte == 0));
    });
}
