//! What an operator or a reader of the feed asks of a process, and has answered at once.

use protocol::recover::{Consent, Testimonies};
use protocol::{DrainBlocker, FeedService, Node, Now, SplitRefusal};
use types::feed::Call;
use types::{Epoch, MemberId, NodeSet, ShardId};

use super::Process;

impl Process {
    /// Who its replica is, if it has one and that is of `shard`.
    pub fn replica_of(&self, shard: ShardId) -> Option<MemberId> {
        self.replica().map(Node::member).filter(|member| member.shard == shard)
    }

    /// What its replica may do for this call of a reader, if that is of `shard`.
    pub fn handle_reader(&mut self, shard: ShardId, call: Call) -> Option<FeedService> {
        self.replica_mut().filter(|it| it.shard() == shard).map(|it| it.handle_reader(call))
    }

    /// What each of its members of `shard` tells an operator after a disaster.
    pub fn testify(&mut self, shard: ShardId) -> Testimonies {
        let mut testimonies = Testimonies::new();
        self.tell_members(|it| it.shard == shard, |node| _ = testimonies.insert(node.id(), node.testify()));
        testimonies
    }

    /// Lets the shard go on without the replicas that it waits for.
    pub fn accept_loss(&mut self, consent: Consent) {
        self.tell_members(|it| it.shard == consent.shard, |node| node.accept_loss(consent));
    }

    /// Confirms the time that the wall clocks show.
    pub fn accept_time(&mut self) {
        self.tell_members(|_| true, Node::accept_time);
    }

    /// Gives up the disk of `lost`. Returns whether a replica of its shard, in that epoch, has taken the order.
    pub fn give_up(&mut self, lost: MemberId, epoch: Epoch) -> bool {
        self.replica_mut().is_some_and(|it| it.shard() == lost.shard && it.give_up(lost.replica, epoch))
    }

    /// [Drains](Self::drain), unless a shard cannot do without the process.
    pub fn ask_to_drain(&mut self, now: Now) -> Result<(), DrainBlocker> {
        self.need_to_stay().map_or(Ok(()), Err).map(|()| self.drain(now))
    }

    /// Why a shard cannot do without this node, if one cannot. Its neighbours are asked before it drains.
    pub fn need_to_stay(&self) -> Option<DrainBlocker> {
        self.members().find_map(Node::need_to_stay)
    }

    /// Has a spare copy its replica's shard, before a drain.
    pub fn find_successor(&mut self) {
        self.replica_mut().into_iter().for_each(Node::find_successor);
    }

    /// See [`Node::split`].
    pub fn split(&mut self, epoch: Epoch, child: ShardId, among: NodeSet) -> Result<(), SplitRefusal> {
        self.replica_mut().ok_or(SplitRefusal::NotServing)?.split(epoch, child, among)
    }

    /// See [`Node::cancel_split`].
    pub fn cancel_split(&mut self) {
        self.replica_mut().into_iter().for_each(Node::cancel_split);
    }

    fn tell_members(&mut self, is_told: impl Fn(&MemberId) -> bool, mut order: impl FnMut(&mut Node)) {
        for member in self.members().map(Node::member).filter(is_told).collect::<Vec<_>>() {
            self.member_mut(member).into_iter().for_each(&mut order);
        }
    }
}
