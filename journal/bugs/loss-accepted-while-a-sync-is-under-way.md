# An accepted loss dropped answers that had just been fetched

Severity: lost data. Status: fixed.

The operator accepted a loss, and the witness then came back after all. The retired replica fetched its whole stretch, and proposed the next epoch while the last of it was still being synced. The cut left those answers out.
They lay within what the operator had accepted. Seed 14 of the scenario `loss-accepted-below-what-was-fetched` showed it.

**Cause.** A survivor waited only for entries that it knew to be committed, and a restarted witness's log does not mark its last ones so.

**Fix.** A replica proposes no loss while its log has entries that are not synced.

**Test.** That scenario with `SCENARIO_SEEDS=16`. The four seeds that CI runs meet this case only on some builds.

**Cost.** One sync.
