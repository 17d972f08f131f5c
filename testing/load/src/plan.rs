//! What a run is asked to do.

use std::io::Read;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use types::Request;

use crate::part::Part;
use crate::parts::Sharing;
use crate::traffic::{Mix, Pattern, Shape};

/// The accounts that a run works on, and how to open those that are missing.
#[derive(Clone, Copy, Debug)]
pub struct Accounts {
    /// They are numbered from 1 to this.
    pub count: u32,
    /// The balance of a new account.
    pub opening_balance: i64,
    /// The balance never goes below this.
    pub limit: i64,
    /// The size of each one's [`profile`](crate::profile).
    pub profile_bytes: u16,
}

impl Accounts {
    /// What the check of their histories may assume, on a cluster with default settings.
    pub fn terms(self) -> check::Terms {
        check::Terms::new(self.count.into(), self.opening_balance, self.limit)
    }
}

/// The choices for generated traffic. See [`Shape`], which adds what the rest of the plan says.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Generated {
    /// Requests a second.
    pub rate: f64,
    /// How long it lasts, unless it is stopped first.
    pub duration: Duration,
    /// Decides every random choice.
    pub seed: u64,
    /// The share of requests that go to one account.
    pub hot_share: f64,
    /// Which kinds of request are sent.
    pub mix: Mix,
    /// How they are spread.
    pub pattern: Pattern,
}

impl Generated {
    /// The default mix, with no account hotter than the Zipf law makes it.
    pub fn new(rate: f64, duration: Duration, seed: u64) -> Self {
        Self { rate, duration, seed, hot_share: 0.0, mix: Mix::All, pattern: Pattern::Usual }
    }

    pub(crate) fn expected_requests(self, part: Part) -> u64 {
        (self.rate * self.duration.as_secs_f64()) as u64 / u64::from(part.count())
    }

    pub(crate) fn shape(self, plan: &Plan) -> Shape {
        let Self { rate, duration, seed, hot_share, mix, pattern } = self;
        let Accounts { count, opening_balance, limit, .. } = plan.accounts;
        let funds = opening_balance.abs_diff(limit);
        Shape {
            seed,
            rate,
            duration,
            accounts: count,
            funds,
            gateways: plan.gateways,
            part: plan.part(),
            hot_share,
            mix,
            pattern,
        }
    }
}

/// Where the requests come from.
pub enum Source {
    /// Trace records.
    Trace(Box<dyn Read + Send>),
    /// The generator.
    Generated(Generated),
    /// The generator, with one choice after another and no gap between them.
    Steps(Vec<Generated>),
}

impl Source {
    /// None for a trace.
    pub(crate) fn steps(&self) -> &[Generated] {
        match self {
            Self::Trace(_) => &[],
            Self::Generated(generated) => std::slice::from_ref(generated),
            Self::Steps(steps) => steps,
        }
    }
}

/// What every account gets when it is opened, so that none is plain. Neither changes an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
pub enum Extra {
    /// A hold of one minor unit, which is added to its balance
    Hold,
    /// A cap that no payment reaches
    Control,
}

/// Everything about a run but its cluster and its source.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The accounts to open and use.
    pub accounts: Accounts,
    /// What each gets besides. Only for a new cluster, and a mix without holds.
    pub extra: Option<Extra>,
    /// How many gateways send, each on connections of its own.
    pub gateways: u32,
    /// How many threads they share. `None` chooses from the cores and the rate.
    pub threads: Option<NonZero<usize>>,
    /// How long after it is sent a request becomes `unknown`.
    pub deadline: Duration,
    /// How long to wait for a cluster that decides nothing before the load.
    pub wait: Duration,
    /// How long to keep trying after the load, to settle unknowns and to read the accounts.
    pub settle: Duration,
    /// Where to write the history.
    pub history: Option<PathBuf>,
    /// The share of accounts that the history records.
    pub history_share: f64,
    /// Whether it records the hottest accounts too, which have about 7% of the requests.
    pub records_hottest: bool,
    /// For a history in a file system of memory: this many bytes are taken before the load, because the first
    /// touch of memory can be slower than a history grows.
    pub history_reserve: u64,
    /// For a history on a disk: up to this many bytes stay in memory until the load is over.
    pub history_memory: u64,
    /// Keeps most of account 1's generated requests out of the history, and in [`Report::packed`](crate::Report),
    /// where they take a quarter of the space.
    pub packs_hot_account: bool,
    /// Whether to hold every final balance against a running sum.
    pub audit: bool,
    /// How many profiles to read back at the end.
    pub verify_profiles: u32,
    /// For a load that several processes share. All else in the plan is then about the whole load.
    pub sharing: Option<Sharing>,
}

impl Plan {
    pub(crate) const DEADLINE_MILLIS: u64 = 2_000;
    pub(crate) const WAIT_SECONDS: u64 = 60;
    pub(crate) const SETTLE_SECONDS: u64 = 120;

    /// The command's defaults: no history and no audit.
    pub fn new(accounts: Accounts, gateways: u32) -> Self {
        Self {
            accounts,
            gateways,
            threads: None,
            deadline: Duration::from_millis(Self::DEADLINE_MILLIS),
            wait: Duration::from_secs(Self::WAIT_SECONDS),
            settle: Duration::from_secs(Self::SETTLE_SECONDS),
            history: None,
            history_share: 1.0,
            records_hottest: true,
            extra: None,
            history_reserve: 0,
            history_memory: 0,
            packs_hot_account: false,
            audit: false,
            verify_profiles: 0,
            sharing: None,
        }
    }

    pub(crate) fn validate(&self, steps: &[Generated]) -> anyhow::Result<()> {
        let Accounts { count, opening_balance, limit, profile_bytes } = self.accounts;
        let most = Request::MAX_PROFILE_BYTES;
        ensure!(self.gateways > 0, "--gateways must be at least 1");
        ensure!(self.gateways >= self.part().count(), "--gateways must be at least the number of parts");
        ensure!(
            !self.audit || self.sharing.is_none(),
            "with --part it is --history that audits every balance; drop --audit"
        );
        ensure!(opening_balance >= limit, "--opening-balance must not be below --limit");
        ensure!(usize::from(profile_bytes) <= most, "--profile-bytes must be at most {most}");
        ensure!(!self.deadline.is_zero(), "--deadline-ms must be at least 1");
        ensure!((0.0..=1.0).contains(&self.history_share), "--history-share must be from 0 to 1");
        for &Generated { rate, hot_share, mix, .. } in steps {
            ensure!(
                !self.audit || !mix.has_holds(),
                "--audit cannot follow holds; use --history and `clockwork check`"
            );
            ensure!(count > 0, "generated traffic needs --accounts of at least 1");
            ensure!((0.01..=1e9).contains(&rate), "--rate must be from 0.01 to 1,000,000,000");
            ensure!((0.0..=1.0).contains(&hot_share), "--hot-share must be from 0 to 1");
        }
        Ok(())
    }

    pub(crate) fn part(&self) -> Part {
        self.sharing.as_ref().map_or(Part::WHOLE, |sharing| sharing.part)
    }

    /// A trace's `rate` is not known ahead, so it gets all that the tool may take: a third, as the
    /// nodes often share the machine. A part has its machine to itself, and leaves one core for recording.
    pub(crate) fn senders(&self, rate: Option<f64>) -> usize {
        /// Until send windows begin, each request of many gateways is a message of its own, and a thread can send 70,000.
        const RATE_PER_SENDER: f64 = 35_000.0;
        /// Their handshakes take a thread about half a second.
        const GATEWAYS_PER_SENDER: u32 = 500;
        let cores = net::host::usable_cores();
        let cores = if self.sharing.is_some() { cores - 1 } else { (cores + 1) / 3 };
        let (parts, gateways) = (f64::from(self.part().count()), self.part().among(self.gateways).len());
        let wanted = rate.map_or(usize::MAX, |rate| (rate / parts / RATE_PER_SENDER).ceil() as usize);
        let wanted = wanted.max(gateways / GATEWAYS_PER_SENDER as usize);
        self.threads.map_or(wanted.min(cores), NonZero::get).clamp(1, gateways)
    }
}
