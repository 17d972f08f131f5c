"""One spare must carry the witnesses of 16 shards after the loss of a site.

Steps: 16 shards in two sites that are 2 ms apart carry 100,000 requests a second. One spare in a third site has one core.
After 4 s every process in the west is killed.
Expected: nothing is refused or unknown, and from a second after the loss p99 is under 50 ms.
It needs about twelve idle cores. SHARDS and RATE in the environment change those numbers.
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import time

os.environ.setdefault("REGRESSION_TMP", "/dev/shm")  # A slow disk is not the trigger.

from _sites import Sites
from lib import give_up

SHARDS, RATE = int(os.environ.get("SHARDS", "16")), int(os.environ.get("RATE", "100000"))
BEFORE, AFTER = 4, 8

c = Sites(
    sys.argv[1],
    7400,
    shards=SHARDS,
    site_round_trip_micros=2000,
    replace_after_millis=600_000,
    log_bytes="64MiB",
    witness_bytes="128MiB",
    feed_bytes="64MiB",
    reserve_disk="false",
    touch_id_memory="false",
).up(0)
for thread in os.listdir(f"/proc/{c.procs['spare0'].pid}/task"):
    with contextlib.suppress(ProcessLookupError):  # The thread has ended since it was listed.
        os.sched_setaffinity(int(thread), {max(os.sched_getaffinity(0))})


def datagrams_of_spare():
    page = c.get("spare0", "/metrics")[1]
    return sum(map(float, re.findall(r"^clockwork_datagrams_(?:sent|received)\S* (\S+)$", page, re.MULTILINE)))


rates = ",".join([str(RATE)] * (BEFORE + AFTER))
terms = "--accounts 100000 --opening-balance 1000000000 --limit 0 --gateways 100 --seconds 1 --json"
load = subprocess.Popen(
    [c.bin, "load", "--cluster", c.file, "--rate", rates, *terms.split()],
    env=dict(os.environ, CLOCKWORK_SITE="east"),
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
    text=True,
)
if not any("load started" in line for line in load.stderr):
    give_up("the load did not start")
time.sleep(BEFORE)
for name in re.findall(r'^\[\w+\.(\w+)\][^[]*?^site = "west"', c.text, re.MULTILINE):
    c.procs[name].kill()
time.sleep(2)
first = datagrams_of_spare()
time.sleep(4)
datagrams = (datagrams_of_spare() - first) / 4
output, errors = load.communicate(timeout=120)
report = json.loads(output.splitlines()[-1]) if output else give_up(errors)
p99 = [round(step["p99_ms"]) for step in report["steps"]]
figures = (
    f"{report['refused']} refused, {report['unknown']} unknown, {datagrams:.0f} datagrams a second at the spare;"
    f" p99 in each second {p99} ms"
)
if max(p99[1 : BEFORE - 1]) >= 50:
    give_up(f"the machine is too busy: {figures}")
held = report["refused"] == report["unknown"] == 0 and max(p99[BEFORE + 1 :]) < 50
print(f"{'held' if held else 'BUG'}: {figures}")
sys.exit(0 if held else 1)
