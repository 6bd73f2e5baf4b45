//! A program of its own, which plays libvirt inside the guests of `hypervisor.sh` and `kubelet.sh`.
//!
//! Its argument is the socket to listen at. It has one domain, and reads a change of that from each line of
//! its input: `start DEVICE`, `destroy` or `migrate`.

use std::io::{self, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Mutex;
use std::{env, thread};

const GET_XML: u32 = 14;
const GET_STATE: u32 = 212;
const LIST_DOMAINS: u32 = 273;
const LIFECYCLE_EVENT: u32 = 318;
const NO_DOMAIN: [u32; 3] = [42, 10, 0];
/// An empty name, a UUID and a number.
const DOMAIN: [u32; 6] = [0, 9, 9, 9, 9, 1];

struct Daemon {
    client: Option<UnixStream>,
    /// The disk of the domain, while that runs.
    device: Option<String>,
}

static DAEMON: Mutex<Daemon> = Mutex::new(Daemon { client: None, device: None });

fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

impl Daemon {
    fn send(&self, [procedure, kind, status]: [u32; 3], body: &[u8]) {
        let header = words(&[28 + body.len() as u32, 0x2000_8086, 1, procedure, kind, 0, status]);
        // The agent may have been killed.
        self.client.iter().for_each(|mut it| drop(it.write_all(&[&header, body].concat())));
    }

    fn answer(&self, procedure: u32) {
        let (status, body) = match (procedure, &self.device) {
            (LIST_DOMAINS, Some(_)) => (0, [words(&[1]), words(&DOMAIN)].concat()),
            (GET_STATE, Some(_)) => (0, words(&[1, 1])),
            (GET_XML, Some(device)) => {
                let disk = format!("<disk><source dev='{device}'/></disk>");
                let xml =
                    format!("{:512}", format!("<domain id='1'><devices>{disk}</devices></domain>"));
                (0, [words(&[512]), xml.into_bytes()].concat())
            }
            (GET_STATE | GET_XML, None) => (1, words(&NO_DOMAIN)),
            _ => (0, words(&[0])),
        };
        self.send([procedure, 1, status], &body);
    }
}

fn main() {
    let listener = UnixListener::bind(env::args().nth(1).unwrap()).unwrap();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            DAEMON.lock().unwrap().client = client.try_clone().ok();
            let mut call = [0; 256];
            while client.read(&mut call).is_ok_and(|length| length > 0) {
                DAEMON.lock().unwrap().answer(u32::from_be_bytes(call[12..16].try_into().unwrap()));
            }
        }
    });
    for line in io::stdin().lines().map(Result::unwrap) {
        let mut daemon = DAEMON.lock().unwrap();
        daemon.device = line.strip_prefix("start ").map(str::to_owned);
        let event = match line.as_str() {
            "destroy" => [5, 1],
            "migrate" => [5, 3],
            _ => [2, 0],
        };
        daemon.send([LIFECYCLE_EVENT, 2, 0], &words(&[&[0], &DOMAIN[..], &event].concat()));
    }
}
