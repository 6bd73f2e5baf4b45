//! Interrupts a guest, by a way that QEMU can't make wait.
//!
//! A write to an eventfd blocks while that is full, unless a flag says otherwise which QEMU shares, and can
//! clear. So the kernel is asked to signal it, as the end of an asynchronous read of nothing.

#![allow(unsafe_code, reason = "these system calls have no safe wrapper")]

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{MemfdFlags, memfd_create};

/// How many ended reads are collected at a time.
const BATCH: usize = 32;
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;

struct Context {
    id: libc::c_ulong,
    empty: OwnedFd,
    uncollected: usize,
}

thread_local! {
    static CONTEXT: RefCell<Option<Context>> = const { RefCell::new(None) };
}

/// It fails if `call` is no eventfd.
pub fn raise(call: &File) -> io::Result<()> {
    CONTEXT.with_borrow_mut(|context| match context {
        Some(context) => context.raise(call),
        None => context.insert(Context::new()?).raise(call),
    })
}

impl Context {
    fn new() -> io::Result<Self> {
        let (mut id, empty) = (0, memfd_create("baton-empty", MemfdFlags::CLOEXEC)?);
        // SAFETY: it writes only `id`.
        check(unsafe { libc::syscall(libc::SYS_io_setup, 2 * BATCH, &raw mut id) })?;
        Ok(Self { id, empty, uncollected: 0 })
    }

    fn raise(&mut self, call: &File) -> io::Result<()> {
        if self.uncollected >= BATCH {
            // Each `struct io_event` is four words.
            let (mut events, no_timeout) = ([[0u64; 4]; BATCH], std::ptr::null::<libc::timespec>());
            // SAFETY: it writes at most `BATCH` events, and waits for none.
            self.uncollected -= check(unsafe {
                libc::syscall(
                    libc::SYS_io_getevents,
                    self.id,
                    0usize,
                    BATCH,
                    events.as_mut_ptr(),
                    no_timeout,
                )
            })?;
        }
        // SAFETY: all zeros are a valid `iocb`, for a read of no bytes.
        let mut read: libc::iocb = unsafe { std::mem::zeroed() };
        (read.aio_lio_opcode, read.aio_fildes) = (IOCB_CMD_PREAD, self.empty.as_raw_fd() as u32);
        (read.aio_flags, read.aio_resfd) = (IOCB_FLAG_RESFD, call.as_raw_fd() as u32);
        let list = [&raw mut read];
        // SAFETY: the kernel uses the `iocb` only during the call, and that names no buffer.
        self.uncollected += check(unsafe {
            libc::syscall(libc::SYS_io_submit, self.id, list.len(), list.as_ptr())
        })?;
        Ok(())
    }
}

fn check(result: libc::c_long) -> io::Result<usize> {
    result.try_into().map_err(|_| io::Error::last_os_error())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use rustix::event::{EventfdFlags, eventfd};

    use super::*;

    #[test]
    fn each_interrupt_arrives_and_a_full_eventfd_holds_up_none() {
        let (mut call, mut count) =
            (File::from(eventfd(0, EventfdFlags::empty()).unwrap()), [0; 8]);
        (0..10_000).for_each(|_| raise(&call).unwrap());
        call.read_exact(&mut count).unwrap();
        assert_eq!(u64::from_ne_bytes(count), 10_000);
        call.write_all(&(u64::MAX - 1).to_ne_bytes()).unwrap();
        raise(&call).unwrap();
        assert!(raise(&tempfile::tempfile().unwrap()).is_err());
    }
}
