"""An import uses at most about a quarter of `id_memory`, also from a machine whose clock is a few seconds off.

The importer's clock is 5 s behind. If its IDs arrive too old, the ledger keeps a second entry for each, for a whole retry
window, which the import's pace does not allow for. The script needs libfaketime.
"""
import os
import subprocess
import sys
import time

from lib import Cluster, faketime_libraries, give_up

ROWS = 50_000

slow_clock = {'LD_PRELOAD': faketime_libraries()[0], 'FAKETIME': '-5s', 'FAKETIME_DONT_FAKE_MONOTONIC': '1'}
c = Cluster(sys.argv[1], 10000).up(edges=0)
with open(c.dir + '/accounts.csv', 'w') as file:
    file.write('number,balance,limit\n' + ''.join(f'{number},100,0\n' for number in range(ROWS)))
if subprocess.run([c.bin, 'import', file.name, '--cluster', c.file], env=os.environ | slow_clock, check=False).returncode:
    give_up('the import failed')

for _ in range(100):
    ledger = c.status()['nodes'][0]['report']['status']['ledger']
    if ledger['accounts'] == ROWS:
        print(f"The ledger remembers {ledger['idempotency_entries']} requests for {ROWS} accounts.")
        sys.exit(ledger['idempotency_entries'] > ROWS * 3 // 2)
    time.sleep(.1)
give_up('the status does not show the import')
