//! What a purchase counts against the daily cap.
//!
//! Only a request adds to the count. That is given back as its step falls below what was approved, or as the whole purchase comes to
//! less than is counted. So what an advice or a row has added is never given back as if it had been counted.

use types::{EventClass, Fact};

use crate::{Movement, Record};

/// What one event does to one day's count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DailyCount {
    /// What it adds to the count.
    pub change: i128,
    /// What its fact is to say. That includes what the hold's closing or expiry has given back before it, as those leave no fact.
    pub noted: i128,
    /// The most that the hold's closing or expiry may give back after it.
    pub of_hold: i128,
}

impl Record {
    /// For a fact that makes this movement on this day.
    pub fn daily_count(&self, fact: Fact, movement: Movement, cap_day: u64) -> DailyCount {
        let is_checked = self.is_checked();
        let ((before, after), facts) = (movement.totals(), self.facts().events());
        let counted = counted_by(facts, cap_day).min(before).max(0);
        let change = if fact.event.class == EventClass::Request {
            movement.growth.max(0)
        } else {
            let fall = if is_checked { self.fall_below_approval(fact) } else { i128::MAX };
            let of_step = counted_by(self.of_step(fact.event.step), cap_day).min(-movement.growth).min(fall);
            -(counted - after).max(of_step).clamp(0, counted)
        };
        if !is_checked {
            return DailyCount { change, noted: change, of_hold: counted + change };
        }
        let noted = counted + change - counted_by(facts, cap_day);
        let on_all_days = facts.iter().map(|it| i128::from(it.counted)).sum::<i128>() + noted;
        DailyCount { change, noted, of_hold: (counted + change).min(on_all_days - (after - movement.held)) }
    }

    fn fall_below_approval(&self, fact: Fact) -> i128 {
        let step = fact.event.step;
        let request = self.of_step(step).iter().find(|it| it.event.class == EventClass::Request);
        let approved = request.map_or(0, |it| i128::from(it.approved));
        self.standing(step).min(approved) - self.with(fact).standing(step).min(approved)
    }
}

fn counted_by(facts: &[Fact], cap_day: u64) -> i128 {
    facts.iter().filter(|fact| fact.cap_day == cap_day).map(|fact| i128::from(fact.counted)).sum()
}
