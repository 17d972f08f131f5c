//! How many cores and how much memory there are.

use std::num::NonZero;
use std::thread;

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The cores that the calling thread may use.
pub fn usable_cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// The bytes of memory that this process may use: the machine's, or its control group's if that is less.
pub fn usable_memory() -> u64 {
    let host = rustix::system::sysinfo();
    (host.totalram * u64::from(host.mem_unit)).min(control_group_memory().unwrap_or(u64::MAX))
}

fn control_group_memory() -> Option<u64> {
    let me = sysinfo::Pid::from_u32(std::process::id());
    let mut system = System::new().ok()?;
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, ProcessRefreshKind::nothing());
    Some(system.process(me)?.cgroup_limits()?.total_memory)
}
