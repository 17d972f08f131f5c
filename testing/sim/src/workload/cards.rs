//! Holds, partial approvals and controls, with lifetimes and midnights that fall within a run.

use rand::Rng;
use types::{Instruction, Kind, RequestId, SECONDS_IN_A_DAY, UnixTime};

use super::{Ask, Workload};

/// A history record can name a hold only if these bits of its ID are zero, and the others are the request's.
pub(super) const OWN_ID_BITS: u128 = 0xffff;
pub(super) const HOLDS: [Kind; 4] =
    [Kind::PLACE_HOLD, Kind::PLACE_HOLD_UP_TO, Kind::FORCE_HOLD, Kind::AUTHORIZE_REFUND];

impl Workload {
    /// A request of one of those kinds, for the account of `fresh` unless it is about an earlier hold.
    pub(super) fn card(&mut self, fresh: Ask, wall: UnixTime) -> Ask {
        if self.traffic.has_clearing && self.rng.one_in(3) {
            return self.clearing(fresh, wall);
        }
        let (amount, rng) = (fresh.amount, &mut self.rng);
        let instruction = match rng.random_range(0..100) {
            0..10 => Instruction::AuthorizeUpTo(amount * 4),
            10..35 => {
                let (lifetime_millis, up_to) = (rng.spread(8..=30_000) as u32, rng.one_in(3));
                let id = RequestId(fresh.id.0 & !OWN_ID_BITS);
                return Ask { id, ..fresh }.instruct(Instruction::PlaceHold {
                    amount,
                    lifetime_millis,
                    up_to,
                });
            }
            35..75 => return self.use_hold(wall).unwrap_or(fresh),
            75..84 => return Ask { kind: rng.pick(&[Kind::READ_SUMMARY, Kind::READ_STATEMENT]), ..fresh },
            84 => Instruction::Freeze,
            85..89 => Instruction::Unfreeze,
            89..92 => Instruction::SetPaymentCap(rng.one_in(2).then_some(amount * 4)),
            92..97 => {
                let day_starts = ((wall.millis() / 1_000 + 1) % u64::from(SECONDS_IN_A_DAY)) as u32;
                Instruction::SetDailyCap { cap: (!rng.one_in(5)).then_some(amount * 16), day_starts }
            }
            _ => Instruction::SetLimit(rng.signed(1..=2_000)),
        };
        fresh.instruct(instruction)
    }

    /// A recent request of one of these kinds, and a new ID for a request that names it.
    pub(super) fn follow(&mut self, kinds: &[Kind], wall: UnixTime) -> Option<(Ask, RequestId)> {
        let mut holds = self.recent.iter().filter(|ask| kinds.contains(&ask.kind));
        let hold = holds.nth(self.rng.spread(1..=16) as usize - 1)?.clone();
        let age_millis = wall.millis().checked_sub(hold.id.millis());
        age_millis.filter(|&age| age < check::Record::NO_HOLD.into())?;
        let id = RequestId::new(wall.millis(), hold.id.0 | self.rng.random_range(1..=OWN_ID_BITS));
        Some((hold, id))
    }

    fn use_hold(&mut self, wall: UnixTime) -> Option<Ask> {
        let (hold, id) = self.follow(&HOLDS, wall)?;
        let part = self.rng.spread(1..=hold.amount.min(400) + 1);
        let instruction = self.rng.weighted(&[
            (3, Instruction::IncreaseHold(hold.id, part)),
            (4, Instruction::Capture(hold.id, part)),
            (2, Instruction::Release(hold.id, part)),
            (1, Instruction::CloseHold(hold.id)),
        ]);
        Some(Ask { id, ..hold }.instruct(instruction))
    }
}

impl Ask {
    pub(super) fn instruct(self, instruction: Instruction) -> Self {
        instruction.request(self.account, self.id, &mut [0; 16]).into()
    }

    /// What stands for its payload in a history record. `None` if it is not of these kinds.
    pub fn detail(&self) -> Option<u32> {
        if self.kind.reads_statement() {
            return Some(0);
        }
        // Even a senseless amount leaves the kind and the payload what they are.
        let parse = |amount| Instruction::parse(&types::Request { amount, ..self.request() });
        Some(match parse(0).or(parse(1))? {
            Instruction::PlaceHold { lifetime_millis, .. }
            | Instruction::ForceHold { lifetime_millis, .. }
            | Instruction::AuthorizeRefund { lifetime_millis, .. } => lifetime_millis,
            Instruction::SetDailyCap { day_starts, .. } => day_starts,
            Instruction::Transfer { .. } => return None,
            Instruction::Post { hold: None, .. } | Instruction::PostRefund { pending: None, .. } => {
                check::Record::NO_HOLD
            }
            other => other.hold().map_or(0, |hold| (self.id.millis() - hold.millis()) as u32),
        })
    }
}
