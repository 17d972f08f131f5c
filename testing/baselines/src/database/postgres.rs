//! A partition's transactions on PostgreSQL: prepared statements over arrays, in two pipelined round trips.
//!
//! The accounts are locked before the stored responses are read, so a second writer would be safe too. A sequence
//! gives the slot, under those locks.

use tokio::try_join;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, NoTls, Statement};
use types::{AccountId, Outcome, RequestId, Slot};

use super::Database;
use super::rules::{Account, Keys, RequestKey, Rows, StoredResponse, Verdict};

/// Pages of accounts keep space, so that an update touches no index. An ID begins with its time, so new stored
/// responses go to one end of theirs.
pub const SCHEMA: &str = "
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, lowest bigint NOT NULL)
        WITH (fillfactor = 70);
    CREATE TABLE stored_responses (id bytea PRIMARY KEY, amount bigint NOT NULL, balance bigint NOT NULL,
        slot bigint NOT NULL, place bigint NOT NULL, outcome smallint NOT NULL);
    CREATE SEQUENCE slots;";

const LOCK_ACCOUNTS: &str = "SELECT id, balance, lowest FROM accounts WHERE id = ANY($1) FOR NO KEY UPDATE";
const READ_STORED_RESPONSES: &str =
    "SELECT id, amount, balance, slot, place, outcome FROM stored_responses WHERE id = ANY($1)";
const WRITE: &str = "
    WITH next AS (SELECT nextval('slots') AS slot),
    changed AS (
        INSERT INTO accounts SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::bigint[])
        ON CONFLICT (id) DO UPDATE SET balance = excluded.balance),
    remembered AS (
        INSERT INTO stored_responses SELECT id, amount, balance, slot, place, outcome
        FROM next, unnest($4::bytea[], $5::bigint[], $6::bigint[], $7::bigint[], $8::smallint[])
            AS stored_response (id, amount, balance, place, outcome))
    SELECT slot FROM next";

pub struct Postgres {
    client: Client,
    lock_accounts: Statement,
    read_stored_responses: Statement,
    write: Statement,
}

impl Postgres {
    pub async fn connect(port: u16) -> anyhow::Result<Self> {
        let (client, connection) =
            tokio_postgres::connect(&format!("host=127.0.0.1 port={port} user=postgres"), NoTls).await?;
        tokio::spawn(connection);
        let (lock_accounts, read_stored_responses, write) = try_join!(
            client.prepare(LOCK_ACCOUNTS),
            client.prepare(READ_STORED_RESPONSES),
            client.prepare(WRITE)
        )?;
        Ok(Self { client, lock_accounts, read_stored_responses, write })
    }
}

impl Database for Postgres {
    async fn read(&mut self, keys: &Keys) -> anyhow::Result<Rows> {
        let accounts: Vec<_> = keys.accounts.iter().map(|id| id.0 as i64).collect();
        let stored_responses: Vec<_> = keys.stored_responses.iter().map(stored_response_key).collect();
        // Statements are sent in the order in which they are first polled.
        let ((), accounts, stored_responses) = try_join!(
            biased;
            self.client.batch_execute("BEGIN"),
            async { self.client.query(&self.lock_accounts, &[&accounts]).await },
            async { self.client.query(&self.read_stored_responses, &[&stored_responses]).await },
        )?;
        let unsigned = |row: &tokio_postgres::Row, column: usize| row.get::<_, i64>(column) as u64;
        let mut rows = Rows::default();
        for row in &accounts {
            rows.accounts
                .insert(AccountId(unsigned(row, 0)), Account { balance: row.get(1), limit: row.get(2) });
        }
        for row in &stored_responses {
            let (outcome, slot) = (Outcome(row.get::<_, i16>(5) as u8), Some(Slot(unsigned(row, 3))));
            let verdict = Verdict { outcome, balance: row.get(2), slot, place: unsigned(row, 4) };
            rows.stored_responses
                .insert(request_key(row.get(0))?, StoredResponse { amount: unsigned(row, 1), verdict });
        }
        Ok(rows)
    }

    async fn commit(&mut self, Rows { accounts, stored_responses }: &Rows) -> anyhow::Result<Slot> {
        let (ids, balances, limits): (Vec<_>, Vec<_>, Vec<_>) =
            accounts.iter().map(|(id, account)| (id.0 as i64, account.balance, account.limit)).collect();
        let columns = stored_responses.iter().map(|(key, &StoredResponse { amount, verdict })| {
            (
                stored_response_key(key),
                amount as i64,
                verdict.balance,
                verdict.place as i64,
                i16::from(verdict.outcome.0),
            )
        });
        let (keys, amounts, after, places, outcomes): (Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
            columns.collect();
        let arrays: [&(dyn ToSql + Sync); _] =
            [&ids, &balances, &limits, &keys, &amounts, &after, &places, &outcomes];
        let write = self.client.query_one(&self.write, &arrays);
        let (row, ()) = try_join!(biased; write, self.client.batch_execute("COMMIT"))?;
        Ok(Slot(row.get::<_, i64>(0) as u64))
    }
}

fn stored_response_key((account, id): &RequestKey) -> Vec<u8> {
    [id.0.to_be_bytes().as_slice(), &account.0.to_be_bytes()].concat()
}

fn request_key(bytes: &[u8]) -> anyhow::Result<RequestKey> {
    let (id, account) = bytes.split_at(size_of::<u128>());
    Ok((AccountId(u64::from_be_bytes(account.try_into()?)), RequestId(u128::from_be_bytes(id.try_into()?))))
}
