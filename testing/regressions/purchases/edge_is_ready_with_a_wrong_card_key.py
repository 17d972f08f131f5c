"""An edge that starts during an outage says that it is ready with a wholly wrong card key, and later stays unready with the right one (HTTP-7, CARD-4, CARD-5).

  1. A card is linked. The nodes are killed, an edge starts with another cluster's key, and the nodes start again.
  2. `/readyz` is read for 5 s.
  3. One payment is sent, which is refused. The right key is copied over the wrong one, and `/readyz` is read for 10 s. As behind a load balancer, an unready edge gets no calls.

Expected: not ready in step 2, and ready in step 3, as "an edge reads it again by itself".
Came: 200 in step 2, and 503 "wrong card key" throughout step 3.
--control: the edge has the right key from the start.
"""

import http.client
import shutil
import time

from _common import *
from lib import Iso, give_up, key

c, number = Books(), 4111111111111111
c.open(1)
c.card(number, "link", "--account", 1)
own = c.dir + "/own.key"
shutil.copy(c.dir + "/card.key", own) if CONTROL else c.cli("card", "new-key", own, check=True)
for node in c.nodes:
    c.kill(node)
c.start("edge1", "--card-key", own, "--metrics", "127.0.0.1:21099")
time.sleep(3)
for node in c.nodes:
    c.start(node)
if not c.wait():
    give_up("the nodes did not return")


def is_ready_within(seconds):
    for _ in range(seconds * 10):
        if c.procs["edge1"].poll() is not None:
            return None
        probe = http.client.HTTPConnection("127.0.0.1", 21099, timeout=2)
        probe.request("GET", "/readyz")
        if probe.getresponse().status == 200:
            return True
        time.sleep(0.1)
    return False


first = is_ready_within(5)
if first is None:
    verdict(not CONTROL, "the edge has ended")
code = Iso(c, 1).ask("0200", {2: str(number), 3: "000000", 4: f"{100:012d}", 11: "000001", 49: "978", 62: key() + "P01"})[39]
shutil.copy(c.dir + "/card.key", own)
second = is_ready_within(10)
verdict(first == (code == "00") and second, f"ready: {first}, and a payment then got {code}; ready with the right key in its file: {second}")
