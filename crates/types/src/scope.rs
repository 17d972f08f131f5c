//! Whose an entry is, and which accounts its commands may touch.
//!
//! A child's log begins as its parent's, so one log has entries of several shards. Every entry under rules 8 therefore ends with its
//! scope. No entry is special, so it does not matter where a replay begins, or how many epochs and splits pass without an entry.

use serde::{Deserialize, Serialize};

use crate::{BucketId, Buckets, Configuration, Epoch, Malformed, Reader, RulesVersion, ShardId, Slot, Split};

/// No scope has as many bytes after its splits.
const SPLIT_BYTES: usize = 14;

/// A shard as of one entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scope {
    /// The shard that ordered the entry.
    pub shard: ShardId,
    /// The buckets that it had then. A command for any other is refused as `moved`.
    pub buckets: Buckets,
    /// Every split in the history of its log, oldest first.
    pub splits: Vec<Split>,
    /// From rules 10 on, [`Configuration::had_unheeded_choices`]. A ledger cannot tell that by itself, as a checkpoint names no rules.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_unheeded_choices: bool,
    /// From rules 11 on, the latest epoch that has ended in an accepted loss. The log cannot show that by itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_loss: Option<Epoch>,
}

impl Scope {
    /// That of the entries of this epoch, if its rules have one.
    pub fn of(configuration: &Configuration) -> Option<Self> {
        let Configuration { first_old_loss, later_old_losses, ended, .. } = configuration;
        let all = first_old_loss.iter().chain(later_old_losses).chain(ended);
        let last_loss = all.filter(|it| it.is_accepted_loss()).map(|it| it.epoch).max();
        (configuration.version.rules() >= RulesVersion::SPLITS).then(|| Self {
            shard: configuration.shard,
            buckets: configuration.buckets(),
            splits: configuration.splits.clone(),
            had_unheeded_choices: configuration.had_unheeded_choices
                && configuration.version.rules() >= RulesVersion::RELEASE_0_5,
            last_loss: last_loss.filter(|_| configuration.version.rules() >= RulesVersion::RELEASE_0_6),
        })
    }

    /// That of a shard which has always had rules that heed a person's choices.
    pub fn new(shard: ShardId, buckets: Buckets, splits: Vec<Split>) -> Self {
        Self { shard, buckets, splits, had_unheeded_choices: false, last_loss: None }
    }

    /// The shard that ordered this log's entry in `slot`.
    #[inline]
    pub fn shard_at(&self, slot: Slot) -> ShardId {
        self.splits.iter().find(|split| slot <= split.cut).map_or(self.shard, |split| split.parent)
    }

    /// `shard u16 | first bucket u16 | end u16`, and for each split `parent u16 | child u16 | first bucket u16 | cut u64`.
    /// The epoch of any last loss follows as a `u64`, and then a byte of 1 if it has had unheeded choices.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes =
            [self.shard.0, self.buckets.first.0, self.buckets.end.0].map(u16::to_le_bytes).concat();
        for Split { parent, child, first_bucket, cut } in &self.splits {
            bytes.extend([parent.0, child.0, first_bucket.0].map(u16::to_le_bytes).as_flattened());
            bytes.extend(cut.0.to_le_bytes());
        }
        bytes.extend(self.last_loss.iter().flat_map(|it| it.0.to_le_bytes()));
        bytes.extend(self.had_unheeded_choices.then_some(1));
        bytes
    }

    /// Reads those bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let shard = ShardId(reader.u16()?);
        let buckets = Buckets { first: BucketId(reader.u16()?), end: BucketId(reader.u16()?) };
        let mut splits = Vec::new();
        while reader.rest().len() >= SPLIT_BYTES {
            let (parent, child) = (ShardId(reader.u16()?), ShardId(reader.u16()?));
            splits.push(Split {
                parent,
                child,
                first_bucket: BucketId(reader.u16()?),
                cut: Slot(reader.u64()?),
            });
        }
        let last_loss = (reader.rest().len() > 1).then(|| reader.u64().map(Epoch)).transpose()?;
        if !matches!(reader.rest(), [] | [1]) {
            return Err(Malformed("a scope has stray bytes at its end"));
        }
        let scope = Self { shard, buckets, splits, had_unheeded_choices: !reader.is_empty(), last_loss };
        scope.check().map(|()| scope)
    }

    /// Fails unless a shard can have its buckets.
    pub fn check(&self) -> Result<(), Malformed> {
        let is_possible = !self.buckets.is_empty() && self.buckets.end <= Buckets::ALL.end;
        if is_possible { Ok(()) } else { Err(Malformed("no shard can have this range of buckets")) }
    }
}
