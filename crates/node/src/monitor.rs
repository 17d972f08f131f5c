//! What a monitoring system sees: `/metrics`, `/health` and `/ready`.

use std::net::TcpListener;

use host::Priority;
use net::http::{self, Response};
use protocol::State;
use trust::Credentials;

use crate::admin::{CALL_TIMEOUT, NodeReport};
use crate::inbox::{Inbox, Input};
use crate::{NodeError, metrics, threads};

pub(crate) fn serve(listener: TcpListener, credentials: Credentials, inbox: Inbox) -> Result<(), NodeError> {
    threads::spawn("monitor", Priority::Normal, move || {
        http::serve(&listener, |path| get(path, &credentials, &inbox))
    })
}

fn get(path: &str, credentials: &Credentials, inbox: &Inbox) -> Response {
    let page: &dyn Fn(NodeReport) -> Response = match path {
        "/metrics" => &|report| Response {
            status: Response::OK,
            content_type: metrics::CONTENT_TYPE,
            body: metrics::render(report, credentials.certificate().expires),
        },
        // It fails only if the core thread is stuck: a restart cures nothing else, and slows a joiner down.
        "/health" => &|report| state(true, report.status.state),
        "/ready" => &|report| state(report.is_serving, report.status.state),
        _ => return Response::text(Response::NOT_FOUND, "try /metrics, /health or /ready"),
    };
    inbox
        .ask(CALL_TIMEOUT, Input::Report)
        .map_or_else(|| Response::text(Response::UNAVAILABLE, "stuck"), page)
}

fn state(passes: bool, state: State) -> Response {
    Response::text(if passes { Response::OK } else { Response::UNAVAILABLE }, state.name())
}
