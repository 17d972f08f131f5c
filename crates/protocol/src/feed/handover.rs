//! The feed is part of a copy, so a replica that has lost its place keeps its folder until the members have that too.
//!
//! They fetch it like any other part that they lack. This side only looks, again and again, whether they have finished.

use std::collections::{BTreeMap, BTreeSet};

use storage::Job;
use types::feed::Ranges;
use types::{Configuration, Epoch, ReplicaId, ReplicaSet};

use super::survey::Survey;
use crate::context::{Context, Pace};
use crate::{CallId, CopyReply};

/// Tells its look at its own files from those that are made for other replicas.
pub const HANDOVER_READER: u64 = u64::MAX;

#[derive(Default)]
enum Step {
    #[default]
    Resting,
    Listing,
    Listed(Ranges),
    Surveying(Ranges, Survey),
    Done,
}

#[derive(Default)]
pub struct Handover {
    step: Step,
    /// The epoch that the step is about.
    epoch: Epoch,
    pace: Pace,
    is_needed: bool,
}

impl Handover {
    /// Whether the folder has nothing of the feed that `min_copies` machines lack, among the members of `epoch`.
    pub fn is_done(&self, epoch: Epoch) -> bool {
        matches!(self.step, Step::Done) && self.epoch == epoch
    }

    /// Whether the last look found that they lack some.
    pub fn is_needed(&self) -> bool {
        self.is_needed
    }

    /// Once a slot. `members` has the machine of each replica that it hears as a member.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        configuration: &Configuration,
        members: &BTreeMap<ReplicaId, u32>,
    ) {
        let heard: ReplicaSet = members.keys().copied().collect();
        self.step = match std::mem::take(&mut self.step) {
            Step::Resting if self.pace.allows(cx.awake) => {
                self.epoch = configuration.epoch;
                cx.run(Job::ListFeed { reader: HANDOVER_READER, ended: configuration.ended.clone() });
                Step::Listing
            }
            step @ (Step::Resting | Step::Listing) => step,
            _ if self.epoch != configuration.epoch => Step::Resting,
            Step::Listed(own) if own.is_empty() => Step::Done,
            Step::Listed(own) => Step::Surveying(own, Survey::new(cx, heard, self.epoch)),
            Step::Surveying(own, survey) if survey.is_over(cx, heard) => {
                let covering = survey.answers.iter().filter(|(_, theirs)| theirs.covers(&own));
                let machines: BTreeSet<_> = covering.filter_map(|(member, _)| members.get(member)).collect();
                self.is_needed = machines.len() < configuration.settings.min_copies.into();
                self.pace.rest_until(cx.awake + cx.timing.rest);
                if self.is_needed { Step::Resting } else { Step::Done }
            }
            step => step,
        };
    }

    /// Its own files may yet get more blocks, so what it has found out counts for nothing.
    pub fn start_over(&mut self) {
        if !matches!(self.step, Step::Listing) {
            self.step = Step::Resting;
        }
    }

    pub fn handle_listed(&mut self, own: Ranges) {
        self.step = Step::Listed(own);
    }

    pub fn handle_reply(&mut self, call: CallId, reply: Option<&CopyReply>) {
        if let Step::Surveying(_, survey) = &mut self.step {
            survey.handle_reply(call, reply);
        }
    }
}
