//! Huge pages for a process that fills large buffers, reads them in another order, and frees them, as the archiver does.
//!
//! With small pages it takes a fault for each 4 KiB, and nearly every read must translate its address. Keeping freed memory would spare
//! only the faults, and where threads come and go, each of glibc's heaps would stay as large as it has ever been.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use super::allocator::ask_for_huge_pages;

/// Wherever it begins, so much has a whole huge page in it.
const LARGE_BYTES: usize = 4 << 20;

static WANTS_HUGE_PAGES: AtomicBool = AtomicBool::new(false);

/// The system's allocator, which can be told to put large buffers in huge pages.
#[derive(Clone, Copy, Debug)]
pub struct Allocator;

impl Allocator {
    /// This holds from now on, if it is the program's global allocator.
    pub fn use_huge_pages_for_large_buffers() {
        WANTS_HUGE_PAGES.store(true, Ordering::Relaxed);
        // Each large buffer gets a mapping of its own. With that fixed, glibc no longer raises the other limit to this by itself.
        #[cfg(target_env = "gnu")]
        for (setting, value) in
            [(libc::M_MMAP_THRESHOLD, LARGE_BYTES as i32), (libc::M_TRIM_THRESHOLD, 64 << 20)]
        {
            // SAFETY: `mallopt` takes two integers, and refuses those that it does not support.
            unsafe { libc::mallopt(setting, value) };
        }
    }
}

#[inline]
fn advised(start: *mut u8, bytes: usize) -> *mut u8 {
    if bytes >= LARGE_BYTES && !start.is_null() && WANTS_HUGE_PAGES.load(Ordering::Relaxed) {
        // SAFETY: the C library has just given out this buffer.
        ask_for_huge_pages(start, unsafe { libc::malloc_usable_size(start.cast()) });
    }
    start
}

// SAFETY: each call goes to the system's allocator as it came, and returns what that gave.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        advised(unsafe { System.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        advised(unsafe { System.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as above.
        advised(unsafe { System.realloc(start, layout, bytes) }, bytes)
    }

    #[inline]
    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(start, layout) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_keeps_its_bytes_while_it_grows_large_and_shrinks_again() {
        Allocator::use_huge_pages_for_large_buffers();
        let layout = |bytes| Layout::array::<u8>(bytes).unwrap();
        let sizes = [100, LARGE_BYTES, 3 * LARGE_BYTES - 8, 5 * LARGE_BYTES + 1, 100];
        // SAFETY: each call has the buffer's last layout, and only bytes within that are used.
        unsafe {
            let mut start = Allocator.alloc_zeroed(layout(sizes[0]));
            for (mark, pair) in (1..).zip(sizes.windows(2)) {
                start.write_bytes(mark, pair[0]);
                start = Allocator.realloc(start, layout(pair[0]), pair[1]);
                assert!(std::slice::from_raw_parts(start, pair[0].min(pair[1])).iter().all(|&it| it == mark));
            }
            Allocator.dealloc(start, layout(100));
        }
    }
}
