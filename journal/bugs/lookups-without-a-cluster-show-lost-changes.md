# A lookup that cannot ask the cluster shows changes that were given up

Severity: wrong answer. Status: open.

**How it shows.** After `recover accept-loss` or a restore, and until the archiver has run, Python's `Archive` and SQL queries still show the lost changes. So does `clockwork lookup` if it cannot reach the
cluster. No money moves by them: edges [ask the shard](lookups-show-lost-changes.md) first.

**Cause.** They read only the archive's files, which only the archiver writes. Those are the same, byte for byte, whether or not the cluster has since accepted a loss.

**Fix.** None is possible from the files alone. Refusing an archive that has not been written of late would also refuse every archive whose cluster is gone. Run the archiver after a loss, or look through an edge.

**Test.** `a_lookup_in_the_files_alone_shows_nothing_that_was_given_up`, in `crates/clockwork/tests/command_line/archive.rs`, as expected to fail.

**Cost.** None.
