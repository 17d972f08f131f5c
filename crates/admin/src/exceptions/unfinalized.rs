//! Resolving an exception before the upgrade from release 0.3 is finalized, while no shard heeds a resolution.
//!
//! The choice is kept under its key, then copied to its account's shard, so that a loss which leaves the posting leaves the choice
//! too, and then carried out. That is safe only for an event which no sender can have applied later. Any other must wait.

use anyhow::{Context, ensure};
use types::{Choice, EventClass, Facts, Outcome, Resolution};

use super::by_key::keep_by_key;
use super::cases::{Remedy, records, resolutions};
use super::catch_up::catch_up;
use super::command::Ending;
use super::reasons::is_lasting;
use super::{Case, Resolver};
use crate::bulk::{deliver, patiently};

pub(super) const FINALIZE: &str = "run `clockwork upgrade --finalize` first";
pub(super) const MAY_BE_REPEATED: &str = "nothing was done, since its sender could still have it applied";

impl Resolver<'_> {
    /// Does what the ledger's command would, for a choice that a person has made.
    pub(super) fn resolve_unfinalized(&mut self, case: &Case, choice: Choice) -> anyhow::Result<Ending> {
        let Case { sent, .. } = case;
        if choice == Choice::Purchase(sent.purchase, sent.exception.event.step) {
            // The ledger applies an event once, so this needs no resolution.
            return Ok(self.deliver_remedies(&[(case.clone(), choice)])?.remove(0));
        }
        let reason = sent.exception.reason;
        ensure!(
            is_lasting(reason) || (case.resolution.is_some() && reason != Outcome::UNKNOWN),
            "{MAY_BE_REPEATED}; {FINALIZE}"
        );
        if let Some(remedy) = case.remedy(Some(choice)).filter(|_| case.resolution.is_none())
            && let Some(refusal) = self.foreseen_refusal(case, choice, &remedy)?
        {
            return Ok(Err(refusal));
        }
        Ok(self.choose_by_key(&[(case.clone(), choice)])?.remove(0))
    }

    /// The choice will be for good, so the archive must show what the ledger's command would check.
    fn foreseen_refusal(
        &self,
        case: &Case,
        choice: Choice,
        remedy: &Remedy,
    ) -> anyhow::Result<Option<Outcome>> {
        let (own, event) = ((remedy.sent.account, case.sent.purchase), remedy.sent.exception.event);
        let records = records(self.archive, [own, remedy.sent.name()])?;
        let coverage = patiently(|| self.archive.read(|view| view.coverage()))?;
        let lacks =
            || format!("nothing was done, since the archive lacks a part of its purchase; {FINALIZE}");
        let target = records.get(&remedy.sent.name()).with_context(lacks)?;
        let has_step =
            Facts::of(remedy.sent.purchase, target).events().iter().any(|it| it.event.step == event.step);
        if matches!(choice, Choice::New(_)) && !case.is_earlier_row() {
            let record =
                records.get(&own).filter(|_| !coverage.begins_too_late_for(own.1)).with_context(lacks)?;
            if cards::Record::new(Facts::of(own.1, record)).may_capture_another_row() {
                return Ok(Some(Outcome::MAY_BE_CAPTURED));
            }
        }
        Ok(match self.cases.0.get(&remedy.sent.key()) {
            _ if remedy.is_among(target) => Some(Outcome::ALREADY_POSTED),
            _ if event.class == EventClass::Reversal && !has_step => Some(Outcome::NOTHING_TO_REVERSE),
            known => known.map(|it| it.sent.exception.reason),
        })
    }

    /// Keeps each choice unless another came first, and carries out whichever stands. One that fails becomes an exception in its turn.
    pub(super) fn choose_by_key(&mut self, choices: &[(Case, Choice)]) -> anyhow::Result<Vec<Ending>> {
        let resolution = |&(ref case, choice): &(Case, Choice)| Resolution { key: case.key, choice };
        keep_by_key(&mut self.sender, &Vec::from_iter(choices.iter().map(resolution)))?;
        let chosen = self.standing(choices)?;
        let copies = chosen.iter().filter(|(_, choice)| *choice != Choice::Dismiss);
        let copies = Vec::from_iter(copies.filter_map(|it| Some((it.0.account?, resolution(it)))));
        self.sender.settle(
            &copies,
            |_| 0,
            |client, id, &(account, it)| client.copy_resolution(account, id, it),
        )?;
        let chosen = self.standing(&chosen)?;
        let endings = self.deliver_remedies(&chosen)?;
        for ((case, choice), ending) in chosen.iter().zip(&endings) {
            ending.or_else(|reason| Err(self.leave_successor(case, *choice, reason)?))?;
        }
        Ok(endings)
    }

    /// The same cases, with the choices that stand now.
    fn standing(&mut self, choices: &[(Case, Choice)]) -> anyhow::Result<Vec<(Case, Choice)>> {
        catch_up(&mut self.sender, self.archive)?;
        let all = resolutions(self.archive)?;
        let found: Option<_> =
            choices.iter().map(|(case, _)| Some((case.clone(), all.get(&case.key)?.choice))).collect();
        found.context("nothing was done, since another choice has been made, which the archive no longer has")
    }

    fn deliver_remedies(&mut self, choices: &[(Case, Choice)]) -> anyhow::Result<Vec<Ending>> {
        let remedies = Vec::from_iter(choices.iter().map(|(case, choice)| case.remedy(Some(*choice))));
        let orders = Vec::from_iter(remedies.iter().flatten().map(|it| it.order.clone()));
        let mut replies = deliver(&mut self.sender, self.archive, &orders)?.into_iter();
        let endings = choices.iter().zip(&remedies).map(|(&(_, choice), remedy)| {
            match remedy.as_ref().and_then(|_| replies.next()).map(|reply| reply.outcome()) {
                None | Some(Outcome::OK | Outcome::NOTHING_TO_REVERSE) => Ok(choice),
                Some(reason) => Err(reason),
            }
        });
        Ok(endings.collect())
    }
}
