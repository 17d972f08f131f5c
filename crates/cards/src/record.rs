//! The money that a set of events comes to: Rules 2, 3 and 4.
//!
//! Sums are `i128`, so that no record can overflow them, whoever has made it up.

use types::planted::Bug;
use types::{Event, EventClass, Fact, Facts, RulesVersion, Step};

/// All that is known of one purchase or refund.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    facts: Facts,
    rules: RulesVersion,
}

impl Record {
    /// The record that has these facts, which must be all that there are, under the newest rules.
    pub fn new(facts: Facts) -> Self {
        Self::under(RulesVersion::CURRENT, facts)
    }

    /// The same under these `rules`, which in a ledger are its entry's.
    pub fn under(rules: RulesVersion, facts: Facts) -> Self {
        Self { facts, rules }
    }

    /// Whether it goes by rules 9 or later.
    pub(crate) fn is_checked(&self) -> bool {
        self.rules >= RulesVersion::CHECKED
    }

    /// Whether it goes by rules 10 or later.
    pub(crate) fn demands_references(&self) -> bool {
        self.rules >= RulesVersion::RELEASE_0_5
    }

    /// Whether it goes by rules 11 or later.
    pub(crate) fn tells_names_by_field(&self) -> bool {
        self.rules >= RulesVersion::RELEASE_0_6
    }

    /// Its facts.
    pub fn facts(&self) -> &Facts {
        &self.facts
    }

    /// The same with one more.
    #[must_use]
    pub fn with(&self, fact: Fact) -> Self {
        let mut facts = self.facts.clone();
        facts.add(fact);
        Self { facts, ..*self }
    }

    /// See [`Facts::is_refund`].
    pub fn is_refund(&self) -> Option<bool> {
        self.facts.is_refund()
    }

    /// Whether nothing has been decided about its purchase.
    pub fn is_empty(&self) -> bool {
        self.facts == Facts::default()
    }

    /// What a step stands at (Rule 2).
    pub fn standing(&self, step: Step) -> i128 {
        standing_of(self.of_step(step))
    }

    /// What the cardholder has paid, or has got if it is a refund (Rule 3).
    pub fn posted(&self) -> i128 {
        self.posted_as(self.is_refund().unwrap_or(false))
    }

    /// What is held, or is pending if it is a refund, for as long as the hold has not expired (Rule 4).
    pub fn held(&self) -> i128 {
        if self.has_ended() { 0 } else { self.held_but_for_its_end() }
    }

    pub(crate) fn held_but_for_its_end(&self) -> i128 {
        let authorizations = self.steps().filter(|facts| !facts[0].event.step.is_presentment());
        (authorizations.map(standing_of).sum::<i128>() - self.posted()).max(0)
    }

    /// Whether an event, or a plain request, has ended the hold for good.
    pub fn has_ended(&self) -> bool {
        self.facts.is_closed || self.events().any(ends_hold)
    }

    /// The same once a plain reversal that leaves this much has had its effect on the hold. From rules 9 on, a full one ends that.
    #[must_use]
    pub fn after_plain_reversal(mut self, leaving: i64) -> Self {
        self.facts.is_closed |= self.is_checked() && leaving == 0;
        self
    }

    /// The presentments that are posted and have had no row, with their amounts.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (Step, i128)> {
        let has_row = |facts: &[Fact]| facts.iter().any(|fact| fact.event.class == EventClass::Row);
        (self.presentments().filter(move |facts| !has_row(facts)))
            .map(|facts| (facts[0].event.step, standing_of(facts)))
            .filter(|&(_, amount)| amount != 0)
    }

    /// A capture counts once: by itself, until a row is matched to it.
    pub(crate) fn posted_as(&self, is_refund: bool) -> i128 {
        let presented = self.presentments().map(standing_of);
        let presented = if Bug::PostLargestPresentment.is_planted() {
            presented.max().unwrap_or(0)
        } else {
            presented.sum()
        };
        presented + self.unmatched(is_refund).captures.into_iter().map(i128::from).sum::<i128>()
    }

    pub(crate) fn events(&self) -> impl Iterator<Item = &Event> {
        self.facts.events().iter().map(|fact| &fact.event)
    }

    pub(crate) fn of_step(&self, step: Step) -> &[Fact] {
        self.steps().find(|facts| facts[0].event.step == step).unwrap_or_default()
    }

    /// The facts of each step. An unnumbered row is a step of its own.
    fn steps(&self) -> impl Iterator<Item = &[Fact]> {
        self.facts
            .events()
            .chunk_by(|one, next| one.event.step == next.event.step && one.event.step != Step::UNNUMBERED)
    }

    fn presentments(&self) -> impl Iterator<Item = &[Fact]> {
        self.steps().filter(|facts| facts[0].event.step.is_presentment())
    }
}

fn standing_of(step: &[Fact]) -> i128 {
    let of_class = |class| step.iter().filter(move |fact| fact.event.class == class);
    let advised = of_class(EventClass::Advice).map(|fact| (i128::from(fact.event.amount), fact.event.fee));
    let approved = of_class(EventClass::Request).map(|fact| (i128::from(fact.approved), fact.event.fee));
    let mut words = advised.chain(approved);
    let (amount, fee) =
        if Bug::RequestOutranksAdvice.is_planted() { words.next_back() } else { words.next() }
            .unwrap_or_default();
    let left = of_class(EventClass::Reversal).map(|fact| match fact.event.amount {
        0 => 0,
        leaving => (i128::from(leaving) + i128::from(fee)).max(0),
    });
    let without_row = left.fold(amount, i128::min);
    let row =
        of_class(EventClass::Row).next().filter(|_| !Bug::MessagesOutrankRow.is_planted() || step.len() == 1);
    row.map_or(without_row, |fact| fact.event.amount.into())
}

pub(crate) fn ends_hold(event: &Event) -> bool {
    match event.class {
        EventClass::Request => false,
        EventClass::Row => event.is_final,
        EventClass::Advice if event.step.is_presentment() => event.is_final && event.amount > 0,
        EventClass::Advice | EventClass::Reversal => event.step == Step::A01 && event.amount == 0,
    }
}
