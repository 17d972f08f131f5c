# A shard that was split off while the clocks were set back refused once they were right

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seed 5700000733 of `splits` at 15e03a38.

**How it showed.** A replica started, and its shard was split, while every wall clock was 19 s behind. When they were set right, the parent served and the child refused for the 20 s that were watched.

**Cause.** A member tells its steady time as a lag behind its slot clock, and a lag cannot be negative. So the recruits were told the wrong clock's time as the steady one, and never took the log's.
They counted the time from there, and denied the correction as a leap.

**Fix.** A steady time that is over a second ahead of the slot clock is not told, like one that lags too far. The joiner then goes by the log.

**Test.** The scenario `rule-5-split-while-the-clocks-are-set-back`, which fails without the fix.

**Cost.** None. The datagram's format is the same.
