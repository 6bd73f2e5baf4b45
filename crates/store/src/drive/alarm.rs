//! Raises a queue's signal at a given time.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};

use super::workers::raise;

/// A timer, and a thread that waits for it. Setting it wakes nothing.
pub struct Alarm {
    timer: Arc<OwnedFd>,
    set_for: Option<Instant>,
}

impl Alarm {
    pub fn new(signal: Arc<OwnedFd>) -> io::Result<Self> {
        let timer = Arc::new(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?);
        let watched = timer.clone();
        thread::Builder::new().name("alarm".into()).spawn(move || {
            while Arc::strong_count(&watched) > 1 {
                if rustix::io::read(&watched, &mut [0; 8]).is_ok() {
                    raise(&signal);
                }
            }
        })?;
        Ok(Self { timer, set_for: None })
    }

    /// It takes the place of any time that was set before.
    pub fn set(&mut self, time: Instant) {
        if self.set_for.replace(time) != Some(time) {
            self.start(time.saturating_duration_since(Instant::now()), Duration::ZERO);
        }
    }

    fn start(&self, after: Duration, every: Duration) {
        // Zero would stop the timer.
        let [it_value, it_interval] = [after.max(Duration::from_nanos(1)), every]
            .map(|it| it.try_into().expect("it is short"));
        let times = Itimerspec { it_value, it_interval };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &times).expect("they are valid");
    }
}

/// It rings until its thread has found itself alone, and ended.
impl Drop for Alarm {
    fn drop(&mut self) {
        self.start(Duration::ZERO, Duration::from_millis(1));
    }
}
