#!/usr/bin/env python3
"""One gateway's key fills a shard's memory for request IDs through one router after another, and a new gateway's payments are refused.

The flood ends at each router once that refuses it. A newcomer must then still get a hundredth of the memory, through whichever router.
The cluster has the nodes' own routers, or routers apart. In the last case a node restarts in the middle of the flood.

usage: one_gateway_floods_through_every_router.py BINARY
"""
from lib import *

OK, PAYMENTS = 1, 1800


def flood(c, router):
    rogue, approved, end = PatientWire(c, router, 'rogue'), 0, time.time() + 60
    while count := [answer[0] for answer in rogue.many([(1, new_id(), 1, 1) for _ in range(500)])].count(OK):
        approved += count
        if time.time() > end: give_up('the flood was never refused')
    return approved


def is_starved(port, restarts=False, **layout):
    c = Cluster(sys.argv[1], port, id_memory='8MiB', **layout)
    c.cli('certificate', 'issue', 'rogue', check=True); c.up(0)
    first, *others = c.routers + c.nodes
    if PatientWire(c, first, 'issuer').one(16, new_id(), 1, 10**12, bytes(8))[0] != OK: give_up('the account was not opened')
    approved = [flood(c, first)]
    if restarts:
        c.kill('r0s0'); time.sleep(1); c.start('r0s0')
        if not c.wait(c.nodes + c.routers): give_up('the node did not come back')
        time.sleep(1)
    approved += [flood(c, router) for router in others]
    honest = PatientWire(c, others[0])
    paid = sum([it[0] for it in honest.many([(1, new_id(), 1, 1) for _ in range(20)])].count(OK) for _ in range(PAYMENTS // 20))
    print(f'{layout}: after {approved} payments of one gateway, {PAYMENTS - paid} of {PAYMENTS} of another were refused')
    c.close()
    return paid < PAYMENTS


port = int(os.environ.get('PORT', 27800))
sys.exit(any([is_starved(port, replicas=3), is_starved(port + 100, routers=3), is_starved(port + 200, restarts=True, routers=3)]))
