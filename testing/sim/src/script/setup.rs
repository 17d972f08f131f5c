//! A script's `cluster` line: production's timing, with small files and quick, healthy machines.

use std::time::Duration;

use bytesize::ByteSize;
use router::SendWindows;
use types::{Grid, NodeId, ReplicaId, Settings, ShardId, Tuning, Version};

use crate::parameters::{FaultSchedule, Machines, Parameters, Profile, RequestPath, Traffic};
use crate::spares::Spares;

const MIB: u64 = 1 << 20;

/// Most of these are the cluster file's settings of the same names.
#[derive(Clone, Debug, clap::Args)]
pub struct Setup {
    #[arg(long, default_value_t = 2)]
    replicas: u8,
    #[arg(long, default_value_t = 1)]
    shards: u16,
    /// Routers that run on their own.
    #[arg(long, default_value_t = 0)]
    routers: u16,
    #[arg(long, default_value_t = 0)]
    spares: u16,
    /// The parent of each shard that `split` may add, in the order of their numbers.
    #[arg(long, value_delimiter = ',')]
    parents: Vec<u16>,
    /// By default the number of replicas if there are spares, and otherwise 1.
    #[arg(long)]
    min_copies: Option<u8>,
    /// The process whose machine `spare0` shares.
    #[arg(long)]
    spare_beside: Option<String>,
    /// How many voters the arbiter has. By default 2f+1, and three at least.
    #[arg(long)]
    voters: Option<u8>,
    /// The processes whose machines the first voters share, and with them the wall clocks.
    #[arg(long, value_delimiter = ',')]
    voters_beside: Vec<String>,
    /// The process whose machine the last replica set's first node shares.
    #[arg(long, conflicts_with = "spare_beside")]
    last_replica_beside: Option<String>,
    /// Makes each replica set a site, and the spares another, with this round trip between them.
    #[arg(long)]
    sites: Option<humantime::Duration>,
    /// Deals the spares out among all zones: `spare0` to their own, `spare1` to that of replica set 0, and so on.
    #[arg(long)]
    spares_in_every_zone: bool,
    /// Runs each replica set in one process.
    #[arg(long)]
    neighbours: bool,
    /// A spare that is too small to become a replica.
    #[arg(long)]
    without_room: Option<String>,
    #[arg(long, default_value = "32MiB")]
    witness_bytes: ByteSize,
    /// What a disk has for checkpoints. By default there is no limit.
    #[arg(long)]
    checkpoint_room: Option<ByteSize>,
    /// What a member has for entries that it keeps for joiners outside its log. By default there is no limit.
    #[arg(long)]
    backlog_bytes: Option<ByteSize>,
    #[arg(long, default_value = "60s")]
    replace_after: humantime::Duration,
    /// Turns `evict_slow_replicas` off.
    #[arg(long)]
    wait_for_slow_replicas: bool,
    #[arg(long, default_value_t = Tuning::default().loss_bound)]
    loss_bound: u32,
    /// As in a cluster file, this makes the count a fixed one.
    #[arg(long)]
    crash_after: Option<u32>,
    /// The gateways' patience. The client's own default is 60 ms.
    #[arg(long, default_value = "100ms")]
    gateway_patience: humantime::Duration,
    #[arg(long, default_value_t = Tuning::default().hung_after)]
    hung_after: u32,
    #[arg(long, default_value_t = Tuning::default().copy_streams)]
    copy_streams: u8,
    #[arg(long, default_value = "64MiB")]
    copy_bytes_per_s: ByteSize,
    #[arg(long, default_value = "32MiB")]
    log_bytes: ByteSize,
    #[arg(long, default_value = "0")]
    feed_bytes: ByteSize,
    #[arg(long, default_value = "8KiB")]
    frame_bytes: ByteSize,
    #[arg(long, default_value = "64KiB")]
    part_bytes: ByteSize,
    #[arg(long, default_value = "1MiB")]
    checkpoint_every: ByteSize,
    /// Space for IDs. With less than the usual 16 MiB the oldest are soon forgotten, after a retry window of 100 ms.
    #[arg(long, default_value_t = USUAL_ID_MEMORY)]
    id_memory: ByteSize,
    /// The largest datagram.
    #[arg(long, default_value_t = 1_472)]
    mtu: usize,
    /// What a node's socket can hold.
    #[arg(long, default_value = "8MiB")]
    receive_buffer: ByteSize,
    /// How long a ledger takes to decide one new request.
    #[arg(long, default_value = "0s")]
    command_takes: humantime::Duration,
    /// How long a process takes to send a datagram to another, or to receive one.
    #[arg(long, default_value = "0s")]
    datagram_takes: humantime::Duration,
    #[arg(long, default_value = "1ms")]
    slot: humantime::Duration,
    #[arg(long, default_value_t = Tuning::default().shards_per_slot)]
    shards_per_slot: u16,
    /// The longest that a job of a disk takes, and that a loan does besides its commands. The shortest is an eighth of it.
    #[arg(long, default_value = "400us")]
    disk_job: humantime::Duration,
    /// Entries of this size together are applied by a loan.
    #[arg(long, default_value = "16KiB")]
    least_loan: ByteSize,
    /// Requests a second from all gateways, while traffic is on.
    #[arg(long, default_value_t = 1_000)]
    rate: u32,
    /// What each router admits for a shard.
    #[arg(long, default_value_t = RequestPath::default().in_flight_limit)]
    in_flight_limit: usize,
    /// The traffic also has holds, controls, postings, refunds, currencies, linked cards and late requests.
    #[arg(long)]
    clearing: bool,
    /// A third of the traffic is transfers among a few accounts, and reads of those.
    #[arg(long)]
    transfers: bool,
    #[arg(long, default_value_t = 100_000)]
    opening_balance: i64,
    /// So many in a hundred of the datagrams between gateways and routers are lost.
    #[arg(long, default_value_t = 0)]
    gateway_loss: u8,
    /// What a router can write to a gateway's stream before it must wait. By default there is no limit.
    #[arg(long)]
    stream_buffer: Option<ByteSize>,
    /// How many sends a second each router shares out among its gateways. By default they send at any time.
    #[arg(long)]
    send_budget: Option<u64>,
    /// The upgrade from the previous release has yet to be finalized.
    #[arg(long)]
    pub unfinalized: bool,
}

const USUAL_ID_MEMORY: ByteSize = ByteSize::mib(16);

impl Setup {
    fn is_memory_tight(&self) -> bool {
        self.id_memory < USUAL_ID_MEMORY
    }

    pub fn version(&self) -> Version {
        if self.unfinalized { Version::PREVIOUS } else { Version::CURRENT }
    }

    pub fn parameters(&self) -> Parameters {
        let settings = Settings {
            shards: self.shards,
            slot_micros: self.slot.as_micros() as u32,
            min_copies: self.min_copies.unwrap_or(if self.spares > 0 { self.replicas } else { 1 }),
            id_memory: self.id_memory.0,
            retry_window_millis: if self.is_memory_tight() {
                100
            } else {
                Settings::default().retry_window_millis
            },
            account_memory: 16 * MIB,
            frame_bytes: self.frame_bytes.0 as u32,
            checkpoint_every: self.checkpoint_every.0,
        };
        let tuning = Tuning {
            loss_bound: self.loss_bound,
            shards_per_slot: self.shards_per_slot,
            crash_after: self.crash_after.unwrap_or(Tuning::default().crash_after),
            suspect_after: self.crash_after.unwrap_or(Tuning::default().suspect_after),
            hung_after: self.hung_after,
            copy_streams: self.copy_streams,
            copy_bytes_per_s: self.copy_bytes_per_s.0,
            is_copy_rate_fixed: true,
            log_bytes: self.log_bytes.0,
            feed_bytes: self.feed_bytes.0,
            part_bytes: self.part_bytes.0 as u32,
            scrub_bytes_per_s: MIB,
            checkpoint_room: self.checkpoint_room.map_or(u64::MAX, |size| size.0),
            backlog_bytes: self.backlog_bytes.map_or(u64::MAX, |size| size.0),
            witness_bytes: self.witness_bytes.0,
            replace_after_millis: self.replace_after.as_millis() as u32,
            evict_slow_replicas: !self.wait_for_slow_replicas,
            min_sites: self.sites.map(|_| 2),
            ..Tuning::default()
        };
        // A script brings its own faults, so the profile and the fault schedule are never looked at.
        let second = Duration::from_secs(1);
        let grid =
            Grid { replicas: self.replicas, shards: self.shards, routers: self.routers, spares: self.spares };
        let last_replica = grid.node(ReplicaId(self.replicas - 1), ShardId(0));
        let find =
            |name: &Option<String>| name.as_ref().map(|name| grid.find(name).expect("the cluster has it"));
        let count = self.voters.unwrap_or((2 * settings.min_copies - 1).max(3));
        Parameters {
            voters: (0..count.into())
                .map(|voter: usize| find(&self.voters_beside.get(voter).cloned()))
                .collect(),
            profile: Profile::Calm,
            parents: self.parents.iter().copied().map(ShardId).collect(),
            grid,
            spares: Spares {
                lodger: (find(&self.spare_beside).map(|host| (NodeId::spare(0), host)))
                    .or(find(&self.last_replica_beside).map(|host| (last_replica, host))),
                without_room: find(&self.without_room),
                are_in_every_zone: self.spares_in_every_zone,
                neighbours: self.neighbours.then_some(self.shards),
            },
            settings,
            tuning,
            machines: self.machines(),
            traffic: self.traffic(),
            request_path: self.request_path(),
            fault_schedule: FaultSchedule {
                length: second,
                gap: second,
                longest: second,
                faults: vec![],
                cues: vec![],
            },
        }
    }

    fn machines(&self) -> Machines {
        Machines {
            datagram_bytes: self.mtu,
            receive_buffer_bytes: self.receive_buffer.0 as usize,
            latency: Duration::from_micros(200),
            site_round_trip: self.sites.map_or(Duration::ZERO, Into::into),
            iteration: Duration::from_micros(100),
            command: *self.command_takes,
            datagram: *self.datagram_takes,
            most_steps: (!self.command_takes.is_zero()).then_some(2),
            least_loan_bytes: self.least_loan.0 as usize,
            disk_job: *self.disk_job,
            arbiter_timeout: arbiter::CALL_TIMEOUT,
        }
    }

    fn request_path(&self) -> RequestPath {
        let sound = RequestPath::default();
        let windows = |budget_per_s| SendWindows { budget_per_s, ..SendWindows::default() };
        RequestPath {
            in_flight_limit: self.in_flight_limit,
            send_windows: self.send_budget.map_or(sound.send_windows, windows),
            stream_buffer_bytes: self.stream_buffer.map_or(sound.stream_buffer_bytes, |size| size.0 as usize),
            datagram_trouble: [f64::from(self.gateway_loss) / 100.0, 0.0, 0.0],
            ..sound
        }
    }

    fn traffic(&self) -> Traffic {
        Traffic {
            gateways: (2 * u32::from(self.replicas) * u32::from(self.shards)).max(self.routers.into()),
            gap: Duration::from_secs(1) / self.rate,
            most_unfinished: 500.max(50 * usize::from(self.routers)),
            deadline: Duration::from_secs(1),
            patience: *self.gateway_patience,
            accounts: 100.max(10 * u64::from(self.shards)),
            opening_balance: self.opening_balance,
            limit: 0,
            profile_bytes: 400,
            is_memory_tight: self.is_memory_tight(),
            has_cards: self.clearing,
            has_clearing: self.clearing,
            has_transfers: self.transfers,
        }
    }
}
