//! Structured logs, on stderr.

use std::collections::HashMap;
use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{mem, thread};

use baton_daemon::audit;
use clap::ValueEnum;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::Registry;
use tracing_subscriber::filter::{FilterFn, LevelFilter, Targets, filter_fn};
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::prelude::*;

/// Each place in the code may complain this many times in a period.
const COMPLAINTS_MAX: u64 = 5;
const PERIOD: Duration = Duration::from_secs(10);
/// How long a thread waits for its line to be written, unless the log is already behind.
const WRITE_WAIT: Duration = Duration::from_millis(100);
/// A log may also be slow without ever blocking. Once so much of a second has gone on waiting, nobody
/// waits for the rest of it.
const WAITS_PER_SECOND: Duration = Duration::from_millis(150);
const BACKLOG_BYTES_MAX: usize = 4 << 20;

#[derive(clap::Args)]
#[command(next_help_heading = "Logs", about = None, long_about = None)]
pub struct Logging {
    /// A level, or levels by module, such as `warn,baton_core=debug`
    #[arg(long, env = "BATON_LOG", default_value = "info", value_name = "FILTER")]
    log: Targets,
    /// One line of text for each event, or one JSON object
    #[arg(long, env = "BATON_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Logging {
    /// What makes another `baton` process log in the same way.
    pub fn as_env(&self) -> Vec<(String, String)> {
        let format = self.log_format.to_possible_value().expect("no format is hidden");
        vec![
            ("BATON_LOG".into(), self.log.to_string()),
            ("BATON_LOG_FORMAT".into(), format.get_name().into()),
        ]
    }

    pub fn install(self) {
        let lines = tracing_subscriber::fmt::layer().with_writer(Lines(Queue::start(io::stderr())));
        let lines = match self.log_format {
            Format::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        let filter = with_audit(self.log);
        tracing_subscriber::registry().with(filter).with(Muffler::default()).with(lines).init();
    }
}

/// It goes by targets and levels alone, since a directive with a field would outrank the audit log's.
fn with_audit(targets: Targets) -> FilterFn<impl Fn(&Metadata) -> bool> {
    let targets = targets.with_target(audit::TARGET, Level::INFO);
    let most = Layer::<Registry>::max_level_hint(&targets).unwrap_or(LevelFilter::TRACE);
    filter_fn(move |it| targets.would_enable(it.target(), it.level())).with_max_level_hint(most)
}

/// Lines on their way to a thread that writes them, so that a log that blocks holds up no I/O.
///
/// While the log keeps up, a line is in it before its thread goes on, and so outlasts a crash.
#[derive(Default)]
struct Queue {
    backlog: Mutex<Backlog>,
    has_lines: Condvar,
    has_written: Condvar,
}

#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    /// The audit lines among those.
    audited: Vec<audit::Unwritten>,
    /// How many lines have been queued, and written.
    queued: u64,
    written: u64,
    dropped: u64,
    is_behind: bool,
    /// When the present second began, and how long threads have waited in it.
    second: Option<Instant>,
    waited: Duration,
}

impl Queue {
    fn start(log: impl Write + Send + 'static) -> Arc<Self> {
        let queue = Arc::new(Self::default());
        let writer = queue.clone();
        let thread = thread::Builder::new().name("log".into()).spawn(move || writer.drain(log));
        thread.expect("a process that has just started can have a thread");
        queue
    }

    fn line(&self) -> Line<'_> {
        Line { queue: self, is_audited: false }
    }

    fn lock(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().expect("queueing never panics")
    }

    fn drain(&self, mut log: impl Write) {
        loop {
            let backlog = self.has_lines.wait_while(self.lock(), |it| it.bytes.is_empty());
            let mut backlog = backlog.expect("queueing never panics");
            let (bytes, queued) = (mem::take(&mut backlog.bytes), backlog.queued);
            let audited = mem::take(&mut backlog.audited);
            drop(backlog);
            let mut rest = &bytes[..];
            // A log that fails keeps audit lines waiting, as one that blocks does.
            while let Err(written) = write_some(&mut log, rest)
                && !audited.is_empty()
            {
                rest = &rest[written..];
                thread::sleep(WRITE_WAIT);
            }
            drop(audited);

            let mut backlog = self.lock();
            backlog.written = queued;
            // Only once there is room for the line that tells of them.
            let has_room = backlog.bytes.len() < BACKLOG_BYTES_MAX;
            let dropped = if has_room { mem::take(&mut backlog.dropped) } else { 0 };
            backlog.is_behind = dropped > 0 || (backlog.is_behind && !backlog.bytes.is_empty());
            drop(backlog);
            self.has_written.notify_all();
            if dropped > 0 {
                tracing::error!(dropped, "lines were lost while the log was blocked");
            }
        }
    }
}

/// If it fails, it says how much it has written.
fn write_some(log: &mut impl Write, bytes: &[u8]) -> Result<(), usize> {
    let mut written = 0;
    while written < bytes.len() {
        written += log.write(&bytes[written..]).ok().filter(|it| *it > 0).ok_or(written)?;
    }
    Ok(())
}

struct Lines(Arc<Queue>);

/// Each write is one line.
struct Line<'a> {
    queue: &'a Queue,
    is_audited: bool,
}

impl<'a> MakeWriter<'a> for Lines {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        self.0.line()
    }

    fn make_writer_for(&'a self, event: &Metadata) -> Line<'a> {
        Line { is_audited: event.target() == audit::TARGET, ..self.0.line() }
    }
}

impl Write for Line<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut backlog = self.queue.lock();
        if self.is_audited {
            backlog.audited.push(audit::Unwritten::new(line));
        } else if backlog.bytes.len() >= BACKLOG_BYTES_MAX {
            backlog.dropped += 1;
            return Ok(line.len());
        }
        backlog.bytes.extend(line);
        backlog.queued += 1;
        let number = backlog.queued;
        self.queue.has_lines.notify_one();
        let began = Instant::now();
        if backlog.second.is_none_or(|it| began - it >= Duration::from_secs(1)) {
            (backlog.second, backlog.waited) = (Some(began), Duration::ZERO);
        }
        if backlog.waited >= WAITS_PER_SECOND {
            return Ok(line.len());
        }
        let is_awaited = |it: &mut Backlog| !it.is_behind && it.written < number;
        let waited = self.queue.has_written.wait_timeout_while(backlog, WRITE_WAIT, is_awaited);
        let (mut backlog, wait) = waited.expect("queueing never panics");
        backlog.is_behind |= wait.timed_out();
        backlog.waited += began.elapsed();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Keeps a full disk, or a stranger at a port, from filling the log with one warning or error.
/// Other levels, and so the audit log, are never cut.
#[derive(Default)]
struct Muffler(Mutex<HashMap<Identifier, Period>>);

struct Period {
    began: Instant,
    complaints: u64,
}

impl Period {
    /// Counts a complaint. If it may be logged, tells how many before it were not.
    fn admit(&mut self, now: Instant) -> Option<u64> {
        if now - self.began < PERIOD {
            self.complaints += 1;
            return (self.complaints <= COMPLAINTS_MAX).then_some(0);
        }
        let last = std::mem::replace(self, Self { began: now, complaints: 1 });
        Some(last.complaints.saturating_sub(COMPLAINTS_MAX))
    }
}

impl<S: Subscriber> Layer<S> for Muffler {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        if !matches!(*event.metadata().level(), Level::WARN | Level::ERROR) {
            return true;
        }
        let (mut periods, now) = (self.0.lock().expect("counting never panics"), Instant::now());
        let period = periods.entry(event.metadata().callsite());
        let left_out = period.or_insert(Period { began: now, complaints: 0 }).admit(now);
        drop(periods);
        if let Some(count @ 1..) = left_out {
            tracing::info!(count, "lines like the next were left out");
        }
        left_out.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blocked_log_keeps_a_bounded_backlog_and_goes_on_when_it_is_read() {
        let (mut reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer);
        (0..3 * BACKLOG_BYTES_MAX / 1024).for_each(|_| queue.line().write_all(&[0; 1024]).unwrap());
        let backlog = queue.lock();
        assert!(backlog.bytes.len() <= BACKLOG_BYTES_MAX && backlog.dropped > 0);
        let mut kept = vec![0; backlog.queued as usize * 1024];
        drop(backlog);
        io::Read::read_exact(&mut reader, &mut kept).unwrap();
    }

    /// H455.
    #[test]
    fn a_blocked_log_keeps_the_audit_line_of_a_change() {
        let (_reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer);
        // The writer takes the first, which no pipe holds. The second fills the backlog.
        let noise = vec![0; BACKLOG_BYTES_MAX];
        queue.line().write_all(&noise).unwrap();
        while !queue.lock().bytes.is_empty() {
            thread::yield_now();
        }
        queue.line().write_all(&noise).unwrap();
        assert_eq!(queue.lock().dropped, 0);
        let lines = tracing_subscriber::fmt::layer().with_writer(Lines(queue.clone()));
        tracing::subscriber::with_default(tracing_subscriber::registry().with(lines), || {
            tracing::info!(target: "audit", "a volume was deleted");
        });
        let dropped = queue.lock().dropped;
        assert_eq!(dropped, 0, "the audit line was dropped");
    }

    /// W1148.
    #[test]
    fn no_filter_leaves_out_an_audit_line() {
        for filter in ["off", "audit=off", "audit[{who}]=off"] {
            let filtered = tracing_subscriber::registry().with(with_audit(filter.parse().unwrap()));
            tracing::subscriber::with_default(filtered, || {
                assert!(tracing::event_enabled!(target: "audit", Level::INFO, who), "{filter}");
                assert!(!tracing::event_enabled!(target: "other", Level::INFO), "{filter}");
            });
        }
    }

    /// H640.
    #[test]
    fn a_log_that_fails_gets_each_audit_line_once_it_recovers() {
        /// Each of its writes fails, or takes one byte, by turns.
        struct Failing(bool, std::sync::mpsc::Sender<u8>);
        impl Write for Failing {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                self.0 = !self.0;
                match self.0 {
                    true => Err(io::ErrorKind::StorageFull.into()),
                    false => Ok(self.1.send(bytes[0]).map_or(0, |()| 1)),
                }
            }
            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let (sender, written) = std::sync::mpsc::channel();
        let queue = Queue::start(Failing(false, sender));
        Line { is_audited: true, ..queue.line() }.write_all(b"ab\n").unwrap();
        drop(queue.has_written.wait_while(queue.lock(), |it| it.written == 0));
        assert_eq!(Vec::from_iter(written.try_iter()), b"ab\n");
    }

    #[test]
    fn a_log_that_is_slow_and_never_blocks_is_not_waited_for_line_by_line() {
        /// It counts its writes, each of which has one line if that is waited for.
        struct Slow(Arc<Mutex<u32>>);
        impl Write for Slow {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                thread::sleep(WRITE_WAIT / 4);
                *self.0.lock().unwrap() += 1;
                Ok(bytes.len())
            }
            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let writes = Arc::new(Mutex::new(0));
        let queue = Queue::start(Slow(writes.clone()));
        (0..500).for_each(|_| queue.line().write_all(b"the members changed\n").unwrap());
        let writes = *writes.lock().unwrap();
        assert!(writes < 100, "it has waited for {writes} writes");
    }

    #[test]
    fn a_flood_is_cut_short_and_counted_in_the_next_period() {
        let began = Instant::now();
        let mut period = Period { began, complaints: 0 };
        assert_eq!((0..100).filter_map(|_| period.admit(began)).collect::<Vec<_>>(), [0; 5]);
        assert_eq!([(); 2].map(|()| period.admit(began + PERIOD)), [Some(95), Some(0)]);
    }
}
