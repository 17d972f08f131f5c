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

## Which shard has an account

A new cluster draws a secret key, which places the accounts. So every test with two shards was a new experiment in each run.

| Option | |
| --- | --- |
| Read every such test for what it assumes. | There are several hundred, and the script above had been read twice. |
| One key for all tests. | A test of a restore or a rebuilt configuration would no longer notice that the key was not carried over. |
| A variable in `.cargo/config.toml`. | `cargo run -- init` would then make real clusters with a known key. |
| **The launchers number a test's clusters, and the number gives the key.** | A test's clusters differ from each other, and not from run to run. `CLOCKWORK_SEED` gives the Python tests other keys. |

Only a build with the test rigs reads the variable. Clusters that release 0.4 makes, and the few scripts that run `init` without the launcher, still draw their key.

## What was not done

Running a script again when it could not set its stage would have passed CI at once. It would also have hidden the panic above, which showed only as a lost stage.
