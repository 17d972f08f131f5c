# Voters whose clocks were once set back deny no later leap

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** The second independent test of the voters' denial of leaps. Release 0.3 has it too.

**How it showed.** All wall clocks were a day behind for 3 s, and were set right. Later they all leapt ahead, and the members restarted during that leap. The voters had run on, but
denied nothing. Held money was spent, and the shard stopped once the clocks were right.

**Cause.** By reading, `VoterClock::tell` begins its count again as soon as the wall clock is earlier than the voter's start. After the correction that count is older than the log, and so has no say.

**Fix.** None has been tried.

**Tests.** `found/voters_that_stepped_back_deny_no_leap.py` is expected to fail.

**Cost.** None.
