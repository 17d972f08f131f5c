//! Each part of the world draws from a random stream of its own.
//!
//! With one generator for all, a single further datagram would redraw every later fault. As it is, a change to the code
//! moves only the draws of the links and disks that it touches, and a seed's storm keeps its times, victims and kinds.

use std::collections::BTreeMap;

use types::NodeId;

use super::Party;
use crate::random_source::RandomSource;

/// Who draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    /// The choices of a random scenario and its operator, and the size of each fault.
    Scenario,
    /// When the storm's next fault strikes, whom, and of which kind it is.
    Storm,
    /// The same for the faults that wait for a cue.
    Ambushes,
    /// What new requests ask, and when they come.
    Workload,
    Arrivals,
    /// Which gateway sends a request, and how it tries again.
    Retries,
    /// Which disks the checks read or remember, and whom the feed's reader asks.
    Patrol,
    /// Whom a backup asks.
    Backup,
    /// A machine's clock, and the seeds of each life of its process.
    Machine(Party),
    Gateway(u32),
    /// How long a process's iterations take, and when it loses its core.
    Pace(NodeId),
    Disk(Party),
    /// What becomes of the messages from the first to the second.
    Link(Party, Party),
    /// The same between a gateway and a router, both ways.
    Line(u32, NodeId),
}

/// Makes each stream from the run's seed and the stream's name, when that is first drawn from.
pub struct Streams {
    seed: u64,
    begun: BTreeMap<Stream, RandomSource>,
}

impl Streams {
    pub fn new(seed: u64) -> Self {
        Self { seed, begun: BTreeMap::new() }
    }

    pub fn of(&mut self, stream: Stream) -> &mut RandomSource {
        self.begun.entry(stream).or_insert_with(|| RandomSource::named(self.seed, stream))
    }

    /// The whole of a stream, for an owner who keeps it.
    pub fn apart(&self, stream: Stream) -> RandomSource {
        RandomSource::named(self.seed, stream)
    }

    pub fn of_disk(&mut self, node: NodeId) -> &mut RandomSource {
        self.of(Stream::Disk(Party::Process(node)))
    }

    pub fn of_link(&mut self, from: NodeId, to: NodeId) -> &mut RandomSource {
        self.of(Stream::Link(Party::Process(from), Party::Process(to)))
    }

    pub fn of_machine(&mut self, node: NodeId) -> &mut RandomSource {
        self.of(Stream::Machine(Party::Process(node)))
    }
}
