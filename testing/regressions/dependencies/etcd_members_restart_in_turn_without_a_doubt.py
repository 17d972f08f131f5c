"""The followers of etcd may restart in turn without putting it in doubt.

There is no spare and one replica is dead, so a doubt could not end. Each follower restarts twice. The promise is that the arbiter is still sure, unless it has had an election.
"""
import sys, time
from lib import give_up
from own_etcd import WithEtcd

c = WithEtcd(22000, 3, min_copies=2)
for name in c.nodes: c.start(name)
if not c.wait(seconds=60): give_up('the cluster did not start')
time.sleep(2); followers = c.followers(); c.kill('r1s0')
for n in followers * 2:
    c.kill(f'etcd{n}'); time.sleep(.5); c.start_member(n); time.sleep(5)
if c.followers() != followers: give_up('etcd had an election')
state = c.status()['arbiter_state']
print(f'The arbiter is {state}.'); sys.exit(state != 'serving')
