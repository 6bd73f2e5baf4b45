//! One flush for all of a node's shards.
//!
//! Each shard writes without waiting for durability, and then joins the next flush of the device.
//! That flush is asked for through the root of the file system, which ext4 and XFS pass on to the
//! device. It says nothing of a file's own metadata, so it is sound only for direct writes to space
//! that has been written and synced before.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender, unbounded};

use super::Completion;

type Request = (Completion, Sender<Completion>, Arc<OwnedFd>);

static NODE: OnceLock<Sender<Request>> = OnceLock::new();

pub struct Flusher {
    requests: Sender<Request>,
    flushed: (Sender<Completion>, Receiver<Completion>),
    signal: Arc<OwnedFd>,
}

impl Flusher {
    pub fn join(folder: &Path, signal: Arc<OwnedFd>) -> io::Result<Self> {
        let (folder, device) = (folder.canonicalize()?, folder.metadata()?.dev());
        let on_device = |path: &&Path| path.metadata().is_ok_and(|it| it.dev() == device);
        let root = File::open(folder.ancestors().take_while(on_device).last().unwrap_or(&folder))?;
        let requests = NODE.get_or_init(|| {
            let (requests, waiting) = unbounded();
            thread::spawn(move || serve(&root, &waiting));
            requests
        });
        Ok(Self { requests: requests.clone(), flushed: unbounded(), signal })
    }

    pub fn flush(&self, written: Completion) {
        let _ = self.requests.send((written, self.flushed.0.clone(), self.signal.clone()));
    }

    pub fn poll(&self) -> Option<Completion> {
        self.flushed.1.try_recv().ok()
    }
}

fn serve(root: &File, waiting: &Receiver<Request>) {
    while let Ok(first) = waiting.recv() {
        let batch: Vec<_> = [first].into_iter().chain(waiting.try_iter()).collect();
        let failure = root.sync_data().err();
        for (mut done, shard, signal) in batch {
            if let Some(error) = &failure {
                done.result = Err(error.kind().into());
            }
            let _ = shard.send(done);
            let _ = rustix::io::write(&*signal, &1u64.to_ne_bytes());
        }
    }
}
