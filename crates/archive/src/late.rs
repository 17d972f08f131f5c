//! The sender's part in a request that the ledger has refused as `too_old`, for an edge and for `clear` alike.
//!
//! What the archive has is final, so a retry of that is answered from here. What it lacks may have been decided since it was
//! last written, which only the ledger can tell. So the archive never says "no": it says what it has and how far it reaches, and
//! the ledger decides or refuses.
//!
//! Both hold only while the archive has the ledger's own history, which it has not between an accepted loss and its repair. So each
//! late request begins with a read of its shard's [`Lineage`](types::Lineage). And the archive's silence means nothing
//! unless it has no gap from the first moment at which that ID can have been decided.

use std::collections::BTreeMap;

use client::feed::Change;
use client::{Decision, Reply};
use types::{
    AccountId, Facts, Instruction, Kind, Late, LateStep, NodeId, Outcome, Position, ProfileKey, Request,
    RequestId, Slot,
};

use crate::{Archive, ArchiveError, Confirmed, Result, View};

/// What to do with a request that is too old for the ledger alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Settlement {
    /// Give it this: its first answer, `id_conflict`, or `too_old` if the archive cannot give its whole record. Or `archive_behind`, if the
    /// archive is not known to have the ledger's history.
    Reply(Reply),
    /// [Wrap](Late::wrap) it in this, and send it with an issuer's certificate.
    Send(Late),
}

const BEHIND: Settlement = Settlement::Reply(Reply::Refused(Outcome::ARCHIVE_BEHIND));
const TOO_OLD: Settlement = Settlement::Reply(Reply::Refused(Outcome::TOO_OLD));

/// The changes that bear on one request.
struct Record {
    changes: Vec<Change>,
    /// The hold whose changes are among them, besides those of the request's own ID.
    hold: Option<RequestId>,
}

impl Archive {
    /// `lineage` is the ledger's reply to [`Lineage::request`](types::Lineage::request) for the request's account. After an error,
    /// refuse the request as `archive_behind`.
    pub fn settle(&self, request: &Request, lineage: &Reply) -> Result<Settlement> {
        let Reply::Decided(lineage) = lineage else { return Ok(BEHIND) };
        Ok(self.settle_all(&[(*request, lineage)])?.remove(0))
    }

    /// The same for many requests, each with its account's lineage, in one pass over the index.
    pub fn settle_all(&self, requests: &[(Request, &Decision)]) -> Result<Vec<Settlement>> {
        match self.settle_at_once(requests) {
            // A record that is too long to be read must not hide the others.
            Err(ArchiveError::TooMany) if requests.len() > 1 => {
                let (first, second) = requests.split_at(requests.len() / 2);
                Ok([self.settle_all(first)?, self.settle_all(second)?].concat())
            }
            Err(ArchiveError::TooMany) => Ok(vec![TOO_OLD]),
            settlements => settlements,
        }
    }

    /// What is left of a record that is `too_old`, if anything is. Only a resolution that has a person's word for the rest may bring it.
    pub fn remains_of(
        &self,
        account: AccountId,
        purchase: RequestId,
        lineage: &Decision,
    ) -> Result<Option<Late>> {
        self.read(|view| {
            let shard = view.confirm(lineage)?;
            let mut changes = match view.records(&[(account, purchase)]) {
                Err(ArchiveError::TooMany) => return Ok(None),
                records => records?.remove(0),
            };
            keep_confirmed(&mut changes, &shard);
            let facts = Facts::of(purchase, &changes);
            Ok((facts != Facts::default()).then(|| Late {
                complete_before_millis: shard.coverage.through.time.millis(),
                branch: shard.branch,
                record: Some((purchase, facts)),
                ..Late::default()
            }))
        })
    }

    fn settle_at_once(&self, requests: &[(Request, &Decision)]) -> Result<Vec<Settlement>> {
        let lineages = BTreeMap::from_iter(requests.iter().map(|&(_, it)| (it.position.shard(), it)));
        self.read(|view| {
            let confirm = |(&shard, lineage): (_, &&Decision)| match view.confirm(lineage) {
                Err(ArchiveError::Unconfirmed(_) | ArchiveError::Starting) => Ok((shard, None)),
                confirmed => Ok((shard, Some(confirmed?))),
            };
            let shards = lineages.iter().map(confirm).collect::<Result<BTreeMap<_, _>>>()?;
            let settlements =
                requests.iter().zip(records(view, requests)?).map(|((request, lineage), record)| {
                    let shard = shards[&lineage.position.shard()].as_ref();
                    let mut settlement = shard.map_or(BEHIND, |shard| record.settle(request, lineage, shard));
                    if let Settlement::Send(late) = &mut settlement {
                        late.unpaid_through = unpaid_through(view, request)?;
                    }
                    Ok(settlement)
                });
            settlements.collect()
        })
    }
}

fn records(view: &View, requests: &[(Request, &Decision)]) -> Result<Vec<Record>> {
    let own = view.records(&Vec::from_iter(requests.iter().map(|(it, _)| (it.account, it.id))))?;
    let record = |((request, _), changes): (_, Vec<_>)| Record {
        hold: LateStep::also_needs(&request, &changes).and_then(RequestId::if_given),
        changes,
    };
    let mut records: Vec<_> = requests.iter().copied().zip(own).map(record).collect();
    let holds =
        requests.iter().zip(&records).filter_map(|((it, _), record)| Some((it.account, record.hold?)));
    let of_holds = view.records(&Vec::from_iter(holds))?;
    for (record, more) in records.iter_mut().filter(|record| record.hold.is_some()).zip(of_holds) {
        record.changes.extend(more);
        record.changes.sort_by_key(|change| change.position);
        record.changes.dedup();
    }
    Ok(records)
}

/// See [`Late::unpaid_through`]. An archive does not know which shard has the payee, so it speaks for all.
fn unpaid_through(view: &View, request: &Request) -> Result<Slot> {
    let instruction = request.unwrapped().and_then(|it| Instruction::parse(&it.request));
    let Some(Instruction::Transfer { to, .. }) = instruction else { return Ok(Slot(0)) };
    let is_its_payment = |change: &Change| {
        (change.kind, change.outcome) == (Kind::DELIVER, Outcome::OK)
            && change.transfer().is_some_and(|it| it.payer == request.account)
    };
    let is_paid = view.records_with_deliveries(&[(to, request.id)])?[0].iter().any(is_its_payment);
    let coverage = view.coverage()?;
    Ok(if is_paid || coverage.begins_too_late_for(request.id) { Slot(0) } else { coverage.through.slot })
}

/// Leaves out the changes that the shard may have lost. Returns whether it has kept all.
fn keep_confirmed(changes: &mut Vec<Change>, shard: &Confirmed) -> bool {
    let count = changes.len();
    changes.retain(|change| change.position.slot > shard.unconfirmed_through);
    changes.len() == count
}

impl Record {
    fn settle(mut self, request: &Request, lineage: &Decision, shard: &Confirmed) -> Settlement {
        let is_confirmed = keep_confirmed(&mut self.changes, shard);
        // An event's first answer is all in its own change, whatever has become of the others.
        if !is_confirmed && request.kind.base() != Kind::EVENT {
            return TOO_OLD;
        }
        ProfileKey::in_answer(&lineage.payload).inspect(|key| key.reveal(request, &mut self.changes));
        let has_gap =
            self.hold.into_iter().chain([request.id]).any(|id| shard.coverage.begins_too_late_for(id));
        let currency = types::Lineage::currency_in(lineage.balance);
        match LateStep::on_account_in(
            currency,
            request,
            &self.changes,
            shard.coverage.through.time,
            shard.branch,
        ) {
            LateStep::Answered { change, payload } => Settlement::Reply(Reply::Decided(Decision {
                outcome: change.outcome,
                position: Position {
                    slot: change.position.slot,
                    place: change.position.place.cast_unsigned(),
                },
                balance: change.balance,
                payload,
                // The feed does not record which node gave the answer, and a retry may get it from any.
                node: NodeId(0),
            })),
            LateStep::Conflict => Settlement::Reply(Reply::Refused(Outcome::ID_CONFLICT)),
            LateStep::Send(_) if has_gap || !is_confirmed => TOO_OLD,
            LateStep::Send(late) => Settlement::Send(late),
        }
    }
}
