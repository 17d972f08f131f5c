//! What a transcript says of one command.
//!
//! It has only what an operator would remember afterward, and no times, slots or epoch numbers. A node's lines
//! are grouped, as the order between nodes depends on chance.

use protocol::Event;
use types::{Grid, NodeSet};

use crate::world::{Observation, Roles, name_of_member};

/// The epochs that began, and then what each node reported. A line is not repeated.
pub fn summarize(grid: Grid, observations: &[Observation]) -> Vec<String> {
    let (mut epochs, mut reports) = (Vec::new(), Vec::new());
    for observation in observations {
        match observation {
            Observation::Epoch(roles) => epochs.push((roles.shard, describe_roles(grid, roles))),
            Observation::Event(member, event) => {
                let report = describe(event).map(|what| (*member, what));
                reports.extend(report.filter(|report| !reports.contains(report)));
            }
        }
    }
    epochs.sort_by_key(|(shard, _)| *shard);
    epochs.dedup();
    reports.sort_by_key(|&(member, _)| (grid.node(member.replica, member.shard), member));
    let reports =
        reports.into_iter().map(|(member, what)| format!("{} {what}", name_of_member(grid, member)));
    epochs.into_iter().map(|(_, line)| line).chain(reports).collect()
}

fn describe_roles(grid: Grid, roles: &Roles) -> String {
    let others = [("witness", roles.witnesses), ("retired", roles.retired), ("recruited", roles.recruits)];
    let others = others.iter().filter(|(_, them)| grid.spares > 0 && !them.is_empty());
    let others: String = others.map(|&(role, them)| format!("; {role}: {}", names(grid, them))).collect();
    format!("new epoch with {}{others}", names(grid, roles.replicas))
}

fn describe(event: &Event) -> Option<String> {
    Some(match event {
        Event::Damaged { .. } => "finds its data folder damaged".to_owned(),
        Event::Corruption { .. } | Event::Rewritten { .. } => "finds corruption on its disk".to_owned(),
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
