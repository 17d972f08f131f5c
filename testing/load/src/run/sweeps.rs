//! The stages before and after the load, in which each account is asked one thing.

use std::sync::Mutex;

use anyhow::ensure;
use types::{AccountId, Outcome, RequestId};

use super::Run;
use crate::accounts::{numbered, was_opened};
use crate::gateways::Gateways;
use crate::history::Exchange;
use crate::plan::Extra;
use crate::progress::Stage;
use crate::sweep::{Question, Sweeper};
use crate::worker_pool::{Worker, WorkerPool};

/// A router shares its in-flight limit among gateways, so a sweep needs several to fill it.
const SWEEPING_GATEWAYS: u32 = 16;
const SWEEPING_GATEWAYS_OF_ALL_PARTS: u32 = 128;

impl Run {
    pub(super) fn sweeper(&self, stage: Stage) -> anyhow::Result<Sweeper<'_>> {
        let (clock, retry_window, part) = (self.clock, self.retry_window, self.plan.part());
        let count = (SWEEPING_GATEWAYS_OF_ALL_PARTS / part.count()).clamp(2, SWEEPING_GATEWAYS);
        let (count, timeout) = match stage {
            // The history names the gateway of each read, so there are no more here than the run has.
            Stage::ReadingLast | Stage::VerifyingProfiles => {
                (count.min(self.plan.gateways), self.plan.settle)
            }
            _ => (count, self.plan.wait),
        };
        let numbers = part.index() * count..(part.index() + 1) * count;
        let gateways = Gateways::new(&self.endpoints, numbers, self.plan.deadline, clock)?;
        let (mut accounts, control) = (self.plan.accounts, &*self.control);
        accounts.opening_balance +=
            i64::from(stage == Stage::Opening && self.plan.extra == Some(Extra::Hold));
        Ok(Sweeper {
            gateways,
            accounts,
            part,
            clock,
            control,
            deadline: self.plan.deadline,
            timeout,
            retry_window,
        })
    }

    /// Asks each account, on as many threads as their number is worth. `sink` gets the decided exchanges, a batch
    /// at a time, and its first error ends the sweep.
    pub fn sweep_together(
        &self,
        (stage, question): (Stage, Question),
        accounts: impl ExactSizeIterator<Item = AccountId> + Clone + Sync,
        sink: impl FnMut(&Exchange) -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<()> {
        const BATCH: usize = 1024;
        self.control.begin(stage, Some(accounts.len() as u64));
        let sink = Mutex::new(sink);
        let hand_over = |batch: &mut Vec<Exchange>| {
            let mut sink = sink.lock().expect("no sink panics");
            batch.drain(..).try_for_each(|exchange| sink(&exchange))
        };
        WorkerPool::for_accounts(accounts.len()).work(|hand: Worker<'_>| {
            let mut batch = Vec::new();
            self.sweeper(stage)?.sweep_share(stage, question, hand, accounts.clone(), |exchange, _| {
                batch.push(*exchange);
                if batch.len() < BATCH { Ok(()) } else { hand_over(&mut batch) }
            })?;
            hand_over(&mut batch)
        })
    }

    /// Opens those of this part's accounts that are missing, and returns how many they were.
    pub fn open_accounts(&self) -> anyhow::Result<u64> {
        self.control.begin(Stage::Waiting, None);
        let (mut sweeper, mut opened) = (self.sweeper(Stage::Looking)?, 0);
        sweeper.gateways.wait_until_serving(self.plan.wait, &self.control)?;
        if let Some(places) = sweeper.left_to_open()? {
            self.sweep_together((Stage::Opening, Question::Open), numbered(places.clone()), |open| {
                was_opened(open).map(|is_new| opened += u64::from(is_new))
            })?;
            if let Some(extra) = self.plan.extra {
                let question = match extra {
                    Extra::Hold => Question::PlaceHold(RequestId::new(self.clock.now().millis(), 0)),
                    Extra::Control => Question::SetCap,
                };
                self.sweep_together((Stage::Opening, question), numbered(places), |answer| {
                    ensure!(
                        answer.outcome == Outcome::OK,
                        "an account's hold or cap was declined as `{}`",
                        answer.outcome
                    );
                    Ok(())
                })?;
            }
        }
        Ok(opened)
    }

    pub fn verify_profiles(&self) -> anyhow::Result<u64> {
        self.sweeper(Stage::VerifyingProfiles)?.verify_profiles(self.plan.verify_profiles)
    }
}
