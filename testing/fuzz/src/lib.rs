//! What the fuzzer does with an input. `cargo xtask fuzz` looks for new inputs, and the tests replay the old.
//!
//! Random bytes never get past a checksum, and a decoder that accepts bad values does its harm later, in the
//! code that believes them. So most inputs are not messages but *edits*: the real code makes an honest message
//! or file, the input changes it, the checksums are put right, and the real code has to live with the result.
//! Such inputs are small, and stay useful when a format changes.
//!
//! A target fails by panicking, hanging or taking too much memory. A refusal, an alarm or a `Fatal` is a pass:
//! whoever can forge a member's frames can stop a shard.

mod backups;
mod calls;
mod clearing;
mod cluster;
mod datagram_transport;
mod edit;
mod envelope;
mod feed;
mod files;
mod folder;
mod gateway;
mod ledgers;
mod listeners;
mod metrics;
mod readers;
mod runs;
mod script;
mod tools;
mod voters;

use arbitrary::{Arbitrary, Unstructured};

use crate::cluster::Channel;

/// Runs one input.
pub type Target = fn(&[u8]);

/// Every target, by the name of its corpus.
pub const TARGETS: &[(&str, Target)] = &[
    ("to_node", |input| run(input, gateway::to_node)),
    ("to_gateway", |input| run(input, gateway::to_gateway)),
    ("datagram_transport", |input| run(input, datagram_transport::exchange)),
    ("envelope", |input| run(input, envelope::open)),
    ("frames", |input| run(input, |script| script::play(script, Channel::Frames))),
    ("transfer", |input| run(input, |script| script::play(script, Channel::Transfer))),
    ("folder", |input| run(input, |script| script::play(script, Channel::Folder))),
    ("calls", |input| run(input, calls::receive)),
    ("voters", |input| run(input, voters::run)),
    ("entries", |input| run(input, ledgers::entries)),
    ("checkpoint", |input| run(input, ledgers::checkpoint)),
    ("clearing", |input| run(input, clearing::purchases)),
    ("payloads", clearing::payloads),
    ("feed", |input| run(input, feed::read)),
    ("readers", |input| run(input, readers::call)),
    ("position", tools::position),
    ("accounts", tools::accounts),
    ("clearing_file", tools::clearing_file),
    ("probes", tools::probes),
    ("files", |input| run(input, files::read)),
    ("backup", |input| run(input, backups::read)),
    ("run", |input| run(input, runs::read)),
    ("http", listeners::http),
    ("iso8583", listeners::iso8583),
    ("metrics", metrics::request),
];

/// The target with this name.
pub fn target(name: &str) -> Option<Target> {
    TARGETS.iter().find(|(known, _)| *known == name).map(|&(_, target)| target)
}

fn run<'a, T: Arbitrary<'a>>(input: &'a [u8], body: impl FnOnce(T)) {
    if let Ok(meaning) = T::arbitrary_take_rest(Unstructured::new(input)) {
        body(meaning);
    }
}
