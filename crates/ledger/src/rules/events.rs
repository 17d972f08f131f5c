//! What the ledger adds to the rules of `cards`: accounts and their currencies, first answers, and exceptions.

use cards::{Admission, HOLD_LIFETIME_MILLIS, Record};
use types::planted::Bug;
use types::{
    Applied, Choice, Event, EventClass, Fact, Kind, Outcome, Request, RequestId, RowName, RulesVersion, Step,
};

use super::{State, Valid};
use crate::accounts::Row;
use crate::annex::History;
use crate::idempotency::{Detail, StoredEvent, StoredResponse};
use crate::live_account::LiveAccount;
use crate::resolutions::Resolved;
use crate::trail::Balances;

/// What has become of an event that joins its record.
struct Taken {
    outcome: Outcome,
    fact: Fact,
    effect: Balances,
    balance: i64,
    /// Whether its hold was open before it, or is after it.
    has_hold: bool,
}

impl State {
    /// Returns the event's stored response, old or new, or the refusal.
    pub(super) fn take_event(&mut self, valid: &Valid, event: Event) -> Result<StoredResponse, Outcome> {
        let id = valid.command.request.id;
        let sent = self.as_new(Fact::sent_in(&valid.command.request).expect("it carries the event"));
        let is_resolved =
            |event| self.choice_for(&valid.command, (id, event), (0, 0), valid.currency).is_some();
        let may_be_dismissed = !valid.is_remedy
            && sent.former_events().chain([event]).any(|it| self.is_dismissed_on_a_card(valid, it));
        if is_resolved(event) || sent.former_events().any(is_resolved) {
            return Err(Outcome::RESOLVED);
        } else if self.lacks_record(valid, id) == Ok(true) {
            return self.take_earlier_event(valid, event, may_be_dismissed);
        }
        let mut purchase = match self.purchase(valid, id) {
            Ok(purchase) => purchase,
            Err(refusal) => {
                let remembered =
                    self.remembered_answer(valid, &event).filter(|_| self.rules >= RulesVersion::CHECKED);
                return self
                    .answer_again(valid, remembered.or_else(|| self.marked(valid, &event)).ok_or(refusal)?);
            }
        };
        let record = purchase.record(valid.rules);
        let mut admission = record.admit_sent(&sent, id.millis() + HOLD_LIFETIME_MILLIS <= valid.now_millis);
        if let Admission::Repeat(event) = admission {
            let first = purchase.answer_to(&event).or_else(|| self.marked(valid, &event));
            return self.answer_again(valid, first.ok_or_else(|| unanswered(valid, &event))?);
        } else if admission == Admission::New {
            self.check_fence(valid, &event)?;
            let is_posted =
                self.is_reference_used(valid, &record, &event) && !Bug::PostReferenceAgain.is_planted();
            let is_doubted = || {
                may_be_dismissed
                    || self.doubts(valid, &record, &sent)
                    || self.is_paid_by_a_moved_row(valid, &record, &event)
            };
            if is_posted || (!valid.is_remedy && is_doubted()) {
                admission = Admission::Refused(Outcome::ID_CONFLICT);
            }
        }
        self.check_share(valid)?;
        let row = self.find_account(&valid.command);
        let decline = self.check_event(valid, &event, row, admission)?;
        if valid.is_row && self.is_unknown(&record) && !Bug::ClearAnyHold.is_planted() {
            return Err(Outcome::NO_SUCH_HOLD);
        }
        let answer = self.file_event(valid, row, event, |live| match decline {
            Some(decline) => Ok((decline, Fact::of(event))),
            None => (live.take_event(id, &record, event, valid.least_part))
                .map(|(outcome, fact)| (outcome, Fact { former_digest: sent.former_digest, ..fact })),
        })?;
        purchase.add(self.as_answer(&answer, id));
        row.into_iter().for_each(|row| self.live(row, valid.now_millis).keep_copy(id, &purchase));
        Ok(answer)
    }

    /// No sender names a row any more, so one that is new has come with its own step.
    pub(super) fn as_new(&self, sent: Fact) -> Fact {
        let has_step = self.rules >= RulesVersion::RELEASE_0_6 && sent.event.step != Step::UNNUMBERED;
        if has_step { sent.with_its_own_step() } else { sent }
    }

    /// An exception or a resolution has only the event, whose step may have stood in for none.
    pub(super) fn as_listed(&self, event: Event) -> Fact {
        if event.may_lack_its_step() { Fact::of(event) } else { self.as_new(Fact::of(event)) }
    }

    /// Refuses a new event for which release 0.3 may have made a choice. A request had none but its dismissal, as a conflict.
    fn check_fence(&self, valid: &Valid, event: &Event) -> Result<(), Outcome> {
        let is_exempt = valid.is_remedy || event.class == EventClass::Request;
        if is_exempt { Ok(()) } else { self.fence.check(valid.command.request.id) }
    }

    /// Whether Rule 13 of purchases keeps a row out of this record.
    pub(super) fn is_unknown(&self, record: &Record) -> bool {
        self.rules >= RulesVersion::RELEASE_0_5 && record.is_empty()
    }

    /// Whether a row with this one's reference has been posted, under its purchase or wherever a person has sent it.
    pub(super) fn is_reference_used(&self, valid: &Valid, record: &Record, row: &Event) -> bool {
        let Request { account, id, .. } = valid.command.request;
        let mut moved = self.resolutions.of_purchase(account, id).filter(|it| it.choice != Choice::Dismiss);
        self.rules >= RulesVersion::RELEASE_0_5
            && (record.has_reference_of(row)
                || moved.any(|it| cards::have_one_reference(&it.event, row))
                    && !Bug::ForgetMovedReference.is_planted())
    }

    /// Whether a row that is no repeat may be another version of one that has been posted or resolved. One that was dismissed may come
    /// again with its amount or its currency corrected. Before rules 10 that is not so if it was dismissed on a card.
    pub(super) fn doubts(&self, valid: &Valid, record: &Record, sent: &Fact) -> bool {
        let Request { account, id, .. } = valid.command.request;
        let has_no_step = |it: &Fact| it.is_named_row() || it.event.step == Step::UNNUMBERED;
        let may_be = |it: &Resolved| {
            let is_alike =
                (has_no_step(sent) || has_no_step(&self.as_listed(it.event)) || record.is_vague(&it.event))
                    && cards::may_be_one_payment(&sent.event, &it.event);
            let counts = match it.choice {
                Choice::Dismiss if it.card == 0 || self.rules >= RulesVersion::RELEASE_0_5 => {
                    is_alike && it.event.amount == sent.event.amount
                }
                _ => is_alike || (it.event.step == sent.event.step && !has_no_step(sent)),
            };
            // A purchase has one direction, so a refund that came under a sale's ID is no version of the row of any of its steps,
            // unless it has that row's reference.
            let name = sent.event.row_name();
            let has_its_reference = name != RowName::None && name == it.event.row_name();
            let is_anothers =
                !has_no_step(sent) && !has_its_reference && record.is_refund() == Some(!it.event.is_refund);
            counts && !is_anothers && it.event.class == EventClass::Row && it.event != sent.event
        };
        let of = |holder| self.resolutions.of_purchase(holder, id);
        let mut resolved = of(account).chain(of(Resolved::ALL).filter(|it| it.is_for_all(self.rules)));
        sent.event.class == EventClass::Row && (record.doubts(sent) || resolved.any(may_be))
    }

    /// The decline of a request that is not to reach the funds. The error is the refusal of any event.
    fn check_event(
        &self,
        valid: &Valid,
        event: &Event,
        row: Option<Row>,
        admission: Admission,
    ) -> Result<Option<Outcome>, Outcome> {
        let named = valid.currency.filter(|_| !event.is_full_reversal());
        let own = row.map(|row| self.accounts.get(row).currency());
        let is_wrong = matches!((named, own), (Some(named), Some(Some(own))) if named != own);
        match (admission, event.class == EventClass::Request) {
            (Admission::Refused(refusal), _) => Err(refusal),
            _ if named.is_some() && own == Some(None) => Err(Outcome::NO_CURRENCY),
            (_, false) if row.is_none() => Err(Outcome::NO_ACCOUNT),
            (_, false) if is_wrong => Err(Outcome::OTHER_CURRENCY),
            _ if is_wrong => Ok(Some(Outcome::WRONG_CURRENCY)),
            (Admission::Declined(decline), _) => Ok(Some(decline)),
            _ => Ok(None),
        }
    }

    /// Whether its purchase may have begun under an earlier release's rules, which kept no record.
    pub(super) fn is_before_upgrade(&self, id: RequestId) -> bool {
        *self.upgraded_millis > 0 && id.millis() <= *self.upgraded_millis + RequestId::MOST_MILLIS_AHEAD
    }

    /// Whether it has no record for that reason. Where a restore has merged shards that were migrated at different times, an ID
    /// from between those has one if its old shard has taken an event that needs one. The error is a refusal.
    pub(super) fn lacks_record(&self, valid: &Valid, id: RequestId) -> Result<bool, Outcome> {
        let is_before_all =
            self.is_before_upgrade(RequestId::new(id.millis() + *self.upgrade_span_millis, 0));
        if !self.is_before_upgrade(id) || is_before_all || (valid.is_remedy && valid.is_row) {
            return Ok(self.is_before_upgrade(id));
        } else if self.hold(&valid.command, id).is_some_and(|hold| hold.history == History::Events) {
            return Ok(false);
        }
        let needs_none = |it: &Fact| it.event.digest == Fact::PLAIN_DIGEST || ends_any_hold(&it.event);
        Ok(self.purchase(valid, id)?.record(valid.rules).facts().events().iter().all(needs_none))
    }

    /// The reversal in full of such a purchase ends its hold, since that needs no record. Any other event is left to a person.
    fn take_earlier_event(
        &mut self,
        valid: &Valid,
        event: Event,
        may_be_dismissed: bool,
    ) -> Result<StoredResponse, Outcome> {
        let id = valid.command.request.id;
        if let Some(first) = self.remembered_answer(valid, &event).or_else(|| self.marked(valid, &event)) {
            return Ok(first);
        }
        self.check_share(valid)?;
        let is_its_end = ends_any_hold(&event);
        let hold = self.hold(&valid.command, id);
        if !hold.is_some_and(|it| {
            is_its_end && it.is_refund == event.is_refund && it.expires_millis > valid.now_millis
        }) {
            return Err(Outcome::BEFORE_UPGRADE);
        } else if may_be_dismissed {
            return Err(Outcome::ID_CONFLICT);
        }
        self.check_fence(valid, &event)?;
        self.file_event(valid, self.find_account(&valid.command), event, |live| {
            live.close_hold(id);
            Ok((Outcome::OK, Fact::of(event)))
        })
    }

    /// The answer that the event has under its purchase's ID, if that is not forgotten.
    pub(super) fn remembered_answer(&self, valid: &Valid, event: &Event) -> Option<StoredResponse> {
        let remembered = self.idempotency_table.chain(&self.hash_key, &valid.command.key).entries;
        let first = remembered.into_iter().find(|stored| stored.event() == Some(*event))?;
        Some(self.as_answer(&first, valid.command.request.id))
    }

    /// The answer that the event has had within the last retry window, if its ID was old by then.
    pub(super) fn marked(&self, valid: &Valid, event: &Event) -> Option<StoredResponse> {
        let marks =
            self.idempotency_table.latest_stand_ins(&self.hash_key, &valid.command.key, valid.now_millis);
        let mark = marks.into_iter().find(|mark| mark.event() == Some(*event))?;
        Some(self.as_answer(&mark, valid.command.request.id))
    }

    /// Has `decide` move the event's money, once there is space to remember it. Its error is a refusal, and must change nothing.
    fn file_event(
        &mut self,
        valid: &Valid,
        row: Option<Row>,
        event: Event,
        decide: impl FnOnce(&mut LiveAccount) -> Result<(Outcome, Fact), Outcome>,
    ) -> Result<StoredResponse, Outcome> {
        let &Valid { ref command, framed, now_millis, .. } = valid;
        let Request { id, account, .. } = command.request;
        let reservation = self.idempotency_table.reserve_event(&self.hash_key, &command.key, now_millis)?;
        let Taken { outcome, fact, effect, balance, has_hold } = match row {
            Some(row) => self.move_money(valid, row, event, decide)?,
            None => {
                let (outcome, fact, effect) =
                    (Outcome::UNKNOWN_ACCOUNT, Fact::of(event), Balances::default());
                Taken { outcome, fact, effect, balance: 0, has_hold: false }
            }
        };
        if let Some(notes) = &mut self.notes {
            notes.events.push((fact, effect, has_hold));
        }
        let (posted_change, arrears_change) = (effect.posted, effect.arrears);
        let held_change = posted_change.wrapping_sub(effect.available).wrapping_add(arrears_change);
        let applied = Applied { approved: fact.approved, posted_change, held_change, arrears_change };
        let currency = self.currency_to_keep(valid, outcome);
        let detail =
            Some(Detail { event: Some(StoredEvent { fact, applied }), currency, ..Detail::default() });
        let answer = StoredResponse {
            account,
            id,
            kind: Kind::EVENT,
            terms: valid.terms,
            outcome,
            balance,
            framed,
            detail,
        };
        self.idempotency_table.remember_event(reservation, &answer, now_millis);
        Ok(answer)
    }

    fn move_money(
        &mut self,
        valid: &Valid,
        row: Row,
        event: Event,
        decide: impl FnOnce(&mut LiveAccount) -> Result<(Outcome, Fact), Outcome>,
    ) -> Result<Taken, Outcome> {
        let id = valid.command.request.id;
        let room = self.make_room_for_hold(valid);
        if !event.step.is_presentment() && event.class != EventClass::Reversal {
            room?;
        }
        let mut live = self.live_for(row, valid);
        let (before, had_hold) = (live.balances(), live.has_hold(id));
        let (outcome, fact) = decide(&mut live)?;
        let (after, has_hold) = (live.balances(), had_hold || live.has_hold(id));
        // A message that has posted money stands for its row, which a plain posting must not post again.
        if after.posted != before.posted {
            self.accounts.edit(row).0.note_row_of(id);
        }
        Ok(Taken { outcome, fact, effect: after.since(before), balance: after.available, has_hold })
    }
}

fn ends_any_hold(event: &Event) -> bool {
    event.is_full_reversal() && event.step == Step::A01
}

/// The refusal of a repeat whose first answer only an archive has. A sender that has found it there has found another currency.
fn unanswered(valid: &Valid, event: &Event) -> Outcome {
    let Some(late) = &valid.late else { return Outcome::TOO_OLD };
    let archived =
        late.facts_of(valid.command.request.id).map(|facts| Record::under(valid.rules, facts.clone()));
    let has_it = archived.is_some_and(|record| record.admit(event, false) == Admission::Repeat(*event));
    if has_it { Outcome::ID_CONFLICT } else { Outcome::ARCHIVE_BEHIND }
}
