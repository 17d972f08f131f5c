#!/usr/bin/env python3
"""One gateway's key can fill a shard's memory for holds with pending refunds, which need no funds and outlast its revocation.

Another gateway's hold must still be approved.

usage: one_gateway_fills_the_memory_for_holds.py BINARY
"""
from lib import *

OK, LEDGER_FULL, ACCOUNTS, LIFETIME = 1, 9, 200, struct.pack('<I', 2**32 - 1)
c = Cluster(sys.argv[1], int(os.environ.get('PORT', 27700)), account_memory='8MiB')
c.cli('certificate', 'issue', 'rogue', check=True); c.up(0)
if {answer[0] for answer in PatientWire(c, 'r0s0', 'issuer').many([(16, new_id(), n, 1000, bytes(8)) for n in range(ACCOUNTS + 1)])} != {OK}:
    give_up('the accounts were not opened')
rogue = PatientWire(c, 'r0s0', 'rogue')
outcomes = [answer[0] for n in range(1, ACCOUNTS + 1) for answer in rogue.many([(43, new_id(), n, 1, LIFETIME) for _ in range(100)])]
if LEDGER_FULL not in outcomes: give_up('the memory for holds is not full')
c.cli('certificate', 'revoke', 'rogue', check=True)
outcome = PatientWire(c, 'r0s0').one(6, new_id(), 0, 1, LIFETIME)[0]
print(f'after {outcomes.count(OK)} pending refunds of a revoked key, the hold of another gateway ended as {OUT[outcome]}')
sys.exit(0 if outcome == OK else 1)
