//! Keeps a busy thread off the core that serves the disk.
//!
//! A disk with one queue, as most virtual machines have, completes every request on the same core, and during a
//! checkpoint that takes a third of it. The scheduler sees an idle core and wakes a thread there. That thread then
//! falls behind, so it never sleeps, so it is never placed again: it can stay for seconds.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer cores than this, none can be spared.
const FEWEST_CORES: u32 = 8;

/// Keeps the calling thread, and those that it starts, off the core that completes most disk requests, if one does.
pub fn avoid_disk_interrupts() {
    let core = std::fs::read_to_string("/proc/softirqs").ok().and_then(|table| core_of_disk(&table));
    let allowed = sched_getaffinity(None).ok().filter(|allowed| allowed.count() >= FEWEST_CORES);
    if let Some((core, mut allowed)) = core.filter(|&core| core < CpuSet::MAX_CPU).zip(allowed) {
        allowed.unset(core);
        _ = sched_setaffinity(None, &allowed);
    }
}

/// The kernel's table has a column for every possible core, in order.
fn core_of_disk(table: &str) -> Option<usize> {
    let row = table.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().map(|count| count.parse().ok()).collect::<Option<_>>()?;
    let total: u64 = counts.iter().sum();
    counts.iter().position(|&count| count > total / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_that_completes_most_requests_is_avoided() {
        let table = |row| format!("   CPU0  CPU1  CPU2\n  NET_RX:  900  0  0\n   BLOCK:  {row}\n");
        assert_eq!(core_of_disk(&table("3  0  5000")), Some(2));
        assert_eq!(core_of_disk(&table("40  45  35")), None);
        assert_eq!(core_of_disk(&table("0  0  0")), None);
        assert_eq!(core_of_disk(""), None);
    }
}
