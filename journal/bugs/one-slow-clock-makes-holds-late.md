# One slow clock, or one voter's restart, makes holds late after an outage

Severity: wrong answer, a late hold. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent checker of clients' records, on real processes.

**How it showed.** Both replicas were down for 30 s, while four of six machines ran. One of those had a clock that was 2 s slow, or its voter had been restarted. Payments were declined for a hold that had run out up to 25 s before.

**Cause.** An outage is believed at once only if most machines vouch for it. A steady clock that was over 250 ms short of the time counted as zero. So did a machine whose only process had just started.

**Fix.** A steady clock vouches up to the time that it shows. A frame gives such an earlier time if that takes the ledger further, and the rest is a gap of 2 s. Most machines have reached the earlier time too, and have been steady up to it, so the calendar's rule and the entry's format stay as they are.
The clock may be 30 s slow at most, or new IDs would be too far ahead of that entry.

A voter keeps a note of its count in the kernel's memory, beside its receipt. The next process on that boot goes on from there, if it starts within 5 s and the wall clock has kept pace with the time since boot.

We rejected letting half of the machines vouch. If half had long been wrong, one more clock's leap would then be believed at once.

A longer restart ends the count, as a long pause does. [A spare keeps no such note yet.](spares-restart-makes-holds-late.md)

**Tests.** The scenario `rule-5-slow-clock-vouches-up-to-its-time`, a unit test of `Steadiness::inherit`, and `time/one_slow_clock_makes_holds_late_after_a_shards_outage.py`, which has both faults.

**Cost.** Each voter writes about 100 bytes to `/dev/shm` four times a second.
