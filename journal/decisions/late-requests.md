# A retry or a reversal after the ledger has forgotten

A reversal that came four minutes late was refused as `too_old`, and left the cardholder debited. Now the sender looks the ID up in an archive of the feed and sends the request
again with the archive's word, and the ledger decides it only if its own memory covers all the time since the archive's end. That gives exactly one decision through any number
of edges, takes no new kind of state, and costs a timely authorization one comparison.

## The problem

A shard remembers an ID for at least 120 s, because 3 million a second for a week would not fit in memory. Card networks send reversals and advices from store-and-forward queues,
minutes or days late, and repeat them until they are acknowledged, through whichever edge is up. An archive has the old answers, but it is always somewhat behind, and two edges that
both miss in it would both give the money back.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not, or why |
| --- | --- |
| A longer window | 41 bytes for each ID: 10 TB for a day at the peak, on each replica. |
| The edge sends a credit under a fresh ID | Two edges make two IDs. An ID that is derived from the original's has no fresh time, and so is forgotten as soon as it is made. |
| A derived ID with the time rounded to a period | Copies on both sides of a boundary get different IDs. |
| Keep every late reversal in the ledger for good | Exact, and needs no word on how far the archive is. But it grows without bound, needs its own checkpoint parts, and cannot tell a late copy of a reversal that was decided *in time*. |
| Edges agree through a lock in the archive | Puts a second coordination service on the payment path, and a crash between the lock and the credit is in doubt for good. |
| **The archive's word, checked by the ledger** | The archive knows everything before some time T, and the ledger everything since its horizon. If the two spans meet, together they know all. |

## The gap in that argument

"The ledger knows everything since its horizon" is false. The table forgets by the time in an ID, and not by the time of the decision. A reversal that is decided just ahead of the horizon can be
forgotten a second later, before any archive has it, and a late copy then finds it nowhere.

So a decision under an ID that is older than the retry window is filed a second time, under a *stand-in* ID that is made of the current eighth of a window and a hash of the real ID. Late
decisions are filed only there. Stand-ins are ordinary entries, so undo, checkpoints, copies and restores needed no change. A late request searches the periods from T until now, 32 at most,
and therefore costs as much as 32 authorizations at admission.

Any other decision was made within a window of its ID's time, so the archive must reach past that too. Our first version drew this line at half a window, so that a request never had to wait for
the archive in the second after it was forgotten. We had overlooked that an import dates its IDs back by seven eighths of the window, so that they free their memory after 15 s. Each of them then left a
stand-in for 120 s. So did the load tool's openings, which a benchmark showed as 41 bytes of `id_memory` for each entry in place of 39.

The price is that a request which is older than the window, but not yet forgotten, takes two entries. A log from before this change must not leave stand-ins when a backup replays it, or its digests would differ, so backups
got format 4, and a ledger that replays an older one follows the old rules.

## What the ledger takes on trust

It cannot check what the archive says, so a late request needs an issuer's certificate, which could credit the account anyway, and the feed names its author. The archive does not know
which day's cap a debit counted against, so a late reversal leaves that count as it is. That errs toward declining, until midnight.

## Checking

The ledger's naive model never forgets, and must give the same answer as the ledger with its own feed for an archive. In the simulator, gateways settle what is too old with the feed's
reader, cut short at random, and send up to three copies with delays. The history checker needed no rule for this: an answer from the archive is one more attempt, and must equal the first.

| Planted bug | Caught by |
| --- | --- |
| A decision under an old ID leaves no stand-in | The 4th storm with clearing |
| The ledger takes the word of an archive that is too far behind | The 4th |

At first only 13 of 297 seeds ever saw `archive_behind`, because nothing is late until the table is full. An eighth of the seeds now have a small table, where the profile allows it,
and 71 of 1,000 did. 6,000 fresh seeds at `d50b255` found nothing in the ledger. Two of them failed on [one wrong refusal](../bugs/early-bugs.md#a-late-request-that-had-been-applied-could-be-reported-as-refused) in the router.

A later workload sent two forced holds with one ID and amount but different lifetimes. In two seeds the archive gave the second the answer of the first, where the ledger says `id_conflict`. The feed has no lifetimes, and
the archive's guide already said so, so the check demanded more than is promised. It now holds such an answer to that of the hold that was decided, and leaves it out only if no gateway has learned which one that was.
The other 7,998 seeds of that campaign passed. 5,000 more, after witnesses had been added but without spares, gave no wrong answer. 455 of them saw `archive_behind`, and 219 a late reversal. Three failed outside the ledger:
11000088 and 11004743 stalled with a joiner that did not catch up, and in 11003067 a router answered `unknown` under losses within the bound.
