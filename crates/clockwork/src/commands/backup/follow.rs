//! `clockwork backup --follow`.

use std::net::{SocketAddr, TcpListener};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use admin::backup::{Follower, Limits, Pace, Retention, Watch};
use anyhow::Context;
use config::Cluster;
use net::host::Priority;
use net::http::{self, Response};
use net::metrics::Exposition;
use place::Place;
use types::Slot;

use crate::output::{date, say};
use crate::stop::Stop;

pub fn run(
    cluster: &Cluster,
    place: Place,
    keep: Duration,
    limits: Limits,
    pace: Pace,
    metrics: Option<SocketAddr>,
) -> anyhow::Result<()> {
    // Every thread inherits it, so a node on the same machine always runs first.
    Priority::Background.adopt();
    // A follower that cannot start must not first take over from one that runs.
    let listen = |address| TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"));
    let listener = metrics.map(listen).transpose()?;
    let follower = Follower::start(cluster, place, Retention(keep), limits, pace)?;
    let (stop, watch) = (Stop::on_signals()?, follower.watch());
    if let Some(listener) = listener {
        say!("Serving metrics at http://{}/metrics", listener.local_addr()?);
        let watch = watch.clone();
        thread::Builder::new()
            .name("monitor".into())
            .spawn(move || http::serve(listener, move |path| page(&watch, path)))?;
    }
    follower.follow(|| stop.is_asked())?;
    match Some(watch.latest()).filter(|it| it.slot > Slot(0)) {
        Some(latest) => {
            say!("The backup can be restored up to slot {}, at {}.", latest.slot, date(latest.time))
        }
        None => say!("The backup has no moment yet."),
    }
    Ok(())
}

fn page(watch: &Watch, path: &str) -> Response {
    if path != "/metrics" {
        return Response::text(Response::NOT_FOUND, "try /metrics");
    }
    let mut page = Exposition::default();
    page.versions();
    watch.latest().render(&mut page);
    let expires = watch.credentials().certificate().expires.duration_since(UNIX_EPOCH).unwrap_or_default();
    page.gauge(
        "backup_certificate_expiry_timestamp_seconds",
        "When its certificate expires",
        expires.as_secs(),
    );
    Response { status: Response::OK, content_type: Exposition::CONTENT_TYPE, body: page.finish() }
}
