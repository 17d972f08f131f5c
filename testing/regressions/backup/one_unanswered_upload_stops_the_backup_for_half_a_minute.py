"""One upload that the bucket never answers holds up every later moment, until the call is given up after 30 s.

Expected: the segment is sent again within 3 s, and the next payment reaches the backup.
--control: that upload is answered with 503.
"""

import threading
import time

from _following import await_slot, buckets, follow, local_bucket, verified
from lib import until
from small_ledger import CALM, CONTROL, Ledger, need, verdict

PLACE = "s3://vault/ledger"
c = Ledger(**CALM).up(0).whole()
bucket, env = local_bucket()
first, tries = threading.Lock(), {}


def hang_once(_caller, action, name):
    if action == "PUT" and "/log/" in name and first.acquire(blocking=False):
        tries[name] = [time.monotonic()]
        time.sleep(0 if CONTROL else 600)
        return buckets.error(503, "SlowDown")
    if action == "PUT" and name in tries:
        tries[name].append(time.monotonic())
    return None


follow(c, PLACE, env=env)
await_slot(c, PLACE, c.open(1, 1000)[1][0], env=env)
bucket.before = hang_once
[times] = need("the follower wrote no segment", lambda: list(tries.values()))
need("the segment was not sent again", lambda: len(times) > 1, 60)
slot = c.pay(1, 1)[1][0]
has_it = bool(until(lambda: verified(c, PLACE, "--at-slot", slot, env=env), 10))
verdict(times[1] - times[0] < 3 and has_it, f"the segment was sent again after {times[1] - times[0]:.1f} s; the next payment was saved in 10 s: {has_it}")
