//! Where an I/O thread packs the requests that it admits into [parcels](Parcel), and remembers where their answers go.
//!
//! Each shard has a *lane*, in which one parcel grows until it is full or the iteration ends. Whatever the threads share is
//! read when a parcel is begun and written when it is sent, so a request touches only this thread's memory. Only lanes in use
//! are visited, however many shards there are.

use std::mem;

use slab::Slab;
use types::gateway::Tag;
use types::{Request, SenderKey, ShardId, ShardMap, Ticket};

use crate::in_flight_limit::Allowance;
use crate::io::CoreQueues;
use crate::response_batch::RequestGroup;
use crate::{Parcel, Shared, Verdict};

/// How many I/O threads a ticket can tell apart.
pub const MAX_IO_THREADS: usize = Ticket::MAX_IO_THREADS;
/// How many connections one I/O thread can have.
pub const MAX_CONNECTIONS_PER_THREAD: usize = (1 << 14) - 1;

/// A ticket is `I/O thread | key of the manifest | index in the parcel`.
const INDEX_BITS: u32 = 16;
const KEY_BITS: u32 = 32;
/// The bits above these name the router, while a parcel is with a core.
pub(crate) const TICKET_BITS: u32 = MAX_IO_THREADS.ilog2() + KEY_BITS + INDEX_BITS;
/// A parcel is sent once it costs this much.
pub const FULL_COST: usize = 512;
/// Or this part of the in-flight limit. Other threads do not see a parcel before that, and so may pass the limit by as much.
const FULL_PART: usize = 32;
const _: () = assert!(FULL_COST < 1 << INDEX_BITS && Request::MAX_COST <= u8::MAX as usize);
/// How many lists of origins are kept for the next parcels.
const SPARE_LISTS: usize = 256;

/// The number of the I/O thread that issued a ticket, and so must get its verdict.
#[inline]
pub fn io_thread_of(ticket: Ticket) -> usize {
    (ticket.0 >> (KEY_BITS + INDEX_BITS)) as usize
}

/// Where a request came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub tag: Tag,
    /// The connection's index in its I/O thread's table.
    pub connection: u16,
    pub group: RequestGroup,
    /// The request's [`Request::cost`].
    pub cost: u8,
}

/// What stays behind of a parcel, until all its requests are answered.
#[derive(Debug)]
struct Manifest {
    /// Whose in-flight limit they count against.
    shard: ShardId,
    origins: Vec<Origin>,
    unanswered: u32,
}

/// The parcel that is growing for one shard.
#[derive(Debug, Default)]
pub struct Lane {
    /// What this thread knows of the shard's in-flight limit, and has taken of it for this parcel.
    pub allowance: Allowance,
    /// A holder whose share of the memory for IDs is known to last until the parcel is full.
    pub has_room_for: Option<SenderKey>,
    /// That of its first request, while the lane is in use.
    ticket: Option<Ticket>,
    commands: Vec<u8>,
    origins: Vec<Origin>,
    /// As in [`Parcel`].
    refused: u32,
}

impl Lane {
    /// Adds a request for which the allowance has been charged.
    #[inline(always)]
    pub fn push(&mut self, origin: Origin, request: &Request<'_>) -> Ticket {
        let ticket = self.ticket.unwrap_or_default().after(self.origins.len() as u32);
        request.encode(&mut self.commands);
        self.origins.push(origin);
        ticket
    }
}

/// One I/O thread's parcels.
#[derive(Debug)]
pub struct Packer {
    io_thread: u8,
    full_cost: usize,
    /// This thread's copy.
    shard_map: Option<ShardMap>,
    /// By shard, for all that the map has.
    lanes: Vec<Lane>,
    in_use: Vec<ShardId>,
    /// The in-flight limits bound them.
    manifests: Slab<Manifest>,
    spare_lists: Vec<Vec<Origin>>,
}

impl Packer {
    pub fn new(io_thread: u8, shared: &Shared) -> Self {
        Self {
            io_thread,
            full_cost: (shared.config.in_flight_limit / FULL_PART).clamp(1, FULL_COST),
            shard_map: None,
            lanes: Vec::new(),
            in_use: Vec::new(),
            manifests: Slab::new(),
            spare_lists: Vec::new(),
        }
    }

    /// The newest shard map, for all of whose shards it then has lanes.
    pub fn follow_map(&mut self, shared: &Shared) -> Option<ShardMap> {
        if let Some(map) = shared.newer_map(self.shard_map.as_ref()) {
            self.shard_map = Some(map);
            self.lanes.resize_with(shared.shard_limit(), Lane::default);
        }
        self.shard_map.clone()
    }

    #[inline]
    pub fn lane_count(&self) -> usize {
        self.lanes.len()
    }

    /// The lane of `shard`, with space for one more request.
    #[inline(always)]
    pub fn lane(&mut self, shard: ShardId, shared: &Shared, core: &mut impl CoreQueues) -> &mut Lane {
        let lane = &self.lanes[shard.index()];
        if lane.ticket.is_none() || lane.allowance.spent() >= self.full_cost {
            self.begin_parcel(shard, shared, core);
        }
        &mut self.lanes[shard.index()]
    }

    #[inline(never)]
    fn begin_parcel(&mut self, shard: ShardId, shared: &Shared, core: &mut impl CoreQueues) {
        match self.lanes[shard.index()].ticket {
            Some(_) => self.send_parcel(shard, shared, core),
            None => self.in_use.push(shard),
        }
        let key = self.manifests.insert(Manifest { shard, origins: Vec::new(), unanswered: 0 });
        let lane = &mut self.lanes[shard.index()];
        lane.ticket = Some(Ticket((u64::from(self.io_thread) << KEY_BITS | key as u64) << INDEX_BITS));
        lane.has_room_for = None;
        lane.allowance = shared.in_flight_limits[shard.index()].allowance();
    }

    fn send_parcel(&mut self, shard: ShardId, shared: &Shared, core: &mut impl CoreQueues) {
        let Lane { allowance, ticket, commands, origins, refused, .. } = &mut self.lanes[shard.index()];
        let (ticket, count) = (ticket.take().expect("the lane is in use"), origins.len() as u32);
        shared.in_flight_limits[shard.index()].settle(allowance);
        *refused = refused.saturating_add(allowance.refused() as u32);
        if count == 0 {
            self.manifests.remove(key_of(ticket));
            return;
        }
        let origins = mem::replace(origins, self.spare_lists.pop().unwrap_or_default());
        self.manifests[key_of(ticket)] = Manifest { shard, origins, unanswered: count };
        core.push_parcel(
            Parcel { shard, ticket, count, cost: allowance.spent() as u32, refused: mem::take(refused) },
            commands,
        );
        commands.clear();
    }

    /// Sends every parcel that has been begun.
    pub fn flush(&mut self, shared: &Shared, core: &mut impl CoreQueues) {
        while let Some(shard) = self.in_use.pop() {
            self.send_parcel(shard, shared, core);
        }
        core.flush_parcels();
    }

    /// Shows `deliver` the shard and the origins of the requests that `verdict` is for, and forgets them.
    #[inline]
    pub fn redeem(&mut self, verdict: Verdict, deliver: impl FnOnce(ShardId, &[Origin])) {
        let (key, index) = (key_of(verdict.ticket), (verdict.ticket.0 % (1 << INDEX_BITS)) as usize);
        let Manifest { shard, origins, unanswered } = &mut self.manifests[key];
        *unanswered = unanswered.checked_sub(verdict.count).expect("a ticket is answered once");
        deliver(*shard, &origins[index..][..verdict.count as usize]);
        if *unanswered == 0 {
            let mut origins = self.manifests.remove(key).origins;
            if self.spare_lists.len() < SPARE_LISTS {
                origins.clear();
                self.spare_lists.push(origins);
            }
        }
    }
}

fn key_of(ticket: Ticket) -> usize {
    ((ticket.0 >> INDEX_BITS) % (1 << KEY_BITS)) as usize
}
