//! Bugs planted on purpose, at least one for each rule of the protocol, to prove that the checkers would notice.
//! Past bugs are planted again in the same way, to prove that their scenarios in `testing/sim/scenarios` catch them.
//!
//! Without the `planted-bugs` feature [`Bug::is_planted`] is the constant `false`, and the code that it
//! guards is not compiled in. Only the simulator and the model ask for the feature.

/// A way to break one numbered rule of `docs/internals/protocol.md` or the feed, or to revert a fix in `journal/bugs/early-bugs.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[cfg_attr(feature = "planted-bugs", derive(strum::EnumString))]
pub enum Bug {
    /// Rule V1: any majority of voters is a quorum, as in plain Paxos.
    TrustRestartedVoters,
    /// Rule V2: a voter that has restarted during a round counts in it.
    RoundOutlivesRestart,
    /// Rule V3: a quorum may have any number of blank voters.
    CountEveryBlankVoter,
    /// Rule V4: a voter forgets its votes when it is shown the record that it already has.
    AnyRecordClearsVotes,
    /// Rule V5: a record is read as current although its successor has been accepted.
    ReadOverlooksAccepted,
    /// Rule V6: most voters are enough to begin a chain.
    BeginWithMostVoters,
    /// Rule V8: a voter is dropped once most have missed it, although another reaches it.
    MostVotersDropOne,
    /// Rule U3: entries get the program's newest rules, whatever their epoch's version.
    NewestRulesInEveryEpoch,
    /// Rule 23: a split is decided although a recruit's disk is short of the cut.
    SplitShortOfCut,
    /// Rule 24: an accepted loss goes on from a log that ends before a split.
    LossUndoesSplit,
    /// Rule 25: a debt is delivered although its slot is not checked.
    DeliverUnchecked,
    /// Rule 25: an errand is carried out in the slot of its cause, or before.
    ErrandBeforeCause,
    /// Rule 25: a debt that is delivered again is credited again.
    IgnoreReceipts,
    /// Rule 25: a payer gets its money back because a delivery has failed.
    ReturnAfterTimeout,
    /// Rule 25: the retry of a transfer that was returned gets `ok`.
    ForgetReturn,
    /// Rule 25: a busy ledger is lent again at once, before a courier has read its debts.
    LoansStarveCourier,
    /// Rule 1: a replica takes a late sequencer's slot to be empty.
    SilenceIsEmpty,
    /// Rule 2: a sequencer frames commands in a slot that it has already closed.
    ReopenSlot,
    /// Rule 3: a sequencer answers from one replica, which applied the slot before it was committed.
    AnswerBeforeCommit,
    /// Rule 4: digests that disagree are ignored.
    IgnoreDigests,
    /// Rule 4: a member tells of its pledge before its disk has synced that.
    PledgeBeforeSync,
    /// Rule 4: a replay is held only to records.
    ReplayIgnoresPledges,
    /// Rule 5: one machine's wall clock sets a new epoch's ledger time, forward or backward.
    TrustOneClock,
    /// Rule 5: the local monotonic clock carries other machines' readings forward.
    CarryReadingsForward,
    /// Rule 5: a member whose slot clock was set back waits for the slots that it has closed.
    WaitForClosedSlots,
    /// Rule 5: the arbiter's clock counts as a machine of its own, wherever it runs.
    CountArbitersMachineTwice,
    /// Rule 5: a replica takes the older of two readings of a machine, such as its own witness's, for that machine's.
    HeedOwnOlderReading,
    /// Rule 5: machines that ran through an outage do not vouch for its length.
    NobodyVouches,
    /// Rule 5: a steady clock vouches for a wall time that it has not reached.
    AnySteadyClockVouches,
    /// Rule 5: a short jump of the slot clock counts as time that has passed.
    JumpsCountAsTime,
    /// Rule 5: an idle shard logs no entries for its calendar.
    IdleShardLogsNothing,
    /// Rule 5: a slot clock that is behind its own log waits for that.
    ClockStaysBehindLog,
    /// Rule 14: after a cold start the slots go on as far as the wall clocks say, even if those were set back.
    GuessByWallClocksAlone,
    /// Rule 14: after a cold start the other shards leave the guess to the first.
    OnlyFirstShardGuesses,
    /// Rule 14: while no member is heard, all follow the first node, although another has guessed further.
    FollowFirstGuess,
    /// Rule 14: a node offers to be a member before the others can have heard its guess.
    JoinRightAfterGuess,
    /// Rule 14: after a cold start a replica guesses from its own log, and not from the voters' mark.
    GuessByOwnLogAlone,
    /// Rule 14: a member that wakes from a long pause listens for running members, and takes no notice of the mark.
    WakerIgnoresMark,
    /// Rule 14: it goes beyond the mark, and answers there before the voters know.
    WakerKeepsGuessToItself,
    /// Rule 14: a process that was paused in an iteration sends its datagrams before it has noticed that.
    SendBeforeNoticingPause,
    /// Rule 14: a waker takes a heartbeat that waited in its paused sender for the word of a running member.
    OldHeartbeatEndsWaking,
    /// Rule 14: a waker hides its slot clock until it answers, so those that wake together do not hear each other.
    WakersHideFromEachOther,
    /// Rule 14: a member takes no notice of a pause that is within `crash_after`.
    PauseWithinCrashIsShort,
    /// Rule 5: a member that wakes closes slots before the machines that ran on can vouch for its pause.
    WakerGoesByOldReadings,
    /// Rule 5: a steady clock that is a little slow does not vouch for the time that it shows.
    SlowClockVouchesForNothing,
    /// Rule 5: short stalls do not carry other machines' readings forward.
    StallsAreNoTime,
    /// Rule 14: a cold start uses its guess so soon that a member can miss it in a short pause.
    GuessWithinShortPause,
    /// Rule 14: the voters hear how far the slots have come only when an epoch begins.
    MarkOnlyInSwaps,
    /// Rule 14: they hear it only from members, and so some time after a cold start has begun to answer.
    MarkOnlyInReads,
    /// Rule 14: a voter with an empty disk does not get the mark from the others.
    StewardPassesNoMark,
    /// Rule 4: a pledge holds back checkpoints even after another replica's has shown it to be wrong.
    ExcusedPledgeHoldsBack,
    /// Rule 4: a joiner whose pledge differs from its replay waits for a record that its log has no space for.
    JoinerInDoubtNeverCopies,
    /// Rule 14: pacers do not learn that a shard which follows them is far ahead.
    PacersIgnoreFollowers,
    /// Rule 4: a spare's replica whose replay differs tells its shard that the replicas disagree.
    DifferingReplayIsHeard,
    /// Rule 4: a spare whose replay has differed goes on offering to be a replica.
    SilentSpareIsRecruited,
    /// Rule 4: a joiner is ready before it has replayed what it has fetched to catch up.
    ReadyBeforeReplay,
    /// The members seal for a hung disk although the shard commits, and nobody can stand in.
    SealForIndispensableDisk,
    /// A member that alone throttles the shard for its checkpoint is never slow.
    SlowCheckpointIsHeeded,
    /// Rule 18: a retired replica goes on copying from a hung disk, although a witness continues its own log.
    CopyFromHungDisk,
    /// It does so unless the witness that continues its log is a member.
    HungSourceOutranksRetiredWitness,
    /// Rule 5: the silence of all other clocks ends a member's doubt about its slot clock.
    SilenceEndsDoubt,
    /// Rule 5: so does a voter's clock that was read before the call, and perhaps before the machine was suspended.
    EarlierReadingEndsDoubt,
    /// Rule 14: a member goes on by its own slot clock after a long pause.
    TrustClockAfterPause,
    /// Rule 14: a request that arrives while a member sets its clock after a pause is placed by what that clock showed then.
    TrustArrivalWhileListening,
    /// Rule 6: joiners alone may make up a shard's new replicas.
    JoinersAlone,
    /// Rule 7: a swap whose reply was lost is taken to have won.
    AssumeSwapWon,
    /// Rule 7: a lost configuration is rebuilt without the word of every node.
    RebuildWithoutEveryNode,
    /// Rule 7: a lost configuration is rebuilt on the word of a node whose disk is damaged.
    RebuildFromDamagedDisk,
    /// Rule 7: a node that has told the operator its newest configuration still takes a late reply of the old arbiter.
    HeedOldArbiter,
    /// Rule 20: members that are cut off from all others answer on.
    AnswerWithoutLease,
    /// Rule 20: after an accepted loss, the new members answer while the old ones' lease may still run.
    AnswerBeforeFence,
    /// Rule 20: an accepted loss does without members that need no lease, from a folder that is no longer listed.
    LossFromAnyFolder,
    /// An accepted loss cannot go on from a replica that has lost its place.
    DisplacedCopyIsUseless,
    /// A replica that is to be moved gets no recruit while it serves.
    DrainBeforeCopy,
    /// A spare keeps its place in a replica set that has been removed.
    RemovedPlaceKeepsSpare,
    /// A member says that it serves although it knows of a later epoch, or commits nothing.
    ServeWithoutProgress,
    /// Rule 8: a restarted process takes up its old membership.
    RestartKeepsMembership,
    /// Rule 9: a joiner does not trim its log by the cuts.
    NoTrimming,
    /// Rule 9: what was applied speculatively past a cut is not undone.
    NoUndo,
    /// Rule 10: a cold start does not wait for every replica of the last epoch.
    ColdStartFromAnyDisk,
    /// Rule 10: a cold start does not wait for replicas outside the proposer's own grid.
    OverlookRemovedReplicas,
    /// Rule 10: the loss of a replica is accepted although it answers the operator.
    GiveUpRunningReplica,
    /// Rule 10: a shard goes on from a shorter log than the operator was shown.
    LoseMoreThanAccepted,
    /// Rule 10: the consent to a loss also counts in later epochs.
    ConsentOutlivesEpoch,
    /// Rule 10: a joiner takes entries that were fetched before an accepted loss gave them up.
    FetchWhatWasGivenUp,
    /// Rule 11: corruption in the log is taken for a torn tail.
    TruncateCorruption,
    /// Rule 12: an ID that has been forgotten is taken for a new one, as if there were no horizon.
    ForgetWithoutHorizon,
    /// Rule 12: a decision under an old ID leaves no mark for a late request to find.
    NoMarkForOldId,
    /// Rule 12: a late request is decided although the ledger's memory does not reach back to the archive's end.
    TrustAnyArchive,
    /// Money that is given back becomes available although the account has arrears.
    SkipArrears,
    /// A refund is credited as soon as it is authorized.
    SpendPendingRefund,
    /// A reversal gives back what a partial reversal has already given.
    ForgetPartialReversal,
    /// Purchases, Rule 1: an event is a repeat of any other with its step and class.
    IgnoreContent,
    /// Purchases, Rule 2: a row counts only for a step that has had no message.
    MessagesOutrankRow,
    /// Purchases, Rule 2: what we approved stands, whatever the network's advice says.
    RequestOutranksAdvice,
    /// Purchases, Rule 3: only the largest presentment is posted.
    PostLargestPresentment,
    /// Purchases, Rule 3: a row does not look for a capture that may be the same payment.
    OverlookCaptures,
    /// Purchases, Rule 4: a hold that has ended comes back with the next event.
    ForgetTheEnd,
    /// Purchases, Rule 4: so does one that has expired.
    HoldOutlivesItsWeek,
    /// Purchases, Rule 5: a request is approved although its step has an event.
    ApproveOvertakenRequest,
    /// Purchases, Rule 6: a purchase that the ledger has forgotten is taken to have no events.
    DecideWithoutRecord,
    /// Purchases, Rule 6: a hold's copy of its record is not kept up to date.
    StaleCopyInHold,
    /// Purchases, Rule 7: what was decided since the archive's end is not looked for.
    IgnoreMarks,
    /// Purchases, Rule 9: a row is posted although another step has its reference.
    PostReferenceAgain,
    /// Purchases, Rule 9: a row that a person has had posted elsewhere leaves its reference free.
    ForgetMovedReference,
    /// Purchases, Rule 9: a person can have a reference posted again.
    PersonOverrulesReference,
    /// Purchases, Rule 10: a new row needs no step and no reference.
    TakeVagueRow,
    /// Purchases, Rule 10: a stored row without a reference casts no doubt on a new one.
    TrustVagueRow,
    /// Purchases, Rule 11: an account does not heed what was dismissed on an unknown card.
    DismissalStaysWithCard,
    /// Purchases, Rule 12: a restored shard takes events before it has the earlier choices.
    SkipTheWait,
    /// Purchases, Rule 12: a shard takes the events of purchases whose earlier choices have expired.
    SkipTheFloor,
    /// Purchases, Rule 13: a row is posted on an account that has not had its hold.
    ClearAnyHold,
    /// Purchases, Rule 13: a person can give a row a purchase that has no record.
    ResolveIntoNothing,
    /// Purchases, Rule 14: a row that a person has posted elsewhere no longer counts in its own purchase.
    ForgetMovedRow,
    /// Purchases, Rule 14: a person can post a row elsewhere although its own purchase has paid it.
    MovePaidRow,
    /// Rule 13: a router reports a refusal although an earlier attempt went unanswered.
    RefuseAfterLostAttempt,
    /// Rule 13: a replica takes requests under a session that it has given up.
    TakeAnySession,
    /// Rule 14: a sequencer places a command in a slot that had ended before the command arrived.
    PlaceBeforeArrival,
    /// Rule 14: a replica answers without waiting for its clock to pass the slot's end by the skew bound.
    ReleaseEarly,
    /// Rule 16: an epoch that evicts a member begins with a copy too few.
    EvictWithoutWitness,
    /// Rule 16: a witness is named although it lacks entries up to the cut.
    NameWitnessShortOfCut,
    /// Rule 16: two members on one machine count as two copies.
    CountOneMachineTwice,
    /// An epoch answers although all its members are in one site (Rule 22).
    CopiesShareSite,
    /// Rule 16: a sequencer answers without its witnesses' confirmations.
    AnswerWithoutWitness,
    /// Rule 17: a cold start does not wait for the witnesses of the last epoch.
    ColdStartWithoutWitness,
    /// Rule 18: a member that leaves is not retired.
    RetireNobody,
    /// Rule 18: a witness that leaves is not retired.
    RetireNoWitness,
    /// Rule 18: a retired replica clears its disk to copy a checkpoint.
    RetiredGivesUpDisk,
    /// Rule 18: a witness overwrites entries that a retired replica lacks.
    WitnessDropsStretch,
    /// Rule 18: a retired witness begins a new stretch.
    ListedWitnessSkips,
    /// Rule 18: a witness begins a new stretch before it has saved the one that was closed.
    ClosedStretchIsDropped,
    /// Rule 19: a witness whose disk was wiped during the epoch is believed in a cold start.
    TrustWipedWitness,
    /// A witness whose base has just moved judges its ring by the old base, and stays full.
    FullAfterBaseMoved,
    /// Rule 18: a witness keeps entries that no retired replica needs.
    BaseNeverMoves,
    /// A witness logs more beyond the commit than a replica's log can take.
    WitnessOutrunsReplicas,
    /// A standby keeps the log that it has, whatever `witness_bytes` says.
    WitnessKeepsOldSize,
    /// A retired replica copies a checkpoint beside its own although its disk's budget has no room for both.
    CopyBeyondBudget,
    /// Sequencers heed a joiner's throttle however long their requests have waited.
    JoinerStopsShard,
    /// A disk counts as hung only while the log waits for it.
    OnlyLogsHang,
    /// Any datagram from a router proves that it reaches a replica which misses a member.
    ShortDatagramsProveReach,
    /// No witness seals for an only member replica that is cut off from the routers and from a replica that is ready.
    CutOffReplicaStays,
    /// Any datagram from a router proves that such a replica is not cut off.
    ShortDatagramsKeepOnlyReplica,
    /// The same, but only for the replica that could take its place.
    JoinerGoesByShortDatagrams,
    /// The datagram transport delivers a batch that has come before.
    DeliverPayloadTwice,
    /// The datagram transport does not send a lost batch again.
    NeverRetransmitPayload,
    /// A router gives a closed connection's index to another while answers for the first are still to come.
    ReuseConnectionIndex,
    /// A router does not free the in-flight cost of an answer whose connection has closed.
    LeakCostOfClosedConnection,
    /// The feed takes what was applied speculatively, before its commit.
    FeedAhead,
    /// The feed's reader takes a shard that has nothing new to be level with the others (Rule 15).
    IdleShardIsLevel,
    /// A checkpoint is published although the feed behind it is not durable.
    FeedNotSynced,
    /// The feed's files are read only when somebody asks for them.
    FeedNotScrubbed,

    /// A node fetches from a peer before it has read the arbiter's configuration.
    FetchBeforeConfiguration,
    /// A member's disk that is short of the last cut fetches up to it.
    OldDiskFetches,
    /// Entries whose epoch the configuration has forgotten are trimmed, although the last cut contains them.
    TrimPastForgottenCut,
    /// A joiner installs a checkpoint of an epoch that it does not know.
    InstallLaterCheckpoint,
    /// A node with no log goes by the configuration in its damaged folder.
    RebuildBeforeConfiguration,
    /// A source reads even its newest entries from disk.
    ReadTailFromDisk,
    /// A node clears its disk whenever it is told that the entries after its end are gone.
    GiveUpListedDisk,
    /// A new cluster does not wait for a node that is still making its log.
    StartWithoutAllLogs,
    /// A log that is full of entries which a peer has yet to confirm counts as a hung disk.
    FullLogIsHungDisk,
    /// A node that is still heard is evicted before the reports have settled.
    EvictOnFirstReport,
    /// An epoch that evicts one node admits another that has not waited out its back-off.
    AdmitWhileEvicting,
    /// A proposer applies its own back-off to a joiner that another member has sealed for.
    BackOffInEveryPlan,
    /// A process that has drained counts as alive for the whole failure timeout.
    DrainedStaysAlive,
    /// A member goes on keeping its log for a joiner that has drained, or has been admitted.
    PinOutlivesJoiner,
    /// A member keeps entries for a joiner only in its ring.
    NoBacklogForJoiners,
    /// A member whose log is full takes a joiner's checkpoint away, although a witness has the entries behind it.
    UnpinBesideWitness,
    /// A member keeps the checkpoint of a joiner that is left to a witness, however much of its disk that takes.
    PinBeyondBudget,
    /// Members keep no entries for a retired witness that is away and has no room for a replica.
    NoBacklogForRetiredWitness,
    /// A replica that begins to copy beside its own files leaves its backlog's files where they are.
    BacklogOutlivesItsLog,
    /// The wait for a joiner's last sync does not grow when it is missed.
    FixedWaitForJoiner,
    /// A joiner discards at each new epoch whatever it has fetched or asked for.
    DiscardFetchedAtNewEpoch,
    /// A joiner says that it is not ready while it applies what it has fetched.
    BusyJoinerNotReady,
    /// A joiner counts its gain in bytes of commands, and eases its throttle after any gain.
    EaseThrottleOnAnyGain,
    /// A joiner whose source keeps letting go of its checkpoint does not slow the shard.
    NoThrottleForLostReplicas,
    /// A joiner begins its copy again from another replica as soon as its source is away for a moment.
    CopierLeavesSourceAtOnce,
    /// A joiner may fetch less than one frame in a round trip.
    FetchLessThanAFrame,
    /// A joiner may fetch only a few blocks of the log in a round trip.
    FetchFewBlocks,
    /// No part of any old checkpoint is removed while a joiner copies one.
    JoinerKeepsAllGarbage,
    /// Old parts are removed only while no checkpoint is under way.
    NoCleanupBetweenCheckpoints,
    /// A retransmission that was lost is sent just once more.
    RetransmitOnce,
    /// One datagram may be as large as the receiver's whole window.
    PieceFillsWindow,
    /// A link sends all that the receiver has space for, whatever the path carries.
    FloodLink,
    /// A sender whose retransmissions keep being lost does not pad its heartbeats.
    NoPathProbe,
    /// An idle path counts as working as long as heartbeats come over it.
    UntriedPathCounts,
    /// A node blames its own path by the number of peers that miss it, even if they are all on one machine.
    BlameCountsEveryPeer,
    /// A node blames its own path by the number of machines that miss it, even if they are all in one site.
    BlameCountsEveryMachine,
    /// A path that once lost long datagrams counts as broken for ever.
    PathVerdictNeverLapses,
    /// A sequencer queues more than it can frame in a second.
    QueueBeyondASecond,
    /// A joiner's slot clock never comes down to the members'.
    JoinerClockNeverStepsBack,
    /// A reading that waited in a queue counts as if it had taken half its round trip.
    QueueIsSkew,
    /// A node that hardly ever runs counts as a witness of another's skew.
    TrustStarvedNode,
    /// A member closes slots although its own wall clock says that its slot clock is far behind.
    CloseSlotsInDoubt,
    /// A request waits for the slot in which it arrived, even if the clock that showed that slot has been set back.
    WaitForTimeOfArrival,
    /// A member that no router hears counts as no worse than any other.
    ProposeUnheardByRouters,
    /// A member that ends one epoch after another stays in, as long as it is back in time for each next one.
    PardonEveryTime,
    /// A router that has long asked in vain goes on asking once a slot, and gets one reply for each question.
    NeverInsist,
    /// A router takes any datagram of a replica's as a sign of life, even if that replica no longer hears it.
    AnyDatagramIsAReply,
    /// A node's router pings the other replicas of its own shard, on the path that their frames take.
    PingPeers,
    /// A new process offers to be a member before it has heard the other shards' clocks.
    JoinBeforeClockIsSet,
    /// A slot clock is steered by its own shard's clocks alone.
    IgnoreOtherShardsClocks,
    /// A replica keeps the session of a router that has died, and asks it in every slot whether it has its replies.
    KeepHungSessions,
    /// A router with no serving replica asks for a heartbeat no more often than an idle one.
    WaitForNews,
    /// Other shards ignore the slot clock of a member that does not serve.
    OnlyServingMembersVote,
    /// An entry is applied to its end, however long that takes.
    ApplyWholeEntries,
    /// The core thread applies small entries in whole batches, however slow their commands are.
    SlowLedgerKeepsCoreThread,
    /// A spare asks for no pace, however many witnesses it has.
    UnpacedWitnesses,
    /// A member calls all the standbys, however many there are.
    CallEveryStandby,
    /// It calls no other in place of one that does not answer.
    DeadStandbyKeepsItsPlace,
    /// Nor in place of one that answers, however long the call goes on.
    UselessStandbyKeepsItsPlace,
    /// One whose disk hangs counts as one that follows the log.
    HungStandbyKeepsItsPlace,
    /// A standby that has given up a call asks again for entries that are committed by now.
    StandbyAsksAgain,
    /// A router admits up to its whole in-flight limit between quotas, however slowly the shard answers.
    SlowShardHasNoCeiling,
    /// A shard's only replica frames all that it is sent, however far behind its ledger is.
    FrameFarAheadOfLedger,
    /// An epoch is sealed for a slow member although its only stand-in is being kept out as slow.
    SealForSidelinedStandIn,
    /// A member counts as slow for the time that losses within the bound cost.
    LossesLookSlow,
    /// A member counts as late after five slots, which healthy members on busy machines often are.
    LateAfterFiveSlots,
    /// A replica counts as slow when it is behind only with applying.
    BacklogLooksSlow,
    /// A cold start admits no joiner whose disk was filled during the epoch, unless it is fetching just then.
    ColdStartIgnoresNewDisks,
    /// A replaced replica erases its folder on the configuration's word alone.
    EraseWithoutHearingMember,
    /// A node's blank home replica stays until its home shard is whole, although the node has a place in another.
    BlankReplicaKeepsProcess,
    /// A loss can be accepted while a replica is still fetching from a witness.
    AcceptLossWhileFetching,
    /// A node that has lost its disk starts no witness, even for a shard that waits for one of it.
    BlankNodeForgetsWitnesses,
    /// A resting witness takes the time between two of its heartbeats for a wait for its disk.
    RestLooksHung,
    /// A retired replica fetches nothing from a member that has restarted.
    NoFetchFromRestartedWitness,
    /// A retired replica that no log reaches back to copies no checkpoint until it is released.
    RetiredNeverCopies,
    /// A retired replica changes over to a copied checkpoint before it has the feed that this skips.
    CopierSkipsFeed,
    /// A retired replica asks for ever for a part of the feed that its source lacks.
    CopierWaitsForLostFeed,
    /// A recruit is admitted before it has the part of the feed that only the witnesses' stretches could make again, and nobody asks them for it later.
    RecruitFreesWitnessBeforeFeed,
    /// A retired replica gives up its old state, although its source's feed has a gap that only this could fill.
    CopierKeepsNoOldState,
    /// A witness that is no longer listed gives up entries from which a replica could fill a gap in the feed.
    WitnessDropsWhatTheFeedNeeds,
    /// A witness that is called, or short of space, gives up entries that the feed may need, and saves none of them.
    WitnessSavesNothing,
    /// A witness that has no room to save such entries gives them up once its log is needed.
    WitnessGivesUpWithoutRoom,
    /// A retired witness rests, until no log reaches back to the end of its stretch.
    RetiredWitnessRests,
    /// A shard whose only spare is a retired witness that cannot catch up waits for `replace_after` before it recruits.
    StrandedWitnessIsAwaited,
    /// A replica that is not listed clears its state, as the shard's only member has yet to notice that its feed is lost.
    UnlistedTrustsLoneFeed,
    /// A joiner keeps asking a witness whose disk is hung, although it could copy a checkpoint.
    AwaitHungWitness,
    /// A retired replica keeps asking a replica whose disk is hung, although a retired witness has the entries.
    AwaitHungReplica,
    /// A displaced replica erases a state from which it could have filled a gap in the members' feeds.
    DisplacedReplaysNothing,
    /// A replica that is not listed clears a state from which it could have filled a gap in the members' feeds.
    UnlistedClearsOldState,
    /// A replica that keeps an old state for a gap in its feed gives that up when it has to keep another.
    SecondCopyDropsOldState,
    /// A replica that is not listed takes a member that it does not hear for one without a gap in its feed.
    UnlistedTrustsUnheardMember,
    /// A replica that copies keeps no state for a gap that an earlier source has left in its own feed, if its present source has no such gap.
    CopierOverlooksOwnGap,
    /// A replica that is not listed gives up the state that could fill a gap, if a copy does not fit beside it.
    UnlistedClearsStateForRoom,
    /// One that found no room while it was listed clears its disk without first fetching the feed.
    EarlierShortageClearsState,
    /// One that has fetched the feed and has no room clears its disk for a later checkpoint than the feed goes to.
    ClearsForLaterCheckpoint,
    /// Such states count neither toward the disk's budget nor against its free space.
    OldStatesTakeNoRoom,
    /// A replica gives up its oldest such state when it has to keep a fifth.
    FifthCopyDropsOldState,
    /// A displaced replica erases its feed without a look at what the members have.
    EraseLastFeed,
    /// A replica that is admitted without the older feed says that it is ready, and fetches that slowly.
    AdmissionEndsRecovery,
    /// A joiner that has the log and fetches the older feed counts as making no progress.
    FeedIsNoProgress,
    /// A replica that has lost its place fetches nothing from a witness, even if no other replica is left.
    DisplacedIgnoresWitness,
    /// A replica that is not listed fetches only from a witness that is a member, even if no other replica is left.
    UnlistedIgnoresRetiredWitness,
    /// An accepted loss waits for a closed stretch that its witness no longer has.
    LossAwaitsWipedStretch,
    /// An accepted loss does without a member that the proposer does not hear, although all had answered the operator.
    LossDropsUnheardMember,
    /// A member seals for a joiner although its ledger has a backlog.
    SealOverBacklog,
    /// The operator cannot give up a witness that has only a closed stretch.
    ClosedStretchIsNeverGivenUp,
    /// The successor of a replica that is moved is ready before it has the older feed.
    SuccessorLacksTheFeed,
    /// A member that lacks a part of the feed calls itself whole, if no replica that it has heard since its start has that.
    SilentHolderIsForgotten,
    /// A replica that has crashed is taken to have erased its folder, as its process's witness still counts as alive.
    CrashedHolderLooksErased,
    /// A replica that has drained is taken to have erased its folder, as its process's witness was heard a moment ago.
    StoppedHolderLooksErased,
    /// The feed keeps the blocks of entries that an accepted loss gave up.
    FeedKeepsWhatWasGivenUp,
    /// The last entries of an idle log have no batch behind them.
    NoEndMark,
    /// The scrub answers a log's file that is missing or has lost its label only with a checkpoint.
    LogFileNotMended,
    /// A witness never reads its own files again.
    WitnessNotScrubbed,
    /// A replica stays with a sealed source that has nothing more to give, although another has.
    FollowShortLog,
    /// A full witness must be in the next epoch even if the retired replica that it keeps the log for has failed.
    FullWitnessIsIndispensable,
    /// The same, for a witness that also has no room to save its entries.
    UnsavedWitnessIsIndispensable,
    /// Such a witness is unhealthy as soon as its log is half full.
    UnsavedAtHalf,
    /// Each epoch that ends for such a witness names it again.
    UnsavedWitnessIsNamedAgain,
    /// A shard stays sealed if its first choice of replicas has too few copies, although another choice has enough.
    NoSecondChoice,
    /// A member that only one other hears keeps out those that could serve without it.
    MuteMemberCrowdsOut,
    /// A replica reports that it hears a resting witness, whose silence it would notice only much later.
    ClaimToHearResting,
    /// A spare is recruited without regard to the machines of replicas that are not members just now.
    RecruitBesideAbsentReplica,
    /// An epoch that has `min_copies` members, but on fewer machines, answers.
    NameTwoOnOneMachine,
    /// A replica that is cut off from its shard, but hears a spare, counts the others as away.
    BlameOthersForOwnAbsence,
    /// When a replica set is removed, only some of a process's members drain, so the process never ends.
    RemovedMemberDrainsAlone,
    /// A restarted member must be in the next epoch even if its log has no space for the entries up to the cut.
    FullJoinerIsAwaited,
    /// A member that lost its disk must be in the next epoch, once it has copied another's.
    RefilledDiskIsAwaited,
    /// A router says that it serves although its long datagrams reach no replica.
    ServeBehindBlackHole,
    /// A retired replica copies a checkpoint only from a member, even if the only members left are witnesses.
    CopyOnlyFromMembers,
    /// A replica that was slow waits out its back-off even after a restart.
    SlowForEver,
    /// A retired witness never begins a new stretch, even once every replica has all of its old one.
    RetiredWitnessNeverSkips,
    /// A plan ignores a witness's word that every replica has reached its new base.
    IgnoreWhatReplicasHave,
    /// After an accepted loss, a replica proposes a cut below committed entries that it has fetched, or goes on to fetch.
    ProposeLossWhileFetching,
    /// An epoch that is short of copies stops calling the standbys when it seals to admit one.
    CallEndsWithTheSeal,
    /// Rule 18: a replica's disk stops counting when it has been away for `replace_after`.
    TimeEndsACopy,
    /// Rule 18: a blank node on another host releases the disk that had its name.
    NewHostEndsACopy,
    /// Rule 18: an epoch that answers nothing releases a sound replica, because that lacks its cut.
    ShortEpochEndsACopy,
    /// Rule 18: what an epoch with too few copies has committed is taken to be safe if one witness has it.
    ThinStretchIsEnough,
    /// A shard whose last witness is full names no recruit.
    NoRecruitWhileShort,
    /// A replica is awaited for all of `replace_after`, however fast the witness fills.
    WitnessFillsBeforeRecruit,
    /// The last witness takes all that comes while a recruit copies, until it is full.
    FloodFillsWitness,
    /// A member that is being cut off says that no spare has room, although it only does not hear them.
    WarnOfSparesWhileCutOff,
    /// Members that have sealed for a joiner stop waiting for it as soon as it says that it is not ready.
    DropFalteringJoiner,
    /// A replica that is heard is never replaced, although it makes no progress.
    HeardIsPresent,
    /// A shard whose replicas share a machine stays so.
    CrowdedForEver,
    /// An added replica that shares a machine is not moved, and so never counts as a copy.
    AddedReplicaStaysCrowded,
    /// A shard keeps its first `min_copies`, however many replicas it has.
    FixedMinCopies,
    /// A witness that is blamed for two epochs and restarts is not named again, even if there is no other.
    ShunRestartedWitness,
    /// Rule 18: a replica that a new shard's first epoch leaves out is not retired.
    FirstEpochRetiresNobody,
    /// A joiner leaves the next epoch to a member that cannot propose it.
    AwaitHelplessMember,
    /// A replica that was once slow counts as slow at every later eviction.
    SlowOnceIsSlowAgain,
    /// A witness stays retired although the member witnesses have all of its stretch.
    RetireCoveredWitness,
    /// Rule 18: an epoch that answers nothing releases a silent witness that is not known to have anything after the floor.
    ShortEpochDropsSilentWitness,
    /// Rule 18: a witness that is not listed moves its base past the floor, although it may be named for its old one.
    OfferedStretchShrinks,
    /// A replica begins a short epoch for a recruit that does not hear it.
    MuteReplicaRecruits,
    /// A member whose recruit has taken its place stays although the shard has all its replicas again.
    MemberWithoutPlaceStays,
    /// An epoch that answers nothing is sealed again and again for a witness that does not close its gap.
    SealForUselessWitness,
    /// Rule 18: an interim epoch commits entries that too few machines have, so a checkpoint may pass them.
    InterimEpochCheckpoints,
    /// A log that is full of the entries which an interim epoch holds back can take part in no further change of epoch.
    InterimEpochsFillTheLog,
    /// A joiner holds those entries back even if it cannot reach the cut without the space that they take.
    JoinerHoldsBackWithoutSpace,
    /// A listed node holds them back although a restart would then drop them, as the configuration has forgotten their epoch.
    HoldBackPastForgottenCut,
    /// A router asks a shard's first targets for their clocks, although one of them may only have been probed.
    ProbeCrowdsOutAClock,
    /// The only spare stays the successor of a replica that serves, while another replica's place is vacant.
    SuccessorIgnoresVacancy,
    /// A replica asks no witness for the entries from which it could make a lost part of the feed again.
    FeedIsNeverRemade,
    /// A joiner leaves the next epoch to a member that has not heard of the seal.
    AwaitMemberThatMissedSeal,
    /// A member seals although the arbiter has not replied.
    SealWithoutArbiter,
    /// A silent peer is always waited for until `crash_after`.
    NoQuickFailover,
    /// A member that is late under a load that has grown counts as slow.
    GrownLoadLooksSlow,
    /// Another shard's node is not counted among those that may have the feed.
    OverlookFormerSpare,
    /// Rule 16: an interim epoch cannot be left without its members.
    InterimMemberIsIndispensable,
    /// Rule 16: an interim epoch logs an empty entry for a reader, which the next cut may leave out.
    InterimEpochLogs,
    /// A replica that is no member counts no time against one with a hung disk, as the members hear it.
    HungReplicaIsHeard,
    /// `min_copies` does not fall after a removal while one of the replicas that are left drains.
    DrainHoldsUpMinCopies,
    /// A witness that drains is never recruited, although its shard cannot do without it.
    DrainingWitnessIsNoRecruit,
    /// Rule 9: a retired node trims its last answers once the configuration no longer lists the epoch that it left.
    RetiredNodesCutIsForgotten,
    /// The same for a former member that is no longer retired, although a lost feed must be made from its last entries.
    FormerMembersCutIsForgotten,
    /// Rule 7: peers compare only the numbers of their epochs.
    CompareOnlyEpochs,
    /// Rule 10: a cold start goes on from logs that lack an entry which a standby knows to be committed.
    IgnoreStandbysEvidence,
    /// Rule 10: a cold start does not wait to hear a node that stands by because a spare has its place.
    ColdStartAwaitsOnlySpares,
    /// Rule 10: a cold start does not wait for a node that is heard to be still reading its disk.
    ColdStartOutrunsSlowDisk,
    /// Rule 10: a standby keeps that evidence only in memory.
    EvidenceOnlyInMemory,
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
