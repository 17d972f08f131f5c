# A shard that was down during another's cold starts can answer in slots that the other has passed

Severity: wrong order. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of [the fix for cold starts](cold-start-without-a-guess.md), on real processes.

**How it showed.** Every replica of shard 1 was down while shard 0 made two cold starts. Then shard 0 went down too, and shard 1 came back first. It answered 10,391 slots below what shard 0 had answered, and 20,720 after three cold starts.
With one cold start the order holds. No clock was wrong, and no link was cut. No money was wrong, and each shard's own order held. Release 0.4 holds, as its slots follow the wall clocks.

**Cause.** Each cold start takes a shard's slots about 10 s further beyond the date. A shard guesses only from its own log, which allows for one such step, and knows nothing of the others.

**What might fix it.** Nothing was tried. Every cold start stores a configuration at the voters, which outlive it. If they kept how far the slots are ahead, or a shard read the others' configurations before its own cold start, the guess would have a bound that covers every shard.
That changes Rule 14, and needs its model.

**Tests.** `time/shard_that_was_down_reuses_slots.py` is expected to fail.
