//! One member of etcd, and the streams that are kept open to it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use config::EtcdUrl;
use net::{NetError, TimedStream};
use tls::{EtcdCredentials, EtcdFiles};
use types::{MachineTime, UnixTime};

use super::MemberError;
use super::http::{Response, Stream};
use super::pin::Origin;
use super::run::{METRICS_PATH, Run};
use crate::CALL_TIMEOUT;

/// An attempt that is lost with a leader takes its stream along. These last through a short election.
const KEPT_STREAMS: usize = 3;
const WARM_EVERY: Duration = Duration::from_millis(500);
/// A larger cluster tries its streams less often, so that all its nodes together ask a member about 125 times a second.
const WARM_GAP_FOR_A_NODE: Duration = Duration::from_millis(8);
/// But a member's clock must be heard again before its last reading is too old to count (Rule 5).
const LONGEST_WARM_GAP: Duration = MachineTime::MAX_AGE.saturating_sub(CALL_TIMEOUT.saturating_mul(2));

/// A member that has given no metrics is asked again after this long, as it does not count until it has.
const METRICS_FAIL_FOR: Duration = Duration::from_secs(1);

/// A member answers this by itself, with or without a leader.
pub(super) const STATUS_PATH: &str = "/v3/maintenance/status";

/// What a member says of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    /// The ID of the etcd that it belongs to.
    pub etcd: String,
    /// Whether it knows of a leader. Without one it can neither read nor swap.
    pub has_leader: bool,
    /// Whether that is itself.
    pub is_leader: bool,
    /// Whether it [has been seen](super::find_strays) to have other contents than most of the others.
    pub is_stray: bool,
}

/// All that a new stream needs from a name server or a disk.
#[derive(Clone)]
struct Route {
    address: SocketAddr,
    credentials: Option<EtcdCredentials>,
}

#[derive(Default)]
struct Kept {
    route: Option<Route>,
    /// The longest idle first.
    streams: VecDeque<Stream>,
    /// The member's wall clock in its last response, and when that was asked for.
    date: Option<(UnixTime, Instant)>,
    /// Who gave that response.
    origin: Option<Origin>,
    /// When a stream to it last broke, or could not be made. No stream outlives a restart.
    lost_at: Option<Instant>,
    /// When the newest stream was made.
    dialled_at: Option<Instant>,
    /// The run that it last told of.
    run: Option<Run>,
    /// When its metrics were last asked for that.
    run_asked_at: Option<Instant>,
}

pub(super) struct Member {
    url: EtcdUrl,
    /// Where it listens, if that is not where its URL says.
    address: Option<SocketAddr>,
    files: EtcdFiles,
    kept: Mutex<Kept>,
}

impl Member {
    pub fn new(url: &EtcdUrl, files: &EtcdFiles) -> Self {
        Self { url: url.clone(), address: None, files: files.clone(), kept: Mutex::default() }
    }

    /// A member as its guard sees it.
    pub fn at(address: SocketAddr, url: &EtcdUrl, files: &EtcdFiles) -> Self {
        Self { address: Some(address), ..Self::new(url, files) }
    }

    /// Sends `body`, perhaps twice, and waits for the response until `deadline`.
    pub fn post(&self, path: &str, body: &str, deadline: Instant) -> Result<Response, MemberError> {
        let idle = self.kept().streams.pop_front();
        match idle.map(|stream| self.post_on(stream, path, body, deadline)) {
            // The member may have restarted since the stream was made, which says nothing about this call.
            None | Some(Err(MemberError::Net(NetError::Closed | NetError::Io(_)))) => {
                self.post_on(self.dial(deadline)?, path, body, deadline)
            }
            Some(outcome) => outcome,
        }
    }

    /// The run that has given `response`, or a later one, if the member tells that. The metrics are long, and no stream outlives a
    /// restart, so they are read again only if a stream has been made since.
    pub fn run_behind(&self, response: &Response, deadline: Instant) -> Result<Option<Run>, MemberError> {
        let mut kept = self.kept();
        if let Some(run) = Run::in_reply(&response.body) {
            (kept.run, kept.run_asked_at) = (Some(run), None);
            return Ok(kept.run);
        }
        let has_just_failed = kept.run_asked_at.is_some_and(|at| at.elapsed() < METRICS_FAIL_FOR);
        if kept.run_asked_at > kept.dialled_at && (kept.run.is_some() || has_just_failed) {
            return Ok(kept.run);
        }
        drop(kept);
        // A proxy may hang up on this request, so it has a stream of its own.
        let (asked_at, url) = (Instant::now(), format!("{}{METRICS_PATH}", self.url));
        let run = match self.connect(deadline).and_then(|mut stream| stream.get(&url, deadline)) {
            Err(error @ MemberError::Net(NetError::TimedOut)) => return Err(error),
            text => text.ok().and_then(|text| Run::in_metrics(&text)),
        };
        let mut kept = self.kept();
        (kept.run, kept.run_asked_at) = (run, Some(asked_at));
        Ok(run)
    }

    /// The run that it last told of, unless a stream to it has been lost since.
    pub fn present_run(&self) -> Option<Run> {
        let kept = self.kept();
        kept.run.filter(|_| kept.date.map(|(_, asked_at)| asked_at) > kept.lost_at)
    }

    pub fn last_run(&self) -> Option<Run> {
        self.kept().run
    }

    pub fn status(&self) -> Result<MemberStatus, MemberError> {
        let Response { body, .. } = self.post(STATUS_PATH, "{}", Instant::now() + CALL_TIMEOUT)?;
        let (header, leader) = (&body["header"], body.get("leader"));
        let etcd = header["cluster_id"].as_str().ok_or_else(|| MemberError::malformed("it has no header"))?;
        Ok(MemberStatus {
            etcd: etcd.to_owned(),
            has_leader: leader.is_some(),
            is_leader: leader == Some(&header["member_id"]),
            is_stray: false,
        })
    }

    pub fn may_have_restarted_since(&self, earlier: Instant) -> bool {
        self.kept().lost_at > Some(earlier)
    }

    /// The member's wall clock in its last response, and how old that is at most.
    pub fn last_date(&self) -> Option<(UnixTime, Duration)> {
        self.kept().date.map(|(date, asked_at)| (date, asked_at.elapsed()))
    }

    pub fn last_origin(&self) -> Option<Origin> {
        self.kept().origin.clone()
    }

    /// Starts a thread that keeps streams open and tried, and takes up a new address or certificate, for as long
    /// as the member has another owner.
    pub fn keep_warm(self: &Arc<Self>, nodes: usize) -> io::Result<()> {
        let gap = warm_gap(nodes);
        let member = Arc::downgrade(self);
        let warm = move || {
            // Failures are for the next call to report, and for `clockwork status`.
            while member.upgrade().map(|member| member.warm()).is_some() {
                thread::sleep(gap);
            }
        };
        thread::Builder::new().name("etcd-warm".into()).spawn(warm).map(drop)
    }

    fn warm(&self) -> Result<(), MemberError> {
        // The last route stays in force while a name server is down or a file is half replaced.
        _ = self.find_route();
        let deadline = Instant::now() + CALL_TIMEOUT;
        let missing = KEPT_STREAMS - self.kept().streams.len();
        for _ in 0..missing {
            self.post_on(self.dial(deadline)?, STATUS_PATH, "{}", deadline)?;
        }
        self.run_behind(&self.post(STATUS_PATH, "{}", deadline)?, deadline).map(drop)
    }

    fn post_on(
        &self,
        mut stream: Stream,
        path: &str,
        body: &str,
        deadline: Instant,
    ) -> Result<Response, MemberError> {
        let asked_at = Instant::now();
        let response = stream.post(&format!("{}{path}", self.url), body, deadline);
        let response = response.inspect_err(|error| self.note_failure(error))?;
        let Kept { streams, date, origin, .. } = &mut *self.kept();
        *origin = Origin::of(&response.body);
        *date = Some((response.date, asked_at));
        if streams.len() < KEPT_STREAMS {
            streams.push_back(stream);
        }
        Ok(response)
    }

    fn note_failure(&self, error: &MemberError) {
        if matches!(error, MemberError::Net(_)) {
            self.kept().lost_at = Some(Instant::now());
        }
    }

    fn dial(&self, deadline: Instant) -> Result<Stream, MemberError> {
        let stream = self.connect(deadline).inspect_err(|error| self.note_failure(error))?;
        self.kept().dialled_at = Some(Instant::now());
        Ok(stream)
    }

    fn connect(&self, deadline: Instant) -> Result<Stream, MemberError> {
        let known = self.kept().route.clone();
        let Route { address, credentials } = known.map_or_else(|| self.find_route(), Ok)?;
        let socket = TimedStream::connect(address, deadline)?;
        let Some(credentials) = credentials else { return Ok(Stream::Plain(socket)) };
        let secured = credentials.secure(self.url.address().host(), socket).map_err(NetError::from)?;
        Ok(Stream::Secure(secured.into()))
    }

    fn find_route(&self) -> Result<Route, MemberError> {
        let credentials = self.url.is_secure().then(|| EtcdCredentials::load(&self.files)).transpose()?;
        let route =
            Route { address: self.address.map_or_else(|| self.url.address().resolve(), Ok)?, credentials };
        self.kept().route = Some(route.clone());
        Ok(route)
    }

    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.kept.lock().expect("nothing panics while it holds the streams")
    }
}

fn warm_gap(nodes: usize) -> Duration {
    (WARM_GAP_FOR_A_NODE * nodes as u32).clamp(WARM_EVERY, LONGEST_WARM_GAP)
}

#[cfg(test)]
mod tests {
    use types::Grid;

    use super::*;

    #[test]
    fn in_a_cluster_of_any_size_a_members_clock_is_heard_again_before_it_is_too_old() {
        for nodes in 1..=Grid::MAX_NODES {
            assert!(CALL_TIMEOUT + warm_gap(nodes) + CALL_TIMEOUT <= MachineTime::MAX_AGE, "{nodes} nodes");
        }
    }
}
