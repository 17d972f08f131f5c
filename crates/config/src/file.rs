//! The keys of the cluster file, as written and not yet checked.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use types::{Settings, Tuning};

use crate::edges::EdgeTable;
use crate::voters::VoterTable;
use crate::{Address, Mistake, NodeConfig, Size};

pub(crate) const ADDRESS_KEYS: [&str; NodeConfig::PORTS] =
    ["frames", "gateways", "transfer", "admin", "metrics"];

/// A heading of the written file, and under it each key with its comment.
pub(crate) struct Section {
    pub heading: &'static str,
    pub keys: &'static [(&'static str, &'static [&'static str])],
}

/// Declares each key once, with its default and the comment that goes above it in a written file. The keys of
/// `[testing]` are written only if they are set.
macro_rules! keys {
    (
        $($heading:literal { $($(#[doc = $comment:literal])+ $key:ident: $type:ty = $default:expr,)+ })+
        [testing] { $($(#[$test_comment:meta])+ $test_key:ident: $test_type:ty = $test_default:expr,)+ }
    ) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub(crate) struct File {
            $($(pub $key: $type,)+)+
            #[serde(skip_serializing)]
            pub testing: TestingTable,
            #[serde(skip_serializing)]
            pub voters: BTreeMap<String, VoterTable>,
            #[serde(skip_serializing)]
            pub edges: BTreeMap<String, EdgeTable>,
            #[serde(skip_serializing)]
            pub nodes: BTreeMap<String, NodeTable>,
            #[serde(skip_serializing)]
            pub routers: BTreeMap<String, NodeTable>,
            #[serde(skip_serializing)]
            pub spares: BTreeMap<String, NodeTable>,
        }

        impl Default for File {
            fn default() -> Self {
                let testing = TestingTable { $($test_key: $test_default,)+ };
                let [nodes, routers, spares] = Default::default();
                let (voters, edges) = Default::default();
                Self { $($($key: $default,)+)+ testing, voters, edges, nodes, routers, spares }
            }
        }

        /// The settings for tests and experiments, which an operator has no reason to change.
        #[derive(Clone, Debug, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub(crate) struct TestingTable {
            $($(#[$test_comment])+ pub $test_key: $test_type,)+
        }

        impl Default for TestingTable {
            fn default() -> Self {
                File::default().testing
            }
        }

        pub(crate) const TESTING_KEYS: &[&str] = &[$(stringify!($test_key)),+];

        pub(crate) const SECTIONS: &[Section] =
            &[$(Section { heading: $heading, keys: &[$((stringify!($key), &[$($comment),+])),+] }),+];
    };
}

keys! {
    "Fixed once the cluster has begun" {
        /// Tells this cluster from every other: 16 hexadecimal digits.
        id: Option<String> = None,
        /// The parts into which accounts are hashed. Each has replicas of its own, and waits for no other.
        shards: u16 = Settings::default().shards,
        /// Each node's memory for accounts: allow 80 bytes for each one in a shard, and 16 more than the
        /// size of its profile if it has one.
        account_memory: Size = Size(Settings::default().account_memory),
        /// Each node's memory for the idempotency table: allow 32 bytes for each request that a shard gets in
        /// one retry window. An ID from a fast clock stays longer by its lead, and may take several times that
        /// space, but does not keep other IDs from expiring. When it is full, new requests are refused.
        id_memory: Size = Size(Settings::default().id_memory),
        /// A retry gets the first answer for at least this long from the time in the request's ID.
        retry_window_millis: u64 = Settings::default().retry_window_millis,
        /// The length of a slot.
        slot_micros: u32 = Settings::default().slot_micros,
        /// The most commands that one replica puts in one slot. By default 512 KiB, or what fits the log.
        frame_bytes: Option<Size> = None,
        /// Each node's disk, such as "20 GiB". The log gets a third of what checkpoints leave, up to 8 GiB.
        disk_budget: Option<Size> = None,
        /// The size of the log, in place of what disk_budget would give it.
        log_bytes: Option<Size> = None,
    }
    "Followed by running processes, as the nodes' addresses are" {
        /// The replicas of each shard. To survive f failures, have f + 1. `clockwork replica` changes it.
        replicas: u8 = 2,
        /// Every answer is synced on this many machines, replicas and witnesses alike, or else refused. It is `replicas`, and
        /// may be less only in a test cluster. A cluster with no spare must set it, as it refuses while any replica is away.
        min_copies: Option<u8> = None,
    }
    "Read when a node starts" {
        /// What `clockwork raise-memory` has raised account_memory to. Changing it here raises nothing.
        raised_account_memory: Option<Size> = None,
        /// The same for id_memory.
        raised_id_memory: Option<Size> = None,
        /// This many missed frames always mark a node as crashed. By default 50, or 50 ms if slots are shorter.
        crash_after: Option<u32> = None,
        /// As few as this many do, on a quiet host with a spare that is ready. By default 8, or 8 ms if slots are shorter.
        /// If only crash_after is set, every shorter pause is waited out.
        suspect_after: Option<u32> = None,
        /// A sync that takes this many slots marks the disk as hung.
        hung_after: u32 = Tuning::default().hung_after,
        /// When a replica has been away for this long, a spare copies its shard and takes its place.
        replace_after_millis: u32 = Tuning::default().replace_after_millis,
        /// A spare's disk for each shard that it may stand in for, besides disk_budget. Allow 6 KiB for each
        /// slot and 32 bytes for each request, in replace_after_millis and the copy of a replica that follows. `init` works that out.
        /// With a feed, keep as much again free.
        witness_bytes: Option<Size> = None,
        /// Whether a witness also stands in for a replica that is heard, but keeps holding up its shard.
        evict_slow_replicas: bool = Tuning::default().evict_slow_replicas,
        /// In a cluster with sites, every answer is synced in this many of them, or else refused. It is 2. With 1, a shard goes on
        /// within one site when it must, and losing that site then loses answers.
        min_sites: Option<u8> = None,
        // This lets an operator rearrange a cluster, as after a site has gone for good. It is off because the cluster then no
        // longer survives what its sites are for. There is no figure, as the gain is not one of speed. See journal/decisions/sites.md.
        /// Whether to accept a layout in which the loss of one site stops payments.
        stops_with_site: bool = false,
        /// How far two slot clocks may differ.
        skew_bound_micros: u32 = Tuning::default().skew_bound_micros,
        /// How fast a checkpoint is written at most.
        checkpoint_bytes_per_s: Size = Size(Tuning::default().checkpoint_bytes_per_s),
        /// A fixed rate at which a joiner copies a checkpoint. Without one it goes as fast as payments allow.
        copy_bytes_per_s: Option<Size> = None,
        // The feed gives settlement and the archive every change. It is off unless the file sizes it, as it writes 43%
        // more to the disk, which is the bottleneck. In one run each at 3 million requests a second, p99 was 8.0 ms
        // with it and 7.7 ms without. Turn it on wherever anybody reads changes, as `init` and `dev` do. See
        // journal/decisions/feed.md.
        /// Each node's disk for the feed of changes, besides disk_budget: allow 25 bytes for each change in a shard,
        /// for as long as a reader may be away. With 0 there is no feed.
        feed_bytes: Size = Size(0),
        // With a name here, an archiver that is away leaves no gap in the archive. It is off because that archiver then
        // stops payments once the feed is seven eighths full. Its cost in speed was not measured. Turn it on in every
        // cluster that has an archive, as `init --archive` does. See journal/bugs/nodes-drop-what-is-not-archived.md.
        /// The name in the certificate of `clockwork archive`, such as "settlement", if the cluster has an archive. Nodes then keep
        /// the feed until it has archived that, and refuse payments rather than drop any.
        archiver: Option<String> = None,
        // With a place here, no lookup shows a change that a loss or a restore has undone. It is off because a cluster
        // need not have an archive. There is no figure, as the gain is not one of speed. Turn it on together with
        // `archiver`. See journal/bugs/lookups-without-a-cluster-show-lost-changes.md.
        /// Where that archive is: a folder, or s3://BUCKET/PREFIX. `recover accept-loss` and `restore` then stop lookups and queries
        /// in it until it is repaired, and an archiver that writes elsewhere lets the nodes drop nothing.
        archive: Option<String> = None,
        /// The file of the secret that keeps card numbers off the disks. Only edges and the commands that name cards read it.
        /// Keep a copy apart from the backups: without it no card leads to its account. With "" there is none.
        card_key: Option<PathBuf> = None,
        /// The folder with the certificates. Its files are read again whenever they change.
        certificates: PathBuf = "certificates".into(),
        /// The largest packet between nodes, such as 1500. By default each route's own.
        mtu: Option<usize> = None,
        /// The messages a second that a router aims to get from its gateways, by giving each a send window:
        /// a moment at which it may send. Each message takes a packet each way.
        send_window_budget_per_s: u64 = 50_000,
        /// The longest time between a gateway's send windows, even if the budget is then exceeded.
        longest_send_window_micros: u64 = 4_000,
    }
    [testing] {
        /// The most commands between two checkpoints. By default a quarter of the log.
        checkpoint_every: Option<Size> = None,
        /// This many frames lost in a row on a link are ordinary. More are counted as a breach.
        loss_bound: u32 = Tuning::default().loss_bound,
        /// The most requests that a sequencer keeps unanswered. Beyond it, gateways are told `overloaded`.
        sequencer_bytes: Size = Size(Tuning::default().sequencer_bytes),
        /// A router sends small batches to about this many shards in a slot. With more shards they take turns.
        shards_per_slot: u16 = Tuning::default().shards_per_slot,
        /// The size of one file of a checkpoint.
        part_bytes: Size = Size(Tuning::default().part_bytes.into()),
        /// How fast files are read again in search of corruption.
        scrub_bytes_per_s: Size = Size(Tuning::default().scrub_bytes_per_s),
        /// The key for one node's frames to another is replaced after this much, or after an hour.
        frame_key_bytes: Size = Size(16 * bytesize::GIB),
        /// Whether a node takes all of `id_memory` as it starts, instead of as IDs come. In a virtual machine, taking
        /// memory under load delays answers.
        touch_id_memory: bool = true,
        /// Threads that talk to gateways. By default chosen from the number of cores.
        router_threads: Option<usize> = None,
        // This lets tests inject faults into the very program that is deployed. It is off because it also allows
        // settings that can lose acknowledged answers. There is no figure, as the gain is not one of speed. Turn it on
        // only in a cluster whose data may be lost, as `dev` does. See journal/decisions/settings.md.
        /// Whether this is a test cluster, which may use `clockwork fault`, the nodes' `faults` tables, and settings that risk
        /// acknowledged answers. Leave it off in production.
        allow_faults: bool = false,
        /// Processes add this round trip to all that they send to other sites, to play those on one machine. It needs allow_faults.
        site_round_trip_micros: u32 = 0,
        /// Seeds the clock and network layers.
        fault_seed: u64 = 0,
        /// Whether a new file, such as the log, takes all its disk space at once, instead of as it is written.
        reserve_disk: bool = true,
        // With this, a developer meets `too_old` as early as production may give it. That gain was not measured. It is
        // off because a deployed cluster would lose the first answers that it keeps through an outage of over two
        // minutes. Turn it on to develop a gateway, as `dev` does. See journal/decisions/settings.md.
        /// Whether every ID that is older than the retry window is refused, as it would be once `id_memory` is full.
        enforce_retry_window: bool = Tuning::default().enforce_retry_window,
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NodeTable {
    pub frames: Address,
    pub gateways: Address,
    pub transfer: Address,
    pub admin: Address,
    pub metrics: Address,
    pub data_dir: Option<PathBuf>,
    pub machine: Option<String>,
    pub zone: Option<String>,
    pub site: Option<String>,
    // This lets a spare run on a machine without a replica's memory and disk. The saving was not measured. It is off
    // because such a spare never replaces a lost replica, so its log can fill and stop the shard. Turn it on for a
    // small machine, best beside a spare that has room. See journal/decisions/witnesses.md, and docs/operating/spares.md for the sizes.
    #[serde(default)]
    pub witness_only: bool,
    #[serde(default)]
    pub faults: types::fault_injection::Faults,
}

/// The table of the process with this name, such as `nodes.r1s0`.
pub fn table_of(name: &str) -> String {
    if crate::voter_number(name).is_some() {
        return format!("voters.{name}");
    }
    let kind = ["router", "spare"].into_iter().find(|kind| name.starts_with(kind));
    format!("{}s.{name}", kind.unwrap_or("node"))
}

/// Fails if the top-level `keys` are those of a cluster that has one arbiter in place of voters.
pub(crate) fn check_for_old_keys(keys: &toml::Table) -> Result<(), Mistake> {
    if !keys.contains_key("arbiter") {
        return Ok(());
    }
    Err(Mistake(
        "[arbiter] is of release 0.1, and voters have taken its place; stop every process of this cluster, and \
         run `clockwork migrate`"
            .into(),
    ))
}

/// Puts an error of the TOML parser on one line, with the line of `text` that it is about.
pub(crate) fn locate(error: &toml::de::Error, text: &str) -> Mistake {
    let mut message = error.message().trim().replace('\n', "; ");
    if message.starts_with("unknown field") {
        let release = types::Versions::release();
        message += &format!(
            "; this is release {release}, and a later one's keys must wait until its upgrade is finalized"
        );
    }
    let Some(before) = error.span().and_then(|span| text.get(..span.start)) else {
        return Mistake(message);
    };
    let index = before.matches('\n').count();
    let line: String = text.lines().nth(index).unwrap_or_default().trim().chars().take(80).collect();
    Mistake(format!("correct line {} (`{line}`): {message}", index + 1))
}
