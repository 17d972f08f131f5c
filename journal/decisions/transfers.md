# How does money move between two shards that never wait for each other?

**Answer.** As a debt that a courier delivers and settles with logged commands, each of which is refused until a slot after its cause. The payee keeps a receipt until the payer's shard says that the debt is gone.
Every slot is then a consistent cut, so backups, splits and restores need nothing new. Decided on 2027-01-10, and it stands.

## The problem, and how we knew

A trial as an issuer's platform team loaded a card from a funding account with a debit and a credit. The debit was declined, and the credit of 50.00 stood.
A client can order the two requests, but if it dies between them nobody finishes the work, and a backup may have one without the other.

[Shards are independent](independent-shards.md): one that is down delays no other. Whatever joins two accounts had to keep that, and had to cost a plain authorization nothing.

## The options

| Option | Why not |
| --- | --- |
| Do nothing, and let clients send two requests | Money is made or lost whenever a client dies, or one side is declined. |
| Two-phase commit, with both accounts locked | A payment would wait for another shard. One funding account could pay one transfer in each round trip, about 100 a second. |
| A hold on the payer, and the idempotency table as the payee's receipt | Holds expire and are limited to 100, and the table forgets by time. A delivery may come again after any delay. |
| A numbered stream between each pair of shards | It needs no receipts, but every split and restore would have to translate the numbers. |
| Debts and receipts that belong to accounts | Chosen. They move with their accounts, as holds do. |

Only the last was built. The others were rejected on paper.

## What was decided within that

- **A transfer's name is all its terms, with the slot of its debit.** The stored answer has that slot, so a retry finds its debt without another index. After an accepted loss the same ID can be debited again, perhaps with another amount, and must not meet the old receipt.
- **The client asks again.** The ledger answers `in_transit`, whose number is in the range that every client already treats as unknown and retries. Routers keep no state, and the gateway protocol needs no new version.
- **The payee's shard asks when it may forget.** If the payer's shard told it instead, a courier that had restarted, or a child that no longer pays there, would leave receipts for ever.
  The question names the payee's buckets. Otherwise one shard that is down would stop every shard from forgetting.
- **A budget by age, and not by shard.** A ledger does not know which shard has a payee. Fixed groups of buckets would let one dead shard of 500 block seven neighbours. So a bucket that has a debt over 1,000 slots old is refused more.
  A dead shard then costs a second's transfers and one for each bucket, and its payers get a prompt refusal instead of money in transit.
- **A verdict that cannot be carried out is kept with the debt.** A return can overflow the payer, or find no room in the idempotency table. Such a debt would have stopped the forgetting of receipts, and in the end all transfers to that shard.
- **`verdict_lost` instead of an operator's command.** The first design left a debt for ever if an accepted loss had revived it after its receipt was gone. But that case proves itself: without a loss, a forgotten delivery finds no debt.
  So the debt ends, no money moves, the feed and an alert tell a person, and `credit` is the remedy.
- **Every replica is a courier for debts that linger.** The first replica alone may have a broken path to one shard, which is no reason for its own shard to change its epoch.
- **No `force`.** The design let a fee go into arrears. The promise is that no transfer goes below a limit, and `post` can still take a fee.

## How it was checked

The design's model was 127 lines of Python, without failovers, budgets or losses. We replaced it with random walks over real ledgers, in `crates/ledger/tests/ledger/transfers/model.rs`, so that there is no second copy of the rules.
Its shards have clocks of their own and budgets of four rows. They undo entries, restart from checkpoints, split, lose the ends of their logs, and are restored to any slot.

4,000 walks of 300 steps pass, and 600 run with the tests. Walk 579 found a real flaw. A restore dropped what each shard had forgotten, so a debt that an accepted loss had revived was delivered twice. A restored shard now inherits that knowledge.

We switched off ten rules in turn, in an earlier form of the model. Six were caught within 13 walks. That form had a fault of its own at walk 18, so four are unproven: the slot before which `Forget` is refused, the kept verdict, that `verdict_lost` returns nothing, and the room for old debts in a full table.

The simulator runs the real courier with `--transfers`. The existing seeds keep their traffic. `check::check_transfers` holds each balance between bounds that meet once all transfers have ended, and the feed is held to the order of the steps.

Five planted bugs are each caught within ten seeds. Of 2,200 seeds, none broke conservation, and three failed other checks. They ran before the ledger's runs, the pledges and the last two changes to the ledger came in, so their numbers will not replay them.

| Seed | Check | What is known |
| --- | --- | --- |
| 100023 | Replicas' digests differ | The simulator compared a ledger that was half through an entry. Main has since fixed that. |
| 100054 | `Skew` | After an accepted loss during an upgrade, a shard gave a plain request a slot one below one that another shard had answered 18 ms before. The clocks were 4.8 s apart. Unexplained. |
| 200550 | `LedgerTime` | In a storm on two shards, a node was 273 ms ahead where two clocks vouched for 250 ms. Unexplained. |

No transfer appears in the last two, but nothing proves that they played no part.

The simulator's checks were changed in these ways. A second reader found runs without transfers as strict as before, and had the first narrowed:

- `is_miss` does not count a transfer's `in_transit`, and `demand_unhindered` allows a transfer to the troubled shard to be `overloaded`.
- The feed must have `transfer_end`, and not the debit, as the answer to a returned transfer.
- A transfer is not sent again once answers have been given up.

At first the simulator had no transfers in upgrades with routers, and did not check them after an accepted loss. It now does both. A loss excuses only the transfers that may have had a step in its slots, and 9 of 40 seeds fail without that excuse.
The bounds that remain are wide, and are dropped if the loss took an account's opening. So once all transfers have ended, 300 more slots of them must keep the sum exactly. 400 fresh seeds from 710000 on passed, and 120 of the profile `accept-loss` from 700000 on.

An outside check, by somebody who had not written them, ran about 40,000 transfers through kills, pauses, splits, an upgrade from 0.4 and restores with money in transit. It found no money made or lost, and `reconcile` agreed. It tried no partition and no full table of debts.

## Speed

**These first runs missed the target of 100,000 a second at a p99 of 40 ms. [Later ones](transfer-speed.md) on a quiet host meet it.** These are release builds of eaf95700 on a virtual machine with 32 cores of an AMD EPYC, with `clockwork bench-transfers --rate RATE --seconds 8`.
The host was busy: its cores kept the machine's waiting for 103, 92 and 164 s in the three rounds, against 283, 282 and 545 s of CPU. The last round also timed [`reconcile`](reconcile.md).

| Offered a second | Round | `ok` a second | Refused | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 1 | 97,095 | 0 | 13.7 ms | 334 ms |
| 100,000 | 2 | 74,247 | 20% | 543 ms | 1,156 ms |
| 100,000 | 3 | 99,562 | 0 | 34.8 ms | 73 ms |
| 500,000 | 1 | 66,121 | 85% | 1,201 ms | 2,750 ms |
| 500,000 | 2 | 80,200 | 83% | 1,012 ms | 2,079 ms |
| 500,000 | 3 | 97,674 | 79% | 859 ms | 1,720 ms |

Every run kept every promise. Two shards thus end about 100,000 a second at best, and nothing was profiled, so the reason is unknown. Measure these first: the client's repeats while a transfer is `in_transit`, each of which is a logged command
that costs eight payments' share of a frame; the courier's window; and the trees of debts and receipts. Shorter rests for the client were not tried.

Cachegrind counted `ledger_speed --millions 1 --warmers 0 --id-gib 1 --only zipf --seed 1`, with 300 slots less 100, in release builds. Both copies needed 1 GiB of `account_memory` and a counter for a clock. The counts include making the requests.

| | Instructions for a payment | Digest of the answers |
| --- | --- | --- |
| Before | 1,176.35 | `98d36a5c63e0ad66` |
| With an undo record in each table of transfers for every entry | 1,176.94 | The same |
| With `Seldom`, which opens those records only for a change | 1,176.42 | The same |
| With the resolutions in `Seldom` too | 1,176.10 | The same |

The last step saves about 1,000 instructions for an entry of 3,000, and transfers cost about 200. Opening an account costs about 20 more. Only the ledger was counted, and not the router's look at whether a courier has work.

## Memory

A debt and a receipt together take up to about 288 bytes, by the sizes of their rows in trees that are half full. That is calculated, and not measured. `Budgets::most_bytes` counts them, so a node refuses a machine that they could outgrow.
With a pair for each 2 KiB of `account_memory`, a small cluster that `init` had planned could have been refused, as that leaves a third free and holds may take a quarter. So there is a pair for each 4 KiB, up to 2^20 pairs.

## Wrong guesses, and traps

- We had the simulator count `invalid` as `unavailable` during an upgrade, and then wrote that into the manual, when an outside check got it from the new program. Both hid a fault. A router may hear of finalizing before the payer's shard has changed its rules, and that ledger must answer as 0.4 would.
  The router now turns its `invalid` into `unavailable`, unless the ID is too far ahead, and the checks are strict again. The audit's seed 12, which had shown the fault, passed once with that.
- A courier can read the ledger only while that is not lent. Lending it again at once could have kept it away for a whole burst, so a ledger with debts or receipts waits for the next advance. That was found by reading. The scenario `rule-25-courier-of-a-busy-ledger` now shows it.
- We took it that nothing else would read the new records. The settlement query would have counted transfers as takings, a lookup would have shown `ok` for a returned one, and the status page would have counted each `in_transit` as a failure.
- A transfer's ID is its payer's, and the payee may use the same for a payment. The archive's lookups by ID therefore leave `transfer_in` out.
- Two copies of the workspace that share a target folder reuse each other's crates. Our first count compared a build with itself.

## What is not done

- Only some hundreds of the simulator's seeds have run with transfers on the final code. Run some thousands.
- An accepted loss can take a debit or a credit whose other side stands. [`reconcile`](reconcile.md) lists those. [A later decision](transfers-after-a-loss.md) keeps a retry from paying the payee again.
- If an accepted loss also sets a shard's slots back, a new transfer can end as `verdict_lost` without having been delivered. `reconcile` lists that too.
- A full table of receipts still takes older debts, so with many payers' shards it can pass what `most_bytes` counts.
- Over HTTP, a transfer to its own payer is `invalid` with status 409, where other bad bodies get 400.
