//! What became of the requests that the cluster had no space for.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use check::{Class, Record};
use load::{Latency, TICK};
use rayon::prelude::*;
use serde::Serialize;
use types::{AccountId, ShardMap};

use crate::bench::measurement::Run;
use crate::bench::report::P99_LIMIT_MS;
use crate::bench::setup::Setup;
use crate::bench::units::{Seconds, ratio};

/// Latency is normal once this many ticks in a row keep the limit, or the p99 from before if that was worse.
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
    /// The least and the most that any gateway got of its fair shares of each shard in each second.
    least_of_fair_share: f64,
    most_of_fair_share: f64,
    /// The same, if each shard's whole overload is shared at once. That holds against a gateway what it got while
    /// nobody was refused yet.
    least_of_whole_share: f64,
    most_of_whole_share: f64,
    /// From the overload's end. `None` if that never came.
    normal_after_s: Option<f64>,
}

/// One gateway's requests for one shard in some span.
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
        let due_ns = unix(overload.measured.start)..unix(overload.measured.end);
        let during =
            || history.iter().filter(|record| record.phase == Record::LOAD && due_ns.contains(&record.at_ns));
        let refused = during().filter(|record| record.class() == Class::Refused);
        let mut refusals: Vec<_> = refused.map(|record| record.answered_ns - record.sent_ns).collect();
        refusals.par_sort_unstable();
        let refusal_ms = |hundredths: usize| {
            let rank = (refusals.len() * hundredths).div_ceil(100);
            refusals[..rank].last().map_or(0.0, |&nanoseconds| nanoseconds as f64 / 1e6)
        };
        let second = |record: &Record| Duration::from_nanos(record.at_ns - due_ns.start).as_secs() as usize;
        let (least_of_fair_share, most_of_fair_share) = fairness(&tally(during(), second, setup));
        let (least_of_whole_share, most_of_whole_share) = fairness(&tally(during(), |_| 0, setup));
        Self {
            share_of_offered: ratio(figures.answered_per_s, figures.offered_per_s),
            share_of_normal: figures.answered_per_s / f64::from(normal.rate),
            refusal_p50_ms: refusal_ms(50),
            refusal_p99_ms: refusal_ms(99),
            refusal_max_ms: refusal_ms(100),
            least_of_fair_share,
            most_of_fair_share,
            least_of_whole_share,
            most_of_whole_share,
            normal_after_s: normal_after(run, &setup.steps[2].measured, normal_p99_ms)
                .map(|time| time.as_secs_f64()),
        }
    }
}

/// For each shard in each span, each gateway's requests. A shard that has space is no part of another's contest.
fn tally<'a>(
    records: impl Iterator<Item = &'a Record>,
    span_of: impl Fn(&Record) -> usize,
    setup: &Setup,
) -> Vec<Vec<Tally>> {
    let (shard_map, mut contests) = (ShardMap::new(setup.hash_key(), setup.grid.shards), Vec::new());
    for record in records {
        let shard = shard_map.shard_for(AccountId(record.account));
        let contest = span_of(record) * usize::from(setup.grid.shards) + shard.index();
        if contest >= contests.len() {
            contests.resize(contest + 1, vec![Tally::default(); setup.gateways as usize]);
        }
        let gateway = &mut contests[contest][record.gateway as usize];
        gateway.offered += 1.0;
        gateway.decided += f64::from(record.class() == Class::Decided);
    }
    contests
}

/// The least and the most that a gateway got in all contests, over what it was due in them.
fn fairness(contests: &[Vec<Tally>]) -> (f64, f64) {
    let mut got_and_due = vec![(0.0, 0.0); contests.first().map_or(0, Vec::len)];
    for gateways in contests {
        let level = fair_level(gateways);
        for ((got, due), gateway) in got_and_due.iter_mut().zip(gateways) {
            *got += gateway.decided;
            *due += gateway.offered.min(level);
        }
    }
    let shares = got_and_due.into_iter().filter(|&(_, due)| due > 0.0).map(|(got, due)| got / due);
    shares.fold((1.0, 1.0), |(least, most), share| (share.min(least), share.max(most)))
}

/// Max-min fairness: all gateways are due the same, and what a modest one leaves is shared by the rest.
fn fair_level(gateways: &[Tally]) -> f64 {
    let mut offers: Vec<_> = gateways.iter().map(|gateway| gateway.offered).collect();
    offers.sort_by(f64::total_cmp);
    let mut left: f64 = gateways.iter().map(|gateway| gateway.decided).sum();
    for (offered, waiting) in offers.into_iter().zip((1..=gateways.len()).rev()) {
        if offered * waiting as f64 >= left {
            return left / waiting as f64;
        }
        left -= offered;
    }
    0.0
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
        let [offered, normal] = [self.share_of_offered, self.share_of_normal].map(|share| 100.0 * share);
        write!(f, "overload  decided {offered:.0}% of it, {normal:.0}% of the rate before; ")?;
        match self.normal_after_s {
            Some(seconds) => writeln!(f, "normal again {} after its end", Seconds(seconds))?,
            None => writeln!(f, "never normal again")?,
        }
        let [p50, p99, max] = [self.refusal_p50_ms, self.refusal_p99_ms, self.refusal_max_ms].map(Latency);
        writeln!(f, "refusals  p50 {p50}, p99 {p99}, max {max}")?;
        let range = |least: f64, most: f64| format!("{:.0}% to {:.0}%", 100.0 * least, 100.0 * most);
        let by_second = range(self.least_of_fair_share, self.most_of_fair_share);
        let whole = range(self.least_of_whole_share, self.most_of_whole_share);
        writeln!(
            f,
            "fairness  gateways got {by_second} of a fair share of each second, {whole} of one of the whole"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fairness_of(gateways: [(f64, f64); 3]) -> (f64, f64) {
        fairness(&[contest(gateways)])
    }

    fn contest(gateways: [(f64, f64); 3]) -> Vec<Tally> {
        gateways.map(|(offered, decided)| Tally { offered, decided }).to_vec()
    }

    #[test]
    fn what_a_gateway_gets_where_nobody_is_refused_is_not_held_against_it() {
        let roomy = contest([(900.0, 900.0), (40.0, 40.0), (200.0, 200.0)]);
        let full = contest([(900.0, 100.0), (40.0, 40.0), (200.0, 100.0)]);
        assert_eq!(fairness(&[roomy, full]), (1.0, 1.0));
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
