//! The helper's process. It trusts its config, and nothing that the agent says.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, lchown};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;
use std::{fs, io, thread};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{SocketFlags, accept_with};

use super::{Answer, Call, Pods, receive, send};
use crate::Config;
use crate::client::has_hung_up;
use crate::devices::{DeviceCommand, Kernel};
use crate::sockets::{LINKS, bind_for_packets};

const CALL_WAIT_MAX: Duration = Duration::from_secs(5);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Serves at `socket`, which it gives to the owner of the agent's data folder. Without that, its standard input
/// listens. A reload of the agent may change the config, so `reload` is asked for it at each call.
pub fn run_helper(
    mut config: Config,
    reload: impl Fn() -> Option<Config>,
    socket: Option<&Path>,
) -> io::Result<()> {
    let listener = match socket {
        Some(path) => {
            let owner = fs::metadata(&config.data)?.uid();
            fs::remove_file(path).ok();
            let listener = bind_for_packets(path)?;
            lchown(path, Some(owner), None)?;
            listener.into()
        }
        None => io::stdin().as_fd().try_clone_to_owned()?,
    };
    if !rustix::net::sockopt::socket_acceptconn(&listener).unwrap_or(false) {
        return Err(io::Error::other("its input is no listening socket: use `--socket`"));
    }
    let devices = &Devices::default();
    thread::scope(|scope| {
        loop {
            retry_on_intr(|| poll(&mut [PollFd::new(&listener, PollFlags::IN)], None))?;
            let Ok(line) = accept_with(&listener, SocketFlags::CLOEXEC) else {
                thread::sleep(ACCEPT_RETRY);
                continue;
            };
            config = reload().unwrap_or(config);
            let config = config.clone();
            // Without a thread the line closes, and that call fails.
            drop(thread::Builder::new().spawn_scoped(scope, move || serve(&line, config, devices)));
        }
    })
}

fn serve(line: &OwnedFd, config: Config, devices: &Devices) -> io::Result<()> {
    set_socket_timeout(line, Timeout::Recv, Some(CALL_WAIT_MAX))?;
    let pods = config.kubelet.map(|kubelet| Pods { kubelet, helper: None });
    let pods = pods.ok_or_else(|| io::Error::other("the helper's config has no `kubelet`"));
    let result = receive(line).and_then(|(call, descriptor)| match call {
        Call::FindPods(uids) => Ok((Answer::Pods(pods?.find(uids)?), None)),
        Call::Dial(uid) => Ok((Answer::Done, Some(pods?.dial(&uid)?))),
        Call::Device { .. } if !config.devices => {
            Err(io::Error::other("the helper's config has no `devices`"))
        }
        Call::Device { backend, command } => {
            devices.command(line, &backend, command, descriptor.map(Into::into))?;
            Ok((Answer::Done, None))
        }
    });
    let (answer, stream) = result.unwrap_or_else(|error| match error.raw_os_error() {
        Some(number) => (Answer::Errno(number), None),
        None => (Answer::Failed(error.to_string()), None),
    });
    send(line, &answer, stream.as_ref().map(AsFd::as_fd))
}

#[derive(Default)]
struct Devices {
    kernel: OnceLock<Kernel>,
    /// A command of an agent that has crashed must not land behind those of the next.
    turn: Mutex<()>,
}

impl Devices {
    fn command(
        &self,
        line: &OwnedFd,
        backend: &Path,
        command: DeviceCommand,
        socket: Option<UnixStream>,
    ) -> io::Result<()> {
        if !backend.parent().is_some_and(|it| it.ends_with(LINKS)) {
            return Err(io::Error::other("that is no agent's device"));
        }
        let _turn =
            (!command.may_wait()).then(|| self.turn.lock().unwrap_or_else(PoisonError::into_inner));
        if has_hung_up(line) {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let kernel = match self.kernel.get() {
            Some(kernel) => kernel,
            None => Kernel::open(None).map(|it| self.kernel.get_or_init(|| it))?,
        };
        kernel.carry_out(backend, command, socket.as_ref())
    }
}
