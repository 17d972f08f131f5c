# A replica with a very slow ledger is taken for a silent one

Severity: needless failover. Status: fixed. Date: 2027-01-09.

**Who found it.** The scenario `backlog-looks-slow`, after [results got records](replays-and-the-feed-go-unchecked.md). We gave it `--crash-after 50`, and an independent reader of the changed tests saw that this hid a failure.

**How it showed.** One replica took 500 µs for each command, at 4,000 requests a second. Its peer sealed the epoch for want of its frames, and a witness took its place.

**Cause.** A replica applies small entries on the thread that closes its slots, and looks at the time only between two batches of commands.
One batch of so slow a ledger can outlast `suspect_after`, which is 8 slots when a standby is ready.

**A wrong guess.** Records seemed to be at fault, as seed 0 first failed with them. But in the scenario's first 300 ms, 29 of 1,200 seeds fail on a build from before them, and 31 with them.

**A failed attempt.** We had the ledger look at the time after 1, 2, 4 and so on up to 64 commands of its first batch, and the scenario then passed on 30 seeds.
But a slow ledger then paid for a whole turn of the core thread after each command. At 130 µs a command, a request of `rule-7-answers-what-has-landed` missed its 350 ms, so we took that back.
We thought that a fix would need a second, longer limit within a batch.

**Fix.** The core thread's batches grow in that way. If its time runs out before they are whole, the replica lends its ledger to the other thread until that has caught up.
There the batches are whole, and silence nobody. So no second limit is needed.

**Tests.** `slow-ledger-looks-silent`, which was expected to fail, and `burst-meets-a-slow-ledger`, which fails without the fix. Each passed 20 seeds. `growing_batches_stop_after_one_command_and_change_no_answer` compares the answers.
`backlog-looks-slow` has production's timing again. Its ledger now takes 1 ms, as at 500 µs one seed no longer caught its planted bug.

**Cost.** Each step on the core thread begins with up to seven short batches, whose cache misses overlap less. One command that outlasts `suspect_after` by itself is still a silence.
