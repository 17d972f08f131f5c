//! What a line of a script can say. Nodes are named as in `status`, such as `r0s0`, and so are routers and spares: `router0`, `spare0`.
//! So are the arbiter's voters, such as `arbiter0`, which run from the start. `arbiter` stands for all of them.

use bytesize::ByteSize;
use clap::{Parser, Subcommand, ValueEnum};
use humantime::Duration;

use super::setup::Setup;
use crate::fault::Fault;
use crate::probe::Probe;
use crate::world::VoterDisk;

#[derive(Clone, Debug, Parser)]
#[command(no_binary_name = true)]
pub enum Line {
    /// The cluster that the script runs on. No process runs yet, and traffic is off.
    Cluster(Setup),
    /// The script must fail with this `types::planted::Bug` in place.
    Revert { bug: String },
    /// The script must also pass with the opposite of the cluster's `--unfinalized`. Its transcript and its reverts count only as written.
    EitherVersion,
    /// The script shows a bug that is still open, and must fail this `Check` with some seed.
    ExpectFailure { check: String },
    #[command(flatten)]
    Step(Command),
}

#[derive(Clone, Debug, Subcommand)]
pub enum Command {
    #[command(flatten)]
    Process(ProcessEvent),
    #[command(flatten)]
    Network(NetworkEvent),
    #[command(flatten)]
    Disk(DiskEvent),
    #[command(flatten)]
    Voter(VoterEvent),
    /// Starts every node, waits until all serve, and turns traffic on for 100 ms and beyond.
    Boot,
    /// Turns the stream of new requests on, or turns it off and waits for the last answer.
    Traffic { switch: Switch },
    /// Sends so many payments with new IDs at once.
    Send { count: u32 },
    /// Gives these processes' cluster files so many replica sets, until the next `heal`.
    SetReplicas {
        count: u8,
        #[arg(default_value = "*")]
        nodes: Vec<String>,
    },
    /// The same for spares. The cluster has the most that a file ever has, so one that is to be added must be left out first.
    SetSpares {
        count: u16,
        #[arg(default_value = "*")]
        nodes: Vec<String>,
    },
    /// Gives their cluster files this `min_copies`.
    SetMinCopies {
        count: u8,
        #[arg(default_value = "*")]
        nodes: Vec<String>,
    },
    /// The operator orders the split that makes this child, until its parent's configuration shows that.
    Split { child: u16 },
    /// The operator orders it once, and may be refused.
    OfferSplit { child: u16 },
    /// The operator cancels it.
    CancelSplit { child: u16 },
    /// The operator gives up the disk of this replica.
    GiveUp { node: String },
    /// Changes `witness_bytes` for the processes that start from now on.
    SetWitnessBytes { size: ByteSize },
    /// The same for `log_bytes`, which only a folder that is filled afresh takes up.
    SetLogBytes { size: ByteSize },
    /// The same for what a disk's budget has for checkpoints.
    SetCheckpointRoom { size: ByteSize },
    /// Lets time pass.
    Run { span: Duration },
    /// The same, and fails if any process sends and receives more datagrams than so many a second.
    RunQuietly { span: Duration, most_per_s: u32 },
    /// Fails if the gateways got fewer decisions than so many a second in the last `span`. Only those within the deadline count.
    DemandDecisions { span: Duration, least_per_s: u32 },
    /// Runs until the condition holds, and fails if it does not in time.
    Await {
        #[command(subcommand)]
        condition: Condition,
        #[arg(long, global = true, default_value = "10s")]
        within: Duration,
    },
    /// Fails if this happens from here on, until `allow` or `recover`.
    Forbid {
        #[command(subcommand)]
        what: Forbidden,
    },
    /// The operator runs `recover accept-loss` for shard 0, which may be refused. The checks excuse no answer that is lost by it.
    OfferLoss {
        /// These processes do not answer the operator, although they run.
        #[arg(long, num_args = 1..)]
        without: Vec<String>,
    },
    /// The same, and fails if it is refused.
    AcceptLoss,
    /// The same, where the replicas that run lack answers. The checks then excuse the loss of those, as in the profile `accept-loss`.
    GiveUpAnswers,
    /// The checks allow replicas to differ and to raise the alarm for it, but still no wrong answer.
    ExpectDivergence,
    /// From now on the operator runs `accept-loss` for any shard that waits only for members which run, but have lost their folders.
    GiveUpLostFolders,
    /// The operator runs `recover accept-time`.
    AcceptTime,
    /// In an `--unfinalized` cluster, these processes run the new release from their next start on.
    Install { nodes: Vec<String> },
    /// The operator runs `upgrade --finalize`, which must succeed.
    Finalize,
    /// Until the next `heal`, this fault strikes some process about every other time that the cue is reached.
    Ambush { cue: Probe, fault: Fault },
    /// From now on a backup copies each shard's checkpoint and follows its log.
    BeginBackup,
    /// Lifts every `forbid`.
    Allow,
    /// Plays commands, which are separated by ` ; `, so many times over.
    Repeat {
        times: u32,
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        commands: Vec<String>,
    },
    /// Turns the transcript off for a part whose details depend on chance, or on again.
    Transcript { switch: Switch },
    /// Ends every fault and starts every node. Data that was destroyed stays so.
    Heal,
    /// Heals, and demands a cluster as good as new: all serve, all requests are answered, all replicas agree.
    Recover,
}

#[derive(Clone, Debug, Subcommand)]
pub enum ProcessEvent {
    /// Starts these nodes' processes.
    Start { nodes: Vec<String> },
    /// Cuts their machines' power. They stay down until they are started.
    Crash { nodes: Vec<String> },
    /// Cuts their power, and loses their disks. One that is started again is a blank machine with the same name.
    Destroy { nodes: Vec<String> },
    /// Stops the process, and gives its name to a new host with an empty disk. `roll-back-disk` brings a saved one along.
    Move { node: String },
    /// Asks them to leave. Each process ends once it has.
    Drain { nodes: Vec<String> },
    /// Demands that the operator's commands would let them drain now.
    WeighDrain {
        nodes: Vec<String>,
        /// Demands that they would refuse.
        #[arg(long)]
        harmful: bool,
    },
    /// Asks their replicas to have a spare copy the shard, as `move` does before it drains.
    FindSuccessor { nodes: Vec<String> },
    /// Stops their processes for a while. The script goes on meanwhile.
    Pause {
        nodes: Vec<String>,
        #[arg(long = "for", default_value = "1h")]
        span: Duration,
        /// The whole machine is suspended, so its monotonic clock stands still too.
        #[arg(long)]
        suspend: bool,
        /// Its kernel suspends it, and so knows for how long. Otherwise a hypervisor does.
        #[arg(long, requires = "suspend")]
        knowingly: bool,
    },
    /// Stops the process until `resume`, in the middle of the next iteration that closes a slot.
    PauseAtWork {
        node: String,
        /// It has already made its datagrams, so they carry the clocks from before the pause.
        #[arg(long)]
        sending: bool,
    },
    /// Ends a pause.
    Resume { nodes: Vec<String> },
    /// The node loses its core again and again, for up to this long each time.
    Starve { node: String, longest: Duration },
    /// The node stands still for this long whenever it begins an epoch, as if busy with the backlog.
    StallAtEpochs { node: String, span: Duration },
    /// Its ledger takes this long over each command, in the shortest steps, so that it stays prompt with everything else.
    SlowLedger { node: String, span: Duration },
    /// From its next start its ledger opens no account, as if its memory were faulty, until it has stopped for that.
    BreakLedger { node: String },
    /// From its next start it is sound again.
    MendLedger { node: String },
    /// Puts the node's slot clock ahead, by an error that steering cannot see.
    SkewClock {
        node: String,
        span: Duration,
        /// Puts it behind instead.
        #[arg(long)]
        behind: bool,
    },
    /// Sets these machines' wall clocks so many milliseconds ahead of the true time, or behind it.
    StepWallClock {
        #[arg(allow_negative_numbers = true)]
        millis: i64,
        nodes: Vec<String>,
    },
    /// The same for every voter that has a machine of its own.
    StepArbitersClock {
        #[arg(allow_negative_numbers = true)]
        millis: i64,
    },
    /// Before anything starts: takes away the error of up to 40 ms that the seed has given each wall clock.
    ExactClocks,
    /// The machine's monotonic clock jumps forward, and its wall clock with it.
    JumpClocks { node: String, span: Duration },
}

/// Each acts on one direction of a link. `*` in place of a node stands for all.
#[derive(Clone, Debug, Subcommand)]
pub enum NetworkEvent {
    /// Nothing passes.
    Cut { from: String, to: String },
    /// Nothing from any gateway reaches the node, until the cluster recovers.
    CutGateways { node: String },
    /// Datagrams are lost, while calls still pass.
    Drop {
        from: String,
        to: String,
        /// Only those of more than so many bytes.
        #[arg(long, default_value_t = 0)]
        over: usize,
        /// Never more than so many in a row.
        #[arg(long, default_value_t = u32::MAX)]
        in_a_row: u32,
    },
    /// Each link from the node loses so many datagrams in a row, again and again.
    Bursts { node: String, length: u32, every: Duration },
    /// Datagrams take this much longer.
    Delay { from: String, to: String, span: Duration },
    /// Datagrams pass at this many bytes a second. If more than `queue` waits, all are lost for 200 ms.
    Narrow {
        from: String,
        to: String,
        rate: ByteSize,
        #[arg(long)]
        queue: ByteSize,
    },
    /// All the datagrams, entries and parts that these processes send share one queue each, which passes so many bytes a second.
    NarrowUplink { rate: ByteSize, nodes: Vec<String> },
    /// Calls for a checkpoint or for the log, and replies to such calls, take this much longer.
    DelayCalls { from: String, to: String, span: Duration },
    /// A copy of each datagram is kept.
    Record { from: String, to: String },
    /// Ends all of the above.
    Repair { from: String, to: String },
    /// The site of this node loses so many in a hundred of all packets to and from other sites, until the next `heal`.
    LossySite {
        node: String,
        #[arg(long, default_value_t = 0)]
        outward: u32,
        #[arg(long, default_value_t = 0)]
        inward: u32,
    },
    /// The copies that were kept arrive, as late duplicates.
    Replay,
    /// Every call between nodes waits on its way.
    StallCalls,
    /// They arrive.
    ReleaseCalls,
    /// These nodes cannot reach the arbiter.
    CutArbiter { nodes: Vec<String> },
    /// They can again.
    RepairArbiter { nodes: Vec<String> },
    /// These nodes reach each other, but no other process or voter. Voters may be named too.
    Partition { nodes: Vec<String> },
    /// The same, in place of all earlier cuts.
    Isolate { nodes: Vec<String> },
}

#[derive(Clone, Debug, Subcommand)]
pub enum DiskEvent {
    /// The disk finishes nothing more, though a process that starts can still read it.
    HangDisk { node: String },
    /// The same for the parts of its checkpoints alone.
    HangParts { node: String },
    /// Each job of the disk takes this much longer.
    SlowDisk { node: String, span: Duration },
    /// The same for the parts of its checkpoints alone.
    SlowParts { node: String, span: Duration },
    /// Another program takes all but this much of the disk, for each folder.
    LimitDisk { node: String, free: ByteSize },
    /// Ends all of those.
    RepairDisk { node: String },
    /// Remembers these disks as they are.
    SaveDisk { nodes: Vec<String> },
    /// Puts them back as they were saved.
    RollBackDisk { nodes: Vec<String> },
    /// Empties them.
    WipeDisk { nodes: Vec<String> },
    /// Removes their logs' files.
    DeleteLog { nodes: Vec<String> },
    /// Flips every bit of their logs' files.
    CorruptLog {
        nodes: Vec<String>,
        /// Only so much at the start of each.
        #[arg(long)]
        first: Option<ByteSize>,
    },
    /// Flips a bit in one part of their checkpoints.
    CorruptPart { nodes: Vec<String> },
    /// Zeroes one sector of the last entries in their logs.
    ZeroLastEntries { nodes: Vec<String> },
    /// Gives one sector of the last entries in their logs back what it had before.
    TakeBackLastEntries { nodes: Vec<String> },
    /// Removes every file of their feeds.
    DeleteFeed { nodes: Vec<String> },
}

#[derive(Clone, Debug, Subcommand)]
#[expect(clippy::enum_variant_names, reason = "each name is a command")]
pub enum VoterEvent {
    /// Remembers every voter's disk as it is.
    SaveVoters,
    /// These voters stop, and stay down until `mend-voters`. They will find this disk.
    StopVoters { disk: VoterDisk, voters: Vec<String> },
    /// They stop, and start again at once with this disk.
    RestartVoters { disk: VoterDisk, voters: Vec<String> },
    /// They stand still.
    PauseVoters { voters: Vec<String> },
    /// They reach nobody.
    CutVoters { voters: Vec<String> },
    /// Ends all of those but the harm to their disks.
    MendVoters { voters: Vec<String> },
}

/// Something that can be seen from outside a node.
#[derive(Clone, Debug, Subcommand)]
pub enum Condition {
    /// The newest entry's ledger time is within 250 ms of the true time.
    OnTime,
    /// It is not.
    OffTime,
    /// The arbiter's configuration names just these processes, as replicas or as witnesses. They may not know it yet.
    Members { nodes: Vec<String> },
    /// The same, and the replicas among them serve.
    Serving { nodes: Vec<String> },
    /// Just these processes are members as replicas.
    Replicas { nodes: Vec<String> },
    /// Just these are retired: members no longer, but their disks still count.
    Retired { nodes: Vec<String> },
    /// The process is recruited for a lost replica's place.
    Recruited { node: String },
    /// The split that makes this child is decided. Nobody may know it yet.
    Born { child: u16 },
    /// Every place of every shard has its replica, and nobody is recruited.
    Whole,
    /// The node has sealed its epoch.
    Sealed { node: String },
    /// A witness's base has moved since the last command.
    BaseMoved,
    /// The process's disk has no replica's folder.
    Erased { node: String },
    /// The parts of checkpoints on the process's disk take less than this.
    PartsUnder { node: String, size: ByteSize },
    /// The node has removed its log, to make way for a copy.
    Cleared { node: String },
    /// Every shard decides a new payment, or each of these does.
    Payment { shards: Vec<u16> },
    /// Every member replica has the feed from its start, and says that it lacks nothing.
    WholeFeed,
    /// The node serves, and tells its operator that another replica may go.
    Recovered { node: String },
    /// Every request so far has its answer.
    Answers,
    /// The node says that no next epoch can be proposed.
    Stuck { node: String },
    /// The node has raised the alarm that has this name in its log.
    Alarm { node: String, event: String },
    /// The node is a member, and says that it cannot serve.
    Stalled { node: String },
    /// The router sends its gateways elsewhere.
    Withdrawn { router: String },
    /// The joiner has chosen this node to fetch from.
    Fetching { joiner: String, source: String },
    /// The node says that its disk is hung.
    Hung { node: String },
    /// The joiner copies a checkpoint.
    Copying { node: String },
    /// The joiner has all that its source has, and waits to be admitted.
    Ready { node: String },
    /// The node's log reaches the cut of the last epoch.
    CaughtUp { node: String },
    /// The node has a checkpoint from the present epoch.
    Checkpoint { node: String },
    /// The node's log is at least so full.
    LogFull { node: String, percent: u8 },
    /// The run has reached each of these probes, at any time since it began.
    Reached { probes: Vec<Probe> },
}

/// Something that would do no harm to the answers, but that a script can rule out.
#[derive(Clone, Debug, Subcommand)]
pub enum Forbidden {
    /// Any new epoch, or more than so many in one shard.
    Epochs {
        #[arg(long, default_value_t = 0)]
        over: u32,
    },
    /// An epoch without one of these nodes.
    Eviction { nodes: Vec<String> },
    /// An epoch with one of these nodes.
    Admission { nodes: Vec<String> },
    /// One of these processes gives up its replica's folder, as another has its place.
    Erasure { nodes: Vec<String> },
    /// One of these nodes declares itself unhealthy.
    Unhealthy { nodes: Vec<String> },
    /// One of these nodes says that no spare has room to replace a replica.
    NoRecruit { nodes: Vec<String> },
    /// One of these joiners says that it is not ready to be admitted.
    Unready { nodes: Vec<String> },
    /// One of these nodes serves, and does not say that its shard is short of a copy of the feed.
    WholeFeed { nodes: Vec<String> },
    /// A datagram is sent on a link that is being recorded.
    Datagrams,
    /// A router gives up a session with a replica.
    LostSessions,
    /// A process does not serve, or its router has no replica of some shard to send to.
    Unreachable,
    /// The slot clocks of two shards are further apart than the skew bound.
    Skew,
    /// Ledger time has been further than this ahead of the true time.
    Lead { over: Duration },
    /// The same for being behind it.
    Lag { over: Duration },
    /// A request is placed before one that was answered before it was sent, whatever the excuse. Retries would look like that too.
    Disorder,
    /// An entry's wall time has been further than this from the true time.
    Misdating { over: Duration },
    /// A request is decided.
    Decisions,
    /// A gateway is told that a request was refused for want of service or is unknown, or waits longer than this for its answer.
    Misses {
        #[arg(long, default_value = "1h")]
        or_over: Duration,
    },
    /// One of these spares is called as a standby.
    Calls { nodes: Vec<String> },
    /// One of these nodes copies a checkpoint.
    Copying { nodes: Vec<String> },
    /// The old states that the process keeps for gaps in its feed take more than this.
    OldStates { node: String, over: ByteSize },
    /// A node asks the others to slow down.
    Throttling,
    /// A request is refused as invalid. Ordinary traffic has such requests, so it must be off.
    Invalid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Switch {
    On,
    Off,
}
