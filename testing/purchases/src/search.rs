//! The search through one story's states, depth first.

use std::collections::HashSet;

use cards::HOLD_LIFETIME_MILLIS;
use types::{
    Annotations, Class, Currency, Event, EventClass, Fact, Facts, Instruction, Kind, Outcome, Request,
    RequestId,
};

use crate::bank::{ACCOUNT, Bank, Reading, Reply, START_MILLIS, WINDOW_MILLIS};
use crate::promises::{Breach, Promises};
use crate::story::{Ask, EUROS, Message, Story};
use crate::suite::Removal;

/// What a search has found.
#[derive(Debug, Default)]
pub struct Found {
    /// How many states it has checked.
    pub states: u64,
    /// How many steps it has tried between them.
    pub steps: u64,
    /// Whether every message was answered in some state. If not, the story has heard an answer that the ledger never gives.
    pub is_finished: bool,
    /// The first broken promise, after the steps that led to it.
    pub breach: Option<String>,
}

/// What the senders know, besides what the bank has.
#[derive(Clone, Default)]
pub struct State {
    /// For each message that was decided, its first answer and the ID that it had.
    pub answers: Vec<Option<(Reply, RequestId)>>,
    /// A bit for each message that needs no more: it was decided, or is a reversal that its row has outranked.
    pub answered: u32,
    pub is_expired: bool,
    /// With the messages that had been answered by then.
    reading: Option<(Reading, u32)>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The message with this number, of which funds and controls would approve so much.
    Deliver(usize, u64, Option<Reading>),
    WindowEnds,
    IdIsForgotten,
    MarksAreForgotten,
    HoldExpires,
    HoldDropsItsCopy,
    /// So many of the feed's changes are missing from it.
    ArchiveIsRead(usize),
}

pub fn purchase_id(purchase: usize) -> RequestId {
    RequestId::new(START_MILLIS, 1 << 70 | purchase as u128)
}

pub fn search(story: &Story, removal: Option<Removal>) -> Found {
    let promises = Promises::of(story);
    let bank = Bank::new(promises.opening_balance(), story.rules());
    let mut search = Search {
        story,
        removal,
        promises,
        bank,
        seen: HashSet::new(),
        path: Vec::new(),
        found: Found::default(),
    };
    if let Err(Breach(why)) =
        search.visit(&State { answers: vec![None; story.messages.len()], ..State::default() })
    {
        let steps = Vec::from_iter(search.path.iter().map(|&step| search.describe(step)));
        search.found.breach = Some(format!("{} => {why}", steps.join(", ")));
    }
    search.found
}

struct Search<'a> {
    story: &'a Story,
    removal: Option<Removal>,
    promises: Promises<'a>,
    bank: Bank,
    seen: HashSet<Vec<u64>>,
    path: Vec<Step>,
    found: Found,
}

impl Search<'_> {
    fn visit(&mut self, state: &State) -> Result<(), Breach> {
        if !self.seen.insert(self.key(state)) {
            return Ok(());
        }
        self.found.states += 1;
        self.found.is_finished |= self.promises.check_state(state, &self.bank)?;
        for (number, message) in self.story.messages.iter().enumerate() {
            let is_open = message.waits_for & !state.answered == 0;
            for offer in
                offers(message, state.answers[number].is_some()).into_iter().flatten().filter(|_| is_open)
            {
                if self.take(state, Step::Deliver(number, offer, None))? == Outcome::TOO_OLD {
                    let readings = [Some(self.bank.read_feed()), state.reading.map(|(reading, _)| reading)];
                    for reading in readings.into_iter().flatten() {
                        self.take(state, Step::Deliver(number, offer, Some(reading)))?;
                    }
                }
            }
        }
        self.troubles(state).into_iter().try_for_each(|step| self.take(state, step).map(drop))
    }

    /// What may happen besides a delivery.
    fn troubles(&self, state: &State) -> Vec<Step> {
        let age = self.age_of(purchase_id(0));
        let troubles = [
            (age == Age::Young, Step::WindowEnds),
            (age == Age::Old, Step::IdIsForgotten),
            (age == Age::Forgotten, Step::MarksAreForgotten),
            (age != Age::Young && !state.is_expired, Step::HoldExpires),
            (self.bank.ledger.stats().holds > 0, Step::HoldDropsItsCopy),
            (true, Step::ArchiveIsRead(0)),
            // A sender does not use an archive that has a gap since the ID's time.
            (self.removal == Some(Removal::RefusingGaps), Step::ArchiveIsRead(self.bank.feed.len())),
        ];
        troubles.into_iter().filter_map(|(applies, step)| applies.then_some(step)).collect()
    }

    /// Takes the step, searches on from there, and takes it back. Returns a delivery's outcome.
    fn take(&mut self, state: &State, step: Step) -> Result<Outcome, Breach> {
        let (moment, mut next) = (self.bank.at, state.clone());
        self.found.steps += 1;
        self.path.push(step);
        let (outcome, goes_on) = match step {
            Step::Deliver(number, offer, reading) => self.deliver(&mut next, number, offer, reading)?,
            _ => {
                self.trouble(&mut next, step);
                (Outcome::OK, true)
            }
        };
        if goes_on {
            self.visit(&next)?;
        }
        self.path.pop();
        self.bank.go_back_to(moment);
        Ok(outcome)
    }

    fn trouble(&mut self, state: &mut State, step: Step) {
        let bank = &mut self.bank;
        bank.pass(match step {
            Step::WindowEnds | Step::MarksAreForgotten => 2 * WINDOW_MILLIS,
            Step::HoldExpires => HOLD_LIFETIME_MILLIS,
            _ => 0,
        });
        match step {
            Step::IdIsForgotten => bank.ledger.forget_before(START_MILLIS + WINDOW_MILLIS / 2),
            Step::MarksAreForgotten => bank.ledger.forget_before(bank.at.now_millis - WINDOW_MILLIS * 3 / 2),
            Step::HoldExpires => state.is_expired = true,
            Step::HoldDropsItsCopy => bank.ledger.drop_copies(),
            Step::ArchiveIsRead(gap) => {
                state.reading = Some((Reading { gap, ..bank.read_feed() }, state.answered))
            }
            _ => {}
        }
    }

    /// Returns the outcome, and whether this story goes on from it. Another story has another answer that the network may hear.
    fn deliver(
        &mut self,
        state: &mut State,
        number: usize,
        offer: u64,
        reading: Option<Reading>,
    ) -> Result<(Outcome, bool), Breach> {
        let (message, feed_length) = (&self.story.messages[number], self.bank.feed.len());
        if self.removal == Some(Removal::KeepingEarlyReversals) && self.is_early_reversal(message) {
            self.bank.pass(0);
            state.answered |= 1 << number;
            return Ok((Outcome::OK, true));
        }
        let own_id =
            |number: usize| state.answers[number].as_ref().map_or(self.bank.fresh_id(number), |(_, id)| *id);
        let (purchase, event, instruction) = (purchase_id(message.purchase), &mut Vec::new(), &mut [0; 16]);
        let plain = |kind, id, amount| Request { kind, id, account: ACCOUNT, amount, payload: &[] };
        let request = match message.ask {
            Ask::Event(it) => Fact { former_digest: message.former_digest, ..Fact::of(it) }
                .request(ACCOUNT, purchase, event),
            Ask::Authorize(amount) => plain(Kind::AUTHORIZE, purchase, amount),
            Ask::ReverseLeaving(0) => plain(Kind::REVERSE, purchase, 0),
            Ask::ReverseLeaving(amount) => plain(Kind::REVERSE_PART, purchase, amount),
            Ask::Reverse(original) => plain(Kind::REVERSE, own_id(original), 0),
            Ask::PlaceHold(amount) => {
                let lifetime_millis = HOLD_LIFETIME_MILLIS as u32;
                Instruction::PlaceHold { amount, lifetime_millis, up_to: false }.request(
                    ACCOUNT,
                    purchase,
                    instruction,
                )
            }
            Ask::Capture(amount) => {
                Instruction::Capture(purchase, amount).request(ACCOUNT, own_id(number), instruction)
            }
            Ask::Post(amount) => Instruction::Post { amount, hold: Some(purchase), is_final: true }.request(
                ACCOUNT,
                own_id(number),
                instruction,
            ),
            Ask::CloseHold => Instruction::CloseHold(purchase).request(ACCOUNT, own_id(number), instruction),
        };
        let is_card_blocked = message.asked().is_some() && offer == 0;
        let annotations = Annotations {
            currency: Currency::new(message.currency),
            is_card_blocked,
            ..Annotations::default()
        };
        let cap = message.asked().and_then(|asked| (1..asked).contains(&offer).then_some(offer));
        let reply = self.bank.send(request, &annotations, cap, reading);
        let approved = self.promises.check_reply(state, number, &reply, &self.bank.feed[feed_length..])?;
        let outcome = reply.outcome;
        if outcome.class() == Class::Decided {
            state.answers[number] = Some((reply, request.id));
        }
        if outcome.class() == Class::Decided
            || outcome == Outcome::AFTER_ROW
            || message.currency != EUROS && outcome != Outcome::TOO_OLD
        {
            state.answered |= 1 << number;
        }
        Ok((
            outcome,
            message.heard.is_none_or(|heard| heard == approved) || outcome.class() == Class::Refused,
        ))
    }

    fn is_early_reversal(&self, message: &Message) -> bool {
        let facts = Facts::of(purchase_id(message.purchase), &self.bank.feed);
        let is_first = |event: Event| facts.events().iter().all(|fact| fact.event.step != event.step);
        message.event().is_some_and(|event| event.class == EventClass::Reversal && is_first(event))
    }

    fn age_of(&self, id: RequestId) -> Age {
        if id.millis() < self.bank.ledger.stats().horizon_millis {
            Age::Forgotten
        } else if id.millis() + WINDOW_MILLIS < self.bank.at.now_millis {
            Age::Old
        } else {
            Age::Young
        }
    }

    /// All that tells one state from another.
    fn key(&self, state: &State) -> Vec<u64> {
        let (statement, stats) = (&self.bank.statement, self.bank.ledger.stats());
        let has_copy = stats.account_bytes
            > ledger::ACCOUNT_BYTES + ledger::CONTROLS_BYTES + stats.holds * ledger::HOLD_BYTES;
        let mut key = vec![
            state.answered.into(),
            state.is_expired.into(),
            self.age_of(purchase_id(0)) as u64,
            has_copy.into(),
            statement.posted.cast_unsigned(),
            self.bank.available.cast_unsigned(),
            statement.arrears,
            statement.pending_refunds,
            statement.spent_today,
        ];
        key.extend(state.answers.iter().map(|answer| {
            answer.as_ref().map_or(0, |(reply, id)| {
                crate::promises::approved_by(reply) << 8
                    | (self.age_of(*id) as u64) << 1
                    | u64::from(reply.outcome == Outcome::OK)
                    | 1 << 7
            })
        }));
        if let Some((reading, answered)) = state.reading {
            let since = reading.complete_before_millis;
            let is_past_window = START_MILLIS + WINDOW_MILLIS < since;
            let is_out_of_reach =
                since < stats.horizon_millis || since + 4 * WINDOW_MILLIS < self.bank.at.now_millis;
            key.extend([
                answered.into(),
                is_past_window.into(),
                is_out_of_reach.into(),
                u64::from(reading.gap > 0),
            ]);
        }
        key
    }

    fn describe(&self, step: Step) -> String {
        let Step::Deliver(number, offer, reading) = step else { return format!("({step:?})") };
        let message = &self.story.messages[number];
        let offer = message.asked().map(|_| format!(" offered {offer}")).unwrap_or_default();
        let reading =
            reading.map(|it| format!(" with {} archived changes", it.length - it.gap)).unwrap_or_default();
        format!("{}{offer}{reading}", message.label)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Age {
    Young,
    Old,
    Forgotten,
}

/// Funds and controls may approve a request or decline it. They may have changed by the time of a repeat.
fn offers(message: &Message, is_repeat: bool) -> [Option<u64>; 2] {
    let Some(asked) = message.asked() else { return [Some(0), None] };
    let offer = message.heard.filter(|&heard| heard > 0).unwrap_or(asked);
    [Some(offer), (is_repeat || message.heard.is_none_or(|heard| heard == 0)).then_some(0)]
}
