# The archive refused its own manifest after very many restores

Severity: stall. Status: fixed.

**How it showed.** By reading, and then in a test. Once a cluster's slots passed 2^56, the archiver wrote a manifest that neither it nor any lookup would read again.

**Cause.** The bounds against [forged archives](forged-run-ends-its-reader.md) took no slot to be so large. But each restore raises the slots by up to 2^50, so about 128 restores in a row get there.

**Fix.** A slot in a manifest or a notice only has to be below `Slot::NEVER`, as in a configuration.

**Test.** `the_slots_of_a_cluster_that_was_restored_very_often_are_archived`.

**Cost.** None.
