//! The two commands that come by the million: an authorization, and the opening of an account.
//!
//! Most of what the general way asks is about a request's past, and a request with a fresh ID that nothing has named has
//! none. So it goes straight to its rule, which is the one that the general way ends in too. At any doubt, the short way
//! leaves a command to the general way before it has changed anything.

use types::{Annotations, Kind, Outcome, Request};

use super::{Change, Command, State};
use crate::accounts::AccountKey;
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

    /// Returns the outcome and the balance, or `None` if it has done nothing.
    #[inline(always)]
    pub(super) fn decide_shortly(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Option<(Outcome, i64)> {
        let (request, annotations) = &self.split_if_valid(&command.request)?;
        // Each kind gets its own translation, without the other's branches.
        let of_kind = |kind| Command { request: Request { kind, ..*request }, ..*command };
        match request.kind {
            Kind::OPEN => self.decide_valid(&of_kind(Kind::OPEN), annotations, framed, now_millis),
            _ => self.decide_valid(&of_kind(Kind::AUTHORIZE), annotations, framed, now_millis),
        }
    }

    /// The same for a valid command without its annotations.
    #[inline(always)]
    fn decide_valid(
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
                self.authorize_shortly(command.account, amount, annotations, now_millis)?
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
        let detail = Detail { day, ..Detail::default() }.if_needed(kind, outcome);
        let stored = StoredResponse { account, id, kind, terms, outcome, balance, framed, detail };
        self.note_cap_day(framed, day);
        self.idempotency_table.remember(reservation, &command.key, &stored);
        Some((outcome, balance))
    }

    /// Returns the outcome, the balance and the day that it counts against, or `None` if it has done nothing.
    #[inline(always)]
    pub(super) fn authorize_shortly(
        &mut self,
        account: AccountKey,
        amount: u64,
        &Annotations { currency, is_card_blocked, .. }: &Annotations,
        now_millis: u64,
    ) -> Option<(Outcome, i64, Day)> {
        let row = self.row_of(account)?;
        if currency.is_some() && currency != self.accounts.get(row).currency() {
            return None;
        }
        let mut live = self.live(row, now_millis);
        live.is_card_blocked = is_card_blocked;
        Some(match live.authorize(amount) {
            Ok(day) => (Outcome::OK, live.balance(), day),
            Err(decline) => (decline, live.balance(), Day::UNCOUNTED),
        })
    }

    /// An authorization or an opening without its annotations, and those, if it is valid and not late.
    #[inline(always)]
    pub(super) fn split_if_valid<'a>(&self, whole: &Request<'a>) -> Option<(Request<'a>, Annotations<'a>)> {
        if !matches!(Kind(whole.kind.0 & !Kind::ANNOTATED), Kind::AUTHORIZE | Kind::OPEN) {
            return None;
        }
        let (request, annotations) = whole.split()?;
        let may_be_too_new = annotations.has_description() || annotations.least_part > 0;
        let is_valid =
            request.is_valid_under(self.rules) && (!may_be_too_new || whole.is_valid_under(self.rules));
        is_valid.then_some((request, annotations))
    }
}
