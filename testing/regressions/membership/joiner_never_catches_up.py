"""An emptied replica must rejoin under load, even if its copy takes longer than its source's log lasts.

The shard has three replicas and `min_copies = 2`, so it serves without the joiner, whose disk is slow.
"""
import shutil, subprocess, sys, time
from lib import Cluster, give_up

sys.excepthook = lambda kind, error, trace: give_up(repr(error))

c = Cluster(sys.argv[1], 22120, replicas=3, log_bytes='4MiB', frame_bytes='64KiB', part_bytes='256KiB', account_memory='32MiB',
            feed_bytes='64MiB', min_copies=2, reserve_disk='false', crash_after=1000, hung_after=10000).up(edges=0)
load = 'load --accounts 20000 --opening-balance 1000000 --limit 0 --gateways 16 --rate 20000 --seconds 90'.split()
c.procs['load'] = subprocess.Popen([c.bin, *load, '--cluster', c.file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(8); c.kill('r2s0'); time.sleep(5); shutil.rmtree(c.dir + '/r2s0'); c.start('r2s0')
began = time.time()
while c.cli('fault', 'disk', 'r2s0', 'slow', '--micros', 60000).returncode:
    if time.time() > began + 10: give_up('r2s0 takes no fault')
while not c.ready('r2s0') and time.time() < began + 45: time.sleep(.5)
has_rejoined = c.ready('r2s0')
if c.procs['load'].poll() is not None: give_up('the load has ended')
print(f"r2s0 {'has' if has_rejoined else 'has not'} rejoined after {c.log('r2s0').count('whole copy is needed')} copies.")
sys.exit(0 if has_rejoined else 1)
