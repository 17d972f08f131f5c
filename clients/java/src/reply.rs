//! Writing replies, for `Reply.java` to read.

use client::{Currency, Decision, LinkedCard, Reply, Statement};

/// Java's number for a call.
pub type Ticket = i64;

/// How a call ended.
pub struct Ending {
    pub reply: Reply,
    pub detail: Detail,
    /// For a call that named a card.
    pub card: Option<LinkedCard>,
}

/// What the decision's payload may hold. Its length alone would let a profile pass for an amount.
#[derive(Clone, Copy)]
pub enum Detail {
    Nothing,
    Amount,
    Applied,
    Statement,
    Profile,
}

/// Each introduces a part of a reply.
#[derive(Clone, Copy)]
enum Tag {
    End,
    Decision,
    Card,
    Amount,
    Posting,
    Applied,
    Statement,
    Profile,
}

struct Writer<'a>(&'a mut Vec<u8>);

impl Ending {
    pub fn encode(&self, ticket: Ticket, out: &mut Vec<u8>) {
        out.extend(ticket.to_le_bytes());
        out.push(self.reply.outcome().0);
        let mut out = Writer(out);
        if let Some(card) = self.card {
            out.part(Tag::Card, [card.account.0, card.is_blocked.into()]);
        }
        if let Reply::Decided(decision @ Decision { balance, position, node, .. }) = &self.reply {
            out.part(
                Tag::Decision,
                [balance.cast_unsigned(), position.slot.0, position.place, node.0.into()],
            );
            out.detail(self.detail, decision);
        }
        out.part(Tag::End, []);
    }
}

impl Writer<'_> {
    fn part<const N: usize>(&mut self, tag: Tag, words: [u64; N]) {
        self.0.push(tag as u8);
        self.words(words);
    }

    fn words<const N: usize>(&mut self, words: [u64; N]) {
        self.0.extend(words.map(u64::to_le_bytes).as_flattened());
    }

    fn detail(&mut self, detail: Detail, decision: &Decision) {
        match detail {
            Detail::Amount if let Some(amount) = decision.amount() => {
                self.part(Tag::Amount, [amount]);
                if let Some(posting) = decision.posting() {
                    self.part(Tag::Posting, [posting.from_hold, posting.to_arrears]);
                }
            }
            Detail::Applied if let Some(it) = decision.applied() => {
                self.part(
                    Tag::Applied,
                    [it.posted_change, it.held_change, it.arrears_change].map(i64::cast_unsigned),
                );
                if it.approved > 0 {
                    self.part(Tag::Amount, [it.approved]);
                }
            }
            Detail::Statement if let Some(statement) = decision.statement() => self.statement(&statement),
            Detail::Profile if decision.is_ok() => {
                self.part(Tag::Profile, [decision.payload.len() as u64]);
                self.0.extend(&decision.payload);
            }
            _ => {}
        }
    }

    fn statement(&mut self, it: &Statement) {
        self.part(Tag::Statement, [it.posted, it.limit].map(i64::cast_unsigned));
        for cap in [it.payment_cap, it.daily_cap] {
            self.words([cap.is_some().into(), cap.unwrap_or(0)]);
        }
        self.words([it.spent_today, it.day_starts.into(), it.is_frozen.into(), it.open_holds.into()]);
        self.words([it.holds.len() as u64]);
        for hold in &it.holds {
            self.words([
                (hold.id.0 >> 64) as u64,
                hold.id.0 as u64,
                hold.remaining,
                hold.captured,
                hold.expires_millis,
            ]);
        }
        self.words([
            it.arrears,
            it.pending_refunds,
            it.currency.map_or(0, Currency::code).into(),
            it.is_closed.into(),
        ]);
    }
}
