//! One purchase's whole record, with the first answers to its events.

use cards::Record;
use types::{Event, Facts, Kind, Malformed, Reader, RequestId, RulesVersion};

use crate::idempotency::{Origin, StoredResponse};

/// About the least that the answer to an event takes in a copy.
const ANSWER_BYTES: usize = 48;

/// It is the same on every replica, in whatever order its parts were found.
#[derive(Clone, Debug, Default)]
pub struct Purchase {
    /// What came with no answer: plain requests, and an archive's word.
    pub facts: Facts,
    /// By event. Each names the shard that gave it.
    answers: Vec<StoredResponse>,
}

impl Purchase {
    pub fn of(facts: Facts) -> Self {
        Self { facts, answers: Vec::new() }
    }

    /// Takes in the answer to an event.
    pub fn add(&mut self, answer: StoredResponse) {
        if let Err(place) = self.answers.binary_search_by_key(&answer.event(), StoredResponse::event) {
            self.answers.insert(place, answer);
        }
    }

    pub fn answer_to(&self, event: &Event) -> Option<StoredResponse> {
        self.answers.iter().find(|answer| answer.event() == Some(*event)).copied()
    }

    pub fn record(&self, rules: RulesVersion) -> Record {
        let mut facts = self.facts.clone();
        self.answers.iter().filter_map(StoredResponse::fact).for_each(|fact| facts.add(fact));
        Record::under(rules, facts)
    }

    /// Takes in that a plain request of this kind, which names the purchase as its hold, has been approved.
    pub fn note_plain(&mut self, kind: Kind, rules: RulesVersion) {
        if kind.ends_hold() {
            let is_refund = self.record(rules).is_refund().filter(|_| rules >= RulesVersion::CHECKED);
            self.facts.is_closed |= kind.ends_hold_of(is_refund);
        }
    }

    /// The copy that the hold `id` keeps: `facts | stored responses`.
    pub fn to_bytes(&self, id: RequestId) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.facts.encode(&mut bytes);
        for answer in &self.answers {
            let mut space = [0; StoredResponse::MAX_BYTES];
            let length = answer.encode(Origin::at(id), &mut space);
            bytes.extend(&space[..length]);
        }
        bytes
    }

    /// About how many events and captures such a copy has, without reading them.
    pub fn length_of_copy(bytes: &[u8]) -> usize {
        Facts::count_in(bytes) + bytes.len() / ANSWER_BYTES
    }

    pub fn from_bytes(id: RequestId, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let mut purchase = Self::of(Facts::decode(&mut reader)?);
        while !reader.is_empty() {
            let answer = StoredResponse::decode(Origin::at(id), &mut reader)?;
            if answer.fact().is_none() || purchase.answers.len() == Facts::MOST {
                return Err(Malformed("a hold's copy of its record has more than events"));
            }
            purchase.add(answer);
        }
        Ok(purchase)
    }
}
