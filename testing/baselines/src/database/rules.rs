//! The part of the ledger's rules that the benchmark's traffic needs: open, authorize and read.

use std::collections::{BTreeMap, BTreeSet};

use types::{AccountId, Answer, Kind, Outcome, Position, Request, RequestId, Slot};

/// An ID names a request within its account.
pub type RequestKey = (AccountId, RequestId);

#[derive(Clone, Copy, Debug)]
pub struct Account {
    pub balance: i64,
    pub limit: i64,
}

#[derive(Clone, Copy, Debug)]
pub struct Verdict {
    pub outcome: Outcome,
    pub balance: i64,
    /// None for the running transaction, whose slot is known only when it commits.
    pub slot: Option<Slot>,
    pub place: u64,
}

/// A remembered authorization. Its amount tells a retry from another use of its ID.
#[derive(Clone, Copy, Debug)]
pub struct StoredResponse {
    pub amount: u64,
    pub verdict: Verdict,
}

/// What a batch may touch.
#[derive(Debug)]
pub struct Keys {
    pub accounts: BTreeSet<AccountId>,
    pub stored_responses: BTreeSet<RequestKey>,
}

impl Keys {
    pub fn of(requests: &[Request<'_>]) -> Self {
        let authorizations = requests.iter().filter(|request| request.kind == Kind::AUTHORIZE);
        Self {
            accounts: requests.iter().map(|request| request.account).collect(),
            stored_responses: authorizations.map(|request| (request.account, request.id)).collect(),
        }
    }
}

#[derive(Debug, Default)]
pub struct Rows {
    pub accounts: BTreeMap<AccountId, Account>,
    pub stored_responses: BTreeMap<RequestKey, StoredResponse>,
}

/// Decides the requests in order. Returns their verdicts, and the rows to write.
pub fn decide(requests: &[Request<'_>], known: Rows) -> (Vec<Verdict>, Rows) {
    let mut transaction = Transaction { known, changed: Rows::default() };
    let verdicts =
        requests.iter().zip(0..).map(|(request, place)| transaction.decide(request, place)).collect();
    (verdicts, transaction.changed)
}

/// The results of a transaction that committed in `slot`.
pub fn encode(verdicts: &[Verdict], slot: Slot) -> Vec<u8> {
    let mut results = Vec::new();
    for (verdict, place) in verdicts.iter().zip(0..) {
        let position = Position { slot: verdict.slot.unwrap_or(slot), place: verdict.place };
        let answer = Answer { outcome: verdict.outcome, position, balance: verdict.balance, payload: &[] };
        answer.encode_result(Position { slot, place }, &mut results);
    }
    results
}

struct Transaction {
    known: Rows,
    changed: Rows,
}

impl Transaction {
    fn decide(&mut self, request: &Request<'_>, place: u64) -> Verdict {
        let verdict = |(outcome, balance)| Verdict { outcome, balance, slot: None, place };
        let (id, amount) = (request.account, request.amount);
        let account = self.changed.accounts.get(&id).or(self.known.accounts.get(&id)).copied();
        let key = (id, request.id);
        match (request.kind, request.payload.try_into().map(i64::from_le_bytes), account) {
            (Kind::AUTHORIZE, ..) => {
                match self.changed.stored_responses.get(&key).or(self.known.stored_responses.get(&key)) {
                    Some(stored_response) if stored_response.amount == amount => stored_response.verdict,
                    Some(_) => verdict((Outcome::ID_CONFLICT, 0)),
                    None => {
                        let verdict = verdict(self.debit(id, account, amount));
                        self.changed.stored_responses.insert(key, StoredResponse { amount, verdict });
                        verdict
                    }
                }
            }
            (Kind::READ, _, Some(account)) => verdict((Outcome::OK, account.balance)),
            (Kind::READ, _, None) => verdict((Outcome::UNKNOWN_ACCOUNT, 0)),
            (Kind::OPEN, Ok(_), Some(account)) => verdict((Outcome::ACCOUNT_EXISTS, account.balance)),
            (Kind::OPEN, Ok(limit), None) => {
                self.changed.accounts.insert(id, Account { balance: amount as i64, limit });
                verdict((Outcome::OK, amount as i64))
            }
            _ => verdict((Outcome::INVALID, 0)),
        }
    }

    fn debit(&mut self, id: AccountId, account: Option<Account>, amount: u64) -> (Outcome, i64) {
        let Some(account) = account else { return (Outcome::UNKNOWN_ACCOUNT, 0) };
        match account.balance.checked_sub_unsigned(amount).filter(|&left| left >= account.limit) {
            Some(balance) => {
                self.changed.accounts.insert(id, Account { balance, ..account });
                (Outcome::OK, balance)
            }
            None => (Outcome::INSUFFICIENT_FUNDS, account.balance),
        }
    }
}
