//! Asking one shard's replicas in turn, until one of them serves.

use std::fmt::Write;
use std::thread;
use std::time::{Duration, Instant};

use net::{Link, NetError, Terms};
use tls::Identity;
use types::feed::{Call, Reply};
use types::{Malformed, ShardId, Slot};

use super::{FeedError, Sources};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(20);

/// Why one replica did not answer a call.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    /// The call failed.
    #[error("{0}")]
    Unreachable(NetError),
    /// It is joining, cut off or in disagreement, or is repairing the file that was asked for.
    #[error("it is not serving")]
    NotServing,
    /// It has no `feed_bytes`.
    #[error("it keeps no feed")]
    Off,
    /// It lacks what was asked for.
    #[error("its feed starts at slot {0}")]
    Gone(Slot),
    /// Its reply makes no sense.
    #[error("{0}")]
    Malformed(Malformed),
}

struct Source {
    name: String,
    link: Link<String>,
}

pub(super) struct Replicas {
    shard: ShardId,
    /// The one that answered last comes first.
    replicas: Vec<Source>,
    sources: Sources,
}

impl Replicas {
    pub fn new(sources: &Sources, shard: ShardId) -> Self {
        let Sources { credentials, grid, addresses, .. } = sources;
        let replicas = grid.replicas_of(shard).iter().map(|node| {
            let identity = Identity::node(credentials.identity().cluster(), *grid, node);
            let link = Link::new(addresses[node.index()].clone(), identity, Terms::FEED, credentials.clone());
            Source { name: grid.name(node), link }
        });
        Self { shard, replicas: replicas.collect(), sources: sources.clone() }
    }

    /// Has each replica answer once, by replica.
    pub fn ask_each<T>(
        &mut self,
        call: Call,
        open: impl Fn(Reply) -> Result<T, Malformed>,
    ) -> Vec<Result<T, Refusal>> {
        self.replicas.iter_mut().map(|copy| copy.ask(call, &open)).collect()
    }

    /// Has one `replica` answer. Only [`ask`](Self::ask) changes the replicas' order.
    pub fn ask_replica<T>(
        &mut self,
        replica: u8,
        call: Call,
        open: impl FnOnce(Reply) -> Result<T, Malformed>,
    ) -> Result<T, Refusal> {
        self.replicas[usize::from(replica)].ask(call, open)
    }

    /// The first reply that `open` takes. It gives up when waiting cannot help, or has not for long.
    pub fn ask<T>(
        &mut self,
        call: Call,
        mut open: impl FnMut(Reply) -> Result<T, Malformed>,
    ) -> Result<T, FeedError> {
        let began = Instant::now();
        loop {
            let mut refusals = Vec::new();
            for index in 0..self.replicas.len() {
                match self.replicas[index].ask(call, &mut open) {
                    Ok(opened) => {
                        self.replicas.rotate_left(index);
                        return Ok(opened);
                    }
                    Err(refusal) => refusals.push(refusal),
                }
            }
            if let Some(sources) = self.sources.successor() {
                *self = Self::new(&sources, self.shard);
            } else if let Some(error) = self.verdict(&refusals, began.elapsed()) {
                return Err(error);
            }
            thread::sleep(BETWEEN_ROUNDS);
        }
    }

    fn verdict(&self, refusals: &[Refusal], waited: Duration) -> Option<FeedError> {
        let shard = self.shard.0;
        let is_wrong_role = |refusal: &Refusal| {
            matches!(refusal, Refusal::Unreachable(NetError::OtherService(_) | NetError::WrongRole(_)))
        };
        if refusals.iter().any(is_wrong_role) {
            return Some(FeedError::WrongRole);
        }
        // A replica that is down may have what the others lack.
        if refusals.iter().all(|refusal| matches!(refusal, Refusal::Off | Refusal::Gone(_))) {
            let oldest = refusals
                .iter()
                .filter_map(|it| if let Refusal::Gone(slot) = it { Some(*slot) } else { None });
            return Some(oldest.min().map_or(FeedError::Off, |oldest| FeedError::Behind { shard, oldest }));
        }
        (waited >= self.sources.patience).then(|| {
            let mut reasons = String::new();
            for (copy, refusal) in self.replicas.iter().zip(refusals) {
                _ = write!(reasons, "{}: {refusal}; ", copy.name);
            }
            FeedError::NoReplicaServes { shard, reasons }
        })
    }
}

impl Source {
    fn ask<T>(&mut self, call: Call, open: impl FnOnce(Reply) -> Result<T, Malformed>) -> Result<T, Refusal> {
        match self.link.call(&call).map_err(Refusal::Unreachable)? {
            Reply::NotServing => Err(Refusal::NotServing),
            Reply::Off => Err(Refusal::Off),
            Reply::Gone(oldest) => Err(Refusal::Gone(oldest)),
            reply => open(reply).map_err(Refusal::Malformed),
        }
    }
}
