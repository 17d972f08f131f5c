# An archiver that knows the place by another name has its shards refuse payments

Severity: stall. Status: fixed on 2027-01-08, before any release.

**How it showed.** A second archiver wrote the right archive under another path than the cluster file's, as through another mount. It took a shard from the first and archived it, but that shard refused payments once its feed was full.

**Cause.** Only a shard's own archiver told it how far it was archived. One that seems to write elsewhere says nothing, and one with another certificate is not believed.

**Fix.** Every archiver also confirms the others' shards, from the manifest, every 3 s. So one archiver that the nodes wait for is enough.

**Test.** `test_an_archiver_that_knows_the_place_by_another_name_does_not_have_its_shards_refuse_payments`.
