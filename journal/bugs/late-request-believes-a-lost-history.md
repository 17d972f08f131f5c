# An edge settled late requests from changes that the ledger had given up

Severity: wrong money. Status: fixed.

**How it showed.** After `accept-loss` with the archiver down, a late reversal gave back money that was never taken, and a late retry got `ok` with no debit.

**Cause.** Neither the edge nor the ledger could tell which history the archive had read.

**Fix.** An epoch's entries, a branch, are named by the first of them, whose digest covers all before it. A count of losses or an epoch number would not do, as a rebuilt
configuration goes back. The ledger keeps its last 16 branches, each block of the feed names its own, and the manifest has those that were read. An edge reads the shard's lineage before it
believes the archive, and the ledger checks the branch again in each late request. A mismatch is `archive_behind`.

**Test.** `a_ledger_gives_nothing_back_on_the_word_of_an_archive_of_another_history`, and `a_request_is_settled_only_by_an_archive_that_has_read_the_ledgers_history`.

**Cost.** Each late request takes one more read, and so needs its shard to serve even if the archive has the answer. An archiver that is down for 16 epochs must run before any is settled. A block has 16 more bytes, a late request 32, and a checkpoint up to 400. A sender of the old header is refused.

**What remains.** Python's and the command line's lookups ask no cluster, and an edge's answer while the shard does not. Those show lost changes until the archiver has run.
