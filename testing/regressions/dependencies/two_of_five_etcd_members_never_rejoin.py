"""Two of five members of etcd come back with old folders at once. Both must catch up by themselves."""
import sys, time
from lib import give_up
from own_etcd import WithEtcd

c = WithEtcd(22120, 5)
old = c.followers()[:2]
for n in old: c.keep_folder(n)
for node in c.nodes: c.start(node)
if not c.wait(): give_up('the cluster did not start')
time.sleep(3)
for n in old: c.put_folder_back(n)
for n in old: c.start_member(n)
time.sleep(5)
have_rejoined = c.comes_to_serve(range(5), 60)
print(f"The members are {c.states()}. {sum('too old' in c.log(f'etcd{n}') for n in old)} found their folders too old.")
sys.exit(not have_rejoined)
