//! One caller who sends requests that are costly to serve, as fast as it can.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use client::Pending;
use types::{AccountId, Kind, Outcome, Request};

use super::Harness;

/// The flooder keeps so many bytes of requests unanswered, or as many requests as a client takes.
const BYTES_IN_FLIGHT: usize = 32 << 20;
const MOST_IN_FLIGHT: usize = 60_000;

impl Harness {
    /// Sends `count` requests of this kind and payload for one of the load's accounts, and demands that one at least
    /// ends as `expected`. The others may be refused or unknown: a flooder is promised nothing.
    pub fn flood(&mut self, count: usize, kind: Kind, payload: &[u8], expected: Outcome) -> Result<()> {
        self.note_fault(format_args!(
            "flood with {count} requests of kind {kind:?} and {} bytes",
            payload.len()
        ));
        let flooder = self.connect_as_issuer()?;
        let request = Request { kind, id: flooder.new_id(), account: AccountId(1), amount: 1, payload };
        let most = MOST_IN_FLIGHT.min(BYTES_IN_FLIGHT / request.encoded_len());
        let (mut unsent, mut in_flight) = (0..count, VecDeque::<Pending>::new());
        let mut outcomes = BTreeMap::<Outcome, usize>::new();
        self.wait("the flood is answered", |_| {
            while let Some(pending) = in_flight.pop_front_if(|pending| pending.is_ready()) {
                *outcomes.entry(pending.wait().outcome()).or_default() += 1;
            }
            let free = most - in_flight.len();
            in_flight.extend(unsent.by_ref().take(free).map(|_| flooder.send(request)));
            Ok(in_flight.is_empty())
        })?;
        self.note(format_args!("the flood has ended as {outcomes:?}"));
        ensure!(outcomes.contains_key(&expected), "no request of the flood ended as `{expected}`");
        Ok(())
    }
}
