"""Over a link of 20 Mbit/s a blank replica never gets the older feed, but frees the witness, so the next lost disk takes that feed (SPARE-2, FAULT-6, FEED-1).

Steps: the feed has one full file of 16 MiB, which that link carries in 7 s. r1s0 loses its disk under a light load. 90 s later r0s0 loses its own.
Expected: r1s0 is ready in about 10 s, and the feed keeps its first record.
Came: the link carries that one file again and again, over 200 MiB. r1s0 stays `fetching` for ever, logs no reason, and the first record is lost.
Cause: a file is one message (crates/storage/src/feed/mod.rs:42), which must arrive within 5 s: CALL_TIMEOUT in crates/server/src/calls.rs:33, and
`hung * 5` in `Gaps::advance` (crates/protocol/src/feed/gaps.rs). What has come is thrown away, so no round counts as a gain (956acc3e), and five admit the joiner.
Release 0.3 loses that record too. deploy.md asks for a faster network, so this takes a degraded or shared link.
--control: the link has 40 Mbit/s. Needs `tc`, in a network namespace of its own.
"""

import re
import shutil
import subprocess
import time
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, until, verdict

c = Ledger(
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
    "--accounts",
    "100",
    "--opening-balance",
    "1000000000000",
    "--limit",
    "0",
    "--gateways",
    "4",
    "--threads",
    "1",
]


def feed_bytes(name):
    return sum(it.stat().st_blocks * 512 for it in Path(c.dir, name, "feed").iterdir())


need(
    "the feed did not grow",
    lambda: (
        c.cli(*load, "--rate", 120_000, "--seconds", 3)
        and feed_bytes("r0s0") > 17 << 20
    ),
    120,
)
c.whole()
for rule in (
    "qdisc add dev lo root handle 1: htb",
    f"class add dev lo parent 1: classid 1:1 htb rate {40 if CONTROL else 20}mbit burst 128k cburst 128k quantum 65536",
    f"filter add dev lo parent 1: protocol ip u32 match ip src {c.address('r0s0', 'transfer')[0]} match ip sport {c.address('r0s0', 'transfer')[1]} 0xffff flowid 1:1",
):
    subprocess.run(["tc", *rule.split()], check=True)
c.procs["load"] = subprocess.Popen(
    [c.bin, *load, "--rate", "1000", "--seconds", "300"],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
c.kill("r1s0")
shutil.rmtree(c.dir + "/r1s0")
time.sleep(1)
c.start("r1s0")
began = time.time()
is_back = until(lambda: c.ready("r1s0"), 90)
took = time.time() - began
until(lambda: feed_bytes("r1s0") > 16 << 20, 20)
sent = int(re.search(r"Sent (\d+)", subprocess.getoutput("tc -s class show dev lo"))[1])
saw = f"r1s0 is ready after {took:.0f} s: {is_back}; it had {feed_bytes('r1s0') >> 20} of {feed_bytes('r0s0') >> 20} MiB of feed; the link carried {sent >> 20} MiB"
c.kill("load")
c.kill("r0s0")
shutil.rmtree(c.dir + "/r0s0")
c.start("r0s0")
c.ask(3, 0, 7_777_777)
command = [
    "timeout",
    "30",
    c.bin,
    "feed",
    "--cluster",
    c.file,
    "--from",
    "oldest",
    "--until-now",
]
with subprocess.Popen(
    command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
) as reader:
    has_first = '"account":7777777,' in reader.stdout.readline()
    reader.terminate()
verdict(is_back and has_first, f"{saw}; the feed has its first record: {has_first}")
