//! `clockwork feed --reach`.

use std::process::ExitCode;

use client::feed::{Reach, Sources};
use config::Cluster;
use serde_json::json;

use crate::output::{date, say, size, table};

/// Succeeds if every node serves the feed.
pub fn show(cluster: &Cluster, sources: &Sources, is_json: bool) -> ExitCode {
    let mut reaches = sources.reaches();
    reaches.sort_by_key(|(node, _)| *node);
    let named = reaches.iter().map(|(node, reach)| (cluster.grid.name(*node), reach));
    if is_json {
        let nodes = named.map(|(name, reach)| match reach {
            Ok(Reach { oldest, since, bytes, frontier }) => {
                json!({
                    "name": name, "oldest_slot": oldest, "since": since.map(date), "newest_slot": frontier.applied,
                    "bytes": bytes,
                })
            }
            Err(refusal) => json!({ "name": name, "error": refusal.to_string() }),
        });
        say!("{}", json!({ "nodes": nodes.collect::<Vec<_>>() }));
    } else {
        let rows = named.map(|(name, reach)| match reach {
            Ok(Reach { oldest, since, bytes, frontier }) => [
                name,
                oldest.to_string(),
                since.map(date).unwrap_or_default(),
                frontier.applied.to_string(),
                size(*bytes),
            ],
            Err(refusal) => [name, refusal.to_string(), String::new(), String::new(), String::new()],
        });
        say!("{}", table(["NODE", "OLDEST SLOT", "SINCE", "NEWEST SLOT", "ON DISK"], rows));
    }
    if reaches.iter().all(|(_, reach)| reach.is_ok()) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
