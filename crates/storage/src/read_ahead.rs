//! Makes the next items on other threads while those before are used: parts that are read, or blocks that are encoded.

use std::sync::mpsc;
use std::thread;

/// How many items each source may have ready.
const DEPTH: usize = 8;

/// Gives `consume` an item from each source in turn, until one has none. If `threaded`, each source runs
/// ahead on a thread of its own; the items and their order are the same either way.
#[allow(clippy::disallowed_methods, reason = "a simulated disk allows no threads")]
pub(crate) fn read_ahead<T: Send, R>(
    threaded: bool,
    sources: Vec<impl Iterator<Item = T> + Send>,
    consume: impl FnOnce(&mut dyn Iterator<Item = T>) -> R,
) -> R {
    if !threaded {
        return consume(&mut in_turn(sources));
    }
    thread::scope(|scope| {
        let mut receivers = Vec::new();
        for mut source in sources {
            let (sender, receiver) = mpsc::sync_channel(DEPTH);
            // A send fails once `consume` has returned, which ends the thread.
            scope.spawn(move || source.all(|item| sender.send(item).is_ok()));
            receivers.push(receiver.into_iter());
        }
        consume(&mut in_turn(receivers))
    })
}

fn in_turn<I: Iterator>(mut sources: Vec<I>) -> impl Iterator<Item = I::Item> {
    (0..sources.len()).cycle().map_while(move |index| sources[index].next())
}
