//! One thread's part of the accounts, and the answers of the last second.

use memmap2::{Advice, MmapMut};
use types::cache::Address;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::wire::Command;

const BATCH: usize = 64;
pub const OPENING_BALANCE: i64 = 1_000_000;

/// An account and its balance, or the hash of a request's name and its answer. A key of 0 is free.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C)]
struct Row {
    key: u64,
    balance: i64,
}

pub struct Ledger {
    accounts: MmapMut,
    /// A newer request takes an older one's row.
    answers: MmapMut,
    undo: Vec<(usize, i64)>,
}

/// Zeroed memory, aligned for direct I/O, and in huge pages if the host has them.
pub fn memory(bytes: usize) -> MmapMut {
    let mut memory = MmapMut::map_anon(bytes.next_multiple_of(2 << 20)).expect("the accounts fit the memory");
    _ = memory.advise(Advice::HugePage);
    memory.fill(0);
    memory
}

fn rows(memory: &mut MmapMut) -> &mut [Row] {
    <[Row]>::mut_from_bytes(memory).expect("it is whole pages")
}

#[inline]
fn hash(word: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&word.to_le_bytes())
}

#[inline]
fn below(hash: u64, count: usize) -> usize {
    ((u128::from(hash) * count as u128) >> 64) as usize
}

/// Which of so many `ledgers` has an account.
#[inline]
pub fn owner(account: u64, ledgers: usize) -> usize {
    below(hash(account).rotate_left(48), ledgers)
}

#[inline]
fn find(accounts: &[Row], mut place: usize, key: u64) -> usize {
    while accounts[place].key != key {
        place = if place + 1 == accounts.len() { 0 } else { place + 1 };
    }
    place
}

impl Ledger {
    pub fn new(numbers: &[u64], rate: usize) -> Self {
        let [mut accounts, answers] = [2 * numbers.len(), rate].map(|it| memory((it + 1) * size_of::<Row>()));
        let table = rows(&mut accounts);
        for &key in numbers {
            table[find(table, below(hash(key), table.len()), 0)] = Row { key, balance: OPENING_BALANCE };
        }
        Self { accounts, answers, undo: Vec::new() }
    }

    /// Returns the balance after each command.
    pub fn apply(&mut self, commands: &[Command]) -> Vec<i64> {
        let (accounts, answers) = (rows(&mut self.accounts), rows(&mut self.answers));
        let (mut balances, mut places) = (Vec::with_capacity(commands.len()), [(0, 0, 0); BATCH]);
        self.undo.clear();
        for batch in commands.chunks(BATCH) {
            for (place, &Command { id, account, .. }) in places.iter_mut().zip(batch) {
                let name = hash(hash(account) ^ id as u64 ^ (id >> 64) as u64) | 1;
                *place = (below(hash(account), accounts.len()), below(name, answers.len()), name);
            }
            for &(account, answer, _) in &places[..batch.len()] {
                Address::of(&accounts[account]).prefetch();
                Address::of(&answers[answer]).prefetch();
            }
            for (&(account, answer, name), command) in places.iter().zip(batch) {
                if answers[answer].key != name {
                    let account = find(accounts, account, command.account);
                    let before = accounts[account].balance;
                    let balance =
                        Some(before - command.amount as i64).filter(|&it| it >= 0).unwrap_or(before);
                    self.undo.push((account, before));
                    (accounts[account].balance, answers[answer]) = (balance, Row { key: name, balance });
                }
                balances.push(answers[answer].balance);
            }
        }
        balances
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retry_gets_its_first_answer_and_no_balance_goes_below_zero() {
        let pay = |id, amount| Command { id, account: 7, amount, due_ns: 0 };
        let balances =
            Ledger::new(&[7, 8], 100).apply(&[pay(1, 600_000), pay(2, 1), pay(1, 600_000), pay(3, 600_000)]);
        assert_eq!(balances, [400_000, 399_999, 400_000, 399_999]);
    }
}
