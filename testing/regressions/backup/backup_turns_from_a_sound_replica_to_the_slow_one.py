"""A backup now turns from a sound first replica to the weaker one, and stays there. Release 0.3 ends in seconds (BACK-2; a regression of 13191a44).

Steps: r0s0 is sound. r1s0 writes its checkpoints more slowly, and its transfers get 3 Mbit/s, which is less than the log. `backup --to` under load.
Expected: the backup ends, as it does from r0s0.
Came: it begins with r1s0, whose checkpoint is the older, and never catches up with the log.
Cause: `turn_to_oldest_checkpoint` (crates/admin/src/backup/take/backup_sources.rs:109) picks the weakest replica by design. 9de88dd8 leaves a source only if one
reply takes over 5 s (:178), not if it falls ever further behind the log. Nor does a new start turn to another (copier.rs:92).
--control: both checkpoint at the same rate. Needs `tc`, in a network namespace of its own.
"""

import re
import subprocess
import time
from pathlib import Path

from lib import log_to
from machines import CONTROL, World, give_up, until, verdict

w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=1000, hung_after=10000, evict_slow_replicas="false", id_memory="256MiB", log_bytes="128MiB", feed_bytes="256MiB", checkpoint_every="8MiB")
w.up()
if not CONTROL:
    file = Path(w.dir, "m2/cluster.toml")
    file.write_text('checkpoint_bytes_per_s = "1MiB"\n' + re.sub(r"(?m)^checkpoint_bytes_per_s.*\n", "", file.read_text()))
    w.run("restart", "r1s0")
load = "load --accounts 100 --opening-balance 1000000000000 --limit 0 --gateways 4 --threads 1 --rate 15000 --seconds 400"
log = log_to(w.dir + "/load.log")
w.procs["load", 0] = subprocess.Popen([w.bin, *load.split(), "--cluster", w.file], stdout=log, stderr=log)
host, port = w.tables["r1s0"]["transfer"].split(":")
for rule in (
    "qdisc add dev lo root handle 1: htb",
    "class add dev lo parent 1: classid 1:1 htb rate 3mbit burst 128k cburst 128k quantum 65536",
    f"filter add dev lo parent 1: protocol ip u32 match ip src {host} match ip sport {port} 0xffff flowid 1:1",
):
    subprocess.run(["tc", *rule.split()], check=True)
newest = lambda n: max(map(int, re.findall(r"checkpoint at slot (\d+)", w.log(n))), default=0)
until(lambda: newest("r1s0") and (newest("r1s0") == newest("r0s0")) == CONTROL, 120) or give_up("no such checkpoints")
w.say("the members are", w.shard()["members"])
began = time.time()
w.procs["backup", 0] = backup = subprocess.Popen([w.bin, "backup", "--to", w.dir + "/backup", "--cluster", w.file], stderr=log_to(w.dir + "/backup.log"))
until(lambda: backup.poll() is not None, 90)
print(Path(w.dir, "backup.log").read_text()[-1500:])
verdict(backup.poll() != 0, f"after {time.time() - began:.0f} s the backup's exit code is {backup.poll()}, and the members are {w.shard()['members']}")
