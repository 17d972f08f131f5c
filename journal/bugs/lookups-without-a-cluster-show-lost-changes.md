# A lookup that cannot ask the cluster shows changes that were given up

> Closed on 2027-01-08. A lookup that no cluster has confirmed now says up to when its answer is known to hold, and a notice also lies in each day's folder, where a query of one day passed it by. `a_lookup_in_the_files_alone_says_up_to_when_its_answer_is_known_to_hold` shows the first, and `a_notice_stops_a_query_of_any_one_day_also_of_a_day_that_begins_later` the second. An archive that was not told still shows its files.

Severity: wrong answer. Status: closed on 2027-01-08.

It is fixed for an archive that the cluster file or the command names. For any other no fix is possible.

**How it showed.** After `recover accept-loss` or a restore, and until the archiver had run, Python's `Archive` and SQL queries still showed the lost changes. So did `clockwork lookup` if it could not reach the
cluster. No money moved by them: edges [ask the shard](lookups-show-lost-changes.md) first.

**Cause.** They read only the archive's files, which only the archiver wrote.

**Fix.** The cluster file may name the archive's place, as `archive`. Before `recover accept-loss` gives its consent, before `recover rebuild-configuration` goes on without a node, and before `restore` creates a configuration, the command leaves a notice in `changes/unconfirmed/`.
Lookups then fail. So does a query over `changes/*/*.parquet`, as the notice has such a name and is only text. The archiver removes it when it has passed a barrier that every shard has decided since, and each has all that the archive has.
If the cluster is backed up and restored before any archiver has seen the loss, `--after-restore` moves [what the backup lacks](restore-guesses-what-the-archive-has-lost.md) to `lost/`. Without any notice those changes stay, before a gap, and settle no late request.
If the archive cannot be reached, the command changes nothing, unless it is given `--without-archive`.

**What is left, and why it cannot be fixed.** An archive that the command is not told of, or may not write to, still shows lost changes until its archiver has run. So does a copy of an archive, and so does any archive if
the cluster loses changes with no command, by more than f failures.
Take two runs in which the archiver stops for good at the same moment. In the first the cluster loses nothing. In the second it then accepts a loss. Nobody writes to the place after the archiver has stopped, so its bytes are the same in
both. A reader has only those bytes and its clock, and so gives the same answer in both. If it shows the change, it is wrong in the second run. If it refuses, then every archive whose archiver has stopped is
unreadable for ever, although it may be the only record of a cluster that is gone. And a query engine runs none of our code, so it could not even be made to refuse.

**Test.** In `crates/clockwork/tests/command_line/archive.rs`: `the_files_of_an_archive_that_the_cluster_names_refuse_every_reader_from_a_loss_to_its_repair` and the four after it, and `a_configuration_that_is_rebuilt_at_a_risk_stops_the_archives_readers_too`.
`test_archive.py` has DuckDB and Python. What is left is `a_lookup_in_the_files_alone_shows_nothing_that_was_given_up`, as expected to fail.

**Cost.** The operator's host needs to write to the archive. Its files cannot be read from the loss until every shard serves and the archiver has run. Each commit of the archiver, and each lookup but an edge's, lists one more folder.
