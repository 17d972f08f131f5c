//! A person's choice for an exception: Rule 8 of purchases.
//!
//! An event is applied, or it is resolved, and never both. One command sees that it has been neither, applies the remedy and keeps
//! the choice. If the remedy is refused, is a repeat or would change nothing, no choice is kept. The reason that the exception's
//! sender gave has no part in this.
//!
//! Only a person can say that a row in conflict is another payment, and only one who knows of the conflict. It may have arisen since the
//! row was listed, as when a corrected file has posted another version of it. The choice is then declined. Nobody can
//! have a row posted whose reference has been, wherever that went.
//!
//! Rule 11: whoever dismisses an event on an unknown card says nothing of the same event on another card, which may be the original of that copy.
//! An event does not tell its account by which card it came. So the account neither applies it nor calls it resolved: it is a conflict.
//! Nobody may be able to say which account has that card, so every shard keeps such a dismissal for all of its accounts.

use cards::{Admission, Record};
use types::planted::Bug;
use types::{
    AccountId, Annotations, Answer, Choice, Currency, Event, EventClass, Exception, ExceptionKey, Fact,
    Facts, FenceState, Kind, Outcome, Request, RequestId, Resolution, Resolving, ResolvingMode, RulesVersion,
    Unwrapped,
};

use super::{Change, Command, MOST_BYTES_ADDED, State, Valid};
use crate::annex::History;
use crate::idempotency::{Framed, StoredResponse};
use crate::resolutions::{RESOLUTION_BYTES, Resolved};

/// What a command has come to, unless it is declined or refused.
enum Ending {
    /// It has moved no money. It has this outcome, and this choice stands.
    Stands(Outcome, Option<Choice>),
    /// It has asked for this choice.
    Listed(Resolved),
    /// It was about the fence.
    Fence,
    /// Its remedy has been decided in its place.
    Remedy(StoredResponse),
}

impl State {
    /// The choice that stands for this event, or for the exception that has this `note` and `card` too.
    pub(super) fn choice_for(
        &self,
        command: &Command,
        (purchase, event): (RequestId, Event),
        (note, card): (u64, u64),
        currency: Option<Currency>,
    ) -> Option<Choice> {
        let mut all = self.resolutions_of(command.request.account, command, (purchase, event), currency);
        all.find(|it| (it.note, it.card) == (note, card)).map(|it| it.choice)
    }

    pub(super) fn is_dismissed_on_a_card(&self, valid: &Valid, event: Event) -> bool {
        let Request { account, id, .. } = valid.command.request;
        let of = |holder| self.resolutions_of(holder, &valid.command, (id, event), valid.currency);
        of(account).chain(of(Resolved::ALL)).any(|it| it.note == 0 && it.card != 0)
            && !Bug::DismissalStaysWithCard.is_planted()
    }

    fn resolutions_of(
        &self,
        holder: AccountId,
        command: &Command,
        (purchase, event): (RequestId, Event),
        currency: Option<Currency>,
    ) -> impl Iterator<Item = &Resolved> {
        let meant = move |named: Option<Currency>| {
            let own = || self.find_account(command).and_then(|row| self.accounts.get(row).currency());
            named.or_else(own).filter(|_| !event.is_full_reversal())
        };
        let is_it = move |it: &&Resolved| it.event == event && meant(it.currency) == meant(currency);
        self.resolutions.of_purchase(holder, purchase).filter(is_it)
    }

    /// Whether the command records an exception that has been resolved. Release 0.4 kept an unknown card's dismissals under the card's
    /// key, where an edge records its exceptions.
    pub(super) fn is_resolved_exception(&self, command: &Command) -> bool {
        let Some(Unwrapped { request, annotations, .. }) = command.request.unwrapped() else { return false };
        let Some(sent) = Exception::parse(&request) else { return false };
        let is_kept_by = |holder| {
            self.resolutions_of(holder, command, (request.id, sent.event), annotations.currency)
                .any(|it| (it.note, it.card) == (sent.note_digest(), sent.card_digest()))
        };
        let is_own = sent.card.is_none_or(|card| card.key() == request.account);
        let is_for_all = sent.card.is_some() && self.rules >= RulesVersion::RELEASE_0_5;
        (is_own && is_kept_by(request.account)) || (is_for_all && is_kept_by(Resolved::ALL))
    }

    pub(super) fn resolve_event(&mut self, command: &Command, framed: Framed, now_millis: u64) -> Answer<'_> {
        let annotations = command.request.split().expect("it is valid").1;
        let ending = self.validate(command, framed, now_millis).and_then(|valid| {
            let resolving = Resolving::parse(&valid.command.request).expect("it is valid");
            Ok((resolving.resolution.key, self.decide_choice(&valid, &annotations, &resolving)?))
        });
        let outcome = match ending {
            Ok((_, Ending::Remedy(stored_response))) => return self.answer(&stored_response),
            Ok((key, Ending::Stands(outcome, choice))) => {
                choice.into_iter().for_each(|choice| Resolution { key, choice }.encode(&mut self.payload));
                outcome
            }
            Ok((_, Ending::Listed(Resolved { purchase, event, currency, note, card, choice, .. }))) => {
                self.payload.extend(currency.map_or(0, Currency::code).to_le_bytes());
                let (mode, resolution) = (ResolvingMode::Keep, Resolution { key: ExceptionKey(0), choice });
                Resolving { mode, resolution, purchase, event, note, card, ..Resolving::list(0) }
                    .encode(&mut self.payload);
                Outcome::OK
            }
            Ok((_, Ending::Fence)) => {
                let (fence, choices_by_key) = (self.fence(), self.accounts.choice_count());
                FenceState { is_bound: fence.is_bound(), has_floor: fence.has_floor(), choices_by_key }
                    .encode(self.rules, &mut self.payload);
                Outcome::OK
            }
            Err(decline) if decline.class() == types::Class::Decided => decline,
            Err(refusal) => return Answer::undecided(refusal),
        };
        let balance =
            self.find_account(command).map_or(0, |row| self.live(row, now_millis).balances().available);
        Answer { outcome, position: self.position(framed), balance, payload: &self.payload }
    }

    fn decide_choice(
        &mut self,
        valid: &Valid,
        annotations: &Annotations,
        resolving: &Resolving,
    ) -> Result<Ending, Outcome> {
        let &Resolving { mode, resolution: Resolution { key, choice }, purchase, event, note, card, .. } =
            resolving;
        match mode {
            ResolvingMode::List => {
                let found = self.resolutions.of_account(valid.command.request.account).nth(key.0 as usize);
                return Ok(found.map_or(Ending::Stands(Outcome::OK, None), |&it| Ending::Listed(it)));
            }
            ResolvingMode::KeepForAll => {
                let (account, currency) = (Resolved::ALL, valid.currency);
                return self.keep_for_all(Resolved {
                    account,
                    purchase,
                    event,
                    currency,
                    note,
                    card,
                    choice,
                });
            }
            ResolvingMode::AskIfBound => return Ok(Ending::Fence),
            ResolvingMode::EndBinding => {
                self.fence.change(|it| *it = it.bound_from(key.0));
                return Ok(Ending::Fence);
            }
            ResolvingMode::LiftFloor => {
                self.fence.change(|it| *it = it.without_floor());
                return Ok(Ending::Fence);
            }
            ResolvingMode::Apply | ResolvingMode::Vouch | ResolvingMode::Keep | ResolvingMode::Read => {}
        }
        let stands = |standing| {
            Ending::Stands(
                if standing == choice { Outcome::OK } else { Outcome::ALREADY_RESOLVED },
                Some(standing),
            )
        };
        let choice_on =
            |card| self.choice_for(&valid.command, (purchase, event), (note, card), valid.currency);
        match choice_on(card).or_else(|| choice_on(0)) {
            standing if mode == ResolvingMode::Read => {
                let is_dismissed = self.rules >= RulesVersion::RELEASE_0_5
                    && self.is_dismissed_on_a_card(&self.about(valid, purchase, event, None), event);
                return Ok(Ending::Stands(Outcome::OK, standing.or(is_dismissed.then_some(Choice::Dismiss))));
            }
            Some(standing) => return Ok(stands(standing)),
            None => {}
        }
        let is_own = note == 0 && choice == resolving.own_choice();
        // The remedy may take some too, for a hold.
        let bytes = RESOLUTION_BYTES + MOST_BYTES_ADDED;
        self.make_room(bytes, 0);
        if !is_own && !self.has_space_for(bytes) {
            return Err(Outcome::LEDGER_FULL);
        }
        let mut ending = stands(choice);
        if mode != ResolvingMode::Keep {
            let own = self.about(valid, purchase, event, resolving.own_record.clone());
            let record = self.own_record(&own, resolving);
            if note == 0 && self.is_applied(&own, event, record.as_ref().ok().and_then(Option::as_ref)) {
                return Ok(stands(resolving.own_choice()));
            }
            let record = record?;
            if let Some(remedy) = choice.remedy(event) {
                let request = self.remedy_for(&own, annotations, resolving, remedy, record.as_ref())?;
                let record = record.unwrap_or_else(|| Record::under(own.rules, Facts::default()));
                self.check_remedy(&own, &record, resolving, remedy)?;
                if note == 0 {
                    self.note_move(&own, &event, remedy.0)?;
                }
                let decided = self.apply_remedy(valid, resolving, request)?;
                ending = Ending::Remedy(decided);
                // An event counts although its hold has found no room.
                if decided.kind != Kind::EVENT && decided.outcome != Outcome::OK {
                    return Ok(ending);
                }
            }
        }
        // Its purchase's record keeps that one, and gives its repeats their first answer.
        if !is_own {
            let (account, currency) = (valid.command.request.account, valid.currency);
            self.make_room(RESOLUTION_BYTES, 0);
            let card = if choice == Choice::Dismiss { card } else { 0 };
            self.resolutions.add(Resolved { account, purchase, event, currency, note, card, choice });
        }
        Ok(ending)
    }

    /// Fails if the remedy may post a payment twice, or post one that has been dismissed, without the word of a person who knows that.
    fn check_remedy(
        &self,
        own: &Valid,
        record: &Record,
        resolving: &Resolving,
        remedy: (RequestId, Event),
    ) -> Result<(), Outcome> {
        let &Resolving { mode, purchase, event, note, knows_conflict, .. } = resolving;
        if self.rules >= RulesVersion::RELEASE_0_5 && event.class == EventClass::Row {
            self.check_row(own, record, resolving)?;
        }
        if note == 0 && mode != ResolvingMode::Vouch {
            self.fence.check(purchase)?;
        }
        let is_doubted = match note {
            0 => {
                self.is_dismissed_on_a_card(own, event)
                    || self.is_paid_by_a_moved_row(own, record, &event)
                    || self.is_row_in_conflict(own, record, resolving, remedy)
            }
            _ => self.rules >= RulesVersion::RELEASE_0_5 && self.doubts(own, record, &self.as_listed(event)),
        };
        if is_doubted && !knows_conflict { Err(Outcome::POSTED_OTHERWISE) } else { Ok(()) }
    }

    /// Rules 9, 10, 13 and 14 of purchases, which no person can overrule.
    fn check_row(&self, own: &Valid, record: &Record, resolving: &Resolving) -> Result<(), Outcome> {
        let &Resolving { purchase, event: row, resolution: Resolution { choice, .. }, .. } = resolving;
        if (row.lacks_step_or_reference() || self.as_listed(row).is_named_row())
            && !Bug::TakeVagueRow.is_planted()
        {
            return Err(Outcome::INVALID);
        } else if self.is_reference_used(own, record, &row) && !Bug::PersonOverrulesReference.is_planted() {
            return Err(Outcome::ID_CONFLICT);
        }
        let names_hold = own.is_row && self.rules >= RulesVersion::RELEASE_0_6;
        if let Choice::Purchase(id, _) = choice
            && (id != purchase || names_hold)
            && let target = self.about(own, id, row, resolving.remedys_record.clone())
            && !self.lacks_record(&target, id)?
            && self.is_unknown(&self.purchase(&target, id)?.record(own.rules))
            && !Bug::ResolveIntoNothing.is_planted()
        {
            return Err(if id == purchase { Outcome::NO_SUCH_HOLD } else { Outcome::UNKNOWN_HOLD });
        }
        self.check_move(record, resolving)
    }

    fn keep_for_all(&mut self, dismissal: Resolved) -> Result<Ending, Outcome> {
        if !dismissal.is_for_all(self.rules) || dismissal.choice != Choice::Dismiss {
            return Err(Outcome::INVALID);
        } else if !self.resolutions.has(&dismissal) {
            self.make_room(RESOLUTION_BYTES, 0);
            self.has_space_for(RESOLUTION_BYTES).then_some(()).ok_or(Outcome::LEDGER_FULL)?;
            self.resolutions.add(dismissal);
        }
        Ok(Ending::Stands(Outcome::OK, None))
    }

    /// What `valid` would be if it were this event of the purchase `id`, as far as is needed to find that one's record.
    fn about<'a>(
        &self,
        valid: &Valid<'a>,
        id: RequestId,
        event: Event,
        late: Option<types::Late>,
    ) -> Valid<'a> {
        let request = Request { kind: Kind::EVENT, id, ..valid.command.request };
        let command = Command { request, key: self.key_of(valid, id), ..valid.command };
        Valid { command, change: Change::Event(event), late, ..*valid }
    }

    /// The record of the event's own purchase. `None` if there can be none, or a person's word stands for it.
    fn own_record(&self, own: &Valid, resolving: &Resolving) -> Result<Option<Record>, Outcome> {
        if resolving.note != 0 || self.lacks_record(own, resolving.purchase) == Ok(true) {
            return Ok(None);
        }
        match self.purchase(own, resolving.purchase) {
            Err(Outcome::TOO_OLD) if resolving.mode == ResolvingMode::Vouch => Ok(None),
            purchase => Ok(Some(purchase?.record(own.rules))),
        }
    }

    /// Whether the row may be a payment that its own purchase has had, or the one that its remedy goes to.
    fn is_row_in_conflict(
        &self,
        own: &Valid,
        record: &Record,
        resolving: &Resolving,
        (id, remedy): (RequestId, Event),
    ) -> bool {
        let (sent, target) =
            (self.as_listed(resolving.event), self.about(own, id, remedy, resolving.remedys_record.clone()));
        sent.event.class == EventClass::Row
            && (record.admit_sent(&sent, false) == Admission::Refused(Outcome::ID_CONFLICT)
                || self.doubts(own, record, &sent)
                || self
                    .purchase(&target, id)
                    .is_ok_and(|it| self.doubts(&target, &it.record(own.rules), &sent)))
    }

    /// A request is an exception only as a conflict, so one like it in the record is not this one.
    pub(super) fn is_applied(&self, own: &Valid, event: Event, record: Option<&Record>) -> bool {
        let currency = self.find_account(&own.command).and_then(|row| self.accounts.get(row).currency());
        let is_known = match record {
            Some(record) => matches!(record.admit(&event, false), Admission::Repeat(_)),
            None => self.remembered_answer(own, &event).or_else(|| self.marked(own, &event)).is_some(),
        };
        let has_its_currency = event.is_full_reversal() || own.currency.is_none() || own.currency == currency;
        is_known && has_its_currency && event.class != EventClass::Request
    }

    /// The encoded request that carries out the choice, or why that could post a payment twice, or would do nothing.
    fn remedy_for(
        &self,
        own: &Valid,
        annotations: &Annotations,
        resolving: &Resolving,
        (id, event): (RequestId, Event),
        record: Option<&Record>,
    ) -> Result<Vec<u8>, Outcome> {
        let &Resolving { purchase, note, resolution: Resolution { choice, .. }, .. } = resolving;
        let is_row = event.class == EventClass::Row;
        let open = self.hold(&own.command, purchase).filter(|hold| hold.expires_millis > own.now_millis);
        // A row with a note has only quoted the fields from which the last release made an ID.
        let (is_earlier, is_quoted) = (self.lacks_record(own, purchase) == Ok(true), note != 0);
        // Any gateway can note a pending refund, so no rule credits one that may have been noted for the purpose.
        let may_credit = is_earlier && open.is_some_and(|it| event.amount.unsigned_abs() <= it.remaining);
        let takes_captures = record
            .map_or(open.is_some_and(|it| it.history != History::Events), Record::may_capture_another_row);
        let posting = match choice {
            _ if event.class == EventClass::Request => return Err(Outcome::INVALID),
            Choice::New(_) | Choice::Earlier(_) if !is_row => return Err(Outcome::INVALID),
            Choice::Earlier(_) if !(is_earlier || is_quoted) || (event.is_refund && !may_credit) => {
                return Err(Outcome::UNKNOWN_HOLD);
            }
            Choice::Earlier(_) if open.is_none_or(|it| it.captured > 0) => {
                return Err(Outcome::MAY_BE_CAPTURED);
            }
            Choice::Earlier(_) => Some(Some(purchase)),
            Choice::New(_) if is_earlier || is_quoted => Some((!is_quoted).then_some(purchase)),
            Choice::New(_) if takes_captures => return Err(Outcome::MAY_BE_CAPTURED),
            _ => None,
        };
        if event.class == EventClass::Reversal && choice != resolving.own_choice() {
            let target = self.about(own, id, event, resolving.remedys_record.clone());
            if !self.lacks_record(&target, id)?
                && !reverses_anything(&self.purchase(&target, id)?.record(own.rules), event)
            {
                return Err(Outcome::NOTHING_TO_REVERSE);
            }
        }
        let (account, mut encoded) = (own.command.request.account, Vec::new());
        let (for_posting, for_event) = (&mut [0; _], &mut [0; _]);
        let request = match posting {
            Some(hold) => event.as_posting(hold).request(account, id, for_posting),
            None => event.request(account, id, for_event),
        };
        let is_row = posting.flatten().is_some();
        let annotations =
            Annotations { is_row, is_vouched: is_row && matches!(choice, Choice::New(_)), ..*annotations };
        request.annotate(&annotations, &mut Vec::new()).encode(&mut encoded);
        Ok(encoded)
    }

    /// Decides the `encoded` request in the place of the command, where the feed then has it.
    fn apply_remedy(
        &mut self,
        valid: &Valid,
        resolving: &Resolving,
        encoded: Vec<u8>,
    ) -> Result<StoredResponse, Outcome> {
        let request = types::Requests::new(&encoded).next().filter(|it| it.is_valid_under(self.rules));
        let request = request.ok_or(Outcome::INVALID)?;
        let command = Command { request, key: self.key_of(valid, request.id), ..valid.command };
        let late = resolving.remedys_record.clone();
        let remedy =
            Valid { late, is_remedy: true, ..self.validate(&command, valid.framed, valid.now_millis)? };
        let decided = self.change_valid(&remedy)?;
        if decided.framed != valid.framed {
            let has_counted = decided.kind.base() == Kind::EVENT || decided.outcome == Outcome::OK;
            return Err(if has_counted { Outcome::ALREADY_POSTED } else { decided.outcome });
        }
        let position = self.position(valid.framed);
        if let Some(notes) = &mut self.notes {
            notes.remedies.push((position, encoded));
        }
        Ok(decided)
    }
}

/// One that its record does not take as new has another answer coming.
fn reverses_anything(record: &Record, reversal: Event) -> bool {
    let money = |record: &Record| (record.standing(reversal.step), record.held());
    record.admit(&reversal, false) != Admission::New
        || money(record) != money(&record.with(Fact::of(reversal)))
}
