"""A process of several nodes starts although their budgets together are far more than the machine has (LIM-11).

Steps: give each of 8 shards budgets of half of this machine's memory, and start `node --name r0`. The memory is never touched.
Expected: it refuses, as one node with the same sum does, and as `raise-memory` does, which adds up a host's replicas.
--control: one shard with the same sum, which is refused.
"""

import re

from _shared_processes import Units
from lib import give_up, until
from machines import CONTROL, verdict
from small_ledger import need

probe = Units([1, 2], spares=[3], voters=[1, 2, 3], account_memory="600GiB")
probe.hand_out()
probe.unit("r0", 1)
said = until(lambda: probe.last_error("r0", 1), 20) or give_up("a node with 600 GiB started")
probe.close()
memory = int(re.search(r"has (\d+) MiB", said)[1])
shards = 1 if CONTROL else 8
each = 4 * memory // shards
w = Units([1] * shards + [2] * shards, spares=[3], voters=[1, 2, 3], account_memory=f"{each}MiB")
w.hand_out()
w.unit("r0", 1)
need("it neither started nor refused", lambda: w.last_error("r0", 1) or w.unit_log("r0", 1).count("is starting") == shards, 20)
error = w.last_error("r0", 1)
verdict(not error, f"{shards} nodes of {each} MiB each, on a machine with {memory} MiB: " + (error or "the process has started"))
