//! Rule 4: how far the members of an epoch agree on their results.
//!
//! Equal logs do not make equal results, as memory, a setting or a program may differ. So replicas tell each other the digest of
//! each entry's results. Those that all have *matched*, the first replica *records* in a later entry. A record is synced, kept
//! and fetched like the rest of the log, and every replay is held to it. Nothing is recorded before it is matched, or a wrong
//! replica could make the log contradict the sound ones.
//!
//! A result is *checked*, and may leave, once every member has synced its record. An answer may leave sooner, on their
//! [pledges](crate::ordering::pledges).

use std::collections::{BTreeMap, VecDeque};

use types::{Configuration, Decided, Digest, ReplicaId, Slot};

use crate::Disagreement;

/// An entry records no more digests than this.
const MOST_IN_A_RECORD: usize = 64;

/// One replica's view of that, for one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Agreement {
    /// How far each replica has applied, this one too, once it has said.
    applied: BTreeMap<ReplicaId, Option<Slot>>,
    /// Whoever has told them, until they are matched.
    unmatched: BTreeMap<Slot, Digest>,
    /// Only the replica that records has these, and a witness, which pledges them.
    unrecorded: Option<VecDeque<Decided>>,
    /// Whether a result needs its record to be checked, and not only its match.
    needs_record: bool,
    /// Where the log ended when the epoch began.
    cut: Slot,
}

impl Agreement {
    /// For the member `me`, as the epoch of `configuration` begins.
    pub fn new(configuration: &Configuration, me: ReplicaId) -> Self {
        let members = configuration.member_set();
        let is_first = members.replicas().iter().next() == Some(me);
        Self {
            applied: members.replicas().iter().map(|it| (it, None)).collect(),
            unmatched: BTreeMap::new(),
            unrecorded: ((is_first || me.is_witness()) && !configuration.is_interim()).then(VecDeque::new),
            needs_record: members.len() > 1 || configuration.settings.min_copies > 1,
            cut: configuration.last_cut().slot,
        }
    }

    /// How far `replica` has said that it has applied, if it has.
    pub fn applied_by(&self, replica: ReplicaId) -> Option<Slot> {
        *self.applied.get(&replica)?
    }

    /// Takes a replica's word that it has applied the log up to `slot`, with these further `digests`. It has none for entries that
    /// were checked before its checkpoint.
    pub fn hear(
        &mut self,
        from: ReplicaId,
        slot: Slot,
        digests: impl IntoIterator<Item = Decided>,
    ) -> Result<(), Disagreement> {
        for Decided { slot, digest } in digests {
            if *self.unmatched.entry(slot).or_insert(digest) != digest {
                return Err(Disagreement::Results(slot));
            }
        }
        self.applied.insert(from, Some(slot));
        let matched = self.matched();
        let done = self.unmatched.extract_if(..=matched, |_, _| true);
        done.for_each(|(slot, digest)| {
            self.unrecorded.iter_mut().for_each(|it| it.push_back(Decided { slot, digest }))
        });
        Ok(())
    }

    /// Every replica has the same results up to this slot.
    pub fn matched(&self) -> Slot {
        self.applied.values().copied().min().flatten().unwrap_or_default()
    }

    /// The results up to this slot may leave, if those up to `recorded` have their records in committed entries.
    ///
    /// Until this replica has `settled` the log up to the cut, a record may still lie ahead that contradicts all members alike.
    pub fn checked(&self, recorded: Slot, settled: Slot) -> Slot {
        self.matched().min(if self.needs_record || settled < self.cut { recorded } else { Slot::NEVER })
    }

    /// Whether a record is worth an entry of its own. One that no result waits for `may_wait` for commands to go with.
    pub fn is_record_due(&self, may_wait: bool) -> bool {
        let enough = if may_wait && !self.needs_record { MOST_IN_A_RECORD / 2 } else { 1 };
        self.unrecorded.as_ref().is_some_and(|it| it.len() >= enough)
    }

    /// For a witness: the digests up to `slot` that have been matched since the last call.
    pub fn take_matched(&mut self, slot: Slot) -> impl Iterator<Item = Decided> {
        std::iter::from_fn(move || self.unrecorded.as_mut()?.pop_front_if(|it| it.slot <= slot))
    }

    /// What the next entry records, encoded.
    pub fn take_record(&mut self) -> Option<Vec<u8>> {
        let unrecorded = self.unrecorded.as_mut().filter(|it| !it.is_empty())?;
        Some(Decided::encode(unrecorded.drain(..unrecorded.len().min(MOST_IN_A_RECORD))))
    }
}
