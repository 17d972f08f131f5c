//! Which IDs may share a page: those that must be kept for about as long.
//!
//! A page stays until its newest ID may go. If IDs that are a little ahead shared pages with one that is a minute ahead, a sender
//! could have the shard keep far more of its IDs than their own times say, and routers would hold back somebody else in its place.
//! Likewise, a tool that dates its IDs back, so that they can soon be forgotten, must not share pages with payments.
//!
//! IDs that are over a minute ahead come only with wall clocks that are ahead too, and are kept by those. They borrow the first and the
//! last of the early streams.

use std::ops::RangeInclusive;

use types::RequestId;

/// An ID is timely unless it is ahead by more than this part of the retry window.
const TIMELY_PART_OF_WINDOW: u64 = 32;
/// The longest life in a stream is at least so many 64ths of that in the one before.
const LEAST_GROWTH: u64 = 66;
/// Each stream always has a page, so there is an early one for no fewer pages than this.
const PAGES_FOR_A_STREAM: usize = 16;

/// An ID is behind if no more than this part of its retry window is left.
const BEHIND_PART_OF_WINDOW: u64 = 4;
/// How many streams there can be for the others.
const LEADS: usize = 16;

/// The number of a stream. The first has the timely IDs.
#[derive(Clone, Copy)]
pub struct Stream(pub u8);

impl Stream {
    /// No table has more.
    pub const MOST: usize = LEADS + 1;
    pub const TIMELY: Self = Self(0);
    const BEHIND: Self = Self(LEADS as u8);

    /// Whether its IDs are ahead.
    #[inline(always)]
    pub fn is_early(self) -> bool {
        (1..Self::BEHIND.0).contains(&self.0)
    }
}

/// The streams of one table.
#[derive(Clone, Copy, Debug)]
pub struct Streams {
    /// For each stream, how many milliseconds its IDs are ahead at most.
    leads: [u64; LEADS],
    /// IDs that are more milliseconds old than this have a stream of their own.
    behind: u64,
}

impl Streams {
    /// The finest that a table of so many `pages` can afford.
    pub fn new(retry_window_millis: u64, pages: usize) -> Self {
        let last = (pages / PAGES_FOR_A_STREAM).clamp(1, LEADS - 1);
        let growing_by = |growth: u64| {
            let mut leads = [retry_window_millis / TIMELY_PART_OF_WINDOW; LEADS];
            for stream in 1..LEADS {
                let life = retry_window_millis.saturating_add(leads[stream - 1]).max(64);
                leads[stream] = (life.saturating_mul(growth) / 64)
                    .saturating_sub(retry_window_millis)
                    .max(leads[stream - 1]);
            }
            leads
        };
        let mut candidates = (LEAST_GROWTH..).map(growing_by);
        let leads = candidates.find(|leads| leads[last] >= RequestId::MOST_MILLIS_AHEAD);
        let behind = retry_window_millis - retry_window_millis / BEHIND_PART_OF_WINDOW;
        let behind = if pages >= PAGES_FOR_A_STREAM { behind } else { u64::MAX };
        Self { leads: leads.expect("the leads grow without bound"), behind }
    }

    #[inline(always)]
    pub(super) fn of(&self, id_millis: u64, now_millis: u64, wall_millis: Option<u64>) -> Stream {
        match id_millis.saturating_sub(now_millis) {
            _ if now_millis.saturating_sub(id_millis) > self.behind => Stream::BEHIND,
            lead_millis if lead_millis <= self.leads[0] => Stream::TIMELY,
            lead_millis
                if lead_millis > RequestId::MOST_MILLIS_AHEAD
                    && wall_millis.is_some_and(|wall| !self.timely(wall).contains(&id_millis)) =>
            {
                Stream(1)
            }
            lead_millis => self.ahead_by(lead_millis),
        }
    }

    /// The times of the IDs that go into the first stream.
    #[inline(always)]
    pub(super) fn timely(&self, now_millis: u64) -> RangeInclusive<u64> {
        now_millis.saturating_sub(self.behind)..=now_millis + self.leads[0]
    }

    #[inline(always)]
    fn ahead_by(&self, lead_millis: u64) -> Stream {
        if lead_millis <= self.leads[0] {
            return Stream::TIMELY;
        }
        let lead_millis = lead_millis.min(RequestId::MOST_MILLIS_AHEAD);
        Stream(self.leads.iter().take_while(|&&most| most < lead_millis).count() as u8)
    }

    /// How far ahead an ID can be that shares a page with one that is `lead_millis` ahead.
    pub fn furthest_beside(&self, lead_millis: u64) -> u64 {
        self.leads[usize::from(self.ahead_by(lead_millis).0)].min(RequestId::MOST_MILLIS_AHEAD)
    }
}
