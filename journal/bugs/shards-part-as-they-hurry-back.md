# Shards part as they hurry back to the wall clocks

Severity: wrong order across shards. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seed 54170123 at 15e03a38, and later with seed 307.

**How it showed.** Over a second after the last fault, a request was placed before one that another shard had already answered. The two shards' slot clocks were 10 ms apart.
No answer depends on that order, but a reader of the feed sees it.

**Cause.** The storm had left ledger time about a second ahead. A clock that was over 125 ms ahead was pulled back by a quarter of the gap each second, so it ran 25% slow.
A node hears an idle shard ten times a second, and carries that reading forward at the full rate. So the shards were up to 25 ms apart, for about eight seconds.
A leap second does the same, most of all while one shard has most of the pacers. Otherwise the old readings hold the clocks back. Only the pull on clocks that are *behind* had been limited for this reason.

**Wrong guess.** The shard had just made a cold start after `accept-loss`, so we suspected that a node which has long waited does not listen to the other shards. The readings showed that it followed them all along, 20 ms at a time,
and that the shards went on parting once both served.

**Fix.** Shards lose a lead of up to 2.5 s by 1 ms a second, as they make up a lag. Only what lies beyond is pulled hard. A sole pacer is pulled as before, since nobody holds it back if its clock runs fast.

**Failed attempt.** We first allowed 1.25 s, which covers a leap second. In seed 307 two monotonic clocks had jumped and left a lead of 2.2 s, and the order was wrong again.

**Options that were not built.**

- With no hard pull at all, pacers that run 8% fast would be set back by 3 s every 37 s, and stop their shards each time.
- Answers could wait for as long as the hard pull can part the clocks. That is up to 60 ms after a leap second, and several times that near a lead of 3 s, which would refuse payments at the peak.

**Tests.** The scenario `rule-14-leap-second-parts-the-shards` failed first.

**Cost.** After a leap second, the ledger time of several shards is ahead for 15 minutes or more, where it was for 8 s. Holds expire that much early by the wall clocks, and a cold start in that time waits up to a second.
If most pacers run 8% fast, it stays 2.8 s ahead, where it stayed 0.3 s. A lead of over 2 s raises `ClockworkLedgerTimeOff`.
The fix also caused a stall, as [steps back now add up](steps-back-add-up.md).

**What is left.** A step back of 2.5 to 3 s still parts the shards for several seconds, and so does a smaller one while a sole pacer keeps the time. The scenario `rule-14-long-step-back-parts-the-shards` is expected to fail.

**Fixed at the root.** Since version 17, [slots no longer tell the date](../decisions/slots-and-the-calendar.md). No wall clock steers a slot clock, so nothing hurries back. The scenario `rule-14-long-step-back-parts-the-shards` holds. A cluster keeps the old behaviour until its upgrade is finalized.
