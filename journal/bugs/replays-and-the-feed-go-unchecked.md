# A replay and the feed were one replica's word

Severity: lost data and wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the operator's manual, and a staging of the known bugs, both on real processes.

**How it showed.**

- One bit of a balance flipped in one replica's memory. The shard stopped, as it should, but the archive already had that replica's approval. A late reversal then credited 44 million that were never taken.
- One host was restored without `--currency`. The other replica approved 300 euros beside a witness, and was destroyed. The first replayed that payment as `no_currency`, and served on with 900 where 600 had been answered.

**Cause.** Rule 4 compared only live answers. The feed took whatever one replica had applied, and a replay was compared with nothing. Two checkpoints of one slot were compared only if one changed while both replicas were members, so those of a restore never were.

**Fix.** No result leaves a replica until it is checked (`ordering/agreement.rs`).

- Replicas tell each other the digest of each entry's results. The feed ends where they all agree, so a disagreement leaves nothing in the archive to mend.
- The first replica records the matched digests in a later entry. An answer and the feed wait until that record is committed.
- Every replay is held to the records, and a replica that differs stops alone. The feed's files and checkpoints wait for the check too, so a restart mends what bad memory has done.
- Checkpoints are also compared when a replica becomes a member.
- The records of a backup's last entries lie beyond its end. `backup` follows the log until it has them, and keeps them in its manifest. That takes up to 100 ms more at a sole member.
- `inspect --accounts` holds its replay to the records too, also to those beyond `--to`. It still lists the accounts, which the runbook needs, and then fails.

Records need version 16. The rest works between any two replicas of this release.

**Why records are entries.** A digest beside the witness's log would need its own syncs, trimming, copying and backups. An entry has all of those.

**Wrong guesses.**

- We took a match to be enough for the feed. The model found two restarted replicas that replay an entry in the same wrong way, and match it before either has come to its record. A match now counts only once the replica has settled the log up to its epoch's cut.
- A record got an entry of its own after 100 ms without one. A throttled shard makes entries more seldom than that, so its log filled under a joiner's copy (`copy-outlasts-its-sources-log`). A record now waits for commands that are queued.
- Only nodes were held to the records. An independent test of this fix restored a backup whose replay declined an approved payment. `backup --verify` and `restore` now refuse it (`backup/restore_passes_over_a_replay_that_differs.py`).
- A replica that differs ended its process. The same test showed that a recruit took its spare's witnesses along, and so stopped a sound shard. On a spare it now raises the alarm of Rule 4 instead (`replays/recruit_whose_replay_differs_ends_every_witness.py`).
- The simulator's broken ledger first had other settings than its folder, so the folder was refused, and no replay was tried.

**Tests.** The scenarios `rule-4-replay-from-a-witness-differs` and `rule-4-replay-after-a-power-cut-differs`, and `cargo xtask model --only "Rule 4"`, which fails without records.
Also `a_backups_last_entry_is_held_to_its_record` and `inspect_says_that_its_replay_differs_from_what_a_lone_replica_answered`.
In `testing/regressions`: `manual/archive_keeps_the_wrong_replicas_approval.py`, `manual/replay_drops_a_lone_replicas_approval.py` and `known/restore_with_two_currencies_loses_a_payment.py`.

About twenty scenarios count on how fast a small log fills, or on an idle log's end. They got a lower rate, a larger witness or a wait for the last record, and each still fails with its planted bug.

Lowering the rates was wrong, as it hid what records cost. An independent reader ran the old versions, and we then traced each failure.

| Scenario | As it was before | Now |
| --- | --- | --- |
| `second-source-hides-a-gap` | No feed is lost. With seed 0 it is whole after 5.0 s, where it took 3.8 s, and the limit is 4 s. Gaps are fetched at a set rate of bytes. | It has its old rate and limit, and copies at 384 KiB/s for 256. |
| Two of `rule-18`, and `witness-stays-full-after-its-base-moves` | The witness fills sooner. | They have their old rate, and a witness that is half as large again. |
| `only-witness-has-no-room-to-save` | The witness fills sooner. | It keeps half its rate. At the old one it passes with 1,150 KiB or more, but then misses its planted bug. |
| `backlog-looks-slow` | Its first 300 ms evict a replica with 31 of 1,200 seeds, and did with 29 before records. | That is [an older bug](slow-ledger-looks-silent.md), which has its own scenario. |

`witness-without-room-misses-its-successor` keeps its lower rate too. With the old rate and a larger log, its planted bug fails different checks with different seeds.

**The last 100 ms.** At first, two replicas answered on a match, up to 100 ms before the record was made. If both restarted in that time, the replay of those entries was compared only between them.

No rule for recovery can close that. Take two runs with the same entries and the same power cut. In one the ledgers go wrong at the restart, and in the other they have decided that way all along.
The answers differ, but if nothing that depends on them was synced first, the disks and the replays are the same. A rule that refuses the first run must refuse the second, which is an ordinary power cut.
So a digest must be synced before the answer leaves. Demanding two equal replays would miss a fault that both have, and would stop a shard whose other folder is damaged until a copy ends.
Syncing the digest with its own entry would put the ledger's work before every sync, and needs a new format of the log. Neither of those was built.

So a whole shard now waits for the record too. The scenarios `rule-4-replay-of-the-last-answers-differs` and `rule-4-both-replays-of-the-last-answers-differ` failed before, and the model no longer excuses any result.
Five other scenarios lost their stage with that.

| Scenario | Why | Now |
| --- | --- | --- |
| `rule-5-voters-clock-from-before-a-suspension` | Its planted bug still closes slots at the old time, but the peers' clocks are heard before a record can be made, so no answer shows it. Other delays, and a voter that returns sooner, did not help. | It also forbids closing such a slot. |
| `bad-steering-is-no-excuse` | With one seed, its planted bug put no requests out of order. | The wall clocks are 80 ms apart for 40. |
| `rule-18-short-epoch-ends-no-copy` | With one seed, the restarted replica's log had room for the cut. | The log has 112 KiB for 128. |
| `restarted-member-forgets-who-has-the-feed` | With one seed, the restarted replica won the race for the next epoch. | It starts only once the recruit has won. |
| `stopped-holder-of-the-feed-looks-erased` | With one seed, the whole feed had been fetched before the drain. | The drain comes 500 ms sooner. |

**Cost.** An answer takes a second commit: up to a slot, a sync and a round trip. At the peak [the median rose from about 7 ms to 8.3 or more](../runs/cost-of-the-fixes-since-0.3.md). Between sites, an answer takes up to two round trips for one.
Before finalizing there are no records, and an answer waits up to a slot for the match. Each entry's results are hashed once more, and take 21 bytes more of the log.
Sparse traffic makes up to twice as many entries, but never more than one in a slot, which the default `witness_bytes` allows for.
So a log or a witness that was sized for sparse traffic fills up to twice as fast, and a gap in the feed of such a time takes longer to fill: by 30% in one scenario.

**What is left.** Each of these takes a faulty replay and a further fault at once, or a single copy.

- With a `min_copies` of 1, a shard's sole member answers up to 100 ms before the record is made. Its answers rest on one machine in any case.
- If a result's check cannot come, as the log stands still or is full, the replica stores it unchecked. It still gives it to no reader as a member.
- A lone replica whose memory is wrong gives wrong answers, as nobody else has a ledger. The next replay now shows that, and the runbook's "A replay differs" says what to do.
