#!/usr/bin/env python3
"""Somebody who sees every datagram cannot have one accepted twice, or changed.

While an edge pays through a router, each datagram on the machine is sent again from its sender's own address: as it was, with a bit flipped,
cut short, back to its sender, and once more after a node has restarted. Every payment must be applied once, and no process may end.

usage: tampered_and_replayed_datagrams.py BINARY
"""
from lib import *
import collections, random, threading

c = Cluster(sys.argv[1], int(os.environ.get('PORT', 28000)), routers=1, spares=1, crash_after=500).up()
if Wire(c, 'router0', 'issuer').one(16, new_id(), 1, 10**6, bytes(8))[0] != 1: give_up('the account was not opened')
try: tap, raw = (socket.socket(socket.AF_INET, socket.SOCK_RAW, kind) for kind in (socket.IPPROTO_UDP, socket.IPPROTO_RAW))
except OSError as error: give_up(f'no raw sockets: {error}')
FORGED, seen, is_over = b'\x7e\x57', [], False


def inject(source, target, ports, body):
    head = struct.pack('>BBH2sHBBH4s4s', 0x45, 0, 28 + len(body), FORGED, 0, 64, socket.IPPROTO_UDP, 0, source, target)
    raw.sendto(head + ports + struct.pack('>HH', 8 + len(body), 0) + body, (socket.inet_ntoa(target), 0))


def attack():
    while not is_over:
        packet = tap.recv(1 << 16)
        source, target, ports, body = packet[12:16], packet[16:20], packet[20:24], packet[28:]
        if packet[4:6] == FORGED or not 0 < len(body) < 1400: continue
        flipped = bytearray(body); flipped[random.randrange(len(body))] ^= 1 << random.randrange(8)
        for forged in body, bytes(flipped), body[:random.randrange(len(body))]: inject(source, target, ports, forged)
        inject(target, source, ports[2:] + ports[:2], body)
        seen.append((source, target, ports, body))


def pay(count):
    for k in (key() for _ in range(count)):
        while (outcome := c.call('POST', '1/authorizations', {'amount': '1'}, k)['outcome']) in ('unknown', 'unavailable', 'overloaded'): time.sleep(.1)
        outcomes[outcome] += 1


outcomes = collections.Counter()
threading.Thread(target=attack, daemon=True).start()
pay(500); c.kill('r0s0'); c.start('r0s0')
if not c.wait(): give_up('r0s0 did not come back')
for datagram in seen[:20_000]: inject(*datagram)
pay(500); is_over = True
rejected = sum(float(line.split()[-1]) for line in c.get('r1s0', '/metrics')[1].splitlines() if re.match(r'clockwork.*(forged|replayed)', line))
if not rejected: give_up('no forged datagram arrived')
ended = [name for name, process in c.procs.items() if process.poll() is not None]
balance, debits = Wire(c, 'router0').one(3, new_id(), 1)[2], sum(change['kind'] == 'authorize' for change in c.feed())
print(f'{len(seen)} datagrams were attacked, and r1s0 rejected {rejected:.0f}; payments ended as {dict(outcomes)}, the feed has {debits}, the balance is {balance}, and {ended or "nothing"} has ended')
sys.exit(0 if (outcomes, debits, balance, ended) == ({'ok': 1000}, 1000, 10**6 - 1000, []) else 1)
