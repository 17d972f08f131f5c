//! The calls that the protocol has been handed, and has yet to reply to.
//!
//! A caller that gives up leaves its call open, so with a hung disk they would pile up without a bound. One too
//! many is not opened: its responder is dropped, which hangs up on the caller.

use std::collections::BTreeMap;

use protocol::{CallId, CopyReply};
use types::MemberId;

use crate::inbox::Responder;

const MOST_OPEN: usize = 256;
/// Backups leave half to joiners, without whom the shard stays short of a replica.
const MOST_OPEN_FOR_A_BACKUP: usize = MOST_OPEN / 2;

#[derive(Default)]
pub(crate) struct OpenCalls {
    responders: BTreeMap<CallId, (MemberId, Responder<CopyReply>)>,
    ever_opened: u64,
}

impl OpenCalls {
    pub(crate) fn open_for_peer(&mut self, to: MemberId, responder: Responder<CopyReply>) -> Option<CallId> {
        self.open_below(MOST_OPEN, to, responder)
    }

    pub(crate) fn open_for_backup(
        &mut self,
        to: MemberId,
        responder: Responder<CopyReply>,
    ) -> Option<CallId> {
        self.open_below(MOST_OPEN_FOR_A_BACKUP, to, responder)
    }

    pub(crate) fn reply(&mut self, call: CallId, reply: CopyReply) {
        self.responders.remove(&call).expect("the protocol replies once to each call").1.respond(reply);
    }

    /// Hangs up on those who wait for a member that has failed.
    pub(crate) fn hang_up(&mut self, member: MemberId) {
        self.responders.retain(|_, (to, _)| *to != member);
    }

    fn open_below(&mut self, limit: usize, to: MemberId, responder: Responder<CopyReply>) -> Option<CallId> {
        (self.responders.len() < limit).then(|| {
            self.ever_opened += 1;
            self.responders.insert(CallId(self.ever_opened), (to, responder));
            CallId(self.ever_opened)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn backups_cannot_leave_a_joiner_without_space() {
        let mut calls = OpenCalls::default();
        let to = MemberId { shard: types::ShardId(0), replica: types::ReplicaId(0) };
        let backup_reads: Vec<_> = iter::from_fn(|| calls.open_for_backup(to, Responder::new().0)).collect();
        let peers = iter::from_fn(|| calls.open_for_peer(to, Responder::new().0)).count();
        assert_eq!([backup_reads.len(), peers], [MOST_OPEN / 2; 2]);
        calls.reply(backup_reads[0], CopyReply::NotNow);
        assert!(calls.open_for_peer(to, Responder::new().0).is_some());
    }
}
