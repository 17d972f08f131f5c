"""`drain r0 --hand-over` of a shared process hands over one node, and then fails for the next with a false reason (CHG-3, PROC-4).

Steps: r0s0 and r0s1 share a process, three spares with room stand by, and the shards have a million payments in their logs.
Run `drain r0 --hand-over`, as before the machine is given up.
Expected: both are handed over, or the command refuses and changes nothing.
--control: one unit for each node.
"""

from _shared_processes import Units
from lib import give_up
from machines import CONTROL, verdict

units = [("r0s0", 1), ("r0s1", 1)] if CONTROL else [("r0", 1)]
w = Units([1, 1, 2, 2], spares=[3, 4, 5], voters=[1, 2, 3], crash_after=400, log_bytes="128MiB", id_memory="128MiB", witness_bytes="64MiB")
w.up_with([*units, ("r1", 2)])
terms = "--accounts 100000 --opening-balance 1000000 --limit 0 --gateways 4 --rate 200000 --seconds 5 --mix authorize"
if w.cli("load", *terms.split()).returncode:
    give_up("the load failed")
w.whole()
run = w.run("drain", "r0", "--hand-over", "--seconds", 40)
members = [w.shard(it)["members"] for it in (0, 1)]
is_half_done = run.returncode != 0 and "r0s0" not in members[0]
verdict(is_half_done, f"the command exited with {run.returncode}, and the members are {members}. {' '.join(run.stderr.split())}")
