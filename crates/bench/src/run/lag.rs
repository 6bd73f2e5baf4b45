//! Delaying what nodes send, on a kernel that may have no netem.
//!
//! ```text
//! sender ─▶ lo ─▶ receiver                       as usual
//! sender ─▶ lo ─▶ TUN ─▶ relay ─▶ TUN ─▶ receiver    while a filter diverts the sender's packets
//! ```
//!
//! Whole IP packets wait in the relay, so TCP sees the delay as it would see distance.

use std::collections::{BTreeMap, HashMap};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::network::{EXEMPT_PRIORITY, exempt, ip, tc};
use crate::Error;
use crate::error::Doing;

const DEVICE: &str = "lag0";
/// The qdisc that sees packets as they arrive on loopback, after any bottleneck.
const INGRESS: &str = "ffff:";
/// How many packets may wait for the relay's thread before the kernel drops some.
const QUEUE_PACKETS: u32 = 30_000;

/// The sum of each sender's lags.
type Delays = Arc<Mutex<HashMap<Ipv4Addr, Duration>>>;

/// A run's one relay. Its thread lasts as long as the process.
#[derive(Clone)]
pub struct Relay {
    delays: Delays,
}

/// One event's delay on what its nodes send.
pub struct Lag {
    delays: Delays,
    priority: usize,
    nodes: Vec<Ipv4Addr>,
    delay: Duration,
}

impl Relay {
    pub fn start(metrics_port: u16) -> Result<Self, Error> {
        let action = "make the TUN device that lag needs";
        let device = DeviceBuilder::new().name(DEVICE).mtu(u16::MAX).build_sync().doing(action)?;
        device.set_nonblocking(true).doing(action)?;
        // Otherwise the kernel refuses loopback's addresses from any other device.
        for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")]
        {
            for scope in ["all", DEVICE] {
                fs::write(format!("/proc/sys/net/ipv4/conf/{scope}/{setting}"), value)
                    .doing(action)?;
            }
        }
        ip(&format!("link set {DEVICE} txqueuelen {QUEUE_PACKETS} up"))?;
        tc("qdisc add dev lo ingress")?;
        exempt(INGRESS, metrics_port)?;
        let relay = Self { delays: Delays::default() };
        let delays = relay.delays.clone();
        thread::spawn(move || pass_on(&device, &delays).expect("the TUN device works"));
        Ok(relay)
    }

    pub fn delay(&self, event: usize, nodes: Vec<Ipv4Addr>, delay: Duration) -> Result<Lag, Error> {
        let priority = EXEMPT_PRIORITY + 1 + event;
        for node in &nodes {
            *self.delays.lock().entry(*node).or_default() += delay;
            let rule =
                format!("u32 match ip src {node} action mirred egress redirect dev {DEVICE}");
            tc(&format!("filter add dev lo parent {INGRESS} protocol ip prio {priority} {rule}"))?;
        }
        Ok(Lag { delays: self.delays.clone(), priority, nodes, delay })
    }
}

impl Lag {
    /// Packets that are on their way keep their delay, and so later ones overtake them.
    pub fn remove(self) -> Result<(), Error> {
        for node in &self.nodes {
            *self.delays.lock().entry(*node).or_default() -= self.delay;
        }
        tc(&format!("filter del dev lo parent {INGRESS} prio {}", self.priority))
    }
}

/// Gives each packet from the device back to it, once its sender's delay has passed.
fn pass_on(device: &SyncDevice, delays: &Delays) -> io::Result<()> {
    // By when each is due, and then by its order of arrival.
    let mut waiting = BTreeMap::<(Instant, u64), Vec<u8>>::new();
    let mut buffer = vec![0; usize::from(u16::MAX)];
    for turn in 0.. {
        while let Some(first) = waiting.first_entry().filter(|it| it.key().0 <= Instant::now()) {
            device.send(&first.remove())?;
        }
        match device.recv(&mut buffer) {
            Ok(length) => {
                let packet = &buffer[..length];
                if let Some(delay) = sender(packet).and_then(|it| delays.lock().get(&it).copied()) {
                    waiting.insert((Instant::now() + delay, turn), packet.to_vec());
                }
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                let next = waiting.first_key_value().map(|((due, _), _)| *due);
                let wait = next.map(|due| due.saturating_duration_since(Instant::now()));
                let wait = wait.and_then(|wait| Timespec::try_from(wait).ok());
                let readable = || poll(&mut [PollFd::new(device, PollFlags::IN)], wait.as_ref());
                rustix::io::retry_on_intr(readable)?;
            }
            Err(error) => return Err(error),
        }
    }
    unreachable!("the count does not run out")
}

/// Nothing for the IPv6 packets that the kernel itself sends on any new device.
fn sender(packet: &[u8]) -> Option<Ipv4Addr> {
    let address: [u8; 4] = packet.get(12..16)?.try_into().ok()?;
    (packet[0] >> 4 == 4).then_some(address.into())
}
