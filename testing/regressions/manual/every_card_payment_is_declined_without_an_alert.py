"""When the memory for holds is full, every card payment is declined while no alert fires and `status` shows nothing (STAT-6, LIM-3).

Steps: make a cluster as deploy.md does, with an edge, under Prometheus. Authorize purchases, by HTTP batches for speed, until they are `ledger_full`.
Then send 0100s for 30 s, and read the alerts, `status` and `wait`.
Expected: ClockworkAccountMemoryShort, whose entry says "When it is full, new accounts and holds are declined as `ledger_full`", is at
least pending, or another alert tells of it.
Came: every payment is declined, the gauges say that 27% of the memory is used, no alert is pending, and both commands exit 0.
The control fills the same budget with accounts, which the alert does see.
"""

import re
import subprocess
import time

from _common import *
from lib import Iso, give_up, key

c = Deployed("--edges", "127.0.0.1").begin()
c.run("archiver", "archive", "--metrics", "127.0.0.1:7406")
c.start("edge0", "--metrics", "127.0.0.1:7405")
p = Prometheus(c, archivers=["127.0.0.1:7406"], edges=["127.0.0.1:7405"])
send = lambda requests: [a["outcome"] for a in c.call("POST", "/v1/batch", {"requests": requests})["answers"]]
opening = lambda n: {"kind": "open", "account": n, "id": key(), "balance": 10**9, "currency": 978}
purchase = lambda n: dict(kind="event", account=1 + n % 20000, id=key(), step="A01", amount=450, currency=978, **{"class": "request"})
for first in range(1, 20001, 1000):
    send([opening(n) for n in range(first, first + 1000)])
subprocess.run([c.bin, "card", "link", "--account", "1", "--cluster", c.file], input=b"4111111111111111\n", capture_output=True, check=True)
filler, taken, end = opening if CONTROL else purchase, 0, time.time() + 150
for first in range(100_000, 3_000_000, 1000):
    outcomes = send([filler(n) for n in range(first, first + 1000)])
    taken += outcomes.count("ok")
    if outcomes.count("ledger_full") == 1000 or time.time() > end:
        break
if "ledger_full" not in outcomes:
    give_up(f"the memory did not fill: {set(outcomes)}")
till, codes = Iso(c), []


def pay_and_look():
    reply = till.ask("0100", {2: "4111111111111111", 3: "000000", 4: f"{450:012d}", 11: "000001", 49: "978", 62: key() + "A01"})
    codes.append(f"{reply[39]} {reply.get(44, '')}".strip())
    return sorted(a for a in p.alerts() if re.search("Memory|Failing|Hold|Full", a))


alerts = until(pay_and_look, 30)
used = float(p.ask("query?query=max(clockwork_account_memory_bytes/clockwork_account_memory_limit_bytes)")["result"][0]["value"][1])
status = c.cli("status")
print(status.stdout)
verdict(
    alerts,
    f"after {taken} {'accounts' if CONTROL else 'holds'}, {len(codes)} card payments got {sorted(set(codes))}; the gauges say {used:.0%} used; "
    f"the alerts are {alerts}; `status` exits {status.returncode} and `wait` {c.cli('wait', '--seconds', 20).returncode}",
)
