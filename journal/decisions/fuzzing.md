# Fuzzing

**Problem.** Nothing that arrives from a network or a disk may panic a process, hang it, or make it believe a length.
Most of our formats are checksummed, and most of the risk is not in decoding but in what then trusts the values.

## Choices

| Option | Result |
| --- | --- |
| Raw bytes into each decoder | Reasoned about only: it stops at the checksum, and would test postcard rather than us. Kept for the gateway stream, traces and small calls, which have none. |
| Seeds captured from a real run | Reasoned about only: a seed holds incarnations, offsets and digests, so any change to the protocol makes the corpus worthless without saying so. |
| **Edits to what the real code has just made**, with the checksums put right | Chosen. The victim is a live cluster of real nodes over real storage. Inputs average under 100 bytes and outlive changes of format. The price is speed: a cluster starts for each input. |

The machine was busy throughout (load 30 to 75 on 32 cores), so the rates are rough.

**My first live targets found nothing, and I knew that they should.** Reading the code had shown one bug, so it served
as a yardstick. An input was a free script of up to 24 steps, and the fuzzer spent its time on new schedules: hit
counts gave it 40,000 features to collect, at 170 to 270 inputs a second. Three runs of 20, 60 and 60 s missed the bug.
Tracing comparisons was 44% of the profile, so it went, but that alone did not help. With a fixed prelude, one
compulsory edit, at most five more steps and no hit counts, it found the bug from an empty corpus in 17,401 inputs.

Only the stable compiler is needed, so there is no address sanitizer. Overflow checks and assertions are on, and the
heap is capped at 64 MiB. The few `unsafe` modules are therefore not checked for bad accesses that do not crash.

CI replays the corpus, each input once more with a few bytes changed, and every input that ever failed. It does not run
libFuzzer: that needs a second, instrumented build, and a random failure on an unrelated change.

## Runs

One core each, 200 s, after that fix. Edges include those of libraries.

| Target | Feeds | Inputs | Edges |
| --- | --- | --- | --- |
| `to_node` | The gateway's stream, through `Inbox` (20 s, by which it had long stopped gaining) | 1,772,751 | 138 |
| `to_gateway` | The node's stream, into `Gateway` | 10,703,527 | 1,031 |
| `frames` | Datagrams and link streams, into members of an open epoch | 113,260 | 7,363 |
| `transfer` | Requests into a source, replies into a joiner | 87,917 | 7,828 |
| `folder` | Log, manifest and identity, into recovery and then a rejoin | 95,891 | 7,955 |
| `calls` | Greetings, the arbiter's messages both ways, faults and status | 206,142 | 7,962 |
| `entries` | Entry bodies into `Ledger::apply`, against a copy that reloads a checkpoint every time | 589,558 | 1,823 |
| `checkpoint` | Images and parts into `Loader` | 1,196,160 | 2,216 |
| `files` | Cluster files, histories and traces | 1,582,594 | 6,006 |

A later run of 480 s on `frames`, `transfer`, `folder`, `calls` and `checkpoint` found a second bug, in `calls`. Both
are in [bugs.md](../bugs/early-bugs.md). The live targets were still gaining edges at its end.

After holds, undo, the dense log and the edge had come, every target ran for 60 s and found nothing. `etcd` was new then: edits to a
member's HTTP reply, 1,109,273 inputs and 2,195 edges. `entries` also began to apply each entry ahead under a running checkpoint, and undo it.

After the feed, backups, imports and the doctor had come, a reading of their decoders found that the metrics port, positions in the feed,
a node's own feed files and the calls of its readers had no target. They got the last three below. Nothing failed. The machine was very
busy (load up to 240), and these runs are short.

| Target | Feeds | Seconds | Inputs | Edges |
| --- | --- | --- | --- | --- |
| `feed` | Blocks into a reader's merge | 60 | 249,265 | 3,036 |
| `backup` | Manifests and files of entries | 60 | 674,856 | 3,571 |
| `accounts` | An import's CSV file | 60 | 780,307 | 368 |
| `probes` | Another doctor's datagrams | 60 | 1,586,598 | 274 |
| `metrics` | HTTP requests, cut up in every way | 60 | 708,680 | 220 |
| `position` | What `feed --after` takes | 60 | 826,872 | 93 |
| `readers` | Loans, reads of the feed and edited segments, into a live 2x1 with the feed on | 60, then 100 on four cores | 108,573 | 11,595 |

## Before release 0.5

All 25 targets ran for 120 s each on a busy machine, on 2027-01-10. The slowest tried only 2,300 inputs. Three failed.

| Target | What it found | What was done |
| --- | --- | --- |
| `accounts` | The target counted lines by LF alone, and a file's lines may now end in CR. | The target counts by either. |
| `payloads` | The target demanded that a router leave every valid request valid. An errand of a transfer is valid, but only nodes send one. | It now demands that no router admits an errand. |
| `transfer` | A source that forges an entry with a sound digest and more buckets than its shard has stops the joiner, at "a shard never gains a bucket". Release 0.4 has the same assertion. | At first nothing, as it takes a node's key. [The node now stops with an error](../bugs/forged-input-panics-or-fills-memory.md). |

## Not covered

- Code that needs a socket: the door's loop, `net`'s length prefix, and the outer enums of the arbiter's, the
  transfer and the admin calls. What those enums carry is covered.
- An import's bookmark, which is four fields of JSON, and the reports that `merge` reads.
- Memory that grows with the *volume* of forged traffic, which no small input can show. A forged member can make a link
  buffer one message of up to 64 MiB, by sending all of it.
