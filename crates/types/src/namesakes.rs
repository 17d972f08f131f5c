//! What an archive knows of the other copies of a card network's message.
//!
//! The ID of such a message is a whole second and a hash of its name. A *namesake* is an ID with that name and another time.

use crate::feed::Change;
use crate::{Annotations, FollowUp, Kind, Request, RequestId, Unwrapped};

impl RequestId {
    /// Whether it can be the ID of an ISO 8583 message.
    #[inline]
    pub fn has_whole_second(self) -> bool {
        self.millis().is_multiple_of(1_000)
    }

    /// Whether both can be those of ISO 8583 messages that differ at most in their times.
    pub fn has_name_of(self, other: Self) -> bool {
        self.has_whole_second() && other.has_whole_second() && Self::new(self.millis(), other.0) == self
    }
}

impl Request<'_> {
    /// The hold that it quotes, which was asked for before any copy of this message was sent. One with the message's own name
    /// does not count, as that may be a copy itself.
    pub fn earlier_hold(&self) -> Option<RequestId> {
        self.hold().filter(|hold| hold.has_whole_second() && !hold.has_name_of(self.id))
    }
}

/// The ID that `request` belongs under, by the `changes` of its namesakes. `None` if that cannot be told.
///
/// A later namesake may be a repeat that has overtaken it, or a new payment. The feed says which only since it marks
/// repeats, and that is [asked afterwards](Request::repeat_in_its_place).
pub(crate) fn original_of(
    request: &Request,
    &Annotations { retrieval_number, is_repeat, .. }: &Annotations,
    changes: &[Change],
) -> Option<RequestId> {
    let own = request.id;
    if changes.iter().any(|change| change.id == own) {
        return Some(own);
    }
    let sought = FollowUp::sought_by(request).unwrap_or(*request);
    let is_another = |id: RequestId| {
        let mut its_own = changes.iter().filter(|change| change.id == id);
        let is_before =
            |hold: RequestId| id.millis() < hold.millis() && its_own.clone().all(|it| it.hold != Some(hold));
        let repeats_a_request = request.kind == Kind::FIND_ORIGINAL && is_repeat && id < own;
        sought.earlier_hold().is_some_and(is_before)
            || its_own.any(|change| belongs_to_another(change, &sought, retrieval_number, repeats_a_request))
    };
    match changes.iter().map(|change| change.id).filter(|&id| !is_another(id)).max() {
        None => Some(own),
        Some(latest) if latest > own => None,
        // It may quote a repeat by the type of its original.
        Some(_) if request.kind.is_reversal() => None,
        Some(_) if request.kind != Kind::FIND_ORIGINAL => Some(own),
        Some(latest) => {
            // A reversal does not have the retrieval number of the repeat that it quotes.
            let is_numbered = |it: &Change| it.id == latest && !it.annotations().retrieval_number.is_empty();
            let has_number = !retrieval_number.is_empty()
                || (sought.kind == Kind::FIND_ORIGINAL && changes.iter().any(is_numbered));
            let most =
                if has_number { FollowUp::FAR_REPEAT_MILLIS } else { FollowUp::REPEAT_SECONDS * 1_000 };
            (own.millis() - latest.millis() <= most).then_some(latest)
        }
    }
}

impl Request<'_> {
    /// The repeat that has taken the place of the lost message which this request is about, by the `changes` of its namesakes.
    /// It holds only if the ledger has nothing under the request's own ID either, and so refuses it as `too_old`.
    ///
    /// If its message undoes that one, `undone` is the amount that it states, or 0. The repeat may as well be that of another
    /// payment with the same trace number, so it must have that amount, or failing that the retrieval number.
    pub fn repeat_in_its_place(&self, undone: Option<u64>, changes: &[Change]) -> Option<RequestId> {
        let Unwrapped { request, annotations, .. } = self.unwrapped()?;
        let sought = FollowUp::sought_by(&request).unwrap_or(request);
        let is_later_message = |it: &&Change| it.id > request.id && !is_about_another(it.kind);
        let next = changes.iter().filter(is_later_message).min_by_key(|it| it.id)?;
        let Annotations { is_repeat, retrieval_number, .. } = next.annotations();
        // A reversal may have a retrieval number of its own, or none.
        let has_its_number =
            !retrieval_number.is_empty() && ["", retrieval_number].contains(&annotations.retrieval_number);
        let most =
            if has_its_number { FollowUp::FAR_REPEAT_MILLIS } else { FollowUp::REPEAT_SECONDS * 1_000 };
        let numbers = [retrieval_number, annotations.retrieval_number];
        let is_undone = match undone {
            None => true,
            Some(0) => has_its_number && numbers[0] == numbers[1],
            Some(amount) => next.amount == amount.cast_signed() && (has_its_number || numbers.contains(&"")),
        };
        let is_in_its_place = is_repeat
            && is_undone
            && is_about_another(sought.kind)
            && next.id.millis() - request.id.millis() <= most
            && !belongs_to_another(next, &sought, annotations.retrieval_number, false)
            && changes.iter().all(|it| it.id != request.id);
        is_in_its_place.then_some(next.id)
    }
}

fn is_about_another(kind: Kind) -> bool {
    kind.is_reversal() || kind.is_follow_up()
}

/// A reversal or a follow-up has another message's ID, and says nothing of that one.
fn belongs_to_another(
    change: &Change,
    sought: &Request,
    retrieval_number: &str,
    repeats_a_request: bool,
) -> bool {
    if is_about_another(change.kind) || (is_about_another(sought.kind) && sought.kind != Kind::FIND_ORIGINAL)
    {
        return false;
    }
    let theirs = change.annotations().retrieval_number;
    // The advice of an increment may have placed a hold under this ID, with its own amount. That of a refund may have another.
    let has_its_amount = change.kind == sought.kind
        && !matches!(change.kind, Kind::FORCE_HOLD | Kind::CLOSE_HOLD)
        && (repeats_a_request || !matches!(change.kind, Kind::CREDIT | Kind::POST_REFUND));
    (!theirs.is_empty() && !retrieval_number.is_empty() && theirs != retrieval_number)
        || (has_its_amount && change.amount != sought.amount.cast_signed())
}
