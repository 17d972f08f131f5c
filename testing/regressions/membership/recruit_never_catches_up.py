"""A spare must replace a destroyed replica under load, even if its copy takes many laps of its source's log.

Otherwise the witness fills, and the shard stops. The source must also free the space that it took for the copy.
"""
import glob, subprocess, sys, time
from lib import Cluster, give_up

sys.excepthook = lambda kind, error, trace: give_up(repr(error))

c = Cluster(sys.argv[1], 22220, spares=1, log_bytes='4MiB', frame_bytes='64KiB', part_bytes='256KiB', account_memory='32MiB',
            feed_bytes='64MiB', witness_bytes='256MiB', copy_bytes_per_s='512KiB', replace_after_millis=1000, reserve_disk='false',
            crash_after=1000, hung_after=10000).up(edges=0)
load = 'load --accounts 20000 --opening-balance 1000000 --limit 0 --gateways 16 --rate 20000 --seconds 90'.split()
c.procs['load'] = subprocess.Popen([c.bin, *load, '--cluster', c.file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(8); c.kill('r1s0')
began = time.time()
has_replaced = lambda: 'with r0s0, spare0 event="began"' in c.log('r0s0')
while not has_replaced() and time.time() < began + 60: time.sleep(.5)
if c.procs['load'].poll() is not None: give_up('the load has ended')
if 'copying the checkpoint' not in c.log('spare0'): give_up('the spare was not recruited')
time.sleep(2)
left = len(glob.glob(c.dir + '/r0s0/scratch/backlog-*'))
print(f"spare0 {'has' if has_replaced() else 'has not'} replaced r1s0 after {time.time() - began:.0f} s and "
      f"{c.log('spare0').count('copying the checkpoint')} copies. {left} files of a backlog are left.")
sys.exit(0 if has_replaced() and not left else 1)
