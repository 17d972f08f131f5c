# Which row is which, when rows have no step

Date: 2027-01-09. It has been replaced by [requiring a step and a reference](one-reference-is-posted-once.md). The code and tests that it names are in commit 68c2bb2c.

Three rounds of mending single cases had left [two](../bugs/rows-on-two-cards-are-renumbered.md) [kinds](../bugs/posted-row-stays-listed.md) of wrong balance that release 0.3 does not have. Both came from guesses. `clear` let an edit or a link
give one row the identity of another, and the list guessed from the archive which posting had closed which exception.

## The rule

1. A row's identity comes from its file alone. An edit leaves a hold's rows without a reference as they were or renames them all, and never makes one into another.
2. Only that very event, or a person, closes an exception.
3. The account's shard posts no row that may be another version of one that it has posted or resolved, for `clear` or for `resolve`, unless a person chooses so after it has been listed as `id_conflict`.

The third part makes the second safe: an exception may outlive the posting of its twin, since nobody can post it unawares.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Result |
| --- | --- |
| Close an exception when a row like it is posted, as before, with more cases | Tuesday's equal shipment closes Monday's exception, and that payment is lost. The archive may also lag. |
| `clear` never posts a row that may be a listed one | The shard would have to keep every exception, and cannot keep that of an unknown card. Both versions are then listed, so `resolve` needs the third part anyway. Mending a cause and running a longer file would post nothing. |
| Name a row by its content alone, as 0.3 nearly did | The next day's equal shipment is dropped with exit code 0. |
| Number equal rows within each card | Equal rows on two cards of one account are one event, so posting one closes the other's exception. |
| Put the card in every row's name | Each corrected or replaced card makes an exception. An unkeyed hash would also give away the number. |
| Never post equal rows on several cards | It is safe, but a card that is replaced between two shipments then needs a person for both. |
| **Let the shard doubt `resolve` too** | Chosen. It needs no new state, and deletes the list's guess. |

## What follows from it

- **The event shows its name.** An exception and a resolution have only the event, so every such row's digest has a mark that says whether its name is a reference or a file. One reference's digest in eight million has a mark by chance, which can only add doubt.
  At first most final rows kept the digests of release 0.3, so that finalizing would not change their keys. [That was a mistake](../bugs/final-rows-did-not-show-their-names.md).
- **The name covers what decides a row's place.** A row without a reference has its place among its hold's sorted rows. Cards count only where they alone tell two rows apart, and then by their IDs under the oldest card key.
- **A file is the same after a correction of an amount that cannot be another payment's:** that of a row with a step, or of a final `purchase` row. Otherwise the usual correction would leave every `partial` row of the file in doubt, and would not close their exceptions.
  So a day's file that differs from an earlier one only in such amounts, in accounts and in currencies is taken for a version of it.

## The test

`crates/admin/src/clear/histories` draws 2,000 histories of 80 steps on the real ledger. Files grow, are corrected and are reordered, rows gain steps, share references and name the wrong hold, cards are unknown, corrected and linked, runs overlap, and an operator believes a list that may be old.
After each step no payment has moved money twice or against its dismissal, and each is posted, dismissed or listed. It has one shard, no upgrade and no forgotten IDs, and restates what the commands do between the real parts.

One run of 40,000 seeds passed. Two earlier runs had failed on histories that the test no longer draws: two holds were mistyped as the same one, which then had identical final rows in two files, and two equal payments swapped their holds, which left the file as it was.
The test fails with the rule's first digests. Its first form, without steps, shared references or wrong holds, caught each of these faults, which were put in one at a time.

| Fault | The test says |
| --- | --- |
| The shard never doubts `resolve`, as before | A payment has moved money twice. |
| Cards decide the places but are not in the name, as before | A payment is listed as a copy of another. |
| Equal rows are numbered within each card | The same. |
| The name leaves out the file's other holds | A payment is neither posted nor listed. |
| A card's dismissals are not given to its account | A payment is posted although it was dismissed. |

## What no design can tell

Two days' files with the same rows, a reference that is changed to another, and two equal rows of different files that both call themselves final each have a sound history with the very same input.

If two versions of one payment are both listed as `id_conflict`, `resolve` declines the second once after the first is posted. That is judged from the archive, so two operators who post them in the same moment are not told.
