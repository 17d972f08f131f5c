//! The naive model's follow-ups. It keeps every one that was decided under an ID, and reads them all again when asked.
//!
//! Advices with names of their own and repeats with new times are left to the edge's tests, which have real purchases.

use types::{Advice, FollowUp, Kind, Outcome, RequestId};

use crate::naive_account::{Decided, NaiveAccount};
use crate::support::{Ask, Reply};

pub fn follow_up_of(ask: &Ask) -> Option<FollowUp> {
    FollowUp::parse(&ask.request())
}

/// All that was decided under one account and ID.
#[derive(Default)]
pub struct Record {
    pub original: Option<(Ask, Reply)>,
    /// In full or in part.
    pub reversals: Vec<(Ask, Reply)>,
    pub follow_ups: Vec<(Ask, Reply)>,
}

impl Record {
    fn kind(&self) -> Option<Kind> {
        self.original.as_ref().map(|(ask, _)| ask.kind)
    }

    fn is_reversed(&self) -> bool {
        self.reversals.iter().any(|(ask, _)| ask.kind == Kind::REVERSE)
    }

    fn amounts(&self, kinds: &[Kind], outcome: Outcome) -> impl Iterator<Item = u64> {
        let is_wanted =
            move |(ask, reply): &&(Ask, Reply)| kinds.contains(&ask.kind) && reply.outcome == outcome;
        self.follow_ups.iter().filter(is_wanted).map(|(ask, _)| ask.amount)
    }

    fn waiting(&self, kind: Kind) -> Vec<u64> {
        self.amounts(&[kind], Outcome::UNKNOWN_HOLD).collect()
    }

    fn overruled(&self) -> Option<u64> {
        self.amounts(&[Kind::OVERRULE_DEBIT, Kind::OVERRULE_HOLD], Outcome::OK).next()
    }

    /// By the network, or else by us.
    pub fn approved(&self) -> Option<u64> {
        let (ask, reply) = self.original.as_ref()?;
        let ours = (reply.outcome == Outcome::OK).then(|| reply.amount().unwrap_or(ask.amount));
        self.overruled().filter(|_| !ask.kind.opens_hold()).or(ours)
    }

    /// An advice with another name may have placed the hold for an increment. The hold's own advice then says what it asked for.
    fn asked_by(&self, placement: &Ask) -> u64 {
        self.overruled().filter(|_| follow_up_of(placement).is_some()).unwrap_or(placement.amount)
    }

    /// The hold that the original adds to, if it is an increase that names one.
    fn increased(&self) -> Option<RequestId> {
        let (increase, _) = self.original.as_ref().filter(|(ask, _)| ask.kind == Kind::INCREASE_HOLD)?;
        increase.request().hold().filter(|&hold| hold != RequestId(0))
    }

    /// Whether something that came first has it declined.
    pub fn stops(&self, ask: &Ask) -> bool {
        let has_refund_reversal = self.follow_ups.iter().any(|(it, _)| it.kind == Kind::REVERSE_REFUND);
        let is_over = self.waiting(Kind::DEDUCT_HOLD).contains(&0)
            || self.waiting(Kind::DECLINE_HOLD).into_iter().max() == Some(ask.amount);
        (self.is_reversed() && matches!(ask.kind.0, 1 | 5..=9 | 40..=43 | 46))
            || (has_refund_reversal && matches!(ask.kind.0, 2 | 28 | 43))
            || (is_over && matches!(ask.kind.0, 6..=8 | 42 | 43))
    }

    /// What the reversals, and `one_more`, leave of a debit. A partial one counts although it found nothing to reverse.
    pub fn left_of(&self, kind: Kind, amount: u64, one_more: Option<&Ask>) -> u64 {
        let counts = |(ask, reply): &&(Ask, Reply)| {
            reply.outcome == Outcome::OK
                || (ask.kind == Kind::REVERSE_PART && reply.outcome == Outcome::NOTHING_TO_REVERSE)
        };
        let left_by = |reversal: &Ask| match follow_up_of(reversal) {
            _ if reversal.kind == Kind::REVERSE => 0,
            Some(FollowUp::ReversePart { leaving, replaced }) if kind != Kind::AUTHORIZE_UP_TO => {
                leaving + amount.saturating_sub(replaced)
            }
            _ => reversal.amount,
        };
        self.reversals
            .iter()
            .filter(counts)
            .map(|(ask, _)| ask)
            .chain(one_more)
            .map(left_by)
            .fold(amount, u64::min)
    }

    /// Applies what was waiting for a request that has just been approved, and returns what its answer is to name.
    pub fn settle(&self, account: &mut NaiveAccount, ask: &Ask, named: Option<u64>) -> Decided {
        let (approved, deducted) = (named.unwrap_or(ask.amount), self.deducted());
        let left = match ask.kind.0 {
            1 | 5 | 9 | 40 | 41 => {
                let left = self.left_of(ask.kind, approved, None);
                account.refund(ask.id, approved - left)?;
                left
            }
            6 | 7 | 42 => {
                account.note_placement(ask.id, approved);
                approved - account.trim(ask.id, self.waiting(Kind::CAP_HOLD).into_iter().min(), deducted)
            }
            8 => account.trim(ask.request().hold().unwrap(), None, deducted),
            _ => return Ok(named),
        };
        Ok(if matches!(ask.kind.0, 5 | 7) { Some(left).filter(|&left| left > 0) } else { named })
    }

    fn deducted(&self) -> u64 {
        self.waiting(Kind::DEDUCT_HOLD).into_iter().fold(0, u64::saturating_add)
    }

    /// The error may be a refusal.
    pub fn follow_up(&self, account: &mut NaiveAccount, id: RequestId, follow_up: FollowUp) -> Decided {
        let (completed, is_awaited) = (self.increased().unwrap_or(id), self.original.is_none());
        match follow_up {
            FollowUp::OverruleDebit { amount, hold } => {
                return self.overrule_debit(account, id, amount, hold);
            }
            FollowUp::StandIn { amount, lifetime_millis, .. } => {
                return account.follow(id, types::Instruction::ForceHold { amount, lifetime_millis });
            }
            FollowUp::OverruleHold { amount, quoted: None, advice: Advice::Whole | Advice::Part }
                if self.overruled().is_none() =>
            {
                self.overrule_hold(account, id, amount)?
            }
            FollowUp::ReverseRefund => self.reverse_refund(account, id)?,
            FollowUp::CapHold(cap) if account.holds.contains_key(&id) => _ = account.trim(id, Some(cap), 0),
            FollowUp::DeductHold { amount, .. } if account.holds.contains_key(&completed) => {
                _ = account.trim(completed, None, amount)
            }
            FollowUp::DeductHold { .. } if completed != id && self.approved().is_none() => {
                return Err(Outcome::UNKNOWN_HOLD);
            }
            FollowUp::CapHold(_) | FollowUp::DeductHold { .. } => {
                return Err(match self.kind() {
                    Some(Kind::INCREASE_HOLD) => Outcome::INVALID,
                    _ if self.approved().is_some() || self.is_reversed() => Outcome::ID_CONFLICT,
                    _ => Outcome::UNKNOWN_HOLD,
                });
            }
            FollowUp::EndHold if account.holds.contains_key(&completed) => {
                _ = account.trim(completed, None, u64::MAX)
            }
            FollowUp::EndHold if is_awaited => return Err(Outcome::UNKNOWN_HOLD),
            FollowUp::FindCompletion if self.waiting(Kind::DEDUCT_HOLD).contains(&0) => {}
            FollowUp::DeclineHold(amount) => {
                match self.original.as_ref().filter(|_| account.holds.contains_key(&id)) {
                    Some((placement, _)) if self.asked_by(placement) != amount => {
                        return Err(Outcome::NOTHING_TO_REVERSE);
                    }
                    None if self.approved().is_none() => return Err(Outcome::UNKNOWN_HOLD),
                    _ => {}
                }
            }
            FollowUp::OverruleHold { quoted: None, .. } | FollowUp::EndHold | FollowUp::FindCompletion => {
                return Err(Outcome::ID_CONFLICT);
            }
            other => unreachable!("no draft is {other:?}"),
        }
        Ok(None)
    }

    fn overrule_debit(
        &self,
        account: &mut NaiveAccount,
        id: RequestId,
        amount: u64,
        hold: Option<RequestId>,
    ) -> Decided {
        let kind = self.kind().ok_or(Outcome::TOO_EARLY)?;
        if !matches!(kind.0, 1 | 5 | 9) || self.overruled().is_some() {
            return Err(Outcome::ID_CONFLICT);
        }
        let [due, taken] =
            [amount, self.approved().unwrap_or(0)].map(|amount| self.left_of(kind, amount, None));
        if due <= taken {
            return account.refund(id, taken - due).map(|_| None);
        }
        account.count_too(id, due - taken);
        account.follow(id, types::Instruction::Post { amount: due - taken, hold, is_final: false })
    }

    fn overrule_hold(&self, account: &mut NaiveAccount, id: RequestId, amount: u64) -> Result<(), Outcome> {
        let (original, _) = self.original.as_ref().ok_or(Outcome::ID_CONFLICT)?;
        let hold = match original.kind.0 {
            6 | 7 | 42 => id,
            8 => self.increased().ok_or(Outcome::INVALID)?,
            _ => return Err(Outcome::ID_CONFLICT),
        };
        let (is_open, has_other_advice) =
            (account.holds.contains_key(&hold), original.kind.0 == 42 && original.amount != amount);
        match (hold == id, self.approved()) {
            _ if self.is_reversed() => Err(Outcome::ALREADY_REVERSED),
            (true, None) => Err(Outcome::INVALID),
            // An advice with another name has placed the hold, and was an increment's.
            (true, _) if has_other_advice && is_open && follow_up_of(original).is_some() => {
                account.resize(id, 0, amount)
            }
            _ if has_other_advice => Err(Outcome::ID_CONFLICT),
            _ if !is_open => Err(Outcome::UNKNOWN_HOLD),
            (true, _) => account.grant(id, amount),
            (false, Some(approved)) => account.resize(hold, approved, amount),
            (false, None) => {
                account.resize(hold, 0, amount).map(|()| _ = account.trim(hold, None, self.deducted()))
            }
        }
    }

    fn reverse_refund(&self, account: &mut NaiveAccount, id: RequestId) -> Result<(), Outcome> {
        match (self.kind().map(|kind| kind.0), self.approved()) {
            _ if account.refunds.remove(&id).is_some() => Ok(()),
            (Some(2 | 28), Some(amount)) => {
                account.follow(id, types::Instruction::Post { amount, hold: None, is_final: true }).map(drop)
            }
            (Some(2 | 28) | None, _) => Err(Outcome::NOTHING_TO_REVERSE),
            _ => Err(Outcome::ID_CONFLICT),
        }
    }
}
