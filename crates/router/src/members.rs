//! The replica and the witnesses in one process, and which of them exist.
//!
//! A process has at most one replica. A node begins with that of its home shard. A spare begins with a witness for each
//! shard that it stands by for, and starts a replica when one of those finds it recruited. A replica that has lost its
//! place erases its folder and closes, and its process is a spare from then on.
//!
//! The replica's folder is the promise of Rule 19: it is made before anything is copied into it, and a process that finds
//! one at its start is that shard's replica and no other's. A recruit of a split is the child's replica from its start.
//!
//! Failures count for each shard alone. So a member whose folder fails is dropped, and started afresh a little later, while
//! the process goes on for the others. To its shard that is a crash and a restart.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::{Action, CallId, Config, CopyReply, CopyRequest, Node, Now, PeerRequest, Workload};
use types::planted::Bug;
use types::{Digest, Epoch, Grid, MemberId, Moment, NodeId, ShardId, ShardSet};

/// Marks the number of a call between two members of this process. The driver's own numbers never reach it.
const LOCAL_CALL: u64 = 1 << 63;
/// A spare's witnesses share its socket. Each assumes that no more than this many are members at once.
const BUSY_WITNESSES: usize = 4;
/// How long a member that has failed stays down, which is what a supervisor would give a process.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// What becomes of a member that cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aftermath {
    /// The process must end: it serves nobody else, or its replica has requests in hand.
    ProcessEnds,
    /// The member is gone, and will be started again.
    Restarts,
    /// It was a recruit and the disk is full. It is gone for good, and the process offers to replace no replica any more.
    Withdraws,
}

struct Witness {
    node: Box<Node>,
    /// When it next has work. A resting witness costs nothing until then.
    due: Moment,
}

pub(crate) struct Members {
    config: Config,
    pub(crate) replica: Option<Box<Node>>,
    witnesses: BTreeMap<ShardId, Witness>,
    /// The witnesses that may have actions or datagrams to give.
    active: Vec<ShardId>,
    /// For each shard in which a replica of this process was displaced, the epoch in which it learned that.
    displaced_in: BTreeMap<ShardId, Epoch>,
    /// In how many files the members that it no longer has had found corruption.
    pub(crate) earlier_corruption: u64,
    /// The members that have failed, and when each is to start again.
    failed: BTreeMap<MemberId, Moment>,
    /// Who made each local call that has yet to end, under which number, and whom it is for.
    local_calls: BTreeMap<CallId, (MemberId, CallId, MemberId)>,
    /// Replies to calls for members that do not exist.
    refusals: VecDeque<(MemberId, Action)>,
    datagram_bytes: BTreeMap<NodeId, usize>,
    /// Counts nodes and local calls, so that no two get the same seed or number.
    serial: u64,
    is_draining: bool,
    pub(crate) now: Now,
}

impl Members {
    pub(crate) fn new(config: Config, folders: &[MemberId], now: Now) -> Self {
        let (grid, me) = (config.grid, config.me);
        let is_mine = |it: &&MemberId| grid.replica_id(me, it.shard) == Some(it.replica.as_replica());
        let (witnesses, replicas): (Vec<MemberId>, Vec<_>) =
            folders.iter().filter(is_mine).partition(|it| it.replica.is_witness());
        let replica = replicas.first().copied().or(grid.home_member(me));
        let mut members = Self {
            replica: replica.map(|member| Box::new(Node::new(config.clone(), member, now))),
            config,
            witnesses: BTreeMap::new(),
            active: Vec::new(),
            displaced_in: BTreeMap::new(),
            earlier_corruption: 0,
            failed: BTreeMap::new(),
            local_calls: BTreeMap::new(),
            refusals: VecDeque::new(),
            datagram_bytes: BTreeMap::new(),
            serial: 0,
            is_draining: false,
            now,
        };
        if me.is_spare() || !witnesses.is_empty() {
            members.stand_by(witnesses.iter().map(|it| it.shard));
        }
        members
    }

    /// Starts a witness for each shard that the process stands by for, and for `more`, unless it has one.
    fn stand_by(&mut self, more: impl Iterator<Item = ShardId>) {
        let Config { grid, me, receive_buffer_bytes, .. } = self.config;
        let shards = grid.shards_served_by(me, grid.first_shards())
            | self.witnesses.keys().copied().chain(more).collect();
        for shard in shards.filter(|shard| !self.witnesses.contains_key(&shard)).iter() {
            let Some(replica) = grid.replica_id(me, shard).map(|it| it.as_witness()) else { continue };
            if self.failed.contains_key(&MemberId { shard, replica }) {
                continue;
            }
            let buffer = receive_buffer_bytes / shards.len().min(BUSY_WITNESSES);
            let node = self.start(MemberId { shard, replica }, buffer);
            self.witnesses.insert(shard, Witness { node, due: Moment(0) });
            self.active.push(shard);
        }
    }

    /// The same for those of these `children` that are new to it.
    fn stand_by_for_children(&mut self, children: ShardSet) {
        let new = children.iter().filter(|child| !self.witnesses.contains_key(child) && !self.is_draining);
        let served = self.config.grid.shards_served_by(self.config.me, new);
        if !served.is_empty() {
            self.stand_by(served.iter());
        }
    }

    /// Starts the witness that a frame is for, if this process could be it and is not. Only its shard knows that a process
    /// which has lost its disk was a member, and a cold start waits for its word (Rule 10). And the shard may be a child
    /// whose parent this process does not stand by for.
    pub(crate) fn recall_witness(&mut self, MemberId { shard, replica }: MemberId) {
        let Config { grid, me, .. } = self.config;
        let is_missing = replica.is_witness() && !self.witnesses.contains_key(&shard);
        let is_mine = || grid.replica_id(me, shard) == Some(replica.as_replica());
        if is_missing && is_mine() && !self.is_draining && !Bug::BlankNodeForgetsWitnesses.is_planted() {
            self.stand_by(std::iter::once(shard));
        }
    }

    /// Drops a member that cannot go on, unless the process should end instead.
    pub(crate) fn fail(&mut self, member: MemberId, is_disk_full: bool) -> Aftermath {
        let aftermath = self.aftermath_of(member, is_disk_full);
        match aftermath {
            Aftermath::ProcessEnds => return aftermath,
            Aftermath::Restarts => _ = self.failed.insert(member, self.now.monotonic + RESTART_DELAY),
            Aftermath::Withdraws => self.config.has_room = false,
        }
        self.earlier_corruption += self.get_mut(member).map_or(0, |it| it.counters().corruption_found);
        if member.replica.is_witness() {
            self.witnesses.remove(&member.shard);
            self.active.retain(|&shard| shard != member.shard);
        } else {
            self.replica = None;
        }
        let broken: Vec<_> = self.local_calls.extract_if(.., |_, call| call.2 == member).collect();
        for (_, (caller, call, _)) in broken {
            let now = self.now;
            self.get_mut(caller).into_iter().for_each(|caller| caller.handle_reply(now, call, None));
        }
        aftermath
    }

    fn aftermath_of(&self, member: MemberId, is_disk_full: bool) -> Aftermath {
        let mut others = self.iter().filter(|node| node.member() != member);
        let Some(replica) = self.replica.as_ref().filter(|replica| replica.member() == member) else {
            return if others.next().is_some() { Aftermath::Restarts } else { Aftermath::ProcessEnds };
        };
        if is_disk_full && replica.is_recruit() && !self.witnesses.is_empty() {
            Aftermath::Withdraws
        } else if !replica.is_member() && others.any(|node| node.shard() != member.shard || node.is_listed())
        {
            Aftermath::Restarts
        } else {
            Aftermath::ProcessEnds
        }
    }

    fn restart_failed(&mut self, now: Moment) {
        let due: Vec<_> = self.failed.extract_if(.., |_, at| *at <= now && !self.is_draining).collect();
        for (member, _) in due {
            if member.replica.is_witness() {
                self.stand_by(std::iter::once(member.shard));
            } else {
                self.replica = Some(self.start(member, self.config.receive_buffer_bytes));
            }
        }
    }

    /// Whether the process could become a replica.
    pub(crate) fn has_room(&self) -> bool {
        self.config.has_room
    }

    fn start(&mut self, member: MemberId, receive_buffer_bytes: usize) -> Box<Node> {
        self.serial += 1;
        let seed = Digest(self.config.seed).then(&self.serial.to_le_bytes()).0;
        let mut node =
            Node::new(Config { seed, receive_buffer_bytes, ..self.config.clone() }, member, self.now);
        self.datagram_bytes.iter().for_each(|(&peer, &bytes)| node.set_datagram_bytes(peer, bytes));
        Box::new(node)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Node> {
        self.replica.as_deref().into_iter().chain(self.witnesses.values().map(|witness| &*witness.node))
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut Node> {
        let witnesses = self.witnesses.values_mut().map(|witness| &mut *witness.node);
        self.replica.as_deref_mut().into_iter().chain(witnesses)
    }

    /// The node of `member`, if there is one. It will be advanced at the next opportunity.
    pub(crate) fn get_mut(&mut self, member: MemberId) -> Option<&mut Node> {
        if !member.replica.is_witness() {
            return self.replica.as_deref_mut().filter(|node| node.member() == member);
        }
        self.witness_mut(member.shard).filter(|node| node.member() == member)
    }

    /// The same for the node that a frame or a call names. The parent knows a recruit of a split as one of its own joiners.
    pub(crate) fn addressee(&mut self, to: MemberId) -> Option<&mut Node> {
        let replica = self.replica.as_ref().filter(|replica| replica.speaks_as() == to);
        self.get_mut(replica.map_or(to, |replica| replica.member()))
    }

    fn witness_mut(&mut self, shard: ShardId) -> Option<&mut Node> {
        let witness = self.witnesses.get_mut(&shard)?;
        witness.due = Moment(0);
        Some(&mut witness.node)
    }

    /// Who answers routers that ask for `shard`. A witness takes no requests, but can say who does.
    pub(crate) fn for_routers(&mut self, shard: ShardId) -> Option<&mut Node> {
        if self.replica.as_ref().is_some_and(|replica| replica.shard() == shard) {
            return self.replica.as_deref_mut();
        }
        self.witness_mut(shard)
    }

    pub(crate) fn set_grid(&mut self, grid: Grid) {
        self.config.grid = grid;
        self.iter_mut().for_each(|node| node.set_grid(grid));
        if !self.witnesses.is_empty() && !self.is_draining {
            self.stand_by(std::iter::empty());
        }
    }

    pub(crate) fn set_min_copies(&mut self, copies: u8) {
        self.config.settings.min_copies = copies;
        self.iter_mut().for_each(|node| node.set_min_copies(copies));
    }

    pub(crate) fn set_datagram_bytes(&mut self, peer: NodeId, bytes: usize) {
        self.datagram_bytes.insert(peer, bytes);
        self.iter_mut().for_each(|node| node.set_datagram_bytes(peer, bytes));
    }

    pub(crate) fn drain(&mut self) {
        self.is_draining = true;
        self.witnesses.values_mut().for_each(|witness| witness.node.drain());
        self.drain_replica();
    }

    /// Gives up the drain, but for a member whose replica set has been removed.
    pub(crate) fn stay(&mut self) {
        self.is_draining = false;
        self.iter_mut().for_each(Node::stay);
        self.set_grid(self.config.grid);
    }

    /// A replica that drains is never admitted. So it begins only once its process no longer has to stand in as a witness.
    fn drain_replica(&mut self) {
        let Some(replica) = self.replica.as_deref_mut().filter(|_| self.is_draining) else { return };
        let stands_in = self.witnesses.get(&replica.shard()).is_some_and(|it| it.node.is_member());
        if replica.is_member() || !stands_in {
            replica.drain();
        }
    }

    /// Advances the witnesses that are due, and starts whoever has become necessary. Returns when the next is due.
    pub(crate) fn advance_witnesses(&mut self, now: Now, mut has_time: impl FnMut() -> bool) -> Moment {
        self.now = now;
        self.restart_failed(now.monotonic);
        let has_lost_place = self.replica.as_ref().is_some_and(|replica| replica.has_lost_place());
        if has_lost_place && self.witnesses.is_empty() && !self.is_draining {
            self.stand_by(std::iter::empty());
        }
        let failed_replica = self.failed.keys().find(|member| !member.replica.is_witness()).copied();
        let promised = self.replica.as_ref().map(|replica| replica.member()).or(failed_replica);
        let (promised, mut recruited) = (promised.map(|member| member.shard), None);
        let is_mute = self.replica.as_ref().is_some_and(|replica| replica.is_mute());
        let is_fit = self.config.has_room && (!is_mute || Bug::SilentSpareIsRecruited.is_planted());
        let mut children = ShardSet::EMPTY;
        let witnesses = self.witnesses.len();
        let mut workload = self.witnesses.values().fold(Workload::default(), |sum, it| sum.with(&it.node));
        for (&shard, Witness { node, due }) in
            self.witnesses.iter_mut().filter(|(_, it)| it.due <= now.monotonic)
        {
            node.set_can_replace(is_fit && promised.is_none_or(|promised| promised == shard));
            let unborn = node.configuration().and_then(|it| Some(it.splitting.as_ref()?.child));
            node.set_has_place(
                promised.is_some_and(|promised| promised == shard || Some(promised) == unborn),
            );
            let others = workload.without(node);
            node.set_workload_of_others(others, witnesses);
            *due = node.advance(now, &mut has_time);
            workload = others.with(node);
            if !self.active.contains(&shard) {
                self.active.push(shard);
            }
            children = node
                .configuration()
                .iter()
                .flat_map(|it| &it.splits)
                .fold(children, |all, it| all.with(it.child));
            // The witness may be the last to learn that the replica has lost its place again.
            let is_news =
                |shard: &ShardId| self.displaced_in.get(shard).is_none_or(|&epoch| node.epoch() > epoch);
            if let Some(shard) = node.recruited_for().filter(is_news)
                && (!self.is_draining || node.is_kept_as_witness())
            {
                // After the loss of its disk, one shard may wait for it as a member while another only recruits it.
                let replica = node.id().as_replica();
                let is_awaited = node.configuration().is_some_and(|it| it.members.contains_key(&replica));
                recruited = recruited.max(Some((is_awaited, MemberId { shard, replica })));
            }
        }
        self.stand_by_for_children(children);
        if let Some((_, member)) = recruited.filter(|_| promised.is_none() && self.config.has_room) {
            self.replica = Some(self.start(member, self.config.receive_buffer_bytes));
        }
        self.drain_replica();
        self.witnesses.values().map(|witness| witness.due).min().unwrap_or(Moment(u64::MAX))
    }

    pub(crate) fn handle_call(&mut self, now: Now, from: NodeId, call: CallId, request: PeerRequest) {
        let member = MemberId { shard: request.shard, replica: request.to };
        match self.addressee(member) {
            Some(node) => node.handle_call(now, from, call, request),
            None => {
                // A witness that has a folder is started with the process, so this one has saved nothing.
                let has_nothing = matches!(request.request, CopyRequest::PastEntries { .. })
                    && !self.failed.contains_key(&member);
                let reply = if has_nothing { CopyReply::Gone } else { CopyReply::NotNow };
                self.refusals.push_back((member, Action::Reply { call, reply }));
            }
        }
    }

    /// The next action that is for the driver. Calls between this process's own members end here.
    pub(crate) fn poll_action(&mut self) -> Option<(MemberId, Action)> {
        loop {
            match self.next_action()? {
                (member, Action::Call { call, to, request }) if to == self.config.me => {
                    self.serial += 1;
                    let local = CallId(LOCAL_CALL | self.serial);
                    self.local_calls.insert(
                        local,
                        (member, call, MemberId { shard: request.shard, replica: request.to }),
                    );
                    self.handle_call(self.now, to, local, request);
                }
                (_, Action::Reply { call, reply }) if call.0 & LOCAL_CALL != 0 => {
                    let (caller, call, _) = self.local_calls.remove(&call).expect("a call has one reply");
                    let now = self.now;
                    if let Some(caller) = self.get_mut(caller) {
                        caller.handle_reply(now, call, Some(reply));
                    }
                }
                closed @ (member, Action::Close) => {
                    let replica = self.replica.take().expect("only a replica closes");
                    self.displaced_in.insert(member.shard, replica.epoch());
                    self.earlier_corruption += replica.counters().corruption_found;
                    self.witnesses.values_mut().for_each(|witness| witness.due = Moment(0));
                    return Some(closed);
                }
                other => return Some(other),
            }
        }
    }

    fn next_action(&mut self) -> Option<(MemberId, Action)> {
        let of = |node: &mut Node| Some((node.member(), node.poll_action()?));
        let mut of_witness = |shard| of(&mut self.witnesses.get_mut(shard)?.node);
        (self.refusals.pop_front())
            .or_else(|| self.replica.as_deref_mut().and_then(of))
            .or_else(|| self.active.iter().find_map(&mut of_witness))
    }

    /// Replaces `out` with a member's next datagram, and says where to.
    pub(crate) fn poll_datagram(&mut self, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        if let Some(to) = self.replica.as_mut().and_then(|replica| replica.poll_datagram(now, out)) {
            return Some(to);
        }
        let mut of_witness = |shard| self.witnesses.get_mut(shard)?.node.poll_datagram(now, out);
        let to = self.active.iter().find_map(&mut of_witness);
        if to.is_none() {
            self.active.retain(|shard| self.witnesses[shard].node.has_actions());
        }
        to
    }
}
