//! Some commands whose memory is fetched together.
//!
//! An account and an ID are each a cache miss, which takes several times as long as deciding the command. So a batch first
//! hashes all its keys, then takes the misses of all at once, and only then are the commands executed, in order.

use types::cache::Address;
use types::{Currency, Kind, Request, Requests};

use crate::accounts::Lookups;
use crate::idempotency::{Framed, Ids};
use crate::region::BATCH;
use crate::rules::{Command, Payments, State};

/// The space in which one batch after another is worked out.
pub struct Batch {
    /// The most commands in the next one. It grows by each command that is executed, up to [`BATCH`].
    pub size: usize,
    commands: Columns,
}

/// One batch of commands.
pub struct Columns {
    pub accounts: Lookups,
    pub ids: Ids,
    /// Those of the authorizations that a run may have, and otherwise 0.
    pub amounts: [u64; BATCH],
    pub currencies: [Option<Currency>; BATCH],
    pub payments: Payments,
    /// How many bytes of the frame are left as each begins.
    bytes_left: [usize; BATCH],
}

impl Columns {
    /// Takes at `most` so many of the `requests`, and fetches their memory.
    #[inline(never)]
    fn prepare(&mut self, state: &mut State, requests: &mut Requests, most: usize, now_millis: u64) {
        let Self { accounts, ids, amounts, currencies, bytes_left, .. } = self;
        let [low, high] = &mut ids.halves;
        // Another core may have written the commands, and each says where the next begins, so their misses would not overlap.
        let bytes = &requests.rest()[..requests.rest().len().min(most * Request::HEAD_BYTES)];
        bytes.chunks(64).for_each(|line| Address::of(line).prefetch());
        let (mut rest, mut count, mut needs_holds) = (requests.clone(), 0, false);
        while count < most.min(BATCH)
            && let (left, Some(request)) = (rest.rest().len(), rest.next())
        {
            (bytes_left[count], accounts.numbers[count]) = (left, request.account.0);
            (low[count], high[count]) = (request.id.0 as u64, (request.id.0 >> 64) as u64);
            (amounts[count], currencies[count]) = match request.is_plain_authorization() {
                true => (request.amount, None),
                false if request.kind.base() == Kind::AUTHORIZE => {
                    state.terms_for_run(&{ request }).unwrap_or_default()
                }
                false => {
                    needs_holds = true;
                    (0, None)
                }
            };
            count += 1;
        }
        (*requests, ids.count) = (rest, count);
        state.accounts.look_up(accounts, count);
        state.accounts.fetch_annexes(accounts, count, needs_holds);
        state.idempotency_table.look_up(&state.hash_key, &accounts.numbers, ids, now_millis);
    }

    /// The `frame` may lack its beginning.
    #[inline(always)]
    fn command<'a>(&self, index: usize, frame: &'a [u8]) -> Command<'a> {
        let request = Requests::new(&frame[frame.len() - self.bytes_left[index]..]).next();
        let request = request.expect("it has been decoded before");
        Command {
            request,
            account: self.accounts.key(index),
            key: self.ids.key(request.account.0, index),
            was_new: self.ids.was_new(index),
        }
    }
}

impl Batch {
    pub fn new() -> Box<Self> {
        let commands = Columns {
            accounts: Lookups::new(),
            ids: Ids::new(),
            amounts: [0; _],
            currencies: [None; _],
            payments: Payments::new(),
            bytes_left: [0; _],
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
        commands.prepare(state, requests, (*size).min(types::trial::get(10, 128) as usize), now_millis);
        let (count, mut index) = (commands.ids.count, 0);
        *size = BATCH.min(*size + count);
        // Only a batch that was sent before a split has others.
        let are_own = state.accounts.are_all_own(&commands.accounts, count);
        while index < count {
            if are_own {
                index = state.decide_run(commands, index, framed, now_millis, results);
            }
            if index < count {
                state.execute(&commands.command(index, frame), framed.after(index), now_millis, results);
                index += 1;
            }
        }
        count as u32
    }
}
