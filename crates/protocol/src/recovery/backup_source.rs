//! Serving this node's checkpoint and committed log to a backup.
//!
//! A joiner may pin the log and slow the sequencers down, because the shard is short of a replica until it is
//! done. A backup may do neither. Its checkpoint's parts are kept only while the ring still reaches back to that
//! checkpoint, which also bounds the disk that they take. One that is slower is told so, and asks again.

use std::collections::BTreeMap;
use std::sync::Arc;

use storage::{Checkpoint, Job};
use types::{Entry, Slot};

use crate::context::Context;
use crate::ordering::replica::Replica;
use crate::{Action, BackupReadRequest, CallId, CopyReply};

#[derive(Default)]
pub struct BackupSource {
    /// The checkpoint that was last asked for.
    served: Option<Arc<Checkpoint>>,
    /// Calls that wait for their entries to be read, and how far the log was committed when each came. The driver
    /// bounds the calls in flight.
    reading: BTreeMap<CallId, Slot>,
}

impl BackupSource {
    pub fn served(&self) -> Option<&Arc<Checkpoint>> {
        self.served.as_ref()
    }

    /// Once a slot.
    pub fn tick(&mut self, replica: &Replica) {
        self.served.take_if(|served| replica.log.file.position_after(served.image.applied.slot).is_none());
    }

    pub fn handle_call(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        call: CallId,
        request: BackupReadRequest,
    ) {
        let reply = match request {
            BackupReadRequest::Checkpoint => {
                CopyReply::Checkpoint(self.served.insert(replica.checkpoints.published().clone()).clone())
            }
            BackupReadRequest::HashKey => CopyReply::HashKey(replica.ledger.hash_key()),
            BackupReadRequest::Settings => CopyReply::Settings(cx.config.settings),
            BackupReadRequest::Part(id) => return cx.run(Job::ReadPart { reader: call.0, id }),
            BackupReadRequest::Committed { after, .. } => {
                match replica.log.file.plan_read(after, cx.log_range_bytes()) {
                    None => CopyReply::Gone,
                    Some(read) if read.is_empty() => {
                        CopyReply::Committed { entries: Vec::new(), is_level: true }
                    }
                    Some(read) => {
                        self.reading
                            .insert(call, replica.log.committed().slot.min(replica.log.durable().slot));
                        return cx.run(Job::ReadLog { reader: call.0, read });
                    }
                }
            }
        };
        cx.act(Action::Reply { call, reply });
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.reading.contains_key(&call)
    }

    pub fn handle_log_read(&mut self, cx: &mut Context, call: CallId, entries: Option<Vec<Entry>>) {
        let committed = self.reading.remove(&call).expect("a read follows a call");
        let reply = entries.map_or(CopyReply::Gone, |mut entries| {
            let is_level = entries.last().is_none_or(|last| last.point.slot >= committed);
            entries.retain(|entry| entry.point.slot <= committed);
            CopyReply::Committed { entries, is_level }
        });
        cx.act(Action::Reply { call, reply });
    }
}
