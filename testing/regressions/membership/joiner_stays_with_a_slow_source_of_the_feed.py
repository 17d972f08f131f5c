"""A blank replica stays out for as long as one peer's slow link takes to carry the older feed, although the other peer is fast (SPARE-2).

Steps: three replicas with 17 MiB of feed. The transfers of r1s0 get 1 Mbit/s. r2s0 returns on an empty disk.
Expected: it leaves r1s0 for r0s0, and has rejoined with the feed within 50 s, as under release 0.3.
Came: it is still "catching up from r0s0, 4.6 MiB of 4.6 MiB", which names the sound peer. That link needs 134 s for each file.
Cause: since f58ca581, `Fetch::is_overdue` (crates/protocol/src/feed/fetch.rs:33) and the stream end a call only if it stands still, and
`Gaps::fetch_next` (feed/gaps.rs:197) always takes the highest peer. Unlike the checkpoint and the log, the feed never leaves a slow source.
--control: no link is slow. Needs `tc`, in a network namespace of its own.
"""

import shutil
import subprocess
import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, until, verdict, words

SLOW = "r1s0"
c = Ledger(
    replicas=3,
    spares=2,
    retry_window_millis=1000,
    id_memory="2MiB",
    feed_bytes="256MiB",
    witness_bytes="256MiB",
).up(0)
c.ask(*opening(7_777_777, 1000))
load = [
    "load",
    "--cluster",
    c.file,
    *["--accounts", "100", "--opening-balance", "1000000000000", "--limit", "0", "--gateways", "4", "--threads", "1"],
]


def feed_bytes(name):
    return sum(it.stat().st_blocks * 512 for it in Path(c.dir, name, "feed").glob("*"))


need(
    "the feed did not grow",
    lambda: (
        c.cli(*load, "--rate", 120_000, "--seconds", 3)
        and feed_bytes("r0s0") > 17 << 20
    ),
    90,
)
c.whole()
host, port = c.address(SLOW, "transfer")
for rule in (
    ()
    if CONTROL
    else (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 1mbit burst 128k cburst 128k quantum 65536",
        f"filter add dev lo parent 1: protocol ip u32 match ip src {host} match ip sport {port} 0xffff flowid 1:1",
    )
):
    subprocess.run(["tc", *rule.split()], check=True)
c.kill("r2s0")
shutil.rmtree(c.dir + "/r2s0")
time.sleep(1)
c.start("r2s0")
began = time.time()
is_back = until(lambda: c.ready("r2s0") and feed_bytes("r2s0") > 16 << 20, 50)
print(words(c.cli("status")).partition("shard 0 ")[2])
verdict(
    is_back,
    f"after {time.time() - began:.0f} s r2s0 is ready: {c.ready('r2s0')}, with {feed_bytes('r2s0') >> 20} of {feed_bytes('r0s0') >> 20} MiB of feed",
)
