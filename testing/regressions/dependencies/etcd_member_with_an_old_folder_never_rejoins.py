"""A member of etcd that comes back with an old folder must catch up by itself, while the other two go on under the same leader."""
import os, shutil, subprocess, sys, time
from lib import Cluster, give_up

sys.excepthook = lambda kind, error, trace: give_up(repr(error))
if not shutil.which('etcd'): give_up('etcd is missing')

class WithEtcd(Cluster):
    def cli(s, *words, **options):
        if words[:2] == ('init', '--hosts'):
            words = [*words[:3], '--etcd', ','.join(f'https://127.0.0.1:{22300 + 10 * n}' for n in range(3)), *words[5:]]
        return super().cli(*words, **options)
    def start_member(s, n):
        log = open(f'{s.dir}/etcd{n}.log', 'a')
        s.procs[f'etcd{n}'] = subprocess.Popen([s.bin, 'arbiter', '--member', str(n), '--cluster', s.file], stdout=log, stderr=log)

c = WithEtcd(sys.argv[1], 22120, init=False, reserve_disk='false')
for n in range(3): c.start_member(n)
began = time.time()
while c.cli('init', '--configuration').returncode:
    if time.time() > began + 30: give_up('etcd did not start: ' + c.log('etcd0')[-400:])
n = next(n for n, member in enumerate(c.status()['etcd']) if member['state'] != 'leader')
folder = f'{c.dir}/arbiter/etcd{n}'
c.kill(f'etcd{n}'); time.sleep(.5); shutil.copytree(folder, folder + '.old'); c.start_member(n)
for node in c.nodes: c.start(node)
if not c.wait(): give_up('the cluster did not start')
time.sleep(3); c.kill(f'etcd{n}'); time.sleep(.5); shutil.rmtree(folder); os.rename(folder + '.old', folder); c.start_member(n)
time.sleep(8)
has_ended = c.procs[f'etcd{n}'].poll() is not None
print(f"etcd{n} {'has ended' if has_ended else 'runs'}. The members are {[member['state'] for member in c.status()['etcd']]}.", *[it[:150] for it in c.log(f'etcd{n}').splitlines() if 'out of range' in it][-1:])
if has_ended:
    shutil.rmtree(folder); c.start_member(n); time.sleep(8)
    print(f"With an empty folder it is {c.status()['etcd'][n]['state']}.")
sys.exit(has_ended)
