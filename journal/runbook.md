# Following the runbook

Somebody who had written none of the system followed each entry of [the runbook](../docs/runbook.md) on real processes. Each "host" was a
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
| RequestsFailing | A hung sync; a full `id_memory` | The `grep` printed a page of zeros. IdMemoryShort was silent for the 70 s of the run, with most requests refused, as the cluster was younger than a retry window. Revoking a gateway lacked the copying of `revoked.pem`. All three added. In a total outage it does not fire: the client refuses, and no node counts that. |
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
| FaultsInjected | Clock and network faults | It does not see a fault of the disk, which the entry now says. |

## Procedures

| Procedure | Brought about by | Result |
| --- | --- | --- |
| Taking a backup | To a folder, and to an S3 server on loopback | As written. |
| Restoring | Two shards to one on new hosts; and `--dir` | Steps 1 to 5 as written, and a first backup. One balance was compared; the new cluster had no load. Step 7 came later, and was not followed. |
| Turning the feed on | | As written. `--reach` needs settlement's certificate, which it did not say. |
| A reader has fallen behind | 1 MiB of feed, and a stopped reader | Steps 1, 2 and 4 as written. The sums of step 3 were not done. |
| Take a node out | | As written. Draining the last copy was refused. |
| Restart every node | Also with a mistake in one host's file | It stopped there, and step 3 went on. |
| Upgrade, compatible | Two builds | `cp` over the running program fails, so it now says `install`. |
| Upgrade, another protocol | A build with only its version changed | As written. An arbiter of another version showed as `down`, and is now `incompatible`. |
| Upgrade, another format | A build with folder format 3, to one with 6 | **Followed as written, it stopped payments for nothing:** the refusal came only after everything was stopped. Putting the old release back served again (one balance was read). A new step 2 finds it out beforehand. There is no way across but to stay. |
| Move; add and remove a replica | Both old copies of a shard moved, under a running reader | The steps worked; see below for the tools. With a log of 16 MiB, `add` was refused, and said to change a setting that is fixed. `remove` went from two replicas to one without a word. Both now say so. |
| Importing | A wrong line; a kill; a second run | As written. The kill came before any account was opened. |
| A copy is lost | Its folder moved aside | As written. |
| All copies restarted | With both folders; without one | As written, but it ended with a copy missing. Starting the lost node on an *empty* folder lets the shard go on with no consent, as Rule 10 allows; step 3 now says so. |
| The arbiter is lost | Its folder moved aside; all three of etcd's | As written, without `--risk-lost-answers-without`. Members of etcd on different loopback addresses refuse each other, as they call from 127.0.0.1: two tries never served. On one address it worked. |
| Copies disagree | The flipped bit, once it was in a checkpoint | The lists showed the account, and the right balance came back. `--commands` had nothing, as it begins at the checkpoint. |
| A disk is full | A file system filled to the brim; `fault disk full` and `cp -a` | As written. |
| Certificates have expired | Issued under a clock that was nearly a day behind | As written. |
| A node hears nobody | Wrong `transfer` ports | The log said nothing: a closed port is logged only at `debug`. Rewritten. The doctor was started on one host only, and measured nothing. |
| The doors use more CPU | | **Not followed.** |

## What it found

- **`recover accept-loss` forked a shard that was serving**, in both of two runs, and answers were lost. It is where EpochStuck leads an operator whose
  only trouble is a closed port. It now refuses, and the same run then passes. See [bugs.md](bugs.md).
- `init --etcd` ignored `--data-dir` for etcd's members.

## Gaps that were mended

**A reader follows the cluster file.** It looks only when no copy that it knows serves. A thread that looks twice a second, as gateways have, was
considered: a reader that is being served has no use for the news.

**The last disk with the older feed.** A node could say in its status whether it is still fetching. That would be exact, but changes what nodes and tools
say to each other. The tools compare `--reach` instead, and so need settlement's certificate. Demanding equal oldest slots, as the runbook did, would
not do, since full copies drop their oldest files at different moments (reasoned, not run). So a full copy may lack a quarter of the other's slots. That is a
guess, with two known errors: a full copy with a gap in that quarter passes, and after a long idle time `wait` may hold out until more traffic has come.

**Comments.** A changed file is its old text with only the differing values replaced, by `toml_edit`. A removed node takes the comments above its table with it.
