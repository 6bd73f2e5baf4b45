//! Where this machine's libvirt daemon may be listening.

use std::path::PathBuf;

use url::Url;

pub const SYSTEM: &str = "qemu:///system";
pub const SESSION: &str = "qemu:///session";

#[derive(Clone, Debug, PartialEq)]
pub struct Address {
    pub socket: PathBuf,
    /// What to open there.
    pub name: &'static str,
}

/// The addresses to try, in order. They are those of `LIBVIRT_DEFAULT_URI` if that names a QEMU driver
/// on this machine. Otherwise they are the system's daemon, and then the user's own.
pub fn addresses(env: impl Fn(&str) -> Option<String>) -> Vec<Address> {
    let cache = || env("XDG_CACHE_HOME").or_else(|| Some(env("HOME")? + "/.cache"));
    let usual = |name| {
        let folder = match name {
            SYSTEM => Some("/run".to_owned()),
            _ => env("XDG_RUNTIME_DIR").or_else(cache),
        };
        // The modular daemon comes before the monolithic one, as it does for libvirt's own clients.
        let sockets =
            |folder| ["virtqemud", "libvirt"].map(|it| format!("{folder}/libvirt/{it}-sock"));
        folder.into_iter().flat_map(sockets).flat_map(move |socket| read_only_first(&socket, name))
    };
    match env("LIBVIRT_DEFAULT_URI").and_then(|uri| parse_local(&uri)) {
        Some((name, Some(socket))) => read_only_first(&socket, name).into(),
        Some((name, None)) => usual(name).collect(),
        None => usual(SYSTEM).chain(usual(SESSION)).collect(),
    }
}

/// A session's daemon has no read-only socket.
fn read_only_first(socket: &str, name: &'static str) -> [Address; 2] {
    ["-ro", ""].map(|suffix| Address { socket: format!("{socket}{suffix}").into(), name })
}

/// The name, and the socket if the URI has one.
fn parse_local(uri: &str) -> Option<(&'static str, Option<String>)> {
    let uri = Url::parse(uri).ok().filter(|it| !it.has_host())?;
    let name = match (uri.scheme(), uri.path()) {
        ("qemu" | "qemu+unix", "/system") => SYSTEM,
        ("qemu" | "qemu+unix", "/session") => SESSION,
        _ => return None,
    };
    let socket = uri.query_pairs().find(|(key, _)| key == "socket");
    Some((name, socket.map(|(_, path)| path.into_owned())))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sockets(env: &[(&str, &str)]) -> String {
        let found = addresses(|key| Some(env.iter().find(|it| it.0 == key)?.1.to_owned()));
        found.iter().map(|it| it.socket.to_str().unwrap()).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn the_systems_daemons_are_tried_unless_the_uri_names_another_on_this_machine() {
        const URI: &str = "LIBVIRT_DEFAULT_URI";
        let system = "/run/libvirt/virtqemud-sock-ro /run/libvirt/virtqemud-sock \
                      /run/libvirt/libvirt-sock-ro /run/libvirt/libvirt-sock";
        assert_eq!(sockets(&[]), system);
        for uri in ["qemu:///system", "qemu+ssh://h1/system?socket=/s", "lxc:///", "alias", ""] {
            assert_eq!(sockets(&[(URI, uri)]), system, "{uri}");
        }
        let (runtime, session) = (("XDG_RUNTIME_DIR", "/me"), system.replace("/run", "/me"));
        assert_eq!(sockets(&[runtime]), format!("{system} {session}"));
        assert_eq!(sockets(&[runtime, (URI, "qemu:///session")]), session);
        assert_eq!(
            sockets(&[runtime, (URI, "qemu+unix:///session?socket=/a%20b")]),
            "/a b-ro /a b"
        );
    }
}
