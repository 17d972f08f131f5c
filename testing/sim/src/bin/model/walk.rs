//! Random runs of a model that has too many states to search. They prove nothing, but reach much deeper.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rayon::prelude::*;
use stateright::{Expectation, Model};
use types::ReplicaSet;

use crate::search::Findings;

pub type Random = Xoshiro256PlusPlus;

/// A model that can be walked through.
pub trait Walk: Model<Action: Clone + Send + std::fmt::Debug> + Sync {
    /// What a walk keeps besides the state, to make its steps fit together.
    type Course;

    /// How many steps a walk tries.
    const LENGTH: usize;

    fn set_out(&self, random: &mut Random) -> Self::Course;

    /// Whatever else a step needs to be possible, if `next_state` takes that for granted.
    fn allows(&self, _state: &Self::State, _step: &Self::Action) -> bool {
        true
    }

    /// What a reader should know of the step that led from one state to the `next`.
    fn remark(&self, state: &Self::State, next: &Self::State) -> Option<String>;

    /// A step to try, which need not be possible.
    fn pick(
        &self,
        state: &Self::State,
        course: &mut Self::Course,
        random: &mut Random,
    ) -> Option<Self::Action>;
}

/// Each of `nodes`, with these `odds`.
pub fn some_of(nodes: ReplicaSet, odds: f64, random: &mut Random) -> ReplicaSet {
    nodes.filter(|_| random.random_bool(odds))
}

struct Run<M: Model> {
    steps: Vec<M::Action>,
    witnessed: BTreeSet<&'static str>,
    broken: Option<&'static str>,
}

/// Takes one walk for each of the `seeds`. What it finds does not depend on the number of threads.
pub fn walk<M: Walk>(model: &M, seeds: std::ops::Range<u64>) -> Findings {
    const BATCH: usize = 256;
    let (mut states, mut witnessed, mut broken) = (0, BTreeSet::new(), None);
    for first in seeds.clone().step_by(BATCH) {
        let batch = first..seeds.end.min(first + BATCH as u64);
        for run in batch.into_par_iter().map(|seed| walk_once(model, seed)).collect::<Vec<_>>() {
            states += run.steps.len();
            witnessed.extend(run.witnessed);
            broken = broken.or(run.broken.map(|promise| (promise, run.steps)));
        }
        if broken.is_some() {
            break;
        }
    }
    let names = model.properties().into_iter().map(|it| it.name);
    Findings {
        states,
        witnessed: names.filter(|name| witnessed.contains(name)).collect(),
        broken: broken.map(|(promise, steps)| (promise, describe(model, shorten(model, promise, steps)))),
    }
}

fn walk_once<M: Walk>(model: &M, seed: u64) -> Run<M> {
    let mut random = Random::seed_from_u64(seed);
    let mut course = model.set_out(&mut random);
    follow(model, M::LENGTH, |state| model.pick(state, &mut course, &mut random))
}

/// Tries so many steps, passes over those that are not possible, and stops at a broken promise.
fn follow<M: Walk>(model: &M, tries: usize, mut pick: impl FnMut(&M::State) -> Option<M::Action>) -> Run<M> {
    let (mut state, mut properties) = (model.init_states().remove(0), model.properties());
    let mut run = Run { steps: Vec::new(), witnessed: BTreeSet::new(), broken: None };
    for _ in 0..tries {
        let Some(step) = pick(&state).filter(|step| model.allows(&state, step)) else { continue };
        let Some(next) = model.next_state(&state, step.clone()) else { continue };
        state = next;
        run.steps.push(step);
        properties.retain(|it| {
            let (holds, is_promise) = ((it.condition)(model, &state), it.expectation == Expectation::Always);
            run.broken = run.broken.or((is_promise && !holds).then_some(it.name));
            is_promise || !holds || !run.witnessed.insert(it.name)
        });
        if run.broken.is_some() {
            break;
        }
    }
    run
}

/// Leaves out stretches of `steps`, for as long as the rest still break the `promise`.
fn shorten<M: Walk>(model: &M, promise: &str, mut steps: Vec<M::Action>) -> Vec<M::Action> {
    let without = |steps: &[M::Action], from: usize, to: usize| {
        let mut rest = steps[..from].iter().chain(&steps[to..]).cloned();
        let run = follow(model, steps.len(), |_| rest.next());
        (run.broken == Some(promise)).then_some(run.steps)
    };
    let stretches =
        |count| (0..count).flat_map(move |from| (from + 1..=count).rev().map(move |to| (from, to)));
    while let Some(shorter) = stretches(steps.len()).find_map(|(from, to)| without(&steps, from, to)) {
        steps = shorter;
    }
    steps
}

fn describe<M: Walk>(model: &M, steps: Vec<M::Action>) -> String {
    let (mut state, mut text) = (model.init_states().remove(0), String::new());
    for step in steps {
        text += &format!("  {}\n", model.format_action(&step));
        let next = model.next_state(&state, step).expect("the run has taken this step");
        text.extend(model.remark(&state, &next).map(|remark| format!("    > {remark}\n")));
        state = next;
    }
    text
}
