//! The status page. A node serves only its fixed files and the list of nodes; the browser reads everybody's
//! `/metrics`, so the page can show nothing that they do not.

use config::{Address, Cluster};
use net::http::Response;
use serde_json::json;

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// The part of the page that has this path.
pub(super) fn get(path: &str, cluster: &Cluster) -> Option<Response> {
    let (content_type, body) = match path {
        "/" => ("text/html; charset=utf-8", include_str!("index.html").into()),
        "/style.css" => ("text/css", include_str!("style.css").into()),
        "/view.js" => (SCRIPT, include_str!("view.js").into()),
        "/nodes.js" => (SCRIPT, include_str!("nodes.js").into()),
        "/chart.js" => (SCRIPT, include_str!("chart.js").into()),
        "/grid.json" => ("application/json", grid(cluster)),
        _ => return None,
    };
    Some(Response { status: Response::OK, content_type, body })
}

fn grid(cluster: &Cluster) -> String {
    let describe = |id| {
        let (node, replica, shard) =
            (cluster.node(id), cluster.grid.replica_of(id), cluster.grid.shard_of(id));
        json!({ "name": node.name, "replica": replica, "shard": shard, "address": node.metrics.to_string() })
    };
    let nodes: Vec<_> = cluster.grid.nodes().iter().map(describe).collect();
    let describe =
        |id| json!({ "name": cluster.node(id).name, "address": cluster.node(id).metrics.to_string() });
    let routers: Vec<_> = cluster.grid.router_ids().iter().map(describe).collect();
    let spares: Vec<_> = cluster.grid.spare_ids().iter().map(describe).collect();
    let describe = |name: &str, address: &Address| json!({ "name": name, "address": address.to_string() });
    json!({
        "cluster": cluster.id.to_string(),
        "nodes": nodes,
        "routers": routers,
        "spares": spares,
        "voters": cluster.voters.iter().map(|it| describe(&it.name, &it.metrics)).collect::<Vec<_>>(),
        "edges": cluster.edges.iter().map(|it| describe(&it.name, &it.metrics)).collect::<Vec<_>>(),
        "has_archiver": cluster.archiver.is_some(),
    })
    .to_string()
}
