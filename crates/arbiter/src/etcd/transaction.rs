//! What is said to etcd, and what its reply means.
//!
//! Each shard has one key. Its value is a line with the epoch, in digits of a fixed width, and then the configuration.
//! etcd compares values as strings, so it can apply [`decide`](crate::decide)'s rule by itself: a swap takes one
//! round trip, and depends on no revision that a restore from a snapshot could make the client misremember.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::{Value, json};
use types::{ClusterId, Configuration, Epoch, ShardId};

use super::MemberError;
use crate::{ArbiterError, stored};

pub(super) const PATH: &str = "/v3/kv/txn";

/// It displays as the body of a request.
pub(super) type Transaction = Value;

/// Where one shard's configuration is. It displays as the key.
#[derive(Clone, Copy, Debug)]
pub struct Key(ClusterId, ShardId);

impl Key {
    /// The key of `shard` in `cluster`.
    pub fn of(cluster: ClusterId, shard: ShardId) -> Self {
        Self(cluster, shard)
    }

    /// etcd makes a read linearizable unless it is told not to.
    pub(super) fn read(&self) -> Transaction {
        json!({ "success": [self.get()] })
    }

    /// No comparison of a value holds for a missing key, so a swap never creates the configuration.
    pub(super) fn swap(&self, next: &Configuration) -> Transaction {
        let Some(before) = next.epoch.0.checked_sub(1) else { return self.read() };
        let compare = |result, epoch| {
            let bound = BASE64.encode(epoch_line(epoch));
            json!({ "key": self.encoded(), "target": "VALUE", "result": result, "value": bound })
        };
        self.put_if(&[compare("GREATER", Epoch(before)), compare("LESS", next.epoch)], next)
    }

    pub(super) fn create(&self, configuration: &Configuration) -> Transaction {
        self.put_if(&[json!({ "key": self.encoded(), "target": "VERSION", "version": 0 })], configuration)
    }

    /// The configuration in this key's `value`.
    pub(super) fn configuration_in(&self, value: &[u8]) -> Result<Configuration, ArbiterError> {
        let rest = value.splitn(2, |&byte| byte == b'\n').nth(1);
        let configuration = match rest.map(stored::decode) {
            Some(Err(stored::Unreadable::OtherFormat(format))) => {
                return Err(ArbiterError::OtherFormat(format!("etcd's key {self}"), format));
            }
            decoded => decoded.and_then(Result::ok),
        };
        let configuration = configuration
            .filter(|configuration| configuration.shard == self.1)
            .filter(|configuration| value.starts_with(epoch_line(configuration.epoch).as_bytes()));
        configuration.ok_or_else(|| ArbiterError::UnreadableKey(self.to_string()))
    }

    fn put_if(&self, compare: &[Value], configuration: &Configuration) -> Transaction {
        if configuration.cluster != self.0 {
            return self.read();
        }
        let value =
            BASE64.encode(format!("{}\n{}", epoch_line(configuration.epoch), stored::encode(configuration)));
        let put = json!({ "request_put": { "key": self.encoded(), "value": value } });
        json!({ "compare": compare, "success": [put, self.get()], "failure": [self.get()] })
    }

    fn get(&self) -> Value {
        json!({ "request_range": { "key": self.encoded() } })
    }

    fn encoded(&self) -> String {
        BASE64.encode(self.to_string())
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "/clockwork/{}/record-{}", self.0, self.1.0)
    }
}

fn epoch_line(epoch: Epoch) -> String {
    format!("epoch {:020}", epoch.0)
}

/// The key's value after a transaction, if it has one. The gateway leaves out every field that is empty.
pub(super) fn value(reply: &Value) -> Result<Option<Vec<u8>>, MemberError> {
    let read = reply["responses"].as_array().and_then(|responses| responses.last()?.get("response_range"));
    let found = read.ok_or_else(|| MemberError::malformed("it has no read in it"))?["kvs"].get(0);
    let value = found.map(|found| BASE64.decode(found["value"].as_str().unwrap_or_default()));
    value.transpose().map_err(MemberError::malformed)
}
