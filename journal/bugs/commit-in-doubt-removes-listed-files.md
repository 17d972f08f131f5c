# A writer that stalls just after its commit removes files that the archive lists

Severity: lost data. Status: fixed on 2027-01-08, before any release.

**How it showed.** `archive expire` was stopped with SIGSTOP just after it had linked a commit, and woken once two archivers had made 36 more. It exited with 0, and the manifest listed a run and a file of the index
that were gone. Every lookup that needed them would fail for good.

**Cause.** Only the last 32 commits are kept, so the writer found its own gone when it read that back, and took the number for another's. It tried again, saw that what it meant to replace was no longer listed, concluded that it had
lost a race, and removed its new files. A writer whose number was free again did know that it could not tell, but gave its work up. So any piece of `expire` that outlasted 32 commits would have been done again for ever.

**Fix.** There is one rule for both. A commit that is not known to have succeeded is tried again on the latest manifest, which is safe as every edit refuses a manifest that has its change. If 32 commits have come
meanwhile, a refusal proves nothing, and the writer removes no file. The next term's keeper sweeps away whatever is unlisted.

**Tests.** `a_writer_that_cannot_tell_whether_its_commit_was_made_removes_none_of_its_files` and `work_is_committed_although_it_has_outlasted_all_commits_that_are_kept`.
