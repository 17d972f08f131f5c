//! Asks the scheduler for short time slices on a core.
//!
//! A high priority gives a thread a larger share, but one that wakes still waits for the running thread's
//! time slice to end, which takes several slots. Since Linux 6.12 a thread with a shorter slice goes first.
//! Asking for one needs no privilege, and older kernels ignore it.

#![allow(unsafe_code)]

/// The shortest that the kernel grants.
const SLICE_NANOS: u64 = 100_000;

/// Leaves the scheduling policy as the operator set it.
const KEEP_POLICY: u64 = 0x08;

/// Shortens the calling thread's slice. The same call sets its niceness, so it must be told that too.
pub(crate) fn shorten(niceness: i32) {
    set(niceness, SLICE_NANOS);
}

/// Gives it the kernel's usual slice again.
pub(crate) fn reset(niceness: i32) {
    set(niceness, 0);
}

fn set(niceness: i32, nanos: u64) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: KEEP_POLICY,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: nanos,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which states its own size and outlives the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
