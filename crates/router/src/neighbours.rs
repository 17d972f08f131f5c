//! Nodes that run in one process, and the short way that parcels take between them.
//!
//! A parcel for another shard waits for the forwarder's tick, crosses a socket under a cipher, and its answer comes back the same way.
//! If that shard's replica runs in this process, an I/O thread can instead hand the parcel to that *neighbour's* core. The neighbour
//! treats it as one from its own I/O threads. So if it has stopped serving by then, or drains, or has split, its forwarder sends the
//! requests on as it would any others, and no choice made here can make an answer wrong (Rule 13).
//!
//! Each node posts a notice of the shard that it serves, and reads the others' once in a slot. A core that stands still could not take
//! its notice down, so a notice counts only while its beat goes on.

mod departure;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU64};

use protocol::Timing;
use types::{Grid, Moment, ShardId, Ticket};

pub(crate) use self::departure::{Departure, Readiness};
use crate::packer::TICKET_BITS;
use crate::{Parcel, Verdict};

const _: () = assert!((Grid::MAX_NEIGHBOURS as u64) << TICKET_BITS <= Ticket::FIRST_COURIERS.0);

/// In a notice, in place of a shard.
const NO_SHARD: u16 = u16::MAX;

/// Only its own node writes it.
#[derive(Debug)]
#[repr(align(64))]
struct Notice {
    serves: AtomicU16,
    beats: AtomicU64,
}

/// What a node has read on another's notice.
#[derive(Clone, Copy, Debug, Default)]
struct Reading {
    beats: u64,
    beat_at: Moment,
    takes: Option<ShardId>,
}

/// Which node of the process takes each shard's parcels from one router. Its core writes this, and its I/O threads read it.
#[derive(Clone, Debug)]
pub struct Takers {
    own: u8,
    by_shard: Arc<[AtomicU8]>,
}

impl Takers {
    /// The number of the node that is to have `parcel`, and the parcel with a ticket that leads back to this router.
    #[inline]
    pub fn address(&self, parcel: Parcel) -> (usize, Parcel) {
        let ticket = Ticket(parcel.ticket.0 | u64::from(self.own) << TICKET_BITS);
        (self.by_shard[parcel.shard.index()].load(Relaxed).into(), Parcel { ticket, ..parcel })
    }

    /// The number of the node whose router is owed `verdict`, and the verdict with the ticket that this router gave out.
    #[inline]
    pub fn return_address(verdict: Verdict) -> (usize, Verdict) {
        let ticket = Ticket(verdict.ticket.0 % (1 << TICKET_BITS));
        ((verdict.ticket.0 >> TICKET_BITS) as usize, Verdict { ticket, ..verdict })
    }
}

/// One node's view of the others in its process. They are numbered from 0.
#[derive(Debug)]
pub struct Neighbours {
    notices: Arc<[Notice]>,
    pub(crate) departure: Departure,
    takers: Takers,
    readings: Box<[Reading]>,
    next_look: Moment,
    /// How many shards the others take from this router.
    taken_shards: usize,
}

impl Neighbours {
    /// One for each of so many nodes, of which there may be [`Grid::MAX_NEIGHBOURS`].
    pub fn of(nodes: usize) -> Vec<Self> {
        assert!((1..=Grid::MAX_NEIGHBOURS).contains(&nodes), "a process cannot have {nodes} nodes");
        let notice = |_| Notice { serves: NO_SHARD.into(), beats: 0.into() };
        let notices: Arc<[_]> = (0..nodes).map(notice).collect();
        let view = |(own, departure)| Self {
            notices: Arc::clone(&notices),
            departure,
            takers: Takers { own, by_shard: (0..Grid::MAX_SHARDS).map(|_| own.into()).collect() },
            readings: vec![Reading::default(); nodes].into(),
            next_look: Moment(0),
            taken_shards: 0,
        };
        (0..).zip(Departure::of(nodes)).map(view).collect()
    }

    /// For a node, a spare or a router that has its process to itself.
    pub fn none() -> Self {
        Self::of(1).remove(0)
    }

    /// For this node's I/O threads.
    pub fn takers(&self) -> Takers {
        self.takers.clone()
    }

    pub(crate) fn count(&self) -> usize {
        self.notices.len() - 1
    }

    pub(crate) fn taken_shards(&self) -> usize {
        self.taken_shards
    }

    fn own_notice(&self) -> &Notice {
        &self.notices[usize::from(self.takers.own)]
    }

    /// Once in a slot: says which shard this node `serves`, and finds who takes the others.
    pub(crate) fn exchange_notices(
        &mut self,
        now: Moment,
        serves: Option<ShardId>,
        timing: impl FnOnce() -> Timing,
    ) {
        if self.readings.len() == 1 || now < self.next_look {
            return;
        }
        let (timing, mut has_changed) = (timing(), false);
        self.next_look = now + timing.slot;
        self.own_notice().serves.store(serves.map_or(NO_SHARD, |shard| shard.0), Relaxed);
        self.own_notice().beats.fetch_add(1, Relaxed);
        for (notice, reading) in self.notices.iter().zip(&mut self.readings) {
            let beats = notice.beats.load(Relaxed);
            if std::mem::replace(&mut reading.beats, beats) != beats {
                reading.beat_at = now;
            }
            let offer = Some(ShardId(notice.serves.load(Relaxed))).filter(|it| it.0 != NO_SHARD);
            // This node's own notice thus offers nothing.
            let takes = offer.filter(|_| now - reading.beat_at <= timing.insist && offer != serves);
            if let Some(shard) = reading.takes.filter(|&it| Some(it) != takes) {
                self.takers.by_shard[shard.index()].store(self.takers.own, Relaxed);
            }
            has_changed |= std::mem::replace(&mut reading.takes, takes) != takes;
        }
        if has_changed {
            self.name_takers();
        }
    }

    fn name_takers(&mut self) {
        let mut shards = types::ShardSet::EMPTY;
        for (number, shard) in (0..).zip(&self.readings).filter_map(|(number, it)| Some((number, it.takes?)))
        {
            self.takers.by_shard[shard.index()].store(number, Relaxed);
            shards = shards.with(shard);
        }
        self.taken_shards = shards.len();
    }
}

#[cfg(test)]
mod tests {
    use types::{Outcome, Settings, Tuning};

    use super::*;

    fn timing() -> Timing {
        Timing::new(&Settings::default(), &Tuning::default())
    }

    fn taker(node: &Neighbours, shard: u16) -> usize {
        let parcel = Parcel { shard: ShardId(shard), ticket: Ticket(0), count: 1, cost: 1, refused: 0 };
        node.takers().address(parcel).0
    }

    #[test]
    fn a_neighbour_takes_a_shard_only_while_it_serves_that_and_its_core_runs() {
        let (mut nodes, mut now) = (Neighbours::of(3), Moment(0));
        // What each node serves, or `None` if its core stands still. Returns who takes shards 0 to 3 from node 0.
        let mut run = |slots, serving: [Option<Option<u16>>; 3]| {
            for _ in 0..slots {
                now = now + timing().slot;
                for (node, serves) in nodes.iter_mut().zip(serving).filter_map(|(node, it)| Some((node, it?)))
                {
                    node.exchange_notices(now, serves.map(ShardId), timing);
                }
            }
            ([0, 1, 2, 3].map(|shard| taker(&nodes[0], shard)), nodes[0].taken_shards())
        };
        let serves = |shard| Some(Some(shard));
        assert_eq!(run(2, [serves(0), serves(1), serves(2)]), ([0, 1, 2, 0], 2));
        assert_eq!(run(2, [serves(0), Some(None), serves(3)]), ([0, 0, 0, 2], 1));
        assert_eq!(run(2, [serves(0), serves(1), None]), ([0, 1, 0, 2], 2));
        assert_eq!(run(10, [serves(0), serves(1), None]), ([0, 1, 0, 0], 1));
        assert_eq!(run(2, [serves(1), serves(1), serves(3)]), ([0, 0, 0, 2], 1));
    }

    #[test]
    fn the_verdict_on_any_part_of_a_parcel_finds_its_router_and_its_ticket() {
        let last = Neighbours::of(Grid::MAX_NEIGHBOURS).pop().unwrap();
        let ticket = Ticket((1 << TICKET_BITS) - 8);
        let (_, parcel) =
            last.takers().address(Parcel { shard: ShardId(0), ticket, count: 8, cost: 8, refused: 0 });
        let (router, verdict) =
            Takers::return_address(Verdict::undecided(parcel.ticket.after(7), 1, Outcome::UNKNOWN));
        assert_eq!((router, verdict.ticket), (Grid::MAX_NEIGHBOURS - 1, ticket.after(7)));
    }
}
