//! What anybody may see of a node: `/metrics`, `/healthz`, `/readyz` and the status page.
//!
//! The port is open to unauthenticated callers, so nothing that comes in here reaches the core thread. All of it is answered
//! from the report that the core thread last posted.

mod arbiter_probe;
mod latest_report;
mod metrics;
mod page;
mod sites;
mod stages;

use std::net::TcpListener;

use config::Cluster;
use net::host::Priority;
use net::http::{self, Response};
use net::metrics::Exposition;
use storage::{DiskFault, DiskFaults};
use tls::Credentials;
use types::NodeId;

use self::arbiter_probe::ArbiterProbe;
pub(crate) use self::latest_report::ReportPublisher;
use self::latest_report::ReportReader;
use self::metrics::Subject;
pub use self::stages::Stages;
pub(crate) use self::stages::{RouterStages, Stopwatch};
use crate::admin::ProcessReport;
use crate::directory::Directory;
use crate::{NodeError, threads};

struct Monitor {
    /// As it was when this node started.
    cluster: Cluster,
    directory: Directory,
    me: NodeId,
    credentials: Credentials,
    disk_faults: Option<DiskFaults>,
    report_reader: ReportReader,
    /// A router has no business with the arbiter.
    arbiter_probe: Option<ArbiterProbe>,
}

/// Starts serving, and returns what the core thread posts its reports with.
pub(crate) fn serve(
    listener: TcpListener,
    cluster: &Cluster,
    directory: Directory,
    me: NodeId,
    credentials: &Credentials,
    disk_faults: Option<DiskFaults>,
) -> Result<ReportPublisher, NodeError> {
    let (report_reader, report_publisher) = ReportReader::new();
    let arbiter_probe =
        (!me.is_router()).then(|| ArbiterProbe::start(cluster, credentials.clone())).transpose()?;
    let monitor = Monitor {
        cluster: cluster.clone(),
        directory,
        me,
        credentials: credentials.clone(),
        disk_faults,
        report_reader,
        arbiter_probe,
    };
    threads::spawn("monitor", Priority::Normal, move || {
        http::serve(listener, move |path| monitor.get(path))
    })?;
    Ok(report_publisher)
}

impl Monitor {
    fn get(&self, path: &str) -> Response {
        match (path, self.report_reader.read()) {
            ("/metrics", Some(report)) => self.metrics(&report),
            // It fails only if the core thread is stuck: a restart cures nothing else, and slows a joiner down.
            ("/healthz", Some(report)) => check(true, &report),
            ("/readyz", Some(report)) => check(report.is_ready(), &report),
            ("/metrics" | "/healthz" | "/readyz", None) => Response::text(Response::UNAVAILABLE, "stuck"),
            _ => page::get(path, &self.directory.cluster()).unwrap_or_else(|| {
                Response::text(Response::NOT_FOUND, "try /, /metrics, /healthz or /readyz")
            }),
        }
    }

    fn metrics(&self, report: &ProcessReport) -> Response {
        let subject = Subject {
            cluster: &self.cluster,
            latest: &self.directory.cluster(),
            me: self.me,
            report,
            disk_fault: self.disk_faults.as_ref().map_or(DiskFault::None, DiskFaults::get),
            certificate_expires: self.credentials.certificate().expires,
            arbiter_is_up: self
                .arbiter_probe
                .as_ref()
                .zip(report.status.as_ref())
                .and_then(|(probe, it)| probe.arbiter_is_up(it.shard, it.epoch)),
        };
        Response { status: Response::OK, content_type: Exposition::CONTENT_TYPE, body: subject.render() }
    }
}

fn check(passes: bool, report: &ProcessReport) -> Response {
    Response::text(if passes { Response::OK } else { Response::UNAVAILABLE }, report.state_name())
}
