//! What a request's ticket stands for: where its answer must go, and how much of the in-flight limit that frees.

use slab::Slab;
use types::gateway::Tag;
use types::{Grid, ShardId, Ticket};

use crate::response_batch::RequestGroup;

/// Where a request came from. It travels to the core and back as a [`Ticket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub io_thread: u8,
    /// The connection's index in its I/O thread's table.
    pub connection_index: usize,
    pub group: RequestGroup,
    /// Whose in-flight limit it counts against.
    pub shard: ShardId,
    pub tag: Tag,
    /// How much it counts: its [`types::Request::cost`].
    pub cost: u32,
}

/// How many I/O threads a ticket can tell apart.
pub const MAX_IO_THREADS: usize = Ticket::MAX_IO_THREADS;
/// How many connections of one I/O thread it can, while leaving the highest tickets to the node itself.
pub const MAX_CONNECTIONS_PER_THREAD: usize = (1 << 14) - 1;
const GROUPS: usize = 1 << RequestGroup::BITS;

/// Set in a ticket whose low 32 bits are a key of [`Tickets::costly`], and not the tag itself.
const IS_COSTLY: u64 = 1 << 63;
const PLACES: u64 = (MAX_IO_THREADS * MAX_CONNECTIONS_PER_THREAD * GROUPS * Grid::MAX_SHARDS) as u64;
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
        Origin { io_thread, connection_index, group, shard, tag, cost }: Origin,
    ) -> Ticket {
        let place = usize::from(io_thread) * MAX_CONNECTIONS_PER_THREAD + connection_index;
        let place = place * GROUPS + usize::from(group.0);
        let place = place * Grid::MAX_SHARDS + shard.index();
        let rest = if cost == 1 { tag.0.into() } else { IS_COSTLY | self.costly.insert((tag, cost)) as u64 };
        Ticket((place as u64) << 32 | rest)
    }

    /// Takes back a ticket that it issued, once.
    #[inline]
    pub fn redeem(&mut self, ticket: Ticket) -> Origin {
        let place = place_of(ticket);
        let (place, shard) = (place / Grid::MAX_SHARDS, ShardId((place % Grid::MAX_SHARDS) as u16));
        let (place, group) = (place / GROUPS, RequestGroup((place % GROUPS) as u8));
        let low = ticket.0 as u32;
        let (tag, cost) =
            if ticket.0 & IS_COSTLY == 0 { (Tag(low), 1) } else { self.costly.remove(low as usize) };
        Origin {
            io_thread: (place / MAX_CONNECTIONS_PER_THREAD) as u8,
            connection_index: place % MAX_CONNECTIONS_PER_THREAD,
            group,
            shard,
            tag,
            cost,
        }
    }
}

/// The number of the I/O thread that issued a ticket, and so must get its answer.
#[inline]
pub fn io_thread_of(ticket: Ticket) -> usize {
    place_of(ticket) / (Grid::MAX_SHARDS * GROUPS * MAX_CONNECTIONS_PER_THREAD)
}

/// The shard that a ticket's request is for.
#[inline]
pub fn shard_of(ticket: Ticket) -> ShardId {
    ShardId((place_of(ticket) % Grid::MAX_SHARDS) as u16)
}

#[inline]
fn place_of(Ticket(bits): Ticket) -> usize {
    ((bits & !IS_COSTLY) >> 32) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_brings_back_its_whole_origin() {
        let (mut tickets, tag) = (Tickets::default(), Tag(u32::MAX));
        let last = Origin {
            io_thread: MAX_IO_THREADS as u8 - 1,
            connection_index: MAX_CONNECTIONS_PER_THREAD - 1,
            group: RequestGroup(15),
            shard: ShardId(Grid::MAX_SHARDS as u16 - 1),
            tag,
            cost: 1,
        };
        let origins =
            [last, Origin { cost: 119, ..last }, Origin { io_thread: 2, tag: Tag(7), cost: 2, ..last }];
        let issued = origins.map(|origin| tickets.issue(origin));
        assert_eq!(issued.map(io_thread_of), [MAX_IO_THREADS - 1, MAX_IO_THREADS - 1, 2]);
        assert_eq!(issued.map(shard_of), [last.shard; 3]);
        assert!(issued.iter().all(|ticket| ticket.0 < Ticket::FIRST_INTERNAL.0));
        assert_eq!(issued.map(|ticket| tickets.redeem(ticket)), origins);
        assert!(tickets.costly.is_empty());
    }
}
