# An accepted loss gives up answers that a retired witness has

Severity: lost data. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a dropped recruit](dropped-recruit-costs-answers.md).

**How it showed.** One replica was destroyed, and the witness's spare was recruited. That spare crashed and was dropped. 50 payments were approved, and the other replica was destroyed.
The spare started again, but `accept-loss` went on from the end of its replica's log and undid all 50, although the running witnesses had them. Release 0.3 does the same.

**Cause.** It is known only in part. The new witness's stretch begins a few slots after the recruit's log ends. The retired witness has those slots, but `Node::sources` offers retired nodes only
to a listed joiner. `Testimony::could_fetch_as` also counts only listed replicas, so `accept-loss` does not wait.

**Fix.** There is none yet. One attempt let any replica fetch from retired nodes while it hears no member replica and no open epoch. The scenario's seed that had failed then passed, as did 300 random seeds.
But real processes still lost all 50 payments in three of three runs, so the change was taken out. Why they differ from the simulator was not found. The attempt left `could_fetch_as` unchanged.

**Tests.** `found/dropped_recruit_ignores_its_own_retired_witness.py` and the scenario `dropped-recruit-ignores-its-own-retired-witness` are expected to fail. A run in which no gap arises can pass.

**Cost.** None.
