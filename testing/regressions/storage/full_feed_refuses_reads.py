"""While the unarchived feed is full, nodes "refuse all but reads" (docs/gateways/feed.md). Reads must then be answered although payments keep coming.
With the argument `control`, the payments stop before the reads are sent."""
import collections, sys, threading, time
from lib import *
c = Cluster(sys.argv[1], 21500, spares=1, routers=1, log_bytes='16MiB', id_memory='32MiB', feed_bytes='1MiB', reserve_disk='false', frame_bytes='64KiB', archiver='"settlement"').up(0)
w = Wire(c, 'router0', 'issuer'); w.one(16, new_id(), 1, 10**12, bytes(8)); end, stop = time.time() + 60, False
while time.time() < end and sum(o[0] == 65 for o in w.many([(1, new_id(), 1, 1)] * 1 + [(1, new_id(), 1, 1) for _ in range(500)])) < 501: pass
if time.time() > end: give_up('the feed did not fill')
def pay():
    w = Wire(c, 'router0')
    while not stop: w.many([(1, new_id(), 1, 1) for _ in range(5)])
if 'control' not in sys.argv: [threading.Thread(target=pay, daemon=True).start() for _ in range(8)]
time.sleep(.3); seen = collections.Counter(OUT[w.one(3, 0, 1)[0]] for _ in range(300)); print('Reads:', dict(seen))
c.start('archive', '--to', c.dir + '/archive'); began = time.time()
while time.time() < began + 30 and w.one(1, new_id(), 1, 1)[0] != 1: time.sleep(.1)
print(f'Payments went on {time.time() - began:.1f} s after the archiver had started.'); stop = True; sys.exit(seen['ok'] < 300)
