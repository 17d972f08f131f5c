# How does a cold start know how far the other shards' slots have come?

**Answer.** Members tell the voters their slot clocks, and the voters keep the furthest as a *mark*. A replica that meets no member goes beyond it.
Decided on 2027-01-10. It stands from version 17 on. The waking has since got [a second stage](../bugs/shards-that-wake-together-answer-out-of-order.md), and [a lease on an era](eras.md) is meant to replace it.

## The problem, and how we knew

Since [slots tell no date](slots-and-the-calendar.md), a shard that starts alone must guess. It guessed from its own log, which is right only if it ran until the end. An independent test kept one shard down
through three cold starts of another, and it then [answered 20,720 slots too low](../bugs/shard-that-was-down-reuses-slots.md).

The cold starts were only the quickest way there. Any time for which a shard is down hides how far the others go: their slots drift or jump, or the wall clocks are set back afterward.
So something that outlives all shards has to know. Only the voters do, and a cold start needs them anyway.

## The options

Only the last was built. The model tried the third as a mutant, and the others fell by reasoning.

| Option | Verdict |
| --- | --- |
| Do not let the lead add up, by waiting for the date or by slowing the slots | A wall clock would steer or limit slots again. It does nothing if the wall clocks are set back. |
| Read every shard's configuration before a cold start | A configuration has the last cut, and not the slots since. With 512 shards, 1,024 nodes would make half a million reads. |
| Store the lead over the date at each change of epoch | It fixes the test's case. It fails if a shard serves on in one epoch and the wall clocks are then set back. |
| Reserve slots at the voters before using them, as timestamp oracles do | It is exact. But a whole shard serves without the voters today, and would stop when its reservation ran out. |
| Begin a new era, years ahead, at each cold start | A slot's time is 64 bits of nanoseconds, which is 38 eras of ten years. |
| **A mark that only rises, carried by the calls that are made anyway** | No request and no running shard waits for it, and it needs no vote. |

## The rule

- A member of a cluster with several shards puts its slot clock and the wall time into each call to the voters, which is once a second. A node that is no member does so in a swap, so a guess is durable before it is used.
- A voter writes the mark of a swap, and any other that is 2 s beyond its last. It shows it in every reply. A read still waits for no sync. The next survey does that, so the disk is at most 4 s behind, like an idle shard's log.
- The stewards pass the mark around. A voter with an empty disk thus has it before a record names it.
- A replica that has met no member treats the mark as it treats its log (`clock/guess.rs`). The slots may have come 5 s further, or as far as the wall clocks say.

Three details keep shards that start together from pushing each other on:

- A mark moves a clock only after 50 ms in which no member was heard. Its author may be running.
- The first swap of a cold start raises the mark to what every clock shows. So a mark counts for nothing if it is no further on than the node's clock, and came within a second of a reply that the clock had satisfied.
- A shard that missed the finalizing must still log one dated entry. Its requests wait for the jump that follows, as they already did for a running shard's clock.

Dated slots leave no mark, so nothing new is written or sent beside release 0.4. A restore begins all shards at one slot, with new voters.

## How it was checked

The model `cold_starts.rs` runs the shipped guess for two shards that stop and start in any order, with steps of the wall clocks, a jump of the slots, and voters that stop before they have synced.
It holds in all 23 million states of three starts in 9 s with wrong clocks, and in all 8.8 million of four starts with shards that run without the voters.
Each of six mutants breaks the order: the old rule, marks only in swaps, marks only in reads, marks without the wall time, dropping a swap's mark that is near the last, and taking any passed mark for one's own.

It found a fault in our first rule, which wrote only marks that were 2 s further on. Two shards guessed a second apart, and the voters kept the lesser lead. The other shard then ran without them, and the next guess was a second short.
It also found that voters which restart every second never sync a mark. They are as good as down, and the model now counts them so. We first asked for 14 s and four starts, and gave up at 9 GB.

Two older scenarios stopped catching their planted bugs, as a first node with an empty folder now guesses from the mark. Each got a twin in which those nodes cannot reach the voters.

We expected a further hole: a pacer that starts beside a running child does not ask it for the time, and guesses. But the child's router asks every 10 ms while a shard has no member, and is told of the new epoch at once. The scenario `rule-14-pacers-start-while-a-child-serves` holds with 40 seeds.

## Pauses

[An independent test](../runs/check-of-the-mark-and-standbys.md) then [paused a shard](../bugs/paused-shard-reuses-slots.md) where we had only stopped it. The model had no pauses, and the rule took a process that had once met a member to know the time for good.
The missing rule is that **a member which has not listened knows no more than a new process** (`clock/waking.rs`):

- After a pause of over 250 ms and over `crash_after`, it closes no slot until it has met a running member, or the voters have answered a call that it made after waking. That goes on within the 50 ms for which it listened anyway.
- A mark that is no further on than its clock was before the pause shows that no cold start has happened. So a cluster that is paused as a whole wastes no slots.
- Otherwise it guesses from the mark, tells the voters, and listens again. It tells them by a prepare, which waits for their disks unless it has their promises already.
- A cold start listens for 300 ms after its first guess, unless it meets a member. So a shard is back from a shorter pause before that guess is used.

| Option | Verdict |
| --- | --- |
| Let every member jump to a mark that is ahead of it | It answers too low until its next call, and the mark lags. If it guessed beyond the mark, two shards that are cut off from each other would push each other on for ever. |
| Forget, on waking, that a member was met | Its own log would make it guess after every pause, and what had waited in its socket would count as a member. |
| Ask the voters after every pause of 50 ms | It needs no longer cold start. But busy hosts pause so often, and a needless guess moves every shard. |
| Wait for the voters without a limit | It is safe, but stops a shard that release 0.4 would serve. |
| **Wait for half of `hung_after`** | With no voters and no running member, a waking costs 500 ms. [The order can then still break](../bugs/paused-shard-wakes-with-nobody-to-ask.md). |

Only the last was built. A shard that is merely cut off serves on by its own clock, as before. It cannot tell a partition from an outage of the others, and the guarantee has always excepted that.

The model now pauses shards too. It holds in all 46 million states of three starts and two pauses in 5 s with wrong clocks, and in all 16 million of 7 s with shards that run without the voters.
Four more mutants break the order: a waker that ignores the mark, one that ignores a mark which its clock has passed, one that keeps its guess to itself, and one that goes on with nobody to ask. The last is what ships after 500 ms.

With the longer cold start, routers give a shard up before `rule-14-shard-is-finalized-after-a-cold-start` reaches its planted bug. Its steps stand, and a twin with a longer `crash_after` catches that bug.

## The price, and what is left

- Each voter of a cluster with several shards writes one small record every two seconds.
- A cold start that its own log does not already take beyond the mark lasts up to 100 ms longer, and wastes up to 10 s of slots.
- Any cold start of several shards that guesses lasts 250 ms longer, because of short pauses.
- If the slots go on for seconds with no word to the voters, only the wall clocks say for how long. That happens while the voters are down, and in a cluster of over 32 shards of which few run, as each calls less often. If the wall clocks are *also* set back before a shard that was down returns alone, it can still guess too little. Nothing that runs then knows better, so only stopping shards without voters would help.
- A rebuild after the loss of every voter loses the mark.
