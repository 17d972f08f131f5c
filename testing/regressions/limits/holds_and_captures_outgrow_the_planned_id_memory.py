"""PKG-4 and FAULT-4: a cluster that `init` has sized carries its peak, and without a fault nothing is refused.

The manual allows "32 bytes for each request" of the retry window. `init` sizes the cluster for 150,000 requests a second and a
window of 60 s, which shortens the run. It gets 110,000 a second for 65 s, half of them holds and half their captures. None may be
refused for lack of `id_memory`. `--control` sends plain payments at the same rate.
"""

import time

from _stress import AUTHORIZE, CAPTURE, Load, flood, metrics, outcomes_of, sized_by_init
from lib import give_up
from small_ledger import CALM, CONTROL, Ledger, say, verdict

WINDOW = "retry_window_millis"
demand = f"--accounts 100000 --holds 100000 --rate 150000 --cores 4 --memory 8GiB --disk 64GiB --set {WINDOW}=60000"
sizes = sized_by_init(demand, "account_memory", "id_memory", WINDOW)
c = Ledger(**sizes, frame_bytes="512KiB", log_bytes="256MiB", feed_bytes="64MiB", **CALM).up(0).whole()
Load(c, 100, 1, accounts=100_000, gateways=2).report()
began, first = time.time(), None
payments = flood(c, "gateway", c.nodes, AUTHORIZE if CONTROL else CAPTURE, connections=4, seconds=65, accounts=range(1, 100_001), rate=110_000)
while payments.poll() is None:
    time.sleep(1)
    now = metrics(c, "r0s0")
    first = first or now.get("clockwork_id_memory_refusals_total") and time.time() - began
say("the requests:", sent := outcomes_of(payments))
if sent["sent"] < 6_500_000:
    give_up("the sender did not keep its rate")
refusals = int(now["clockwork_id_memory_refusals_total"])
verdict(not refusals, f"{refusals} of {sent['sent']} requests were refused for lack of id_memory" + (f", from {first:.0f} s on" if first else ""))
