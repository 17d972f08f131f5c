"""A busy client does not notice that its TCP stream is dead while datagrams pass, and whole bursts end as unknown beside a healthy standby (WIRE-7, FAULT-8).

Steps: a gateway reads balances steadily, which goes by datagram. Its stream to the home router is then dropped, as by a firewall that has forgotten
that flow. It sends bursts of 200 payments, which are too long for a datagram. This is done with twelve clients in turn.
Expected: each burst is repeated at the standby after about 60 ms, and is approved, as when the whole router is cut off.
--control: the datagrams are dropped too.
"""

import contextlib
import subprocess
import threading
import time

import clockwork
from small_ledger import CALM, CONTROL, Ledger, need, say, verdict

CLIENTS, MOST_BURSTS, READERS, HOME = 12, 3, 4, 1024

c = Ledger(routers=2, **CALM).up(0)
c.open(1, 10**9)
host, port = c.address("router0", "gateways")
ways = ["tcp", "udp"] if CONTROL else ["tcp"]
rules = [f"ip {end}addr {host} {way} {end}port {port} drop" for way in ways for end in "sd"]


def nft(*lines):
    subprocess.run(["nft", "-f", "-"], input="\n".join([*lines, ""]), text=True, check=True)


def undecided_payments():
    """How many payments a new client leaves undecided until it moves to its standby, or None if it was not at home."""
    client, done = clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file)), threading.Event()

    def read():
        while not done.wait(0.0005):
            with contextlib.suppress(clockwork.Refused, clockwork.Unknown):
                client.balance(1)

    readers = [threading.Thread(target=read) for _ in range(READERS)]
    for reader in readers:
        reader.start()
    try:
        time.sleep(1)
        if client.balance(1).node != HOME:
            return None
        nft("table inet cut {", "chain input {", "type filter hook input priority 0;", *rules, "}", "}")
        time.sleep(0.02)
        count = 0
        for _ in range(MOST_BURSTS):
            results = client.authorize_many([(1, clockwork.new_id(), 1) for _ in range(200)])
            count += sum(not it for it in results)
            if any(it and it.node != HOME for it in results):
                break
        nft("delete table inet cut")
        return [count]
    finally:
        done.set()
        for reader in readers:
            reader.join()
        client.close()


counts = [need("no client was at home", undecided_payments, 60)[0] for _ in range(CLIENTS)]
say("payments that each client left undecided:", counts)
verdict(not any(counts), f"{sum(counts)} payments ended undecided after 2 s beside a healthy standby, at {sum(map(bool, counts))} of {CLIENTS} clients")
