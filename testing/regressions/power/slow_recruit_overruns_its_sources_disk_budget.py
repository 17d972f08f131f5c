"""The only replica must not outgrow `disk_budget`, or fill its disk, by keeping an old checkpoint for a recruit.

    python3 slow_recruit_overruns_its_sources_disk_budget.py BINARY [unbudgeted]

Its ledger is nearly full, so it has no room for a backlog, and leaves the recruit's entries to the witness. Profiles are rewritten during
the slow copy, until the old checkpoint has few parts in common with the new ones. With `unbudgeted`, only the disk sets a limit. It needs
root, for a tmpfs.
"""
import atexit, ctypes, os, random, struct, sys, threading, time
import lib

libc = ctypes.CDLL(None)
if libc.unshare(0x20000) or libc.mount(None, b'/', None, 0x44000, None): lib.give_up('it needs root, for a mount namespace')
ACCOUNTS, BUDGET, FEED = 140_000, 216, 16
budget = {} if 'unbudgeted' in sys.argv else {'disk_budget': f'{BUDGET}MiB'}
c = lib.Cluster(sys.argv[1], 22240, spares=1, account_memory='128MiB', id_memory='32MiB', log_bytes='8MiB', frame_bytes='128KiB', part_bytes='256KiB',
                feed_bytes=0, witness_bytes='512MiB', copy_bytes_per_s='1MiB', replace_after_millis=1000, crash_after=1000, hung_after=10000,
                evict_slow_replicas='false', touch_id_memory='false', **budget)  # The log is what the budget gives it.
disk = c.dir + '/r0s0'; os.mkdir(disk)
if libc.mount(b'tmpfs', disk.encode(), b'tmpfs', 0, b'size=%dm' % (BUDGET + FEED)): lib.give_up('no tmpfs')
atexit.register(libc.umount2, disk.encode(), 2)
points = c.points('spare0'); c.up(edges=0)

wire, peak = lib.Wire(c, 'r0s0', 'issuer', timeout=20), 0
def send(requests):
    global peak
    for _ in range(2000):
        requests = [request for request, answer in zip(requests, wire.many(requests)) if answer[0] >= 64]
        room = os.statvfs(disk); peak = max(peak, (room.f_blocks - room.f_bfree) * room.f_frsize >> 20)
        if not requests: return
        time.sleep(.01)
    lib.give_up('the shard does not answer')

for first in range(0, ACCOUNTS, 200): send([(16, lib.new_id(), first + n, 1000, struct.pack('<q', 0) + os.urandom(750)) for n in range(200)])
before = peak
# The recruit stores one part for every five batches, so its copy is under way throughout, however slow the load is.
turns = threading.Semaphore(0); copy = points.trap('job-StorePart', action=lambda *_: turns.acquire() and None)
c.kill('r1s0'); began = time.time()
while 'copying the checkpoint' not in c.log('spare0'):
    if time.time() > began + 30: lib.give_up('the spare was not recruited')
    time.sleep(.1)
try:
    for batch in range(1500):
        if batch % 5 == 0: turns.release()
        send([(17, lib.new_id(), random.randrange(ACCOUNTS), 0, os.urandom(750)) for _ in range(200)])
except Exception as error:
    time.sleep(1)
    if c.procs['r0s0'].poll() is None: lib.give_up(repr(error))
lib.reach(copy, 0)
has_ended = c.procs['r0s0'].poll() is not None
print(f"The folder of r0s0 grew from {before} to {peak} MiB, with a budget of {BUDGET}. spare0 began {c.log('spare0').count('copying the checkpoint')} copies. "
      + (c.log('r0s0').splitlines()[-1].replace(c.dir, '')[:80] if has_ended else 'r0s0 still runs.'))
sys.exit(has_ended or bool(budget) and peak > BUDGET)
