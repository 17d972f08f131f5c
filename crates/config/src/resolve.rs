//! From what was written to what it means: derived sizes, and every check.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::{GIB, KIB, MIB, TIB};
use tls::Folder;
use types::{Budgets, ClusterId, Grid, NodeId, NodeSet, Request, Settings, Tuning};

use crate::file::{File, table_of};
use crate::{Certificates, Cluster, EdgeConfig, Mistake, NodeConfig, Size, sites, voters};

/// The zone of a spare that names none: a third one, beside those of the replica sets.
const SPARES_ZONE: &str = "arbiter";
const LEAST_LOG: u64 = MIB;
const MOST_DERIVED_LOG: u64 = 8 * GIB;
/// One entry holds a frame of each of the shard's replicas, each behind a sequencer number and a length.
const MOST_ENTRY: u64 = 16 * MIB;
const FRAME_HEADER: u64 = 5;
/// A frame takes one command even if that is more than `frame_bytes`.
const LONGEST_COMMAND: u64 = (Request::HEAD_BYTES + Request::MAX_PAYLOAD_BYTES) as u64;

macro_rules! require {
    ($condition:expr, $($advice:tt)+) => {
        if !$condition {
            return Err(Mistake(format!($($advice)+)));
        }
    };
}

pub(crate) use require;

pub(crate) fn within<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<T, Mistake> {
    require!(range.contains(&value), "{key} is {value}; make it from {} to {}", range.start(), range.end());
    Ok(value)
}

fn size_within(key: &str, size: Size, least: u64, most: u64) -> Result<u64, Mistake> {
    Ok(within(key, size, Size(least)..=Size(most))?.0)
}

pub(crate) fn cluster(file: &File, path: &Path) -> Result<Cluster, Mistake> {
    let folder = path.parent().unwrap_or(path);
    let id = id(file)?;
    let grid = grid(file.replicas, file.shards, file.routers.len(), file.spares.len())?;
    size_within("account_memory", file.account_memory, MIB, TIB)?;
    size_within("id_memory", file.id_memory, MIB, TIB)?;
    let tuning = tuning(file)?;
    if let Some(name) = file.nodes.keys().find(|name| grid.find(name).is_none_or(|id| !id.is_node())) {
        return Err(no_such_node(Grid::new(grid.replicas, grid.shards), name));
    }
    let certificates = Folder(folder.join(&file.certificates));
    let each = |processes: NodeSet| {
        processes.iter().map(|id| node(file, grid, id, folder)).collect::<Result<_, _>>()
    };
    let mut cluster = Cluster {
        file: Some(path.into()),
        id,
        grid,
        settings: settings(file, grid, tuning.log_bytes)?,
        tuning,
        nodes: each(grid.nodes())?,
        routers: each(grid.router_ids())?,
        spares: each(grid.spare_ids())?,
        disk_budget: file.disk_budget.map(|size| size.0),
        voters: Vec::new(),
        edges: (file.edges.iter())
            .map(|(name, it)| EdgeConfig { name: name.clone(), metrics: it.metrics.clone() })
            .collect(),
        card_key: file
            .card_key
            .as_ref()
            .filter(|path| !path.as_os_str().is_empty())
            .map(|path| folder.join(path)),
        certificates: Certificates { folder: certificates, chosen: None },
        frame_key_bytes: size_within("frame_key_bytes", file.testing.frame_key_bytes, KIB, 64 * GIB)?,
        mtu: file.mtu.map(|mtu| within("mtu", mtu, 640..=65_536)).transpose()?,
        budgets: budgets(file)?,
        touch_id_memory: file.testing.touch_id_memory,
        reserve_disk: file.testing.reserve_disk,
        router_threads: file
            .testing
            .router_threads
            .map(|count| within("router_threads", count, 1..=types::Ticket::MAX_IO_THREADS))
            .transpose()?,
        send_window_budget_per_s: within(
            "send_window_budget_per_s",
            file.send_window_budget_per_s,
            1_000..=10_000_000,
        )?,
        longest_send_window_micros: within(
            "longest_send_window_micros",
            file.longest_send_window_micros,
            0..=8_000,
        )?,
        archiver: file.archiver.clone(),
        archive: file.archive.as_ref().map(|place| place_from(folder, place)),
        allow_faults: file.testing.allow_faults,
        fault_seed: file.testing.fault_seed,
        site_round_trip: sites::round_trip(file)?,
        own_site: None,
    };
    cluster.voters = voters::resolve(file, folder, cluster.processes())?;
    name_machines(&mut cluster)?;
    check_nothing_is_shared(&cluster)?;
    check_witness_bytes(&cluster)?;
    check_no_answer_is_risked(&cluster)?;
    sites::check(&cluster, file.stops_with_site)?;
    Ok(cluster)
}

/// A bucket as it is, or a path that begins in the cluster file's `folder`.
fn place_from(folder: &Path, place: &str) -> String {
    if place.contains("://") { place.into() } else { folder.join(place).display().to_string() }
}

fn id(file: &File) -> Result<ClusterId, Mistake> {
    let digits = file.id.as_ref().filter(|digits| digits.len() == 16);
    let id = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
    id.map(ClusterId)
        .ok_or_else(|| Mistake("give `id` the 16 hexadecimal digits that `clockwork init` wrote".into()))
}

/// The grid of this shape, if a cluster can have it.
pub fn grid(replicas: u8, shards: u16, routers: usize, spares: usize) -> Result<Grid, Mistake> {
    within("replicas", replicas.into(), 1..=Grid::MAX_REPLICAS)?;
    within("shards", shards.into(), 1..=Grid::MAX_SHARDS)?;
    let routers = within("the number of routers", routers, 0..=Grid::MAX_ROUTERS)? as u16;
    let spares = within("the number of spares", spares, 0..=Grid::MAX_SPARES)? as u16;
    let grid = Grid { replicas, shards, routers, spares };
    require!(
        grid.size() <= Grid::MAX_NODES,
        "{replicas} replicas of {shards} shards make {} nodes; choose them to make at most {}",
        grid.size(),
        Grid::MAX_NODES
    );
    Ok(grid)
}

pub(crate) fn no_such_node(grid: Grid, name: &str) -> Mistake {
    let last = grid.name(NodeId(grid.size() as u16 - 1));
    let others =
        [("router", grid.routers), ("spare", grid.spares)].into_iter().filter(|(_, count)| *count > 0);
    let others: String =
        others.map(|(kind, count)| format!(", and from {kind}0 to {kind}{}", count - 1)).collect();
    Mistake(format!("there is no node `{name}`; this cluster's names run from r0s0 to {last}{others}"))
}

/// What a witness's log takes while a replica is away, however light the load: each slot's write fills a page of 4 KiB.
pub fn witness_padding(slot: Duration, replace_after: Duration) -> Size {
    /// A witness counts as full well before it is, and a replica is given up a little after its time.
    const BYTES_FOR_A_SLOT: u64 = 6 * KIB;
    let slots = (replace_after.as_micros() / slot.as_micros().max(1)) as u64;
    Size(slots.saturating_mul(BYTES_FOR_A_SLOT).min(TIB).next_multiple_of(MIB))
}

/// The disk that a witness needs beside its log of `witness_bytes`, as it may have to save all of that for the feed's sake.
pub fn disk_for_saved_entries(witness_bytes: u64, has_feed: bool) -> u64 {
    if has_feed { witness_bytes } else { 0 }
}

/// The disk that a node needs for these budgets and this log.
///
/// A checkpoint on disk is as large as the memory that it pictures, and a quarter of the accounts again while
/// they are rewritten. Of the rest, one third is the log. The other two are for the IDs that expire and arrive
/// while the old checkpoint must still be kept, which the log bounds, and for the file system.
pub fn disk_for(account_memory: Size, id_memory: Size, log: Size) -> Size {
    Size(account_memory.0 / 4 * 5 + id_memory.0 + 3 * log.0)
}

fn budgets(file: &File) -> Result<Budgets, Mistake> {
    let raised = |key, first: Size, raised: Option<Size>| {
        size_within(key, raised.unwrap_or(first), first.0, first.0 * Budgets::MOST_GROWTH)
    };
    Ok(Budgets {
        account_memory: raised("raised_account_memory", file.account_memory, file.raised_account_memory)?,
        id_memory: raised("raised_id_memory", file.id_memory, file.raised_id_memory)?,
    })
}

fn log_bytes(file: &File) -> Result<u64, Mistake> {
    match (file.log_bytes, file.disk_budget) {
        (Some(size), _) => size_within("log_bytes", size, LEAST_LOG, TIB),
        (None, None) => Ok(Tuning::default().log_bytes),
        (None, Some(budget)) => {
            let with_log = |log| disk_for(file.account_memory, file.id_memory, Size(log)).0;
            let least = Size(with_log(LEAST_LOG).next_multiple_of(MIB));
            require!(
                budget >= least,
                "disk_budget is {budget}, which leaves no space for the log; \
                 make it well over {least}, or lower account_memory or id_memory"
            );
            Ok(((budget.0 - with_log(0)) / 3 / MIB * MIB).min(MOST_DERIVED_LOG))
        }
    }
}

/// `suspect_after` and `crash_after`. A host pauses for no less time because slots are short, so the defaults grow then,
/// as far as `hung_after` lets them.
fn missed_frames(file: &File) -> Result<(u32, u32), Mistake> {
    let (usual, loss_bound) = (Tuning::default(), file.testing.loss_bound);
    let in_slots = |millis: u32| (millis * 1_000).div_ceil(file.slot_micros.clamp(1, 1_000));
    let grown = in_slots(usual.crash_after).min(file.hung_after).max(usual.crash_after);
    let crash_after = file.crash_after.unwrap_or(grown);
    require!(
        crash_after > loss_bound,
        "crash_after is {crash_after}, so ordinary losses would evict a node; \
         make it more than loss_bound, which is {loss_bound}"
    );
    let least = in_slots(usual.suspect_after).clamp(loss_bound + 1, crash_after);
    let suspect_after = file.suspect_after.or(file.crash_after).unwrap_or(least);
    require!(
        suspect_after > loss_bound,
        "suspect_after is {suspect_after}, so ordinary losses would evict a node; \
         make it more than loss_bound, which is {loss_bound}"
    );
    Ok((suspect_after.min(crash_after), crash_after))
}

fn tuning(file: &File) -> Result<Tuning, Mistake> {
    let (hung_after, loss_bound) = (file.hung_after, file.testing.loss_bound);
    let (suspect_after, crash_after) = missed_frames(file)?;
    require!(
        hung_after >= crash_after,
        "hung_after is {hung_after}, so a node would look hung before it looked crashed; \
         make it at least crash_after, which is {crash_after}"
    );
    let rate = |key, size| size_within(key, size, KIB, TIB);
    let log_bytes = log_bytes(file)?;
    let [slot, replace_after] =
        [file.slot_micros.into(), u64::from(file.replace_after_millis) * 1_000].map(Duration::from_micros);
    let padding = Size(witness_padding(slot, replace_after).0.min(TIB - log_bytes));
    Ok(Tuning {
        trust_replay_through: None,
        loss_bound,
        speculation_bytes: Tuning::default().speculation_bytes,
        crash_after,
        suspect_after,
        hung_after,
        redial_millis: Tuning::default().redial_millis,
        skew_bound_micros: within("skew_bound_micros", file.skew_bound_micros, 1..=10_000_000)?,
        sequencer_bytes: size_within("sequencer_bytes", file.testing.sequencer_bytes, 64 * KIB, 16 * GIB)?,
        shards_per_slot: within("shards_per_slot", file.testing.shards_per_slot, 1..=u16::MAX)?,
        log_bytes,
        // The files that are kept for reuse may take as much as the log.
        checkpoint_room: file.disk_budget.map_or(u64::MAX, |budget| budget.0.saturating_sub(2 * log_bytes)),
        backlog_bytes: Tuning::default().backlog_bytes,
        resting_laps: Tuning::default().resting_laps,
        witness_bytes: size_within(
            "witness_bytes",
            file.witness_bytes.unwrap_or(Size(log_bytes + padding.0)),
            LEAST_LOG,
            TIB,
        )?,
        replace_after_millis: within("replace_after_millis", file.replace_after_millis, 100..=u32::MAX)?,
        evict_slow_replicas: file.evict_slow_replicas,
        min_sites: sites::min_sites(file)?,
        part_bytes: size_within("part_bytes", file.testing.part_bytes, 4 * KIB, 16 * MIB)? as u32,
        checkpoint_bytes_per_s: rate("checkpoint_bytes_per_s", file.checkpoint_bytes_per_s)?,
        copy_bytes_per_s: rate(
            "copy_bytes_per_s",
            file.copy_bytes_per_s.unwrap_or(Size(Tuning::default().copy_bytes_per_s)),
        )?,
        is_copy_rate_fixed: file.copy_bytes_per_s.is_some(),
        copy_streams: std::env::var("X_STREAMS").map_or(Tuning::default().copy_streams, |it| it.parse().unwrap()),
        scrub_bytes_per_s: rate("scrub_bytes_per_s", file.testing.scrub_bytes_per_s)?,
        feed_bytes: match file.feed_bytes {
            Size(0) => {
                require!(
                    file.archiver.is_none(),
                    "with feed_bytes = 0 no change reaches the archive; set feed_bytes, or remove `archiver`"
                );
                0
            }
            size => size_within("feed_bytes", size, MIB, TIB)?,
        },
        feed_awaits_archiver: file.archiver.is_some(),
        enforce_retry_window: file.testing.enforce_retry_window,
    })
}

fn settings(file: &File, grid: Grid, log_bytes: u64) -> Result<Settings, Mistake> {
    let most_between = log_bytes / 2;
    let checkpoint_every = file.testing.checkpoint_every.unwrap_or(Size(log_bytes / 4));
    Ok(Settings {
        shards: grid.shards,
        slot_micros: within("slot_micros", file.slot_micros, 100..=100_000)?,
        min_copies: min_copies(file, grid)?,
        retry_window_millis: within("retry_window_millis", file.retry_window_millis, 1..=86_400_000)?,
        id_memory: file.id_memory.0,
        account_memory: file.account_memory.0,
        frame_bytes: frame_bytes(file, grid, log_bytes)?,
        checkpoint_every: size_within("checkpoint_every", checkpoint_every, KIB, most_between)?,
    })
}

/// Without a spare, a crash leaves a shard one machine short, and the operator must know that it then refuses.
fn min_copies(file: &File, grid: Grid) -> Result<u8, Mistake> {
    let replicas = grid.replicas;
    require!(
        file.min_copies.is_some() || grid.spares > 0 || replicas == 1,
        "this cluster has no spare to stand in for a replica that fails; add one (`init --spares`), or else set \
         min_copies = {replicas} to refuse requests until every replica is back"
    );
    within("min_copies", file.min_copies.unwrap_or(replicas), 1..=replicas)
}

/// Only a test may answer from fewer disks, since nothing can tell afterward that such a disk has gone back in time.
fn check_no_answer_is_risked(cluster: &Cluster) -> Result<(), Mistake> {
    let (min_copies, replicas) = (cluster.settings.min_copies, cluster.grid.replicas);
    require!(
        min_copies == replicas || cluster.allow_faults,
        "min_copies is {min_copies}, below the {replicas} replicas, so a pause and one bad disk could lose acknowledged answers; \
         only a test cluster (allow_faults = true) may have that. For a new cluster, remove min_copies and add spares. To leave \
         one that has run without loss, stop its gateways, take a backup (with the release that it runs, or with allow_faults = true \
         in [testing] meanwhile), and restore that into a new cluster with spares"
    );
    Ok(())
}

/// An entry may take an eighth of a witness's log, as it may of a replica's.
fn check_witness_bytes(Cluster { grid, settings, tuning, .. }: &Cluster) -> Result<(), Mistake> {
    let least = 8 * u64::from(grid.replicas) * (u64::from(settings.frame_bytes) + FRAME_HEADER);
    require!(
        tuning.witness_bytes >= least,
        "witness_bytes is too small for the slots; make it at least {}, or lower frame_bytes",
        Size(least.next_multiple_of(MIB))
    );
    Ok(())
}

fn frame_bytes(file: &File, grid: Grid, log_bytes: u64) -> Result<u32, Mistake> {
    let replicas = u64::from(grid.replicas);
    let most = ((log_bytes / 8).min(MOST_ENTRY) / replicas - FRAME_HEADER) / KIB * KIB;
    require!(
        most >= LONGEST_COMMAND,
        "a log of {} is too small for a slot of {replicas} replicas; raise log_bytes or disk_budget",
        Size(log_bytes)
    );
    let size = file.frame_bytes.unwrap_or(Size(most.min(Settings::default().frame_bytes.into())));
    Ok(size_within("frame_bytes", size, 64, most)? as u32)
}

pub(crate) fn data_dir(folder: &Path, written: Option<&Path>, name: &str) -> PathBuf {
    folder.join(written.unwrap_or(Path::new(name))).components().collect()
}

fn node(file: &File, grid: Grid, id: NodeId, folder: &Path) -> Result<NodeConfig, Mistake> {
    let name = grid.name(id);
    let (tables, usual_zone) = if id.is_spare() {
        (&file.spares, SPARES_ZONE.to_owned())
    } else {
        (if id.is_router() { &file.routers } else { &file.nodes }, format!("r{}", grid.home_of(id).0))
    };
    let missing = || Mistake(format!("add a [{}] table with its addresses", table_of(&name)));
    let table = tables.get(&name).cloned().ok_or_else(missing)?;
    require!(!id.is_router() || table.data_dir.is_none(), "{name} keeps no files; remove its data_dir");
    require!(id.is_spare() || !table.witness_only, "{name} is no spare; remove its witness_only");
    let faults = table.faults;
    require!(
        file.testing.allow_faults || faults.is_none(),
        "{name} has faults; remove them or set allow_faults = true in [testing]"
    );
    faults.validate().map_err(|error| Mistake(format!("{name}'s {error}")))?;
    require!(
        (faults.network.cut_to | faults.network.cut_from) - grid.processes() == NodeSet::EMPTY,
        "{name} is cut from a node that the cluster lacks; use numbers below {}",
        grid.size()
    );
    Ok(NodeConfig {
        frames: table.frames,
        gateways: table.gateways,
        transfer: table.transfer,
        admin: table.admin,
        metrics: table.metrics,
        data_dir: if id.is_router() {
            PathBuf::new()
        } else {
            data_dir(folder, table.data_dir.as_deref(), &name)
        },
        machine: table.machine,
        zone: table.site.or(table.zone).unwrap_or(usual_zone),
        is_witness_only: table.witness_only,
        faults,
        name,
    })
}

/// Gives every process the `machine` that any on its host has, or two on one host would count as two copies. On loopback
/// each process stands in for a machine of its own choice.
fn name_machines(cluster: &mut Cluster) -> Result<(), Mistake> {
    let Cluster { nodes, routers, spares, voters, .. } = cluster;
    let processes = nodes.iter_mut().chain(routers).chain(spares);
    let processes = processes.map(|it| (&it.name, &it.frames, &mut it.machine));
    let mut all: Vec<_> =
        processes.chain(voters.iter_mut().map(|it| (&it.name, &it.address, &mut it.machine))).collect();
    all.retain(|(_, address, _)| !address.is_loopback());
    let mut named = BTreeMap::new();
    for (name, address, machine) in &all {
        let Some(machine) = machine else { continue };
        let (first, theirs) = named.entry(address.host()).or_insert((*name, machine.clone()));
        require!(
            theirs == machine,
            "{first} and {name} are both on {}, but on the machines `{theirs}` and `{machine}`; give them the same `machine`",
            address.host()
        );
    }
    for (_, address, machine) in all {
        *machine = named.get(address.host()).map(|(_, machine)| machine.clone());
    }
    Ok(())
}

fn check_nothing_is_shared(cluster: &Cluster) -> Result<(), Mistake> {
    let (mut ports, mut folders) = (BTreeMap::new(), BTreeMap::new());
    let of_voters = cluster.voters.iter().flat_map(|it| it.addresses().map(|address| (&it.name, address)));
    let of_others = cluster.processes().flat_map(|it| it.addresses().map(|address| (&it.name, address)));
    for (name, (key, address)) in of_voters.chain(of_others) {
        if let Some(first) = ports.insert(address, format!("{name}.{key}")) {
            return Err(Mistake(format!("{first} and {name}.{key} are both {address}; change one port")));
        }
    }
    let of_voters = cluster.voters.iter().map(|it| (&it.name, &it.address, &it.data_dir));
    let of_others =
        cluster.nodes.iter().chain(&cluster.spares).map(|it| (&it.name, &it.frames, &it.data_dir));
    for (name, address, folder) in of_voters.chain(of_others) {
        if let Some(first) = folders.insert((address.host(), folder), name) {
            return Err(Mistake(format!("{first} and {name} share a data_dir; give each its own")));
        }
    }
    Ok(())
}
