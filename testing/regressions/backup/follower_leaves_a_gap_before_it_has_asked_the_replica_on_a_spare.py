"""A restarted follower records a gap without asking the replica that has the log, if that runs on any spare but the first.

Steps: r1s0 has handed its place to the last of three spares. The follower is away for well under a lap of the log. Meanwhile r0s0 loses its
disk and copies the shard again, so its own log is short. The follower is started again.
Expected: it goes on from the spare's log. There is a gap only "if it is away for a whole lap of `log_bytes`".
Came: it asks r0s0 three times, says that "the nodes have overwritten their log", and the moments of its absence are lost for good.
Control: the first spare has the place.
"""

import json

from lib import PatientWire, new_id
from small_ledger import CALM, CONTROL, Ledger, give_up, need, say, verdict

c = Ledger(spares=3, **CALM | {"log_bytes": "64MiB", "witness_bytes": "128MiB", "checkpoint_every": "1MiB"})
saved, heir = c.dir + "/saved", "spare0" if CONTROL else "spare2"
for name in [*c.voters, *c.nodes, heir]:
    c.start(name)
need("the cluster did not start", c.wait)
c.open(1, 10**9)
need("the place was not handed over", lambda: c.cli("drain", "r1s0", "--hand-over").returncode == 0)
c.procs["r1s0"].wait()
for name in ["r1s0", *(it for it in c.spares if it != heir)]:
    c.start(name)
c.whole()


def follow():
    c.launch("follower", ["backup", "--cluster", c.file, "--follow", "--to", saved], "follower.log")
    slot = c.pay(1, 1)[1][0]
    need("the backup did not catch up", lambda: c.pay(1, 1) and c.cli("backup", "--verify", saved).returncode == 0 and kept()[-1]["last"] > slot)


def kept():
    return json.loads(c.cli("backup", "--verify", saved, "--json", check=True).stdout)["kept"]


def checkpoint():
    """The slot of the spare's newest."""
    return next(it for it in c.status()["nodes"] if it["name"] == heir)["report"]["status"]["checkpoint"]["slot"]


follow()
c.kill("follower")
missed, wire = c.pay(1, 700)[1][0], PatientWire(c, "r0s0")
need("no checkpoint came", lambda: wire.many([(1, new_id(), 1, 1) for _ in range(2000)]) and checkpoint() > missed + 1000, 60)
c.destroy("r0s0")
c.start("r0s0")
c.whole()
if sorted(c.shard()["members"]) != ["r0s0", heir]:
    give_up(f"the members are {c.shard()['members']}")
follow()
say(c.log("follower"))
is_kept = c.run("backup", "--verify", saved, "--at-slot", missed).returncode == 0
verdict(is_kept, f"the moment of a payment during the follower's absence can be restored: {is_kept}")
