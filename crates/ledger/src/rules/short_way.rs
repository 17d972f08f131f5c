//! The two commands that come by the million: an authorization, and the opening of an account.
//!
//! Most of what the general way asks is about a request's past, and a request with a fresh ID that nothing has named has
//! none. So it goes straight to its rule, which is the one that the general way ends in too. At any doubt, the short way
//! leaves a command to the general way before it has changed anything.

use types::{Annotations, Kind, Outcome, Request};

use super::{Change, Command, State, is_timely};
use crate::idempotency::{Detail, Framed, StoredResponse};
use crate::live_account::Decided;

impl State {
    /// Returns the outcome and the balance, or `None` if it has done nothing.
    #[inline(always)]
    pub(super) fn decide_shortly(
        &mut self,
        command: &Command,
        annotations: &Annotations,
        framed: Framed,
        now_millis: u64,
    ) -> Option<(Outcome, i64)> {
        let request @ Request { kind, id, account, .. } = command.request;
        if !request.is_valid() || !is_timely(id, now_millis) || annotations.is_retry_only {
            return None;
        }
        let change = Change::parse(&request)?;
        let reservation = self.idempotency_table.claim(&command.key, kind, now_millis)?;
        let (decided, balance): (Decided, _) = match change {
            Change::Authorize(amount) => {
                let row = self.find_account(command)?;
                if annotations.currency.is_some() && annotations.currency != self.accounts.get(row).currency()
                {
                    return None;
                }
                let mut live = self.live(row, now_millis);
                live.is_card_blocked = annotations.is_card_blocked;
                (live.authorize(amount), live.balance())
            }
            Change::Open { balance, limit, profile } if self.has_room_for_any_request() => {
                let opened =
                    self.open_account(command, (balance, limit), annotations.currency, profile).ok()?;
                self.notes.iter_mut().for_each(|notes| notes.effects.push(opened));
                (Ok(Detail::default()), balance)
            }
            _ => return None,
        };
        let (outcome, day) =
            decided.map_or_else(|decline| (decline, Default::default()), |it| (Outcome::OK, it.day));
        self.note_cap_day(framed, day);
        let (terms, detail) = (change.terms(&self.hash_key, &request), Detail { day, ..Detail::default() });
        let detail = detail.if_needed(kind, outcome);
        let stored_response = StoredResponse { account, id, kind, terms, outcome, balance, framed, detail };
        self.idempotency_table.remember(reservation, &command.key, &stored_response);
        Some((outcome, balance))
    }

    /// The same for a command that may have annotations, or be of any kind.
    #[inline(never)]
    pub(super) fn decide_any_shortly(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Option<(Outcome, i64)> {
        let is_short =
            matches!(Kind(command.request.kind.0 & !Kind::ANNOTATED), Kind::AUTHORIZE | Kind::OPEN);
        let (request, annotations) = is_short.then(|| command.request.split())??;
        self.decide_shortly(&Command { request, ..*command }, &annotations, framed, now_millis)
    }
}
