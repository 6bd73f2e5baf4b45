//! Room that the data folder keeps for the node's small files, for when its file system is full.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use baton_daemon::{create_folder, write_atomically};
use rustix::fs::{FallocateFlags, fallocate};

const FILE: &str = "ballast";
const BYTES: u64 = 2 << 20;
/// What a save may need beside its contents: the rest of a block, an inode and a folder.
const OVERHEAD_BYTES: u64 = 16 << 10;

/// Held while room is lent, so that no other thread takes it back too soon.
static TURN: Mutex<()> = Mutex::new(());

/// Takes the room, if it can be had.
pub fn keep(data: &Path) {
    let Ok(_turn) = TURN.try_lock() else { return };
    if let Ok(file) = File::options().create(true).append(true).open(data.join(FILE))
        && let Ok(length) = file.metadata().map(|it| it.len())
    {
        let grow = |at| fallocate(&file, FallocateFlags::empty(), at, OVERHEAD_BYTES);
        let _ = (length..BYTES).step_by(OVERHEAD_BYTES as usize).try_for_each(grow);
    }
}

/// Replaces a file under `data` durably, and makes its folder if need be.
pub fn save(data: &Path, path: &Path, contents: &[u8]) -> io::Result<()> {
    let write = || {
        create_folder(path.parent().unwrap_or(data))?;
        write_atomically(path, contents)
    };
    let is_full =
        |it: &io::Error| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
    let mut result = write();
    // Another program may take the room first.
    while result.as_ref().is_err_and(is_full) {
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        if !release(data, contents.len() as u64 + OVERHEAD_BYTES).unwrap_or(false) {
            break;
        }
        result = write();
    }
    keep(data);
    result
}

/// The same for a value, with a checksum.
pub fn save_summed(data: &Path, path: &Path, value: &impl serde::Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_stdvec(value).expect("it is plain data");
    bytes.extend(baton_proto::checksum(&bytes).to_le_bytes());
    save(data, path, &bytes)
}

/// A file that is damaged or unreadable counts as none.
pub fn read_summed<T: serde::de::DeserializeOwned>(path: &Path) -> Option<T> {
    let bytes = std::fs::read(path).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    postcard::from_bytes(body).ok().filter(|_| baton_proto::checksum(body).to_le_bytes() == *sum)
}

/// Returns whether any was left.
fn release(data: &Path, bytes: u64) -> io::Result<bool> {
    let file = File::options().write(true).open(data.join(FILE))?;
    let length = file.metadata()?.len();
    file.set_len(length.saturating_sub(bytes))?;
    Ok(length > 0)
}
