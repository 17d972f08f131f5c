//! How the nodes of a process leave together.
//!
//! A process ends as a whole. So when one of its nodes is asked to drain, all do, and the process ends once all are out. But a shard may
//! be unable to spare one of them, while another is out already. Two such processes could wait for each other for ever, each with the
//! last replica of one shard. So a drain that is held back is put off: all nodes serve again, and begin anew when no shard needs one.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

/// What a node says of itself while its process means to leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
    /// Nothing stands in its way.
    Free,
    /// It does not drain, and a shard could not spare it.
    Needed,
    /// It drains, and a shard has long been unable to spare it.
    HeldBack,
    Out,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Unasked,
    Draining,
    PutOff,
    Ended,
}

#[derive(Debug)]
struct Shared {
    phase: AtomicU8,
    /// By node.
    readiness: Box<[AtomicU8]>,
}

/// One node's part in it. Any of them may move the process on to its next phase.
#[derive(Debug)]
pub(crate) struct Departure {
    shared: Arc<Shared>,
    own: usize,
}

impl Departure {
    /// One for each of so many nodes.
    pub(super) fn of(nodes: usize) -> impl Iterator<Item = Self> {
        let readiness = (0..nodes).map(|_| (Readiness::Free as u8).into()).collect();
        let shared = Arc::new(Shared { phase: (Phase::Unasked as u8).into(), readiness });
        (0..nodes).map(move |own| Self { shared: Arc::clone(&shared), own })
    }

    fn is_in(&self, phase: Phase) -> bool {
        self.shared.phase.load(SeqCst) == phase as u8
    }

    fn step(&self, from: Phase, to: Phase) {
        _ = self.shared.phase.compare_exchange(from as u8, to as u8, SeqCst, SeqCst);
    }

    pub(crate) fn ask(&self) {
        self.step(Phase::Unasked, Phase::Draining);
    }

    pub(crate) fn is_asked(&self) -> bool {
        !self.is_in(Phase::Unasked)
    }

    /// Whether every node should drain just now.
    pub(crate) fn is_under_way(&self) -> bool {
        self.is_in(Phase::Draining) || self.has_ended()
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.is_in(Phase::Ended)
    }

    /// Takes this node's word, and draws the conclusion from all.
    pub(crate) fn report(&self, own: Readiness) {
        self.shared.readiness[self.own].store(own as u8, SeqCst);
        let count =
            |it: Readiness| self.shared.readiness.iter().filter(|said| said.load(SeqCst) == it as u8).count();
        let (out, held_back) = (count(Readiness::Out), count(Readiness::HeldBack));
        if out == self.shared.readiness.len() {
            self.step(Phase::Draining, Phase::Ended);
        } else if out > 0 && held_back > 0 {
            self.step(Phase::Draining, Phase::PutOff);
        }
        if held_back + count(Readiness::Needed) == 0 {
            self.step(Phase::PutOff, Phase::Draining);
        }
    }
}
