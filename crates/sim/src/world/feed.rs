//! A reader of the feed, with the client's own cursors and merge. It asks whichever copy the dice choose, be that
//! paused, cut off or about to be evicted, and all that it is ever given must be right.

use std::collections::BTreeMap;

use client::feed::{Change, Cursor, FeedPosition, Merge};
use wire::feed::{Call, Reach, Reply};
use wire::{AccountId, NodeId, ShardId, Slot};

use super::World;
use crate::failure::{Step, demand, fail};
use crate::judge::Expect;
use crate::scenario::Profile;

pub struct FeedReader {
    cursors: Vec<Cursor>,
    merge: Merge,
    changes: Vec<Change>,
    sums: BTreeMap<AccountId, i64>,
}

impl FeedReader {
    pub fn new(shards: u8) -> Self {
        let from = FeedPosition::start_of(Slot(0));
        Self {
            cursors: vec![Cursor::new(from); shards.into()],
            merge: Merge::new(shards, from),
            changes: Vec::new(),
            sums: BTreeMap::new(),
        }
    }

    fn take(&mut self, shard: ShardId, reply: Option<Reply>) -> Step {
        let Some(Reply::Page(page)) = reply else { return Ok(()) };
        match self.cursors[shard.index()].accept(page) {
            Ok(stretch) => self.merge.handle(shard, stretch),
            Err(error) => fail!(Feed, "{shard:?}: {error}"),
        }
        let known = self.changes.len();
        while self.merge.poll_slot(&mut self.changes).expect("a node wrote the block") {}
        for (index, change) in self.changes.iter().enumerate().skip(known) {
            let before = self.changes[..index].last();
            demand!(
                before.is_none_or(|it| it.position < change.position),
                Feed,
                "{change:?} follows {before:?}"
            );
            let sum = self.sums.entry(change.account).or_default();
            *sum += change.available_change;
            demand!(*sum == change.balance, Feed, "the changes sum to {sum} at {change:?}");
        }
        Ok(())
    }
}

impl World {
    /// Lost answers and copies that disagree are beyond what the feed promises.
    fn has_feed(&self) -> bool {
        self.scenario.tuning.feed_bytes > 0
            && self.scenario.profile != Profile::Divergence
            && self.judge.expect != Expect::LostAnswers
    }

    fn ask_feed(&self, node: NodeId, call: Call) -> Option<Reply> {
        let process = self.hosts[node.index()].process.as_ref()?;
        process.store.answer_reader(call, process.core.frontier()).ok()
    }

    fn reach_of(&self, node: NodeId) -> Option<Reach> {
        if let Reply::Reach(reach) = self.ask_feed(node, Call::Reach)? { Some(reach) } else { None }
    }

    /// Asks as many nodes as there are shards, each drawn at random.
    pub(super) fn read_feed(&mut self) -> Step {
        if !self.has_feed() {
            return Ok(());
        }
        for _ in self.grid().shard_ids() {
            let node = self.any_node();
            let shard = self.grid().shard_of(node);
            let reply = self.ask_feed(node, Call::Read(self.reader.cursors[shard.index()].after()));
            self.reader.take(shard, reply)?;
        }
        Ok(())
    }

    /// With every node serving and no traffic: copies fill their gaps, and the feed has every answer.
    pub fn audit_feed(&mut self) -> Step {
        if !self.has_feed() {
            return Ok(());
        }
        let (grid, budget) = (self.grid(), self.scenario.tuning.feed_bytes);
        let reaches =
            |world: &Self| grid.nodes().iter().map(|node| world.reach_of(node)).collect::<Option<Vec<_>>>();
        let has_overflowed = |all: &[Reach]| all.iter().any(|reach| reach.bytes > budget / 4 * 3);
        self.demand("the copies' feeds reach equally far", |world| {
            let is_level = |all: &[Reach], node: NodeId| {
                all[node.index()].oldest == all[grid.node(0, grid.shard_of(node)).index()].oldest
            };
            reaches(world)
                .is_some_and(|all| has_overflowed(&all) || grid.nodes().iter().all(|it| is_level(&all, it)))
        })?;
        let all = reaches(self).expect("they have just answered");
        if all.iter().any(|reach| reach.oldest > Slot(1)) {
            let was_harmed = self.hosts.iter().any(|host| host.wear.was_ever_harmed);
            demand!(was_harmed || has_overflowed(&all), Feed, "the feed has a hole without cause: {all:?}");
            return Ok(());
        }
        // The last answers are reads, which is what a real reader takes its end from.
        let decided = self.judge.at_nodes.attempts().iter().filter(|attempt| attempt.is_decided());
        let end = decided.map(|attempt| attempt.position.slot).max().expect("every node has decided a read");
        self.demand("the reader has caught up", |world| world.reader.merge.passed() >= end)?;
        self.compare_feed_with_answers()?;
        (0..grid.replicas).try_for_each(|replica| self.read_feed_again(replica))
    }

    fn compare_feed_with_answers(&self) -> Step {
        let changes = &self.reader.changes;
        for attempt in self.judge.at_nodes.attempts().iter().filter(|attempt| attempt.is_decided()) {
            let found = changes.binary_search_by_key(&attempt.position.into(), |change| change.position);
            let found = found.ok().map(|index| changes[index]);
            let (ask, told) =
                (&attempt.ask, found.map(|it| (it.account, it.id, it.kind, it.outcome, it.balance)));
            let expected = (ask.account, ask.id, ask.kind, attempt.outcome, attempt.balance);
            demand!(
                told == (!ask.is_read()).then_some(expected),
                Feed,
                "the feed has {found:?} for {attempt}"
            );
        }
        let mut requests: Vec<_> = changes.iter().map(|it| (it.account, it.id, it.kind.0)).collect();
        requests.sort_unstable();
        let repeated = requests.windows(2).find(|pair| pair[0] == pair[1]);
        demand!(repeated.is_none(), Feed, "the feed repeats {repeated:?}");
        Ok(())
    }

    /// One replica's files alone must give what the reader got from all.
    fn read_feed_again(&self, replica: u8) -> Step {
        let mut again = FeedReader::new(self.grid().shards);
        for shard in self.grid().shard_ids() {
            let mut last = None;
            while let after = again.cursors[shard.index()].after()
                && last.replace(after) != Some(after)
            {
                again.take(shard, self.ask_feed(self.grid().node(replica, shard), Call::Read(after)))?;
            }
        }
        let (first, second) = (&self.reader.changes, &again.changes);
        let is_same = first.starts_with(second) || second.starts_with(first);
        demand!(is_same, Feed, "replica {replica} has another feed than the reader got");
        Ok(())
    }
}
