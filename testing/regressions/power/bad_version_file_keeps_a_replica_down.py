"""One flipped bit in the file `version` keeps a replica down at every start, and nothing finds it while the replica runs. (FAULT-12, SPARE-2, FAULT-6)

Steps: one bit of r0s0's `version` flips while it serves. The scrub gets 10 s, for a folder that it reads in under one, and `wait`
passes. Then all machines lose power (a kill will do), and everything is started again, as often as it ends.
Expected: the file is written again, as a garbled `identity` is. The voters have the version, and the rest of the folder is sound.
Came: r0s0 exits at every start. The shard waits for it, and so refuses every request until an operator steps in.
The control flips the same bit in `identity`.
"""

import signal
import time

import lib
from _common import *

c = lib.Cluster(BINARY, 7000, **SMALL).up(0)
c.cli("open", "--account", 1, "--balance", 100, check=True)
path = f"{c.dir}/r0s0/{'identity' if CONTROL else 'version'}"
with open(path, "rb+") as file:
    first = file.read(1)[0]
    file.seek(0)
    file.write(bytes([first ^ 64]))
time.sleep(10)
print("wait before the outage:", c.cli("wait", "--seconds", 5).returncode)
for n in c.procs:
    c.sig(n, signal.SIGSTOP)
for n in c.procs:
    c.kill(n)
end, exits = time.time() + 30, -1
while time.time() < end:
    for n in [n for n, process in c.procs.items() if process.poll() is not None]:
        exits += n == "r0s0"
        c.start(n)
    if c.wait(seconds=2):
        verdict(True, "both replicas serve again")
verdict(False, f"r0s0 ended {exits} times in 30 s, and r1s0 {'serves' if c.ready('r1s0') else 'does not serve'}: {c.log('r0s0').splitlines()[-1]}")
