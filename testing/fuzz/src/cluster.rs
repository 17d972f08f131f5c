//! A small cluster of real nodes over real storage, with a meddler on one of its channels.
//!
//! Everything else is instant and reliable. Bad timing is the simulator's subject; bad bytes are this one's.

use ledger::Memory;
use protocol::{Action, BackupReadRequest, CallId, Config, CopyReply, Node, Now, PeerRequest};
use storage::{Identity, MemoryDisk, Store};
use types::feed::{Call, Reply};
use types::{
    AccountId, ArbiterReply, ArbiterRequest, ClusterId, Configuration, Digest, Entry, Grid, HashKey, Kind,
    Moment, NodeId, Request, RequestId, Settings, Ticket, Tuning, UnixTime,
};

use crate::edit::{Edit, edited, edited_message};

pub const ID: ClusterId = ClusterId(7);
pub const START: UnixTime = UnixTime(1_800_000_000_000_000_000);

/// Where the edits land.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Datagrams, and the link streams in them.
    Frames,
    /// A joiner's requests and its source's replies.
    Transfer,
    /// The arbiter's replies.
    Arbiter,
    /// A node's files, between two of its lives.
    Folder,
}

/// Edits that wait for their message.
pub struct Ambush {
    pub channel: Channel,
    /// How many messages pass first.
    pub after: u8,
    /// How many more are edited, each a byte further on. A cluster takes long to start, so it is put to use.
    pub sweep: u8,
    pub edits: Vec<Edit>,
}

/// Budgets so small that a few dozen slots fill them.
pub const HASH_KEY: HashKey = HashKey::new([1; 16]);

pub fn settings(shards: u16) -> Settings {
    Settings {
        shards,
        retry_window_millis: 20,
        id_memory: 16 << 10,
        account_memory: 16 << 10,
        frame_bytes: 2 << 10,
        checkpoint_every: 2 << 10,
        ..Settings::default()
    }
}

/// Limits so short that a few slots reach them.
pub fn tuning() -> Tuning {
    Tuning { crash_after: 4, hung_after: 40, log_bytes: 128 << 10, part_bytes: 1 << 10, ..Tuning::default() }
}

struct Process {
    core: router::Process,
    store: Store<MemoryDisk>,
}

pub struct Cluster {
    grid: Grid,
    tuning: Tuning,
    /// By shard.
    configurations: Vec<Configuration>,
    disks: Vec<MemoryDisk>,
    processes: Vec<Option<Process>>,
    now: Now,
    /// Numbers requests, calls and lives.
    serial: u64,
    /// Who made each call that has yet to end, and under which number.
    calls: std::collections::BTreeMap<CallId, (NodeId, CallId)>,
    pub ambush: Option<Ambush>,
    /// Changes the entries after the first of one range that a joiner is sent. It gets no further one, which would show a fork.
    forge: Option<fn(&mut Entry)>,
    has_forged: bool,
    /// Why nodes have stopped.
    stops: Vec<String>,
}

impl Cluster {
    /// A cluster whose nodes are all members of an open epoch.
    pub fn serving(grid: Grid, tuning: Tuning) -> Self {
        let mut cluster = Self {
            grid,
            tuning,
            configurations: grid
                .first_shards()
                .map(|shard| Configuration::genesis(ID, shard, settings(grid.shards), HASH_KEY))
                .collect(),
            disks: (0..grid.size() as u64).map(MemoryDisk::new).collect(),
            processes: (0..grid.size()).map(|_| None).collect(),
            now: Now { monotonic: Moment(0), wall: START, ..Now::default() },
            serial: 0,
            calls: Default::default(),
            ambush: None,
            forge: None,
            has_forged: false,
            stops: Vec::new(),
        };
        grid.nodes().iter().for_each(|node| cluster.restart(node));
        let began = (0..100).any(|_| {
            cluster.run_slot();
            cluster.processes.iter().all(|it| it.as_ref().is_some_and(|it| it.core.is_serving()))
        });
        assert!(began, "an honest cluster starts");
        cluster
    }

    /// The node that `number` stands for, in this grid.
    pub fn pick(&self, number: u8) -> NodeId {
        NodeId(u16::from(number) % self.grid.size() as u16)
    }

    /// Ends a node's process, and returns its disk.
    pub fn kill(&mut self, node: NodeId) -> &MemoryDisk {
        self.processes[node.index()] = None;
        &self.disks[node.index()]
    }

    /// Starts a node afresh. It stays down if it refuses its folder.
    pub fn restart(&mut self, me: NodeId) {
        let (grid, settings, disk) = (self.grid, settings(self.grid.shards), self.kill(me).clone());
        let config = Config {
            cluster: ID,
            grid,
            me,
            place: types::Place::of_its_own(me),
            own_site: types::NodeSet::EMPTY,
            has_room: false,
            settings,
            tuning: self.tuning,
            receive_buffer_bytes: 64 << 10,
            least_loan_bytes: protocol::Loan::WORTHWHILE_BYTES,
            seed: self.next_serial(),
        };
        let identity = Identity { cluster: ID, shard: grid.shard_of(me), replica: grid.replica_of(me) };
        let store = Store::open(disk, identity, settings, self.tuning, Memory::default()).ok();
        self.processes[me.index()] =
            store.map(|store| Process { core: router::Process::new(config, &[], self.now), store });
    }

    /// Gives a node's router a few requests, which between them fill every kind of checkpoint part.
    pub fn submit(&mut self, sequencer: NodeId, count: u8) {
        for _ in 0..count {
            let serial = self.next_serial();
            let (kind, payload): (_, &[u8]) = match serial % 3 {
                0 => (Kind::OPEN, b"\0\0\0\0\0\0\0\0a profile"),
                1 => (Kind::AUTHORIZE, b""),
                _ => (Kind::READ_PROFILE, b""),
            };
            let (id, account) =
                (RequestId::new(self.now.wall.millis(), serial.into()), AccountId(serial % 16));
            let shard = self.configurations[0].shard_map().shard_for(account);
            if let Some(core) = self.core(sequencer) {
                core.handle_request(shard, Ticket(serial), Request { kind, id, account, amount: 9, payload });
            }
        }
    }

    pub fn run_slot(&mut self) {
        let slot = self.configurations[0].settings.slot();
        self.now = Now { monotonic: self.now.monotonic + slot, wall: self.now.wall + slot, ..self.now };
        // The second iteration does what a node puts off until its frames have left.
        for _ in 0..2 {
            self.grid.nodes().iter().for_each(|node| self.iteration(node));
        }
    }

    /// Has every node describe itself, as an operator might.
    pub fn survey(&self) {
        self.processes
            .iter()
            .flatten()
            .for_each(|process| _ = process.core.replica().map(|node| node.status(self.now)));
    }

    /// Calls a node as a backup would. Nobody reads the reply.
    pub fn borrow(&mut self, backup_source: NodeId, request: BackupReadRequest) {
        let call = CallId(self.next_serial());
        if let Some(node) = self.node(backup_source) {
            node.handle_backup_read(call, request);
        }
    }

    /// Calls a node as a reader of the feed would. `None` if it is down, or cannot read its files.
    pub fn ask_feed(&self, node: NodeId, call: Call) -> Option<Reply> {
        let Process { core, store } = self.processes[node.index()].as_ref()?;
        store.answer_reader(call, core.replica()?.frontier()).ok()
    }

    fn iteration(&mut self, me: NodeId) {
        let (now, mut datagram) = (self.now, Vec::new());
        let Some(core) = self.core(me) else { return };
        core.advance(now, || true);
        core.poll_verdicts(|_, _| {});
        while let Some(to) = self.core(me).and_then(|core| core.poll_datagram(now, &mut datagram)) {
            if let Some(edits) = self.edits_for(Channel::Frames) {
                datagram = edited(&datagram[..datagram.len() - size_of::<Digest>()], &edits);
                datagram.extend(Digest::default().then(&datagram).0.to_le_bytes());
            }
            if let Some(receiver) = self.core(to) {
                _ = receiver.handle_datagram(now, me, &datagram);
            }
        }
        while let Some(action) = self.node(me).and_then(Node::poll_action) {
            self.act(me, action);
        }
    }

    fn act(&mut self, me: NodeId, action: Action) {
        let now = self.now;
        match action {
            Action::Disk(job) => {
                let process = self.processes[me.index()].as_mut().expect("only a running node acts");
                match process.store.run(job) {
                    Ok(done) => process.core.replica_mut().expect("it is a node").handle_disk(now, done),
                    Err(_) => _ = self.kill(me),
                }
            }
            Action::Arbiter(request, _) => {
                let reply = self.arbitrate(&request);
                self.node(me).expect("only a running node acts").handle_arbiter(now, reply);
            }
            Action::Call { call, to, request } => self.call((me, call), to, request),
            Action::Reply { call, reply } => self.reply(call, reply),
            Action::Tell(event) => drop(event.to_string()),
            Action::Apply(loan) => {
                self.node(me).expect("only a running node acts").handle_applied(now, loan.apply(|| true))
            }
            Action::Discard(_) => {}
            Action::Stop(why) => {
                self.stops.push(why.to_string());
                self.kill(me);
            }
            Action::Close => _ = self.kill(me),
        }
    }

    fn arbitrate(&mut self, request: &ArbiterRequest) -> ArbiterReply {
        let Some(stored) = self.configurations.get_mut(request.shard().index()) else {
            return ArbiterReply::NotBegun;
        };
        if let ArbiterRequest::Swap(next) = request
            && next.succeeds(stored)
        {
            *stored = next.clone();
        }
        let reply = ArbiterReply::Current {
            version_in_use: Default::default(),
            configuration: stored.clone(),
            mark: None,
            clocks: vec![types::MachineTime::fresh(u32::MAX, self.now.wall)],
        };
        match self.edits_for(Channel::Arbiter) {
            Some(edits) => edited_message(&reply, &edits).unwrap_or(ArbiterReply::Unreachable),
            None => reply,
        }
    }

    fn call(&mut self, (from, call): (NodeId, CallId), to: NodeId, request: PeerRequest) {
        let request = match self.edits_for(Channel::Transfer) {
            Some(edits) => edited_message(&request, &edits),
            None => Some(request),
        };
        let (now, routed) = (self.now, CallId(self.next_serial()));
        self.calls.insert(routed, (from, call));
        match (self.node(to), request) {
            (Some(source), Some(request)) => source.handle_call(now, from, routed, request),
            _ => self.reply(routed, CopyReply::NotNow),
        }
    }

    fn reply(&mut self, routed: CallId, mut reply: CopyReply) {
        match (self.forge, &reply) {
            (Some(_), _) if self.has_forged => reply = CopyReply::NotNow,
            (Some(forge), CopyReply::Entries(honest)) if honest.entries.len() > 1 => {
                let mut forged = honest.clone();
                forged.entries[1..].iter_mut().for_each(forge);
                (reply, self.has_forged) = (with_digests(CopyReply::Entries(forged), &reply), true);
            }
            _ => {}
        }
        let reply = match self.edits_for(Channel::Transfer) {
            Some(edits) => edited_message(&reply, &edits).map(|forged| with_digests(forged, &reply)),
            None => Some(reply),
        };
        // Nobody reads the reply to a backup's call.
        let (now, Some((to, call))) = (self.now, self.calls.remove(&routed)) else { return };
        if let Some(joiner) = self.node(to) {
            joiner.handle_reply(now, call, reply);
        }
    }

    fn edits_for(&mut self, channel: Channel) -> Option<Vec<Edit>> {
        let ambush = self.ambush.as_mut().filter(|ambush| ambush.channel == channel)?;
        if ambush.after > 0 {
            ambush.after -= 1;
            return None;
        }
        if ambush.sweep == 0 {
            return self.ambush.take().map(|ambush| ambush.edits);
        }
        ambush.sweep -= 1;
        let next = ambush.edits.iter().map(Edit::further_on).collect();
        Some(std::mem::replace(&mut ambush.edits, next))
    }

    fn node(&mut self, node: NodeId) -> Option<&mut Node> {
        self.core(node)?.replica_mut()
    }

    fn core(&mut self, node: NodeId) -> Option<&mut router::Process> {
        self.processes.get_mut(node.index())?.as_mut().map(|process| &mut process.core)
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

/// Puts right the digests of a forged range's entries after the first, and of the end that it claims.
fn with_digests(mut forged: CopyReply, honest: &CopyReply) -> CopyReply {
    if let (CopyReply::Entries(log_range), CopyReply::Entries(honest)) = (&mut forged, honest)
        && let Some((first, later)) = log_range.entries.split_first_mut()
    {
        let mut end = first.point;
        for entry in later {
            *entry =
                Entry::new(end.digest, entry.epoch, entry.point.slot, entry.slot_time, entry.body.clone());
            end = entry.point;
        }
        if log_range.durable == honest.durable && log_range.durable.slot == end.slot {
            log_range.durable = end;
        }
    }
    forged
}

#[cfg(test)]
mod tests {
    use types::{BucketId, Scope};

    use super::*;

    fn claim_one_more_bucket(entry: &mut Entry) {
        let honest = entry.scope().expect("every entry has a scope");
        let mut wider = Scope::clone(&honest);
        wider.buckets.end = BucketId(honest.buckets.end.0 + 1);
        let (old, mut body) = (honest.to_bytes(), entry.body.to_vec());
        let place = body.windows(old.len()).rposition(|it| it == old).expect("it was decoded from there");
        body[place..][..old.len()].copy_from_slice(&wider.to_bytes());
        entry.body = body.into();
    }

    #[test]
    fn a_joiner_that_is_sent_an_entry_with_another_shards_bucket_stops_with_an_error() {
        let mut cluster = Cluster::serving(Grid::new(3, 2), tuning());
        let (source, joiner) = (NodeId(0), NodeId(2));
        assert!([source, joiner].iter().all(|&it| cluster.grid.shard_of(it) == types::ShardId(0)));
        let run = |cluster: &mut Cluster, requests| {
            for _ in 0..30 {
                cluster.submit(source, requests);
                cluster.run_slot();
            }
        };
        cluster.kill(joiner);
        run(&mut cluster, 1);
        cluster.forge = Some(claim_one_more_bucket);
        cluster.restart(joiner);
        run(&mut cluster, 0);
        assert!(matches!(&cluster.stops[..], [why] if why.contains("another shard")), "{:?}", cluster.stops);

        // Nor does its log make it panic when it starts again.
        cluster.forge = None;
        cluster.restart(joiner);
        run(&mut cluster, 0);
    }
}
