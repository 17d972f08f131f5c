"""Behind many routers, an overloaded shard answers every request after its deadline (P36).

Steps: one shard whose small frames carry 14,000 requests a second, behind 40 routers. 40,000 a second are offered for 20 s.
Expected: what the shard cannot carry is refused, and at least half of what it can is answered within the deadline of 2 s.
Came: nearly all that was admitted ended as unknown, and had to be sent again.
Cause: each router admits up to 8,192 requests for a shard whatever their latency, so together they queued for 3 s.
--control: four routers.
"""

import json
import sys

from _operating import CONTROL, verdict
from lib import Cluster, give_up

RATE, CARRIED, SECONDS = 40_000, 14_000, 20

c = Cluster(
    sys.argv[1],
    7400,
    routers=4 if CONTROL else 40,
    slot_micros=4000,
    frame_bytes="1KiB",
).up(0)
terms = "--accounts 5000 --opening-balance 1000000 --limit 0 --gateways 240 --threads 2 --mix authorize --pattern even --json"
load = c.cli(
    "load", *terms.split(), "--rate", RATE, "--seconds", SECONDS, "--settle-seconds", 1
)
report = (
    json.loads(load.stdout.splitlines()[-1]) if load.stdout else give_up(load.stderr)
)
in_time = report["offered"] - report["refused"] - report["unknown"]
verdict(
    in_time > CARRIED * SECONDS / 2,
    f"{in_time} were answered in time, {report['refused']} refused and {report['unknown']} unknown",
)
