//! What a card network says about another request, which may have arrived, may be on its way, or may be lost.
//!
//! A follow-up has the ID of the request that it is about, and is remembered beside it, as a reversal is. So the two meet
//! in whichever order they come: the later one finds what the earlier one left, in the ledger or in an archive.

use crate::types::{Approval, Kind, Outcome, Reader, Request, RequestId};

/// A request that the ISO 8583 listener makes of a network's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FollowUp {
    /// The network approved this debit for `amount`, whatever we decided. Only the difference moves.
    OverruleDebit {
        /// What is to stand.
        amount: u64,
        /// The hold that pays for it first.
        hold: Option<RequestId>,
    },
    /// The same for a hold or an increase. If no request has this ID, the advice stands for the `quoted` hold if it has that
    /// one's amount, and is an increase of it otherwise.
    OverruleHold {
        /// What was approved.
        amount: u64,
        /// The hold that the advice quotes.
        quoted: Option<RequestId>,
        /// What kind of advice it is.
        advice: Advice,
    },
    /// A `force_hold` for an advice that has another name, by which the hold is found too.
    StandIn {
        /// How much.
        amount: u64,
        /// It expires this long after the time in its ID.
        lifetime_millis: u32,
        /// The advice's name.
        alias: Alias,
    },
    /// A `reverse_part` that says which amount it replaces. What the debit had beyond that, such as a fee, stands too.
    ReversePart {
        /// What is to stand in place of `replaced`.
        leaving: u64,
        /// The debit's amount, as the reversal knows it.
        replaced: u64,
    },
    /// Takes back this credit or cancels this pending refund. One that has not arrived is declined when it does.
    ReverseRefund,
    /// Brings this hold down to a total and its fee, now or when it is placed.
    CapHold(u64),
    /// Takes what a posting has used of this hold off it, now or when it is placed.
    DeductHold {
        /// How much.
        amount: u64,
        /// Tells two postings of one amount apart.
        posting: u64,
    },
    /// Ends this hold, or the one that this increase or advice is about. If that is yet to come, it will be declined.
    EndHold,
    /// Asks whether an `EndHold` is waiting for this request, whose hold only the asker knows, or a final row has named it.
    FindCompletion,
    /// Ends the holds of a card network that have this request's retrieval number and merchant. It has an ID of its own.
    EndPurchase {
        /// Whether it ends only those that an advice has placed.
        only_forced: bool,
        /// What its completion has paid beyond any hold that it found. Before the fifth rules it is not given.
        paid: Option<Paid>,
    },
    /// Says that this advice stands for the increase that it has quoted, so that whatever undoes or completes it goes there.
    NameIncrease(RequestId),
    /// Asks whether this hold was asked for with this amount. If it is yet to come with that amount, it will be declined.
    DeclineHold(u64),
    /// Returns the ID of the request that this one repeats with a later time, or else its own. It is not in the feed.
    /// It may [carry the repeat's request](Self::search_for), and then passes over those that ask for something else.
    FindOriginal,
    /// A `post` or `post_refund` that is the network's last word on an authorization. It has an ID of its own.
    Clear(ClearedRow),
}

/// What a completion has paid for holds that it has not quoted. A merchant may use a retrieval number again, so those must fit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Paid {
    /// How much.
    pub amount: u64,
    /// Whether it has quoted something. That is another purchase, unless it is an increment or a hold that it has found.
    pub has_quote: bool,
    /// Whether its condition code says that it completes a hold.
    pub is_marked: bool,
    /// Its approval code, if it has one. One that we cannot have given has more than six digits.
    pub approval_code: Option<u32>,
}

/// A final row of a clearing file. The ledger remembers it for a while, and declines a completion that it has overtaken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClearedRow {
    /// How much.
    pub amount: u64,
    /// The hold or pending refund.
    pub hold: RequestId,
    /// The name of a completion that quotes no hold, if there can be one.
    pub alias: Alias,
    /// Whether it credits.
    pub is_refund: bool,
    /// Whether it is to be refused if the hold has ended, other than by such a row.
    pub needs_hold: bool,
}

/// What an advice of an authorization says was approved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// All that a purchase asked for.
    Whole,
    /// A part of that.
    Part,
    /// A refund.
    Refund,
}

/// A second name of a hold, in half the bytes of an ID. It need only differ from those of its account's other holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Alias(pub u64);

impl Alias {
    /// No ID gives this.
    pub const NONE: Self = Self(0);

    const SECOND_BITS: u32 = 24;
    const SECONDS: u64 = 1 << Self::SECOND_BITS;

    /// The short form of `id`: its low 40 bits, and then the low 24 of its second.
    pub fn of(id: RequestId) -> Self {
        Self((((id.0 as u64) << Self::SECOND_BITS) | (id.millis() / 1_000 % Self::SECONDS)).max(1))
    }

    /// The low 32 bits of its ID, which all copies of a message have.
    pub fn low_bits(self) -> Option<u32> {
        (self != Self::NONE).then_some((self.0 >> Self::SECOND_BITS) as u32)
    }

    /// Whether it stands for `id`, or for a copy of that message with another time.
    pub fn names(self, id: RequestId) -> bool {
        self.is_like(Self::of(id))
    }

    /// Whether both stand for one ID, or for copies of one message.
    pub fn is_like(self, other: Self) -> bool {
        let apart = self.0.wrapping_sub(other.0) % Self::SECONDS;
        self != Self::NONE
            && other != Self::NONE
            && self.0 >> Self::SECOND_BITS == other.0 >> Self::SECOND_BITS
            && apart.min(Self::SECONDS - apart) <= FollowUp::REPEAT_SECONDS
    }
}

/// Set in the first byte of a `find_original`'s payload, which is otherwise the kind of the request that it carries.
const NO_ARCHIVE: u8 = 1 << 7;

impl FollowUp {
    /// How many one ID may have, besides reversals. They share its place in a hash table.
    pub const MOST: usize = 8;
    /// How much later than its original's the time of a repeat usually is: the retry window, and a minute to spare.
    pub const REPEAT_SECONDS: u64 = 180;
    /// How much later it may be. A terminal's trace numbers are unique only within a day.
    pub const FAR_REPEAT_MILLIS: u64 = crate::types::SECONDS_IN_A_DAY as u64 * 1_000;
    /// How far a message's other copies and its clearing row are looked for. Field 7 has no year, so it reaches half of one.
    pub const REACH_MILLIS: u64 = 183 * Self::FAR_REPEAT_MILLIS;

    /// The follow-up that `request` carries. `None` if it is of another kind, or invalid.
    pub fn parse(request: &Request) -> Option<Self> {
        let (money, reader) =
            (|it: u64| (it.cast_signed() > 0).then_some(it), &mut Reader::new(request.payload));
        let hold_if_any = |reader: &mut Reader| match reader.rest() {
            [] => Some(None),
            _ => reader.u128().ok().map(|hold| Some(RequestId(hold))),
        };
        let follow_up = match (request.kind, money(request.amount)) {
            (Kind::OVERRULE_DEBIT, Some(amount)) => {
                Self::OverruleDebit { amount, hold: hold_if_any(reader)? }
            }
            (Kind::OVERRULE_HOLD, Some(amount)) => {
                let advice =
                    *[Advice::Whole, Advice::Part, Advice::Refund].get(usize::from(reader.u8().ok()?))?;
                Self::OverruleHold { amount, advice, quoted: hold_if_any(reader)? }
            }
            (Kind::FORCE_HOLD, Some(amount)) => Self::StandIn {
                amount,
                lifetime_millis: reader.u32().ok().filter(|&millis| millis > 0)?,
                alias: Alias(reader.u64().ok().filter(|&alias| alias > 0)?),
            },
            (Kind::REVERSE_PART, Some(leaving)) => {
                Self::ReversePart { leaving, replaced: money(reader.u64().ok()?).filter(|&it| it > leaving)? }
            }
            (Kind::POST | Kind::POST_REFUND, Some(amount)) => Self::Clear(ClearedRow {
                amount,
                hold: RequestId(reader.u128().ok()?),
                alias: Alias(reader.u64().ok()?),
                is_refund: request.kind == Kind::POST_REFUND,
                needs_hold: *[false, true].get(usize::from(reader.u8().ok()?))?,
            }),
            (Kind::CAP_HOLD, Some(total)) => Self::CapHold(total),
            (Kind::DEDUCT_HOLD, Some(amount)) => Self::DeductHold { amount, posting: reader.u64().ok()? },
            (Kind::DEDUCT_HOLD, _) if request.amount == 0 => Self::EndHold,
            (Kind::NAME_INCREASE, _) if request.amount == 0 => {
                Self::NameIncrease(RequestId(reader.u128().ok()?))
            }
            (Kind::FIND_COMPLETION, _) if request.amount == 0 => Self::FindCompletion,
            (Kind::END_PURCHASE, _) if request.amount <= 1 => {
                let paid = match reader.rest() {
                    [] => None,
                    _ => {
                        let (amount, flags) =
                            (money(reader.u64().ok()?)?, reader.u8().ok().filter(|&it| it < 4)?);
                        let approval_code = if reader.is_empty() { None } else { Some(reader.u32().ok()?) };
                        Some(Paid {
                            amount,
                            has_quote: flags & 1 != 0,
                            is_marked: flags & 2 != 0,
                            approval_code,
                        })
                    }
                };
                Self::EndPurchase { only_forced: request.amount == 1, paid }
            }
            (Kind::DECLINE_HOLD, Some(amount)) => Self::DeclineHold(amount),
            (Kind::REVERSE_REFUND, _) if request.amount == 0 => Self::ReverseRefund,
            (Kind::FIND_ORIGINAL, _) if Self::sought_by(request).is_some() => {
                return Some(Self::FindOriginal);
            }
            (Kind::FIND_ORIGINAL, _) if request.amount == 0 && request.payload == [NO_ARCHIVE] => {
                return Some(Self::FindOriginal);
            }
            (Kind::FIND_ORIGINAL, _) if request.amount == 0 => Self::FindOriginal,
            _ => return None,
        };
        reader.is_empty().then_some(follow_up)
    }

    /// Whether it is a `find_original` from such a sender.
    pub fn has_no_archive(search: &Request) -> bool {
        search.kind == Kind::FIND_ORIGINAL
            && search.payload.first().is_some_and(|kind| kind & NO_ARCHIVE != 0)
    }

    /// The request that a `find_original` carries.
    pub fn sought_by<'a>(search: &Request<'a>) -> Option<Request<'a>> {
        let (&kind, payload) = search.payload.split_first().filter(|_| search.kind == Kind::FIND_ORIGINAL)?;
        let sought = Request { kind: Kind(kind & !NO_ARCHIVE), payload, ..*search };
        let is_plain = sought.kind == sought.kind.base() && sought.kind != Kind::FIND_ORIGINAL;
        (is_plain && sought.is_valid()).then_some(sought)
    }

    /// The hold that it names besides its own ID.
    pub fn hold(self) -> Option<RequestId> {
        match self {
            Self::OverruleDebit { hold, .. } | Self::OverruleHold { quoted: hold, .. } => hold,
            Self::Clear(row) => Some(row.hold),
            Self::NameIncrease(increase) => Some(increase),
            _ => None,
        }
    }
}

/// Whether one of these IDs can be that of a repeat of the other.
pub fn are_one_message(one: RequestId, other: RequestId) -> bool {
    RequestId::new(one.millis(), other.0) == one
        && one.millis().abs_diff(other.millis()) <= FollowUp::REPEAT_SECONDS * 1_000
}

/// What the follow-ups under one ID come to, with what they need to know of its original. An amount of 0 means none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FollowUps {
    /// The original's kind, whether it was approved or declined.
    pub original: Option<Kind>,
    /// The hold that the original adds to, or else the one that an advice quoted.
    pub hold: RequestId,
    /// What the network approved.
    pub overruled: u64,
    /// Whether there is a `reverse_refund`.
    pub is_refund_reversed: bool,
    /// Whether a final completion has overtaken it.
    pub is_ended: bool,
    /// The least that a partial reversal leaves of a debit, and the amount that it replaces. Only an archive gives these.
    ///
    /// Where it knows the debit's amount, it gives what all of them leave of that, and replaces 0.
    pub leaving: u64,
    /// See [`leaving`](Self::leaving).
    pub replaced: u64,
    /// Whether the late request is a partial reversal, and is among those.
    pub counts_this_reversal: bool,
    /// The least total that was set for a hold before it was placed.
    pub cap: u64,
    /// What postings used of it by then.
    pub deducted: u64,
    /// The amount with which it is to be declined.
    pub declined: u64,
}

const IS_ENDED: u8 = 1 << 1;
const COUNTS_THIS_REVERSAL: u8 = 1 << 2;

impl FollowUps {
    /// Takes in one decision, in any order.
    pub fn add(&mut self, kind: Kind, outcome: Outcome, amount: u64, hold: Option<RequestId>) {
        let least = |so_far: u64| if so_far == 0 { amount } else { so_far.min(amount) };
        match (kind, outcome) {
            (Kind::OVERRULE_DEBIT | Kind::OVERRULE_HOLD, Outcome::OK) => {
                self.overruled = amount;
                self.name_hold(
                    hold.filter(|_| kind == Kind::OVERRULE_HOLD && self.hold == RequestId::default()),
                );
            }
            (Kind::NAME_INCREASE, Outcome::OK) => {
                self.name_hold(hold.filter(|_| self.hold == RequestId::default()))
            }
            (Kind::REVERSE_REFUND, _) => self.is_refund_reversed = true,
            (Kind::CAP_HOLD, Outcome::UNKNOWN_HOLD) => self.cap = least(self.cap),
            (Kind::DEDUCT_HOLD, Outcome::UNKNOWN_HOLD) if amount == 0 => self.is_ended = true,
            (Kind::DEDUCT_HOLD, Outcome::UNKNOWN_HOLD) => {
                self.deducted = self.deducted.saturating_add(amount)
            }
            (Kind::DECLINE_HOLD, Outcome::UNKNOWN_HOLD) => self.declined = self.declined.max(amount),
            _ if kind.is_follow_up() || kind.is_reversal() || self.original == Some(Kind::FORCE_HOLD) => {}
            _ => {
                self.original = Some(kind);
                self.name_hold(hold.filter(|_| kind == Kind::INCREASE_HOLD));
            }
        }
    }

    /// An increase that was declined before the third rules names no hold, and its advice then does.
    fn name_hold(&mut self, hold: Option<RequestId>) {
        self.hold = hold.filter(|&it| it != RequestId::default()).unwrap_or(self.hold);
    }

    /// What the network approved in place of our decision. An advice with no original is reversed as an increase is.
    pub fn overruling(&self) -> Option<Approval> {
        let kind = self.original.unwrap_or(Kind::INCREASE_HOLD);
        (self.overruled > 0 && !kind.opens_hold()).then_some(Approval {
            kind,
            amount: self.overruled,
            hold: self.hold,
        })
    }

    /// The increase that an advice with this ID [stands for](FollowUp::NameIncrease).
    pub fn stands_for(&self) -> Option<RequestId> {
        Some(self.hold)
            .filter(|&it| it != RequestId::default() && self.original.is_none() && self.overruled == 0)
    }

    pub(crate) fn decode(reader: &mut Reader) -> Option<Self> {
        let [kind, flags] = reader.array().ok()?;
        Some(Self {
            original: (kind != 0).then_some(Kind(kind)),
            is_refund_reversed: flags & !(IS_ENDED | COUNTS_THIS_REVERSAL) != 0,
            counts_this_reversal: flags & COUNTS_THIS_REVERSAL != 0,
            is_ended: flags & IS_ENDED != 0,
            hold: RequestId(reader.u128().ok()?),
            overruled: reader.u64().ok().filter(|amount| amount.cast_signed() >= 0)?,
            leaving: reader.u64().ok()?,
            replaced: reader.u64().ok()?,
            cap: reader.u64().ok()?,
            deducted: reader.u64().ok()?,
            declined: reader.u64().ok()?,
        })
    }
}
