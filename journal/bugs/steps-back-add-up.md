# Small steps back of the wall clocks add up, and stop every shard

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for shards that part](shards-part-as-they-hurry-back.md), on real processes.

**How it showed.** With two shards, every wall clock was set back by 1.7 s, and 25 s later by as much again. Both shards refused requests for about 3 s, and ended their epochs. Release 0.3 serves through both steps.

**Cause.** That fix (f18081c4) has several shards lose a lead of up to 2.5 s by only 1 ms a second, which takes 40 minutes or more. A slot clock that is over 3 s ahead is still set back, and its shard must then wait for the time that its log has reached.
So a further step of as little as 0.5 s can do what took 3 s before. We had weighed the fix only against single steps.

**Fix.** None was tried. The earlier fix stays, as it ended a wrong order after one ordinary step, and this is a delay after two.

**Tests.** The scenario `rule-5-two-steps-back-add-up` and `time/two_small_steps_back_add_up_and_stop_every_shard.py` are expected to fail. The scenario passes without its second step.

**Cost.** None.

**Fixed at the root.** Since version 17, [slots no longer tell the date](../decisions/slots-and-the-calendar.md). Slots ignore both steps. The scenario `rule-5-two-steps-back-add-up` and the script `time/two_small_steps_back_add_up_and_stop_every_shard.py` hold. A cluster keeps the old behaviour until its upgrade is finalized.
