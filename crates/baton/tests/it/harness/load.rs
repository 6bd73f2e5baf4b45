//! A writer that keeps a disk busy while a test does something to the cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use baton_nbd_client::{Client, Error};

use super::wait_until;

const BLOCK: u64 = 4096;
const BLOCKS: u64 = 2048;
/// Odd, so that it visits every block.
const STRIDE: u64 = 257;
/// The longest stall that is promised.
const STALL_MAX: Duration = Duration::from_secs(10);

/// Write n goes to a block that follows from n, so a count says what the whole disk must hold.
pub struct Load {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<Duration>>,
}

#[derive(Default)]
struct Shared {
    acknowledged: AtomicU64,
    stop: AtomicBool,
}

/// What a load has had acknowledged.
pub struct Written {
    count: u64,
    pub longest_stall: Duration,
}

impl Load {
    /// Returns once the first write is acknowledged.
    pub fn start(uri: &str) -> Self {
        let shared = Arc::new(Shared::default());
        let (uri, theirs) = (uri.to_owned(), shared.clone());
        let load = Self { shared, thread: Some(thread::spawn(move || run(&uri, &theirs))) };
        load.wait_for_writes(1);
        load
    }

    #[track_caller]
    pub fn wait_for_writes(&self, more: u64) {
        let goal = self.shared.acknowledged.load(Relaxed) + more;
        wait_until("the load made progress", || {
            assert!(!self.thread.as_ref().unwrap().is_finished(), "the load has failed");
            self.shared.acknowledged.load(Relaxed) >= goal
        });
    }

    #[track_caller]
    pub fn stop(mut self) -> Written {
        self.wait_for_writes(1);
        self.shared.stop.store(true, Relaxed);
        let longest_stall = self.thread.take().unwrap().join().expect("the load has failed");
        assert!(longest_stall <= STALL_MAX, "a request took {longest_stall:?}");
        Written { count: self.shared.acknowledged.load(Relaxed), longest_stall }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stop.store(true, Relaxed);
    }
}

impl Written {
    #[track_caller]
    pub fn assert_on(&self, uri: &str) {
        let disk = Client::connect(uri).unwrap().read(0, (BLOCKS * BLOCK) as u32).unwrap();
        let mut expected = vec![0; disk.len()];
        for n in self.count.saturating_sub(BLOCKS)..self.count {
            expected[offset(n) as usize..][..BLOCK as usize].copy_from_slice(&contents(n));
        }
        let wrong = disk.iter().zip(&expected).position(|(found, expected)| found != expected);
        assert_eq!(wrong, None, "that byte of {uri} is wrong after {} writes", self.count);
    }
}

fn run(uri: &str, shared: &Shared) -> Duration {
    let mut disk = Client::connect(uri).unwrap();
    let mut longest_stall = Duration::ZERO;
    // Like QEMU, it waits for an agent that is restarting, and asks again.
    let mut request = |io: &dyn Fn(&mut Client) -> Result<(), Error>| {
        let began = Instant::now();
        while let Err(error) = io(&mut disk) {
            assert!(matches!(error, Error::Closed), "{uri}: {error}");
            wait_until("the export was back", || Client::connect(uri).map(|it| disk = it).is_ok());
        }
        longest_stall = longest_stall.max(began.elapsed());
    };
    for n in (0..).take_while(|_| !shared.stop.load(Relaxed)) {
        request(&|disk| disk.write(offset(n), &contents(n)));
        shared.acknowledged.store(n + 1, Relaxed);
        // The block that is overwritten next, so that no write is lost unseen.
        if let Some(oldest) = (n + 1).checked_sub(BLOCKS) {
            request(&|disk| {
                let found = disk.read(offset(oldest), BLOCK as u32)?;
                assert!(found == contents(oldest), "write {oldest} to {uri} is lost");
                Ok(())
            });
        }
    }
    longest_stall
}

fn offset(n: u64) -> u64 {
    n * STRIDE % BLOCKS * BLOCK
}

fn contents(n: u64) -> Vec<u8> {
    (n + 1).to_le_bytes().repeat(BLOCK as usize / 8)
}
