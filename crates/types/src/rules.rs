//! What is valid under each version of the ledger's rules, and what a router passes on.
//!
//! Released rules never change: a log is replayed by later programs, and by earlier ones until an upgrade is finalized. So the
//! kinds and reasons of each version are listed here by number. Giving a name to a new one makes it valid under none of them.

use crate::{
    Budgets, CardRequest, Errand, Event, Exception, Instruction, Kind, Outcome, Request, Resolution,
    Resolving, RulesVersion, Unwrapped, Version,
};

impl RulesVersion {
    /// Whether a request can have this [base](Kind::base) kind.
    fn has_kind(self, kind: Kind) -> bool {
        let since = match kind.0 {
            1..=28 | 30..=32 | 40..=45 | 56..=58 | 62 | 63 => Self::FIRST,
            59 => Self::CHECKED,
            33..=37 => Self::RELEASE_0_5,
            _ => return false,
        };
        self >= since
    }

    /// Whether an exception can be recorded with this reason.
    fn has_reason(self, reason: Outcome) -> bool {
        let since = match reason.0 {
            0..=27 | 64..=71 | 74 | 80..=88 | 90 | 91 => Self::FIRST,
            92 => Self::RELEASE_0_5,
            _ => return false,
        };
        self >= since
    }
}

impl<'a> Request<'a> {
    /// Whether its kind, amount and payload make sense under these `rules`. That takes no ledger to tell, so an invalid request
    /// can be refused wherever it is first seen.
    #[inline(always)]
    pub fn is_valid_under(&self, rules: RulesVersion) -> bool {
        self.is_plain_authorization() || self.is_valid_in_general(rules)
    }

    #[inline(never)]
    fn is_valid_in_general(self, rules: RulesVersion) -> bool {
        let Some(Unwrapped { request, annotations, .. }) = self.unwrapped() else { return false };
        let may_be_described =
            rules >= RulesVersion::SPLITS && !matches!(request.kind, Kind::OPEN | Kind::WRITE_PROFILE);
        match Event::parse(&request) {
            _ if !rules.has_kind(request.kind) => false,
            _ if request.kind.is_errand() => Errand::parse(&self).is_some(),
            _ if annotations.has_description() && !may_be_described => false,
            event
                if annotations.least_part > 0
                    && (rules < RulesVersion::CHECKED || event.is_none_or(|it| !it.up_to)) =>
            {
                false
            }
            Some(_) if request.payload.len() > Event::BYTES && rules < RulesVersion::CHECKED => false,
            Some(_) if rules < RulesVersion::RELEASE_0_6 && Event::padded_in(&request).is_some() => false,
            Some(event) => annotations.currency.is_some() || !event.needs_currency(),
            None => request.is_valid_unwrapped(rules),
        }
    }

    #[inline(always)]
    fn is_valid_unwrapped(self, rules: RulesVersion) -> bool {
        let amount = self.amount.cast_signed();
        match self.kind {
            Kind::AUTHORIZE | Kind::CREDIT => self.payload.is_empty() && amount > 0,
            Kind::LINK_CARD | Kind::BLOCK_CARD | Kind::UNBLOCK_CARD | Kind::READ_CARD => {
                CardRequest::parse(&self).is_some()
            }
            kind if kind.is_read() || kind == Kind::REVERSE => self.payload.is_empty(),
            Kind::RAISE_BUDGETS => Budgets::parse(&self).is_some(),
            Kind::EXCEPTION => Exception::parse(&self).is_some_and(|it| rules.has_reason(it.reason)),
            // A copy on an account's shard is what an earlier release's `resolve` sends before it posts without that shard's checks.
            Kind::RESOLVE => Resolution::parse(&self)
                .is_some_and(|it| rules < RulesVersion::CHECKED || it.key.0 == self.account.0),
            Kind::RESOLVE_EVENT => Resolving::parse(&self).is_some_and(|it| Some(rules) >= it.mode.since()),
            Kind::OPEN => self.payload.split_first_chunk().is_some_and(|(&limit, profile)| {
                amount >= i64::from_le_bytes(limit) && profile.len() <= Self::MAX_PROFILE_BYTES
            }),
            Kind::WRITE_PROFILE => (1..=Self::MAX_PROFILE_BYTES).contains(&self.payload.len()),
            _ => Instruction::parse(&self).is_some(),
        }
    }

    /// Whether a router may pass it on, after [its own rewriting](Self::sent_by), while the cluster uses these `rules`.
    ///
    /// It must be valid, and still fit in a log once it is [for a retry only](Self::for_retry_only). An event must
    /// [name its purchase](crate::RequestId::if_given), whoever sends it.
    #[inline(always)]
    pub fn is_admissible_under(&self, rules: RulesVersion) -> bool {
        self.is_plain_authorization() || self.is_admissible_in_general(rules)
    }

    #[inline(never)]
    fn is_admissible_in_general(self, rules: RulesVersion) -> bool {
        let longest = self.payload.len() + usize::from(self.kind.0 & Kind::ANNOTATED == 0);
        longest <= Self::MAX_PAYLOAD_BYTES
            && !self.kind.is_errand()
            && self.is_valid_in_general(rules)
            && (self.kind.base() != Kind::EVENT || self.id.if_given().is_some())
    }

    /// Whether it is admissible under the version `in_use`, or may become so when that rises.
    pub fn is_admissible_from(&self, in_use: Version) -> bool {
        (in_use.0..=Version::CURRENT.0).any(|it| self.is_admissible_under(Version(it).rules()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, Annotations, EventClass, Late, RequestId, Step};

    fn request(kind: u8, payload: &[u8]) -> Request<'_> {
        Request { kind: Kind(kind), id: RequestId(7), account: AccountId(1), amount: 5, payload }
    }

    /// Its kind and payload in the log, if it gets there.
    fn logged(request: Request, sender: &str, rules: RulesVersion) -> Option<(u8, Vec<u8>)> {
        let buffer = &mut Vec::new();
        let sent = request.sent_by(sender, buffer);
        sent.is_admissible_under(rules).then(|| (sent.kind.0, sent.payload.into()))
    }

    #[test]
    fn an_empty_text_never_reaches_the_log() {
        let logged = |payload| logged(request(65, payload), "till", RulesVersion::FIRST);
        let euros_and_an_empty_merchants_name = [1, 0xd2, 0x43, 0];
        assert_eq!(logged(&euros_and_an_empty_merchants_name), Some((65, vec![1, 0xd2, 0x03])));
        assert_eq!(logged(&[0b1100, 0, 0]), Some((1, vec![])));
    }

    #[test]
    fn a_request_may_yet_be_admitted_only_if_the_version_in_use_or_a_later_one_takes_it() {
        let [first, second] = &mut [Vec::new(), Vec::new()];
        let new_in_16 = Resolving::list(0).request(AccountId(1), RequestId(1), first);
        let resolution = Resolution { key: crate::ExceptionKey(2), choice: crate::Choice::Dismiss };
        let gone_in_16 = resolution.request(Some(AccountId(1)), RequestId(1), second);
        let from = |it: Request| [Version::SPLITS, Version::CHECKED].map(|from| it.is_admissible_from(from));
        assert!(!new_in_16.is_admissible_under(RulesVersion::SPLITS));
        assert_eq!(
            [new_in_16, gone_in_16, request(29, &[])].map(from),
            [[true; 2], [true, false], [false; 2]]
        );
    }

    #[test]
    fn a_least_part_needs_rules_9_and_an_event_that_may_be_approved_in_part() {
        let least =
            Annotations { currency: crate::Currency::new(978), least_part: 3, ..Annotations::default() };
        let is_logged = |request: Request, rules| {
            let logged = logged(request.annotate(&least, &mut Vec::new()), "till", rules);
            logged.map(|(kind, payload)| self::request(kind, &payload).split().unwrap().1.least_part)
                == Some(3)
        };
        let event = |up_to, rules| {
            let event = Event { up_to, ..Event::new(Step::P01, EventClass::Request, 5) };
            is_logged(event.request(AccountId(1), RequestId::new(1, 0), &mut [0; _]), rules)
        };
        assert!(event(true, RulesVersion::CHECKED) && !event(true, RulesVersion::SPLITS));
        assert!(!event(false, RulesVersion::CHECKED) && !is_logged(request(1, &[]), RulesVersion::CHECKED));
    }

    #[test]
    fn an_event_with_an_id_of_zeros_is_not_admitted() {
        let row = Event::new(Step::P01, EventClass::Row, 5);
        let is_admitted =
            |id| row.request(AccountId(1), id, &mut [0; _]).is_admissible_under(RulesVersion::FIRST);
        assert_eq!([RequestId(0), RequestId::new(1, 0)].map(is_admitted), [false, true]);
    }

    #[test]
    fn whatever_is_admitted_can_be_encoded_with_its_author_and_for_a_retry_only() {
        let (late, name) = (Late { leaving: 1, ..Late::default() }, "n".repeat(Annotations::MAX_NAME_BYTES));
        let annotations = Annotations { on_behalf_of: &name, ..Annotations::default() };
        let is_admitted = |profile: usize| {
            let [payload, first, second, third] = &mut [vec![0; 8 + profile], vec![], vec![], vec![]];
            let open = late.wrap(request(Kind::OPEN.0, payload).annotate(&annotations, first), second);
            assert!(open.is_admissible_under(RulesVersion::CURRENT));
            let logged = logged(open, &name, RulesVersion::CURRENT);
            logged.map(|(kind, payload)| request(kind, &payload).for_retry_only(third).encode(&mut vec![]))
        };
        assert_eq!((3_900..=Request::MAX_PROFILE_BYTES).filter_map(is_admitted).count(), 164);
    }
}
