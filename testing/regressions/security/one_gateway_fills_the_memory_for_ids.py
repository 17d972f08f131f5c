#!/usr/bin/env python3
"""One gateway's key can fill a shard's memory for request IDs, and the other gateways' payments are refused until those IDs are old.

A gateway sends payments until they are refused. Another gateway's payments must still be approved.

usage: one_gateway_fills_the_memory_for_ids.py BINARY
"""
from lib import *

OK, OVERLOADED = 1, 65
c = Cluster(sys.argv[1], int(os.environ.get('PORT', 27800)), id_memory='8MiB')
c.cli('certificate', 'issue', 'rogue', check=True); c.up(0)
if PatientWire(c, 'r0s0', 'issuer').one(16, new_id(), 1, 10**12, bytes(8))[0] != OK: give_up('the account was not opened')
rogue, honest, approved, end = PatientWire(c, 'r0s0', 'rogue'), PatientWire(c, 'r0s0'), 0, time.time() + 60
while count := [answer[0] for answer in rogue.many([(1, new_id(), 1, 1) for _ in range(1000)])].count(OK):
    approved += count
    if time.time() > end: give_up('the flood was never refused')
refused = [honest.one(1, new_id(), 1, 1)[0] for _ in range(100)].count(OVERLOADED)
print(f'after {approved} payments of one gateway, {refused} of 100 of another were refused')
sys.exit(1 if refused > 5 else 0)
