# An independent test of the continuous backup and of the migration

Date: 2027-01-10. Real processes of the dev profile, on one very busy machine.

**Method.** Three clients sent payments, credits, holds, card blocks and openings, and kept every answer. Meanwhile the follower and the nodes were killed and paused, and at last every process was killed.
Moments were then restored by `--at`, `--at-slot` and `--cut`, into a folder or node by node, on one to three shards. Each had to have exactly the answers up to its slot: balances, open holds, blocked cards,
first answers to retries, new positions for later requests, and the same records in an archive without a gap.

| Run | Faults besides kills and pauses | Answers |
| --- | --- | --- |
| 1 | A split, and `--keep 20s` with packing and expiry | 31,660 |
| 2 | Steps of the wall clocks by +30 s and -4 s, and an accepted loss of 1,982 answers | 40,000 |
| 3 | A split, and the same steps | 35,090 |
| 4 | An S3 server that was killed and paused, and a gap from an overtaken follower | 22,990 |
| 5 | A split, beside 20,000 other requests a second | Over 25,000 |
| 6 | After the fixes: a split, the steps, and an accepted loss of 1,717 answers | Over 57,000 |

A first try of run 5 gave no moment at all, while the machine's disk stalled for seconds at a time. It was repeated with the backup in memory. Run 6 showed only the open bug.

**What held.**

- The ledger was exact in over 60 restored moments, but for the findings below. The destruction lost under 0.5 s of answers. A time that the clocks had passed twice was refused.
- Over 70 removals or flipped bits of single files gave no wrong result from `--verify`. Each was passed over or refused. One removed file was newer than `progress`, and the restore then took the moment that this named.
- A rehearsal lets no old certificate in. `--old-cluster-is-gone` is refused while the old cluster runs or is frozen. After it only gateways and issuers get in, each with its own rights, also after a second restore.
  Revoked ones stay out, and revoking, renewing and retiring the old keys work.
- Clusters of 0.2 and 0.3 were killed under load, the second with a voter and two replicas already down. They were migrated and finalized with every answer. Their own backups restored exactly, archive included,
  and so did moments of a follower from before and after finalizing.

**What failed.**

- [A cut took a leap of the wall clocks for ledger time](../bugs/cut-takes-a-leap-for-ledger-time.md). Fixed.
- [The moments just after a split were called damaged](../bugs/moment-just-after-a-split-is-called-damaged.md). Fixed.
- [The follower forgot an archive that was away](../bugs/follower-forgets-an-archive-that-is-away.md). Fixed.
- [A restore does not give the archive back what is in `lost/`](../bugs/restore-leaves-lost-changes-out-of-the-archive.md). Fixed later.
- The manual promised an earlier moment after the loss of any file. Without `continuous` there is none, and without a split's marker none after that split. It also promised the answers of an accepted loss in every moment
  before the acceptance, but they are only in those before the shard stopped. It now says both.
- Release 0.4 called a backup "damaged" if some checkpoint had a calendar, as the manifest's format was the same. Such a backup now has format 11, which 0.4 says that it cannot read. `split_readers` showed it too.

**Not tried.** Power cuts of the follower, a rolling upgrade under it, an outside authority, and a migration host by host.

**The changed tests,** judged by reading. The backup's successors are as strict, or stricter. So are the scripts on fixtures, the checker, the model and the check of old programs, and each planted bug of a removed scenario is still planted.
`split_readers` took any refusal with the word "release" from the old program, and now demands its advice. The scripts that were ported from 0.2 to 0.4 still guard their promises, but no longer meet the difference that caused their bugs.
