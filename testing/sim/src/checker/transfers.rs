//! Money that moves between accounts is conserved: in the answers, and at every slot of the feed (Rule 25).

use std::collections::BTreeMap;

use types::feed::Change;
use types::{Instruction, Kind, Outcome, Slot};

use super::history::Attempt;
use crate::failure::{Step, demand};
use crate::workload::{TRANSFER_ACCOUNTS, TRANSFER_LIMIT};

/// The history checker numbers the accounts that exist from 1.
pub fn check_history(place: &str, attempts: &[Attempt], terms: &check::Terms) -> Step {
    let record = |attempt: &Attempt| {
        let record = check::Record {
            account: attempt.ask.account.0 - TRANSFER_ACCOUNTS.start,
            ..attempt.plain_record()
        };
        match Instruction::parse(&attempt.ask.request()) {
            Some(Instruction::Transfer { to, .. }) => {
                record.with_detail((to.0 - TRANSFER_ACCOUNTS.start) as u32)
            }
            _ => record,
        }
    };
    let records = Vec::from_iter(attempts.iter().filter(|it| it.ask.is_about_transfers()).map(record));
    let accounts = TRANSFER_ACCOUNTS.end - TRANSFER_ACCOUNTS.start - 1;
    let report =
        check::check_transfers(&records, &check::Terms { accounts, limit: TRANSFER_LIMIT, ..*terms }, false);
    demand!(report.is_clean(), Conservation, "{place}:\n{report}");
    Ok(())
}

/// Each step follows the one before it in a later slot, and moves what that one has left in transit.
pub fn check_feed(changes: &[Change]) -> Step {
    let mut latest = BTreeMap::<_, (Kind, Outcome, Slot)>::new();
    for (change, transfer) in changes.iter().filter_map(|it| Some((it, it.transfer()?))) {
        let (slot, is_ok) = (change.position.slot, change.outcome == Outcome::OK);
        let before = latest.insert(transfer, (change.kind, change.outcome, slot));
        let moved = match (before, change.kind) {
            (None, Kind::TRANSFER) => Some(-i64::from(is_ok)),
            (Some((Kind::TRANSFER, Outcome::OK, cause)), Kind::DELIVER) if cause < slot => Some(is_ok.into()),
            (Some((Kind::DELIVER, verdict, cause)), Kind::SETTLE)
                if cause < slot && verdict == change.outcome =>
            {
                Some((!is_ok).into())
            }
            _ => None,
        };
        let is_right = moved.is_some_and(|sign| sign * change.amount == change.posted_change);
        demand!(is_right, Conservation, "{change:?} follows {before:?}");
    }
    Ok(())
}
