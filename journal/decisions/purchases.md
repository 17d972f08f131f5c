# One record for each purchase

**Question.** How does the ledger know which purchase a message or a clearing row belongs to?
**Answer.** It is told. The network gives each purchase one ID, and the money is a function of the set of events under that ID. What cannot be applied goes to a person.
**Date.** 2027-01-08. **Status.** It stands, and replaces the matching in [card-networks.md](card-networks.md) and [clearing.md](clearing.md).

[gateways.md](../../docs/gateways/gateways.md#purchases) has the rules, and [clearing-by-events.md](clearing-by-events.md) what became of `clear`.

## The problem, and what the guessing cost

ISO 8583:1987 gives a purchase no identity. So five crates inferred one from trace numbers, retrieval numbers, amounts and times. With no fault at all, a purchase of 30.00 was paid as 60.00, a refund was
credited twice, and a clearing file with a respelled merchant was posted again with exit code 0. Each fix added a clue, and each clue had a case in which it misled. These figures are of `c86cc828`:

| Cost | Count |
| --- | --- |
| Lines that guessed | 6,767: `ledger` 2,133, `admin` 2,440, `archive` 827, `types` 702, `edge` 665 |
| Bugs of wrong money or wrong holds in matching and clearing | 98 of the 116 in that table of [bugs/](../bugs/README.md) |
| Of those, still open | 20, which were all the open ones |
| Such bugs of any severity | 119 of 402 |
| Rounds of fixes that changed what a log means | 4: the third to the sixth rules, each with a backup format of its own |
| Commits to the code that guessed | 70 |
| Request kinds, outcomes and checkpoint parts that served it | 10, 6 and 3 |

Bugs were counted by their files' names (`iso-`, `clear-`, `row-`, `completion-` and the like), so a few are about `clear` and not about matching.

## What others do

jPOS's Common Message Format and ISO 20022 have a life-cycle ID with a sequence number. Visa's transaction identifier and Mastercard's TLID span increments, reversals and clearing, and a refund has its own.
Galileo posts clearing records whether they match or not, and Tuum lists the unmatched for a person. Some issuers do guess, and Marqeta advertises 99.6% accuracy. We infer that this is tolerable where only clearing posts.
We guessed, and posted from two sources. All this was read in excerpts of their documents.

## The options

The last four were tried in a first model, which had rules of its own and was written before any code. It is not kept, as the model below has replaced it.

| Option | Result |
| --- | --- |
| Do nothing, and go on fixing | Four rounds had left 20 bugs open. Several cannot be fixed, since two different stories send the same bytes. |
| Match exactly by field 90 | Right only if every message and row names the first message, which the edge cannot verify. |
| The same, and park what names nothing known | 80 to 116 of 248 stories needed a person, and 12 were still posted twice. |
| Let only rows post | The money was right, but up to 82 of 248 stories left a wrong hold. |
| **Require an ID and a step** | No wrong money in 251 million states. It breaks senders that have no ID. |

## Choices within it

| Question | Chosen | Why, and what was not chosen |
| --- | --- | --- |
| Where does a record live? | In the idempotency table, and as a copy in the open hold. | A table of purchases would need memory until the last row, which may never come. A finished purchase now takes none. |
| 64 events under one key? | They go on under derived keys, four to a key. | Equal keys share a segment of a hash table, which may have only 16 cells. |
| What if the archive lacks the latest events? | Their marks have them, and are added. | The design refused until the archive had caught up. Two rows of one purchase would then have waited for the archiver. |
| An event takes two entries. | Both are reserved together. | A bare mark written first would refuse the very command that a failover frames again. |
| How does a row find a plain capture? | The capture leaves a pointer under its hold's ID, before it is decided. | Its result could not be stored in the same step. A pointer to a declined request does no harm. |
| And a posting its row? | The account keeps the time of its newest purchase that has had a row, or [a message that posted](../bugs/posting-repeats-a-message.md). | An account without those then never needs an archive. Keeping cleared holds for a week was part of the guessing. |
| A retry in another currency? | It is compared with the account's. | That never changes, and the first answer says whether it matched. So a stored response is no longer than it was. |
| What counts against the daily cap? | Each event records what it added to the count. | From the set alone, an advice's reversal gave back what had never been counted. |

## The model

`testing/purchases` searches the real ledger, and steps back with the ledger's own undo. The network's books are kept apart from the rules. It adds what the first model had left to reasoning: currencies, fees, the daily cap,
arrears, exceptions, plain holds with captures, and archives with gaps. It has fewer states than the first, because it stops at 7 messages, where the longest stories have 9, and because a real step costs about 5 µs.

    cargo xtask model purchases                              # the table
    cargo xtask model purchases --stories --messages 5       # the stories, as JSON
    cargo test -p clockwork-purchases each_rule -- --nocapture

| Stories | Number | Finished | States | Wrong |
| --- | --- | --- | --- | --- |
| One purchase | 804 | 804 | 11,345,480 | 0 |
| One refund | 676 | 453 | 2,471,458 | 0 |
| A poor account | 676 | 610 | 3,531,568 | 0 |
| Fees | 24 | 24 | 21,297 | 0 |
| Copies in another currency | 248 | 248 | 5,971,262 | 0 |
| Plain requests | 16 | 16 | 20,568 | 0 |
| Two purchases | 2,542 | 2,542 | 5,442,423 | 0 |
| A purchase and a refund | 892 | 458 | 525,214 | 0 |
| One ID for two purchases | 2,542 | 1,389 | 3,511,527 | 0 |

That is 32.8 million states, at `043bad6d`. It took about 25 minutes on three cores that were shared and busy. CI searches stories of up to 3 messages.

Each of 17 removals of a rule fails, in about a second together. Thirteen are bugs planted in `cards` and `ledger`, and four change the sender. [data/purchase-model.md](../data/purchase-model.md) has the output.
A story is unfinished if it has heard an answer that this ledger never gives, such as a declined refund.

It does not cover two shards, the upgrade, resolutions, a full table or a second day of the daily cap. The ledger's tests and the simulator cover all but the last, without trying every order. The check of an archive's gaps is the
model's own, and not the one in `archive`.

## What it costs

A plain authorization takes the same short way, which has lost one test. `cargo run --release --example ledger_speed -- 2000000 0 1 0 1` was run alternately at `c86cc828` and just after the change, on three cores of
a machine that was shared and very busy:

| Million payments a second | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 8.4 | 9.5 | 8.8 | 9.5 | 8.4 | 10.7 |
| After | 8.2 | 9.0 | 8.6 | 8.5 | 8.9 | 10.0 |

The change was slower in five pairs of six, but runs of one build differ by more than that. So we counted instructions, with `valgrind --tool=cachegrind --cache-sim=no` on the arguments `200000 0 0 0 1`.
Valgrind needed three edits to both copies of the example: 1 GiB of `account_memory`, the wall clock, and 2,000 slots of payments. `apply_batch`, which has all of the short way, fell from 9.72 to 9.12 billion
instructions, and the whole run from 22.6 to 20.6 billion. [Timed on a machine of its own](../runs/cost-of-the-fixes.md#after-the-voters-and-the-life-cycle-ids), the two cannot be told apart.

By its encoding an event takes about 55 bytes of a page, and as much in a hold's copy, where the design had hoped for 32: it keeps its answer too. A capture takes a second entry, for its pointer. Neither was measured under load.
`ledger` went from 9,391 lines to 7,640, with a builder for the migration, and `cards` has 400.

## What we got wrong

- The design had six outcomes go. Two stay: a plain posting that comes after its row still needs `already_posted` and `posted_otherwise`.
- The design applied an advice without its hold if that found no room, and answered `ok`. The network would then count on money that is not held. It now counts, but says `too_many_holds` or `ledger_full`.
- Rows that name a plain hold have no step, and a hold may have several. They are now told apart by their digests, which is [weaker than a step](../bugs/edited-row-without-a-step-is-posted-again.md).
- The model's first run found that a repeat in another currency got the first answer, if that was `already_reversed`.
- That one breach also made three removals seem to fail. Once it was fixed, one of them failed nowhere, because its planted bug was masked by a second comparison. A removal now has the stories that can show it.
- The simulator's first run found that an exception's record had a balance of 0, so that an account's changes did not sum to it.
- We began the search at 9 messages, and gave up after 37 minutes of processor time without a result.

## Limits

A reversal that is lost for ever leaves its debit. A payment with two IDs is posted twice. Two purchases with one ID can be confused until their rows come. And a plain capture has no step, so a row of another
amount needs a person.
