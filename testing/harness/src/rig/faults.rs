//! Faults of links, clocks and disks, which a running node injects when it is told to.

use crate::Process;
use std::time::Duration;

use anyhow::Result;
use storage::DiskFault;
use types::fault_injection::{ClockFaults, Faults, NetworkFaults};
use types::{NodeId, NodeSet};

use super::Harness;
use super::clock_errors::unix_nanos;

impl Harness {
    /// Cuts the node or router off from all others, both ways. It still reaches gateways and the arbiter.
    pub fn partition(&mut self, name: &str) -> Result<()> {
        self.note_fault(format_args!("cut {name} off from the other nodes"));
        let others = self.cluster().grid.processes().without(self.node(name));
        self.change_faults(self.node(name), |faults| {
            faults.network.cut_to = others;
            faults.network.cut_from = others;
        })
    }

    /// Cuts one link, one way.
    pub fn cut(&mut self, from: &str, to: &str) -> Result<()> {
        self.note_fault(format_args!("cut the link from {from} to {to}"));
        let to = self.node(to);
        self.change_faults(self.node(from), |faults| faults.network.cut_to = faults.network.cut_to.with(to))
    }

    /// Keeps the node from calling the arbiter.
    pub fn cut_from_arbiter(&mut self, name: &str) -> Result<()> {
        self.note_fault(format_args!("cut {name} off from the arbiter"));
        self.change_faults(self.node(name), |faults| faults.network.cut_arbiter = true)
    }

    /// Every link from the node loses `length` datagrams in a row, fifty times a second.
    pub fn lose_bursts(&mut self, name: &str, length: u32) -> Result<()> {
        self.note_fault(format_args!("{name} loses bursts of {length}"));
        self.change_faults(self.node(name), |faults| {
            faults.network.burst_length = length;
            faults.network.burst_every_millis = 20;
        })
    }

    /// The node's datagrams are late, and `percent` of them are lost, as many repeated and as many overtaken.
    pub fn add_noise(&mut self, name: &str, percent: u32) -> Result<()> {
        self.note_fault(format_args!("{name} delays datagrams, and loses, repeats and reorders {percent}%"));
        self.change_faults(self.node(name), |faults| {
            faults.network = NetworkFaults {
                delay_micros: 300,
                jitter_micros: 1_000,
                loss_percent: percent.into(),
                duplicate_percent: percent.into(),
                reorder_percent: percent.into(),
                ..faults.network
            };
        })
    }

    /// The node's slot clock jumps by `millis`, then drifts a tenth as far again, with some jitter.
    pub fn skew(&mut self, name: &str, millis: i32) -> Result<()> {
        self.note_fault(format_args!("skew the clock of {name} by {millis:+} ms"));
        self.change_faults(self.node(name), |faults| {
            faults.clock = ClockFaults {
                skew_micros: i64::from(millis) * 1_000,
                drift_ppm: millis * 100,
                drift_limit_micros: Some(millis.unsigned_abs() * 100),
                jitter_micros: 200,
                ..ClockFaults::default()
            };
        })
    }

    /// The node's monotonic and wall clocks jump forward together, and then gain `drift_ppm`.
    pub fn break_clock_source(&mut self, name: &str, jump: Duration, drift_ppm: i32) -> Result<()> {
        self.note_fault(format_args!(
            "make the clocks of {name} jump by {jump:?} and drift by {drift_ppm:+} ppm"
        ));
        self.change_faults(self.node(name), |faults| {
            faults.clock = ClockFaults {
                monotonic_jump_millis: jump.as_millis() as u64,
                monotonic_drift_ppm: drift_ppm,
                wall_follows: true,
                ..ClockFaults::default()
            };
        })
    }

    /// Makes the node's disk fail, hang or slow down.
    pub fn break_disk(&mut self, name: &str, fault: DiskFault) -> Result<()> {
        self.note_fault(format_args!("give the disk of {name} the fault {fault:?}"));
        self.set_disk_fault(self.node(name), fault)
    }

    /// Ends every fault, and starts every process that is down. Nothing else helps the cluster back.
    pub fn heal(&mut self) -> Result<()> {
        self.note("heal everything");
        self.heal_only(self.local.processes().collect(), self.cluster().grid.processes())
    }

    /// Gets `processes` running again, and ends the network, clock and disk faults of `nodes`.
    pub(super) fn heal_only(&mut self, processes: Vec<Process>, nodes: NodeSet) -> Result<()> {
        self.look_for_deaths()?;
        for process in processes {
            self.set_frozen(process, false);
            if self.life(process).is_doomed() || self.life(process).is_terminated {
                self.local.kill(process);
            }
            self.start_process(process)?;
        }
        for node in nodes.iter() {
            if !self.life(node).faults.is_none() {
                self.change_faults(node, |faults| *faults = Faults::default())?;
            }
            if self.life(node).disk_fault != DiskFault::None {
                self.set_disk_fault(node, DiskFault::None)?;
            }
        }
        Ok(())
    }

    fn change_faults(&mut self, node: NodeId, change: impl FnOnce(&mut Faults)) -> Result<()> {
        change(&mut self.life(node).faults);
        let faults = self.life(node).faults.clone();
        let began = unix_nanos();
        self.tell(node, |cluster| server::admin::set_faults(cluster, node, faults.clone()).is_ok())?;
        self.clock_errors.set(node, faults.clock, began..unix_nanos());
        Ok(())
    }

    fn set_disk_fault(&mut self, node: NodeId, fault: DiskFault) -> Result<()> {
        // A sync that has failed stays failed, whatever the disk does next.
        if self.life(node).is_doomed() {
            return Ok(());
        }
        self.life(node).disk_fault = fault;
        self.tell(node, |cluster| server::admin::set_disk_fault(cluster, node, fault).is_ok())
    }

    /// Repeats `call` until it works, as the node may be just starting. A dead or frozen node is passed over.
    fn tell(&mut self, node: NodeId, call: impl Fn(&config::Cluster) -> bool) -> Result<()> {
        let what = format!("{} takes a change of its faults", self.local.name(node));
        self.wait(&what, |harness| Ok(!harness.is_awake(node) || call(harness.cluster())))
    }
}
