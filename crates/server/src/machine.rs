//! What this machine has, and how much of it a node takes.

use std::time::Duration;

use types::{Budgets, Grid, NodeId, Tuning};

use crate::NodeError;

/// The cores and memory that this process may use, which in a container is less than the host has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Machine {
    cores: usize,
    memory: u64,
    /// How many of the cluster's processes run on it.
    processes: usize,
}

impl Machine {
    pub(crate) fn inspect() -> Self {
        let cores = net::host::usable_cores();
        Self { cores, memory: net::host::usable_memory(), processes: 1 }
    }

    pub(crate) fn shared_by(self, processes: usize) -> Self {
        Self { processes, ..self }
    }

    pub(crate) fn is_shared(self) -> bool {
        self.processes > 1
    }

    /// A node that could outgrow the machine would be killed in the middle of a busy day. Better to say so now.
    pub(crate) fn check_memory(self, budgets: Budgets) -> Result<(), NodeError> {
        let needed = budgets.most_bytes();
        if needed > self.memory {
            return Err(NodeError::TooLittleMemory { needed, available: self.memory });
        }
        Ok(())
    }

    /// Whether so many of the cluster's processes share it that their urgent threads alone may fill its cores. Handshakes, on
    /// which failovers and the operator's commands depend, would then hardly ever run.
    pub(crate) fn is_crowded(self) -> bool {
        const MOST_FOR_A_CORE: usize = 8;
        self.processes > self.cores * MOST_FOR_A_CORE
    }

    /// How many processes share each core, if it is crowded.
    pub(crate) fn crowd(self) -> Option<u32> {
        self.is_crowded().then_some((self.processes / self.cores) as u32)
    }

    /// The most that a router may put to work. Half the cores are left for the core thread, the disk and the kernel's work
    /// on packets. Gateways spread over all nodes, so a larger grid needs fewer on each.
    pub(crate) fn router_threads(self, grid: Grid, me: NodeId) -> usize {
        /// So many are about half busy with all of 2,000 gateways.
        const ENOUGH: usize = 8;
        let share = match grid.routers {
            _ if self.is_crowded() => 1,
            0 => ENOUGH.div_ceil(grid.shards.into()),
            _ if me.is_router() => ENOUGH,
            _ => 1,
        };
        (self.cores / 2).clamp(1, share)
    }

    /// The same `tuning` within this process's share of the machine, but for what the operator has chosen.
    pub(crate) fn fit(self, mut tuning: Tuning, slot: Duration) -> Tuning {
        /// On a small virtual machine a batch and its reply take 100 µs. Half a core is left for all other work.
        const BATCHES_PER_S_FOR_A_CORE: f64 = 6_000.0;
        /// So many processes may each copy at the usual rate.
        const MOST_AT_FULL_RATE: usize = 8;
        let usual = Tuning::default().shards_per_slot;
        if tuning.shards_per_slot == usual {
            let fitting = (self.cores as f64 - 0.5) * BATCHES_PER_S_FOR_A_CORE * slot.as_secs_f64();
            tuning.shards_per_slot = (fitting.round() as u16).clamp(1, 4 * usual);
        }
        if !tuning.is_copy_rate_fixed {
            tuning.copy_bytes_per_s /= self.processes.div_ceil(MOST_AT_FULL_RATE) as u64;
        }
        tuning
    }

    /// One thread touches about 0.5 GB of new memory each second, which is slower than a copy arrives.
    pub(crate) fn warmer_threads(self) -> usize {
        if self.is_crowded() { 0 } else { (self.cores / 4).clamp(1, 4) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budgets_that_with_a_quarter_more_and_the_transfers_pass_the_machines_memory_are_refused() {
        let machine = Machine { memory: (10 << 30) + (288 << 20), ..Machine::inspect() };
        let half = 4 << 30;
        let budgets = |id_memory| Budgets { account_memory: half, id_memory };
        machine.check_memory(budgets(half)).unwrap();
        for too_much in [half + 8, u64::MAX] {
            let error = machine.check_memory(budgets(too_much)).unwrap_err();
            assert!(error.to_string().contains("account_memory"), "{error}");
        }
    }
}
