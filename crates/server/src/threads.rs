//! Starting threads.

use std::{panic, process, thread};

use net::host::Priority;

use crate::NodeError;

/// Starts a thread that nobody joins. Linux shows the first 15 bytes of its name. Its lines of the log name the same node as the caller's.
pub(crate) fn spawn(
    name: &str,
    priority: Priority,
    work: impl FnOnce() + Send + 'static,
) -> Result<(), NodeError> {
    let node = tracing::Span::current();
    let started = thread::Builder::new().name(name.to_owned()).spawn(move || {
        priority.adopt();
        node.in_scope(work);
    });
    started.map(drop).map_err(NodeError::Resources)
}

/// A panic is a broken invariant, and a node must not carry on with one thread fewer, in any build.
pub(crate) fn stop_process_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));
}
