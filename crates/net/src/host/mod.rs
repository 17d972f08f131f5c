//! What a process with deadlines asks of its host's allocator, scheduler and sockets. Nodes and the load tool both do.
//!
//! All of it is a matter of speed alone, so whatever the host refuses is left as it was.

mod allocator;
mod capacity;
mod interrupts;
mod large_buffers;
mod priority;
mod scheduling;
mod sockets;
mod time_slice;

pub use allocator::{keep_freed_memory, share_one_heap, touch_heap, use_huge_pages_for_heap};
pub use capacity::{
    free_disk, free_memory, host_memory, raise_descriptor_limit, resident_memory, usable_cores, usable_memory,
};
pub use interrupts::avoid_disk_interrupts;
pub use large_buffers::Allocator;
pub use priority::Priority;
pub use scheduling::Scheduling;
pub use sockets::{WANTED_BUFFER_BYTES, enlarge_buffers, has_dual_stack, header_bytes, route_mtu};
