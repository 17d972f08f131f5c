//! Plain requests that meet a purchase's events: under their own ID, or under that of the hold which they name.
//!
//! An account that has had no row, and an ID that has had no event, need no record, and are decided as if there were no events.

use cards::{Admission, Record};
use types::{Capture, Event, EventClass, Fact, Facts, Kind, Outcome, Request, RequestId, RulesVersion, Step};

use super::{Change, State, Valid};
use crate::annex::{History, Hold};
use crate::earlier::Earlier;
use crate::idempotency::Detail;
use crate::live_account::{Decided, LiveAccount};
use crate::purchase::Purchase;

/// The purchase that a plain request is about.
#[derive(Default)]
pub enum Beside {
    #[default]
    Nothing,
    /// Its own ID has events, and it counts as one more.
    Events(Purchase),
    /// It posts money for this hold, reverses such a posting, or ends a hold that events have placed.
    Hold {
        id: RequestId,
        /// The hold's record, if that may have a row.
        purchase: Option<Purchase>,
        /// Its rows that a person has posted under other IDs, if the request is a capture or a posting.
        moved: Vec<Event>,
    },
    /// It stands for a row of this hold from before the upgrade.
    EarlierRow(RequestId),
}

impl State {
    /// Finds that purchase, and tells it of the request. `has_events` is about the request's own ID. The error is a refusal.
    pub(super) fn prepare(
        &mut self,
        valid: &Valid,
        earlier: &Earlier,
        has_events: bool,
    ) -> Result<Beside, Outcome> {
        let request @ Request { kind, id, .. } = valid.command.request;
        let history_of = |hold| self.hold(&valid.command, hold).map(|it| it.history);
        if (has_events || history_of(id) == Some(History::Events)) && !self.lacks_record(valid, id)? {
            let purchase = self.purchase(valid, id)?;
            match (purchase.facts.plain, Event::of_plain(kind, 0)) {
                (None, Some(_)) => return self.check_share(valid).map(|()| Beside::Events(purchase)),
                (Some(_), _) if kind.is_reversal() => {}
                _ => return Err(Outcome::ID_CONFLICT),
            }
        }
        // Beside such a row an authorization would pay again. A hold would be too late, and nothing would end it.
        let is_authorization = matches!(kind, Kind::AUTHORIZE | Kind::AUTHORIZE_UP_TO);
        if (kind.opens_hold() || is_authorization) && !self.rows_moved_out_of(valid, id).is_empty() {
            return Err(Outcome::ID_CONFLICT);
        }
        let hold = match kind {
            Kind::CLOSE_HOLD => request.hold().filter(|&hold| history_of(hold) == Some(History::Events)),
            _ if kind.is_reversal() => {
                earlier.capture().filter(|(_, it)| !it.is_refund).map(|(hold, _)| hold)
            }
            _ => request.hold().filter(|_| kind.captures()),
        };
        let is_earlier = hold.map_or(Ok(false), |hold| self.lacks_record(valid, hold))?;
        if let Some(hold) = hold.filter(|_| kind.captures() && is_earlier) {
            return self.check_share(valid).and_then(|()| self.beside_earlier_hold(valid, hold));
        }
        let Some(hold) = hold.filter(|&hold| hold != id && !is_earlier) else {
            return self.check_share(valid).map(|()| Beside::Nothing);
        };
        let is_posting = kind.captures() && kind != Kind::CAPTURE;
        // No note can be left under such an ID, so its row would post the money again.
        if self.rules >= RulesVersion::CHECKED && is_posting && !self.is_timely(request.account, hold) {
            return Err(Outcome::INVALID);
        }
        let may_have_events = match (history_of(hold), self.find_account(&valid.command)) {
            (Some(history), _) => {
                kind != Kind::CLOSE_HOLD && matches!(history, History::Cleared | History::Events)
            }
            (None, row) => row.is_some_and(|row| self.accounts.get(row).may_have_row_of(hold)),
        };
        self.afford_record(valid, hold)?;
        let purchase = may_have_events.then(|| self.purchase(valid, hold)).transpose();
        let purchase = purchase
            .or_else(|refusal| if self.needs_record(valid, hold) { Err(refusal) } else { Ok(None) })?;
        self.check_share(valid)?;
        self.note_for_hold(valid, hold)?;
        let moved = if kind.captures() { self.rows_moved_out_of(valid, hold) } else { Vec::new() };
        Ok(Beside::Hold { id: hold, purchase, moved })
    }

    /// Whether the record of `hold` can bear on the request's answer. It can only once a row or a message has posted money.
    fn needs_record(&self, valid: &Valid, id: RequestId) -> bool {
        let open = self.hold(&valid.command, id).filter(|hold| hold.expires_millis > valid.now_millis);
        let may_be_posted = match open {
            Some(hold) => hold.history == History::Cleared || hold.captured > 0,
            None => valid.command.request.kind != Kind::CAPTURE,
        };
        let may_have_row =
            self.find_account(&valid.command).is_some_and(|row| self.accounts.get(row).may_have_row_of(id));
        self.rules < RulesVersion::CHECKED || (may_be_posted && may_have_row)
    }

    /// A hold from before the upgrade has no record by which to pair its rows with its postings, so once it may have had either,
    /// the other is refused.
    fn beside_earlier_hold(&self, valid: &Valid, id: RequestId) -> Result<Beside, Outcome> {
        let kind = valid.command.request.kind;
        let is_its_own =
            |it: &Hold| it.is_refund == (kind == Kind::POST_REFUND) && it.expires_millis > valid.now_millis;
        let open = self.hold(&valid.command, id).filter(is_its_own);
        let row = self.find_account(&valid.command);
        match open {
            _ if valid.is_row && valid.is_vouched => Ok(Beside::EarlierRow(id)),
            Some(hold) if valid.is_row && hold.captured == 0 => Ok(Beside::EarlierRow(id)),
            _ if valid.is_row => Err(Outcome::MAY_BE_CAPTURED),
            Some(hold) if hold.history == History::Cleared => Err(Outcome::BEFORE_UPGRADE),
            None if kind != Kind::CAPTURE
                && row.is_some_and(|row| self.accounts.get(row).may_have_row_of(id)) =>
            {
                Err(Outcome::BEFORE_UPGRADE)
            }
            _ => Ok(Beside::Nothing),
        }
    }
}

impl Beside {
    /// The hold that the request is noted under.
    pub fn hold(&self) -> Option<RequestId> {
        if let Self::Hold { id, .. } = *self { Some(id) } else { None }
    }

    /// Decides the request within the purchase. `plainly` decides it as if there were none.
    pub(super) fn decide(
        &self,
        live: &mut LiveAccount,
        valid: &Valid,
        earlier: &Earlier,
        plainly: impl FnOnce(&mut LiveAccount) -> Decided,
    ) -> Decided {
        let (id, purchase, moved) = match self {
            Self::Nothing => return plainly(live),
            Self::EarlierRow(hold) => return plainly(live).inspect(|_| live.note_row(*hold)),
            Self::Events(purchase) => {
                return decide_as_event(live, valid, earlier, purchase.clone());
            }
            Self::Hold { id, purchase, moved } => (*id, purchase, moved),
        };
        let Request { kind, amount, .. } = valid.command.request;
        let reversed = earlier.capture().map(|(_, capture)| capture).filter(|_| kind.is_reversal());
        let left = match valid.change {
            Change::Reverse { leaving } => reversed.map_or(0, |it| it.amount.min(leaving)),
            _ => earlier.left_of(kind, amount),
        };
        let capture = Capture { amount: left, is_refund: kind == Kind::POST_REFUND };
        let empty = || (!moved.is_empty()).then(|| Record::under(valid.rules, Facts::default()));
        match (purchase.as_ref().map(|it| it.record(valid.rules)).or_else(empty), reversed) {
            (Some(record), Some(reversed)) if left < reversed.amount => record.check_reversal_of(reversed)?,
            (Some(record), None) if kind != Kind::CAPTURE || live.has_hold(id) => {
                record.check_capture_beside(capture, moved)?
            }
            _ => {}
        }
        let done = plainly(live)?;
        live.note_capture(id);
        if valid.rules >= RulesVersion::CHECKED && kind != Kind::CLOSE_HOLD {
            live.uncapture(id, reversed.map_or(amount, |it| it.amount).saturating_sub(left));
        }
        if let Some(mut purchase) = purchase.clone() {
            reversed.into_iter().for_each(|reversed| purchase.facts.remove_capture(reversed));
            purchase.facts.add_capture(capture);
            purchase.note_plain(kind, valid.rules);
            live.keep_copy(id, &purchase);
        }
        Ok(Detail { hold: if kind.is_reversal() { RequestId::default() } else { id }, ..done })
    }
}

/// An authorization has come after its step's other events, or a reversal after anything.
fn decide_as_event(
    live: &mut LiveAccount,
    valid: &Valid,
    earlier: &Earlier,
    mut purchase: Purchase,
) -> Decided {
    let Request { kind, id, amount, .. } = valid.command.request;
    let (event, record) =
        (Event::of_plain(kind, amount).expect("it counts as an event"), purchase.record(valid.rules));
    let decided = match (record.admit(&event, false), event.class) {
        (Admission::Declined(decline), _) => Err(decline),
        (Admission::Refused(Outcome::AFTER_ROW), _) => return Err(Outcome::ALREADY_POSTED),
        (Admission::New, EventClass::Reversal) => {
            // The earlier rules take any plain request for an `authorize`.
            let is_plain_request =
                |it: &Fact| (it.event.class, it.event.digest) == (EventClass::Request, event.digest);
            let assumed = record.facts().events().iter().any(is_plain_request).then_some(Kind::AUTHORIZE);
            let original = if valid.rules < RulesVersion::CHECKED { assumed } else { earlier.original };
            let named = |given_back| if kind.names_amount_given_back(original) { given_back } else { 0 };
            reverse_presentment(live, id, record, event).map(named).map(Detail::moved)
        }
        _ => return Err(Outcome::ID_CONFLICT),
    };
    purchase.facts.add_plain(kind, decided.err().unwrap_or(Outcome::OK), amount, 0);
    live.keep_copy(id, &purchase);
    decided
}

/// Returns what it has given back.
fn reverse_presentment(
    live: &mut LiveAccount,
    id: RequestId,
    record: Record,
    event: Event,
) -> Result<u64, Outcome> {
    let (had_ended, record) = (record.has_ended(), &record.after_plain_reversal(event.amount));
    let after = record.with(Fact::of(event));
    let released = if record.has_ended() && !had_ended { live.held_by(id) } else { 0 };
    let given_back = record.standing(Step::P01) - after.standing(Step::P01) + i128::from(released);
    let given_back =
        u64::try_from(given_back).ok().filter(|&it| it > 0).ok_or(Outcome::NOTHING_TO_REVERSE)?;
    live.take_event(id, record, event, 0).or(Err(Outcome::OVERFLOW))?;
    Ok(given_back)
}
