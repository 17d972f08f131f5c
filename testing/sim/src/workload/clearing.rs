//! Postings, refunds, partial reversals, currencies, references and linked cards.

use std::rc::Rc;

use rand::Rng;
use types::{
    AccountId, Annotations, CardId, CardRequest, Currency, EncodedAnnotations, Instruction, Kind, RequestId,
    UnixTime,
};

use super::cards::{HOLDS, OWN_ID_BITS};
use super::{Ask, Workload};

/// No account has a number near this.
const FIRST_CARD_KEY: u128 = 1 << 62;

impl Workload {
    /// A request for the account of `fresh`, unless it is about an earlier hold or refund.
    pub(super) fn clearing(&mut self, fresh: Ask, wall: UnixTime) -> Ask {
        let (amount, rng) = (fresh.amount, &mut self.rng);
        let lifetime_millis = rng.spread(8..=30_000) as u32;
        let named = Ask { id: RequestId(fresh.id.0 & !OWN_ID_BITS), ..fresh.clone() };
        let instruction = match rng.random_range(0..100) {
            0..10 => Instruction::Post { amount, hold: None, is_final: true },
            10..15 => {
                let hold = self.follow(&HOLDS, wall).map_or(named, |(hold, _)| hold);
                return hold.instruct(Instruction::ForceHold { amount, lifetime_millis });
            }
            15..18 => return named.instruct(Instruction::ForceHold { amount, lifetime_millis }),
            18..30 => return named.instruct(Instruction::AuthorizeRefund { amount, lifetime_millis }),
            30..65 => return self.settle_hold(wall).unwrap_or(fresh),
            65..70 => Instruction::PostRefund { amount, pending: None },
            70..76 => Instruction::Verify,
            76..80 => {
                Instruction::SetCurrency(Currency::new(rng.pick(&[978, 978, 840])).expect("a currency"))
            }
            80 if rng.one_in(4) => Instruction::CloseAccount,
            _ => {
                return Ask {
                    kind: rng.pick(&[Kind::READ_FULL_SUMMARY, Kind::READ_FULL_STATEMENT]),
                    ..fresh
                };
            }
        };
        fresh.instruct(instruction)
    }

    /// For less than was held, or for more. Some take a hold for a refund, or a refund for a hold.
    fn settle_hold(&mut self, wall: UnixTime) -> Option<Ask> {
        let (hold, id) = self.follow(&HOLDS, wall)?;
        let amount = self.rng.random_range(1..=2 * hold.amount.min(400) + 1);
        let instruction = self.rng.weighted(&[
            (4, Instruction::Post { amount, hold: Some(hold.id), is_final: true }),
            (2, Instruction::Post { amount, hold: Some(hold.id), is_final: false }),
            (2, Instruction::ReduceHold(hold.id, amount / 2)),
            (
                if hold.kind == Kind::AUTHORIZE_REFUND { 24 } else { 1 },
                Instruction::PostRefund { amount, pending: Some(hold.id) },
            ),
        ]);
        Some(Ask { id, ..hold }.instruct(instruction))
    }

    pub(super) fn reverse_part(&mut self) -> Option<Ask> {
        let paid = self.recall_payment()?;
        let amount = self.rng.random_range(1..=paid.amount.min(400) + 1);
        Some(Ask { kind: Kind::REVERSE_PART, amount, payload: Rc::default(), ..paid })
    }

    /// About one of a few cards. Now and then two of them have the same key.
    pub(super) fn linked_card(&mut self, fresh: Ask) -> Ask {
        let key = FIRST_CARD_KEY + u128::from(self.rng.spread(1..=16));
        let card = CardId(u128::from(self.rng.one_in(8)) << 64 | key);
        let asked = self.rng.weighted(&[
            (2, CardRequest::Link(AccountId(fresh.amount))),
            (1, CardRequest::Block),
            (1, CardRequest::Unblock),
            (4, CardRequest::Read),
        ]);
        asked.request(card, fresh.id, &mut [0; 8]).into()
    }
}

impl Ask {
    /// Gives one payment in three a reference, and some of those a currency or a blocked card. Its ID decides, so all
    /// its attempts are alike.
    pub(super) fn annotated(self) -> Self {
        let dice = ((self.id.0 >> 16) as u64 ^ self.id.0 as u64) % 120;
        if dice >= 40 || self.is_read() || !(self.is_payment() || self.kind == Kind::REVERSE) {
            return self;
        }
        let annotations = Annotations {
            is_repeat: false,
            is_row: false,
            is_vouched: false,
            least_part: 0,
            currency: Currency::new([0, 978, 978, 978, 840][dice as usize % 5]),
            category: Some(dice as u16),
            retrieval_number: &format!("{:012}", self.id.0 % 1_000_000_000_000),
            merchant: "CAFE ON THE WAY",
            merchant_name: "",
            card: None,
            on_behalf_of: "",
            author: if dice.is_multiple_of(7) { "somebody-else" } else { "" },
            is_card_blocked: dice < 4,
            is_retry_only: false,
        };
        Self { annotations: EncodedAnnotations::new(&annotations), ..self }
    }
}
