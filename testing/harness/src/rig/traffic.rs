//! The gateways' side of a scenario: the load and its histories, and a gateway of the scenario's own.
//!
//! The scenario's gateway keeps a few *sentinel* accounts in every shard, which the load never touches. Rewriting
//! their profiles proves that each shard decides; reading them first proves that the last rewrite survived.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use check::{HistoryFile, Record, Terms};
use client::{Client, Credentials, Decision, Endpoints, Pending, Reply};
use load::traffic::Mix;
use load::{Arrival, Detail, Generated, Load, Plan, Source};
use types::{AccountId, HashKey, Kind, NodeId, RequestId, ShardMap};

use super::Harness;
use super::detour::Detour;
use super::waits::TIMEOUT;

const SENTINELS_PER_SHARD: usize = 2;
/// No scenario splits the same accounts more often.
const MOST_HALVINGS: usize = 3;
/// How long the scenario's gateway tries a request before it looks at the processes again.
const ATTEMPT: Duration = Duration::from_millis(500);
/// A shard that must not serve is watched at least this long, so that a slow host does not pass for a refusal.
const LEAST_SILENCE: Duration = Duration::from_millis(1_400);
const MOST_RETRIES: usize = 20_000;
/// A longer history gets no second opinion.
const SMALL_HISTORY: u64 = 200_000;

/// The load that runs throughout a chaos scenario.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// Requests a second.
    pub rate: u32,
    /// The kinds of request.
    pub mix: Mix,
    /// The share of requests that go to one account.
    pub hot_share: f64,
    /// The accounts that it opens and uses.
    pub accounts: load::Accounts,
    /// How long a gateway tries a request before it is unknown.
    pub deadline: Duration,
}

impl Default for Workload {
    fn default() -> Self {
        let accounts =
            load::Accounts { count: 2_000, opening_balance: 100_000, limit: -5_000, profile_bytes: 64 };
        Self { rate: 4_000, mix: Mix::All, hot_share: 0.0, accounts, deadline: Duration::from_secs(2) }
    }
}

/// The key with which a scenario's cluster must be laid out. So the seed decides which shard has each account, and a
/// run can be repeated.
pub fn hash_key(seed: u64) -> HashKey {
    HashKey::derived_from(&seed.to_le_bytes())
}

#[derive(Default)]
pub(super) struct Traffic {
    histories: Vec<PathBuf>,
    client: Option<Client>,
    /// How many times the sentinels' profiles have been written.
    writings: u64,
    /// What the load takes for this node.
    pub detour: Option<(NodeId, Arc<Detour>)>,
}

impl Harness {
    /// Waits until every shard decides the scenario's own requests, and the load's are being decided too.
    pub fn expect_service(&mut self) -> Result<()> {
        self.question_sentinels()?;
        let enough = self.counts().decided + u64::from(self.workload.rate / 10);
        self.wait("the load is served", |harness| Ok(harness.counts().decided >= enough))?;
        self.note("requests are served");
        Ok(())
    }

    /// Demands that the node's shard decides nothing for a while.
    pub fn expect_no_service(&mut self, name: &str) -> Result<()> {
        let shard = self.cluster().grid.shard_of(self.node(name));
        let sentinel =
            self.sentinels().into_iter().find(|&account| self.shard_map().shard_for(account) == shard);
        let failure_timeout = self.cluster().settings.slot() * self.cluster().tuning.crash_after;
        let silence = LEAST_SILENCE.max(2 * failure_timeout);
        let read = self.client()?.with_timeout(silence).balance(sentinel.expect("every shard has sentinels"));
        if let Reply::Decided(decision) = read.wait() {
            bail!("the shard of {name} must not serve now, but answered {decision:?}");
        }
        self.note(format_args!("the shard of {name} serves nothing, as it must"));
        Ok(())
    }

    /// Waits until the node serves, kills every other replica of its shard, and demands that it knows everything by
    /// itself: each balance, each profile, and the first answer to each request, position included.
    pub fn prove_alone(&mut self, name: &str) -> Result<()> {
        self.wait_until_serving(name)?;
        let (grid, node) = (self.cluster().grid, self.node(name));
        let others = grid.home_nodes(grid.shard_of(node)).without(node);
        self.kill_and_fail_over(&others.iter().map(|other| grid.name(other)).collect::<Vec<_>>())?;
        self.expect_same_answers(&format!("{name} alone"))
    }

    /// Demands that `those` who serve now know each balance, each profile, and the first answer to each request.
    pub fn expect_same_answers(&mut self, those: &str) -> Result<()> {
        self.expect_service()?;
        self.stop_load()?;
        let retried = self.retry_earlier_requests()?;
        self.note(format_args!("{those} gave the same balances, profiles and {retried} first answers"));
        self.start_load()
    }

    /// A gateway of its own for the holder of `credentials`.
    pub fn connect(&self, credentials: Credentials) -> Result<Client> {
        let endpoints = Endpoints::follow(credentials, self.cluster().follow_gateways())?;
        Ok(Client::connect(endpoints, client::Options::default())?.with_timeout(ATTEMPT))
    }

    /// What has become of the present load's requests.
    pub fn counts(&self) -> load::Counts {
        self.load.as_ref().expect("a scenario runs under load").progress().counts
    }

    /// A storm of retries can fill the machine's disk well within a wait.
    pub(super) fn expect_modest_history(&self) -> Result<()> {
        let most =
            (u64::from(self.workload.rate) * 2 * TIMEOUT.as_secs() * size_of::<Record>() as u64).max(1 << 30);
        let latest = self.traffic.histories.last().and_then(|path| path.metadata().ok());
        ensure!(latest.is_none_or(|it| it.len() <= most), "the history has grown beyond {most} bytes");
        Ok(())
    }

    pub(super) fn start_load(&mut self) -> Result<()> {
        let number = self.traffic.histories.len();
        let history = self.folder.join(format!("{number}.history"));
        let plan = Plan {
            history: Some(history.clone()),
            verify_profiles: self.workload.accounts.count,
            deadline: self.workload.deadline,
            wait: TIMEOUT,
            settle: TIMEOUT,
            ..Plan::new(
                self.workload.accounts,
                (self.workload.rate / 4_000).max(2 * self.cluster().grid.size() as u32),
            )
        };
        let until_stopped = Duration::from_secs(3_600);
        let generated =
            Generated::new(self.workload.rate.into(), until_stopped, self.seed.wrapping_add(number as u64));
        let generated = Generated { mix: self.workload.mix, hot_share: self.workload.hot_share, ..generated };
        let mut cluster = self.cluster().clone();
        if let Some((node, detour)) = &self.traffic.detour {
            cluster.file = None;
            cluster.nodes[node.index()].gateways =
                config::Address::new("127.0.0.1", detour.address()?.port())?;
        }
        let load = Load::start(&cluster, plan, Source::Generated(generated))?;
        if !load.wait_until_started() {
            self.look_for_deaths()?;
            return load.wait().map(drop).context("the load did not start");
        }
        self.load = Some(load);
        self.traffic.histories.push(history);
        Ok(())
    }

    /// Ends the load, which then settles its unknowns and reads every balance and profile.
    pub(super) fn stop_load(&mut self) -> Result<()> {
        let Some(load) = self.load.take() else { return Ok(()) };
        load.stop();
        let failures = self.wait_for_load(load)?;
        self.look_for_deaths()?;
        ensure!(failures.is_empty(), "the load failed: {}", failures.join("; "));
        Ok(())
    }

    /// After a failure the cluster is gone, and the load would spend minutes trying to settle. It only
    /// finishes its history, in which unknowns then stay unsettled.
    pub(super) fn abandon_load(&mut self) -> Result<()> {
        let Some(load) = self.load.take() else { return Ok(()) };
        load.abandon();
        let failures = self.wait_for_load(load)?;
        ensure!(failures.is_empty(), "{}", failures.join("; "));
        Ok(())
    }

    /// Returns what went wrong with it.
    fn wait_for_load(&mut self, load: Load) -> Result<Vec<String>> {
        let report = load.wait()?;
        let start = self.origin.until_unix(report.summary.started_ns);
        let ticks = (0..).map(|tick| start + load::TICK * tick).zip(report.summary.ticks);
        self.timeline.ticks.extend(ticks);
        Ok(report.failures)
    }

    pub(super) fn check_histories(&mut self) -> Result<()> {
        let files = self.history_files()?;
        let histories: Vec<_> = files.iter().map(HistoryFile::records).collect();

        let outages = check::Outages::of(&histories, &self.half_away_at_ns);
        let terms = Terms { retry_window: self.retry_window(), outages, ..self.workload.accounts.terms() };

        let skew_bound = Duration::from_micros(self.cluster().tuning.skew_bound_micros.into());
        let faults = self.clock_errors.beyond(skew_bound);
        let report = self.check.insert(check::check_despite(&histories, &terms, &faults)?);
        ensure!(report.is_clean(), "{report}");
        if report.records <= SMALL_HISTORY {
            let opinion = self.second_opinion.insert(check::second_opinion(&histories, &terms));
            ensure!(opinion.is_clean(), "{opinion}");
        }
        Ok(())
    }

    pub(super) fn history_files(&self) -> Result<Vec<HistoryFile>> {
        Ok(self.traffic.histories.iter().map(|path| HistoryFile::open(path)).collect::<Result<_, _>>()?)
    }

    fn retry_window(&self) -> Duration {
        Duration::from_millis(self.cluster().settings.retry_window_millis)
    }

    /// Sends an even sample of the decided payments and reversals again. Returns how many.
    fn retry_earlier_requests(&mut self) -> Result<usize> {
        let files = self.history_files()?;
        let records = files.iter().flat_map(HistoryFile::records);
        let decided = records.filter(|it| it.class() == check::Class::Decided && !it.kind.is_read());
        let sample: Vec<_> = decided.clone().step_by(decided.count() / MOST_RETRIES + 1).collect();
        ensure!(!sample.is_empty(), "the load had no request decided");

        let answers = self.decide_all("the retries are answered", &sample, |client, first| {
            let (kind, id, account) = (Kind(first.kind.0), RequestId(first.id()), AccountId(first.account));
            let (&&Record { at_ns, amount, gateway, .. }, detail) = (first, Detail(first.detail));
            client.send(Arrival { at_ns, id, account, amount, gateway, kind, detail }.request(&mut [0; 16]))
        })?;
        for (first, again) in sample.iter().zip(answers) {
            let Record { outcome, slot, place, balance, moved, .. } = **first;
            let got = (again.outcome.0, again.position.slot.0, again.position.place, again.balance);
            let has_same_payload = match again.posting() {
                Some(it) => (it.amount, it.to_arrears + it.from_hold) == (first.amount, moved.into()),
                None => again.amount().unwrap_or(0) == u64::from(moved),
            };
            let is_same = got == (outcome.0, slot, place, balance) && has_same_payload;
            ensure!(is_same, "the retry of {first} got {again:?}");
        }
        Ok(sample.len())
    }

    pub(super) fn sentinels(&self) -> Vec<AccountId> {
        const FIRST: u64 = 0x7717_0000_0000_0000;
        let (grid, map) = (self.cluster().grid, self.shard_map());
        // Splits only ever halve a shard, so each part that the spares could make gets sentinels of its own.
        let parts = 1 << usize::from(grid.spares / u16::from(grid.replicas)).min(MOST_HALVINGS);
        let in_part = |(shard, part)| {
            let (map, buckets) = (&map, map.buckets_of(shard).expect("it is a first shard"));
            let part_of =
                move |it| usize::from(map.bucket_for(it).0 - buckets.first.0) * parts / buckets.len();
            map.accounts_of(shard, FIRST).filter(move |&it| part_of(it) == part).take(SENTINELS_PER_SHARD)
        };
        grid.first_shards()
            .flat_map(|shard| (0..parts).map(move |part| (shard, part)))
            .flat_map(in_part)
            .collect()
    }

    pub(super) fn shard_map(&self) -> ShardMap {
        ShardMap::new(hash_key(self.seed), self.cluster().grid.shards)
    }

    fn question_sentinels(&mut self) -> Result<()> {
        const WHAT: &str = "every shard decides";
        let (writings, bytes) = (self.traffic.writings, self.workload.accounts.profile_bytes.into());
        let profile =
            |account: AccountId, writing: u64| load::profile(AccountId(account.0 ^ writing << 32), bytes);
        let sentinels = self.sentinels();
        if writings > 0 {
            let reads = self.decide_all(WHAT, &sentinels, |client, &account| client.read_profile(account))?;
            for (&account, read) in sentinels.iter().zip(reads) {
                ensure!(read.payload == profile(account, writings), "a written profile was lost: {read:?}");
            }
        }
        let id = self.client()?.new_id();
        let writes = self.decide_all(WHAT, &sentinels, |client, &account| match writings {
            0 => client.open(account, id, 0, 0, &profile(account, 1)),
            _ => client.write_profile(account, id, &profile(account, writings + 1)),
        })?;
        ensure!(writes.iter().all(Decision::is_ok), "a profile could not be written: {writes:?}");
        self.traffic.writings += 1;
        Ok(())
    }

    /// Sends a request for each item, again and again until it is decided.
    pub(super) fn decide_all<T>(
        &mut self,
        what: &str,
        items: &[T],
        send: impl Fn(&Client, &T) -> Pending,
    ) -> Result<Vec<Decision>> {
        let client = self.client()?;
        let mut decisions = vec![None; items.len()];
        self.wait(what, |_| {
            let open = items.iter().zip(&mut decisions).filter(|(_, decision)| decision.is_none());
            let sent: Vec<_> = open.map(|(item, decision)| (send(&client, item), decision)).collect();
            for (pending, decision) in sent {
                if let Reply::Decided(decided) = pending.wait() {
                    *decision = Some(decided);
                }
            }
            Ok(decisions.iter().all(Option::is_some))
        })?;
        Ok(decisions.into_iter().flatten().collect())
    }

    fn client(&mut self) -> Result<Client> {
        if let Some(client) = &self.traffic.client {
            return Ok(client.clone());
        }
        let client = self.connect_as_issuer()?;
        Ok(self.traffic.client.insert(client).clone())
    }

    pub(super) fn connect_as_issuer(&self) -> Result<Client> {
        self.connect(self.cluster().credentials_for(client::Role::Issuer)?.watch()?)
    }
}
