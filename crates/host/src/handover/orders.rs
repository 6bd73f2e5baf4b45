//! Who can order a restart: `baton host restart`, over a socket in the data folder, and systemd, by SIGTERM.
//!
//! Each has a thread that asks the successor first, so that the agent's I/O does not wait for that.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{process, thread};

use baton_daemon::ClusterVersion;
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rustix::process::geteuid;
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use tracing::warn;

use super::Successor;
use crate::Config;

const SOCKET: &str = "restart.sock";
const REQUEST: &str = "restart\n";
/// Any other answer is the reason for a refusal.
const DONE: &str = "done";
const REQUEST_TIME_MAX: Duration = Duration::from_secs(2);
/// Longer than all that the agent may wait for.
const RESTART_TIME_MAX: Duration = Duration::from_secs(60);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// The successor has said that it can take over.
pub enum Order {
    /// The agent starts it. This caller waits to hear how that has gone.
    Restart(UnixStream),
    /// The agent must end, and systemd may then start it.
    Stop,
}

pub struct Orders {
    orders: Receiver<Order>,
    is_stopping: Arc<AtomicBool>,
}

impl Orders {
    /// `wake` is called whenever there is more for [`poll`](Self::poll).
    pub fn start(
        data: &Path,
        successor: &Successor,
        version: &ClusterVersion,
        wake: impl Fn() + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let ((sender, orders), successor, version) =
            (mpsc::channel(), successor.clone(), version.clone());
        let ask = move |starts_afresh| successor.ask(version.get(), starts_afresh);
        let give = move |order| drop(sender.send(order).map(|()| wake()));
        let is_stopping = Arc::<AtomicBool>::default();
        if baton_daemon::is_under_systemd() {
            signal_hook::flag::register(SIGTERM, is_stopping.clone())?;
            let (mut signals, ask, give) = (Signals::new([SIGTERM])?, ask.clone(), give.clone());
            thread::Builder::new().name("stop".to_owned()).spawn(move || {
                signals.forever().next();
                if let Err(reason) = ask(true) {
                    warn!(reason, "stopping with no handover");
                    process::exit(0);
                }
                give(Order::Stop);
            })?;
        }
        let bind = |path: &Path| {
            fs::remove_file(path).ok();
            UnixListener::bind(path)
        };
        match with_socket_path(data, bind) {
            Ok(listener) => {
                let listen = move || take_calls(&listener, || ask(false), give);
                thread::Builder::new().name("restart".to_owned()).spawn(listen)?;
            }
            // The disk may be full, and the VMs must be served all the same.
            Err(error) => warn!(%error, "`baton host restart` can't reach this agent"),
        }
        Ok(Self { orders, is_stopping })
    }

    pub fn poll(&self) -> Option<Order> {
        self.orders.try_recv().ok()
    }

    /// An [`Order::Stop`] is on its way, of which a successor would know nothing.
    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }
}

fn take_calls(listener: &UnixListener, ask: impl Fn() -> Result<(), String>, give: impl Fn(Order)) {
    for caller in listener.incoming() {
        let Ok(caller) = caller else {
            thread::sleep(ACCEPT_RETRY);
            continue;
        };
        match check_request(&caller).map_err(|error| error.to_string()).and_then(|()| ask()) {
            Ok(()) => give(Order::Restart(caller)),
            Err(reason) => confirm(&caller, Err(&reason)),
        }
    }
}

fn check_request(caller: &UnixStream) -> io::Result<()> {
    let mut request = String::new();
    caller.set_read_timeout(Some(REQUEST_TIME_MAX))?;
    BufReader::new(caller.take(REQUEST.len() as u64)).read_line(&mut request)?;
    if ![0, geteuid().as_raw()].contains(&getsockopt(caller, PeerCredentials)?.uid()) {
        return Err(io::Error::other("only root and the agent's own user may restart it"));
    }
    if request == REQUEST { Ok(()) } else { Err(io::Error::other("the request is not understood")) }
}

/// Tells a caller that the successor serves, or why the agent goes on instead. It may have stopped waiting.
pub fn confirm(mut caller: &UnixStream, result: Result<(), &str>) {
    writeln!(caller, "{}", result.err().unwrap_or(DONE)).ok();
}

#[derive(Debug, thiserror::Error)]
pub enum RestartError {
    #[error(
        "can't reach an agent in {}: {source}. Run this as root or as the agent's user. If it is \
         stopped, or is of 0.3.0 or earlier, use `systemctl restart baton-host`",
        folder.display()
    )]
    Unreachable { folder: PathBuf, source: io::Error },
    #[error(
        "{0}. The agent goes on as it was. To restart it all the same, which may close its guests' \
         connections, use `systemctl restart baton-host`"
    )]
    Refused(String),
    #[error("the agent has not said that it has restarted ({0}): see its log")]
    Unconfirmed(io::Error),
}

/// Has the agent with this config hand over to a new process, and returns once that serves.
pub fn restart(config: &Config) -> Result<(), RestartError> {
    let mut agent = with_socket_path(&config.data, |path| UnixStream::connect(path))
        .map_err(|source| RestartError::Unreachable { folder: config.data.clone(), source })?;
    let mut answer = String::new();
    agent
        .set_read_timeout(Some(RESTART_TIME_MAX))
        .and_then(|()| agent.write_all(REQUEST.as_bytes()))
        .and_then(|()| BufReader::new(agent).read_line(&mut answer))
        .map_err(RestartError::Unconfirmed)?;
    match answer.trim_end() {
        DONE => Ok(()),
        "" => Err(RestartError::Unconfirmed(io::Error::other("it has hung up"))),
        reason => Err(RestartError::Refused(reason.to_owned())),
    }
}

/// The folder's own path may be too long for a socket's address.
fn with_socket_path<T>(data: &Path, call: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let folder = File::open(data)?;
    call(Path::new(&format!("/proc/self/fd/{}/{SOCKET}", folder.as_raw_fd())))
}
