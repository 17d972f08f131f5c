//! Generated traffic, uneven in every way. It is a pure function of its [`Shape`]: no clock, no threads.
//!
//! Each new request may have sequels: retries, or a reversal. They are planned when it is made, and each takes
//! the place of a later new request, so that the mean rate is the one asked for.
//!
//! A Poisson process splits into independent ones, so a [`Part`] draws only its own gateways' requests. What all
//! parts must do together, the bursts and the ranking of accounts, comes from random streams that they share.

mod cards;
mod clearing;
mod gateways;
mod pace;
mod popularity;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use types::{AccountId, Kind, RequestId};

use self::gateways::GatewayShares;
use self::pace::Pace;
pub use self::popularity::HOTTEST_ACCOUNTS;
use self::popularity::Popularity;
use crate::part::Part;
use crate::trace::{Arrival, Detail};

/// Which kinds of request are sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Mix {
    /// Mostly authorizations, with reads, credits, retries, reversals and a few unknown accounts
    #[default]
    All,
    /// Only authorizations, some of them retried and some declined
    Authorize,
    /// Like `all`, with holds, partial approvals and controls on the accounts with even numbers
    Cards,
    /// Like `cards`, with postings, arrears, refunds and partial reversals too
    Clearing,
}

impl Mix {
    /// Whether it has more than authorizations, credits, reads and reversals in full.
    pub(crate) fn has_holds(self) -> bool {
        matches!(self, Self::Cards | Self::Clearing)
    }
}

/// How requests are spread over accounts, gateways and time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Pattern {
    /// A few accounts are hot, and the busiest gateway sends nine times as much as the quietest
    #[default]
    Usual,
    /// Every account is as likely as any other, so that no cache helps
    Even,
    /// The gateways' sizes follow Zipf's law, and all their requests fall due together, every 2 ms
    Together,
}

/// Everything that generated traffic depends on.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// The same shape with the same seed gives the same traffic.
    pub seed: u64,
    /// The mean number of requests a second, over all gateways.
    pub rate: f64,
    /// How long it lasts.
    pub duration: Duration,
    /// Accounts 1 to this are taken to exist.
    pub accounts: u32,
    /// What a new account can spend: its opening balance less its limit. Amounts are scaled to it.
    pub funds: u64,
    /// How many gateways send it.
    pub gateways: u32,
    /// Whose gateways' requests to make.
    pub part: Part,
    /// The share of requests that go to account 1, over and above the Zipf law.
    pub hot_share: f64,
    /// Which kinds of request are sent.
    pub mix: Mix,
    /// How they are spread.
    pub pattern: Pattern,
}

/// Takes a shape's `hot_share`.
pub(crate) const HOT_ACCOUNT: AccountId = AccountId(1);
/// One account in this many spends so much at a time that it soon runs dry, however rich it was opened.
const SPENDTHRIFT_EVERY: u64 = 31;
const FLUSH_EVERY_NS: u64 = 2_000_000;
/// The low bits of a generated ID count the arrivals that carry it.
const SENDINGS_MASK: u128 = 0b11;

/// How many arrivals of generated traffic carry this ID, unless the traffic ends first. It lets an audit
/// forget an ID as soon as it has seen them all.
pub(crate) fn sendings(id: RequestId) -> u8 {
    (id.0 & SENDINGS_MASK) as u8
}

/// A planned arrival. The derived order is by time first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Sequel {
    at_ns: u64,
    id: RequestId,
    account: AccountId,
    amount: u64,
    gateway: u32,
    kind: u8,
    detail: Detail,
}

impl From<Arrival> for Sequel {
    fn from(Arrival { at_ns, id, account, amount, gateway, kind, detail }: Arrival) -> Self {
        Self { at_ns, id, account, amount, gateway, kind: kind.0, detail }
    }
}

/// The arrivals of a [`Shape`], sorted by time, which counts from 0 as in a trace.
#[derive(Clone, Debug)]
pub struct Traffic {
    shape: Shape,
    end_ns: u64,
    random: Xoshiro256PlusPlus,
    pace: Pace,
    popularity: Popularity,
    gateways: GatewayShares,
    next_new_ns: u64,
    sequels: BinaryHeap<Reverse<Sequel>>,
    /// New requests still to be left out, for sequels that were sent in their place.
    displaced: u64,
}

impl Traffic {
    /// The shape needs a positive rate, an account, and a gateway for each part.
    pub fn new(shape: Shape) -> Self {
        assert!(
            shape.rate > 0.0 && shape.accounts > 0 && shape.gateways >= shape.part.count(),
            "no traffic has {shape:?}"
        );
        // Streams that are whole jumps apart never overlap.
        let mut source = Xoshiro256PlusPlus::seed_from_u64(shape.seed);
        let mut stream = |jumps| {
            (0..jumps).for_each(|_| source.jump());
            source.clone()
        };
        let (bursts, rankings, mut random) = (stream(0), stream(1), stream(1 + shape.part.index()));
        let gateways = GatewayShares::new(shape.gateways, shape.part, shape.pattern);
        let mut pace = Pace::new(shape.rate * gateways.share(), bursts);
        Self {
            shape,
            end_ns: u64::try_from(shape.duration.as_nanos()).unwrap_or(u64::MAX),
            next_new_ns: pace.next(&mut random),
            random,
            pace,
            popularity: Popularity::new(shape.accounts, rankings),
            gateways,
            sequels: BinaryHeap::new(),
            displaced: 0,
        }
    }

    #[inline]
    fn new_request(&mut self, at_ns: u64) -> Arrival {
        const AUTHORIZE: Kind = Kind::AUTHORIZE;
        const REVERSE: Kind = Kind::REVERSE;
        let mut account = self.draw_account(at_ns);
        if self.shape.mix.has_holds() && account.0.is_multiple_of(2) && self.random.random() {
            let is_clearing = self.shape.mix == Mix::Clearing && self.random.random();
            return if is_clearing {
                self.new_purchase(at_ns, account)
            } else {
                self.new_card_request(at_ns, account)
            };
        }
        // In thousandths: the first request, and its sequels.
        let (kind, sequels): (Kind, &[Kind]) = match (self.random.random_range(0..1000_u32), self.shape.mix) {
            (0..15, _) => (AUTHORIZE, &[AUTHORIZE]),
            (15..18, _) => (AUTHORIZE, &[AUTHORIZE, AUTHORIZE]),
            (_, Mix::Authorize) | (120.., _) => (AUTHORIZE, &[]),
            (18..25, _) => (AUTHORIZE, &[REVERSE]),
            (25..27, _) => (AUTHORIZE, &[REVERSE, REVERSE]),
            (27..29, _) => (AUTHORIZE, &[REVERSE, AUTHORIZE]),
            (29..31, _) => (REVERSE, &[AUTHORIZE]),
            (31..32, _) => (Kind::CREDIT, &[Kind::CREDIT]),
            (32..33, _) => (Kind::CREDIT, &[REVERSE]),
            (33..68, _) => (Kind::CREDIT, &[]),
            (68..118, _) => (Kind::READ, &[]),
            (118..120, _) => {
                account = AccountId(self.random.random::<u64>() | 1 << 63);
                (AUTHORIZE, &[])
            }
        };
        let unique = self.random.random::<u128>() & !SENDINGS_MASK | (1 + sequels.len() as u128);
        let id = RequestId::new(at_ns / 1_000_000, unique);
        let amount = self.draw_amount(account, kind);
        let first = Arrival {
            at_ns,
            id,
            account,
            amount,
            gateway: self.gateways.draw(&mut self.random),
            kind,
            detail: Detail::default(),
        };
        for &kind in sequels {
            self.plan_sequel(&first, kind);
        }
        without_ignored_amount(first)
    }

    #[inline]
    fn draw_account(&mut self, at_ns: u64) -> AccountId {
        if self.shape.hot_share > 0.0 && self.random.random::<f64>() < self.shape.hot_share {
            return HOT_ACCOUNT;
        }
        if self.shape.pattern == Pattern::Even {
            return AccountId(self.random.random_range(1..=self.shape.accounts).into());
        }
        self.popularity.draw(at_ns, &mut self.random)
    }

    /// Most payments are small. Credits are rarer and larger, so a busy account that has run dry keeps
    /// crossing its limit, where a wrong order shows.
    #[inline]
    fn draw_amount(&mut self, account: AccountId, kind: Kind) -> u64 {
        let largest = if account.0 > HOTTEST_ACCOUNTS && account.0.is_multiple_of(SPENDTHRIFT_EVERY) {
            self.shape.funds.min(i64::MAX as u64 / 16)
        } else {
            (self.shape.funds / 100).clamp(4, 20_000)
        };
        let amount = 1 + (largest as f64 * self.random.random::<f64>().powi(3)) as u64;
        if kind == Kind::CREDIT { amount * 8 } else { amount }
    }

    /// When, and through which gateway. The delay's logarithm is uniform from 10 µs to 1 s, so about half race the
    /// first request.
    fn draw_sequel(&mut self, first: &Arrival) -> (u64, u32) {
        let at_ns = first.at_ns + 10_f64.powf(self.random.random_range(4.0..9.0)) as u64;
        let gateway = if self.random.random() { first.gateway } else { self.gateways.draw(&mut self.random) };
        (at_ns, gateway)
    }

    fn plan_sequel(&mut self, first: &Arrival, kind: Kind) {
        let (at_ns, gateway) = self.draw_sequel(first);
        let detail = if kind == first.kind { first.detail } else { Detail::default() };
        self.sequels.push(Reverse(Arrival { at_ns, gateway, kind, detail, ..*first }.into()));
    }

    #[inline]
    fn next_endlessly(&mut self) -> Arrival {
        loop {
            if let Some(&Reverse(Sequel { at_ns, id, account, amount, gateway, kind, detail })) =
                self.sequels.peek()
                && at_ns <= self.next_new_ns
            {
                self.sequels.pop();
                self.displaced += 1;
                return without_ignored_amount(Arrival {
                    at_ns,
                    id,
                    account,
                    amount,
                    gateway,
                    kind: Kind(kind),
                    detail,
                });
            }
            let at_ns = std::mem::replace(&mut self.next_new_ns, self.pace.next(&mut self.random));
            if self.displaced == 0 {
                return self.new_request(at_ns);
            }
            self.displaced -= 1;
        }
    }
}

#[inline]
fn without_ignored_amount(arrival: Arrival) -> Arrival {
    let ignored = matches!(arrival.kind, Kind::READ | Kind::REVERSE);
    Arrival { amount: if ignored { 0 } else { arrival.amount }, ..arrival }
}

impl Iterator for Traffic {
    type Item = Arrival;

    #[inline]
    fn next(&mut self) -> Option<Arrival> {
        let mut arrival = Some(self.next_endlessly()).filter(|arrival| arrival.at_ns < self.end_ns)?;
        if self.shape.pattern == Pattern::Together {
            arrival.at_ns -= arrival.at_ns % FLUSH_EVERY_NS;
        }
        Some(arrival)
    }
}
