//! What the network did, and what its own books say.

use serde_json::{Value, json};
use types::{Event, EventClass, RulesVersion, Step};

/// The account's currency.
pub const EUROS: u16 = 978;

/// What the ledger is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    Event(Event),
    /// Plain requests under the purchase's ID.
    PlaceHold(u64),
    Authorize(u64),
    ReverseLeaving(u64),
    /// Plain requests with IDs of their own, which name it as their hold.
    Capture(u64),
    Post(u64),
    CloseHold,
    /// The plain reversal of the message with this number.
    Reverse(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Message {
    pub label: &'static str,
    /// Which of the story's purchases has the ID that it carries.
    pub purchase: usize,
    pub ask: Ask,
    /// That of a row without a step, or 0.
    pub former_digest: u64,
    pub currency: u16,
    /// What we approved of it, if that reached the network. Later messages wait for it.
    pub heard: Option<u64>,
    /// A bit for each message that has been answered before this one is sent.
    pub waits_for: u32,
    /// Whether nothing later changes what its payment comes to.
    pub is_last_word: bool,
}

impl Message {
    pub fn event(&self) -> Option<Event> {
        if let Ask::Event(event) = self.ask { Some(event) } else { None }
    }

    pub fn is(&self, class: EventClass) -> bool {
        self.event().is_some_and(|event| event.class == class)
    }

    /// What it asks to have approved, if funds and controls may decline it.
    pub fn asked(&self) -> Option<u64> {
        match self.ask {
            Ask::Event(event) if event.class == EventClass::Request => Some(event.amount.cast_unsigned()),
            Ask::PlaceHold(amount) | Ask::Authorize(amount) => Some(amount),
            _ => None,
        }
    }
}

/// The messages and rows of one or two purchases on one account, and the network's books.
#[derive(Clone, Debug, Default)]
pub struct Story {
    pub(crate) messages: Vec<Message>,
    pub(crate) authorized: i64,
    /// What the cardholder pays in the end. A refund counts against that.
    pub(crate) paid: i64,
    /// For each payment, every amount that was ever named for it.
    pub(crate) payments: Vec<Vec<i64>>,
    /// What is held or pending in the end.
    pub(crate) held: i64,
    /// A bit for each message that ends the hold, if there is only one purchase.
    pub(crate) closers: u32,
    /// Whether a person may be needed, because two purchases have one ID or a row differs from its capture.
    pub(crate) is_ambiguous: bool,
    pub(crate) is_id_reused: bool,
    /// Whether the account has so little that the payments take it into arrears.
    pub(crate) is_poor: bool,
}

impl Story {
    /// Rows without a step are taken until an upgrade from release 0.4 is finalized.
    pub(crate) fn rules(&self) -> RulesVersion {
        let has_no_step =
            |it: &Message| it.former_digest != 0 || it.event().is_some_and(|it| it.step == Step::UNNUMBERED);
        if self.messages.iter().any(has_no_step) { RulesVersion::CHECKED } else { RulesVersion::CURRENT }
    }

    /// Adds a message about the payment with this number, if any, that names this amount for it.
    pub(crate) fn ask(mut self, label: &'static str, ask: Ask, payment: Option<(usize, i64)>) -> Self {
        let heard = self.messages.iter().enumerate().filter(|(_, message)| message.heard.is_some());
        let waits_for = heard.map(|(number, _)| 1 << number).sum();
        if let Some((number, amount)) = payment {
            self.payments.resize(self.payments.len().max(number), vec![0]);
            self.payments[number - 1].push(amount);
        }
        let is_last_word = payment.is_some();
        self.messages.push(Message {
            label,
            purchase: 0,
            ask,
            former_digest: 0,
            currency: EUROS,
            heard: None,
            waits_for,
            is_last_word,
        });
        self
    }

    pub(crate) fn send(mut self, label: &'static str, step: Step, class: EventClass, amount: i64) -> Self {
        let is_of_step = |message: &&mut Message| message.event().is_some_and(|event| event.step == step);
        self.messages.iter_mut().filter(is_of_step).for_each(|message| message.is_last_word = false);
        let payment =
            step.is_presentment().then(|| (usize::from(step.code() - Step::UNNUMBERED.code()), amount));
        self.ask(label, Ask::Event(Event::new(step, class, amount)), payment)
    }

    pub(crate) fn row(mut self, step: Step, amount: i64) -> Self {
        self.paid += amount;
        self.send("row", step, EventClass::Row, amount).with(|row| *row = row.digesting(&step.to_string()))
    }

    /// Changes the last message's event.
    pub(crate) fn with(mut self, change: impl FnOnce(&mut Event)) -> Self {
        if let Some(Message { ask: Ask::Event(event), .. }) = self.messages.last_mut() {
            change(event);
        }
        self
    }

    pub(crate) fn heard(mut self, approved: u64) -> Self {
        self.messages.last_mut().expect("it has a message").heard = Some(approved);
        self.with(|event| event.up_to = (1..event.amount).contains(&approved.cast_signed()))
    }

    /// The last message ends the hold.
    pub(crate) fn closing(mut self) -> Self {
        self.closers |= 1 << (self.messages.len() - 1);
        self.with(|event| event.is_final = event.step.is_presentment())
    }

    pub(crate) fn authorizes(mut self, amount: i64) -> Self {
        self.authorized += amount;
        self
    }

    pub(crate) fn done(mut self) -> Self {
        self.held = if self.closers == 0 { (self.authorized - self.paid).max(0) } else { 0 };
        self
    }

    pub(crate) fn change_events(mut self, change: impl Fn(&mut Event)) -> Self {
        for message in &mut self.messages {
            if let Ask::Event(event) = &mut message.ask {
                change(event);
            }
        }
        self
    }

    pub(crate) fn into_refund(mut self) -> Self {
        self.paid = -self.paid;
        self.payments.iter_mut().flatten().for_each(|amount| *amount = -*amount);
        self.change_events(|event| event.is_refund = true)
    }

    /// With a second purchase on the account. If that has the first one's ID, only its rows' references tell it apart.
    pub(crate) fn beside(&self, other: &Self, is_id_reused: bool) -> Self {
        let (mut both, shift) = (self.clone(), self.messages.len());
        let has_own_digest =
            |class| class == EventClass::Row || (!is_id_reused && class != EventClass::Reversal);
        let other =
            other.clone().change_events(|event| event.digest += u64::from(has_own_digest(event.class)));
        let purchase = usize::from(!is_id_reused);
        both.messages.extend(other.messages.iter().map(|&it| Message {
            purchase,
            waits_for: it.waits_for << shift,
            ..it
        }));
        both.payments.extend(other.payments);
        let (paid, held) = (self.paid + other.paid, self.held + other.held);
        Self { paid, held, closers: 0, is_id_reused, is_ambiguous: is_id_reused, ..both }
    }

    /// With a copy of each message in another currency. That of a request comes after the request.
    pub(crate) fn with_foreign_copies(mut self) -> Self {
        let names_currency =
            |(_, it): &(usize, Message)| it.event().is_some_and(|event| !event.is_full_reversal());
        for (number, message) in self.messages.clone().into_iter().enumerate().filter(names_currency) {
            let waits_for = if message.asked().is_some() { 1 << number } else { 0 };
            let (label, is_last_word) = ("copy in dollars", false);
            self.messages.push(Message {
                label,
                currency: 840,
                heard: None,
                waits_for,
                is_last_word,
                ..message
            });
        }
        self
    }

    /// For tests that send it through an edge and `clear`. `None` if it has plain requests.
    pub fn to_json(&self) -> Option<Value> {
        let to_json = |message: &Message| {
            let Event { step, class, is_refund, amount, fee, is_final, up_to, .. } = message.event()?;
            let waits_for = (0..self.messages.len()).filter(|number| message.waits_for >> number & 1 == 1);
            Some(json!({
                "label": message.label, "purchase": message.purchase, "step": step.to_string(), "class": class.name(),
                "refund": is_refund, "amount": amount, "fee": fee, "final": is_final, "up_to": up_to,
                "currency": message.currency, "heard": message.heard, "waits_for": Vec::from_iter(waits_for),
            }))
        };
        let messages = self.messages.iter().map(to_json).collect::<Option<Vec<_>>>()?;
        Some(json!({ "messages": messages, "paid": self.paid, "held": self.held }))
    }
}
