//! Asks the CPU for memory ahead of its use.
//!
//! A request finds its volume's state in no cache. Read a field at a time, each line of that is a wait
//! of its own. Asked for together, they all take about as long as one. See journal/prefetching.md.

const CACHE_LINE_BYTES: usize = 64;

/// Begins to bring the value into the cache, without what it points to. It has no other effect.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let (mut line, end) =
        (start.addr() & !(CACHE_LINE_BYTES - 1), start.addr() + size_of_val(value));
    while line < end {
        prefetch_line(start.with_addr(line));
        line += CACHE_LINE_BYTES;
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 has the instruction, and no address makes it fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline]
fn prefetch_line(_: *const u8) {}
