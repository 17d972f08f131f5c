"""A backup no longer leaves a replica whose link is slow, although the other is fast; under load it does not end (online backup).

Steps: two replicas under 6,000 requests a second. The transfers of r0s0 get 1 Mbit/s, less than the log. `backup --to`.
Expected: it turns to r1s0, as release 0.3 does after 5 s.
Came: it stays with r0s0, and has not ended after 80 s.
Cause: since f58ca581 every Transfer stream earns time (crates/net/src/connection.rs:133), so 8 KiB in 5 s keep a call alive.
That timeout was what made a backup try another replica. A joiner got a rule to leave its first source, and a backup got none.
--control: the link is fast. Needs `tc`, in a network namespace of its own.
"""

import subprocess
import time

from _operating import CONTROL, Ledger, verdict

c = Ledger(id_memory="64MiB").up(0)
load = [
    "load",
    "--cluster",
    c.file,
    *["--accounts", "100", "--opening-balance", "1000000000000", "--limit", "0", "--gateways", "4", "--threads", "1"],
]
c.cli(*load, "--rate", 40_000, "--seconds", 4)
c.whole()
c.procs["load"] = subprocess.Popen(
    [c.bin, *load, "--rate", "6000", "--seconds", "200"],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
host, port = c.address("r0s0", "transfer")
for rule in (
    "qdisc add dev lo root handle 1: htb",
    f"class add dev lo parent 1: classid 1:1 htb rate {'1gbit' if CONTROL else '1mbit'} burst 128k cburst 128k quantum 65536",
    f"filter add dev lo parent 1: protocol ip u32 match ip src {host} match ip sport {port} 0xffff flowid 1:1",
):
    subprocess.run(["tc", *rule.split()], check=True)
began = time.time()
try:
    run = c.run("backup", "--to", c.dir + "/backup", timeout=80)
except subprocess.TimeoutExpired as error:
    verdict(
        False,
        f"no backup after 80 s; it logged: {(error.stderr or b'').decode()[-700:]}",
    )
verdict(
    run.returncode == 0,
    f"the backup exited with {run.returncode} after {time.time() - began:.0f} s",
)
