# How should a node choose a witness or a source when some paths are bad?

**Answer.** It keeps one record of each path, and every choice prefers the paths that pass their trials, without ruling out any. Joiners and backups leave a source by one ranking.
**Date:** 2027-01-10. **Status:** stands.

## The problem

Independent tests found four stalls, and in each a trial was missing, unused or forgotten.

| Stall | What was wrong with the trial |
| --- | --- |
| [A standby with a closed `transfer` port counted as ready](../bugs/standby-takes-no-calls.md) | Only the standby made a call. |
| [A spare that had failed its trial was named first](../bugs/idle-paths-count-untried.md) | No plan looked at the outcome. |
| [A restarted witness was sent long datagrams again](../bugs/restarted-witness-gets-long-datagrams.md) | The shorter length ended with the spare's process. |
| [A backup turned from one slow replica to another](../bugs/backup-turns-to-another-slow-replica.md) | Only the first source was on trial. |

The last had been fixed for backups alone. A joiner that copied a checkpoint had a rule of its own for leaving a slow source, and one that fetched the log had another. Both tried only their first source.

## The rule

- **Both ends try a path**, each with a long datagram and a call. A call that never ends counts as lost after 5 s.
- **A replica sends a spare nothing longer than that spare's last probe**, through its restarts and in any of its roles.
- **A plan shuns the standbys whose trials have yet to pass, if another's have.** A source whose calls fail is passed over in the same way.
- **A source that fails, or is slower than its log, is left for the best of the others.** `transport/ranking.rs` has that for joiners and backups.

No message changed, and nothing that is safe to propose. So the model is as it was.

## The options

| Option | Verdict |
| --- | --- |
| Do nothing. | Two of the stalls stop payments after a single crash. |
| Leave a bad path out of the report's `hears`. | That rules it out. A cluster whose paths all have a wrong MTU serves a light load today, and could then begin no epoch. |
| Add the trial to the plan's order of witnesses. | That order is only among those that are ready, and a bad standby is often ready first, as it fetches over TCP. Shunning also waits up to 20 ms for the other. |
| Take a spare's length only after the replica's own probes have been lost, as before. | It needs a flag that outlives the spare, and a replica that has just restarted would lack that for a second. Taking the length always needs none. |
| State the length in every heartbeat. | It would reach a replica that restarts beside a serving witness at once. But it works only after finalizing, and the heartbeat is nearly full at the least MTU. |
| Rank a joiner's sources by how long their late replies took. | A call that a node gives up still runs to its end, and would take the link from the next. So each source is left once, and the last is kept for as long as its replies keep coming. |
| Race the sources, as [the feed does](../bugs/transfers-stay-with-a-slow-source.md). | The parts of a checkpoint differ between replicas. The feed keeps its race, as its files are the same on all. |

All but the first were only reasoned about.

## What each change gains by itself

| Change | Test | Before | After |
| --- | --- | --- | --- |
| The replica's call | `operating/standby_with_a_closed_transfer_port_counts_as_ready.py` | `wait` passed, and one crash stopped the shard. | `wait` fails beforehand. |
| Shunning | The scenario `standby-that-failed-its-trial-is-named-first` | An epoch that could commit nothing came first. | The sound spare is named at once. |
| The kept length | `network/restarted_witness_is_sent_long_datagrams_again.py` | About one restart in four stopped payments. | None of 15 did. |
| One ranking | The unit tests in `recovery/join/choice.rs` | A joiner stayed with its second source, however slow. | It tries each. |

The changes were made together, and each test depends on only one of them. The cost is one more short call a second for each pair of a replica and a standby.

## Wrong guesses

An earlier attempt at the replica's call broke four scenarios, and was given up. We expected that again, and had planned a random stream of its own for the trials in the simulator. It was not needed: the four pass unchanged.

We first held it against a standby whenever it said that its own trials had yet to pass. But a standby says that only while it rests, so one that was called as soon as it started said it for good, and lost to a spare without room.
The scenario `witness-without-room-misses-every-log` caught that. Its word now counts once it has stood for half a second.

## What is left

A plan goes by the paths of the replica that proposes it. With three replicas, a standby that only the other survivor cannot reach may still be named first.
