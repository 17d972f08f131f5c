"""No request may leave a shard with a checkpoint that it cannot load.

A shard with profiles is filled until it says `ledger_full`. An issuer then sends late reversals of 1 whose word from the archive has the cap day 1, for accounts
that have no controls. The shard takes a checkpoint and a backup, and both replicas restart with their disks. With the argument `control`, the cap day is 0.
"""
import re, struct, sys, time
from lib import *
c = Cluster(sys.argv[1], 21700, spares=1, log_bytes='16MiB', id_memory='8MiB', account_memory='1MiB', frame_bytes='64KiB', checkpoint_every='64KiB', reserve_disk='false', retry_window_millis=2000, crash_after=400).up(0)
w, payments = PatientWire(c, 'r0s0', 'issuer'), {}
for first in range(1, 9000, 100):
    if w.many([(16, new_id(), a, 100, bytes(8) + b'x' * 200) for a in range(first, first + 100)])[-1][0] == 9: break
else: give_up('the shard did not fill')
for a in range(1, 21): payments[a] = new_id(); w.one(1, payments[a], a, 1)
time.sleep(3); late = lambda: struct.pack('<QBBQ16sQ', int(time.time() * 1000) - 200 + 2**63, 0, 1, 1, bytes(16), 0 if 'control' in sys.argv else 1) + w.one(62, 0, 1)[3][-40:-16]
old = lambda: new_id(int(time.time() * 1000) - 600_000); forget = [w.many([(13, new_id(), 99) for _ in range(2000)]) and time.sleep(.04) for _ in range(120)]
print('The late reversals got', {OUT.get(w.one(4 | 128, i, a, 0, late())[0]) for a, i in payments.items()})
for _ in range(20): w.many([(13, new_id(), 99) for _ in range(500)]); time.sleep(.05)
print(*re.findall(r'(?m)^\w*account_memory\w* .*', c.get('r0s0', '/metrics')[1]), sep=', ')
backup = c.cli('backup', '--to', c.dir + '/backup'); print('`backup` exits with', backup.returncode, backup.stderr[-150:].strip())
if not backup.returncode: r = c.cli('restore', '--from', c.dir + '/backup', '--dir', c.dir + '/new', '--set', 'log_bytes=16MiB'); print('`restore` exits with', r.returncode, r.stderr[-150:].strip())
for n in c.nodes: c.kill(n)
for n in c.nodes: c.start(n)
is_back = c.wait(seconds=20)
print('The shard serves again.' if is_back else 'The shard does not serve again: ' + str([re.findall(r'does not load.*\)', c.log(n))[:1] for n in c.nodes])); sys.exit(not is_back)
