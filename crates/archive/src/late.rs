//! The archive's part in a request that the ledger has refused as `too_old`.
//!
//! What the archive has is final, so a retry of that is answered from here. What it lacks may have been decided since it was
//! last written, which only the ledger can tell. So the archive never says "no": it says what it has and how far it reaches, and
//! the ledger decides or refuses.
//!
//! Both hold only while the archive has the ledger's own history, which it has not between an accepted loss and its repair. So each
//! late request begins with a read of its shard's [`Lineage`].

use client::feed::FeedPosition;
use client::{Decision, Reply};
use types::{
    Branch, FollowUp, Kind, Late, LateStep, Lineage, NodeId, Outcome, Position, ProfileKey, Request,
    RequestId,
};

use crate::manifest::Manifest;
use crate::{Archive, ArchiveError, History, Placement, Result};

/// What to do with a request that is too old for the ledger alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Settlement {
    /// Give it this: its first answer, `id_conflict`, or `too_old` if the archive does not reach back to it. Or `archive_behind`, if the
    /// archive is not known to have the ledger's history.
    Reply(Reply),
    /// [Wrap](Late::wrap) it in this, and send it with an issuer's certificate.
    Send(Late),
}

impl Archive {
    /// `lineage` is the ledger's reply to [`Lineage::request`] for the request's account. After an error, refuse the request
    /// as `archive_behind`.
    pub fn settle(&self, request: &Request, lineage: &Reply) -> Result<Settlement> {
        let refusal = |outcome| Ok(Settlement::Reply(Reply::Refused(outcome)));
        let Reply::Decided(read) = lineage else { return refusal(Outcome::ARCHIVE_BEHIND) };
        self.with_manifest(|manifest| {
            let mut history = self.history_in(manifest, request.account, request.id)?;
            ProfileKey::in_answer(&read.payload).inspect(|key| key.reveal(request, &mut history.changes));
            let Some(branch) = shared_branch(manifest, read) else { return refusal(Outcome::ARCHIVE_BEHIND) };
            if history.changes.iter().any(|change| change.position.slot <= manifest.unconfirmed_through) {
                return refusal(Outcome::TOO_OLD);
            }
            Ok(match history.settle(request, branch) {
                Settlement::Send(late) if request.id.has_whole_second() => {
                    let late = match Placement::repeated_by(request, &history.changes) {
                        Some(placement) => self.add_placement(manifest, read, request, placement, late)?,
                        None => late,
                    };
                    Settlement::Send(self.add_namesakes(manifest, read, request, &history, late)?)
                }
                settlement => settlement,
            })
        })
    }

    /// A card network may have sent the same message with another time.
    fn add_namesakes(
        &self,
        manifest: &Manifest,
        lineage: &Decision,
        request: &Request,
        own: &History,
        late: Late,
    ) -> Result<Late> {
        if !own.changes.is_empty() {
            return Ok(late.with_namesakes(request, &own.changes));
        }
        let [day_before, half_a_year_before] = [FollowUp::FAR_REPEAT_MILLIS, FollowUp::REACH_MILLIS]
            .map(|millis| RequestId::new(request.id.millis().saturating_sub(millis), 0));
        let &Request { account, id, .. } = request;
        let has_found = |late: &Late| late.approval.is_some() || late.is_ambiguous;
        // Only the latest that is like it counts, so most of a large archive need not be read if there is one.
        let near =
            late.with_namesakes(request, &self.namesakes_in(manifest, account, id, day_before.millis())?);
        if request.kind.base() != Kind::FIND_ORIGINAL || has_found(&near) {
            return Ok(near);
        }
        let namesakes = self.far_namesakes(manifest, lineage, (account, id), half_a_year_before.millis())?;
        let far = late.with_namesakes(request, &namesakes);
        if has_found(&far) {
            return Ok(far);
        }
        // To ask for half a year would have a new archive refuse, for as long, every repeat whose first copy was lost.
        let [is_ambiguous, is_young] =
            [day_before, half_a_year_before].map(|it| own.coverage.begins_too_late_for(it));
        Ok(Late { is_ambiguous, is_young, ..far })
    }

    /// The ID under which to send a request that the ledger has refused as `too_old`, for an [ambiguous](Late::is_ambiguous) word.
    /// See [`Request::repeat_in_its_place`]. `lineage` is as for [`Self::settle`].
    pub fn repeat_in_place_of(
        &self,
        request: &Request,
        undone: Option<u64>,
        lineage: &Reply,
    ) -> Result<Result<RequestId, Outcome>> {
        let Reply::Decided(read) = lineage else { return Ok(Err(Outcome::ARCHIVE_BEHIND)) };
        self.with_manifest(|manifest| {
            if shared_branch(manifest, read).is_none() {
                return Ok(Err(Outcome::ARCHIVE_BEHIND));
            }
            let namesakes = self.namesakes_in(manifest, request.account, request.id, request.id.millis())?;
            Ok(request.repeat_in_its_place(undone, &namesakes).ok_or(Outcome::TOO_OLD))
        })
    }

    /// Fails unless the archive has the history of the shard that gave this answer to [`Lineage::request`].
    pub fn expect_history(&self, lineage: &Decision) -> Result<()> {
        let unconfirmed = || ArchiveError::Unconfirmed(FeedPosition::from(lineage.position).shard());
        self.with_manifest(|manifest| shared_branch(manifest, lineage).map(drop).ok_or_else(unconfirmed))
    }
}

/// The branch that vouches for all that the archive has of a shard, if that shard has it too.
pub(crate) fn shared_branch(manifest: &Manifest, lineage: &Decision) -> Option<Branch> {
    let read = manifest.lineages.get(FeedPosition::from(lineage.position).shard().index())?;
    let (branch, theirs) = (read.at(manifest.complete_slot)?, Lineage::decode(&lineage.payload).ok()?);
    theirs.has(branch).then_some(branch)
}

impl History {
    fn settle(&self, request: &Request, branch: Branch) -> Settlement {
        Settlement::Reply(match LateStep::of(request, &self.changes, self.coverage.through.time, branch) {
            LateStep::Answered { change, payload } => Reply::Decided(Decision {
                outcome: change.outcome,
                position: Position {
                    slot: change.position.slot,
                    place: change.position.place.cast_unsigned(),
                },
                balance: change.balance,
                payload,
                // The feed does not record which node gave the answer, and a retry may get it from any.
                node: NodeId(0),
            }),
            LateStep::Conflict => Reply::Refused(Outcome::ID_CONFLICT),
            LateStep::Send(_) if self.coverage.begins_too_late_for(request.id) => {
                Reply::Refused(Outcome::TOO_OLD)
            }
            LateStep::Send(late) => return Settlement::Send(late),
        })
    }
}
