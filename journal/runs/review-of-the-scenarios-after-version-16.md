# The scenarios that lost their planted bugs with version 16

Date: 2027-01-10.

Under version 16, slots told the date and wall clocks steered them. Many scenarios set their stage by stepping a wall clock, which moves
no slot today, so they lost their `revert` lines when that version was retired. A search of all tests found ten planted bugs in live
code that no test named. Nine have a scenario again. Each of those passes with 12 seeds, and fails with each of the 12 once its bug is planted.

| Planted bug | Scenario | Stage |
| --- | --- | --- |
| `DiscardFetchedAtNewEpoch` | `joiner-discards-its-calls-at-each-epoch` | Its epochs now come from a member that is paused 20 times. Its demands are the same. |
| `IgnoreOtherShardsClocks` | `shards-begin-a-little-apart` (new) | The shards begin 40 ms apart. The 80 ms of `bad-steering-is-no-excuse` are enough for a follower's questions to move its pacers, which hides the bug. |
| `TrustClockAfterPause` | `pause-within-crash-after-hides-a-cold-start` | It already failed with the bug. |
| `ProbeCrowdsOutAClock` | `shards-count-the-same-pacers-after-a-probe` (new) | After the search, one shard's clocks jump by 30 ms. Without the spare's clock, the other shard finds another median. |
| `JoinerClockNeverStepsBack` | `joiner-clock-jumps-ahead` (new) | The joiner's clocks jump 2 s ahead, and it waits for long enough to count as skewed. |
| `OnlyServingMembersVote` | `stalled-shards-keep-one-time` (new) | Two shards each lack a copy, and one member's clocks jump by 30 ms. |
| `WaitForTimeOfArrival` | `request-waits-for-a-clock-that-stepped-back` (new) | A slot clock is 900 ms ahead for a part of one slot. |
| `WaitForClosedSlots` | `slot-clocks-fall-behind-closed-slots` (new) | Both slot clocks are 900 ms ahead for 50 ms, while no request comes. |
| `JoinRightAfterGuess` | `rule-14-cold-start-within-a-short-pause` | It already failed with the bug. No scenario had ever named it. |
| `HeedOwnOlderReading` | None | See below. |

The old scenarios stay, as their promises still stand.

## Rules that may be dead, or are shown only in part

- **`HeedOwnOlderReading` seems to be planted in dead code.** `Word::all` leaves out the process's other part before it calls
  `Hearing::wall_of`, so the rule lives there now, without a planted bug. Of the other two callers, one looks only at the machine. The
  other takes only what was heard well after a doubt began, when the process's own witness reads the same clock as its replica. Three scenarios
  with a recruited spare and wrong clocks pass with the bug, and a stage that was written for it did not show it either. The test of
  `is_own_part` in `wall_of` can probably go, and the bug belongs in the filter of `Word::all`.
- **`WaitForClosedSlots` is reached only through the clock layer,** which injects faults. Steering sets a member that closes slots back by
  50 ms at most, which is too little for this rule. No stage was found without that layer, so production may never need `has_closed_ahead`.
- **`WaitForTimeOfArrival` also needs that layer** in its scenario, although steering can set a member back by up to 50 ms. One stage with a
  jump of 40 ms was tried and dropped: the sound code did not answer within the 25 ms that would have told the two apart.
- **`JoinRightAfterGuess` includes `GuessWithinShortPause`,** as it also leaves `guessed_at` unset. Its scenario does not show that
  restarting the shorter wait, `set_at`, is needed by itself.

## An open lead: a joiner catches up slowly after its clocks jump

This showed while the stage for `JoinerClockNeverStepsBack` was tried under traffic. It costs only time, and its cause is not known.

    cluster --replicas 3
    boot
    crash r2s0
    await serving r0s0 r1s0
    stall-calls
    start r2s0
    run 1500ms
    jump-clocks r2s0 2s
    run 1500ms
    release-calls
    await serving *

With seeds 0 to 3, the joiner catches up 1.5 to 4.7 s after the calls are released. Without the jump it takes under 0.1 s. Versions 17 and 18
give the same times. In the slowest run it had fetched 18 MB after 3 s, when the members' logs had about 7 MB, and it asked them to slow down. So it
seems to fetch the same ranges several times. The scenario that was kept has no traffic, and does not cover this.
