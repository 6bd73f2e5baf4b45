//! Calls on a drive that may hang, for a start that has other drives to go on with.
//!
//! Nothing can cancel such a call. So it runs on a thread of its own, which is left behind.

use std::io::{self, ErrorKind};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;

/// A pause of the whole process counts for no more than this.
const SLICE: Duration = Duration::from_millis(100);

/// The calls that were left behind. One may yet write, so its drive takes no other until it has ended.
static OVERDUE: Mutex<Vec<(PathBuf, JoinHandle<()>)>> = Mutex::new(Vec::new());

#[derive(Clone)]
pub struct Patience {
    drive: PathBuf,
    limit: Duration,
}

impl Patience {
    pub fn new(drive: &Path, limit: Duration) -> Self {
        Self { drive: drive.into(), limit }
    }

    /// Fails with [`ErrorKind::TimedOut`] if this call hangs, or an earlier one still does.
    pub fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let hangs = || io::Error::new(ErrorKind::TimedOut, "it hangs");
        if self.is_overdue() {
            return Err(hangs());
        }
        let (done, result) = mpsc::channel();
        let thread = thread::Builder::new().spawn(move || drop(done.send(work())))?;
        for _ in 0..self.limit.as_millis().div_ceil(SLICE.as_millis()) {
            match result.recv_timeout(SLICE) {
                Ok(result) => return Ok(result),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    resume_unwind(thread.join().expect_err("it has sent nothing"))
                }
            }
        }
        OVERDUE.lock().push((self.drive.clone(), thread));
        Err(hangs())
    }

    fn is_overdue(&self) -> bool {
        let mut overdue = OVERDUE.lock();
        overdue.retain(|(_, thread)| !thread.is_finished());
        overdue.iter().any(|(drive, _)| *drive == self.drive)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drive_that_hangs_takes_no_call_until_that_one_has_ended_and_holds_up_no_other() {
        let patient = |drive: &str| Patience::new(drive.as_ref(), Duration::from_secs(600));
        let (release, hang) = mpsc::channel::<()>();
        let hung = Patience::new("a".as_ref(), SLICE).call(move || hang.recv());
        assert_eq!(hung.unwrap_err().kind(), ErrorKind::TimedOut);
        assert!(patient("a").call(|| unreachable!("it was let through")).is_err());
        assert_eq!(patient("b").call(|| 1).unwrap(), 1);
        drop(release);
        while patient("a").call(|| ()).is_err() {
            thread::yield_now();
        }
    }
}
