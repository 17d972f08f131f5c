# The Python package

Retry logic should exist once, so the package wraps `client::Client` with pyo3. What was left to decide was how a reply
reaches Python, what it looks like there, and how to build it without troubling those who have no Python.

## How a reply reaches asyncio

Closed loops for 1.5 s, three runs each: Python 3.11, a release wheel, a `dev` cluster of 2 x 1.
The machine was busy (load 11 to 18 on 32 cores), so only large differences count. CPU is the whole Python process's, and includes
`new_id` (2.4 µs).

| | In flight | Authorizations a second | p50, ms | CPU for each, µs |
| --- | --- | --- | --- | --- |
| Blocking | 1 | 945, 647, 995 | 1.0 to 1.1 | 109 to 137 |
| **A mailbox and one pipe** | 1 | 915, 987, 994 | 1.0 | 138 to 191 |
| **A mailbox and one pipe** | 500 | 31,000, 57,800, 60,800 | 8.2 to 10.2 | 24 to 36 |
| The blocking client in a pool of 500 threads | 500 | 3,800, 5,700, 5,600 | 86 to 119 | 232 to 254 |

Only reasoned about: `call_soon_threadsafe` from the gateway's thread, which is also what pyo3's own coroutines do. That thread
would wait for the GIL, 5 ms for each reply in a busy program and without limit behind a long C call, while its patience with a node
is 60 ms. `pyo3-async-runtimes` would add a Tokio runtime that has nothing else to do.

A blocking wait wakes every 50 ms to let Python run signal handlers. From SIGINT to the end of the process took 72 ms in a blocking
`connect` to a dead cluster, 51 ms in an asyncio one, and 26 ms with 100 tasks in flight (one run each). Twenty programs that ended with
16 daemon threads in mid-call all exited with 0.

## What a reply looks like (reasoned)

- A decline is an answer, so it is returned. Refused and unknown are raised: returned as a union, as in Rust, nothing would make an
  untyped program look at them, and an ignored `Unknown` loses money. `Unknown` is no `TimeoutError`, whose handlers assume that
  nothing happened.
- A declined `Decision` is false. Otherwise `if client.authorize(...)` would approve everything.
- The ID is never made for the caller, who needs it after a cancellation, when no result or exception of ours can carry it.
- An ID is a `UUID`, which databases and serializers know. The likely mistake, a `uuid4`, gets an error of its own, since all but
  0.6% of them have a time in the future.
- A hold is passed by keyword, because it has the type of the ID beside it.

## Building

The crate is a member of the workspace, so it shares the lock file, clippy and the dependency policy. With the stable ABI and
`PYO3_NO_PYTHON` it needs neither an interpreter nor headers. A plain `pip install` took 52 s from nothing (246 s of CPU).

The tests install it with pip too, but in the `dev` profile, in the same `target`. AWS-LC and the other large dependencies are reused.
pyo3 has to be built, and some 20 crates again because their features differ from the binary's: 43 s the first time, of which cargo took 14 s
(130 s of CPU in all), and 3 s after that. Copying a library from a workspace build would be quicker, and would leave `pip install` untested.

## Toward 200,000 a second (2027-01-08)

**The target was missed.** One event loop now carries about 90,000 authorizations a second, where it carried 50,000.

    python clients/python/examples/speed.py ledger/cluster.toml 500 2

These runs alternated on 12 cores of a very busy machine, with Python 3.11, a release build and a `dev` cluster of 2 x 1. Every balance was checked.

| Tasks | Before, a second | Now | µs of the loop's thread before | Now |
| --- | --- | --- | --- | --- |
| 500 | 43,437, 55,484, 50,478 | 108,353, 86,012, 89,528 | 22.9, 17.8, 19.7 | 9.2, 11.6, 11.0 |
| 2,000 | 45,468, 45,162 | 56,605, 57,778 | 22.0, 22.1 | 17.7, 17.3 |

Five changes went in together, and were not timed alone. An ID's bits are made in Rust. The timeout and the annotations are converted once for a client. A call is a plain tuple. A reply without a payload needs no
dictionary. A plain `Decision` and a `UUID` skip their constructors.

With 2,000 tasks, over a third of the interpreter's time was its garbage collector, which walks the futures and coroutines in flight. The target leaves 5 µs for a request, and we expect that to need a call that takes many authorizations with one future.

### Many in one call

`authorize_many` takes up to 1,000 payments, and makes a future only for a reply that has not come yet. **It reaches the target in about half of the runs.** These ran in turn on 12 cores of a busy machine, for 2 s each,
with every balance checked. Single calls were faster here than above with the same code, so the machine was quieter.

    python clients/python/examples/speed.py ledger/cluster.toml 40 2 25

| Tasks | Payments in a call | Authorizations a second |
| --- | --- | --- |
| 500 | 1, by `authorize` | 139,027, 143,278, 114,511 |
| 40 | 25 | 207,574, 247,842, 237,053 |
| 8 | 250 | 198,601, 162,595, 199,510 |
| 3 | 1,000 | 184,167, 250,133, 225,955 |

The 4 to 6 µs that remain include making each ID and each `Decision`. A batch could have returned its exceptions, as `asyncio.gather` does. But an exception is true, so `if result:` would have approved
a payment whose fate is unknown. It returns an `Undecided`, which is false.
