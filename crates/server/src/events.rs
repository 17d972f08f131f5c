//! What the protocol tells, as lines of the log.

use protocol::{Drain, DrainBlocker, Event};

/// The field `event` is for programs, and stays the same when the words change.
pub(crate) fn log(event: &Event) {
    let name: &str = event.into();
    match event {
        Event::Adopted { epoch, members, reason } => {
            tracing::info!(event = name, epoch = epoch.0, members = members.to_string(), reason, "{event}")
        }
        Event::Draining(Drain::Staying(why)) if *why != DrainBlocker::Gateways => {
            tracing::warn!(
                event = name,
                "{event}; a second SIGTERM stops it all the same, and loses no answer"
            )
        }
        _ if event.is_alarm() => tracing::error!(event = name, "{event}"),
        _ => tracing::info!(event = name, "{event}"),
    }
}
