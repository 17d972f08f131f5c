# Holds, partial approvals and controls

**Where rows and holds lie has changed: see [accounts-by-bucket.md](accounts-by-bucket.md).**

The problem: a card network needs holds that live for days, partial approvals, freezes and caps, and the main job
must not pay for them. Only the two layouts of the rules were measured. The other options were reasoned about.

## The balance in the row is the available one

| Option | Why not, or why |
| --- | --- |
| Keep the posted balance, and subtract what is held in each authorization | More work in the main job, and `balance` in an answer would not be what the limit bounds. |
| **Keep the available balance, and the held sum beside it** | Placing a hold is a debit, a capture does not touch it, and every old meaning stays. |

Credits and reversals keep the *posted* balance in range, so a release or an expiry cannot overflow and needs no decline.

## Holds are part of their account

A kind of checkpoint part for holds would need its own cursor, copy-on-write, digest and repair. Instead a hold or a
control changes only while its account's row is being edited, and the snapshot writes it after the row. All of that
came for free, joiners and undo too, and the checkpoint of a ledger with no holds has the same bytes as before. The
price: every checkpoint writes every hold, so holds lengthen the interval between checkpoints.

Holds are in two ordered maps, by account and by expiry. That is the plain choice, not the fast one: **the rate of
requests about holds has not been measured**, and they get no prefetching. Controls are in an array that the row points
into, as an issuer may cap all its accounts.

## Expiry

| Option | |
| --- | --- |
| Expire all that is due before each slot | Unbounded after an outage. |
| Expire a bounded number before each slot | A capture's answer would depend on the backlog, which no outside checker can know. |
| **Expire an account's holds when it is next looked at, and sweep only to free memory** | Exact to the millisecond. |

The sweep takes 64 holds before each entry, finishing the account that it is at, and one account for each new hold, so it
keeps up with any rate. One command can expire 100 holds of its own account and 100 of another. A slot in which every
command does is slow, but bounded.

A hold expires a lifetime after **the time in its ID**, not after it lands. The sender then knows the expiry without being
told, a retry cannot move it, and the checker knows it exactly. Days go by ledger time instead: by the ID's time, a
gateway could spend yesterday's allowance with an old ID.

## Reversals

A memo's head had three unused kinds. One now says that a detail follows: the amount moved, the day that counted it,
and for an increase the hold. A plain authorization has none, and takes 40.7 bytes of `id_memory` as before. Days are
numbered for each account, so a reversal makes room only in the count that it went into, even if the cap was removed and
set again, or the day's start was moved. A reversed capture goes to the available balance and not back into the hold, which
may be gone by then.

Listing holds is the issuer's alone. Their IDs are all that it takes to release them, and a 35-byte request would draw
4 kB. Gateways get a summary. For a like reason holds get at most a quarter of `account_memory`.

## The main job

`ledger_speed` (20 million accounts, one core, nothing else running), before and after alternately, in millions a second:

| Layout | Payments before | After | Opening before | After |
| --- | --- | --- | --- | --- |
| One path, which branches off at the decision | 9.9, 9.5, 9.5 | 9.4, 9.2, 8.9 | 6.2, 6.0, 5.9 | 5.7, 5.6, 4.9 |
| **A short way first, and all else out of line** | 9.6, 9.6, 9.7 | 9.5, 9.7, 9.7 | 6.0, 6.4, 6.4 | 5.4, 5.7, 5.6 |

I had guessed that one predictable branch would be free, and the first layout lost about 5%. The likely cause, which I did not
profile, is that the parsed request had grown and had to be kept in memory for the call that is not taken. The short way parses
nothing. Opening accounts is about 11% slower, as it now goes the long way, and so do credits, reads and retries.

The whole system, before holds (`e0951ac`) and with holds and the edge (`e2b1a1d`), alternately on a fresh VM of 32 vCPUs:

    clockwork bench --accounts 10M --shards 2 --rates 3M,7.5M --seconds 5 --warm-seconds 5 --history-share 0.05 --dir /dev/shm/b

The data was on a disk of memory, to keep the host's disk out of the comparison, so these waits are not those of a real
disk. The traffic had no holds, and no edge was running.

| | Before | After |
| --- | --- | --- |
| p50 at 3M/s, ms | 4.78, 4.49, 4.46 | 4.36, 4.42, 4.23 |
| p99 at 3M/s, ms | 9.70, 7.83, 8.85 | 8.45, 8.00, 8.00 |
| Cores of the nodes at 3M/s | 10.26, 9.48, 9.42 | 9.28, 9.46, 9.18 |
| Of those, the threads that run the ledger | 2.99, 2.97, 2.98 | 2.92, 2.94, 2.89 |
| Millions decided a second with 7.5M offered; the rest were refused | 6.54, 6.47, 6.94 | 6.62, 6.74, 6.22 |
| Opening the accounts, s | 1.8, 1.6, 1.7 | 1.8, 1.9, 1.8 |
| Seconds for which the host held back the vCPUs, in a run of 31 s | 0.7, 2.1, 0.7 | 0.6, 0.6, 0.4 |

Nothing is slower at 3M/s. At the ceiling the medians are 6.54 and 6.62 million and the means 6.65 and 6.53, and the
slowest run of all came after. Runs of one commit differ by 7 to 8%, so a loss of a few percent there would not show.
Every check was clean: the answers of 5% of the accounts and the hottest, and all final balances.

## Checking

The checker judged each answer from its neighbour, which holds make impossible: the balance rises when nobody asks. It knows
ledger time only to within seconds. But an expiry shows in the balance and time never runs backward, so it tries each answer
at each expiry and midnight that may have passed, and keeps the states that fit. On real processes that proves the order of
expiries, but their time only to 5 s; the simulator and the ledger's naive model pin the time. The seven spare bytes of a
history record were enough, as generated requests derive their IDs from their hold's.

Four faults were put into the ledger by hand: expiry 200 ms late, a reversal that makes no room in the day, a payment cap that forgets
captures, and a day that never ends. The naive model caught each. The simulator caught three within 80 seeds, and the cap in 2 of 600.
