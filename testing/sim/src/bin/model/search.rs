//! Running one search, of any of the models.

use std::hash::Hash;
use std::time::Duration;

use stateright::{Checker, CheckerBuilder, Expectation, HasDiscoveries, Model};

/// What a search found.
pub struct Findings {
    pub states: usize,
    /// The names of the things that happened in some state.
    pub witnessed: Vec<&'static str>,
    /// A promise that was broken, and the steps that led there.
    pub broken: Option<(&'static str, String)>,
}

/// Every search is finite. One that a change has made far larger is cut off after this, if it has more than one thread.
pub const TIME_LIMIT: Duration = Duration::from_secs(3_600);

/// A model whose states and steps a search can handle.
pub trait Searchable:
    Model<State: Hash + Send + Sync + Clone + PartialEq, Action: std::fmt::Debug + Clone + PartialEq>
    + Send
    + Sync
    + 'static
{
}

impl<M> Searchable for M where
    M: Model<State: Hash + Send + Sync + Clone + PartialEq, Action: std::fmt::Debug + Clone + PartialEq>
        + Send
        + Sync
        + 'static
{
}

/// Searches breadth first, until every state is seen, a promise is broken or the time is up.
pub fn search<M: Searchable>(model: M, threads: usize) -> Findings {
    findings(builder(model, threads).spawn_bfs())
}

/// The same, depth first. That keeps few states in memory, but comes to a broken promise by a long way, so the shortest is then looked for.
pub fn search_in_depth<M: Searchable>(model: impl Fn() -> M, threads: usize) -> Findings {
    let found = findings(builder(model(), threads).spawn_dfs());
    if found.broken.is_none() {
        return found;
    }
    Some(search(model(), threads)).filter(|it| it.broken.is_some()).unwrap_or(found)
}

fn builder<M: Searchable>(model: M, threads: usize) -> CheckerBuilder<M> {
    model.checker().threads(threads).timeout(TIME_LIMIT).finish_when(HasDiscoveries::AnyFailures)
}

fn findings<M: Searchable>(checker: impl Checker<M>) -> Findings {
    let checker = checker.join();
    let properties = checker.model().properties();
    let names = |kind| properties.iter().filter(move |it| it.expectation == kind).map(|it| it.name);
    let mut found = checker.discoveries();
    let describe = |step| format!("  {}\n", checker.model().format_action(&step));
    let broken = names(Expectation::Always).find_map(|name| found.remove_entry(name));
    Findings {
        states: checker.unique_state_count(),
        witnessed: names(Expectation::Sometimes).filter(|name| found.contains_key(name)).collect(),
        broken: broken.map(|(name, path)| (name, path.into_actions().into_iter().map(describe).collect())),
    }
}
