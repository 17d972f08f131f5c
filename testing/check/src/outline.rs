//! The order across accounts that are checked apart.
//!
//! A history that is too large for one machine is checked in buckets of whole accounts. That leaves one question
//! open: whether the positions of different buckets make one order that agrees with real time. An outline keeps
//! just enough to answer it. For each millisecond it has the last position that was answered and the first that
//! was sent, because if any request overtook another, then these did. Outlines merge, and grow with the length of
//! a run, not with its rate.
//!
//! That two buckets never share a position cannot be summed up, so it is tested on a sample of the slots.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::order::Placed;
use crate::{Position, Promise, Report, Terms};

const MILLISECOND: u64 = 1_000_000;
const PAGE_MILLIS: u64 = 1024;
/// A prime, so that the sample does not fall in step with anything in a schedule.
const SAMPLED_SLOT_EVERY: u64 = 251;

/// A decided request, with enough to find it in a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Mark {
    position: Position,
    account: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Extremes {
    first_sent: Option<Mark>,
    last_answered: Option<Mark>,
}

impl Extremes {
    fn widen(&mut self, other: Self) {
        self.first_sent = self.first_sent.into_iter().chain(other.first_sent).min();
        self.last_answered = self.last_answered.max(other.last_answered);
    }
}

/// Where some buckets' requests lie in the order and in real time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outline {
    /// Each page covers [`PAGE_MILLIS`].
    pages: BTreeMap<u64, Vec<Extremes>>,
    sample: Vec<Mark>,
}

impl Outline {
    pub(crate) fn note(&mut self, placed: &Placed) {
        let mark = Mark { position: placed.position, account: placed.record.account };
        self.at(placed.sent_ns / MILLISECOND).widen(Extremes { first_sent: Some(mark), last_answered: None });
        self.at(placed.answered_ns / MILLISECOND)
            .widen(Extremes { first_sent: None, last_answered: Some(mark) });
        if mark.position.slot.is_multiple_of(SAMPLED_SLOT_EVERY) {
            self.sample.push(mark);
        }
    }

    fn at(&mut self, millis: u64) -> &mut Extremes {
        let blank = || vec![Extremes::default(); PAGE_MILLIS as usize];
        &mut self.pages.entry(millis / PAGE_MILLIS).or_insert_with(blank)[(millis % PAGE_MILLIS) as usize]
    }

    fn milliseconds(&self) -> impl Iterator<Item = (u64, Extremes)> {
        self.pages.iter().flat_map(|(page, extremes)| (page * PAGE_MILLIS..).zip(extremes.iter().copied()))
    }

    /// Adds the outline of other buckets.
    pub fn merge(&mut self, other: &Self) {
        other.milliseconds().for_each(|(millis, extremes)| self.at(millis).widen(extremes));
        self.sample.extend(&other.sample);
    }

    /// Checks the outline of all buckets. It finds every request that overtook one which had been answered more
    /// than the clocks' error and two milliseconds before it was sent.
    pub fn check(mut self, terms: &Terms) -> Report {
        let mut report = Report::default();
        self.check_real_time(terms, &mut report);
        self.sample.sort_unstable();
        for pair in self.sample.windows(2).filter(|pair| pair[0].position == pair[1].position) {
            let (one, other, position) = (pair[0].account, pair[1].account, pair[0].position);
            report.breach(
                Promise::OneOrder,
                format_args!("accounts {one} and {other} both have {position}"),
                [],
            );
        }
        report
    }

    fn check_real_time(&self, terms: &Terms, report: &mut Report) {
        let mut answers = self.milliseconds().filter_map(|(at, it)| Some((it.last_answered?, at))).peekable();
        let mut furthest = None;
        for (sent, sent_at) in self.milliseconds().filter_map(|(at, it)| Some((it.first_sent?, at))) {
            let is_before = |&(_, at): &(Mark, u64)| {
                terms.surely_before((at + 1) * MILLISECOND - 1, sent_at * MILLISECOND)
            };
            while let Some(answer) = answers.next_if(is_before) {
                furthest = furthest.max(Some(answer));
            }
            // Taking it keeps one misplaced request from being reported in every later millisecond.
            if let Some((answered, answered_at)) = furthest.take_if(|(it, _)| it.position >= sent.position) {
                let what = format_args!(
                    "account {} was answered with {} at Unix millisecond {answered_at}, but a request sent at \
                     {sent_at} to account {} has {}",
                    answered.account, answered.position, sent.account, sent.position
                );
                report.breach(Promise::RealTime, what, []);
            }
        }
    }
}
