//! A real ledger, and its feed.

use ledger::{Ledger, Memory};
use types::feed::{Block, Change};
use types::{
    Entry, Epoch, HashKey, Outcome, Point, Position, ReplicaId, Request, RequestId, Results, Settings,
    ShardId, UnixTime,
};

pub const START_MILLIS: u64 = 1_800_000_000_000;

pub struct Shard {
    ledger: Ledger,
    end: Point,
    pub feed: Vec<Change>,
}

impl Shard {
    pub fn new() -> Self {
        let settings = Settings { account_memory: 1 << 18, id_memory: 1 << 20, ..Settings::default() };
        let mut ledger =
            Ledger::new(ShardId(0), &settings, HashKey::new([1; 16]), &Memory::default()).unwrap();
        ledger.leave_trails();
        Self { ledger, end: Point::default(), feed: Vec::new() }
    }

    /// One that no earlier request has had.
    pub fn new_id(&self) -> RequestId {
        RequestId::new(START_MILLIS, self.end.slot.0.into())
    }

    /// Returns the answer's outcome and payload.
    pub fn ask(&mut self, request: Request) -> (Outcome, Vec<u8>) {
        let (mut command, mut body, mut block, mut answer) = (Vec::new(), Vec::new(), Vec::new(), None);
        request.encode(&mut command);
        Entry::push_frame(&mut body, ReplicaId(0), &command);
        let slot = self.end.slot.next();
        let time = UnixTime((START_MILLIS + slot.0) * 1_000_000);
        let entry = Entry::new(self.end.digest, Epoch(1), slot, time, body.into());
        self.ledger.apply(&entry, |sequencer, bytes| {
            let it = Results::new(Position::new(slot, ShardId(0), sequencer, 0), bytes).take().unwrap();
            answer = Some((it.outcome, it.payload.to_vec()));
        });
        self.end = entry.point;
        self.ledger.take_trails(usize::MAX)[0].encode(&mut block);
        Block::take(&mut block.into()).unwrap().decode(&mut self.feed).unwrap();
        answer.unwrap()
    }
}
