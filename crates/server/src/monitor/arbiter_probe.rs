//! Whether the arbiter would answer, were it needed.
//!
//! An open epoch does not need the arbiter, so its loss would first show when a failover fails. The probe reads
//! the configuration on a connection of its own, and only while somebody reads the metrics. It tells the protocol
//! nothing.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use config::Cluster;
use crossbeam_channel::{Sender, bounded};
use net::host::Priority;
use tls::Credentials;
use types::{Epoch, ShardId};

use crate::{NodeError, threads};

/// However often the metrics are read, the arbiter is left alone for this long after each call.
const REST: Duration = Duration::from_secs(1);

pub(super) struct ArbiterProbe {
    look_for: Sender<(ShardId, Epoch)>,
    is_up: Arc<Mutex<Option<bool>>>,
}

impl ArbiterProbe {
    pub(super) fn start(cluster: &Cluster, credentials: Credentials) -> Result<Self, NodeError> {
        let (look_for, wanted) = bounded(1);
        let arbiter_probe = Self { look_for, is_up: Arc::default() };
        let (mut arbiter, is_up) = (arbiter::connect(cluster, credentials), Arc::clone(&arbiter_probe.is_up));
        threads::spawn("arbiter-probe", Priority::Normal, move || {
            for (shard, seen) in wanted {
                let configuration = arbiter.report(shard).ok().and_then(|report| report.configuration);
                let has_configuration =
                    configuration.is_some_and(|configuration| configuration.epoch >= seen);
                *is_up.lock().expect("a panic stops the process") = Some(has_configuration);
                thread::sleep(REST);
            }
        })?;
        Ok(arbiter_probe)
    }

    /// What the last look found, if there was one. It starts the next, which must find the epoch `seen` or a later one.
    pub(super) fn arbiter_is_up(&self, shard: ShardId, seen: Epoch) -> Option<bool> {
        _ = self.look_for.try_send((shard, seen));
        *self.is_up.lock().expect("a panic stops the process")
    }
}
