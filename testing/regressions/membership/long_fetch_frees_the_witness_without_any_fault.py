"""A blank replica whose fetch of the older feed takes long is admitted without that feed, although nothing fails meanwhile (FEED-1).

spares.md: a replica with a new disk lets the witness go once it has all the feed that no archiver has confirmed, unless the shard cannot serve without it.

Steps: 100 payments are made, and then so many others that the feed takes many times `replace_after_millis` to fetch. Under a light load r0s0 loses its disk.
Once both replicas serve, no witness stands in and `status` exits with 0, r1s0 loses its disk too.
Expected: the feed has the 100 payments.
Came: they are gone. No process was restarted, paused or evicted during the fetch, and the witness never filled.
--control: `replace_after_millis` is longer than the fetch.
"""

import re
import shutil
import subprocess
import time

from _operating import CONTROL, Ledger, need, opening, until, verdict
from lib import give_up, new_id

ACCOUNT = 7_777_777
c = Ledger(
    copy_bytes_per_s="192KiB",
    retry_window_millis=1000,
    id_memory="2MiB",
    feed_bytes="40MiB",
    witness_bytes="256MiB",
    replace_after_millis=600_000 if CONTROL else 1000,
).up(0)
c.ask(*opening(ACCOUNT, 1000))
c.settle([(1, new_id(), ACCOUNT, 1) for _ in range(100)])
load = ["load", "--cluster", c.file, "--accounts", "100", "--opening-balance", "1000000000000", "--limit", "0", "--gateways", "4", "--threads", "1"]
c.cli(*load, "--rate", 120_000, "--seconds", 13)
c.procs["load"] = subprocess.Popen([c.bin, *load, "--rate", "1000", "--seconds", "300"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def first_payments():
    command = [c.bin, "feed", "--cluster", c.file, "--from", "oldest", "--until-now"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as reader:
        start = reader.stdout.readlines(200_000)
        reader.kill()
    return sum(f'"account":{ACCOUNT},' in line and '"authorize"' in line for line in start)


def looks_mended():
    return all(map(c.ready, c.nodes)) and c.status()["shards"][0]["witnesses"] == [] and c.cli("status").returncode == 0


def lose_disk(name):
    c.kill(name)
    shutil.rmtree(f"{c.dir}/{name}")
    c.start(name)


if first_payments() != 100:
    give_up("the feed was not whole to begin with")
lose_disk("r0s0")
need("no witness stood in", lambda: c.status()["shards"][0]["witnesses"])
began, logged = time.time(), len(c.log("r1s0"))
need("r0s0 did not rejoin", looks_mended, 240)
reasons = re.findall(r'event="adopted".* reason="(.*?) \(seen', c.log("r1s0")[logged:])
print(f"r0s0 was admitted after {time.time() - began:.0f} s and these epochs: {reasons}", flush=True)
if any(re.search("no frames|unhealthy|held up|restarted", it) for it in reasons):
    give_up("something else failed during the fetch")
c.kill("load")
print(c.cli("status").stdout.splitlines()[-1], flush=True)
lose_disk("r1s0")
time.sleep(3)
until(lambda: first_payments() == 100, 15)
left = first_payments()
verdict(left == 100, f"the feed has {left} of the first 100 payments")
