//! The core thread's latest report, left where others can read it without asking.
//!
//! The core thread posts at its own pace, so it does the same work whether nobody reads or everybody does.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use types::Moment;

use crate::admin::{CALL_TIMEOUT, ProcessReport};

const POST_EVERY: Duration = Duration::from_millis(100);

struct PublishedReport {
    at: Instant,
    report: ProcessReport,
}

/// The readers' end.
pub(super) struct ReportReader(Arc<Mutex<Option<PublishedReport>>>);

/// The core thread's end.
pub(crate) struct ReportPublisher {
    report_reader: ReportReader,
    next: Moment,
    was_serving: bool,
}

impl ReportReader {
    pub(super) fn new() -> (Self, ReportPublisher) {
        let shared = Arc::default();
        (
            Self(Arc::clone(&shared)),
            ReportPublisher { report_reader: Self(shared), next: Moment(0), was_serving: false },
        )
    }

    /// `None` if the core thread has stopped posting, or has yet to start.
    pub(super) fn read(&self) -> Option<ProcessReport> {
        let posted = self.0.lock().expect("a panic stops the process");
        posted
            .as_ref()
            .filter(|posted| posted.at.elapsed() < CALL_TIMEOUT)
            .map(|posted| posted.report.clone())
    }
}

impl ReportPublisher {
    /// A change of readiness is posted at once, as a load balancer may be waiting for it.
    pub(crate) fn is_due(&self, now: Moment, is_serving: bool) -> bool {
        now >= self.next || is_serving != self.was_serving
    }

    /// Never blocks. If a reader is in the way, a report stays due.
    pub(crate) fn post(&mut self, report: ProcessReport) {
        if let Ok(mut posted) = self.report_reader.0.try_lock() {
            (self.next, self.was_serving) = (Moment(0) + report.uptime + POST_EVERY, report.is_serving);
            *posted = Some(PublishedReport { at: Instant::now(), report });
        }
    }
}
