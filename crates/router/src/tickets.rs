//! What a request's ticket stands for: where its answer must go, and how much of the in-flight limit that frees.

use slab::Slab;
use types::gateway::Tag;
use types::{Grid, ShardId, Ticket};

use crate::response_batch::RequestGroup;

/// Where a request came from. It travels to the core and back as a [`Ticket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub io_thread: u8,
    /// The connection's place with its I/O thread.
    pub connection_index: usize,
    pub party: RequestGroup,
    /// Whose room it has taken.
    pub shard: ShardId,
    pub tag: Tag,
    /// How much of that room: its [`types::Request::cost`].
    pub cost: u32,
}

impl Origin {
    /// How many I/O threads a ticket can tell apart.
    pub const IO_THREADS: usize = 1 << 6;
    /// How many seats of one I/O thread it can, while leaving the highest tickets to the node itself.
    pub const MAX_CONNECTIONS: usize = (1 << 15) - 1;
    const PARTIES: usize = 1 << RequestGroup::BITS;
}

/// Set in a ticket whose low 32 bits are a key of [`Tickets::costly`], and not the tag itself.
const IS_COSTLY: u64 = 1 << 63;
const PLACES: u64 = (Origin::IO_THREADS * Origin::MAX_CONNECTIONS * Origin::PARTIES * Grid::MAX_NODES) as u64;
const _: () = assert!(PLACES << 32 <= IS_COSTLY && IS_COSTLY + (PLACES << 32) <= Ticket::FIRST_INTERNAL.0);

/// One thread's tickets. A request of cost 1, such as a plain authorization, fits its ticket whole.
#[derive(Debug, Default)]
pub struct Tickets {
    /// The tag and cost of each other request in flight.
    costly: Slab<(Tag, u32)>,
}

impl Tickets {
    #[inline]
    pub fn issue(
        &mut self,
        Origin { io_thread, connection_index, party, shard, tag, cost }: Origin,
    ) -> Ticket {
        let place = usize::from(io_thread) * Origin::MAX_CONNECTIONS + connection_index;
        let place = place * Origin::PARTIES + usize::from(party.0);
        let place = place * Grid::MAX_NODES + shard.index();
        let rest = if cost == 1 { tag.0.into() } else { IS_COSTLY | self.costly.insert((tag, cost)) as u64 };
        Ticket((place as u64) << 32 | rest)
    }

    /// Takes back a ticket that it issued, once.
    #[inline]
    pub fn redeem(&mut self, ticket: Ticket) -> Origin {
        let place = Self::place_of(ticket);
        let (place, shard) = (place / Grid::MAX_NODES, ShardId((place % Grid::MAX_NODES) as u8));
        let (place, party) = (place / Origin::PARTIES, RequestGroup((place % Origin::PARTIES) as u8));
        let low = ticket.0 as u32;
        let (tag, cost) =
            if ticket.0 & IS_COSTLY == 0 { (Tag(low), 1) } else { self.costly.remove(low as usize) };
        Origin {
            io_thread: (place / Origin::MAX_CONNECTIONS) as u8,
            connection_index: place % Origin::MAX_CONNECTIONS,
            party,
            shard,
            tag,
            cost,
        }
    }

    /// The number of the thread that issued a ticket.
    #[inline]
    pub fn issuer(ticket: Ticket) -> usize {
        Self::place_of(ticket) / (Grid::MAX_NODES * Origin::PARTIES * Origin::MAX_CONNECTIONS)
    }

    #[inline]
    fn place_of(Ticket(bits): Ticket) -> usize {
        ((bits & !IS_COSTLY) >> 32) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_brings_back_its_whole_origin() {
        let (mut tickets, tag) = (Tickets::default(), Tag(u32::MAX));
        let last = Origin {
            io_thread: 63,
            connection_index: Origin::MAX_CONNECTIONS - 1,
            party: RequestGroup(15),
            shard: ShardId(63),
            tag,
            cost: 1,
        };
        let origins =
            [last, Origin { cost: 119, ..last }, Origin { io_thread: 2, tag: Tag(7), cost: 2, ..last }];
        let issued = origins.map(|origin| tickets.issue(origin));
        assert_eq!(issued.map(Tickets::issuer), [63, 63, 2]);
        assert_eq!(issued.map(|ticket| tickets.redeem(ticket)), origins);
        assert!(tickets.costly.is_empty());
    }
}
