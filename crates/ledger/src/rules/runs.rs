//! The main job: plain authorizations that follow each other in a frame.
//!
//! On a busy machine, a ledger's time goes with its instructions. Most of those of the [short way](super::short_way) ask again what
//! the last command has asked: which IDs are timely, which page is being filled, whether memory is left. A *run* asks that once.
//! It ends before the first command that is unusual in any way, of which it has changed nothing.

use types::{Kind, Outcome, RequestId};

use super::{State, encode_first_answer};
use crate::annex::Day;
use crate::batch::Columns;
use crate::idempotency::{Framed, StoredResponse};
use crate::live_account::LiveAccount;

impl State {
    /// Whether a run is worth beginning with this command.
    #[inline(always)]
    pub fn may_begin_run(&self, commands: &Columns, index: usize) -> bool {
        commands.amount(index).is_some() && self.accounts.plain(commands.accounts.key(index)).is_some()
    }

    /// Decides the `commands` from `index` on, which is `framed` so, for as long as they are usual. Returns the index of the next.
    #[inline(never)]
    pub fn decide_run(
        &mut self,
        commands: &mut Columns,
        mut index: usize,
        mut framed: Framed,
        now_millis: u64,
        results: &mut Vec<u8>,
    ) -> usize {
        let Self { accounts, idempotency_table: table, latest_millis, .. } = self;
        commands.locate_ids_anew(table);
        let newest_millis = *latest_millis + RequestId::MOST_MILLIS_AHEAD;
        let Some(mut filing) = table.begin_filing(now_millis, newest_millis, commands.count() - index) else {
            return index;
        };
        accounts.finish_edit();
        while let Some(amount) = commands.amount(index)
            && let key = commands.key(index)
            && let Some((row, &(mut account))) = accounts.plain(commands.accounts.key(index))
            && let Some(mut live) = LiveAccount::if_current(&mut account, accounts.annexes_mut(), now_millis)
        {
            let outcome = match live.authorize(amount) {
                Ok(day) => {
                    assert!(day == Day::UNCOUNTED, "only an account with controls counts days");
                    Outcome::OK
                }
                Err(Outcome::INSUFFICIENT_FUNDS) => Outcome::INSUFFICIENT_FUNDS,
                Err(_) => break,
            };
            let (id, kind, balance) = (key.id, Kind::AUTHORIZE, live.balance());
            let response = StoredResponse {
                account: key.account,
                id,
                kind,
                terms: amount,
                outcome,
                balance,
                framed,
                detail: None,
            };
            if !filing.remember_if_new(&key, commands.spot(index), &response) {
                break;
            }
            accounts.set_net(row, account.net);
            encode_first_answer((outcome, balance), results);
            (index, framed) = (index + 1, framed.next());
        }
        filing.finish();
        index
    }
}
