//! What a driver's disks, calls and cluster file bring to a process.
//!
//! Datagrams and gateways' requests have methods of their own, as they are lent and never queued.

use protocol::{Applied, BackupReadRequest, CallId, CopyReply, Node, Now, PeerRequest};
use storage::Done;
use types::planted::Bug;
use types::{ArbiterReply, Grid, MemberId, NodeId};

use super::Process;

/// Something that has happened outside a [`Process`].
pub enum Input {
    /// A member's disk job is done.
    Disk(MemberId, Done),
    /// Its disk is at work on a long job, and so is not hung.
    DiskProgress(MemberId),
    /// Its ledger is back from a loan.
    Applied(MemberId, Applied),
    /// How its request to the arbiter ended.
    Arbiter(MemberId, ArbiterReply),
    /// The reply to its call to a peer, or `None` if that failed.
    Reply(MemberId, CallId, Option<CopyReply>),
    /// More of such a reply has come.
    ReplyProgress(MemberId, CallId),
    /// Another process's call, whose number must be below 2^63. It gets exactly one [`protocol::Action::Reply`].
    Call(NodeId, CallId, PeerRequest),
    /// The same from a backup, for the member that [`Process::replica_of`] has named.
    BackupRead(MemberId, CallId, BackupReadRequest),
    /// The cluster file has another number of replica sets, of routers or of spares.
    Grid(Grid),
    /// It has another `min_copies`.
    MinCopies(u8),
    /// The network path to another process has been found or has changed, and takes datagrams of this size.
    DatagramBytes(NodeId, usize),
}

impl Process {
    /// Takes one input. The driver drops what was meant for a member that has [failed](Self::fail_member).
    pub fn handle(&mut self, now: Now, input: Input) {
        match input {
            Input::Disk(member, done) => self.waiting(member).handle_disk(now, done),
            Input::DiskProgress(member) => self.waiting(member).note_disk_progress(),
            Input::Applied(member, applied) => self.waiting(member).handle_applied(now, applied),
            Input::Arbiter(member, reply) => self.waiting(member).handle_arbiter(now, reply),
            // A member may close while its calls are on their way.
            Input::Reply(member, call, reply) => {
                if let Some(node) = self.member_mut(member) {
                    node.handle_reply(now, call, reply);
                }
            }
            Input::ReplyProgress(member, call) => {
                self.member_mut(member).into_iter().for_each(|it| it.note_reply_progress(call))
            }
            Input::Call(from, call, request) => {
                let members = self.members.as_mut().expect("only a process with a disk takes calls");
                members.handle_call(now, from, call, request)
            }
            Input::BackupRead(member, call, request) => {
                self.waiting(member).handle_backup_read(call, request)
            }
            Input::Grid(grid) => self.set_grid(grid),
            Input::MinCopies(copies) => self.members.iter_mut().for_each(|it| it.set_min_copies(copies)),
            Input::DatagramBytes(peer, bytes) => {
                if !peer.is_router() {
                    self.forwarder.set_datagram_bytes(peer, bytes);
                }
                self.members.iter_mut().for_each(|members| members.set_datagram_bytes(peer, bytes));
            }
        }
    }

    fn waiting(&mut self, member: MemberId) -> &mut Node {
        self.member_mut(member)
            .expect("a member closes only once its jobs, its loan and the arbiter have returned")
    }

    fn set_grid(&mut self, grid: Grid) {
        self.config.grid = grid;
        self.forwarder.set_grid(grid);
        self.members.iter_mut().for_each(|members| members.set_grid(grid));
        // A member whose replica set has been removed drains, and only the end of its process completes that.
        let is_removed = self.members().any(Node::is_draining) && !Bug::RemovedMemberDrainsAlone.is_planted();
        if let Some(now) = self.members.as_ref().map(|members| members.now).filter(|_| is_removed) {
            self.drain(now);
        }
    }
}
