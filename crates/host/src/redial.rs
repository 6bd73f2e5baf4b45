//! Which clients can be hung up on unharmed.
//!
//! NBD tells a disk's size only to a new connection. QEMU with a `reconnect-delay` dials again and
//! repeats its requests, but any other client would fail them. Nothing in the protocol tells the two
//! apart, so this goes by the client's command line (journal/growing-under-a-guest.md).

use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::{fs, io, thread};

use rustix::net::sockopt::socket_peercred;
use serde_json::Value;

/// Each connection comes with its export's name. Reading a command line can wait for that process's
/// memory, so it has a thread of its own. To the frontend, it is as if the client had hung up.
pub fn hang_up_if_harmless(connections: Vec<(UnixStream, String)>) -> io::Result<()> {
    let hang_up = |(stream, export): (UnixStream, String)| {
        let pid = socket_peercred(&stream).ok()?.pid.as_raw_nonzero();
        let arguments = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
        redials(&String::from_utf8_lossy(&arguments), &export)
            .then(|| stream.shutdown(Shutdown::Both))
    };
    let work = move || connections.into_iter().map(hang_up).for_each(drop);
    thread::Builder::new().name("redial".into()).spawn(work).map(drop)
}

/// Whether it names the export in a `-blockdev`, and never without a delay.
fn redials(arguments: &str, export: &str) -> bool {
    let arguments: Vec<_> = arguments.split('\0').collect();
    let nodes = arguments.windows(2).filter(|it| it[0].trim_start_matches('-') == "blockdev");
    let nodes = nodes.filter(|it| option(it[1], "export").as_deref() == Some(export));
    let delays = nodes.map(|it| option(it[1], "reconnect-delay")?.parse::<u32>().ok());
    delays.min().flatten().is_some_and(|seconds| seconds > 0)
}

/// libvirt spells a node's options in JSON, and people as `key=value,…`.
fn option(node: &str, key: &str) -> Option<String> {
    match serde_json::from_str::<Value>(node) {
        Ok(node) => Some(node.get(key)?.to_string().trim_matches('"').into()),
        Err(_) => {
            node.split(',').find_map(|it| Some(it.strip_prefix(key)?.strip_prefix('=')?.into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_delay_on_that_very_disk_counts() {
        for (arguments, expected) in [
            ("qemu -blockdev driver=nbd,export=db,reconnect-delay=30", true),
            (r#"qemu -blockdev {"driver":"nbd","export":"db","reconnect-delay":30}"#, true),
            (r#"qemu -blockdev {"driver":"nbd","export":"db"}"#, false),
            ("qemu -blockdev export=db,reconnect-delay=0", false),
            ("qemu -blockdev export=db -blockdev export=db2,reconnect-delay=30", false),
            ("qemu -blockdev export=db -blockdev export=db,reconnect-delay=30", false),
            ("fio --uri=nbd+unix:///db", false),
        ] {
            assert_eq!(redials(&arguments.replace(' ', "\0"), "db"), expected, "{arguments}");
        }
    }
}
