//! What is said to etcd, and what its reply means.
//!
//! Each shard has one key. Its value is a line with the epoch, the [runs](super::run) of the members and a term of etcd's, and
//! then the configuration. A caller applies [`decide`](crate::decide)'s rule to the value that it last read, and replaces just
//! that value. So a swap depends on no revision that a restore from a snapshot could make the caller misremember.
//!
//! etcd forgets a write only by electing a leader that lacks it, which a member with an old disk can bring about. So a value is
//! sure only in the term that it names, and every election puts it in doubt (Rule 21).

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::{Value, json};
use types::{ClusterId, Configuration, Digest, Doubt, ShardId};

use super::MemberError;
use super::run::Run;
use crate::{ArbiterError, stored};

pub(super) const PATH: &str = "/v3/kv/txn";

/// About the size of a configuration.
const PROBE_BYTES: usize = 2 << 10;

/// It displays as the body of a request.
pub(super) type Transaction = Value;

/// What a transaction found under a key.
#[derive(Clone, Debug)]
pub(super) struct Found {
    pub value: Option<Vec<u8>>,
    /// The term of etcd's leader.
    pub term: u64,
    /// Whether the value names runs, and none of them has shown it.
    lacks_runs: bool,
}

/// For how long a value that is written will be sure.
#[derive(Clone, Debug, Default)]
pub(super) struct Warranty {
    pub term: u64,
    pub runs: Vec<Run>,
}

impl Found {
    /// No leader has this term, so a value that names it is in doubt at once.
    pub const NO_TERM: u64 = 0;

    pub fn in_reply(reply: &Value) -> Result<Self, MemberError> {
        let term = reply["header"]["raft_term"].as_str().and_then(|term| term.parse().ok());
        let term = term.ok_or_else(|| MemberError::malformed("it has no term"))?;
        Ok(Self { value: value(reply)?, term, lacks_runs: false })
    }

    /// The same, given the `runs` of the members that have shown it.
    pub fn shown_by(self, mut runs: impl Iterator<Item = Run>) -> Self {
        let line = String::from_utf8_lossy(self.first_line());
        let named: Vec<_> =
            line.split(" run ").skip(1).filter_map(|it| Run::parse(it.split(' ').next()?)).collect();
        Self { lacks_runs: !named.is_empty() && !runs.any(|it| named.contains(&it)), ..self }
    }

    /// Whether only its runs put it in doubt.
    pub fn has_outlived_its_members(&self) -> bool {
        self.lacks_runs && self.is_of_this_term()
    }

    pub fn doubt(&self) -> Option<Doubt> {
        let is_sure = self.is_of_this_term() && !self.lacks_runs;
        (!is_sure).then(|| Doubt(Digest(self.term).then(self.first_line()).0.to_le_bytes()))
    }

    fn is_of_this_term(&self) -> bool {
        self.first_line().ends_with(format!(" term {}", self.term).as_bytes())
    }

    fn first_line(&self) -> &[u8] {
        self.value.iter().flat_map(|value| value.split(|&byte| byte == b'\n')).next().unwrap_or_default()
    }
}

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
        json!({ "success": [self.get_pin(), self.get()] })
    }

    /// A read with a write whose condition never holds. etcd refuses it whenever it would refuse a swap for want of space.
    pub(super) fn probe(&self) -> Transaction {
        let never = json!({ "key": self.encoded(), "target": "VERSION", "result": "LESS", "version": 0 });
        let put =
            json!({ "request_put": { "key": self.encoded(), "value": BASE64.encode([0; PROBE_BYTES]) } });
        json!({ "compare": [never], "success": [put], "failure": [self.get_pin(), self.get()] })
    }

    /// Stores the ID of the etcd that keeps this configuration.
    pub(super) fn pin(&self, etcd: &str) -> Transaction {
        let put = json!({ "request_put": { "key": self.encoded_pin(), "value": BASE64.encode(etcd) } });
        json!({ "success": [put, self.get()] })
    }

    /// Stores `next` if the key still has the `old` value or still has none.
    pub(super) fn replace(&self, old: Option<&[u8]>, next: &Configuration, sure: &Warranty) -> Transaction {
        let is_same = |old| json!({ "key": self.encoded(), "target": "VALUE", "value": BASE64.encode(old) });
        self.put_if(&[old.map_or_else(|| self.is_missing(), is_same)], next, sure)
    }

    fn is_missing(&self) -> Value {
        json!({ "key": self.encoded(), "target": "VERSION", "version": 0 })
    }

    pub(super) fn configuration_of(&self, found: &Found) -> Result<Option<Configuration>, ArbiterError> {
        found.value.as_ref().map(|value| self.configuration_in(value)).transpose()
    }

    /// The configuration in this key's `value`.
    fn configuration_in(&self, value: &[u8]) -> Result<Configuration, ArbiterError> {
        let rest = value.splitn(2, |&byte| byte == b'\n').nth(1);
        let configuration = match rest.map(stored::decode) {
            Some(Err(stored::Unreadable::OtherFormat(format))) => {
                return Err(ArbiterError::OtherFormat(format!("etcd's key {self}"), format));
            }
            decoded => decoded.and_then(Result::ok),
        };
        let configuration = configuration
            .filter(|configuration| configuration.shard == self.1)
            .filter(|configuration| value.starts_with(epoch_words(configuration).as_bytes()));
        configuration.ok_or_else(|| ArbiterError::UnreadableKey(self.to_string()))
    }

    fn put_if(&self, compare: &[Value], configuration: &Configuration, sure: &Warranty) -> Transaction {
        if configuration.cluster != self.0 {
            return self.read();
        }
        let runs: String = sure.runs.iter().map(|run| format!(" run {run}")).collect();
        let value = BASE64.encode(format!(
            "{}{runs} term {}\n{}",
            epoch_words(configuration),
            sure.term,
            stored::encode(configuration)
        ));
        let put = json!({ "request_put": { "key": self.encoded(), "value": value } });
        json!({ "compare": compare, "success": [self.get_pin(), put, self.get()], "failure": [self.get_pin(), self.get()] })
    }

    fn get(&self) -> Value {
        json!({ "request_range": { "key": self.encoded() } })
    }

    fn encoded(&self) -> String {
        BASE64.encode(self.to_string())
    }

    fn get_pin(&self) -> Value {
        json!({ "request_range": { "key": self.encoded_pin() } })
    }

    fn encoded_pin(&self) -> String {
        BASE64.encode(format!("/clockwork/{}/etcd-{}", self.0, self.1.0))
    }
}

/// What a member's guard needs to know of a transaction that anybody may have written.
impl Key {
    /// The key of `cluster` that `transaction` ends by reading.
    pub(super) fn read_by(transaction: &Value, cluster: ClusterId) -> Option<Self> {
        let steps = transaction.get("failure").or(transaction.get("success"))?.as_array()?;
        let name =
            String::from_utf8(BASE64.decode(steps.last()?["request_range"]["key"].as_str()?).ok()?).ok()?;
        let key = Self(cluster, ShardId(name.rsplit_once('-')?.1.parse().ok()?));
        (key.to_string() == name).then_some(key)
    }

    pub(super) fn shard(&self) -> ShardId {
        self.1
    }

    /// Whether `transaction` only compares, reads and writes this shard's keys. Any field that is not known here could reach
    /// further, as `range_end` and `lease` do.
    pub(super) fn confines(&self, transaction: &Value) -> bool {
        let is_harmless = |(name, value): (&String, &Value)| match name.as_str() {
            "key" => *value == self.encoded() || *value == self.encoded_pin(),
            "target" | "result" | "value" | "version" => value.is_string() || value.is_number(),
            "request_put" | "request_range" => value.get("key").is_some() && self.confines(value),
            "compare" | "success" | "failure" => {
                value.as_array().is_some_and(|steps| steps.iter().all(|step| self.confines(step)))
            }
            _ => false,
        };
        transaction.as_object().is_some_and(|fields| fields.iter().all(is_harmless))
    }

    /// Whether it writes only if the configuration is missing.
    pub(super) fn is_creation(&self, transaction: &Value) -> bool {
        transaction["compare"] == json!([self.is_missing()])
            && transaction["failure"] == self.read()["success"]
    }

    pub(super) fn is_pinning(&self, transaction: &Value) -> bool {
        let etcd =
            transaction["success"][0]["request_put"]["value"].as_str().and_then(|it| BASE64.decode(it).ok());
        etcd.is_some_and(|etcd| *transaction == self.pin(&String::from_utf8_lossy(&etcd)))
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "/clockwork/{}/record-{}", self.0, self.1.0)
    }
}

fn epoch_words(configuration: &Configuration) -> String {
    format!("epoch {:020}", configuration.epoch.0)
}

/// The ID that the transaction found [pinned](Key::pin), with its first step.
pub(super) fn pinned_etcd(reply: &Value) -> Option<Vec<u8>> {
    BASE64.decode(reply["responses"][0]["response_range"]["kvs"][0]["value"].as_str()?).ok()
}

/// The key's value after a transaction, if it has one. The gateway leaves out every field that is empty.
pub(super) fn value(reply: &Value) -> Result<Option<Vec<u8>>, MemberError> {
    let read = reply["responses"].as_array().and_then(|responses| responses.last()?.get("response_range"));
    let found = read.ok_or_else(|| MemberError::malformed("it has no read in it"))?["kvs"].get(0);
    let value = found.map(|found| BASE64.decode(found["value"].as_str().unwrap_or_default()));
    value.transpose().map_err(MemberError::malformed)
}

#[cfg(test)]
mod tests {
    use types::{HashKey, Settings};

    use super::*;

    #[test]
    fn a_transaction_is_confined_only_if_no_part_of_it_reaches_another_key() {
        let [own, other] = [0, 1].map(|shard| Key::of(ClusterId(7), ShardId(shard)));
        let first = Configuration::genesis(own.0, own.1, Settings::default(), HashKey::new([1; 16]));
        assert!(
            [own.read(), own.probe(), own.pin("9"), own.replace(None, &first, &Warranty::default())]
                .iter()
                .all(|it| own.confines(it))
        );
        let steps = [
            json!({ "request_put": { "key": other.encoded(), "value": "" } }),
            json!({ "request_put": { "key": own.encoded(), "value": "", "lease": 1 } }),
            json!({ "request_range": { "key": own.encoded(), "range_end": "AA==" } }),
            json!({ "requestPut": { "key": other.encoded() } }),
            json!({ "request_delete_range": { "key": own.encoded() } }),
            json!({ "request_txn": other.pin("9") }),
        ];
        for step in steps {
            assert!(!own.confines(&json!({ "success": [step, own.get()] })), "{step}");
        }
    }
}
