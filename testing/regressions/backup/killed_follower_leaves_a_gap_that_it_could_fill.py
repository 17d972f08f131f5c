"""A follower that is killed while the first segment of a volume is on its way never fetches that segment again.

A volume begins with every start of the follower, and then every 250 s.
Steps: the bucket answers the upload of a volume's first segment with 503 for a second, while the next segments arrive. The follower is killed and
started again at once. The bucket is well from then on, and the nodes have all of their log.
Expected: "After a kill, the same command resumes it", and there is a gap only if it was away for a lap of the log.
Came: the follower goes on from beyond the hole, where it has no base, and waits for the nodes' next checkpoint. Nothing since the hole can be restored.
--control: the upload that fails is the volume's second.
"""

import time

from _following import await_slot, buckets, follow, local_bucket, verified
from _operating import CONTROL, Ledger, need, opening, until, verdict
from lib import new_id

PLACE = "s3://vault/ledger"
bucket, env = local_bucket()
seen = []


def fail_one_segment(caller, action, name):
    if action == "PUT" and "/log/s0.2." in name:
        if name not in seen:
            seen.append(name)
        if seen.index(name) == CONTROL:
            return buckets.error(503, "SlowDown")


c = Ledger(log_bytes="64MiB").up(0)
follow(c, PLACE, env=env)
await_slot(c, PLACE, c.ask(*opening(1, 10**6))[1][0], env=env)
c.kill("follower")
bucket.before = fail_one_segment
follow(c, PLACE, env=env)
need("no later segment came", lambda: any(it in bucket.objects for it in seen[2:]))
c.kill("follower")
bucket.before = lambda *call: None
follow(c, PLACE, env=env)
for _ in range(60):
    slot = c.ask(1, new_id(), 1, 1)[1][0]
    time.sleep(0.2)
found = until(lambda: verified(c, PLACE, "--at-slot", slot, env=env), 10)
verdict(found and len(found["kept"]) == 1, f"after the restart, the backup of the 60th payment keeps {found and found['kept']}")
