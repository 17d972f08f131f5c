"""LIM-1 and FAULT-6: a flooder is refused before modest senders, and overload ends in prompt refusals.

`checkpoint_bytes_per_s` stands in for a disk on which checkpoints are slower than the log. One holder sends payments as fast as
it can for 25 s. Another holder's ten gateways send 100 a second each, and at most 2% of those may be refused or unknown.
`--control` leaves out the flood.
"""

from _stress import AUTHORIZE, Load, flood, metrics, outcomes_of
from lib import give_up
from small_ledger import CALM, CONTROL, Ledger, say, verdict

sizes = {"log_bytes": "64MiB", "id_memory": "512MiB", "frame_bytes": "512KiB", "feed_bytes": "64MiB", "retry_window_millis": 5000}
c = Ledger(**sizes, checkpoint_bytes_per_s="16MiB", **CALM).up(0).whole()
modest = Load(c, 1000, 27, "--threads", 1, "--settle-seconds", 3, "--mix", "authorize", gateways=10, accounts=40_000)
flooder = None if CONTROL else flood(c, "gateway", c.nodes, AUTHORIZE, connections=8, seconds=25, accounts=range(1, 40_001))
report = modest.report()
say("the modest holder:", report["outcomes"])
flooded = outcomes_of(flooder) if flooder else {}
if metrics(c, "r0s0")["clockwork_id_memory_refusals_total"]:
    give_up("the memory for IDs ran short")
missed = report["refused"] + report["unknown"]
saw = f"{report['refused']} of the modest holder's {report['offered']} requests were refused and {report['unknown']} unknown"
verdict(missed <= report["offered"] / 50, f"{saw}, while the flooder had {flooded.get('ok', 0)} approved")
