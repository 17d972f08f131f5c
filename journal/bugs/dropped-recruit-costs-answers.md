# An accepted loss gave up answers that the witness had

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of replacements.

**How it showed.** A recruit was dropped, 50 payments were approved, and the only replica was destroyed. `accept-loss` went on from the dropped recruit's folder. All 50 were undone,
although the witness ran and had them.

**Cause.** [Another bug](recruit-is-given-up-while-it-fetches-the-feed.md) dropped a sound recruit, but a pause can do that too. A replica that has lost its place fetched no
entries, yet an accepted loss may go on from its log.

**Fix.** Such a replica catches up from a witness while it hears no member replica and no open epoch, and `accept-loss` waits for that. The model already let any joiner fetch.
The shard still needs the operator, as no listed replica is left.
At first, answers were still lost if the replica did not hear the witness, or if only a retired witness continued its log. [A second fix](dropped-recruit-ignores-a-retired-witness.md) ended both.

**Tests.** The scenario `dropped-recruit-costs-answers-that-the-witness-has`, which fails with the fix taken out, and `membership/dropped_recruit_costs_answers_that_the_witness_has.py`.

**Cost.** None.
