# Migrating a stopped cluster

**Question.** The arbiter and the ledger's card rules were both replaced. How does what users stored open, whole, without the old program?

**Answer.** A frozen crate, `legacy`, has the old rules and readers. It settles one cut for each shard from all its folders, replays to there, and yields plain records. The new ledger is built from those, and never sees an old entry.

**Date.** 2027-01-08. **Status.** It stands. [docs/operating/upgrading.md](../../docs/operating/upgrading.md#from-release-01) is the operator's page.

## The problem

A log holds commands, not results, so it leads to the answers that were given only under the rules of its time. The log did not say which those were. The ledger carried six sets of rules
for the sake of backups, as tests of `Rules` throughout its card logic, and three of the six had never been released. For folders there was no way over but a backup and a restore, which gives a new cluster ID, new certificates and a new feed.

After a kill the logs end differently. If each node converted its own folder, one replica would decide the last entries by the old rules and another by the new. With a witness it is worse: the end of the log may be on a spare, and on no replica.

## The options

Only the last was built, so the others have no figures.

| Option | Why not |
| --- | --- |
| Do nothing: back up and restore | It loses the ID, certificates, bookmarks and the archive's continuity. A killed cluster needs the old program to take the backup. |
| Keep the old rules in the new ledger, chosen by the entry's version | Every later redesign would have to carry the guessing that this release deletes. That is right for neighbouring versions from now on, which is why entries name theirs. |
| Let the new nodes do a cold start on the old folders, and convert afterwards | The protocol and the log would have to read both formats for good. |
| Translate the old checkpoint's bytes into the new | It would be written again for each change of layout. Records need only a builder. |
| **A frozen copy that yields records** | It is 11,250 lines that nobody may tidy. |

The copy was made by a script from the released source, and then cut by the compiler's list of dead code. Undo, snapshots, prefetching, planted bugs, `unsafe` and the three unreleased rules went: the ledger's 9,391 lines became 7,214.
The hash tables could not go. How they fill decides when the horizon moves and which requests are refused, so a plain map would replay a full table to other answers.

## Settling the cut

`legacy/src/settle.rs` does Rules 9, 10, 17 and 18 on paper. The one thing that it lacks is the arbiter's word on which epoch was the last. An epoch answers only once every member has its configuration on disk, so the newest in any folder is enough while every member's folder is sound.
If one is blank or damaged, that member may have gone on with others. Every process without a word then counts as a failure, and `min_copies` of them is a refusal.

Replay starts from the *earliest* checkpoint that leads to the cut, not the latest. That makes the most of the feed again, and each later checkpoint on the way is compared by its digest. So every migration also checks the frozen rules against what the real ones computed.

## Interruptions

The witness that has the end of the log is emptied by the migration. A second run that settled the cut again would find a shorter one. So all replicas of all shards are first *prepared*, which only adds files, and each gets a record of its new state.
Once any folder of a shard has been switched, its records decide, and the cut is never settled again.

A whole new folder beside the old one would have been simpler, but needs a second log of up to 8 GiB. Using the rewritten cluster file as the point of no return was dropped too, as an operator may edit that file by hand first, or put the old one back.

On several machines the folders are gathered on one. Having each host publish a summary, and then fetch entries from the others, would move less data, and is not built.

## Wrong guesses

- We first took any folder of the new format for proof that its shard was migrated. A node that is started too early on an empty folder leaves one. The refusal then advised emptying the old folders, which had the only copy. Now only a state from some epoch, or a record, counts. It was found by reading, and has a test.
- We meant to drop the unkeyed hashes of backup format 1 from the new ledger. Its remembered requests have their terms hashed without a key, so a retry would have got `id_conflict`.
- We assumed that the old arbiter locks a file in its folder, as nodes do. It locks the folder itself, and so does `dev`.

## What was seen

All on one shared and busy machine, on three cores, with the new program in the `dev` profile. The old program is `c86cc828`, and the new one is of about `c6a28a12`. [trials.jsonl](../data/migration/trials.jsonl) has the raw results.

| Trial | Result |
| --- | --- |
| 25 clusters of 2x1, 2x4 and 3x2, with nodes killed and paused under 10,000 requests a second, and then all killed | 3,110,265 answers were checked across the migration, and none was wrong. The feed had every decided authorization, credit and reversal, and the archiver went on. |
| What those left behind | Logs ended differently in all 25. A witness had entries in 21, and a spare had a replica's folder in 8. `migrate` itself was killed 55 times. |
| One shard of a million accounts with 670-byte profiles, after 10 s at 100,000 a second | 20 s for both replicas. Where that time goes was not measured. Each replica's checkpoint is read back three times. |
| `migrate` killed by `strace` at each rename, unlink and sync, counted for each thread, on the sample with a witness | 95 kills, and the same state after each. |
| By hand: a full idempotency table with raised memory, a restored cluster before and after its first start, and an accepted loss with the given-up folder present | The same statements as under the old program, and the same feed where it had one. The full table kept all its 23,650 requests. |

    testing/harness/scripts/migration OLD NEW --seed 4 --replicas 2 --shards 4 --faults 4
    testing/harness/scripts/migration OLD NEW --seed 100 --shards 1 --accounts 1000000 --profile-bytes 670 --rate 100000 --seconds 10 \
        --faults 0 --kills 0 --set account_memory=1GiB --set id_memory=256MiB --set log_bytes=256MiB --set witness_bytes=256MiB

Seeds 2 to 25 had `--replicas 3 --shards 2 --faults 5`, `--shards 4 --faults 4` and `--shards 1 --faults 3` for remainders 0, 1 and 2 of three. Seed 1 had the defaults.

CI needs no old program. `crates/admin/samples/folders` has four stopped clusters, each with what the old program made of a copy after a cold start. Taking the shortest log for the cut fails six of the ten tests on them.

## What is not covered

- A power cut during the migration is only reasoned. The tests kill the process.
- No trial had separate machines. `--gathered` was tried on one.
- The states that a replica keeps for a gap in its feed (`feed/remake*`) and a witness's saved entries are read, but no sample is known to have any.
- Follow-ups and cleared holds are dropped. A plain `reverse` of a debit that an advice had changed therefore goes by its first amount, and a plain `post` no longer notices that a row has posted its hold.
