# How does a replica know that its own memory is faulty?

**Answer.** Whatever a snapshot writes has a check that was taken when it was right, and a ledger publishes no checkpoint that fails it.
Decided on 2027-01-10. It stands, and replaces the hand-over's [wait for a comparison](../bugs/slow-replica-compares-no-checkpoint.md).

## The problem

A checkpoint's digest was computed from memory as it was, so a flipped bit got a valid digest. The only check was between two members that both happened to publish the same slot,
and nothing recorded that it had taken place. So each user of a checkpoint guessed for itself. The hand-over polled statuses, the backup chose the oldest checkpoint, and an eviction did not even guess.
Tests that flip a bit in a real process found five bugs of this kind. In [the last](../bugs/hand-over-waits-for-the-wrong-checkpoint.md), a spare copied the faulty replica, the sound one erased its folder, and a payment beyond the balance was approved.

## The options

| Option | Result |
| --- | --- |
| Do nothing. | The sound copy can be lost with no alarm. |
| Have the command wait for one comparison. | Built twice. Each version missed the next case, and one failed a sound hand-over. |
| A recruit is ready only once another replica has confirmed its checkpoint. | Not built. It cannot help once the sound replica has been evicted, as the shard must then regain its copy from the faulty one alone. |
| A checksum in each row. | Not built. A row has one free bit, and 40 bytes would become 48. |
| **A running sum of the rows' checks.** | Chosen. It needs no peer and no format, and it says which replica is faulty. |

A first estimate came from a loop over 40-byte rows outside the ledger: 1 ns more for each change in the cache, and 8 to 9 ns over 10 million rows.

## What was built, and where the design changed

- **Rows.** The design had `Accounts::edit` return a guard that updates the sum when it is dropped. A guard with `Drop` keeps its borrow to the end of the scope, which every rule would have had to allow for.
  Instead the table remembers the row that it lent last, and takes it back into the sum at the next edit, before rows move, and at the end of each entry. No rule changed.
  Without that last point, the most recently used account of an idle shard would have stayed unprotected, and that is the one that tests flip.
- **The hash.** The checkpoint's own XXH3 would have made the snapshot's check free, but costs each payment two hashes of 32 bytes. One folded multiplication for each pair of words is enough against a fault, which does not aim.
- **Holds and controls** have a sum that changes with each item. Hashing an account's whole annex at each edit would have cost a plain payment up to 100 holds, twice.
- **Profiles.** They already had a running digest, and we first thought that this was enough. It is not: a snapshot writes only the changed profiles, so nothing adds them all up, and a flipped one gave a checkpoint that was published and could not be loaded.
  A sum for each stored part misses a profile that flips and is then overwritten. So each profile has a check of 32 bits. Its label did not grow, because the snapshot's stamp matters only while a profile has no home, and now shares a field with it.
- **Pages of the idempotency table.** The design took a digest as each page is filled. That is 2 MiB at once on the deciding thread, and leaves the last page open for as long as a quiet shard takes to fill it.
  A CRC can be extended by any number of bytes, so it is extended after each entry, while they are still in the cache.
- **Resolutions** had a running sum, which the snapshot now compares with what it wrote.
- **Budgets and totals** were left out at first, as they are so few. A [test on real processes](../runs/check-of-tests-memory-names-and-sites.md) then flipped a raised budget, which reached a checkpoint, and the replicas' disagreement stopped the shard.
  One check of them all between entries would miss a flip within an entry, where a busy ledger spends half of its time. So each small value has a running sum of its own, in a type that cannot be changed without it.
  That covers the budgets, the horizon, holes, the calendar, the fence, the scope, the last entry's point and lineage, and the image while its snapshot runs. The counts of accounts and profiles change with every opening, so they are compared with the rows instead.
  A payment changes none of these. A page whose stored digest has flipped is simply written again.

A replica that finds damage ends its process, also on a spare. A replay that differs only silences a spare's replica, because it would differ again at every start. Damage is in this machine's memory, and a restart repairs it.

The hand-over lost its wait. Staging that showed one more false failure: a node that was replaced while the command waited for the copy still made it time out. The command now follows the place, and not the node.

## What it does not catch

- A value that is computed wrongly is summed as it is. The members' comparison of results and checkpoints stays for that, and its tests now adjust the sum along with the balance.
- A lone replica may answer from a damaged row before its next checkpoint. Its replay then differs, as before.
- What a loader builds anew, such as an index, is in no checkpoint and has no check. A flip there is a wrong computation.
- A part or a digest that flips between the snapshot's check and the disk.
- A replica that still runs release 0.4 during an upgrade has no such check.

## The cost

Release 0.4 (68c2bb2c) and d36ded78 ran in turn, four times each, on a virtual AMD EPYC with 32 cores and nothing else running. The figures are nanoseconds, in the order of the runs.

    cargo build --release -p clockwork-ledger --example ledger_speed
    target/release/examples/ledger_speed --millions 20 --slots 1500
    target/release/examples/ledger_speed --millions 4 --slots 600 --with hold --with daily-cap --profile-bytes 100

| | 0.4 | With the check |
| --- | --- | --- |
| A payment, even traffic | 160, 122, 186, 123 | 131, 159, 165, 130 |
| Zipf | 135, 118, 166, 111 | 118, 128, 148, 117 |
| One hot account | 111, 115, 140, 108 | 133, 131, 124, 117 |
| A snapshot, for each account | 37, 30, 34, 30 | 32, 44, 34, 33 |
| A payment under a daily cap, even traffic | 178, 288, 250, 191 | 175, 326, 292, 197 |
| The same on one hot account | 149, 252, 161, 147 | 156, 283, 265, 170 |
| A snapshot, with a hold, a cap and a profile each | 265, 364, 312, 238 | 245, 310, 262, 253 |

The host's noise is larger than the change, and every median lies within the other's range or close to it. Going by the best runs, a payment costs 6 to 9 ns more, or about 6%, and a snapshot 2 to 3 ns more for each account.
The rows' sum and the pages' CRC were not timed apart. Neither takes memory for each account or ID.
