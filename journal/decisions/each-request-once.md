# Can checkpoints stop repeating the requests that the log has?

**Yes, where the log is about as large as `id_memory`.** A page's file then keeps under 3 bytes for a payment in place of 22, and rests on the log for the rest. That saves writes, but no space,
and a new log's first lap eats the gain. 2027-01-08; this stands.

## The problem

An authorization wrote about 106 bytes to two disks, of which the logs took 43. Most of the rest was the pages of the idempotency table, which repeat each request's ID, account and amount.

## The options

| Option | Bytes for each replica | Verdict |
| --- | --- | --- |
| Whole pages | 28, now 22 | Kept for short logs, light traffic and joiners. |
| No pages, and a replay from a checkpoint that is 120 s older | 0 | Not built. It must know which old commands were retries, a restart applies two more minutes in one thread, and copies and backups need a new form. |
| Balances worked out backward from the accounts | About 0.2 | Not built. It needs the inverse of every rule. |
| **A residue of outcomes and balances, under the whole page's name** | **Under 3** | Chosen. Copies, backups and digests do not change, and six threads rebuild pages at a restart. |

Balances are packed in as many bits as they differ by within a run of 255. The figure is for balances within a million of each other, and each factor of 256 adds a byte.

The log overwrites nothing that a file rests on, and a file that the ring is about to reach is made whole first. That one rule covers thin traffic, a slow joiner and a backup.
We first meant to have the next checkpoint write such a page again from memory. But a joiner's older checkpoint lists pages that the ledger has forgotten.

## Measurements

These are at a sixteenth of the size, so that the ring comes round: one shard, two replicas, 2.5 million accounts, a window of 7.5 s, 1.5 million a second and the feed on. The machine was shared and busy.
Each row is one run, and has what the processes wrote. [The raw lines](../data/ids-once/bytes.txt) have the commands.

| | Bytes for each, in the log's first lap | Afterward |
| --- | --- | --- |
| Whole pages, with a log of 384 MiB | 139 to 153 | 119 to 124 |
| Resting pages, with a log of 700 MiB | 121 to 127 | 91 to 95 |

The feed is about 40 of those, which leaves **about 52**. That is a subtraction: the run without the feed was too disturbed to use. Both runs with resting pages reached their time limit before the
answers were checked. A run of 30 s with its files in memory checked all its 49 million answers.

A new ring is stamped before it is used, which costs its size once. At full size that first lap takes 3 to 7 minutes, so a new cluster's first ten minutes average well above 55.

Checkpoints now come after 96 bytes of commands for each account in place of 48. That halves the accounts' share, from about 12 bytes to 6 by calculation, and doubles the commands that a restart may replay.

Resting costs processor time. The threads for bulk disk work took 0.26 cores with whole pages and 0.41 with resting ones, on different disks. Making a residue took 24 ns for an ID and SHA-256 took 14.
Plain authorizations are now skimmed in place of decoded, whose gain was not measured. Nor was a restart on resting pages timed.

Of 300 seeds of the simulator, 203 rested pages, 170 made some whole, and 72 restarted on them. None failed.

## Eight million a second on 70 GB

By calculation, a replica set then has 33 GiB of IDs. Whole pages take 25 GiB of disk, and a log that they could rest on takes as much. Two replica sets cannot have both.
So `dev`, which does not know its load, takes a short log and whole pages. `bench` knows its rate, and takes the long log unless a replica may have to copy. `init` takes it where `disk_budget` has space for both.
No run at that rate was made.

## What is left

A log in segment files would give its space to whole pages as they need it, and need no such choice. Forgetting IDs when the window has passed would do much the same for `dev`.
