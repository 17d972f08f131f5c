# One time for all shards

Since 2027-01-08 the shards of a large cluster follow [a tree of pacers](tree-of-pacers.md).

Positions on different shards follow real time only while their slot clocks are within the skew bound (Rule 14). Steering that was good
enough for one group of replicas left shards up to 18 ms apart with no fault at all. A new process now listens before it joins, the pull
toward the wall clocks is gentle, and a shard gives way to another by slowing down.

## The problem, and how we knew

Replicas of one shard hear each other in every slot, but other shards only every 100 ms, and each shard hears its own wall clocks. The
simulator's calm runs compare the true readings of every two shards' clocks. Three of the first 35 runs broke the bound, by skews of 2.7 ms to 18 ms.
Runs with faults in one shard alone then showed the other shard stalling in 3 of 600.

## Options

| Cause | Option | Verdict |
| --- | --- | --- |
| Each shard starts by its own wall clocks. | Steer once the epochs have begun. | The first answers are out of order. |
| | Follow the first node heard, and listen for 50 ms before joining. | Chosen. It adds 50 ms to a start with several shards. |
| A pull of a quarter of the gap each second parts shards whose wall clocks differ by 40 ms by 1 ms between two readings. | Read other shards in every slot. | The packets would grow with the cluster. |
| | Pull by 100 parts in a million within 125 ms, and by 1,000 when further behind. | Chosen. |
| With two shards, one that is wrong has half of the votes. | Step back to the earlier half. | That stalls the healthy shard. |
| | Run slower until they meet. | Chosen. The skew lasts longer, but only after a fault. |

## The decision, and its price

Ledger time may stay up to 125 ms from the wall clocks for some twenty minutes. With several shards, one that is up to a second behind
takes a minute for each 60 ms. A lone replica that restarts with only etcd's whole seconds to go by may wait up to a second for its own log.

## Wrong guesses

We first let only serving members vote, and stalled shards drifted apart. We also kept the rule that breaks a tie by the wall clocks, with which two shards
chose differently and never met. [bugs.md](../bugs/early-bugs.md#the-second-designs-first-runs) names the scenarios.

## Prior work

NTP slews a clock instead of stepping it back, for the same reason. The wait for the skew bound is Spanner's commit wait.
