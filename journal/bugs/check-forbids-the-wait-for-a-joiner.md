# The simulator forbade the wait for a joiner

Severity: a wrong check. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seed 9100234 at 15e03a38, and with seed 33 once every answer took a second commit.

**How it showed.** In the profile `calm`, a pause may evict a replica but must cost no request. A gateway gave up a request as `unknown` after 500 ms, seconds after the pause.

**Cause.** The evicted replica fetched the log over a lossy link, where one call in four took up to 200 ms. It fell behind, and throttled its shard, as the protocol says it must.
A sequencer lets a request wait 500 slots for that. The run's gateways had drawn the shortest deadline, which is 500 slots too. The request was decided at that limit, and a real gateway waits 2 s.

**Wrong guess.** We first blamed the witness's lossy link, and read the retransmissions in vain. The time went by before the request had its slot, not after.

**Fix.** The check excuses a gateway's own timeout if a joiner of that shard was throttling at every look during that wait, and a router had the decision within 600 slots. Any refusal or longer wait still fails.
A first version asked only for some throttling within those 600 slots, which an independent check found too lax.

**Tests.** Both seeds pass with this change.

**Cost.** None. A gateway whose deadline is 500 ms or less can still see `unknown` while a replica rejoins over a bad link.
