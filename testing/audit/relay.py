"""A bad network between the load tool and the nodes. It mistreats datagrams, and spares streams."""

import asyncio
import socket
import sys
from collections import deque
from random import Random

SPELL_SECONDS = 0.4
# The share of datagrams that each spell harms, and how. Calm ones let the datagram transport open again.
SPELLS = [(0, None)] * 4 + [
    (0.01, "lose"), (0.3, "lose"), (1, "lose"), (1, "lose requests"), (1, "lose answers"),
    (0.5, "double"), (0.02, "delay"), (0.5, "delay"), (0.5, "replay"), (0.05, "alter"),
]


class Relay:
    """Stands for one node, at one port for both TCP and UDP."""

    def __init__(self, address, random):
        self.address, self.random, self.spell = address, random, SPELLS[0]
        self.outlets, self.seen = {}, deque(maxlen=2_000)

    async def listen(self):
        while True:
            self.server = await asyncio.start_server(self.join, "127.0.0.1", 0)
            self.inlet = socket.socket(type=socket.SOCK_DGRAM)
            try:
                self.inlet.bind(self.server.sockets[0].getsockname())
            except OSError:
                self.server.close()
                continue
            watch(self.inlet, self.from_gateway)
            return self.inlet.getsockname()[1]

    async def join(self, reader, writer):
        try:
            node_reader, node_writer = await asyncio.open_connection(*self.address)
        except OSError:
            return writer.close()
        await asyncio.gather(pump(reader, node_writer), pump(node_reader, writer))

    def from_gateway(self, datagram, gateway):
        if gateway not in self.outlets:
            self.outlets[gateway] = socket.socket(type=socket.SOCK_DGRAM)
            watch(self.outlets[gateway], lambda back, _: self.carry("answers", self.inlet, back, gateway))
        self.carry("requests", self.outlets[gateway], datagram, self.address)

    def carry(self, way, via, datagram, to):
        random, (share, harm) = self.random, self.spell
        harm = harm if random.random() < share else None
        self.seen.append((via, datagram, to))
        if harm in ("lose", f"lose {way}"):
            return
        if harm == "delay":
            asyncio.get_running_loop().call_later(random.uniform(0, 0.1), send, via, datagram, to)
            return
        if harm == "alter":
            datagram = bytearray(datagram)
            datagram[random.randrange(len(datagram))] ^= 1 << random.randrange(8)
        elif harm == "double":
            send(via, datagram, to)
        elif harm == "replay":
            # An old one goes its old way again, and also this way, which may be another session's.
            old = random.choice(self.seen)
            send(*old)
            send(via, old[1], to)
        send(via, datagram, to)


def send(via, datagram, to):
    try:
        via.sendto(datagram, to)
    except OSError:
        pass


def watch(datagrams, take):
    def drain():
        try:
            while True:
                take(*datagrams.recvfrom(2_048))
        except OSError:
            pass

    datagrams.setblocking(False)
    asyncio.get_running_loop().add_reader(datagrams, drain)


async def pump(reader, writer):
    try:
        while data := await reader.read(65_536):
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()


async def main(seed, *ports):
    random = Random(seed)
    relays = [Relay(("127.0.0.1", port), random) for port in ports]
    print(*[await relay.listen() for relay in relays], flush=True)
    while True:
        for spell in random.sample(SPELLS, len(SPELLS)):
            for relay in relays:
                relay.spell = spell
            await asyncio.sleep(SPELL_SECONDS)


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
