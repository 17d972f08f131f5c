//! Knowing that no forgotten row is an open hold's, where the names of forgotten rows have been dropped.
//!
//! A row that names a completion or a lost increment finds no hold, and leaves that of its purchase open. Its name has a time
//! from the hold's on. So each hold notes whether such a row has been forgotten, and no others keep its completion waiting.

use crate::types::{Alias, RequestId};

use super::LiveAccount;
use crate::ledger::Rules;
use crate::ledger::annex::Hold;

impl LiveAccount<'_> {
    /// Begins that note for a card network's hold, unless a row of its time is forgotten already.
    pub fn note_no_forgotten_row(&mut self, id: RequestId) {
        if self.rules >= Rules::Sixth
            && id.has_whole_second()
            && !self.account.has_forgotten_row_since(earliest_millis_of(id))
            && let Some(mut hold) = self.annexes.hold(self.account, id)
        {
            hold.provenance.has_no_forgotten_row = true;
            self.annexes.set_hold(self.account, id, hold);
        }
    }

    /// Ends it for the holds that the `row` with this `name` may be of, as that is forgotten.
    pub(super) fn note_row_of_open_holds(&mut self, name: RequestId, row: Hold) {
        let row_names = [Alias::of(name), row.provenance.alias, row.provenance.increment];
        let may_be_its = |&(id, hold): &(RequestId, Hold)| {
            let names = [Alias::of(id), hold.provenance.alias, hold.provenance.increment];
            let is_among_names = |bits| names.iter().any(|it| it.low_bits() == Some(bits));
            hold.provenance.has_no_forgotten_row
                && ((!row.has_found_its_hold() && name.millis() >= earliest_millis_of(id))
                    || row_names.into_iter().filter_map(Alias::low_bits).any(is_among_names))
        };
        for (id, mut hold) in self.annexes.holds(self.account).filter(may_be_its).collect::<Vec<_>>() {
            hold.provenance.has_no_forgotten_row = false;
            self.annexes.set_hold(self.account, id, hold);
        }
    }

    /// Whether the open hold `quoted` shows that no forgotten row has named its `completion`.
    pub(super) fn shows_no_forgotten_row(&self, quoted: RequestId, completion: RequestId) -> bool {
        completion.millis() >= quoted.millis()
            && self.annexes.hold(self.account, quoted).is_some_and(|it| it.provenance.has_no_forgotten_row)
    }
}

/// The messages of one purchase may take their times from several clocks.
fn earliest_millis_of(hold: RequestId) -> u64 {
    hold.millis().saturating_sub(RequestId::MOST_MILLIS_AHEAD)
}
