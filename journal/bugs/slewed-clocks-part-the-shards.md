# A time daemon that slews one shard's clocks breaks the order across shards

Severity: wrong order. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes, with a library that plays the kernel's part.

**How it showed.** One shard's hosts were put right at chrony's top rate, a twelfth. For those 15 s, 3 to 6% of payments got a position before the previous one's, by up to 7 slots.

**Cause.** Slots ran on `CLOCK_MONOTONIC`, whose pace a time daemon changes. So a wall clock did steer them, against Rule 5. Steering across shards takes a reading every 100 ms, in which such a clock gains 8 ms.

**Fix.** A node's monotonic clock is `CLOCK_MONOTONIC_RAW`. Time asleep is still the difference between the two slewed clocks, so slewing does not look like a suspension.

**Tests.** `time/slewed_clocks_break_the_order_across_shards.py`. The script that found the bug compared positions, which a busy host can also disturb. Ours measures the pace of the slots under the same library, which no delay can raise.

**Cost.** One more reading of a clock, each time that the core thread reads them all. No daemon corrects the crystals' own error any more, which steering does instead. It allows for 1,000 parts in a million.
