//! What becomes of each request that a gateway sends: whether it is allowed, valid and fair, and if so, its shard's parcel.
//!
//! Apart from the ledger, only this and the delivery of answers look at single requests.

use std::sync::Arc;

use smallvec::SmallVec;
use types::gateway::{Batch, Tag};
use types::{Grid, Kind, Moment, Outcome, Request, ShardId, ShardMap, Version};

use crate::connection_limits::Permissions;
use crate::holder::Holder;
use crate::id_share::{Claim, Footprint, Period, Share};
use crate::in_flight_limit::Rivalry;
use crate::io::CoreQueues;
use crate::packer::{FULL_COST, Origin, Packer};
use crate::response_batch::{RequestGroup, ResponseBatch};
use crate::shared::{Shared, Tally};

/// What connections use while they take in the messages of one iteration.
pub struct Intake<'a, Q> {
    pub now: Moment,
    pub shared: &'a Shared,
    pub tally: Tally,
    core: &'a mut Q,
    packer: &'a mut Packer,
    period: Period,
    ledger_millis: u64,
    /// As far as this router has heard.
    version: Version,
    /// Whether that has been heard to be in use, and is not only the oldest that can be.
    is_version_known: bool,
    /// `None` unless the node serves.
    shard_map: Option<ShardMap>,
}

impl<'a, Q: CoreQueues> Intake<'a, Q> {
    pub fn new(now: Moment, shared: &'a Shared, packer: &'a mut Packer, core: &'a mut Q) -> Self {
        Self {
            now,
            shared,
            tally: Tally::default(),
            core,
            shard_map: shared.is_serving().then(|| packer.follow_map(shared)).flatten(),
            packer,
            period: Period::at(now, &shared.config),
            ledger_millis: shared.ledger_millis.get(),
            is_version_known: shared.knows_version_in_use(),
            version: shared.version_in_use(),
        }
    }

    /// Hands the core all that has been admitted so far.
    pub fn flush(&mut self) {
        self.packer.flush(self.shared, self.core);
    }
}

/// What one connection may send, and what it has in flight.
#[derive(Debug)]
pub struct Admission {
    io_thread: u8,
    /// Its index in that thread's table.
    connection: u16,
    permissions: Permissions,
    holder: Arc<Holder>,
    /// The cost of its requests that the core has yet to answer, by shard. On the heap it would be one more cache miss for
    /// each message, and another for its answers.
    in_flight: SmallVec<[u32; 8]>,
}

impl Admission {
    pub fn new(
        io_thread: u8,
        connection: u16,
        permissions: Permissions,
        holder: Arc<Holder>,
        grid: Grid,
    ) -> Self {
        Self {
            io_thread,
            connection,
            permissions,
            holder,
            in_flight: grid.first_shards().map(|_| 0).collect(),
        }
    }

    #[inline]
    pub fn holder(&self) -> &Arc<Holder> {
        &self.holder
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.iter().map(|&cost| cost as usize).sum()
    }

    /// Notes that requests of this `cost` have been answered.
    #[inline]
    pub fn release(&mut self, shard: ShardId, cost: u32) {
        self.in_flight[shard.index()] -= cost;
        self.holder.count_answer(self.io_thread, shard, cost);
    }

    /// Passes on as many requests as are allowed, valid and fair, and refuses the rest.
    pub fn admit<'a>(
        &mut self,
        requests: Batch<'a, Request<'a>>,
        responses: &mut ResponseBatch,
        intake: &mut Intake<'_, impl CoreQueues>,
    ) {
        if self.in_flight.len() < intake.packer.lane_count() {
            self.in_flight.resize(intake.packer.lane_count(), 0);
        }
        intake.tally.messages += 1;
        intake.tally.requests += requests.len();
        let (group, mut admitted) = (responses.group(intake.now), 0);
        for (tag, request) in requests {
            let taken = if request.is_plain_authorization() {
                // Given these constants, the compiler drops every test that such a request passes.
                self.take(group, tag, Request { kind: Kind::AUTHORIZE, payload: &[], ..request }, "", intake)
            } else {
                self.take_in_general(group, tag, request, intake)
            };
            match taken {
                Ok(()) => admitted += 1,
                Err(outcome) => {
                    intake.tally.count_refusal(outcome);
                    responses.refuse(intake.now, tag, outcome);
                }
            }
        }
        responses.expect(group, admitted);
    }

    #[inline(never)]
    fn take_in_general(
        &mut self,
        group: RequestGroup,
        tag: Tag,
        request: Request<'_>,
        intake: &mut Intake<'_, impl CoreQueues>,
    ) -> Result<(), Outcome> {
        let (caller, mut with_author) = (request.claimed_author(), Vec::new());
        let mut without_padding = Vec::new();
        // Until it knows, it keeps the row whole, and so has it sent again.
        let rules = if intake.is_version_known { intake.version } else { Version::CURRENT }.rules();
        let request = request.without_padding_under(rules, &mut without_padding);
        self.take(group, tag, request.sent_by(&self.holder.name, &mut with_author), caller, intake)
    }

    /// The `request` names its true author, and the holder says that it has it from `caller`.
    #[inline(always)]
    fn take(
        &mut self,
        group: RequestGroup,
        tag: Tag,
        request: Request<'_>,
        caller: &str,
        intake: &mut Intake<'_, impl CoreQueues>,
    ) -> Result<(), Outcome> {
        let checked = self.shard_for(&request, intake);
        let shard = checked.inspect_err(|&outcome| intake.core.note_refusal(&request, outcome))?;
        if !request.takes_id_memory() {
            return self.pack(group, tag, shard, request, intake);
        }
        let is_crowded = intake.shared.crowding[shard.index()].is_some();
        let share = if is_crowded { self.id_share(shard, caller, intake) } else { Share::Own };
        if share == Share::Beyond {
            return self.pack_for_retry_only(group, tag, shard, request, intake);
        }
        self.pack(group, tag, shard, request, intake)?;
        let footprint = Footprint::of(&request, intake.ledger_millis, &intake.shared.config);
        self.holder.sent_ids.count(
            self.io_thread,
            Claim { shard, period: intake.period, caller, footprint },
            share,
        );
        Ok(())
    }

    #[inline(always)]
    fn shard_for(
        &self,
        request: &Request<'_>,
        intake: &Intake<'_, impl CoreQueues>,
    ) -> Result<ShardId, Outcome> {
        if !self.permissions.allow(request.kind_to_permit()) {
            return Err(Outcome::FORBIDDEN);
        }
        let shard_map = intake.shard_map.as_ref().ok_or(Outcome::UNAVAILABLE)?;
        if request.is_admissible_under(intake.version.rules()) {
            Ok(shard_map.shard_for(request.account))
        } else if request.is_admissible_from(intake.version) {
            // The upgrade may have been finalized just now, and this may be a retry of what another router has passed on.
            Err(Outcome::UNAVAILABLE)
        } else {
            Err(Outcome::INVALID)
        }
    }

    /// Judging a claim reads dozens of counters of every thread. So a holder whose own share has space for a whole parcel
    /// is not judged again during that parcel.
    #[inline(never)]
    fn id_share(&self, shard: ShardId, caller: &str, intake: &mut Intake<'_, impl CoreQueues>) -> Share {
        let (shared, sent_ids) = (intake.shared, &self.holder.sent_ids);
        let lane = intake.packer.lane(shard, shared, intake.core);
        if caller.is_empty() && lane.has_room_for == Some(sent_ids.holder()) {
            return Share::Own;
        }
        let Some(crowd) = shared.crowding[shard.index()].get() else { return Share::Own };
        let claim = Claim { shard, period: intake.period, caller, footprint: Footprint::default() };
        let share_after = |more: usize| {
            let in_flight = (self.holder.in_flight(shard) + more) as u64;
            sent_ids.share(claim, &crowd, in_flight, shared.routers.get(), &shared.config)
        };
        if caller.is_empty() && share_after(2 * FULL_COST) == Share::Own {
            lane.has_room_for = Some(sent_ids.holder());
            return Share::Own;
        }
        share_after(0)
    }

    #[cold]
    fn pack_for_retry_only(
        &mut self,
        group: RequestGroup,
        tag: Tag,
        shard: ShardId,
        request: Request<'_>,
        intake: &mut Intake<'_, impl CoreQueues>,
    ) -> Result<(), Outcome> {
        self.pack(group, tag, shard, request.for_retry_only(&mut Vec::new()), intake)
    }

    /// Adds a request to its shard's parcel, if that is fair to the other connections.
    #[inline(always)]
    fn pack(
        &mut self,
        group: RequestGroup,
        tag: Tag,
        shard: ShardId,
        request: Request<'_>,
        Intake { shared, core, packer, .. }: &mut Intake<'_, impl CoreQueues>,
    ) -> Result<(), Outcome> {
        let (lane, cost) = (packer.lane(shard, shared, *core), request.cost());
        let (holder, in_flight) = (&self.holder, &mut self.in_flight[shard.index()]);
        if !lane.allowance.try_take(*in_flight as usize, cost, || rivalry(holder, shard, shared)) {
            core.note_refusal(&request, Outcome::OVERLOADED);
            return Err(Outcome::OVERLOADED);
        }
        *in_flight += cost as u32;
        holder.count_request(self.io_thread, shard, cost as u32);
        core.note_admission(
            lane.push(Origin { tag, connection: self.connection, group, cost: cost as u8 }, &request),
        );
        Ok(())
    }
}

fn rivalry(holder: &Arc<Holder>, shard: ShardId, shared: &Shared) -> Option<Rivalry> {
    let holders = shared.holders.count();
    (holders > 1).then(|| Rivalry {
        in_flight: holder.in_flight(shard),
        holders,
        has_few_connections: (holder.connections() * holders) as u64 * 2 < shared.counters.connections.get(),
    })
}
