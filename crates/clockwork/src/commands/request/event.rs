//! `clockwork event`.

use edge::Order;
use types::{Currency, Event, EventClass, RequestId, Step};

use super::{Ready, Reference, Target, parse_currency, parse_id};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The purchase's life-cycle ID. A refund has one of its own
    #[arg(long, value_name = "ID", value_parser = parse_id)]
    purchase: RequestId,
    /// A01 to A99 for an authorization, which holds money, or P01 to P99 for a presentment, which posts it
    #[arg(long)]
    step: Step,
    /// request, advice, reversal or row
    #[arg(long)]
    class: EventClass,
    /// In minor units, with the fee. A reversal has what is to stand without the fee, which is 0 if it is in full
    #[arg(long)]
    amount: i64,
    /// Its number in ISO 4217, which must be the account's
    #[arg(long, value_parser = parse_currency)]
    currency: Currency,
    /// The part of the amount that is a fee
    #[arg(long, default_value_t = 0)]
    fee: i64,
    /// The cardholder gets the money
    #[arg(long)]
    refund: bool,
    /// Approve less of a request, if that is all that the funds and the caps allow
    #[arg(long)]
    up_to: bool,
    /// Leave the rest of the hold held after this advice or row, for further presentments
    #[arg(long)]
    keep_hold: bool,
    /// Any text that a repeat must repeat. A row must have its acquirer reference number here
    #[arg(long, value_name = "TEXT")]
    digest: Option<String>,
    #[command(flatten)]
    reference: Reference,
}

impl Args {
    pub fn prepare(&self) -> Ready<'_> {
        let event = Event::new(self.step, self.class, self.amount).ending_hold_unless(self.keep_hold);
        let event = Event { fee: self.fee, is_refund: self.refund, up_to: self.up_to, ..event };
        let text = self.digest.as_deref().unwrap_or_default();
        let annotations = self.reference.annotations(Some(self.currency));
        self.target.ready(|account| {
            Order::copy_of(event.request_digesting(text, account, self.purchase, &mut Vec::new()))
                .annotated(&annotations)
        })
    }
}
