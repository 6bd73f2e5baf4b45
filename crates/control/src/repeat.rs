//! How every call is run.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::failure::{CONTENDED, Failure, Result};

/// A call that has not ended by now is answered as retryable.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(6);
const CONTENTION_PAUSE_MAX_MS: u64 = 64;

/// Runs a call, and again from its start whenever another has got in its way. To give up on it
/// half-way is no worse than a crash, which every call is built to survive.
pub async fn repeat<T, F: Future<Output = Result<T>>>(mut call: impl FnMut() -> F) -> Result<T> {
    let tries = async {
        let mut pause_ms = 1;
        loop {
            match call().await {
                Err(CONTENDED) => {}
                result => return result,
            }
            sleep(Duration::from_millis(rand::random_range(0..pause_ms))).await;
            pause_ms = CONTENTION_PAUSE_MAX_MS.min(2 * pause_ms);
        }
    };
    timeout(CALL_TIMEOUT, tries).await.unwrap_or(Err(Failure::TimedOut))
}
