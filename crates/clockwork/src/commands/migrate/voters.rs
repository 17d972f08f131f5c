//! Migrating a cluster of version 14 to 16, whose folders this release reads as they are.
//!
//! Only the voters keep the version in use. Once they have this release's, each shard takes that up with its first epoch, as it would
//! after a finalizing that a blackout had cut short.

use anyhow::{Context, ensure};
use arbiter::log;
use config::Cluster;
use serde_json::json;
use types::Version;

use super::{Args, is_on_one_host, stopped};
use crate::output::say;

/// Migrates the voters whose folders are on this machine. Returns false if the cluster may be one of release 0.1 instead.
pub(super) fn migrate(args: &Args, cluster: &Cluster) -> anyhow::Result<bool> {
    let (mut earlier, mut has_record) = (Vec::new(), false);
    for voter in &cluster.voters {
        let version = log::stored_version(&voter.data_dir)?;
        has_record |= version.is_some();
        earlier.extend(version.filter(|&it| it < Version::OLDEST).map(|_| voter));
    }
    if !has_record {
        eprintln!(
            "warning: no voter has its records here; a cluster of version 14 to 16 is migrated on the hosts of its voters"
        );
    }
    let sees_every_folder = is_on_one_host(cluster) || args.gathered.is_some();
    if earlier.is_empty() && (!has_record || sees_every_folder) {
        return Ok(false);
    }
    if !earlier.is_empty() {
        ensure!(args.currency.is_none(), "--currency is only for a cluster of release 0.1; leave it out");
        expect_stopped(cluster).context(
            "nothing was migrated (if the cluster serves with this release already, empty this voter's folder and start it instead)",
        )?;
    }
    for voter in &earlier {
        log::migrate(cluster, voter)?;
    }
    let names = Vec::from_iter(earlier.iter().map(|it| it.name.as_str()));
    if args.json {
        say!("{}", json!({"cluster": cluster.id.to_string(), "migrated_voters": names}));
    } else if names.is_empty() {
        say!("The voters on this machine need no migration, and nothing was changed.");
    } else {
        say!("Migrated {} to version {}.", names.join(", "), Version::CURRENT);
        say!(
            "Do the same on any other host that has a voter. Then start every process with this release, and run \
             `clockwork upgrade --finalize` and `clockwork recover accept-time --clocks-are-right`."
        );
    }
    Ok(true)
}

/// A process of an earlier release that still ran would stop as soon as it heard from a migrated voter.
fn expect_stopped(cluster: &Cluster) -> anyhow::Result<()> {
    let disks = cluster.nodes.iter().chain(&cluster.spares).map(|it| it.data_dir.join("lock"));
    for path in disks.chain(cluster.voters.iter().map(|it| it.data_dir.clone())) {
        admin::migrate::lock(&path)?;
    }
    if !is_on_one_host(cluster) {
        stopped(cluster)?;
    }
    Ok(())
}
