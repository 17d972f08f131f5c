"""A gateway, which may not touch a refund's presentment, voids one by sending a plain `reverse` first (SEC-2, ISO-3, ISO-6).

The same `reverse` after the refund is `id_conflict`, and the gateway's reversal as an event is `forbidden`.

Expected: in either order, the issuer's 0220 of a refund of 300 credits 300.
Came: after the `reverse` it gets 00 and credits nothing.
--control: the `reverse` comes second.
"""

import sys

from lib import Cluster, Iso, PatientWire, give_up, key, new_id

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
c.up()


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


REVERSE = 4
refund, gateway, wrong = new_id(), PatientWire(c, "r0s0"), []
ok("PUT", "1", {"balance": "1000", "currency": 978})
if not CONTROL:
    gateway.one(REVERSE, refund, 1)
code = Iso(c).ask("0220", {2: "1", 3: "200000", 4: f"{300:012}", 49: "978", 62: key(refund) + "P01"})[39]
gateway.one(REVERSE, refund, 1)
credited = int(ok("GET", "1")["balance"]) - 1000
if code == "00" and credited != 300:
    wrong.append(f"the refund of 300 got 00, and credited {credited}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
