//! Who may ask a voter for what.
//!
//! A voter believes any record that it is shown, so showing one takes the same right as proposing one.

use register::{Ask, Chain, Record, Request};
use tls::{Identity, Role};
use types::{ClusterId, Configuration, Grid};

use super::part::has_part;
use crate::message::MOST_VALUE_BYTES;

/// Gives the voter's latest record of a chain.
type Records<'a> = &'a dyn Fn(Chain) -> Option<Record>;

pub(super) struct Guard {
    pub cluster: ClusterId,
    pub grid: Grid,
}

impl Guard {
    /// Whether `caller` may make `request` of a voter that has these `records`.
    pub fn allows(&self, caller: &Identity, request: &Request, records: Records) -> bool {
        let is_allowed = self.is_sound(request) && self.has_right(caller, request, records);
        if !is_allowed {
            tracing::debug!("refused {caller} a request about {}", request.chain);
        }
        is_allowed
    }

    fn is_sound(&self, Request { chain, base, shown, ask, .. }: &Request) -> bool {
        let belongs = |record: &Record| {
            let has_fitting_value = match *chain {
                Chain::Cluster => true,
                Chain::Shard(shard) => {
                    record.configuration().is_ok_and(|it| (it.cluster, it.shard) == (self.cluster, shard))
                }
            };
            record.chain == *chain
                && record.is_plausible()
                && record.value.len() <= MOST_VALUE_BYTES
                && has_fitting_value
        };
        let is_sound_ask = match ask {
            Ask::Accept(_, next) => belongs(next) && Some(next.rank) > *base,
            _ => true,
        };
        is_sound_ask && shown.as_ref().is_none_or(|it| belongs(it) && Some(it.rank) == *base)
    }

    fn has_right(&self, caller: &Identity, request: &Request, records: Records) -> bool {
        let Request { chain, base, shown, ask, mark, .. } = request;
        if mark.is_some() && !matches!(caller.role(), Role::Node | Role::Spare | Role::Arbiter) {
            return false;
        }
        if shown.is_none() && matches!(ask, Ask::Read | Ask::Survey) {
            return true;
        }
        let next = if let Ask::Accept(_, next) = ask { Some(next) } else { None };
        let begins = base.is_none_or(|base| next.is_some_and(|it| it.rank.generation != base.generation));
        let own = records(*chain);
        match (caller.role(), chain) {
            // A steward finishes whatever others have left.
            (Role::Arbiter, _) => base.is_some(),
            // A person begins chains and changes voters, but only those with a part in a shard decide who its members are.
            (Role::Operator, Chain::Shard(_)) if !begins => {
                let current = shown.as_ref().or(own.as_ref()).filter(|it| Some(it.rank) == *base);
                next.zip(current).is_none_or(|(next, current)| next.value == current.value)
            }
            (Role::Operator, _) => true,
            (_, Chain::Shard(shard)) => {
                let stored = own.and_then(|it| it.configuration().ok());
                let Some(parent) = stored.as_ref().and_then(|it| it.reserved_for) else {
                    return !begins && has_part(caller, self.grid, *shard, stored.as_ref());
                };
                // A child begins only as its parent's record says. A voter that has yet to learn of the split is asked again.
                let parent = records(Chain::Shard(parent)).and_then(|it| it.configuration().ok());
                let first = parent.as_ref().and_then(|it| it.child(*shard));
                let is_given = |it: Configuration| {
                    it.is_reservation() || first.is_some_and(|first| it == *first || it.succeeds(first))
                };
                let is_sound = next.is_none_or(|it| it.configuration().is_ok_and(is_given));
                !begins && is_sound && has_part(caller, self.grid, *shard, first)
            }
            (_, Chain::Cluster) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use register::{Ballot, DiskId, Life, Peer, Rank, Seat, Tag, VoterId, value_of};
    use types::{Epoch, HashKey, Incarnation, Settings, ShardId, SlotMark, UnixTime};

    use super::*;

    const GUARD: Guard =
        Guard { cluster: ClusterId(7), grid: Grid { replicas: 2, shards: 2, routers: 0, spares: 0 } };

    fn record(cluster: ClusterId, generation: u64, version: u64, epoch: u64) -> Record {
        let genesis = Configuration::genesis(cluster, ShardId(0), Settings::default(), HashKey::new([1; 16]));
        let peer = Peer { id: VoterId(0), address: String::new() };
        let seats = vec![Seat { peer, life: Life { incarnation: Incarnation(1), disk: DiskId(1) } }];
        let value = value_of(&Configuration { epoch: Epoch(epoch), ..genesis });
        Record {
            chain: Chain::Shard(ShardId(0)),
            rank: Rank { generation, version, name: 0 },
            value,
            f: 0,
            seats,
        }
    }

    /// Of a node of the shard, one of another, an operator and a voter, those who may.
    fn who_may(base: Option<Rank>, shown: Option<Record>, ask: Ask) -> Vec<&'static str> {
        let (own, tag) = (record(GUARD.cluster, 0, 0, 0), Tag { asker: Incarnation(1), step: 1 });
        let request = Request::new(tag, own.chain, base, shown, ask);
        let callers = [
            ("r0s0", Role::Node),
            ("r0s1", Role::Node),
            ("operator", Role::Operator),
            ("arbiter", Role::Arbiter),
        ];
        let may = |&(name, role): &_| {
            GUARD.allows(&Identity::new(GUARD.cluster, role, name).unwrap(), &request, &|_| Some(own.clone()))
        };
        callers.into_iter().filter(may).map(|it| it.0).collect()
    }

    #[test]
    fn only_an_operator_begins_a_chain_and_only_a_shards_own_nodes_swap() {
        let (base, ballot) = (Some(Rank::default()), Ballot::default());
        let accept = |generation, epoch| {
            who_may(base, None, Ask::Accept(ballot, record(GUARD.cluster, generation, 1, epoch)))
        };
        assert_eq!(who_may(None, None, Ask::Read).len(), 4);
        assert_eq!(who_may(None, None, Ask::Prepare(ballot)), ["operator"]);
        assert_eq!(accept(0, 1), ["r0s0", "arbiter"]);
        assert_eq!(accept(0, 0), ["r0s0", "operator", "arbiter"]);
        assert_eq!(accept(1, 1), ["operator", "arbiter"]);
    }

    #[test]
    fn a_reservation_gives_way_only_to_the_child_that_the_parents_record_has() {
        let guard = Guard { grid: Grid { spares: 1, ..GUARD.grid }, ..GUARD };
        let (unsplit, child) = (record(GUARD.cluster, 0, 0, 0), ShardId(2));
        let parent = unsplit.configuration().unwrap();
        let with = |version, it: &Configuration| Record {
            chain: Chain::Shard(it.shard),
            value: value_of(it),
            ..record(GUARD.cluster, 0, version, 0)
        };
        let first = Configuration { shard: child, epoch: Epoch(4), ..parent.clone() };
        let split = with(1, &Configuration { children: vec![first.clone()], ..parent.clone() });
        let reserved = with(0, &parent.reservation(child));
        let may_swap = |next: &Configuration, of_parent: &Record| {
            let (tag, ask) =
                (Tag { asker: Incarnation(1), step: 1 }, Ask::Accept(Ballot::default(), with(1, next)));
            let request = Request::new(tag, reserved.chain, Some(reserved.rank), None, ask);
            let records = |chain| [&reserved, of_parent].into_iter().find(|it| it.chain == chain).cloned();
            guard.allows(&Identity::new(GUARD.cluster, Role::Spare, "spare0").unwrap(), &request, &records)
        };
        assert!(may_swap(&first, &split));
        assert!(!may_swap(&first, &unsplit));
        assert!(!may_swap(&Configuration { slot_offset: 1, ..first.clone() }, &split));
    }

    #[test]
    fn only_those_who_close_slots_and_the_voters_tell_a_mark() {
        let mark = Some(SlotMark { time: UnixTime(9), wall: UnixTime(1) });
        let tag = Tag { asker: Incarnation(1), step: 1 };
        let request = Request { mark, ..Request::new(tag, Chain::Shard(ShardId(0)), None, None, Ask::Read) };
        let may = |(name, role)| {
            GUARD.allows(&Identity::new(GUARD.cluster, role, name).unwrap(), &request, &|_| None)
        };
        assert_eq!(
            [("r0s1", Role::Node), ("spare0", Role::Spare), ("arbiter", Role::Arbiter)].map(may),
            [true; 3]
        );
        assert_eq!([("router0", Role::Router), ("operator", Role::Operator)].map(may), [false; 2]);
    }

    #[test]
    fn a_mere_reader_shows_no_record_and_nobody_shows_another_clusters() {
        let show = |record: Record| who_may(Some(record.rank), Some(record), Ask::Read);
        assert_eq!(show(record(GUARD.cluster, 0, 5, 5)), ["r0s0", "operator", "arbiter"]);
        assert!(show(record(ClusterId(8), 0, 5, 5)).is_empty());
    }
}
