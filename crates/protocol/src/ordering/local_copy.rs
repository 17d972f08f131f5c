//! A node's copy of its shard, for the code that treats replicas and witnesses alike.

use types::{Configuration, Epoch, Loss, Slot};

use crate::Fatal;
use crate::context::Context;
use crate::feed::Feed;
use crate::membership::trim::Mark;
use crate::ordering::replica::Replica;
use crate::ordering::shard_log::ShardLog;
use crate::ordering::witness::Witness;

pub enum LocalCopy {
    Replica(Box<Replica>),
    Witness(Box<Witness>),
}

impl LocalCopy {
    pub fn log(&self) -> &ShardLog {
        match self {
            Self::Replica(replica) => &replica.log,
            Self::Witness(witness) => &witness.log,
        }
    }

    /// The log, told whether it may take entries just now.
    pub fn log_mut(&mut self) -> &mut ShardLog {
        let (is_backed_up, log) = match self {
            Self::Replica(replica) => (Feed::is_backed_up(&replica.ledger), &mut replica.log),
            Self::Witness(witness) => (witness.is_skipping(), &mut witness.log),
        };
        log.is_backed_up = is_backed_up;
        log
    }

    pub fn replica(&self) -> Option<&Replica> {
        if let Self::Replica(replica) = self { Some(replica) } else { None }
    }

    pub fn replica_mut(&mut self) -> Option<&mut Replica> {
        if let Self::Replica(replica) = self { Some(replica) } else { None }
    }

    pub fn witness(&self) -> Option<&Witness> {
        if let Self::Witness(witness) = self { Some(witness) } else { None }
    }

    /// The epoch in which this disk was last filled from nothing.
    pub fn born_in(&self) -> Epoch {
        match self {
            Self::Replica(replica) => replica.checkpoints.born_in(),
            Self::Witness(witness) => witness.born_in(),
        }
    }

    /// The slot after which it can give others every entry.
    pub fn log_from(&self) -> Slot {
        match self {
            Self::Replica(replica) => replica.log.file.reaches_back_to(),
            Self::Witness(witness) => witness.base().slot,
        }
    }

    /// Rule 9.
    pub fn trim(&mut self, cx: &mut Context, configuration: &Configuration) -> Result<(), Fatal> {
        if self.may_have_answers_given_up(configuration) {
            return Err(Fatal::Forked { slot: self.log().end().slot });
        }
        match self {
            Self::Replica(replica) => replica.trim(cx, configuration),
            Self::Witness(witness) => witness.trim(cx, configuration),
        }
    }

    /// The last answers before an accepted loss may not be known here to be committed, but they are not to be trimmed away.
    /// A replica would stop for that, so it does not if another member of that epoch, which has them too, was heard.
    fn may_have_answers_given_up(&self, configuration: &Configuration) -> bool {
        let last = self.log().tail().back().map_or(self.log().settled(), Mark::of);
        let mut passed =
            configuration.ended.iter().filter(|it| it.epoch >= last.epoch && it.cut.slot < last.point.slot);
        passed.any(|it| {
            it.loss == Some(Loss::MembersMayRun) || (it.is_accepted_loss() && self.witness().is_some())
        })
    }
}
