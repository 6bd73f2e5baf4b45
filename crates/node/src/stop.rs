//! The orderly stop, on SIGTERM. It only spares the volumes a failover: a node may always be killed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;

/// The longest that the shards are given to transfer their targets.
const PATIENCE: Duration = Duration::from_secs(3);

/// Each shard holds one, and drops it once it is ready to stop.
#[derive(Clone)]
pub struct Stop {
    is_asked: Arc<AtomicBool>,
    _is_awaited: Sender<()>,
}

impl Stop {
    /// Also returns what waits for the signal, and then for the shards.
    pub fn on_sigterm() -> io::Result<(Self, impl FnOnce() + Send)> {
        let (mut signals, (sender, all_dropped)) = (Signals::new([SIGTERM])?, mpsc::channel());
        let is_asked = Arc::<AtomicBool>::default();
        let stop = Self { is_asked: is_asked.clone(), _is_awaited: sender };
        Ok((stop, move || {
            signals.forever().next();
            tracing::info!("transferring the targets, in order to stop");
            is_asked.store(true, Ordering::Relaxed);
            let _ = all_dropped.recv_timeout(PATIENCE);
        }))
    }

    pub fn is_asked(&self) -> bool {
        self.is_asked.load(Ordering::Relaxed)
    }
}
