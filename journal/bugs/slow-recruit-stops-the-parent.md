# A parent kept stopping for a recruit with a slow disk

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of splits.

**How it showed.** One spare's syncs took 0.8 s. The parent sealed ten times, and all its requests waited each time, in the end for a second.

**Cause.** Recruits were treated as joiners, for which a shard seals even if they lag, and whose wait doubles. A shard needs its joiners, but nothing of these
recruits.

**Fix.** The parent seals only while every recruit's disk is within 50 slots of its commits, and then waits 80 slots at most. Both grow with the distance
between sites.

**Tests.** The scenario `rule-23-recruit-with-slow-syncs`, and `splits/slow_recruit_stops_the_parent.py`.

**Cost.** Under load, a split waits for as long as a recruit's syncs are that slow.
