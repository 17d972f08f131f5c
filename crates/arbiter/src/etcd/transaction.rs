//! What is said to etcd, and what its reply means.
//!
//! Each shard has one key for its configuration. Its value is a line with the epoch, the [runs](super::run) of the members and a term of etcd's, and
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
use super::run::{Run, random};
use super::stamp::Stamp;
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
    /// The [stamp](super::stamp) of the last doubt.
    pub stamp: Option<Vec<u8>>,
    /// The run of each member that has shown all this, if it tells that.
    runs: Vec<Option<Run>>,
    /// How many members are most. For a guard it is zero, as that goes by the term alone.
    most: usize,
    /// What names a doubt that has no stamp. No other caller has it.
    caller: u64,
}

impl Found {
    /// No leader has this term, so a value that names it is in doubt at once.
    pub const NO_TERM: u64 = 0;

    pub fn in_reply(reply: &Value) -> Result<Self, MemberError> {
        let term = reply["header"]["raft_term"].as_str().and_then(|term| term.parse().ok());
        let term = term.ok_or_else(|| MemberError::malformed("it has no term"))?;
        Ok(Self {
            value: value(reply)?,
            term,
            stamp: read_in_step(reply, 1),
            runs: Vec::new(),
            most: 0,
            caller: 0,
        })
    }

    pub fn shown_by(self, runs: Vec<Option<Run>>, most: usize) -> Self {
        Self { runs, most, ..self }
    }

    pub fn shown_to(self, caller: u64) -> Self {
        Self { caller, ..self }
    }

    /// Whether most members have told their runs. If not, a write names none, as it could never be sure.
    pub fn has_runs(&self) -> bool {
        self.runs.iter().flatten().count() >= self.most
    }

    /// Whether only its runs put it in doubt.
    pub fn has_outlived_its_members(&self) -> bool {
        Stamp::is_of_term(self.first_line(), self.term) && !self.is_current(self.first_line())
    }

    /// Whether it is in a doubt that has no stamp yet.
    pub fn lacks_stamp(&self) -> bool {
        self.doubt().is_some() && self.current_stamp().is_none()
    }

    pub fn doubt(&self) -> Option<Doubt> {
        let name =
            self.current_stamp().map_or(Digest(self.caller ^ self.term), |it| Digest::default().then(it));
        (!self.is_current(self.first_line())).then(|| Doubt(name.then(self.first_line()).0.to_le_bytes()))
    }

    fn current_stamp(&self) -> Option<&[u8]> {
        self.stamp.as_deref().filter(|it| self.is_current(it))
    }

    fn is_current(&self, line: &[u8]) -> bool {
        let named = Stamp::runs_in(line);
        let have_kept_running = self.runs.iter().flatten().filter(|it| named.contains(it));
        Stamp::is_of_term(line, self.term) && (named.is_empty() || have_kept_running.count() >= self.most)
    }

    pub fn first_line(&self) -> &[u8] {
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
        json!({ "success": [self.get_pin(), self.get_stamp(), self.get()] })
    }

    /// A read with a write whose condition never holds. etcd refuses it whenever it would refuse a swap for want of space.
    pub(super) fn probe(&self) -> Transaction {
        let never = json!({ "key": self.encoded(), "target": "VERSION", "result": "LESS", "version": 0 });
        let put =
            json!({ "request_put": { "key": self.encoded(), "value": BASE64.encode([0; PROBE_BYTES]) } });
        json!({ "compare": [never], "success": [put], "failure": [self.get_pin(), self.get_stamp(), self.get()] })
    }

    /// Stores the ID of the etcd that keeps this configuration.
    pub(super) fn pin(&self, etcd: &str) -> Transaction {
        let put = json!({ "request_put": { "key": self.encoded_pin(), "value": BASE64.encode(etcd) } });
        json!({ "success": [put, self.get()] })
    }

    /// Gives a doubt a stamp, unless another caller has just replaced the `old` one.
    pub(super) fn stamp(&self, old: Option<&[u8]>, stamp: &Stamp) -> Transaction {
        let key = self.encoded_stamp();
        let is_same = match old {
            Some(old) => json!({ "key": key, "target": "VALUE", "value": BASE64.encode(old) }),
            None => json!({ "key": key, "target": "VERSION", "version": 0 }),
        };
        let value = BASE64.encode(format!("doubt {:016x}{stamp}", random()));
        let put = json!({ "request_put": { "key": key, "value": value } });
        json!({ "compare": [is_same], "success": [put, self.get()], "failure": [self.get()] })
    }

    /// Stores `next` if the key still has the `old` value or still has none.
    pub(super) fn replace(&self, old: Option<&[u8]>, next: &Configuration, sure: &Stamp) -> Transaction {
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

    fn put_if(&self, compare: &[Value], configuration: &Configuration, sure: &Stamp) -> Transaction {
        if configuration.cluster != self.0 {
            return self.read();
        }
        let value =
            BASE64.encode(format!("{}{sure}\n{}", epoch_words(configuration), stored::encode(configuration)));
        let put = json!({ "request_put": { "key": self.encoded(), "value": value } });
        json!({ "compare": compare, "success": [self.get_pin(), self.get_stamp(), put, self.get()], "failure": [self.get_pin(), self.get_stamp(), self.get()] })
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

    fn get_stamp(&self) -> Value {
        json!({ "request_range": { "key": self.encoded_stamp() } })
    }

    fn encoded_stamp(&self) -> String {
        BASE64.encode(format!("/clockwork/{}/doubt-{}", self.0, self.1.0))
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
            "key" => [self.encoded(), self.encoded_pin(), self.encoded_stamp()].iter().any(|it| value == it),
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
    read_in_step(reply, 0)
}

fn read_in_step(reply: &Value, step: usize) -> Option<Vec<u8>> {
    BASE64.decode(reply["responses"][step]["response_range"]["kvs"][0]["value"].as_str()?).ok()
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
            [
                own.read(),
                own.probe(),
                own.pin("9"),
                own.stamp(None, &Stamp::default()),
                own.replace(None, &first, &Stamp::default())
            ]
            .iter()
            .all(|it| own.confines(it))
        );
        let steps = [
            json!({ "request_put": { "key": other.encoded(), "value": "" } }),
            json!({ "request_put": { "key": own.encoded(), "value": "", "lease": 1 } }),
            json!({ "request_range": { "key": own.encoded(), "range_end": "AA==" } }),
            json!({ "requestPut": { "key": other.encoded() } }),
            json!({ "request_delete_range": { "key": own.encoded() } }),
            other.stamp(None, &Stamp::default())["success"][0].clone(),
            json!({ "request_txn": other.pin("9") }),
        ];
        for step in steps {
            assert!(!own.confines(&json!({ "success": [step, own.get()] })), "{step}");
        }
    }
}
