//! Following splits. A router's map is only a hint, as every ledger refuses what is not its own.
//!
//! The parent names its recruits while they still copy it, so an entry point has its sessions with them before the child is born.
//! Whatever then comes back from the parent as `moved`, or still waits for it, is dealt out again by the new map. A map only grows,
//! so no request goes round in a circle.
//!
//! Every member and standby of a shard tells each new session of that shard's children. A router that starts later thus finds them all,
//! even if no replica of the parent is up, since it then probes the standbys.

use protocol::transport::SplitNews;
use types::{Grid, Kind, Request, ShardId};

use super::route::Route;
use super::{Forwarder, ForwarderConfig};

impl Forwarder {
    /// The route to `shard`, which need not be known to exist.
    pub(super) fn make_route(&mut self, shard: ShardId) {
        while self.routes.len() <= shard.index() {
            self.routes.push(Route::new(&mut self.cx, ShardId(self.routes.len() as u16)));
        }
    }

    /// Takes up what the routes have heard, and then sends on what they have handed back.
    #[inline]
    pub(super) fn follow_splits(&mut self) {
        if self.shard_map.is_some() && !(self.cx.split_news.is_empty() && self.cx.strays.is_empty()) {
            std::mem::take(&mut self.cx.split_news).iter().for_each(|(&from, news)| self.learn(from, news));
            self.deal_out_strays();
        }
    }

    fn learn(&mut self, from: ShardId, news: &SplitNews) {
        let ForwarderConfig { grid, me, .. } = self.cx.config;
        let is_possible = |child: ShardId| grid.is_child(child) && child.index() < Grid::MAX_SHARDS;
        for &split in news.splits.iter().filter(|split| is_possible(split.child)) {
            if self.shard_map.as_mut().is_some_and(|map| map.learn(split)) {
                self.make_route(split.child.max(split.parent));
                self.routes[split.child.index()].begin_to_exist(&mut self.cx, grid.is_entry_point(me));
                self.routes[split.parent.index()].hand_back_queue(&mut self.cx);
                self.find_pacer_shards();
            }
        }
        if self.news_epochs.get(&from).is_some_and(|&newest| news.epoch < newest) {
            return;
        }
        self.news_epochs.insert(from, news.epoch);
        let mut given_up = self.unborn.remove(&from);
        for &(child, places) in news.children.iter().filter(|(child, _)| is_possible(*child)) {
            self.make_route(child);
            let route = &mut self.routes[child.index()];
            route.expect_on(&mut self.cx, places, grid.is_entry_point(me));
            self.unborn.extend((!route.exists()).then_some((from, child)));
            given_up.take_if(|it| *it == child);
        }
        if let Some(route) = given_up.map(|child| &mut self.routes[child.index()]).filter(|it| !it.exists()) {
            route.expect_on(&mut self.cx, Default::default(), false);
        }
    }

    fn deal_out_strays(&mut self) {
        let Some(map) = &self.shard_map else { return };
        for (from, pending) in std::mem::take(&mut self.cx.strays) {
            // Budgets are the shard's, whatever account their command names.
            let owner =
                |it: &Request| if it.kind == Kind::RAISE_BUDGETS { from } else { map.shard_for(it.account) };
            for (shard, part) in pending.sort_by(owner) {
                self.routes[shard.index()].take_over(&mut self.cx, part);
                self.stirred = self.stirred.with(shard);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::transport::session::ShardView;
    use protocol::{Batch, Reply};
    use types::{
        AccountId, Answer, Buckets, Epoch, HashKey, NodeId, NodeSet, Outcome, Position, ReplicaId,
        ReplicaSet, RequestId, Requests, ShardMap, Slot, Split, Ticket,
    };

    use super::super::tests::{at, forwarder_in};
    use super::*;

    const GRID: Grid = Grid { replicas: 1, shards: 1, routers: 0, spares: 2 };
    const PARENT: ShardId = ShardId(0);
    /// Its number leaves a gap.
    const CHILD: ShardId = ShardId(3);

    fn id_in(shard: ShardId, process: NodeId) -> ReplicaId {
        GRID.replica_id(process, shard).unwrap()
    }

    /// A router whose own process plays the replica of every shard.
    fn router() -> Forwarder {
        let mut router = forwarder_in(GRID, NodeId(0));
        router.shard_map = Some(ShardMap::new(HashKey::derived_from(b"any"), 1));
        serve(&mut router, PARENT);
        router
    }

    fn serve(router: &mut Forwarder, shard: ShardId) {
        let (me, epoch) = (id_in(shard, NodeId(0)), Epoch(1));
        let members = ReplicaSet::only(me);
        let replacements = (ReplicaSet::EMPTY, members);
        let view = ShardView { epoch, members, replacements, is_serving: true, ..ShardView::default() };
        router.routes[shard.index()].handle_local_view(&mut router.cx, me, view);
    }

    fn tell(router: &mut Forwarder, news: SplitNews) {
        router.cx.note_splits(PARENT, news);
        router.follow_splits();
    }

    fn split(router: &mut Forwarder) {
        let split = Split {
            parent: PARENT,
            child: CHILD,
            first_bucket: Buckets::ALL.middle().unwrap(),
            cut: Slot(1),
        };
        tell(router, SplitNews { splits: vec![split], ..SplitNews::default() });
        serve(router, CHILD);
    }

    /// Each has its account's number for a ticket.
    fn send_payments(router: &mut Forwarder) {
        for number in 0..20 {
            let (id, account) = (RequestId(1), AccountId(number));
            router.handle_request(
                PARENT,
                Ticket(number),
                Request { kind: Kind::AUTHORIZE, id, account, amount: 1, payload: &[] },
            );
        }
    }

    fn take_batch(router: &mut Forwarder, shard: ShardId) -> Batch {
        let mut batches = Vec::new();
        router.routes[shard.index()]
            .submit_locally(&mut router.cx, id_in(shard, NodeId(0)), |it| batches.push(it));
        assert_eq!(batches.len(), 1);
        batches.remove(0)
    }

    fn owner(router: &Forwarder, account: u64) -> ShardId {
        router.shard_map().unwrap().shard_for(AccountId(account))
    }

    /// Answers the shard's own requests with `outcome`.
    fn answer(
        router: &mut Forwarder,
        shard: ShardId,
        batch: &Batch,
        outcome: Outcome,
        was_framed_before: bool,
    ) {
        let (mut results, first) = (Vec::new(), Position::default());
        for request in Requests::new(&batch.commands) {
            let outcome = if owner(router, request.account.0) == shard { outcome } else { Outcome::MOVED };
            Answer::undecided(outcome).encode_result(first, &mut results);
        }
        let reply = Reply::Applied { first, results: results.into(), was_framed_before };
        router.routes[shard.index()].handle_reply(
            &mut router.cx,
            id_in(shard, NodeId(0)),
            batch.attempt,
            reply,
        );
        router.follow_splits();
    }

    #[test]
    fn a_moved_request_gets_the_childs_answer_but_no_refusal_if_it_may_have_been_committed_before_the_split()
    {
        for (was_framed_before, given, reported) in [
            (true, Outcome::OK, Outcome::OK),
            (false, Outcome::TOO_OLD, Outcome::TOO_OLD),
            (true, Outcome::TOO_OLD, Outcome::UNKNOWN),
        ] {
            let (router, mut outcomes) = (&mut router(), Vec::new());
            send_payments(router);
            let first = take_batch(router, PARENT);
            split(router);
            answer(router, PARENT, &first, Outcome::FROZEN, was_framed_before);
            let second = take_batch(router, CHILD);
            answer(router, CHILD, &second, given, false);
            router.poll_verdicts(|verdict, results| {
                outcomes.extend((verdict.ticket.0..).zip(verdict.answers(results).map(|it| it.outcome)))
            });
            outcomes.sort_unstable();
            let expected = |account| if owner(router, account) == CHILD { reported } else { Outcome::FROZEN };
            assert_eq!(outcomes, Vec::from_iter((0..20).map(|account| (account, expected(account)))));
            assert!(router.is_idle());
        }
    }

    #[test]
    fn requests_that_wait_for_the_parent_go_straight_to_their_new_shard() {
        let router = &mut router();
        send_payments(router);
        split(router);
        for shard in [PARENT, CHILD] {
            let batch = take_batch(router, shard);
            let accounts = Requests::new(&batch.commands).map(|request| request.account.0);
            assert!(accounts.eq((0..20).filter(|&account| owner(router, account) == shard)));
        }
    }

    #[test]
    fn a_recruit_is_dialled_until_its_split_is_given_up_and_is_never_missed() {
        let (router, recruit) = (&mut router(), NodeId::spare(1));
        let dialled = |router: &mut Forwarder, millis: std::ops::Range<u64>| {
            let mut nodes = NodeSet::EMPTY;
            for now in millis.map(at) {
                router.advance(now);
                nodes = nodes | std::iter::from_fn(|| router.poll_datagram(now, &mut Vec::new())).collect();
            }
            nodes
        };
        let children = vec![(CHILD, ReplicaSet::only(id_in(CHILD, recruit)))];
        let preparing = SplitNews { epoch: Epoch(2), children, ..SplitNews::default() };
        tell(router, preparing.clone());
        assert_eq!(dialled(router, 0..1_000), NodeSet::only(recruit));
        assert!(router.reaches_every_shard());
        tell(router, SplitNews { epoch: Epoch(3), ..SplitNews::default() });
        tell(router, preparing);
        assert_eq!(dialled(router, 1_000..2_000), NodeSet::EMPTY);
    }
}
