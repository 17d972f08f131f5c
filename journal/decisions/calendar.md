# What must the ledger and the archive do when ledger time is not the wall clocks'?

**Answer.** IDs are admitted by the later of the two. Those that are far ahead are forgotten into *holes*. Each block of the feed names the newest ID decided, so that an archive knows what its silence is worth.
Records carry the wall time, and settlement dates them by how the gap ended. Decided on 2027-01-10. It stands from version 17 on, but [each shard now has its own gaps](gaps-of-each-shard.md).

This is the ledger's half of [separating the slot from the calendar](slots-and-the-calendar.md).

## The problem, and how we knew

Ledger time now follows a gap only after waiting half its size. So after four hours in which every machine was down, it is four hours behind for two hours, while gateways send IDs with the true time.
A model and a reading of the code, both before any was changed, showed three things that assumed otherwise:

- **Memory.** An ID is forgotten when the horizon passes it, and the horizon follows ledger time. A table with a tenth to spare would be full 132 s after resuming at the peak.
- **Late requests.** An archive that begins at some time took its silence for proof about any ID from a minute later. In the model, an ID that was decided hours before its time, and whose record had expired, was applied twice.
- **Settlement.** Payments after an outage would be dated hours early, and outages are far commoner than leaps.

## The rule

    step    = the least of the slots since the last entry and the time that they ran; 0 if the slots are over 5 s
    running = time + step
    waited += step                       # from 0 again if the gap has turned from behind to ahead
    if |wall - running| > 2 * max(waited, vouched), and no operator has accepted it:  time = running
    else if wall >= time:                time = wall; waited = 0
    # otherwise time stands still until the wall clocks reach it

An entry keeps its layout, and its clocks are one more piece of its body. An entry without that piece is dated by its slot, so old logs replay as they did. The first with it begins the calendar at its slot's time.

## The options

### IDs that are far ahead

| Option | Result |
| --- | --- |
| Refuse them, as before | Every gateway with a right clock is refused for half of an outage. It fails 7 of the model's 16 stories. |
| Keep them all | The table is full after 132 s. It fails 4 stories, and 27 of 100 random ones. |
| Move the horizon by the wall clocks | One false leap under load then refuses every right ID until its time comes, which may be days. It fails 1 story, and 4 of 100. |
| **Holes** | No refusal after any true outage. A false leap that the gateways share, at a full load, costs refusals when its time comes: 589 s for a leap that lasted 600 s. `status` shows the hole beforehand. |

The model forgets one second of IDs at a time. The real table can only free whole pages, which the model did not show:

| How to free a page | Verdict |
| --- | --- |
| A hole from its oldest ID to its newest | Gateways that are days apart share a page, and so do two leaps. The days between become a hole, and the shard refuses everything for that long. The test of two leaps fails. |
| Streams of pages for far IDs | It changes the format, and each stream keeps a page for good. It still joins two leaps. Not built. |
| Read the page when it must go | A page of 2 MiB has about 90,000 IDs, and one that cannot go yet would be read for every refusal. Not built. |
| **Up to four ranges for each early page** | They follow from the page's bytes, so no checkpoint stores them. A timely payment pays one branch. |

Far IDs borrow the first and last of the early streams. Holes are joined only across time that is spent, so ledger time and the wall clocks are never joined into one. Sixteen are kept apart.

An ID that is already in the table stays valid when the clocks come back. The model called it `invalid`, so a payment from a leap could have been neither retried nor reversed.

### What an archive's silence is worth

| Option | Verdict |
| --- | --- |
| A minute, as before | An ID is applied twice, in 6 of the model's stories and in two of our tests. |
| The latest wall time ever logged | Safe. But a leap of eight days would spoil eight days of coverage although no gateway shared it. |
| **The newest ID that was decided** | It needs no new state, as it is the newest in any page or hole. It costs 3 bytes in a usual block. |

The archive keeps these as stretches of time for all shards together, so splits, losses and restores need no care. `exceptions earlier` and the test for purchases from before a migration still assume a minute.
That holds, since both are about IDs from before any calendar, so finalizing need not wait for a gap on their account.

### Dating a record

| Option | Verdict |
| --- | --- |
| By ledger time | A true outage across midnight settles payments on the wrong day. |
| By wall time | A false leap puts payments days ahead, for good. |
| Hold records back until the gap closes | Lookups and late requests would stop for hours. |
| By `wall` if the gap ended after it | Our first rule. Clocks that crept ahead for 99 s and came back misdated records by 75 s. And after a true outage, a correction of two seconds would have dated the last records by ledger time, hours early. |
| **By the earliest of `wall`, `time` plus the jump that closed the gap, and the gap's end** | Right in both. A record from a false leap within a true gap gets its true time too. |

`_coverage.json` lists the gaps, and its `complete_before_micros` stops at the start of one that is open. So a query that was written for 0.4 closes no day too soon either, though it dates by ledger time.
At first it took the time of the shard with the earliest slot, which need not be the earliest time. A reading of the code, after a like fault in the simulator, found that a day could then close during another shard's gap.
A wall time that is behind never dates a record, since that day may be closed already.

### A restore

The design had a restored ledger take the wall clocks as they are, and we built that. A regression script then spent held money on new machines whose clocks were eight days ahead.
Replicas that are restored on separate machines cannot agree on a time to accept. So a restore now goes on as after an outage, and says how to close the gap.

## How it was checked

**The model** has one shard and steps of a second. [Its output](../data/calendar/model-output.txt) is from `python3 journal/data/calendar/model.py 2000`. Leaving out any of its 14 parts fails it.

Its seed 504 breaks its own check, which allows a full table only within 300 s of a fault. That check is too narrow, and the rule is right. A leap of 370 s had left 22 s of IDs that were still in the table when ledger time came near them.
When their time came they had to be kept beside the new ones. At each of the 11 refusals, all 528 IDs in the table were within the retry window, and forgetting any would have broken that promise.

**The real ledger** goes through such stories in `crates/ledger/tests/ledger/clocks`, with the archive's real rule, at a peak with a tenth to spare. It adds what the model lacked: vouching, acceptance, splits, restores,
settlement, and a twin that undoes wrong guesses and reloads itself. It allows a full table only while more IDs must be kept than at the peak, however long ago the fault was.

    CLOCK_STORIES=2000 cargo test -p clockwork-ledger --test ledger -- --nocapture random_stories

All 2,000 held, in 13 minutes on a busy machine, before the change to restores above. For over 5 s, 635 were early within their bound, 907 late, 451 had refusals and 364 had holes.
[Each of 22 mutants](../data/calendar/mutants-output.txt) fails some test (`python3 journal/data/calendar/mutants.py`). The stories found these on the way:

- The first rule for dating, above.
- An operator who accepted clocks that were 72 days behind left a credit of 36 days, with which a leap ahead was believed at once. The wait now begins again when a gap turns.
- One mutant survived at first: no test saw a block hide the IDs in a hole. Every block is now compared with the newest ID applied, and one more test has all such pages go. Only that mutant was run again with it.

Three scripts in `testing/regressions/time` stage an outage and a false leap across midnight with the guide's query, and late requests through a hole, a restart and an expiry, on real processes.

## What remains

- A late request for an ID in a hole waits until ledger time is a retry window past it, unless the archive has that very request. After a false leap that may be days.
- If a page has IDs from over four distant clocks during a false leap, and memory is full, the time between the nearest two becomes a hole.
- A false leap that ends in a longer outage dates its records by `wall`. A shorter outage [misdated them too](../bugs/outage-in-a-false-leap-misdates-payments.md), until each part of a gap got its own share of the jump.
- While ledger time stands still, marks for old IDs cannot be forgotten, so a shard at its peak may be full until a retry window after it moves on.
- The cost to a plain authorization was not measured. It is one test for holes, and one for the stream.
