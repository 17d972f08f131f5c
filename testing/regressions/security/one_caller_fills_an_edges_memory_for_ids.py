#!/usr/bin/env python3
"""One caller of an edge can use up the memory for request IDs that the edge may have, and the edge's other callers are refused.

A gateway pays through an edge with TLS until it is refused. Another gateway's payments through that edge must still be approved.

usage: one_caller_fills_an_edges_memory_for_ids.py BINARY
"""
from lib import *
import threading

c = Cluster(sys.argv[1], int(os.environ.get('PORT', 27900)), id_memory='1MiB')
holder = lambda name: f'{c.dir}/certificates/holders/{name}.pem'
c.cli('certificate', 'issue', 'rogue', check=True)
c.cli('certificate', 'issue', 'edge-1', '--host', 'localhost', check=True)
c.up(1, ['--tls', '--identity', holder('edge-1')])
if PatientWire(c, 'r0s0', 'issuer').one(16, new_id(), 1, 10**12, bytes(8))[0] != 1: give_up('the account was not opened')
# Much of the memory is taken past the edge, as that is quicker.
PatientWire(c, 'r0s0', 'issuer').many([(1, new_id(), 1, 1) for _ in range(5000)])
PatientWire(c, 'r1s0', 'issuer').many([(1, new_id(), 1, 1) for _ in range(5000)])


def pay(name, count, outcomes):
    context = ssl.create_default_context(cafile=c.dir + '/certificates/authorities.pem'); context.load_cert_chain(holder(name))
    line = http.client.HTTPSConnection('localhost', c.http(), timeout=30, context=context)
    for _ in range(count):
        line.request('POST', '/v1/accounts/1/authorizations', '{"amount": "1"}', {'Content-Type': 'application/json', 'Idempotency-Key': key()})
        outcomes.append(json.loads(line.getresponse().read())['outcome'])


flood, honest, end = [], [], time.time() + 90
while 'ok' in flood[-200:] or not flood:
    if time.time() > end: give_up('the flood was never refused')
    threads = [threading.Thread(target=pay, args=('rogue', 100, flood)) for _ in range(16)]
    [thread.start() for thread in threads]; [thread.join() for thread in threads]
pay('gateway', 100, honest)
print(f"after {flood.count('ok')} payments of one caller, {honest.count('overloaded')} of 100 of another were refused")
sys.exit(1 if honest.count('overloaded') > 5 else 0)
