//! A run of commands whose memory is fetched together.
//!
//! An account and an ID are each a cache miss, which takes several times as long as deciding the command. So a batch first
//! hashes all its keys, then takes the misses of all at once, and only then are the commands executed, in order.

use types::cache::Address;
use types::{AccountId, HashUse, Kind, Request, RequestId, Requests};

use crate::accounts::Lookups;
use crate::idempotency::{Framed, RequestKey};
use crate::region::{BATCH, fetch_batch};
use crate::rules::{Command, State};

/// The space in which one batch after another is worked out.
pub struct Batch {
    /// The most commands in the next one. It grows by each command that is executed, up to [`BATCH`].
    pub size: usize,
    accounts: Lookups,
    id_halves: [[u64; BATCH]; 2],
    id_hashes: [u64; BATCH],
    keys: [RequestKey; BATCH],
}

impl Batch {
    pub fn new() -> Box<Self> {
        let keys = [RequestKey::default(); _];
        Box::new(Self {
            size: BATCH,
            accounts: Lookups::new(),
            id_halves: [[0; _]; _],
            id_hashes: [0; _],
            keys,
        })
    }

    /// Executes the next few `requests`, of which the first is `framed` so. Returns how many that was.
    pub fn apply(
        &mut self,
        state: &mut State,
        requests: &mut Requests,
        framed: Framed,
        now_millis: u64,
        results: &mut Vec<u8>,
    ) -> u32 {
        let size = self.size;
        if !self.prefetch(state, requests.clone()) {
            return self.apply_with_foreign(state, requests.take(size), framed, now_millis, results);
        }
        let (mut rest, mut count) = (requests.clone(), 0);
        while count < size.min(BATCH)
            && let Some(request) = rest.next()
        {
            let command = Command { request, account: self.accounts.key(count), key: self.keys[count] };
            state.execute(
                command,
                Framed { index: framed.index + count as u32, ..framed },
                now_millis,
                results,
            );
            count += 1;
        }
        *requests = rest;
        count as u32
    }

    /// Only a batch that was sent before a split needs this.
    #[cold]
    fn apply_with_foreign(
        &self,
        state: &mut State,
        requests: std::iter::Take<&mut Requests>,
        first: Framed,
        now_millis: u64,
        results: &mut Vec<u8>,
    ) -> u32 {
        let mut framed = first;
        for (index, request) in requests.enumerate() {
            let command = Command { request, account: self.accounts.key(index), key: self.keys[index] };
            state.execute_if_own(command, framed, now_millis, results);
            framed.index += 1;
        }
        framed.index - first.index
    }

    /// Returns whether all its accounts are the shard's own.
    #[inline(never)]
    fn prefetch(&mut self, state: &mut State, requests: Requests) -> bool {
        let Self { size, accounts, id_halves: [low, high], id_hashes, keys } = self;
        // Another core may have written the commands, and each says where the next begins, so their misses would not overlap.
        let commands = requests.rest().iter().take(*size * Request::HEAD_BYTES);
        commands.step_by(64).for_each(|byte| Address::of(byte).prefetch());
        let (mut count, mut needs_holds) = (0, false);
        for (index, request) in (0..BATCH.min(*size)).zip(requests) {
            accounts.numbers[index] = request.account.0;
            (low[index], high[index]) = (request.id.0 as u64, (request.id.0 >> 64) as u64);
            needs_holds |= request.kind.base() != Kind::AUTHORIZE;
            count = index + 1;
        }
        *size = BATCH.min(*size + count);
        state.hash_key.hash_columns(HashUse::Table, [&accounts.numbers, low, high], &mut id_hashes[..count]);
        for index in 0..count {
            let id = RequestId(u128::from(high[index]) << 64 | u128::from(low[index]));
            keys[index] = RequestKey::hashed(AccountId(accounts.numbers[index]), id, id_hashes[index]);
        }
        state.accounts.look_up(accounts, count);
        fetch_batch(&keys[..count], |key| state.idempotency_table.address_of(key));
        state.accounts.fetch_annexes(accounts, count, needs_holds);
        state.accounts.are_all_own(accounts, count)
    }
}
