//! A partition's transactions on etcd: one call that reads from a member's own copy, and one that writes.
//!
//! Comparing every key that was read would cost all five members a look-up for each. Instead every write also
//! touches the partition's guard key, and compares only that. So a stale read or a second writer fails the write.
//! The revision is the slot.

use anyhow::{Context, ensure};
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;
use types::{AccountId, Outcome, Slot};

use self::messages::{Compare, KeyValue, Operation, Put, Range, Transaction, TransactionReply};
use super::Database;
use super::rules::{Account, Keys, RequestKey, Rows, StoredResponse, Verdict};

pub struct Etcd {
    client: Grpc<Channel>,
    guard: Vec<u8>,
    /// When the guard was last written, as the running transaction read it.
    guard_revision: i64,
}

impl Etcd {
    /// Partitions are dealt to the members, which thus share the reads.
    pub async fn connect(ports: &[u16], partition: usize) -> anyhow::Result<Self> {
        let address = format!("http://127.0.0.1:{}", ports[partition % ports.len()]);
        let client = Grpc::new(Endpoint::from_shared(address)?.connect().await?);
        Ok(Self { client, guard: format!("guard{partition}").into(), guard_revision: 0 })
    }

    async fn call(&mut self, transaction: Transaction) -> anyhow::Result<TransactionReply> {
        let path = PathAndQuery::from_static("/etcdserverpb.KV/Txn");
        self.client.ready().await?;
        Ok(self
            .client
            .unary(tonic::Request::new(transaction), path, ProstCodec::default())
            .await?
            .into_inner())
    }
}

impl Database for Etcd {
    async fn read(&mut self, keys: &Keys) -> anyhow::Result<Rows> {
        let all = [self.guard.clone()].into_iter();
        let all = all
            .chain(keys.accounts.iter().map(account_key))
            .chain(keys.stored_responses.iter().map(stored_response_key));
        let get = |key| Operation { range: Some(Range { key, serializable: true }), put: None };
        let reply = self.call(Transaction { compare: Vec::new(), success: all.map(get).collect() }).await?;
        let mut found = reply.responses.into_iter().map(|response| response.range?.found.pop());

        self.guard_revision = found.next().flatten().map_or(0, |guard| guard.mod_revision);
        let mut rows = Rows::default();
        for (&id, row) in keys.accounts.iter().zip(&mut found) {
            if let Some(KeyValue { value, .. }) = row {
                let (balance, limit) = postcard::from_bytes(&value)?;
                rows.accounts.insert(id, Account { balance, limit });
            }
        }
        for (&key, row) in keys.stored_responses.iter().zip(found) {
            if let Some(KeyValue { value, mod_revision }) = row {
                let (amount, outcome, balance, place) = postcard::from_bytes(&value)?;
                let slot = Some(Slot(mod_revision as u64));
                let verdict = Verdict { outcome: Outcome(outcome), balance, slot, place };
                rows.stored_responses.insert(key, StoredResponse { amount, verdict });
            }
        }
        Ok(rows)
    }

    async fn commit(&mut self, changed: &Rows) -> anyhow::Result<Slot> {
        let put = |key, value| Operation { range: None, put: Some(Put { key, value }) };
        let mut success = vec![put(self.guard.clone(), Vec::new())];
        for (id, &Account { balance, limit }) in &changed.accounts {
            success.push(put(account_key(id), postcard::to_stdvec(&(balance, limit))?));
        }
        for (key, &StoredResponse { amount, verdict: Verdict { outcome, balance, place, .. } }) in
            &changed.stored_responses
        {
            success.push(put(
                stored_response_key(key),
                postcard::to_stdvec(&(amount, outcome.0, balance, place))?,
            ));
        }
        let (key, mod_revision) = (self.guard.clone(), Some(self.guard_revision));
        let compare = vec![Compare { target: Compare::MOD_REVISION, key, mod_revision }];
        let reply = self.call(Transaction { compare, success }).await?;
        ensure!(reply.succeeded, "the partition has changed since it was read");
        Ok(Slot(reply.header.context("a reply has no header")?.revision as u64))
    }
}

fn account_key(account: &AccountId) -> Vec<u8> {
    [b"a".as_slice(), &account.0.to_be_bytes()].concat()
}

/// An ID begins with its time, so new keys go to one end of etcd's index.
fn stored_response_key((account, id): &RequestKey) -> Vec<u8> {
    [b"m".as_slice(), &id.0.to_be_bytes(), &account.0.to_be_bytes()].concat()
}

/// The fields of etcd's `rpc.proto` that are used here. Its client crates need `protoc` to build.
mod messages {
    use prost::Message;

    #[derive(Message)]
    pub struct Transaction {
        #[prost(message, repeated, tag = "1")]
        pub compare: Vec<Compare>,
        #[prost(message, repeated, tag = "2")]
        pub success: Vec<Operation>,
    }

    /// A test for equality.
    #[derive(Message)]
    pub struct Compare {
        #[prost(int32, tag = "2")]
        pub target: i32,
        #[prost(bytes, tag = "3")]
        pub key: Vec<u8>,
        #[prost(int64, optional, tag = "6")]
        pub mod_revision: Option<i64>,
    }

    impl Compare {
        pub const MOD_REVISION: i32 = 2;
    }

    #[derive(Message)]
    pub struct Operation {
        #[prost(message, optional, tag = "1")]
        pub range: Option<Range>,
        #[prost(message, optional, tag = "2")]
        pub put: Option<Put>,
    }

    #[derive(Message)]
    pub struct Range {
        #[prost(bytes, tag = "1")]
        pub key: Vec<u8>,
        #[prost(bool, tag = "7")]
        pub serializable: bool,
    }

    #[derive(Message)]
    pub struct Put {
        #[prost(bytes, tag = "1")]
        pub key: Vec<u8>,
        #[prost(bytes, tag = "2")]
        pub value: Vec<u8>,
    }

    #[derive(Message)]
    pub struct TransactionReply {
        #[prost(message, optional, tag = "1")]
        pub header: Option<Header>,
        #[prost(bool, tag = "2")]
        pub succeeded: bool,
        #[prost(message, repeated, tag = "3")]
        pub responses: Vec<OperationReply>,
    }

    #[derive(Message)]
    pub struct Header {
        #[prost(int64, tag = "3")]
        pub revision: i64,
    }

    #[derive(Message)]
    pub struct OperationReply {
        #[prost(message, optional, tag = "1")]
        pub range: Option<RangeReply>,
    }

    #[derive(Message)]
    pub struct RangeReply {
        #[prost(message, repeated, tag = "2")]
        pub found: Vec<KeyValue>,
    }

    #[derive(Message)]
    pub struct KeyValue {
        #[prost(int64, tag = "3")]
        pub mod_revision: i64,
        #[prost(bytes, tag = "5")]
        pub value: Vec<u8>,
    }
}
