"""A voter that nobody can reach, but that can call out, is never dropped for good, so a later restart of another voter ends the quorum (VOTE-5, VOTE-3).

Steps: three voters. A firewall drops every connection to arbiter2 from elsewhere. Over three times `replace_after_millis` later, arbiter1 is killed and
started again on its folder, twice, 8 s apart. 8 s after that r1s0 is killed.

Expected: the shard fails over, as it does if arbiter2 is dead.
Came: arbiter2 has named itself again after each drop, so arbiter1 never counts again. Nothing is decided in 25 s.
--control: arbiter2 is dead. Needs nft.
"""

import os
import subprocess
import time

from _common import *

c = Ledger(replace_after_millis=5000, **CALM)
start = c.start


def start_in_group(n):
    os.setegid(5002 if n == "arbiter2" else 0)
    start(n)
    os.setegid(0)


c.start = start_in_group
c.up(0).whole()
c.open(7, 1000)
if CONTROL:
    c.kill("arbiter2")
else:
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table ip x { chain o { type filter hook output priority 0; "
        + "meta skgid != 5002 ip daddr {} tcp dport {} drop; }}; }}".format(*c.address("arbiter2", "address")),
    )
time.sleep(18)
for _ in range(2):
    c.kill("arbiter1")
    c.start("arbiter1")
    time.sleep(8)
c.kill("r1s0")
after = c.pay(7, 1, seconds=25)
print(c.cli("status").stdout)
verdict(after, f"with two of three voters in reach, after one crash a payment got {after[0] if after else 'no decision in 25 s'}")
