//! How much a process may use: cores, memory, disk and open files.

use std::num::NonZero;
use std::path::Path;
use std::{fs, io, thread};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The cores that the calling thread may use.
pub fn usable_cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// The bytes of memory that this process may use: the machine's, or its control group's if that is less.
pub fn usable_memory() -> u64 {
    host_memory().min(control_group_memory().unwrap_or(u64::MAX))
}

/// The bytes of memory that all containers of this host share.
pub fn host_memory() -> u64 {
    let host = rustix::system::sysinfo();
    host.totalram * u64::from(host.mem_unit)
}

/// How many of them the kernel could hand out now, or all if it does not say.
pub fn free_memory() -> u64 {
    let Ok(mut system) = System::new() else { return host_memory() };
    system.refresh_memory();
    system.available_memory()
}

/// The bytes of memory that this process has, or zero if the kernel does not say.
pub fn resident_memory() -> u64 {
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages: u64 = sizes.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0);
    pages * rustix::param::page_size() as u64
}

fn control_group_memory() -> Option<u64> {
    let me = sysinfo::Pid::from_u32(std::process::id());
    let mut system = System::new().ok()?;
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, ProcessRefreshKind::nothing());
    Some(system.process(me)?.cgroup_limits()?.total_memory)
}

/// The bytes that are free on the disk under `folder`.
pub fn free_disk(folder: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail * disk.f_frsize)
}

/// Lets the process open as many files as it may. Each connection takes one, and the usual soft limit is 1,024.
pub fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!("cannot raise the limit on open files ({error}); raise it with `ulimit -n`");
    }
}
