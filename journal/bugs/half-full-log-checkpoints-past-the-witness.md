# One lost feed leaves a hole where a half full log forced a checkpoint

Severity: lost data. Status: open.

**How it shows.** The only member replica loses its witness, and begins an interim epoch for a recruit. That commits its last entries, which no other disk has, and for which nobody has had an answer. Its log is half full,
so it takes a checkpoint after them. It then loses its feed before the recruit has fetched that. The shard becomes whole again and its balances are right, but no feed has the changes of those entries.
It has shown only in the simulator, with a log of 128 KiB, which is an eighth of the least that a cluster file allows. A checkpoint that corruption forces should have the same effect, but that was not staged.

**Cause.** The recruit copies that checkpoint, and so never applies those entries. It is what is left of [an earlier bug](interim-epoch-checkpoints-past-the-witness.md).

**What was tried.** The first fix of that bug began no checkpoint for a half full log. But each change of epoch takes space in the log, so a run of them filled it for good, and that was undone.
A whole fix would keep the old checkpoint and those entries outside the log until a second machine has their changes. That was not built.

**Meanwhile.** A reader that had those changes keeps them. Any other gets an error at the hole, and `clockwork wait` does not end.

**Test.** The scenario `half-full-log-checkpoints-past-the-witness`, which is expected to fail.
