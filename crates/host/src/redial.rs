//! Which clients can be hung up on unharmed.
//!
//! NBD tells a disk's size only to a new connection. QEMU with a `reconnect-delay` dials again and
//! repeats its requests, but any other client would fail them. Nothing in the protocol tells the two
//! apart, so this goes by the client's command line (journal/growing-under-a-guest.md).

use std::net::Shutdown;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::{fs, io, thread};

use serde_json::Value;

/// Each connection comes with its export's name. Reading a command line can wait for that process's
/// memory, so it has a thread of its own. To the frontend, it is as if the client had hung up.
pub fn hang_up_if_harmless(connections: Vec<(UnixStream, String)>) -> io::Result<()> {
    let work = move || {
        let harmless = connections.iter().filter(|(stream, export)| will_redial(stream, export));
        harmless.for_each(|(stream, _)| drop(stream.shutdown(Shutdown::Both)));
    };
    thread::Builder::new().name("redial".into()).spawn(work).map(drop)
}

/// Whether the client is sure to dial again, and repeat its requests. It can wait for that process's memory.
pub fn will_redial(stream: &UnixStream, export: &str) -> bool {
    let find_out = || {
        let pid = crate::client::peer_of(stream)?.as_raw_nonzero();
        let arguments = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
        let arguments = String::from_utf8_lossy(&arguments);
        let may_dial = !has_setting(&arguments, "runas", "user")
            || may_open(
                &fs::read_to_string(format!("/proc/{pid}/status")).ok()?,
                stream.local_addr().ok()?.as_pathname()?,
            )?;
        Some(may_dial && redials(&arguments, export))
    };
    find_out() == Some(true)
}

/// Whether it names the export in a `-blockdev`, and never without a delay, or by a way that may have
/// closed: a descriptor, a relative path, or a path outside its new root.
fn redials(arguments: &str, export: &str) -> bool {
    let nodes = values(arguments, "blockdev");
    let nodes = nodes.filter(|it| option(it, "export").as_deref() == Some(export));
    let delays = nodes.map(|it| {
        option(it, "server.path").filter(|path| path.starts_with('/'))?;
        option(it, "reconnect-delay")?.parse::<u32>().ok()
    });
    delays.min().flatten().is_some_and(|seconds| seconds > 0)
        && !has_setting(arguments, "chroot", "chroot")
}

/// Whether a process has finished changing its user, and may still connect to the socket.
fn may_open(status: &str, socket: &Path) -> Option<bool> {
    let (write, search) = (0o2, 0o1);
    let ids = |key: &str| -> Option<Vec<u32>> {
        let line = status.lines().find_map(|it| it.strip_prefix(key))?;
        line.split_whitespace().map(|it| it.parse().ok()).collect()
    };
    let (user, groups) = (ids("Uid:")?.pop()?, [ids("Gid:")?, ids("Groups:")?].concat());
    let allows = |path: &Path, right: u32| {
        fs::metadata(path).is_ok_and(|file| match file.mode() {
            mode if file.uid() == user => mode >> 6 & right != 0,
            mode if groups.contains(&file.gid()) => mode >> 3 & right != 0,
            mode => mode & right != 0,
        })
    };
    let real = socket.canonicalize().ok()?;
    let mut folders = [socket, &real].into_iter().flat_map(|it| it.ancestors().skip(1));
    Some(user != 0 && allows(socket, write) && folders.all(|it| allows(it, search)))
}

/// Later versions of QEMU spell `-FLAG` as `-run-with KEY=`.
fn has_setting(arguments: &str, flag: &str, key: &str) -> bool {
    values(arguments, flag).next().is_some()
        || values(arguments, "run-with").any(|it| option(it, key).is_some())
}

fn values<'a>(arguments: &'a str, flag: &str) -> impl Iterator<Item = &'a str> {
    let pairs = arguments.split('\0').zip(arguments.split('\0').skip(1));
    pairs.filter(move |it| it.0.trim_start_matches('-') == flag).map(|it| it.1)
}

/// libvirt spells a node's options in JSON, and people as `key=value,…`.
fn option(node: &str, key: &str) -> Option<String> {
    match serde_json::from_str::<Value>(node) {
        Ok(node) => {
            let value = key.split('.').try_fold(&node, |it, key| it.get(key))?;
            Some(value.to_string().trim_matches('"').into())
        }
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
            let arguments = arguments
                .replace("export=", "server.path=/s,export=")
                .replace(r#""export""#, r#""server":{"path":"/s"},"export""#);
            assert_eq!(redials(&arguments.replace(' ', "\0"), "db"), expected, "{arguments}");
        }
    }

    #[test]
    fn a_way_to_the_socket_that_may_have_closed_does_not_count() {
        for rest in [
            "server.str=3",
            "server.path=s",
            "server.path=/s -chroot /e",
            "server.path=/s -run-with chroot=/e",
        ] {
            let arguments = format!("qemu -blockdev export=db,reconnect-delay=30,{rest}");
            assert!(!redials(&arguments.replace(' ', "\0"), "db"), "{arguments}");
        }
    }

    #[test]
    fn another_user_may_dial_only_as_one_of_the_sockets_group() {
        let (dir, generation) = (tempfile::tempdir_in("/tmp").unwrap(), baton_proto::Generation(1));
        let group = rustix::process::getegid().as_raw();
        let sockets = crate::sockets::Sockets::prepare(dir.path(), "c", Some(group)).unwrap();
        sockets.bind(generation).unwrap();
        for theirs in [group, group + 1] {
            let status = format!("Uid:\t54321\nGid:\t54321\nGroups:\t{theirs}\n");
            assert_eq!(may_open(&status, &sockets.path(generation)), Some(theirs == group));
        }
    }
}
