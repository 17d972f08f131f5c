//! Whether each shard still has the history in which a tool has had its answers.
//!
//! After `recover accept-loss`, a row that was posted may be gone. So may an account that was imported, and somebody else may have
//! opened another with its number. So an answer or a bookmark speaks for a shard only while that has the branch which it names.

use std::collections::BTreeMap;

use anyhow::ensure;
use types::{AccountId, Branch, Lineage, Position, ShardId};

use super::Sender;

/// How far each shard's log went after the latest answers, by the shard's number.
pub type Branches = BTreeMap<u16, Branch>;

/// The shards that this run has heard, and whether each had kept all that the bookmark relied on.
#[derive(Debug, Default)]
pub struct History(BTreeMap<ShardId, bool>);

impl History {
    pub fn has_kept_all(&self, shard: ShardId) -> bool {
        self.0.get(&shard) == Some(&true)
    }

    /// Brings `branches` up to these `answers`. It fails if a shard has given up anything that this run has seen.
    pub fn follow(
        &mut self,
        answers: &[(AccountId, Position)],
        branches: &mut Branches,
        sender: &mut Sender,
    ) -> anyhow::Result<()> {
        let probes: BTreeMap<_, _> =
            answers.iter().map(|&(account, position)| (position.shard(), account)).collect();
        let reads =
            sender.settle(probes.values(), |_| 0, |client, _, &it| client.send(Lineage::request(it)))?;
        for (shard, read) in probes.into_keys().zip(reads) {
            self.compare(shard, &Lineage::decode(&read.decision.payload)?, answers, branches)?;
        }
        Ok(())
    }

    fn compare(
        &mut self,
        shard: ShardId,
        lineage: &Lineage,
        answers: &[(AccountId, Position)],
        branches: &mut Branches,
    ) -> anyhow::Result<()> {
        let has_branch = branches.get(&shard.0).is_some_and(|&branch| lineage.has(branch));
        let has_slot = |slot| lineage.branches().any(|it| (it.first.slot..=it.through).contains(&slot));
        let has_answers = answers.iter().all(|(_, it)| it.shard() != shard || has_slot(it.slot));
        ensure!(
            has_answers && (has_branch || !self.0.contains_key(&shard)),
            "shard {} may have given up some of what this run has done; run this again",
            shard.0
        );
        self.0.entry(shard).or_insert(has_branch);
        branches.extend(lineage.newest().map(|newest| (shard.0, newest)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use types::{Point, Slot};

    use super::*;

    /// Looks at a shard that loses nothing, and again after so many further epochs.
    fn look_again_after(epochs: usize) {
        let branch =
            |slot| Branch { first: Point { slot: Slot(slot), ..Point::default() }, through: Slot(slot) };
        let (mut history, mut branches) = (History::default(), Branches::new());
        for last in [1, 1 + epochs as u64] {
            history.compare(ShardId(0), &(1..=last).map(branch).collect(), &[], &mut branches).unwrap();
        }
    }

    #[test]
    fn a_run_goes_on_through_the_epochs_that_a_lineage_keeps() {
        look_again_after(Lineage::BRANCHES - 1);
    }

    /// This is in the README's known issues.
    #[test]
    #[should_panic(expected = "may have given up")]
    fn a_run_goes_on_through_more_epochs_than_a_lineage_keeps() {
        look_again_after(Lineage::BRANCHES);
    }
}
