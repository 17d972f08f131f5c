# A replica that had found no room while it was retired cleared the state that a lost feed needed

Severity: lost data. Status: fixed.

**How it showed.** It was found by reading, and staged in the simulator with three replicas and `min_copies` 2. One replica lost its feed. A retired one had the only state from before that, and no room for a copy beside it.
The third came back, so the retired one was listed no longer. It cleared its disk at once, and the feed kept a hole for good.

**Cause.** A replica that is not listed [may clear its disk](unlisted-replica-clears-its-state-for-room.md) once it has found its source's feed whole, and its own budget too small. A retired one looks at the budget first, and gives up before it has seen the feed.
Both left the same note, so the second passed for the first.

**Fix.** That note no longer allows it to clear anything. It fetches the feed, and decides then.

**Test.** The scenario `replica-finds-no-room-and-is-then-unlisted`.

**Cost.** Such a replica now waits like any other whose state a gap needs.
