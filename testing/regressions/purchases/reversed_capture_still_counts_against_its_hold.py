"""A capture that has been reversed still counts as captured, so a reduction gives back too much (CORE-13, CORE-10).

A plain hold of 1,000 has a capture of 600, which is reversed. 400 are held and nothing is debited. `reduce_hold` is to leave a total of 300.

Expected: 300 stay held, and a capture of 300 is `ok`.
Came: the whole hold is given back, and the capture is `unknown_hold`.
--control: the 600 are released instead.
"""

import sys

from lib import Cluster, give_up, key

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
c.up()


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


hold, capture, wrong = key(), key(), []
ok("PUT", "1", {"balance": "1000"})
ok("POST", "1/holds", {"amount": "1000"}, hold)
if CONTROL:
    ok("POST", f"1/holds/{hold}/releases", {"amount": "600"})
else:
    ok("POST", f"1/holds/{hold}/captures", {"amount": "600"}, capture)
    ok("POST", "1/reversals", {"id": capture})
held = 1000 - int(ok("POST", f"1/holds/{hold}/reductions", {"total": "300"})["balance"])
outcome = c.call("POST", f"1/holds/{hold}/captures", {"amount": "300"})["outcome"]
if (held, outcome) != (300, "ok"):
    wrong.append(f"a reduction to 300 left {held} held or debited, and the capture of 300 got {outcome}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
