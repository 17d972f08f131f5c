//! Some commands whose memory is fetched together.
//!
//! An account and an ID are each a cache miss, which takes several times as long as deciding the command. So a batch first
//! hashes all its keys, then takes the misses of all at once, and only then are the commands executed, in order.

use types::cache::Address;
use types::{AccountId, HashUse, Kind, Request, RequestId, Requests};

use crate::accounts::Lookups;
use crate::idempotency::{Framed, IdempotencyTable, RequestKey, Spot};
use crate::region::BATCH;
use crate::rules::{Command, State};

/// The space in which one batch after another is worked out.
pub struct Batch {
    /// The most commands in the next one. It grows by each command that is executed, up to [`BATCH`].
    pub size: usize,
    commands: Columns,
}

/// What is known of a batch's commands before they are executed.
pub struct Columns {
    count: usize,
    pub accounts: Lookups,
    id_halves: [[u64; BATCH]; 2],
    id_hashes: [u64; BATCH],
    /// Those of plain authorizations, and otherwise 0. One more 0 follows the last.
    amounts: [u64; BATCH + 1],
    /// How many bytes of the frame are left as each begins.
    bytes_left: [usize; BATCH],
    spots: [Spot; BATCH],
    /// The table's, as they were worked out.
    layout: u64,
}

impl Columns {
    #[inline(always)]
    pub fn count(&self) -> usize {
        self.count
    }

    /// `None` unless there is such a command, and it is a plain authorization.
    #[inline(always)]
    pub fn amount(&self, index: usize) -> Option<u64> {
        self.amounts[..BATCH].get(index).copied().filter(|&amount| amount > 0)
    }

    #[inline(always)]
    pub fn key(&self, index: usize) -> RequestKey {
        let id = u128::from(self.id_halves[1][index]) << 64 | u128::from(self.id_halves[0][index]);
        RequestKey::hashed(AccountId(self.accounts.numbers[index]), RequestId(id), self.id_hashes[index])
    }

    #[inline(always)]
    pub fn spot(&self, index: usize) -> Spot {
        self.spots[index]
    }

    /// Makes the spots right again, if a command has changed the table's layout.
    #[inline(always)]
    pub fn locate_ids_anew(&mut self, table: &IdempotencyTable) {
        if self.layout != table.layout() {
            self.locate_ids(table);
        }
    }

    #[inline(never)]
    fn locate_ids(&mut self, table: &IdempotencyTable) {
        for index in 0..self.count.min(BATCH) {
            self.spots[index] = table.spot_of(&self.key(index));
        }
        self.layout = table.layout();
    }

    /// Takes at `most` so many of the `requests`, and fetches their memory.
    #[inline(never)]
    fn prepare(&mut self, state: &mut State, requests: &mut Requests, most: usize) {
        let Self { accounts, id_halves: [low, high], id_hashes, amounts, bytes_left, .. } = self;
        // Another core may have written the commands, and each says where the next begins, so their misses would not overlap.
        let bytes = &requests.rest()[..requests.rest().len().min(most * Request::HEAD_BYTES)];
        bytes.chunks(64).for_each(|line| Address::of(line).prefetch());
        let (mut rest, mut count, mut needs_holds) = (requests.clone(), 0, false);
        while count < most.min(BATCH)
            && let (left, Some(request)) = (rest.rest().len(), rest.next())
        {
            (bytes_left[count], accounts.numbers[count]) = (left, request.account.0);
            (low[count], high[count]) = (request.id.0 as u64, (request.id.0 >> 64) as u64);
            amounts[count] = request.amount;
            if !request.is_plain_authorization() {
                amounts[count] = 0;
                needs_holds |= request.kind.base() != Kind::AUTHORIZE;
            }
            count += 1;
        }
        (*requests, amounts[count]) = (rest, 0);
        state.hash_key.hash_columns(HashUse::Table, [&accounts.numbers, low, high], &mut id_hashes[..count]);
        state.accounts.look_up(accounts, count);
        state.accounts.fetch_annexes(accounts, count, needs_holds);
        self.count = count;
        self.locate_ids(&state.idempotency_table);
        state.idempotency_table.fetch(&self.spots[..count]);
    }

    /// The `frame` may lack its beginning.
    #[inline(always)]
    fn command<'a>(&self, index: usize, frame: &'a [u8]) -> Command<'a> {
        let request = Requests::new(&frame[frame.len() - self.bytes_left[index]..]).next();
        let request = request.expect("it has been decoded before");
        Command { request, account: self.accounts.key(index), key: self.key(index) }
    }
}

impl Batch {
    pub fn new() -> Box<Self> {
        let commands = Columns {
            count: 0,
            accounts: Lookups::new(),
            id_halves: [[0; _]; _],
            id_hashes: [0; _],
            amounts: [0; _],
            bytes_left: [0; _],
            spots: [Spot::NONE; _],
            layout: 0,
        };
        Box::new(Self { size: BATCH, commands })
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
        let (Self { size, commands }, frame) = (self, requests.rest());
        commands.prepare(state, requests, *size);
        let (count, mut index) = (commands.count, 0);
        *size = BATCH.min(*size + count);
        let framed_at = |index: usize| Framed { index: framed.index + index as u32, ..framed };
        // Only a batch that was sent before a split has others.
        let are_own = state.accounts.are_all_own(&commands.accounts, count);
        while index < count {
            if are_own && state.may_begin_run(commands, index) {
                index = state.decide_run(commands, index, framed_at(index), now_millis, results);
            }
            if index < count {
                state.execute(&commands.command(index, frame), framed_at(index), now_millis, results);
                index += 1;
            }
        }
        count as u32
    }
}
