//! Whether requests are being refused for overload, which no state of a process shows.

use std::thread;
use std::time::Duration;

use config::Cluster;
use server::admin::{self, ProcessReport};
use types::{NodeId, NodeSet, Outcome};

use super::Found;
use crate::output::count;
use crate::survey::survey;

/// Counts run from a process's start, so one that has ever refused is asked again after this long.
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

/// Of some routers together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Refusals {
    overloaded: u64,
    requests: u64,
}

impl Refusals {
    /// Those since the processes were `found`.
    pub fn since(cluster: &Cluster, found: &[(NodeId, Found)]) -> Self {
        let reports = || found.iter().filter_map(|(process, found)| Some((*process, found.as_ref().ok()?)));
        let suspects: NodeSet =
            reports().filter(|(_, it)| Self::of(it).overloaded > 0).map(|(it, _)| it).collect();
        if suspects.is_empty() {
            return Self::default();
        }
        thread::sleep(BETWEEN_LOOKS);
        let later = survey(suspects, |process| admin::process_status(cluster, process).ok());
        let pairs = reports().filter(|(process, _)| suspects.contains(*process)).zip(later);
        let pairs = pairs.filter_map(|((_, before), (_, after))| Some((Self::of(before), Self::of(&after?))));
        pairs.fold(Self::default(), |sum, (before, after)| sum.with_growth(before, after))
    }

    fn of(report: &ProcessReport) -> Self {
        let by_shards = report.outcomes.get(usize::from(Outcome::OVERLOADED.0)).copied().unwrap_or_default();
        Self { overloaded: report.router.overloaded + by_shards, requests: report.router.requests }
    }

    /// A process that has restarted meanwhile counts from zero again.
    fn with_growth(self, before: Self, after: Self) -> Self {
        Self {
            overloaded: self.overloaded + after.overloaded.saturating_sub(before.overloaded),
            requests: self.requests + after.requests.saturating_sub(before.requests),
        }
    }

    pub fn note(self) -> Option<String> {
        (self.overloaded > 0).then(|| {
            format!(
                "requests are being refused as `overloaded`: {} of {} just now; see ClockworkRequestsFailing in docs/operating/runbook.md",
                count(self.overloaded),
                count(self.requests.max(self.overloaded))
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_refusals_that_go_on_are_noted() {
        let counts = |overloaded, requests| Refusals { overloaded, requests };
        let past = Refusals::default().with_growth(counts(70, 100), counts(70, 400));
        assert_eq!(past.note(), None);
        assert_eq!(past.with_growth(counts(70, 100), counts(0, 5)).note(), None, "a restart");
        let note = past.with_growth(counts(1, 10), counts(41, 110)).note().unwrap();
        assert!(note.contains("40 of 400"), "{note}");
    }
}
