//! Which run of a member has replied: a number that changes with each start of its process (Rule 21).
//!
//! A term proves little. Members that are restored from a snapshot count their terms afresh, and a leader that was frozen goes
//! on in its old term if a member with an old folder follows it. So a value also names the runs that its writer knew when it read,
//! and is sure only while most members show it in those runs. Any later swap was shown by most members too. One of them is in both
//! majorities, and has kept running, so it cannot have forgotten that swap.
//!
//! When one member restarts, the others still make the value sure, and a node then writes it again with the new run.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::time::SystemTime;

use serde_json::Value;
use types::Digest;

/// Where an etcd without a [guard](super::Guard) tells when it started.
pub(super) const METRICS_PATH: &str = "/metrics";
const METRIC: &str = "process_start_time_seconds ";

/// The field that a guard adds to each reply. A guard lasts no longer than its member.
const FIELD: &str = "clockwork_run";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Run(u64);

impl Run {
    pub fn fresh() -> Self {
        Self(random())
    }

    pub fn add_to(self, reply: &mut Value) {
        if let Some(fields) = reply.as_object_mut() {
            fields.insert(FIELD.into(), self.to_string().into());
        }
    }

    pub fn in_reply(reply: &Value) -> Option<Self> {
        Self::parse(reply[FIELD].as_str()?)
    }

    pub fn in_metrics(text: &[u8]) -> Option<Self> {
        let start = text.split(|&byte| byte == b'\n').find(|line| line.starts_with(METRIC.as_bytes()))?;
        Some(Self(Digest::default().then(start).0))
    }

    pub fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self)
    }
}

pub(super) fn random() -> u64 {
    RandomState::new().hash_one(SystemTime::now())
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
