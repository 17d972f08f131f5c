# The slot schedule

## The problem

Several nodes take requests at once. All copies must put them in one order without a leader and without voting,
and the order must respect real time even when the clocks are wrong.

## Options

These were compared by reasoning, before any code. The costs are counted, not measured.

| Option | Wait for the order | When a clock is wrong | When a lane is paused |
| --- | --- | --- | --- |
| Slots owned in turn, as on a time-triggered bus | up to N slots | reorders, unless slots are closed explicitly | its turn stalls all |
| Timestamp each request and wait out the skew bound | the bound, always | silently reorders | nothing stalls, but silence must be trusted |
| One sequencer | one more hop | nothing | everything stalls, and it takes all 2,000 gateways' packets |
| **Every lane closes every slot; merge by (slot, lane)** | under one slot | lanes wait for each other | everything stalls |

We took the last. A bus has turns because it has one wire; a switched network does not, so turns would only add
waiting. Timestamps are the only option under which a pause costs nothing, and they get there by treating silence
as "no commands", which is exactly how a 40 ms pause or a fourth lost packet forks a ledger.

The price is N² frames in every slot, and that one paused lane delays every shard until it wakes or is evicted. We
capped the grid at 64 nodes, which also makes a set of nodes one `u64`.

## Decisions within it

- **A cut names an entry, not a slot.** If idle slots are not written, a log cannot show that it reaches an empty
  slot, and a good disk looks too short after an outage. Naming the last slot *with commands*, with its digest,
  removes the case instead of handling it.
- **A node reaches itself through a link too.** It costs one copy of each frame in memory, and saves a second path
  through the most delicate code.
- **Follow the fastest clock, do not average.** A node sets its slot clock when it learns of an epoch, so every
  error is a lateness and the clock that is furthest ahead is the best. Averaging would drag punctual nodes back to
  one that learned late, and a clock that goes back stalls its lane. The danger of following is a runaway clock,
  so after an epoch's first second a node follows by at most 2%.
- **Timeouts count only time awake.** The first sketch gave a node a grace period after each of its own pauses. On a
  machine that is short of cores the grace periods would have followed one another for ever. Now a node's timeouts
  run on a clock that leaves out what it slept through.
