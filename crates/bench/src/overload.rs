//! What became of the requests that the cluster had no room for.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use check::{Class, Record};
use load::{TICK, Wait};
use rayon::prelude::*;
use serde::Serialize;

use crate::report::P99_LIMIT_MS;
use crate::setup::Setup;
use crate::trial::Run;
use crate::units::{Seconds, ratio};

/// The waits are normal once this many ticks in a row keep the limit, or the p99 from before if that was worse.
const CALM_TICKS: usize = 10;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Overload {
    /// What was decided, over what was offered meanwhile, and over the rate before.
    share_of_offered: f64,
    share_of_normal: f64,
    /// From when it was sent.
    refusal_p50_ms: f64,
    refusal_p99_ms: f64,
    refusal_max_ms: f64,
    /// The least and the most that any gateway got of its fair share.
    least_of_fair_share: f64,
    most_of_fair_share: f64,
    /// From the overload's end. `None` if that never came.
    normal_after_s: Option<f64>,
}

/// One gateway's requests.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    offered: f64,
    decided: f64,
}

impl Overload {
    pub fn of(setup: &Setup, run: &Run, history: &[Record]) -> Self {
        let (normal, overload) = (&setup.steps[0], &setup.steps[1]);
        let figures = run.span(run.instants(&overload.measured)).figures;
        let normal_p99_ms = run.span(run.instants(&normal.measured)).figures.p99_ms.max(P99_LIMIT_MS);
        let unix = |time: Duration| run.load.summary.started_ns + time.as_nanos() as u64;
        let (gateways, mut refusals) =
            tally(history, unix(overload.measured.start)..unix(overload.measured.end), setup);
        refusals.par_sort_unstable();
        let refusal_ms = |hundredths: usize| {
            let rank = (refusals.len() * hundredths).div_ceil(100);
            refusals[..rank].last().map_or(0.0, |&nanoseconds| nanoseconds as f64 / 1e6)
        };
        let (least_of_fair_share, most_of_fair_share) = fairness(gateways);
        Self {
            share_of_offered: ratio(figures.answered_per_s, figures.offered_per_s),
            share_of_normal: figures.answered_per_s / f64::from(normal.rate),
            refusal_p50_ms: refusal_ms(50),
            refusal_p99_ms: refusal_ms(99),
            refusal_max_ms: refusal_ms(100),
            least_of_fair_share,
            most_of_fair_share,
            normal_after_s: normal_after(run, &setup.steps[2].measured, normal_p99_ms)
                .map(|time| time.as_secs_f64()),
        }
    }
}

/// Each gateway's requests that were due in the span, and how long each refusal took.
fn tally(history: &[Record], due_ns: Range<u64>, setup: &Setup) -> (Vec<Tally>, Vec<u64>) {
    let (mut gateways, mut refusals) = (vec![Tally::default(); setup.gateways as usize], Vec::new());
    for record in history.iter().filter(|record| record.phase == 0 && due_ns.contains(&record.at_ns)) {
        let gateway = &mut gateways[record.gateway as usize];
        gateway.offered += 1.0;
        match record.class() {
            Class::Decided => gateway.decided += 1.0,
            Class::Refused => refusals.push(record.answered_ns - record.sent_ns),
            Class::Unknown => {}
        }
    }
    (gateways, refusals)
}

/// Max-min fairness: all gateways are due the same, and what a modest one leaves is shared by the rest.
fn fairness(mut gateways: Vec<Tally>) -> (f64, f64) {
    gateways.retain(|gateway| gateway.offered > 0.0);
    gateways.sort_by(|a, b| a.offered.total_cmp(&b.offered));
    let mut left: f64 = gateways.iter().map(|gateway| gateway.decided).sum();
    let shares = gateways.iter().zip((1..=gateways.len()).rev()).map(|(gateway, waiting)| {
        let fair = gateway.offered.min(left / waiting as f64);
        left -= fair;
        ratio(gateway.decided, fair)
    });
    shares.fold((1.0, 1.0), |(least, most), share| (share.min(least), share.max(most)))
}

fn normal_after(run: &Run, after: &Range<Duration>, normal_p99_ms: f64) -> Option<Duration> {
    let index = |time: Duration| time.div_duration_f64(TICK).round() as usize;
    let ticks = &run.load.summary.ticks;
    let ticks = ticks.get(index(after.start)..index(after.end).min(ticks.len()))?;
    let calm =
        ticks.windows(CALM_TICKS).position(|ticks| ticks.iter().all(|tick| tick.p99_ms <= normal_p99_ms))?;
    Some(TICK * calm as u32)
}

impl fmt::Display for Overload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [offered, normal, least, most] =
            [self.share_of_offered, self.share_of_normal, self.least_of_fair_share, self.most_of_fair_share]
                .map(|share| 100.0 * share);
        write!(f, "overload  decided {offered:.0}% of it, {normal:.0}% of the rate before; ")?;
        match self.normal_after_s {
            Some(seconds) => writeln!(f, "normal again {} after its end", Seconds(seconds))?,
            None => writeln!(f, "never normal again")?,
        }
        let [p50, p99, max] = [self.refusal_p50_ms, self.refusal_p99_ms, self.refusal_max_ms].map(Wait);
        writeln!(
            f,
            "refusals  p50 {p50}, p99 {p99}, max {max}; gateways got {least:.0}% to {most:.0}% of a fair share"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fairness_of(gateways: [(f64, f64); 3]) -> (f64, f64) {
        fairness(gateways.map(|(offered, decided)| Tally { offered, decided }).to_vec())
    }

    #[test]
    fn it_is_fair_to_refuse_only_the_greedy() {
        assert_eq!(fairness_of([(900.0, 100.0), (40.0, 40.0), (200.0, 100.0)]), (1.0, 1.0));
    }

    #[test]
    fn it_is_unfair_to_refuse_a_modest_gateway_for_a_greedy_one() {
        assert_eq!(fairness_of([(900.0, 120.0), (40.0, 20.0), (200.0, 100.0)]), (0.5, 1.2));
    }
}
