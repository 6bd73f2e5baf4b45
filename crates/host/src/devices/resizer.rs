//! The process that grows a device: `baton host resize-device`.
//!
//! Linux 6.12 resizes a device only once all of its requests are answered. Meanwhile it takes no other command for
//! any device, and the caller can't be ended. If the connection closed just then, none could ever replace it.
//!
//! So the agent lends the device's connection to this process, which outlives it. One thread resizes. The other passes
//! each request on to whichever agent is running, as an ordinary client, and so needs no command of the kernel's.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, os::fd::OwnedFd, thread};

use baton_nbd_client::wire::{REPLY_BYTES, Reply};
use baton_nbd_client::{Client, Errno};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::kernel::{self, DeviceCommand, Kernel};
use super::links;
use crate::helper::Helper;
use crate::nbd::{self, REQUEST_BYTES, Request, decode_request};

pub const RESIZER_VERB: &str = "resize-device";
/// How often it dials an agent that is away, repeats a write that lacks room, and looks whether the device is over.
const PAUSE: Duration = Duration::from_millis(100);

/// A file that a resizer keeps locked while the kernel may be waiting. An agent gives the kernel no command then:
/// its thread could not be ended either, and would keep its sockets from the next agent, which the resizer needs.
pub struct Turn(File);

impl Turn {
    /// `None` while a resizer has it, even that of an earlier agent.
    pub fn take(path: &Path) -> io::Result<Option<Self>> {
        let file = File::options().append(true).create(true).mode(0o600).open(path)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(fs::TryLockError::WouldBlock) => Ok(None),
            Err(fs::TryLockError::Error(error)) => Err(error),
        }
    }

    /// The connection must be between two requests, and have none unanswered. It is so again if the process succeeds.
    pub fn resize(
        self,
        connection: UnixStream,
        link: &Path,
        uri: &str,
        size_bytes: u64,
    ) -> io::Result<Child> {
        // An upgrade may have replaced the file that this program was started from.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("baton").args(["host", RESIZER_VERB]).process_group(0);
        command.arg(link).args([uri, &size_bytes.to_string()]);
        command.stdin(OwnedFd::from(connection)).stdout(self.0).spawn()
    }
}

/// Its input is the connection, and its output the [`Turn`].
pub fn run_resizer(link: &Path, uri: &str, size_bytes: u64) -> io::Result<()> {
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    let device = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let turn = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (resized, until_resized) = io::pipe()?;
    let resize = move || {
        let index = kernel::devices()?.remove(link).ok_or(io::ErrorKind::NotFound)?;
        let kernel = Kernel::open(Helper::of_this_process())?;
        kernel.carry_out(link, DeviceCommand::Resize(index, size_bytes), None)
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, move || {
            if let Err(error) = resize() {
                _ = writeln!(io::stderr(), "can't resize {}: {error}", link.display());
            }
            drop((turn.unlock(), until_resized));
        })?;
        let mut relay = Relay { link: link.to_owned(), uri: uri.to_owned(), agent: None };
        let mut device = Device { stream: &device, ahead: VecDeque::new() };
        loop {
            if device.ahead.is_empty() {
                let mut ready = [resized.as_fd(), device.stream.as_fd()]
                    .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
                retry_on_intr(|| poll(&mut ready, None))?;
                if !ready[0].revents().is_empty() {
                    return Ok(());
                }
            }
            relay.serve_one(&mut device)?;
        }
    })
}

/// The connection to the kernel.
struct Device<'a> {
    stream: &'a UnixStream,
    /// What has been read early. It is at most the kernel's queue.
    ahead: VecDeque<u8>,
}

impl Device<'_> {
    fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        let rest = Patient { stream: self.stream, gives_up: &|| false };
        (&mut self.ahead).chain(rest).read_exact(buffer)
    }

    /// The kernel may read no reply until it has sent its next request. So if it stands still, that is read early.
    fn reply(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let mut awaited = PollFlags::OUT;
        while !bytes.is_empty() {
            match self.stream.write(bytes) {
                Ok(length) => bytes = &bytes[length..],
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                Err(_) if pause_until(self.stream, awaited)? && awaited == PollFlags::OUT => {}
                Err(_) => {
                    awaited |= PollFlags::IN;
                    // That ends once the socket is empty. Any other error comes again at the write.
                    _ = io::copy(&mut self.stream, &mut self.ahead);
                }
            }
        }
        Ok(())
    }
}

/// Says whether it became ready within the pause.
fn pause_until(stream: &UnixStream, flags: PollFlags) -> io::Result<bool> {
    let pause = Timespec::try_from(PAUSE).expect("it is short");
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(stream, flags)], Some(&pause)))? > 0)
}

struct Relay {
    link: PathBuf,
    uri: String,
    agent: Option<UnixStream>,
}

impl Relay {
    /// One at a time, so that a request that is sent again can overtake no other.
    fn serve_one(&mut self, device: &mut Device) -> io::Result<()> {
        let mut message = vec![0; REQUEST_BYTES];
        device.read_exact(&mut message)?;
        let request = decode_request(&message).map_err(io::Error::other)?.expect("it is whole");
        message.resize(REQUEST_BYTES + request.payload_bytes(), 0);
        device.read_exact(&mut message[REQUEST_BYTES..])?;
        while !links::is_retired(&self.link) {
            match self.ask(&request, &message) {
                Ok(Some(reply)) => return device.reply(&reply),
                Ok(None) => {}
                Err(_) => self.agent = None,
            }
            thread::sleep(PAUSE);
        }
        device.reply(&request.refusal(nbd::Errno::Io))
    }

    /// `None` if it lacks room, of which the kernel would make EIO.
    fn ask(&mut self, request: &Request, message: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let stream = match &mut self.agent {
            Some(stream) => stream,
            none => {
                none.insert(Client::connect(&self.uri).map_err(io::Error::other)?.into_stream())
            }
        };
        stream.set_nonblocking(true)?;
        let mut agent = Patient { stream, gives_up: &|| links::is_retired(&self.link) };
        agent.write_all(message)?;
        let mut header = [0; REPLY_BYTES];
        agent.read_exact(&mut header)?;
        let mut reply = header.to_vec();
        match Reply::decode(&header).map_err(io::Error::other)?.error {
            Some(Errno::NOSPC) => return Ok(None),
            None if request.command == nbd::Command::Read => {
                reply.resize(REPLY_BYTES + request.length as usize, 0);
                agent.read_exact(&mut reply[REPLY_BYTES..])?;
            }
            _ => {}
        }
        Ok(Some(reply))
    }
}

/// Waits for a socket that does not block. The device's must stay so, since the agent shares its flags.
struct Patient<'a> {
    stream: &'a UnixStream,
    gives_up: &'a dyn Fn() -> bool,
}

impl Patient<'_> {
    fn once_ready(
        &self,
        flags: PollFlags,
        mut call: impl FnMut(&UnixStream) -> io::Result<usize>,
    ) -> io::Result<usize> {
        loop {
            match call(self.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && !(self.gives_up)() => {
                    pause_until(self.stream, flags)?;
                }
                result => return result,
            }
        }
    }
}

impl Read for Patient<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.once_ready(PollFlags::IN, |mut it| it.read(buffer))
    }
}

impl Write for Patient<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.once_ready(PollFlags::OUT, |mut it| it.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_gets_through_to_a_kernel_that_first_sends_a_long_request() {
        let (ours, mut kernel) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        kernel.set_write_timeout(Some(Duration::from_secs(30))).unwrap();
        let bytes = |period: u32| Vec::from_iter((0..4 << 20).map(|it| (it % period) as u8));
        let kernel = thread::spawn(move || {
            let mut reply = vec![0; 4 << 20];
            kernel.write_all(&bytes(251)).and_then(|()| kernel.read_exact(&mut reply)).unwrap();
            reply
        });
        let (mut device, mut request) =
            (Device { stream: &ours, ahead: [].into() }, vec![0; 4 << 20]);
        device.reply(&bytes(241)).unwrap();
        device.read_exact(&mut request).unwrap();
        assert!(request == bytes(251) && kernel.join().unwrap() == bytes(241));
    }
}
