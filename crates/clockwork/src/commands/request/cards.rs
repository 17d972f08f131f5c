//! `clockwork hold`, `control` and `statement`.

use serde_json::{Value, json};
use types::{Instruction, RequestId, SECONDS_IN_A_DAY, Statement};

use super::{EXIT_CODES, Retry, Target, id_text, parse_id};

#[derive(Debug, clap::Subcommand)]
pub enum Hold {
    /// Set money aside. The ID that is printed names the hold
    #[command(after_help = EXIT_CODES)]
    Place {
        #[command(flatten)]
        call: Call,
        /// In minor units
        #[arg(long)]
        amount: u64,
        /// It expires after this long: at most 49 days
        #[arg(long, default_value_t = 7 * SECONDS_IN_A_DAY)]
        #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(u32::MAX / 1_000)))]
        seconds: u32,
        /// Hold less, if that is all that the funds and the caps allow
        #[arg(long)]
        up_to: bool,
    },
    /// Add to a hold
    #[command(after_help = EXIT_CODES)]
    Increase(Part),
    /// Turn some or all of a hold into a debit
    #[command(after_help = EXIT_CODES)]
    Capture(Part),
    /// Give some of a hold back
    #[command(after_help = EXIT_CODES)]
    Release(Part),
    /// Give back all that is left of a hold
    #[command(after_help = EXIT_CODES)]
    Close(Named),
}

#[derive(Debug, clap::Subcommand)]
pub enum Control {
    /// Have authorizations and holds declined
    #[command(after_help = EXIT_CODES)]
    Freeze(Call),
    /// End a freeze
    #[command(after_help = EXIT_CODES)]
    Unfreeze(Call),
    /// Cap each authorization and hold
    #[command(after_help = EXIT_CODES)]
    PaymentCap(Cap),
    /// Cap what is approved in a day
    #[command(after_help = EXIT_CODES)]
    DailyCap {
        #[command(flatten)]
        cap: Cap,
        /// The account's day starts this many seconds after midnight UTC
        #[arg(long, value_name = "SECONDS", default_value_t = 0)]
        day_starts: u32,
    },
    /// Change the limit, unless the available balance is below the new one
    #[command(after_help = EXIT_CODES, allow_negative_numbers = true)]
    Limit {
        #[command(flatten)]
        call: Call,
        /// Negative for a credit line
        #[arg(long)]
        limit: i64,
    },
}

#[derive(Debug, clap::Args)]
pub struct Call {
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    pub retry: Retry,
}

#[derive(Debug, clap::Args)]
pub struct Named {
    #[command(flatten)]
    call: Call,
    /// The ID that placed the hold
    #[arg(long, value_parser = parse_id)]
    hold: RequestId,
}

#[derive(Debug, clap::Args)]
pub struct Part {
    #[command(flatten)]
    named: Named,
    /// In minor units
    #[arg(long)]
    amount: u64,
}

#[derive(Debug, clap::Args)]
pub struct Cap {
    #[command(flatten)]
    call: Call,
    /// In minor units
    #[arg(long, required_unless_present = "remove")]
    amount: Option<u64>,
    /// Remove the cap
    #[arg(long, conflicts_with = "amount")]
    remove: bool,
}

impl Hold {
    pub fn parts(&self) -> (&Call, Instruction) {
        match self {
            &Self::Place { ref call, amount, seconds, up_to } => {
                (call, Instruction::PlaceHold { amount, lifetime_millis: seconds * 1_000, up_to })
            }
            Self::Increase(Part { named, amount }) => {
                (&named.call, Instruction::IncreaseHold(named.hold, *amount))
            }
            Self::Capture(Part { named, amount }) => (&named.call, Instruction::Capture(named.hold, *amount)),
            Self::Release(Part { named, amount }) => (&named.call, Instruction::Release(named.hold, *amount)),
            Self::Close(named) => (&named.call, Instruction::CloseHold(named.hold)),
        }
    }
}

impl Control {
    pub fn parts(&self) -> (&Call, Instruction) {
        match self {
            Self::Freeze(call) => (call, Instruction::Freeze),
            Self::Unfreeze(call) => (call, Instruction::Unfreeze),
            Self::PaymentCap(cap) => (&cap.call, Instruction::SetPaymentCap(cap.amount)),
            Self::DailyCap { cap, day_starts } => {
                (&cap.call, Instruction::SetDailyCap { cap: cap.amount, day_starts: *day_starts })
            }
            Self::Limit { call, limit } => (call, Instruction::SetLimit(*limit)),
        }
    }
}

pub fn statement_json(statement: &Statement) -> Value {
    let holds = statement.holds.iter().map(|hold| {
        json!({
            "id": id_text(hold.id),
            "remaining": hold.remaining,
            "captured": hold.captured,
            "expires_millis": hold.expires_millis,
        })
    });
    json!({
        "posted": statement.posted,
        "limit": statement.limit,
        "frozen": statement.is_frozen,
        "payment_cap": statement.payment_cap,
        "daily_cap": statement.daily_cap,
        "spent_today": statement.spent_today,
        "day_starts": statement.day_starts,
        "holds": Value::from_iter(holds),
    })
}

/// One for each thing that is set.
pub fn statement_lines(statement: &Statement) -> Vec<String> {
    let Statement { posted, limit, spent_today, day_starts, .. } = statement;
    let mut lines = vec![format!("posted    {posted}"), format!("limit     {limit}")];
    lines.extend(statement.is_frozen.then(|| "frozen    yes".to_owned()));
    lines.extend(statement.payment_cap.map(|cap| format!("cap       {cap} a payment")));
    lines.extend(statement.daily_cap.map(|cap| {
        format!("cap       {cap} a day, from {day_starts} s after midnight UTC; {spent_today} spent")
    }));
    lines.extend(statement.holds.iter().map(|hold| {
        let (id, expires) = (id_text(hold.id), hold.expires_millis / 1_000);
        format!(
            "hold      {id}: {} left, {} captured, until Unix time {expires}",
            hold.remaining, hold.captured
        )
    }));
    lines
}
