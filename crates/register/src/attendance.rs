//! What a steward's surveys show of who reaches whom, and the seats that follow from it (Rule V8).
//!
//! One voter's suspicion decides nothing. If it did, a failing machine could drop a sound voter, become indispensable, and die. So
//! each steward tells its own voter whom it misses, and every survey collects those lists. A voter that cannot call out
//! abstains: its silence counts against nobody, and vouches for nobody either.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use types::Incarnation;
use types::planted::Bug;

use crate::timing::SURVEY_EVERY;
use crate::{Chain, Contacts, DiskId, Misses, Rank, Record, Seat, VoterId};

/// Fewer missed surveys in a row mean nothing, however soon replicas are replaced.
pub(crate) const FEWEST_MISSES: u32 = 3;

/// One voter's reply to a survey.
#[derive(Clone, Debug, Hash)]
pub struct Report {
    /// Who replies.
    pub seat: Seat,
    /// Its latest records.
    pub ranks: BTreeMap<Chain, Rank>,
    /// What it knows of the others.
    pub contacts: Contacts,
}

/// One steward's surveys.
#[derive(Clone, Debug, Hash)]
pub struct Attendance {
    own: Seat,
    misses_to_drop: u32,
    /// Who has replied to anything since the last survey began.
    present: BTreeSet<VoterId>,
    /// The replies to that survey, and to the one before.
    reports: BTreeMap<VoterId, Report>,
    earlier_reports: BTreeMap<VoterId, Report>,
    misses: Misses,
    /// For how many surveys in a row no voter that replied has reached these lives.
    unreached: BTreeMap<Incarnation, u32>,
    /// How many surveys have begun since its own voter last replied, in this life.
    own_misses: u32,
    /// How many have begun since most of the listed voters replied.
    lonely_surveys: u32,
}

impl Attendance {
    /// Those of the steward beside the voter in the seat `own`.
    pub fn new(own: Seat, replace_after: Duration) -> Self {
        let surveys = replace_after.as_nanos().div_ceil(SURVEY_EVERY.as_nanos());
        Self {
            own,
            misses_to_drop: u32::try_from(surveys).unwrap_or(u32::MAX).max(FEWEST_MISSES),
            present: BTreeSet::new(),
            reports: BTreeMap::new(),
            earlier_reports: BTreeMap::new(),
            misses: Misses::default(),
            unreached: BTreeMap::new(),
            own_misses: 0,
            lonely_surveys: 0,
        }
    }

    /// Whom it misses.
    pub fn misses(&self) -> &Misses {
        &self.misses
    }

    /// Notes any reply.
    pub fn hear(&mut self, from: &Seat) {
        if *from == self.own {
            self.own_misses = 0;
        }
        self.present.insert(from.peer.id);
    }

    /// Notes a reply to the survey that is under way.
    pub fn take_report(&mut self, report: Report) {
        self.reports.insert(report.seat.peer.id, report);
    }

    /// Counts who of the `listed` has missed the survey that ends now.
    pub fn end_survey(&mut self, listed: &[&Seat]) {
        self.own_misses = self.own_misses.saturating_add(1);
        let unreached =
            listed.iter().filter(|seat| self.reports.values().all(|it| it.contacts.misses.lists(seat)));
        let longer = |seat: &&Seat| {
            (seat.life.incarnation, self.misses_to_drop.min(self.unreached_for(seat).saturating_add(1)))
        };
        self.unreached = unreached.filter(|_| !self.reports.is_empty()).map(longer).collect();
        self.earlier_reports = std::mem::take(&mut self.reports);
        let present = std::mem::take(&mut self.present);
        let voters: BTreeSet<VoterId> = listed.iter().map(|seat| seat.peer.id).collect();
        // A steward that hears few is itself cut off, and holds that time against nobody.
        let is_in_touch = 2 * voters.intersection(&present).count() > voters.len();
        self.lonely_surveys =
            if is_in_touch || voters.is_empty() { 0 } else { self.lonely_surveys.saturating_add(1) };
        let absent = listed.iter().filter(|seat| !present.contains(&seat.peer.id));
        let count =
            |seat: &&Seat| (seat.life.incarnation, self.misses.of(seat).saturating_add(is_in_touch.into()));
        self.misses = Misses(absent.map(count).collect());
    }

    fn unreached_for(&self, seat: &Seat) -> u32 {
        self.unreached.get(&seat.life.incarnation).copied().unwrap_or(0)
    }

    /// Whether its own voter does not reply, as when its disk hangs.
    pub fn misses_own_voter(&self) -> bool {
        self.own_misses >= FEWEST_MISSES
    }

    /// Whether it has long missed its own voter or most of the others, or another steward has long missed that voter.
    pub fn is_cut_off(&self) -> bool {
        self.misses_own_voter()
            || self.lonely_surveys >= FEWEST_MISSES
            || self.earlier_reports.values().any(|it| it.contacts.misses.has_lost(&self.own))
    }

    /// The seats that `record` should have, by the replies to the survey that is under way.
    pub fn seats_for(&self, record: &Record) -> Vec<Seat> {
        let report_of = |seat: &Seat| self.reports.get(&seat.peer.id);
        let reports: Vec<&Report> = record.seats.iter().filter_map(report_of).collect();
        // One that abstains does not count its misses, so this steward has counted for it.
        let all_miss = |seat: &Seat, surveys| {
            let agreeing = reports.iter().filter(|it| it.contacts.misses.of(seat) >= surveys).count();
            let others_abstain = self.unreached_for(seat) >= surveys
                && reports.iter().all(|it| it.contacts.misses.lists(seat));
            2 * agreeing > record.seats.len()
                && (agreeing == reports.len() || others_abstain || Bug::MostVotersDropOne.is_planted())
        };
        let absent = record.seats.iter().filter(|seat| report_of(seat).is_none());
        let mut next = record.clone();
        // A voter that only this steward misses has a say too, so the matter is left to one that reaches it.
        if absent.clone().all(|seat| all_miss(seat, 1)) {
            absent
                .filter(|seat| all_miss(seat, self.misses_to_drop))
                .for_each(|seat| next.drop_seat(seat.peer.id));
        }
        // Whether more than half of the other seated voters say that of their cluster files.
        let most_files = |voter: VoterId, lack_it: bool| {
            let others = reports.iter().filter(|it| it.seat.peer.id != voter);
            2 * others.filter(|it| it.contacts.lacks(voter) == lack_it).count() > record.others(voter).count()
        };
        let seated = record.seats.iter().map(|seat| seat.peer.id);
        seated.filter(|&voter| most_files(voter, true)).for_each(|voter| next.drop_seat(voter));
        // A voter that restarts or returns behind a cut link has no quorum with which to name itself. A life that has this very
        // record is no earlier than the one that the record names.
        for Report { seat, ranks, .. } in self.reports.values().filter(|it| it.seat != self.own) {
            let has_room =
                record.seat(seat.peer.id).map_or(most_files(seat.peer.id, false), |it| it.peer == seat.peer);
            if has_room && record.names(&self.own) && ranks.get(&record.chain) == Some(&record.rank) {
                next.put(seat.clone());
            }
        }
        next.seats
    }

    /// The disks of the voters that have lately surveyed its own, and not only because some record still lists it.
    pub fn surveyors(&self) -> BTreeSet<DiskId> {
        let reports = || self.reports.values().chain(self.earlier_reports.values());
        let own = reports().filter(|it| it.seat == self.own);
        let lives: BTreeSet<_> = own.flat_map(|it| &it.contacts.surveyors).collect();
        reports()
            .filter(|it| !self.reports.get(&it.seat.peer.id).unwrap_or(it).contacts.lacks(self.own.peer.id))
            .map(|it| it.seat.life)
            .filter(|it| lives.contains(&it.incarnation))
            .map(|it| it.disk)
            .collect()
    }
}
