"""One damaged private file, some seconds old, ends every archiver at every start, for good. In the end every shard refuses payments.

Steps: two shards, two archivers that are started again whenever they end, and a small feed. One bit is flipped in the newest `_lookup/*.run`, which has one second's changes that
are not yet published. Payments go on. The nodes' feed still has those changes, and so has the archive's index.
Expected (archive.md "Running it": "A file is missing or damaged | Lookups that need it fail, and say so"; ARCH-7; ARCH-13): only lookups suffer, and new changes are archived.
What came: whichever archiver is the keeper ends with "the archive's file ... is damaged; put a sound copy back", the other becomes the keeper and ends too, and so on at each start.
--accept-gap does not help. A backup is unlikely to have a file of that age. The archive stands still, and both shards refuse payments once their feed is full.
With --control no bit is flipped.
"""

import glob
import time

from _common import *
from lib import key

c = cluster(shards=2, spares=1, feed_bytes="4MiB", id_memory="64MiB").up(edges=0)
NAMES = ["one", "two"]
for name in NAMES:
    archiver(c, name)
c.start("edge0")
time.sleep(1.5)
open_accounts(c, range(1, 41))
time.sleep(2)


def pay(count):
    return [it["outcome"] for it in batch(c, [{"kind": "authorize", "account": str(1 + n % 40), "id": key(), "amount": "1"} for n in range(count)])]


pay(100)
time.sleep(2)
if not CONTROL:
    with open(c.archive + "/" + manifest(c)["runs"][-1]["name"], "r+b") as file:
        file.seek(100)
        byte = file.read(1)[0]
        file.seek(100)
        file.write(bytes([byte ^ 1]))

endings, is_over = 0, False


def supervise():
    global endings
    while not is_over:
        for name in NAMES:
            if c.procs[name].poll() is not None:
                endings += 1
                archiver(c, name, *(["--accept-gap"] if endings > 10 else []))
        time.sleep(1)


supervisor = background(supervise)
paid = refused = 0
end = time.time() + 75
while time.time() < end and not refused:
    outcomes = pay(1000)
    paid += outcomes.count("ok")
    refused += 1000 * ("ok" not in outcomes)
    time.sleep(0.1)
is_over = True
supervisor.join()
lag = round(time.time() - min(track["time"] for track in manifest(c)["tracks"]) / 1e9)
last = c.cli("archive", "--until-now")
print(last.stderr.strip().splitlines()[-1])
verdict(
    last.returncode != 0 or lag > 15,
    f"The archivers ended {endings} times, the archive is {lag} s behind, and `archive --until-now` exited with {last.returncode}. "
    f"{len(glob.glob(c.archive + '/changes/*/*'))} files are published. After {paid} payments, {refused} were refused.",
)
