# A spare's restart makes holds late after an outage

Severity: other, a late hold. Status: open. Date: 2027-01-10.

**Who found it.** We looked for the same mistake after [fixing it for voters](one-slow-clock-makes-holds-late.md), and the simulator showed it.

**How it shows.** Both replicas are down for 30 s, and three of five machines run. One of those has only a spare, whose process is restarted near the end. Holds then wait for up to half of the outage, although most machines ran through it.
By reading, a voter that is away for over 5 s has the same effect. No hold expires early, and `recover accept-time` ends the wait.

**Cause.** A machine vouches for an outage only through a process that has seen it pass.

**Fix.** None yet. A spare could keep a note of its count as a voter does. That belongs in `server`, which would hand it to each witness as it starts.

**Test.** The scenario `spares-restart-makes-holds-late` is expected to fail. It passes without the restart.
