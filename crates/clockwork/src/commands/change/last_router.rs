//! Keeping a drain from cutting gateways off. Routers know nothing of each other, so only this check does that.

use std::thread;
use std::time::Duration;

use anyhow::bail;
use config::Cluster;
use server::admin;
use types::NodeSet;

use crate::cluster_file::names;
use crate::survey::survey;

/// Two commands that meet both step back, each for a random part of this time, so that one of them goes first.
const LONGEST_STEP_BACK: Duration = Duration::from_millis(500);
const MOST_ATTEMPTS: usize = 8;

/// Returns once the gateways of the routers among `leaving` have another to go to.
///
/// Commands may run at once, on different machines. Each notes on its routers that they are leaving, and only then looks at
/// the others. So of two commands at least one sees the other's note.
pub fn wait_for_another_router(cluster: &Cluster, leaving: NodeSet) -> anyhow::Result<()> {
    let routers = cluster.grid.router_ids();
    let is_serving = |router| admin::process_status(cluster, router).is_ok_and(|it| it.is_serving);
    let serving: NodeSet =
        survey(leaving & routers, is_serving).into_iter().filter(|it| it.1).map(|it| it.0).collect();
    if serving.is_empty() {
        return Ok(());
    }
    for _ in 0..MOST_ATTEMPTS {
        let noted = survey(serving, |router| admin::set_leaving(cluster, router, true));
        let others = survey(routers - leaving, |router| {
            let is_leaving = admin::is_leaving(cluster, router).ok()?;
            let report = admin::process_status(cluster, router).ok()?;
            let is_fit = report.is_serving && report.forwarder.unreachable_shards.is_empty();
            is_fit.then_some((is_leaving, report.uptime))
        });
        let others: Vec<_> = others.into_iter().filter_map(|(_, other)| other).collect();
        let uptime = others.iter().filter(|(is_leaving, _)| !is_leaving).map(|&(_, uptime)| uptime).max();
        if let Some(uptime) = uptime.filter(|_| noted.iter().all(|(_, outcome)| outcome.is_ok())) {
            // Gateways find a router that has just started only when they next dial it.
            thread::sleep(cluster.tuning.redial().saturating_sub(uptime));
            return Ok(());
        }
        survey(serving, |router| admin::set_leaving(cluster, router, false));
        if others.is_empty() {
            break;
        }
        thread::sleep(LONGEST_STEP_BACK.mul_f64(rand::random()));
    }
    bail!(
        "without {}, no router would reach every shard; nothing was changed, so bring back another router first",
        names(cluster, leaving & routers)
    )
}
