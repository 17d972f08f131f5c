# An import doubted its accounts if a split had moved them all

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A finished import of a short file was run again after a split. Every row was "in doubt", and the command failed.

**Cause.** [The earlier fix](import-doubts-moved-accounts.md) trusts a child once all the bookmark's shards are seen to have kept everything. A run saw only the shards
that had accounts of its batch.

**Fix.** Before it judges a new shard, the run reads the lineage of each shard that it has not heard. A gateway cannot name a shard, so it tries account numbers until
each has answered.

**Tests.** `an_import_knows_its_accounts_when_a_split_has_moved_them_all`, and `operator/import_doubts_its_own_accounts_after_a_split.py`.

**Cost.** Such a run sends some hundreds of reads more, and needs every shard to serve.
