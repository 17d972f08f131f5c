# The simulator forbade the wait for a joiner

Severity: a wrong check. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seed 9100234 at 15e03a38, and with seed 33 once every answer took a second commit.

**How it showed.** In the profile `calm`, a pause may evict a replica but must cost no request. A gateway gave up a request as `unknown` after 500 ms, seconds after the pause.

**Cause.** The evicted replica fetched the log over a lossy link, where one call in four took up to 200 ms. It fell behind, and throttled its shard, as the protocol says it must.
A sequencer lets a request wait 500 slots for that. The run's gateways had drawn the shortest deadline, which is 500 slots too. The request was decided at that limit, and a real gateway waits 2 s.

**Wrong guess.** We first blamed the witness's lossy link, and read the retransmissions in vain. The time went by before the request had its slot, not after.

**Fix.** The check excuses a gateway's own timeout if a joiner of that shard was throttling at every look during that wait, and a router had the decision within 600 slots. Any refusal or longer wait still fails.
A first version asked only for some throttling within those 600 slots, which an independent check found too lax.

**That was the wrong fix.** One look at a throttling joiner excused a timeout, and the check had been right: a pause must cost no request. On 2027-01-10 the excuse was deleted, and the sequencer's wait became 250 slots.
A lone member still waits 1,500, as its answers are on one disk.

**Tests.** The profile `calm`, and the scenario `slow-copy-stops-payments`, whose limit went from 950 ms to 450 ms.

**Cost.** A joiner's throttle is ignored after 250 ms of waiting instead of 500 ms, so under a load that does not slow down it may need another attempt.
