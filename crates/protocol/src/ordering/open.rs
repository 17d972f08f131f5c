//! A member's life in an open epoch: the path of every request.
//!
//! Each member's sequencer closes a slot and sends its commands to the others. Each member merges the frames into an
//! entry, and confirms it once it is on disk. When all have confirmed the same digest the entry is committed. They apply
//! it, and tell each sequencer the digest of its commands' results, which it compares with its own. It answers once
//! every member has [pledged](crate::ordering::pledges) those results, or a later entry that [records](crate::ordering::agreement)
//! them is committed.
//!
//! A member with time to spare applies the entry before it is committed, and syncs its pledge with it. One message then has its
//! confirmation, its results and its pledge, so an answer takes one sync and one round trip.
//!
//! A witness takes the same part, except that it has no sequencer and no results. Its confirmation counts towards each
//! commit.
//!
//! Sealing drops this whole value, and with it every means to confirm or answer anything more in the epoch.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::Ledger;
use types::planted::Bug;
use types::{
    Clocks, Configuration, Decided, Entry, Moment, Point, ReplicaId, ReplicaSet, Scope, Slot, TopSenders,
    Version,
};

use crate::Disagreement;
use crate::context::Context;
use crate::membership::peers::Peers;
use crate::ordering::agreement::Agreement;
use crate::ordering::merge::Merge;
use crate::ordering::pending_results::{PendingResults, ResultsOf};
use crate::ordering::pledges::{Finding, Pledges};
use crate::ordering::sequencer::{Sequencer, Throttle};
use crate::ordering::shard_log::ShardLog;
use crate::transport::link::{Link, Message};
use crate::transport::peer_window;

/// A sequencer that fell behind fills at most this many of the slots that it closes at once.
const MAX_SLOTS_FILLED: u64 = 8;

struct Member {
    id: ReplicaId,
    /// Every member has one but this one.
    link: Option<Link>,
    /// What it has confirmed and is not yet committed.
    confirmed: VecDeque<Point>,
    /// Who has sent most through its routers, as it last said.
    top_senders: TopSenders,
}

pub struct OpenEpoch {
    member_set: ReplicaSet,
    members: Vec<Member>,
    /// The last slot that this member's sequencer has closed.
    closed: Slot,
    has_closed_any: bool,
    merge: Merge,
    /// Entries on their way to this member's disk.
    unconfirmed: VecDeque<Point>,
    pending_results: PendingResults,
    agreement: Agreement,
    pledges: Pledges,
    /// The results up to this slot are known to have their records in committed entries.
    recorded: Slot,
    /// How far this replica has applied, with the digests that it has yet to tell the others.
    untold: Option<(Slot, Vec<Decided>)>,
    /// The entries with a record that are not yet committed, each with the last slot that it records.
    recording: VecDeque<(Slot, Slot)>,
    /// A reader waits for an entry at or after this slot (Rule 15).
    wanted: Slot,
    /// No empty entry is made before this.
    next_empty_entry: Moment,
}

impl OpenEpoch {
    pub fn new(cx: &Context, configuration: &Configuration, log: &ShardLog) -> Self {
        assert!(
            configuration.names(cx.me(), cx.incarnation),
            "only a named incarnation opens an epoch (Rule 8)"
        );
        let (member_set, closed) = (configuration.member_set(), Slot(configuration.first_slot.0 - 1));
        let window = peer_window(cx.config.receive_buffer_bytes, member_set.len() - 1);
        let member = |id| Member {
            id,
            link: (id != cx.me()).then(|| Link::new(window, cx.config.tuning.loss_bound)),
            confirmed: VecDeque::new(),
            top_senders: TopSenders::default(),
        };
        let mut open = Self {
            member_set,
            members: member_set.iter().map(member).collect(),
            closed,
            has_closed_any: false,
            merge: Merge::new(
                member_set.replicas(),
                closed,
                Scope::of(configuration),
                configuration.version >= Version::RELEASE_0_5,
            ),
            unconfirmed: VecDeque::new(),
            pending_results: PendingResults::default(),
            agreement: Agreement::new(configuration, cx.me()),
            pledges: Pledges::new(configuration, cx.me()),
            recorded: Slot(0),
            // Its first word shows that it is a program which gives any.
            untold: (!cx.is_witness()).then(|| (Slot(0), Vec::new())),
            recording: VecDeque::new(),
            // A ledger learns of a split only from an entry.
            wanted: configuration.splits.last().map_or(Slot(0), |split| split.cut.next()),
            next_empty_entry: cx.awake,
        };
        if open.pledges.are_shown() && !cx.is_witness() {
            let pledges = Decided::encode(log.file.pledges_after(Slot(0)));
            open.links_to_replicas().for_each(|link| link.send(Message::Pledges(&pledges)));
        }
        open
    }

    /// The link to `peer`, if that is another member.
    pub fn link(&mut self, peer: ReplicaId) -> Option<&mut Link> {
        self.members.iter_mut().find(|member| member.id == peer)?.link.as_mut()
    }

    fn links(&mut self) -> impl Iterator<Item = &mut Link> {
        self.members.iter_mut().filter_map(|member| member.link.as_mut())
    }

    fn links_to_replicas(&mut self) -> impl Iterator<Item = &mut Link> {
        self.members.iter_mut().filter(|member| !member.id.is_witness()).filter_map(|it| it.link.as_mut())
    }

    /// The members whose links have something that should not wait for the next slot.
    pub fn urgent_messages_for(&self) -> ReplicaSet {
        let is_urgent = |member: &&Member| member.link.as_ref().is_some_and(Link::has_urgent_messages);
        self.members.iter().filter(is_urgent).map(|member| member.id).collect()
    }

    /// Tells the other replicas this one's `own` senders if those have changed, and returns the sum of all.
    pub fn exchange_senders(&mut self, own: TopSenders) -> TopSenders {
        let me = self.members.iter_mut().find(|member| member.link.is_none());
        if me.is_some_and(|me| std::mem::replace(&mut me.top_senders, own) != own) {
            self.links_to_replicas().for_each(|link| link.send(Message::TopSenders(own)));
        }
        TopSenders::sum(self.members.iter().map(|member| member.top_senders))
    }

    /// Holds its `ledger`'s replay to the pledges that its `log` has from earlier epochs, except up to the slot that is `trusted`.
    pub fn judge_replay(
        &self,
        me: ReplicaId,
        ledger: &Ledger,
        log: &ShardLog,
        trusted: Option<Slot>,
    ) -> Finding {
        let told = self.agreement.applied_by(me).unwrap_or_default();
        if told >= self.pledges.cut() || Bug::ReplayIgnoresPledges.is_planted() {
            return Finding::Sound;
        }
        let own: Vec<_> = log.file.pledges_after(ledger.recorded_through()).collect();
        let untold = ledger.decided_after(told.max(trusted.unwrap_or_default())).0;
        self.pledges.judge(untold, &own, ledger.applied().slot)
    }

    /// Pledges what its `ledger` has decided since the last call.
    pub fn pledge(&self, ledger: &Ledger, log: &mut ShardLog) {
        if let Some(cut) = self.pledges.made_after() {
            log.file.append_pledges(ledger.decided_after(cut.max(log.file.last_pledge())).0);
        }
    }

    /// Takes note that another node is being given durable entries of `log`.
    pub fn note_fetch(&mut self, log: &ShardLog) {
        if log.durable().slot > log.file.last_pledge() {
            self.pledges.waive(log.durable().slot);
        }
    }

    /// Compares what its own `ledger` has decided since the last call. Returns how far the results are checked.
    pub fn check(&mut self, me: ReplicaId, ledger: &Ledger) -> Result<Slot, Disagreement> {
        let known = self.agreement.applied_by(me).unwrap_or_default();
        let (digests, applied) = ledger.decided_after(known);
        if applied > known {
            let (slot, untold) = self.untold.get_or_insert_default();
            *slot = applied;
            self.agreement.hear(me, applied, digests.inspect(|&it| untold.push(it)))?;
        }
        if self.has_pledging_witness() && self.untold.as_ref().is_some_and(|it| !it.1.is_empty()) {
            self.tell_decided();
        }
        self.recorded = self.recorded.max(ledger.recorded_through());
        Ok(self.agreement.checked(ledger.recorded_through(), ledger.applied().slot))
    }

    fn tell_decided(&mut self) {
        if let Some((slot, digests)) = self.untold.take() {
            let is_for_witnesses = self.has_pledges() && !digests.is_empty();
            let hearers = if is_for_witnesses { self.member_set } else { self.member_set.replicas() };
            let digests = Decided::encode(digests);
            let links = self
                .members
                .iter_mut()
                .filter(|it| hearers.contains(it.id))
                .filter_map(|it| it.link.as_mut());
            links.for_each(|link| link.send(Message::Decided(slot, &digests)));
        }
    }

    /// Whether its members pledge their results.
    pub fn has_pledges(&self) -> bool {
        self.pledges.made_after().is_some()
    }

    /// Whether a witness's write waits for this replica's results.
    fn has_pledging_witness(&self) -> bool {
        self.has_pledges() && !self.member_set.witnesses().is_empty()
    }

    /// Whether this replica's frame is the whole entry, so that its results can go to a witness in the same datagram.
    pub fn applies_before_sending(&self) -> bool {
        self.has_pledging_witness() && self.member_set.replicas().len() == 1
    }

    /// Asks for an entry at or after `slot`, even if no command comes.
    pub fn want_entry(&mut self, slot: Slot) {
        // A reader that asks for the far future gets one entry for each time that it asks.
        self.wanted = self.wanted.max(slot.min(self.closed.next()));
    }

    /// Closes every slot before `open`. The log so far ends at `logged`. Returns whether any of them got a frame.
    pub fn close_slots(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        open: Slot,
        throttle: Throttle,
        logged: Slot,
        clocks: Option<Clocks>,
    ) -> bool {
        let count = open.0.saturating_sub(self.closed.0 + 1);
        if count == 0 {
            return false;
        }
        self.tell_decided();
        // The slots between two epochs were nobody's to close.
        let counted = if std::mem::replace(&mut self.has_closed_any, true) { count } else { 1 };
        cx.counters.slots_closed += counted;
        cx.counters.slots_late += counted - 1;
        let first = open.0 - count.min(MAX_SLOTS_FILLED);
        let (last, mut has_framed) = (Slot(open.0 - 1), false);
        let pace = u64::from(cx.timing.pace);
        for slot in (first..open.0).map(Slot) {
            let is_idle = cx.awake >= self.next_empty_entry;
            let expects_commands = !is_idle || !sequencer.is_idle();
            let is_due = (logged < self.wanted && is_idle) || self.agreement.is_record_due(expects_commands);
            let is_wanted = slot.0 == last.0 - last.0 % pace && is_due;
            // Commands that a link cannot take yet wait where routers are served in turn, and delay no confirmation.
            let has_space = !self.links().any(|link| link.is_backed_up());
            let throttle = sequencer.heed(cx, slot, self.member_set, throttle);
            let may_frame = has_space && (slot.0.is_multiple_of(pace) || sequencer.has_whole_frame(throttle));
            let commands = may_frame.then(|| sequencer.frame(slot, self.member_set, throttle)).flatten();
            let Some(commands) = commands.or(is_wanted.then(Vec::new)) else { continue };
            self.next_empty_entry = cx.awake + cx.timing.empty_entry;
            if let Some(digests) = self.agreement.take_record() {
                self.links().for_each(|link| link.send(Message::Record(slot, &digests)));
                self.merge.handle_record(slot, digests);
            }
            has_framed = true;
            self.send_frame(cx.me(), slot, commands, clocks);
        }
        self.close_through(cx.me(), last);
        has_framed
    }

    /// For a log from before version 17, whose slots told the date. Its calendar begins at the time of the first slot that has clocks.
    /// So that is the epoch's very first, and the time since is a gap like any other (Rule 5).
    pub fn begin_calendar(&mut self, me: ReplicaId, open: Slot, clocks: Option<Clocks>) {
        let first = self.closed.next();
        if !self.has_closed_any && first.next() < open {
            self.send_frame(me, first, Vec::new(), clocks);
            self.close_through(me, first);
        }
    }

    fn send_frame(&mut self, me: ReplicaId, slot: Slot, commands: Vec<u8>, clocks: Option<Clocks>) {
        if let Some(clocks) = clocks.filter(|_| self.merge.has_clocks()) {
            self.links().for_each(|link| link.send(Message::Clocks(slot, clocks)));
            self.merge.handle_clocks(slot, clocks);
        }
        let named = Slot(slot.0 - u64::from(Bug::ReopenSlot.is_planted()));
        self.links().for_each(|link| link.send(Message::Commands(named, &commands)));
        self.merge.handle_commands(me, slot, commands).expect("a slot is closed once (Rule 2)");
    }

    fn close_through(&mut self, me: ReplicaId, last: Slot) {
        self.closed = last;
        self.merge.handle_closed(me, last);
        self.links().for_each(|link| link.close(last));
    }

    /// The last slot that it has closed, if it has closed any.
    pub fn closed(&self) -> Option<Slot> {
        self.has_closed_any.then_some(self.closed)
    }

    /// The number of the last [beat](crate::witness_pace) that it has closed.
    pub fn last_beat(&self, cx: &Context) -> u64 {
        self.closed.0 / u64::from(cx.timing.pace)
    }

    /// Hands the messages that have arrived to the merge and to the sequencer.
    pub fn deliver(&mut self, sequencer: &mut Sequencer) -> Result<(), Disagreement> {
        for Member { id, link, confirmed, top_senders } in &mut self.members {
            let Some(link) = link else { continue };
            let mut verdict = Ok(());
            let closed = link.deliver(|message| {
                verdict = verdict.and_then(|()| match message {
                    Message::Commands(..)
                    | Message::ResultsDigest(..)
                    | Message::Decided(..)
                    | Message::Pledges(..)
                    | Message::Record(..)
                    | Message::Clocks(..)
                        if id.is_witness() =>
                    {
                        Err(Disagreement::Protocol("a witness sent commands or results"))
                    }
                    Message::Commands(slot, commands) => {
                        self.merge.handle_commands(*id, slot, commands.to_vec())
                    }
                    Message::Durable(point) => {
                        confirmed.push_back(point);
                        Ok(())
                    }
                    Message::ResultsDigest(slot, digest) => sequencer.handle_results(*id, slot, digest),
                    Message::Decided(slot, digests) => {
                        self.agreement.hear(*id, slot, Decided::decode(digests))
                    }
                    Message::Pledged(slot, waived) => {
                        self.pledges.hear(*id, slot, waived);
                        Ok(())
                    }
                    Message::Pledges(pledges) => {
                        self.pledges.see(*id, Decided::decode(pledges));
                        Ok(())
                    }
                    Message::Record(slot, digests) => {
                        self.merge.handle_record(slot, digests.to_vec());
                        Ok(())
                    }
                    Message::Clocks(slot, clocks) => {
                        self.merge.handle_clocks(slot, clocks);
                        Ok(())
                    }
                    Message::TopSenders(senders) => {
                        *top_senders = senders;
                        Ok(())
                    }
                    Message::Requests(..) | Message::Reply(..) | Message::Splits(_) => {
                        Err(Disagreement::Protocol("a member sent what belongs in a router's session"))
                    }
                });
            });
            verdict?;
            let closed = closed.map_err(|malformed| Disagreement::Protocol(malformed.0))?;
            if !id.is_witness() {
                self.merge.handle_closed(*id, closed);
            }
        }
        Ok(())
    }

    /// Appends each slot that all sequencers have closed to the log. Returns whether time ran out before the last.
    pub fn append(
        &mut self,
        cx: &mut Context,
        configuration: &Configuration,
        log: &mut ShardLog,
        mut has_time: impl FnMut() -> bool,
    ) -> bool {
        while let Some(next @ (slot, bytes)) = self.merge.next()
            && (!cx.is_witness() || log.tail_fits_replica_with(cx, bytes))
            && log.admits(bytes)
        {
            let (body, time) = (self.merge.take(next), configuration.schedule().time_of(slot));
            assert!(slot >= configuration.first_slot, "an epoch logs only its own slots");
            let has_closed = slot <= self.closed || cx.is_witness();
            assert!(has_closed, "a slot is logged only once this member has closed it too (Rule 1)");
            let entry = Entry::under(
                if Bug::NewestRulesInEveryEpoch.is_planted() {
                    types::RulesVersion::CURRENT
                } else {
                    configuration.version.rules()
                },
                log.end().digest,
                configuration.epoch,
                slot,
                time,
                body,
            );
            self.unconfirmed.push_back(entry.point);
            self.recording.extend(entry.recorded().last().map(|last| (slot, last.slot)));
            // Whichever sequencer made it, it serves the readers of every replica.
            self.next_empty_entry = cx.awake + cx.timing.empty_entry;
            if self.pledges.made_after().is_some() && entry.frames().any(|(_, it)| !it.is_empty()) {
                log.await_pledge(cx);
            }
            log.append(cx, entry);
            if self.merge.next().is_some() && !has_time() {
                return true;
            }
        }
        false
    }

    /// Gives this member's word on the entries up to `confirmable`, which must be on its disk, and on their results.
    pub fn confirm(
        &mut self,
        me: ReplicaId,
        sequencer: &mut Sequencer,
        confirmable: Slot,
    ) -> Result<(), Disagreement> {
        while let Some(point) = self.unconfirmed.pop_front_if(|point| point.slot <= confirmable) {
            for member in &mut self.members {
                match &mut member.link {
                    Some(link) => link.send(Message::Durable(point)),
                    None => member.confirmed.push_back(point),
                }
            }
        }
        while let Some(ResultsOf { sequencer: whose, slot, digest, .. }) =
            self.pending_results.release(confirmable)
        {
            match self.link(whose) {
                Some(link) => link.send(Message::ResultsDigest(slot, digest)),
                None => sequencer.handle_results(me, slot, digest)?,
            }
        }
        Ok(())
    }

    /// Gives this member's word on the pledges that its disk has synced. A witness pledges what the replicas have matched.
    pub fn confirm_pledges(&mut self, me: ReplicaId, log: &mut ShardLog) {
        let Some(cut) = self.pledges.made_after() else { return };
        if me.is_witness() {
            log.file.append_pledges(self.agreement.take_matched(log.end().slot).filter(|it| it.slot > cut));
        }
        let slot =
            if Bug::PledgeBeforeSync.is_planted() { log.file.last_pledge() } else { log.file.pledged() };
        let waived = self.pledges.waived();
        if self.pledges.hear(me, slot, waived) {
            self.tell_decided();
            self.links_to_replicas().for_each(|link| link.send(Message::Pledged(slot, waived)));
        }
    }

    /// Commits each entry that every member has confirmed with the same digest.
    pub fn commit(&mut self, log: &mut ShardLog, sequencer: &mut Sequencer) -> Result<(), Disagreement> {
        if Bug::AnswerBeforeCommit.is_planted() {
            log.commit(log.end().slot);
        }
        while self.members.iter().all(|member| !member.confirmed.is_empty()) {
            let point = self.members[0].confirmed[0];
            let agree = self.members.iter().all(|member| member.confirmed[0] == point);
            if !agree && !Bug::IgnoreDigests.is_planted() {
                return Err(Disagreement::Log(point.slot));
            }
            assert!(
                point.slot <= log.durable().slot,
                "a member commits only what is durable on its own disk"
            );
            self.members.iter_mut().for_each(|member| _ = member.confirmed.pop_front());
            log.commit(point.slot);
            sequencer.handle_commit(point.slot);
            if let Some((_, last)) = self.recording.pop_front_if(|(slot, _)| *slot == point.slot) {
                // The ledger may take a while to come to that entry.
                self.recorded = self.recorded.max(last);
                sequencer.handle_checked(self.agreement.checked(last, Slot(0)));
            }
        }
        sequencer.handle_checked(self.agreement.matched().min(self.pledges.answerable(self.recorded)));
        Ok(())
    }

    /// Once a slot: the members that this one has long been waiting for, to close a slot or to confirm one.
    ///
    /// Results do not count. A replica that is prompt with everything else is behind with them because the shard has nearly
    /// more work than a replica can do, and one of two is always the first to show that.
    pub fn late_members(
        &self,
        cx: &Context,
        sequencer: &mut Sequencer,
        peers: &Peers,
        committed: Slot,
        patience: Duration,
    ) -> ReplicaSet {
        let wait = sequencer.count_wait();
        let slots_behind = |member: &Member| {
            let to_close = self.merge.closed_by(member.id).map_or(0, |it| self.closed.0.saturating_sub(it.0));
            let has_confirmed =
                |slot| slot <= committed || member.confirmed.back().is_some_and(|last| last.slot >= slot);
            let is_awaited = |&(slot, awaited, _): &(Slot, ReplicaSet, u32)| {
                awaited.contains(member.id) && (!has_confirmed(slot) || Bug::BacklogLooksSlow.is_planted())
            };
            wait.filter(is_awaited).map_or(0, |wait| wait.2).max(u32::try_from(to_close).unwrap_or(u32::MAX))
        };
        let is_late = |member: &&Member| {
            let round_trip = peers.round_trip(member.id);
            round_trip.is_some_and(|(least, _)| cx.timing.slot * slots_behind(member) > patience + least)
        };
        self.members.iter().filter(is_late).map(|member| member.id).collect()
    }

    /// Takes what the ledger made of a sequencer's commands in an entry of this epoch. `confirm` passes it on.
    pub fn return_results(&mut self, results: ResultsOf) {
        self.pending_results.push(results);
    }
}
