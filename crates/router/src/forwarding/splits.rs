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
