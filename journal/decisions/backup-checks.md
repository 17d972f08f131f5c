# When may the follower remove a file, and what may it report?

**Answer.** It removes a file only when no kept moment needs it, with or without the files that it found damaged, and only after the base that takes over has been read back. It reports what a restore's survey finds among the
files that it has read back and keeps checking. Decided on 2027-01-10. It stands, and amends [the continuous backup](continuous-backup.md).

## The problem

Independent tests found seven ways to lose kept moments, and in most of them `status` went on calling the backup restorable. They had two causes.

The follower deleted by inference. It took [an attempt without a base](../bugs/restarted-follower-deletes-shared-parts.md) for unfinished, [an unreadable segment](../bugs/one-bad-read-deletes-a-sound-segment.md) for rubbish,
[a part's name](../bugs/later-bases-inherit-a-flipped-bit.md) for its contents, and [three readings of one clock](../bugs/cold-start-with-clocks-ahead-expires-the-backup.md) for three witnesses.
And it [reported from memory](../bugs/backup-without-its-files-is-called-restorable.md).

Our simulation had a copy of the follower's logic, over a place that never failed. It had no parts at all, so it could see none of this.

## The design

All work on the place is in a `Keeper`, which has no thread, clock or connection. The follower's threads call it, and so does the simulation.

- A write counts once it has been read back. A read counts as wrong only after three replies.
- Damage is a mark in the catalog. The survey passes marked files over, so reporting, resuming and the need for a base all follow from that one mark. Marked files are read again at later looks.
- Expiry surveys the catalog twice, with the marks and without, and keeps what either needs. So a wrong mark can keep a file, and never removes one.
- A damaged part that the cluster still has is written over the bad file. Its name is its hash, so that mends every base that lists it.
- A hole in the latest log makes the fetching thread resume, exactly as after a restart.

## The options

| Question | Option | Verdict |
| --- | --- | --- |
| Which parts may go? | Count every part's references in memory. | A week at the peak has tens of millions of parts. |
| | Read every kept base's list each time. | That is thousands of reads for each base that expires. |
| | Read the nearest kept base of each run, on both sides. | Chosen. A base shares only with the newest, so those that list a part follow each other. |
| How old is a moment by ledger time? | Put ledger time into the files' names. | It changes the format, and a resumed follower would have to replay from a base to know that time. |
| | Compare the calendars in the bases' checkpoints. | Alone, it waits for the next base, and stops while ledger time stands still after a leap. |
| | The same, plus the follower's monotonic clock. | Chosen. Moments expire a base at a time anyway. |
| What does a follower do about a hole? | End, so that its unit restarts it. | Without a unit it would stay down. |
| | Wait for the next checkpoint. | A quiet shard may take days. |
| | Resume in place. | Chosen. |
| How are the checks bounded? | So many bytes and calls a second. | That needs two settings, which would suit one size of backup. |
| | Each rests nine times as long as it worked. | Chosen. |

## What is left

Marks are not stored. After a restart, the follower looks for the latest moment's files before it reports anything, but it learns of wrong contents only as its scrub reaches them, newest first.
The log has one copy, so a segment that is damaged after the nodes have overwritten it costs the moments up to the next base. The follower reports that as a gap.
A base whose own file is damaged may leave behind parts that it had taken over from bases which have already expired.

## How it was checked

`admin/src/backup/continuous/simulation` runs the keeper and a restore's reader against a place in memory. Of the writes and removals, 3 % fail and may land later, and 2 % are confirmed and lost. A tenth of the reads are wrong, and
some stay so for a whole step. It also damages kept files, fills the disk, kills the follower, and has every clock leap, with and without a cold start. The follower's threads and its calls to the cluster are not in it.

CI runs 24 seeds, and `CLOCKWORK_BACKUP_SEEDS=200 cargo test -p clockwork-admin every_reported` runs more. Its first version passed 200 seeds, with 2,635 kills and 12,826 restores. Only 571 bases expired in those, so it now
gives the follower more turns. That version passed 100 seeds, with 1,133 expired bases and 18,322 restores.

We took single rules out again to see the tests fail. The seeded test failed within four seeds without the kept bases' lists, without reading writes back, and without reading shared parts. A scenario failed without reading
the base that takes over.

## What it costs

One run each of the dev profile, on a machine that other work had saturated. A follower with `--keep 20s` wrote to a folder during `load --accounts 20000 --gateways 2 --rate 20000 --seconds 40`, and copied five bases.
The figures are `rchar` and `wchar` from its `/proc/PID/io`.

| | Written | Read |
| --- | --- | --- |
| Release 0.5 | 39 MB | 2 MB |
| With the checks | 35 MB | 201 MB |

Most of that is the scrub, which reads each file about seven times in its life while a tenth of the time suffices. At the peak it does not, and the other reads count most. The log is read back once, which is 105 MB/s
at 3 million requests a second, and bases twice, which is at most twice as much again. Those figures are computed. The follower's CPU and the age of the latest moment have not been measured again at the peak.
