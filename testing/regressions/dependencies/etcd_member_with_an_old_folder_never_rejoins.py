"""A member of etcd that comes back with an old folder must catch up by itself, while the other two go on under the same leader."""
import shutil, sys, time
from lib import give_up
from own_etcd import WithEtcd

c = WithEtcd(22120, 3)
n = c.followers()[0]
c.keep_folder(n)
for node in c.nodes: c.start(node)
if not c.wait(): give_up('the cluster did not start')
time.sleep(3); c.put_folder_back(n); c.start_member(n)
time.sleep(8)
has_ended = c.procs[f'etcd{n}'].poll() is not None
print(f"etcd{n} {'has ended' if has_ended else 'runs'}. The members are {c.states()}.", *[it[:150] for it in c.log(f'etcd{n}').splitlines() if 'out of range' in it][-1:])
if has_ended:
    shutil.rmtree(c.folder(n)); c.start_member(n); time.sleep(8)
    print(f"With an empty folder it is {c.states()[n]}.")
sys.exit(has_ended)
