//! What a transcript says of one command.
//!
//! It has only what an operator would remember afterward, and no times, slots or epoch numbers. A node's lines
//! are grouped, as the order between nodes depends on chance.

use protocol::Event;
use types::{Grid, NodeSet};

use crate::world::Observation;

/// The epochs that began, and then what each node reported. A line is not repeated.
pub fn summarize(grid: Grid, observations: &[Observation]) -> Vec<String> {
    let (mut epochs, mut reports) = (Vec::new(), Vec::new());
    for observation in observations {
        match observation {
            Observation::Epoch(shard, members) => epochs.push((*shard, *members)),
            Observation::Event(node, event) => {
                let report = describe(event).map(|what| (*node, what));
                reports.extend(report.filter(|report| !reports.contains(report)));
            }
        }
    }
    epochs.sort_by_key(|(shard, _)| *shard);
    epochs.dedup();
    reports.sort_by_key(|(node, _)| *node);
    let reports = reports.into_iter().map(|(node, what)| format!("{} {what}", grid.name(node)));
    epochs
        .into_iter()
        .map(|(_, members)| format!("new epoch with {}", names(grid, members)))
        .chain(reports)
        .collect()
}

fn describe(event: &Event) -> Option<String> {
    Some(match event {
        Event::Damaged { .. } => "finds its data folder damaged".to_owned(),
        Event::Corruption { .. } => "finds corruption on its disk".to_owned(),
        Event::Stuck(why) => format!("cannot change epoch: {why}"),
        Event::Unhealthy(why) => format!("is unhealthy: {why}"),
        Event::TooFarBehind { .. } => "gives up its disk, as it is too far behind".to_owned(),
        Event::Copying { .. } => "copies a checkpoint".to_owned(),
        Event::Unpinned(joiners) => format!("stops keeping its log for {joiners}"),
        Event::RetransmissionsLost { .. } => "suspects that long datagrams are lost".to_owned(),
        Event::Drained { .. } => "has drained".to_owned(),
        _ if event.is_alarm() => event.to_string(),
        _ => return None,
    })
}

pub fn names(grid: Grid, nodes: NodeSet) -> String {
    nodes.iter().map(|node| grid.name(node)).collect::<Vec<_>>().join(" ")
}
