"""`authorize_many` raises "the client is closed" after it has sent a part of the batch. Those payments are made, and their results are lost.

Steps: a thread sends batches of 1,000 payments of 1 through a shared blocking client, and adds up the approvals. The main thread calls `close()`, as a
server does when it shuts down. The account's balance is then compared with the approvals. This is done up to 60 times.
Expected (PY-3, PY-4; `close`: "Takes no more requests. Those in flight still get their replies."): a batch returns a result for each payment, or sends nothing.
Came: RuntimeError, the same as for a call that sent nothing, with hundreds of the batch's payments debited.
Control: `close()` is called between two batches.
"""

import random
import sys
import threading
import time

import clockwork
from lib import *

control = "--control" in sys.argv
c = Cluster(sys.argv[1], 21000, crash_after=1000).up(edges=0)
connect = lambda: clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, holder="issuer"))
reader, seen = connect(), []
for account in range(1, 61):
    reader.open(account, clockwork.new_id(), 10**9)
    client, approved, errors, turn = connect(), [], [], threading.Lock()

    def pay(account, client, approved, errors, turn):
        try:
            for _ in range(1000):
                payments = [(account, clockwork.new_id(), 1) for _ in range(1000)]
                with turn:
                    results = client.authorize_many(payments)
                approved.append(sum(map(bool, results)))
                errors.extend(it.error for it in results if not it)
        except RuntimeError as error:
            errors.append(error)

    thread = threading.Thread(target=pay, args=(account, client, approved, errors, turn))
    thread.start()
    time.sleep(0.02 + random.random() * 0.03)
    if control:
        with turn:
            client.close()
    else:
        client.close()
    thread.join()
    time.sleep(0.1)
    if any(isinstance(it, clockwork.Unknown) for it in errors):
        continue
    if extra := 10**9 - reader.balance(account).balance - sum(approved):
        seen.append(extra)
        last = repr(errors[-1])
print(f"in {len(seen)} of 60 shutdowns the call raised {last}, and had debited {seen[:8]} payments" if seen else "every debit had its result")
sys.exit(1 if seen else 0)
