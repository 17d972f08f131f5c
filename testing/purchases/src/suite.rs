//! Which stories are searched, and without which rules.

use rayon::prelude::*;
use types::planted::Bug;
use types::{EventClass, Step};

use crate::search::search;
use crate::stories;
use crate::story::Story;

/// A rule that is left out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// One of the ledger's or of `cards`. The caller plants it, on its own thread.
    Planted(Bug),
    /// Each increment and shipment has a step of its own.
    StepNumbers,
    /// A row has the step of its messages.
    RowSharingItsStep,
    /// A reversal is kept although its step has no other event yet.
    KeepingEarlyReversals,
    /// A sender refuses an archive that has a gap since the ID's time.
    RefusingGaps,
}

impl Removal {
    /// Every one.
    pub const ALL: [Self; 17] = [
        Self::Planted(Bug::IgnoreContent),
        Self::Planted(Bug::MessagesOutrankRow),
        Self::Planted(Bug::RequestOutranksAdvice),
        Self::Planted(Bug::PostLargestPresentment),
        Self::Planted(Bug::OverlookCaptures),
        Self::Planted(Bug::ForgetTheEnd),
        Self::Planted(Bug::HoldOutlivesItsWeek),
        Self::Planted(Bug::ApproveOvertakenRequest),
        Self::Planted(Bug::DecideWithoutRecord),
        Self::Planted(Bug::StaleCopyInHold),
        Self::Planted(Bug::IgnoreMarks),
        Self::Planted(Bug::NoMarkForOldId),
        Self::Planted(Bug::TrustAnyArchive),
        Self::StepNumbers,
        Self::RowSharingItsStep,
        Self::KeepingEarlyReversals,
        Self::RefusingGaps,
    ];

    /// The first breach without this rule, in the short stories that can show it.
    pub fn breach(self) -> Option<String> {
        let wanted = match self {
            Self::Planted(Bug::IgnoreContent) => "one ID for two purchases",
            Self::Planted(Bug::PostLargestPresentment | Bug::OverlookCaptures) => "plain requests",
            _ => "one purchase",
        };
        let (_, mut stories) = suites(4).into_iter().find(|&(name, _)| name == wanted)?;
        stories.sort_by_key(|story| story.messages.len());
        stories.into_iter().find_map(|story| self.search(story))
    }

    fn search(self, story: Story) -> Option<String> {
        let story = story.change_events(|event| match self {
            Self::StepNumbers => event.step = if event.step.is_presentment() { Step::P01 } else { Step::A01 },
            Self::RowSharingItsStep if event.class == EventClass::Row => {
                event.step = Step::from_code(event.step.code() + 10).expect("it is a presentment")
            }
            _ => {}
        });
        search(&story, Some(self)).breach
    }
}

/// The named sets of stories. One purchase has up to `most` messages, and the costlier sets have fewer.
pub fn suites(most: usize) -> Vec<(&'static str, Vec<Story>)> {
    let all = stories::purchases();
    let up_to = |most: usize| all.iter().filter(move |story| story.messages.len() <= most).cloned();
    let (some, few) = (most.min(6), most.min(5));
    let tiny = Vec::from_iter(up_to(3));
    let pairs = |most: usize, second: fn(Story) -> Story, is_id_reused| {
        let with_others = |(number, one): (usize, &Story)| {
            Vec::from_iter(
                tiny[number..].iter().map(|other| one.beside(&second(other.clone()), is_id_reused)),
            )
        };
        tiny.iter().enumerate().flat_map(with_others).filter(|story| story.messages.len() <= most).collect()
    };
    vec![
        ("one purchase", up_to(most).collect()),
        ("one refund", up_to(some).map(Story::into_refund).collect()),
        ("a poor account", up_to(some).map(|story| Story { is_poor: true, ..story }).collect()),
        (
            "fees",
            stories::with_fees().into_iter().flat_map(|story| [story.clone().into_refund(), story]).collect(),
        ),
        ("copies in another currency", up_to(few - 1).map(Story::with_foreign_copies).collect()),
        ("plain requests", stories::plain()),
        ("rows without a step", stories::without_steps()),
        ("two purchases", pairs(few, |story| story, false)),
        ("a purchase and a refund", pairs(few - 1, Story::into_refund, false)),
        ("one ID for two purchases", pairs(few, |story| story, true)),
    ]
}

/// What the searches of some stories come to.
#[derive(Debug, Default)]
pub struct Totals {
    /// How many states they have checked.
    pub states: u64,
    /// How many steps they have tried.
    pub steps: u64,
    /// How many stories had every message answered in some state.
    pub finished: usize,
    /// One for each story that broke a promise.
    pub breaches: Vec<String>,
}

/// Searches the stories on all cores.
pub fn run(stories: &[Story]) -> Totals {
    let mut totals = Totals::default();
    for found in stories.par_iter().with_max_len(1).map(|story| search(story, None)).collect::<Vec<_>>() {
        totals.states += found.states;
        totals.steps += found.steps;
        totals.finished += usize::from(found.is_finished);
        totals.breaches.extend(found.breach);
    }
    totals
}
