//! Whether a value that seems sure may have come from a snapshot (Rule 21).
//!
//! Members that are all restored from a snapshot keep their IDs and count their terms afresh, so they may come to the very term
//! that an old value names. Only their [runs](super::run) show that, and not every etcd tells those. So a caller relies on a value only if it saw the value being written,
//! and the member that now shows it has kept running since. Any other caller writes its swap in doubt, and the shard's processes
//! must then vouch for it.

use std::time::Instant;

use types::{Configuration, Epoch};

use super::member::Member;
use super::run::Run;
use super::stamp::Stamp;
use super::transaction::Found;

/// What one caller has seen of one key.
pub(super) struct Watch {
    found: Found,
    found_at: Instant,
    /// The runs that it knew then. A caller that is frozen before it writes must not name later ones.
    runs: Vec<Run>,
    /// When it last found the value that came before, if it ever did.
    written_after: Option<Instant>,
}

impl Watch {
    pub fn after(earlier: Option<Self>, found: Found, runs: Vec<Run>) -> Self {
        let written_after = earlier
            .and_then(|it| if it.found.value == found.value { it.written_after } else { Some(it.found_at) });
        Self { found, found_at: Instant::now(), runs, written_after }
    }

    pub fn found(&self) -> &Found {
        &self.found
    }

    /// For a write that replaces what it has found. It keeps the runs named there, which others may need.
    pub fn stamp(&self, term: u64) -> Stamp {
        let stamp = Stamp { term, runs: self.runs.clone() }.and_runs_in(self.found.first_line());
        let stamp = stamp.and_runs_in(self.found.stamp.as_deref().unwrap_or_default());
        if self.found.has_runs() { stamp } else { Stamp { term, runs: Vec::new() } }
    }

    /// The term in which `next` is sure, if it replaces what `replier` has shown.
    pub fn term_for(&self, next: &Configuration, replier: &Member) -> u64 {
        let is_watched = self.written_after.is_some_and(|at| !replier.may_have_restarted_since(at));
        // The first epoch has the word of every replica, a loss has the operator's, and the end of a doubt has been vouched for.
        let is_vouched_for = next.epoch == Epoch(1)
            || next.ended.last().is_some_and(|ended| ended.is_accepted_loss())
            || self.found.doubt().is_some();
        if is_watched || is_vouched_for { self.found.term } else { Found::NO_TERM }
    }
}
