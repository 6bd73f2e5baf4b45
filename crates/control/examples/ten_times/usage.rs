//! What a process uses, as Linux and its own metrics tell.

use std::fs;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Child;
use std::time::Instant;

pub struct Usage {
    pub descriptors: usize,
    pub resident_mib: u64,
    cpu_ticks: u64,
    at: Instant,
}

impl Usage {
    pub fn of(process: &Child) -> Self {
        let stat = fs::read_to_string(format!("/proc/{}/stat", process.id())).unwrap();
        // The numbers are those of proc_pid_stat(5). The name, which is the second, may have spaces.
        let fields: Vec<_> = stat.rsplit_once(") ").unwrap().1.split(' ').collect();
        let field = |number: usize| fields[number - 3].parse::<u64>().unwrap();
        Self {
            descriptors: fs::read_dir(format!("/proc/{}/fd", process.id())).unwrap().count(),
            resident_mib: (field(24) * rustix::param::page_size() as u64) >> 20,
            cpu_ticks: field(14) + field(15),
            at: Instant::now(),
        }
    }

    pub fn cores_since(&self, earlier: &Self) -> f64 {
        let ticks =
            (self.at - earlier.at).as_secs_f64() * rustix::param::clock_ticks_per_second() as f64;
        (self.cpu_ticks - earlier.cpu_ticks) as f64 / ticks
    }
}

/// How many machines are connected to the controller with this metrics port.
pub fn machines(metrics: SocketAddr) -> Option<usize> {
    let mut stream = TcpStream::connect(metrics).ok()?;
    stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").ok()?;
    let page = io::read_to_string(stream).ok()?;
    page.lines().find_map(|line| line.strip_prefix("baton_control_machines ")?.parse().ok())
}
