//! What the protocol tells, as lines of the log.

use protocol::{Drain, DrainBlocker, Event};
use router::Aftermath;
use types::MemberId;

use crate::NodeError;

/// A member has failed, and its process goes on for the others.
pub(crate) fn log_failure(member: MemberId, aftermath: Aftermath, error: &NodeError) {
    let (role, shard) = (if member.replica.is_witness() { "witness" } else { "replica" }, member.shard.0);
    let next = match aftermath {
        Aftermath::Withdraws => "this spare is only a witness until it is restarted",
        Aftermath::Restarts | Aftermath::ProcessEnds => "it will be started again",
    };
    tracing::error!(event = "member_failed", "the {role} of shard {shard} has stopped, and {next}: {error}");
}

/// The field `event` is for programs, and stays the same when the words change. A process may have many witnesses, so
/// each of those names its shard.
pub(crate) fn log(member: MemberId, event: &Event) {
    let witness_of = member.replica.is_witness().then_some(member.shard.0);
    let name: &str = event.into();
    match event {
        Event::Adopted { epoch, members, reason } => {
            tracing::info!(
                event = name,
                witness_of,
                epoch = epoch.0,
                members = members.to_string(),
                reason,
                "{event}"
            )
        }
        Event::Draining(Drain::Staying(why)) if *why != DrainBlocker::Gateways => {
            tracing::warn!(
                event = name,
                witness_of,
                "{event}; a second SIGTERM stops it all the same, and loses no answer"
            )
        }
        _ if event.is_alarm() => tracing::error!(event = name, witness_of, "{event}"),
        _ => tracing::info!(event = name, witness_of, "{event}"),
    }
    _ = pause::at(format_args!("event-{name}"), event);
}
