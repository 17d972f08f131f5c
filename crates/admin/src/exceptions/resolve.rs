//! Making a person's choice, and telling what became of it.

use anyhow::{Context, anyhow, bail, ensure};
use archive::{Archive, View};
use cards::{Admission, Record};
use types::{
    AccountId, Choice, EventClass, Exception, ExceptionKey, Facts, Outcome, RequestId, Resolution,
    ResolvingMode, Step,
};

use super::binding::complete_binding;
use super::by_key::digests_by_key;
use super::cases::records;
use super::catch_up::catch_up;
use super::command::{Ending, send_choices};
use super::dismissals::{close_on_its_card, dismiss_unknown_card};
use super::reasons::{is_lasting, is_mendable};
use super::unknown_cards::applied_after_change_of_key;
use super::{Case, Cases, explain, obstacle, record, resolutions};
use crate::bulk::{Sender, patiently};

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
    /// Reads the exceptions. It fails if the archive is behind the ledger.
    pub fn new(mut sender: Sender, archive: &'a Archive) -> anyhow::Result<Self> {
        complete_binding(&mut sender, archive)?;
        catch_up(&mut sender, archive)?;
        Ok(Self { cases: Cases::read(archive, || Ok(sender.clone()))?, sender, archive })
    }

    /// Does as wished, unless somebody has chosen otherwise. Returns the choice, with the ID under which it was posted.
    pub fn resolve(&mut self, key: ExceptionKey, wish: Wish) -> anyhow::Result<Choice> {
        let wished = match wish {
            Wish::Dismiss => Choice::Dismiss,
            Wish::Purchase(purchase, step) => Choice::Purchase(purchase, step),
            Wish::New => Choice::New(self.sender.client().new_id()),
        };
        let mut case = self.with_choice_by_key(self.case(key)?.clone(), wished)?;
        let choice = match case.resolution {
            Some(standing) => expect_alike(&case, standing, wished)?,
            None if case.is_open => self.vet(&case, wished)?,
            None => bail!(SENT_AGAIN),
        };
        if case.is_open && choice == Choice::Dismiss && case.account.is_none() {
            case.account = dismiss_unknown_card(&mut self.sender, &case.sent)?;
            case.is_open = case.account.is_some();
        }
        if !case.is_open {
            return Ok(choice);
        }
        let ending = self.carry_out(&case, choice)?;
        expect_alike(&case, ending.map_err(|reason| anyhow!(refusal(choice, reason)))?, choice)
    }

    pub(super) fn case(&self, key: ExceptionKey) -> anyhow::Result<&Case> {
        let case = self.cases.0.get(&key);
        case.with_context(|| format!("the archive has no exception {key}; `clockwork exceptions` lists them"))
    }

    /// Adds the choice that the ledger keeps under the case's key, if the archive lacks it. Its digest can only confirm a guess.
    pub(super) fn with_choice_by_key(&mut self, case: Case, wished: Choice) -> anyhow::Result<Case> {
        let key = case.key;
        let digest = digests_by_key(&mut self.sender, &[key])?[0];
        let (None, Some(digest)) = (case.resolution, digest) else { return Ok(case) };
        // Another operator may have chosen since the archive was read.
        catch_up(&mut self.sender, self.archive)?;
        if let Some(standing) = resolutions(self.archive)?.get(&key) {
            return Ok(Case { resolution: Some(standing.choice), ..case });
        }
        let guesses =
            [Choice::Dismiss, wished, Choice::New(case.posting_id()), Choice::Earlier(case.posting_id())];
        let resolution = guesses.into_iter().find(|&choice| Resolution { key, choice }.digest() == digest);
        ensure!(
            resolution.is_some() || wished == Choice::Dismiss,
            "nothing was done, since it has been given another purchase, and the archive no longer says which; --dismiss takes it off the list"
        );
        Ok(Case { resolution, ..case })
    }

    /// Refuses what no person can mean, and returns the choice to be made. The ledger checks the rest.
    fn vet(&mut self, case: &Case, choice: Choice) -> anyhow::Result<Choice> {
        let Exception { event, reason, ref note, .. } = case.sent.exception;
        let Some((purchase, remedy)) = choice.remedy(event) else {
            return self.vet_dismissal(case).map(|()| choice);
        };
        ensure!(
            event.class != EventClass::Request,
            "its sender was told that it failed, so it can only be dismissed"
        );
        ensure!(
            reason != Outcome::UNREADABLE && (reason != Outcome::FORBIDDEN || note.is_empty()),
            "its message could not be understood, so it can only be dismissed"
        );
        let is_new = matches!(choice, Choice::New(_));
        ensure!(
            !is_new || event.class == EventClass::Row,
            "only a row can be --new; give --purchase and --step"
        );
        ensure!(purchase.millis() > 0, "nothing was done, since that is no life-cycle ID");
        ensure!(
            event.needs_an_issuer() || !remedy.needs_an_issuer(),
            "nothing was done, since it is only about a pending refund; give a step from A01 to A99"
        );
        ensure!(
            !event.may_be_vague(),
            "nothing was done, since only a row with a step and a reference can be posted; send it again with both, and --dismiss this one"
        );
        remedy.check().map_err(|why| anyhow!("nothing was done, since {why}"))?;
        let account = case.account.with_context(|| refusal(choice, Outcome::UNKNOWN_CARD))?;
        let summary = self.sender.settle([&account], |_| 0, |client, _, &it| client.read_summary(it))?;
        if let Some(reason) =
            obstacle(&summary[0].decision, case.sent.currency().filter(|_| !event.is_full_reversal()))
        {
            bail!(refusal(choice, reason));
        }
        ensure!(choice != case.own_choice() || !case.is_earlier_row(), refusal(choice, reason));
        // Under its own ID it meets the other messages of its purchase, which would otherwise be posted beside it.
        if note.is_empty() && choice != case.own_choice() && self.belongs_to_its_own_step(case, account)? {
            ensure!(
                is_new,
                "nothing was done, since it can be applied under its own ID and step; give those, or --dismiss"
            );
            return Ok(case.own_choice());
        }
        // One posting would close both.
        let twin = case.remedy(Some(choice)).and_then(|it| self.cases.0.get(&it.sent.key()));
        if let Some(twin) = twin.filter(|it| it.is_open && choice != case.own_choice()) {
            bail!("nothing was done, since that would be exception {}", twin.key);
        }
        Ok(choice)
    }

    /// Refuses a dismissal that would drop another exception, or hide that money has moved.
    fn vet_dismissal(&mut self, case: &Case) -> anyhow::Result<()> {
        if let Some(listed) = case.listed_as {
            bail!(
                "nothing was done, since it is listed as a copy of exception {listed}, and a dismissal would drop both; resolve that one"
            );
        }
        if case.sent.exception.card.is_none()
            && let Some(twin) = self.cases.twin_on_a_card(case)
        {
            bail!(
                "nothing was done, since exception {twin} is the same event on an unknown card, and could no longer be posted to this account; \
                 dismiss that one first, or link its card, which makes the two one exception"
            );
        }
        if !is_lasting(case.sent.exception.reason)
            && case.account.is_none()
            && !case.was_in_conflict
            && let Some(account) = applied_after_change_of_key(self.archive, case)?
        {
            record(&mut self.sender, &[case.sent.clone().with_reason(Outcome::ID_CONFLICT)])?;
            bail!(
                "nothing was done, since just this event has been applied to account {}, which its card may lead to under a newer \
                 card key; it is now listed as `id_conflict`, and --dismiss takes it off the list but undoes nothing",
                account.0
            );
        }
        Ok(())
    }

    /// Whether its own step can take it, now or once its cause has passed, and so may have another message about its payment.
    fn belongs_to_its_own_step(&self, case: &Case, account: AccountId) -> anyhow::Result<bool> {
        let (Exception { event, reason, .. }, purchase) = (&case.sent.exception, case.sent.purchase);
        match *reason {
            // An ID that is further ahead than a hold lasts comes from no clock.
            Outcome::INVALID => Ok(event.check().is_ok()
                && purchase.millis() < case.last_seen.millis() + cards::HOLD_LIFETIME_MILLIS),
            Outcome::MAY_BE_CAPTURED | Outcome::TOO_OLD | Outcome::ID_CONFLICT => {
                let reach = |view: &View| Ok((view.coverage()?, view.unconfirmed_through()));
                let (coverage, unconfirmed) = patiently(|| self.archive.read(reach))?;
                Ok(records(self.archive, [(account, purchase)])?.into_values().any(|record| {
                    let is_whole = !coverage.begins_too_late_for(purchase)
                        && record.iter().all(|it| it.position.slot > unconfirmed);
                    let record = Record::new(Facts::of(purchase, &record));
                    // A plain hold has no messages, and a gap in the archive never passes.
                    record.facts().plain.is_none()
                        && match *reason {
                            Outcome::TOO_OLD => is_whole,
                            Outcome::ID_CONFLICT => {
                                let may_have_messages = is_whole || record.standing(event.step) != 0;
                                may_have_messages && record.admit(event, false) == Admission::New
                            }
                            _ => true,
                        }
                }))
            }
            reason => Ok(is_mendable(reason)),
        }
    }

    pub(super) fn carry_out(&mut self, case: &Case, choice: Choice) -> anyhow::Result<Ending> {
        let chosen = [(case.clone(), choice)];
        let ending = send_choices(&mut self.sender, self.archive, ResolvingMode::Apply, &chosen)?[0];
        match ending {
            // A choice that is kept under its key stands, whether it has been carried out before or cannot be.
            Err(reason) if case.resolution.is_some() && reason != Outcome::LEDGER_FULL => {
                let has_failed = ![Outcome::ALREADY_POSTED, Outcome::RESOLVED].contains(&reason);
                let failure = has_failed.then(|| self.leave_successor(case, choice, reason)).transpose()?;
                let ending = send_choices(&mut self.sender, self.archive, ResolvingMode::Keep, &chosen)?[0];
                failure.map_or(Ok(ending), Err)
            }
            Err(Outcome::POSTED_OTHERWISE) if !matches!(choice, Choice::Earlier(_)) => {
                record(&mut self.sender, &[case.sent.clone().with_reason(Outcome::ID_CONFLICT)])?;
                bail!(
                    "nothing was done, since it has been dismissed before, or a row that may be this very payment has been posted or \
                     resolved; it is now listed as `id_conflict`, so --dismiss it if it is a copy, or choose again if it is another payment"
                )
            }
            // Whoever chooses again must know why it cannot be applied now, or that it may have been.
            Err(reason)
                if choice == case.own_choice()
                    || (reason == Outcome::TOO_OLD && case.needs_its_record(choice)) =>
            {
                record(&mut self.sender, &[case.sent.clone().with_reason(reason)])?;
                Ok(Err(reason))
            }
            Ok(Choice::Dismiss) if let Some(card) = case.sent.exception.card => {
                close_on_its_card(&mut self.sender, card, &case.sent).map(|()| ending)
            }
            ending => Ok(ending),
        }
    }

    /// Makes an exception of a remedy that has failed although its choice stands. Returns what to tell the person.
    fn leave_successor(
        &mut self,
        case: &Case,
        choice: Choice,
        reason: Outcome,
    ) -> anyhow::Result<anyhow::Error> {
        let remedy = case.remedy(Some(choice)).with_context(|| refusal(choice, reason))?;
        let sent = remedy.sent.with_reason(reason);
        record(&mut self.sender, std::slice::from_ref(&sent))?;
        Ok(anyhow!("it is now exception {}, `{reason}`: {}", sent.key(), explain(reason)))
    }
}

const SENT_AGAIN: &str = "nothing was done, since that exception has been sent again and is no longer open";

/// Returns the `standing` choice, if that is what was `wished` but for the ID of a posting.
fn expect_alike(case: &Case, standing: Choice, wished: Choice) -> anyhow::Result<Choice> {
    if option(standing) == option(wished) {
        return Ok(standing);
    }
    ensure!(standing != case.own_choice(), SENT_AGAIN);
    bail!("nothing was done, since that exception has been resolved with {}", option(standing))
}

fn refusal(choice: Choice, reason: Outcome) -> String {
    let why = match (choice, reason) {
        (Choice::New(_), Outcome::MAY_BE_CAPTURED) => {
            "a gateway may still capture this payment from the row's hold, and it would be posted twice; give that hold as --purchase \
             with a free --step, after reversing any capture that is this payment, or clearing the row of any that is not"
        }
        (Choice::Purchase(..), Outcome::MAY_BE_CAPTURED) => {
            "its own hold or that purchase has a capture that may be this payment; reverse that capture if it is, or give the row \
             its own hold as --purchase with a free --step"
        }
        (_, Outcome::OVERTAKEN) => {
            "a message of its own step has posted this payment, which would be posted twice; give its own ID and step, or --dismiss"
        }
        (Choice::Purchase(..), Outcome::UNKNOWN_HOLD) => {
            "its account has had no purchase and no hold with that ID; check the ID, or give --new for a purchase of its own"
        }
        (_, Outcome::ALREADY_POSTED) => {
            "that step has just such an event already; give a free step, or --dismiss if this is its copy"
        }
        (_, Outcome::ID_CONFLICT) => {
            "its reference has been posted, or that step has another such event; --dismiss it if it is a copy, or else give a free \
             step, or have the network correct a reference that it has used twice"
        }
        (_, Outcome::RESOLVED) => {
            "just such an event of that step has been resolved; give another step, or --dismiss"
        }
        (_, Outcome::NOTHING_TO_REVERSE) => {
            "it would take nothing back from that step; give the step of the message that it reverses, or --dismiss"
        }
        (_, Outcome::LEDGER_FULL) => "its shard has no memory left for the choice; raise `account_memory`",
        _ => explain(reason),
    };
    format!("nothing was done, since {why} (`{reason}`)")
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
