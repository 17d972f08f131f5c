# A shard that was down during another's cold starts can answer in slots that the other has passed

Severity: wrong order. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the fix for cold starts](cold-start-without-a-guess.md), on real processes.

**How it showed.** Every replica of shard 1 was down while shard 0 made two cold starts. Then shard 0 went down too, and shard 1 came back first. It answered 10,391 slots below what shard 0 had answered, and 20,720 after three cold starts.
With one cold start the order holds. No clock was wrong, and no link was cut. No money was wrong, and each shard's own order held. Release 0.4 holds, as its slots follow the wall clocks.

**Cause.** Each cold start takes a shard's slots about 10 s further beyond the date. A shard guesses only from its own log, which allows for one such step, and knows nothing of the others.

**Fix.** [The voters keep how far the slots have come](../decisions/slot-mark.md), and a cold start goes beyond that. That entry has the options, the model and what is left.

**Tests.** `time/shard_that_was_down_reuses_slots.py`, and the scenarios `rule-14-shard-misses-three-cold-starts`, `rule-14-shard-is-down-and-the-clocks-are-set-back` and `rule-14-shard-misses-finalizing-and-cold-starts`.
