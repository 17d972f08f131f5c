"""A node that was replaced and has come back as a spare refuses a load that the cluster carries with ease (FAULT-4, FAULT-6, SPARE-6).

Steps: r1s0 dies, a spare takes its place, and r1s0 is started again, as spares.md says. The cluster is whole, and nothing else fails.
Half of the gateways have their home at r1s0, and go back there. They all send a steady load, which the shard carried before.
Expected: every request is decided, as it was before the replacement.
Came: many are refused as `overloaded`. The router of r1s0 still takes its replica for one that has just been evicted, and so sends
each shard only two batches in a slot, which hold about 234 payments. Long slots let a small load show it.
--control: r1s0 comes back before it is replaced.
"""

import json
import sys

from lib import Cluster, give_up, until

IS_CONTROL = "--control" in sys.argv
SMALL = {"witness_bytes": "64MiB", "reserve_disk": "false", "touch_id_memory": "false"}
CALM = {"slot_micros": 20_000, "evict_slow_replicas": "false"}
LOAD = ["--accounts", 1000, "--opening-balance", 10**9, "--limit", 0, "--gateways", 4]
c = Cluster(
    sys.argv[1],
    7000,
    spares=1,
    voters=3,
    replace_after_millis=600_000 if IS_CONTROL else 1500,
    **SMALL,
    **CALM,
).up(0)


def misses() -> int:
    """Of 60,000 payments a second, where one replica's frames have room for 750,000."""
    traffic = ["--mix", "authorize", "--rate", 60_000, "--seconds", 4, "--seed", 1]
    report = json.loads(
        c.cli("load", *LOAD, *traffic, "--json").stdout.splitlines()[-1]
    )
    missed, slowest = report["refused"] + report["unknown"], report["max_decided_ms"]
    print(
        f"{missed:,} of {report['offered']:,} were not decided; the slowest took {slowest:.0f} ms"
    )
    return missed


if misses():
    give_up("this host cannot carry the load")
c.kill("r1s0")
awaited = "witnesses" if IS_CONTROL else "replacements"
if not until(lambda: c.status()["shards"][0][awaited], 60):
    give_up(f"the shard has no {awaited}")
c.start("r1s0")
if c.cli("wait").returncode or not c.wait(["r1s0"]):
    give_up("r1s0 did not come back")
sys.exit(misses() > 0)
