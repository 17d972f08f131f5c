//! Giving a batch's rows without a step their digests. Only those of [the earlier rules](super::parts) need anything from the cluster.

use types::{AccountId, Part};

use super::names::Names;
use super::parts::Parts;
use super::report::Entry;
use super::{Poster, Row};
use crate::bulk::{Sender, patiently};
use crate::exceptions::catch_up;
use crate::link::find_cards;

impl Poster<'_> {
    /// The batches must come in the file's order.
    pub(super) fn name_rows(
        &self,
        entries: &mut [Entry],
        parts: &mut Parts,
        names: &mut Names,
    ) -> anyhow::Result<()> {
        entries.iter_mut().flat_map(|entry| &mut entry.row).for_each(|row| parts.number(row));
        let rows = entries.iter_mut().flat_map(|entry| &mut entry.row);
        let rows = Vec::from_iter(rows.filter(|row| row.needs_a_name()));
        let (sender, holders) = (&mut self.sender.clone(), Vec::from_iter(rows.iter().map(|row| row.holder)));
        let accounts: Vec<_> = match self.card_key {
            Some(key) => find_cards(sender, key, &holders)?.iter().map(|it| Some(it.link?.account)).collect(),
            None => holders.into_iter().map(|holder| Some(AccountId(holder))).collect(),
        };
        let mut earlier = Vec::new();
        for (row, account) in rows.into_iter().zip(accounts) {
            parts.keep_apart(row, account);
            if self.is_finalized {
                names.name(row);
            } else if Part::of(&row.event).is_some() {
                earlier.extend(account.map(|account| (account, row)));
            }
        }
        if earlier.is_empty() { Ok(()) } else { self.follow_posted_parts(&mut earlier, sender) }
    }

    /// To the earlier rules a part is another row once its file has gained or lost the hold's final row. So it is sent as its group
    /// was posted, if that was.
    fn follow_posted_parts(
        &self,
        parts: &mut [(AccountId, &mut Row)],
        sender: &mut Sender,
    ) -> anyhow::Result<()> {
        catch_up(sender, self.archive)?;
        let holds = Vec::from_iter(parts.iter().map(|(account, row)| (*account, row.purchase)));
        let records = patiently(|| self.archive.read(|view| view.records(&holds)))?;
        for ((_, row), record) in parts.iter_mut().zip(records) {
            let part = Part::of(&row.event).expect("it has no step");
            let mut posted = record.iter().filter_map(|change| Part::of(&change.fact()?.event));
            if let Some(Part { has_final, .. }) = posted.find(|it| it.group == part.group) {
                row.event.digest = Part { has_final, ..part }.digest();
            }
        }
        Ok(())
    }
}
