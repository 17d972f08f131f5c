//! What a purchase comes to, by what its card network did. It knows neither the order of the messages, nor how they name
//! each other, nor anything of the ledger.

use super::bank::Books;

/// Something that the network asks us to approve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    Hold,
    Increment,
    Debit,
    /// A completion that leaves the rest of the hold.
    Instalment,
    PendingRefund,
    Credit,
}

/// What a message tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fact {
    /// Our answer stands, unless the network has made its own decision.
    Asked(Item),
    Approved(Item, u64),
    /// The network declined it, or the terminal reversed it.
    Undone(Item),
    /// No more than this stands of it, with its fees. For the hold that includes its increment.
    Reduced(Item, u64),
    /// The hold or the pending refund has been completed.
    Ended,
}

/// `facts` are those of the messages that arrived. `ours` is what we approved of each item.
pub fn books(facts: &[Fact], ours: impl Fn(Item) -> u64) -> Books {
    let approved = |item| {
        let theirs = |fact: &Fact| {
            if let Fact::Approved(it, amount) = *fact { (it == item).then_some(amount) } else { None }
        };
        facts.iter().find_map(theirs).unwrap_or(ours(item))
    };
    let left_of = |item, amount: u64| {
        facts.iter().fold(amount, |amount, &fact| match fact {
            Fact::Undone(it) if it == item => 0,
            Fact::Reduced(it, most) if it == item => amount.min(most),
            _ => amount,
        })
    };
    let stands = |item| left_of(item, approved(item));
    let is_open = u64::from(!facts.contains(&Fact::Ended));
    let hold = left_of(Item::Hold, approved(Item::Hold) + stands(Item::Increment));
    Books {
        debited: (stands(Item::Debit) + stands(Item::Instalment)) as i64 - stands(Item::Credit) as i64,
        held: is_open * hold.saturating_sub(approved(Item::Instalment)),
        pending: is_open * stands(Item::PendingRefund),
    }
}
