"""The retry of an event is `too_old` a few seconds after its ID's time, once the ledger forgets a capture of its hold (CORE-7).

Steps, over the gateway protocol, with no fault and the default window of 120 s:
1. A new purchase holds 600 (A01).
2. A plain posting of 420 ends that hold. Its ID was made 117 s ago, so it is within the window, and is `ok`.
3. The purchase's row of 420 is `ok`.
4. Six seconds later, other payments have filled `id_memory`, so that the shard forgets IDs of over 120 s, as any busy one does.
   Repeat the authorization and the row. Their ID is about 10 s old.
Expected: both get their first answers, as any retry does for 120 s from its ID's time.
What came: both are `too_old`. Any posting whose ID is older than its purchase's shortens the window by that difference.
With --control the posting has a new ID.
"""

import struct
import sys
import time

from lib import OUT, Cluster, Wire, give_up, new_id
from voters import SMALL, verdict

c = Cluster(sys.argv[1], 7400, spares=1, voters=3, **SMALL | {"id_memory": "1MiB"}).up(edges=0)
EUROS = struct.pack("<BH", 1, 978)


def ask(*request):
    for _ in range(100):
        try:
            answer = Wire(c, "r0s0", "issuer").one(*request)
            if answer[0] not in (64, 65, 128):
                return answer
        except (OSError, EOFError):
            pass
        time.sleep(0.05)
    give_up("no answer")


ask(16 + 64, new_id(), 7, 5000, EUROS + bytes(8))
purchase = new_id()
authorization = (56 + 64, purchase, 7, 600, EUROS + struct.pack("<BBqQ", 1, 0, 0, 0))
row = (56 + 64, purchase, 7, 420, EUROS + struct.pack("<BBqQ", 101, 3 + 8, 0, 0x5EED_0000_0000_0001))
posting = (40, new_id((purchase >> 80) - (0 if "--control" in sys.argv else 117_000)), 7, 420, purchase.to_bytes(16, "little"))
marker = (1, new_id((purchase >> 80) - 117_000), 8, 1)
ask(*marker)
first = [ask(*authorization), ask(*posting), ask(*row)]
if any(answer[0] != 1 for answer in first):
    give_up(f"the purchase was not made: {first}")
others = Wire(c, "r0s0", "gateway", timeout=10)
for _ in range(15):
    others.many([(1, new_id((purchase >> 80) - 117_000), 8, 1) for _ in range(1000)])
time.sleep(6)
for _ in range(100):
    if ask(*marker)[0] == 66:
        break
    others.many([(1, new_id(), 8, 1) for _ in range(1000)])
else:
    give_up("the shard forgot nothing")
again = [ask(*authorization), ask(*row)]
verdict(
    again != first[::2],
    f"{time.time() - (purchase >> 80) / 1000:.0f} s after its ID's time, the retries of an approved authorization and row got "
    f"{[OUT.get(answer[0], answer[0]) for answer in again]}",
)
