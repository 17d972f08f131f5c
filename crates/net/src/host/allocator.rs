//! Keeps freed memory in the process.
//!
//! By default glibc gives large buffers back to the kernel, and the next frame or part of that size faults
//! its pages in again. On a virtual machine that can cost 2 ms for each megabyte, which is two slots. Every
//! queue is bounded, so what the allocator keeps is bounded too.

#![allow(unsafe_code)]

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

/// Touches this much of the calling thread's heap, so that a backlog will find it ready.
pub fn touch_heap(mebibytes: usize) {
    drop(std::hint::black_box(vec![vec![1_u8; 1 << 20]; mebibytes]));
}
