//! From one epoch to the next: suspect, reach the arbiter, seal, and take up whichever record won.
//!
//! Between the seal and the new record, `succession` proposes one.

use types::planted::Bug;
use types::{ArbiterReply, Grid, Record, ShardSet};

use super::succession::Succession;
use super::{Holding, Node, Role};
use crate::membership::watch::Scene;
use crate::ordering::open::OpenEpoch;
use crate::recovery::join::CatchUp;
use crate::transport::datagram::Standing;
use crate::{Cause, Drain, Event, Fatal, Now, Reason};

impl Node {
    /// Takes the reply to an [`Action::Arbiter`](crate::Action::Arbiter).
    pub fn handle_arbiter(&mut self, now: Now, reply: ArbiterReply) {
        self.observe(now);
        if let ArbiterReply::Current { record, .. } = &reply
            && let Err(why) = self.check_record(record)
        {
            return self.cx.stop(why);
        }
        let record = self.liaison.handle_reply(&mut self.cx, now, self.record.as_ref(), reply);
        self.hear_wall_clocks(now);
        match record {
            Some(record) if self.record.as_ref().is_none_or(|known| record.epoch > known.epoch) => {
                self.adopt(now, record)
            }
            // A seal cannot be undone, so a node starts one only now that it knows the arbiter to be there.
            Some(_) => {
                self.refresh_report();
                if let Some(reason) = self.reason_to_seal(now) {
                    self.seal(reason);
                }
            }
            None => self.succession.wait_afresh(),
        }
    }

    fn check_record(&self, record: &Record) -> Result<(), Fatal> {
        let config = &self.cx.config;
        let shards = usize::from(config.grid.shards);
        // Only a member must know all the others. A replica may have been added or removed while it was away.
        let is_named = record.names(config.me, self.cx.incarnation);
        let nodes = if is_named { config.grid.size() } else { Grid::MAX_NODES };
        let what = if record.cluster != config.cluster {
            format!("another cluster ID ({})", record.cluster)
        } else if record.settings != config.settings {
            format!("other settings ({:?})", record.settings)
        } else if record.members.keys().any(|node| node.index() >= nodes)
            || record.ended.iter().any(|ended| ended.cuts.len() != shards)
        {
            "other nodes".to_owned()
        } else if !record.is_plausible() {
            return Err(Fatal::ImplausibleRecord { epoch: record.epoch });
        } else {
            return Ok(());
        };
        Err(Fatal::ForeignRecord { epoch: record.epoch, what })
    }

    /// After recovery: goes on under the newer of the disk's record and the arbiter's.
    pub(super) fn resume(&mut self, now: Now, on_disk: Option<Record>) {
        if let Some(Err(why)) = on_disk.as_ref().map(|record| self.check_record(record)) {
            return self.cx.stop(why);
        }
        let Some(record) = on_disk.into_iter().chain(self.record.clone()).max_by_key(|record| record.epoch)
        else {
            return;
        };
        if let Some(&old) =
            record.members.get(&self.cx.me()).filter(|_| Bug::RestartKeepsMembership.is_planted())
        {
            self.cx.incarnation = old;
        }
        self.adopt(now, record);
    }

    /// Takes up a record: as a member if it names this very incarnation, and otherwise as a joiner.
    fn adopt(&mut self, now: Now, record: Record) {
        assert!(record.epoch >= self.epoch(), "a node never goes back to an earlier epoch (Rule 7)");
        let was_member = matches!(self.holding, Holding::Copy(_, Role::Open(_) | Role::Sealed));
        assert!(record.epoch > self.epoch() || !was_member, "a member never begins its epoch again (Rule 7)");
        if self.holding.copy_mut().is_some_and(|copy| copy.ledger.hash_key() != record.hash_key) {
            return self.cx.stop(Fatal::OtherHashKey { epoch: record.epoch });
        }
        let is_named = record.names(self.cx.me(), self.cx.incarnation);
        // The slots before the cuts may have been closed by a clock that was ahead, and requests need not wait for that.
        if is_named
            && (self.clock.time(now.monotonic) < record.first_time || Bug::BeginAtRecordsTime.is_planted())
        {
            self.clock.set(now.monotonic, record.first_time);
        }
        if record.epoch > self.epoch() {
            self.note_new_epoch(&record);
        }
        self.served_shards = ShardSet::EMPTY;
        if let Holding::Copy(copy, _) = &mut self.holding {
            let skips_trim = !is_named && Bug::NoTrimming.is_planted();
            match if skips_trim { Ok(()) } else { copy.trim(&mut self.cx, &record) } {
                Err(why) => self.cx.stop(why),
                Ok(()) if is_named => self.begin_epoch(now, &record),
                Ok(()) => self.stay_out_of(&record),
            }
        }
        for shard in self.cx.grid().shard_ids().filter(|&shard| !self.served_shards.contains(shard)) {
            self.lane.give_up(shard);
        }
        self.record = Some(record);
        self.refresh_report();
    }

    /// Closes the books on the epoch that `record` has ended.
    fn note_new_epoch(&mut self, record: &Record) {
        let (cx, members) = (&mut self.cx, record.member_set());
        if let Some(old) = &self.record {
            let scene = Scene { record: old, peers: &self.peers, own: &self.report, has_closed_ahead: false };
            self.watch.handle_new_epoch(cx, scene, self.succession.cause.map(|cause| cause.reason), members);
            self.succession = Succession::default();
            if record.members.iter().any(|(&node, &incarnation)| !old.names(node, incarnation)) {
                self.last_admission = cx.awake;
            }
        }
        let reason = record.reason.clone();
        cx.tell(Event::Adopted { epoch: record.epoch, members: cx.names(members), reason });
    }

    /// Opens the epoch of `record`, by which the copy has been trimmed.
    fn begin_epoch(&mut self, now: Now, record: &Record) {
        let (cx, Holding::Copy(copy, role)) = (&mut self.cx, &mut self.holding) else { return };
        if [copy.held(), copy.end()] != [record.last_cut(cx.shard()); 2] {
            return cx.stop(Fatal::Forked { slot: copy.held().slot });
        }
        let members = record.member_set();
        cx.tell(Event::Began { epoch: record.epoch, members: cx.names(members) });
        *role = Role::Open(OpenEpoch::new(cx, record));
        self.lane.take_back_frames(cx);
        self.lane.share_frames_among(cx, members);
        let has_copies =
            |shard| (members & cx.grid().copies_of(shard)).len() >= record.settings.min_copies.into();
        self.served_shards = cx.grid().shards_where(has_copies) - self.diverged;
        (self.whole_at, self.next_tick) = (cx.awake, now.monotonic);
        self.drain.iter_mut().for_each(|(_, since)| *since = cx.awake);
    }

    /// Becomes a joiner under `record`, or stays one.
    fn stay_out_of(&mut self, record: &Record) {
        let (cx, Holding::Copy(copy, role)) = (&mut self.cx, &mut self.holding) else { return };
        if let Role::Joiner(catch_up) = role {
            return catch_up.handle_new_epoch(copy);
        }
        let (epoch, members) = (record.epoch, cx.names(record.member_set()));
        if let Some((Drain::Leaving, _)) = self.drain {
            cx.tell(Event::Drained { epoch, members });
        } else {
            cx.counters.evictions += 1;
            cx.tell(Event::Evicted { epoch, members });
        }
        *role = Role::Joiner(CatchUp::new(cx, None));
    }

    fn seal(&mut self, reason: Reason) {
        assert!(self.diverged.is_empty(), "no epoch ends while replicas disagree (Rule 4)");
        let (epoch, heard) = (self.epoch(), self.cause_heard());
        let Holding::Copy(copy, role @ Role::Open(_)) = &mut self.holding else { return };
        *role = Role::Sealed;
        copy.seal(epoch);
        self.succession.cause = heard.or(Some(Cause { seen_by: self.cx.me(), reason }));
        self.cx.counters.seals += 1;
        self.cx.tell(Event::Sealed { epoch, reason });
        self.refresh_report();
    }

    pub(super) fn cause_heard(&self) -> Option<Cause> {
        let is_of_a_node = |cause: &Cause| cause.seen_by.index() < self.cx.grid().size();
        let cause_of = |node| self.peers.report(node, self.epoch())?.cause.filter(is_of_a_node);
        self.cx.others().iter().find_map(cause_of)
    }

    fn reason_to_seal(&mut self, now: Now) -> Option<Reason> {
        if self.report.standing != Standing::Open || !self.diverged.is_empty() {
            return None;
        }
        let has_closed_ahead = self.has_closed_ahead(now);
        let scene =
            Scene { record: self.record.as_ref()?, peers: &self.peers, own: &self.report, has_closed_ahead };
        if scene.failure(&self.cx).is_none() && self.is_within_limit(self.schedule_time(now)) {
            self.whole_at = self.cx.awake;
        }
        let drained = self.has_handed_over().then(|| Reason::Drained(self.cx.name(self.cx.me())));
        self.watch.reason_to_seal(&self.cx, scene).or(drained)
    }

    /// Decides whether to read the record, seal, or propose.
    pub(super) fn mind_membership(&mut self, now: Now, is_tick: bool) {
        let limits = self.cx.limits;
        let Some(record) = &self.record else { return self.liaison.read(&mut self.cx, limits.settle) };
        let is_ahead = |node| self.peers.heard(node).is_some_and(|heard| heard.epoch > record.epoch);
        if self.peers.alive().iter().any(is_ahead) {
            return self.liaison.read(&mut self.cx, limits.slot / 2);
        }
        let scene = Scene { record, peers: &self.peers, own: &self.report, has_closed_ahead: false };
        match self.report.standing {
            Standing::Open => {
                if let Some(sealers) = scene.sealers(&self.cx).filter(|_| self.diverged.is_empty()) {
                    self.seal(Reason::Heard(self.cx.names(sealers)));
                } else if is_tick && self.reason_to_seal(now).is_some() {
                    self.liaison.read(&mut self.cx, limits.slot);
                }
            }
            Standing::Sealed { .. } => self.propose(now),
            Standing::Joining { .. } if self.member_sources().is_empty() => self.propose(now),
            // It proposes nothing, but may be the only one left to tell the operator why nobody does.
            Standing::Bare if self.member_sources().is_empty() => {
                self.plan_next(now);
                self.liaison.read(&mut self.cx, limits.settle * 2);
            }
            // It may be the last to know. Also, only a node that is in touch with the arbiter is admitted.
            _ => {
                self.succession.stand_by();
                self.liaison.read(&mut self.cx, limits.settle * 2);
            }
        }
    }
}
