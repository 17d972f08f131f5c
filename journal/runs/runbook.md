# Following the runbook

Somebody who had written none of the system followed each entry of [the runbook](../../docs/operating/runbook.md) on real processes. Each "host" was a
loopback address with a folder, a cluster file and certificates of its own (the etcd cluster's shared theirs), so a forgotten copy showed. Every cluster
was under `load --history`, at 2,000 to 20,000 requests a second, and `check` judged it afterwards. All checks passed but for the two runs of the
[fork](#what-it-found). The two failed tries with etcd had no history, and one whose shaper also cut TCP was abandoned.

What differed from production:

- No systemd. `start` was the command by hand, `stop` SIGTERM and SIGKILL 5 s later, and `journalctl` a file.
- A real Prometheus had `deploy/alerts.yml`, with every `for` cut to 4 s.
- The machine was very busy (a load of up to 290 on 32 cores), so `crash_after` was 300 to 2,000, and no time here means anything.
- Budgets were a few MiB. Steps that need hardware were not done: `dmesg`, `smartctl`, `chronyc`, `sysctl`, switches, and replacing a disk or a machine.

## Alerts

Each of the 22 fired.

| Alert | Brought about by | Result |
| --- | --- | --- |
| NotServing | Killing everything | As written. |
| CopiesDisagree | One bit of a balance flipped in a node's memory | As written. |
| EpochStuck | One of two copies started after a total outage | As written. It **also fires while payments go on**, for a node that is cut off, and step 2 then had no meaning. Rewritten. |
| RequestsFailing | A hung sync; a full `id_memory` | The `grep` printed a page of zeros. IdMemoryShort was silent for the 70 s of the run, with most requests refused, as the cluster was younger than a retry window. Revoking a gateway lacked the copying of `revoked.pem`. All three mended, the alert in [the second pass](#the-second-pass). In a total outage it does not fire: the client refuses, and no node counts that. |
| ArbiterDown | Killing it; a wrong address in one node's file | As written. `fault partition r1 arbiter` does not set it off. |
| NodeDown, ShardShortOfCopies | Killing a node | As written. |
| RejoinSlow | `copy_bytes_per_s` of 16 KiB | `clockwork restart` will not restart a joiner. The opening now says how. Of the other stages, `waiting` and `ready` were seen, and `catching up` was not. |
| NodeUnfit | `hang-sync`; 30 ms of skew; a shaper that drops packets over 1,600 bytes; a wrong address for the arbiter | Each showed its reason. For `path`, restarting only that node got the *other* left out. Now: every node. |
| EpochsFlapping | Freezing a node twelve times | The reasons named it. `LOG` was defined nowhere. |
| AnswersSlow, SlotsLate | The busy machine | `vmstat` showed 192 runnable threads. The cure could not be had. The status page was fetched, but not looked at in a browser. |
| SyncsSlow | 20 ms added to each sync | It named the node. Cleared by ending the fault. |
| ClockSkewed | 30 ms of skew | Step 1 found the node. |
| LossesBeyondBound | Bursts of 8 | `nstat` ran. Cleared by ending the fault. |
| IdMemoryShort, AccountMemoryShort | 1 MiB of each, and a window of 8 s | The metrics are there. The cure is a new cluster: see restoring. |
| LogFilling | Checkpoints at 64 KiB/s | Step 2 mended it. |
| DiskFilling | Junk on a file system of 100 MiB | As written. |
| RotFound | Overwriting bytes of every part | Step 1 as written. |
| CertificateExpiring | `renew --days 10` | It ended, and nothing was restarted. Step 4 invited revoking what a gateway may still use, which no alert shows; it now warns. |
| FaultsInjected | Clock and network faults | It did not see a fault of the disk. Now it does, and a slow disk set it off. |

## Procedures

| Procedure | Brought about by | Result |
| --- | --- | --- |
| Taking a backup | To a folder, and to an S3 server on loopback | As written. |
| Restoring | Two shards to one on new hosts; and `--dir` | Steps 1 to 5 as written, and a first backup. One balance was compared; the new cluster had no load. Step 7 was followed in [the second pass](#the-second-pass). |
| Turning the feed on | | As written. `--reach` needs settlement's certificate, which it did not say. |
| A reader has fallen behind | 1 MiB of feed, and a stopped reader | The commands as written. The sums were done in the second pass, and **were not the money to settle** for accounts with holds. |
| Take a node out | | As written. Draining the last copy was refused. |
| Restart every node | Also with a mistake in one host's file | It stopped there, and step 3 went on. |
| Upgrade, compatible | Two builds | `cp` over the running program fails, so it now says `install`. |
| Upgrade, another protocol | A build with only its version changed | As written. An arbiter of another version showed as `down`, and is now `incompatible`. |
| Upgrade, another format | A build with folder format 3, to one with 6 | **Followed as written, it stopped payments for nothing:** the refusal came only after everything was stopped. Putting the old release back served again (one balance was read). A new step 2 finds it out beforehand. There is no way across but to stay. |
| Move; add and remove a replica | Both old copies of a shard moved, under a running reader | The steps worked; see below for the tools. With a log of 16 MiB, `add` was refused, and said to change a setting that is fixed. `remove` went from two replicas to one without a word. Both now say so. |
| Importing | A wrong line; a kill; a second run | As written. One kill came before any account was opened, and one after 83,099 of 300,000. The same command then opened the rest, and left alone one that had been debited meanwhile. |
| A copy is lost | Its folder moved aside | As written. |
| All copies restarted | With both folders; without one | As written, but it ended with a copy missing. Starting the lost node on an *empty* folder lets the shard go on with no consent, as Rule 10 allows; step 3 now says so. |
| The arbiter is lost | Its folder moved aside; all three of etcd's | As written. With a node of 2 x 2 gone too, it refused until given `--risk-lost-answers-without`, and the other three then served. The steps ended with a copy missing, and now go on. That node had seen no later epoch, so the loss that the option names was not brought about. Members of etcd on different loopback addresses refuse each other, as they call from 127.0.0.1: two tries never served. On one address it worked. |
| Copies disagree | The flipped bit, once it was in a checkpoint | The lists showed the account, and the right balance came back. `--commands` had nothing, as it begins at the checkpoint. |
| A disk is full | A file system filled to the brim; `fault disk full` and `cp -a` | As written. |
| Certificates have expired | Issued under a clock that was nearly a day behind | As written. |
| A node hears nobody | Wrong `transfer` ports | The log said nothing: a closed port is logged only at `debug`. Rewritten. The doctor, started on one host only, measured nothing. On both hosts of a serving pair it measured the link, and recommended the usual timing. |
| The doors use more CPU | Dropping UDP to the `gateways` port, at 20,000 a second | In 5 s a node got 43,769 datagrams for 43,726 messages before, none for 43,119 meanwhile, and 43,611 for 43,595 afterwards, with nothing restarted. It took 0.61, 0.69 and 0.63 cores. The entry compared *totals*, which were still 173,286 and 232,894. It now compares their growth. |

## What it found

- **`recover accept-loss` forked a shard that was serving**, in both of two runs, and answers were lost. It is where EpochStuck leads an operator whose
  only trouble is a closed port. It now refuses, and the same run then passes. See [bugs.md](../bugs/early-bugs.md).
- `init --etcd` ignored `--data-dir` for etcd's members.

## The second pass

What the first had left out was followed later, and is in the tables too. Each cluster had a network namespace of its own, but one folder and one cluster
file for all its hosts. The load was 5,000 to 20,000 requests a second, and `check` passed on all five histories. The runs that filled `id_memory` had none. The machine was still busy.

**A reader that fell behind.** One reader was killed for 25 s under `--mix cards`, and missed 86,891 records. Another never stopped, and gave the truth.
The runbook's sums were right for the *available* balance of all 20,001 accounts. But settlement wants the posted one, whose net differed for 782 of them.
Nor did it say how to get balances out of a backup, or what to do for an account that was opened in the gap. It now does, and adds a step with `statement`. In a
second run that was right for all of 300 accounts, of which 25 needed it. It takes one call for each account: no command lists posted balances.

**Restoring, step 7.** 42,709 records after the backup's slot were undone, and the new cluster's feed was added. The sums equalled all 20,001 balances of a later backup;
without the undoing 8,070 did not. Four differed at first, because the feed had been read only up to 257 slots before that backup. The old Parquet folder is refused, so the step now asks for a new one.
The new cluster's load had `--audit` and no history, and that called 83 balances wrong. It was the wrong tool, as it cannot follow holds: the feed has restored holds expiring on just 83 accounts during that load.

**IdMemoryShort.** The first guess was that a young cluster's retention is `+Inf`, and a rule for that passed its unit test. A real cluster showed 123 s after 8 s of load:
the horizon had moved, and then stood still. So the rule now asks for a full memory, refusals, and a retention that is `+Inf` *or* keeps pace
with the clock. In a real Prometheus, with `for` at 20 s, the old rule was pending at 10 s and silent from 20 s on, and the new one fired from 30 s to the end at 70 s.
Refusals with a full memory alone were rejected by reasoning: an old cluster's memory is always full. It was 99% full in both runs that were looked at, so the rule's 75% is a margin.
With the real `for` of five minutes and a window of two, the alert comes up to two minutes sooner than it did.

**A backup's `--rate`.** One shard with a checkpoint of about 16 MiB and a log of 4 MiB, at 10,000 a second, one run each:

| `--rate`, MiB/s | 16 | 8 | 4 | 2 | 1 |
| --- | --- | --- | --- | --- | --- |
| Starts | 2 | 2 | 2 | 10, and cut off after 25 s | 10, and gave up |

The formula in [backup.md](../../docs/operating/backup.md) gives 3. It was reasoned, and tried at this one size only.

## Gaps that were mended

**A reader follows the cluster file.** It looks only when no copy that it knows serves. A thread that looks twice a second, as gateways have, was
considered: a reader that is being served has no use for the news.

**The last disk with the older feed.** A node could say in its status whether it is still fetching. That would be exact, but changes what nodes and tools
say to each other. The tools compare `--reach` instead, and so need settlement's certificate. Demanding equal oldest slots, as the runbook did, would
not do, since full copies drop their oldest files at different moments (reasoned, not run). So a full copy may lack a quarter of the other's slots. That is a
guess, with two known errors: a full copy with a gap in that quarter passes, and after a long idle time `wait` may hold out until more traffic has come.

**Comments.** A changed file is its old text with only the differing values replaced, by `toml_edit`. A removed node takes the comments above its table with it.
