//! A local cluster whose configuration is in etcd.

use std::thread;
use std::time::{Duration, Instant, SystemTime};

use arbiter::ArbiterError;
use config::Cluster;
use tls::{Authority, DEFAULT_LIFETIME, TrustError};
use types::HashKey;

use crate::{LocalCluster, LocalError, Process};

/// Enough to lose one.
pub(crate) const MEMBERS: usize = 3;

const TIME_TO_START: Duration = Duration::from_secs(60);
/// Enough for an etcd with the default settings.
const TIME_TO_ELECT: Duration = Duration::from_secs(5);
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);

impl LocalCluster {
    /// The member of its own etcd that leads now, if one does and is awake.
    pub fn etcd_leader(&self) -> Option<Process> {
        let mut members = self.arbiters().zip(arbiter::etcd::survey(self.cluster().arbiter.etcd()?));
        members.find_map(|(member, status)| status.ok()?.is_leader.then_some(member))
    }

    /// Runs its own etcd for just long enough to give it the configuration.
    pub(crate) fn found_etcd(&mut self, hash_key: HashKey) -> Result<(), LocalError> {
        self.arbiters().try_for_each(|member| self.start(member))?;
        let deadline = Instant::now() + TIME_TO_START;
        while !self.has_whole_etcd() {
            if let Some(&(process, exit)) = self.reap().first() {
                return Err(LocalError::Ended(self.ending(process, exit)));
            }
            if Instant::now() >= deadline {
                return Err(LocalError::NotServing(TIME_TO_START, "etcd lacks a member".into()));
            }
            thread::sleep(BETWEEN_LOOKS);
        }
        create_configuration_by(deadline, self.cluster(), hash_key)?;
        self.kill_all();
        Ok(())
    }

    fn has_whole_etcd(&self) -> bool {
        self.cluster().arbiter.etcd().into_iter().flat_map(arbiter::etcd::survey).all(|status| status.is_ok())
    }
}

pub(crate) fn certify(cluster: &Cluster, authority: &Authority) -> Result<(), TrustError> {
    let certify = |etcd: &config::Etcd| {
        authority.certify_etcd(&etcd.secure_hosts(), SystemTime::now() + DEFAULT_LIFETIME)
    };
    cluster.own_etcd().map_or(Ok(()), certify)
}

/// For somebody else's etcd, which may have been started only just now.
pub(crate) fn create_configuration(cluster: &Cluster, hash_key: HashKey) -> Result<(), ArbiterError> {
    create_configuration_by(Instant::now() + TIME_TO_ELECT, cluster, hash_key)
}

fn create_configuration_by(
    deadline: Instant,
    cluster: &Cluster,
    hash_key: HashKey,
) -> Result<(), ArbiterError> {
    loop {
        match arbiter::initialize(cluster, hash_key) {
            Err(ArbiterError::EtcdUnreachable(_)) if Instant::now() < deadline => {}
            outcome => return outcome,
        }
    }
}
