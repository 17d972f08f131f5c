//! Making a person's choice, and carrying it out.

use anyhow::{Context, anyhow, bail, ensure};
use archive::Archive;
use types::feed::Change;
use types::{Choice, EventClass, Exception, ExceptionKey, Outcome, RequestId, Resolution, Step};

use super::by_key::keep_by_key;
use super::cases::{Remedy, records, resolutions};
use super::catch_up::catch_up;
use super::reasons::{is_lasting, may_pass};
use super::{Case, Cases, explain, obstacle, record};
use crate::bulk::{Sender, deliver};

/// What a person wants done with an exception.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// Nothing is to move.
    Dismiss,
    /// It is an event of this purchase and step.
    Purchase(RequestId, Step),
    /// It is a row that nothing else has posted.
    New,
}

/// An operator's way to the cluster and its archive.
#[derive(Debug)]
pub struct Resolver<'a> {
    pub(super) sender: Sender,
    pub(super) archive: &'a Archive,
    pub(super) cases: Cases,
}

impl<'a> Resolver<'a> {
    /// Reads the exceptions.
    pub fn new(mut sender: Sender, archive: &'a Archive) -> anyhow::Result<Self> {
        catch_up(&mut sender, archive)?;
        Ok(Self { cases: Cases::read(archive, || Ok(sender.clone()))?, sender, archive })
    }

    /// Does as wished, unless somebody has chosen otherwise. Returns what has become of the exception.
    pub fn resolve(&mut self, key: ExceptionKey, wish: Wish) -> anyhow::Result<Case> {
        let mut case = self.case(key)?.clone();
        let choice = match wish {
            Wish::Dismiss => Choice::Dismiss,
            Wish::Purchase(purchase, step) => Choice::Purchase(purchase, step),
            Wish::New => Choice::New(case.posting_id()),
        };
        if case.resolution.is_none() {
            ensure!(
                case.is_open,
                "nothing was done, since that exception has been sent again and is no longer open"
            );
            if choice != Choice::Dismiss && self.vet(&case, choice)? {
                // The ledger applies an event once, so this needs no resolution.
                self.carry_out(&[case.clone()])?.remove(0)?;
                return Ok(Case { is_open: false, ..case });
            }
            case = self.choose(&[(key, choice)])?.remove(0);
        }
        let standing = case.resolution.expect("a choice has been made");
        ensure!(
            option(standing) == option(choice),
            "nothing was done, since that exception has been resolved with {}",
            option(standing)
        );
        if case.is_open {
            self.carry_out(&[case.clone()])?.remove(0)?;
        }
        Ok(Case { is_open: false, ..case })
    }

    pub(super) fn case(&self, key: ExceptionKey) -> anyhow::Result<&Case> {
        let case = self.cases.0.get(&key);
        case.with_context(|| format!("the archive has no exception {key}; `clockwork exceptions` lists them"))
    }

    /// A resolution is for good, so this refuses what is sure to fail. Returns whether to send the event as it was.
    fn vet(&mut self, case: &Case, choice: Choice) -> anyhow::Result<bool> {
        let Exception { event, reason, .. } = case.sent.exception;
        ensure!(
            event.class != EventClass::Request,
            "its sender was told that it failed, so it can only be dismissed"
        );
        ensure!(
            reason != Outcome::UNREADABLE
                && (reason != Outcome::FORBIDDEN || case.sent.exception.note.is_empty()),
            "its message could not be understood, so it can only be dismissed"
        );
        let is_new = matches!(choice, Choice::New(_));
        ensure!(
            !is_new || event.class == EventClass::Row,
            "only a row can be --new; give --purchase and --step"
        );
        let remedy = case.remedy(Some(choice)).with_context(|| refusal(Outcome::UNKNOWN_CARD))?;
        let sent = &remedy.sent;
        ensure!(
            event.needs_an_issuer() || !sent.exception.event.needs_an_issuer(),
            "nothing was done, since it is only about a pending refund; give a step from A01 to A99"
        );
        sent.exception.event.check().map_err(|why| anyhow!("nothing was done, since {why}"))?;
        let summary = self.sender.settle([&sent.account], |_| 0, |client, _, &it| client.read_summary(it))?;
        if let Some(reason) = obstacle(&summary[0].decision, sent.currency()) {
            bail!(refusal(reason));
        }
        if choice == Choice::Purchase(case.sent.purchase, event.step) {
            ensure!(!case.is_earlier_row(), refusal(reason));
            return Ok(true);
        }
        // Its sender may send it again at any time, and it would then be applied beside its copy.
        if may_pass(reason) && case.sent.purchase != RequestId(0) {
            ensure!(
                is_new,
                "nothing was done, since it can be applied under its own ID and step; give those, or --dismiss"
            );
            return Ok(true);
        }
        let own = (sent.account, case.sent.purchase);
        let records = records(self.archive, [own, sent.name()])?;
        if is_new && !case.is_earlier_row() {
            ensure!(
                !records.get(&own).is_none_or(|it| takes_captures(it)),
                "nothing was done, since a gateway may still capture this payment from the row's hold, and it would be posted twice; \
                 give that hold as --purchase with a free --step, after reversing any capture that is this payment, or clearing the row of any that is not"
            );
        }
        ensure!(
            is_lasting(reason) || case.sent.purchase == RequestId(0),
            "nothing was done, since it may yet be applied under its own ID and step; give those, or --dismiss"
        );
        ensure!(
            !records.get(&sent.name()).is_some_and(|it| remedy.is_among(it)),
            "nothing was done, since that step has just such an event already; give a free step, or --dismiss if this is its copy"
        );
        ensure!(
            !self.cases.0.contains_key(&sent.key()),
            "nothing was done, since that would be exception {}",
            sent.key()
        );
        Ok(false)
    }

    /// Writes these choices where none has been made, and returns the cases with whichever stand.
    pub(super) fn choose(&mut self, choices: &[(ExceptionKey, Choice)]) -> anyhow::Result<Vec<Case>> {
        let wished = Vec::from_iter(choices.iter().map(|&(key, choice)| Resolution { key, choice }));
        keep_by_key(&mut self.sender, &wished)?;
        catch_up(&mut self.sender, self.archive)?;
        let standing = resolutions(self.archive)?;
        let case = |(key, _): &(_, _)| {
            Some(Case { resolution: Some(*standing.get(key)?), ..self.cases.0[key].clone() })
        };
        let cases: Option<_> = choices.iter().map(case).collect();
        cases.context("nothing was done, since another choice has been made, which the archive no longer has")
    }

    /// Copies each choice to its account's shard, and fails unless it is the first there.
    fn copy_choices(&mut self, cases: &[Case]) -> anyhow::Result<()> {
        let copy =
            |case: &Case| Some((case.account?, Resolution { key: case.key, choice: case.resolution? }));
        let copies = Vec::from_iter(cases.iter().filter_map(copy));
        self.sender.settle(
            &copies,
            |_| 0,
            |client, id, &(account, it)| client.copy_resolution(account, id, it),
        )?;
        catch_up(&mut self.sender, self.archive)?;
        let standing = resolutions(self.archive)?;
        ensure!(
            copies.iter().all(|(_, it)| standing.get(&it.key) == Some(&it.choice)),
            "nothing was posted, since a loss has let somebody choose otherwise; see `clockwork exceptions`"
        );
        Ok(())
    }

    /// Sends what each case calls for. Whatever fails becomes an exception in its turn.
    pub(super) fn carry_out(&mut self, cases: &[Case]) -> anyhow::Result<Vec<anyhow::Result<()>>> {
        self.copy_choices(cases)?;
        let remedies = cases.iter().enumerate().filter_map(|(index, case)| {
            case.remedy(case.resolution).map(|Remedy { order, sent }| (order, (index, sent)))
        });
        let (orders, sent): (Vec<_>, Vec<_>) = remedies.unzip();
        let (mut results, mut unrecorded) = (Vec::from_iter(cases.iter().map(|_| Ok(()))), Vec::new());
        for ((index, mut sent), reply) in
            sent.into_iter().zip(deliver(&mut self.sender, self.archive, &orders)?)
        {
            let reason = reply.outcome();
            if ![Outcome::OK, Outcome::NOTHING_TO_REVERSE].contains(&reason) {
                sent.exception.reason = reason;
                results[index] =
                    Err(anyhow!("it is now exception {}, `{reason}`: {}", sent.key(), explain(reason)));
                unrecorded.push(sent);
            }
        }
        record(&mut self.sender, &unrecorded)?;
        Ok(results)
    }
}

/// Whether the purchase with this `record` is one that a gateway captures, and has had no final row to stop that.
fn takes_captures(record: &[Change]) -> bool {
    let is_plain = |it: &Change| it.outcome == Outcome::OK && (it.kind.opens_hold() || it.kind.captures());
    let mut events = record.iter().filter_map(Change::fact).map(|fact| fact.event);
    record.iter().any(is_plain) && !events.any(|it| it.class == EventClass::Row && it.is_final)
}

fn refusal(reason: Outcome) -> String {
    format!("nothing was done, since {}", explain(reason))
}

/// The options of `clockwork resolve` that make this choice.
pub fn option(choice: Choice) -> String {
    match choice {
        Choice::Dismiss => "--dismiss".into(),
        Choice::Purchase(purchase, step) => format!("--purchase {:032x} --step {step}", purchase.0),
        Choice::New(_) => "--new".into(),
        Choice::Earlier(_) => "--earlier".into(),
    }
}
