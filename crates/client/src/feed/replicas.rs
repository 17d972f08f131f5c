//! Asking one shard's replicas in turn, until one of them serves.
//!
//! Any of them may have been replaced by a spare. So the processes that could have taken a replica's place are asked too, after
//! the shard's home nodes.

use std::fmt::Write;
use std::thread;
use std::time::{Duration, Instant};

use net::{Link, NetError, Terms};
use tls::Identity;
use types::feed::{Block, Call, Page, Reply, ShardCall};
use types::{Malformed, NodeId, ShardId, Slot};

use super::shards::{Sightings, Splits};
use super::{FeedError, Sources, UNFITTING};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(20);
/// A failover is over sooner. Until then the other processes are not asked, as each that is down costs a timeout.
const SEARCH_AFTER: Duration = Duration::from_secs(1);

/// Why one replica did not answer a call.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    /// The call failed.
    #[error("{0}")]
    Unreachable(NetError),
    /// It is joining, cut off or in disagreement, or is repairing the file that was asked for.
    #[error("it is not serving")]
    NotServing,
    /// It is a spare, or has been replaced by one.
    #[error("it is no replica of this shard")]
    NoReplica,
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
    process: NodeId,
    shard: ShardId,
    link: Link<String>,
    splits: Splits,
    sightings: Sightings,
}

pub(super) struct Replicas {
    shard: ShardId,
    /// The one that answered last comes first.
    replicas: Vec<Source>,
    sources: Sources,
}

impl Replicas {
    pub fn new(sources: &Sources, shard: ShardId) -> Self {
        // A question that is put only once would never reach the spares that were added since the reader began.
        let sources = sources.successor().unwrap_or_else(|| sources.clone());
        let Sources { credentials, grid, addresses, .. } = &sources;
        let (mut order, seen) = (grid.search_order(shard), sources.sightings.of(shard));
        order.sort_by_key(|&process| !seen.contains(process));
        let replicas = order.into_iter().map(|process| {
            let identity = Identity::node(credentials.identity().cluster(), *grid, process);
            let index =
                process.spare_number().map_or(process.index(), |number| grid.size() + usize::from(number));
            let link = Link::new(addresses[index].clone(), identity, Terms::FEED, credentials.clone());
            Source {
                process,
                shard,
                link,
                splits: sources.splits.clone(),
                sightings: sources.sightings.clone(),
            }
        });
        Self { shard, replicas: replicas.collect(), sources }
    }

    /// Has each replica answer once. If too few are found, the home nodes and spares that did not answer stand for the rest.
    pub fn ask_each<T>(
        &mut self,
        call: Call,
        open: impl Fn(Reply) -> Result<T, Malformed>,
    ) -> Vec<(NodeId, Result<T, Refusal>)> {
        let (grid, mut found, mut silent) = (self.sources.grid, Vec::new(), Vec::new());
        for source in &mut self.replicas {
            let is_likely = source.process.is_spare() || grid.shard_of(source.process) == self.shard;
            match source.ask(call, &open) {
                Err(Refusal::NoReplica) => {}
                Err(refusal @ Refusal::Unreachable(_)) => {
                    silent.extend(is_likely.then_some((source.process, Err(refusal))));
                }
                answer => found.push((source.process, answer)),
            }
            if found.len() == grid.replicas.into() {
                return found;
            }
        }
        found.into_iter().chain(silent).take(grid.replicas.into()).collect()
    }

    /// Has the replica in `process` answer.
    pub fn ask_replica<T>(
        &mut self,
        process: NodeId,
        call: Call,
        open: impl FnOnce(Reply) -> Result<T, Malformed>,
    ) -> Result<T, Refusal> {
        let source = self.replicas.iter_mut().find(|source| source.process == process);
        source.ok_or(Refusal::NoReplica)?.ask(call, open)
    }

    /// The first reply that `open` takes. It gives up when waiting cannot help, or has not for long.
    pub fn ask<T>(
        &mut self,
        call: Call,
        mut open: impl FnMut(Reply) -> Result<T, Malformed>,
    ) -> Result<T, FeedError> {
        let began = Instant::now();
        loop {
            let (mut refusals, usual) = (Vec::new(), usize::from(self.sources.grid.replicas));
            for index in 0..self.replicas.len() {
                let has_moved = refusals.iter().any(|refusal| matches!(refusal, Refusal::NoReplica));
                if index == usual && !has_moved && began.elapsed() < SEARCH_AFTER.min(self.sources.patience) {
                    break;
                }
                match self.replicas[index].ask(call, &mut open) {
                    Ok(opened) => {
                        if index < usual {
                            self.replicas[..usual].rotate_left(index);
                        } else {
                            self.replicas[..=index].rotate_right(1);
                            // The searches for all children pass the same spares, which take only so many readers.
                            self.replicas[1..].iter_mut().for_each(|other| other.link.hang_up());
                        }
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
        let wrong_release =
            |it: &Refusal| if let Refusal::Unreachable(error) = it { error.wrong_release() } else { None };
        if let Some(why) = refusals.iter().find_map(wrong_release) {
            return Some(FeedError::WrongRelease(why));
        }
        // A replica that is down may have what the others lack. Once as many have answered as the shard has, none is down.
        let lacking = refusals.iter().filter(|refusal| matches!(refusal, Refusal::Off | Refusal::Gone(_)));
        if lacking.count() >= self.sources.grid.replicas.into() {
            let oldest = refusals
                .iter()
                .filter_map(|it| if let Refusal::Gone(slot) = it { Some(*slot) } else { None });
            return Some(oldest.min().map_or(FeedError::Off, |oldest| FeedError::Behind { shard, oldest }));
        }
        (waited >= self.sources.patience).then(|| {
            let mut reasons = String::new();
            for (copy, refusal) in self.replicas.iter().zip(refusals) {
                if !matches!(refusal, Refusal::NoReplica) {
                    _ = write!(reasons, "{}: {refusal}; ", self.sources.grid.name(copy.process));
                }
            }
            FeedError::NoReplicaServes { shard, reasons }
        })
    }
}

impl Source {
    fn ask<T>(&mut self, call: Call, open: impl FnOnce(Reply) -> Result<T, Malformed>) -> Result<T, Refusal> {
        let reply = match self.call(call)? {
            Reply::Page(page) if Block::unfinished(&page.blocks).is_some() => self.finish_block(page)?,
            // These speak for the shard's buckets only together with its children, of which another replica may not know yet.
            reply @ (Reply::Barrier(_) | Reply::Reach(_)) => self.call(Call::CHILDREN).and(Ok(reply))?,
            reply => reply,
        };
        open(reply).map_err(Refusal::Malformed)
    }

    /// Fetches the other pieces of a block that is too long for one page.
    fn finish_block(&mut self, first: Page) -> Result<Reply, Refusal> {
        let mut block = Vec::from(first.blocks);
        while let Some(after) = Block::unfinished(&block) {
            match self.call(Call::ReadOn { after, offset: block.len() as u64 })? {
                Reply::Page(next) if !next.blocks.is_empty() => block.extend_from_slice(&next.blocks),
                _ => return Err(Refusal::Malformed(UNFITTING)),
            }
        }
        Ok(Reply::Page(Page { blocks: block.into(), children: first.children }))
    }

    fn call(&mut self, call: Call) -> Result<Reply, Refusal> {
        let reply = self.link.call(&ShardCall { shard: self.shard, call });
        self.sightings.note(self.shard, self.process, !matches!(reply, Ok(Reply::NoReplica) | Err(_)));
        match reply.map_err(Refusal::Unreachable)? {
            Reply::NotServing => Err(Refusal::NotServing),
            Reply::NoReplica => Err(Refusal::NoReplica),
            Reply::Off => Err(Refusal::Off),
            Reply::Gone(oldest) => Err(Refusal::Gone(oldest)),
            Reply::Page(page) => {
                page.children.iter().for_each(|children| self.splits.learn(&children.splits));
                Ok(Reply::Page(page))
            }
            reply => Ok(reply),
        }
    }
}
