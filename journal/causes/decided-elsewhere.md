# A decision was kept apart from the money that it governed

**Cause.** A person's choice about an exception, or a marker that a batch was done, lived on another shard, in a report or in the archive. No request spans two shards, so the account's shard could move the money without seeing it, and a loss could take one without the other.

**What holds now.** The account's shard [checks a choice, moves the money and keeps the choice in one step](../../docs/operating/clearing.md#exceptions). A clearing run keeps no progress, and is simply repeated.

## The bugs

- [A backup under clock skew separated clearing's markers from their rows](../bugs/backup-separates-markers-from-rows.md)
- [A batch was marked as done after a loss had taken its rows](../bugs/clear-finishes-a-batch-after-a-loss.md)
- [A clearing run stopped for a loss that never happened](../bugs/clear-stops-after-sixteen-epochs.md)
- [A dismissal ends another exception of its row](../bugs/dismissal-ends-another-exception.md)
- [A full shard missed an unknown card's dismissal](../bugs/full-shard-and-an-unknown-cards-dismissal.md)
- [A resolved or dismissed event was posted anyway, or again](../bugs/resolutions-bind-nobody.md)
- [A resolved row was posted twice or never after a loss, and a dismissed one after a change of key](../bugs/resolutions-after-a-loss-or-a-change-of-key.md)
- [A restored cluster heeded no dismissal from before finalizing](../bugs/restore-leaves-earlier-dismissals-unbound.md)
- [A resumed `clear` waited for a stopped archiver until its batch was in doubt](../bugs/clear-waits-until-its-batch-is-forgotten.md)
- [A row that a person had resolved could be posted twice](../bugs/resolutions-may-post-twice.md)
- [A row was called `posted_before` for a completion that a loss had taken](../bugs/clear-relies-on-a-lost-completion.md)
- [A run of `clear` that outlived an accepted loss skipped rows for good, or had them posted twice](../bugs/clear-outlives-an-accepted-loss.md)
- [After a restore, `clear` trusted its old report](../bugs/clear-trusts-its-report.md)
- [After one shard's accepted loss, `clear` skipped some rows and posted others twice](../bugs/clear-after-an-accepted-loss.md)
- [An advice that had been posted was dismissed, and its repeats lost their answer](../bugs/dismissal-overlooks-a-posted-advice.md)
- [Dismissing a row's copy on another unknown card drops the original](../bugs/dismissed-copy-drops-its-original.md)
- [Dismissing one unreadable advice hid the later ones](../bugs/one-dismissal-hides-later-advices.md)
- [Rows were posted twice if a loss took nothing but the claim of their batch](../bugs/clear-outlives-the-loss-of-its-claim.md)
- [The dismissal of an unknown card's event was missed, and looking for it needed every shard](../bugs/dismissal-of-an-unknown-card-is-missed.md)
- [`resolve --new` posted a doubted row beside its own advice](../bugs/doubted-row-is-posted-beside-its-advice.md)
- [`resolve --new` posted a row where its own advice could not meet it](../bugs/resolved-row-is-posted-beside-its-own-advice.md)
- [`resolve` and `clear` misread six of the ledger's and the archive's answers](../bugs/resolve-misreads-what-became-of-an-event.md)
- [`resolve` posted a row again because it judged by an archive that was behind](../bugs/resolve-trusts-a-lagging-archive.md)
