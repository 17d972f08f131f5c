# `drain --hand-over` of a shared process stops half way

Severity: false report. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** `drain r0 --hand-over` handed over the first of two nodes. It then failed, said that nothing was changed, and asked for a spare, though two were free. It takes a slow restart: it showed twice in the first test, and in none of eight later runs.

**Cause.** Handing over one node restarts the process. The command asks the next node while that still recovers (`crates/clockwork/src/commands/change/successor.rs`).

**Proposed fix, untried.** Wait for the restarted neighbours, or let a node leave without restarting its process.

**Tests.** `processes/hand_over_of_a_shared_process_stops_half_way.py` is expected to fail.
