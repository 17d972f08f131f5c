//! Rule 4: answering before the record.
//!
//! A [record](crate::ordering::agreement) takes a second commit. So each member also *pledges* the digest of an entry's results:
//! it syncs the digest in its own log, and says so. A witness has no ledger, and pledges what the replicas have matched.
//! A result that is matched, and that every member has pledged, may be answered.
//! A replay is held to the pledges of its log wherever it has no record.
//!
//! That is as safe as a record if every copy of an answered entry has its pledge. Members have. Whoever fetches an entry gets the
//! pledge with it, and syncs both in one batch. If the source has none yet, it *waives* the entry, which then needs its record.
//!
//! A replica pledges before anybody has compared its results, so a pledge may be wrong. But pledges are made only in their entry's
//! epoch, and all of an answered entry's are equal. Two that differ thus show that nothing from there on was answered. Replicas
//! show each other their pledges as an epoch begins, so that a restart still mends what bad memory has done.

use std::collections::BTreeMap;

use types::{Configuration, Decided, ReplicaId, Slot, Version};

/// One member's view of the pledges, for one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pledges {
    /// How far each member has synced its own. It is empty if the epoch has none.
    synced: BTreeMap<ReplicaId, Slot>,
    /// No pledge counts until the results up to this slot are recorded. Those up to the cut were not pledged in this epoch.
    waived: Slot,
    /// What each other replica's log had as the epoch began, once it has said.
    shown: BTreeMap<ReplicaId, Option<Vec<Decided>>>,
    cut: Slot,
}

/// What a replica's pledges say of its replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Nothing against it.
    Sound,
    /// It differs from one, but a record or another replica may yet show that to be wrong. Until then it tells nobody its results.
    InDoubt,
    /// The results of this slot may have been answered otherwise.
    Differs(Slot),
}

impl Pledges {
    /// For the member `me`, as the epoch of `configuration` begins.
    pub fn new(configuration: &Configuration, me: ReplicaId) -> Self {
        let (members, cut) = (configuration.member_set(), configuration.last_cut().slot);
        let members = members.filter(|_| configuration.version >= Version::RELEASE_0_5);
        // A sole member answers first.
        let pledging = members.filter(|_| members.len() > 1);
        Self {
            synced: pledging.iter().map(|it| (it, cut)).collect(),
            waived: cut,
            shown: members.replicas().without(me).iter().map(|it| (it, None)).collect(),
            cut,
        }
    }

    /// The slot after which the members pledge, if they do.
    pub fn made_after(&self) -> Option<Slot> {
        (!self.synced.is_empty()).then_some(self.cut)
    }

    /// Where the log ended when the epoch began.
    pub fn cut(&self) -> Slot {
        self.cut
    }

    /// Whether there is another replica that expects to be shown this one's.
    pub fn are_shown(&self) -> bool {
        !self.shown.is_empty()
    }

    /// Takes the pledges with which another replica has begun the epoch.
    pub fn see(&mut self, from: ReplicaId, pledges: impl IntoIterator<Item = Decided>) {
        self.shown.entry(from).and_modify(|it| *it = Some(pledges.into_iter().collect()));
    }

    /// Takes note that somebody has been given the entry of `slot` without its pledge.
    pub fn waive(&mut self, slot: Slot) {
        self.waived = self.waived.max(slot);
    }

    /// What goes with this member's word on its pledges.
    pub fn waived(&self) -> Slot {
        self.waived
    }

    /// Takes a member's word that it has synced its pledges up to `slot`, and how far it has `waived`. Returns whether that is news.
    pub fn hear(&mut self, from: ReplicaId, slot: Slot, waived: Slot) -> bool {
        self.waive(waived);
        self.synced.get_mut(&from).filter(|it| **it < slot).map(|it| *it = slot).is_some()
    }

    /// The matched results up to this slot may be answered, if those up to `recorded` have their records in committed entries.
    pub fn answerable(&self, recorded: Slot) -> Slot {
        self.synced.values().copied().min().filter(|_| recorded >= self.waived).unwrap_or_default()
    }

    /// Holds the `untold` results of a replay to the `own` pledges of its log. Neither has a record in the entries up to `settled`.
    pub fn judge(&self, untold: impl Iterator<Item = Decided>, own: &[Decided], settled: Slot) -> Finding {
        let contradicts = |it: &Decided| {
            own.binary_search_by_key(&it.slot, |own| own.slot).is_ok_and(|index| own[index] != *it)
        };
        let mut differing = untold.filter(contradicts).map(|it| it.slot).peekable();
        if differing.peek().is_none() {
            return Finding::Sound;
        }
        if settled < self.cut || self.shown.values().any(Option::is_none) {
            return Finding::InDoubt;
        }
        let disputed = self.shown.values().flatten().flatten().filter(|it| contradicts(it));
        let unanswered = disputed.map(|it| it.slot).min().unwrap_or(Slot::NEVER);
        differing.filter(|&it| it < unanswered).last().map_or(Finding::Sound, Finding::Differs)
    }
}
