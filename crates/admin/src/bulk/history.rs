//! Whether each shard still has the history in which a tool has had its answers.
//!
//! After `recover accept-loss`, a row that was posted may be gone. So may an account that was imported, and somebody else may have
//! opened another with its number. So an answer or a bookmark speaks for a shard only while that has the branch which it names.
//!
//! A child has its parent's branches up to the cut. So the shard that has an account now vouches for its answers, whoever gave them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use client::Decision;
use types::{AccountId, Branch, Lineage, Position, ShardId, Slot};

use super::Sender;

/// How often a tool begins again by itself.
const MOST_RESTARTS: usize = 16;

/// A shard has had more epochs since the last look than its lineage keeps, so nothing shows whether it has lost anything.
#[derive(Debug, thiserror::Error)]
#[error("shard {0} has changed its epoch too often to confirm what this run has done; run this again")]
struct Outrun(u16);

/// Makes the whole `run` again if that is why it failed. A new run relies on no answer of the last, so it is right after a loss too.
pub fn again_if_outrun<T>(mut run: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    for _ in 0..MOST_RESTARTS {
        match run() {
            Err(error) if error.is::<Outrun>() => {
                tracing::warn!("a shard has changed its epoch many times, so this run begins again");
            }
            ended => return ended,
        }
    }
    run()
}

/// How many account numbers are tried in search of a shard. One that is still not found counts as having lost something.
const MOST_PROBES: u64 = 1 << 16;
const PROBES_AT_ONCE: usize = 256;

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
        let probes: BTreeMap<_, _> = answers.iter().map(|&answer| (answer.1.shard(), answer)).collect();
        let mut reads = read_lineages(probes.values(), sender)?;
        let mut owners = Vec::from_iter(answers.iter().map(|(_, position)| position.shard()));
        if reads.iter().map(|read| read.position.shard()).ne(probes.into_keys()) {
            reads = read_lineages(answers, sender)?;
            owners = reads.iter().map(|read| read.position.shard()).collect();
        }
        if reads.iter().any(|read| !branches.contains_key(&read.position.shard().0)) {
            self.read_unheard(branches, &mut reads, sender)?;
        }
        reads.sort_by_key(|read| read.position);
        for (shard, read) in BTreeMap::from_iter(reads.iter().map(|read| (read.position.shard(), read))) {
            let own = answers.iter().zip(&owners).filter(|&(_, &owner)| owner == shard);
            let slots = Vec::from_iter(own.map(|((_, position), _)| position.slot));
            self.compare(shard, &Lineage::decode(&read.payload)?, &slots, branches)?;
        }
        Ok(())
    }

    /// Adds a read of each shard of `branches` that this run has not heard, as a new child is judged by them all. Such a shard may have
    /// none of the file's accounts, and a gateway cannot name a shard, so this tries other numbers.
    fn read_unheard(
        &self,
        branches: &Branches,
        reads: &mut Vec<Decision>,
        sender: &mut Sender,
    ) -> anyhow::Result<()> {
        let mut unheard = BTreeSet::from_iter(branches.keys().copied().map(ShardId));
        unheard
            .retain(|it| !self.0.contains_key(it) && reads.iter().all(|read| read.position.shard() != *it));
        for first in (0..MOST_PROBES).step_by(PROBES_AT_ONCE) {
            let Some(any) = reads.first().filter(|_| !unheard.is_empty()) else { break };
            let probes =
                Vec::from_iter((first..).take(PROBES_AT_ONCE).map(|it| (AccountId(it), any.position)));
            reads.extend(
                read_lineages(&probes, sender)?.into_iter().filter(|it| unheard.remove(&it.position.shard())),
            );
        }
        Ok(())
    }

    /// Whether `shard` is a child that was born after these `branches`, and has lost nothing of them. Nothing says which shard it
    /// came from, so each must have kept all. No loss of its own goes back past its cut.
    fn has_inherited_all(&self, shard: ShardId, branches: &Branches) -> bool {
        !branches.is_empty() && branches.keys().all(|&it| it != shard.0 && self.has_kept_all(ShardId(it)))
    }

    fn compare(
        &mut self,
        shard: ShardId,
        lineage: &Lineage,
        answered_in: &[Slot],
        branches: &mut Branches,
    ) -> anyhow::Result<()> {
        let has_branch = branches.get(&shard.0).is_some_and(|&branch| lineage.has(branch));
        let has_slot = |slot| lineage.branches().any(|it| (it.first.slot..=it.through).contains(&slot));
        let has_answers = answered_in.iter().copied().all(has_slot);
        let has_kept_all = has_answers && (has_branch || !self.0.contains_key(&shard));
        let slots = answered_in.iter().copied();
        let mut seen = slots.chain(branches.get(&shard.0).map(|branch| branch.first.slot));
        if !has_kept_all && seen.any(|slot| has_forgotten(lineage, slot)) {
            bail!(Outrun(shard.0));
        }
        ensure!(
            has_kept_all,
            "shard {} may have given up some of what this run has done; run this again",
            shard.0
        );
        let is_intact = has_branch || self.has_inherited_all(shard, branches);
        self.0.entry(shard).or_insert(is_intact);
        branches.extend(lineage.newest().map(|newest| (shard.0, newest)));
        Ok(())
    }
}

/// Asks for the lineage of each answer's account.
fn read_lineages<'a>(
    answers: impl IntoIterator<Item = &'a (AccountId, Position)>,
    sender: &mut Sender,
) -> anyhow::Result<Vec<Decision>> {
    let sent_millis = sender.client().new_id().millis();
    let reads =
        sender.settle(answers, |_| 0, |client, _, &(it, _)| client.send(Lineage::request_with_time(it)))?;
    reads.iter().for_each(|read| sender.set_clock(sent_millis, &read.decision));
    Ok(reads.into_iter().map(|read| read.decision).collect())
}

fn has_forgotten(lineage: &Lineage, slot: Slot) -> bool {
    lineage.branches().filter(|branch| slot < branch.first.slot).count() == Lineage::BRANCHES
}

#[cfg(test)]
mod tests {
    use types::Point;

    use super::*;

    fn branch(epoch: usize) -> Branch {
        let slot = Slot(epoch as u64);
        Branch { first: Point { slot, ..Point::default() }, through: slot }
    }

    /// Looks at a shard in its first epoch, and from then on when it has these `epochs`. Returns how many runs that took.
    fn look_again(epochs: impl Iterator<Item = usize>) -> anyhow::Result<usize> {
        let (mut lineage, later, mut runs) =
            (Lineage::from_iter([branch(1)]), epochs.map(branch).collect(), 0);
        again_if_outrun(|| {
            runs += 1;
            let (mut history, mut branches) = (History::default(), Branches::new());
            history.compare(ShardId(0), &std::mem::replace(&mut lineage, later), &[], &mut branches)?;
            history.compare(ShardId(0), &lineage, &[], &mut branches).map(|()| runs)
        })
    }

    #[test]
    fn a_run_goes_on_through_the_epochs_that_a_lineage_keeps() {
        assert_eq!(look_again(1..=Lineage::BRANCHES).unwrap(), 1);
    }

    #[test]
    fn a_run_goes_on_through_more_epochs_than_a_lineage_keeps() {
        assert_eq!(look_again(1..=Lineage::BRANCHES + 1).unwrap(), 2);
    }

    #[test]
    fn a_new_child_is_trusted_only_if_the_bookmarks_shards_have_lost_nothing() {
        let is_trusted = |recorded: &[usize], epochs: [usize; 2]| {
            let (mut history, lineage) = (History::default(), Lineage::from_iter(epochs.map(branch)));
            let mut branches = recorded.iter().map(|&epoch| (0, branch(epoch))).collect();
            for shard in [0, 1].map(ShardId) {
                history.compare(shard, &lineage, &[], &mut branches).unwrap();
            }
            history.has_kept_all(ShardId(1))
        };
        assert!(is_trusted(&[2], [2, 3]));
        assert!(!is_trusted(&[2], [1, 3]) && !is_trusted(&[], [2, 3]));
    }

    #[test]
    fn a_run_stops_where_the_lineage_shows_a_loss() {
        assert!(look_again(2..=3).unwrap_err().to_string().contains("may have given up"));
    }
}
