# An accepted loss gives up answers that a retired witness has

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a dropped recruit](dropped-recruit-costs-answers.md).

**How it showed.** One replica was destroyed, and the witness's spare was recruited. That spare crashed and was dropped. 50 payments were approved, and the other replica was destroyed.
The spare started again, but `accept-loss` went on from the end of its replica's log and undid all 50, although the running witnesses had them. Release 0.3 does the same.

**Cause.** The new witness's stretch begins a few slots after the recruit's log ends, and only the retired witness has those slots. An accepted loss may go on from any replica's log,
but three places counted only listed replicas.

- `Node::sources` offered retired nodes only to a listed joiner.
- A replica without a place and a retired witness sent each other no frames unasked.
- `Testimony::could_fetch_as` did not make `accept-loss` wait for such a replica.

**Fix.** A replica that hears no member replica and no open epoch greets every witness that the shard counts on, and fetches from any of them. A resting one answers it.
`accept-loss` waits for any replica whose log a running witness continues, even if the two do not hear each other.

**Failed attempt.** Changing only `Node::sources` passed in the simulator, with the scenario and 300 random seeds. Real processes still lost all 50 payments in three of three runs.
We did not isolate which of the other two places caused that.

**Tests.** The scenarios `dropped-recruit-ignores-its-own-retired-witness`, whose gap arises only with some seeds, and `dropped-recruit-needs-a-retired-witness-elsewhere`, which always has one.
`membership/dropped_recruit_ignores_its_own_retired_witness.py` lost all 50 payments without the fix, and none in two runs with it.
We suspected that a replica without a place would stall on a stretch that is longer than its log. `dropped-recruit-fetches-more-than-its-log-holds` passed even before the fix.

**Cost.** If such a replica cannot reach the witness, `accept-loss` refuses until the operator repairs that or stops one of them.
