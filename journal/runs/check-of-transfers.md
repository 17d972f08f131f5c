# A check of transfers, restores and saved files

Date: 2027-01-10. This is an independent test on real processes of the dev profile, on one machine with a load of 350 to 670. Files and the backup were tested at e5a609ba. Transfers were tested on a build from half an hour before they landed as 12ef51e4.

**No money was made or lost.** But a sound transfer can be `invalid` during an upgrade, the archive can keep a gap after three restores, and some joined files gave a wrong result with exit code 0.

## Transfers

[The checker](../../testing/audit/README.md#transfers) keeps every attempt of every client, and holds them and the feed to these promises. Each of its seven checks must also notice a forgery.

| Promise | Result |
| --- | --- |
| Both sides or neither, once, with each step in a later slot and one verdict | Held |
| The balances and the money in transit have the same sum at every slot | Held |
| Each decision is that of a model of the account, so no limit is passed | Held |
| After `ok` both accounts show it, and after a decline the payer has the money | Held |
| A retry gets the first answer, and a refusal has no effect | Held |
| An abandoned transfer ends by itself, in a restored cluster too | Held |
| The archive has the feed's records, and `reconcile` finds nothing | Held |
| A transfer is `unavailable` until an upgrade is finalized | **Broken** |

| Seed | Shape | Transfers debited | Kills and pauses | Restores | In transit at those | End |
| --- | --- | --- | --- | --- | --- | --- |
| 11 | Two replicas, 64 clients | 1,306 | 20 | 2 | 3 | Held |
| 13 | Shared processes, 1,000 clients | 25,758 | 20 | 4 | 225 | Held |
| 15 | Three replicas and routers, 600 clients | 22,060 | 16 | 2 | 14 | Held |
| 14 | 600 clients | 12,795 | 22 | None checked | | The first cluster held. The checker then gave `reconcile` a moment beyond the archive. |
| 14 | The same again | Not counted | Not counted | 3 | 20 | Held, until a limit of 150 s ended the run |
| 12 | An upgrade from 0.4, with routers | Not counted | 10 | None | | `invalid`, and the other six checks held |
| 12 | The same, before that fix, with `invalid` excused | 19,099 | 12 | 1 | 3 | Held |

Every run began with two shards, and split one. Beside processes of 0.4, 49 of 156 sound transfers were `invalid`, which a client takes as final. So were at least three while `upgrade --finalize` ran, with the new program everywhere.
The simulator's checker rewrote that answer to `unavailable`, so it could not see this. The new program's routers now answer `unavailable`, and both checkers demand that.

Six more runs gave no verdict. Two ended at mistakes of the checker: it retried a transfer before finalizing, and overlooked that nodes shared a process. Another program's signal ended one.
Three gave up on a request after 90 s, while three clusters shared about one core. Two of those requests were transfers, and the archive shows that both had ended. The client then ignored any answer that took over 0.3 s, and now takes it. Only seed 15 and the last run of seed 12 came after that change.

Single cases were tried by hand, and held:

- one ID from six payers, or used by the payee too, and reversals of a transfer;
- holds, caps, arrears, closed and frozen accounts, currencies, and the ends of an `i64`;
- a return that would overflow, which waited for room and stopped no other transfer;
- a payee's shard that was down for longer than the retry window, and late retries through an edge;
- 20 wrong or declined HTTP bodies, bad input on the wire and the command line, a gateway's certificate, and the nodes' own kinds from both roles.

After an accepted loss, `reconcile` listed just the two transfers that had lost a side. A retry of the one whose debit was lost paid its payee a second time.
The Python and Rust calls, partitions, power cuts, a full budget of debts, and speed were not tried.

## The continuous backup

The same checker ran without transfers, with 37 kills and 37 pauses, of which 17 struck the follower. It killed `restore` 20 times and `archive --after-restore` 9 times, and each could be repeated.
Twelve random moments were restored onto one to three shards, and each had exactly the answers up to its slot, in the ledger and in the archive.

Both longer runs then ended at [a stated limit](../bugs/archive-cannot-return-to-a-restored-cluster.md). Restore a moment of A as B, then an earlier moment of A, and then B's backup. The archive declares a gap between A's two moments, though those changes lie in `lost/`.
The manual promised to put them back, without that condition. The checker now leaves out such a backup, and so does not test this case.

## Saved files

Samples for `clear`, `import` and `card import` were each saved in about 170 ways, with accounts of their own. They had other separators, encodings, letter cases, dates, titles, empty rows, spellings of numbers, and joins.
Each gave the clean result or was refused with nothing changed, and was refused or reported with `--skip-errors`, but for two kinds:

1. A short first part with spaces or colons between its fields, or with values such as `="700"`, was taken for titles. Its rows got warnings and were dropped.
2. The header `account_number;amount_cents` ran into an unended last reference. The row was paid again when its step was corrected.

63abf89e mends both cases. **A first part with spaces is still dropped if its rows begin with a word,** such as a name. `clear` also refuses the title `Monday, January 10, 2027` as a row.

These held by hand: one posting for a reference whatever `resolve` is told, the demand for a step, "dismissed before", cut last lines, `debit_credit`, card numbers as accounts, `CAFÉ`, `Cache-Control`, and consent to `archive expire`.
Of 36 regression scripts on files, clearing and faulty memory, 32 held and one failed as expected. Three of `replays/` could not set their stage on so busy a machine.

| Command | 10 rows | 100,000 rows | Its CPU for those |
| --- | --- | --- | --- |
| `import` | 1.0 s | 4.5 s | 0.4 s |
| `card import` | 1.0 s | 14.4 s | 1.5 s |
| `clear` | 1.0 s | 7.8 s | 1.0 s |
| `clear` again | 0.7 s | 5.1 s | 0.7 s |

Each was timed once, at a load of 640, so only the CPU says much. All balances were right.
