//! The feed between replicas: whom this node asks for what it lacks, what it gives the others, and when it may let go.

use std::collections::BTreeMap;

use storage::Job;
use types::feed::{Call, Children, Frontier, Ranges};
use types::planted::Bug;
use types::{Configuration, Ended, Entry, Epoch, Point, ReplicaId, ReplicaSet, Requests, Slot};

use super::{LocalCopy, Node, ShardState};
use crate::feed::{Coverage, Feed, HANDOVER_READER, Holders, Witnesses};
use crate::membership::witness_room;
use crate::ordering::replica::Replica;
use crate::ordering::sequencer::Batch;
use crate::transport::datagram::{Report, Standing};
use crate::{Action, CallId, CopyReply, CopyRequest, Unhealthy};

/// What a replica may do for a reader of the feed.
#[derive(Clone, Debug)]
pub enum FeedService {
    /// It answers every call.
    Member(Frontier, Children),
    /// It has lost its place, and gives only blocks that it has. Of anything newer it knows nothing.
    Displaced(Frontier, Children),
    /// It follows the shard only to become a replica of its child.
    Never,
    /// The reader must wait, or ask another.
    NotNow,
}

impl Node {
    /// Takes note of what a reader's call needs of the log, and says what the files may do for it.
    pub fn handle_reader(&mut self, call: Call) -> FeedService {
        let mut is_awaited = false;
        if let Call::Read { after, needed } = call {
            self.want_entry(needed);
            is_awaited = self.feed().is_some_and(|feed| {
                feed.gaps.is_awaited(after) || self.born_after().is_some_and(|cut| feed.has_inherited(cut))
            });
        }
        if let Call::Archived(slot) = call
            && let Some(Replica { feed: Some(feed), ledger, .. }) = self.shard_state.replica_mut()
        {
            // Nobody can have archived what is yet to be decided.
            feed.retention.confirm(slot.min(ledger.applied().slot));
        }
        let Some(configuration) = &self.configuration else { return FeedService::NotNow };
        let children = Children::of(configuration);
        match self.frontier() {
            _ if configuration.shard != self.shard() => FeedService::Never,
            _ if self.is_displaced() => FeedService::Displaced(Frontier { applied: Slot::NEVER }, children),
            Some(frontier) if !is_awaited => FeedService::Member(frontier, children),
            _ => FeedService::NotNow,
        }
    }

    /// The changes up to this slot are in the feeds of the shard's ancestors. `None` while it is a recruit that follows the parent.
    fn born_after(&self) -> Option<Slot> {
        let Some(configuration) = &self.configuration else { return Some(Slot(0)) };
        (configuration.shard == self.shard())
            .then(|| configuration.origin().map_or(Slot(0), |split| split.cut))
    }

    /// How the latest epochs ended, after the first older one that ended in a loss, if it may serve a reader.
    pub fn ended(&self) -> Option<Vec<Ended>> {
        let configuration = self.frontier().and(self.configuration.as_ref())?;
        Some(configuration.first_old_loss.iter().chain(&configuration.ended).cloned().collect())
    }

    pub(super) fn feed(&self) -> Option<&Feed> {
        self.shard_state.replica()?.feed.as_ref()
    }

    /// How much of the feed the archiver has yet to confirm, as a share of what stops payments.
    pub(super) fn unarchived_share(&self) -> f64 {
        self.feed().map_or(0.0, |feed| feed.retention.fullness())
    }

    /// Reads add no change, and the archiver needs them to catch up.
    pub(super) fn has_space_in_feed_for(&self, batch: &Batch) -> bool {
        self.unarchived_share() < 1.0 || Requests::new(&batch.commands).all(|request| request.kind.is_read())
    }

    /// Whether a joiner has yet to fetch a part of the feed that its admission would leave on one machine.
    ///
    /// That is the part after a retired replica's, as the witnesses are then freed. A member's successor needs it all, as that
    /// member's disk is about to go. Any joiner needs what no archive has, since the disk that it replaces may be gone, but only while
    /// payments go on without it: stopping them would make no copy sooner.
    pub(super) fn lacks_feed_to_join(&self) -> bool {
        let Some(Feed { gaps, .. }) = self.feed() else { return false };
        let floor = self.configuration.as_ref().and_then(Configuration::floor).map(|floor| floor.slot);
        let after = floor.or(self.succeeds_a_member().then_some(Slot(0)));
        let unarchived = self.is_stood_in_for().then(|| gaps.unarchived_after());
        after.into_iter().chain(unarchived).any(|after| !gaps.has_fetched_after(after))
            && !Bug::RecruitFreesWitnessBeforeFeed.is_planted()
            && !Bug::CopierSkipsFeed.is_planted()
    }

    /// Whether it was admitted so that payments go on, and has yet to fetch from these `peers` some feed that no archive has.
    ///
    /// Its recovery ends with that fetch, and not with its admission. No witness has the older feed, so none could stand in for it.
    pub(super) fn is_still_fetching_from(&self, peers: ReplicaSet) -> bool {
        self.feed_as_member().is_some_and(|feed| feed.gaps.lacks_unarchived_of(peers.replicas()))
            && !Bug::AdmissionEndsRecovery.is_planted()
    }

    /// Whether its shard can serve with a witness in its place. It goes by each member's latest word, so a change of epoch does not end that.
    fn is_stood_in_for(&self) -> bool {
        let Some(configuration) = self.configuration.as_ref().filter(|it| it.shard == self.shard()) else {
            return false;
        };
        let members = configuration.member_set();
        let is_sound = |it: &Report| {
            it.standing.is_member() && it.unhealthy.is_none() && (members - it.hears).is_empty()
        };
        let sound =
            self.peers.alive().filter(|it| self.peers.heard(it).is_some_and(|it| is_sound(&it.report)));
        let is_used_up =
            |it| self.peers.heard(it).is_some_and(|it| witness_room::is_nearly_used_up(&it.report));
        !members.witnesses().is_empty()
            && !members.witnesses().iter().any(is_used_up)
            && members.len() >= configuration.settings.min_copies.into()
            && (members - sound).is_empty()
    }

    fn succeeds_a_member(&self) -> bool {
        let Some(configuration) = &self.configuration else { return false };
        let place = configuration.recruits.iter().find(|&(_, &recruit)| recruit == self.cx.me());
        place.is_some_and(|(&set, _)| configuration.members.contains_key(&configuration.holder_of(set)))
            && !Bug::SuccessorLacksTheFeed.is_planted()
    }

    /// Its feed, if it is a member. Only a member's can leave the shard short of a copy.
    pub(super) fn feed_as_member(&self) -> Option<&Feed> {
        self.feed().filter(|_| self.is_member())
    }

    /// Once a slot: writes and scrubs the feed, and fills its gaps from other replicas.
    pub(super) fn maintain_feed(&mut self) {
        let (holders, born_after) = (self.feed().map(|_| self.holders()), self.born_after());
        let storable = self.shard_state.replica().map(Replica::storable).unwrap_or_default();
        if let (Some(Replica { feed: Some(feed), ledger, .. }), Some(holders)) =
            (self.shard_state.replica_mut(), holders)
            && let Some(ledger) = ledger.here_mut()
        {
            feed.write(&mut self.cx, ledger, storable, born_after);
            feed.scrub(&mut self.cx);
            feed.gaps.advance(&mut self.cx, holders);
            feed.retention.confirm(feed.gaps.archived());
            feed.retention.advance(&mut self.cx);
        }
        self.remake_feed();
        self.hand_over_feed();
    }

    /// Makes lost blocks again, from an old state and the witnesses' entries.
    fn remake_feed(&mut self) {
        let Some(feed) = self.feed() else { return };
        let (nodes, needs) = (self.witnesses_to_ask(), self.slot_to_replay_to());
        if feed.remaking.is_idle() && needs.is_none() {
            return;
        }
        let allowance = |it: &Replica| it.allowance(&self.cx, self.source.kept_bytes(&it.checkpoints));
        let Some(allowance) = self.shard_state.replica().map(allowance) else { return };
        if let (Some(Replica { feed: Some(feed), log, .. }), Some(configuration)) =
            (self.shard_state.replica_mut(), &self.configuration)
        {
            let witnesses = Witnesses { nodes, configuration };
            feed.remaking.advance(&mut self.cx, witnesses, allowance);
            needs.into_iter().for_each(|needs| feed.replay.advance(&mut self.cx, witnesses, log, needs));
        }
    }

    /// No standby speaks to a displaced replica unasked.
    fn witnesses_to_ask(&self) -> ReplicaSet {
        let possible = self.possible_holders().with(self.cx.me()).iter().map(ReplicaId::as_witness);
        let nodes = self.peers.alive() | possible.filter(|_| self.is_displaced()).collect();
        nodes.witnesses().filter(|_| !Bug::FeedIsNeverRemade.is_planted())
    }

    /// For each member replica that it hears, where the newest gap in its feed ends, if it has looked.
    fn members_gaps(&self) -> impl Iterator<Item = Option<Slot>> {
        self.member_sources().replicas().iter().map(|it| self.peers.heard(it)?.report.feed_whole_after)
    }

    /// Whether its own state, of the slot `end`, might fill a gap in a member's feed. While the shard is short of replicas, no
    /// second one has read that feed, which may be lost unnoticed. And a member that it does not hear may be the one that has noticed.
    pub(super) fn may_state_fill_a_gap(&self, end: Slot) -> bool {
        let is_from_before = self.shard_state.copy().is_some_and(|copy| copy.born_in() < self.epoch());
        let is_short = |it: &Configuration| !it.is_whole() && !Bug::UnlistedTrustsLoneFeed.is_planted();
        let lacks_word = |it: &Configuration| {
            self.members_gaps().flatten().count() < it.member_set().replicas().len()
                && !Bug::UnlistedTrustsUnheardMember.is_planted()
        };
        let is_unchecked = self.feed().is_some()
            && is_from_before
            && self.configuration.as_ref().is_some_and(|it| is_short(it) || lacks_word(it));
        is_unchecked || self.members_gaps().flatten().any(|gap| gap > end)
    }

    fn slot_to_replay_to(&self) -> Option<Slot> {
        let is_due = self.is_displaced() && !Bug::DisplacedReplaysNothing.is_planted();
        is_due.then(|| self.members_gaps().flatten().max().unwrap_or_default())
    }

    /// Whether a displaced replica may yet make blocks that a member lacks. A silent witness may have the entries for that.
    pub(super) fn may_make_lost_feed(&self) -> bool {
        let Some(needs) = self.slot_to_replay_to() else { return false };
        let Some(Replica { feed: Some(feed), log, .. }) = self.shard_state.replica() else {
            return matches!(&self.shard_state, ShardState::Empty(rebuild) if rebuild.has_own_files());
        };
        let witnesses = self.witnesses_to_ask();
        self.members_gaps().any(|gap| gap.is_none())
            || !feed.replay.is_exhausted(log, needs, witnesses)
            || feed.written() < log.committed().slot.min(needs)
            || !feed.remaking.is_exhausted(witnesses)
    }

    /// Once a tick: lets a witness forget the entries whose changes enough replicas have.
    pub(super) fn release_entries(&mut self) {
        let Some(coverage) = self.configuration.as_ref().map(|it| self.coverage(it)) else { return };
        if let Some(LocalCopy::Witness(witness)) = self.shard_state.copy_mut() {
            witness.release(&mut self.cx, &coverage);
        }
    }

    /// Whether it is a witness that cannot save its entries, and needs their space or would have to skip to stand in.
    pub(super) fn is_held_by_unsaved_entries(&self) -> bool {
        let witness = self.shard_state.copy().and_then(LocalCopy::witness);
        witness.filter(|it| it.cannot_save()).is_some_and(|witness| {
            let members = self.peers.such_that(self.cx.known(), self.epoch(), |it| it.standing.is_member());
            let starts = members.iter().filter_map(|it| Some(self.peers.heard(it)?.report.log_from));
            let is_left_behind = starts.min().is_some_and(|start| start > witness.log.end().slot);
            witness.is_full_of_unsaved() || is_left_behind && !self.is_member()
        })
    }

    fn coverage(&self, configuration: &Configuration) -> Coverage {
        let listed = configuration.listed().replicas();
        let own = self.shard_state.copy().map(|copy| copy.log().committed()).unwrap_or_default();
        let feed_of = |replica| {
            let report = self.peers.report(replica, configuration.epoch)?;
            let end: Point = match report.standing {
                standing if standing.is_member() => report.committed.max(own),
                standing => standing.durable()?.min(report.committed),
            };
            Some((report.place.machine, (report.feed_whole_after?, end)))
        };
        let by_machine: BTreeMap<_, _> = listed.iter().filter_map(feed_of).collect();
        let needed = configuration.machines(listed).min(configuration.settings.min_copies.into());
        Coverage { feeds: by_machine.into_values().collect(), needed }
    }

    /// Answers a replica that would make a part of the feed again, and knows `epoch`.
    pub(super) fn serve_past_entries(
        &mut self,
        (from, call): (ReplicaId, CallId),
        epoch: Epoch,
        after: Slot,
    ) {
        let (Some(copy @ LocalCopy::Witness(witness)), Some(configuration)) =
            (self.shard_state.copy(), &self.configuration)
        else {
            return self.cx.act(Action::Reply { call, reply: CopyReply::NotNow });
        };
        if let Some(saved) = witness.saved_after(after) {
            let max_bytes = self.cx.log_range_bytes();
            self.cx.run(Job::ReadSaved { reader: call.0, saved, after, max_bytes });
        } else if (witness.base().slot..witness.log.committed().slot).contains(&after) {
            let request = CopyRequest::Entries { epoch: configuration.epoch, has: after, after };
            self.source.handle_call(&mut self.cx, (copy, configuration), (from, call), request);
        } else {
            let reply = if configuration.epoch < epoch { CopyReply::NotNow } else { CopyReply::Gone };
            self.cx.act(Action::Reply { call, reply });
        }
    }

    pub(super) fn handle_saved_read(&mut self, call: CallId, entries: Option<Vec<Entry>>) {
        let found = entries.map(|entries| CopyReply::Committed { entries, is_level: false });
        self.cx.act(Action::Reply { call, reply: found.unwrap_or(CopyReply::Gone) });
    }

    fn holders(&self) -> Holders {
        let has_disk =
            |it: &Report| it.standing != Standing::Recovering && it.unhealthy != Some(Unhealthy::Disk);
        let heard = self.shard_peers_such_that(has_disk).replicas();
        let (alive, known) = (self.peers.alive(), self.cx.known());
        // A resting witness counts as alive for longer than a replica. Only a later word shows that its process runs on.
        let running = match Bug::CrashedHolderLooksErased.is_planted() {
            true => alive,
            false => self.peers.heard_within(&self.cx, self.cx.timing.in_touch),
        };
        // A replica that has drained or failed is silent too, but its witness then says that the process still has it.
        let ignores_that =
            Bug::StoppedHolderLooksErased.is_planted() || Bug::CrashedHolderLooksErased.is_planted();
        let without_replica =
            running.filter(|it| self.peers.heard(it).is_some_and(|it| !it.report.has_place) || ignores_that);
        let is_gone = |it: ReplicaId| {
            !known.contains(it) || without_replica.contains(it.as_witness()) && !alive.contains(it)
        };
        let asked = self.feed().map(|feed| feed.gaps.holders()).unwrap_or_default();
        let is_awaited = !self.is_member() && !self.has_lost_place() && self.lacks_feed_to_join();
        let is_hurried = is_awaited || self.is_still_fetching_from(heard);
        let heard = (self.report.standing == Standing::Open || is_awaited).then_some(heard);
        let possible = self.possible_holders();
        Holders { epoch: self.epoch(), heard, gone: (asked | possible).filter(is_gone), possible, is_hurried }
    }

    /// The shard's replicas, its own nodes, its spares, and the nodes of other shards that have had a place in it.
    fn possible_holders(&self) -> ReplicaSet {
        let recorded = self.configuration.as_ref().filter(|_| !Bug::OverlookFormerSpare.is_planted());
        let recorded = recorded.map_or(ReplicaSet::EMPTY, |it| it.feed_holders);
        (self.cx.grid().home_nodes_and_spares(self.cx.shard())
            | self.cx.replicas()
            | (recorded & self.cx.known()))
        .without(self.cx.me())
    }

    fn hand_over_feed(&mut self) {
        if self.cx.config.tuning.feed_bytes == 0 || !self.is_displaced() || !self.may_read_feed() {
            return;
        }
        if self.may_make_lost_feed() {
            return self.handover.start_over();
        }
        let machine = |member| Some((member, self.peers.heard(member)?.report.place.machine));
        let members = self.member_sources().replicas().iter().filter_map(machine).collect();
        if let Some(configuration) = &self.configuration {
            self.handover.advance(&mut self.cx, configuration, &members);
        }
    }

    /// Whether a displaced replica's feed may go with its folder.
    pub(super) fn has_handed_over_feed(&self) -> bool {
        self.cx.config.tuning.feed_bytes == 0
            || (self.handover.is_done(self.epoch()) && !self.may_make_lost_feed())
            || Bug::EraseLastFeed.is_planted()
    }

    /// The feed's files outlast the rest of a folder, so they are served even beside a damaged log.
    fn may_read_feed(&self) -> bool {
        match &self.shard_state {
            ShardState::Loaded(copy, _) => copy.replica().is_some(),
            ShardState::Empty(rebuild) => !self.cx.is_witness() && !rebuild.is_replacing_folder(),
            ShardState::Recovering | ShardState::Leaving(_) => false,
        }
    }

    /// The job that answers `request`, if that is for the feed and can be answered now.
    pub(super) fn job_for_feed(&self, CallId(reader): CallId, request: &CopyRequest) -> Option<Job> {
        let configuration = self.configuration.as_ref().filter(|_| self.may_read_feed())?;
        Some(match *request {
            CopyRequest::Feed(gap) => Job::ReadFeed { reader, gap },
            CopyRequest::FeedAfter(after) => Job::ReadFeedAfter { reader, after },
            CopyRequest::FeedOn { after, offset } => Job::ReadFeedOn { reader, after, offset },
            CopyRequest::FeedRanges(epoch) if epoch <= configuration.epoch => {
                Job::ListFeed { reader, ended: configuration.ended.clone() }
            }
            _ => return None,
        })
    }

    pub(super) fn handle_feed_listed(&mut self, reader: u64, ranges: Ranges) {
        if reader == HANDOVER_READER {
            return self.handover.handle_listed(ranges);
        }
        self.cx.act(Action::Reply { call: CallId(reader), reply: CopyReply::FeedRanges(ranges) });
    }

    /// Takes the driver's word that more of a long reply has come, such as a file of the feed.
    pub fn note_reply_progress(&mut self, call: CallId) {
        self.cx.note_reply_progress(call);
    }

    pub(super) fn handle_reply_for_feed(&mut self, call: CallId, reply: Option<&CopyReply>) {
        self.handover.handle_reply(call, reply);
        if let Some(feed) = self.shard_state.replica_mut().and_then(|replica| replica.feed.as_mut()) {
            feed.gaps.handle_reply(&mut self.cx, call, reply);
            feed.remaking.handle_reply(call, reply);
            feed.replay.handle_reply(call, reply);
        }
    }
}
