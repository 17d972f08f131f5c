# The simulator blamed a wall clock for a gateway's dead connections

Severity: a wrong check. Status: fixed. Date: 2027-01-10.

**Who found it.** Fresh seeds of the profile `leaps`, about one in 75: 64000030, 64000198, 64000230, 64000285, 64000310, 64000402 and 64000426 at c5f533d6.

**How it showed.** A request must be decided within 200 slots of a step of the wall clocks. These took 0.5 to 1.2 s.

**Cause.** In all seven, every machine had lost power for a second, and had been back for just one more. The request went to a gateway that had been idle through that. Its pings and greetings had gone to machines without power,
and it keeps a silent connection for 2 s before it dials again. The simulated streams do not retransmit, so no reset came sooner. Once the request reached a router, it was decided within 10 ms.
With every step of the clocks set to zero, each of the seven seeds waited exactly as long.

**Wrong guess.** We suspected [the voters' mark](../decisions/slot-mark.md), which had come in on the same day and also acts after a cold start.

**Fix.** The check was wrong. If the gateway that is drawn for the timed request has no connection to a running replica or router, the next one that has takes it. The limit, the timing and the draws are the same.
Whether that node serves is not asked, so a shard that stops is not excused. We did not subtract the gateway's wait, as a real stall could hide in it.

**Tests.** The seven seeds pass. With a trial bug that closes no slot for 450 ms after a step, the old check and the new one fail the same 62 of 100 seeds.

**Cost.** None. The gateway is unchanged, so one that was idle through a short power cut of all nodes may still need two seconds after their return.
