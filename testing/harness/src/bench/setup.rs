//! What is to be run: the flags, with the rest chosen to suit the machine.

use std::fmt;
use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use load::traffic::{Mix, Pattern};
use load::{Accounts, Extra, Generated};
use serde::Serialize;
use types::{Grid, HashKey, NodeSet, Settings};

use crate::Layout;
use crate::bench::Args;
use crate::bench::machine::Machine;
use crate::bench::scenario::Scenario;
use crate::bench::units::{Bytes, Count};
use crate::sizes::Load;

const PEAK_ACCOUNTS: f64 = 80e6;
const PEAK_GATEWAYS: f64 = 2_000.0;
const PEAK_RATE: f64 = 3e6;
/// What the peak needs: cores for everything, and memory and disk for each replica set.
const PEAK_CORES: f64 = 32.0;
const PEAK_MEMORY: f64 = 40e9;
const PEAK_DISK: f64 = 18e9;
/// About what the ledger takes for an account without its profile, and for an entry of the idempotency table.
const ACCOUNT_BYTES: u64 = 96;
const IDEMPOTENCY_ENTRY_BYTES: u64 = types::IdRoom::BYTES_FOR_AN_ID;

/// How long a load may run on past its time, for a replica set that is not back yet.
pub(crate) const OVERTIME: Duration = Duration::from_secs(180);

/// One rate, and when it is measured, from the start of the load.
#[derive(Clone, Debug)]
pub(crate) struct Step {
    pub rate: u32,
    pub measured: Range<Duration>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Setup {
    pub scenario: Scenario,
    pub grid: Grid,
    pub voters: u8,
    pub with_voter: bool,
    pub replicas_lost: u8,
    pub one_node: bool,
    pub process_per_node: bool,
    pub accounts: u32,
    pub profile_bytes: u16,
    pub gateways: u32,
    pub hot_share: f64,
    pub pattern: Pattern,
    pub on_every_account: Option<Extra>,
    pub seed: u32,
    pub seconds: u32,
    pub warm_seconds: u32,
    /// The part of the peak that this machine is fit for.
    pub scale: f64,
    #[serde(skip)]
    pub steps: Vec<Step>,
    #[serde(skip)]
    pub threads: Option<NonZero<usize>>,
    #[serde(skip)]
    pub pause: Duration,
    #[serde(skip)]
    pub loss_percent: f64,
}

impl Setup {
    pub fn choose(args: &Args, machine: Machine) -> anyhow::Result<Self> {
        let Args { scenario, replicas, profile_bytes, hot_share, seconds, warm_seconds, threads, .. } = *args;
        let shards = args.shards.unwrap_or(Layout::shards_for(machine.cores));
        let needed = match scenario {
            Scenario::Replace => shards,
            // Each child's replicas are the others' witnesses.
            Scenario::Split => {
                shards.saturating_mul(replicas.into()).max((2 * u16::from(replicas)).saturating_sub(1))
            }
            _ => 0,
        };
        let spares = args.spares.unwrap_or(needed.max(replicas.saturating_sub(1).into()));
        ensure!(spares >= needed, "`{scenario}` needs --spares {needed} or more");
        let grid = config::grid(replicas, shards, args.routers.into(), spares.into())?;
        ensure!(
            replicas > args.replicas_lost || !scenario.takes_a_replica(),
            "`{scenario}` needs --replicas {} or more",
            u32::from(args.replicas_lost) + 1
        );
        ensure!(
            args.rates.is_empty() || scenario == Scenario::Steady,
            "`{scenario}` takes --rate, not --rates"
        );
        ensure!(args.previous.is_none() || scenario == Scenario::Upgrade, "--previous is for `upgrade`");
        let takes_away = matches!(scenario, Scenario::Kill | Scenario::Freeze);
        ensure!(!args.with_voter || takes_away, "--with-voter is for `kill` and `freeze`");
        ensure!(args.replicas_lost == 1 || takes_away, "--replicas-lost is for `kill` and `freeze`");

        let [memory, disk] = [machine.memory, machine.disk].map(|bytes| bytes as f64 / f64::from(replicas));
        let scale = [machine.cores as f64 / PEAK_CORES, memory / PEAK_MEMORY, disk / PEAK_DISK];
        let scale = scale.into_iter().fold(1.0, f64::min);
        let accounts_that_fit =
            f64::min(0.4 * memory, 0.5 * disk) / (ACCOUNT_BYTES + u64::from(profile_bytes)) as f64;
        let accounts = (PEAK_ACCOUNTS * scale).min(accounts_that_fit);
        Ok(Self {
            scenario,
            grid,
            voters: args.voters.unwrap_or(config::fewest_voters(args.replicas)),
            with_voter: args.with_voter,
            replicas_lost: args.replicas_lost,
            one_node: args.one_node,
            process_per_node: args.process_per_node || args.one_node || scenario == Scenario::Upgrade,
            accounts: args.accounts.unwrap_or(rounded(accounts)),
            profile_bytes,
            gateways: args.gateways.unwrap_or(rounded(PEAK_GATEWAYS * scale)),
            hot_share,
            pattern: args.pattern,
            on_every_account: args.on_every_account,
            seed: args.seed.unwrap_or_else(rand::random),
            seconds,
            warm_seconds,
            scale,
            steps: steps(args, args.rate.unwrap_or(rounded(PEAK_RATE * scale))),
            threads,
            pause: Duration::from_millis(args.pause_ms),
            loss_percent: args.loss,
        })
    }

    pub fn accounts(&self) -> Accounts {
        Accounts {
            count: self.accounts,
            opening_balance: 1_000_000,
            limit: 0,
            profile_bytes: self.profile_bytes,
        }
    }

    /// The nodes that a fault comes to.
    pub fn victims(&self) -> NodeSet {
        let nodes = self.grid.nodes().filter(|node| !self.one_node || self.grid.shard_of(node).0 == 0);
        nodes.filter(|node| self.grid.replica_of(node).0 >= self.grid.replicas - self.replicas_lost)
    }

    pub fn length(&self) -> Duration {
        Duration::from_secs(self.seconds.into())
    }

    /// The load: each step with its warming, and `overtime` after the last.
    pub fn traffic(&self, overtime: Duration) -> Vec<Generated> {
        let mut begins = Duration::ZERO;
        let numbered = self.steps.iter().zip(1..);
        let generated = numbered.map(|(step, number)| {
            let ends = step.measured.end + if number == self.steps.len() { overtime } else { Duration::ZERO };
            let duration = ends - std::mem::replace(&mut begins, ends);
            let seed = u64::from(self.seed) << 16 | number as u64;
            Generated {
                rate: step.rate.into(),
                duration,
                seed,
                hot_share: self.hot_share,
                mix: Mix::Authorize,
                pattern: self.pattern,
            }
        });
        generated.collect()
    }

    /// What memory is planned for. A replica set is seldom away for all the time that it is allowed.
    pub fn likely_overtime(&self) -> Duration {
        self.scenario.overtime() / 6
    }

    pub fn requests(&self, overtime: Duration) -> u64 {
        self.traffic(overtime).iter().map(|step| (step.rate * step.duration.as_secs_f64()) as u64).sum()
    }

    /// What the cluster is sized for.
    pub fn load(&self) -> Load {
        let rate = self.steps.iter().map(|step| step.rate).max().unwrap_or_default();
        Load {
            rate,
            accounts: self.accounts,
            hot_share: self.hot_share,
            has_extras: self.on_every_account.is_some(),
            may_copy: self.scenario.takes_a_replica() || self.scenario == Scenario::Split,
        }
    }

    /// Whether IDs take new memory fast enough to disturb the answers. A lighter run would be disturbed more by
    /// nodes that are still touching all of theirs.
    pub fn takes_ids_quickly(&self) -> bool {
        self.steps.iter().any(|step| f64::from(step.rate) >= PEAK_RATE / 3.0)
    }

    /// About how much all nodes will hold, in memory and again in their checkpoints.
    pub fn state_bytes(&self) -> u64 {
        let fastest = self.steps.iter().map(|step| u64::from(step.rate)).max().unwrap_or_default();
        let in_a_window = fastest * Settings::default().retry_window_millis / 1000;
        let remembered = self.requests(self.likely_overtime()).min(in_a_window);
        let accounts = u64::from(self.accounts) * (ACCOUNT_BYTES + u64::from(self.profile_bytes));
        (accounts + remembered * IDEMPOTENCY_ENTRY_BYTES) * u64::from(self.grid.replicas)
    }

    /// The seed decides which shard has each account, so that a run can be repeated.
    pub fn hash_key(&self) -> HashKey {
        HashKey::derived_from(&self.seed.to_le_bytes())
    }
}

fn steps(args: &Args, rate: u32) -> Vec<Step> {
    let [warm, length] = [args.warm_seconds, args.seconds].map(|seconds| Duration::from_secs(seconds.into()));
    let third = Duration::from_secs(args.seconds.div_ceil(3).into());
    let parts = match args.scenario {
        Scenario::Overload => {
            let overload = args.overload_rate.unwrap_or(2 * rate);
            vec![(rate, warm, third), (overload, Duration::ZERO, third), (rate, Duration::ZERO, third)]
        }
        Scenario::Idle => vec![(rate, warm, Duration::from_secs(1))],
        _ if args.rates.is_empty() => vec![(rate, warm, length)],
        _ => args.rates.iter().map(|&rate| (rate, warm, length)).collect(),
    };
    let mut end = Duration::ZERO;
    let place = |(rate, warm, length)| {
        end += warm + length;
        Step { rate, measured: end - length..end }
    };
    parts.into_iter().map(place).collect()
}

/// Down to two digits, and at least 1.
fn rounded(value: f64) -> u32 {
    let whole = (value as u32).max(1);
    let unit = 10_u32.pow(whole.ilog10().saturating_sub(1));
    whole / unit * unit
}

impl fmt::Display for Setup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            scenario, grid: Grid { replicas, shards, routers, spares }, gateways, seconds, seed, ..
        } = self;
        let routers = if *routers == 0 { String::new() } else { format!(", {routers} routers") };
        let voters =
            format!(", {} voters{}", self.voters, if self.with_voter { " (one goes too)" } else { "" });
        let processes = if self.process_per_node { " apart" } else { "" };
        write!(
            f,
            "{scenario:<9} {replicas}x{shards} nodes{processes}, {spares} spares{routers}{voters}, {} accounts",
            Count(self.accounts.into())
        )?;
        if self.profile_bytes > 0 {
            write!(f, " of {}", Bytes(self.profile_bytes.into()))?;
        }
        if self.hot_share > 0.0 {
            write!(f, " (one takes {:.0}%)", 100.0 * self.hot_share)?;
        }
        if let Some(extra) = self.on_every_account {
            write!(f, " (each with a {})", format!("{extra:?}").to_lowercase())?;
        }
        if self.pattern != Pattern::Usual {
            write!(f, ", pattern {}", format!("{:?}", self.pattern).to_lowercase())?;
        }
        let rates: Vec<_> = self.steps.iter().map(|step| Count(step.rate.into()).to_string()).collect();
        write!(f, ", {gateways} gateways, {}/s, {seconds} s, seed {seed}", rates.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, Command, FromArgMatches};

    use super::*;

    const LARGE: Machine = Machine { cores: 32, memory: 128 << 30, disk: 60 << 30 };

    fn choose(flags: &str, machine: Machine) -> anyhow::Result<Setup> {
        let command = Args::augment_args(Command::new("bench").no_binary_name(true));
        let matches = command.try_get_matches_from(flags.split_whitespace())?;
        Setup::choose(&Args::from_arg_matches(&matches)?, machine)
    }

    #[test]
    fn the_peak_shrinks_to_whatever_is_scarcest() {
        let size = |flags, machine| {
            choose(flags, machine).map(|it| (it.accounts, it.gateways, it.steps[0].rate)).unwrap()
        };
        assert_eq!(size("", LARGE), (80_000_000, 2_000, 3_000_000));
        assert_eq!(size("", Machine { cores: 2, ..LARGE }), (5_000_000, 120, 180_000));
        assert_eq!(size("", Machine { memory: 8_000_000_000, ..LARGE }), (8_000_000, 200, 300_000));
        assert_eq!(size("--profile-bytes 750 --rate 1.5M", LARGE), (19_000_000, 2_000, 1_500_000));
    }

    #[test]
    fn each_rate_is_warmed_before_it_is_measured() {
        let setup = choose("--rates 1k,2k --seconds 5 --warm-seconds 2", LARGE).unwrap();
        let measured =
            setup.steps.iter().map(|step| step.measured.start.as_secs()..step.measured.end.as_secs());
        assert!(measured.eq([2..7, 9..14]));
        assert_eq!(setup.requests(Duration::from_secs(1)), 7 * 1_000 + 8 * 2_000);
    }

    #[test]
    fn a_lone_replica_cannot_be_taken_away() {
        assert!(
            choose("--replicas 1 --scenario kill", LARGE).unwrap_err().to_string().contains("--replicas 2")
        );
    }
}
