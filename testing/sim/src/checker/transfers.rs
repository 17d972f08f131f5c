//! Money that moves between accounts is conserved: in the answers, and at every slot of the feed (Rule 25).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use types::feed::Change;
use types::{AccountId, Instruction, Kind, Outcome, RequestId, ShardId, Slot};

use super::history::{Attempt, GivenUp, History};
use crate::failure::{Step, demand};
use crate::workload::{TRANSFER_ACCOUNTS, TRANSFER_LIMIT};

/// What an accepted loss excuses. All other transfers, before it and after it, must conserve money.
pub struct Loss<'a> {
    given_up: &'a GivenUp,
    /// The transfers to or from its shard that may have had a step in the slots that were given up.
    doubtful: BTreeSet<(AccountId, RequestId)>,
    /// Whether it has taken the opening of one of the accounts, which then has no known balance.
    has_taken_account: bool,
}

impl<'a> Loss<'a> {
    pub fn new(given_up: &'a GivenUp, at_nodes: &History) -> Self {
        let (all, shard) = (at_nodes.attempts(), given_up.shard);
        let name = |it: &Attempt| (it.ask.account, it.ask.id);
        // What had its answer when one of these was sent lies before the cut.
        let kept_reads = all.iter().filter(|it| {
            it.ask.is_read()
                && it.is_decided()
                && it.shard == shard
                && it.position.slot < *given_up.slots.start()
        });
        let kept_until = kept_reads.map(|it| it.sent).max();
        let transfers = || all.iter().filter(|it| it.ask.kind == Kind::TRANSFER);
        let kept = transfers().filter(|it| it.is_decided() && it.answered < kept_until);
        let touched = transfers().filter(|it| {
            it.sent < given_up.at && (it.shard == shard || at_nodes.payees_shard(it) == Some(shard))
        });
        let opens = |it: &Attempt| it.ask.kind == Kind::OPEN && TRANSFER_ACCOUNTS.contains(&it.ask.account.0);
        Self {
            given_up,
            doubtful: &BTreeSet::from_iter(touched.map(name)) - &kept.map(name).collect(),
            has_taken_account: all.iter().any(|it| opens(it) && given_up.has(it)),
        }
    }

    /// A doubtful transfer may have moved either side or neither, and its retry may have done so again.
    fn revise(&self, attempt: &Attempt, record: check::Record) -> Vec<check::Record> {
        if !self.doubtful.contains(&(attempt.ask.account, attempt.ask.id)) || attempt.ask.is_read() {
            return Vec::from_iter((!self.given_up.has(attempt)).then_some(record));
        }
        let unknown =
            check::Record { outcome: check::Outcome::UNKNOWN, slot: 0, place: 0, balance: 0, ..record };
        vec![unknown, check::Record { id_low: !unknown.id_low, ..unknown }]
    }
}

/// For each shard that has accepted a loss, the latest Unix millisecond that it can have taken for the end of that. Only the archive can
/// settle a transfer from before then, so it is `too_old` however young its ID is.
pub struct Resumptions(BTreeMap<ShardId, u64>);

impl Resumptions {
    /// `accepted` has the moment of each such shard's last loss.
    pub fn new(accepted: &BTreeMap<ShardId, Duration>, at_nodes: &History, terms: &check::Terms) -> Self {
        let error = (terms.ledger_time_error + terms.clock_error + terms.wall_lead).as_millis() as u64;
        let resumed = |(&shard, &at): (&ShardId, &Duration)| {
            let later = at_nodes.attempts().iter().filter(|it| it.shard == shard && it.sent >= at);
            let decided = later.filter(|it| it.ask.is_about_transfers() && it.is_decided());
            let first_ns = decided.map(|it| it.plain_record().answered_ns).min();
            (shard, first_ns.map_or(u64::MAX, |it| it.div_ceil(1_000_000) + error))
        };
        Self(accepted.iter().map(resumed).collect())
    }

    /// The `history` with each such refusal as `unavailable`, which must have moved nothing too.
    pub fn apply_to(&self, history: &History) -> History {
        history.with_outcomes(|attempt| {
            let is_earlier = self.0.get(&attempt.shard).is_some_and(|&it| attempt.ask.id.millis() <= it);
            let is_due =
                is_earlier && (attempt.ask.kind, attempt.outcome) == (Kind::TRANSFER, Outcome::TOO_OLD);
            if is_due { Outcome::UNAVAILABLE } else { attempt.outcome }
        })
    }
}

/// The history checker numbers the accounts that exist from 1.
pub fn check_history(place: &str, history: &History, loss: Option<&Loss>, terms: &check::Terms) -> Step {
    if loss.is_some_and(|it| it.has_taken_account) {
        return Ok(());
    }
    let records_of = |attempt: &Attempt| {
        let record = check::Record {
            account: attempt.ask.account.0 - TRANSFER_ACCOUNTS.start,
            ..attempt.plain_record()
        };
        let record = match Instruction::parse(&attempt.ask.request()) {
            Some(Instruction::Transfer { to, .. }) => {
                record.with_detail((to.0 - TRANSFER_ACCOUNTS.start) as u32)
            }
            _ => record,
        };
        loss.map_or_else(|| vec![record], |it| it.revise(attempt, record))
    };
    let attempts = history.attempts().iter().filter(|it| it.ask.is_about_transfers());
    let records = Vec::from_iter(attempts.flat_map(records_of));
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
