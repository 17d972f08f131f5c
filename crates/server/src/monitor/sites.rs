//! The metrics about sites.

use config::Cluster;
use net::metrics::Exposition;
use protocol::Status;
use tls::Role;
use types::NodeId;

use crate::admin::Lineup;

/// Those of the process `me`, whose replica has this `status`. The `cluster` is as its file is now.
pub(super) fn render(cluster: &Cluster, me: NodeId, status: Option<&Status>, page: &mut Exposition) {
    page.gauges("site_info", "The site of this process, in a cluster with sites");
    if let Some(site) = &cluster.own_site {
        page.sample(&[("site", site), ("role", Role::of(me).name())], 1);
    }
    let Some(status) = status else { return };
    let help = "The round trip to the farthest peer or to a quorum of the voters, which timeouts allow for";
    page.gauge("round_trip_seconds", help, status.round_trip.as_secs_f64());
    page.gauges(
        "path_poor",
        "1 if the path to the peer has lately had losses, silences or a slow disk at either end",
    );
    for peer in status.poor_paths.iter() {
        page.sample(&[("peer", &cluster.grid.name(peer))], 1);
    }
    page.gauges("site_vital", "1 if losing the site would now stop the shard, or lose its answers");
    for risk in Lineup::site_risks(cluster, status) {
        let harm = if risk.harm.loses_answers() { "lose answers" } else { "stop payments" };
        page.sample(&[("site", &risk.site), ("shard", &status.shard.0.to_string()), ("harm", harm)], 1);
    }
}
