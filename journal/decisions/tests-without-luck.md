# Tests on real processes without luck

**Question:** how can 3,300 tests pass together, when each full run failed one or two of them, and different ones each time?
**Answer:** trace each failure, take every draw that decides a test's path out of it, and never run a failed test again in the hope that it passes. **Date:** 2027-01-10. **Status:** it stands.

[The simulator](simulator-without-luck.md) and the property tests already ran the same cases every time. Two hand-ins in a row were still refused, for three tests on real processes.

| Test | Cause | Change |
| --- | --- | --- |
| `split_readers::the_feed_and_its_bookmarks…` | The product was wrong. | It was fixed. |
| `power/failed_sync_of_the_feed_leaves_a_hole.py` | A whole data folder's device filled, so a scratch file could fail before the feed, or one replica well before the other. | Only the feed is on that device, and each replica's sync is held until the other's has come. That showed [a panic](../bugs/job-after-a-failed-write-of-the-feed-panics.md) in half of the runs, which is fixed. With the dropping of cached pages switched off, the script shows the old bug in three runs of three. It did so in none until it dropped those pages itself before the last read. |
| `clearing/refused_dismissal_binds_the_other_shards.py` | It opened accounts until one of two shards was full, and the cluster's random key could fill both at once. That is inferred: CI kept no output, 46 runs did not fail, and filling both on purpose failed after as many seconds. | It opens accounts on one shard only. |
| The scripts that flip a bit in a node's memory | On a busy machine two of them lost their stage in every run. Reading gigabytes of untouched memory took longer than a spare's recruitment. | They read only the pages that the node has touched, and change a balance and its sum together. |
| `slow_link::a_gateway_leaves_a_home…` | It hung once in CI and once in 900 runs under load. It waited for the slow home to have had a request. From the code, a gateway that pings that home during a pause rightly shuns it before then, and for good. | The link turns slow only once the home has answered ten requests in a row. It then passed 600 runs of 600 at a load average near 500. |
| `split_loses_a_replica_of_each_half` | It failed once, and that output is lost. It kills the parent's `r0s0` and the child's `spare1`. But a child's replica still stands by for its parent, so a false eviction of `r1s0` can make `spare1` the parent's witness. The scenario then kills both of the parent's members. We forced that eviction: `spare1` stood in once in four runs, and the shard then rightly waited until the scenario gave up. | It looks at the members after the kill. If both are dead, it brings them back and kills them again. It passed the forced case, and 24 ordinary runs of 24. |
| `test_what_may_have_landed_is_unknown…` | It has not failed. It sent a payment straight after SIGSTOP, which reaches a process's threads only once one of them has run. | It waits until all threads have stopped. |
| The two scripts of `_pledged.py` | Each needs an answer whose record is not yet committed, and had eight tries for that. A trace of the disk's calls showed that over half of the tries miss, as the answer waits for a second batch. That is so even on a quiet machine with slots of 50 ms, and why is not known. It may cost some real answers a second sync. | They have 60 tries for that state, which come before the fault and the verdict. |
| The tests of `migrate` | The product was wrong. If another local cluster held one of the old ports, a new voter could get a node's port, and the command refused its own file: 5 times in 1,505 runs. | The cluster's own ports are left out of the draw. |
| `splits/rebuild_during_a_split_asks_for_a_risk.py` | It judged a second rebuild straight after one that had succeeded. That met a replica which was reading or erasing its folder, and said to run it again. For a dropped recruit that erases its folder, "still reading its disk" misleads. | After a success, and for that message alone, it does as the message says. |
| The scenario `backlog-outlives-its-log` | It is no real process, but a change that shifted the runs made it miss its planted bug, as 8 of 30 seeds did. The replica had kept no backlog. The likely cause is a checkpoint between the witness's silence and its retirement. | Traffic rests until the witness is retired. All of 20 seeds then catch the bug. |

## Killing a replica whose peer has just been evicted

52 tests of the commands killed or froze one of two replicas, and then waited for the other. They run with production timing, under which a pause of 50 ms rightly has that other one evicted. We found this by reading, and saw no such failure.

| Option | |
| --- | --- |
| Give all these clusters a `crash_after` of 700 ms. | It would also spare them every false eviction, and those have shown real bugs in `status` and `feed --reach`. |
| Look at the members before the kill. | The eviction can come between the look and the kill. |
| **Use the fault scenarios' `fail_over`, which looks afterwards.** | The timing and the checks stay. The test's next command now comes after the change of epoch, and no longer during it. |

## The simulator's tail

Its stage took 717 s for 12,900 s of CPU on 32 cores. Three tests of over 300 s on one thread began only after all 525 scenarios. We guessed that starting them first, and the two campaigns last, would end the tail. By itself that gained nothing: the next run took 758 s, as `feeding_what_is_not_committed_is_caught` alone needs 640 s of CPU, and the next longest test ended after 461 s.
That test now tries the same seeds eight at a time, and took 248 s alone. The whole stage has not been timed since. Only its 498th seed of 600 shows the planted bug, so a change in the draws could lose it. The scenario `feed-takes-only-what-is-committed` has replaced it, in 25 s of CPU.
Our first script evicted the replica, and never showed the bug: a feed sets another history's blocks aside at its next write, long before a readmission. The replica must stay a member, and serve again within the eight slots between two writes. 40 seeds caught the bug after 2 to 41 such rounds, and the script has 150.
We left the order of the tests on real processes alone, as another order puts other clusters side by side.

We then counted the seeds that catch each other planted bug, until five had, or fewer among the first few dozen. The rarest is `ReuseConnectionIndex`, with the seeds 149, 185, 237, 349 and 492. The next had five among its first 266.
A script of reset connections beside a slow disk caught it in 48 seeds of 48. But in one of them a gateway noticed the wrong answer before the router panicked, so four seeds would often disagree on the transcript. We dropped that script, and let the search go on to 1,800 seeds. It still ends at the first that shows the bug.
Each probe and fault that a campaign must reach was reached by ten of its seeds or more.
A fifth seed of every scenario failed one of 535. `probe-crowds-out-a-clock` missed its bug in 7 seeds of 16, by their clocks' errors, and in 1 of 20 with exact clocks. With 12 s for the skew to grow too, it missed it in none of 24.

## Which shard has an account

A new cluster draws a secret key, which places the accounts. So every test with two shards was a new experiment in each run.

| Option | |
| --- | --- |
| Read every such test for what it assumes. | There are several hundred, and the script above had been read twice. |
| One key for all tests. | A test of a restore or a rebuilt configuration would no longer notice that the key was not carried over. |
| A variable in `.cargo/config.toml`. | `cargo run -- init` would then make real clusters with a known key. |
| **The launchers number a test's clusters, and the number gives the key.** | A test's clusters differ from each other, and not from run to run. `CLOCKWORK_SEED` gives the Python tests other keys. |

Only a build with the test rigs reads the variable. Clusters that release 0.4 makes, and the few scripts that run `init` without the launcher, still draw their key.

## What reading found

Repetition cannot find a test that fails once in 200 runs, when a full run takes half an hour. Reading for draws, ports and first counts did. These chances are estimates, and none was reproduced.

| Test | Cause | Chance |
| --- | --- | --- |
| A transfer from Python | It added 10^17 to 64 random bits. | 1 in 184 |
| The guide to a card programme | Another cluster could take the old one's ports before `restore` probed them. | 1 in 200 |
| The archive has the whole feed | The shards' files could end at different expiries. | 1 in 300 |
| The alerts, and an older list of revocations | A scrape could precede the archiver's first count, and killing `dev` unlocked ports that were still needed. | 1 in 500 each |
| A backup through a kill | It assumed which replica the backup copies from. | 1 in 100 |

## The regression scripts

We read about 440 of the 479 that CI runs, and ran all at load averages of 50 to 180, with their folders in memory. None failed by chance in that run, so load alone is a poor way to find their races.
After the changes below, we paused a random replica every 1.5 to 4.5 s, just long enough for an eviction, in the 134 scripts with a short `crash_after`. 130 passed. One flipped a bit in a replica that was then out, and now has calm timing. One did not see `wait` end in 30 s, which we did not trace.
The other two showed a weakness of the product. Each new epoch starts the wait after an accepted loss afresh (Rule 20), so a shard that changes its epoch every few seconds never serves. That is safe, and was left.

| Race | Change |
| --- | --- |
| An evicted node answers `unavailable` at once: about 100 requests for each pause of 100 ms. An edge or a router of its own hid every such pause. Some 35 scripts sent to one node, repeated nothing, and mostly had production timing. | `PatientWire` repeats `unavailable` and `unknown`, with the same ID, at a node that no fault touches. `overloaded` stays an answer. |
| `restore --configuration` gives up on a voter after half a second. Some 20 scripts ran it straight after starting one, or after a sleep. | The command's launcher waits until the voters listen. |
| Scripts slept for one or two seconds while an edge started. | Starting an edge waits until it listens. |
| Three scripts killed one of two replicas with no spare, whose peer might just have been evicted. | `fail_over`, as in the tests of the commands. |
| One script had 160 ms to kill a recruit before its split was over. | A pause point holds the recruits. |
| Others read a state once, or ran `accept-loss` once after a sleep. | They wait for that state. |

## What was not done

The simulator does not run beside the clusters. `SCHED_IDLE` yields only within a scheduling group, the kernel's automatic groups are on, and each script has a session, and so a group, of its own. That is from the kernel's manual, and was not measured.

Running a script again when it could not set its stage would have passed CI at once. It would also have hidden the panic above, which showed only as a lost stage.

`test_archivers.py` waits 90 s for two more files from an archiver whose bucket is moto. With a core for the test, moto answered 46 calls a second, and a file came every 3 to 11 s. At a load average of 500 it answered 12, and the wait ran out. In a whole run of CI the test took 37 s, so we kept the limit.
`test_archive.py::test_the_guide_shows_what_happens` failed once at that load, and its output was lost. Its query raises an error while a shard's archive lags by 10 s, but we could not show that this was the cause. The test now waits through that one error. 81 queries beside an archiver that published every second met no other.
