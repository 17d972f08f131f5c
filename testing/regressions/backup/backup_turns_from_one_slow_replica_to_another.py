"""With three replicas, a backup leaves the weakest one for the next, and not for the sound one that it had passed over. It never ends (BACK-2; 6d4ca769 is too narrow).

Steps: r0s0 is sound. r1s0 writes its checkpoints more slowly. The transfers of r1s0 and r2s0 get 3 Mbit/s, as from another site, which is less than the log. `backup --to` under load.
Expected: the backup ends, as it does in release 0.3, which asks r0s0.
Came: "r1s0 falls behind its own log", and it then stays with r2s0, which does too.
Cause: `step` (crates/admin/src/backup/take/copier.rs:94) calls `turn_to_next`, and only the first source is on trial (:125).
--control: all checkpoint at the same rate. Needs `tc`, in a network namespace of its own.
"""

import re
import subprocess
import time
from pathlib import Path

from lib import log_to
from machines import CONTROL, World, give_up, until, verdict

w = World([1, 2, 4], replicas=3, spares=[3, 5], voters=[1, 2, 3, 4, 5], crash_after=1000, hung_after=10000, evict_slow_replicas="false", id_memory="256MiB", log_bytes="128MiB", feed_bytes="256MiB", checkpoint_every="8MiB")
w.up()
if not CONTROL:
    file = Path(w.dir, "m2/cluster.toml")
    file.write_text('checkpoint_bytes_per_s = "1MiB"\n' + re.sub(r"(?m)^checkpoint_bytes_per_s.*\n", "", file.read_text()))
    w.run("restart", "r1s0")
load = "load --accounts 100 --opening-balance 1000000000000 --limit 0 --gateways 4 --threads 1 --rate 15000 --seconds 400"
log = log_to(w.dir + "/load.log")
w.procs["load", 0] = subprocess.Popen([w.bin, *load.split(), "--cluster", w.file], stdout=log, stderr=log)
far = [w.tables[n]["transfer"].split(":") for n in ("r1s0", "r2s0")]
for rule in (
    "qdisc add dev lo root handle 1: htb",
    "class add dev lo parent 1: classid 1:1 htb rate 3mbit burst 128k cburst 128k quantum 65536",
    *(f"filter add dev lo parent 1: protocol ip u32 match ip src {host} match ip sport {port} 0xffff flowid 1:1" for host, port in far),
):
    subprocess.run(["tc", *rule.split()], check=True)
newest = lambda n: max(map(int, re.findall(r"checkpoint at slot (\d+)", w.log(n))), default=0)
until(lambda: newest("r1s0") and (newest("r1s0") == newest("r0s0")) == CONTROL, 120) or give_up("no such checkpoints")
w.say("the members are", w.shard()["members"])
began = time.time()
w.procs["backup", 0] = backup = subprocess.Popen([w.bin, "backup", "--to", w.dir + "/backup", "--cluster", w.file], stderr=log_to(w.dir + "/backup.log"))
until(lambda: backup.poll() is not None, 75)
print(Path(w.dir, "backup.log").read_text()[-1500:])
verdict(backup.poll() != 0, f"after {time.time() - began:.0f} s the backup's exit code is {backup.poll()}, and the members are {w.shard()['members']}")
