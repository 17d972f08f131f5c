"""`clockwork wait --seconds 3` neither ends nor gives up while the nodes read their feed for it (STAT-4).

Steps: a whole cluster has about 20 MB of feed and a low `copy_bytes_per_s`, which stands for a long feed at the usual rate.
Expected: the help says "Give up any one wait after this long", and the command has three waits. So it ends within 30 s.
Came: it still runs.
--control: the feed is empty.
"""

import subprocess

from _operating import CONTROL, Ledger, verdict

c = Ledger(copy_bytes_per_s="1MiB", retry_window_millis=1000, feed_bytes="128MiB").up(0).whole()
if not CONTROL:
    c.cli("load", "--accounts", 100, "--opening-balance", 10**12, "--limit", 0, "--gateways", 4, "--rate", 120_000, "--seconds", 8)
try:
    code = c.cli("wait", "--seconds", 3, timeout=30).returncode
except subprocess.TimeoutExpired:
    verdict(False, "`wait --seconds 3` still runs after 30 s")
verdict(True, f"`wait --seconds 3` exits with {code}")
