//! A restore that may have to be undone on a full disk.
//!
//! A revert copies overwritten blocks back in place, but needs new room for those that were zeroed.
//! Only writes can fill a disk, so nothing is zeroed until they have all been taken.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use crate::tasks::{PAGES_AT_ONCE, blocking, each};
use crate::{Result, Sink};

/// Passes writes on, and keeps what is to be zeroed until it is [finished](Self::finish).
pub struct ZerosLast {
    sink: Arc<dyn Sink>,
    zeros: Mutex<Vec<Vec<Range<u64>>>>,
}

impl ZerosLast {
    pub fn new(sink: Arc<dyn Sink>) -> Arc<Self> {
        Arc::new(Self { sink, zeros: Mutex::default() })
    }

    pub async fn finish(&self) -> Result<()> {
        let zeros = std::mem::take(&mut *self.zeros.lock().expect("nothing panics under it"));
        let job = |ranges: Vec<_>| {
            let sink = self.sink.clone();
            async move { blocking(move || sink.zero(&ranges)).await }
        };
        each(PAGES_AT_ONCE, zeros.into_iter().map(job).collect()).await.map(drop)
    }
}

impl Sink for ZerosLast {
    fn write(&self, data: &[u8], parts: &[(u64, Range<usize>)]) -> Result<()> {
        self.sink.write(data, parts)
    }

    fn zero(&self, ranges: &[Range<u64>]) -> Result<()> {
        self.zeros.lock().expect("nothing panics under it").push(ranges.to_vec());
        Ok(())
    }
}
