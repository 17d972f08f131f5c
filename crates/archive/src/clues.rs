//! The changes that bear on one purchase, of an account that has too many to keep them all in memory.
//!
//! A search keeps those that may be the purchase's by themselves. What they name may lead to others, so it is made again with
//! those *clues*, until it finds no new one. That reads the archive several times, which an ordinary account is spared.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use client::Decision;
use client::feed::Change;
use types::{Kind, Request, RequestId, UnixTime};

use crate::long_search::{MOST_CHANGES, Sought};
use crate::{Archive, ArchiveError, Coverage, Purchase, Result};

/// An account with fewer changes that may matter is read once.
const FEW_CHANGES: usize = 1 << 14;
/// The longest chain of a purchase is from an advice to its increment, their hold, its completion by reference, and that one's row.
const MOST_PASSES: usize = 12;

/// Every link that [`Purchase`] follows.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Clues {
    ids: BTreeSet<RequestId>,
    /// The retrieval number and the merchant of each hold.
    references: BTreeSet<(String, String)>,
}

impl Clues {
    fn add(&mut self, change: &Change) {
        self.ids.extend([change.id].into_iter().chain(change.hold));
        self.ids.extend(Purchase::completion_that_ended_holds(change));
        self.references.extend(reference(change).filter(|_| change.kind.opens_hold()));
    }

    fn lead_to(&self, change: &Change) -> bool {
        let may_end_holds = matches!(change.kind, Kind::POST | Kind::END_PURCHASE);
        self.ids.contains(&change.id)
            || change.hold.is_some_and(|hold| self.ids.contains(&hold))
            || (may_end_holds && reference(change).is_some_and(|it| self.references.contains(&it)))
    }
}

fn reference(change: &Change) -> Option<(String, String)> {
    let annotations = change.annotations();
    annotations.names_a_purchase().then(|| (annotations.retrieval_number.into(), annotations.merchant.into()))
}

impl Archive {
    /// The changes `from` some time on that `may_matter` to a `completion`, oldest first. If they are many, it is only those that
    /// `may_be_its` own, and those that are linked to them. Both tests depend only on the completion and `id_in_rows`.
    pub(crate) fn changes_around(
        &self,
        (completion, id_in_rows): (&Request, Option<RequestId>),
        lineage: &Decision,
        from: UnixTime,
        may_matter: impl Fn(&Change) -> bool,
        may_be_its: impl Fn(&Change) -> bool,
    ) -> Result<(Vec<Change>, Coverage)> {
        let (mut bytes, began) = (Vec::new(), Instant::now());
        completion.encode(&mut bytes);
        let range = (completion.account, from);
        let all = Sought::Completion(bytes.clone(), None);
        match self.wanted_transactions(&all, lineage, range, (FEW_CHANGES, began), &may_matter) {
            Err(ArchiveError::TooMany) => {}
            few => return few,
        }
        let mut clues = Clues::default();
        for _ in 0..MOST_PASSES {
            let mut hasher = DefaultHasher::new();
            (&clues, id_in_rows).hash(&mut hasher);
            let sought = Sought::Completion(bytes.clone(), Some(hasher.finish()));
            let is_wanted = |it: &Change| may_matter(it) && (may_be_its(it) || clues.lead_to(it));
            let (changes, coverage) =
                self.wanted_transactions(&sought, lineage, range, (MOST_CHANGES, began), is_wanted)?;
            let known = clues.clone();
            changes.iter().for_each(|change| clues.add(change));
            if clues == known {
                return Ok((changes, coverage));
            }
        }
        Err(ArchiveError::TooMany)
    }
}
