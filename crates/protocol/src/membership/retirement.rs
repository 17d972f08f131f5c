//! Rule 18: whose disks the next configuration goes on counting, besides its members'.
//!
//! Every stretch of the log was on `min_copies` machines when it was committed. While the shard has replicas on fewer machines
//! than that, each former member is *retired* and keeps what it had, so this stays true of the whole log. A replica that is
//! retired can then be brought up to date from witnesses alone:
//!
//! ```text
//!   retired replica   |==== state and log ====|
//!   retired witness                         |==== stretch ====|
//!   member witness                                          |==== stretch ====>  the cut
//! ```
//!
//! Only a real failure breaks such a chain. The replica at its start is then of no more use than a blank one, and is
//! released, so that it may copy a checkpoint. Time breaks none, and neither does a new host that has a counted disk's name.
//!
//! A retired witness whose stretch no log continues cannot stand in again. If the shard has stopped for that, the stretch is *closed*:
//! it goes on counting where it is in the chain, while its witness saves it in files and is a standby like any other.
//!
//! An epoch that answers nothing commits its entries on too few machines. Every later answer would rest on them. So they are a
//! *gap*, and the shard answers again only with witnesses that close it.

use std::collections::BTreeMap;

use types::planted::Bug;
use types::{ClosedStretch, Configuration, Epoch, Place, Point, ReplicaId, ReplicaSet, Slot};

use crate::membership::plan::View;
use crate::transport::datagram::{Report, Standing};

/// The lists of the same names in a configuration.
#[derive(Default)]
pub struct Retirement {
    pub retired: BTreeMap<ReplicaId, Point>,
    pub bases: BTreeMap<ReplicaId, Slot>,
    pub closed_stretches: Vec<ClosedStretch>,
}

impl Retirement {
    /// The last entry of the retired replica that is furthest behind.
    pub fn floor(&self) -> Option<Point> {
        self.retired.iter().filter(|(it, _)| !it.is_witness()).map(|(_, &last)| last).min()
    }

    fn of(configuration: &Configuration) -> Self {
        Self {
            retired: configuration.retired.clone(),
            bases: configuration.bases.clone(),
            closed_stretches: configuration.closed_stretches.clone(),
        }
    }

    /// The earliest entry after which the log is on fewer machines than the state before it, or than `min_copies`.
    fn thin_after(
        &self,
        members: ReplicaSet,
        min_copies: usize,
        machines: impl Fn(ReplicaSet) -> usize,
    ) -> Option<Point> {
        let listed = members | self.retired.keys().copied().collect();
        let needed = min_copies.min(machines(listed.replicas()));
        let has_next = |node: ReplicaId, end: &Point| {
            self.bases.get(&node).is_none_or(|&base| base <= end.slot)
                && self.retired.get(&node).is_none_or(|last| last.slot > end.slot)
        };
        let is_thin = |end: &Point| {
            let closed =
                self.closed_stretches.iter().filter(|it| it.continues(end.slot)).map(|it| it.witness);
            machines(listed.filter(|it| has_next(it, end)) | closed.collect()) < needed
        };
        let floor = self.floor().filter(|_| !Bug::ThinStretchIsEnough.is_planted())?;
        let ends = self.retired.values().copied().chain(self.closed_stretches.iter().map(|it| it.last));
        ends.filter(|end| end.slot >= floor.slot).filter(is_thin).min()
    }

    /// The earliest entry at which a retired replica's chain ends short of `cut`.
    fn chains_end(&self, cut: Point) -> Option<Point> {
        let replicas =
            self.retired.iter().filter(|(it, _)| !it.is_witness() && !Bug::RetireNoWitness.is_planted());
        replicas.map(|(_, &last)| self.reach(last, cut)).filter(|end| end.slot < cut.slot).min()
    }

    /// How far the witnesses can continue a log that ends at `end`. Those that are not retired have the `cut`.
    fn reach(&self, mut end: Point, cut: Point) -> Point {
        let stretches = self.bases.iter().map(|(it, &base)| (base, *self.retired.get(it).unwrap_or(&cut)));
        let stretches = stretches.chain(self.closed_stretches.iter().map(|it| (it.base, it.last)));
        while let Some((_, further)) =
            stretches.clone().find(|(base, last)| (*base..last.slot).contains(&end.slot))
        {
            end = further;
        }
        end
    }
}

/// The entry after which a witness must have the log to be named in the next epoch, if `configuration` has a gap.
pub fn gap(configuration: &Configuration) -> Option<Point> {
    let (lists, members) = (Retirement::of(configuration), configuration.member_set());
    let thin =
        lists.thin_after(members, configuration.settings.min_copies.into(), |it| configuration.machines(it));
    lists
        .chains_end(configuration.last_cut())
        .into_iter()
        .chain(thin.filter(|_| is_short(configuration)))
        .min()
}

/// Whether the epoch answers nothing (Rule 16).
fn is_short(configuration: &Configuration) -> bool {
    configuration.members.len() < configuration.settings.min_copies.into()
}

impl View<'_> {
    /// The entry after which a witness must have the log to join these `replicas` at `cut`, if there is a gap before that.
    pub(super) fn gap(&self, replicas: ReplicaSet, cut: Point) -> Option<Point> {
        let lists = self.retirement(replicas, cut);
        let thin = lists.thin_after(replicas, self.min_copies(), |it| self.copies(it));
        let thin = thin.filter(|end| is_short(self.configuration) && end.slot < cut.slot);
        lists.chains_end(cut).into_iter().chain(thin).min()
    }

    /// The last entry that an answer may rest on. One failure can break every chain in a gap, and must not release them all.
    fn answered(&self) -> Point {
        let (configuration, last_cut) = (self.configuration, self.configuration.last_cut());
        let last = if is_short(configuration) { last_cut } else { self.committed() };
        gap(configuration).unwrap_or(last)
    }

    /// The lists for an epoch with these `members`, which begins after `cut`.
    pub(super) fn retirement(&self, members: ReplicaSet, cut: Point) -> Retirement {
        let is_whole = self.copies(members.replicas()) >= self.min_copies();
        // A new shard's state is on all its replicas, although none has been a member.
        let is_new = self.configuration.epoch == Epoch(0) && !Bug::FirstEpochRetiresNobody.is_planted();
        let counted = if is_new { self.configuration.roster(self.sets) } else { self.configuration.listed() };
        let leavers = counted - members - self.lost;
        let leavers = leavers.filter(|_| !is_whole && !Bug::RetireNobody.is_planted());
        let retired: BTreeMap<_, _> =
            leavers.iter().filter_map(|it| Some((it, self.last_entry_of(it, cut)?))).collect();
        let witnesses = (members | retired.keys().copied().collect()).witnesses();
        let bases = witnesses.iter().map(|it| (it, self.base_of(it))).collect();
        let is_gone =
            |it| self.lost.contains(it) || self.disk_report(it).is_some_and(|it| it.standing.has_nothing());
        let closed = self.configuration.closed_stretches.iter().filter(|it| !is_gone(it.witness));
        let mut lists = Retirement { retired, bases, closed_stretches: closed.copied().collect() };

        let answered = match Bug::ShortEpochEndsACopy.is_planted() {
            true => cut,
            false => self.answered().min(cut),
        };
        // A silent replica may have confirmed, and answered, entries of the gap.
        let may_have_more = |it| {
            self.disk_report(it).and_then(|report| report.standing.durable()).is_none()
                && self.configuration.retired_from.get(&it).is_some_and(|left| left.cut.slot > answered.slot)
        };
        let is_broken = |(&it, &last): (&ReplicaId, &Point)| {
            (!it.is_witness() && lists.reach(last, cut).slot < answered.slot && !may_have_more(it))
                .then_some(it)
        };
        let broken: ReplicaSet = lists.retired.iter().filter_map(is_broken).collect();
        lists.retired.retain(|&it, _| !broken.contains(it));

        let floor = lists.floor().filter(|_| !Bug::RetireNoWitness.is_planted());
        // Whichever member witness outlives the replicas then has all that a retired replica lacks.
        let is_covered = |floor: &Point| {
            self.copies(members) >= self.min_copies()
                && members.witnesses().iter().all(|it| lists.bases[&it] <= floor.slot)
                && !Bug::RetireCoveredWitness.is_planted()
        };
        let floor = floor.filter(|floor| !is_covered(floor));
        // A silent witness may have confirmed an entry that another replica has answered. A short epoch makes no new copy of that.
        let may_have_cut = |it: ReplicaId| {
            self.copies(members) < self.min_copies()
                && self.disk_report(it).and_then(|report| report.standing.durable()).is_none()
                && !Bug::ShortEpochDropsSilentWitness.is_planted()
        };
        let is_needed =
            |it, last| floor.is_some_and(|floor| floor.slot < if may_have_cut(it) { cut } else { last }.slot);
        let Retirement { retired, bases, closed_stretches } = &mut lists;
        retired.retain(|&it, &mut last| !it.is_witness() || is_needed(it, last));
        closed_stretches.retain(|it| floor.is_some_and(|floor| floor.slot < it.last.slot));
        let closing = retired.extract_if(.., |&it, _| self.may_close_stretch(it, members));
        closed_stretches.extend(closing.map(|(witness, last)| ClosedStretch {
            witness,
            base: bases[&witness],
            last,
        }));
        bases.retain(|&it, _| members.contains(it) || retired.contains_key(&it));
        lists
    }

    /// Whether these `members` are too few, and the `witness` could join them but for its stretch.
    fn may_close_stretch(&self, witness: ReplicaId, members: ReplicaSet) -> bool {
        let could_follow =
            |it: &Report| it.standing.durable().is_some() && (members.replicas() - it.hears).is_empty();
        self.stranded.witnesses().contains(witness)
            && self.configuration.retired.contains_key(&witness)
            && self.copies(members) < self.min_copies()
            && self.disk_report(witness).is_some_and(could_follow)
    }

    /// Whether an epoch with these `members` would close a stretch.
    pub(super) fn closes_stretch(&self, members: ReplicaSet) -> bool {
        self.stranded.iter().any(|it| self.may_close_stretch(it, members))
    }

    /// Where the nodes are that `next` has a use for.
    pub(super) fn places(&self, next: &Configuration) -> BTreeMap<ReplicaId, Place> {
        let place = |node| match (next.relied_on() - next.member_set()).contains(node)
            && self.disk_report(node).is_none()
        {
            true => self.configuration.places.get(&node).copied(),
            false => self.place_of(node),
        };
        (next.relied_on() | next.roster(self.sets)).iter().filter_map(|it| Some((it, place(it)?))).collect()
    }

    /// What a listed node says of the disk that is counted. One on another host speaks for that disk only if it has as much.
    pub(super) fn disk_report(&self, node: ReplicaId) -> Option<&Report> {
        let (report, counted) = (self.report(node)?, self.configuration.places.get(&node));
        let has_moved = counted.is_some_and(|it| it.host != report.place.host);
        let has_as_much = || {
            let reaches_back = self.configuration.bases.get(&node).is_none_or(|&it| report.log_from <= it);
            // No report shows a closed stretch.
            reaches_back
                && self.configuration.closed_through(node).is_none()
                && report.standing.durable().is_some_and(|it| it.slot >= self.listed_with(node).slot)
        };
        (!has_moved || has_as_much() || Bug::NewHostEndsACopy.is_planted()).then_some(report)
    }

    /// The entry that the configuration counts on a listed node to have. A member has confirmed whatever was committed.
    fn listed_with(&self, node: ReplicaId) -> Point {
        self.configuration.retired.get(&node).copied().unwrap_or_else(|| self.committed())
    }

    /// The last entry up to `cut` that a listed node is known to have, unless it is known to have nothing.
    fn last_entry_of(&self, node: ReplicaId, cut: Point) -> Option<Point> {
        let standing = self.disk_report(node).map(|report| report.standing);
        let last = standing.and_then(Standing::durable).unwrap_or_else(|| self.listed_with(node));
        // A replica's own report may be older than a witness's word on it.
        let is_vouched_for = !node.is_witness() && !Bug::IgnoreWhatReplicasHave.is_planted();
        let vouched = self.heard.keys().filter_map(|&it| self.report(it)?.on_every_replica);
        let last = vouched.filter(|_| is_vouched_for).fold(last, Point::max);
        (!standing.is_some_and(Standing::has_nothing)).then_some(if last.slot < cut.slot {
            last
        } else {
            cut
        })
    }

    fn base_of(&self, witness: ReplicaId) -> Slot {
        let has_log = |standing: Standing| standing != Standing::Recovering && !standing.has_nothing();
        let reported = self.disk_report(witness).filter(|it| has_log(it.standing)).map(|it| it.log_from);
        reported.unwrap_or_else(|| self.configuration.bases[&witness])
    }
}
