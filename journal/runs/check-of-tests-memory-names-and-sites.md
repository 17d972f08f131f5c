# An independent test of the changed checks, faulty memory, host names and lost sites

It ran on 2027-01-10, on builds of 90d13b26 and 8fdfbcd6 and a very busy machine, so it gives no latencies.

## Did a check become weaker since 68c2bb2c?

The diffs of CI, xtask, the simulator, the launchers and the checker were read. The names of all tests, scripts, scenarios and planted bugs were compared. The tests of clocks and of clearing were left to others.

| Change | Verdict |
| --- | --- |
| The stages of CI | All still run. No script that CI ran is now skipped or expected to fail. Every planted bug is still planted. |
| Five scripts about faulty memory | **Weaker, and mended.** They passed as well if the flip missed the ledger. They now demand that the replica met it. |
| The campaigns need not reach six rare probes. | **Narrower.** A script reaches each, but no longer amid random faults for certain. |
| The program under test has the simulator's features. | **Narrower.** They only add code, but no test now runs a cluster on a build without them. |
| `slow-checkpoints-on-both-replicas` | The old one was wrong. It failed 1 seed of 24, in which one replica held up every commit for a second, and that rightly evicts it. The new one passed 12 seeds, and evicts if only one disk hangs. |
| The operator's excuse for old clocks | It is gone for version 17, and stays for dated slots. |
| The other three weakened checks, and eleven scripts that came into CI | As strict or stricter, by reading. |

## On real processes

| What was tried | Result |
| --- | --- |
| A flipped bit in a balance, limit, account number, each cap, a hold's amount, ID and expiry, a profile, a card and a remembered answer. Meanwhile the sound replica was handed over, paused or destroyed, or the shard was split or backed up. Two flips were on spares. | In all 15 cases the faulty process stopped and named the cause, and every value was right afterward. |
| A flipped bit in a raised memory budget | **It reached a checkpoint,** and the replicas then disagreed, which stops the shard. Budgets and totals have no check. |
| Two runs of random requests of 31 kinds, through kills, pauses, a hand-over, a split and a backup. One began under 0.4, and was restored into three shards. | No sound replica stopped in 171 checkpoints. |
| Hosts in network namespaces, with names for IPv4, IPv6, both, and a mixture, under checked load with a kill | The cluster and the gateways' datagrams worked. [The doctor had two bugs](../bugs/doctor-misjudges-named-hosts.md). |
| Five shards on one spare, with sites 2 ms apart. Each site was lost in turn, the spare was paused and restarted, and one site's disks were wiped. The same during an upgrade from 0.4, and just as it was finalized. | Nothing was refused or unknown, and both histories of 122,000 requests kept every promise. |
| The same 56 ms apart, at 6,000 requests a second | Nothing was refused or unknown, and both histories of 452,000 kept every promise. The quota was not driven to its limit. |
| An earlier try at 56 ms, while the host's load average rose to 650 | 14,070 requests were unknown, and none was wrong. In the upgrade, shards stalled for over 30 s, first under 0.4 alone. That run was ended, and neither was traced. |

The promise about memory had said more than [the check](../decisions/self-check.md) covers, and now names what it does. The shorter manual got back about twenty facts.
