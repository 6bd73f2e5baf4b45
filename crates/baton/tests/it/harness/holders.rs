//! The process that keeps an agent's connections open through its crash.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use super::{TestCluster, wait_until};

impl TestCluster {
    /// Those that name this host's folder.
    pub fn holders(&self, host: &str) -> Vec<Pid> {
        let folder = self.process(host).entry().data.join("sockets").canonicalize().unwrap();
        let holder = |entry: fs::DirEntry| {
            let words = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            let socket =
                words.strip_prefix("baton\0host\0holder\0")?.strip_suffix("\0--detached\0")?;
            let its = std::path::Path::new(socket).parent()?.canonicalize().ok()?;
            Pid::from_raw(entry.file_name().to_str()?.parse().ok()?).filter(|_| its == folder)
        };
        fs::read_dir("/proc").unwrap().flatten().filter_map(holder).collect()
    }

    /// How many of those would outlive a crash now.
    pub fn held_connections(&self, host: &str) -> usize {
        let files =
            |pid: Pid| fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let is_whole_record = |file: &fs::DirEntry| {
            let mut flag = [0];
            fs::read_link(file.path())
                .is_ok_and(|it| it.to_string_lossy().contains("baton-connection"))
                && fs::File::open(file.path())
                    .and_then(|mut it| std::io::Read::read_exact(&mut it, &mut flag))
                    .is_ok()
                && flag == [1]
        };
        self.holders(host).into_iter().flat_map(files).filter(is_whole_record).count()
    }

    pub fn kill_holder(&self, host: &str) {
        let killed = self.holders(host);
        killed.iter().for_each(|it| _ = kill_process(*it, Signal::KILL));
        wait_until("the holder had ended", || {
            !self.holders(host).iter().any(|it| killed.contains(it))
        });
    }

    /// As when the agent's container ends: its guests' connections close.
    pub fn kill_with_holder(&self, host: &str) {
        self.process(host).kill().unwrap();
        self.kill_holder(host);
    }
}
