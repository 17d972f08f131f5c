//! `clockwork restore --old-cluster-is-gone`: the new cluster keeps the old one's gateways and issuers.

use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::thread;
use std::time::Duration;

use admin::backup::{BackupError, Summary};
use anyhow::{Context, bail, ensure};
use config::{Address, Cluster};
use tls::Authority;

const TIME_TO_ANSWER: Duration = Duration::from_secs(3);

/// The cluster of a backup, or one that has taken its place since. None of its processes answers.
pub struct Gone(Cluster);

impl Gone {
    /// Two clusters that both took a gateway's payments would each spend the same money.
    pub fn confirm(file: &Path, backup: &Summary) -> anyhow::Result<Self> {
        let old = Cluster::load(file)?;
        ensure!(
            old.id == backup.cluster || Authority::is_heir_of(&old.certificates.folder, backup.cluster)?,
            "{} is the file of cluster {}, and the backup is of cluster {}; give that one's file, or that of the last cluster \
             that has taken its place",
            file.display(),
            old.id,
            backup.cluster
        );
        let processes = old.grid.processes().iter().map(|it| old.node(it)).map(|it| (&it.name, &it.admin));
        let all = processes.chain(old.voters.iter().map(|it| (&it.name, &it.address)));
        let answering = thread::scope(|scope| {
            let calls = Vec::from_iter(all.map(|it| scope.spawn(move || is_listening(it.1).then_some(it))));
            calls.into_iter().find_map(|call| call.join().expect("a call does not panic"))
        });
        if let Some((name, address)) = answering {
            bail!(
                "the old cluster is not gone, as {name} answers at {address}; stop all its processes for good, or leave \
                 --old-cluster-is-gone out for a rehearsal"
            );
        }
        Ok(Self(old))
    }

    /// Returns what to tell the operator.
    pub fn bequeath(&self, heir: &Cluster) -> anyhow::Result<String> {
        ensure!(heir.id != self.0.id, BackupError::SameCluster(heir.id));
        let kept = Authority::inherit(
            (&heir.certificates.folder, heir.id),
            (&self.0.certificates.folder, self.0.id),
        )
        .context("cannot take over the old cluster's certificates")?;
        Ok(format!(
            "{kept} gateways and issuers keep their certificates. Each needs the new cluster file, authorities.pem and revoked.pem."
        ))
    }

    /// Sends later restores on to `heir`, once that exists for good. The old folder may be a copy that cannot be written.
    pub fn point_to(&self, heir: &Cluster) {
        let heirs = (&heir.certificates.folder, heir.id);
        if let Err(error) = Authority::name_successor(heirs, &self.0.certificates.folder) {
            tracing::warn!(
                "{error}; give any later restore the new cluster's file with --old-cluster-is-gone, since the old one's \
                 will lack the revocations from now on"
            );
        }
    }
}

/// A process that is frozen, or whose certificate has expired, may serve again. So any listener counts.
fn is_listening(address: &Address) -> bool {
    let mut found = address.to_string().to_socket_addrs().into_iter().flatten();
    found.any(|it| TcpStream::connect_timeout(&it, TIME_TO_ANSWER).is_ok())
}
