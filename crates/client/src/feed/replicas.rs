//! Asking one shard's replicas in turn, until one of them serves.
//!
//! Any of them may have been replaced by a spare. So the processes that could have taken a replica's place are asked too, after
//! the shard's home nodes. Once one has been silent, the rest are hailed together, as a silent machine may have many of them.

use std::fmt::Write;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, unbounded};
use net::{Link, NetError, Terms};
use tls::Identity;
use types::feed::{Block, Call, Page, Reply, ShardCall};
use types::{Malformed, NodeId, ShardId, Slot};

use super::shards::{Sightings, Splits};
use super::{FeedError, Sources, UNFITTING};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(20);
/// A failover is over sooner. Until then the other processes are not asked, as each that is down costs a timeout.
const SEARCH_AFTER: Duration = Duration::from_secs(1);
/// A call that took this long to fail has waited for its timeout.
const SILENCE: Duration = Duration::from_secs(1);

/// The processes that were hailed, in the order in which they answered or failed to. One that is not worth asking has its refusal.
type Hailed = Receiver<(NodeId, Option<Refusal>)>;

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
        let (mut order, seen) = (sources.grid.search_order(shard), sources.sightings.of(shard));
        order.sort_by_key(|&process| !seen.contains(process));
        let replicas = order.into_iter().map(|process| Source::new(&sources, shard, process));
        Self { shard, replicas: replicas.collect(), sources }
    }

    /// Asks one of the processes from `index` on, and leaves it in that place. A round calls this for each index in turn.
    fn ask_next<T>(
        &mut self,
        index: usize,
        hailed: &mut Option<Hailed>,
        call: Call,
        open: impl FnOnce(Reply) -> Result<T, Malformed>,
    ) -> Result<T, Refusal> {
        if let Some((process, refusal)) = hailed.as_ref().and_then(|it| it.recv().ok()) {
            let rest = &mut self.replicas[index..];
            let place = rest.iter().position(|it| it.process == process).expect("each is hailed once");
            rest[..=place].rotate_right(1);
            refusal.map_or(Ok(()), Err)?;
        }
        let began = Instant::now();
        let answer = self.replicas[index].ask(call, open);
        if hailed.is_none() && matches!(answer, Err(Refusal::Unreachable(_))) && began.elapsed() >= SILENCE {
            *hailed = Some(self.hail(index + 1));
        }
        answer
    }

    /// Each gets a thread and a connection, which end with its answer or its timeout. One that gets no thread is asked last.
    fn hail(&self, first: usize) -> Hailed {
        let (sender, hailed) = unbounded();
        for &Source { process, .. } in &self.replicas[first..] {
            let (mut source, sender) = (Source::new(&self.sources, self.shard, process), sender.clone());
            _ = thread::Builder::new().name("feed-search".into()).spawn(move || {
                let is_final = |it: &Refusal| matches!(it, Refusal::Unreachable(_) | Refusal::NoReplica);
                let refusal = source.call(Call::CHILDREN).err().filter(is_final);
                drop(source);
                _ = sender.send((process, refusal));
            });
        }
        hailed
    }

    /// Has each replica answer once. If too few are found, the home nodes and spares that did not answer stand for the rest.
    pub fn ask_each<T>(
        &mut self,
        call: Call,
        open: impl Fn(Reply) -> Result<T, Malformed>,
    ) -> Vec<(NodeId, Result<T, Refusal>)> {
        let (grid, mut found, mut silent) = (self.sources.grid, Vec::new(), Vec::new());
        let (order, mut hailed) = (Vec::from_iter(self.replicas.iter().map(|it| it.process)), None);
        for index in 0..order.len() {
            let answer = self.ask_next(index, &mut hailed, call, &open);
            let source = &self.replicas[index];
            let is_likely = source.process.is_spare() || grid.shard_of(source.process) == self.shard;
            match answer {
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
        silent.sort_by_key(|(process, _)| order.iter().position(|it| it == process));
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
            let mut hailed = None;
            for index in 0..self.replicas.len() {
                let has_moved = refusals.iter().any(|refusal| matches!(refusal, Refusal::NoReplica));
                if index == usual && !has_moved && began.elapsed() < SEARCH_AFTER.min(self.sources.patience) {
                    break;
                }
                match self.ask_next(index, &mut hailed, call, &mut open) {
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
    fn new(sources: &Sources, shard: ShardId, process: NodeId) -> Self {
        let Sources { credentials, grid, addresses, splits, sightings, .. } = sources;
        let identity = Identity::node(credentials.identity().cluster(), *grid, process);
        let index =
            process.spare_number().map_or(process.index(), |number| grid.size() + usize::from(number));
        let link = Link::new(addresses[index].clone(), identity, Terms::FEED, credentials.clone());
        Self { process, shard, link, splits: splits.clone(), sightings: sightings.clone() }
    }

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

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use tls::fixture::{Fixture, GRID};
    use types::Grid;

    use super::*;

    /// In turn they would take 36 s, and together they take 4 s.
    #[test]
    fn many_silent_processes_cost_two_timeouts_and_not_one_each() {
        let (fixture, silent) = (Fixture::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let grid = Grid { spares: 16, ..GRID };
        let addresses = grid.with_disks().iter().map(|_| silent.local_addr().unwrap());
        let sources = Sources::new(fixture.credentials("settlement"), grid, addresses).unwrap();
        let began = Instant::now();
        let error = sources.with_patience(Duration::ZERO).lineage(ShardId(0)).unwrap_err().to_string();
        assert!(began.elapsed() < Terms::FEED.timeout * 12);
        assert!(
            grid.with_disks().iter().all(|it| error.contains(&format!("{}: ", grid.name(it)))),
            "{error}"
        );
    }
}
