//! Holds each purchase's money to the set of its events, by the rules as the documents give them. It shares no code with `cards`.

use std::collections::{BTreeMap, BTreeSet};

use client::feed::Change;
use types::{Applied, Event, EventClass, Fact, Kind, Outcome, Slot, Step as PurchaseStep};

use super::history::Attempt;
use crate::failure::{Step, demand};

/// Whatever its position, and whoever gave it, a repeat gets the first answer.
pub fn check_repeats(attempts: &[Attempt]) -> Step {
    let mut firsts = BTreeMap::new();
    for attempt in attempts.iter().filter(|it| it.ask.kind == Kind::EVENT && it.is_decided()) {
        let first: &Attempt = firsts.entry(attempt.ask.identity()).or_insert(attempt);
        let is_alike = (first.outcome, first.balance, &first.payload)
            == (attempt.outcome, attempt.balance, &attempt.payload);
        demand!(is_alike, History, "a repeat did not get the first answer: {first:?}, {attempt:?}");
    }
    Ok(())
}

/// No purchase has two rows with one reference. That is promised from rules 10 on.
pub fn check_references(changes: &[Change]) -> Step {
    let mut posted = BTreeSet::new();
    for (change, Fact { event, .. }) in changes.iter().filter_map(|change| Some((change, change.fact()?))) {
        let is_new =
            event.class != EventClass::Row || posted.insert((change.account, change.id, event.digest));
        demand!(is_new, History, "a reference is posted twice: {change:?}");
    }
    Ok(())
}

/// `changes` are the feed up to the slot `passed`.
pub fn check_feed(changes: &[Change], attempts: &[Attempt], passed: Slot) -> Step {
    let mut purchases = BTreeMap::<_, Purchase>::new();
    for (change, fact) in changes.iter().filter_map(|change| Some((change, change.fact()?))) {
        purchases.entry((change.account, change.id)).or_default().take(change, fact)?;
    }
    let exceptions = changes.iter().filter(|change| change.kind == Kind::EXCEPTION);
    let exceptions = BTreeSet::from_iter(exceptions.map(|it| (it.account, it.id, it.amount, it.outcome)));
    let decided = attempts.iter().filter(|it| it.is_decided() && it.position.slot <= passed);
    // A refusal has no position. But its shard has passed it, if it has since decided something that was sent later.
    let first_sent = attempts.iter().rev().map(|it| (it.ask.identity(), it.sent)).collect::<BTreeMap<_, _>>();
    let fresh = decided.clone().filter(|it| it.ask.is_read() || first_sent[&it.ask.identity()] == it.sent);
    let is_passed = |refused: &Attempt| {
        fresh.clone().any(|it| it.shard == refused.shard && Some(it.sent) > refused.answered)
    };
    for attempt in attempts {
        let (ask, Some(event)) = (&attempt.ask, Event::parse(&attempt.ask.request())) else { continue };
        let is_written = exceptions.contains(&(ask.account, ask.id, event.amount, attempt.outcome));
        let is_missing = event.is_exception(attempt.outcome) && !is_written && is_passed(attempt);
        demand!(!is_missing, Feed, "the feed has no exception for {attempt:?}");
    }
    for attempt in decided.filter(|it| (it.ask.kind, it.outcome) == (Kind::EVENT, Outcome::OK)) {
        let found = changes.binary_search_by_key(&attempt.position.into(), |change| change.position);
        let told = found.ok().map(|index| changes[index].posted_change);
        let applied = Applied::decode(&attempt.payload).map(|applied| applied.posted_change);
        demand!(told == applied, Feed, "the feed has moved {told:?} for {attempt:?}");
    }
    Ok(())
}

#[derive(Default)]
struct Purchase {
    facts: Vec<Fact>,
    posted: i64,
    held: i64,
}

impl Purchase {
    fn take(&mut self, change: &Change, fact: Fact) -> Step {
        let Event { step, class, amount, is_refund, .. } = fact.event;
        let is_twice =
            self.of(step, class).any(|it| class != EventClass::Reversal || it.event.amount == amount);
        demand!(!is_twice, History, "an event has counted twice: {change:?}");
        let is_overtaken =
            self.facts.iter().any(|it| it.event.step == step) || (!step.is_presentment() && self.has_ended());
        demand!(
            fact.approved == 0 || !is_overtaken,
            History,
            "an overtaken request was approved: {change:?}"
        );
        self.facts.push(fact);
        self.posted += if is_refund { change.posted_change } else { -change.posted_change };
        self.held += change.posted_change - change.available_change + change.arrears_change;
        let steps = BTreeSet::from_iter(self.facts.iter().map(|it| it.event.step));
        let sum = |is_presentment| -> i64 {
            steps
                .iter()
                .filter(|step| step.is_presentment() == is_presentment)
                .map(|&step| self.standing(step))
                .sum()
        };
        let held = if self.has_ended() || is_refund { 0 } else { (sum(false) - sum(true)).max(0) };
        // A hold that finds no room holds nothing.
        let is_right = self.posted == sum(true) && [held, 0].contains(&self.held);
        demand!(
            is_right,
            History,
            "{} is posted and {} held after {:?}: {change:?}",
            self.posted,
            self.held,
            self.facts
        );
        Ok(())
    }

    fn of(&self, step: PurchaseStep, class: EventClass) -> impl Iterator<Item = &Fact> {
        self.facts.iter().filter(move |it| (it.event.step, it.event.class) == (step, class))
    }

    fn standing(&self, step: PurchaseStep) -> i64 {
        let amounts = |class| self.of(step, class).map(|it| it.event.amount);
        let approved = self.of(step, EventClass::Request).map(|it| it.approved.cast_signed());
        let word = amounts(EventClass::Advice).chain(approved).next().unwrap_or(0);
        amounts(EventClass::Row).next().unwrap_or(amounts(EventClass::Reversal).fold(word, i64::min))
    }

    fn has_ended(&self) -> bool {
        self.facts.iter().any(|&Fact { event: Event { step, class, amount, is_final, .. }, .. }| {
            (is_final && (class == EventClass::Row || amount > 0))
                || (step == PurchaseStep::A01 && amount == 0)
        })
    }
}
