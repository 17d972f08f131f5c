# A starved last replica worked for nobody

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** [A run on 44 machines](../runs/billion-accounts-again.md#a-blank-replica-set-of-60-gb), in which a host starved a shard's only replica. The shard was offered 360,000 requests a second and applied 139,000, but for minutes it answered almost none in time.

**Cause.** The simulator showed two, once its gateways went on sending however many requests were unanswered. We do not know how much each had to do with that run. Only the second made the simulated shard answer nothing for good, as the real one did.

1. **The quota came too late.** It goes by a timed request, which tells of a queue only after it has waited there. With three times the load that a shard can carry, the queue was beyond the deadline by then.
   And a quota is lifted when the shard's speed halves, as that may be a slow disk. A starved replica's speed keeps changing, so the queue grew again and again.
2. **Each silence added to a backlog that nobody waited for.** A router gives up a replica that has not served for 200 slots, and the gateways send those requests again. But the sequencer frames far faster than a slow ledger applies, so the first attempts were all in the log, and had to be applied.
   The second ones waited behind them until the next silence, and so on. The routers no longer counted the old attempts, so no limit saw that queue.

**Fix.**

1. While a queue stands, a router's in-flight limit has a *ceiling*: what the shard answers in a second. Windows in which requests ended undecided do not count. The quota still shares out what is admitted.
2. A shard's only replica frames no more than its ledger has lately got through in 100 slots (`ordering/ledger_window.rs`). The rest waits in the sequencer, where it is dropped with its session.

These are decisions a second within a deadline of 2 s, in the simulator. 100,000 were offered through 24 routers. Each figure is from one seed.

| The replica | Before | With the ceiling | With both |
| --- | --- | --- | --- |
| Can decide 31,000 a second | 0 in the fourth second, and 14,000 in the ninth | 29,000 or more in every second | Not run |
| Changes between 18,000 and 60,000 | 2,300, 0 and 0 in three seconds of twelve | 18,000 or more in every second | Not run |
| Can decide 40,000, and stands still for 600 ms of every 2 s | Not run | 0 from the third second on | 0 in the third second, and then 21,000 on average |

The last figure was 17,000 while the routers' own refusals counted as answers, and so lifted the ceiling. In a smaller cluster with 320 ms of silence in each second, the window alone gave 6,000 a second, the ceiling alone none, and both 6,600.

**Rejected, without a trial.**

- A router could keep waiting for a replica that is the only one. But if that router is the one that is cut off, its prompt `unknown` is what sends the gateway elsewhere in time.
- A replica could refuse whatever comes while its ledger is behind. That is unfair among gateways, and would refuse the backlog of an ordinary pause.
- The window could apply beside a second replica too. But a slow one would then hold back its own routers, and leave its ledger to the other's.

**Tests.** The scenarios `starved-last-replica-keeps-its-queue-short` and `starved-last-replica-applies-what-was-given-up`. With their four seeds, each fails with its fix taken out. With a sixth seed, neither needed its fix, as seeds draw different mixes of requests.
`clients/retries_through_many_routers_never_settle.py` now had 285,027 answers in time and none unknown, in one run on real processes. Neither fix has been tried on many machines.

**The window has since been halved,** to 50 slots. The scenario `starved-last-replica-applies-what-was-given-up` failed for one seed after the changes to the clocks, with 1,732 decisions in its second second where it demands 2,000.
That margin was thin before: release 0.5 gives 1,955 if the same script begins 7 ms later. Over 12 other shifts of that seed, these were the decisions in that second:

| Build | Least | Mean |
| --- | --- | --- |
| Release 0.5, with 100 slots | 2,558 | 3,545 |
| After the changes to the clocks, with 100 | 2,121 | 3,105 |
| With 50 | 2,414 | 3,340 |
| With 25 | 2,659 | 3,388 |

The gain is small beside the scatter. We did not find why 7c818b0f lowered the mean; planting each of its seven new bugs in turn changed nothing. The scenario is unchanged.

**What is left.** Answers take about a second while this lasts, and what was admitted in the first 750 ms can still end as unknown. Like the quota, the ceiling always leaves room for 8,192 requests, so a shard that decides under about 8,000 a second can still answer too late.

**A site's return** refused requests for 7 s in the same series of runs, beside a starved replica. We could not reproduce that. With 20,000 a second offered, and ledgers that took 20, 45 or 55 µs for a request, the simulated shard decided its whole load in every second after the return.
It may have been this overload, as the survivor then also serves a joiner, but that is a guess.
