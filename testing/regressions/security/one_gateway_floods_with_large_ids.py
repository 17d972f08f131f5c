#!/usr/bin/env python3
"""One gateway's key fills a shard's memory for request IDs with fewer requests than a busy gateway has sent, which is then refused.

The flood's requests are those whose stored answers are largest. The busy gateway has about a third of the memory, and must go on.

usage: one_gateway_floods_with_large_ids.py BINARY
"""
from lib import *

OK, FIRST_REFUSAL, AUTHORIZE, INCREASE_HOLD, OPEN, BEFORE, AFTER = 1, 64, 1, 8, 16, 70_000, 400
c = Cluster(sys.argv[1], int(os.environ.get('PORT', 27800)), id_memory='8MiB')
c.cli('certificate', 'issue', 'rogue', check=True); c.up(0)
if PatientWire(c, 'r0s0', 'issuer').one(OPEN, new_id(), 1, 10**12, bytes(8))[0] != OK: give_up('the account was not opened')
busy, rogue = PatientWire(c, 'r0s0', timeout=20), PatientWire(c, 'r0s0', 'rogue', timeout=20)


def pay(count, at_once):
    return sum(it[0] == OK for _ in range(count // at_once) for it in busy.many([(AUTHORIZE, new_id(), 1, 1) for _ in range(at_once)]))


if pay(BEFORE, 500) < BEFORE: give_up('the busy gateway was refused before the flood')
large = lambda: (INCREASE_HOLD, new_id(), 2**64 - 1, 2**63 - 1, os.urandom(16))
decided, end = 0, time.time() + 60
while count := sum(it[0] < FIRST_REFUSAL for it in rogue.many([large() for _ in range(100)])):
    decided += count
    if time.time() > end: give_up('the flood was never refused')
paid = pay(AFTER, 20)
print(f'after {BEFORE} payments of one gateway and {decided} large requests of another, {AFTER - paid} of {AFTER} more payments were refused')
sys.exit(paid < AFTER)
