//! Bugs planted on purpose, at least one for each rule of the protocol, to prove that the checkers would notice.
//!
//! Without the `planted-bugs` feature [`Bug::is_planted`] is the constant `false`, and the code that it
//! guards is not compiled in. Only the simulator and the model ask for the feature.

/// A way to break one numbered rule of `docs/protocol.md`, or the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    /// Rule 1: a copy takes a late lane's slot to be empty.
    SilenceIsEmpty,
    /// Rule 2: a lane frames commands in a slot that it has already closed.
    ReopenSlot,
    /// Rule 3: a lane answers from one copy, which applied the slot before it was committed.
    AnswerBeforeCommit,
    /// Rule 4: digests that disagree are ignored.
    IgnoreDigests,
    /// Rule 5: one machine's wall clock sets a new epoch's ledger time, forward or backward.
    TrustOneClock,
    /// Rule 6: joiners alone may make up a shard's new copies.
    JoinersAlone,
    /// Rule 7: a swap whose reply was lost is taken to have won.
    AssumeSwapWon,
    /// Rule 8: a restarted process takes up its old membership.
    RestartKeepsMembership,
    /// Rule 9: a joiner does not trim its log by the cuts.
    NoTrimming,
    /// Rule 9: what was applied ahead of a cut is not undone.
    NoUndo,
    /// Rule 10: a cold start does not wait for every copy of the last epoch.
    ColdStartFromAnyDisk,
    /// Rule 10: a cold start does not wait for copies outside the proposer's own grid.
    OverlookRemovedCopies,
    /// Rule 11: corruption in the log is taken for a torn tail.
    TruncateCorruption,
    /// Rule 12: IDs are forgotten without moving the horizon.
    ForgetWithoutHorizon,
    /// The feed takes what was applied ahead of its commit.
    FeedAhead,
    /// The feed's reader takes slots that one epoch closed empty to be empty in the next.
    IdleAcrossEpochs,
    /// A checkpoint is published although the feed behind it is not durable.
    FeedNotSynced,
}

#[cfg(feature = "planted-bugs")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Plants `bug` in all code that runs on this thread, in place of any earlier one.
#[cfg(feature = "planted-bugs")]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

impl Bug {
    /// Whether a test has planted this bug on this thread.
    #[inline(always)]
    pub fn is_planted(self) -> bool {
        #[cfg(feature = "planted-bugs")]
        return PLANTED.get() == Some(self);
        #[cfg(not(feature = "planted-bugs"))]
        false
    }
}
