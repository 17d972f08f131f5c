//! Filling the feed's gaps from whichever replica has the entries, and knowing whether any has.
//!
//! In each round a member replaces its damaged files, asks every replica that it hears for its exact ranges, and fetches what
//! it lacks, from the newest to the oldest. A replica that has lost its place is asked too, as it may have the only copy.

use std::collections::BTreeMap;

use bytes::Bytes;
use storage::{FeedRepair, Job};
use types::feed::{Ranges, Run};
use types::planted::Bug;
use types::{Epoch, ReplicaId, ReplicaSet, Slot};

use super::fetch::Fetched;
use super::race::{Race, Winner};
use super::survey::Survey;
use super::{BETWEEN_SEARCHES, repair_bytes_per_s};
use crate::context::{Context, Pace};
use crate::{CallId, CopyReply, Event};

/// A joiner does without a replica whose calls fail in so many rounds in a row that gain nothing, or one such would keep it out for ever.
const MOST_FAILED_ROUNDS: u8 = 5;

/// What a node knows of the others, for one slot.
#[derive(Clone, Copy)]
pub struct Holders {
    pub epoch: Epoch,
    /// The replicas that it may ask. It asks nobody unless it is a member of an open epoch, or needs the feed to join one.
    pub heard: Option<ReplicaSet>,
    /// Those that have no folder, or no place in the cluster file.
    pub gone: ReplicaSet,
    /// Those that may have a folder, even if it has never heard them.
    pub possible: ReplicaSet,
    /// Whether it is still recovering, so that it fetches as fast as it would copy a checkpoint.
    pub is_hurried: bool,
}

enum Step {
    Resting,
    /// The round's first look at the files.
    Looking,
    Looked,
    Surveying(Survey),
    Choosing,
    Fetching(Race),
    Storing,
}

pub struct Gaps {
    step: Step,
    pace: Pace,
    own: Ranges,
    /// What each other replica last said. That of one which has fallen silent still counts, as its disk may be intact.
    theirs: BTreeMap<ReplicaId, Ranges>,
    /// The possible holders that have not said what they have since it started.
    unheard: ReplicaSet,
    /// No replica has any entry up to this slot, as the cluster was restored from a backup of it.
    origin: Slot,
    /// Those that have answered in this round, and have not failed it since.
    sources: ReplicaSet,
    /// It is asked first, until the next rest.
    winner: Option<Winner>,
    /// The last entry that this round has asked for. It goes on with older ones.
    asked_for: Slot,
    /// Whether every replica that it heard answered the last survey, if there has been one.
    is_informed: Option<bool>,
    /// Whether a round has asked for all that its sources had.
    has_had_round: bool,
    /// Whether a call has failed in this round, and in how many earlier ones that happened.
    has_failure: bool,
    failed_rounds: u8,
    /// Whether this round has filled some of a gap.
    has_gained: bool,
    is_hurried: bool,
    has_gap: bool,
}

impl Gaps {
    pub fn new(origin: Slot) -> Self {
        Self {
            step: Step::Resting,
            pace: Pace::default(),
            own: Ranges::default(),
            theirs: BTreeMap::new(),
            unheard: ReplicaSet::EMPTY,
            origin,
            sources: ReplicaSet::EMPTY,
            winner: None,
            asked_for: Slot::NEVER,
            is_informed: None,
            has_had_round: false,
            has_failure: false,
            failed_rounds: 0,
            has_gained: false,
            is_hurried: false,
            has_gap: false,
        }
    }

    /// Whether the files lacked entries that they have space for, with older ones before them, when last looked at.
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Where the newest gap that it has space for ends, once it has looked at the files.
    pub fn whole_after(&self) -> Option<Slot> {
        let newest = self.own.gaps().last().filter(|gap| gap.through > self.origin);
        (!self.own.runs.is_empty()).then(|| newest.map_or(Slot(0), |gap| gap.through))
    }

    /// How far any other replica knows the archiver to have got.
    pub fn archived(&self) -> Slot {
        self.theirs.values().map(|theirs| theirs.archived).max().unwrap_or_default()
    }

    /// The replicas whose ranges it remembers.
    pub fn holders(&self) -> ReplicaSet {
        self.theirs.keys().copied().collect()
    }

    /// Whether another replica has entries that this one lacks and has space for, or may have, even one that is down.
    pub fn is_short(&self) -> bool {
        self.expects_more() || !self.not_compared_with().is_empty()
    }

    /// Those that it has never heard, if it lacks entries that they may have. Perhaps no replica has those.
    pub fn not_compared_with(&self) -> ReplicaSet {
        self.unheard.filter(|_| self.lacks_entries())
    }

    fn lacks_entries(&self) -> bool {
        self.own.gaps().any(|gap| gap.through > self.origin)
    }

    /// Whether it is short of what the replicas that it has heard have, or has yet to ask them.
    pub fn expects_more(&self) -> bool {
        let may_lack = self.own.runs.is_empty() || self.own.gaps().next().is_some();
        (may_lack && self.is_informed != Some(true))
            || self.theirs.values().any(|theirs| self.own.lacking_of(theirs).next().is_some())
    }

    /// The entries after this slot are in the replicas' feeds alone.
    pub fn unarchived_after(&self) -> Slot {
        self.archived().max(self.own.archived).max(self.origin)
    }

    /// Whether it lacks entries that no archive has, and that one of these `peers` has, or has yet to be asked for.
    pub fn lacks_unarchived_of(&self, peers: ReplicaSet) -> bool {
        let is_unarchived = |gap: Run| gap.through > self.unarchived_after();
        peers.iter().any(|peer| match self.theirs.get(&peer) {
            Some(theirs) => self.own.lacking_of(theirs).any(is_unarchived),
            None => self.own.gaps().any(is_unarchived),
        })
    }

    /// Whether it has the entries after `slot`, or has asked every replica that had them.
    pub fn has_fetched_after(&self, slot: Slot) -> bool {
        let lacks_none = !self.own.runs.is_empty() && self.own.gaps().all(|gap| gap.through <= slot);
        lacks_none || self.has_had_round || self.asked_for <= slot && !self.has_failure
    }

    /// Whether a reader should wait for what follows the slot `after`, or ask elsewhere, as the older feed is on its way.
    /// It is then not told that the changes are gone, nor given old blocks that have yet to be joined to the ledger's.
    pub fn is_awaited(&self, after: Slot) -> bool {
        let is_older = self.own.runs.last().is_some_and(|newest| after < newest.after);
        let mut all = self.theirs.values().chain([&self.own]).flat_map(|ranges| &ranges.runs);
        let is_known_to_exist = all.any(|run| run.after <= after);
        is_older && self.expects_more() && (self.is_informed != Some(true) || is_known_to_exist)
    }

    /// Once a slot.
    pub fn advance(&mut self, cx: &mut Context, holders: Holders) {
        let Holders { epoch, heard, gone, possible, is_hurried } = holders;
        self.is_hurried = is_hurried;
        self.theirs.extend(gone.iter().map(|peer| (peer, Ranges::default())));
        self.unheard = (possible - self.holders()).filter(|_| !Bug::SilentHolderIsForgotten.is_planted());
        let is_new_member = self.is_informed.is_none() && heard.is_some();
        match (&mut self.step, heard) {
            (Step::Resting, _) if self.pace.allows(cx.awake) || is_new_member => {
                (self.step, self.asked_for, self.has_gained) = (Step::Looking, Slot::NEVER, false);
                cx.run(Job::RepairFeed { gap: Slot::NEVER, blocks: Bytes::new() });
            }
            (Step::Looked, Some(heard)) => self.step = Step::Surveying(Survey::new(cx, heard, epoch)),
            (Step::Surveying(survey), Some(heard)) if survey.is_over(cx, heard) => {
                self.is_informed = Some(survey.has_every_answer());
                self.has_failure = !survey.has_every_answer() || heard.is_empty();
                self.sources = survey.answers.keys().copied().collect();
                self.theirs.append(&mut survey.answers);
                self.step = Step::Choosing;
            }
            (Step::Choosing, Some(heard)) => self.fetch_next(cx, heard),
            (Step::Looked | Step::Choosing, None) => self.rest(cx),
            (Step::Fetching(race), _) if race.is_lost(cx) => self.rest(cx),
            (Step::Fetching(race), Some(_)) => race.advance(cx),
            _ => {}
        }
    }

    fn fetch_next(&mut self, cx: &mut Context, heard: ReplicaSet) {
        let offers = self.theirs.iter().filter(|&(&peer, _)| (self.sources & heard).contains(peer));
        let ends =
            offers.flat_map(|(&peer, theirs)| self.own.lacking_of(theirs).map(move |it| (it.through, peer)));
        let ends = Vec::from_iter(ends.filter(|&(end, _)| end < self.asked_for));
        let has_won = |peer| self.winner.is_some_and(|it| it.source == peer);
        match ends.iter().copied().max_by_key(|&(end, peer)| (end, has_won(peer), peer)) {
            Some((end, source)) if self.pace.allows(cx.awake) => {
                self.asked_for = end;
                let holders: ReplicaSet = ends.iter().filter(|it| it.0 == end).map(|it| it.1).collect();
                self.step = Step::Fetching(Race::new(cx, end, source, holders.without(source), self.winner));
            }
            Some(_) => {}
            None => {
                let is_flawed = self.has_failure || !(self.sources - heard).is_empty();
                self.failed_rounds =
                    if self.has_gained { 0 } else { self.failed_rounds.saturating_add(is_flawed.into()) };
                self.has_had_round |= !is_flawed || self.failed_rounds >= MOST_FAILED_ROUNDS;
                // What is left may have been too new for the others' files when they were asked, so it asks again at once.
                if self.has_gained && self.lacks_entries() {
                    self.step = Step::Resting;
                } else {
                    self.rest(cx);
                }
            }
        }
    }

    pub fn handle_reply(&mut self, cx: &mut Context, call: CallId, reply: Option<&CopyReply>) {
        match &mut self.step {
            Step::Surveying(survey) => survey.handle_reply(call, reply),
            Step::Fetching(race) => match race.handle_reply(cx, call, reply, &mut self.winner) {
                Some((_, Fetched::Blocks(blocks))) => {
                    let rate = if self.is_hurried {
                        cx.config.tuning.copy_bytes_per_s
                    } else {
                        repair_bytes_per_s(cx)
                    };
                    self.pace.spend(cx.awake, blocks.len() as u64, rate);
                    self.step = Step::Storing;
                    cx.run(Job::RepairFeed { gap: self.asked_for, blocks });
                }
                Some((source, outcome @ (Fetched::Gone | Fetched::Failed))) => {
                    self.has_failure |= matches!(outcome, Fetched::Failed);
                    self.sources = self.sources.without(source);
                    if race.is_lost(cx) {
                        (self.step, self.asked_for) = (Step::Choosing, self.asked_for.next());
                    }
                }
                None => {}
            },
            _ => {}
        }
    }

    pub fn handle_repaired(&mut self, cx: &mut Context, FeedRepair { ranges, damage, has_gap }: FeedRepair) {
        for reason in damage {
            cx.counters.corruption_found += 1;
            cx.tell(Event::FeedDamaged { reason });
        }
        self.has_gained |= matches!(self.step, Step::Storing) && ranges.gaps().ne(self.own.gaps());
        (self.own, self.has_gap) = (ranges, has_gap);
        self.step = if matches!(self.step, Step::Looking) { Step::Looked } else { Step::Choosing };
    }

    fn rest(&mut self, cx: &Context) {
        (self.step, self.winner) = (Step::Resting, None);
        self.pace.rest_until(cx.awake + BETWEEN_SEARCHES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, CopyRequest};

    fn with_run(after: u64, through: u64) -> Ranges {
        Ranges { runs: vec![Run { after: Slot(after), through: Slot(through) }], ..Ranges::default() }
    }

    /// Plays one round of a joiner that lacks the entries up to slot 100.
    fn play_round(cx: &mut Context, gaps: &mut Gaps, reply: impl Fn(&CopyRequest) -> Option<CopyReply>) {
        let (source, gone) = (ReplicaSet::only(ReplicaId(1)), ReplicaSet::EMPTY);
        let holders =
            Holders { epoch: Epoch(1), heard: Some(source), gone, possible: source, is_hurried: true };
        cx.awake = cx.awake + BETWEEN_SEARCHES;
        for _ in 0..10 {
            gaps.advance(cx, holders);
            match cx.actions.pop_front() {
                Some(Action::Call { call, request, .. }) => {
                    gaps.handle_reply(cx, call, reply(&request.request).as_ref())
                }
                Some(_) => {
                    let repair =
                        FeedRepair { ranges: with_run(100, 200), damage: Vec::new(), has_gap: false };
                    gaps.handle_repaired(cx, repair)
                }
                None => {}
            }
        }
    }

    #[test]
    fn only_a_round_that_fills_a_part_of_the_gaps_is_followed_by_another_at_once() {
        for (filled_after, goes_on) in [(100, false), (50, true), (0, false)] {
            let mut cx = Context::example();
            let mut gaps = Gaps { step: Step::Storing, own: with_run(100, 200), ..Gaps::new(Slot(0)) };
            let ranges = with_run(filled_after, 200);
            gaps.handle_repaired(&mut cx, FeedRepair { ranges, damage: Vec::new(), has_gap: false });
            gaps.fetch_next(&mut cx, ReplicaSet::EMPTY);
            assert_eq!(gaps.pace.allows(cx.awake), goes_on, "filled after {filled_after}");
        }
    }

    #[test]
    fn a_joiner_asks_again_after_a_broken_call_but_not_for_ever() {
        for answers_survey in [false, true] {
            let (mut cx, mut gaps) = (Context::example(), Gaps::new(Slot(0)));
            let reply = |request: &CopyRequest| {
                let is_answered = answers_survey && matches!(request, CopyRequest::FeedRanges(_));
                is_answered.then(|| CopyReply::FeedRanges(with_run(0, 200)))
            };
            for _ in 0..MOST_FAILED_ROUNDS {
                assert!(!gaps.has_fetched_after(Slot(50)));
                play_round(&mut cx, &mut gaps, reply);
            }
            assert!(gaps.has_fetched_after(Slot(50)));
        }
    }

    #[test]
    fn a_joiner_goes_on_for_as_long_as_its_broken_rounds_gain_something() {
        let (mut cx, mut gaps) = (Context::example(), Gaps::new(Slot(0)));
        for filled_after in (10..100).rev() {
            (gaps.step, gaps.has_failure) = (Step::Storing, true);
            let ranges = with_run(filled_after, 200);
            gaps.handle_repaired(&mut cx, FeedRepair { ranges, damage: Vec::new(), has_gap: false });
            gaps.fetch_next(&mut cx, ReplicaSet::EMPTY);
            assert!(!gaps.has_fetched_after(Slot(0)));
        }
    }

    #[test]
    fn a_file_is_awaited_for_as_long_as_it_keeps_coming() {
        let mut cx = Context::example();
        let fetch = Race::new(&mut cx, Slot(100), ReplicaId(1), ReplicaSet::EMPTY, None);
        let Some(Action::Call { call, .. }) = cx.actions.pop_front() else { panic!("it asks") };
        let (mut gaps, none) =
            (Gaps { step: Step::Fetching(fetch), ..Gaps::new(Slot(0)) }, ReplicaSet::EMPTY);
        let holders = Holders { epoch: Epoch(1), heard: None, gone: none, possible: none, is_hurried: true };
        for second in 1..=66 {
            cx.awake = cx.awake + cx.timing.hung;
            gaps.advance(&mut cx, holders);
            assert_eq!(matches!(gaps.step, Step::Fetching(_)), second <= 65, "after {second} s");
            cx.note_reply_progress(if second <= 60 { call } else { CallId(call.0 + 1) });
        }
    }

    /// A joiner fetches ten files from peers that take so many seconds for a call, and fail it if that is negative.
    /// Returns the seconds that it takes, and how many calls each peer gets.
    fn fetch_ten_files(seconds: [i64; 3]) -> (i64, [usize; 3]) {
        let (mut cx, peers) = (Context::example(), ReplicaSet::from_iter([1, 2, 3].map(ReplicaId)));
        let theirs = peers.iter().map(|peer| (peer, with_run(0, 200))).collect();
        let own = with_run(100, 200);
        let mut gaps = Gaps { step: Step::Choosing, own, theirs, sources: peers, ..Gaps::new(Slot(0)) };
        let gone = ReplicaSet::EMPTY;
        let holders =
            Holders { epoch: Epoch(1), heard: Some(peers), gone, possible: peers, is_hurried: true };
        let (mut calls, mut asked, mut files) = (Vec::new(), [0; 3], 0);
        for second in 0..10_000 {
            cx.awake = cx.awake + cx.timing.hung;
            for &(call, due, brings_file) in calls.iter().filter(|&&(_, due, _)| due >= second) {
                cx.note_reply_progress(call);
                if due == second {
                    let file = Option::filter(Some(CopyReply::Part(Bytes::new())), |_| brings_file);
                    gaps.handle_reply(&mut cx, call, file.as_ref());
                }
            }
            if cx.actions.pop_front().is_some() {
                files += 1;
                let ranges = with_run(100 - 10 * files, 200);
                gaps.handle_repaired(&mut cx, FeedRepair { ranges, damage: Vec::new(), has_gap: false });
            }
            if files == 10 {
                return (second, asked);
            }
            gaps.advance(&mut cx, holders);
            while let Some(Action::Call { call, to, .. }) = cx.actions.pop_front() {
                let peer = usize::from(to.0) - 1;
                asked[peer] += 1;
                calls.push((call, second + seconds[peer].abs(), seconds[peer] > 0));
            }
        }
        panic!("it never gets them");
    }

    #[test]
    fn a_slow_source_is_left_for_the_fastest() {
        assert_eq!(fetch_ten_files([134, 134, 1]), (10, [0, 0, 10]));
        assert_eq!(fetch_ten_files([1, 134, 134]), (16, [10, 1, 1]));
        assert_eq!(fetch_ten_files([134, 20, 134]), (206, [1, 10, 1]));
    }

    #[test]
    fn a_slow_source_loses_no_time_to_others_that_are_no_better() {
        assert_eq!(fetch_ten_files([134, 134, 134]), (1_340, [1, 1, 10]));
        assert_eq!(fetch_ten_files([-1, -1, 134]), (1_340, [1, 1, 10]));
    }

    #[test]
    fn a_joiner_needs_the_older_feed_unless_that_is_archived() {
        for (archived, is_enough) in [(0, false), (99, false), (100, true)] {
            let theirs = [(ReplicaId(1), Ranges { archived: Slot(archived), ..with_run(0, 200) })].into();
            let gaps = Gaps { own: with_run(100, 200), theirs, ..Gaps::new(Slot(0)) };
            assert_eq!(
                gaps.has_fetched_after(gaps.unarchived_after()),
                is_enough,
                "archived up to {archived}"
            );
        }
    }
}
