//! What a process with deadlines asks of its host's allocator and scheduler. Nodes and the load tool both do.
//!
//! All of it is a matter of speed alone, so whatever the host refuses is left as it was.

mod allocator;
mod interrupts;
mod memory;
mod priority;
mod time_slice;

pub use allocator::{keep_freed_memory, touch_heap};
pub use interrupts::avoid_disk_interrupts;
pub use memory::usable_memory;
pub use priority::Priority;
