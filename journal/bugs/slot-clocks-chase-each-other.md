# Two members chased each other's slot clocks

Severity: wrong order across shards. Status: fixed. Date: 2027-01-10.

**Who found it.** The simulator, with seed 785 at d8f3130a. No release had it.

**How it showed.** A replica restarted, and its monotonic clock ran fast for 5 ms. A third of a second later its shard's slots raced 6 s ahead within 0.2 s, and requests overtook each other across the shards.

**Cause.** A node adds half of the shortest round trip to a peer's reading, and takes that to be 100 ms until it has timed one. The drift made every round trip seem negative for a while, so none was timed, but they counted toward trusting the figure. Each member then saw the other 100 ms ahead. That error was old, and the median and the wall clocks had hidden it. Since [slots tell no date](../decisions/slots-and-the-calendar.md), clocks that are over 50 ms apart meet at the later one, so each jumped in every slot.

**Fix.** A reading whose round trip cannot be timed gets no allowance for its way. The test is `a_round_trip_across_a_jump_puts_no_clock_ahead`.
