//! Sending the ledger's command that resolves an exception, with the archive's records where the ledger has forgotten its own.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use archive::{Archive, Settlement};
use client::{Decision, Reply};
use types::{AccountId, Annotations, Choice, Late, Lineage, Outcome, Resolution, Resolving, ResolvingMode};

use super::Case;
use crate::bulk::{Sender, patiently};
use crate::clear::account_of_each_shard;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);

/// The choice that stands for an exception, or why there is none.
pub(super) type Ending = Result<Choice, Outcome>;

/// One command, through all its attempts.
struct Attempt<'a> {
    case: &'a Case,
    account: AccountId,
    command: Resolving,
    was_declined: bool,
    ending: Option<Ending>,
}

/// Has every shard decide each of these commands, which need no account. Returns all the answers.
pub(super) fn send_to_every_shard(
    sender: &mut Sender,
    commands: &[(Resolving, Annotations)],
) -> anyhow::Result<Vec<Decision>> {
    let (mut reached, mut answers) = (BTreeMap::new(), Vec::new());
    // A split may come between the search and the command.
    while !commands.is_empty()
        && let shards = account_of_each_shard(sender)?
        && shards != reached
    {
        let to = |&account| commands.iter().map(move |(command, it)| (account, command.clone(), *it));
        answers = send_as_is(sender, &Vec::from_iter(shards.values().flat_map(to)))?;
        reached = shards;
    }
    Ok(answers)
}

/// Has each account's shard decide a command that needs no records.
pub(super) fn send_as_is(
    sender: &mut Sender,
    commands: &[(AccountId, Resolving, Annotations)],
) -> anyhow::Result<Vec<Decision>> {
    let answers = sender.settle(
        commands,
        |_| 0,
        |client, id, (account, command, annotations)| {
            client.with_annotations(annotations).send(command.request(*account, id, &mut Vec::new()))
        },
    )?;
    Ok(answers.into_iter().map(|it| it.decision).collect())
}

/// Has each case's shard do as chosen. The feed then has whichever choice stands.
pub(super) fn send_choices(
    sender: &mut Sender,
    archive: &Archive,
    mode: ResolvingMode,
    choices: &[(Case, Choice)],
) -> anyhow::Result<Vec<Ending>> {
    let mut attempts = Vec::new();
    for &(ref case, choice) in choices {
        let command = case.command(mode, choice);
        let account = case.account.context("an exception's card leads to no account")?;
        attempts.push(Attempt { case, account, command, was_declined: false, ending: None });
    }
    let mut gained_at = Instant::now();
    while let mut open = Vec::from_iter(attempts.iter_mut().filter(|it| it.ending.is_none()))
        && !open.is_empty()
    {
        let replies = sender.settle_once(&open, |client, it| {
            let is_row = it.case.names_hold();
            let client = client.with_annotations(&Annotations { is_row, ..it.case.sent.reference() });
            client.send(it.command.request(it.account, client.new_id(), &mut Vec::new()))
        })?;
        if replies.iter().any(|reply| reply.outcome() == Outcome::ARCHIVE_BEHIND) {
            thread::sleep(BETWEEN_ATTEMPTS);
        }
        for (attempt, reply) in open.iter_mut().zip(replies) {
            attempt.ending = match reply {
                Reply::Decided(decision) => match Resolution::in_answer(&decision.payload) {
                    Some(standing) => Some(Ok(standing.choice)),
                    // This is the remedy's answer, and the feed has the remedy. The command's repeat adds the choice.
                    None if decision.is_ok() || attempt.may_have_counted() => None,
                    None => Some(Err(decision.outcome)),
                },
                Reply::Refused(Outcome::TOO_OLD | Outcome::ARCHIVE_BEHIND) => {
                    attempt.bring_records(sender, archive, reply.outcome())?
                }
                reply => Some(Err(reply.outcome())),
            };
        }
        if open.iter().any(|it| it.ending.is_some()) {
            gained_at = Instant::now();
        }
        ensure!(
            gained_at.elapsed() < Sender::TIMEOUT,
            "the archive is behind the ledger; see that `clockwork archive` runs, and run this again"
        );
    }
    Ok(attempts.into_iter().filter_map(|it| it.ending).collect())
}

impl Case {
    /// The command that makes this choice, without any records. A choice that stands already is not questioned again.
    pub(super) fn command(&self, mode: ResolvingMode, choice: Choice) -> Resolving {
        let resolution = Resolution { key: self.key, choice };
        let mut command = Resolving::new(mode, resolution, self.sent.purchase, &self.sent.exception);
        // One reason hides the other, and the person has been told both.
        let is_both = self.sent.exception.reason == Outcome::TOO_OLD && self.was_in_conflict;
        command.knows_conflict |= self.resolution.is_some() || is_both;
        command
    }
}

impl Attempt<'_> {
    /// An event may count although it is not `ok`, as when it finds no room or nothing to reverse. One more attempt tells.
    fn may_have_counted(&mut self) -> bool {
        !std::mem::replace(&mut self.was_declined, true)
    }

    /// Adds what the archive has, after this `refusal`. Returns the ending if no further attempt could change it.
    fn bring_records(
        &mut self,
        sender: &mut Sender,
        archive: &Archive,
        refusal: Outcome,
    ) -> anyhow::Result<Option<Ending>> {
        let mut settle = |choice| {
            let Some(remedy) = self.case.remedy(choice) else { return anyhow::Ok(None) };
            Ok(sender.ask_archive(archive, &[remedy.order.request()])?.pop())
        };
        let (choice, reason) = (self.command.resolution.choice, self.case.sent.exception.reason);
        let brought = |it: &Resolving| (it.mode, it.own_record.is_some(), it.remedys_record.is_some());
        let (before, own, remedys) = (brought(&self.command), settle(None)?, settle(Some(choice))?);
        let behind = Some(Settlement::Reply(Reply::Refused(Outcome::ARCHIVE_BEHIND)));
        if own == behind || remedys == behind {
            thread::sleep(BETWEEN_ATTEMPTS);
            return Ok(None);
        }
        // Whoever chooses for an exception that is `too_old` knows that it may have been posted.
        let is_vouched = !self.case.needs_its_record(choice)
            || reason == Outcome::TOO_OLD
            || self.case.resolution.is_some();
        match own.filter(|_| self.command.note == 0) {
            // A shard that refuses it even with its record may lack a choice of release 0.3.
            Some(Settlement::Send(late))
                if is_vouched && refusal == Outcome::TOO_OLD && self.command.own_record.is_some() =>
            {
                (self.command.mode, self.command.own_record) = (ResolvingMode::Vouch, Some(late));
            }
            Some(Settlement::Send(late)) => self.command.own_record = Some(late),
            Some(Settlement::Reply(Reply::Decided(_))) => {
                // It has been applied as it was sent, which the feed is now to say.
                (self.command.mode, self.command.resolution.choice) =
                    (ResolvingMode::Keep, self.command.own_choice());
                return Ok(None);
            }
            _ if is_vouched => {
                (self.command.mode, self.command.own_record) =
                    (ResolvingMode::Vouch, self.remains(sender, archive)?);
            }
            _ => {}
        }
        match remedys {
            Some(Settlement::Send(late)) => self.command.remedys_record = Some(late),
            Some(Settlement::Reply(Reply::Decided(first))) if first.outcome != Outcome::OVERFLOW => {
                return Ok(Some(Err(Outcome::ALREADY_POSTED)));
            }
            _ => {}
        }
        Ok((refusal == Outcome::TOO_OLD && brought(&self.command) == before).then_some(Err(refusal)))
    }

    /// A person's word stands only for what the archive has lost. The ledger checks the choice against the rest.
    fn remains(&self, sender: &mut Sender, archive: &Archive) -> anyhow::Result<Option<Late>> {
        let Resolving { purchase, note: 0, .. } = self.command else { return Ok(None) };
        let lineage =
            sender.settle([&self.account], |_| 0, |client, _, &it| client.send(Lineage::request(it)))?;
        let remains = patiently(|| archive.remains_of(self.account, purchase, &lineage[0].decision))?;
        // The ledger takes no word about an ID whose time the archive has yet to pass.
        Ok(remains.filter(|it| purchase.millis() < it.complete_before_millis))
    }
}
