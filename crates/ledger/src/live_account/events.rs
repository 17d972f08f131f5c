//! Moves the difference that an event makes to its purchase. Funds and controls decide only what a request adds.

use cards::{HOLD_LIFETIME_MILLIS, HoldNow, Movement, Record};
use types::planted::Bug;
use types::{Event, EventClass, Fact, NO_CAP, Outcome, RequestId};

use super::LiveAccount;
use crate::annex::{Controls, Day, History, Hold};
use crate::purchase::Purchase;

impl LiveAccount<'_> {
    /// Takes in an event that the record of purchase `id` has admitted. The error is a refusal, which has changed nothing.
    pub fn take_event(
        &mut self,
        id: RequestId,
        record: &Record,
        event: Event,
        least_part: u64,
    ) -> Result<(Outcome, Fact), Outcome> {
        let taken = if record.facts().plain.is_some() {
            self.clear_plain_hold(id, record, event)
        } else {
            self.move_by(id, record, event, least_part)
        };
        match (taken, event.class) {
            (Err(decline), EventClass::Request) => Ok((decline, Fact::of(event))),
            (Err(_), _) => Err(Outcome::OUT_OF_RANGE),
            (Ok(taken), class) => {
                if class == EventClass::Row {
                    self.account.note_row_of(id);
                }
                Ok(taken)
            }
        }
    }

    /// A plain hold has its own amounts and lifetime, so its row is a posting of whatever no capture has posted.
    fn clear_plain_hold(
        &mut self,
        id: RequestId,
        record: &Record,
        row: Event,
    ) -> Result<(Outcome, Fact), Outcome> {
        let fact = Fact::of(row);
        let amount =
            u64::try_from(record.movement(fact, HoldNow::default()).posted).or(Err(Outcome::OVERFLOW))?;
        if row.is_refund {
            self.post_refund(amount, Some(id))?;
        } else {
            self.post(amount, Some(id), row.is_final)?;
        }
        self.note_row(id);
        Ok((Outcome::OK, fact))
    }

    /// Notes that a row has posted money for this plain hold.
    pub fn note_row(&mut self, id: RequestId) {
        self.account.note_row_of(id);
        if let Some(hold) = self.annexes.hold(self.account, id) {
            self.annexes.set_hold(self.account, id, Hold { history: History::Cleared, ..hold });
        }
    }

    fn move_by(
        &mut self,
        id: RequestId,
        record: &Record,
        event: Event,
        least_part: u64,
    ) -> Result<(Outcome, Fact), Outcome> {
        let open = self.annexes.hold(self.account, id);
        let hold = open.unwrap_or(Hold {
            is_refund: event.is_refund,
            history: History::Events,
            ..self.new_hold(id.millis() + HOLD_LIFETIME_MILLIS)
        });
        let room =
            open.map_or_else(|| self.check_place_for_hold().and(self.check_space_for_hold()), |_| Ok(()));
        let is_expired = hold.expires_millis <= self.now_millis;
        let now = HoldNow { held: hold.remaining, is_expired, has_room: room.is_ok() };
        let mut fact = Fact::of(event);
        if event.class == EventClass::Request {
            fact.approved = self.approve(record, event, now, least_part)?;
            room.or_else(|decline| if event.step.is_presentment() { Ok(()) } else { Err(decline) })?;
        }
        let movement = record.movement(fact, now);
        let net = self.net_after(movement, event.is_refund, hold.remaining).ok_or(Outcome::OVERFLOW)?;
        let (day, counted) = self.count(record, &mut fact, movement);
        self.account.net = net;
        if open.is_some() || movement.held > 0 {
            let (remaining, captured) =
                (movement.held as u64, within_range(movement.posted_before + movement.posted));
            let counted = counted.min(remaining);
            self.annexes.set_hold(self.account, id, Hold { remaining, captured, day, counted, ..hold });
        }
        let wants_hold = || record.movement(fact, HoldNow { has_room: true, ..now }).held > 0;
        let outcome = match (event.class, room) {
            (EventClass::Reversal, _) if record.standing(event.step) <= 0 && movement.growth == 0 => {
                Outcome::NOTHING_TO_REVERSE
            }
            // It counts all the same, but its sender must not think that the money is held.
            (EventClass::Advice, Err(no_room)) if !event.step.is_presentment() && wants_hold() => no_room,
            _ => Outcome::OK,
        };
        Ok((outcome, fact))
    }

    /// How much of a request is approved. What its purchase's hold covers was approved before, and meets no control again.
    fn approve(
        &self,
        record: &Record,
        request: Event,
        now: HoldNow,
        least_part: u64,
    ) -> Result<u64, Outcome> {
        let (asked, is_presentment) = (request.amount.cast_unsigned(), request.step.is_presentment());
        if request.is_refund {
            return if self.account.is_closed() && !is_presentment {
                Err(Outcome::ACCOUNT_CLOSED)
            } else {
                Ok(asked)
            };
        }
        let whole =
            record.movement(Fact { approved: asked, ..Fact::of(request) }, HoldNow { has_room: true, ..now });
        let most = within_range(whole.growth);
        if most == 0 && is_presentment {
            return Ok(asked);
        }
        let least =
            if request.up_to { most.saturating_sub(asked - least_part.clamp(1, asked)) } else { most };
        let granted = self.approvable(least, most, within_range(whole.totals().0))?;
        Ok(asked - (most - granted))
    }

    /// `None` if any of the account's numbers, or of their changes, would leave its range.
    fn net_after(&self, movement: Movement, is_refund: bool, held_before: u64) -> Option<i64> {
        let (posted, net) =
            if is_refund { (movement.posted, movement.posted) } else { (-movement.posted, -movement.growth) };
        let (net_after, posted_after) =
            (i128::from(self.account.net) + net, i128::from(self.balances().posted) + posted);
        let arrears = (i128::from(self.account.limit) - net_after).max(0);
        let numbers = [
            posted,
            net,
            movement.held,
            movement.held - i128::from(held_before),
            posted_after,
            arrears,
            net_after,
        ];
        numbers.iter().all(|&number| i64::try_from(number).is_ok()).then_some(net_after as i64)
    }

    /// Changes the count against the daily cap, and notes that in `fact`. Returns the day, and what the hold now counts on it.
    fn count(&mut self, record: &Record, fact: &mut Fact, movement: Movement) -> (Day, u64) {
        let controls = self.controls();
        if controls.daily_cap == NO_CAP || fact.event.is_refund {
            return (Day::UNCOUNTED, 0);
        }
        let count = record.daily_count(*fact, movement, controls.today.0);
        if count.noted != 0 {
            (fact.cap_day, fact.counted) = (controls.today.0, saturated(count.noted));
        }
        if count.change != 0 {
            let spent_today = controls.spent_today.saturating_add_signed(saturated(count.change));
            self.annexes.set_controls(self.account, Controls { spent_today, ..controls });
        }
        (controls.today, within_range(count.of_hold))
    }

    pub fn has_hold(&self, id: RequestId) -> bool {
        self.annexes.hold(self.account, id).is_some()
    }

    pub fn held_by(&self, id: RequestId) -> u64 {
        self.annexes.hold(self.account, id).map_or(0, |hold| hold.remaining)
    }

    /// Notes that a plain request may have posted money for this hold, so that its placement is not all its record.
    pub fn note_capture(&mut self, id: RequestId) {
        if let Some(hold) = self.annexes.hold(self.account, id).filter(|hold| hold.history == History::Placed)
        {
            self.annexes.set_hold(self.account, id, Hold { history: History::Captured, ..hold });
        }
    }

    /// Gives an open hold that has had events this copy of its record, or none if there is no room.
    pub fn keep_copy(&mut self, id: RequestId, purchase: &Purchase) {
        let has_events = |hold: Hold| matches!(hold.history, History::Cleared | History::Events);
        let is_stale = Bug::StaleCopyInHold.is_planted() && self.annexes.copy(self.account, id).is_some();
        if self.annexes.hold(self.account, id).is_some_and(has_events) && !is_stale {
            self.annexes.keep_copy(self.account, id, &purchase.to_bytes(id), self.free_bytes());
        }
    }
}

fn saturated(amount: i128) -> i64 {
    amount.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

fn within_range(amount: i128) -> u64 {
    amount.clamp(0, i64::MAX.into()) as u64
}
