"""Between distant sites, a router must not go on refusing a load that its shard can carry.

Steps: one shard in three sites that are 56 ms apart. Twenty gateways in one site send 100,000 requests a second for 2 s,
and then 200,000 for 8 s. Nothing fails.
Expected: what is sent in the last 6 s is decided. Release 0.4 refused a third of it in six runs of seven.
--control: the sites are 5 ms apart.
"""

import json
import os
import subprocess
import sys
import tempfile

if not os.environ.get("REGRESSION_TMP"):  # A slow disk is not the trigger.
    os.environ["REGRESSION_TMP"] = "/dev/shm" if os.access("/dev/shm", os.W_OK) else tempfile.gettempdir()

from _sites import Sites
from lib import give_up

RATE = 200_000
ROUND_TRIP_MS = 5 if "--control" in sys.argv else 56

c = Sites(
    sys.argv[1],
    7400,
    site_round_trip_micros=ROUND_TRIP_MS * 1000,
    id_memory="256MiB",
    log_bytes="128MiB",
    feed_bytes="64MiB",
    reserve_disk="false",
    touch_id_memory="false",
).up(0)
rates = ",".join(map(str, [RATE // 2] * 2 + [RATE] * 8))
terms = "--accounts 20000 --opening-balance 1000000000 --limit 0 --gateways 20 --seconds 1 --json"
load = subprocess.run(
    [c.bin, "load", "--cluster", c.file, "--rate", rates, *terms.split()],
    env=dict(os.environ, CLOCKWORK_SITE="east"),
    capture_output=True,
    text=True,
    timeout=120,
    check=False,
)
report = json.loads(load.stdout.splitlines()[-1]) if load.stdout else give_up(load.stderr)
if max(step["late_p99_ms"] for step in report["steps"][-6:]) > 50 or c.epoch() > 1:
    give_up("the machine is too busy")
refused = [step["refused"] for step in report["steps"]]
share = sum(refused[-6:]) / (6 * RATE)
held = share < 0.01
print(f"{'held' if held else 'BUG'}: {share:.1%} refused in the last 6 s; in each second {refused}")
sys.exit(0 if held else 1)
