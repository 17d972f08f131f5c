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
