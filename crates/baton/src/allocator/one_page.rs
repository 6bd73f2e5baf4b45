//! Keeps one thread's working memory in a single huge page.
//!
//! An agent's thread wakes for one request at a time, and finds its TLB empty. mimalloc has a page
//! for each size of block, so nearly every block that the request touches costs a walk of the page
//! tables. Here they share one entry. Whatever doesn't fit comes from the [`Recycler`], as does all that other
//! threads ask for. See journal/one-huge-page.md.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull, null_mut};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

use super::classes::{ALIGN, class_of, size_of_class};
use super::recycler::Recycler;

const PAGE_BYTES: usize = 2 << 20;
const CACHE_LINE_BYTES: usize = 64;
/// A class gets no new block once it has this much, so that no burst of one size takes the whole page.
const CLASS_BYTES_MAX: usize = PAGE_BYTES / 16;
/// Longer blocks are made only in the page's first half, for the same reason.
const SHORT_BYTES_MAX: usize = CLASS_BYTES_MAX / 4;
const BYTES_MAX: usize = PAGE_BYTES / 2;
const CLASSES: usize = class_of(BYTES_MAX) + 1;

pub struct Allocator;

/// Null until a thread has taken it. It is never unmapped.
static PAGE: AtomicPtr<Header> = AtomicPtr::new(null_mut());

thread_local! {
    static OWN_PAGE: Cell<Option<Page>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Page(NonNull<Header>);

/// The start of the page. All zeros are a valid one.
struct Header {
    /// Where the last block ends.
    end: AtomicUsize,
    classes: [Class; CLASSES],
}

struct Class {
    /// A stack of free blocks, each of which begins with the address of the next. Any thread may push.
    /// Only the page's owner pops, so no block can leave and come back in the middle of a pop.
    top: AtomicPtr<u8>,
    bytes: AtomicUsize,
}

/// Gives the page to this thread, unless another has it. Without huge pages it gains nothing, and works all the same.
pub fn take() {
    let (access, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the kernel chooses addresses that nothing uses.
    let start = unsafe { libc::mmap(null_mut(), 2 * PAGE_BYTES, access, flags, -1, 0) };
    if start == libc::MAP_FAILED {
        return;
    }
    let page = start.map_addr(|address| address.next_multiple_of(PAGE_BYTES));
    // mimalloc has turned them off for the whole process.
    let were_disabled = transparent_huge_pages_are_disabled().unwrap_or(true);
    let _ = disable_transparent_huge_pages(false);
    // SAFETY: the page lies within that mapping. Its first touch decides its size.
    unsafe {
        libc::madvise(page, PAGE_BYTES, libc::MADV_HUGEPAGE);
        page.cast::<u8>().write_volatile(0);
    }
    let _ = disable_transparent_huge_pages(were_disabled);
    if PAGE.compare_exchange(null_mut(), page.cast(), Relaxed, Relaxed).is_ok() {
        OWN_PAGE.set(NonNull::new(page.cast()).map(Page));
    }
}

impl Page {
    /// Whatever has handed one of its blocks to another thread has shown that thread [`PAGE`] too.
    #[inline]
    fn holding(block: *mut u8) -> Option<Self> {
        let page = OWN_PAGE.get().or_else(|| NonNull::new(PAGE.load(Relaxed)).map(Self))?;
        (block.addr().wrapping_sub(page.0.addr().get()) < PAGE_BYTES).then_some(page)
    }

    fn header(self) -> &'static Header {
        // SAFETY: the page began as zeros, and no block overlaps its header.
        unsafe { self.0.as_ref() }
    }

    /// For the owner alone. The block that was freed last is the likeliest to be cached.
    #[inline(never)]
    fn allocate(self, layout: Layout) -> Option<*mut u8> {
        if layout.size() > BYTES_MAX || layout.align() > ALIGN {
            return None;
        }
        let class = class_of(layout.size());
        // SAFETY: `free` wrote that address, and only this thread takes a block off the stack.
        let next = |top| NonNull::<u8>::new(top).map(|block| unsafe { block.cast().read() });
        let popped = self.header().classes[class].top.fetch_update(Acquire, Acquire, next);
        popped.ok().or_else(|| self.make_block(class))
    }

    fn make_block(self, class: usize) -> Option<*mut u8> {
        let (Header { end, classes }, bytes) = (self.header(), size_of_class(class));
        let align = if bytes.is_multiple_of(CACHE_LINE_BYTES) { CACHE_LINE_BYTES } else { ALIGN };
        let start = end.load(Relaxed).max(size_of::<Header>()).next_multiple_of(align);
        let limit = if bytes <= SHORT_BYTES_MAX { PAGE_BYTES } else { BYTES_MAX };
        (start + bytes <= limit && classes[class].bytes.load(Relaxed) < CLASS_BYTES_MAX).then(
            || {
                classes[class].bytes.fetch_add(bytes, Relaxed);
                end.store(start + bytes, Relaxed);
                self.0.as_ptr().cast::<u8>().wrapping_add(start)
            },
        )
    }

    /// # Safety
    /// The page has given out this block for so many bytes, and nothing uses it any more.
    #[inline(never)]
    unsafe fn free(self, block: *mut u8, bytes: usize) {
        let _ = self.header().classes[class_of(bytes)].top.fetch_update(Release, Relaxed, |top| {
            // SAFETY: every class is long and aligned enough for an address.
            unsafe { block.cast::<*mut u8>().write(top) };
            Some(block)
        });
    }
}

// SAFETY: a block of the page's is at least as long and as aligned as its layout, overlaps no other, and
// is either in use or on the stack of its class. Any other block is the recycler's from first to last.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = OWN_PAGE.get().and_then(|page| page.allocate(layout));
        // SAFETY: the caller's promise is passed on.
        block.unwrap_or_else(|| unsafe { Recycler.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let block = OWN_PAGE.get().and_then(|page| page.allocate(layout));
        // SAFETY: the block is that long.
        let block = block.inspect(|block| unsafe { block.write_bytes(0, layout.size()) });
        // SAFETY: the caller's promise is passed on.
        block.unwrap_or_else(|| unsafe { Recycler.alloc_zeroed(layout) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up a block of this layout, and its address says whose that is.
        unsafe {
            match Page::holding(block) {
                Some(page) => page.free(block, layout.size()),
                None => Recycler.dealloc(block, layout),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for both layouts. Two blocks never overlap.
        unsafe {
            if Page::holding(block).is_none() {
                return Recycler.realloc(block, layout, bytes);
            }
            let new = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !new.is_null() {
                ptr::copy_nonoverlapping(block, new, bytes.min(layout.size()));
                self.dealloc(block, layout);
            }
            new
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn blocks_keep_their_contents_and_come_back_from_other_threads() {
        take();
        let is_in_page = |block: &[u8]| Page::holding(block.as_ptr().cast_mut()).is_some();
        let check = |block: Vec<u8>| assert!(block.iter().all(|byte| *byte == block.len() as u8));
        let first = vec![1_u8; 4096];
        let address = first.as_ptr();
        assert!(is_in_page(&first));
        thread::spawn(move || drop(first)).join().unwrap();
        assert_eq!(std::hint::black_box(vec![2_u8; 4096]).as_slice().as_ptr(), address);

        let (sender, receiver) = mpsc::sync_channel(64);
        let other = thread::spawn(move || receiver.into_iter().for_each(check));
        let (mut kept, mut spilled) = (vec![Vec::new(); 997], 0);
        for step in 1..30_000_usize {
            let mut block = vec![0_u8; 1 + step * 7919 % (2 << (step % 16))];
            assert!(block.iter().all(|byte| *byte == 0));
            let length = block.len() * (1 + step % 3);
            block.fill(length as u8);
            block.resize(length, length as u8);
            spilled += usize::from(!is_in_page(&block));
            let old = std::mem::replace(&mut kept[step % 997], block);
            if step % 5 < 2 { sender.send(old).unwrap() } else { check(old) }
        }
        kept.into_iter().for_each(|block| sender.send(block).unwrap());
        drop(sender);
        other.join().unwrap();
        assert!(spilled > 0, "the page never filled");
    }
}
