# The scenario of a rejoin under a backlog sometimes had no backlog

Severity: a fault of the test. Status: fixed. Date: 2027-01-09.

**Who found it.** The scenario `rejoin-doubles-the-backlog`, with seed 0 at 29b0a078.

**How it showed.** A paused replica was admitted again within the 180 ms in which the script forbids that. Later commits passed the four usual seeds only by luck: 3 of 60 seeds failed there, and 4 of 100 at 29b0a078.

**Cause.** A member [puts off the seal](../decisions/fast-failover.md) while its ledger is over four entries behind, and it did so. In the failing seed its ledger had caught up after 217 ms, of the 260 ms that the script counts on.
A frame of 512 bytes has about seven commands, so once only one sequencer had requests left, the slow ledger kept up with it. The entries also had ever fewer new IDs, as gateways repeat a request after 100 ms, and a repeat takes no time in the simulator.
The remaining requests had yet to be framed, and a new epoch does not double those.

**The suspect.** With [the lending of a slow ledger](slow-ledger-looks-silent.md) turned off, none of 100 seeds fails, so that change did expose it. We did not trace how it shifts the requests among the sequencers.

**Fix.** The scenario has frames of 1 KiB, with which one sequencer outruns the ledger. Its times and demands are unchanged. The first seal now comes after at least 260 ms in each of 100 seeds.

**Tests.** The scenario now also shows that it fails with `SealOverBacklog` planted, with each of those seeds.

**Cost.** None.
