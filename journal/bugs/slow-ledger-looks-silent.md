# A replica with a very slow ledger is taken for a silent one

Severity: needless failover. Status: open. Date: 2027-01-09.

**Who found it.** The scenario `backlog-looks-slow`, after [results got records](replays-and-the-feed-go-unchecked.md). We gave it `--crash-after 50`, and an independent reader of the changed tests saw that this hid a failure.

**How it showed.** One replica took 500 µs for each command, at 4,000 requests a second. Its peer sealed the epoch for want of its frames, and a witness took its place.

**Cause.** A replica applies small entries on the thread that closes its slots, and looks at the time only between two batches of commands.
One batch of so slow a ledger can outlast `suspect_after`, which is 8 slots when a standby is ready.

**A wrong guess.** Records seemed to be at fault, as seed 0 first failed with them. But in the scenario's first 300 ms, 29 of 1,200 seeds fail on a build from before them, and 31 with them.

**Fix.** None. We had the ledger look at the time after 1, 2, 4 and so on up to 64 commands of its first batch, and the scenario then passed on 30 seeds.
But a slow ledger then paid for a whole turn of the core thread after each command. At 130 µs a command, a request of `rule-7-answers-what-has-landed` missed its 350 ms, so we took that back.
A fix would need a second, longer limit within a batch, from the driver down to the ledger.

A higher `suspect_after` avoids the eviction, and slows the failover after a real crash.

**Tests.** The scenario `slow-ledger-looks-silent` is expected to fail. It is the old `backlog-looks-slow`, with a further, slower round so that it does not rest on one seed.

**Cost.** None.
