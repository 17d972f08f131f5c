//! What a voter tells a monitoring system.

use std::time::UNIX_EPOCH;

use config::Cluster;
use net::http::Response;
use net::metrics::Exposition;
use register::Chain;
use tls::Credentials;
use types::tagged;

use super::Store;
use crate::ClusterRecord;

/// Answers a `GET` for a voter of `cluster`. One that `is_cut_off` cannot know whether its records are the latest.
pub(super) fn get(
    path: &str,
    store: &Store,
    is_cut_off: bool,
    cluster: &Cluster,
    credentials: &Credentials,
) -> Response {
    let summaries = store.summaries();
    let record = store.record(Chain::Cluster).and_then(|it| tagged::decode(&it.value).ok());
    let reserved = record.map_or(0, |it: ClusterRecord| it.reservations.len());
    // Each first shard and each reserved number has a chain, and so has the cluster.
    let chains = summaries.len().max(usize::from(cluster.grid.shards) + reserved + 1);
    let named = summaries.iter().filter(|it| it.is_named && !is_cut_off).count();
    match path {
        "/metrics" => {
            let mut page = Exposition::default();
            page.versions();
            page.gauge("voter_chains", "How many chains of records the voter should have", chains);
            page.gauge(
                "voter_chains_named",
                "In how many of them the latest record names this run of the voter, or 0 while it is cut off",
                named,
            );
            page.counter("voter_syncs", "How often the voter has synced its log", store.syncs());
            page.gauge(
                "voter_quorum",
                "How many voters of the cluster file make a majority",
                cluster.voters.len() / 2 + 1,
            );
            page.gauges("site_info", "The site of this process, in a cluster with sites");
            if let Some(site) = &cluster.own_site {
                page.sample(&[("site", site), ("role", "voter")], 1);
            }
            let expires =
                credentials.certificate().expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
            page.gauge(
                "voter_certificate_expiry_timestamp_seconds",
                "When the voter's certificate expires",
                expires,
            );
            Response { status: Response::OK, content_type: Exposition::CONTENT_TYPE, body: page.finish() }
        }
        "/healthz" => Response::text(Response::OK, "alive"),
        "/readyz" if is_cut_off => Response::text(Response::UNAVAILABLE, "cut off from other voters"),
        "/readyz" if named == chains => Response::text(Response::OK, "serving"),
        "/readyz" => {
            Response::text(Response::UNAVAILABLE, &format!("{named} of {chains} records name this voter"))
        }
        _ => Response::text(Response::NOT_FOUND, "try /metrics, /healthz or /readyz"),
    }
}
