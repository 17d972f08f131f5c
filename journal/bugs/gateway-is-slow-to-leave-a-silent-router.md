# A gateway took longer than its patience allows to leave a silent router

Severity: stall. Status: fixed on 2027-01-10.

**Who found it.** Two scenarios of the simulator, once its random streams were redrawn. Both had passed by luck with their four seeds.

**How it showed.** With a patience of 100 ms, a request waited over 30 ms through a pause, where 25 ms is usual. With one of 60 ms, a request that the standby had refused ended after more than 70 ms.

**Cause.** Both waits went by something other than how long the router had been silent.

- A pong that comes while requests are unanswered means that the router runs and waits for its shard, so the next ping is put off. That was also concluded from the pong to an idle ping, if a request had left in the meantime.
- A request that one router has refused waits for the word of the other that has it. That wait began with the refusal, and so came on top of the silence that had led to it.

**Fix.** Only the pong to a ping that followed a request counts. A refused request ends, as `unknown`, as soon as every other router that has it has used up the patience.

**Wrong guess.** We first took a fifth off the second wait, which is the least silence that leads to a repeat. The next seed had a gateway with more jitter, and failed again.

**Tests.** `the_pong_to_a_ping_from_before_a_request_does_not_put_that_off` and `a_refused_request_waits_for_a_silent_node_only_until_that_has_had_all_the_patience`.
The scenarios `failover-takes-a-few-slots` and `sites-2-ms-apart-fail-in-turn` are unchanged.

**Cost.** A refused request whose first router is paused for just over the patience ends as `unknown`, where it used to get its refusal.
