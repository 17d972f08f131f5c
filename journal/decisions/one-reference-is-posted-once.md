# One reference is posted once

**Question.** What stops a clearing row from being posted twice, however the network corrects it and whatever a person chooses?

**Answer.** Its reference does. Every new row has a step and a reference, and the account's shard posts each reference once within a purchase. An unknown card's dismissal lives in one table on every shard, and the choices of release 0.3 are fenced by time. These are rules 10.

Date: 2027-01-10. It stands, and replaces [the naming of rows without a step](rows-without-a-step.md). [Rule 14](a-moved-row-still-counts.md) adds to it.

## The problem

Release 0.4 (68c2bb2c) protected rows with *doubts*, which guessed at likeness and which a person could overrule. Three rounds of fixes each added a doubt. Each doubt gave more rows the reason `id_conflict`, and that reason turned off every check in `resolve`. Nothing firm lay underneath, as two rows with steps were never compared by their references.

We knew from eight known issues about clearing, of which the last two were opened by the fix before them. A review then found [six more ways to wrong money](../bugs/corrected-row-is-posted-again.md) in plain use, such as 1,400 paid for a row of 700 whose step was corrected.

## The options

| Option | Result |
| --- | --- |
| Do nothing | In a model of the rules, release 0.4 fails 9 of 10 named stories. Of 50 seeded stories, it posts twice in 21 and posts a dismissed row in 12. |
| Add another doubt | It was tried three times, and each opened the next hole. |
| Keep a dismissal with its card alone | Built. Seven scripts that held then posted a dismissed event, as when a gateway names the account. |
| Give each purchase an owner shard by its ID | Every reversal would need a second shard. [That was tried and taken out](../bugs/resolutions-bind-nobody.md), as 7 of 12 reversals were refused while an unrelated shard was down. |
| Firm rules, as below | The model fails no named story and no seeded one. Removing any of four checks makes it fail. |

That first model was a Python restatement of the rules, with no messages, holds or splits, and it cut about half of the seeded stories short. [Its output](../data/clearing-rules-model.txt) is kept. The search that has taken its place runs on the real ledger.

## The rules

They continue the numbers of [the rules of purchases](purchases.md).

9. **One reference is posted once within an account's purchase,** whatever the row's step, amount or sender. The shard looks in the purchase's record, and among the rows that a person has sent elsewhere. Nobody can overrule it, so a mistake in a doubt cannot post a reference twice.
10. **Every new row has a step and a reference.** Each catches a mistake in the other. Processors' public documents show that Visa and Mastercard give each presentment an acquirer reference number. We did not check the networks' own manuals.
11. **An unknown card's dismissal lives in one table, on every shard, for that exact event.** On the same unknown card the event is `resolved`. Anywhere else it goes to a person, and the list says that it was dismissed before.
12. **The choices of release 0.3 are fenced by time.**
13. **A hold's row must find its hold on its account, and a person can give a row only a purchase that has a record.**

A repeat gets its first answer before any of them applies. So Rule 10 is the ledger's, and no router refuses such a row.

Stored rows keep their doubts. Beside one that shows no reference, any new row goes to a person, or else an old file would be posted again once it had gained its columns. One without a step kept 24 bits of its reference, which serve to refuse a row and never to call it a repeat. A stored exception without a step or a reference can only be dismissed, since nothing could keep its versions apart.

## The fence

Release 0.3 kept only a hash of each choice, on any shard. *Binding* gives the archive's choices to their accounts' shards, and two gaps were left: a restored cluster took events before it was bound, and the archive might have let a choice expire.

So each shard keeps three values. It is bound or not. A shard that is restored unbound, beside an archive, answers `archive_behind` to new events of earlier purchases. And binding ends by telling every shard where the archive began, before which new events are `too_old` for good. Only the first binding sets that floor, because later expiries lose no choice. A shard that gets its first account under rules 10 is bound from the start, so a new cluster never has a fence.

A restore merges the values, and a split copies them. Whether a restored shard waits follows from the backup and the cluster file alone, since each host makes its own folders.

A cluster of 0.3 that is migrated in place waits too, but one that is upgraded from 0.4 must not, or every rolling upgrade would stall its advices. The ledger cannot tell the two apart: a replica that replays the old log sees its rules, and one that loads a checkpoint does not, so they would diverge. The configuration therefore notes that it came from a version before 16, and every entry carries that in its scope.

## Wrong guesses

- Our trial patch made a card's dismissal its account's own once the card was linked. That dropped the original of a dismissed copy. It held 62 of 66 related scripts.
- We first meant to set the floor at any binding. A new cluster whose archive had expired before its first `clear` would then have called its open holds `too_old`.
- We first left a migrated cluster without the wait, as no worse than 0.3 itself. A script then posted 2,300 of resolved rows before finalizing.

## Evidence

`cargo xtask model purchases` searches twelve tales of corrected rows, dismissals, stored rows and restores on the real ledger, with any number of operators whose lists have any age. `each_rule_about_the_versions_of_rows_is_needed` plants ten bugs, at least one for each rule, and demands the breach that each should cause.

## Cost

- Files without steps or references are refused, and so are rows over HTTP without a `digest`.
- A dismissed event of an unknown card is listed once more after a link or a change of key.
- A reference that a network really uses twice within a purchase must be edited.
- `clear` no longer reads a hash for each row and card key, nor keeps anything for each row. An edge no longer reads the card a second time for an advice or a reversal, and a link is one request again. None of this was timed.
