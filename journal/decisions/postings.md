# Postings, arrears, references and cards

> Since 2027-01-08 an account without a currency refuses an amount in one, and a posting meets its row in [the purchase's record](purchases.md). The rest stands.

A card network moves some money without asking, and the ledger could not record it without breaking its promise that no balance goes below its limit. What does not fit is now booked
as arrears, in eight bytes that an account's row had spare. References, currencies and cards are paid for only by the requests that use them, so a plain authorization has the same size as before, everywhere.

Only the chosen option of each table was built. The others were reasoned about.

## Money that cannot be declined

| Option | Why not, or why |
| --- | --- |
| Let the balance go below the limit | What most ledgers do, but the brief promises the opposite, and outside checkers test it in every answer. |
| Lower the limit to fit | Keeps the promise in name only, and loses the issuer's limit. |
| Book the excess on a suspense account | Touches two accounts, which may be on two shards. Nothing would block the cardholder's next payment. |
| **Arrears in the account's row** | One account, and the limit holds. |

The available balance and the arrears are two parts of one number: `balance = max(net, limit)`. Every rule that adds money goes through that one function, so none can forget to repay arrears.
The history checker keeps neither. It keeps the posted balance and the holds, and works both out, so it shares no such step with the ledger.

A pending refund is a hold that holds nothing, which gave it names, expiry, reversal and checkpoints for free. The price is that it counts toward an account's 100 holds.

A partial reversal names what is to stand, as field 95 of ISO 8583 does, and has its original's ID. A repeat is then harmless, and a later reversal in full can find how much is left. All of them share
one place in a hash table, so an ID can have only four.

## An approval in our place, of a hold that we had declined

A network that misses our answer decides by itself, and sends an advice under its request's name. If we had declined that request, the name was taken, and the first version acknowledged the
advice and held nothing. That is the very case for which arrears exist, and a review of the edge found it.

| Option | Why not, or why |
| --- | --- |
| Hold it under a second ID | The completion, a clearing file and a reversal all name the first. Each would need a second request, or the cardholder would have the hold and the posting for a week. |
| A kind of request that names its hold apart from its ID | The edge would first have to learn whether the hold was declined, or approved and already completed. |
| **Let a forced hold take the ID of a declined hold** | The one exception to `id_conflict`. The edge did not change. |

## References and authors

| Option | Why not, or why |
| --- | --- |
| Fixed fields in every request | About 30 more bytes on each 35, on the wire and in the log. |
| A second request that annotates the first | Twice the requests, and either can land without the other. |
| **A flag in the kind, and a prefix to the payload** | Nothing changes without the flag. |

Annotations pass from the log to the feed, and are never in the ledger's memory. So they cannot be part of a request's identity, which is also what a network's repeats need. The router writes the
author from the certificate, since a sender's own word would be worth nothing. An authorization with annotations takes the ledger's long way.

## Cards

| Option | Why not, or why |
| --- | --- |
| The account's number is a hash of the card's | One request, but one card for each account, and no replacement. |
| A map in each edge, or in a database beside it | Edges keep nothing, and a block must hold at all of them at once. |
| **A row among the accounts, under the card's keyed hash** | Sharded, replicated, undone and restored by the code that exists. A payment by card takes two requests. |

An edge does not decline a blocked card by itself. It tells the ledger, which declines a new payment but gives a retry its first answer. Otherwise the repeat of a payment that was approved just
before the block would be reported as declined, with the money taken.

## The main job

`crates/ledger/tests/ledger/sizes.rs` pins what 10,000 plain authorizations on 1,000 accounts take. It gives the same figures at `f3db976`, before this change.

| Bytes | Before and after |
| --- | --- |
| A request on the wire, without its tag | 35 |
| The log | 350,005 |
| The results that replicas compare | 100,000 |
| The feed | 197,518 |
| The idempotency table, with its empty buckets | 2,250,368 |
| The accounts | 80,000 |
| The checkpoint | 293,699 |

The whole system, before the change (`f3db976`) and with it (`93faf8d`), in shuffled order on a quiet machine of 32 cores. Every check was clean.

    clockwork bench --accounts 2M --gateways 2000 --rate 3M --seconds 3

| | Before | After |
| --- | --- | --- |
| p50, ms | 7.50, 7.31, 6.91, 7.41 | 7.67, 7.27, 7.60, 7.57 |
| p99, ms | 15.2, 12.1, 11.5, 12.1 | 15.4, 13.1, 13.4, 12.9 |
| Cores of the nodes | 10.59, 10.50, 10.43, 10.63 | 10.70, 10.59, 10.80, 10.70 |
| Bytes between nodes, for each request | 59 | 59 |
| Bytes of `id_memory`, for each entry | 39 | 41 |

The ranges overlap, but the means are worse by 0.25 ms at the median, 1 ms at p99 and 1.5% of the cores, so these runs do not show that nothing got slower. The 41 bytes were a real fault: each of the load tool's
openings left [a stand-in](late-requests.md), which it no longer does.

With that mended (`93faf8d` and `fe7e563`) and 10 million accounts, p50 was 8.09, 7.73 and 7.47 ms against 7.63 and 7.31, and the cores 10.86, 10.90 and 10.67 against 10.83 and 10.77 before the change. An entry took 41 bytes in both.
A third run of the older code met a busy host. [data/speed.md](../data/speed.md) has them all.

To see the ledger apart from the machine's noise, we counted the instructions of all of `ledger_speed` with Cachegrind (1 million accounts, and about 51 million authorizations).

| Commit | Billions of instructions | Bytes of `id_memory` for each ID |
| --- | --- | --- |
| `f3db976`, before | 112.76 | 40.7 |
| `93faf8d`, with this change | 113.03 | 40.7 |
| The parent of `95941ad`, with other work | 113.29 | |
| `ee05108`, with the later changes to forced holds and stand-ins | 114.07 | 40.7 |

We guessed that the last step came from one more case in the search for an ID. Moving that out of the short way gave 114.12, so the move was dropped. The extra instructions are spread over code that did not change.

## Checking

The simulator caught each of three planted bugs within three storms: a credit that skips the arrears, a refund that can be spent before it clears, and a reversal that gives a partial
reversal back again. `arrears_survive_failovers_and_copy` holds real processes to the same checker.

The fuzzer's new targets found nothing in five minutes: 122,673 inputs for `clearing`, and 10.9 million for `payloads`.

Two checks of our own were wrong at first. One demanded that a payment names no author in the feed, but a late one does. And the harness compared a retried posting's amount with the figure that
its history record has, which is another. It now compares both.
