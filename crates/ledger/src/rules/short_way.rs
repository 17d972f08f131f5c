//! The two commands that come by the million: an authorization, and the opening of an account.
//!
//! Most of what the general way asks is about a request's past, and a request with a fresh ID that nothing has named has
//! none. So it goes straight to its rule, which is the one that the general way ends in too. At any doubt, the short way
//! leaves a command to the general way before it has changed anything.

use types::{Annotations, Kind, Outcome, Request};

use super::{Change, Command, State};
use crate::annex::Day;
use crate::idempotency::{Detail, Framed, StoredResponse};

impl State {
    /// The first answer, if this is a retry of a plain authorization, and nothing else has had its ID.
    #[inline(always)]
    pub(super) fn repeated_authorization(&self, command: &Command) -> Option<StoredResponse> {
        let Command { request, key, was_new, .. } = command;
        if *was_new || !request.is_plain_authorization() || !self.admits_new(request.id) {
            return None;
        }
        match self.idempotency_table.recall(key).ok()?[..] {
            [first] if (first.kind, first.terms) == (request.kind, request.amount) => Some(first),
            _ => None,
        }
    }

    /// For a valid command without its annotations. Returns the outcome and the balance, or `None` if it has done nothing.
    #[inline(always)]
    fn decide_shortly(
        &mut self,
        command: &Command,
        annotations: &Annotations,
        framed: Framed,
        now_millis: u64,
    ) -> Option<(Outcome, i64)> {
        let request @ Request { kind, id, account, .. } = command.request;
        if !self.admits_new(id) || annotations.is_retry_only {
            return None;
        }
        let reservation = self.idempotency_table.claim(&command.key, kind, now_millis)?;
        let change = Change::parse(&request)?;
        let (outcome, balance, day) = match change {
            Change::Authorize(amount) => {
                let row = self.find_account(command)?;
                if annotations.currency.is_some() && annotations.currency != self.accounts.get(row).currency()
                {
                    return None;
                }
                let mut live = self.live(row, now_millis);
                live.is_card_blocked = annotations.is_card_blocked;
                match live.authorize(amount) {
                    Ok(day) => (Outcome::OK, live.balance(), day),
                    Err(decline) => (decline, live.balance(), Day::UNCOUNTED),
                }
            }
            Change::Open { balance, limit, profile } if self.has_room_for_any_request() => {
                let opened =
                    self.open_account(command, (balance, limit), annotations.currency, profile).ok()?;
                self.notes.iter_mut().for_each(|notes| notes.effects.push(opened));
                (Outcome::OK, balance, Day::UNCOUNTED)
            }
            _ => return None,
        };
        let terms = change.terms(&self.hash_key, &request);
        let stored = |detail| StoredResponse { account, id, kind, terms, outcome, balance, framed, detail };
        // With a call of its own, the usual answer is encoded from registers.
        if day == Day::UNCOUNTED && matches!(outcome, Outcome::OK | Outcome::INSUFFICIENT_FUNDS) {
            self.idempotency_table.remember(reservation, &command.key, &stored(None));
        } else {
            self.note_cap_day(framed, day);
            let detail = Detail { day, ..Detail::default() }.if_needed(kind, outcome);
            self.idempotency_table.remember(reservation, &command.key, &stored(detail));
        }
        Some((outcome, balance))
    }

    /// The same for a command that may have annotations, or be of any kind.
    #[inline(always)]
    pub(super) fn decide_any_shortly(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Option<(Outcome, i64)> {
        let kind = Kind(command.request.kind.0 & !Kind::ANNOTATED);
        if command.request.is_plain_authorization() {
            let request = Request { kind: Kind::AUTHORIZE, ..command.request };
            return self.decide_shortly(
                &Command { request, ..*command },
                &Annotations::default(),
                framed,
                now_millis,
            );
        } else if !matches!(kind, Kind::AUTHORIZE | Kind::OPEN) {
            return None;
        }
        let split = command.request.split();
        let (Request { payload, .. }, annotations) = split.as_ref()?;
        let request = Request { kind, payload, ..command.request };
        // Each kind gets its own translation, without the other's branches.
        let of_kind = |kind| Command { request: Request { kind, ..request }, ..*command };
        match kind {
            _ if !request.is_valid_under(self.rules) => None,
            _ if (annotations.has_description() || annotations.least_part > 0)
                && !command.request.is_valid_under(self.rules) =>
            {
                None
            }
            Kind::OPEN => self.decide_shortly(&of_kind(Kind::OPEN), annotations, framed, now_millis),
            _ => self.decide_shortly(&of_kind(Kind::AUTHORIZE), annotations, framed, now_millis),
        }
    }
}
