//! How the answer to one request is printed.

use std::fmt;
use std::process::ExitCode;

use client::Reply;
use edge::Order;
use edge::http::Card;
use serde_json::json;
use types::{Applied, CardRequest, Kind, LinkedCard, Outcome, Posting, Statement};

use super::{holds, id_text};

const DECLINED: u8 = 3;
const REFUSED: u8 = 4;
const UNKNOWN: u8 = 5;

/// How a request ended, and the ID by which it can be retried.
pub struct Receipt {
    pub order: Order,
    pub reply: Reply,
}

/// What an answer contains besides the balance. The request decides which of these that is.
#[derive(Default)]
struct Payload {
    /// In hexadecimal.
    profile: Option<String>,
    statement: Option<Statement>,
    amount: Option<u64>,
    posting: Option<Posting>,
    linked: Option<LinkedCard>,
    applied: Option<Applied>,
}

impl Receipt {
    fn payload(&self) -> Payload {
        let Reply::Decided(decision) = &self.reply else { return Payload::default() };
        if self.order.request().kind == Kind::READ_PROFILE {
            let profile = (!decision.payload.is_empty()).then(|| hex::encode(&decision.payload));
            return Payload { profile, ..Payload::default() };
        } else if self.order.request().kind.base() == Kind::EVENT {
            let applied = decision.applied();
            let amount = applied.map(|it| it.approved).filter(|&it| it > 0);
            return Payload { amount, applied, ..Payload::default() };
        }
        let (amount, posting) = (decision.amount(), decision.posting());
        Payload {
            statement: decision.statement(),
            amount,
            posting,
            linked: decision.card(),
            ..Payload::default()
        }
    }

    fn id(&self) -> Option<String> {
        let request = self.order.request();
        (!request.kind.is_read()).then(|| id_text(request.id))
    }

    fn card(&self) -> Option<String> {
        let (card, _) = CardRequest::parse(&self.order.request())?;
        // A number whose card could not be looked for has no ID.
        (card.0 != 0).then(|| Card(card).to_string())
    }

    /// What is wrong with a request that was refused, if its outcome does not say.
    fn detail(&self) -> Option<String> {
        match self.reply.outcome() {
            Outcome::INVALID => Some(client::why_invalid(&self.order.request())),
            Outcome::NO_CURRENCY => {
                Some("the account has no currency; give it one with `clockwork control currency`".into())
            }
            Outcome::WRONG_CARD_KEY => Some(client::CardKey::ADVICE.into()),
            _ => None,
        }
    }

    /// What a decision says besides its outcome and its position.
    fn lines(&self) -> Vec<String> {
        let Payload { profile, statement, amount, posting, linked, applied } = self.payload();
        let mut lines = Vec::from_iter(amount.map(|amount| format!("amount    {amount}")));
        lines.extend(
            posting.map(|it| {
                format!("posting   {} of a hold ended, {} to arrears", it.from_hold, it.to_arrears)
            }),
        );
        lines.extend(applied.map(|it| {
            format!(
                "changes   posted {:+}, held {:+}, arrears {:+}",
                it.posted_change, it.held_change, it.arrears_change
            )
        }));
        lines.extend(profile.map(|profile| format!("profile   {profile}")));
        lines.extend(self.card().map(|card| format!("card      {card}")));
        lines.extend(linked.map(|it| {
            format!("account   {}{}", it.account.0, if it.is_blocked { " (the card is blocked)" } else { "" })
        }));
        lines.extend(statement.iter().flat_map(holds::statement_lines));
        lines
    }

    pub fn exit_code(&self) -> ExitCode {
        match &self.reply {
            // An error would suggest that the request had no effect.
            Reply::Decided(decision) if decision.is_ok() && crate::output::failure().is_some() => {
                UNKNOWN.into()
            }
            Reply::Decided(decision) if decision.is_ok() => ExitCode::SUCCESS,
            Reply::Decided(_) => DECLINED.into(),
            Reply::Refused(_) => REFUSED.into(),
            Reply::Unknown => UNKNOWN.into(),
        }
    }

    pub fn to_json(&self) -> serde_json::Value {
        let (class, decision) = match &self.reply {
            Reply::Decided(decision) => ("decided", Some(decision)),
            Reply::Refused(_) => ("refused", None),
            Reply::Unknown => ("unknown", None),
        };
        let Payload { profile, statement, amount, posting, linked, applied } = self.payload();
        json!({
            "outcome": self.reply.outcome().to_string(),
            "class": class,
            "detail": self.detail(),
            "id": self.id(),
            "balance": decision.map(|decision| decision.balance),
            "slot": decision.map(|decision| decision.position.slot),
            "place": decision.map(|decision| decision.position.place),
            "amount": amount,
            "from_hold": posting.map(|posting| posting.from_hold),
            "to_arrears": posting.map(|posting| posting.to_arrears),
            "posted_change": applied.map(|it| it.posted_change),
            "held_change": applied.map(|it| it.held_change),
            "arrears_change": applied.map(|it| it.arrears_change),
            "card": self.card(),
            "account": linked.map(|card| card.account.0),
            "blocked": linked.map(|card| card.is_blocked),
            "profile": profile,
            "statement": statement.as_ref().map(holds::statement_json),
        })
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.reply {
            Reply::Decided(decision) => {
                let client::Decision { outcome, position, balance, .. } = decision;
                writeln!(f, "outcome   {outcome}{}", if decision.is_ok() { "" } else { " (declined)" })?;
                if self.card().is_none() {
                    writeln!(f, "balance   {balance}")?;
                }
                write!(f, "position  slot {}, place {}", position.slot, position.place)?;
                self.lines().iter().try_for_each(|line| write!(f, "\n{line}"))?;
            }
            Reply::Refused(outcome) => {
                write!(f, "outcome   {outcome} (refused: this attempt had no effect)")?;
                self.detail().map_or(Ok(()), |detail| write!(f, "\ndetail    {detail}"))?;
            }
            Reply::Unknown => {
                write!(f, "outcome   unknown (it may have been applied: retry with the same --id)")?
            }
        }
        self.id().map_or(Ok(()), |id| write!(f, "\nid        {id}"))
    }
}
