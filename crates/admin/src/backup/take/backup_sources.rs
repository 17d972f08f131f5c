//! Asking whichever replica of a shard will answer, at a set rate.
//!
//! A replica whose reply is slow is left for the next, which may be faster. Once all have had their turn the time for a reply
//! doubles, so the backup ends up with about the fastest, however slow that is. One whose replies come in time, but that falls behind
//! its log, is left as [`Ranking`] says.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use config::{Address, Cluster};
use net::{Link, Terms};
use protocol::transport::Ranking;
use protocol::{BackupReadRequest, CopyReply};
use server::{PEER_TERMS, PeerCall, PeerReply};
use storage::{Checkpoint, PartId};
use tls::Credentials;
use types::{Entry, HashKey, Point, Scope, Settings, ShardId, Slot, Split, UnixTime};

use super::Limits;
use super::outage::Outage;
use crate::backup::BackupError;

/// Committed entries, and whether they are all that there were.
pub struct LogRange {
    pub entries: Vec<Entry>,
    pub is_level: bool,
}

/// Each with its name.
type Sources = VecDeque<(String, Link<Address>)>;

/// The replicas of one shard. Only the first is asked, until it fails or is slow.
pub struct BackupSources {
    shard: ShardId,
    replicas: Sources,
    /// The spares and nodes that may have replaced one of them.
    others: Sources,
    limits: Limits,
    next_call: Instant,
    /// The time for a reply, before any has been slow.
    first_patience: Duration,
    slow_calls: u32,
    ranking: Ranking<String>,
    slow_turns: usize,
    began: Instant,
    splits: BTreeSet<Split>,
}

impl BackupSources {
    pub fn of(cluster: &Cluster, shard: ShardId, credentials: &Credentials, limits: Limits) -> Self {
        Self::waiting(PEER_TERMS.timeout, cluster, shard, credentials, limits)
    }

    /// The same, but a replica is left once it has been silent for the `timeout`.
    pub fn waiting(
        timeout: Duration,
        cluster: &Cluster,
        shard: ShardId,
        credentials: &Credentials,
        limits: Limits,
    ) -> Self {
        let terms = Terms { timeout, ..PEER_TERMS };
        let link = |id| {
            let node = cluster.node(id);
            let link = Link::new(node.transfer.clone(), cluster.identity_of(id), terms, credentials.clone());
            (node.name.clone(), link)
        };
        let mut replicas: VecDeque<_> = cluster.grid.search_order(shard).into_iter().map(link).collect();
        let others = replicas.split_off(replicas.len().min(cluster.grid.replicas.into()));
        Self::new(shard, replicas, others, limits)
    }

    fn new(shard: ShardId, replicas: Sources, others: Sources, limits: Limits) -> Self {
        Self {
            shard,
            replicas,
            others,
            limits,
            next_call: Instant::now(),
            first_patience: PEER_TERMS.timeout,
            slow_calls: 0,
            ranking: Ranking::default(),
            slow_turns: 0,
            began: Instant::now(),
            splits: BTreeSet::new(),
        }
    }

    /// How often it has left a replica for being slow. Going round them more than once does not count.
    pub fn slow_sources(&self) -> u32 {
        self.slow_calls + self.slow_turns.min(self.count()) as u32
    }

    fn patience(&self) -> Duration {
        self.first_patience.saturating_mul(2_u32.saturating_pow(self.slow_calls / self.replicas.len() as u32))
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Every split that comes before some checkpoint or entry that it has fetched.
    pub fn splits(&self) -> impl Iterator<Item = Split> {
        self.splits.iter().copied()
    }

    fn learn(&mut self, scope: Option<&Scope>) {
        self.splits.extend(scope.iter().flat_map(|scope| &scope.splits));
    }

    pub(super) fn outage_from_now(&self) -> Outage {
        Outage::from_now(self.shard, self.limits.longest_outage)
    }

    /// The replica that was last asked.
    pub fn name(&self) -> &str {
        &self.replicas[0].0
    }

    /// How many replicas the shard should have.
    pub fn count(&self) -> usize {
        self.replicas.len()
    }

    /// Asks the process of this name next, if it is one of them.
    pub fn turn_to(&mut self, name: &str) {
        if let Some(place) = self.others.iter().position(|(other, _)| other == name) {
            self.others.rotate_left(place);
            self.exchange_first();
        }
        self.replicas.rotate_left(self.replicas.iter().position(|(other, _)| other == name).unwrap_or(0));
    }

    pub fn turn_to_next(&mut self) {
        self.replicas.rotate_left(1);
    }

    /// One replica may have published a checkpoint that a slower one has yet to compare (Rule 4). The oldest is no such one.
    /// Those before the slot `first` are of no use.
    pub fn turn_to_oldest_checkpoint(&mut self, first: Slot) {
        let (call, patience) =
            (PeerCall::BackupRead(self.shard, BackupReadRequest::Checkpoint), self.patience());
        let slots = self.replicas.iter_mut().enumerate().filter_map(|(place, (_, link))| {
            let began = Instant::now();
            match link.call_watching(&call, &mut || began.elapsed() <= patience) {
                Ok(PeerReply::Copy(CopyReply::Checkpoint(it))) if it.image.applied.slot >= first => {
                    Some((it.image.applied.slot, place))
                }
                _ => None,
            }
        });
        let oldest = slots.min().map_or(0, |(_, place)| place);
        self.replicas.rotate_left(oldest);
    }

    /// Asks every process that may be a replica whether its log goes on from `end`, and turns to one whose log does. Otherwise it tells how
    /// many have a log that does not.
    pub fn turn_to_log_after(&mut self, end: Point) -> Result<(), usize> {
        let request = BackupReadRequest::Committed { after: end.slot, needed: end.slot.next() };
        let (call, patience, began) =
            (&PeerCall::BackupRead(self.shard, request), self.patience(), Instant::now());
        let ask = |(name, link): &mut (String, Link<Address>)| match link
            .call_watching(call, &mut || began.elapsed() <= patience)
        {
            Ok(PeerReply::Copy(CopyReply::Committed { entries, .. })) => {
                Some(entries.first().is_none_or(|it| it.follows(end)).then(|| name.clone()))
            }
            Ok(PeerReply::Copy(CopyReply::Gone)) => Some(None),
            _ => None,
        };
        let replies: Vec<Option<String>> = thread::scope(|scope| {
            let all = self.replicas.iter_mut().chain(&mut self.others);
            let calls = Vec::from_iter(all.map(|source| scope.spawn(|| ask(source))));
            calls.into_iter().filter_map(|call| call.join().expect("a call does not panic")).collect()
        });
        replies.iter().flatten().next().map(|name| self.turn_to(name)).ok_or(replies.len())
    }

    pub fn hash_key(&mut self) -> Result<HashKey, BackupError> {
        self.ask(BackupReadRequest::HashKey, |reply| match reply {
            CopyReply::HashKey(key) => Some(key),
            _ => None,
        })
    }

    pub fn settings(&mut self) -> Result<Settings, BackupError> {
        self.ask(BackupReadRequest::Settings, |reply| match reply {
            CopyReply::Settings(settings) => Some(settings),
            _ => None,
        })
    }

    pub fn checkpoint(&mut self) -> Result<Arc<Checkpoint>, BackupError> {
        let checkpoint = self.ask(BackupReadRequest::Checkpoint, |reply| match reply {
            CopyReply::Checkpoint(checkpoint) if checkpoint.is_consistent() => Some(checkpoint),
            _ => None,
        })?;
        self.learn(checkpoint.image.scope.as_deref());
        Ok(checkpoint)
    }

    /// `None` if the replica does not have it, or no longer.
    pub fn part(&mut self, id: PartId) -> Result<Option<Bytes>, BackupError> {
        let part = self.ask(BackupReadRequest::Part(id), |reply| match reply {
            CopyReply::Part(bytes) if PartId::of(&bytes) == id => Some(Some(bytes)),
            CopyReply::Gone => Some(None),
            _ => None,
        })?;
        self.spend(part.as_ref().map_or(0, Bytes::len));
        Ok(part)
    }

    /// `None` if the replica's log does not reach back to there. An idle shard commits an entry to get as far as `needed`.
    pub fn entries_after(&mut self, after: Slot, needed: Slot) -> Result<Option<LogRange>, BackupError> {
        let log_range = self.ask(BackupReadRequest::Committed { after, needed }, |reply| match reply {
            CopyReply::Committed { entries, is_level } => Some(Some(LogRange { entries, is_level })),
            CopyReply::Gone => Some(None),
            _ => None,
        })?;
        let entries = log_range.iter().flat_map(|log_range| &log_range.entries);
        self.learn(entries.clone().next_back().and_then(Entry::scope).as_ref());
        self.spend(entries.map(|entry| entry.body.len()).sum());
        log_range.iter().for_each(|range| self.weigh(range));
        Ok(log_range)
    }

    /// Turns to a better replica, if the one that has brought this `range` is slower than its log.
    fn weigh(&mut self, range: &LogRange) {
        let name = self.name().to_owned();
        let Some(last) = range.entries.last().filter(|_| !range.is_level) else {
            return self.ranking.note_level(&name);
        };
        let others = self.replicas.iter().skip(1).map(|(other, _)| other.clone());
        if let Some(better) =
            self.ranking.note_behind(&name, self.began.elapsed(), last.slot_time - UnixTime(0), others)
        {
            tracing::info!("{name} falls behind its own log, so the copy goes on from {better}");
            self.turn_to(&better);
            self.slow_turns += 1;
        }
    }

    /// The first is down or slow, or has hung up because it is no replica. Another process may have its place by now.
    fn exchange_first(&mut self) {
        if let Some(other) = self.others.pop_front() {
            self.others.push_back(std::mem::replace(&mut self.replicas[0], other));
        }
    }

    fn spend(&mut self, bytes: usize) {
        self.next_call += Duration::from_secs_f64(bytes as f64 / self.limits.bytes_per_s as f64);
    }

    /// `open` gives `None` for a reply that is of no use.
    fn ask<T>(
        &mut self,
        request: BackupReadRequest,
        open: impl Fn(CopyReply) -> Option<T>,
    ) -> Result<T, BackupError> {
        thread::sleep(self.next_call.saturating_duration_since(Instant::now()));
        self.next_call = Instant::now();
        let mut outage = self.outage_from_now();
        loop {
            let (began, patience, mut is_slow) = (Instant::now(), self.patience(), false);
            let (name, link) = &mut self.replicas[0];
            let reply = link.call_watching(&PeerCall::BackupRead(self.shard, request), &mut || {
                is_slow = began.elapsed() > patience;
                !is_slow
            });
            let trouble = match reply {
                Ok(PeerReply::Copy(reply)) => match open(reply) {
                    Some(opened) => return Ok(opened),
                    None => format!("{name} is not a member"),
                },
                Ok(_) => format!("{name} does not serve backups"),
                Err(error) => {
                    error.wrong_release().map_or(Ok(()), Err)?;
                    let trouble = format!("{name}: {error}");
                    if is_slow {
                        tracing::info!("{name} takes over {} s for a reply", patience.as_secs());
                        (self.slow_calls, outage) = (self.slow_calls + 1, self.outage_from_now());
                    }
                    self.exchange_first();
                    trouble
                }
            };
            tracing::debug!("turning to another replica, because {trouble}");
            self.turn_to_next();
            outage.wait(&trouble)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use net::Server;
    use tls::fixture::Fixture;

    use super::*;

    fn part() -> Bytes {
        vec![7; 4 << 20].into()
    }

    /// A replica whose link carries 16 KiB after each `pause`.
    fn replica(fixture: &Fixture, name: &str, pause: Duration) -> (String, Link<Address>) {
        let [near, far] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [relay, address] = [&near, &far].map(|it| it.local_addr().unwrap());
        let credentials = fixture.credentials(name);
        let (identity, server) =
            (credentials.identity().clone(), Server::new(far, PEER_TERMS, credentials, 64).unwrap());
        thread::spawn(|| server.run(|_, _: PeerCall| Some(PeerReply::Copy(CopyReply::Part(part())))));
        thread::spawn(move || {
            for mut caller in near.incoming().flatten() {
                let mut server = TcpStream::connect(address).unwrap();
                let [mut from, mut to] = [&caller, &server].map(|it| it.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut from, &mut to));
                thread::spawn(move || {
                    let mut bytes = [0; 16 << 10];
                    while let Ok(read @ 1..) = server.read(&mut bytes)
                        && caller.write_all(&bytes[..read]).is_ok()
                    {
                        thread::sleep(pause);
                    }
                });
            }
        });
        let relay = relay.to_string().parse().unwrap();
        (name.into(), Link::new(relay, identity, PEER_TERMS, fixture.credentials("backup")))
    }

    /// Which of two replicas with these pauses, in milliseconds, gives a part.
    fn source_of_a_part(pauses: [u64; 2]) -> String {
        let fixture = Fixture::default();
        let replicas = ["r0s0", "r1s0"].into_iter().zip(pauses.map(Duration::from_millis));
        let replicas = replicas.map(|(name, pause)| replica(&fixture, name, pause)).collect();
        let limits = Limits { bytes_per_s: u64::MAX, longest_outage: Duration::from_secs(60) };
        let mut sources = BackupSources::new(ShardId(0), replicas, Sources::new(), limits);
        sources.first_patience = Duration::from_millis(50);
        assert!(sources.part(PartId::of(&part())).unwrap() == Some(part()));
        sources.name().into()
    }

    #[test]
    fn a_slow_replica_is_left_for_a_fast_one() {
        assert_eq!(source_of_a_part([200, 0]), "r1s0");
    }

    #[test]
    fn if_every_replica_is_slow_the_faster_one_gets_the_time_that_it_needs() {
        assert_eq!(source_of_a_part([2, 200]), "r0s0");
    }
}
