//! Who may ask a voter for what.
//!
//! A voter believes any record that it is shown, so showing one takes the same right as proposing one.

use register::{Ask, Chain, Record, Request};
use tls::{Identity, Role};
use types::{ClusterId, Grid};

use super::part::has_part;
use crate::message::MOST_VALUE_BYTES;

pub(super) struct Guard {
    pub cluster: ClusterId,
    pub grid: Grid,
}

impl Guard {
    /// Whether `caller` may make `request` of a voter whose latest record of that chain is `own`.
    pub fn allows(&self, caller: &Identity, request: &Request, own: Option<&Record>) -> bool {
        let is_allowed = self.is_sound(request) && self.has_right(caller, request, own);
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

    fn has_right(&self, caller: &Identity, request: &Request, own: Option<&Record>) -> bool {
        let Request { chain, base, shown, ask, .. } = request;
        if shown.is_none() && matches!(ask, Ask::Read | Ask::Survey) {
            return true;
        }
        let next = if let Ask::Accept(_, next) = ask { Some(next) } else { None };
        let begins = base.is_none_or(|base| next.is_some_and(|it| it.rank.generation != base.generation));
        match (caller.role(), chain) {
            // A steward finishes whatever others have left.
            (Role::Arbiter, _) => base.is_some(),
            // A person begins chains and changes voters, but only those with a part in a shard decide who its members are.
            (Role::Operator, Chain::Shard(_)) if !begins => {
                let current = shown.as_ref().or(own).filter(|it| Some(it.rank) == *base);
                next.zip(current).is_none_or(|(next, current)| next.value == current.value)
            }
            (Role::Operator, _) => true,
            (_, Chain::Shard(shard)) => {
                let stored = own.and_then(|it| it.configuration().ok());
                !begins && has_part(caller, self.grid, *shard, stored.as_ref())
            }
            (_, Chain::Cluster) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use register::{Ballot, DiskId, Life, Peer, Rank, Seat, Tag, VoterId, value_of};
    use types::{Configuration, Epoch, HashKey, Incarnation, Settings, ShardId};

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
        let request = Request { tag, chain: own.chain, base, shown, ask };
        let callers = [
            ("r0s0", Role::Node),
            ("r0s1", Role::Node),
            ("operator", Role::Operator),
            ("arbiter", Role::Arbiter),
        ];
        let may = |&(name, role): &_| {
            GUARD.allows(&Identity::new(GUARD.cluster, role, name).unwrap(), &request, Some(&own))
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
    fn a_mere_reader_shows_no_record_and_nobody_shows_another_clusters() {
        let show = |record: Record| who_may(Some(record.rank), Some(record), Ask::Read);
        assert_eq!(show(record(GUARD.cluster, 0, 5, 5)), ["r0s0", "operator", "arbiter"]);
        assert!(show(record(ClusterId(8), 0, 5, 5)).is_empty());
    }
}
