//! Hands a thread the memory that it freed last.
//!
//! mimalloc goes through all of a page's free blocks before it reuses one. A thread that wakes for one
//! request then finds each of them cold, and the page's bookkeeping too. The last to be freed is the
//! likeliest to be cached. So this is one pool for every buffer, message and list of a request.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, null_mut};

use mimalloc::MiMalloc;

use super::classes::{ALIGN, class_of, size_of_class};

/// Longer blocks go straight to mimalloc.
const BYTES_MAX: usize = 32 * 1024;
const CLASSES: usize = class_of(BYTES_MAX) + 1;
/// What a thread keeps of one class.
const KEPT_BYTES_MAX: usize = BYTES_MAX;

pub struct Recycler;

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Stack::new() }; CLASSES]) };
}

struct Stacks([Stack; CLASSES]);

/// Free blocks of one class. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

impl Stack {
    const fn new() -> Self {
        Self { top: Cell::new(null_mut()), bytes: Cell::new(0) }
    }

    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|it| !it.is_null())?;
        // SAFETY: `push` wrote that address, and the block has been this stack's since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.bytes.update(|bytes| bytes - size_of_class(class));
        Some(block)
    }

    /// Says whether it had room.
    ///
    /// # Safety
    /// The block is of this stack's class, and if it is taken, nothing else uses it any more.
    #[inline]
    unsafe fn push(&self, class: usize, block: *mut u8) -> bool {
        let bytes = self.bytes.get() + size_of_class(class);
        if bytes <= KEPT_BYTES_MAX {
            // SAFETY: every class is long and aligned enough for an address.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.bytes.set(bytes);
        }
        bytes <= KEPT_BYTES_MAX
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop(class) {
                // SAFETY: mimalloc made it with this layout, and only the stack had it.
                unsafe { MiMalloc.dealloc(block, layout_of_class(class)) };
            }
        }
    }
}

fn layout_of_class(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(size_of_class(class), ALIGN) }
}

fn class_for(bytes: usize, align: usize) -> Option<usize> {
    (bytes <= BYTES_MAX && align <= ALIGN).then(|| class_of(bytes))
}

// SAFETY: a layout always gives the same class. mimalloc makes and frees a class's blocks with that
// class's layout, which is at least as long and as aligned. A block is on one stack at most.
unsafe impl GlobalAlloc for Recycler {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_for(layout.size(), layout.align());
        let kept = class.and_then(|class| STACKS.try_with(|it| it.0[class].pop(class)).ok()?);
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of_class)) })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_for(layout.size(), layout.align());
        // SAFETY: the caller gives up a block that was made for this layout.
        unsafe {
            let keep =
                |class: usize| STACKS.try_with(|it| it.0[class].push(class, block)) == Ok(true);
            if !class.is_some_and(keep) {
                MiMalloc.dealloc(block, class.map_or(layout, layout_of_class));
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's layout is passed on, and no more is zeroed than it has.
        unsafe {
            if class_for(layout.size(), layout.align()).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match [layout.size(), bytes].map(|bytes| class_for(bytes, layout.align())) {
            // SAFETY: mimalloc made it with this very layout.
            [None, None] => unsafe { MiMalloc.realloc(block, layout, bytes) },
            [old, new] if old == new => block,
            // SAFETY: the caller vouches for the new layout, and both blocks hold what is copied.
            _ => unsafe {
                let new = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !new.is_null() {
                    ptr::copy_nonoverlapping(block, new, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                new
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_block_to_be_freed_comes_back_first_and_zeroed_if_that_is_asked() {
        std::thread::spawn(|| {
            let address = std::hint::black_box(vec![7u8; 4000]).as_slice().as_ptr().addr();
            let again = std::hint::black_box(vec![0u8; 4096]);
            assert_eq!((again.as_ptr().addr(), again), (address, [0; 4096].into()));
        })
        .join()
        .unwrap();
    }

    #[test]
    fn contents_survive_every_change_of_class_and_of_thread() {
        let mut list = Vec::new();
        for length in (1..3 * BYTES_MAX).step_by(997).chain((1..BYTES_MAX).rev().step_by(1499)) {
            let resize = move || {
                list.reserve_exact(length.saturating_sub(list.len()));
                list.extend((list.len()..length).map(|at| at as u8));
                list.truncate(length);
                list.shrink_to_fit();
                list
            };
            list = std::thread::spawn(resize).join().unwrap();
            assert!(list.iter().copied().eq((0..length).map(|at| at as u8)));
        }
    }

    #[test]
    fn a_thread_keeps_little_of_what_it_frees() {
        drop(std::hint::black_box(vec![vec![1u8; 1024]; 1000]));
        assert_eq!(STACKS.with(|it| it.0[class_of(1024)].bytes.get()), KEPT_BYTES_MAX);
    }
}
