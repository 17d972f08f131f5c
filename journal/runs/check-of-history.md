# An independent test of history, and a second reading of cuts and changed tests

The tester wrote none of this. The subject was ae92a0a6 and df26372f, as a test build, on real processes on one shared host with a load of 50 to 140. Nothing was timed.

**No list left out its payment, no page was wrong, and no card number reached the feed or the archive.** One small fault was found, and one promise has become weaker.

## What was run

| Promise | How | Result |
| --- | --- | --- |
| A list with `through` has the payment, or fails. | Two runs on two shards with spares, beside 12,000 and 6,000 requests a second. 24 and 120 callers paid or transferred, and at once listed by slot, `slot.place`, `now`, Python or `lookup`, or searched by ID. Each run was idle at both ends, twice paused and killed the archiver and a replica, and split a shard while the archiver was paused. | Of 9,112 calls, 8,160 had the payment and 952 failed. None left it out, and none failed while idle. |
| Pages are complete and in order. | Accounts with 470,746 and 199,005 changes were read whole. Then 1,866 walks of up to five pages had random `limit`, `before`, `from` and `until`, on busy and quiet accounts, by HTTP, Python and `lookup`. | All agreed with `clockwork feed`. |
| A record has its card and name. | HTTP, a batch, field 43, Python, Java, the command line and `clear`, with empty and huge names, control characters, cuts inside a character, Latin-1 and bytes of 255. | The list agreed with the feed. Bytes that are no UTF-8 become U+FFFD. See below for refusals. |
| A retry gets the first answer. | 62 payments were retried with another name and with none, at once and after the ledger had forgotten them. A clearing file was run again with other names. | All did. |
| Exceptions work. | Four reasons with names of 120 bytes were posted, dismissed or mended. | All closed. |
| No card number is stored. | The feed, the archive's bytes and its columns were searched. 180 messages had a field 43 of the wrong length in front of track 1. | None was found. For those messages only the feed was searched. |
| Only an issuer finds an ID alone. | Eleven certificates at an edge with TLS, and an edge with a gateway's. | Only the two issuers did. |
| An ID alone is found. | All 9,112 payments after the splits, the 19 IDs in both sample archives, and 16 around an accepted loss. | Each led to its account. The lost one gave 404, and its new decision after a retry. |
| The upgrade works. | A new edge, Python and Java paid on 0.4, mixed nodes, new nodes, 0.4 again, and after finalizing. Then came a restore that gave up changes. | The old edge's retries got the first answers, and 0.4 read and continued the new archiver's files. `reconcile` found no difference before or after the restore. |

Buckets, three replicas and the 20 ms for a page were not tested.

## What was found

**HTTP refuses a payment whose name has half of a surrogate pair.** `{"amount": 1, "reference": {"merchant_name": "Cafe \ud83d"}}` gets 400, also as a hold, an advice or a retry of an approved payment, and it refuses a whole batch.
A caller that cuts a name inside an emoji sends that. The Python and Java clients put `?` there and pay. No money moves, and the error names the field.

These are lesser:

- HTTP also refuses `null` as a name, and `--merchant-name` refuses bytes that are no UTF-8. `clear` refuses a file with a NUL or a quoted line break in a name, as in any column.
- What was archived before finalizing has no card or name for good, in lookups too, although the feed had them. The manual now says so.
- After an accepted loss, a list through a lost answer succeeds without that payment, which no longer stands.

## The cuts to the manual

We read the difference from ffc15ef6 to 64cae0d5, but for `simulator.md` and `chaos.md`, where we read only a part. Nothing had become wrong, except that `load.md` overstated what the check replays. These came back:

- the layout of a late request's record, which a sender in another language needs;
- `hung_after`, `clockwork router`, and that `init` may choose a longer slot, which cannot be changed later;
- that a cold start waits for a member that the cluster file lacks, and when `accept-loss` is refused;
- that a Java call in doubt may still be applied.

The layouts of kind 59, of stored rows' digests and of resting parts stay in the source, since only Clockwork's own code writes them.

## The changed tests

These were read, and not run.

| Commit | Weaker than before? | As strict as its promise? |
| --- | --- | --- |
| 7701b85e | No. It adds `ledger_time_is_true`, with two forgeries. | Yes, for answered changes in the first reading of the feed. It passes over restored clusters and expiries. |
| 459a56e0 | No. It only removes excuses. | Not quite. One moment with half of any shard's machines away excuses the whole silence, on every shard, and 5 s more. |
| c30b0c36 | No. Each script keeps its verdict, and sends a transfer too. | Yes. Two count an `unknown` transfer as applied, which can fail a sound run, but hides no loss. |
| e802a7ff | It is the check of ffc15ef6 again, and so weaker than 7701b85e. | Not by the likelier reading of the promise at ffc15ef6. |

**e802a7ff weakened a promise after a test had failed.** The guarantee spoke of "an outage of length G" that half of the machines "shared", and its next column of machines that "ran through an outage".
So an outage was something that a machine may or may not take part in: the shard's time without service. By that reading G was 5.05 s, and the failed run was a real breach, of about 0.1 s.
The other reading is possible, no money is at stake, and 0.5 was not yet released. But the stricter check was not shown to be wrong, and its replacement is not as strict. The product should meet it, or the miss should be listed as open.

The check is also looser than the new wording. It counts G from when the machines went until the shard's next answer, and not until they came back.

**Afterward,** e802a7ff was taken back, and the miss is [an open bug](../bugs/starved-survivor-makes-holds-wait-longer.md).
