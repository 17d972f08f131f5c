//! Whether a local cluster serves, and if not, why.

use std::collections::BTreeMap;
use std::process::ExitStatus;
use std::thread;
use std::time::{Duration, Instant};

use arbiter::VoterState;
use server::admin;
use tls::Role;
use types::NodeSet;

use crate::{LocalCluster, LocalError, Process};

const BETWEEN_LOOKS: Duration = Duration::from_millis(5);

impl LocalCluster {
    /// Whether all of `nodes` serve, those of each shard in one epoch. Routers may be among them, and spares, which must be ready.
    pub fn is_serving(&self, nodes: NodeSet) -> bool {
        self.obstacle(nodes).is_none()
    }

    /// Whether some record has yet to name a voter that runs. Until it does, the loss of another voter may end the quorum.
    pub fn has_joining_voter(&self) -> bool {
        let Ok(operator) = self.cluster().credentials_for(Role::Operator) else { return false };
        arbiter::connect(self.cluster(), operator).survey().iter().any(|it| it.state == VoterState::Joining)
    }

    /// Waits until all of `nodes` serve. It gives up early if one of them, or a voter, ends by itself.
    pub fn wait_until_serving(&mut self, nodes: NodeSet, limit: Duration) -> Result<(), LocalError> {
        let deadline = Instant::now() + limit;
        while let Some(obstacle) = self.obstacle(nodes) {
            for process in nodes.iter().map(Process::Node).chain(self.voters()) {
                if let Some(exit) = self.exit_status(process) {
                    return Err(LocalError::Ended(self.ending(process, exit)));
                }
            }
            if Instant::now() >= deadline {
                return Err(LocalError::NotServing(limit, obstacle));
            }
            thread::sleep(BETWEEN_LOOKS);
        }
        Ok(())
    }

    /// A sentence about how the process ended, with its last words unless it was killed.
    pub fn ending(&self, process: Process, exit: ExitStatus) -> String {
        let name = self.name(process);
        let log = self.log(process);
        match (exit.code(), log.lines().next_back()) {
            (Some(_), Some(words)) => format!("{name} has stopped: {}", words.trim_start_matches("error: ")),
            _ => format!("{name} has ended ({exit}); its log is {}", self.log_file(process).display()),
        }
    }

    fn obstacle(&self, nodes: NodeSet) -> Option<String> {
        let mut epochs = BTreeMap::new();
        nodes.iter().find_map(|node| {
            let report = match admin::process_status(self.cluster(), node) {
                Ok(report) => report,
                Err(error) => return Some(error.to_string()),
            };
            let name = self.name(node);
            let Some(status) = &report.status else {
                let state = report.state_name();
                let is_ready = report.is_serving || report.is_standing_by() || state == "witness";
                return (!is_ready).then(|| format!("{name} is {state}"));
            };
            let is_in_step = *epochs.entry(status.shard).or_insert(status.epoch) == status.epoch;
            (!report.is_serving || !is_in_step).then(|| {
                let stage = status.progress.map(|it| format!(" ({})", it.stage.name())).unwrap_or_default();
                let stuck = status.stuck.map(|stuck| format!(", and {stuck}")).unwrap_or_default();
                format!("{name} is {}{stage} in epoch {}{stuck}", status.state.name(), status.epoch)
            })
        })
    }
}
