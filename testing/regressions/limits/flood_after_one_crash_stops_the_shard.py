"""FAULT-3, FAULT-6 and LIM-1: two replicas serve through one crash, and a flooder is refused before a modest sender.

The cluster has the sizes that `init` gives for 10,000 requests a second, and a spare with room. One replica is killed.
One gateway then sends payments as fast as it can for 40 s, most of which are refused as beyond its share. Another gateway
sends ten payments a second, and must never go without a decision for 5 s. `--control` leaves out the flood.
"""

import time

from _stress import AUTHORIZE, flood, longest_silence, outcomes_of, sized_by_init
from lib import give_up
from small_ledger import CONTROL, Ledger, say, verdict

KEYS = "account_memory", "id_memory", "frame_bytes", "witness_bytes", "crash_after", "suspect_after"
sizes = sized_by_init("--accounts 1000000 --rate 10000 --cores 4 --memory 8GiB --disk 32GiB", *KEYS)
c = Ledger(**sizes, log_bytes="256MiB", feed_bytes="128MiB", evict_slow_replicas="false")
c.cli("certificate", "issue", "flooder", check=True)
c.up(0).whole()
c.open(1, 10**15)
c.open(2, 10**15)
c.fail_over("r1s0")
killed = time.time()
flooder = None if CONTROL else flood(c, "flooder", ["r0s0"], AUTHORIZE, connections=2, seconds=40, accounts=[2])
seconds, start = longest_silence(c, "r0s0", killed, 48, 80)
if flooder:
    say("the flood:", sent := outcomes_of(flooder))
    if seconds < 5 and sent["sent"] < 25_000_000:
        give_up("this machine was too slow for a flood")
verdict(seconds < 5, f"the modest gateway had no decision for {seconds:.1f} s, from {start:.0f} s after the crash")
