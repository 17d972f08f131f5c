//! The closed loop: one request for each of many accounts, as fast as the cluster decides them.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::bail;
use client::Completion;
use types::{AccountId, Class, Instruction, Kind, Outcome, Request, RequestId, UnixTime};

use crate::accounts::write_profile;
use crate::clock::Clock;
use crate::gateways::Gateways;
use crate::history::{Attempt, Exchange, Phase};
use crate::part::Part;
use crate::plan::Accounts;
use crate::progress::{Control, Stage};
use crate::sweep_limit::SweepLimit;
use crate::trace::{Arrival, Detail};
use crate::worker_pool::{Worker, WorkerPool};

/// An account is asked only when all that came this many before it are decided. Resuming an interrupted
/// opening relies on it.
pub(crate) const WINDOW: usize = 1 << 17;
const MOST_BYTES_IN_FLIGHT: usize = 32 << 20;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(2);
/// A thread that is held back by another looks again this soon.
const NAP: Duration = Duration::from_millis(1);

/// What is asked of each account. Every one of these can safely be asked twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Question {
    Open,
    /// Every attempt has this ID, so that only one hold is placed.
    PlaceHold(RequestId),
    SetCap,
    Read,
    ReadProfile,
}

/// An account's latest attempt, or `None` once it is decided.
type Place = Option<Attempt>;

/// The state of one thread's share of a sweep. A request's tag is its account's number in that share.
struct Window {
    first: u64,
    /// No tag from here on may be sent yet.
    end: u64,
    places: VecDeque<Place>,
    /// Tags to send again.
    failed: VecDeque<u64>,
    limit: SweepLimit,
    paused_until: UnixTime,
    progressed_at: UnixTime,
    last_failure: Outcome,
    may_backdate: bool,
}

impl Window {
    fn new(now: UnixTime, deadline: Duration) -> Self {
        Self {
            first: 0,
            end: 0,
            places: VecDeque::new(),
            failed: VecDeque::new(),
            limit: SweepLimit::new(now, deadline),
            paused_until: now,
            progressed_at: now,
            last_failure: Outcome::UNKNOWN,
            may_backdate: true,
        }
    }

    fn place(&mut self, tag: u64) -> &mut Place {
        &mut self.places[(tag - self.first) as usize]
    }

    fn next_to_send(&mut self, accounts: &mut impl Iterator<Item = AccountId>) -> Option<(u64, AccountId)> {
        if let Some(tag) = self.failed.pop_front() {
            return Some((tag, self.place(tag).expect("a failed attempt keeps its place").arrival.account));
        }
        let account = (self.first + (self.places.len() as u64) < self.end).then(|| accounts.next())??;
        self.places.push_back(None);
        Some((self.first + self.places.len() as u64 - 1, account))
    }

    /// Returns the exchange, if it was decided.
    fn handle_answer(&mut self, now: UnixTime, completion: &Completion<u64>) -> Option<Exchange> {
        let Completion { token: tag, outcome, .. } = *completion;
        if outcome.class() != Class::Decided {
            self.failed.push_back(tag);
            let sent = self.place(tag).expect("a request is answered once").sent;
            self.limit.note_failure(now, sent, self.places.len());
            (self.paused_until, self.last_failure) = (now + PAUSE_AFTER_REFUSAL, outcome);
            self.may_backdate &= outcome != Outcome::TOO_OLD;
            return None;
        }
        self.progressed_at = now;
        let attempt = self.place(tag).take().expect("a request is answered once");
        while self.places.pop_front_if(|place| place.is_none()).is_some() {
            self.first += 1;
        }
        Some(attempt.completed(now, completion))
    }
}

/// The kind, the amount and the payload of its request.
fn parts_of(instruction: Instruction) -> (Kind, u64, Vec<u8>) {
    let buffer = &mut [0; _];
    let Request { kind, amount, payload, .. } = instruction.request(AccountId(0), RequestId(0), buffer);
    (kind, amount, payload.into())
}

pub(crate) struct Sweeper<'a> {
    pub gateways: Gateways<u64>,
    pub accounts: Accounts,
    /// Parts sweep at the same time, each its own range of the accounts.
    pub part: Part,
    pub clock: Clock,
    pub control: &'a Control,
    /// That of each attempt.
    pub deadline: Duration,
    /// It gives up when nothing has been decided for this long.
    pub timeout: Duration,
    /// How long the ledger must remember an ID.
    pub retry_window: Duration,
}

impl Sweeper<'_> {
    /// Asks each account until it is decided, and hands the decided exchange and its payload to `sink`. The
    /// first error of `sink` ends the sweep.
    pub fn sweep(
        &mut self,
        stage: Stage,
        question: Question,
        accounts: impl ExactSizeIterator<Item = AccountId>,
        sink: impl FnMut(&Exchange, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.control.begin(stage, Some(accounts.len() as u64));
        self.sweep_share(stage, question, WorkerPool::of(1).hand(0), accounts, sink)
    }

    /// The same, for one worker's share of the accounts. It ends early if another worker fails.
    pub fn sweep_share(
        &mut self,
        stage: Stage,
        question: Question,
        hand: Worker<'_>,
        accounts: impl ExactSizeIterator<Item = AccountId>,
        mut sink: impl FnMut(&Exchange, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut accounts = hand.share_of(accounts);
        let total = accounts.len() as u64;
        let mut window = Window::new(self.clock.now(), self.deadline);
        while window.first < total && !hand.is_dismissed() {
            let now = self.clock.now();
            self.check(stage, &window, now)?;
            let paused = now < window.paused_until;
            if !paused {
                let shared_end = hand.slowest() + (WINDOW / hand.worker_count()) as u64;
                window.end = shared_end.min(window.first + window.limit.accounts() as u64);
                let most_bytes = MOST_BYTES_IN_FLIGHT / hand.worker_count() / self.part.count() as usize;
                self.send(question, &mut window, &mut accounts, most_bytes, now);
                window.limit.note_outstanding(now, window.first..window.first + window.places.len() as u64);
            }
            let first_before = window.first;
            let mut result = Ok(());
            self.gateways.run_iteration(
                if paused { window.paused_until } else { now + NAP },
                |now, completion| {
                    if let Some(exchange) = window.handle_answer(now, &completion)
                        && result.is_ok()
                    {
                        result = sink(&exchange, &completion.payload);
                    }
                },
            )?;
            result?;
            hand.note_decided(window.first);
            self.control.progress().done += window.first - first_before;
        }
        Ok(())
    }

    fn check(&self, stage: Stage, window: &Window, now: UnixTime) -> anyhow::Result<()> {
        let (doing, failure) = (stage.label(), window.last_failure);
        self.control.check_not_stopped_before_load()?;
        // The requests themselves are sound, so their IDs must be from the future.
        if failure == Outcome::INVALID {
            bail!("the cluster answered `{failure}` while {doing}; check that this host's clock is right");
        }
        if now - window.progressed_at > self.timeout {
            bail!(
                "the cluster decided nothing for {} s while {doing} (the last answer was `{failure}`); \
                 `clockwork status` shows whether it is serving",
                self.timeout.as_secs()
            );
        }
        Ok(())
    }

    fn send(
        &mut self,
        question: Question,
        window: &mut Window,
        accounts: &mut impl Iterator<Item = AccountId>,
        most_bytes: usize,
        now: UnixTime,
    ) {
        /// Neighbours share a gateway, which makes for fewer packets.
        const RUN: u64 = 512;
        let Accounts { opening_balance, limit, profile_bytes, .. } = self.accounts;
        let (kind, amount, mut payload) = match question {
            Question::Open => {
                let payload = [&limit.to_le_bytes()[..], &vec![0; profile_bytes.into()]].concat();
                (Kind::OPEN, opening_balance as u64, payload)
            }
            Question::PlaceHold(_) => {
                parts_of(Instruction::PlaceHold { amount: 1, lifetime_millis: 86_400_000, up_to: false })
            }
            Question::SetCap => parts_of(Instruction::SetPaymentCap(Some(i64::MAX as u64))),
            Question::Read => (Kind::READ, 0, Vec::new()),
            Question::ReadProfile => (Kind::READ_PROFILE, 0, Vec::new()),
        };
        let profile_bytes = if question == Question::Read { 0 } else { usize::from(profile_bytes) };
        let allowed = window.limit.accounts().min(most_bytes / (Request::HEAD_BYTES + profile_bytes));
        let id = if let Question::PlaceHold(id) = question { id } else { self.fresh_id(now, window) };
        while self.gateways.in_flight() < allowed
            && let Some((tag, account)) = window.next_to_send(accounts)
        {
            if question == Question::Open {
                write_profile(account, &mut payload[size_of_val(&limit)..]);
            }
            let gateway = (tag / RUN) as usize % self.gateways.count();
            let arrival = Arrival {
                at_ns: now.0,
                id,
                account,
                amount,
                gateway: gateway as u32,
                kind,
                detail: Detail::default(),
            };
            let attempt = Attempt { arrival, sent: now, phase: Phase::FinalRead };
            *window.place(tag) = Some(attempt);
            self.gateways.submit(now, gateway, attempt.request(&payload), tag);
        }
    }

    /// The ledger remembers openings as it does payments, so 80 million of them would fill its memory for IDs and
    /// have the load refused. An opening is harmless to repeat, so its ID is dated to be forgettable soon. That
    /// is given up if it proves too old, as it will when this host's clock is behind.
    fn fresh_id(&self, now: UnixTime, window: &Window) -> RequestId {
        const REMEMBERED_FOR: Duration = Duration::from_secs(3);
        let backdated = window.may_backdate.then(|| self.retry_window.saturating_sub(REMEMBERED_FOR));
        RequestId::new(
            now.millis().saturating_sub(backdated.unwrap_or_default().as_millis() as u64),
            now.0.into(),
        )
    }
}
