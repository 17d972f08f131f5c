//! A voter with its log, which many connections' threads use at once.
//!
//! Whoever finds the log free writes every change that has piled up, with one sync. The others wait for that, or for the next. A mere
//! read does not wait, as members read their new epoch just while the voters store it.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use config::{Cluster, VoterConfig};
use register::{Chain, ChainState, Misses, Record, Reply, Request, Seat, Summary, Voter, VoterId};
use types::{Configuration, MachineTime, Moment, ReplicaId, VersionState};

use super::clock::Clock;
use super::log::Log;
use crate::ArbiterError;
use crate::message::{Roll, peer_of};
use crate::timing::{HUNG_WRITE, SLOW_WRITE, now};

const NEVER_POISONED: &str = "nothing panics while it has the voter's lock";

pub(crate) struct Store {
    folder: PathBuf,
    clock: Mutex<Clock>,
    state: Mutex<State>,
    synced: Condvar,
}

struct State {
    voter: Voter,
    /// What the next write will have.
    unwritten: BTreeMap<Chain, ChainState>,
    /// Taken by whoever writes, and not given back after a failure.
    log: Option<Log>,
    writes_begun: u64,
    writes_synced: u64,
    write_begun_at: Moment,
    has_failed: bool,
}

impl State {
    fn is_stuck_for(&self, span: Duration) -> bool {
        self.has_failed || (self.log.is_none() && now() - self.write_begun_at >= span)
    }
}

impl Store {
    /// Begins a new life of `voter`, on whatever its folder has.
    pub fn open(cluster: &Cluster, voter: &VoterConfig) -> Result<Self, ArbiterError> {
        let log = Log::open(&voter.data_dir, cluster.id, VoterId(voter.number), cluster.grid.shards.into())?;
        let (life, clock) = (log.life(), Clock::start(cluster.voter_machine(voter), log.clock_note().ok()));
        let state = State {
            voter: Voter::new(Seat { peer: peer_of(voter), life }, log.states().cloned())
                .heir_of(log.forebears()),
            unwritten: BTreeMap::new(),
            log: Some(log),
            writes_begun: 0,
            writes_synced: 0,
            write_begun_at: now(),
            has_failed: false,
        };
        Ok(Self {
            folder: voter.data_dir.clone(),
            clock: Mutex::new(clock),
            state: Mutex::new(state),
            synced: Condvar::new(),
        })
    }

    pub fn seat(&self) -> Seat {
        self.state().voter.seat().clone()
    }

    pub fn clock(&self) -> MachineTime {
        self.clock.lock().expect(NEVER_POISONED).read()
    }

    pub fn watch_clock(&self) {
        self.clock.lock().expect(NEVER_POISONED).watch();
    }

    /// They may be ahead of the disk.
    pub fn summaries(&self) -> Vec<Summary> {
        self.state().voter.summaries()
    }

    pub fn versions(&self) -> Option<VersionState> {
        self.state().voter.versions()
    }

    pub fn misses(&self) -> Misses {
        self.state().voter.misses()
    }

    pub fn roll(&self) -> Roll {
        let voter = &self.state().voter;
        let in_file = voter.directory().into_iter().flatten().map(|it| it.0).collect();
        let misses = voter.misses();
        let heard = voter.seats().filter(|it| !misses.lists(it)).map(|it| it.peer.id.0).collect();
        Roll { seated: voter.seats().map(|it| it.peer.id.0).collect(), heard, in_file }
    }

    pub fn syncs(&self) -> u64 {
        self.state().writes_synced
    }

    pub fn record(&self, chain: Chain) -> Option<Record> {
        self.state().voter.record(chain).cloned()
    }

    /// Answers the requests that `allows` lets through. Once a later record is durable, `tell` is given the earlier and that one.
    pub fn handle(
        &self,
        requests: &[Request],
        allows: impl Fn(&Request) -> bool,
        tell: fn(Option<&Record>, &Record),
    ) -> Result<Vec<Reply>, ArbiterError> {
        let (mut replies, mut learned) = (Vec::new(), Vec::new());
        for request in requests {
            if !allows(request) {
                continue;
            }
            let mut state = self.state();
            let before = state.voter.record(request.chain).cloned();
            replies.push(state.voter.handle(request, self.clock()));
            let later = state.voter.record(request.chain).filter(|&it| Some(it) != before.as_ref()).cloned();
            learned.extend(later.map(|it| (before, it)));
            for change in state.voter.take_changes() {
                state.unwritten.insert(change.chain, change);
            }
        }
        if !(requests.iter().all(Voter::needs_no_sync) && self.is_prompt()) {
            self.wait_for_disk()?;
        }
        learned.iter().for_each(|(before, record)| tell(before.as_ref(), record));
        Ok(replies)
    }

    fn is_prompt(&self) -> bool {
        !self.state().is_stuck_for(SLOW_WRITE)
    }

    /// Returns when every change up to now is durable, and the disk does not hang.
    pub fn wait_for_disk(&self) -> Result<(), ArbiterError> {
        let mut state = self.state();
        let awaited = state.writes_begun + u64::from(!state.unwritten.is_empty());
        while state.writes_synced < awaited || state.is_stuck_for(HUNG_WRITE) {
            if state.has_failed {
                return Err(ArbiterError::Disk(self.folder.clone(), io::Error::other("a write has failed")));
            }
            if state.log.is_none() {
                state = self.synced.wait(state).expect(NEVER_POISONED);
                continue;
            }
            let changes = std::mem::take(&mut state.unwritten).into_values().collect();
            state.writes_begun += 1;
            state = self.write(state, changes)?;
            state.writes_synced = state.writes_begun;
        }
        Ok(())
    }

    /// Writes and syncs no change, unless a write is under way. Otherwise an idle voter would learn that its disk has died only when
    /// the quorum needs it. No reply waits for this, unless it hangs.
    pub fn prove_disk(&self) -> Result<(), ArbiterError> {
        let state = self.state();
        if state.log.is_some() { self.write(state, Vec::new()).map(drop) } else { Ok(()) }
    }

    /// Appends to the log, which must be free, without the lock.
    fn write<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        changes: Vec<ChainState>,
    ) -> Result<MutexGuard<'a, State>, ArbiterError> {
        let mut log = state.log.take().expect("the caller has seen the log");
        state.write_begun_at = now();
        drop(state);
        let outcome = log.append(changes);
        state = self.state();
        self.synced.notify_all();
        state.has_failed = outcome.is_err();
        outcome.map_err(|error| ArbiterError::Disk(self.folder.clone(), error))?;
        state.log = Some(log);
        Ok(state)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NEVER_POISONED)
    }
}

/// All chains name their voters alike, so the cluster's speaks for them. That one is dropped is rare, and always said.
pub(super) fn announce(before: Option<&Record>, record: &Record) {
    for dropped in before.iter().flat_map(|it| &it.seats).filter(|it| record.seat(it.peer.id).is_none()) {
        tracing::info!("the record of {} no longer lists {}", record.chain, dropped.peer.id);
    }
    if record.chain == Chain::Cluster {
        let voters: Vec<_> = record.seats.iter().map(|seat| seat.peer.id.to_string()).collect();
        tracing::info!(
            "the cluster's record names the voters [{}], with f = {}",
            voters.join(", "),
            record.f
        );
    } else if before.is_some_and(|it| it.value != record.value)
        && let Ok(Configuration { shard, epoch, members, .. }) = record.configuration()
    {
        let name = |id: &ReplicaId| id.process_name(shard) + if id.is_witness() { " (witness)" } else { "" };
        let members: Vec<_> = members.keys().map(name).collect();
        tracing::info!("epoch {epoch} of shard {} has the members [{}]", shard.0, members.join(", "));
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use config::{Address, Draft};
    use register::{Ask, Ballot, Tag};
    use tempfile::TempDir;
    use types::{Grid, Incarnation, ShardId};

    use super::*;

    fn open() -> (TempDir, Store) {
        let (folder, at) = (tempfile::tempdir().unwrap(), |port| Address::new("127.0.0.1", port).unwrap());
        let draft = Draft::new(Grid::new(1, 1), &[[at(6), at(7)]], |_| [1, 2, 3, 4, 5].map(at));
        let cluster = draft.check(&folder.path().join("cluster.toml")).unwrap();
        (folder, Store::open(&cluster, &cluster.voters[0]).unwrap())
    }

    fn ask(store: &Store, shard: u16, ask: Ask) -> Result<Vec<Reply>, ArbiterError> {
        let (tag, chain) = (Tag { asker: Incarnation(1), step: 1 }, Chain::Shard(ShardId(shard)));
        store.handle(&[Request::new(tag, chain, None, None, ask)], |_| true, |_, _| {})
    }

    const PREPARE: Ask = Ask::Prepare(Ballot { counter: 1, proposer: Incarnation(1) });

    #[test]
    fn requests_that_come_during_a_write_wait_and_share_the_next_sync() {
        let (_folder, store) = &open();
        let busy = store.state().log.take();
        thread::scope(|scope| {
            let calls: Vec<_> =
                (0..50).map(|shard| scope.spawn(move || ask(store, shard, PREPARE).unwrap())).collect();
            while store.state().unwritten.len() < calls.len() {
                thread::yield_now();
            }
            assert!(calls.iter().all(|call| !call.is_finished()));
            store.state().log = busy;
            store.synced.notify_all();
        });
        assert_eq!((store.syncs(), store.state().log.as_ref().unwrap().states().count()), (1, 50));
    }

    #[test]
    fn a_read_does_not_wait_for_a_write_unless_that_is_slow() {
        let (_folder, store) = &open();
        store.state().log = None;
        store.state().writes_begun += 1;
        store.state().write_begun_at = Moment(u64::MAX);
        assert_eq!(ask(store, 0, Ask::Read).unwrap().len(), 1);
        store.state().write_begun_at = now();
        thread::sleep(SLOW_WRITE);
        assert!(!store.is_prompt());
    }

    #[test]
    fn a_mark_that_comes_with_a_shards_read_is_no_news_of_the_clusters_record() {
        let (_folder, store) = &open();
        let (tag, seat) = (Tag { asker: Incarnation(1), step: 1 }, store.state().voter.seat().clone());
        let record = Record::first(Chain::Cluster, Default::default(), 0, vec![seat]);
        store
            .handle(&[Request::new(tag, Chain::Cluster, None, Some(record), Ask::Read)], |_| true, |_, _| {})
            .unwrap();
        assert!(store.record(Chain::Cluster).is_some());

        let mark = Some(types::SlotMark { time: types::UnixTime(1), wall: types::UnixTime(1) });
        let read = Request { mark, ..Request::new(tag, Chain::Shard(ShardId(0)), None, None, Ask::Read) };
        let replies = store.handle(&[read], |_| true, |_, record| panic!("it tells of {record:?}"));
        assert_eq!(replies.unwrap()[0].mark, mark);
    }

    #[test]
    fn an_idle_voter_finds_that_its_disk_has_died() {
        let (_folder, store) = &open();
        store.prove_disk().unwrap();
        store.state().log.as_mut().unwrap().break_disk();
        assert!(store.prove_disk().is_err());
        assert!(store.wait_for_disk().is_err() && ask(store, 0, Ask::Survey).is_err());
    }

    #[test]
    fn after_a_failed_write_nothing_is_answered() {
        let (_folder, store) = &open();
        store.state().log.as_mut().unwrap().break_disk();
        assert!(ask(store, 0, Ask::Read).is_ok());
        for request in [PREPARE, PREPARE, Ask::Read] {
            assert!(matches!(ask(store, 0, request), Err(ArbiterError::Disk(..))));
        }
    }
}
