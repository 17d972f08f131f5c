#!/usr/bin/env python3
"""An empty arbiter takes no word from another shard's node, and must still catch up when only such nodes serve a shard.

Spares replace both replicas of shard 1. Those come back, and replace both of shard 0. Then the arbiter loses its disk.

usage: empty_arbiter_with_only_other_shards_nodes.py BINARY
"""
from lib import *

c = Cluster(sys.argv[1], int(os.environ.get('PORT', 28100)), shards=2, spares=2, replace_after_millis=1500, crash_after=300).up(0)
configuration = lambda shard: json.loads(open(f'{c.dir}/arbiter/record-{shard}').read().split('\n', 1)[1])['record']


def until(test, seconds=30):
    end = time.time() + seconds
    while not test():
        if time.time() > end: return False
        time.sleep(.1)
    return True


for shard in 1, 0:
    for count, node in enumerate([f'r1s{shard}', f'r0s{shard}'], 1):
        c.kill(node)
        if not until(lambda: len(configuration(shard)['replacements']) == count): give_up(f'{node} was not replaced')
        time.sleep(2)
    for node in ['r0s1', 'r1s1'] * shard: c.start(node)
    time.sleep(3)
before = configuration(0)
c.kill('arbiter'); shutil.rmtree(c.dir + '/arbiter'); c.start('arbiter')
has_caught_up = until(lambda: c.status()['arbiter_state'] == 'serving')
print(f"The arbiter is {c.status()['arbiter_state']}.", c.log('arbiter').count('hung up'), 'calls were refused.')
sys.exit(0 if has_caught_up and configuration(0)['epoch'] >= before['epoch'] else 1)
