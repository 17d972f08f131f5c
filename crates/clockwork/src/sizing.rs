//! From what a ledger must hold and how fast, to its shards, its routers and each node's budgets.

use std::time::Duration;

use anyhow::bail;
use bytesize::{ByteSize, GIB, KIB, MIB};
use config::{Cluster, Override, Size};
use types::{Grid, Settings};

use crate::network::ROUTER_MESSAGES_PER_S;
use crate::output::{count, size};

/// What an entry of the idempotency table takes of `id_memory`, and a command of the log.
const IDEMPOTENCY_ENTRY_BYTES: f64 = types::IdRoom::BYTES_FOR_AN_ID as f64;
const LOGGED_BYTES: f64 = 40.0;

/// What a witness is given for each command. Its log takes about 21 bytes, and it counts as full well before it is.
const WITNESSED_BYTES: f64 = 32.0;
/// When a whole replica set is lost, a spare stands in for about this many shards.
const SHARDS_FOR_A_SPARE: u16 = 4;

/// Hashing evens out accounts, but not one account's traffic: any shard may get this much of the whole on top.
const HOTTEST_ACCOUNT: f64 = 0.05;
/// The budgets can be raised later, but only by an operator, so they are this much larger than the need.
const HEADROOM: f64 = 1.1;
/// A small ledger's shards are more uneven, and its budgets are used in coarse pieces.
const LEAST_BUDGET: u64 = 64 * MIB;

/// The rest of the memory is for queues, buffers and the system, and the rest of the disk for the system.
const MEMORY_FOR_BUDGETS: f64 = 0.75;
const DISK_FOR_BUDGET: f64 = 0.8;

/// The log must keep what arrives while a joiner copies a checkpoint.
const LEAST_LOG: Duration = Duration::from_secs(60);

/// The feed must keep what is decided while a reader restarts.
pub const LEAST_FEED: Duration = Duration::from_secs(60);
/// How long the archive may be away at the peak, unless the operator says otherwise. The alert comes after a quarter of that,
/// which leaves a person time to act.
pub const USUAL_ARCHIVE_OUTAGE: Duration = Duration::from_secs(30 * 60);
/// Nodes refuse payments once this much of the feed has yet to be archived.
const USABLE_FEED: f64 = 7.0 / 8.0;
const FEED_BYTES_FOR_A_CHANGE: f64 = 25.0;
/// The headers of a thousand slots.
const FEED_HEADERS_PER_S: f64 = 60_000.0;
/// A new disk fetches the whole feed, and a scrub reads it, so a large disk is not filled unasked.
const MOST_FEED: u64 = 64 * GIB;
/// The least for a cluster whose load and disks are not known, and the changes a second that each shard is then taken to have.
const USUAL_FEED: Size = Size(GIB);
pub const ASSUMED_SHARD_RATE: f64 = 10_000.0;

/// A shard's replicas together may frame this many times its peak, so that a stall's backlog drains quickly even
/// with a replica gone, and at least a gigabit a second. Without a bound near the network's own, a bulk load
/// fills its queues, frames come late, and healthy nodes are evicted.
const FRAMES_OVER_PEAK: f64 = 6.0;
const LEAST_FRAMED_PER_S: f64 = 125e6;

/// A joiner is taken to copy full budgets in this long, which leaves a minute of three to load them and catch up.
/// Any link is taken to have the least rate to spare.
const COPY_TIME: Duration = Duration::from_secs(120);
const LEAST_COPIED_PER_S: u64 = 64 * MIB;

/// Requests a second for each core of a replica set. Packets set this, not the ledger, and it leaves a lone replica
/// set the capacity for the gateways of a lost one.
const RATE_FOR_A_CORE: u64 = 50_000;
/// The same for a replica behind routers, which take the gateways' packets off it.
const RATE_FOR_A_CORE_BEHIND_ROUTERS: u64 = 100_000;

/// The machine that a router is planned for. More small ones delay fewer gateways when one of them pauses.
pub const ROUTER_CORES: u64 = 4;
/// A busy gateway should be able to send this often: every 2 ms.
const MESSAGES_PER_S_FOR_A_GATEWAY: u64 = 500;

/// The ledger and the machines that a cluster is sized for.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Sizing (without --hosts, this only says how many machines it takes)")]
#[group(requires_all = ["accounts", "rate", "cores", "memory", "disk"])]
pub struct Demand {
    /// The most accounts that the ledger will ever have
    #[arg(long, value_name = "N", required = false)]
    accounts: u64,
    /// The size of each account's profile
    #[arg(long, value_name = "K", default_value_t = 0)]
    profile_bytes: u16,
    /// The most holds that will be open at once
    #[arg(long, value_name = "N", default_value_t = 0)]
    holds: u64,
    /// How many of the accounts will ever get a cap or a freeze
    #[arg(long, value_name = "N", default_value_t = 0)]
    controlled_accounts: u64,
    /// Requests a second at the peak
    #[arg(long, value_name = "R", required = false)]
    rate: u64,
    /// How many gateways will be connected
    #[arg(long, value_name = "N", default_value_t = 0)]
    gateways: u32,
    /// The cores of each node's machine
    #[arg(long, value_name = "N", required = false, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// Each machine's memory, such as 32GiB
    #[arg(long, value_name = "SIZE", required = false)]
    memory: ByteSize,
    /// Each machine's disk
    #[arg(long, value_name = "SIZE", required = false)]
    disk: ByteSize,
}

/// How a replica set is laid out.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    pub shards: u16,
    /// Whether routers run on their own.
    pub has_routers: bool,
    /// The most nodes that share a machine.
    pub nodes_on_a_machine: usize,
    pub retry_window: Duration,
    /// What each node's feed takes of the disk, beside its budget, if the operator has chosen that.
    pub feed_bytes: Option<u64>,
    /// Otherwise, how long the feed must last at the peak without its reader.
    pub feed_lasts: Duration,
    /// Each node's `disk_budget`, if the operator has chosen that.
    pub disk_budget: Option<u64>,
    /// The most shards for which one process keeps a witness's log, beside that too. Without spares it is 0.
    pub witnessed_shards: u64,
    /// Each such log, if the operator has chosen that.
    pub witness_bytes: Option<u64>,
    pub replace_after: Duration,
    /// How fast a joiner copies, if the operator has chosen that.
    pub copy_bytes_per_s: Option<u64>,
    pub slot: Duration,
}

/// The spares that a cluster should have: enough for every failure that its replicas are there to survive.
pub fn spares_for(replicas: u8, shards: u16) -> u16 {
    (u16::from(replicas - 1) * shards.div_ceil(SHARDS_FOR_A_SPARE)).min(Grid::MAX_SPARES as u16)
}

impl Spread {
    /// That of `cluster`, which was drafted with the operator's `overrides`, with a machine for each node.
    pub fn of(cluster: &Cluster, overrides: &[Override], feed_lasts: Duration) -> Self {
        Self {
            shards: cluster.grid.shards,
            has_routers: cluster.grid.routers > 0,
            feed_lasts,
            nodes_on_a_machine: 1,
            retry_window: cluster.settings.retry_window(),
            feed_bytes: overrides.iter().any(|it| it.sets("feed_bytes")).then_some(cluster.tuning.feed_bytes),
            disk_budget: cluster.disk_budget.filter(|_| overrides.iter().any(|it| it.sets("disk_budget"))),
            witnessed_shards: 0,
            witness_bytes: (overrides.iter().any(|it| it.sets("witness_bytes")))
                .then_some(cluster.tuning.witness_bytes),
            copy_bytes_per_s: (overrides.iter().any(|it| it.sets("copy_bytes_per_s")))
                .then_some(cluster.tuning.copy_bytes_per_s),
            slot: cluster.settings.slot(),
            replace_after: Duration::from_millis(cluster.tuning.replace_after_millis.into()),
        }
        .with_grid(cluster.grid)
    }

    /// The same over so many `shards`, with a machine for each node, and with the usual spares if it has any.
    fn over(self, replicas: u8, shards: u16) -> Self {
        let spares = if self.witnessed_shards == 0 { 0 } else { spares_for(replicas, shards) };
        Self { nodes_on_a_machine: 1, ..self }.with_grid(Grid { spares, ..Grid::new(replicas, shards) })
    }

    /// The same with the shards and the spares of `grid`.
    pub fn with_grid(self, grid: Grid) -> Self {
        let served = grid
            .spare_ids()
            .iter()
            .map(|spare| grid.shards_served_by(spare, grid.first_shards()).len() as u64);
        Self { shards: grid.shards, witnessed_shards: served.max().unwrap_or(0), ..self }
    }
}

/// What each node gets.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    account_memory: Size,
    id_memory: Size,
    disk_budget: Size,
    feed_bytes: Size,
}

impl Budgets {
    pub fn overrides(self) -> [Override; 4] {
        [
            Override::new("account_memory", self.account_memory),
            Override::new("id_memory", self.id_memory),
            Override::new("disk_budget", self.disk_budget),
            Override::new("feed_bytes", self.feed_bytes),
        ]
    }
}

impl Demand {
    /// The fewest shards that carry the demand with a machine for each node, and otherwise `like` this.
    pub fn fewest_shards(&self, replicas: u8, like: Spread) -> anyhow::Result<u16> {
        if let Some(shards) = self.shards_that_suffice(replicas, like) {
            return Ok(shards);
        }
        let most = most_shards(replicas);
        if let Some((shards, disk)) = self.with_more_disk(replicas, like) {
            let [given, wanted] = [self.disk.0, disk.0].map(size);
            bail!(
                "a disk of {given} is too small for any number of shards; with {wanted} each, it takes {shards}"
            );
        }
        let spread = like.over(replicas, most);
        let shortage = self.budgets(spread).err().map(|it| it.to_string()).or(self.lack_of_cores(spread));
        bail!(
            "{most} shards, the most for {replicas} replicas, are too few, as {}; take larger machines",
            shortage.unwrap_or_default()
        )
    }

    fn shards_that_suffice(&self, replicas: u8, like: Spread) -> Option<u16> {
        (1..=most_shards(replicas)).find(|&shards| {
            let spread = like.over(replicas, shards);
            self.budgets(spread).is_ok() && self.lack_of_cores(spread).is_none()
        })
    }

    /// If a larger disk would save shards: the fewest that it can, and the disk that they take.
    pub fn with_more_disk(&self, replicas: u8, like: Spread) -> Option<(u16, ByteSize)> {
        const STEP: u64 = 8 * GIB;
        const MOST_STEPS: u64 = 512;
        let shards = |disk| Self { disk: ByteSize(disk), ..*self }.shards_that_suffice(replicas, like);
        let fewest =
            shards(MOST_STEPS * STEP).filter(|&it| shards(self.disk.0).is_none_or(|now| it < now))?;
        let disks: Vec<_> = (1..=MOST_STEPS).map(|steps| steps * STEP).collect();
        Some((fewest, ByteSize(disks[disks.partition_point(|&disk| shards(disk) != Some(fewest))])))
    }

    /// How many routers carry the requests and the gateways' messages: equally many near each replica set, and at
    /// least two, so that every gateway has a standby.
    pub fn routers(&self, replicas: u8) -> u64 {
        let messages = self.rate.min(u64::from(self.gateways) * MESSAGES_PER_S_FOR_A_GATEWAY);
        let for_requests = self.rate.div_ceil(ROUTER_CORES * RATE_FOR_A_CORE);
        for_requests.max(messages.div_ceil(ROUTER_MESSAGES_PER_S)).max(2).next_multiple_of(replicas.into())
    }

    /// Advice if `grid` has too few routers, or has none although it needs more than the fewest.
    pub fn lack_of_routers(&self, grid: Grid) -> Option<String> {
        let wanted = self.routers(grid.replicas);
        let present = if grid.routers == 0 { grid.replicas.max(2).into() } else { u64::from(grid.routers) };
        (wanted > present).then(|| {
            format!("this load is best served by {wanted} routers of {ROUTER_CORES} cores each; name their hosts with --routers")
        })
    }

    /// Each node's budgets, unless they do not fit its machine.
    pub fn budgets(&self, spread: Spread) -> anyhow::Result<Budgets> {
        let (rate, [account_memory, id_memory]) = (self.busiest_rate(spread.shards), self.memory(spread));
        let for_a_node =
            |machine: ByteSize, share| whole(machine.0 as f64 * share / spread.nodes_on_a_machine as f64);
        let (needed, memory) =
            (account_memory.0.saturating_add(id_memory.0), for_a_node(self.memory, MEMORY_FOR_BUDGETS));
        if needed > memory.0 {
            bail!("a node needs {} of memory, and can be given {}", size(needed), size(memory.0));
        }
        // An operator who chooses the budget has also chosen how much to leave for the system and for the log.
        let disk = for_a_node(self.disk, if spread.disk_budget.is_some() { 1.0 } else { DISK_FOR_BUDGET });
        let least_budget = config::disk_for(account_memory, id_memory, self.least_log(spread.shards));
        // A spare may become a replica and a node a spare, so both need the space for both.
        let witnessed = self.disk_for_witnesses(spread);
        let least_feed = feed_for(rate, spread.feed_lasts);
        let needed = spread.disk_budget.unwrap_or(least_budget.0).saturating_add(witnessed);
        let needed = needed.saturating_add(spread.feed_bytes.unwrap_or(least_feed.0));
        if needed > disk.0 {
            let [needed, feed, witnessed, disk] =
                [needed, spread.feed_bytes.unwrap_or(least_feed.0), witnessed, disk.0].map(size);
            bail!(
                "the disk is too small: a node needs {needed} of disk, with {feed} for the feed and {witnessed} for witnesses, \
                 and can be given {disk}"
            );
        }
        // The log and the feed both buy time for whoever has fallen behind, so they share what is left.
        let feed_bytes = spread.feed_bytes.map_or(
            whole((least_feed.0 + (disk.0 - needed) / 2).min(MOST_FEED.max(least_feed.0)) as f64),
            Size,
        );
        Ok(Budgets {
            account_memory,
            id_memory,
            disk_budget: Size(disk.0 - witnessed - feed_bytes.0),
            feed_bytes,
        })
    }

    /// Each node's `account_memory` and `id_memory`.
    fn memory(&self, spread: Spread) -> [Size; 2] {
        let accounts = self.account_bytes() / f64::from(spread.shards);
        let ids =
            self.busiest_rate(spread.shards) * spread.retry_window.as_secs_f64() * IDEMPOTENCY_ENTRY_BYTES;
        [accounts, ids].map(|need| whole(need * HEADROOM + LEAST_BUDGET as f64))
    }

    /// A witness's log for one shard, which must last until an absent replica has been replaced.
    pub fn witness_bytes(&self, spread: Spread) -> Size {
        let state = self.memory(spread).iter().fold(0, |sum: u64, it| sum.saturating_add(it.0));
        let copy_rate = spread.copy_bytes_per_s.unwrap_or(usual_copy_rate(state).0);
        let absence = time_to_replace(spread.replace_after, state, copy_rate);
        let commands = self.busiest_rate(spread.shards) * absence.as_secs_f64();
        let padding = config::witness_padding(spread.slot, absence);
        whole(commands * WITNESSED_BYTES + padding.0.max(LEAST_BUDGET) as f64)
    }

    /// What one process needs for all the shards that it is a witness of.
    pub fn disk_for_witnesses(&self, spread: Spread) -> u64 {
        let log = spread.witness_bytes.unwrap_or(self.witness_bytes(spread).0);
        let saved = config::disk_for_saved_entries(log, spread.feed_bytes != Some(0));
        log.saturating_add(saved).saturating_mul(spread.witnessed_shards)
    }

    /// A warning if the operator's own `witness_bytes` would not last so long.
    pub fn lack_of_witness_log(&self, cluster: &Cluster, spread: Spread) -> Option<String> {
        let (log, wanted) = (cluster.tuning.witness_bytes, self.witness_bytes(spread).0);
        (cluster.grid.spares > 0 && log < wanted).then(|| {
            let [log, wanted] = [log, wanted].map(size);
            format!("a witness has {log} and should have {wanted}, so replacing a replica at the peak may stop its shard")
        })
    }

    fn least_log(&self, shards: u16) -> Size {
        whole(self.busiest_rate(shards) * LEAST_LOG.as_secs_f64() * LOGGED_BYTES + LEAST_BUDGET as f64)
    }

    /// A warning if the operator's own budgets leave less for the log than is planned for.
    pub fn lack_of_log(&self, cluster: &Cluster) -> Option<String> {
        let (log, wanted) = (cluster.tuning.log_bytes, self.least_log(cluster.grid.shards).0);
        (log < wanted).then(|| {
            let [log, wanted] = [log, wanted].map(size);
            format!("the log has {log} and should have {wanted}, so copying a replica at the peak may slow its shard")
        })
    }

    /// The most that one replica should put in a slot.
    pub fn frame_bytes(&self, grid: Grid, slot: Duration) -> Size {
        let per_s =
            (self.busiest_rate(grid.shards) * LOGGED_BYTES * FRAMES_OVER_PEAK).max(LEAST_FRAMED_PER_S);
        let for_a_sequencer = (per_s * slot.as_secs_f64() / f64::from(grid.replicas)) as u64;
        Size(for_a_sequencer.min(Settings::default().frame_bytes.into()).next_multiple_of(KIB))
    }

    /// A warning if the rate is more than the cores are likely to carry.
    pub fn lack_of_cores(&self, spread: Spread) -> Option<String> {
        let cores = u64::from(self.cores) * u64::from(spread.shards);
        let for_a_core = if spread.has_routers { RATE_FOR_A_CORE_BEHIND_ROUTERS } else { RATE_FOR_A_CORE };
        let likely = cores * for_a_core / spread.nodes_on_a_machine as u64;
        (self.rate > likely).then(|| {
            format!(
                "these cores are planned for {} requests a second; measure the peak, or add hosts",
                count(likely)
            )
        })
    }

    /// What all shards together need of `account_memory`, of which holds may take only a part.
    fn account_bytes(&self) -> f64 {
        let profile =
            if self.profile_bytes == 0 { 0 } else { u64::from(self.profile_bytes) + ledger::LABEL_BYTES };
        let accounts = self.accounts as f64 * (ledger::ACCOUNT_BYTES + profile) as f64;
        let controls = self.controlled_accounts as f64 * ledger::CONTROLS_BYTES as f64;
        let holds = self.holds as f64 * ledger::HOLD_BYTES as f64;
        (accounts + controls + holds).max(holds * ledger::HOLDS_PART_OF_MEMORY as f64)
    }

    /// The requests a second of the busiest shard.
    pub fn busiest_rate(&self, shards: u16) -> f64 {
        self.rate as f64 * (HOTTEST_ACCOUNT + (1.0 - HOTTEST_ACCOUNT) / f64::from(shards))
    }
}

/// The log of a new cluster. It outlasts the IDs in memory, so that their pages can rest on it, if `disk_budget` has the space.
///
/// Fixed settings follow from its size. So the file must name it, or `disk_budget` could never be raised.
pub fn log_for(cluster: &Cluster) -> Override {
    const LOG_FOR_ID_MEMORY: f64 = 1.1;
    let [accounts, ids] = [cluster.budgets.account_memory, cluster.budgets.id_memory].map(Size);
    let log = whole(ids.0 as f64 * LOG_FOR_ID_MEMORY);
    let has_space = Some(config::disk_for(accounts, ids, log).0) <= cluster.disk_budget;
    Override::new("log_bytes", Size(cluster.tuning.log_bytes.max(if has_space { log.0 } else { 0 })))
}

fn most_shards(replicas: u8) -> u16 {
    (Grid::MAX_NODES / usize::from(replicas)).min(Grid::MAX_SHARDS) as u16
}

fn feed_bytes_per_s(shard_rate: f64) -> f64 {
    (shard_rate * FEED_BYTES_FOR_A_CHANGE + FEED_HEADERS_PER_S) / USABLE_FEED
}

fn feed_for(shard_rate: f64, lasts: Duration) -> Size {
    whole(feed_bytes_per_s(shard_rate) * lasts.as_secs_f64() + LEAST_BUDGET as f64)
}

/// A feed that `lasts` so long without its reader, where the load is not known.
pub fn feed_for_any_load(lasts: Duration) -> Size {
    feed_for(ASSUMED_SHARD_RATE, lasts).max(USUAL_FEED)
}

/// How long the feed of `cluster` lasts without its reader, while its busiest shard has this rate.
pub fn reach_of_feed(cluster: &Cluster, shard_rate: f64) -> Duration {
    Duration::from_secs((cluster.tuning.feed_bytes as f64 / feed_bytes_per_s(shard_rate)) as u64)
}

fn usual_copy_rate(state_bytes: u64) -> Size {
    Size((state_bytes / COPY_TIME.as_secs()).max(LEAST_COPIED_PER_S) / MIB * MIB)
}

/// The wait, the copy, and half as long as the copy to load it and catch up. A retired replica's disk counts all that time.
fn time_to_replace(replace_after: Duration, state_bytes: u64, copy_bytes_per_s: u64) -> Duration {
    replace_after
        .saturating_add(Duration::from_secs((state_bytes / copy_bytes_per_s / 2).saturating_mul(3) + 3))
}

/// A witness's log where the load is not known. It has the pages for every slot until a replica has been replaced, and for the
/// commands as much as the replicas' logs, which must outlast the copy too, and as much again for the wait.
pub fn witness_bytes_for_any_load(Cluster { settings, tuning, budgets, .. }: &Cluster) -> Size {
    let replace_after = Duration::from_millis(tuning.replace_after_millis.into());
    let state = budgets.account_memory + budgets.id_memory;
    let absence = time_to_replace(replace_after, state, tuning.copy_bytes_per_s);
    Size((2 * tuning.log_bytes + config::witness_padding(settings.slot(), absence).0).min(bytesize::TIB))
}

fn whole(bytes: f64) -> Size {
    Size(bytes as u64 / MIB * MIB)
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Spread = Spread {
        shards: 8,
        has_routers: false,
        nodes_on_a_machine: 1,
        retry_window: Duration::from_secs(120),
        feed_bytes: Some(0),
        feed_lasts: LEAST_FEED,
        disk_budget: None,
        witnessed_shards: 0,
        witness_bytes: None,
        replace_after: Duration::from_secs(60),
        copy_bytes_per_s: None,
        slot: Duration::from_millis(1),
    };
    const KESTREL: Demand = Demand {
        accounts: 80_000_000,
        profile_bytes: 750,
        holds: 0,
        controlled_accounts: 0,
        rate: 3_000_000,
        gateways: 2_000,
        cores: 8,
        memory: ByteSize::gib(32),
        disk: ByteSize::gib(32),
    };

    #[test]
    fn whatever_is_scarcest_sets_the_number_of_shards() {
        let shards = |demand: Demand| demand.fewest_shards(2, USUAL).unwrap();
        assert_eq!(shards(KESTREL), 8);
        assert_eq!(shards(Demand { cores: 2, ..KESTREL }), 30);
        assert_eq!(shards(Demand { memory: ByteSize::gib(8), ..KESTREL }), 16);
        assert_eq!(shards(Demand { disk: ByteSize::gib(16), ..KESTREL }), 11);
        assert_eq!(shards(Demand { accounts: 1_000, rate: 10, ..KESTREL }), 1);
    }

    #[test]
    fn the_rate_or_the_gateways_set_the_number_of_routers_and_a_small_ledger_needs_none() {
        assert_eq!([2, 3].map(|replicas| KESTREL.routers(replicas)), [16, 18]);
        assert_eq!(Demand { gateways: 10, ..KESTREL }.routers(2), 16);
        assert_eq!(Demand { rate: 500_000, ..KESTREL }.routers(2), 8);
        assert_eq!(Demand { rate: 500_000, gateways: 10, ..KESTREL }.routers(2), 4);
        let lacks = |demand: Demand, routers| {
            demand.lack_of_routers(Grid { replicas: 2, shards: 4, routers, spares: 0 }).is_some()
        };
        assert_eq!([0, 15, 16].map(|routers| lacks(KESTREL, routers)), [true, true, false]);
        assert_eq!(
            [0, 1, 2].map(|routers| lacks(Demand { rate: 50_000, ..KESTREL }, routers)),
            [false, true, false]
        );
    }

    #[test]
    fn the_witnesses_logs_come_out_of_every_disk() {
        assert_eq!([(2, 1), (3, 1), (2, 8), (3, 512)].map(|(r, p)| spares_for(r, p)), [1, 2, 2, 64]);
        let with_spares = USUAL.with_grid(Grid { spares: 2, ..Grid::new(2, 8) });
        let large = Demand { disk: ByteSize::gib(128), ..KESTREL };
        let [without, with] = [USUAL, with_spares].map(|spread| large.budgets(spread).unwrap().disk_budget.0);
        assert_eq!(without - with, 8 * large.witness_bytes(USUAL).0);
    }

    #[test]
    fn with_a_feed_every_witness_has_room_to_save_its_whole_log() {
        let large = Demand { disk: ByteSize::gib(256), ..KESTREL };
        for (feed_bytes, witness_bytes) in [(None, None), (Some(GIB), None), (None, Some(10 * GIB))] {
            let spread = Spread { feed_bytes, witness_bytes, ..USUAL };
            let [without, with] = [0, 2].map(|spares| {
                let budgets = large.budgets(spread.with_grid(Grid { spares, ..Grid::new(2, 8) })).unwrap();
                budgets.disk_budget.0 + budgets.feed_bytes.0
            });
            assert_eq!(without - with, 8 * 2 * witness_bytes.unwrap_or(large.witness_bytes(spread).0));
        }
    }

    #[test]
    fn a_witness_outlasts_the_wait_and_the_copy_at_the_peak() {
        for copy_bytes_per_s in [None, Some(10 * MIB)] {
            let spread = Spread { copy_bytes_per_s, ..USUAL };
            let budgets = KESTREL.budgets(spread).unwrap();
            let rate =
                copy_bytes_per_s.unwrap_or(usual_copy_rate(budgets.account_memory.0 + budgets.id_memory.0).0);
            let seconds = 60 + (budgets.account_memory.0 + budgets.id_memory.0) / rate;
            let logged = seconds as f64 * (KESTREL.busiest_rate(8) * 21.0 + 1_000.0 * 4_096.0);
            assert!(KESTREL.witness_bytes(spread).0 as f64 * 0.85 > logged);
        }
    }

    #[test]
    fn an_operator_may_give_a_node_more_of_its_disk_than_is_planned_but_not_more_than_it_has() {
        let fits = |gib: Option<u64>| {
            KESTREL.budgets(Spread { shards: 4, disk_budget: gib.map(|it| it << 30), ..USUAL }).is_ok()
        };
        assert_eq!([None, Some(31), Some(33)].map(fits), [false, true, false]);
    }

    #[test]
    fn holds_get_memory_beside_the_accounts_and_within_their_quarter() {
        assert_eq!(Demand { holds: 1_000, ..KESTREL }.account_bytes() - KESTREL.account_bytes(), 240_000.0);
        assert_eq!(Demand { accounts: 10, holds: 1_000, ..KESTREL }.account_bytes(), 960_000.0);
        assert_eq!(Demand { holds: 200_000_000, ..KESTREL }.fewest_shards(2, USUAL).unwrap(), 12);
    }

    #[test]
    fn frames_fit_a_gigabit_link_unless_the_rate_needs_more() {
        let frame = |shards| KESTREL.frame_bytes(Grid::new(2, shards), Duration::from_millis(1));
        assert_eq!(frame(16), Size(62 * KIB));
        assert_eq!(frame(4), Size(102 * KIB));
        assert_eq!(frame(1), Size(352 * KIB));
    }

    #[test]
    fn a_demand_that_no_grid_carries_is_refused() {
        for demand in [Demand { accounts: u64::MAX, ..KESTREL }, Demand { rate: u64::MAX, ..KESTREL }] {
            assert!(demand.fewest_shards(2, USUAL).unwrap_err().to_string().contains("larger machines"));
        }
    }

    #[test]
    fn a_disk_that_no_number_of_shards_makes_up_for_is_named_with_the_size_that_would_do() {
        let with_spares =
            Spread { feed_bytes: None, ..USUAL }.with_grid(Grid { spares: 2, ..Grid::new(2, 8) });
        let error = KESTREL.fewest_shards(2, with_spares).unwrap_err().to_string();
        assert!(error.starts_with("a disk of 32") && error.ends_with("it takes 8"), "{error}");
    }

    #[test]
    fn the_feed_outlasts_the_archives_outage_however_large_that_makes_it() {
        let large = Demand { disk: ByteSize::gib(400), ..KESTREL };
        let spread = Spread { feed_bytes: None, feed_lasts: Duration::from_secs(4 * 3_600), ..USUAL };
        let usable = large.budgets(spread).unwrap().feed_bytes.0 as f64 * 7.0 / 8.0;
        assert!(usable > 4.0 * 3_600.0 * 25.0 * large.busiest_rate(8));
        assert!(KESTREL.budgets(spread).unwrap_err().to_string().starts_with("the disk is too small"));
    }

    #[test]
    fn nodes_on_one_machine_divide_it() {
        let spread = |nodes_on_a_machine| Spread { nodes_on_a_machine, ..USUAL };
        KESTREL.budgets(spread(1)).unwrap();
        assert!(KESTREL.budgets(spread(2)).unwrap_err().to_string().contains("of disk"));
        assert!(KESTREL.budgets(spread(3)).unwrap_err().to_string().contains("of memory"));
        assert!(KESTREL.lack_of_cores(spread(2)).is_some());
    }
}
