# Members forgot the denial of voters that restarted

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the voters' denial of leaps](short-leap-of-every-wall-clock.md) left it as a lead.

**How it showed.** All members restarted during a leap of eight days, and refused requests on the voters' word. Two of three voters then restarted in turn. Once the clocks were right, the shard decided nothing.

**Cause.** A node without a count of its own went only by the voters' latest replies. A voter's new life denies nothing, so the node followed the leap.

**Fix.** A node keeps each denial for 5 minutes, unless the same life of that voter takes it back. It does not make the voters' count its own, as a voter that ran through a suspension must still be able to overrule it.

**Tests.** `time/members_forget_the_denial_of_voters_that_restart.py`. The model `leaps.rs` had excused such a node, and no longer does.

**Cost.** A cold start after a true step of most voters' clocks can wait the whole 5 minutes if those voters restart. A member that starts only after most voters have restarted still [follows the leap](short-leap-of-every-wall-clock.md#what-is-left).
