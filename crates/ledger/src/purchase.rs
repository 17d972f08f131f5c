//! One purchase's whole record, with the first answers to its events.

use cards::Record;
use types::{Event, Facts, Malformed, Reader, RequestId};

use crate::idempotency::{Origin, StoredResponse};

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

    pub fn record(&self) -> Record {
        let mut facts = self.facts.clone();
        self.answers.iter().filter_map(StoredResponse::fact).for_each(|fact| facts.add(fact));
        Record::new(facts)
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
