# Chaos on real processes

**The problem.** The simulator covers the protocol, but not threads, sockets, files or signals. Tests of those run on hosts that
pause processes by themselves, and the system under test takes a pause for a crash. So a plain test of "kill one, the other goes
on" fails whenever the host has just had the other one evicted, and such failures teach people to rerun tests.

## Keeping the host out of the verdict

| Option | Verdict |
| --- | --- |
| Default timing, and retry a failed test | Hides real races. Not tried. |
| Real-time priority, or pinned cores | Needs privileges and spare cores. Not tried. |
| `crash_after` of 700 slots wherever the default is not the point | **Chosen** at first; [now the exception](production-timing.md). A failover costs 0.7 s of test time. |
| Where it is the point, measure | **Chosen** for the 40 ms pause. Status calls go through the thread that sends frames, so they bound the real silence: 42.9 to 43.4 ms in one run. A pause is judged only if that bound is under 48 ms. If the host is so busy that none of 200 is, the scenario fails. |

The random mix does use short limits, down to 4 slots. It destroys a disk only when the node is dead *and* the arbiter's record
has left it out. "All were serving a moment ago" would not do: a false eviction in between makes it the only copy.

## Measured

All on a 32-core machine that was busy with other work, at a load average of 35 to 125.

| Run | Result |
| --- | --- |
| 60 named scenarios, the first time that they ran | 59 passed. The other was wrong; see below. |
| All of them on two cores | Passed, most in 2 to 9 s. |
| On two cores shared with four spinning processes | Passed, most in 2 to 15 s, the slowest in 30 s. (In two halves: the disk filled between.) |
| 168 seeds of the random mix at 4,000/s | Passed. |
| 13 seeds at 500,000/s | 5 failed, all by not recovering in time. They stopped before their histories were checked. |

Of those five, one showed the load tool's retries feeding on themselves, and two a joiner held back by small parts (both in
[bugs.md](../bugs/early-bugs.md)). In one, with `crash_after` 20, a joiner lost what it had fetched at each of many changes of epoch. These four
passed after the fixes. Seed 5010 has `crash_after` 4 and went through 786 epochs in a minute; after the fixes it was stopped
unfinished at 100 s and epoch 2,322, at a load average of 125. It has yet to be run on a quiet machine.

A test rolls back a lone survivor's disk, which is beyond f, and demands that the check names the lost answers.

## A retry storm

Once the load tool settled its unknowns a window at a time, no test on real processes needed the door's time-bounded room.
In `retry_storm`, 1 KiB frames hold a lane to 29,000 requests a second, and four gateways with a 500 ms deadline offer it
80,000. So the settings make the overload, not the host. The storm writes no history; one balance counts its payments.

| One run each, at a load average of over 100 | Result |
| --- | --- |
| As shipped | Passed in 16 s. The storm ended 1.8 s after its last new payment. |
| On two cores shared with four spinning processes | Passed in 15 s. |
| With the room's `Sizer` disabled | Failed. In its first 600,000 attempts the storm had no payment decided, and the quiet gateway waited 60 s in vain. Its folder took 115 MB. |

## Changed tests, reviewed by someone who did not change them

These were judged by reading.

- **The audit's rule that a reversal holds after `unknown_account`:** right, and as strict. An authorization that has not
  arrived "will be declined when it does", with no exception, and the rule still allows one outcome.
- **`garbage_at_every_port` with TLS:** right. Stricter for datagrams, as it now proves that they reach the decoder. Its
  streams now end at the handshake; garbage inside TLS is left to the door's and net's tests, which both send it.
- **The door's and net's tests with TLS:** right, and as strict, but for one case. A wrong address now fails on the
  certificate, so no test reaches the client's own check of the node's number.

## Wrong guesses

- The story of the lost arbiter record first waited for a healthy node to raise the alarm. Healthy nodes never read the record, by
  design. It now demands the arbiter's own alarm, then kills a node and demands the survivor's.
- A scenario can pass and show little. `bounded_disk` once passed with 90% of its requests refused, because the harness had dated
  one ID 30 s ahead and the ledger then forgot nothing. The first random mix had a 2 s deadline, which its stalls seldom reached, so
  the seed now draws one.
- When links got TLS, the handshake of each status call stretched the measured silence to 83 ms and more, so no pause was
  judged and the test passed emptily. It now keeps its connections.
- We did not bound the history. One failing run wrote 52 GB. A run now fails once it has written two minutes' worth.
