//! Whether a client's process is a QEMU that runs a guest.

use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Pid;

/// libvirt's `set_process_name` gives the last.
const NAMES: [&str; 4] = ["qemu-system", "qemu-kvm", "kvm", "qemu:"];
/// Reading a command line can wait for that process's memory, so another thread does it.
const READ_TIME_MAX: Duration = Duration::from_millis(200);

/// QEMU can be told to give its process any name, but its command line keeps the program's.
pub fn runs_guest(process: Pid) -> bool {
    let read = move |file| fs::read(format!("/proc/{process}/{file}")).unwrap_or_default();
    let is_qemu = |name: &[u8]| NAMES.iter().any(|it| name.starts_with(it.as_bytes()));
    is_qemu(&read("comm")) || {
        let (tell, told) = mpsc::channel();
        drop(thread::Builder::new().spawn(move || tell.send(read("cmdline"))));
        let arguments = told.recv_timeout(READ_TIME_MAX).unwrap_or_default();
        let program = arguments.split(|it| *it == 0).next().unwrap_or_default();
        program.rsplit(|it| *it == b'/').next().is_some_and(is_qemu)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    use super::*;

    /// H1521.
    #[test]
    fn a_qemu_is_known_whatever_it_calls_its_process() {
        for (program, name, is_guest) in [
            ("/usr/bin/qemu-system-x86_64", "web", true),
            ("/opt/emulator", "qemu:web", true),
            ("/opt/qemu-system/qemu-img", "qemu-img", false),
        ] {
            let script = format!("printf {name} >/proc/$$/comm; echo; read end");
            let mut command = Command::new("sh");
            command.arg0(program).args(["-c", &script]);
            let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            assert_eq!(runs_guest(Pid::from_child(&child)), is_guest, "{program}");
            child.wait().unwrap();
        }
    }
}
