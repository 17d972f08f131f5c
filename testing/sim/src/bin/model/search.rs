//! Running one search, of any of the models.

use std::hash::Hash;
use std::time::Duration;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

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

/// Searches breadth first, until every state is seen, a promise is broken or the time is up.
pub fn search<M>(model: M, threads: usize) -> Findings
where
    M: Model<State: Hash + Send + Sync + Clone + PartialEq, Action: std::fmt::Debug + Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let properties = model.properties();
    let names = |kind| properties.iter().filter(move |it| it.expectation == kind).map(|it| it.name);
    let checker = model
        .checker()
        .threads(threads)
        .timeout(TIME_LIMIT)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let mut found = checker.discoveries();
    let describe = |step| format!("  {}\n", checker.model().format_action(&step));
    let broken = names(Expectation::Always).find_map(|name| found.remove_entry(name));
    Findings {
        states: checker.unique_state_count(),
        witnessed: names(Expectation::Sometimes).filter(|name| found.contains_key(name)).collect(),
        broken: broken.map(|(name, path)| (name, path.into_actions().into_iter().map(describe).collect())),
    }
}
