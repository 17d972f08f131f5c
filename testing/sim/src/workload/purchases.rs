//! A card network's events, in no sensible order, on a few accounts of their own.

use rand::Rng;
use types::{AccountId, Annotations, Currency, EncodedAnnotations, Event, EventClass, Kind, Step};

use super::{Ask, Workload};

/// No other account has a number near these.
const PURCHASE_ACCOUNTS: std::ops::Range<u64> = 1 << 61..(1 << 61) + 3;

impl Workload {
    /// An event of a recent purchase, or of a new one that has the ID of `fresh`. Now and then it opens the account instead.
    pub(super) fn event(&mut self, fresh: Ask) -> Ask {
        let account = AccountId(self.rng.random_range(PURCHASE_ACCOUNTS));
        let in_currency = |ask: Ask, code| {
            let annotations = Annotations { currency: Currency::new(code), ..Annotations::default() };
            Ask { annotations: EncodedAnnotations::new(&annotations), ..ask }
        };
        if self.rng.one_in(8) {
            return in_currency(self.open(Ask { account, ..fresh }), 978);
        }
        let mut events = self.recent.iter().filter(|ask| ask.kind == Kind::EVENT);
        let earlier = events.nth(self.rng.spread(1..=64) as usize - 1).filter(|_| !self.rng.one_in(4));
        let (account, id) = earlier.map_or((account, fresh.id), |ask| (ask.account, ask.id));
        let step = Step::from_code(self.rng.pick(&[1, 1, 2, 101, 101, 102])).expect("it is a step");
        let class = EventClass::ALL[self.rng.random_range(0..3 + usize::from(step.is_presentment()))];
        // Copies of an event agree, but for a few that are in conflict.
        let dice =
            Event::digest_of(&[&id.0.to_le_bytes(), &[step.code(), class as u8, self.rng.one_in(16).into()]]);
        let is_void = class != EventClass::Request && dice.is_multiple_of(3);
        let event = Event {
            is_refund: id.0.is_multiple_of(4),
            is_final: step.is_presentment()
                && matches!(class, EventClass::Advice | EventClass::Row)
                && dice.is_multiple_of(4),
            // The network now and then gives two steps one reference.
            digest: if class == EventClass::Row { (1 + (dice >> 32) % 3) << 40 } else { 0 },
            ..Event::new(step, class, if is_void { 0 } else { (dice % 97 + 1).cast_signed() })
        };
        let is_foreign = class != EventClass::Request && !event.is_full_reversal() && self.rng.one_in(32);
        in_currency(
            event.request(account, id, &mut [0; Event::BYTES]).into(),
            if is_foreign { 840 } else { 978 },
        )
    }
}
