//! Keeps freed memory in the process.
//!
//! By default glibc gives large buffers back to the kernel, and the next frame or part of that size faults
//! its pages in again. On a virtual machine that can cost 2 ms for each megabyte, which is two slots. Every
//! queue is bounded, so what the allocator keeps is bounded too.

#![allow(unsafe_code)]

use std::hint::black_box;

/// Call it before the process's threads are started.
#[cfg(target_env = "gnu")]
pub fn keep_freed_memory() {
    const MIB: i32 = 1 << 20;
    let settings = [
        // The most that glibc accepts, and more than any buffer on the slot path.
        (libc::M_MMAP_THRESHOLD, 32 * MIB),
        (libc::M_TRIM_THRESHOLD, i32::MAX),
        // A thread's heap is unmapped when it empties, unless the padding is as large as such a heap.
        (libc::M_TOP_PAD, 64 * MIB),
    ];
    for (setting, value) in settings {
        // SAFETY: `mallopt` takes two integers, and refuses those that it does not support.
        unsafe { libc::mallopt(setting, value) };
    }
}

/// Other C libraries have no such settings.
#[cfg(not(target_env = "gnu"))]
pub fn keep_freed_memory() {}

/// For a process whose threads come and go. Otherwise glibc gives them up to eight heaps for each core, and each heap stays as large as it
/// has ever been. Call it before the threads are started.
pub fn share_one_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` takes two integers, and refuses those that it does not support.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Asks for huge pages in about this much of the calling thread's heap. A thread's connections lie all over its heap, and in
/// a virtual machine translating their addresses is a large part of each cache miss.
pub fn use_huge_pages_for_heap(mebibytes: usize) {
    black_box(pieces_of_heap(mebibytes));
}

/// The same, and touches them, so that a backlog will find them ready.
pub fn touch_heap(mebibytes: usize) {
    let mut pieces = pieces_of_heap(mebibytes);
    pieces.iter_mut().for_each(|piece| piece.resize(piece.capacity(), 1));
    black_box(pieces);
}

fn pieces_of_heap(mebibytes: usize) -> Vec<Vec<u8>> {
    const PIECE_MEBIBYTES: usize = 16;
    let piece = |first: usize| {
        let mut piece = Vec::with_capacity(PIECE_MEBIBYTES.min(mebibytes - first) << 20);
        ask_for_huge_pages(piece.as_mut_ptr(), piece.capacity());
        piece
    };
    (0..mebibytes).step_by(PIECE_MEBIBYTES).map(piece).collect()
}

/// It covers whole pages, since the kernel can no longer move a mapping of which only a part has had the advice.
pub(super) fn ask_for_huge_pages(start: *mut u8, bytes: usize) {
    let before = start.addr() % rustix::param::page_size();
    // SAFETY: the advice changes no contents. A kernel that refuses it is only slower.
    unsafe { libc::madvise(start.wrapping_sub(before).cast(), before + bytes, libc::MADV_HUGEPAGE) };
}
