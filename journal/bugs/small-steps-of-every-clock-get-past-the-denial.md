# Small steps of every wall clock got past the denial of leaps

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of [the fix for short leaps](short-leap-of-every-wall-clock.md).

**How it showed.** In the simulator, all wall clocks stepped ahead by 9 s once a second, and ledger time followed them past the limit of 10 s.

**Cause.** A slot may be 10 s beyond the count of the monotonic clocks, and the count went on from the last commit. Each step thus made room for the next.

**Fix.** The log raises the count only to 10 s before the last commit, which is all that a commit proves.
The wait had a similar fault: a second leap was followed as soon as the first had lasted 5 minutes. A leap that grows by over 10 s now begins its wait again.

The model of Rule 5 then found two more ways. A clock that had been unheard for an hour gained its 56 s all at once, so a count now gains at most 1 s between two readings, or what a crystal may.
And a node that started between two steps let the log raise the voters' count, which it no longer does.

**Rejected.** Going on from the last commit whenever that is over 12 s beyond the count. By reasoning, two standbys that lag in turn could then carry each other along.

**Tests.** The scenario `rule-5-small-steps-of-every-clock-add-up`, the model `leaps.rs`, and `a_second_leap_does_not_end_with_the_wait_for_the_first`.

**Cost.** True small steps that add up to over 10 s refuse requests, until the count has gained the excess at a second a minute, or for 5 minutes. A node that starts believes a step of under 10 s, so each start can still add that much.
