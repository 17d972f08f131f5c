# The guides, followed by a newcomer

Tests run the examples of several guides, but with their ports and paths replaced, on a cluster that is ready and empty. They cannot
show what a reader meets who copies one guide after another. So somebody who had never seen the project did that, in a fresh clone of
`4b7176f`, on two cores of a **busy** machine. [The runbook](runbook.md) was followed apart.

## What was wrong

| Where | What happened | Now |
| --- | --- | --- |
| load.md | After an earlier load without a history, such as the one that `dev` suggests, the guide's `check` said **"Promises were broken."** None was: the check replays from the opening balances. | The guide says that it needs every history. Two loads, checked together, passed. The verdict itself gives no such hint. |
| README | Pasted whole, the first `open` ran before `dev &` had written the cluster file, and failed. | Two terminals. |
| README | That first cluster took **13 GB of disk** without a word, as its logs get a quarter of what is free. | It sets `log_bytes`, and takes 545 MB. operating.md warns. |
| README, python.md | `ledger/`, with its private keys, and `venv/` were left for `git add` to find. | Ignored. |
| The gateway example | Its own `cargo run --example gateway` found no such example. | With `-p`, and in gateways.md too. |
| SECURITY.md | The OpenSSL recipe made no `settlement` holder, so `feed` failed. | It does. |
| operating.md | Three members of etcd at 127.0.9.x never met: they called from 127.0.0.1, which their certificates did not name. Several interfaces or NAT should do the same. | It says so. |
| deploy.md | "The order does not matter", but `init --record` fails unless the arbiter is up. | It says so. |
| import.md | Its first account was the one that http.md opens, so the import was refused. | Another number. |
| http.md, iso8583.md | The examples have fixed ports, and `dev` picks free ones. The TLS example works only in the cluster file's folder. | They say so. |

## The README's two commands

These were run apart, in a fresh clone of `737046b` with an empty cargo home, on two cores that builds elsewhere kept busy. The demo took
9 minutes to build and 6 s to run. `cargo xtask test` took 34 minutes, and **three of about 730 tests failed**:

- one needed a package that had not been fetched yet ([bugs.md](../bugs/early-bugs.md));
- in one, a command aborted as it exited, which was a real bug in the client (the same file);
- one still expected a port that its guide had changed.

All three are mended. The two commands have not been run that way since.

## What worked as written

- Every example of http.md, iso8583.md and python.md printed what the guide shows. The Rust in gateways.md compiles, and its example pays.
- The feed's four commands and its SQL. A backup, its verifying and a restore to four shards; also a backup to rclone's S3 server on loopback.
- `drain`, `restart`, `wait`, `move`, `replica add` and `remove`, `import`, `doctor` alone and in a pair, `fault` and `inspect`.
- All six rows of deploy.md's table, and its steps on loopback addresses, with the built-in arbiter and with etcd.
- Issuing, renewing and revoking certificates, and replacing the authority, on a serving cluster. A cluster on OpenSSL's certificates.
- A node serves the metrics that monitoring.md lists, and no others. `arbiter_up` is missing from the first scrape, and `join_...` on a member.
- A load in two parts, and `merge`. One chaos story and two random runs. The simulator: 100 seeds, the large run, and a seed of each profile.
- `bench` (steady, a staircase, `wipe`, and `freeze` with etcd's leader) and `bench-edge`. Loads and benchmarks were scaled down, and every check was clean.
- A script found a target for every relative link and anchor in the Markdown files.

On those two cores, which they shared with each other and with the clusters, `pip install` took 1 min 47 s, the gateway example's first
build 2 min 53 s, and the simulator's 7 min 32 s.

## Not followed

Whatever needs root and systemd in deploy.md ([shipping](../decisions/shipping.md) did that), real separate machines, the status page in a browser,
Prometheus, the binary feed, an etcd of one's own, `chaos --scenario all`, the other benchmark scenarios and the peers. Of CONTRIBUTING.md only
`cargo fmt`, `cargo xtask dependencies` and the simulator were run: not `cargo xtask test`, clippy, the model's suite or the fuzzer.
