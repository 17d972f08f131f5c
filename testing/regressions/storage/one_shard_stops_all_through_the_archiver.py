"""A shard that is down must stop only its own accounts (P29), also in a cluster whose nodes keep the feed for a running archiver.
With the argument `control`, no shard goes down."""
import sys, time
from lib import *
c = Cluster(sys.argv[1], 21600, shards=2, spares=1, log_bytes='16MiB', id_memory='64MiB', feed_bytes='4MiB', reserve_disk='false', frame_bytes='64KiB', archiver='"settlement"').up(0)
c.start('archive', '--to', c.dir + '/archive', '--file-seconds', 1); w = Wire(c, 'r0s0', 'issuer')
mine = next(a for a in range(1, 99) if PatientWire(c, 'r0s0', 'issuer').one(16, new_id(), a, 10**12, bytes(8))[1][1] >> 32 == 0); time.sleep(2)
if 'control' not in sys.argv: c.kill('r0s1'); c.kill('r1s1')
paid, last = 0, time.time()
while paid < 400_000 and time.time() < last + 10:
    n = sum(o[0] == 1 for o in w.many([(1, new_id(), mine, 1) for _ in range(200)])); paid += n; last = time.time() if n else last; time.sleep(.01)
print(f'Shard 0 approved {paid:,} payments', 'and goes on.' if paid >= 400_000 else 'and has refused all for 10 s.', 'The archiver runs.' if c.procs['archive'].poll() is None else 'The archiver has ended.'); sys.exit(paid < 400_000)
