# Pause points in the test build

**Question.** How does a test on real processes make sure that its fault comes at the right step, and know that it did?
**Answer.** The test build asks a Unix socket for permission at named points: before each disk job, each disk call and each swap, and after each event.
**Date.** 2027-01-10. **Status.** It stands.

## The problem

CI skipped 31 regression scripts because each raced its own stage. A script had to kill a replica before a copy ended, for example, and could only slow the copy down and hope.
The test of power cuts was among them. It draws its faults, aims them by intercepting libc, and cuts "at a random moment" if its call never comes. So no run showed that a given step had been cut, and CI tested no sync at all.

## Options

| Option | Verdict |
| --- | --- |
| Slower copies and longer timeouts | The race stays, and each script gets slower. |
| More of `clockwork fault`, through the admin port | It cannot be armed before a process starts, and each kind of fault changes a message's format. |
| A file for each point, which the thread polls | The choice of call, such as "the 50th sync of the log", would have to be built into the product. |
| Stage everything in the simulator | Best where it works, but it has no real disk, signals or commands. |
| A socket for each point | Chosen. The product's part is 20 lines, and the script decides in Python whether to hold, delay or fail the call. |

A point that is not armed costs one failed `connect`, and only if `CLOCKWORK_POINTS` is set. Otherwise it costs one load from memory, which we did not try to measure. No point lies on the path of a single request.
The production build has none, and `.ci/production-build` checks that.

A job that is held has no system call waiting, so the node takes its disk for busy and not for hung. That is what a long copy looks like. A disk call that is held counts as hung.
The disk's points lie in `FileDisk`, above the system call, so another I/O interface would not bypass them.

## What came of it

Fifteen scripts came into CI, after each had held at least four times at load averages of 100 to 300.

| Scripts | What changed |
| --- | --- |
| 8 | They hold a copy, a fetch, a swap or a disk at a point, and give up if nothing comes there. One no longer needs `bindfs`. |
| 3 | They wait for a count, or stop a command with a signal, in place of a time. |
| 3 | Nothing. Their stage was a state already. Two of them still race a voter's survey in six or eight tries, but losing cannot fail them. |
| 1 | Nothing, but see `move` below. |

Two scripts turned out to have lost their stage long ago, as a point that is never reached now shows. `move` hands over to a spare before it returns, so `move_and_one_failure_lose_payments.py` destroys its machine after the copy, and not during it.
A replacement no longer serves before it has the older feed, so holding that fetch in `returning_replica_erases_the_last_older_feed.py` only kept the witness in place. Both still check their promise, and run without a point.
`failure_during_a_moves_copy_loses_no_payment.py` sets the first one's stage again.

## Power cuts

Four new scripts use the disks, the load and the checks of the random test, and name 34 cuts. The thread is held at its call while every machine loses power, so the cut cannot miss.
After a cut in a replica's or a witness's writes, another copy's disk is destroyed too, so that the answers rest on the disk that was cut.
The voter and the archiver have no `FileDisk`, so their cuts are still aimed through libc, but each must now hit.

To see that they can fail, we made syncs do nothing, with `CUT_NO_SYNC`. All six runs failed: `*/log` and `*/parts` in two scripts each, `*/scratch/manifest` and `*/archive/*` in one.
We had also listed a cut before the removal of an old part. That call did not come within 90 s, so only the random test reaches it.

## What is left

Six files still intercept libc. Three of them act on voters or archivers, and one is the random test. The two about a bad sector would send every write of the log through Python, and we left them.
