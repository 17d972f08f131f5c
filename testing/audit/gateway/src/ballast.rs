//! More load than a record could hold: payments of 1, on accounts that only this gateway uses.
//!
//! Each unknown is retried until it is decided. So at the end every account must have lost exactly as much as
//! was approved, and no refused payment may have cost it anything.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clockwork_client::{AccountId, Client, Decision, Pending, Reply, RequestId};

const ACCOUNTS: u64 = 5_000;
const OPENING_BALANCE: i64 = 1_000_000_000;
const TICK: Duration = Duration::from_millis(2);
/// The payments that may be in flight or in doubt. Beyond that the ballast waits, and makes up for nothing.
const MOST_OPEN: usize = 30_000;

/// The thread that sends, and the flag that ends it.
pub struct Ballast(JoinHandle<Result<()>>, Arc<AtomicBool>);

struct Payment {
    account: AccountId,
    id: RequestId,
    pending: Pending,
    is_in_doubt: bool,
}

/// Starts `rate` payments a second.
pub fn start(client: &Client, number: u32, rate: u32) -> Ballast {
    let (client, is_over) = (client.clone(), Arc::new(AtomicBool::new(false)));
    let first = (u64::from(number) + 1) << 48;
    let flag = is_over.clone();
    let thread = thread::spawn(move || {
        open(&client, first);
        let approved = pay(&client, first, rate, &flag);
        compare(&client, first, &approved)
    });
    Ballast(thread, is_over)
}

impl Ballast {
    /// Settles what is open, and fails unless every balance is right.
    pub fn finish(self) -> Result<()> {
        self.1.store(true, Ordering::Relaxed);
        self.0.join().expect("the ballast does not panic")
    }
}

fn open(client: &Client, first: u64) {
    let ids: Vec<_> = (0..ACCOUNTS).map(|_| client.new_id()).collect();
    decide_all(|index| {
        let (account, id) = (AccountId(first + index), ids[index as usize]);
        client.open(account, id, OPENING_BALANCE, 0, &[])
    });
}

/// Returns how many payments were approved for each account.
fn pay(client: &Client, first: u64, rate: u32, is_over: &AtomicBool) -> Vec<i64> {
    let mut approved = vec![0; ACCOUNTS as usize];
    let mut accounts = (first..first + ACCOUNTS).map(AccountId).cycle();
    let (mut open, mut last_tick) = (Vec::<Payment>::new(), Instant::now());
    let send = |account, id, is_in_doubt| Payment {
        account,
        id,
        pending: client.authorize(account, id, 1),
        is_in_doubt,
    };
    loop {
        thread::sleep(TICK);
        let ended: Vec<_> = open.extract_if(.., |each| each.pending.is_ready()).collect();
        for payment in ended {
            match payment.pending.wait() {
                Reply::Decided(decision) => {
                    approved[(payment.account.0 - first) as usize] += i64::from(decision.is_ok());
                }
                Reply::Refused(_) if !payment.is_in_doubt => {}
                _ => open.push(send(payment.account, payment.id, true)),
            }
        }
        if !is_over.load(Ordering::Relaxed) {
            let due = (last_tick.elapsed() * rate).as_secs() as usize;
            last_tick = Instant::now();
            for account in accounts.by_ref().take(due.min(MOST_OPEN - open.len())) {
                open.push(send(account, client.new_id(), false));
            }
        } else if open.is_empty() {
            return approved;
        }
    }
}

fn compare(client: &Client, first: u64, approved: &[i64]) -> Result<()> {
    let reads = decide_all(|index| client.balance(AccountId(first + index)));
    for ((account, read), approved) in (first..).zip(reads).zip(approved) {
        let spent = OPENING_BALANCE - read.balance;
        ensure!(spent == *approved, "account {account} lost {spent}, but {approved} were approved");
    }
    println!("ballast {}", approved.iter().sum::<i64>());
    Ok(())
}

/// Makes a call for each account, and repeats it until it is decided.
fn decide_all(call: impl Fn(u64) -> Pending) -> Vec<Decision> {
    let calls: Vec<_> = (0..ACCOUNTS).map(&call).collect();
    let settle = |(index, mut pending): (u64, Pending)| loop {
        if let Reply::Decided(decision) = pending.wait() {
            return decision;
        }
        thread::sleep(TICK);
        pending = call(index);
    };
    (0..).zip(calls).map(settle).collect()
}
